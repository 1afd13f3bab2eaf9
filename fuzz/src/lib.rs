//! What the fuzz targets share.

use std::sync::{Arc, LazyLock};

use rustls::ClientConfig;
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::{Credentials, ServerTls, build_client_tls, build_server_tls};

pub const SERVER_NAME: &str = "gateway.test";

static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| Authority::generate().unwrap());

pub static VEHICLE: LazyLock<Credentials> = LazyLock::new(|| {
    AUTHORITY
        .issue_credentials(Role::Vehicle, "ambulance-001")
        .unwrap()
});

pub static CLIENT_TLS: LazyLock<Arc<ClientConfig>> =
    LazyLock::new(|| build_client_tls(&VEHICLE).unwrap().into());

pub static SERVER_TLS: LazyLock<Arc<ServerTls>> = LazyLock::new(|| {
    let credentials = AUTHORITY
        .issue_credentials(Role::Gateway, SERVER_NAME)
        .unwrap();
    build_server_tls(&credentials, None).unwrap().into()
});

/// Overwrites bytes of a valid message, which reaches deeper than random input.
pub fn apply_edits(message: &mut [u8], edits: &[(u16, u8)]) {
    for (index, byte) in edits {
        message[usize::from(*index) % message.len()] = *byte;
    }
}
