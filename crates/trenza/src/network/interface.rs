//! Whether one link can reach the gateways, and from which addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use nix::net::if_::{InterfaceFlags, if_indextoname, if_nametoindex};
use nix::sys::socket::{getsockopt, sockopt::IpMtu};
use socket2::{Domain, Socket, Type};
use tokio::io::unix::AsyncFd;
use trenza_proto::Families;

use super::link_table::LinkEntry;
use super::nat64_discovery::{Nat64Discovery, ROUTE_TEST_ADDRESS};
use super::source_port::{PortSearch, Silence};
use crate::io::netlink::find_short_name;
use crate::io::{
    Backend, LinkSocket, LinkSocketHandle, Nat64Prefix, SocketOptions, UdpIo, register_reader,
    set_option,
};
use crate::{CustomLink, InterfaceId, LinkSource};

/// The local state of one configured link. Whether packets pass is in [`LinkStats`](crate::LinkStats).
#[derive(Clone, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct InterfaceStatus {
    /// The link's name.
    pub name: String,
    /// The interface in the link's [routes](crate::FourTuple).
    pub id: InterfaceId,
    /// What it sends from; empty while it is down.
    pub local_addresses: Vec<SocketAddr>,
    /// Why it is down, or cannot send a packet of the size that QUIC requires.
    pub error: Option<String>,
}

impl InterfaceStatus {
    pub(crate) fn new(link: &LinkEntry) -> Self {
        Self {
            name: link.config.name.clone(),
            id: link.id,
            ..Self::default()
        }
    }
}

/// What a socket depends on.
struct Binding {
    /// `SO_BINDTODEVICE` stores the index, and an interface that is created again has a new one.
    device_index: Option<u32>,
    /// The source address towards each gateway address that the link can reach.
    sources: BTreeMap<SocketAddr, IpAddr>,
    /// Those of the gateway addresses, which differ from those of the sources behind a NAT64.
    families: Families,
    nat64: Option<Nat64Prefix>,
}

impl Binding {
    /// Whether the socket can stay. A change of the gateway addresses alone must not interrupt the link.
    fn can_serve(&self, new: &Self) -> bool {
        let keeps_source =
            |(gateway, source)| self.sources.get(gateway).is_none_or(|old| old == source);
        self.device_index == new.device_index
            && self.nat64 == new.nat64
            && self.families.ipv4 >= new.families.ipv4
            && self.families.ipv6 >= new.families.ipv6
            && new.sources.iter().all(keeps_source)
            && (new.sources.values()).any(|source| self.sources.values().any(|old| old == source))
    }

    fn list_local_addresses(&self, port: u16) -> Vec<SocketAddr> {
        let sources = BTreeSet::from_iter(self.sources.values().copied());
        sources
            .into_iter()
            .map(|ip| SocketAddr::new(ip, port))
            .collect()
    }
}

type OpenSocket = (AsyncFd<Backend>, Families);

pub(super) struct Interface {
    pub source: LinkSource,
    binding: Option<Binding>,
    pub socket: LinkSocketHandle,
    /// Set while the link has IPv6 and reaches no gateway address without translation.
    pub nat64: Option<Nat64Discovery>,
    port_search: PortSearch,
    /// The port to which the link changes at its next refresh.
    new_port: Option<u16>,
    /// Whether the latest refresh lacked a descriptor, a port or memory.
    has_shortage: bool,
    pub status: InterfaceStatus,
}

impl Interface {
    pub fn new(link: &LinkEntry) -> Self {
        Self {
            source: link.config.source.clone(),
            binding: None,
            socket: LinkSocketHandle::default(),
            nat64: None,
            port_search: PortSearch::default(),
            new_port: None,
            has_shortage: false,
            status: InterfaceStatus::new(link),
        }
    }

