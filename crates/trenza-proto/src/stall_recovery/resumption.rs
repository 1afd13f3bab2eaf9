//! Postpones the probes of many streams while a fast link delivers the backlog of an outage.
//!
//! Such a link takes the whole backlog well within the bound. A probe would split each stream's bytes, and the
//! gateway pays a write for each part, just when a whole fleet may be returning with its feeds.

use std::time::Duration;

use super::StallRecovery;
use crate::Instant;
use crate::congestion::FAST_LINK_RATE;
use crate::link::Link;
use crate::stall::policy::LATE_STALL;

/// Beyond one RTT, the time in which the first flight has to show that the link is still fast.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(220);

/// Whether the packet that ended the outage had waited in the modem. The rest of that queue delays the probes anyway.
fn is_draining(link: &Link) -> bool {
    link.working_since() - link.health.outage_end() > link.rtt.min() + MEASUREMENT_TIMEOUT
}

impl StallRecovery<'_> {
    /// Whether all working links have just returned from a long outage, and one was fast and may still be.
    pub(super) fn is_resuming_on_fast_link(&self) -> bool {
        let get_start = |link: &Link| link.congestion.get_restart().time;
        let start = self.list_working_links().map(get_start).min();
        let Some(start) = start.filter(|time| *time > Instant::ZERO) else {
            return false;
        };
        self.now < start + LATE_STALL
            && self
                .list_working_links()
                .filter(|link| !is_draining(link))
                .any(|link| {
                    let restart = link.congestion.get_restart();
                    restart.measured_rate >= FAST_LINK_RATE
                        || restart.former_rate >= FAST_LINK_RATE
                            && self.now < start + link.rtt.min() + MEASUREMENT_TIMEOUT
                })
    }
}
