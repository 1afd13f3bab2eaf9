//! Issuing and retiring connection IDs under loss, reordering and scarcity.

use std::time::Duration;

use trenza_proto::wire::Frame;
use trenza_proto::{ErrorCode, PathId, Side};

use super::{list_data_routes, start_download};
use crate::network::{IPV4, count_validated_paths};
use crate::scripted::*;

fn list_retirements(session: &Session) -> Vec<u64> {
    let mut sequences = session.collect(|_, frame| match frame {
        Frame::RetireConnectionId { sequence, .. } => Some(sequence),
        _ => None,
    });
    sequences.sort_unstable();
    sequences
}

#[test]
fn lost_issues_and_retirements_are_repeated_and_the_pool_recovers() {
    for side in SIDES {
        let mut session = Session::start(side);
        for sequence in 0..300 {
            let reachable = std::mem::take(&mut session.reachable);
            session.peers[0].ids.remove(&(0, sequence));
            session.send(&[
                Frame::RetireConnectionId {
                    path: None,
                    sequence,
                },
                session.build_new_id(0, sequence + 1, sequence + 1),
            ]);
            session.run_for(RTT * (sequence % 10) as u32);
            session.reachable = reachable;
            session.take_received();
            session.run_for(Duration::from_secs(2));
            assert!(
                list_retirements(&session)
                    .iter()
                    .all(|retired| *retired == sequence)
            );
            assert!(!list_retirements(&session).is_empty());
            assert!(session.has_received(|frame| matches!(frame, Frame::NewConnectionId { sequence: issued, .. } if issued == sequence + 2)));
        }
        session.assert_usable();
    }
}

#[test]
fn retire_prior_to_works_in_any_order_and_with_duplicates() {
    let orders = [
        [1, 2, 3],
        [1, 3, 2],
        [2, 1, 3],
        [2, 3, 1],
        [3, 1, 2],
        [3, 2, 1],
    ];
    for (side, order) in SIDES
        .into_iter()
        .flat_map(|side| orders.map(|order| (side, order)))
    {
        let mut session = Session::start(side);
        for sequence in order {
            let frame = session.build_new_id(0, sequence, sequence);
            session.send(&[frame, frame]);
            session.run_for(2 * RTT);
        }
        assert_eq!(list_retirements(&session), [0, 1, 2], "{side:?}, {order:?}");
        session.assert_usable();
        assert!(session.received.iter().all(|packet| packet.sequence == 3));
    }
}

#[test]
fn limit_counts_each_path_after_retirements() {
    let limit = 16;
    for side in SIDES {
        let mut session = Session::start(side);
        for sequence in 0..100u64 {
            for path in 0..8 {
                session.send(&[session.build_new_id(
                    path,
                    sequence,
                    (sequence + 1).saturating_sub(limit),
                )]);
            }
            session.run_for(2 * RTT);
        }
        session.assert_usable();
        session.send(&[session.build_new_id(5, 100, 100 - limit)]);
        assert_eq!(
            session.get_error_code(),
            Some(ErrorCode::CONNECTION_ID_LIMIT_ERROR)
        );
    }
}

#[test]
fn another_id_under_a_known_sequence_number_is_a_violation() {
    let mut session = Session::start(Side::Server);
    let id = build_id(0, 0, 9);
    session.send(&[Frame::NewConnectionId {
        path: None,
        sequence: 0,
        retire_prior_to: 0,
        id,
        token: build_token(&id),
    }]);
    assert_eq!(
        session.get_error_code(),
        Some(ErrorCode::PROTOCOL_VIOLATION)
    );
}

#[test]
fn path_without_a_connection_id_waits_for_one() {
    for side in SIDES {
        let mut session = Session::start(side);
        let route = session.get_route(1);
        session.reachable.insert(route);
        match side {
            Side::Server => session.send_on(
                1,
                route,
                &[Frame::PathChallenge(1), Frame::Datagram(&[0; 1200])],
            ),
            Side::Client => {
                session
                    .endpoint
                    .set_interface(session.now, route.interface, Some(IPV4))
            }
        }
        start_download(&mut session, 20_000);
        session.run_for(Duration::from_secs(5));
        assert!(session.has_received(|frame| frame
            == Frame::PathCidsBlocked {
                path: PathId(1),
                next_sequence: 0
            }));
        assert!(!session.has_received(|frame| matches!(frame, Frame::PathAbandon { .. })));
        assert!(!list_data_routes(&session).is_empty() && session.count_sent_bytes(route) == 0);
        session.send(&[session.build_new_id(1, 0, 0)]);
        session.run_for(5 * RTT);
        assert_eq!(count_validated_paths(session.connection()), 2, "{side:?}");
    }
}