    /// Returns the new socket, or `Some(None)` for none, if the driver's must be replaced.
    pub fn refresh(&mut self, gateways: &[SocketAddr]) -> Option<Option<OpenSocket>> {
        if let LinkSource::Custom(link) = &mut self.source
            && link.take_change()
        {
            self.new_port = Some(0);
        }
        self.has_shortage = false;
        let (binding, new_port) = (self.find_binding(gateways), self.new_port.take());
        if let (Some(current), Ok(binding), None) = (&mut self.binding, &binding, new_port)
            && current.can_serve(binding)
        {
            current.sources.clone_from(&binding.sources);
            let port = self.status.local_addresses.first()?.port();
            self.status.local_addresses = current.list_local_addresses(port);
            return None;
        }
        let socket = binding.and_then(|binding| self.open_socket(binding, new_port.unwrap_or(0)));
        // A shortage says nothing about the route, and a socket that is closed now cannot be replaced.
        if self.binding.is_some() && socket.as_ref().is_err_and(is_shortage) {
            (self.has_shortage, self.new_port) = (true, new_port.filter(|port| *port == 0));
            return None;
        }
        let error = socket.as_ref().err().map(io::Error::to_string);
        let link = &self.status.name;
        match &error {
            None => tracing::info!(link, addresses = ?self.status.local_addresses, "link is up"),
            Some(_) if error == self.status.error => {}
            Some(error) => tracing::warn!(link, error, "link is down"),
        }
        self.status.error = error;
        if socket.is_err() {
            self.status.local_addresses.clear();
            self.binding.take()?;
        }
        Some(socket.ok())
    }

    /// Whether the latest refresh has failed.
    pub fn needs_retry(&self) -> bool {
        self.has_shortage || self.status.error.is_some()
    }

    /// Returns whether the link needs a refresh for a new port or status. See [`PortSearch::advance`].
    pub fn search_port(&mut self, silence: &Silence, first_delay: Duration) -> bool {
        let mut mtu = 0;
        let nat64 = self.binding.as_ref().and_then(|binding| binding.nat64);
        let connect = |gateway| {
            let socket = connect_socket(&self.source, translate_address(nat64, gateway))?;
            // A fragmented probe would pass where the link's own packets cannot.
            set_option(
                socket.as_fd(),
                libc::SOL_IP,
                libc::IP_MTU_DISCOVER,
                libc::IP_PMTUDISC_PROBE,
            )?;
            mtu = getsockopt(&socket, IpMtu)?;
            Ok(socket)
        };
        let (link, is_up) = (&self.status.name, self.binding.is_some());
        match (self.port_search).advance(
            Instant::now(),
            silence,
            first_delay,
            &self.socket,
            connect,
        ) {
            Ok(None) if is_up && (!silence.is_link_silent() || mtu > 0) => {
                return self.status.error.take().is_some() || self.new_port.is_some();
            }
            Ok(None) => {}
            Ok(Some(port)) => {
                tracing::warn!(link, port, "a gateway answers only to another source port");
                self.new_port = Some(port);
            }
            Err(error) if is_up && error.raw_os_error() == Some(libc::EMSGSIZE) => {
                let error = format!(
                    "its MTU of {mtu} bytes is too small for QUIC's 1,200 bytes of UDP payload"
                );
                if self.status.error.as_ref() != Some(&error) {
                    tracing::warn!(link, error, "link is unusable");
                    self.status.error = Some(error);
                    return true;
                }
            }
            Err(error) => tracing::debug!(link, %error, "cannot probe from another source port"),
        }
        self.new_port.is_some()
    }

    pub fn custom_link(&self) -> Option<&CustomLink> {
        match &self.source {
            LinkSource::Custom(link) => Some(link),
            _ => None,
        }
    }

    /// The source address towards `gateway`.
    fn find_source(&self, gateway: SocketAddr) -> io::Result<IpAddr> {
        match self.custom_link() {
            Some(link) => link.get_address(),
            None => Ok(connect_socket(&self.source, gateway)?.local_addr()?.ip()),
        }
    }

