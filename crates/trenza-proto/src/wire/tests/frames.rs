use std::ops::Range;

use super::*;
use crate::{Direction, ErrorCode, PathId, StreamId};

fn decode_all(payload: &[u8]) -> Vec<Frame<'_>> {
    Frames::new(payload).collect::<Result<_, _>>().unwrap()
}

/// One frame of every type except ACK, with the given field values.
fn list_frames<'a>(
    [a, b, c]: [u64; 3],
    path: PathId,
    flag: bool,
    id: ConnectionId,
    data: &'a [u8],
) -> Vec<Frame<'a>> {
    let (stream, offset) = (StreamId(a), b / 2);
    let direction = if flag {
        Direction::Bidirectional
    } else {
        Direction::Unidirectional
    };
    let optional_path = flag.then_some(path);
    let address = if flag {
        "192.0.2.1:4433"
    } else {
        "[2001:db8::1]:4433"
    };
    let stream_frames = [
        StreamFrame::Data {
            id: stream,
            offset,
            data,
            fin: flag,
        },
        StreamFrame::Data {
            id: stream,
            offset: 0,
            data: &[],
            fin: flag,
        },
        StreamFrame::Reset {
            id: stream,
            code: b,
            final_size: c,
        },
        StreamFrame::StopSending {
            id: stream,
            code: b,
        },
        StreamFrame::MaxData(a),
        StreamFrame::MaxStreamData {
            id: stream,
            limit: b,
        },
        StreamFrame::MaxStreams {
            direction,
            limit: a / 4,
        },
        StreamFrame::Received {
            id: stream,
            offset: b,
        },
        StreamFrame::DataBlocked(a),
        StreamFrame::StreamDataBlocked {
            id: stream,
            limit: b,
        },
        StreamFrame::StreamsBlocked {
            direction,
            limit: a / 4,
        },
    ];
    let mut frames = vec![
        Frame::Padding,
        Frame::Ping,
        Frame::Crypto { offset, data },
        Frame::NewToken(data),
        Frame::Datagram(data),
        Frame::NewConnectionId {
            path: optional_path,
            sequence: a.max(b),
            retire_prior_to: a.min(b),
            id,
            token: ResetToken([data[0]; 16]),
        },
        Frame::RetireConnectionId {
            path: optional_path,
            sequence: a,
        },
        Frame::PathChallenge(!a),
        Frame::PathResponse(!b),
        Frame::Close {
            code: a,
            frame_type: flag.then_some(b),
            reason: data,
        },
        Frame::HandshakeDone,
        Frame::AckFrequency {
            sequence: a,
            threshold: b,
            max_delay_us: c,
            reordering: offset,
        },
        Frame::ImmediateAck,
        Frame::PathAbandon { path, code: a },
        Frame::PathStatus {
            path,
            sequence: a,
            backup: flag,
        },
        Frame::MaxPathId(path.0.into()),
        Frame::PathsBlocked(path.0.into()),
        Frame::PathCidsBlocked {
            path,
            next_sequence: a,
        },
        Frame::ObservedAddress {
            sequence: a,
            address: address.parse().unwrap(),
        },
        Frame::PathClasses {
            path,
            policy: crate::wire::PathPolicy(a as u16),
        },
        Frame::Instance(!c),
        Frame::Drain,
        Frame::ResetCheck(7),
        Frame::ResetCheckDone(u32::MAX),
        Frame::Overload {
            queue_delay_ms: a,
            bulk_rate: b,
        },
        Frame::ReceiveTime(c as u32),
    ];
    frames.extend(stream_frames.map(Frame::Stream));
    frames
}

fn generate_descending_ranges() -> impl Strategy<Value = Vec<Range<u64>>> {
    vec((1..100u64, 1..20_000u64), 1..100).prop_map(|steps| {
        let mut end = 0;
        let mut ranges = Vec::new();
        for (gap, length) in steps {
            ranges.insert(0, end..end + length);
            end += length + gap;
        }
        ranges
    })
}

