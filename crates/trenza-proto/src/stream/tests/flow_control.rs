//! Credit, windows and the isolation of streams from one another.

use super::*;

/// Runs `round_count` round trips in which `id` sends all that it may and the server reads it.
/// Returns the bytes of the last round trip.
fn transfer_rounds(client: &mut Peer, server: &mut Peer, id: StreamId, round_count: u32) -> usize {
    let mut byte_count = 0;
    for _ in 0..round_count {
        byte_count = 0;
        loop {
            client.fill(id);
            if !client.flush_to(server) {
                break;
            }
            byte_count += server.drain(id);
        }
        server.flush_to(client);
        server.now = server.now + RTT;
    }
    byte_count
}

/// Sends on `id` until the server, which does not read, gives no more credit.
fn transfer_until_blocked(client: &mut Peer, server: &mut Peer, id: StreamId) -> usize {
    let mut byte_count = 0;
    while let length @ 1.. = client.fill(id) {
        byte_count += length;
        exchange_until_idle(client, server);
    }
    byte_count
}

#[test]
fn window_grows_to_its_maximum_for_a_fast_reader() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Bulk);
    assert!(transfer_rounds(&mut client, &mut server, id, 8) > 14 << 20);
}

#[test]
fn window_keeps_its_size_once_its_growth_is_disabled() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Bulk);
    client.fill(id);
    client.flush_to(&mut server);
    server.streams.disable_window_growth(id);
    assert!(transfer_rounds(&mut client, &mut server, id, 8) <= 512 << 10);
}

#[test]
fn window_keeps_its_size_for_a_slow_reader() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Bulk);
    let mut buffered_bytes = 0;
    for _ in 0..200 {
        buffered_bytes += transfer_until_blocked(&mut client, &mut server, id);
        assert!(buffered_bytes <= 512 << 10);
        buffered_bytes -= server.read(id, 20_000).unwrap().unwrap().len();
        server.now = server.now + RTT;
        server.flush_to(&mut client);
    }
}

#[test]
fn blocked_frame_grows_the_window_once_for_each_limit() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Bulk);
    client
        .streams
        .write(crate::Instant::ZERO, id, b"x")
        .unwrap();
    client.flush_to(&mut server);
    server.drain(id);
    for _ in 0..3 {
        let frame = StreamFrame::StreamDataBlocked {
            id,
            limit: 512 << 10,
        };
        server.streams.handle_frame(frame).unwrap();
        let limit = 1 + (1 << 20);
        assert_eq!(
            server.send_all()[0].decode(),
            [StreamFrame::MaxStreamData { id, limit }]
        );
    }
}

#[test]
fn lost_update_is_resent_with_the_current_limit() {
    let [mut client, mut server] = create_peers(&configure_windows(1000, 1000));
    let id = client.open(Class::Realtime);
    client
        .streams
        .write(crate::Instant::ZERO, id, &[0; 1000])
        .unwrap();
    client.flush_to(&mut server);
    server.read(id, 200).unwrap();
    let lost = server.send_all().remove(0);
    server.declare_lost(&lost);
    server.read(id, 300).unwrap();
    let expected = [
        StreamFrame::MaxData(1500),
        StreamFrame::MaxStreamData { id, limit: 1500 },
    ];
    assert_eq!(server.send_all()[0].decode(), expected);
    server.declare_lost(&lost);
    assert!(!server.streams.has_control_frames());
}

#[test]
fn paused_streams_with_grown_windows_leave_credit_for_others() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    let paused = [(); 4].map(|()| client.open(Class::Bulk));
    for id in paused {
        transfer_rounds(&mut client, &mut server, id, 7);
    }
    for id in paused {
        transfer_until_blocked(&mut client, &mut server, id);
    }
    let id = client.open(Class::Bulk);
    assert!(transfer_rounds(&mut client, &mut server, id, 20) >= 448 << 10);
}

