//! Forged Initial packets, bad certificates and bad transport parameters.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use proptest::prelude::*;
use trenza_proto::crypto::{HandshakeKeys, Level};
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::{Credentials, build_client_tls, build_server_tls};
use trenza_proto::wire::{ConnectionId, Frame, Header, TransportParameters, parse_packet};
use trenza_proto::{Class, ConnectionError, Side};

use crate::feed::{Feed, run_feeds};
use crate::network::{AUTHORITY, SERVER_NAME, milliseconds};
use crate::scripted::*;

/// An Initial packet as anyone can make it who knows `destination`.
pub fn forge_initial(destination: ConnectionId, token: &[u8], frames: &[Frame<'_>]) -> Vec<u8> {
    let keys = HandshakeKeys::new_initial(&destination, Side::Client);
    seal_long_packet(
        &keys,
        Some(token),
        [destination, build_id(999, 0, 0)],
        0,
        &encode_frames(frames),
    )
}

/// Credentials that are expired, not yet valid, for the other role, or from another authority.
fn list_bad_credentials(role: Role, name: &str) -> [Credentials; 4] {
    let (now, day) = (SystemTime::now(), Duration::from_secs(86_400));
    let other_role = if role == Role::Vehicle {
        Role::Gateway
    } else {
        Role::Vehicle
    };
    [
        AUTHORITY.issue_between(role, name, now - 2 * day, now - day),
        AUTHORITY.issue_between(role, name, now + day, now + 2 * day),
        AUTHORITY.issue(other_role, name, day),
        Authority::generate().unwrap().issue(role, name, day),
    ]
    .map(|issued| AUTHORITY.build_credentials(&issued.unwrap()).unwrap())
}

#[test]
fn bad_client_certificate_fails_only_its_own_dial() {
    let mut network = build_setup().start();
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    for credentials in list_bad_credentials(Role::Vehicle, "ambulance-001") {
        network
            .client
            .set_client_tls(Arc::new(build_client_tls(&credentials).unwrap()));
        let error = network.try_connect(Class::Standard).unwrap_err();
        assert!(
            matches!(&error, ConnectionError::PeerTransport(error) if error.code.is_alert()),
            "{error}"
        );
    }
    run_feeds(&mut network, &mut feeds, Duration::from_secs(1));
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(10)) < milliseconds(15));
}

#[test]
fn bad_server_certificate_fails_only_its_own_dial() {
    let mut network = build_setup().start();
    let pair = network.connect(Class::Realtime);
    let wrong_name = AUTHORITY
        .issue_credentials(Role::Gateway, "other.test")
        .unwrap();
    for credentials in list_bad_credentials(Role::Gateway, SERVER_NAME)
        .into_iter()
        .chain([wrong_name])
    {
        network.nodes[0].workers[0]
            .set_server_tls(Arc::new(build_server_tls(&credentials, None).unwrap()));
        let error = network.try_connect(Class::Standard).unwrap_err();
        assert!(
            matches!(&error, ConnectionError::Transport(error) if error.code.is_alert()),
            "{error}"
        );
    }
    let mut feeds = [Feed::start_monitor(&mut network, pair, false)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(10)) < milliseconds(15));
}

#[test]
fn invalid_transport_parameters_fail_only_their_own_handshake() {
    let cases = [
        TransportParameters {
            max_udp_payload_size: 1199,
            ..build_parameters()
        },
        TransportParameters {
            ack_delay_exponent: 21,
            ..build_parameters()
        },
        TransportParameters {
            max_ack_delay: 1 << 14,
            ..build_parameters()
        },
        TransportParameters {
            active_connection_id_limit: 1,
            ..build_parameters()
        },
        TransportParameters {
            initial_max_streams_uni: (1 << 60) + 1,
            ..build_parameters()
        },
        TransportParameters {
            retry_source_connection_id: Some(build_id(1, 2, 3)),
            ..build_parameters()
        },
    ];
    for side in SIDES {
        for parameters in cases.clone() {
            let mut session = Session::start(side);
            session.parameters = parameters;
            session = session.connect();
            assert!(!session.is_accepted(), "{side:?}: {:?}", session.parameters);
            session.selected = 0;
            session.assert_usable();
        }
    }
}

#[test]
fn extreme_transport_parameters_are_usable() {
    let limit = trenza_proto::wire::MAX_VARINT;
    for side in SIDES {
        let mut session = Session::new(side, build_setup());
        session.parameters = TransportParameters {
            max_idle_timeout: limit,
            max_udp_payload_size: limit,
            initial_max_data: limit,
            initial_max_stream_data_uni: limit,
            initial_max_streams_uni: 1 << 60,
            ack_delay_exponent: 20,
            max_ack_delay: (1 << 14) - 1,
            active_connection_id_limit: limit,
            max_datagram_frame_size: Some(1),
            initial_max_path_id: Some(u32::MAX),
            ..build_parameters()
        };
        session = session.connect();
        let id = super::start_download(&mut session, 60_000);
        session.run_for(Duration::from_secs(1));
        assert_eq!(session.connection().acknowledged_offset(id), Some(60_000));
        assert_eq!(session.connection().max_datagram_size(), Some(0));
    }
}

