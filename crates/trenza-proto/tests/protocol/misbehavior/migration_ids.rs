//! The connection IDs that probes and migrations use (RFC 9000 sections 5.1.2, 9.5 and 10.3.1).

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use trenza_proto::wire::Frame;
use trenza_proto::{ConnectionError, ErrorCode, FourTuple, InterfaceId, Side};

use super::{list_data_routes, start_download};
use crate::network::IPV4;
use crate::scripted::*;

fn build_new_id(sequence: u64) -> Frame<'static> {
    let id = build_id(0, 0, sequence);
    Frame::NewConnectionId {
        path: None,
        sequence,
        retire_prior_to: 0,
        id,
        token: build_token(&id),
    }
}

/// A session without multipath, in which a client has seven spare connection IDs, and a server one.
fn start_single_path(side: Side) -> Session {
    let mut session = Session::new(side, build_setup());
    session.parameters.initial_max_path_id = None;
    session.parameters.active_connection_id_limit = 4;
    let mut session = session.connect();
    let limit = if side == Side::Client { 8 } else { 2 };
    session.send(&Vec::from_iter((1..limit).map(build_new_id)));
    session
}

/// A client whose first link has failed, and which probes its second link without an answer.
fn start_probing_client() -> Session {
    let mut session = start_single_path(Side::Client);
    session.reachable.clear();
    set_interface_up(&mut session, 1, true);
    session.run_for(Duration::from_secs(2));
    assert_eq!(list_used_ids(&session, session.get_route(1)), [1]);
    session
}

fn set_interface_up(session: &mut Session, index: u16, is_up: bool) {
    let state = is_up.then_some(IPV4);
    session
        .endpoint
        .set_interface(session.now, InterfaceId(index), state);
}

/// The sequence numbers of the connection IDs in the logged packets to `route`.
fn list_used_ids(session: &Session, route: FourTuple) -> Vec<u64> {
    let packets = session.received.iter();
    let sequences = packets.filter_map(|packet| (packet.route == route).then_some(packet.sequence));
    Vec::from_iter(BTreeSet::from_iter(sequences))
}

/// Sends a padded challenge from `route` with the server's connection ID `sequence`.
fn send_probe(session: &mut Session, route: FourTuple, sequence: u64) {
    let ids = session.peers[0].ids.clone();
    session.peers[0].ids.retain(|key, _| *key == (0, sequence));
    let mut payload = encode_frames(&[Frame::PathChallenge(1)]);
    payload.resize(1200, 0);
    session.send_payload(0, route, &payload);
    session.peers[0].ids = ids;
}

#[test]
fn many_probes_beside_an_unchanged_path_close_nothing() {
    let mut session = start_single_path(Side::Server);
    for round in 1..100 {
        let route = session.get_route(round as u16);
        send_probe(&mut session, route, 1);
        assert_eq!(list_used_ids(&session, route), [round]);
        session.run_for(Duration::from_secs(4));
        session.send(&[build_new_id(round + 1)]);
        assert_eq!(session.connection().close_reason(), None, "round {round}");
    }
}

#[test]
fn id_of_a_probe_is_not_lost_when_the_old_interface_goes_down() {
    let mut session = start_probing_client();
    set_interface_up(&mut session, 0, false);
    session.reachable.insert(session.get_route(1));
    session.run_for(Duration::from_secs(2));
    let mut accounted = session.collect(|_, frame| match frame {
        Frame::RetireConnectionId { sequence, .. } => Some(sequence),
        _ => None,
    });
    accounted.push(session.received.last().unwrap().sequence);
    assert!(accounted.contains(&1), "{accounted:?}");
}

#[test]
fn restarted_interface_probes_with_a_new_id() {
    let mut session = start_probing_client();
    set_interface_up(&mut session, 1, true);
    session.take_received();
    session.run_for(Duration::from_secs(1));
    assert_eq!(list_used_ids(&session, session.get_route(1)), [2]);
}

#[test]
fn stateless_reset_of_a_probe_ends_the_connection() {
    let mut session = start_probing_client();
    let reset = [&[0x40; 24][..], &build_token(&build_id(0, 0, 1)).0].concat();
    session.deliver(session.get_route(1), &reset);
    assert_eq!(
        session.connection().close_reason(),
        Some(&ConnectionError::StatelessReset)
    );
}

#[test]
fn server_without_a_spare_id_answers_only_when_it_gets_one() {
    let mut session = start_single_path(Side::Server);
    let [uplink_only, working] = [1, 2].map(|index| session.get_route(index));
    for _ in 0..10 {
        send_probe(&mut session, uplink_only, 1);
        send_probe(&mut session, working, 2);
        session.run_for(10 * RTT);
    }
    assert_eq!(session.count_sent_bytes(working), 0);
    session.send(&[build_new_id(2)]);
    assert_eq!(list_used_ids(&session, uplink_only), [1]);
    assert_eq!(list_used_ids(&session, working), [2]);
}

#[test]
fn rebindings_of_a_probe_use_one_id_of_the_server() {
    let mut session = start_single_path(Side::Server);
    session.send(&[build_new_id(2)]);
    for index in 1..20 {
        let route = session.get_route(index);
        send_probe(&mut session, route, 1);
        assert_eq!(list_used_ids(&session, route), [1]);
        session.run_for(20 * RTT * index.into());
    }
}