#[test]
fn unread_bulk_data_leaves_credit_for_a_realtime_stream() {
    let [mut client, mut server] = create_peers(&configure_windows(100_000, 100_000));
    for _ in 0..3 {
        let id = client.open(Class::Bulk);
        transfer_until_blocked(&mut client, &mut server, id);
    }
    let id = client.open(Class::Realtime);
    for _ in 0..2000 {
        assert_eq!(
            client.streams.write(crate::Instant::ZERO, id, &[0; 200]),
            Ok(200)
        );
        exchange_until_idle(&mut client, &mut server);
        assert_eq!(server.drain(id), 200);
    }
}

#[test]
fn bulk_data_leaves_send_buffer_for_higher_classes() {
    let config = TransportConfig {
        max_send_buffer: 32_000,
        ..TransportConfig::default()
    };
    let [mut client, mut server] = create_peers(&config);
    let ids = Class::ALL.map(|class| client.open(class));
    let lengths: Vec<_> = ids.iter().rev().map(|id| client.fill(*id)).collect();
    assert_eq!(lengths, [29_000, 1000, 1000, 1000]);
    client.flush_to(&mut server);
    assert_eq!(client.take_events(), ids.map(StreamEvent::Writable));
}

#[test]
fn streams_that_pause_after_their_window_shrinks_leave_credit_for_others() {
    let [mut client, mut server] = create_peers(&TransportConfig::default());
    for _ in 0..14 {
        let id = client.open(Class::Bulk);
        transfer_rounds(&mut client, &mut server, id, 7);
        let get_window = |server: &Peer| {
            server
                .streams
                .table
                .streams
                .get(&id)
                .unwrap()
                .receive
                .credit
                .window
        };
        let window = get_window(&server);
        while window > 1 << 20 && get_window(&server) == window {
            transfer_until_blocked(&mut client, &mut server, id);
            server.now = server.now + 100 * RTT;
            server.read(id, window as usize / 16).unwrap();
            server.flush_to(&mut client);
        }
        transfer_until_blocked(&mut client, &mut server, id);
        assert!(client.streams.budget.credit_room(Class::Bulk) > 0);
    }
}

#[test]
fn paused_streams_at_the_stream_limit_block_no_other_with_a_reserve() {
    let config = TransportConfig {
        connection_window_reserve: 48 << 20,
        ..TransportConfig::default()
    };
    let [mut client, mut server] = create_peers(&config);
    let id = client.open(Class::Standard);
    let paused_ids = [(); 1023].map(|()| client.open(Class::Standard));
    let byte_counts = paused_ids.map(|id| transfer_until_blocked(&mut client, &mut server, id));
    assert!(byte_counts.iter().sum::<usize>() <= 48 << 20);
    for _ in 0..100 {
        assert!(client.fill(id) > 0);
        client.take_events();
        exchange_until_idle(&mut client, &mut server);
        assert!(server.drain(id) > 0);
        exchange_until_idle(&mut client, &mut server);
        assert!(client.take_events().contains(&StreamEvent::Writable(id)));
    }
    for (id, byte_count) in paused_ids.into_iter().zip(byte_counts) {
        assert_eq!(server.drain(id), byte_count);
    }
    exchange_until_idle(&mut client, &mut server);
    let events = client.take_events();
    assert!((paused_ids.iter()).all(|id| events.contains(&StreamEvent::Writable(*id))));
}

#[test]
fn paused_streams_leave_another_group_its_whole_window() {
    let config = TransportConfig {
        connection_window_reserve: 48 << 20,
        ..TransportConfig::default()
    };
    let [mut client, mut server] = create_peers(&config);
    let mut open_and_fill = |group| {
        let id = client.open(Class::Standard);
        client.streams.set_credit_group(id, group);
        transfer_until_blocked(&mut client, &mut server, id)
    };
    let paused_lengths = [1; 100].map(&mut open_and_fill);
    assert_eq!(paused_lengths[99], 16 << 10);
    let mut expected = [512 << 10; 10];
    expected[8..].fill(16 << 10);
    assert_eq!([2; 10].map(&mut open_and_fill), expected);
    assert_eq!(open_and_fill(0), 512 << 10);
}
