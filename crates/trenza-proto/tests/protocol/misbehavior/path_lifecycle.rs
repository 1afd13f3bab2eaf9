//! Opening and abandoning paths.

use std::time::Duration;

use trenza_proto::wire::Frame;
use trenza_proto::{PathId, Side};

use super::{list_challenges, list_data_routes, start_download};
use crate::network::{IPV4, count_validated_paths};
use crate::scripted::*;

#[test]
fn open_that_is_blocked_by_the_path_limit_is_retried() {
    let mut session = Session::new(Side::Client, build_setup());
    session.parameters.initial_max_path_id = Some(0);
    let mut session = session.connect();
    let route = session.get_route(1);
    session.reachable.insert(route);
    session
        .endpoint
        .set_interface(session.now, route.interface, Some(IPV4));
    session.run_for(Duration::from_secs(5));
    assert!(session.has_received(|frame| frame == Frame::PathsBlocked(0)));
    session.send(&[Frame::MaxPathId(1), session.build_new_id(1, 0, 0)]);
    session.run_for(5 * RTT);
    assert_eq!(count_validated_paths(session.connection()), 2);
}

#[test]
fn data_in_flight_on_any_abandoned_path_is_resent_at_once() {
    for (side, (abandoned, other)) in SIDES
        .into_iter()
        .flat_map(|side| [(side, (0, 1)), (side, (1, 0))])
    {
        let mut session = Session::start(side);
        session.open_path(1);
        let other_route = session.get_route(other as u16);
        session.send(&[Frame::PathStatus {
            path: PathId(other),
            sequence: 0,
            backup: true,
        }]);
        session.reachable.retain(|route| *route == other_route);
        let id = start_download(&mut session, 2000);
        assert!(
            !list_data_routes(&session).contains(&other_route),
            "a backup path carried data"
        );
        session.send_on(
            other,
            other_route,
            &[Frame::PathAbandon {
                path: PathId(abandoned),
                code: 0,
            }],
        );
        session.run_for(RTT * 3 / 2);
        assert_eq!(session.connection().acknowledged_offset(id), Some(2000));
        assert!(session.has_received(
            |frame| matches!(frame, Frame::PathAbandon { path, .. } if path.0 == abandoned)
        ));
    }
}

#[test]
fn late_input_for_a_removed_path_is_ignored() {
    for (side, delay) in SIDES
        .into_iter()
        .flat_map(|side| [(side, RTT), (side, 500 * RTT)])
    {
        let mut session = Session::start(side);
        session.open_path(1);
        let (path, route) = (PathId(1), session.get_route(1));
        let challenge = list_challenges(&session, route)[0];
        let late_packet = session.seal(1, &[Frame::PathChallenge(5), Frame::Ping]);
        session.send(&[Frame::PathAbandon { path, code: 0 }]);
        session.run_for(delay);
        let sent_bytes = session.count_sent_bytes(route);
        session.events.clear();
        session.deliver(route, &late_packet);
        session.send_payload(0, session.get_route(0), &encode_ack(1, 0..1));
        session.send(&[
            Frame::PathResponse(challenge),
            session.build_new_id(1, 1, 0),
            Frame::RetireConnectionId {
                path: Some(path),
                sequence: 0,
            },
            Frame::PathStatus {
                path,
                sequence: 9,
                backup: false,
            },
            Frame::PathCidsBlocked {
                path,
                next_sequence: 1,
            },
            Frame::PathAbandon { path, code: 0 },
        ]);
        session.run_for(Duration::from_secs(20));
        assert_eq!(session.list_path_events(), []);
        assert_eq!(session.count_sent_bytes(route), sent_bytes);
        session.assert_usable();
    }
}

#[test]
fn unanswered_validation_uses_new_data_and_ends() {
    for side in SIDES {
        let mut session = Session::start(side);
        let route = session.get_route(1);
        session.send(&[session.build_new_id(1, 0, 0)]);
        match side {
            Side::Server => {
                (0..4).for_each(|_| session.send_on(1, route, &[Frame::Datagram(&[0; 1200])]))
            }
            Side::Client => {
                session
                    .endpoint
                    .set_interface(session.now, route.interface, Some(IPV4))
            }
        }
        session.send(&[Frame::PathChallenge(7)]);
        for _ in 0..15 {
            session.run_for(Duration::from_secs(10));
            session.send(&[Frame::Ping]);
        }
        let challenges = list_challenges(&session, route);
        assert!(challenges.len() > 2);
        assert_eq!(
            challenges
                .iter()
                .collect::<std::collections::HashSet<_>>()
                .len(),
            challenges.len()
        );
        assert!(
            session.has_received(|frame| matches!(
                frame,
                Frame::PathAbandon {
                    path: PathId(1),
                    ..
                }
            )),
            "{side:?}"
        );
        assert_eq!(session.list_path_events(), []);
    }
}

#[test]
fn response_is_padded_and_never_retransmitted() {
    for side in SIDES {
        let mut session = Session::start(side);
        session.reachable.clear();
        session.send(&[Frame::PathChallenge(7)]);
        start_download(&mut session, 20_000);
        session.run_for(Duration::from_secs(10));
        let lengths = session
            .collect(|packet, frame| (frame == Frame::PathResponse(7)).then_some(packet.length));
        assert_eq!(lengths, [1200]);
    }
}

#[test]
fn backup_path_takes_over_before_the_failed_one_closes() {
    for side in SIDES {
        let mut session = Session::start(side);
        session.open_path(1);
        // The second frame is stale.
        session.send(&[true, false].map(|backup| Frame::PathStatus {
            path: PathId(1),
            sequence: backup.into(),
            backup,
        }));
        start_download(&mut session, 60_000);
        session.run_for(Duration::from_secs(1));
        assert!(!list_data_routes(&session).contains(&session.get_route(1)));
        session.reachable.remove(&session.get_route(0));
        let id = start_download(&mut session, 1000);
        session.run_for(Duration::from_secs(1));
        assert_eq!(session.connection().acknowledged_offset(id), Some(1000));
    }
}
