//! Which bytes the next STREAM frame carries.

use super::*;

fn write_chunk(peer: &mut Peer, skip: u64, repeat: u8) -> WrittenChunk {
    let request = ChunkRequest {
        class: Class::Video,
        skip,
        repeat,
        deficit: u64::MAX,
    };
    let mut packet = [0; 1200];
    peer.streams
        .write_chunk(request, &mut Writer::new(&mut packet))
        .unwrap()
}

/// A client with `stream_count` streams that each have `length` bytes to send.
fn create_sender(stream_count: usize, length: usize) -> Peer {
    let [mut client, _] = create_peers(&TransportConfig::default());
    client.streams.set_send_rate(2_000_000);
    for _ in 0..stream_count {
        let id = client.open(Class::Video);
        client
            .streams
            .write(crate::Instant::ZERO, id, &vec![0; length])
            .unwrap();
    }
    client
}

fn get_id(index: u64) -> StreamId {
    StreamId::new(Side::Client, Unidirectional, index)
}

fn list_senders<const N: usize>(peer: &mut Peer) -> [u64; N] {
    [(); N].map(|()| write_chunk(peer, 0, 0).chunk.id.index())
}

#[test]
fn streams_take_turns_after_retransmissions() {
    let mut client = create_sender(3, 30_000);
    let lost = write_chunk(&mut client, 0, 0).chunk;
    assert_eq!(list_senders(&mut client), [1, 2, 0]);
    client.streams.on_lost(SentStreamFrame::Data(lost));
    let retransmission = write_chunk(&mut client, 0, 0);
    assert_eq!((retransmission.chunk, retransmission.new_bytes), (lost, 0));
    assert_eq!(list_senders(&mut client), [1, 2, 0]);
}

#[test]
fn turns_are_longer_on_a_fast_link_unless_a_round_would_take_too_long() {
    for (stream_count, rate, expected) in [
        (2, 2_000_000, [0, 1, 0, 1, 0, 1]),
        (2, 6_000_000, [0, 0, 0, 1, 1, 1]),
        (400, 6_000_000, [0, 0, 1, 1, 2, 2]),
    ] {
        let mut client = create_sender(stream_count, 30_000);
        client.streams.set_send_rate(rate);
        assert_eq!(list_senders(&mut client), expected);
    }
}

#[test]
fn blocked_writers_resume_singly_until_their_class_has_no_backlog() {
    let config = TransportConfig {
        max_send_buffer: 1 << 20,
        ..TransportConfig::default()
    };
    let [mut client, mut server] = create_peers(&config);
    client.streams.set_send_rate(2_000_000);
    let ids = [(); 200].map(|()| client.open(Class::Video));
    let blocked_ids: Vec<_> = ids.into_iter().filter(|id| client.fill(*id) == 0).collect();
    let count_resumed = |client: &mut Peer| {
        let events = std::iter::from_fn(|| client.streams.poll_event());
        events
            .filter(|event| matches!(event, StreamEvent::Writable(id) if blocked_ids.contains(id)))
            .count()
    };
    let first_count = loop {
        let packet = client.send_packet(1200, 0, 0).unwrap();
        client.acknowledge(&packet);
        if let count @ 1.. = count_resumed(&mut client) {
            break count;
        }
    };
    assert_eq!(first_count, 1);
    client.flush_to(&mut server);
    assert_eq!(count_resumed(&mut client), blocked_ids.len() - 1);
}

#[test]
fn streams_with_deadlines_go_in_order_and_starve_no_other() {
    let mut client = create_sender(3, 3000);
    client
        .streams
        .set_stream_deadline(get_id(1), Instant::from_nanos(20), 0);
    client
        .streams
        .set_stream_deadline(get_id(2), Instant::from_nanos(10), 0);
    assert_eq!(list_senders(&mut client), [2, 0, 2, 0, 2, 0, 1, 1, 1]);
}

#[test]
fn late_streams_go_last_until_their_deadline_is_extended() {
    let list_order = |is_extended: bool| {
        let mut client = create_sender(3, 1000);
        let streams = &mut client.streams;
        for (index, nanoseconds) in [(0, 10), (1, 20), (2, 2000)] {
            streams.set_stream_deadline(get_id(index), Instant::from_nanos(nanoseconds), 0);
        }
        streams.defer_late_streams(Class::Video, Instant::from_nanos);
        if is_extended {
            streams.set_stream_deadline(get_id(0), Instant::from_nanos(1500), 0);
        }
        list_senders(&mut client)
    };
    assert_eq!(list_order(false), [2, 1, 0]);
    assert_eq!(list_order(true), [0, 2, 1]);
}

#[test]
fn a_late_stream_regains_its_turn_when_the_prediction_improves() {
    let mut client = create_sender(3, 1000);
    let streams = &mut client.streams;
    for (index, nanoseconds) in [(0, 10), (1, 2000), (2, 9000)] {
        streams.set_stream_deadline(get_id(index), Instant::from_nanos(nanoseconds), 0);
    }
    streams.defer_late_streams(Class::Video, |count| Instant::from_nanos(5 * count));
    streams.defer_late_streams(Class::Video, Instant::from_nanos);
    assert_eq!(list_senders(&mut client), [1, 2, 0]);
}

