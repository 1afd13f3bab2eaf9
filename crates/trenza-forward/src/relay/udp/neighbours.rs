//! Finds the devices for which datagrams fill a forward's socket (journal/udp-absent-devices.md).

use std::collections::HashSet;
use std::io::{self, Read};
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use netlink_packet_core::{Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use socket2::{SockRef, Socket, Type};

use crate::relay::tcp::count_unacknowledged_bytes;

const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Linux sends a dump in parts of up to 32 KiB.
const MAX_REPLY_LENGTH: usize = 32 << 10;

/// The hosts that have not answered ARP or a neighbor solicitation, while the socket's send buffer
/// is half full. Datagrams for them wait in that buffer for 3 s.
#[derive(Default)]
pub struct AbsentHosts {
    hosts: HashSet<IpAddr>,
    check_time: Option<Instant>,
}

impl AbsentHosts {
    pub fn is_host_absent(&mut self, socket: &UdpSocket, host: IpAddr) -> bool {
        if (self.check_time).is_none_or(|time| time.elapsed() >= CHECK_INTERVAL) {
            self.hosts = list_absent_hosts(socket).unwrap_or_default();
            self.check_time = Some(Instant::now());
        }
        self.hosts.contains(&host.to_canonical())
    }
}

fn list_absent_hosts(socket: &UdpSocket) -> io::Result<HashSet<IpAddr>> {
    let capacity = SockRef::from(socket).send_buffer_size()? as u64;
    if count_unacknowledged_bytes(socket.as_raw_fd())? < capacity / 2 {
        return Ok(HashSet::new());
    }
    let neighbours = list_neighbours()?.into_iter();
    let unresolved = neighbours.filter(|neighbour| {
        (neighbour.header.state).intersects(NeighbourState::Incomplete | NeighbourState::Failed)
    });
    let attributes = unresolved.flat_map(|neighbour| neighbour.attributes);
    let hosts = attributes.filter_map(|attribute| match attribute {
        NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some(IpAddr::from(ip)),
        NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some(ip.into()),
        _ => None,
    });
    Ok(hosts.collect())
}

/// The kernel writes each part of its answer during the previous call.
fn list_neighbours() -> io::Result<Vec<NeighbourMessage>> {
    let protocol = Some(libc::NETLINK_ROUTE.into());
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?;
    let mut request = NetlinkMessage::from(RouteNetlinkMessage::GetNeighbour(Default::default()));
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    let (mut buffer, mut neighbours) = (Vec::new(), Vec::new());
    request.emit(&mut buffer).map_err(io::Error::other)?;
    socket.send(&buffer)?;
    buffer.resize(MAX_REPLY_LENGTH, 0);
    loop {
        let length = socket.read(&mut buffer)?;
        let mut replies = &buffer[..length];
        while !replies.is_empty() {
            let reply = NetlinkMessage::deserialize(replies).map_err(io::Error::other)?;
            replies = (replies.get(reply.header.length as usize..)).unwrap_or_default();
            match reply.payload {
                NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewNeighbour(neighbour)) => {
                    neighbours.push(neighbour);
                }
                _ => return Ok(neighbours),
            }
        }
    }
}
