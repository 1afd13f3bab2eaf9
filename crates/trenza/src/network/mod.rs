//! Updates a client's sockets and gateway addresses when the host's network changes.

mod interface;
mod link_lookup;
mod link_table;
mod lookup;
mod nat64_discovery;
mod resolver;
pub(crate) mod saved_addresses;
mod source_port;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::socket::{
    self, AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType,
};
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use crate::io::register_reader;
use crate::worker::{Command, Inbox, Worker};
use crate::{LinkHealth, LinkStats};

use interface::Interface;
pub use interface::{InterfaceStatus, ensure_interface_support};
pub(crate) use link_table::{LinkTable, replace_links};
pub use lookup::resolve_host;
use nat64_discovery::find_prefix;
pub(crate) use resolver::{Resolver, parse_gateways};
use source_port::{PORT_SEARCH_INTERVAL, Silence};

/// One change of an interface causes a burst of notifications, which are handled together.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(20);
/// How long a link must have failed before it tries another source port.
const PORT_SEARCH_DELAY: Duration = Duration::from_secs(4);
/// The same for a backup link that is not needed. It is probed rarely, and may be metered.
const IDLE_BACKUP_PORT_SEARCH_DELAY: Duration = Duration::from_secs(60);

fn is_working(link: &LinkStats) -> bool {
    matches!(link.health, LinkHealth::Healthy | LinkHealth::Suspect)
}

/// Gives the driver a new socket whenever a link's source address changes, or its port is blocked.
pub(crate) struct Monitor {
    netlink: AsyncFd<OwnedFd>,
    links: watch::Receiver<LinkTable>,
    interfaces: Vec<Interface>,
    gateways: watch::Sender<Vec<SocketAddr>>,
    inbox: Inbox,
    pub statuses: watch::Sender<Vec<InterfaceStatus>>,
}

impl Monitor {
    pub fn new(
        mut links: watch::Receiver<LinkTable>,
        gateways: watch::Sender<Vec<SocketAddr>>,
        inbox: Inbox,
    ) -> io::Result<Self> {
        let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
        let netlink = socket::socket(
            AddressFamily::Netlink,
            SockType::Raw,
            flags,
            SockProtocol::NetlinkRoute,
        )?;
        let groups = libc::RTMGRP_LINK
            | libc::RTMGRP_IPV4_IFADDR
            | libc::RTMGRP_IPV6_IFADDR
            | libc::RTMGRP_IPV4_ROUTE
            | libc::RTMGRP_IPV6_ROUTE;
        socket::bind(netlink.as_raw_fd(), &NetlinkAddr::new(0, groups as u32))?;
        let interfaces = links
            .borrow_and_update()
            .iter()
            .map(Interface::new)
            .collect();
        let mut monitor = Self {
            netlink: register_reader(netlink)?,
            links,
            interfaces,
            gateways,
            inbox,
            statuses: watch::Sender::default(),
        };
        monitor.refresh_interfaces();
        Ok(monitor)
    }

