//! The rank of each turn in the send queue: start-time fair queueing among credit groups.
//!
//! Invariant: a rank is a virtual time in bytes. The turns of one group follow each other, and those of
//! different groups overlap, so the groups of a class get equal shares whatever their stream counts.
//! With one group, each new turn ranks after all others.

use smallvec::SmallVec;

use super::quantum::PACKET_LENGTH;
use crate::Class;

#[derive(Debug)]
struct GroupTurns {
    key: (Class, u16),
    stream_count: u64,
    /// The virtual time at which the group's latest turn ends.
    end_rank: u64,
}

/// Sorted by key. Only the application creates groups, and most connections have one.
type Groups = SmallVec<[GroupTurns; 2]>;

/// The credit groups that have streams waiting for a turn. An idle connection keeps only a pointer.
#[derive(Debug, Default)]
pub(super) struct Turns(Option<Box<Groups>>);

impl Turns {
    pub fn add_stream(&mut self, key: (Class, u16)) {
        self.get_or_insert_group(key).stream_count += 1;
    }

    pub fn remove_stream(&mut self, key: (Class, u16)) {
        let Some(groups) = &mut self.0 else { return };
        let Ok(index) = groups.binary_search_by_key(&key, |group| group.key) else {
            return;
        };
        groups[index].stream_count -= 1;
        if groups[index].stream_count == 0 {
            groups.remove(index);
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
        let group = self.get_or_insert_group(key);
        let mut rank = group.end_rank.max(head_rank + 1);
        if has_other_groups {
            // Turns that were reset or sent out of turn delay the group by at most one more round.
            rank = rank.min(head_rank + 2 * group.stream_count * quantum.max(PACKET_LENGTH));
        }
        group.end_rank = rank + pending_count.min(quantum);
        rank
    }

    fn iter_groups(&self, class: Class) -> impl Iterator<Item = &GroupTurns> + Clone {
        let groups = self.0.as_deref().map_or(&[][..], |groups| groups);
        groups.iter().filter(move |group| group.key.0 == class)
    }

    fn get_or_insert_group(&mut self, key: (Class, u16)) -> &mut GroupTurns {
        let groups = self.0.get_or_insert_default();
        let search = groups.binary_search_by_key(&key, |group| group.key);
        let index = search.unwrap_or_else(|index| {
            let group = GroupTurns {
                key,
                stream_count: 0,
                end_rank: 0,
            };
            groups.insert(index, group);
            index
        });
        &mut groups[index]
    }
}
