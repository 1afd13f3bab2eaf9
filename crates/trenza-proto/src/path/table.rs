//! The paths of one connection, and what is derived from all of them.

use std::time::Duration;

use super::former_addresses::FormerAddresses;
use super::{Path, PathState};
use crate::link::{INITIAL_RTT, Link, Links};
use crate::{Instant, PathId};

/// An index is valid until a path ID is released or the connection closes.
pub(crate) struct PathTable {
    pub(super) entries: Vec<Path>,
    /// A link's health or address has changed, or a path ID has become usable.
    pub(super) needs_update: bool,
    /// Whether the application was last told that no path works.
    pub(super) is_stalled: bool,
    pub(super) allows_migration: bool,
    /// When a path that the peer has abandoned may be replaced; `NEVER` if none waits.
    pub(super) reopen_time: Instant,
    /// Allocated when a path of a foreign client fails.
    pub(super) former_addresses: Option<Box<FormerAddresses>>,
    has_single_link: bool,
    /// Not a `Duration`, which would move `Connection` to the allocator's next size class.
    window_rtt_us: u32,
}

impl Default for PathTable {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            needs_update: false,
            is_stalled: false,
            allows_migration: true,
            reopen_time: Instant::NEVER,
            former_addresses: None,
            has_single_link: true,
            window_rtt_us: 0,
        }
    }
}

impl PathTable {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get(&self, index: usize) -> Option<&Path> {
        self.entries.get(index)
    }

    pub(crate) fn get_mut(&mut self, index: usize) -> Option<&mut Path> {
        self.entries.get_mut(index)
    }

    pub(crate) fn first(&self) -> Option<&Path> {
        self.entries.first()
    }

    pub(crate) fn iter(&self) -> std::slice::Iter<'_, Path> {
        self.entries.iter()
    }

    pub(crate) fn iter_mut(&mut self) -> std::slice::IterMut<'_, Path> {
        self.entries.iter_mut()
    }

    /// The path `id` and its index.
    pub(crate) fn find_path(&self, id: PathId) -> Option<(usize, &Path)> {
        self.iter().enumerate().find(|(_, path)| path.id == id)
    }

    pub(crate) fn find_index(&self, id: PathId) -> Option<usize> {
        self.find_path(id).map(|(index, _)| index)
    }

    /// The index of the path `id`, unless it is abandoned.
    pub(super) fn find_live_index(&self, id: PathId) -> Option<usize> {
        self.iter()
            .position(|path| path.id == id && path.state != PathState::Abandoned)
    }

    /// The links of the paths that can carry data now.
    pub(crate) fn list_working_links<'a>(
        &'a self,
        links: &'a Links,
    ) -> impl Iterator<Item = &'a Link> {
        self.iter().filter_map(|path| path.get_working_link(links))
    }

    /// Client: sets whether the connection may open further paths, or migrate.
    pub(crate) fn set_migration_allowed(&mut self, is_allowed: bool) {
        self.allows_migration = is_allowed;
    }

    pub(crate) fn request_update(&mut self) {
        self.needs_update = true;
    }

    pub(crate) fn take_update_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_update)
    }

    /// When `handle_timeout` next requests an update.
    pub(crate) fn next_update_time(&self) -> Instant {
        self.iter()
            .filter_map(|path| Some(path.checks.as_ref()?.next_update_time))
            .fold(self.reopen_time, Instant::min)
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        self.needs_update |= self.next_update_time() <= now;
        if self.reopen_time <= now {
            self.reopen_time = Instant::NEVER;
        }
    }

    /// Whether at most one regular link works, so that overdue data cannot move to another.
    pub(crate) fn has_single_link(&self) -> bool {
        self.has_single_link
    }

    pub(crate) fn refresh_link_count(&mut self, links: &Links) {
        let regular = self.iter().filter(|path| !path.policy.backup);
        self.has_single_link = regular
            .filter_map(|path| path.get_working_link(links))
            .count()
            <= 1;
    }

    /// The largest RTT of the links that carry data, which flow control windows have to cover.
    pub(crate) fn window_rtt(&self) -> Duration {
        Duration::from_micros(self.window_rtt_us.into())
    }

    pub(crate) fn refresh_window_rtt(&mut self, links: &Links) {
        let find_largest = |is_backup: bool| {
            self.iter()
                .filter(|path| path.policy.backup == is_backup)
                .filter_map(|path| Some(path.get_working_link(links)?.rtt.smoothed()))
                .max()
        };
        if let Some(rtt) = find_largest(false).or_else(|| find_largest(true)) {
            self.window_rtt_us = rtt.as_micros().try_into().unwrap_or(u32::MAX);
        }
    }

    /// The PTO for the timers of the whole connection (multipath sections 2.5 and 2.6).
    pub(crate) fn get_largest_probe_timeout(
        &self,
        links: &Links,
        max_ack_delay: Duration,
    ) -> Duration {
        let timeouts = self
            .iter()
            .filter_map(|path| path.get_link(links))
            .map(Link::probe_timeout);
        timeouts.max().unwrap_or(3 * INITIAL_RTT) + max_ack_delay
    }

    /// Drops all paths, and only removes them from the member lists of their links.
    pub(crate) fn clear(&mut self, links: &mut Links) {
        let paths = std::mem::take(&mut self.entries).into_iter();
        for membership in paths.filter_map(|path| path.membership) {
            links.leave(membership);
        }
    }

    pub(crate) fn prefetch(&self) {
        crate::prefetch::prefetch_value(&*self.entries);
    }
}

#[cfg(test)]
impl FromIterator<Path> for PathTable {
    fn from_iter<I: IntoIterator<Item = Path>>(paths: I) -> Self {
        Self {
            entries: Vec::from_iter(paths),
            ..Self::default()
        }
    }
}
