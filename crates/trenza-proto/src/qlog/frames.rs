//! Frames as qlog describes them, without payload, tokens or challenge data.

use qlog::events::quic::{AckedRanges, ErrorSpace, QuicFrame, StreamType};
use serde_json::{Value, json};

use crate::Direction;
use crate::wire::{Frame, Frames, StreamFrame};

/// The frames of `payload`, up to the first malformed one.
pub(super) fn describe_frames(payload: &[u8]) -> Value {
    Frames::new(payload)
        .map_while(Result::ok)
        .map(describe_frame)
        .collect()
}

/// `json!` objects stand for frames that qlog 0.3 lacks, or whose `QuicFrame` has a mandatory field
/// that is secret or unknown here.
fn describe_frame(frame: Frame<'_>) -> Value {
    match frame {
        Frame::Padding => json!({ "frame_type": "padding" }),
        Frame::Ping => json!({ "frame_type": "ping" }),
        Frame::Ack(ack) => {
            let ranges = ack.ranges().map(|range| (range.start, range.end - 1));
            json!({
                "frame_type": "ack",
                "path_id": ack.path.unwrap_or_default().0,
                "acked_ranges": AckedRanges::Double(ranges.collect()),
            })
        }
        Frame::Crypto { offset, data } => json!(QuicFrame::Crypto {
            offset,
            length: data.len() as u64,
        }),
        Frame::NewToken(_) => json!({ "frame_type": "new_token" }),
        Frame::Stream(frame) => json!(convert_stream_frame(frame)),
        Frame::Datagram(data) => json!(QuicFrame::Datagram {
            length: data.len() as u64,
            raw: None,
        }),
        Frame::NewConnectionId {
            path,
            sequence,
            retire_prior_to,
            ..
        } => json!({
            "frame_type": "new_connection_id",
            "path_id": path.unwrap_or_default().0,
            "sequence_number": sequence,
            "retire_prior_to": retire_prior_to,
        }),
        Frame::RetireConnectionId { path, sequence } => json!({
            "frame_type": "retire_connection_id",
            "path_id": path.unwrap_or_default().0,
            "sequence_number": sequence,
        }),
        Frame::PathChallenge(_) => json!(QuicFrame::PathChallenge { data: None }),
        Frame::PathResponse(_) => json!(QuicFrame::PathResponse { data: None }),
        Frame::Close {
            code, frame_type, ..
        } => json!(QuicFrame::ConnectionClose {
            error_space: Some(match frame_type {
                Some(_) => ErrorSpace::TransportError,
                None => ErrorSpace::ApplicationError,
            }),
            error_code: Some(code),
            error_code_value: None,
            reason: None,
            trigger_frame_type: frame_type,
        }),
        Frame::HandshakeDone => json!(QuicFrame::HandshakeDone),
        Frame::ImmediateAck => json!({ "frame_type": "immediate_ack" }),
        Frame::PathAbandon { path, code } => {
            json!({ "frame_type": "path_abandon", "path_id": path.0, "error_code": code })
        }
        Frame::PathStatus { path, backup, .. } => {
            json!({ "frame_type": "path_status", "path_id": path.0, "backup": backup })
        }
        _ => json!(QuicFrame::Unknown {
            raw_frame_type: frame.frame_type(),
            frame_type_value: None,
            raw: None,
        }),
    }
}

fn convert_stream_frame(frame: StreamFrame<'_>) -> QuicFrame {
    let convert_direction = |direction| match direction {
        Direction::Bidirectional => StreamType::Bidirectional,
        Direction::Unidirectional => StreamType::Unidirectional,
    };
    match frame {
        StreamFrame::Data {
            id,
            offset,
            data,
            fin,
        } => QuicFrame::Stream {
            stream_id: id.0,
            offset,
            length: data.len() as u64,
            fin: fin.then_some(true),
            raw: None,
        },
        StreamFrame::Reset {
            id,
            code,
            final_size,
        } => QuicFrame::ResetStream {
            stream_id: id.0,
            error_code: code,
            final_size,
            length: None,
            payload_length: None,
        },
        StreamFrame::StopSending { id, code } => QuicFrame::StopSending {
            stream_id: id.0,
            error_code: code,
            length: None,
            payload_length: None,
        },
        StreamFrame::MaxData(maximum) => QuicFrame::MaxData { maximum },
        StreamFrame::MaxStreamData { id, limit } => QuicFrame::MaxStreamData {
            stream_id: id.0,
            maximum: limit,
        },
        StreamFrame::MaxStreams { direction, limit } => QuicFrame::MaxStreams {
            stream_type: convert_direction(direction),
            maximum: limit,
        },
        StreamFrame::Received { .. } => QuicFrame::Unknown {
            raw_frame_type: Frame::Stream(frame).frame_type(),
            frame_type_value: None,
            raw: None,
        },
        StreamFrame::DataBlocked(limit) => QuicFrame::DataBlocked { limit },
        StreamFrame::StreamDataBlocked { id, limit } => QuicFrame::StreamDataBlocked {
            stream_id: id.0,
            limit,
        },
        StreamFrame::StreamsBlocked { direction, limit } => QuicFrame::StreamsBlocked {
            stream_type: convert_direction(direction),
            limit,
        },
    }
}
