//! Which paths carry a rescue.

use std::time::Duration;

use smallvec::SmallVec;

use super::{LATE_STALL, MAX_FLOW_COUNT, STALL_TIMEOUT, Subject, get_late_stall};
use crate::Class;
use crate::connection::{Connection, Shared};
use crate::link::{BACKUP_PROBE_INTERVAL, ProbeRole};
use crate::path::{Path, PathState};
use crate::scheduler::Ranking;

impl Connection {
    /// A backup on standby is probed so rarely that it may have returned long ago.
    pub(super) fn probe_failed_backups(&self, shared: &mut Shared, class: Class) {
        let paths = self
            .paths
            .iter()
            .filter(|path| path.policy.classes.contains(class));
        for id in paths.filter_map(Path::sending_link_id) {
            let link = &mut shared.links[id];
            if link.probe_role == ProbeRole::Standby && !link.is_working() {
                link.health
                    .request_probe(shared.now - BACKUP_PROBE_INTERVAL);
                shared.links.mark_ready(id);
            }
        }
    }

    /// Whether a rescue on the path at `index` would only queue behind the bytes that it repeats.
    fn is_head_on_path(&self, subject: Subject, index: usize) -> bool {
        let Subject::Stream(id) = subject else {
            return true;
        };
        let offset = self.streams.acknowledged_offset(id);
        offset.is_some_and(|offset| {
            self.paths[index]
                .sent
                .find_latest_with(id, offset)
                .is_some()
        })
    }

    /// The bound follows the fastest working link, even if that is a backup. A late rescue also takes
    /// the next link, since the first may have failed unnoticed.
    pub(super) fn select_rescue_paths(
        &self,
        shared: &Shared,
        subject: Subject,
        class: Class,
        stall: Duration,
    ) -> SmallVec<[usize; 2]> {
        let ranking = Ranking::for_rescue(shared.now, &self.paths, &shared.links, class);
        let is_sole = ranking
            .choices()
            .iter()
            .all(|choice| self.paths[choice.path_index].policy.backup);
        let is_in_flight = self.is_in_flight(subject);
        // Many rescues spread over the regular links.
        let mut choices = SmallVec::<[_; 4]>::from_slice(ranking.choices());
        choices.sort_by_key(|choice| {
            let is_spare = self.paths[choice.path_index].policy.backup
                && choice.path_index != ranking.choices()[0].path_index;
            (
                is_spare,
                choice.arrival + shared.links[choice.link].rescues.predict_wait(),
            )
        });
        let mut due = choices.iter().filter(|choice| {
            let link = &shared.links[choice.link];
            let is_spare = self.paths[choice.path_index].policy.backup && !is_sole;
            let timeout = match (is_in_flight, is_spare) {
                (false, false) => self.rescue.get_unsent_timeout(shared.now),
                (false, true) => LATE_STALL,
                (true, false) if !self.is_head_on_path(subject, choice.path_index) => {
                    STALL_TIMEOUT + link.get_stall_rtt()
                }
                (true, _) => get_late_stall(link),
            };
            stall >= timeout
                && link.queue.waiter_count(class) <= MAX_FLOW_COUNT
                && match subject {
                    Subject::Stream(id) => !self.is_rescue_redundant(shared, choice, id),
                    Subject::Control => true,
                }
        });
        let first = due.next();
        let second = due.find(|choice| {
            let link = &shared.links[choice.link];
            stall >= get_late_stall(link) && !link.rescues.has_backlog()
        });
        // Waiting for the proof that a link has returned would cost a round trip, through full queues.
        let returning = self.paths.iter().position(|path| {
            path.state == PathState::Open
                && path.policy.classes.contains(class)
                && path
                    .sending_link_id()
                    .is_some_and(|link| shared.links[link].health.may_deliver(shared.now))
        });
        first
            .into_iter()
            .chain(second)
            .map(|choice| choice.path_index)
            .chain(returning.filter(|_| stall >= LATE_STALL))
            .collect()
    }
}