#[test]
fn a_copy_replaces_a_pending_retransmission() {
    let mut client = create_sender(1, 100);
    let chunk = write_chunk(&mut client, 0, 0).chunk;
    client.streams.on_lost(SentStreamFrame::Data(chunk));
    let copy = client
        .streams
        .write_copy(chunk, &mut Writer::new(&mut [0; 1200]));
    assert_eq!(
        (copy, client.streams.backlog(Class::Video)),
        (Some(chunk), 0)
    );
}

#[test]
fn skipped_bytes_stay_pending() {
    let mut client = create_sender(2, 5000);
    let ahead = write_chunk(&mut client, 8000, 0).chunk;
    assert_eq!((ahead.id, ahead.offset), (get_id(1), 3000));
    assert_eq!(
        client.streams.backlog(Class::Video),
        10_000 - u64::from(ahead.length)
    );
    assert_eq!(write_chunk(&mut client, 0, 0).chunk.offset, 0);
}

#[test]
fn skip_past_many_streams_takes_the_last() {
    let mut client = create_sender(1000, 100);
    assert_eq!(write_chunk(&mut client, 50_000, 0).chunk.id, get_id(999));
}

#[test]
fn repetition_covers_recent_unacknowledged_chunks() {
    let mut client = create_sender(1, 0);
    let mut write_record = |repeat| {
        client
            .streams
            .write(crate::Instant::ZERO, get_id(0), &[0; 200])
            .unwrap();
        let written = write_chunk(&mut client, 0, repeat);
        if written.chunk.offset == 600 {
            client
                .streams
                .on_acknowledged(client.now, SentStreamFrame::Data(written.chunk));
        }
        (written.new_bytes, written.repeated_bytes)
    };
    let repeated = [2, 2, 2, 1, 4, 2, 2].map(&mut write_record);
    assert_eq!(
        repeated,
        [0, 200, 400, 200, 600, 400, 0].map(|bytes| (200, bytes))
    );
}

#[test]
fn stream_is_stalled_until_its_first_bytes_are_acknowledged() {
    let mut client = create_sender(1, 5000);
    let first = write_chunk(&mut client, 0, 0).chunk;
    let second = write_chunk(&mut client, 0, 0).chunk;
    let later = Instant::ZERO + RTT;
    client
        .streams
        .on_acknowledged(later, SentStreamFrame::Data(second));
    assert_eq!(
        client.streams.list_waiting().collect::<Vec<_>>(),
        [(Instant::ZERO, first.id, first.class)]
    );
    client
        .streams
        .on_acknowledged(later, SentStreamFrame::Data(first));
    assert_eq!(
        client.streams.list_waiting().collect::<Vec<_>>(),
        [(later, first.id, first.class)]
    );
}

#[test]
fn stall_covers_the_bytes_sent_before_its_stall_probe_and_a_whole_record() {
    for (record_length, is_next_covered) in [(0, false), (1500, true)] {
        let mut client = create_sender(1, 5000);
        let sent = write_chunk(&mut client, 0, 0).chunk;
        let is_covered =
            |client: &Peer, chunk| client.streams.is_within_stall(SentStreamFrame::Data(chunk));
        assert!(!is_covered(&client, sent));
        let range = ProbeRange {
            head_length: 24,
            continued_length: None,
            record_length,
        };
        client
            .streams
            .write_stall_probe(sent.id, range, &mut Writer::new(&mut [0; 600]), drop);
        let next = write_chunk(&mut client, 0, 0).chunk;
        assert!(is_covered(&client, sent));
        assert_eq!(is_covered(&client, next), is_next_covered);
    }
}

#[test]
fn repeated_stall_probe_adds_a_byte_after_the_previous_one_and_an_unsent_byte() {
    let mut client = create_sender(1, 5000);
    let sent = write_chunk(&mut client, 0, 0).chunk;
    let mut list_ends = |head_length, continued_length| {
        let range = ProbeRange {
            head_length,
            continued_length,
            record_length: 0,
        };
        let (mut ends, mut buffer) = (Vec::new(), [0; 600]);
        let writer = &mut Writer::new(&mut buffer);
        (client.streams).write_stall_probe(sent.id, range, writer, |written| {
            ends.push(written.chunk.range().end)
        });
        ends
    };
    assert_eq!(list_ends(50, None), [50, sent.range().end + 1]);
    assert_eq!(list_ends(16, Some(16)), [16, 51, sent.range().end + 2]);
}

#[test]
fn a_stall_probe_does_not_postpone_the_streams_turn() {
    let mut client = create_sender(3, 30_000);
    let range = ProbeRange {
        head_length: 24,
        continued_length: None,
        record_length: 0,
    };
    let (mut chunks, mut buffer) = (Vec::new(), [0; 600]);
    let writer = &mut Writer::new(&mut buffer);
    (client.streams).write_stall_probe(get_id(0), range, writer, |written| {
        chunks.push(written.chunk)
    });
    for chunk in chunks {
        client.streams.cancel_retransmission(chunk);
    }
    assert_eq!(list_senders(&mut client), [0, 1, 2]);
}
