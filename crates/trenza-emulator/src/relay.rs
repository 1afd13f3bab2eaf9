//! Links on real UDP sockets, between unmodified clients and servers.

mod forwarder;
mod registry;
mod socket;

use std::{
    collections::HashSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use self::{forwarder::Forwarder, registry::Poller};
use crate::{Link, LinkConfig};

/// An address at which the relay stands in for a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayRoute {
    /// Where clients send. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// The server.
    pub target: SocketAddr,
}

/// A link, and the clients that use it.
#[derive(Clone, Debug)]
pub struct RelayLink {
    /// The source addresses of its clients. An empty list matches those that no other link lists.
    pub sources: Vec<IpAddr>,
    /// The initial parameters.
    pub config: LinkConfig,
    /// The source of the link's random choices.
    pub seed: u64,
}

/// How faithfully the relay has followed the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStats {
    /// Packets sent on to a client or server.
    pub forwarded_packets: u64,
    /// Those sent more than [`RelayStats::LATE_THRESHOLD`] after their scheduled time.
    pub late_packets: u64,
    /// The longest time from a packet's scheduled time to its sending.
    pub max_lag: Duration,
    /// Packets from a source address that no link matches.
    pub unmatched_packets: u64,
    /// Packets dropped because a socket's buffer was full, or it could not be opened or written.
    pub failed_packets: u64,
}

impl RelayStats {
    /// The lag from which a packet counts as late.
    pub const LATE_THRESHOLD: Duration = Duration::from_millis(10);
}

/// The reason why a relay did not start.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// There are too many links.
    #[error("{0} links exceed the limit of {limit}", limit = Relay::MAX_LINK_COUNT)]
    TooManyLinks(usize),
    /// Two links match the same clients.
    #[error("more than one link has the source {}", .0.map_or("list empty".into(), |ip| ip.to_string()))]
    DuplicateSource(Option<IpAddr>),
    /// The relay could not tell from which route to answer.
    #[error("more than one route of one address family has the target {0}")]
    DuplicateTarget(SocketAddr),
    /// Replies must come from the address that the client used, so wildcards are refused.
    #[error("{0} is a wildcard address; a route needs specific addresses")]
    WildcardAddress(SocketAddr),
    /// Packets would return to the relay without end.
    #[error("the target {0} is an address on which the relay listens")]
    Loop(SocketAddr),
    /// A listening socket could not be bound.
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    /// The thread or its timer could not be created.
    #[error("cannot start the relay thread")]
    Start(#[from] io::Error),
}

/// A thread that forwards UDP through emulated links until this handle is dropped.
///
/// A client sends to a route's `listen` address, and its source IP address selects the link. A
/// server on IPv4 loopback sees each link at addresses of its own in 127.128.0.0/14. Other servers
/// see the host's address, so a rebind changes only the port. External ports are the kernel's choice.
#[derive(Debug)]
pub struct Relay {
    shared: Arc<RelayState>,
    routes: Vec<RelayRoute>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Debug)]
struct RelayState {
    start: Instant,
    poller: Arc<Poller>,
    forwarder: Mutex<Forwarder>,
}

impl Relay {
    /// The most links in one relay. Each wake-up visits all of them.
    pub const MAX_LINK_COUNT: usize = 1024;

    /// Binds the routes and starts forwarding. Time zero of the links is now.
    pub fn start(routes: &[RelayRoute], links: Vec<RelayLink>) -> Result<Self, RelayError> {
        validate_routes(routes)?;
        let poller = Arc::new(Poller::new()?);
        let forwarder = Forwarder::new(poller.clone(), routes, links)?;
        let routes = forwarder.routes.clone();
        let shared = Arc::new(RelayState {
            start: Instant::now(),
            poller,
            forwarder: Mutex::new(forwarder),
        });
        let thread_shared = shared.clone();
        let builder = thread::Builder::new().name("relay".into());
        let thread = Some(builder.spawn(move || thread_shared.run())?);
        Ok(Self {
            shared,
            routes,
            thread,
        })
    }

    /// The routes in their given order, with the ports that were bound.
    pub fn routes(&self) -> &[RelayRoute] {
        &self.routes
    }

    /// The time of the links.
    pub fn elapsed(&self) -> Duration {
        self.shared.start.elapsed()
    }

    /// Reads or changes one link; `update` also gets the current time. Forwarding waits for it.
    ///
    /// # Panics
    /// If `index` is not less than the number of links.
    pub fn update_link<T>(&self, index: usize, update: impl FnOnce(&mut Link, Duration) -> T) -> T {
        self.update_links(|links, now| update(&mut links[index], now))
    }

    /// Like [`update_link`](Self::update_link), for several links at one instant.
    pub fn update_links<T>(&self, update: impl FnOnce(&mut [Link], Duration) -> T) -> T {
        let mut forwarder = self.shared.lock();
        let result = update(&mut forwarder.links, self.elapsed());
        self.shared.poller.set_timer(Some(Duration::ZERO));
        result
    }

    /// The relay's own counters; each link has its [`stats`](Link::stats).
    pub fn stats(&self) -> RelayStats {
        self.shared.lock().stats
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shared.lock().is_stopped = true;
        self.shared.poller.set_timer(Some(Duration::ZERO));
        if let Some(thread) = self.thread.take() {
            // A panic of the thread has already been printed.
            let _ = thread.join();
        }
    }
}

impl RelayState {
    fn lock(&self) -> MutexGuard<'_, Forwarder> {
        self.forwarder
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    fn run(&self) {
        let mut events = Vec::with_capacity(256);
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            let keys = self.poller.wait(&mut events);
            let mut forwarder = self.lock();
            if forwarder.is_stopped {
                return;
            }
            for key in keys {
                forwarder.receive_packets(self.start, key, &mut buffer);
            }
            let timeout = forwarder.deliver_packets(self.start);
            self.poller
                .set_timer(timeout.map(|time| time.saturating_sub(self.start.elapsed())));
        }
    }
}

fn validate_routes(routes: &[RelayRoute]) -> Result<(), RelayError> {
    let mut targets = HashSet::new();
    for &RelayRoute { listen, target } in routes {
        if let Some(address) = [listen, target]
            .into_iter()
            .find(|address| address.ip().is_unspecified())
        {
            return Err(RelayError::WildcardAddress(address));
        }
        if routes.iter().any(|route| route.listen == target) {
            return Err(RelayError::Loop(target));
        }
        if !targets.insert((target, listen.is_ipv4())) {
            return Err(RelayError::DuplicateTarget(target));
        }
    }
    Ok(())
}
