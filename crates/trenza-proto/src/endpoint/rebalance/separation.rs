//! Moving a standby connection out of the primary gateway's site.
//!
//! Invariant: while both are in one site, the client keeps dialling the gateways that are not known to
//! be there, best first. The present standby stays until one in another site has answered.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::DIAL_DURATION;
use crate::Instant;
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::standby::BACKUP_REDIAL_FACTOR;
use crate::link::PeerId;

/// The delay after a handshake that has found the same site, for each such handshake so far. The first few
/// nearly always find another site, and a cluster with only one is surveyed slowly.
const SURVEY_DELAY: Duration = Duration::from_millis(100);
/// The delay after an unanswered dial is this fraction of the time in one site, within the range.
const RETRY_DIVISOR: u32 = 8;
const RETRY_DELAY: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);
/// A separation that has lasted this long resets the delays.
const STABLE_DURATION: Duration = Duration::from_secs(10);
/// While every gateway is known to be in one site, one is asked again at this interval. An operator may
/// have changed its site.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);

/// A period in which the standby is in the primary's site, apart from short interruptions.
pub(super) struct SharedSite {
    start_time: Instant,
    end_time: Option<Instant>,
    next_dial_time: Instant,
    next_refresh_time: Instant,
    handshake_count: u32,
}

impl SharedSite {
    /// A handshake has found one more gateway in the primary's site.
    pub(super) fn record_handshake(&mut self, now: Instant) {
        self.handshake_count = self.handshake_count.saturating_add(1);
        self.next_dial_time = now + (SURVEY_DELAY * self.handshake_count).min(*RETRY_DELAY.end());
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_separation(&mut self, core: &mut Core, primary: PeerId) -> Instant {
        let (now, period) = (core.context.now, &mut self.rebalancing.shared_site);
        period.take_if(|period| (period.end_time).is_some_and(|end| now - end > STABLE_DURATION));
        let standby = self.standby.gateway();
        if !standby.is_some_and(|standby| self.directory.is_same_site(primary, standby)) {
            if let Some(period) = period {
                period.end_time.get_or_insert(now);
            }
            return Instant::NEVER;
        }
        let period = period.get_or_insert(SharedSite {
            start_time: now,
            end_time: None,
            next_dial_time: now,
            next_refresh_time: now + REFRESH_INTERVAL,
            handshake_count: 0,
        });
        period.end_time = None;
        if now < period.next_dial_time {
            return period.next_dial_time;
        }
        // The handshakes would dominate the usage of a backup link without a feed, or compete with the search for a
        // gateway that serves a stream.
        let uses_backup = !core.has_regular_link(primary);
        let has_feed = (core.context.links.list_peer_links(primary))
            .any(|link| link.is_working() && link.queue.carries_realtime(now));
        if uses_backup && !has_feed || self.standby.is_demanded(now) {
            return now + *RETRY_DELAY.start();
        }
        let gateways = self.directory.list_outside_site(now, primary);
        if gateways.is_empty() && period.next_refresh_time <= now {
            period.next_refresh_time = now + REFRESH_INTERVAL;
            let unused = (self.directory.list_ids()).filter(|id| !core.has_established_member(*id));
            if let Some(gateway) = Vec::from_iter(unused).choose(&mut core.context.rng) {
                self.directory.set_site(*gateway, None);
            }
        }
        let delay = ((now - period.start_time) / RETRY_DIVISOR)
            .clamp(*RETRY_DELAY.start(), *RETRY_DELAY.end())
            * if uses_backup { BACKUP_REDIAL_FACTOR } else { 1 };
        // A site that returns must not get the handshakes of all clients at once.
        let next_time = now + DIAL_DURATION + core.context.rng.random_range(delay / 2..delay);
        period.next_dial_time = next_time;
        self.dial_for_placement(now, gateways);
        next_time
    }
}
