//! Tells an agent that its session's connector is silent, long before the connection to that times out.
//!
//! Only the agent can find out whether another gateway reaches the connector. Its idle streams, and those
//! with a backlog, show it no fault (journal/backlog-hides-a-lost-connector.md).

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::watch;
use trenza::Connection;

use super::connector::Connector;

pub struct SilenceNotifier {
    pub agent: Connection,
    pub connector: Arc<Connector>,
    /// Signals each change of the connector's state.
    pub changes: watch::Receiver<()>,
}

impl SilenceNotifier {
    pub async fn report_stalls(&mut self) -> Result<Infallible> {
        loop {
            self.wait_until(Connector::is_stalled).await?;
            self.report_current_stall().await?;
        }
    }

    /// The notice is a unidirectional stream with the instance ID. It ends with the silence.
    pub async fn report_current_stall(&mut self) -> Result<()> {
        self.wait_until(|each| !each.is_stalled() || each.get_silent_instance().is_some())
            .await?;
        let mut notice = None;
        if let Some(instance) = self.connector.get_silent_instance()
            && !self.agent.is_standby()
        {
            let send = notice.insert(self.agent.open_uni().await?);
            // An agent that stops the notice keeps its session.
            let _ = send.write_all(&instance.0).await;
        }
        self.wait_until(|each| !each.is_stalled()).await
    }

    async fn wait_until(&mut self, condition: impl Fn(&Connector) -> bool) -> Result<()> {
        while !condition(&self.connector) {
            self.changes.changed().await?;
        }
        Ok(())
    }
}
