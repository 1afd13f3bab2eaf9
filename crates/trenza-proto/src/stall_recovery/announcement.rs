//! Probing the announcement of a path, without which the server cannot send on it.

use super::StallRecovery;
use crate::Instant;
use crate::link::{Links, ProbeRole};
use crate::path::Path;

fn is_announcement_outstanding(links: &Links, path: &Path) -> bool {
    path.announcement.is_unacknowledged()
        && !path.is_unresponsive()
        && path
            .get_sending_link(links)
            .is_some_and(|link| link.is_working() && link.probe_role() != ProbeRole::Standby)
}

impl StallRecovery<'_> {
    /// Whether the server may have no path for some class until an announcement arrives.
    fn is_announcement_urgent(&self) -> bool {
        let is_usable = |path: &Path| {
            !path.announcement.is_unacknowledged()
                && path.policy().is_unrestricted()
                && path.get_working_link(self.links).is_some()
        };
        self.has_single_link || !self.paths.iter().any(is_usable)
    }

    pub(super) fn is_announcing(&self) -> bool {
        let mut paths = self.paths.iter();
        paths.any(|path| is_announcement_outstanding(self.links, path))
            && self.is_announcement_urgent()
    }

    pub(super) fn repeat_announcements(&mut self) {
        if self.is_announcing() {
            let paths = self.paths.iter_mut();
            for path in paths.filter(|path| is_announcement_outstanding(self.links, path)) {
                path.announcement.on_lost();
            }
        }
    }

    /// Requests a turn for the unsent announcement of the path at `index`.
    pub(crate) fn queue_announcement(&mut self, index: usize) {
        if self.is_announcement_urgent() {
            // The server's streams may have been stalled for any time.
            self.request_turn(index, Instant::ZERO);
        } else if !self.paths.get(index).is_some_and(Path::is_probe_queued) {
            self.request_turn(index, self.now);
        }
    }
}
