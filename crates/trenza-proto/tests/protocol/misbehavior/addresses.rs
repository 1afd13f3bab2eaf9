//! Packets from other addresses, one at a time. The session checks the amplification limit.

use std::time::Duration;

use trenza_proto::wire::Frame;
use trenza_proto::{PathEvent, PathId, Side};

use super::{list_challenges, list_data_routes, start_download};
use crate::scripted::*;

#[track_caller]
fn assert_path_unmoved(session: &mut Session) {
    let id = start_download(session, 10_000);
    session.run_for(10 * RTT);
    assert_eq!(session.connection().acknowledged_offset(id), Some(10_000));
    assert!(
        list_data_routes(session)
            .iter()
            .all(|route| *route == session.get_route(0))
    );
    assert_eq!(session.list_path_events(), []);
}

#[test]
fn old_or_probing_packets_do_not_move_a_path_even_to_a_valid_address() {
    let mut session = Session::start(Side::Server);
    let [first, second] = [1, 2].map(|index| session.get_route(index));
    let delayed = session.seal(0, &[Frame::Ping, Frame::Datagram(&[0; 1200])]);
    session.send(&[Frame::Ping]);
    session.deliver(first, &delayed);
    session.send_on(0, second, &[Frame::PathChallenge(1), Frame::Padding]);
    for route in [first, second] {
        let challenge = list_challenges(&session, route)[0];
        session.send_on(0, route, &[Frame::PathResponse(challenge)]);
    }
    assert_path_unmoved(&mut session);
}

#[test]
fn forged_source_gets_no_data_and_the_old_address_is_challenged() {
    for length in [0, 30, 400, 1200] {
        let mut session = Session::start(Side::Server);
        let forged = session.get_route(1);
        session.send_on(
            0,
            forged,
            &[Frame::PathChallenge(1), Frame::Datagram(&vec![0; length])],
        );
        assert!(!list_challenges(&session, forged).is_empty());
        assert!(!list_challenges(&session, session.get_route(0)).is_empty());
        assert_path_unmoved(&mut session);
        session.run_for(Duration::from_secs(20));
        let sent_bytes = session.count_sent_bytes(forged);
        session.run_for(Duration::from_secs(20));
        assert_eq!(session.count_sent_bytes(forged), sent_bytes);
    }
}

#[test]
fn guessed_and_misdirected_responses_validate_nothing() {
    let mut session = Session::start(Side::Server);
    let forged = session.get_route(1);
    session.send_on(0, forged, &[Frame::Ping]);
    let own_challenge = list_challenges(&session, session.get_route(0))[0];
    let near_miss = list_challenges(&session, forged)[0] ^ 1;
    for data in (0..1000).chain([own_challenge, near_miss]) {
        session.send_on(0, forged, &[Frame::PathResponse(data), Frame::Ping]);
    }
    assert_path_unmoved(&mut session);
}

#[test]
fn close_respects_the_amplification_limit() {
    let mut session = Session::start(Side::Server);
    session.send(&[session.build_new_id(1, 0, 0)]);
    session.send_on(0, session.get_route(1), &[Frame::Ping]);
    session.send_on(1, session.get_route(2), &[Frame::Ping]);
    session.connection().close(1, &"x".repeat(2000));
    for _ in 0..100 {
        session.send_on(0, session.get_route(3), &[Frame::Ping]);
    }
    let closes = session
        .collect(|packet, frame| matches!(frame, Frame::Close { .. }).then_some(packet.route));
    assert!((1..10).contains(&closes.len()));
    assert!(closes.iter().all(|route| *route == session.get_route(0)));
}

#[test]
fn validation_resumes_when_more_bytes_arrive() {
    let mut session = Session::start(Side::Server);
    let route = session.get_route(1);
    session.reachable.clear();
    let id = start_download(&mut session, 10_000);
    session.send_on(0, route, &[Frame::Ping]);
    session.run_for(Duration::from_secs(1));
    session.reachable.insert(route);
    session.send_on(0, route, &[Frame::Ping]);
    session.run_for(5 * RTT);
    assert_eq!(session.connection().acknowledged_offset(id), Some(10_000));
    let lengths = session.collect(|packet, frame| {
        (packet.route == route && matches!(frame, Frame::PathChallenge(_))).then_some(packet.length)
    });
    assert_eq!(lengths.last(), Some(&1200), "the MTU was not validated");
}

#[test]
fn path_follows_the_newest_of_many_rebindings() {
    let mut session = Session::start(Side::Server);
    session.reachable.clear();
    let id = start_download(&mut session, 10_000);
    let route = session.get_route(100);
    session.reachable.insert(route);
    for index in 1..=100 {
        session.send_on(0, session.get_route(index), &[Frame::Ping]);
        session.run_for(RTT / 4);
    }
    session.run_for(5 * RTT);
    assert_eq!(
        session.list_path_events(),
        [PathEvent::Migrated {
            path: PathId(0),
            route
        }]
    );
    assert_eq!(session.connection().acknowledged_offset(id), Some(10_000));
    assert_eq!(session.endpoint.link_stats().count(), 1);
}

#[test]
fn client_ignores_packets_from_an_unknown_server_address() {
    let mut session = Session::start(Side::Client);
    let forged = trenza_proto::FourTuple {
        remote: ([127, 9, 9, 9], 1).into(),
        ..session.get_route(0)
    };
    session.send_on(0, forged, &[Frame::PathChallenge(1), Frame::Ping]);
    assert_path_unmoved(&mut session);
    assert_eq!(session.count_sent_bytes(forged), 0);
}

#[test]
fn replayed_packet_delivers_its_datagram_once() {
    for side in SIDES {
        let mut session = Session::start(side);
        let packet = session.seal(0, &[Frame::Datagram(b"once")]);
        for round in 0..1000 {
            session.deliver(session.get_route(round % 2), &packet);
            session.peers[0].skip_numbers(0, 1);
            session.send(&[Frame::Ping]);
        }
        assert_eq!(
            std::iter::from_fn(|| session.connection().receive_datagram()).count(),
            1
        );
    }
}
