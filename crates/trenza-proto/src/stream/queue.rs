//! The order in which the streams of a class send: deficit round robin.
//!
//! Invariant: among a credit group's streams without a deadline or lost data, each sends one quantum before
//! any other gets a second turn, and the groups get equal shares ([`Turns`]).
//! Beside the turns, the stream with the shortest backlog gets up to a quarter of the
//! bytes, so that a feed that needs more than an equal share does not wait like a transfer.
//! See `journal/deficit-round-robin.md`.

use std::collections::BTreeSet;

use super::quantum::{MAX_SHORT_BACKLOG, MIN_QUANTUM, PACKET_LENGTH, ShortCredit, compute_quantum};
use super::send_half::SendHalf;
use super::turns::Turns;
use crate::{Class, ClassSet, StreamId};

/// A turn of several packets lasts for at most 1/2,000 s. Above about 20 Mbit/s, a turn for each packet
/// would wake the reader and the writer for each packet (journal/tunnel.md).
const MIN_TURNS_PER_SECOND: u64 = 2000;
const MAX_TURN_LENGTH: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Group {
    /// Streams with lost data, in turn and before all others.
    Retransmission,
    /// Streams with a deadline, earliest first, and then the late ones, latest first.
    Deadline,
    /// The other streams, in turn.
    RoundRobin,
    /// A second entry for the streams of `RoundRobin` with a short backlog, shortest first.
    Shortest,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct Position {
    class: Class,
    group: Group,
    /// The deadline in nanoseconds, the virtual time of the turn, or the backlog.
    rank: u64,
}

/// What the queue has recorded of one stream.
#[derive(Debug, Default)]
pub(super) struct QueueEntry {
    position: Option<Position>,
    pending_count: u64,
    credit_group: u16,
    /// Bytes sent in the current turn, with the balance of the previous one. The deficit is what they
    /// leave of the quantum.
    turn_length: i16,
    /// The stream has an entry in [`Group::Shortest`].
    is_short: bool,
    /// The stream was predicted to miss its deadline.
    pub is_late: bool,
}

impl QueueEntry {
    /// The stream's key in [`Turns`], if it waits for a turn.
    fn get_turn_key(&self) -> Option<(Class, u16)> {
        let position = self.position?;
        (position.group != Group::Deadline).then_some((position.class, self.credit_group))
    }

    fn list_positions(&self) -> [Option<Position>; 2] {
        let by_backlog = |position| Position {
            group: Group::Shortest,
            rank: self.pending_count,
            ..position
        };
        [
            self.position,
            self.position.filter(|_| self.is_short).map(by_backlog),
        ]
    }
}

/// Why a stream sends the next frame.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Selection {
    InTurn,
    ShortestBacklog,
}

/// The streams that have something to send.
#[derive(Debug, Default)]
pub(super) struct SendQueue {
    streams: BTreeSet<(Position, StreamId)>,
    backlogs: [u64; Class::ALL.len()],
    short_credits: [ShortCredit; Class::ALL.len()],
    stream_count: u32,
    /// The connection's share of its links, in bytes per second.
    pub send_rate: u32,
    turns: Turns,
    /// Bit `n` is set if `Class::ALL[n]` last served a stream with a deadline. Such streams
    /// alternate with the others, so that neither group starves.
    served_deadline: u8,
}

impl SendQueue {
    pub fn backlog(&self, class: Class) -> u64 {
        self.backlogs[class.index()]
    }

    pub fn stream_count(&self) -> usize {
        self.stream_count as usize
    }

    pub fn pending_classes(&self) -> ClassSet {
        let classes = Class::ALL.into_iter();
        classes.filter(|class| self.backlog(*class) > 0).collect()
    }

    /// The streams of `class` in the order of their turns.
    pub fn iter(&self, class: Class) -> impl DoubleEndedIterator<Item = StreamId> {
        let groups = self.list_groups(class).into_iter();
        groups.flat_map(move |group| self.iter_group(class, group))
    }

