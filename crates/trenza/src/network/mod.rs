//! Updates a client's sockets and gateway addresses when the host's network changes.

mod custom;
mod interface;
mod link_lookup;
mod lookup;
mod resolver;
mod source_port;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{
    self, AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType,
};
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use trenza_proto::InterfaceId;

use crate::io::register_reader;
use crate::worker::{Command, Inbox, Worker};
use crate::{LinkConfig, LinkHealth, LinkStats};

pub use custom::CustomLink;
use interface::Interface;
pub use interface::{InterfaceStatus, ensure_interface_support};
pub use lookup::resolve_host;
pub(crate) use resolver::{GatewayEntry, Resolver, parse_gateways};
use source_port::PORT_SEARCH_INTERVAL;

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
    interfaces: Vec<Interface>,
    gateways: watch::Sender<Vec<SocketAddr>>,
    inbox: Inbox,
    pub statuses: watch::Sender<Vec<InterfaceStatus>>,
}

impl Monitor {
    pub fn new(
        links: Vec<LinkConfig>,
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
        let mut monitor = Self {
            netlink: register_reader(netlink)?,
            interfaces: links.into_iter().map(Interface::new).collect(),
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
        let _forwarders: JoinSet<()> = (self.interfaces.iter().filter_map(Interface::custom_link))
            .map(|link| link.clone().forward_changes(Arc::clone(&custom_changes)))
            .collect();
        let mut needs_refresh = true;
        loop {
            if needs_refresh {
                self.refresh_interfaces();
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
                _ = gateways.changed() => true,
                _ = ticks.tick() => self.search_ports(&worker) || has_failure,
            };
        }
    }

    /// Returns whether a link has found a better source port.
    fn search_ports(&mut self, worker: &Worker) -> bool {
        let links: Vec<_> = worker.lock_state().endpoint.link_stats().collect();
        let is_in_use = |link: &LinkStats| is_working(link) && !link.standby;
        let mut has_new_port = false;
        for (id, interface) in (0..).map(InterfaceId).zip(&mut self.interfaces) {
            let own = links.iter().filter(|link| link.route.interface == id);
            let has_failed = !own.clone().any(is_in_use);
            let delay = match own.clone().any(|link| link.backup) && links.iter().any(is_in_use) {
                true => IDLE_BACKUP_PORT_SEARCH_DELAY,
                false => PORT_SEARCH_DELAY,
            };
            let silent = own.filter(|link| has_failed && !is_working(link));
            let silent: Vec<_> = silent.map(|link| link.route.remote).collect();
            has_new_port |= interface.search_port(&silent, delay);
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
        for (id, interface) in (0..).map(InterfaceId).zip(&mut self.interfaces) {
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