    fn device(&self) -> Option<&str> {
        match &self.source {
            LinkSource::Interface(name) => Some(name),
            _ => None,
        }
    }

    /// Uses a NAT64 only if the link reaches no gateway address without one.
    fn find_binding(&mut self, gateways: &[SocketAddr]) -> io::Result<Binding> {
        let native = self.inspect_routes(gateways, None);
        if native.as_ref().is_err_and(is_shortage) {
            return native;
        }
        let needs_nat64 = native.is_err()
            && self.custom_link().is_none()
            && gateways.iter().any(SocketAddr::is_ipv4);
        let route = needs_nat64.then(|| self.inspect_routes(&[ROUTE_TEST_ADDRESS], None));
        let source = route.and_then(|route| route.ok()?.sources.into_values().next());
        if source != self.nat64.as_ref().map(|discovery| discovery.source) {
            self.nat64 = source.map(Nat64Discovery::new);
        }
        match self.nat64.as_ref().map(|discovery| discovery.prefix) {
            None => native,
            Some(None) => Err(io::Error::other(
                "the link has only IPv6, the gateways only IPv4, and no DNS64 server has named a NAT64",
            )),
            Some(prefix) => self.inspect_routes(gateways, prefix),
        }
    }

    fn inspect_routes(
        &self,
        gateways: &[SocketAddr],
        nat64: Option<Nat64Prefix>,
    ) -> io::Result<Binding> {
        let (device_index, device_addresses) =
            self.device().map(inspect_device).transpose()?.unzip();
        let mut sources = BTreeMap::new();
        let mut reason = "no gateway's name has been resolved".to_owned();
        for &gateway in gateways {
            match self.find_source(translate_address(nat64, gateway)) {
                // For an interface without an address, the kernel borrows another interface's.
                Ok(source)
                    if device_addresses
                        .as_ref()
                        .is_some_and(|own| !own.contains(&source)) =>
                {
                    reason = format!("the interface has no address that can reach {gateway}");
                }
                Ok(source) => drop(sources.insert(gateway, source)),
                Err(error) if is_shortage(&error) => return Err(error),
                Err(error) => reason = format!("cannot reach {gateway}: {error}"),
            }
        }
        if sources.is_empty() {
            return Err(io::Error::other(reason));
        }
        Ok(Binding {
            device_index,
            families: Families {
                ipv4: nat64.is_some() || sources.values().any(IpAddr::is_ipv4),
                ipv6: nat64.is_none() && sources.values().any(IpAddr::is_ipv6),
            },
            nat64,
            sources,
        })
    }

