use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use crate::crypto::{TokenKey, TokenStatus};
use crate::wire::ConnectionId;

const NOW: Duration = Duration::from_secs(1_800_000_000);
const REMOTE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 5000);
const OTHER_PORT: SocketAddr = SocketAddr::new(REMOTE.ip(), 5001);
const OTHER_IP: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2)), 5000);

#[test]
fn retry_token_is_bound_to_node_time_address_and_connection_id() {
    let key = TokenKey::new(&[1; 32]);
    let [original_destination, source] = [[1; 8], [2; 8]].map(|id| ConnectionId::new(&id).unwrap());
    let token = key.issue_retry_token(
        &mut rand::rng(),
        NOW,
        REMOTE,
        &original_destination,
        &source,
    );
    assert_eq!(
        key.check_token(NOW + Duration::from_secs(5), &token, REMOTE, &source),
        TokenStatus::Retry {
            original_destination
        }
    );
    for status in [
        key.check_token(NOW + Duration::from_secs(21), &token, REMOTE, &source),
        key.check_token(NOW, &token, OTHER_PORT, &source),
        key.check_token(NOW, &token, OTHER_IP, &source),
        key.check_token(NOW, &token, REMOTE, &original_destination),
        key.check_token(NOW, &token[..5], REMOTE, &source),
        TokenKey::new(&[2; 32]).check_token(NOW, &token, REMOTE, &source),
    ] {
        assert_eq!(status, TokenStatus::InvalidRetry);
    }
}

#[test]
fn address_token_is_bound_to_time_and_ip_address() {
    let key = TokenKey::new(&[1; 32]);
    let token = key.issue_address_token(&mut rand::rng(), NOW, REMOTE.ip());
    let check = |hours: u64, token: &[u8], remote| {
        key.check_token(
            NOW + Duration::from_secs(3600 * hours),
            token,
            remote,
            &ConnectionId::EMPTY,
        )
    };
    assert_eq!(check(23, &token, OTHER_PORT), TokenStatus::Address);
    assert_eq!(check(25, &token, REMOTE), TokenStatus::Unknown);
    assert_eq!(check(0, &token, OTHER_IP), TokenStatus::Unknown);
    for index in 0..token.len() {
        let mut altered = token.clone();
        altered[index] ^= 1;
        assert_eq!(check(0, &altered, REMOTE), TokenStatus::Unknown);
        assert_eq!(check(0, &token[..index], REMOTE), TokenStatus::Unknown);
    }
}
