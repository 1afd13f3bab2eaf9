//! Sharing a client's standby connection between the tasks that use it.

use std::sync::{Arc, OnceLock};

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::worker::Worker;
use crate::{Connection, ConnectionError};

/// Holds the present standby connection from the first request on, so that it outlives its users.
#[derive(Default)]
pub(super) struct SharedStandby(OnceLock<(watch::Receiver<Option<Connection>>, JoinSet<()>)>);

impl SharedStandby {
    pub(super) async fn get_connection(
        &self,
        worker: &Arc<Worker>,
    ) -> Result<Connection, ConnectionError> {
        let (receiver, _) = self.0.get_or_init(|| {
            let (sender, receiver) = watch::channel(None);
            // Dropping the set ends the task, which releases the connection.
            let mut tasks = JoinSet::new();
            tasks.spawn(follow_standby(worker.clone(), sender));
            (receiver, tasks)
        });
        let mut receiver = receiver.clone();
        loop {
            let current = receiver.borrow_and_update().clone();
            if let Some(connection) = current
                && connection.close_reason().is_none()
                && !connection.is_draining()
            {
                return Ok(connection);
            }
            (receiver.changed().await).map_err(|_| ConnectionError::LocallyClosed)?;
        }
    }
}

async fn follow_standby(worker: Arc<Worker>, sender: watch::Sender<Option<Connection>>) {
    while let Ok(connection) = worker.dial(trenza_proto::Endpoint::connect_standby).await {
        sender.send_replace(Some(connection.clone()));
        connection.draining().await;
        sender.send_replace(None);
    }
}
