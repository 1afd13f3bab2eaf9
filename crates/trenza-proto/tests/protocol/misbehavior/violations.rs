//! Malformed and forbidden frames close their own connection with the specified error.

use std::time::Duration;

use proptest::prelude::*;
use trenza_proto::wire::{Frame, MAX_VARINT, StreamFrame};
use trenza_proto::{ConnectionError, ErrorCode, PathId, Side, StreamId};

use super::start_download;
use crate::scripted::sequence::run_sequence;
use crate::scripted::*;

/// Sends each payload on a connection of its own, beside one that must stay usable.
#[track_caller]
fn assert_rejected(
    mut session: Session,
    expected: ErrorCode,
    payloads: impl IntoIterator<Item = Vec<u8>>,
) {
    for payload in payloads {
        session = session.connect();
        session.send_payload(0, session.get_route(0), &payload);
        assert_eq!(
            session.get_error_code(),
            Some(expected),
            "{:?}: {payload:02x?}",
            session.side
        );
    }
    session.selected = 0;
    session.assert_usable();
}

fn encode_each<const N: usize>(frames: [Frame<'_>; N]) -> [Vec<u8>; N] {
    frames.map(|frame| encode_frames(&[frame]))
}

#[test]
fn malformed_frames_are_encoding_errors() {
    for side in SIDES {
        let session = Session::start(side);
        let raw: [&[u8]; 6] = [
            &[0x21],                   // unknown type
            &[0x02, 1, 0, 0, 2],       // first ACK range below 0
            &[0x02, 1, 0, 1, 0, 0, 0], // ACK gap below 0
            &[0x0a, 0, 9, 1],          // STREAM length beyond the packet
            &[0x1a, 1, 2, 3],          // truncated PATH_CHALLENGE
            &[0x40],                   // truncated type
        ];
        let encoded = encode_each([
            session.build_new_id(0, 1, 2),
            build_data(0, MAX_VARINT, b"x", false),
            Frame::Stream(StreamFrame::MaxStreams {
                direction: StreamId(0).direction(),
                limit: (1 << 60) + 1,
            }),
        ]);
        assert_rejected(
            session,
            ErrorCode::FRAME_ENCODING_ERROR,
            raw.map(Vec::from).into_iter().chain(encoded),
        );
    }
}

#[test]
fn frames_about_things_that_do_not_exist_are_protocol_violations() {
    for side in SIDES {
        let (session, path) = (Session::start(side), PathId(1000));
        let frames = encode_each([
            Frame::RetireConnectionId {
                path: None,
                sequence: 100,
            },
            Frame::RetireConnectionId {
                path: Some(path),
                sequence: 0,
            },
            session.build_new_id(path.0, 0, 0),
            Frame::PathAbandon { path, code: 0 },
            Frame::PathStatus {
                path,
                sequence: 0,
                backup: true,
            },
            Frame::PathsBlocked(1000),
            Frame::PathCidsBlocked {
                path: PathId(0),
                next_sequence: 100,
            },
            Frame::MaxPathId(1),
            Frame::MaxPathId(1 << 32),
            Frame::Instance(1),
            Frame::Drain,
            Frame::Overload {
                queue_delay_ms: 0,
                bulk_rate: 0,
            },
        ]);
        let others = [Vec::new(), encode_ack(0, 0..1000), encode_ack(path.0, 0..1)];
        assert_rejected(
            session,
            ErrorCode::PROTOCOL_VIOLATION,
            frames.into_iter().chain(others),
        );
    }
}

#[test]
fn server_rejects_frames_that_only_a_server_sends() {
    let frames = encode_each([Frame::HandshakeDone, Frame::NewToken(b"token")]);
    assert_rejected(
        Session::start(Side::Server),
        ErrorCode::PROTOCOL_VIOLATION,
        frames,
    );
}

#[test]
fn multipath_frames_need_the_extension() {
    for side in SIDES {
        let mut session = Session::new(side, build_setup());
        session.parameters.initial_max_path_id = None;
        let frames = encode_each([
            session.build_new_id(0, 1, 0),
            Frame::MaxPathId(9),
            Frame::PathAbandon {
                path: PathId(0),
                code: 0,
            },
        ]);
        assert_rejected(session.connect(), ErrorCode::PROTOCOL_VIOLATION, frames);
    }
}

#[test]
fn stream_errors_reach_the_peer() {
    let cases = [
        (
            ErrorCode::STREAM_STATE_ERROR,
            vec![build_data(3, 0, b"x", false)],
        ),
        (
            ErrorCode::STREAM_LIMIT_ERROR,
            vec![build_data(1 << 40, 0, b"x", false)],
        ),
        (
            ErrorCode::FLOW_CONTROL_ERROR,
            vec![build_data(0, 1 << 40, b"x", false)],
        ),
        (
            ErrorCode::FINAL_SIZE_ERROR,
            vec![build_data(0, 0, b"x", true), build_data(0, 1, b"x", true)],
        ),
    ];
    for (expected, frames) in cases {
        assert_rejected(
            Session::start(Side::Server),
            expected,
            [encode_frames(&frames)],
        );
    }
}

#[test]
fn crypto_data_far_ahead_exceeds_the_buffer() {
    let frames = encode_each([Frame::Crypto {
        offset: 1 << 40,
        data: b"x",
    }]);
    assert_rejected(
        Session::start(Side::Client),
        ErrorCode::CRYPTO_BUFFER_EXCEEDED,
        frames,
    );
}

#[test]
fn optimistic_acknowledgments_are_detected_on_every_path() {
    for (side, path) in SIDES.into_iter().flat_map(|side| [(side, 0), (side, 1)]) {
        let mut session = Session::start(side);
        session.open_path(1);
        let route = session.get_route(path as u16);
        for _ in 0..2100 {
            session.send_on(path, route, &[Frame::ImmediateAck]);
        }
        let last = session
            .received
            .iter()
            .rfind(|packet| packet.path == path)
            .unwrap()
            .number;
        session.send_payload(path, route, &encode_ack(path, last..last + 1));
        assert_eq!(session.get_error_code(), None);
        session.send_payload(path, route, &encode_ack(path, 0..last + 1));
        assert_eq!(
            session.get_error_code(),
            Some(ErrorCode::PROTOCOL_VIOLATION)
        );
    }
}

#[test]
fn acknowledgment_for_an_unused_path_confirms_no_data() {
    let mut session = Session::start(Side::Server);
    session.reachable.clear();
    let id = start_download(&mut session, 5000);
    let last = session.received.last().unwrap().number;
    session.send_payload(0, session.get_route(0), &encode_ack(3, 0..last + 1));
    assert_eq!(session.connection().acknowledged_offset(id), Some(0));
    assert_eq!(
        session.get_error_code(),
        Some(ErrorCode::PROTOCOL_VIOLATION)
    );
}

#[test]
fn acknowledgments_are_sent_while_the_congestion_window_is_full() {
    for side in SIDES {
        let mut session = Session::start(side);
        session.reachable.clear();
        start_download(&mut session, 60_000);
        session.run_for(Duration::from_secs(1));
        session.assert_usable();
    }
}

#[test]
fn only_the_right_token_from_the_right_address_resets_a_connection() {
    for side in SIDES {
        let mut session = Session::start(side);
        session.send(&[session.build_new_id(0, 1, 1), session.build_new_id(0, 2, 1)]);
        let own_route = session.get_route(0);
        let other_route = trenza_proto::FourTuple {
            remote: ([127, 9, 9, 9], 1).into(),
            ..own_route
        };
        let build_reset =
            |sequence| [&[0x40; 24][..], &build_token(&build_id(0, 0, sequence)).0].concat();
        // Retired, unused and unknown tokens (RFC 9000 section 10.3.1).
        for sequence in [0, 2, 3] {
            session.deliver(own_route, &build_reset(sequence));
        }
        session.deliver(other_route, &build_reset(1));
        session.assert_usable();
        session.take_received();
        session.deliver(own_route, &build_reset(1));
        session.send(&[Frame::Ping]);
        assert_eq!(
            session.connection().close_reason(),
            Some(&ConnectionError::StatelessReset)
        );
        assert!(session.received.is_empty());
    }
}

proptest! {
    #[test]
    fn frame_sequences_affect_no_other_connection(bytes in prop::collection::vec(any::<u8>(), 0..2000)) {
        run_sequence(&bytes);
    }
}
