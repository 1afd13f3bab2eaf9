//! Stream states and the errors of RFC 9000 sections 2 to 4 and 19.

use super::*;
use crate::ErrorCode;

const CLIENT_BIDI: StreamId = StreamId(0);
const SERVER_BIDI: StreamId = StreamId(1);
const CLIENT_UNI: StreamId = StreamId(2);
const SERVER_UNI: StreamId = StreamId(3);

/// A STREAM frame with the one byte before `end`.
fn build_data(id: StreamId, end: u64, fin: bool) -> StreamFrame<'static> {
    StreamFrame::Data {
        id,
        offset: end - 1,
        data: &[0],
        fin,
    }
}

fn build_reset(id: StreamId, final_size: u64) -> StreamFrame<'static> {
    StreamFrame::Reset {
        id,
        code: 7,
        final_size,
    }
}

/// Checks that a server with one unidirectional stream accepts all `frames` but the last.
#[track_caller]
fn assert_last_frame_fails(frames: &[StreamFrame<'_>], expected: ErrorCode) {
    let [_, mut server] = create_peers(&configure_windows(100, 150));
    server.open(Class::Standard);
    let (last, valid) = frames.split_last().unwrap();
    for frame in valid {
        assert_eq!(server.streams.handle_frame(*frame), Ok(Accepted::Yes));
    }
    assert_eq!(
        server.streams.handle_frame(*last).unwrap_err().code,
        expected
    );
}

fn list_sender_frames(id: StreamId) -> [StreamFrame<'static>; 3] {
    let blocked = StreamFrame::StreamDataBlocked { id, limit: 0 };
    [build_data(id, 1, false), build_reset(id, 1), blocked]
}

fn list_receiver_frames(id: StreamId) -> [StreamFrame<'static>; 2] {
    [
        StreamFrame::StopSending { id, code: 0 },
        StreamFrame::MaxStreamData { id, limit: 0 },
    ]
}

#[test]
fn wrong_direction_or_unopened_local_stream_is_a_state_error() {
    let from_sender = [SERVER_UNI, SERVER_BIDI]
        .into_iter()
        .flat_map(list_sender_frames);
    let from_receiver = [CLIENT_UNI, SERVER_BIDI, StreamId(7)]
        .into_iter()
        .flat_map(list_receiver_frames);
    for frame in from_sender.chain(from_receiver) {
        assert_last_frame_fails(&[frame], ErrorCode::STREAM_STATE_ERROR);
    }
}

#[test]
fn stream_beyond_the_limit_is_a_limit_error() {
    let limit = TransportConfig::default().max_bidirectional_streams;
    let [last, beyond] =
        [limit - 1, limit].map(|index| StreamId::new(Side::Client, Bidirectional, index));
    for frame in list_sender_frames(beyond)
        .into_iter()
        .chain(list_receiver_frames(beyond))
    {
        assert_last_frame_fails(
            &[build_data(last, 1, false), frame],
            ErrorCode::STREAM_LIMIT_ERROR,
        );
    }
}

#[test]
fn data_or_final_size_beyond_a_limit_is_a_flow_control_error() {
    for (id, end) in [(CLIENT_UNI, 101), (CLIENT_BIDI, 51)] {
        for frame in [build_data(id, end, false), build_reset(id, end)] {
            let frames = [build_data(CLIENT_UNI, 100, false), frame];
            assert_last_frame_fails(&frames, ErrorCode::FLOW_CONTROL_ERROR);
        }
    }
}

#[test]
fn conflicting_final_size_is_a_final_size_error() {
    let id = CLIENT_UNI;
    for first in [build_data(id, 10, true), build_reset(id, 10)] {
        for second in [
            build_data(id, 11, false),
            build_data(id, 11, true),
            build_data(id, 9, true),
            build_reset(id, 9),
            build_reset(id, 11),
        ] {
            assert_last_frame_fails(&[first, first, second], ErrorCode::FINAL_SIZE_ERROR);
        }
    }
    for second in [build_data(id, 9, true), build_reset(id, 9)] {
        assert_last_frame_fails(
            &[build_data(id, 10, false), second],
            ErrorCode::FINAL_SIZE_ERROR,
        );
    }
}

#[test]
fn high_stream_id_opens_lower_ones_without_state() {
    let [_, mut server] = create_peers(&TransportConfig::default());
    let id = StreamId::new(Side::Client, Bidirectional, 7999);
    server
        .streams
        .handle_frame(build_data(id, 1, false))
        .unwrap();
    assert_eq!(
        std::iter::from_fn(|| server.streams.accept_stream(Bidirectional)).count(),
        8000
    );
    assert_eq!(server.streams.table.streams.len(), 1);
    assert_eq!(server.streams.acknowledged_offset(CLIENT_BIDI), Some(0));
    assert_eq!(server.read(CLIENT_BIDI, 1), Err(ReadError::Blocked));
}

#[test]
fn late_frames_do_not_reopen_a_closed_stream() {
    let [_, mut server] = create_peers(&TransportConfig::default());
    server
        .streams
        .handle_frame(build_data(CLIENT_UNI, 1, true))
        .unwrap();
    assert_eq!(server.drain(CLIENT_UNI), 1);
    server.take_events();
    for frame in list_sender_frames(CLIENT_UNI) {
        assert_eq!(server.streams.handle_frame(frame), Ok(Accepted::Yes));
    }
    assert_eq!(server.read(CLIENT_UNI, 1), Err(ReadError::ClosedStream));
    assert_eq!(server.take_events(), []);
}

#[test]
fn stop_resets_the_sender_with_its_code() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let id = client.streams.open_stream(Bidirectional).unwrap();
    client
        .streams
        .write(crate::Instant::ZERO, id, b"data")
        .unwrap();
    client.flush_to(&mut server);
    server.streams.stop(id, 9);
    exchange_until_idle(&mut client, &mut server);
    assert_eq!(client.take_events(), [StreamEvent::Stopped(id, 9)]);
    assert_eq!(
        client.streams.write(crate::Instant::ZERO, id, b"data"),
        Err(WriteError::Stopped(9))
    );
    assert_eq!(client.streams.acknowledged_offset(id), None);
}

