//! The addresses of a service's name, in the order in which to try them.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tracing::warn;
use trenza_wire::values::HostPort;

/// How long the result of a lookup is used without another.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// After this long, connections use the previous addresses while a lookup continues.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

/// One lookup runs at a time, and a failed one keeps the previous addresses.
pub struct AddressCache {
    pub name: HostPort,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    addresses: Vec<SocketAddr>,
    /// The address that last accepted a connection.
    verified: Option<SocketAddr>,
    /// The same, while the name does not list it.
    unlisted: Option<SocketAddr>,
    error: String,
    /// Present while a lookup runs.
    lookup_start: Option<Instant>,
    last_lookup_end: Option<Instant>,
}

impl AddressCache {
    pub fn new(name: HostPort) -> Self {
        let state = watch::Sender::default();
        Self { name, state }
    }

    pub fn parse_literal(&self) -> Option<SocketAddr> {
        self.name.as_str().parse().ok()
    }

    pub async fn resolve(self: &Arc<Self>) -> io::Result<Vec<SocketAddr>> {
        if let Some(address) = self.parse_literal() {
            return Ok(vec![address]);
        }
        let mut refresh_start = None;
        self.state.send_if_modified(|state| {
            let is_due = state.lookup_start.is_none()
                && (state.last_lookup_end).is_none_or(|end| end.elapsed() >= LOOKUP_INTERVAL);
            if is_due {
                state.lookup_start = Some(Instant::now());
                tokio::spawn(Arc::clone(self).run_lookup());
            }
            refresh_start = state.lookup_start.filter(|_| !state.addresses.is_empty());
            false
        });
        let mut receiver = self.state.subscribe();
        let lookup_end = receiver.wait_for(|state| state.lookup_start.is_none());
        match refresh_start.map(|start| start + REFRESH_TIMEOUT) {
            Some(deadline) => drop(tokio::time::timeout_at(deadline.into(), lookup_end).await),
            None => drop(lookup_end.await),
        }
        let state = self.state.borrow();
        match state.addresses.is_empty() {
            true => Err(io::Error::other(state.error.clone())),
            false => Ok(state.addresses.clone()),
        }
    }

    pub fn promote_address(&self, address: SocketAddr) {
        self.state.send_modify(|state| {
            state.verified = Some(address);
            // The listed addresses stay first, so that a service that has moved is followed.
            if state.unlisted != Some(address) {
                state.addresses.sort_by_key(|other| *other != address);
            }
        });
    }

    async fn run_lookup(self: Arc<Self>) {
        let result = trenza::resolve_host(self.name.as_str()).await;
        self.state.send_modify(|state| {
            match result {
                Ok(addresses) => state.replace_addresses(addresses),
                Err(error) => {
                    warn!(name = %self.name, %error, "cannot resolve a service's name");
                    state.error = error.to_string();
                }
            }
            state.lookup_start = None;
            state.last_lookup_end = Some(Instant::now());
        });
    }
}

impl State {
    /// Known addresses keep their order, and new ones follow them. The verified one stays until
    /// another has accepted a connection, because the answer may be wrong.
    fn replace_addresses(&mut self, addresses: Vec<SocketAddr>) {
        self.unlisted = self.verified.filter(|address| !addresses.contains(address));
        self.addresses.retain(|address| addresses.contains(address));
        for address in addresses.into_iter().chain(self.unlisted) {
            if !self.addresses.contains(&address) {
                self.addresses.push(address);
            }
        }
    }
}
