//! Gives a client the addresses of its configured gateways.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use trenza_proto::rank_gateways;

use super::link_lookup::resolve_on_links;
use super::{LinkTable, is_working, resolve_host};
use crate::gateway_entry::GatewayEntry;
use crate::worker::Worker;
use crate::{EndpointError, LinkSource};

const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// Applies after a failure, and while no gateway answers, since the DNS answer may have been wrong.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How long the system's resolver has, and then a gateway at its addresses, before each link is tried.
const LINK_LOOKUP_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn parse_gateways(
    gateways: impl IntoIterator<Item = impl ToString>,
) -> Result<Vec<GatewayEntry>, EndpointError> {
    let mut entries = Vec::new();
    for (index, name) in gateways
        .into_iter()
        .map(|name| name.to_string())
        .enumerate()
    {
        let address = parse_gateway(&name)?;
        entries.push(GatewayEntry {
            index,
            name,
            address,
        });
    }
    if entries.is_empty() {
        return Err(EndpointError::Config("gateways is empty".to_owned()));
    }
    Ok(entries)
}

/// The gateway's address, or `None` if it has a host name.
fn parse_gateway(gateway: &str) -> Result<Option<SocketAddr>, EndpointError> {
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

/// What the links, including backups, have last answered while no gateway did.
struct LinkAnswer {
    addresses: Vec<SocketAddr>,
    expiry: Instant,
}

impl LinkAnswer {
    /// Whether `system_answer` has all of these addresses, so that a metered link would add none.
    fn is_repeated_by(&self, system_answer: &[SocketAddr]) -> bool {
        Instant::now() < self.expiry
            && !self.addresses.is_empty()
            && (self.addresses.iter()).all(|address| system_answer.contains(address))
    }
}

#[derive(Clone)]
pub(crate) struct Resolver {
    pub worker: Arc<Worker>,
    /// The client's name, if gateways and their addresses are ordered by rendezvous hashing.
    pub ranking_key: Option<String>,
    /// Every address that the endpoint may send to. A link that reaches none is down.
    pub addresses: watch::Sender<Vec<SocketAddr>>,
    pub list_changes: Arc<Notify>,
    pub links: watch::Sender<LinkTable>,
}

impl Resolver {
    /// Resolves the host names of the present list for ever.
    pub async fn run(self) {
        loop {
            let change = self.list_changes.notified();
            let entries = self.worker.lock_state().gateways.clone();
            let _tasks: JoinSet<()> = (entries.into_iter())
                .filter(|entry| entry.address.is_none())
                .map(|entry| self.clone().follow_host_name(entry))
                .collect();
            change.await;
        }
    }

    /// Applies to the next dial. A host name that is new has no address until it has been resolved.
    pub fn set_list(&self, entries: Vec<GatewayEntry>) {
        let entries = self.sort_by_rank(entries, |entry| entry.name.clone());
        self.worker.update(|state, now| {
            if state.gateways == entries {
                return;
            }
            let known = state.endpoint.list_gateway_addresses();
            let get_addresses = |entry: &GatewayEntry| {
                let previous = state.gateways.iter().position(|old| old.name == entry.name);
                previous.map_or(Vec::from_iter(entry.address), |rank| known[rank].clone())
            };
            let addresses = entries.iter().map(get_addresses).collect();
            state.endpoint.set_gateways(now, addresses);
            state.gateways = entries;
            self.publish_addresses(&state.endpoint);
            self.list_changes.notify_waiters();
        });
    }

    fn sort_by_rank<T: Clone>(&self, items: Vec<T>, get_name: impl Fn(&T) -> String) -> Vec<T> {
        let Some(key) = &self.ranking_key else {
            return items;
        };
        let ranking = rank_gateways(key, &Vec::from_iter(items.iter().map(get_name)));
        ranking
            .into_iter()
            .map(|index| items[index].clone())
            .collect()
    }

    fn publish_addresses(&self, endpoint: &trenza_proto::Endpoint) {
        self.addresses.send_replace(endpoint.list_used_addresses());
    }

    /// Resolves `entry` for ever. A failure keeps its last addresses.
    async fn follow_host_name(self, entry: GatewayEntry) {
        let name = &entry.name;
        let (mut previous, mut has_failed) = (Vec::new(), false);
        let mut answers = Vec::new();
        let mut link_answer = LinkAnswer {
            addresses: Vec::new(),
            expiry: Instant::now(),
        };
        // Limits the link lookups for a name without a verified address, whose node may be down for long.
        let (mut link_lookup_time, mut backoff) = (Instant::now(), RETRY_INTERVAL);
        loop {
            let earlier_answers = std::mem::take(&mut answers);
            // Only a handshake tells which answer is right, so a wrong one must not replace the others.
            let mut apply_answer = |answer: Vec<SocketAddr>| {
                answers.extend(answer);
                let mut addresses = answers.clone();
                if !self.has_working_link() || !self.has_verified_address(&answers) {
                    addresses.extend_from_slice(&earlier_answers);
                }
                self.apply_answer(&entry, addresses, &mut previous);
            };
            let result = self.resolve_name(name, &mut apply_answer).await;
            let start = Instant::now();
            // An ICMP error or a captive portal on the best route ends the system's lookup at once.
            if result.is_ok() {
                sleep(LINK_LOOKUP_DELAY).await;
            }
            // Another gateway's working link does not show that the system's answer is right.
            let is_verified =
                (result.as_ref()).is_ok_and(|answer| self.has_verified_address(answer));
            if !self.has_working_link() {
                (link_lookup_time, backoff) = (start, RETRY_INTERVAL);
                let system_answer = result.as_deref().unwrap_or_default();
                let includes_backups = !link_answer.is_repeated_by(system_answer);
                let mut addresses = Vec::new();
                let record_answer = |answer: Vec<SocketAddr>| {
                    addresses.extend_from_slice(&answer);
                    apply_answer(answer);
                };
                self.query_links(name, includes_backups, record_answer)
                    .await;
                if includes_backups {
                    link_answer = LinkAnswer {
                        addresses,
                        expiry: start + REFRESH_INTERVAL,
                    };
                }
            } else if !is_verified && link_lookup_time <= start {
                link_lookup_time = start + backoff;
                backoff = REFRESH_INTERVAL.min(2 * backoff);
                self.query_links(name, !self.has_regular_link(), apply_answer)
                    .await;
            }
            let error = result.err().filter(|_| answers.is_empty());
            if let (false, Some(error)) =
                (std::mem::replace(&mut has_failed, error.is_some()), error)
            {
                tracing::warn!(gateway = name, %error, "cannot resolve a gateway");
            }
            sleep_until(start + RETRY_INTERVAL).await;
            while !has_failed && self.has_working_link() && start.elapsed() < REFRESH_INTERVAL {
                if self.has_verified_address(&answers) {
                    backoff = RETRY_INTERVAL;
                } else if link_lookup_time <= Instant::now() {
                    break;
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Passes each answer for `name` to `apply_answer`. Returns the system's answer, and always waits for it,
    /// so that its threads do not accumulate.
    async fn resolve_name(
        &self,
        name: &str,
        mut apply_answer: impl FnMut(Vec<SocketAddr>),
    ) -> io::Result<Vec<SocketAddr>> {
        let mut system_lookup = pin!(resolve_host(name));
        let link_lookups = async {
            sleep(LINK_LOOKUP_DELAY).await;
            while !self
                .query_links(name, !self.has_working_link(), &mut apply_answer)
                .await
            {
                sleep(RETRY_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = &mut system_lookup => result,
            () = link_lookups => system_lookup.await,
        };
        result.inspect(|answer| apply_answer(answer.clone()))
    }

    /// Returns whether a link has answered. A backup link may be metered, so it is used only if
    /// `includes_backups`.
    async fn query_links(
        &self,
        name: &str,
        includes_backups: bool,
        mut apply_answer: impl FnMut(Vec<SocketAddr>),
    ) -> bool {
        let table = self.links.borrow().clone();
        let links = (table.iter()).filter(|link| includes_backups || !link.config.backup);
        let sources = links.map(|link| &link.config.source);
        let sources = Vec::from_iter(sources.filter(|source| !matches!(source, LinkSource::Any)));
        let mut has_answer = false;
        let record_answer = |answer| {
            has_answer = true;
            apply_answer(answer);
        };
        resolve_on_links(name, &sources, record_answer).await;
        has_answer
    }

    /// `previous` holds the addresses of the previous answer.
    pub(super) fn apply_answer(
        &self,
        entry: &GatewayEntry,
        answer: Vec<SocketAddr>,
        previous: &mut Vec<SocketAddr>,
    ) {
        let mut addresses: Vec<_> = answer.into_iter().map(canonicalize_address).collect();
        // A rotating answer must not change the ranks.
        addresses.sort_unstable();
        addresses.dedup();
        let addresses = self.sort_by_rank(addresses, SocketAddr::to_string);
        if addresses != std::mem::replace(previous, addresses.clone()) {
            tracing::info!(gateway = entry.name, ?addresses, "resolved a gateway");
        }
        self.worker.update(|state, now| {
            // The list may have been replaced during the lookup.
            if let Some(rank) = state.gateways.iter().position(|each| each == entry) {
                state.endpoint.set_gateway_addresses(now, rank, addresses);
                self.publish_addresses(&state.endpoint);
            }
        });
    }

    /// Each entry that has a host name, with its present addresses.
    pub(super) fn list_host_names(&self) -> Vec<(GatewayEntry, Vec<SocketAddr>)> {
        let state = self.worker.lock_state();
        let entries = (state.gateways.iter().cloned()).zip(state.endpoint.list_gateway_addresses());
        entries
            .filter(|(entry, _)| entry.address.is_none())
            .collect()
    }

    pub(super) fn has_verified_address(&self, answer: &[SocketAddr]) -> bool {
        let state = self.worker.lock_state();
        let mut addresses = answer.iter().copied().map(canonicalize_address);
        addresses.any(|address| state.endpoint.is_address_verified(address))
    }

    fn has_regular_link(&self) -> bool {
        let state = self.worker.lock_state();
        (state.endpoint.link_stats()).any(|link| is_working(&link) && !link.backup)
    }

    fn has_working_link(&self) -> bool {
        let state = self.worker.lock_state();
        state.endpoint.link_stats().any(|link| is_working(&link))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