    fn open_socket(&mut self, binding: Binding, port: u16) -> io::Result<OpenSocket> {
        let families = binding.families;
        let ip = match self.source {
            LinkSource::Address(ip) => ip.to_canonical(),
            _ if families.ipv6 || binding.nat64.is_some() => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let options = SocketOptions {
            device: self.device().map(find_short_name).transpose()?,
            ..SocketOptions::default()
        };
        let (port, socket, handle) = match self.custom_link() {
            Some(link) => (0, link.open_socket()?, LinkSocketHandle::default()),
            None => {
                let socket = UdpIo::bind(SocketAddr::new(ip, port), &options)?;
                let port = socket.local_address().port();
                let (socket, handle) = LinkSocket::new(socket, binding.nat64);
                (port, Backend::for_client(socket), handle)
            }
        };
        let socket = register_reader(socket)?;
        self.status.local_addresses = binding.list_local_addresses(port);
        (self.binding, self.socket) = (Some(binding), handle);
        Ok((socket, families))
    }
}

fn translate_address(nat64: Option<Nat64Prefix>, gateway: SocketAddr) -> SocketAddr {
    nat64.map_or(gateway, |prefix| prefix.embed_address(gateway))
}

/// Whether the process or the host lacks descriptors, memory or ephemeral ports.
fn is_shortage(error: &io::Error) -> bool {
    use libc::{EADDRINUSE, EAGAIN, EMFILE, ENFILE, ENOBUFS, ENOMEM};
    matches!(
        error.raw_os_error(),
        Some(EMFILE | ENFILE | ENOBUFS | ENOMEM | EAGAIN | EADDRINUSE)
    )
}

/// Names the `subject` of `error`, unless that is a shortage, which must keep its code.
fn describe_error(subject: fmt::Arguments, error: io::Error) -> io::Error {
    match is_shortage(&error) {
        true => error,
        false => io::Error::other(format!("{subject}: {error}")),
    }
}

/// A socket of the link with a new port, and the source address that the routing table gives for `gateway`.
pub(super) fn connect_socket(source: &LinkSource, gateway: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_socket(source, gateway, Type::DGRAM)?;
    socket.connect(&gateway.into())?;
    Ok(socket.into())
}

/// An unconnected socket of the link, in the address family of `remote`.
pub(super) fn create_socket(
    source: &LinkSource,
    remote: SocketAddr,
    socket_type: Type,
) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(remote), socket_type, None)?;
    match source {
        LinkSource::Any => {}
        LinkSource::Custom(_) => return Err(io::ErrorKind::Unsupported.into()),
        LinkSource::Address(ip) => socket
            .bind(&SocketAddr::new(ip.to_canonical(), 0).into())
            .map_err(|error| describe_error(format_args!("source address {ip}"), error))?,
        LinkSource::Interface(name) => bind_device(&socket, &find_short_name(name)?)?,
    }
    Ok(socket)
}

fn bind_device(socket: &Socket, name: &str) -> io::Result<()> {
    (socket.bind_device(Some(name.as_bytes()))).map_err(|error| match error.kind() {
        io::ErrorKind::PermissionDenied => describe_error(
            format_args!("SO_BINDTODEVICE needs Linux 5.7 or CAP_NET_RAW"),
            error,
        ),
        _ => describe_error(format_args!("SO_BINDTODEVICE"), error),
    })
}

/// Fails if the kernel does not let this process use a [`LinkSource::Interface`].
pub fn ensure_interface_support() -> io::Result<()> {
    bind_device(&Socket::new(Domain::IPV4, Type::DGRAM, None)?, "lo")
}

/// The index and the addresses of a running interface.
fn inspect_device(name: &str) -> io::Result<(u32, Vec<IpAddr>)> {
    let convert_error = |error: io::Error| match error.raw_os_error() {
        // glibc reports this if it cannot open a socket. An absent interface gives ENODEV or ENXIO.
        Some(libc::ENOENT) => io::Error::from_raw_os_error(libc::EMFILE),
        _ => describe_error(format_args!("interface {name:?}"), error),
    };
    let index = find_short_name(name)
        .and_then(|name| Ok(if_nametoindex(name.as_str())?))
        .map_err(convert_error)?;
    // `name` may be an alternative name, and an address may have a label such as `eth0:1`.
    let main_name = if_indextoname(index).map_err(|error| convert_error(error.into()))?;
    let entries: Vec<_> = nix::ifaddrs::getifaddrs()?
        .filter(|entry| entry.interface_name.split(':').next() == main_name.to_str().ok())
        .collect();
    if !entries
        .iter()
        .any(|entry| entry.flags.contains(InterfaceFlags::IFF_RUNNING))
    {
        return Err(io::Error::other(format!(
            "interface {name:?} is down or has no carrier"
        )));
    }
    let addresses = entries.iter().filter_map(|entry| {
        let address = entry.address.as_ref()?;
        let ipv4 = address.as_sockaddr_in().map(|address| address.ip().into());
        ipv4.or_else(|| address.as_sockaddr_in6().map(|address| address.ip().into()))
    });
    Ok((index, addresses.collect()))
}
