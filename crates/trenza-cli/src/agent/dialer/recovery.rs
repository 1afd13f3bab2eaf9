//! Waits for a gateway's word that it serves a forward again.

use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use trenza::Connection;
use trenza_wire::control::ServiceState;

use crate::agent::subscription::{Event, Subscription, Target};

/// The longest time between two probes of a gateway, and before a return to one that takes none.
pub const MAX_PROBE_DELAY: Duration = Duration::from_secs(600);
pub const MIN_PROBE_DELAY: Duration = Duration::from_secs(10);

/// Returns once the service has appeared on the gateway, or has accepted a probe. The first probe
/// follows an announcement or `probe_delay`. Without a `target`, or if the gateway refuses the control
/// stream, the announcement or `return_delay` must suffice.
pub async fn wait_for_service(
    connection: &Connection,
    announcements: &mut watch::Receiver<()>,
    target: Option<&Target>,
    probe_delay: Duration,
    return_delay: Duration,
) {
    let return_time = Instant::now() + return_delay;
    if let Some(target) = target
        && (follow_states(connection, announcements, target, probe_delay).await).is_ok()
    {
        return;
    }
    tokio::select! {
        Ok(()) = announcements.changed() => {}
        () = sleep_until(return_time) => {}
    }
}

async fn follow_states(
    connection: &Connection,
    announcements: &mut watch::Receiver<()>,
    target: &Target,
    mut delay: Duration,
) -> Result<()> {
    let mut probe_time = Instant::now() + delay;
    let mut subscription = Subscription::open(connection, target).await?;
    // The outer value is `None` until the first state arrives.
    let mut state: Option<Option<ServiceState>> = None;
    loop {
        let is_diverted = state
            .flatten()
            .is_some_and(ServiceState::diverts_connections);
        let event = tokio::select! {
            biased;
            result = subscription.receive_event() => Some(result?),
            // A gateway that takes no subscription must leave the announcement to the caller.
            Ok(()) = announcements.changed(), if state.is_some() => None,
            () = sleep_until(probe_time), if !is_diverted => None,
        };
        match event {
            Some(Event::States(states)) => {
                let has_appeared = state.replace(states.service) == Some(None);
                if has_appeared && states.service.is_some() && !states.diverts_connections() {
                    return Ok(());
                }
            }
            Some(Event::ProbeResult(true)) if !is_diverted => return Ok(()),
            Some(Event::ProbeResult(_)) => {}
            None => {
                subscription.send_probe().await?;
                delay = (2 * delay).clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
                probe_time = Instant::now() + delay;
            }
        }
    }
}
