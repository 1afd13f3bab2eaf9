//! Finds the NAT64 through which an IPv6-only link reaches IPv4 gateways (RFC 7050).

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use super::link_lookup::resolve_on_links;
use super::resolve_host;
use crate::LinkSource;
use crate::io::Nat64Prefix;

const QUERY_NAME: &str = "ipv4only.arpa.:1";
/// The link may be metered, so the time between two lookups doubles within these limits.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LOOKUP_INTERVAL: Duration = Duration::from_secs(600);
/// Nothing is sent there. A route to this address of RFC 6052's prefix stands for a default route.
pub(super) const ROUTE_TEST_ADDRESS: SocketAddr = SocketAddr::new(
    IpAddr::V6(Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0xc000, 0xaa)),
    1,
);

/// What is known about the network that has given a link the IPv6 address `source`.
pub(super) struct Nat64Discovery {
    pub source: IpAddr,
    pub prefix: Option<Nat64Prefix>,
    lookup_time: Instant,
    interval: Duration,
}

impl Nat64Discovery {
    pub fn new(source: IpAddr) -> Self {
        Self {
            source,
            prefix: None,
            lookup_time: Instant::now(),
            interval: MIN_LOOKUP_INTERVAL,
        }
    }

    /// Returns whether the caller should start [`find_prefix`] now.
    pub fn take_due_lookup(&mut self, now: Instant) -> bool {
        let is_due = self.prefix.is_none() && now >= self.lookup_time;
        if is_due {
            self.lookup_time = now + self.interval;
            self.interval = MAX_LOOKUP_INTERVAL.min(2 * self.interval);
        }
        is_due
    }
}

/// Asks the name servers over the link, and then the system's resolver, which may be a local stub.
pub(super) async fn find_prefix(link: LinkSource) -> Option<Nat64Prefix> {
    let parse_answer = |answer: Vec<SocketAddr>| {
        answer.into_iter().find_map(|address| match address.ip() {
            IpAddr::V6(ip) => Nat64Prefix::from_answer(ip),
            IpAddr::V4(_) => None,
        })
    };
    let mut prefix = None;
    let record_answer = |answer| prefix = prefix.or(parse_answer(answer));
    resolve_on_links(QUERY_NAME, &[&link], record_answer).await;
    match prefix {
        Some(_) => prefix,
        None => parse_answer(resolve_host(QUERY_NAME).await.ok()?),
    }
}
