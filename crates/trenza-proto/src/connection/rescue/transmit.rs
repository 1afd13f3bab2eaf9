//! A connection's turn in a rescue queue: one packet with its announcement, acknowledgments and stalled streams.

use super::{MIN_LENGTH, PACKET_SIZE, get_late_stall};
use crate::connection::{Connection, Shared};
use crate::link::{FEW_STALLED_COUNT, Link, LinkId};
use crate::path::PathState;
use crate::{Class, Instant, Transmit};

/// With more, the packet would cost far more than its acknowledgment.
const MAX_SUBJECTS_WITH_ACK: usize = 3;
/// About an initial congestion window, which any link's queue is expected to take.
const MAX_SAFE_BACKLOG: u64 = 14_000;

/// The streams and announcements that share the rescue budget of `link`; at least one.
fn count_stalled(shared: &Shared, link: &Link) -> usize {
    shared.links.peers[link.peer]
        .stalled_count
        .max(link.rescues.len() + 1)
}

impl Connection {
    pub(crate) fn write_rescue(
        &mut self,
        shared: &mut Shared,
        link_id: LinkId,
        is_late: bool,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let index = self
            .paths
            .iter()
            .position(|path| path.link_id() == Some(link_id) && path.is_rescue_queued)?;
        self.paths[index].is_rescue_queued = false;
        let link = &shared.links[link_id];
        let share = link.compute_rescue_share(shared.now, count_stalled(shared, link));
        self.write_rescue_packet(shared, index, share, is_late, buffer)
            .or_else(|| {
                let is_ack_pending = self.paths[index].received.is_pending();
                is_ack_pending.then(|| self.write_due_ack(shared, index, buffer))?
            })
    }

    /// While many streams are stalled, the smallest rescue is added to an acknowledgment: it makes that
    /// packet a third longer, and saves one of its own.
    pub(in crate::connection) fn write_rescue_with_ack(
        &mut self,
        shared: &mut Shared,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let (now, path) = (shared.now, &self.paths[index]);
        let has_subjects = self.rescue.next_scan != Instant::NEVER;
        let link = &shared.links[path.link_id().filter(|_| has_subjects)?];
        if count_stalled(shared, link) <= FEW_STALLED_COUNT
            || self.list_subjects().nth(MAX_SUBJECTS_WITH_ACK).is_some()
        {
            return None;
        }
        if path.state == PathState::Open && self.rescue.repeat_time <= now {
            let late_stall = get_late_stall(link);
            // Any sooner, and two peers with a backlog would answer each other without a limit.
            let may_add_unsent = self.rescue.repeat_time + late_stall <= now;
            let subjects = self.list_subjects().filter(|(since, subject, class)| {
                let is_unsent = *since <= now && !self.is_in_flight(*subject);
                path.policy.classes.contains(*class)
                    && (now - *since >= late_stall || may_add_unsent && is_unsent)
            });
            for (since, subject, _) in subjects.collect::<Vec<_>>() {
                self.add_subject(shared, index, subject, since);
            }
        }
        self.dequeue_rescue(shared, index)?;
        self.write_rescue_packet(shared, index, 0, true, buffer)
    }

    fn write_rescue_packet(
        &mut self,
        shared: &mut Shared,
        index: usize,
        share: u64,
        is_late: bool,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let (now, path) = (shared.now, &self.paths[index]);
        let (id, route, link_id) = (path.id, path.route, path.link_id()?);
        let must_announce = path.announcement.unsent_count > 0;
        let stalled_count = count_stalled(shared, &shared.links[link_id]);
        self.drop_obsolete_subjects();
        self.requeue_stalled_controls(stalled_count <= FEW_STALLED_COUNT);
        let link = &mut shared.links[link_id];
        let is_needed = must_announce || self.rescue.find_pending(id).is_some();
        if !is_needed || !(link.is_working() || link.health.may_deliver(now)) {
            return None;
        }
        let has_late_backlog = is_late
            && self.rescue.stalled_count > 0
            && self.streams.unacknowledged_bytes() > MAX_SAFE_BACKLOG;
        link.prepare_rescue(now, stalled_count, has_late_backlog);
        let repeat_time = link.compute_repeat_time(now, stalled_count);
        // A peer that is short of memory leaves data unacknowledged on purpose.
        if !self.paths[index].is_unresponsive() {
            link.pause_on_overflow(repeat_time);
        }
        // The further packets of a rescue do not postpone its repetition.
        if self.rescue.repeat_time <= now || repeat_time < self.rescue.repeat_time {
            self.rescue.repeat_time = repeat_time;
            self.rescue.next_scan = repeat_time;
        }
        let path = &mut self.paths[index];
        if must_announce
            && path.received.next_expected() > 0
            && self.streams.default_class() != Class::Standard
        {
            // The server's first rescue then starts where our reader waits.
            path.received.request_ack(now);
            path.is_ack_pinned = true;
        }
        let packet_length = self.write_tracked_packet(
            shared,
            index,
            &mut buffer[..PACKET_SIZE],
            |connection, shared, packet| {
                connection.write_ack_request(packet);
                connection.write_announcement(shared, index, packet);
                connection.write_pending_instance(shared, packet);
                connection.write_pending_acks(shared, index, packet);
                connection.write_subjects(shared, id, share, packet);
            },
        )?;
        let rescues = &mut shared.links[link_id].rescues;
        rescues.on_rescue_sent(now, packet_length, is_late);
        if share > MIN_LENGTH {
            rescues.on_long_rescue_sent(now, packet_length);
        }
        self.renew_requests(shared, index);
        Some(Transmit::from_datagram(route, packet_length))
    }

    /// After a turn on the path at `index`, other connections' first attempts come next on every link.
    fn renew_requests(&mut self, shared: &mut Shared, index: usize) {
        for other in 0..self.paths.len() {
            match self.rescue.find_pending(self.paths[other].id) {
                Some(position) if other == index => {
                    let deadline = self.rescue.pending[position].deadline.max(shared.now);
                    self.queue_rescue(shared, index, deadline);
                }
                // The next update queues the announcement again, with the deadline of a repetition.
                None if self.paths[other].announcement.unsent_count > 0 => {
                    self.dequeue_rescue(shared, other);
                }
                _ => {}
            }
        }
    }
}