#[test]
fn copies_of_an_initial_from_other_addresses_do_not_capture_the_handshake() {
    let mut session = Session::new(Side::Server, build_setup());
    let datagrams = session.create_client();
    for index in (0..50).rev() {
        datagrams
            .iter()
            .for_each(|datagram| session.deliver(session.get_route(index), datagram));
    }
    session.run_for(Duration::from_secs(30));
    assert_eq!(session.endpoint.stats().connection_count, 1);
    assert!(session.count_sent_bytes(session.get_route(1)) > 0);
    session.assert_usable();
}

#[test]
fn long_header_close_does_not_end_an_established_connection() {
    for side in SIDES {
        let mut session = Session::start(side);
        let close = Frame::Close {
            code: 1,
            frame_type: Some(0),
            reason: b"",
        };
        for level in [Level::Initial, Level::Handshake] {
            let packet = session.peers[0].seal_long(level, &[close]);
            session.deliver(session.get_route(0), &packet);
        }
        session.deliver(
            session.get_route(0),
            &forge_initial(build_id(0, 0xff_ffff, 0), &[], &[close]),
        );
        session.assert_usable();
    }
}

#[test]
fn initial_in_a_short_datagram_gets_no_answer() {
    let mut session = Session::new(Side::Server, build_setup());
    let mut datagram = session.create_client().remove(0);
    let route = session.get_route(1);
    session.deliver(route, &datagram[..1199]);
    datagram[1..5].copy_from_slice(b"vers");
    session.deliver(route, &datagram[..1199]);
    assert_eq!(session.count_sent_bytes(route), 0);
    session.deliver(route, &datagram);
    assert!(
        session.count_sent_bytes(route) > 0,
        "no Version Negotiation"
    );
    assert_eq!(session.endpoint.stats().connection_count, 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn damaged_datagrams_affect_no_connection(
        side in prop::sample::select(&SIDES[..]),
        damages in prop::collection::vec((0..3usize, 0..40usize, 1..=255u8, 0..1500usize, 0..3u16), 1..200),
    ) {
        let mut session = Session::start(side);
        let frames = [Frame::Close { code: 1, frame_type: Some(0), reason: &[0; 40] }];
        let originals = [
            session.seal(0, &frames),
            session.peers[0].seal_long(Level::Handshake, &frames),
            forge_initial(build_id(5, 5, 5), b"token", &frames),
        ];
        for (kind, index, mask, length, route) in damages {
            let mut datagram = originals[kind].clone();
            datagram[index] ^= mask;
            if length % 2 == 0 {
                datagram.resize(length, mask);
            }
            session.deliver(session.get_route(route), &datagram);
        }
        session.assert_usable();
    }
}

#[test]
fn server_stops_repeating_its_handshake_to_a_silent_address() {
    let mut session = Session::new(Side::Server, build_setup());
    let forged = session.get_route(1);
    for datagram in session.create_client() {
        (0..20).for_each(|_| session.deliver(forged, &datagram));
    }
    session.run_for(Duration::from_secs(8));
    let sent_bytes = session.count_sent_bytes(forged);
    session.run_for(Duration::from_secs(20));
    assert!(sent_bytes > 0);
    assert_eq!(session.count_sent_bytes(forged), sent_bytes);
}

#[test]
fn undecryptable_1_rtt_datagram_raises_the_amplification_limit() {
    let mut session = Session::new(Side::Server, build_setup());
    let (route, mut buffer) = (session.get_route(1), [0; 1500]);
    for mut datagram in session.create_client() {
        session
            .endpoint
            .handle_datagram(session.now, route, &mut datagram);
    }
    session
        .endpoint
        .poll_transmit(session.now, &mut buffer, 1)
        .unwrap();
    let Header::Initial { source, .. } = parse_packet(&buffer, 0).unwrap().header else {
        panic!("the server's first packet is not an Initial packet");
    };
    // Uses up the credit of the ClientHello.
    for _ in 0..30 {
        session.now = session.now + milliseconds(100);
        session.endpoint.handle_timeout(session.now);
        while session
            .endpoint
            .poll_transmit(session.now, &mut buffer, 1)
            .is_some()
        {}
    }
    session.deliver(route, &[&[0x40][..], &source, &[0; 1200]].concat());
    session.run_for(Duration::from_secs(2));
    assert!(session.count_sent_bytes(route) > 0);
}