proptest! {
    #[test]
    fn frames_round_trip_and_need_all_their_bytes(
        integers in [generate_varint(), generate_varint(), generate_varint()],
        (path, flag) in any::<(u32, bool)>(),
        id in generate_id(1),
        data in vec(any::<u8>(), 1..80),
    ) {
        for frame in list_frames(integers, PathId(path), flag, id, &data) {
            let encoding = write_bytes(200, |writer| assert!(writer.put_frame(&frame)));
            prop_assert_eq!(decode_all(&encoding), [frame]);
            for length in 0..encoding.len() {
                prop_assert!(Frames::new(&encoding[..length]).next().unwrap().is_err());
            }
            let refused = write_bytes(encoding.len() - 1, |writer| assert!(!writer.put_frame(&frame)));
            prop_assert!(refused.is_empty());
        }
    }

    #[test]
    fn arbitrary_payloads_decode_to_frames_that_round_trip(payload in vec(prop_oneof![0..0x40u8, any::<u8>()], 0..100)) {
        let results: Vec<_> = Frames::new(&payload).collect();
        prop_assert!(results.iter().rev().skip(1).all(Result::is_ok));
        for frame in results.into_iter().flatten() {
            let encoding = write_bytes(200, |writer| assert!(writer.put_frame(&frame)));
            prop_assert_eq!(decode_all(&encoding), [frame]);
        }
    }

    #[test]
    fn acknowledgments_keep_the_newest_ranges_that_fit(ranges in generate_descending_ranges(), path in any::<Option<u32>>(), capacity in 20..400usize) {
        let path = path.map(PathId);
        let encoding = write_bytes(capacity, |writer| assert!(writer.put_ack(path, 77, ranges.iter().cloned())));
        let [Frame::Ack(ack)] = decode_all(&encoding)[..] else { panic!("expected one acknowledgment") };
        prop_assert_eq!((ack.path, ack.delay, ack.largest), (path, 77, ranges[0].end - 1));
        let decoded: Vec<_> = ack.ranges().collect();
        prop_assert_eq!(&decoded[..], &ranges[..decoded.len()]);
        prop_assert!(decoded.len() == ranges.len() || capacity - encoding.len() < 7);
    }

    #[test]
    fn stream_frames_take_all_the_data_that_fits(id in generate_varint(), offset in 0..100_000u64, length in 0..100usize, fin: bool, capacity in 0..110usize) {
        let header_length = 1 + varint_length(id) + if offset == 0 { 0 } else { varint_length(offset) };
        let encoding = write_bytes(capacity, |writer| {
            if let Some(slice) = writer.put_stream(StreamId(id), offset, length, fin) {
                slice.fill(7);
            }
        });
        if capacity < header_length + length.min(1) {
            prop_assert!(encoding.is_empty());
            return Ok(());
        }
        let data = vec![7; length.min(capacity - header_length)];
        let expected = Frame::Stream(StreamFrame::Data { id: StreamId(id), offset, data: &data, fin: fin && data.len() == length });
        // Whatever the caller appends must not become stream data.
        let mut packet = encoding;
        packet.resize(capacity, 0);
        let mut frames = decode_all(&packet);
        frames.retain(|frame| *frame != Frame::Padding);
        prop_assert_eq!(frames, [expected]);
    }

    #[test]
    fn crypto_frames_fill_the_packet(offset in 0..100_000u64, length in 1..200usize, capacity in 8..200usize) {
        let encoding = write_bytes(capacity, |writer| writer.put_crypto(offset, length).unwrap().fill(7));
        let [Frame::Crypto { offset: decoded_offset, data }] = decode_all(&encoding)[..] else { panic!("expected one CRYPTO frame") };
        prop_assert_eq!(decoded_offset, offset);
        prop_assert!(data.len() == length || capacity - encoding.len() <= 1);
    }
}

#[test]
fn ecn_counts_are_skipped() {
    let payload = encode_varints(&[0x3f, 2, 10, 0, 1, 1, 2, 3, 7, 8, 9, 0x01]);
    let [Frame::Ack(ack), Frame::Ping] = decode_all(&payload)[..] else {
        panic!("expected PATH_ACK and PING")
    };
    assert_eq!(ack.path, Some(PathId(2)));
    assert_eq!(ack.ranges().collect::<Vec<_>>(), [9..11, 2..6]);
}

#[test]
fn invalid_frames_get_the_specified_error() {
    let encoding_errors: [&[u64]; 12] = [
        &[0x21],
        &[0x02, 5, 0, 0, 6],
        &[0x02, 5, 0, 1, 0, 4, 0],
        &[0x02, 5, 0, MAX_VARINT, 0],
        &[0x06, MAX_VARINT, 1, 0],
        &[0x0c, 0, MAX_VARINT, 0],
        &[0x07, 0],
        &[0x12, (1 << 60) + 1],
        &[0x17, (1 << 60) + 1],
        &[0x18, 1, 2, 8, MAX_VARINT, MAX_VARINT, MAX_VARINT],
        &[0x18, 1, 0, 0, MAX_VARINT, MAX_VARINT],
        &[
            0x18, 1, 0, 24, MAX_VARINT, MAX_VARINT, MAX_VARINT, MAX_VARINT, MAX_VARINT,
        ],
    ];
    let violations: [&[u64]; 2] = [&[0x3e7a, 1 << 32], &[0x3e75, 1 << 32, 0]];
    for (cases, code) in [
        (&encoding_errors[..], ErrorCode::FRAME_ENCODING_ERROR),
        (&violations[..], ErrorCode::PROTOCOL_VIOLATION),
    ] {
        for fields in cases {
            let error = Frames::new(&encode_varints(fields))
                .next()
                .unwrap()
                .unwrap_err();
            assert_eq!(
                (error.code, error.frame_type),
                (code, fields[0]),
                "{fields:?}"
            );
        }
    }
    for payload in [&[][..], &[0x40, 0x01]] {
        let error = Frames::new(payload).next().unwrap().unwrap_err();
        assert_eq!(error.code, ErrorCode::PROTOCOL_VIOLATION);
    }
}
