//! A real ClientHello with altered bytes, then arbitrary handshake messages, never authenticate.

#![no_main]

use trenza_fuzz::{CLIENT_TLS, SERVER_NAME, SERVER_TLS};
use trenza_proto::crypto::{Level};
use trenza_proto::tls::{TlsOutput, TlsSession};
use trenza_proto::wire::{TransportParameters};

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let (edits, messages) = input;
    let parameters = TransportParameters {
        initial_max_data: 1 << 20,
        ..Default::default()
    };
    let mut client = TlsSession::new_client(
        CLIENT_TLS.clone(),
        SERVER_NAME.try_into().unwrap(),
        &parameters,
    )
    .unwrap();
    let mut server = TlsSession::new_server(SERVER_TLS.clone(), &parameters).unwrap();
    let Some(TlsOutput::Data(_, mut client_hello)) = client.drain_output().pop() else {
        panic!("a new client has a ClientHello")
    };
    trenza_fuzz::apply_edits(&mut client_hello, &edits);
    _ = server
        .read(Level::Initial, &client_hello)
        .and_then(|()| server.peer_parameters())
        .and_then(|_| server.read(Level::Handshake, messages));
    _ = client.read(Level::Initial, messages);
    assert!(client.is_handshaking() && server.is_handshaking());
});
