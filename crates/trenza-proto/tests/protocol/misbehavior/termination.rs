//! Idle timeout, immediate close and stateless reset (RFC 9000 section 10).

use trenza_proto::wire::Frame;
use trenza_proto::{ConnectionError, ErrorCode, Side};

use crate::network::milliseconds;
use crate::scripted::*;

#[test]
fn idle_timeout_is_at_least_three_probe_timeouts_of_the_slowest_path() {
    let mut session = Session::new(Side::Server, build_setup());
    session.parameters.max_idle_timeout = 250;
    let mut session = session.connect();
    let (path, route) = (1, session.get_route(1));
    let backup = Frame::PathStatus {
        path: trenza_proto::PathId(path),
        sequence: 0,
        backup: true,
    };
    session.send(&[session.build_new_id(path, 0, 0), backup]);
    session.send_on(path, route, &[Frame::Datagram(&[0; 1200])]);
    let response = Frame::PathResponse(super::list_challenges(&session, route)[0]);
    session.run_for(milliseconds(200));
    session.send_on(path, route, &[response]);
    session.reachable.clear();
    session.run_for(3 * milliseconds(200));
    assert_eq!(session.connection().close_reason(), None);
    session.run_for(milliseconds(2000));
    assert_eq!(
        session.connection().close_reason(),
        Some(&ConnectionError::IdleTimeout)
    );
}

#[test]
fn refusal_after_the_handshake_is_sent_in_a_1_rtt_packet() {
    let mut setup = build_setup();
    setup.servers[0].limits.max_connections_per_identity = 1;
    let mut session = Session::new(Side::Server, setup).connect();
    for datagram in session.create_client() {
        session.deliver(session.get_route(0), &datagram);
    }
    session.run_for(2 * RTT);
    assert!(!session.is_accepted());
    assert!(session.has_received(
        |frame| matches!(frame, Frame::Close { code, .. } if code == ErrorCode::CONNECTION_REFUSED.0)
    ));
}

#[test]
fn stateless_reset_may_have_a_long_header_of_any_version() {
    for side in SIDES {
        let mut session = Session::start(side);
        session.send(&[session.build_new_id(0, 1, 1)]);
        let token = build_token(&build_id(0, 0, 1));
        let reset = [&[0xc0, 9, 9, 9, 9][..], &[0; 1200], &token.0].concat();
        session.deliver(session.get_route(0), &reset);
        assert_eq!(
            session.connection().close_reason(),
            Some(&ConnectionError::StatelessReset)
        );
    }
}
