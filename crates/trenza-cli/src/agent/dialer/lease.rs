//! The use of a shared connection.
//!
//! Invariant: a connection is retired once its last lease is dropped. A lease has no effect on where
//! later streams go.

use std::sync::{Arc, Weak};

use anyhow::Result;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use trenza::{Connection, ConnectionError};
use trenza_wire::protocol::{Request, Stream};

use super::RecordSearch;

#[derive(Clone)]
pub struct Lease {
    pub connection: Connection,
    shared: Arc<Shared>,
}

pub(super) struct WeakLease(Weak<Shared>);

struct Shared {
    connection: Connection,
    record_search: Arc<RecordSearch>,
    announcements: watch::Sender<()>,
    _retirement: DropGuard,
}

impl Lease {
    /// The first lease on `connection`.
    pub(super) fn new(connection: Connection) -> Self {
        let (retirement, announcements) = (CancellationToken::new(), watch::Sender::new(()));
        let record_search = Arc::new(RecordSearch::new(&connection));
        let lease = Self::from(Arc::new(Shared {
            connection: connection.clone(),
            record_search: Arc::clone(&record_search),
            announcements: announcements.clone(),
            _retirement: retirement.clone().drop_guard(),
        }));
        connection.allow_supersession();
        tokio::spawn(async move {
            record_search.identify_connection(&connection).await;
            drop(record_search);
            let wait = || retirement.run_until_cancelled(wait_for_announcement(&connection));
            while let Some(Ok(())) = wait().await {
                announcements.send_replace(());
            }
            let _stream = Stream::open(&connection, &Request::Retire).await;
            connection.closed().await;
        });
        lease
    }

    pub fn get_record_search(&self) -> Arc<RecordSearch> {
        Arc::clone(&self.shared.record_search)
    }

    pub(super) fn downgrade(&self) -> WeakLease {
        WeakLease(Arc::downgrade(&self.shared))
    }

    /// Changes when the gateway says that one of the connection's services has a new or returned connector.
    pub(super) fn watch_announcements(&self) -> watch::Receiver<()> {
        self.shared.announcements.subscribe()
    }
}

impl From<Arc<Shared>> for Lease {
    fn from(shared: Arc<Shared>) -> Self {
        Self {
            connection: shared.connection.clone(),
            shared,
        }
    }
}

impl WeakLease {
    pub fn upgrade(&self) -> Option<Lease> {
        self.0.upgrade().map(Lease::from)
    }
}

/// An announcement is an empty unidirectional stream.
async fn wait_for_announcement(connection: &Connection) -> Result<(), ConnectionError> {
    while !matches!(
        connection.accept_uni().await?.read_with(|_| ()).await,
        Ok(None)
    ) {}
    Ok(())
}
