//! Spaces the handshakes of a move while an old connection still carries a feed.
//!
//! Invariant: they take only what the feed's modem leaves, or else a small share of it. A feed that nearly
//! fills its modem would need seconds to catch up after a burst of them. See `journal/planned-moves.md`.

use std::time::Duration;

use super::Core;
use crate::Instant;
use crate::link::Link;

/// What a client sends for one connection: its handshake, its paths and its first streams.
const CONNECTION_BYTES: f64 = 3500.0;
/// The share of a busy modem's rate that a move may take.
const RATE_SHARE: f64 = 0.1;
/// A modem has spare capacity below this load. The margin covers a rate estimate that is too high.
const MAX_LOAD: f64 = 0.5;
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// The waiting dials would start within this time, since the old gateway may be stopping.
const MAX_MOVE_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct MovePacer {
    /// When the latest dial started, and the bytes that the regular links had sent until then.
    start_time: Instant,
    sent_bytes: u64,
}

fn list_regular_links(core: &Core) -> impl Iterator<Item = &Link> {
    let links = core.context.links.iter().map(|(_, link)| link);
    links.filter(|link| !link.policy().backup)
}

fn count_sent_bytes(core: &Core) -> u64 {
    list_regular_links(core).map(Link::sent_bytes).sum()
}

impl MovePacer {
    pub(super) fn record_start(&mut self, core: &Core) {
        (self.start_time, self.sent_bytes) = (core.context.now, count_sent_bytes(core));
    }

    /// When the next of `waiting_count` dials may start, or when to ask again.
    pub(super) fn compute_start_time(&self, core: &Core, waiting_count: usize) -> Instant {
        let now = core.context.now;
        let carries_old_feed = |link: &&Link| {
            link.is_working()
                && link.queue.carries_realtime(now)
                && (core.list_members(link.peer()))
                    .filter(|each| each.is_established())
                    .any(|each| each.is_draining() || each.registration.is_superseded)
        };
        let rates = list_regular_links(core)
            .filter(carries_old_feed)
            .map(|link| link.congestion.rate());
        let Some(rate) = rates.max().map(|rate| rate.max(1) as f64) else {
            return now;
        };
        let interval = Duration::from_secs_f64(CONNECTION_BYTES / (RATE_SHARE * rate))
            .min(MAX_INTERVAL)
            .min(MAX_MOVE_DURATION / waiting_count.max(1) as u32);
        let sent_bytes = count_sent_bytes(core).saturating_sub(self.sent_bytes) as f64;
        let spare_delay =
            Duration::from_secs_f64(sent_bytes.max(CONNECTION_BYTES) / (MAX_LOAD * rate));
        self.start_time + interval.min(spare_delay)
    }
}
