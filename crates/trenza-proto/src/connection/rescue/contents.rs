//! What a rescue packet carries, and how soon the next may follow.

use std::time::Duration;

use super::{PACKET_SIZE, Rescue, SCAN_INTERVAL, STALL_TIMEOUT, Subject, is_awaited_control};
use crate::connection::packet::Packet;
use crate::connection::{Connection, Shared};
use crate::link::{Link, LinkId, TOLERATED_QUEUE};
use crate::recovery::SentFrame;
use crate::stream::{RescuePart, SentStreamFrame};
use crate::{Instant, Transmit};

/// Many connections that each repeat sooner would fill a slow link.
const CROWDED_REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(600);
/// Bytes of each stream: a whole record while few are stalled, and less while many share the link.
const RECORD_LENGTH: u64 = 256;
const SHORT_LENGTH: u64 = 24;
/// A stream often starts with a header, and its reader delivers nothing before that is complete.
const HEADER_LENGTH: u64 = 128;

impl Connection {
    /// Writes one packet with everything that waits for the link.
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
        let path = &mut self.paths[index];
        path.is_rescue_queued = false;
        let (id, route) = (path.id, path.route);
        let has_pending = |rescue: &Rescue| rescue.pending.iter().any(|(path, _)| *path == id);
        let is_needed = path.announcement.unsent_count > 0 || has_pending(&self.rescue);
        let link = Some(&shared.links[link_id]).filter(|link| {
            is_needed && (link.is_working() || link.health.is_returning(shared.now))
        })?;
        let is_one_of_few = link.rescues.has_few_stalled(self.rescue.pending.len());
        // Late rescues go twice as often, and every second one is short enough for a nearly full queue.
        let is_short = !is_one_of_few || (is_late && !self.rescue.was_short);
        self.rescue.was_short = is_short;
        let interval = compute_repeat_interval(shared, link, is_one_of_few, is_late);
        if self.rescue.earliest_scan <= shared.now
            || shared.now + interval < self.rescue.earliest_scan
        {
            self.rescue.earliest_scan = shared.now + interval;
        }
        self.rescue.next_scan = self.rescue.earliest_scan;
        if is_late {
            shared.links[link_id]
                .rescues
                .on_late_rescue(shared.now, self.rescue.pending.len().max(1));
        }
        let packet_length = self.write_tracked_packet(
            shared,
            index,
            &mut buffer[..PACKET_SIZE],
            |connection, shared, packet| {
                connection.write_announcement(shared, index, packet);
                connection.write_pending_instance(shared, packet);
                let mut pending = std::mem::take(&mut connection.rescue.pending);
                pending.retain(|(path, subject)| {
                    *path != id || !connection.write_subject(shared, *subject, !is_short, packet)
                });
                pending.shrink_to_fit();
                connection.rescue.pending = pending;
                if !packet.frames.is_empty() {
                    connection.write_ack_request(packet);
                    connection.write_pending_acks(shared, index, packet);
                }
            },
        );
        if has_pending(&self.rescue) {
            self.queue_rescue(shared, index, Duration::MAX);
        }
        Some(Transmit::from_datagram(route, packet_length?))
    }

    /// Server: replaces a challenge's padding with the next bytes of stalled streams, which then need
    /// not wait for the response. They stay pending, since the address may be forged.
    pub(in crate::connection) fn write_rescue_copies(
        &mut self,
        shared: &mut Shared,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        // A probing packet does not say which classes its link may carry.
        let path = &self.paths[index];
        let is_announced = path.received.next_expected() == path.next_non_probing;
        let Some(slot) = self.ids.get(path.id).filter(|_| is_announced) else {
            return;
        };
        let classes = slot.peer_classes;
        let stalled = self.streams.list_stalled(shared.now - STALL_TIMEOUT);
        let head = RescuePart::Head {
            length: (packet.writer.remaining() as u64 / (2 * stalled.len() as u64 + 1))
                .clamp(1, SHORT_LENGTH),
        };
        let start = packet.writer.position();
        for (_, id, class) in stalled {
            if classes.contains(class)
                && let Some(written) = self.streams.write_rescue(id, head, &mut packet.writer)
            {
                self.streams.on_lost(SentStreamFrame::Data(written.chunk));
                self.stats.add(written.count_bytes());
                shared.stats.payload.add(written.count_bytes());
            }
        }
        if packet.writer.position() > start {
            self.write_ack_request(packet);
        }
    }

    /// Returns false if `packet` has no room for `subject`.
    fn write_subject(
        &mut self,
        shared: &mut Shared,
        subject: Subject,
        is_long: bool,
        packet: &mut Packet<'_>,
    ) -> bool {
        let length = match subject {
            _ if is_long => RECORD_LENGTH,
            // All streams of a new connection are at their start.
            _ if self.rescue.get_unsent_timeout(shared.now) < STALL_TIMEOUT => SHORT_LENGTH,
            Subject::Stream(id) if self.streams.acknowledged_offset(id) == Some(0) => HEADER_LENGTH,
            _ => SHORT_LENGTH,
        };
        if packet.writer.remaining() < length as usize {
            return false;
        }
        let Subject::Stream(stream) = subject else {
            self.write_controls_again(shared, is_long, packet);
            return true;
        };
        let head = RescuePart::Head { length };
        let tail = RescuePart::Tail {
            head_length: length,
            step: if is_long { length / 4 } else { 1 },
        };
        let has_tail = is_long || self.streams.has_sent_unacknowledged(stream);
        for part in [head].into_iter().chain(has_tail.then_some(tail)) {
            let Some(written) = self.streams.write_rescue(stream, part, &mut packet.writer) else {
                continue;
            };
            let chunk = written.chunk;
            tracing::trace!(?stream, offset = chunk.offset, "stream rescued");
            if is_long {
                self.streams.continue_rescue(chunk);
            }
            packet
                .frames
                .push(SentFrame::Stream(SentStreamFrame::Data(chunk)));
            self.stats.add(written.count_bytes());
            shared.stats.payload.add(written.count_bytes());
        }
        true
    }

    /// Writes the control frames that are pending or in flight.
    fn write_controls_again(
        &mut self,
        shared: &mut Shared,
        is_long: bool,
        packet: &mut Packet<'_>,
    ) {
        for index in 0..self.paths.len() {
            let frames = self.paths[index].sent.list_frames().copied();
            let frames: Vec<_> = frames.filter(is_awaited_control).collect();
            self.requeue_frames(index, &frames);
        }
        if !is_long || self.streams.has_awaited_control() {
            self.write_first_stream_controls(packet);
        } else {
            self.write_control_frames(shared, packet);
        }
        if !packet.frames.iter().any(is_awaited_control) {
            self.rescue.control_wait_start = Instant::NEVER;
        }
    }
}

/// Repetitions guard against loss, and must not fill a slow link that many connections share.
fn compute_repeat_interval(
    shared: &Shared,
    link: &Link,
    is_one_of_few: bool,
    is_late: bool,
) -> Duration {
    let divisor = 1 + u32::from(is_late && !link.rescues.has_late_crowd(shared.now));
    if is_one_of_few {
        return SCAN_INTERVAL / divisor;
    }
    let limit = if shared.links.peers[link.peer].is_crowded() {
        CROWDED_REPEAT_INTERVAL + link.rtt.min() / 4
    } else {
        SCAN_INTERVAL
    };
    let interval = (link.probe_timeout().max(SCAN_INTERVAL) / divisor).min(limit);
    let excess_queue = link
        .health
        .latest_delivery_delay()
        .saturating_sub(link.rtt.min() + TOLERATED_QUEUE);
    (interval + excess_queue).min(MAX_REPEAT_INTERVAL)
}
