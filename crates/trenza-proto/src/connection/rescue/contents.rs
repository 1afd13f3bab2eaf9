//! The frames of a rescue.

use super::requests::{Attempt, PendingRescue};
use super::{MIN_LENGTH, STALL_TIMEOUT, Subject, is_awaited_control};
use crate::connection::packet::Packet;
use crate::connection::{Connection, Shared};
use crate::recovery::SentFrame;
use crate::stream::{RescueRange, SentStreamFrame};
use crate::{Class, Instant, PathId, StreamId};

/// A reader may deliver nothing until a record, such as a forwarded datagram, is complete.
const MAX_LENGTH: u64 = 1500;
/// A stream often starts with a header, which is a record too.
const HEADER_LENGTH: u64 = 128;
/// After an outage, hundreds of video frames may wait to be reset.
const MAX_CONTROL_COUNT: usize = 8;

impl Connection {
    /// Writes the pending subjects of `path` as far as they fit, with about `share` bytes of each stream.
    pub(super) fn write_subjects(
        &mut self,
        shared: &mut Shared,
        path: PathId,
        share: u64,
        packet: &mut Packet<'_>,
    ) {
        // Once in a packet, since all streams of a new connection are at their start.
        let mut header_length = HEADER_LENGTH;
        while let Some(position) = self.rescue.find_pending(path) {
            let entry = self.rescue.pending.remove(position);
            match entry.subject {
                Subject::Stream(id) => {
                    let range = self.select_range(id, entry.attempt, share, &mut header_length);
                    if !self.write_stalled_stream(shared, id, range, packet) {
                        self.rescue.insert_pending(PendingRescue {
                            deadline: entry.deadline.max(shared.now + STALL_TIMEOUT),
                            attempt: Attempt::Remainder,
                            ..entry
                        });
                    }
                }
                Subject::Control if self.streams.has_awaited_control() => {
                    self.write_stream_controls(MAX_CONTROL_COUNT, packet)
                }
                Subject::Control => self.write_control_frames(shared, packet),
            }
            if packet.writer.remaining() < HEADER_LENGTH as usize {
                break;
            }
        }
        self.rescue.pending.shrink_to_fit();
    }

    /// A stream that is at its start takes `header_length`.
    fn select_range(
        &self,
        id: StreamId,
        attempt: Attempt,
        share: u64,
        header_length: &mut u64,
    ) -> RescueRange {
        let min_length = match self.streams.acknowledged_offset(id) {
            Some(0) => std::mem::replace(header_length, MIN_LENGTH),
            _ => MIN_LENGTH,
        };
        let class = self.streams.get_class(id);
        let is_short_lived = self.streams.is_short_lived(id);
        let has_datagrams = class == Some(Class::Video) && !is_short_lived;
        let length = if has_datagrams && share > HEADER_LENGTH {
            MAX_LENGTH
        } else if class == Some(Class::Bulk) || is_short_lived {
            // Files have no records, and a stalled video frame will probably expire.
            share.clamp(min_length, HEADER_LENGTH)
        } else {
            share.clamp(min_length, MAX_LENGTH)
        };
        let resent_length = match attempt {
            Attempt::First => length,
            // Any packet of a forwarded datagram may have been the lost one.
            Attempt::Repetition if has_datagrams => length,
            Attempt::Repetition => min_length,
            Attempt::Remainder => 0,
        };
        RescueRange {
            resent_length,
            length,
            record_length: if has_datagrams { MAX_LENGTH } else { 0 },
        }
    }

    /// Returns false if part of `range` did not fit.
    fn write_stalled_stream(
        &mut self,
        shared: &mut Shared,
        id: StreamId,
        range: RescueRange,
        packet: &mut Packet<'_>,
    ) -> bool {
        self.streams.set_repeat_time(id, self.rescue.repeat_time);
        self.streams
            .write_rescue(id, range, &mut packet.writer, |written| {
                let chunk = written.chunk;
                tracing::trace!(stream = ?id, offset = chunk.offset, "stream rescued");
                packet
                    .frames
                    .push(SentFrame::Stream(SentStreamFrame::Data(chunk)));
                self.stats.add(written.count_bytes());
                shared.stats.payload.add(written.count_bytes());
            })
    }

    /// Makes the control frames of a pending rescue unsent again, or cancels it. Frames that
    /// concern no stream are rescued only if the link `has_capacity`.
    pub(super) fn requeue_stalled_controls(&mut self, has_capacity: bool) {
        let is_control = |entry: &PendingRescue| entry.subject == Subject::Control;
        if !self.rescue.pending.iter().any(is_control) {
            return;
        }
        for index in 0..self.paths.len() {
            let frames = self.paths[index].sent.list_frames().copied();
            let frames: Vec<_> = frames.filter(is_awaited_control).collect();
            self.requeue_frames(index, &frames);
        }
        if !(self.streams.has_awaited_control() || has_capacity && self.has_control_frames()) {
            self.rescue.control_wait_start = Instant::NEVER;
            self.rescue.pending.retain(|entry| !is_control(entry));
        }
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
        let waiting = self.streams.list_waiting();
        let stalled: Vec<_> = waiting
            .filter(|(since, ..)| shared.now - *since >= STALL_TIMEOUT)
            .collect();
        let length = (packet.writer.remaining() as u64 / (2 * stalled.len() as u64 + 1))
            .clamp(1, MIN_LENGTH);
        let range = RescueRange {
            record_length: 0,
            resent_length: length,
            length,
        };
        let (start, mut chunks) = (packet.writer.position(), Vec::new());
        for (_, id, _) in stalled
            .into_iter()
            .filter(|(.., class)| classes.contains(*class))
        {
            self.streams
                .write_rescue(id, range, &mut packet.writer, |written| {
                    chunks.push(written)
                });
        }
        for written in chunks {
            self.streams.on_lost(SentStreamFrame::Data(written.chunk));
            self.stats.add(written.count_bytes());
            shared.stats.payload.add(written.count_bytes());
        }
        if packet.writer.position() > start {
            self.write_ack_request(packet);
        }
    }
}