    pub async fn run(mut self, worker: Arc<Worker>) {
        let mut gateways = self.gateways.subscribe();
        let mut ticks = tokio::time::interval(PORT_SEARCH_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let custom_changes = Arc::new(Notify::new());
        let mut _forwarders = self.forward_custom_changes(&custom_changes);
        let mut prefix_lookups = JoinSet::new();
        let mut needs_refresh = true;
        loop {
            if needs_refresh {
                self.refresh_interfaces();
            }
            for interface in &mut self.interfaces {
                let id = interface.status.id;
                if let Some(discovery) = &mut interface.nat64
                    && discovery.take_due_lookup(Instant::now())
                {
                    let (source, lookup) =
                        (discovery.source, find_prefix(interface.source.clone()));
                    prefix_lookups.spawn(async move { Some((id, source, lookup.await?)) });
                }
            }
            // Some failures end without a notification, such as a lack of file descriptors.
            let has_failure = self.interfaces.iter().any(Interface::needs_retry);
            needs_refresh = tokio::select! {
                Ok(mut guard) = self.netlink.readable() => {
                    tokio::time::sleep(DEBOUNCE_DELAY).await;
                    guard.clear_ready();
                    self.discard_notifications();
                    true
                }
                () = custom_changes.notified() => true,
                Some(result) = prefix_lookups.join_next() => {
                    if let Ok(Some((id, source, prefix))) = result
                        && let Some(interface) = self.interfaces.iter_mut().find(|each| each.status.id == id)
                        && let Some(discovery) = &mut interface.nat64
                        && discovery.source == source
                    {
                        discovery.prefix = Some(prefix);
                    }
                    true
                }
                _ = gateways.changed() => true,
                Ok(()) = self.links.changed() => {
                    self.replace_interfaces().await;
                    _forwarders = self.forward_custom_changes(&custom_changes);
                    true
                }
                _ = ticks.tick() => self.search_ports(&worker) || has_failure,
            };
        }
    }

    fn forward_custom_changes(&self, changes: &Arc<Notify>) -> JoinSet<()> {
        (self.interfaces.iter().filter_map(Interface::custom_link))
            .map(|link| link.clone().forward_changes(Arc::clone(changes)))
            .collect()
    }

    /// Closes the sockets of the links that were removed, or whose source has changed.
    async fn replace_interfaces(&mut self) {
        let mut obsolete = std::mem::take(&mut self.interfaces);
        for link in self.links.borrow_and_update().iter() {
            let index = obsolete.iter().position(|each| {
                (each.status.id, &each.status.name, &each.source)
                    == (link.id, &link.config.name, &link.config.source)
            });
            let kept = index.map(|index| obsolete.remove(index));
            (self.interfaces).push(kept.unwrap_or_else(|| Interface::new(link)));
        }
        for id in Vec::from_iter(obsolete.into_iter().map(|each| each.status.id)) {
            // It fails only once the driver has stopped.
            let _ = self.inbox.send(Command::SetInterface(id, None)).await;
        }
    }

    /// Returns whether a link has found a better source port.
    fn search_ports(&mut self, worker: &Worker) -> bool {
        let links: Vec<_> = worker.lock_state().endpoint.link_stats().collect();
        let is_in_use = |link: &LinkStats| is_working(link) && !link.standby;
        let mut has_new_port = false;
        for interface in &mut self.interfaces {
            let id = interface.status.id;
            let own = links.iter().filter(|link| link.route.interface == id);
            let has_failed = !own.clone().any(is_in_use);
            let is_backup = own.clone().any(|link| link.backup);
            let delay = match is_backup && links.iter().any(is_in_use) {
                true => IDLE_BACKUP_PORT_SEARCH_DELAY,
                false => PORT_SEARCH_DELAY,
            };
            let silence = match has_failed {
                true => Silence::Link(
                    own.filter(|link| !is_working(link))
                        .map(|link| link.route.remote)
                        .collect(),
                ),
                false => Silence::Gateways(interface.socket.list_unanswered(Instant::now(), delay)),
            };
            // Working links change their ports at different times, so that one always carries the feed.
            if has_failed || !has_new_port {
                has_new_port |= interface.search_port(&silence, delay);
            }
        }
        has_new_port
    }

    /// Their contents do not matter, nor does an overflow: the whole state is read again.
    fn discard_notifications(&self) {
        let receive = || socket::recv(self.netlink.as_raw_fd(), &mut [0], MsgFlags::empty());
        while let Ok(_) | Err(nix::Error::ENOBUFS) = receive() {}
    }

    fn refresh_interfaces(&mut self) {
        let gateways = self.gateways.borrow().clone();
        for interface in &mut self.interfaces {
            let id = interface.status.id;
            if let Ok(permit) = self.inbox.try_reserve()
                && let Some(socket) = interface.refresh(&gateways)
            {
                permit.send(Command::SetInterface(id, socket.map(Box::new)));
            }
        }
        self.statuses.send_replace(
            self.interfaces
                .iter()
                .map(|interface| interface.status.clone())
                .collect(),
        );
    }
}
