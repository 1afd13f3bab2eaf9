//! The choice of a cipher suite between hosts with and without AES instructions.

use std::cell::Cell;
use std::time::Duration;

use rustls::CipherSuite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
use rustls::quic::{ClientConnection, ServerConnection, Space, Version};

use super::{build_client_tls, build_server_tls};
use crate::pki::{Authority, Role};

thread_local! {
    static HAS_AES_INSTRUCTIONS: Cell<bool> = const { Cell::new(true) };
}

/// Replaces the detection of the processor's features.
pub(super) fn has_aes_instructions() -> bool {
    HAS_AES_INSTRUCTIONS.get()
}

#[test]
fn chacha20_is_negotiated_unless_both_ends_have_aes_instructions() {
    const GATEWAY_NAME: &str = "gateway.test";
    let authority = Authority::generate().unwrap();
    let [vehicle, gateway] = [
        (Role::Vehicle, "ambulance-001"),
        (Role::Gateway, GATEWAY_NAME),
    ]
    .map(|(role, name)| {
        let issued = authority.issue(role, name, Duration::from_secs(3600));
        authority.build_credentials(&issued.unwrap()).unwrap()
    });
    for (client_has_aes, server_has_aes, expected_suite) in [
        (false, false, TLS13_CHACHA20_POLY1305_SHA256),
        (false, true, TLS13_CHACHA20_POLY1305_SHA256),
        (true, false, TLS13_CHACHA20_POLY1305_SHA256),
        (true, true, TLS13_AES_128_GCM_SHA256),
    ] {
        HAS_AES_INSTRUCTIONS.set(client_has_aes);
        let config = build_client_tls(&vehicle).unwrap().into();
        let name = GATEWAY_NAME.try_into().unwrap();
        let mut client = ClientConnection::new(config, Version::V1, name, Vec::new()).unwrap();
        HAS_AES_INSTRUCTIONS.set(server_has_aes);
        let config = build_server_tls(&gateway, None).unwrap().config;
        let mut server = ServerConnection::new(config, Version::V1, Vec::new()).unwrap();

        let mut client_hello = Vec::new();
        client.write_hs(&mut client_hello);
        server
            .read_hs_in_space(&client_hello, Space::Initial)
            .unwrap();
        assert_eq!(
            server.negotiated_cipher_suite().unwrap().suite(),
            expected_suite,
            "client_has_aes {client_has_aes}, server_has_aes {server_has_aes}"
        );
    }
}
