//! When a server abandons the path of a multipath client without the fleet extension.

use std::time::Duration;

use trenza_proto::Side;
use trenza_proto::wire::Frame;

use super::start_download;
use crate::network::milliseconds;
use crate::scripted::*;

/// The time from the start of an outage of `path` to the first PATH_ABANDON, during a download.
fn measure_abandon_delay(path: u16, outage: Duration) -> Option<Duration> {
    let mut session = Session::start(Side::Server);
    session.open_path(1);
    let (route, start) = (session.get_route(path), session.now);
    session.reachable.remove(&route);
    let stream = start_download(&mut session, 30_000);
    for _ in 0..300 {
        session.run_for(milliseconds(10));
        session.connection().write(stream, &[0; 100]).unwrap();
        if session.now - start >= outage {
            session.reachable.insert(route);
        }
    }
    let delays = session.collect(|packet, frame| {
        matches!(frame, Frame::PathAbandon { .. }).then_some(packet.time - start)
    });
    delays.first().copied()
}

#[test]
fn short_outage_costs_no_path() {
    for outage_ms in (100..=800).step_by(100) {
        for path in [0, 1] {
            let delay = measure_abandon_delay(path, milliseconds(outage_ms));
            assert_eq!(delay, None, "path {path}, {outage_ms} ms");
        }
    }
}

#[test]
fn broken_path_is_abandoned_within_the_recovery_bound() {
    for path in [0, 1] {
        let delay = measure_abandon_delay(path, Duration::MAX).unwrap();
        assert!(delay < Duration::from_secs(1), "path {path}: {delay:?}");
    }
}

#[test]
fn abandonment_reaches_a_peer_that_acknowledges_on_the_broken_path() {
    for side in SIDES {
        let mut session = Session::start(side);
        session.open_path(1);
        let (route, start) = (session.get_route(1), session.now);
        (session.reachable, session.is_acknowledging) = ([route].into(), false);
        start_download(&mut session, 60_000);
        session.run_for(Duration::from_secs(3));
        let delays = session.collect(|packet, frame| {
            let is_match = matches!(frame, Frame::PathAbandon { .. }) && packet.route == route;
            is_match.then_some(packet.time - start)
        });
        // The first frames may be lost.
        assert!(
            delays.len() >= 4 && delays[0] < milliseconds(1000),
            "{side:?}: {delays:?}"
        );
    }
}

#[test]
fn server_that_only_receives_finds_a_broken_path() {
    let mut session = Session::start(Side::Server);
    session.open_path(1);
    session.run_for(Duration::from_secs(5));
    session.reachable.remove(&session.get_route(1));
    session.send(&[build_data(2, 1000, b"data", false)]);
    session.run_for(milliseconds(1200));
    assert!(session.has_received(|frame| matches!(frame, Frame::PathAbandon { .. })));

    session.run_for(Duration::from_secs(3));
    session.take_received();
    session.run_for(Duration::from_secs(5));
    assert_eq!(session.take_received().len(), 0);
}