    /// The stream of `class` that sends next.
    pub fn select_stream(&self, class: Class) -> Option<(StreamId, Selection)> {
        if self.stream_count == 1 {
            let (position, id) = self.streams.first()?;
            return (position.class == class).then_some((*id, Selection::InTurn));
        }
        let find_first = |group| Some((group, self.iter_group(class, group).next()?));
        let (group, id) = match self.streams.first()? {
            // The groups before it are empty, so they need no search.
            (first, id) if (first.class, first.group) == (class, Group::RoundRobin) => {
                (Group::RoundRobin, *id)
            }
            _ => self.list_groups(class).into_iter().find_map(find_first)?,
        };
        if group == Group::RoundRobin
            && self.short_credits[class.index()].is_available()
            && let Some((_, id)) = find_first(Group::Shortest)
        {
            return Some((id, Selection::ShortestBacklog));
        }
        Some((id, Selection::InTurn))
    }

    /// The bytes that are left of the stream's turn, or `u64::MAX` if it may fill the packet.
    pub fn get_deficit(&self, half: &SendHalf, selection: Selection) -> u64 {
        if self.stream_count == 1 || selection != Selection::InTurn || half.deadline().is_some() {
            return u64::MAX;
        }
        match self.compute_quantum(half.class) {
            PACKET_LENGTH.. => u64::MAX,
            // The quantum may have shrunk during the turn.
            quantum => (quantum.saturating_sub_signed(half.queue_entry.turn_length.into()))
                .max(MIN_QUANTUM / 2),
        }
    }

    fn compute_quantum(&self, class: Class) -> u64 {
        let rate = u64::from(self.send_rate);
        let limit = (rate / MIN_TURNS_PER_SECOND).clamp(PACKET_LENGTH, MAX_TURN_LENGTH);
        let turn_count = self.turns.count_round_turns(class).max(self.stream_count());
        compute_quantum(rate, turn_count).min(limit)
    }

    fn list_groups(&self, class: Class) -> [Group; 3] {
        let mut groups = [Group::Retransmission, Group::Deadline, Group::RoundRobin];
        if self.served_deadline & (1 << class.index()) != 0 {
            groups.swap(1, 2);
        }
        groups
    }

    /// The stream with a deadline that sends next in `class`, apart from retransmissions.
    pub fn find_most_urgent(&self, class: Class) -> Option<StreamId> {
        self.iter_group(class, Group::Deadline).next()
    }

    /// The streams of `class` that were predicted to miss their deadline, latest deadline first.
    pub fn iter_late(&self, class: Class) -> impl Iterator<Item = StreamId> {
        self.iter_ranks(class, Group::Deadline, u64::MAX / 2)
    }

    fn iter_group(&self, class: Class, group: Group) -> impl DoubleEndedIterator<Item = StreamId> {
        self.iter_ranks(class, group, 0)
    }

    fn iter_ranks(
        &self,
        class: Class,
        group: Group,
        first_rank: u64,
    ) -> impl DoubleEndedIterator<Item = StreamId> {
        let bound = |rank| (Position { class, group, rank }, StreamId(rank));
        let entries = self.streams.range(bound(first_rank)..=bound(u64::MAX));
        entries.map(|(_, id)| *id)
    }

    /// Follows a change of the stream's pending data, class or deadline.
    pub fn update(&mut self, id: StreamId, half: &mut SendHalf) {
        // Most acknowledgments concern a stream that is not queued, and stays so.
        if half.queue_entry.position.is_some() || half.buffer.pending_count() > 0 {
            self.reposition_stream(id, half, false);
        }
    }

    /// Like [`SendQueue::update`] after the stream has sent a frame, which may end its turn.
    pub fn record_frame(&mut self, id: StreamId, half: &mut SendHalf, selection: Selection) {
        self.served_deadline &= !(1 << half.class.index());
        self.served_deadline |= u8::from(half.deadline().is_some()) << half.class.index();
        if self.stream_count == 1 {
            return self.update(id, half);
        }
        let entry = &mut half.queue_entry;
        let length = entry.pending_count - half.buffer.pending_count();
        let credit = &mut self.short_credits[half.class.index()];
        let mut turn_length = i64::from(entry.turn_length);
        match selection {
            Selection::InTurn => turn_length += length as i64,
            Selection::ShortestBacklog => credit.spend(length),
        }
        credit.earn(length);
        let quantum = self.compute_quantum(half.class);
        let deficit = quantum as i64 - turn_length;
        // A smaller deficit is not worth a frame, and is carried over to the next turn.
        let has_turn_ended = deficit < MIN_QUANTUM as i64 / 2;
        entry.turn_length = match has_turn_ended {
            true if quantum < PACKET_LENGTH => -deficit.max(0) as i16,
            true => 0,
            false => turn_length as i16,
        };
        self.reposition_stream(id, half, has_turn_ended);
    }

