//! Address validation tokens from NEW_TOKEN frames (RFC 9000 sections 8.1.3 and 8.1.4).

use std::time::Duration;

use trenza_proto::crypto::{TokenKey, TokenStatus};
use trenza_proto::tls::{TlsOutput, TlsSession};
use trenza_proto::wire::{ConnectionId, Frame};
use trenza_proto::{FourTuple, Side};

use super::handshakes::forge_initial;
use crate::scripted::*;

/// A server whose client has completed the handshake, and has acknowledged nothing since.
fn start_silent_client() -> Session {
    let mut session = Session::new(Side::Server, build_setup());
    for datagram in session.create_client() {
        session.deliver(session.get_route(0), &datagram);
    }
    session.reachable.clear();
    session.run_for(2 * RTT);
    session
}

fn list_tokens(session: &Session, route: FourTuple) -> Vec<Vec<u8>> {
    session.collect(|packet, frame| match frame {
        Frame::NewToken(token) if packet.route == route => Some(token.to_vec()),
        _ => None,
    })
}

#[test]
fn replayed_token_does_not_lift_the_amplification_limit() {
    let mut session = start_silent_client();
    let mut route = session.get_route(0);
    let token = list_tokens(&session, route).remove(0);
    route.remote.set_port(1);
    let client = &session.setup.client;
    let tls = TlsSession::new_client(
        client.tls.clone(),
        client.server_name.clone(),
        &session.parameters,
    );
    let Some(TlsOutput::Data(_, data)) = &tls.unwrap().drain_output().into_iter().next() else {
        panic!("TLS produced no ClientHello");
    };
    let frames = [Frame::Crypto { offset: 0, data }];
    let datagram = forge_initial(build_id(5, 0, 0), &token, &frames);
    session.deliver(route, &datagram);
    session.run_for(Duration::from_secs(20));
    assert!((1..=3 * datagram.len()).contains(&session.count_sent_bytes(route)));
}

#[test]
fn token_is_for_the_address_that_it_is_sent_to() {
    let mut session = start_silent_client();
    session.open_path(1);
    session.run_for(Duration::from_secs(1));
    let (route, config) = (session.get_route(1), &session.setup.servers[0]);
    let status = TokenKey::new(&config.secret).check_token(
        config.unix_time_at_epoch,
        &list_tokens(&session, route)[0],
        route.remote,
        &ConnectionId::EMPTY,
    );
    assert_eq!(status, TokenStatus::Address);
}
