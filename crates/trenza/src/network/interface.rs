//! Whether one link can reach the gateways, and from which addresses.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use nix::net::if_::{InterfaceFlags, if_nametoindex};
use socket2::{Domain, Socket, Type};
use tokio::io::unix::AsyncFd;
use trenza_proto::Families;

use crate::io::{Backend, SocketOptions, UdpIo, register_reader};
use crate::{LinkConfig, LinkSource};

/// The local state of one configured link. Whether packets pass is in [`LinkStats`](crate::LinkStats).
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct InterfaceStatus {
    /// The link's name.
    pub name: String,
    /// What it sends from; empty while it is down.
    pub local_addresses: Vec<SocketAddr>,
    /// Why it is down.
    pub error: Option<String>,
}

/// What a socket depends on. When any of it changes, the link gets a new socket.
#[derive(Eq, PartialEq)]
struct Binding {
    /// `SO_BINDTODEVICE` stores the index, and an interface that is created again has a new one.
    device_index: Option<u32>,
    sources: BTreeSet<IpAddr>,
}

type OpenSocket = (AsyncFd<Backend>, Families);

pub(super) struct Interface {
    source: LinkSource,
    binding: Option<Binding>,
    pub status: InterfaceStatus,
}

impl Interface {
    pub fn new(link: LinkConfig) -> Self {
        let status = InterfaceStatus {
            name: link.name,
            ..InterfaceStatus::default()
        };
        Self {
            source: link.source,
            binding: None,
            status,
        }
    }

    /// Returns the new socket, or `Some(None)` for none, if the driver's must be replaced.
    pub fn refresh(&mut self, gateways: &[SocketAddr]) -> Option<Option<OpenSocket>> {
        let socket = match self.find_binding(gateways) {
            Ok(binding) if self.binding.as_ref() == Some(&binding) => return None,
            binding => binding.and_then(|binding| self.open_socket(binding)),
        };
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

    fn device(&self) -> Option<&str> {
        match &self.source {
            LinkSource::Interface(name) => Some(name),
            _ => None,
        }
    }

    fn find_binding(&self, gateways: &[SocketAddr]) -> io::Result<Binding> {
        let (device_index, device_addresses) =
            self.device().map(inspect_device).transpose()?.unzip();
        let mut sources = BTreeSet::new();
        let mut reason = "no gateway's name has been resolved".to_owned();
        for &gateway in gateways {
            match self.find_source(gateway) {
                // For an interface without an address, the kernel borrows another interface's.
                Ok(source)
                    if device_addresses
                        .as_ref()
                        .is_some_and(|own| !own.contains(&source)) =>
                {
                    reason = format!("the interface has no address that can reach {gateway}");
                }
                Ok(source) => drop(sources.insert(source)),
                Err(error) => reason = format!("cannot reach {gateway}: {error}"),
            }
        }
        if sources.is_empty() {
            return Err(io::Error::other(reason));
        }
        Ok(Binding {
            device_index,
            sources,
        })
    }

    /// Asks the routing table for the source address towards `gateway`. Sends nothing.
    fn find_source(&self, gateway: SocketAddr) -> io::Result<IpAddr> {
        let socket = Socket::new(Domain::for_address(gateway), Type::DGRAM, None)?;
        match &self.source {
            LinkSource::Any => {}
            LinkSource::Address(ip) => {
                socket
                    .bind(&SocketAddr::new(ip.to_canonical(), 0).into())
                    .map_err(|error| io::Error::other(format!("source address {ip}: {error}")))?
            }
            LinkSource::Interface(name) => socket.bind_device(Some(name.as_bytes()))?,
        }
        socket.connect(&gateway.into())?;
        Ok(std::net::UdpSocket::from(socket).local_addr()?.ip())
    }

    fn open_socket(&mut self, binding: Binding) -> io::Result<OpenSocket> {
        let families = Families {
            ipv4: binding.sources.iter().any(IpAddr::is_ipv4),
            ipv6: binding.sources.iter().any(IpAddr::is_ipv6),
        };
        let ip = match self.source {
            LinkSource::Address(ip) => ip.to_canonical(),
            _ if families.ipv6 => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let options = SocketOptions {
            device: self.device().map(str::to_owned),
            ..SocketOptions::default()
        };
        let socket = UdpIo::bind(SocketAddr::new(ip, 0), &options)?;
        let port = socket.local_address().port();
        let socket = register_reader(socket.into())?;
        self.status.local_addresses = binding
            .sources
            .iter()
            .map(|&ip| SocketAddr::new(ip, port))
            .collect();
        self.binding = Some(binding);
        Ok((socket, families))
    }
}

/// The index and the addresses of a running interface.
fn inspect_device(name: &str) -> io::Result<(u32, Vec<IpAddr>)> {
    let index = if_nametoindex(name)
        .map_err(|error| io::Error::other(format!("interface {name:?}: {}", error.desc())))?;
    let entries: Vec<_> = nix::ifaddrs::getifaddrs()?
        .filter(|entry| entry.interface_name == name)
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
