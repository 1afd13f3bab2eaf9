//! The limits of a server worker, with memory as the allocator counts it.

use std::time::Duration;

use trenza_proto::wire::Frame;
use trenza_proto::{Class, ConnectionError, Direction, ErrorCode, ServerLimits, Side};

use crate::feed::{Feed, get_recovery_bound, measure_rate, run_feeds};
use crate::network::{Setup, build_link, milliseconds};
use crate::scripted::{RTT, Session, build_data, build_setup};

const LIMIT: u64 = 1 << 20;

fn list_memory_limits() -> [ServerLimits; 2] {
    [
        ServerLimits {
            max_buffered_bytes: LIMIT,
            ..ServerLimits::default()
        },
        ServerLimits {
            max_buffered_bytes_per_identity: LIMIT,
            ..ServerLimits::default()
        },
    ]
}

/// Checks the memory of 20 connections that each try to occupy over 1 MiB through `fill`.
#[track_caller]
fn assert_memory_limited(fill: impl Fn(&mut Session, u64)) {
    for limits in list_memory_limits() {
        let mut setup = build_setup();
        setup.servers[0].limits = limits;
        let mut session = (0..21).fold(Session::new(Side::Server, setup), |session, _| {
            session.connect()
        });
        session.reachable.clear();
        let counts = allocation_counter::measure(|| {
            for index in 0..20 {
                session.selected = index;
                (0..2000).for_each(|round| fill(&mut session, round));
                session.run_for(RTT);
                (session.received, session.events) = Default::default();
            }
        });
        assert!(
            counts.bytes_current < 2 * LIMIT as i64,
            "{} bytes",
            counts.bytes_current
        );
        session.selected = 20;
        session.assert_usable();
    }
}

#[test]
fn unread_stream_data_is_limited() {
    assert_memory_limited(|session, round| {
        session.send(&[build_data(
            round % 4 * 4,
            round / 4 * 1000,
            &[0; 1000],
            false,
        )])
    });
}

#[test]
fn stream_data_after_gaps_is_limited() {
    assert_memory_limited(|session, round| {
        session.send(&[build_data(
            round / 50 * 4,
            round % 50 * 8192 + 8191,
            &[0],
            false,
        )])
    });
}

#[test]
fn stream_state_is_limited() {
    assert_memory_limited(|session, round| {
        session.send(&[0, 1, 2].map(|index| build_data((3 * round + index) * 4, 0, &[], false)))
    });
}

#[test]
fn unread_datagrams_are_limited() {
    assert_memory_limited(|session, _| session.send(&[Frame::Datagram(&[0; 1000])]));
}

#[test]
fn unacknowledged_downloads_are_limited() {
    assert_memory_limited(|session, round| {
        if round < 4 {
            let id = session
                .connection()
                .open_stream(Direction::Unidirectional)
                .unwrap();
            while session.connection().write(id, &[0; 1000]).is_ok() {}
        }
        session.run_for(Duration::ZERO);
    });
}

#[test]
fn uploads_beyond_the_memory_limit_lose_nothing_and_do_not_stall_a_feed() {
    for limits in list_memory_limits() {
        let mut setup = Setup::new([build_link(20_000, 30, 1.0)], 1, 1);
        setup.servers[0].limits = limits;
        let mut network = setup.start();
        let pairs = [0; 8].map(|_| network.connect(Class::Bulk));
        let monitor = network.connect(Class::Realtime);
        let mut feeds = [Feed::start_monitor(&mut network, monitor, true)];
        let ids = pairs.map(|pair| {
            network
                .borrow_client(pair.client)
                .open_stream(Direction::Unidirectional)
                .unwrap()
        });
        let mut lengths = [0; 8];
        for _ in 0..1000 {
            for index in 0..8 {
                lengths[index] += network
                    .borrow_client(pairs[index].client)
                    .write(ids[index], &[7; 10_000])
                    .unwrap_or(0);
            }
            let age = run_feeds(&mut network, &mut feeds, milliseconds(20));
            assert!(age < get_recovery_bound(30), "{age:?}");
        }
        let acknowledged = (0..8).map(|index| {
            network
                .borrow_client(pairs[index].client)
                .acknowledged_offset(ids[index])
                .unwrap()
        });
        assert!(acknowledged.sum::<u64>() < LIMIT + 8 * (20 << 10));
        let is_delivered = network.run_until(Duration::from_secs(10), |network| {
            for index in 0..8 {
                while let Ok(Some(length)) = network
                    .borrow_server(pairs[index].server)
                    .read(ids[index], &mut [0; 4096])
                {
                    lengths[index] -= length;
                }
            }
            lengths == [0; 8]
        });
        assert!(is_delivered, "{lengths:?} bytes are missing");
    }
}

#[test]
fn flows_with_a_reader_keep_their_rate_beside_a_backlog_at_the_memory_limit() {
    for limits in list_memory_limits() {
        for class in [Class::Video, Class::Standard] {
            let links = [40, 60].map(|rtt_ms| build_link(20_000, rtt_ms, 2.0));
            let mut setup = Setup::new(links, 1, 1);
            setup.servers[0].limits = limits;
            let mut network = setup.start();
            let [backlog, pair] = [Class::Bulk, class].map(|class| network.connect(class));
            network.borrow_server(pair.server).set_default_class(class);
            // Their state alone is enough for the connection to be charged.
            for _ in 0..70 {
                let mut client = network.borrow_client(pair.client);
                let id = client.open_stream(Direction::Bidirectional).unwrap();
                client.write(id, b"status").unwrap();
            }
            let mut feeds = [Feed::start(
                &mut network,
                pair,
                true,
                10_400,
                milliseconds(33),
            )];
            let ids = [0; 8].map(|_| {
                let mut client = network.borrow_client(backlog.client);
                client.open_stream(Direction::Unidirectional).unwrap()
            });
            let mut age = Duration::ZERO;
            for _ in 0..1000 {
                for id in ids {
                    let _ = network
                        .borrow_client(backlog.client)
                        .write(id, &[7; 10_000]);
                }
                age = age.max(run_feeds(&mut network, &mut feeds, milliseconds(20)));
            }
            assert!(network.nodes[0].workers[0].stats().throttled_packets > 0);
            assert!(age < milliseconds(800), "{class:?}: {age:?}");
        }
    }
}