#[test]
fn id_of_a_migrated_path_is_not_given_to_a_later_probe() {
    let mut session = start_single_path(Side::Server);
    session.send(&[build_new_id(2), build_new_id(3)]);
    let [current, other] = [1, 2].map(|index| session.get_route(index));
    session.reachable = [current].into();
    send_probe(&mut session, current, 1);
    session.run_for(10 * RTT);
    assert_eq!(session.list_path_events().len(), 1);
    send_probe(&mut session, current, 2);
    send_probe(&mut session, other, 1);
    assert_eq!(list_used_ids(&session, current), [1]);
    assert_eq!(list_used_ids(&session, other), [2]);
}

#[test]
fn client_keeps_its_last_ids_for_a_link_that_answers() {
    let mut session = start_probing_client();
    for _ in 0..20 {
        set_interface_up(&mut session, 1, true);
        session.run_for(Duration::from_secs(1));
    }
    let route = session.get_route(1);
    assert_eq!(list_used_ids(&session, route), [1, 2, 3]);
    session.reachable.insert(route);
    let id = start_download(&mut session, 1000);
    session.run_for(Duration::from_secs(1));
    assert_eq!(session.connection().acknowledged_offset(id), Some(1000));
}

#[test]
fn client_without_an_address_or_a_spare_id_fails_at_once() {
    let mut session = Session::start(Side::Client);
    set_interface_up(&mut session, 0, true);
    session.run_for(RTT);
    assert!(matches!(
        session.connection().close_reason(),
        Some(ConnectionError::Transport(error)) if error.code == ErrorCode::NO_VIABLE_PATH
    ));
    assert!(session.received.is_empty());
}

#[test]
fn server_uses_a_new_id_from_another_local_address() {
    let mut session = start_single_path(Side::Server);
    let route = FourTuple {
        local_ip: Some([127, 0, 0, 9].into()),
        ..session.get_route(0)
    };
    session.reachable = [route].into();
    session.send_on(0, route, &[Frame::Datagram(&[0; 1200])]);
    let id = start_download(&mut session, 10_000);
    session.run_for(10 * RTT);
    assert_eq!(session.connection().acknowledged_offset(id), Some(10_000));
    assert_eq!(list_used_ids(&session, route), [1]);
}

/// A server that holds one ID of its peer, and two packets that replace it and the server's own ID.
/// The first has the frames in `frame_range`, and the second the others.
fn start_id_replacement(frame_range: Range<usize>) -> (Session, [Vec<u8>; 2]) {
    let mut session = Session::new(Side::Server, build_setup());
    session.parameters.initial_max_path_id = None;
    let mut session = session.connect();
    session.peers[0].ids.remove(&(0, 0));
    let id = build_id(0, 0, 1);
    let mut frames = vec![
        Frame::RetireConnectionId {
            path: None,
            sequence: 0,
        },
        Frame::NewConnectionId {
            path: None,
            sequence: 1,
            retire_prior_to: 1,
            id,
            token: build_token(&id),
        },
        Frame::Ping,
    ];
    let first_frames = Vec::from_iter(frames.drain(frame_range));
    let packets = [first_frames, frames].map(|frames| session.seal(0, &frames));
    (session, packets)
}

#[track_caller]
fn assert_download_reaches(session: &mut Session, route: FourTuple) {
    session.run_for(3 * RTT);
    start_download(session, 100);
    session.run_for(RTT / 2);
    assert_eq!(list_data_routes(session), [route]);
    assert_eq!(list_used_ids(session, route), [1]);
}

#[test]
fn last_id_follows_a_rebinding() {
    // The frames of the first packet, and its source.
    for (frame_range, route_index) in [(0..2, 1), (0..1, 1), (0..2, 0), (0..2, 2)] {
        let (mut session, [first, second]) = start_id_replacement(frame_range);
        let route = session.get_route(1);
        session.reachable = [route].into();
        session.deliver(session.get_route(route_index), &first);
        session.deliver(route, &second);
        assert_download_reaches(&mut session, route);
    }
}

#[test]
fn last_id_follows_a_single_packet_from_a_rebound_address() {
    let (mut session, [packet, _]) = start_id_replacement(0..2);
    let route = session.get_route(1);
    session.reachable = [route].into();
    session.deliver(route, &packet);
    assert_download_reaches(&mut session, route);
    assert_eq!(list_used_ids(&session, session.get_route(0)), [0; 0]);
}

#[test]
fn forged_copy_does_not_keep_the_last_id() {
    let (mut session, [first, second]) = start_id_replacement(0..2);
    let route = session.get_route(0);
    session.deliver(session.get_route(1), &first);
    session.deliver(route, &first);
    session.deliver(route, &second);
    session.run_for(Duration::from_secs(10));
    assert_download_reaches(&mut session, route);
}

#[test]
fn last_id_in_a_probing_packet_goes_to_the_address_that_the_peer_uses() {
    // The second packet's source, and its delay in round trips.
    for (route_index, delay) in [(1, 0), (1, 1), (1, 30), (0, 0), (0, 1), (0, 30)] {
        let (mut session, [probing, second]) = start_id_replacement(1..2);
        let route = session.get_route(route_index);
        session.reachable = [route].into();
        session.deliver(session.get_route(1), &probing);
        session.run_for(delay * RTT);
        session.deliver(route, &second);
        assert_download_reaches(&mut session, route);
    }
}

#[test]
fn last_id_follows_a_single_probing_packet_from_a_rebound_address() {
    let (mut session, [probing, _]) = start_id_replacement(1..2);
    let route = session.get_route(1);
    session.reachable = [route].into();
    session.deliver(route, &probing);
    session.run_for(Duration::from_millis(500));
    assert_download_reaches(&mut session, route);
    assert_eq!(list_used_ids(&session, session.get_route(0)), [0; 0]);
}
