//! Gateway addresses from host names.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

use super::GatewayAddresses;
use crate::EndpointError;
use crate::worker::Worker;

const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The gateway's address, or `None` if it has a host name.
pub(crate) fn parse_gateway(gateway: &str) -> Result<Option<SocketAddr>, EndpointError> {
    let address = gateway.parse::<SocketAddr>().ok();
    let is_valid = gateway.rsplit_once(':').is_some_and(|(host, port)| {
        let is_name = rustls::pki_types::DnsName::try_from(host).is_ok();
        (address.is_some() || is_name) && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    if !is_valid {
        return Err(EndpointError::Config(format!(
            "gateway {gateway:?} is not host:port or address:port"
        )));
    }
    Ok(address.map(canonicalize_address))
}

fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// One address of each family. A current address stays while the answer has it, so that rotating
/// answers do not move connections.
fn choose_addresses(current: &[SocketAddr], answer: &[SocketAddr]) -> Vec<SocketAddr> {
    let candidates = current
        .iter()
        .filter(|address| answer.contains(address))
        .chain(answer);
    let find = |is_ipv4| {
        candidates
            .clone()
            .find(|address| address.is_ipv4() == is_ipv4)
    };
    [true, false]
        .into_iter()
        .filter_map(find)
        .copied()
        .collect()
}

/// Resolves the gateway of this `rank` for ever. A failure keeps its last addresses.
pub(crate) async fn follow_host_name(
    name: String,
    rank: usize,
    worker: Arc<Worker>,
    gateways: Arc<watch::Sender<GatewayAddresses>>,
) {
    let mut has_failed = false;
    loop {
        match tokio::net::lookup_host(&name).await {
            Ok(answer) => {
                has_failed = false;
                let answer: Vec<_> = answer.map(canonicalize_address).collect();
                let current = gateways.borrow()[rank].clone();
                let addresses = choose_addresses(&current, &answer);
                if addresses != current {
                    tracing::info!(gateway = name, ?addresses, "resolved a gateway");
                    gateways.send_modify(|gateways| gateways[rank].clone_from(&addresses));
                    worker.update(|state, now| {
                        state.endpoint.set_gateway_addresses(now, rank, addresses)
                    });
                }
            }
            Err(_) if has_failed => {}
            Err(error) => {
                has_failed = true;
                tracing::warn!(gateway = name, %error, "cannot resolve a gateway");
            }
        }
        tokio::time::sleep(if has_failed {
            RETRY_INTERVAL
        } else {
            REFRESH_INTERVAL
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn current_address_stays_while_the_answer_has_it() {
        let [first, second, ipv6] =
            ["127.0.0.1:1", "127.0.0.2:1", "[::1]:1"].map(|text| text.parse().unwrap());
        assert_eq!(choose_addresses(&[], &[ipv6, first, second]), [first, ipv6]);
        assert_eq!(choose_addresses(&[first], &[second, first]), [first]);
        assert_eq!(choose_addresses(&[first, ipv6], &[second]), [second]);
    }

    #[test]
    fn gateway_needs_a_host_and_a_port() {
        assert_eq!(parse_gateway("gateway.test:4433").unwrap(), None);
        assert_eq!(
            parse_gateway("[::ffff:127.0.0.1]:1").unwrap(),
            "127.0.0.1:1".parse().ok()
        );
        for gateway in [
            "gateway.test",
            ":1",
            "a b:1",
            "::1",
            "127.0.0.1:0",
            "host:70000",
        ] {
            assert!(parse_gateway(gateway).is_err(), "{gateway}");
        }
    }
}