#[test]
fn a_stopped_stream_is_not_completed_before_its_sender_has_the_request() {
    for is_size_known in [false, true] {
        let [mut client, mut server] = create_peers(&TransportConfig::default());
        let id = client.open(Class::Standard);
        (client.streams.write(Instant::ZERO, id, b"data")).unwrap();
        client.flush_to(&mut server);
        (client.streams.write(Instant::ZERO, id, &[0; 2000])).unwrap();
        client.streams.finish(Instant::ZERO, id).unwrap();
        let mut packets = client.send_all();
        if is_size_known {
            assert!(server.receive(&packets.pop().unwrap()));
        }
        server.streams.stop(id, 9);
        let lost_packets = server.send_all();
        assert!(!server.receive(packets.last().unwrap()));

        lost_packets
            .iter()
            .for_each(|packet| server.declare_lost(packet));
        exchange_until_idle(&mut client, &mut server);
        assert_eq!(client.take_events(), [StreamEvent::Stopped(id, 9)]);
    }
}

/// An open bug: refusing that packet costs a loss (`journal/stopped-stream-acknowledged-discarded-bytes.md`).
#[test]
#[should_panic(expected = "acknowledged although discarded")]
fn known_issue_the_first_byte_after_a_stop_is_not_acknowledged() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Standard);
    (client.streams.write(Instant::ZERO, id, b"data")).unwrap();
    client.flush_to(&mut server);
    server.streams.stop(id, 9);
    (client.streams.write(Instant::ZERO, id, &[0; 4000])).unwrap();
    let is_acknowledged = server.receive(&client.send_all()[0]);
    assert!(!is_acknowledged, "acknowledged although discarded");
}

#[test]
fn deadline_resets_only_an_unacknowledged_stream() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let deadline = Instant::ZERO + RTT;
    let [delivered, late] = [(); 2].map(|()| client.open(Class::Video));
    for id in [delivered, late] {
        client.flush_to(&mut server);
        client.streams.set_stream_deadline(id, deadline, 5);
        client
            .streams
            .write(crate::Instant::ZERO, id, b"frame")
            .unwrap();
        client.streams.finish(crate::Instant::ZERO, id).unwrap();
    }
    assert_eq!(client.streams.next_deadline(), deadline);
    client.streams.expire_deadlines(deadline);
    assert_eq!(client.streams.next_deadline(), Instant::NEVER);
    assert_eq!(
        client.take_events(),
        [StreamEvent::Finished(delivered), StreamEvent::Expired(late)]
    );
    client.flush_to(&mut server);
    assert_eq!(server.drain(delivered), 5);
    assert_eq!(server.read(late, 5), Err(ReadError::Reset(5)));
}

#[test]
fn acknowledged_offset_waits_for_gaps_and_is_reported_once() {
    let [mut client, _] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Standard);
    client.streams.watch_acknowledged(id);
    client
        .streams
        .write(crate::Instant::ZERO, id, &[0; 3000])
        .unwrap();
    let packets = client.send_all();
    client.acknowledge(&packets[1]);
    assert_eq!(client.streams.acknowledged_offset(id), Some(0));
    assert_eq!(client.take_events(), []);
    packets.iter().for_each(|packet| client.acknowledge(packet));
    assert_eq!(client.streams.acknowledged_offset(id), Some(3000));
    assert_eq!(client.take_events(), [StreamEvent::Acknowledged(id)]);
}

#[test]
fn reset_and_stop_are_visible_without_reading_or_writing() {
    let [_, mut server] = create_peers(&TransportConfig::default());
    let (unused, id) = (CLIENT_BIDI, StreamId(4));
    server
        .streams
        .handle_frame(build_data(id, 1, false))
        .unwrap();
    assert_eq!(server.streams.check_receive(unused), Ok(false));
    assert_eq!(server.streams.check_send(unused), Ok(()));
    server.take_events();
    server.streams.handle_frame(build_reset(id, 1)).unwrap();
    server
        .streams
        .handle_frame(StreamFrame::StopSending { id, code: 8 })
        .unwrap();
    assert_eq!(
        server.take_events(),
        [StreamEvent::Readable(id), StreamEvent::Stopped(id, 8)]
    );
    assert_eq!(server.streams.check_receive(id), Err(ReadError::Reset(7)));
    assert_eq!(server.streams.check_send(id), Err(WriteError::Stopped(8)));
}
