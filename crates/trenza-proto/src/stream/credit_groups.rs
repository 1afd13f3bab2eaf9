//! Credit for each group of streams, once paused readers have used up the connection's.
//!
//! Invariant: the streams of a group may take their whole windows from the peer's reserve while they
//! have less than [`GROUP_CREDIT`] unread. Other groups' readers therefore do not limit their rate.

use super::Streams;
use crate::StreamId;

/// It allows 300 Mbit/s at an RTT of 100 ms, and the windows' growth comes on top.
const GROUP_CREDIT: u64 = 4 << 20;

impl Streams {
    /// Every stream starts in group 0.
    pub fn set_credit_group(&mut self, id: StreamId, group: u16) {
        if let Some(half) = self.table.get_open_sender(id) {
            half.credit_group = group;
            self.queue.update(id, half);
        }
    }

    /// Bytes of the peer's reserve that the stream may use for its group. This visits every stream, so
    /// call it only for a writer that has no other credit.
    pub(super) fn compute_group_room(&self, id: StreamId) -> u64 {
        let half = self.table.streams.get(&id).map(|stream| &stream.send);
        let Some(half) = half.filter(|_| self.budget.reserve_unit_count > 0) else {
            return 0;
        };
        let members = (self.table.streams.iter())
            .filter(|(_, each)| each.send.is_open() && each.send.credit_group == half.credit_group);
        // The peer keeps a stream's limit at least its initial window ahead of the reader.
        let mut unread_lengths = members.map(|(id, each)| {
            (self.table.get_initial_send_limit(*id)).saturating_sub(each.send.credit.available())
        });
        let room = unread_lengths.try_fold(GROUP_CREDIT, u64::checked_sub);
        room.unwrap_or(0).min(self.budget.get_reserve_room(half, 0))
    }
}
