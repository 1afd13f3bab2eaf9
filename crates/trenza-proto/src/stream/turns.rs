//! The rank of each turn in the send queue: start-time fair queueing among credit groups.
//!
//! Invariant: a rank is a virtual time in bytes. The turns of one group follow each other, and those of
//! different groups overlap, so the groups of a class get equal shares whatever their stream counts.
//! With one group, each new turn ranks after all others.

use std::collections::BTreeMap;

use super::quantum::PACKET_LENGTH;
use crate::Class;

#[derive(Debug, Default)]
struct GroupTurns {
    stream_count: u64,
    /// The virtual time at which the group's latest turn ends.
    end_rank: u64,
}

type Groups = BTreeMap<(Class, u16), GroupTurns>;

/// The credit groups that have streams waiting for a turn. An idle connection keeps only a pointer.
#[derive(Debug, Default)]
pub(super) struct Turns(Option<Box<Groups>>);

impl Turns {
    pub fn add_stream(&mut self, key: (Class, u16)) {
        self.0
            .get_or_insert_default()
            .entry(key)
            .or_default()
            .stream_count += 1;
    }

    pub fn remove_stream(&mut self, key: (Class, u16)) {
        let Some(groups) = &mut self.0 else { return };
        let Some(group) = groups.get_mut(&key) else {
            return;
        };
        group.stream_count -= 1;
        if group.stream_count == 0 {
            groups.remove(&key);
        }
        if groups.is_empty() {
            self.0 = None;
        }
    }

    /// The turns of all groups of `class` during one round of its largest group.
    pub fn count_round_turns(&self, class: Class) -> usize {
        let counts = self.iter_groups(class).map(|group| group.stream_count);
        (counts.clone().max().unwrap_or(0) as usize) * counts.count()
    }

    /// Returns the rank of a new turn for an added stream. `head_rank` is that of the current turn.
    pub fn assign_rank(
        &mut self,
        key: (Class, u16),
        head_rank: u64,
        pending_count: u64,
        quantum: u64,
    ) -> u64 {
        let has_other_groups = self.iter_groups(key.0).nth(1).is_some();
        let group = self.0.get_or_insert_default().entry(key).or_default();
        let mut rank = group.end_rank.max(head_rank + 1);
        if has_other_groups {
            // Turns that were reset or sent out of turn delay the group by at most one more round.
            rank = rank.min(head_rank + 2 * group.stream_count * quantum.max(PACKET_LENGTH));
        }
        group.end_rank = rank + pending_count.min(quantum);
        rank
    }

    fn iter_groups(&self, class: Class) -> impl Iterator<Item = &GroupTurns> + Clone {
        let groups = (self.0.iter()).flat_map(move |all| all.range((class, 0)..=(class, u16::MAX)));
        groups.map(|(_, group)| group)
    }
}
