//! The order in which the streams of a class send.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use super::send_half::SendHalf;
use crate::{Class, ClassSet, StreamId};

/// A turn lasts for at most 1/2,000 s, which is one packet up to about 20 Mbit/s. On faster links, a
/// turn for each packet would wake the reader and the writer for each packet (journal/tunnel.md).
const MIN_TURNS_PER_SECOND: u32 = 2000;
/// Turns are shorter if all streams would otherwise not get this many.
const MIN_ROUNDS_PER_SECOND: u32 = 4;
const MAX_TURN_LENGTH: u32 = 16 << 10;
/// A stream that has once sent all its bytes waits for at most this many turns of streams that have
/// not, so that hundreds of new streams do not stall an open feed.
const MAX_NEW_STREAM_TURNS: u64 = 8;
/// For a busy stream, that limit grows by this many turns for each packet that open streams send in a
/// round, or many would starve the new ones.
const TURNS_PER_OPEN_STREAM: u64 = 2;
/// An open stream is busy while it has more than about one packet to send.
const BUSY_THRESHOLD_BYTES: u64 = 1200;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Group {
    /// Streams with lost data, in turn and before all others.
    Retransmission,
    /// Streams with a deadline, earliest first, and then the late ones, latest first.
    Deadline,
    /// The other streams, in turn.
    RoundRobin,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct Position {
    class: Class,
    group: Group,
    /// The deadline in nanoseconds, or the number of the turn.
    rank: u64,
}

/// What the queue has recorded of one stream.
#[derive(Debug, Default)]
pub(super) struct QueueEntry {
    position: Option<Position>,
    /// The low bits of the turn for which the stream waited before it got lost data, until it sends a frame.
    suspended_turn: Option<NonZeroU32>,
    pending_count: u64,
    /// Bytes sent in the current turn.
    turn_length: u16,
    /// The stream was predicted to miss its deadline.
    pub is_late: bool,
    /// The stream has once sent all that it had.
    has_drained: bool,
}

impl QueueEntry {
    /// The bytes of an open stream's next packet, or 0 for a new stream.
    fn get_open_bytes(&self) -> u32 {
        u32::from(self.has_drained) * self.pending_count.min(BUSY_THRESHOLD_BYTES) as u32
    }

    /// The turns that an open stream waits for, if all of them send `open_bytes` in a round. The wait of a
    /// message grows with its length: small ones go first. Those of feeds wait a quarter as long.
    fn count_waiting_turns(&self, class: Class, open_bytes: u32) -> u64 {
        let packet_count = u64::from(open_bytes) / BUSY_THRESHOLD_BYTES;
        let turn_count = TURNS_PER_OPEN_STREAM * packet_count * u64::from(self.get_open_bytes())
            / BUSY_THRESHOLD_BYTES;
        let is_feed = class == Class::Realtime && self.pending_count <= BUSY_THRESHOLD_BYTES;
        MAX_NEW_STREAM_TURNS.max(if is_feed { turn_count / 4 } else { turn_count })
    }
}

/// The streams that have something to send.
#[derive(Debug, Default)]
pub(super) struct SendQueue {
    streams: BTreeSet<(Position, StreamId)>,
    backlogs: [u64; Class::ALL.len()],
    /// By class, the sum of [`QueueEntry::get_open_bytes`].
    open_bytes: [u32; Class::ALL.len()],
    /// Bytes per second of the working links.
    pub send_rate: u32,
    turn_count: u64,
    /// Bit `n` is set if `Class::ALL[n]` last served a stream with a deadline. Such streams
    /// alternate with the others, so that neither group starves.
    served_deadline: u8,
}

impl SendQueue {
    pub fn backlog(&self, class: Class) -> u64 {
        self.backlogs[class.index()]
    }

    pub fn pending_classes(&self) -> ClassSet {
        let classes = Class::ALL.into_iter();
        classes.filter(|class| self.backlog(*class) > 0).collect()
    }

    /// The streams of `class` in the order in which they send next.
    pub fn iter(&self, class: Class) -> impl DoubleEndedIterator<Item = StreamId> {
        let mut groups = [Group::Retransmission, Group::Deadline, Group::RoundRobin];
        if self.served_deadline & (1 << class.index()) != 0 {
            groups.swap(1, 2);
        }
        groups
            .into_iter()
            .flat_map(move |group| self.iter_group(class, group))
    }

    /// The first of [`SendQueue::iter`], without a search if only one stream is queued.
    pub fn first(&self, class: Class) -> Option<StreamId> {
        match self.streams.first()? {
            (position, id) if self.streams.len() == 1 => (position.class == class).then_some(*id),
            _ => self.iter(class).next(),
        }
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
        self.reposition_stream(id, half, false);
    }

    /// Like [`SendQueue::update`] after the stream has sent a frame, which may end its turn.
    pub fn record_frame(&mut self, id: StreamId, half: &mut SendHalf) {
        self.served_deadline &= !(1 << half.class.index());
        self.served_deadline |= u8::from(half.deadline().is_some()) << half.class.index();
        let stream_count = self.streams.len() as u32;
        let turn_rate = MIN_TURNS_PER_SECOND.max(MIN_ROUNDS_PER_SECOND * stream_count);
        let entry = &mut half.queue_entry;
        entry.suspended_turn = None;
        let turn_length = u32::from(entry.turn_length)
            + (entry.pending_count).saturating_sub(half.buffer.pending_count()) as u32;
        entry.turn_length = match turn_length < MAX_TURN_LENGTH.min(self.send_rate / turn_rate) {
            true => turn_length as u16,
            false => 0,
        };
        let has_turn_ended = entry.turn_length == 0 && stream_count > 1;
        self.reposition_stream(id, half, has_turn_ended);
    }

    fn reposition_stream(&mut self, id: StreamId, half: &mut SendHalf, has_turn_ended: bool) {
        let previous = half.queue_entry.position;
        if let Some(position) = previous {
            self.backlogs[position.class.index()] -= half.queue_entry.pending_count;
            self.open_bytes[position.class.index()] -= half.queue_entry.get_open_bytes();
        }
        let pending_count = half.buffer.pending_count();
        self.backlogs[half.class.index()] += pending_count;
        half.queue_entry.pending_count = pending_count;
        self.open_bytes[half.class.index()] += half.queue_entry.get_open_bytes();

        let kept = previous.filter(|_| !has_turn_ended);
        let position = (pending_count > 0).then(|| self.select_position(half, kept));
        if position != previous {
            half.queue_entry.suspended_turn = match previous.zip(position) {
                Some((old, new))
                    if (old.group, new.group) == (Group::RoundRobin, Group::Retransmission) =>
                {
                    NonZeroU32::new(old.rank as u32)
                }
                _ => None,
            };
            if let Some(previous) = previous {
                self.streams.remove(&(previous, id));
            }
            self.streams.extend(position.map(|position| (position, id)));
            if self.streams.is_empty() {
                // Frees the root node, which an idle connection would otherwise keep.
                self.streams.clear();
            }
        }
        half.queue_entry.has_drained |= previous.is_some() && position.is_none();
        half.queue_entry.position = position;
    }

    fn select_position(&mut self, half: &SendHalf, previous: Option<Position>) -> Position {
        let (is_late, latest_turn) = (half.queue_entry.is_late, self.turn_count);
        let group = match half.deadline() {
            Some(_) if is_late => Group::Deadline,
            _ if half.buffer.pending_count() > half.buffer.unsent_count() => Group::Retransmission,
            Some(_) => Group::Deadline,
            None => Group::RoundRobin,
        };
        let rank = match (half.deadline(), previous) {
            (Some(deadline), _) if is_late => u64::MAX - deadline.as_nanos(),
            (Some(deadline), _) if group == Group::Deadline => deadline.as_nanos(),
            (_, Some(previous)) if previous.group == group => previous.rank,
            // The bytes of a stall probe count as lost for a moment, which must not postpone the turn.
            _ => (half.queue_entry.suspended_turn).map_or_else(
                || self.assign_turn(half, group),
                |turn| latest_turn - u64::from((latest_turn as u32).wrapping_sub(turn.get())),
            ),
        };
        let class = half.class;
        Position { class, group, rank }
    }

    fn assign_turn(&mut self, half: &SendHalf, group: Group) -> u64 {
        let (class, mut rank) = (half.class, self.turn_count + 1);
        if self.streams.len() as u64 > MAX_NEW_STREAM_TURNS {
            // Turns are counted in each group, so that those of another leave no gaps in this one.
            let bound = |rank| (Position { class, group, rank }, StreamId(rank));
            let entries = self.streams.range(bound(0)..=bound(u64::MAX));
            let mut ranks = entries.map(|(position, _)| position.rank);
            if let Some(first_rank) = ranks.next() {
                rank = ranks.next_back().unwrap_or(first_rank) + 1;
                if half.queue_entry.has_drained {
                    let open_bytes = self.open_bytes[class.index()];
                    rank = rank
                        .min(first_rank + half.queue_entry.count_waiting_turns(class, open_bytes));
                }
            }
        }
        self.turn_count = self.turn_count.max(rank);
        rank
    }
}
