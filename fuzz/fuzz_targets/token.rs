//! No address validation token or session ticket is valid without the key.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use trenza_proto::crypto::{TokenKey, TokenStatus};
use trenza_proto::wire::ConnectionId;

static KEY: LazyLock<TokenKey> = LazyLock::new(|| TokenKey::new(&[1; 32]));

libfuzzer_sys::fuzz_target!(|token: &[u8]| {
    let status = KEY.check_token(
        Duration::ZERO,
        token,
        ([127, 0, 0, 1], 1).into(),
        &ConnectionId::EMPTY,
    );
    assert!(matches!(
        status,
        TokenStatus::InvalidRetry | TokenStatus::Unknown
    ));
    assert_eq!(trenza_fuzz::SERVER_TLS.config.ticketer.decrypt(token), None);
});