    fn reposition_stream(&mut self, id: StreamId, half: &mut SendHalf, has_turn_ended: bool) {
        let previous_positions @ [previous, _] = half.queue_entry.list_positions();
        if let Some(position) = previous {
            self.backlogs[position.class.index()] -= half.queue_entry.pending_count;
            self.stream_count -= 1;
        }
        let pending_count = half.buffer.pending_count();
        self.backlogs[half.class.index()] += pending_count;
        self.stream_count += u32::from(pending_count > 0);

        let previous_key = half.queue_entry.get_turn_key();
        let position = (pending_count > 0).then(|| self.select_position(half, has_turn_ended));
        let entry = &mut half.queue_entry;
        entry.credit_group = half.credit_group;
        (entry.position, entry.pending_count) = (position, pending_count);
        if let Some(key) = previous_key.filter(|key| entry.get_turn_key() != Some(*key)) {
            self.turns.remove_stream(key);
        }
        entry.turn_length *= i16::from(position.is_some());
        // An only stream is next in turn anyway.
        entry.is_short = self.stream_count > 1
            && pending_count <= MAX_SHORT_BACKLOG
            && position.is_some_and(|position| position.group == Group::RoundRobin);
        for (old, new) in previous_positions.into_iter().zip(entry.list_positions()) {
            if old != new {
                if let Some(old) = old {
                    self.streams.remove(&(old, id));
                }
                self.streams.extend(new.map(|new| (new, id)));
            }
        }
        if previous.is_some() && self.streams.is_empty() {
            // Frees the root node, which an idle connection would otherwise keep.
            self.streams.clear();
        }
    }

    fn select_position(&mut self, half: &SendHalf, has_turn_ended: bool) -> Position {
        let is_late = half.queue_entry.is_late;
        let group = match half.deadline() {
            Some(_) if is_late => Group::Deadline,
            _ if half.buffer.pending_count() > half.buffer.unsent_count() => Group::Retransmission,
            Some(_) => Group::Deadline,
            None => Group::RoundRobin,
        };
        let (class, key) = (half.class, (half.class, half.credit_group));
        let is_added = half.queue_entry.get_turn_key() == Some(key);
        let rank = match (half.deadline(), half.queue_entry.position) {
            (Some(deadline), _) if is_late => u64::MAX - deadline.as_nanos(),
            (Some(deadline), _) if group == Group::Deadline => deadline.as_nanos(),
            (_, Some(previous)) if is_added && !has_turn_ended => previous.rank,
            _ => {
                if !is_added {
                    self.turns.add_stream(key);
                }
                let (head_rank, quantum) = (self.get_head_rank(class), self.compute_quantum(class));
                (self.turns).assign_rank(key, head_rank, half.buffer.pending_count(), quantum)
            }
        };
        Position { class, group, rank }
    }

    /// The virtual time of `class`: the rank of its current turn.
    fn get_head_rank(&self, class: Class) -> u64 {
        match self.streams.first() {
            None => return 0,
            Some((first, _)) if (first.class, first.group) == (class, Group::RoundRobin) => {
                return first.rank;
            }
            Some(_) => {}
        }
        let find_rank = |group| {
            let bound = |rank| (Position { class, group, rank }, StreamId(rank));
            Some(
                self.streams
                    .range(bound(0)..=bound(u64::MAX))
                    .next()?
                    .0
                    .rank,
            )
        };
        let groups = [Group::RoundRobin, Group::Retransmission];
        groups.into_iter().find_map(find_rank).unwrap_or(0)
    }
}
