//! Frame encoding.

use std::net::IpAddr;

use smallvec::SmallVec;

use super::frame::compose_stream_type;
use super::frame_type::{CRYPTO, STREAM_LENGTH_BIT};
use super::writer::sum_varint_lengths;
use super::{Frame, StreamFrame, Writer, varint_length};
use crate::{PathId, StreamId};

impl Writer<'_> {
    /// Appends `frame`. Gives false and writes nothing if it does not fit.
    pub fn put_frame(&mut self, frame: &Frame<'_>) -> bool {
        let kind = frame.frame_type();
        match *frame {
            Frame::Padding
            | Frame::Ping
            | Frame::HandshakeDone
            | Frame::ImmediateAck
            | Frame::Drain => self.put_fields(&[kind], &[]),
            Frame::Ack(ack) => self.put_path_frame(
                kind,
                ack.path,
                &[ack.largest, ack.delay, ack.range_count],
                &[ack.encoded_ranges],
            ),
            Frame::Crypto { offset, data } => {
                self.put_fields(&[kind, offset, data.len() as u64], &[data])
            }
            Frame::NewToken(data) | Frame::Datagram(data) => {
                self.put_fields(&[kind, data.len() as u64], &[data])
            }
            Frame::Stream(frame) => self.put_stream_frame(frame),
            Frame::NewConnectionId {
                path,
                sequence,
                retire_prior_to,
                id,
                token,
            } => {
                let slices: [&[u8]; 3] = [&[id.len() as u8], &id, &token.0];
                self.put_path_frame(kind, path, &[sequence, retire_prior_to], &slices)
            }
            Frame::RetireConnectionId { path, sequence } => {
                self.put_path_frame(kind, path, &[sequence], &[])
            }
            Frame::PathChallenge(data) | Frame::PathResponse(data) | Frame::Instance(data) => {
                self.put_fields(&[kind], &[&data.to_be_bytes()])
            }
            Frame::Overload {
                queue_delay_ms,
                bulk_rate,
            } => self.put_fields(&[kind, queue_delay_ms, bulk_rate], &[]),
            Frame::ReceiveTime(value) | Frame::ResetCheck(value) | Frame::ResetCheckDone(value) => {
                self.put_fields(&[kind], &[&value.to_be_bytes()])
            }
            Frame::Close {
                code,
                frame_type,
                reason,
            } => match frame_type {
                Some(cause) => {
                    self.put_fields(&[kind, code, cause, reason.len() as u64], &[reason])
                }
                None => self.put_fields(&[kind, code, reason.len() as u64], &[reason]),
            },
            Frame::AckFrequency {
                sequence,
                threshold,
                max_delay_us,
                reordering,
            } => self.put_fields(&[kind, sequence, threshold, max_delay_us, reordering], &[]),
            Frame::PathAbandon { path, code: value }
            | Frame::PathStatus {
                path,
                sequence: value,
                ..
            }
            | Frame::PathCidsBlocked {
                path,
                next_sequence: value,
            } => self.put_fields(&[kind, path.0.into(), value], &[]),
            Frame::MaxPathId(limit) | Frame::PathsBlocked(limit) => {
                self.put_fields(&[kind, limit], &[])
            }
            Frame::ObservedAddress { sequence, address } => {
                let port = address.port().to_be_bytes();
                match address.ip() {
                    IpAddr::V4(ip) => self.put_fields(&[kind, sequence], &[&ip.octets(), &port]),
                    IpAddr::V6(ip) => self.put_fields(&[kind, sequence], &[&ip.octets(), &port]),
                }
            }
            Frame::PathClasses { path, policy } => {
                self.put_fields(&[kind, path.0.into(), policy.0.into()], &[])
            }
        }
    }

    /// The bytes that remain for the Length field and the data of a STREAM frame.
    fn get_stream_room(&self, id: StreamId, offset: u64) -> Option<usize> {
        let offset_length = if offset == 0 {
            0
        } else {
            varint_length(offset)
        };
        self.remaining()
            .checked_sub(1 + varint_length(id.0) + offset_length)
    }

    /// Whether all `length` bytes fit in a STREAM frame, but only without its Length field.
    pub fn fits_only_without_length(&self, id: StreamId, offset: u64, length: usize) -> bool {
        self.get_stream_room(id, offset)
            .is_some_and(|room| (length..length + varint_length(length as u64)).contains(&room))
    }

    /// Appends the header of a STREAM frame with as many of `length` bytes as fit, and gives the
    /// slice to fill. FIN is set only if all fit. A frame that fills the packet has no Length
    /// field. Gives `None` if there is no room for one byte, or for a frame without data.
    #[inline]
    pub fn put_stream(
        &mut self,
        id: StreamId,
        offset: u64,
        length: usize,
        fin: bool,
    ) -> Option<&mut [u8]> {
        let room = self.get_stream_room(id, offset)?;
        if room == 0 && length > 0 {
            return None;
        }
        let has_length = length.saturating_add(varint_length(length as u64)) <= room;
        let data_length = length.min(room);
        if !has_length {
            // The frame must end with the packet, so the spare bytes precede it.
            self.pad(room - data_length);
        }
        let kind = compose_stream_type(offset, fin && data_length == length);
        self.put_varint(kind | (u64::from(has_length) * STREAM_LENGTH_BIT));
        self.put_varint(id.0);
        if offset != 0 {
            self.put_varint(offset);
        }
        if has_length {
            self.put_varint(length as u64);
        }
        Some(self.reserve(data_length))
    }

    /// Appends the header of a CRYPTO frame with as many of `length` bytes as fit, and gives the
    /// slice to fill, or `None` if that would be empty.
    pub fn put_crypto(&mut self, offset: u64, length: usize) -> Option<&mut [u8]> {
        let length = length.min(self.remaining());
        let header_length = sum_varint_lengths(&[CRYPTO, offset, length as u64]);
        let length = length.min(self.remaining().checked_sub(header_length)?);
        (length > 0 && self.put_fields(&[CRYPTO, offset, length as u64], &[]))
            .then(|| self.reserve(length))
    }

    fn put_stream_frame(&mut self, frame: StreamFrame<'_>) -> bool {
        let kind = frame.frame_type();
        match frame {
            StreamFrame::Data {
                id, offset, data, ..
            } => match offset {
                0 => self.put_fields(&[kind, id.0, data.len() as u64], &[data]),
                _ => self.put_fields(&[kind, id.0, offset, data.len() as u64], &[data]),
            },
            StreamFrame::Reset {
                id,
                code,
                final_size,
            } => self.put_fields(&[kind, id.0, code, final_size], &[]),
            StreamFrame::StopSending { id, code: value }
            | StreamFrame::MaxStreamData { id, limit: value }
            | StreamFrame::Received { id, offset: value }
            | StreamFrame::StreamDataBlocked { id, limit: value } => {
                self.put_fields(&[kind, id.0, value], &[])
            }
            StreamFrame::MaxData(limit)
            | StreamFrame::DataBlocked(limit)
            | StreamFrame::MaxStreams { limit, .. }
            | StreamFrame::StreamsBlocked { limit, .. } => self.put_fields(&[kind, limit], &[]),
        }
    }

    /// Appends a frame whose multipath form has a Path Identifier after the type.
    fn put_path_frame(
        &mut self,
        kind: u64,
        path: Option<PathId>,
        integers: &[u64],
        slices: &[&[u8]],
    ) -> bool {
        let mut fields = SmallVec::<[u64; 5]>::from_slice(&[kind]);
        fields.extend(path.map(|path| path.0.into()));
        fields.extend_from_slice(integers);
        self.put_fields(&fields, slices)
    }
}
