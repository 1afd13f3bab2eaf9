//! Which paths carry a stall probe.

use std::time::Duration;

use smallvec::SmallVec;

use super::StallRecovery;
use crate::Class;
use crate::link::Link;
use crate::scheduler::{Choice, Ranking};
use crate::stall::ProbeTarget;
use crate::stall::policy::{MAX_FLOW_COUNT, compute_late_stall, compute_path_timeout};

impl StallRecovery<'_> {
    /// The bound follows the fastest working link, even if that is a backup. A late probe also takes
    /// the next link, since the first may have failed unnoticed. So does any probe for a late link, whose
    /// queue may be much longer than its acknowledgments have shown yet.
    pub(super) fn select_paths(
        &self,
        target: ProbeTarget,
        class: Class,
        stall: Duration,
    ) -> SmallVec<[usize; 2]> {
        let ranking = Ranking::for_stall_probe(self.now, self.paths, self.links, class);
        let is_backup = |choice: &Choice| choice.is_backup;
        let has_regular = !ranking.choices().iter().all(is_backup);
        // A backup precedes regular links only if it is the fastest of all.
        let mut choices = SmallVec::<[_; 4]>::from_slice(ranking.choices());
        if let [_, others @ ..] = &mut choices[..] {
            others.sort_by_key(is_backup);
        }
        let is_in_flight = self.is_in_flight(target);
        let unsent_timeout = self.detector.get_unsent_timeout(self.now);
        let mut due = choices.iter().filter(|choice| {
            let Some(link) = self.links.get(choice.link) else {
                return false;
            };
            let is_spare = is_backup(choice) && has_regular;
            stall
                >= compute_path_timeout(
                    is_in_flight,
                    is_spare,
                    link.get_stall_rtt(),
                    unsent_timeout + link.get_slice_wait(self.now, class),
                )
                && link.queue.waiter_count(class) <= MAX_FLOW_COUNT
        });
        let first = due.next();
        let is_first_late = first
            .and_then(|choice| self.links.get(choice.link))
            .is_some_and(Link::is_late);
        let second = due.find(|choice| {
            let Some(link) = self.links.get(choice.link) else {
                return false;
            };
            let is_due = stall >= compute_late_stall(link.get_stall_rtt())
                || is_first_late && !choice.is_backup;
            is_due && !link.stall_probes.has_backlog()
        });
        first
            .into_iter()
            .chain(second)
            .map(|choice| choice.path_index)
            .collect()
    }
}
