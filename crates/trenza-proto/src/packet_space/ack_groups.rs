//! A server's delayed acknowledgments, grouped by link.
//!
//! Those with nearly the same deadline leave together, in one segmented message. That costs the
//! kernel little more than one datagram, and its connections need no timers of their own.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use crate::link::LinkId;
use crate::prefetch::prefetch_value;
use crate::{Instant, PathId};

/// An acknowledgment leaves up to this much earlier if it can share a message with another packet.
/// A longer period saves about 3% of the CPU time, but adds stalls (`journal/acknowledgment-delay.md`).
const EARLY_PERIOD: Duration = Duration::from_millis(12);

/// A connection's slot, and its path. Either may be gone when the group is due.
pub(crate) type AckMember = (u32, PathId);

struct Group {
    deadline: Instant,
    members: Vec<(Instant, AckMember)>,
}

#[derive(Default)]
pub(crate) struct AckGroups {
    /// Indexed by link. A group outlives its link, so that no member is forgotten.
    groups: Vec<Group>,
    /// An entry is obsolete if its group has another deadline.
    deadlines: BinaryHeap<Reverse<(Instant, LinkId)>>,
    /// The members of expired groups, in the order of sending.
    pub(crate) due: VecDeque<AckMember>,
}

impl AckGroups {
    /// Makes the group of `link` expire by `deadline`, and adds `member` to it.
    pub(crate) fn add_member(&mut self, link: LinkId, deadline: Instant, member: AckMember) {
        if self.groups.len() <= link.index() {
            self.groups.resize_with(link.index() + 1, || Group {
                deadline: Instant::NEVER,
                members: Vec::new(),
            });
        }
        let group = &mut self.groups[link.index()];
        group.members.push((deadline, member));
        self.advance_deadline(link, deadline);
    }

    pub(crate) fn remove_member(&mut self, link: LinkId, member: AckMember) {
        if let Some(Group { members, .. }) = self.groups.get_mut(link.index())
            && let Some(index) = members.iter().rposition(|(_, other)| *other == member)
        {
            members.swap_remove(index);
        }
    }

    fn advance_deadline(&mut self, link: LinkId, deadline: Instant) {
        let group = &mut self.groups[link.index()];
        if deadline < group.deadline {
            group.deadline = deadline;
            self.deadlines.push(Reverse((deadline, link)));
        }
    }

    /// Makes the group of `link` expire `now`, if it would soon.
    pub(crate) fn expire_early(&mut self, link: LinkId, now: Instant) {
        if let Some(group) = self.groups.get(link.index())
            && (now..now + EARLY_PERIOD).contains(&group.deadline)
        {
            self.advance_deadline(link, now);
        }
    }

    pub(crate) fn next_deadline(&self) -> Instant {
        self.deadlines
            .peek()
            .map_or(Instant::NEVER, |entry| entry.0.0)
    }

    /// Moves the members of expired groups to `due`.
    pub(crate) fn collect_expired(&mut self, now: Instant) {
        while self.next_deadline() <= now
            && let Some(Reverse((deadline, link))) = self.deadlines.pop()
        {
            let group = &mut self.groups[link.index()];
            if group.deadline == deadline {
                group.deadline = Instant::NEVER;
                let is_due = |(deadline, _): &mut (Instant, _)| *deadline < now + EARLY_PERIOD;
                self.due.extend(
                    group
                        .members
                        .extract_if(.., is_due)
                        .map(|(_, member)| member),
                );
                if let Some(&(deadline, _)) =
                    group.members.iter().min_by_key(|(deadline, _)| *deadline)
                {
                    self.advance_deadline(link, deadline);
                }
            }
        }
    }

    pub(crate) fn prefetch_group(&self, link: LinkId) {
        self.groups.get(link.index()).map(prefetch_value);
    }
}