#[test]
fn full_worker_refuses_until_a_connection_is_released() {
    let mut setup = build_setup();
    setup.links.truncate(1);
    setup.client.interfaces.truncate(1);
    setup.servers[0].limits.max_connections = 2;
    let mut network = setup.start();
    let [first, second] = [0; 2].map(|_| network.connect(Class::Standard));
    let error = network.try_connect(Class::Standard).unwrap_err();
    assert!(
        matches!(&error, ConnectionError::PeerTransport(error) if error.code == ErrorCode::CONNECTION_REFUSED)
    );
    let now = network.instant();
    network.nodes[0].workers[0].release_connection(now, first.server.handle);
    network.run_for(Duration::from_secs(1));
    network.connect(Class::Standard);
    assert_eq!(network.borrow_server(second.server).close_reason(), None);
}

#[test]
fn handshakes_beyond_the_limit_are_dropped() {
    let mut setup = build_setup();
    setup.servers[0].limits.max_handshakes = 10;
    let mut session = Session::new(Side::Server, setup);
    for index in 1..=100 {
        let datagram = session.create_client().remove(0);
        session.deliver(session.get_route(index), &datagram);
    }
    assert_eq!(session.endpoint.stats().connection_count, 10);
    assert_eq!(session.count_sent_bytes(session.get_route(11)), 0);
}

#[test]
fn waiting_input_slows_handshakes_without_stopping_them() {
    let mut session = Session::new(Side::Server, build_setup());
    session.endpoint.set_input_backlog(true);
    // Each delivery is one round of input and output.
    for index in 1..=40 {
        let datagram = session.create_client().remove(0);
        session.deliver(session.get_route(index), &datagram);
    }
    let started_count = session.endpoint.stats().connection_count;
    assert!((5..=10).contains(&started_count), "{started_count}");
    session.endpoint.set_input_backlog(false);
    session.run_for(milliseconds(1));
    assert_eq!(session.endpoint.stats().connection_count, 40);
}

/// The rates of an upload of `class` while its worker's socket is never drained, and afterwards.
fn measure_rates_around_overload(class: Class) -> [u64; 2] {
    let mut network = Setup::new([build_link(20_000, 30, 0.0)], 1, 1).start();
    let pair = network.connect(class);
    network.borrow_server(pair.server).set_default_class(class);
    let mut feed = Feed::start_transfer(&mut network, pair, true);
    [true, false].map(|has_backlog| {
        let rates = [0; 60].map(|_| {
            network.nodes[0].workers[0].set_input_backlog(has_backlog);
            measure_rate(&mut network, &mut feed, milliseconds(100))
        });
        rates[40..].iter().sum::<u64>() / 20
    })
}

#[test]
fn overloaded_worker_slows_only_bulk_and_only_until_it_recovers() {
    let [standard_rate, _] = measure_rates_around_overload(Class::Standard);
    let [overloaded_rate, recovered_rate] = measure_rates_around_overload(Class::Bulk);
    assert!(
        (standard_rate / 20..standard_rate / 3).contains(&overloaded_rate),
        "{overloaded_rate} of {standard_rate}"
    );
    assert!(recovered_rate > standard_rate * 9 / 10, "{recovered_rate}");
}

#[test]
fn worker_that_catches_up_after_short_pauses_does_not_slow_bulk() {
    let mut network = Setup::new([build_link(20_000, 30, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Bulk);
    network
        .borrow_server(pair.server)
        .set_default_class(Class::Bulk);
    let mut feed = Feed::start_transfer(&mut network, pair, true);
    let rates = Vec::from_iter((0..500).map(|step| {
        network.nodes[0].workers[0].set_input_backlog(step % 70 < 6);
        measure_rate(&mut network, &mut feed, milliseconds(10))
    }));
    let rate = rates[200..].iter().sum::<u64>() / 300;
    assert!(rate > 17_000, "{rate} kbit/s");
}

#[test]
fn waiting_input_does_not_delay_retransmissions() {
    let [prompt_age, backlog_age] = [false, true].map(|has_backlog| {
        let links = [30, 60].map(|rtt| build_link(10_000, rtt, 0.0));
        let mut network = Setup::new(links, 1, 1).start();
        let pair = network.connect(Class::Standard);
        let mut feeds = [Feed::start(
            &mut network,
            pair,
            false,
            200,
            milliseconds(500),
        )];
        run_feeds(&mut network, &mut feeds, milliseconds(1990));
        network.nodes[0].workers[0].set_input_backlog(has_backlog);
        network.set_black_hole(0, true);
        run_feeds(&mut network, &mut feeds, Duration::from_secs(3))
    });
    assert_eq!(backlog_age, prompt_age);
    assert!(backlog_age < get_recovery_bound(60), "{backlog_age:?}");
}
