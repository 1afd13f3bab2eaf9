//! When challenges and responses are sent (RFC 9000 sections 8.2, 9.3.3 and 9.4).

use std::time::Duration;

use trenza_proto::wire::Frame;
use trenza_proto::{FourTuple, Instant, InterfaceId, Side};

use crate::network::{IPV4, milliseconds};
use crate::scripted::*;

fn list_responses(session: &Session) -> Vec<(u64, FourTuple)> {
    session.collect(|packet, frame| match frame {
        Frame::PathResponse(data) => Some((data, packet.route)),
        _ => None,
    })
}

fn list_challenge_times(session: &Session, route: FourTuple) -> Vec<Instant> {
    session.collect(|packet, frame| {
        (packet.route == route && matches!(frame, Frame::PathChallenge(_))).then_some(packet.time)
    })
}

#[test]
fn raced_challenge_is_answered_once_and_the_next_at_the_original_address() {
    let mut session = Session::start(Side::Server);
    let [original, copier] = [0, 1].map(|index| session.get_route(index));
    for data in 0..2 {
        let packet = session.seal(0, &[Frame::PathChallenge(data), Frame::Ping]);
        session.deliver(copier, &packet);
        session.deliver(original, &packet);
    }
    assert_eq!(list_responses(&session), [(0, copier), (1, original)]);
}

#[test]
fn each_packet_of_a_challenge_flood_is_answered_at_once_or_not_processed() {
    for (side, route_count) in SIDES.into_iter().flat_map(|side| [(side, 1), (side, 9)]) {
        let mut session = Session::new(side, build_setup());
        session.parameters.fleet_extension = true;
        let mut session = session.connect();
        for data in 0..200 {
            let route = session.get_route(u16::from(data) % route_count);
            let frames = [Frame::PathChallenge(data.into()), Frame::Datagram(&[data])];
            let packet = session.seal(0, &frames);
            if data % 50 == 49 {
                session.deliver(route, &packet);
            } else {
                session.deliver_in_batch(route, &packet);
            }
        }
        let mut processed = Vec::new();
        while let Some(datagram) = session.connection().receive_datagram() {
            let route = session.get_route(u16::from(datagram[0]) % route_count);
            processed.push((u64::from(datagram[0]), route));
        }
        let mut responses = list_responses(&session);
        responses.sort_unstable_by_key(|(data, _)| *data);
        assert_eq!(responses, processed, "{side:?}, {route_count} routes");
        assert!((5..200).contains(&processed.len()));
    }
}

#[test]
fn challenges_of_a_silent_link_back_off_and_its_return_is_noticed() {
    // With a spare for path 0 the client migrates, and with one for path 1 it opens that.
    for (path, sequences) in [(0, 1..8), (1, 0..1)] {
        let mut session = Session::start(Side::Client);
        for sequence in sequences {
            session.send(&[session.build_new_id(path, sequence, 0)]);
        }
        session.reachable.clear();
        session
            .endpoint
            .set_interface(session.now, InterfaceId(1), Some(IPV4));
        session.run_for(Duration::from_secs(40));
        let route = session.get_route(1);
        let times = list_challenge_times(&session, route);
        assert!(times.len() > 5);
        for (index, pair) in times.windows(2).enumerate() {
            assert!(pair[1] - pair[0] >= milliseconds(475 << index), "{times:?}");
        }
        session.reachable.insert(route);
        let id = super::start_download(&mut session, 1000);
        session.run_for(milliseconds(700));
        assert_eq!(session.connection().acknowledged_offset(id), Some(1000));
    }
}

/// Ten connections of one identity, which share a link.
fn start_fleet_session() -> Session {
    let mut session = Session::new(Side::Server, build_setup());
    session.parameters.fleet_extension = true;
    (0..10).fold(session, |session, _| session.connect())
}

#[test]
fn every_connection_challenges_its_previous_address() {
    for is_forged in [false, true] {
        let mut session = start_fleet_session();
        let [old, new] = [0, 1].map(|index| session.get_route(index));
        session.reachable = [if is_forged { old } else { new }].into();
        for peer in 0..10 {
            session.selected = peer;
            session.take_received();
            session.send_on(0, new, &[Frame::Ping]);
            session.run_for(3 * RTT);
        }
        session.run_for(Duration::from_secs(20));
        assert_eq!(
            list_challenge_times(&session, old).len(),
            1,
            "forged: {is_forged}"
        );
    }
}

#[test]
fn mtu_validation_outlasts_an_outage_and_its_connection() {
    let mut session = start_fleet_session();
    let new = session.get_route(1);
    session.reachable = [new].into();
    session.send_on(0, new, &[Frame::Ping]);
    session.reachable.clear();
    session.run_for(RTT);
    session.selected = 0;
    session.send_on(0, new, &[Frame::Ping]);
    session.selected = 9;
    session.connection().close(0, "");
    session.selected = 0;
    session.run_for(Duration::from_secs(10));
    session.take_received();
    session.reachable.insert(new);
    session.run_for(Duration::from_secs(20));
    assert_eq!(list_challenge_times(&session, new).len(), 1);
}
