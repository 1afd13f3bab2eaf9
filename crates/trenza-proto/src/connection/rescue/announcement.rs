//! Rescuing the announcement of a path, without which the server cannot send on it.

use crate::connection::{Connection, Shared};
use crate::link::ProbeRole;
use crate::path::Path;
use crate::{Class, Instant, InterfaceConfig};

fn is_announcement_outstanding(shared: &Shared, path: &Path) -> bool {
    path.announcement.is_unacknowledged
        && !path.is_unresponsive()
        && path.sending_link_id().is_some_and(|link| {
            shared.links[link].is_working() && shared.links[link].probe_role != ProbeRole::Standby
        })
}

impl Connection {
    /// Whether the server may have no path for some class until an announcement arrives.
    fn is_announcement_urgent(&self, shared: &Shared) -> bool {
        let is_usable = |path: &Path| {
            !path.announcement.is_unacknowledged
                && path.policy == InterfaceConfig::default()
                && path.get_working_link(&shared.links).is_some()
        };
        self.has_single_link || !self.paths.iter().any(is_usable)
    }

    pub(super) fn is_announcing(&self, shared: &Shared) -> bool {
        let mut paths = self.paths.iter();
        paths.any(|path| is_announcement_outstanding(shared, path))
            && self.is_announcement_urgent(shared)
    }

    pub(super) fn repeat_announcement(&mut self, shared: &Shared) {
        if self.is_announcing(shared) {
            let paths = self.paths.iter_mut();
            for path in paths.filter(|path| is_announcement_outstanding(shared, path)) {
                path.announcement.on_lost();
            }
        }
    }

    pub(in crate::connection) fn rescue_announcement(&mut self, shared: &mut Shared, index: usize) {
        let is_urgent = self.is_announcement_urgent(shared);
        let path = &self.paths[index];
        let Some(link) = path
            .link_id()
            .filter(|_| is_urgent || !path.is_rescue_queued)
        else {
            return;
        };
        // The server's streams may have been stalled for any time.
        let stall_start = if is_urgent { Instant::ZERO } else { shared.now };
        if is_urgent && self.streams.default_class() != Class::Standard {
            self.repeat_final_acks(shared);
        }
        if shared.links[link]
            .overload
            .permit_rescue(shared.now, shared.now - stall_start)
        {
            let deadline = self.compute_deadline(shared, link, stall_start);
            self.queue_rescue(shared, index, deadline);
        }
    }

    /// Repeats the acknowledgments that failed links have lost, so that the server's first rescue
    /// starts where our reader waits.
    fn repeat_final_acks(&mut self, shared: &Shared) {
        for path in &mut self.paths {
            let link = path.link_id().map(|link| &shared.links[link]);
            let ack_time = path.received.last_ack_time();
            if link.is_some_and(|link| {
                !link.is_working() && !link.health.has_delivered_since(ack_time)
            }) {
                path.received.rearm_repeats();
            }
        }
    }
}
