//! Keeps a client's sockets and gateway addresses in step with the host's network.

mod interface;
mod resolver;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{
    self, AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType,
};
use tokio::io::unix::AsyncFd;
use tokio::sync::watch;
use trenza_proto::InterfaceId;

use crate::LinkConfig;
use crate::io::register_reader;
use crate::worker::{Command, Inbox};

use interface::Interface;
pub use interface::InterfaceStatus;
pub(crate) use resolver::{follow_host_name, parse_gateway};

/// One change of an interface causes a burst of notifications, which are handled together.
const SETTLE_DELAY: Duration = Duration::from_millis(20);
/// Covers failures that end without a notification, such as a lack of file descriptors.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Each gateway's addresses, best gateway first.
pub(crate) type GatewayAddresses = Vec<Vec<SocketAddr>>;

/// Gives the driver a new socket whenever a link's source address changes.
pub(crate) struct Monitor {
    netlink: AsyncFd<OwnedFd>,
    interfaces: Vec<Interface>,
    gateways: Arc<watch::Sender<GatewayAddresses>>,
    inbox: Inbox,
    pub statuses: watch::Sender<Vec<InterfaceStatus>>,
}

impl Monitor {
    pub fn new(
        links: Vec<LinkConfig>,
        gateways: Arc<watch::Sender<GatewayAddresses>>,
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

    pub async fn run(mut self) {
        let mut gateways = self.gateways.subscribe();
        loop {
            self.refresh_interfaces();
            let has_failure = self
                .interfaces
                .iter()
                .any(|interface| interface.status.error.is_some());
            tokio::select! {
                Ok(mut guard) = self.netlink.readable() => {
                    tokio::time::sleep(SETTLE_DELAY).await;
                    guard.clear_ready();
                    self.discard_notifications();
                }
                _ = gateways.changed() => {}
                () = tokio::time::sleep(RETRY_INTERVAL), if has_failure => {}
            }
        }
    }

    /// Their contents do not matter, nor does an overflow: the whole state is read again.
    fn discard_notifications(&self) {
        let receive = || socket::recv(self.netlink.as_raw_fd(), &mut [0], MsgFlags::empty());
        while let Ok(_) | Err(nix::Error::ENOBUFS) = receive() {}
    }

    fn refresh_interfaces(&mut self) {
        let gateways = self.gateways.borrow().concat();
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
