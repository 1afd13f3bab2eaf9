//! Converts the accepting end of a stream to its [`StreamSnapshot`], and back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::snapshot::{DirectionSnapshot, EndCause, EndSnapshot};
use crate::resumable::{
    Budget, CODE_PROTOCOL_VIOLATION, Frame, InvalidSnapshot, StreamError, StreamSnapshot,
};

impl<P> Stream<P> {
    /// Accepting end: records the stream for [`restore`](Self::restore). Only one of the original and
    /// the restored stream may be used afterwards.
    pub fn take_snapshot(&self, now: Instant) -> StreamSnapshot {
        self.take_partial_snapshot(now, [0; 2])
    }

    /// The offsets of the bytes that a snapshot has for the sending and the receiving direction.
    pub fn list_buffered_offsets(&self) -> [Range<u64>; 2] {
        [
            self.send.start()..self.send.end(),
            self.receive.get_buffered_offsets(),
        ]
    }

    /// Like [`take_snapshot`](Self::take_snapshot), but omits each direction's bytes before its offset in
    /// `starts`, which may not exceed its end. See [`StreamSnapshot::insert_omitted_bytes`].
    pub fn take_partial_snapshot(&self, now: Instant, starts: [u64; 2]) -> StreamSnapshot {
        let (mut unconfirmed, start) = (Vec::new(), self.send.start().max(starts[0]));
        (self.send).copy_range(start..self.send.end(), &mut unconfirmed);
        let end = (self.phase != Phase::Open).then_some(EndSnapshot {
            cause: match self.error {
                None => EndCause::Close,
                Some(StreamError::LocallyReset(code)) => EndCause::LocalReset(code),
                Some(StreamError::ProtocolViolation(_)) => {
                    EndCause::LocalReset(CODE_PROTOCOL_VIOLATION)
                }
                Some(StreamError::Reset(code)) => EndCause::PeerReset(code),
                Some(_) => EndCause::PeerLoss,
            },
            needs_delivery: matches!(self.phase, Phase::Ending(_)),
        });
        StreamSnapshot {
            id: self.id,
            kind: self.kind,
            hedging: self.hedging,
            send: DirectionSnapshot {
                bytes: unconfirmed.into(),
                end_offset: self.send.end(),
                has_fin: self.send.is_finished(),
                limit: self.send_limit,
            },
            confirmed_position: self.send.confirmed_position(),
            datagram_ages: (self.backlog.as_ref())
                .map_or_else(Vec::new, |each| each.list_ages(now)),
            receive: self.receive.take_snapshot(starts[1]),
            end,
            detached_duration: now - self.detached_since.unwrap_or(now),
            superseded_age: self.superseded_time.map(|time| now - time),
        }
    }

    /// The accepting end that `snapshot` has recorded at `snapshot_time`, without attachments. The
    /// clock's epoch must precede that time by the snapshot's longest age. For `read_suspend_duration`, see
    /// [`update_suspend_duration`](Self::update_suspend_duration).
    pub fn restore(
        snapshot_time: Instant,
        snapshot: &StreamSnapshot,
        budget: Arc<Budget>,
        read_suspend_duration: impl FnOnce() -> Duration,
    ) -> Result<Self, InvalidSnapshot> {
        snapshot.validate()?;
        let StreamSnapshot { id, kind, send, .. } = snapshot;
        let start = send.start_offset();
        let mut stream = Self::new(snapshot_time, *id, *kind, snapshot.hedging, 0, budget);
        stream.send.restore(start, snapshot.confirmed_position);
        stream.send.append(&send.bytes);
        if send.has_fin {
            stream.send.finish();
        }
        // The peer may report any of these bytes, since the snapshot omits which ones have left.
        stream.send.record_sent(stream.send.end_position());
        stream.send_limit = send.limit;
        stream.update_suspend_duration(read_suspend_duration);
        if let Some(backlog) = &mut stream.backlog {
            backlog.restore(snapshot_time, &snapshot.datagram_ages);
        }
        (stream.receive.restore(&snapshot.receive))
            .map_err(|_| InvalidSnapshot("the unread bytes are no valid input"))?;
        stream.detached_since = Some(snapshot_time - snapshot.detached_duration);
        if let Some(age) = snapshot.superseded_age {
            stream.mark_superseded(snapshot_time - age);
        }
        if let Some(end) = snapshot.end {
            let (error, frame) = match end.cause {
                EndCause::Close => (None, Frame::Close),
                EndCause::LocalReset(code) => {
                    (Some(StreamError::LocallyReset(code)), Frame::Reset(code))
                }
                EndCause::PeerReset(code) => (Some(StreamError::Reset(code)), Frame::Reset(code)),
                EndCause::PeerLoss => (Some(StreamError::PeerGone), Frame::Reset(0)),
            };
            stream.error = error;
            stream.phase = match end.needs_delivery {
                true => Phase::Ending(frame),
                false => Phase::Drained,
            };
        }
        Ok(stream)
    }

    /// Whether [`finish`](Self::finish) has ended the sending direction.
    pub fn is_finished(&self) -> bool {
        self.send.is_finished()
    }

    /// Whether the end of the receiving direction has arrived.
    pub fn has_received_fin(&self) -> bool {
        self.receive.has_fin()
    }

    /// The offset after the last byte that has arrived.
    pub fn received_offset(&self) -> u64 {
        self.receive.received_offset()
    }
}
