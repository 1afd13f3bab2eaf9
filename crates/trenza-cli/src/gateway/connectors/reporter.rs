//! Reports one connector process to one agent, which compares the reports of its gateways.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use trenza_wire::control::{ConnectorReport, ConnectorState};
use trenza_wire::protocol::InstanceId;

use super::ConnectorServices;
use crate::config::Name;

/// The least delay between two checks of a timeout, since the measured silence grows in steps.
const MIN_CHECK_DELAY: Duration = Duration::from_millis(20);

pub struct ConnectorReporter<'a> {
    services: &'a ConnectorServices,
    changes: watch::Receiver<()>,
    /// The subject of the latest query, and the latest report on it.
    query: Option<(Name, InstanceId, ConnectorReport)>,
}

impl<'a> ConnectorReporter<'a> {
    pub fn new(services: &'a ConnectorServices) -> Self {
        Self {
            services,
            changes: services.watch_changes(),
            query: None,
        }
    }

    pub fn answer_query(&mut self, service: Name, instance: InstanceId) -> ConnectorReport {
        let report = create_report(self.services, &service, instance, true);
        self.query = Some((service, instance, report));
        report
    }

    /// Waits for a report that the agent could not derive from the previous one. Cancel-safe.
    pub async fn wait_for_change(&mut self) -> ConnectorReport {
        let Some((service, instance, previous)) = &mut self.query else {
            return std::future::pending().await;
        };
        loop {
            let report = create_report(self.services, service, *instance, false);
            if summarize_report(report) != summarize_report(*previous) {
                *previous = report;
                return report;
            }
            let wait_for_timeout = async {
                match report.state {
                    ConnectorState::Silent {
                        failover_in_ms: delay_ms @ 1..,
                    } => {
                        // Boxed so that the task of an idle stream keeps no room for a timer.
                        let delay = MIN_CHECK_DELAY.max(Duration::from_millis(delay_ms.into()));
                        Box::pin(sleep(delay)).await;
                    }
                    _ => std::future::pending().await,
                }
            };
            tokio::select! {
                Ok(()) = self.changes.changed() => {}
                () = wait_for_timeout => {}
            }
        }
    }
}

fn create_report(
    services: &ConnectorServices,
    service: &Name,
    instance: InstanceId,
    is_answer: bool,
) -> ConnectorReport {
    match services.find_current_or_removed(service) {
        Some(service) => service.create_report(instance, is_answer),
        None => ConnectorReport {
            state: ConnectorState::Unknown,
            has_alternative: false,
            is_answer,
        },
    }
}

/// Leaves out how much of a timeout remains.
fn summarize_report(mut report: ConnectorReport) -> (ConnectorState, bool) {
    if let ConnectorState::Silent { failover_in_ms } = &mut report.state {
        *failover_in_ms = (*failover_in_ms).min(1);
    }
    (report.state, report.has_alternative)
}
