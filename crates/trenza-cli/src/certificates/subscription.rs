//! An agent's subscriptions to revocation lists.
//!
//! Invariant: it has one at each gateway that it is connected to, so a revoked gateway cannot hide its revocation
//! while the standby works. An idle subscription sends nothing.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use trenza::{Connection, Endpoint, GatewayId};
use trenza_wire::protocol::{Request, Stream};

use super::lists::{ListInbox, compute_digest, receive_lists};
use crate::config::ClassName;

/// A connection is used once it has lasted this long, because a subscription would keep a trial connection open.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps a request within the length of a message.
const MAX_DIGEST_COUNT: usize = 64;

/// The connections whose gateways have a certificate server.
pub type Relays = watch::Sender<Vec<Connection>>;

/// Runs for ever. `classes` has the most urgent one that a link carries.
pub async fn follow_gateways(
    endpoint: Endpoint,
    classes: watch::Receiver<ClassName>,
    relays: Relays,
) {
    let (inbox, start_delivery) = ListInbox::new();
    start_delivery(endpoint.clone());
    // A task that has ended stays while its connection does, so that a gateway without a server is asked once.
    let mut subscriptions = HashMap::<GatewayId, (u64, AbortOnDropHandle<()>)>::new();
    let mut previous_ids = HashSet::new();
    let mut class = *classes.borrow();
    loop {
        if std::mem::replace(&mut class, *classes.borrow()) != class {
            subscriptions.clear();
        }
        let mut connections = endpoint.connections();
        connections.retain(|connection| !connection.is_draining());
        let ids = HashSet::<u64>::from_iter(connections.iter().map(Connection::id));
        subscriptions.retain(|_, (id, _)| ids.contains(id));
        connections.retain(|connection| previous_ids.contains(&connection.id()));
        connections.sort_by_key(|connection| (connection.default_class(), connection.id()));
        for connection in connections {
            let Some(gateway) = connection.gateway() else {
                continue;
            };
            subscriptions.entry(gateway).or_insert_with(|| {
                let (id, endpoint, inbox, relays) = (
                    connection.id(),
                    endpoint.clone(),
                    inbox.clone(),
                    relays.clone(),
                );
                let task = tokio::spawn(async move {
                    tokio::select! {
                        _ = subscribe(&endpoint, &connection, class, &inbox, &relays) => {}
                        () = connection.draining() => {}
                    }
                });
                (id, AbortOnDropHandle::new(task))
            });
        }
        previous_ids = ids;
        sleep(SCAN_INTERVAL).await;
    }
}

/// Fails at once if the gateway has no certificate server.
async fn subscribe(
    endpoint: &Endpoint,
    connection: &Connection,
    class: ClassName,
    inbox: &ListInbox,
    relays: &Relays,
) -> Result<()> {
    let mut stream = loop {
        match open_subscription(endpoint, connection, class).await {
            Ok(stream) => break stream,
            // The connection may be at its limit of streams.
            Err(_) => sleep(SCAN_INTERVAL).await,
        }
    };
    inbox.receive_update(&mut stream).await?;
    relays.send_modify(|relays| relays.push(connection.clone()));
    let _guard = scopeguard::guard((), |()| {
        relays.send_modify(|relays| relays.retain(|other| other.id() != connection.id()))
    });
    match receive_lists(inbox, stream).await? {}
}

pub async fn open_subscription(
    endpoint: &Endpoint,
    connection: &Connection,
    class: ClassName,
) -> Result<Stream> {
    let lists = endpoint.received_revocations().lists;
    let known = lists
        .iter()
        .take(MAX_DIGEST_COUNT)
        .map(compute_digest)
        .collect();
    let mut stream = Stream::open(connection, &Request::Revocations { known, class }).await?;
    stream.send.set_class(class.into());
    Ok(stream)
}
