//! Asks the kernel about the other end of a TCP connection or UDP flow within this host (sock_diag(7)).

use std::cell::Cell;
use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};

use bytes::{Buf, BufMut};
use socket2::{Socket, Type};

/// From linux/sock_diag.h.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_LENGTH: u32 = 16 + 56;
/// Offsets of `nlmsg_type`, and of `idiag_state` and `idiag_rqueue` in the `inet_diag_msg` after it.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 16 + 1;
const QUEUE_OFFSET: usize = 16 + 56;
/// That of `idiag_wqueue`.
const SEND_QUEUE_OFFSET: usize = QUEUE_OFFSET + 4;
const INODE_OFFSET: usize = 16 + 68;
const ATTRIBUTES_OFFSET: usize = 16 + 72;
const MAX_REPLY_LENGTH: usize = 512;
/// From linux/inet_diag.h.
const INET_DIAG_SKMEMINFO: u16 = 7;
const INET_DIAG_SHUTDOWN: u16 = 8;
/// The offset of `SK_MEMINFO_DROPS` in its attribute.
const DROP_COUNT_OFFSET: usize = 8 * 4;
/// From net/sock.h: both directions are shut down.
const SHUTDOWN_MASK: u8 = 3;
/// The state of the socket that the kernel finds if only the port matches.
const TCP_LISTEN: u8 = 10;
/// From net/flow.h. It is the same in every network namespace.
const LOOPBACK_IFINDEX: u32 = 1;

/// The bytes from `local` that the socket at `peer` has received and its program has not read.
/// Fails if that socket is not in this network namespace. A socket with `SO_BINDTODEVICE` is found
/// only with its `interface_index`, and others with any.
pub fn count_peer_unread_bytes(
    local: SocketAddr,
    peer: SocketAddr,
    interface_index: u32,
) -> io::Result<u64> {
    let reply = send_request(&encode_request(
        libc::IPPROTO_TCP,
        0,
        [peer, local],
        interface_index,
    ))?;
    match reply[STATE_OFFSET] {
        TCP_LISTEN => Err(ErrorKind::NotFound.into()),
        _ => Ok((&reply[QUEUE_OFFSET..]).get_u32_ne().into()),
    }
}

/// Whether a program still has the socket at `peer`, or `None` if that is not in this network namespace.
/// A closed one has no inode (`sock_orphan`). While a close waits for `SO_LINGER`, it has only shut down both
/// directions (`__tcp_close`), and reports no reset either.
pub fn is_peer_open(local: SocketAddr, peer: SocketAddr) -> Option<bool> {
    let reply = send_request(&encode_request(libc::IPPROTO_TCP, 0, [peer, local], 0)).ok()?;
    let has_inode = (&reply[INODE_OFFSET..]).get_u32_ne() != 0;
    let is_shut_down = find_attribute(&reply, INET_DIAG_SHUTDOWN) == Some(&[SHUTDOWN_MASK]);
    (reply[STATE_OFFSET] != TCP_LISTEN).then_some(has_inode && !is_shut_down)
}

/// The unacknowledged bytes of the socket at `peer`, or `None` if that is not in this network namespace.
pub fn count_peer_unsent_bytes(local: SocketAddr, peer: SocketAddr) -> Option<u64> {
    let reply = send_request(&encode_request(libc::IPPROTO_TCP, 0, [peer, local], 0)).ok()?;
    (reply[STATE_OFFSET] != TCP_LISTEN).then(|| (&reply[SEND_QUEUE_OFFSET..]).get_u32_ne().into())
}

/// The receive queue of a UDP socket, which all of its senders share.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DatagramQueue {
    /// Includes the kernel's overhead.
    pub unread_bytes: u32,
    pub drop_count: u32,
}

/// What one sender has added to a [`DatagramQueue`].
#[derive(Clone, Copy, Default)]
pub struct SentDatagrams {
    pub count: u64,
    pub payload_bytes: u64,
}

/// The queue that gets the datagrams from `local` to `peer`. Fails if it is not in this network namespace.
pub fn read_peer_datagram_queue(
    local: SocketAddr,
    peer: SocketAddr,
    interface_index: u32,
) -> io::Result<DatagramQueue> {
    // Unlike that for TCP, the lookup for UDP takes the sender's address first (`udp_dump_one`).
    let extensions = 1 << (INET_DIAG_SKMEMINFO - 1);
    let reply = send_request(&encode_request(
        libc::IPPROTO_UDP,
        extensions,
        [local, peer],
        interface_index,
    ))?;
    let drop_count = find_attribute(&reply, INET_DIAG_SKMEMINFO)
        .and_then(|values| values.get(DROP_COUNT_OFFSET..)?.try_get_u32_ne().ok());
    Ok(DatagramQueue {
        unread_bytes: (&reply[QUEUE_OFFSET..]).get_u32_ne(),
        drop_count: drop_count.ok_or(ErrorKind::NotFound)?,
    })
}

/// Returns the payload of the `nlattr` of type `kind` in `reply`.
fn find_attribute(reply: &[u8], kind: u16) -> Option<&[u8]> {
    let mut attributes = &reply[ATTRIBUTES_OFFSET..];
    loop {
        let mut header = attributes.get(..4)?;
        let length = usize::from(header.get_u16_ne());
        let payload = attributes.get(4..length)?;
        if header.get_u16_ne() == kind {
            return Some(payload);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

/// The index of the interface that has `ip`, if that is in this network namespace. The lookup of a
/// UDP socket does not check this, and finds any that is bound to the wildcard address and the port.
pub fn find_local_interface(ip: IpAddr) -> Option<u32> {
    let ip = ip.to_canonical();
    if ip.is_loopback() || ip.is_unspecified() {
        return Some(LOOPBACK_IFINDEX);
    }
    let entry = nix::ifaddrs::getifaddrs().ok()?.find(|entry| {
        entry.address.is_some_and(|address| match ip {
            IpAddr::V4(ip) => address.as_sockaddr_in().is_some_and(|each| each.ip() == ip),
            IpAddr::V6(ip) => (address.as_sockaddr_in6()).is_some_and(|each| each.ip() == ip),
        })
    })?;
    nix::net::if_::if_nametoindex(entry.interface_name.as_str()).ok()
}

/// Returns a reply of at least [`ATTRIBUTES_OFFSET`] bytes.
fn send_request(request: &[u8]) -> io::Result<Vec<u8>> {
    thread_local! {
        /// Opening and closing it costs more than a request. It is kept only with no reply pending.
        static SOCKET: Cell<Option<Socket>> = const { Cell::new(None) };
    }
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    let create = || Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol);
    let mut socket = SOCKET.take().map_or_else(create, Ok)?;
    // The kernel answers during this call, with one message.
    socket.send(request)?;
    let mut reply = vec![0; MAX_REPLY_LENGTH];
    let length = socket.read(&mut reply)?;
    SOCKET.set(Some(socket));
    reply.truncate(length);
    let is_found = length >= ATTRIBUTES_OFFSET
        && reply[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    is_found.then_some(reply).ok_or(ErrorKind::NotFound.into())
}

fn encode_request(
    protocol: libc::c_int,
    extensions: u8,
    addresses: [SocketAddr; 2],
    interface_index: u32,
) -> Vec<u8> {
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_LENGTH);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(libc::NLM_F_REQUEST as u16);
    // The sequence number and the port ID.
    request.put_u64(0);
    let family = match addresses[0] {
        SocketAddr::V4(_) => libc::AF_INET,
        SocketAddr::V6(_) => libc::AF_INET6,
    };
    request.put_slice(&[family as u8, protocol as u8, extensions, 0]);
    // Every state.
    request.put_u32(u32::MAX);
    request.put_u16(addresses[0].port());
    request.put_u16(addresses[1].port());
    for address in addresses {
        request.put_u128(match address.ip() {
            IpAddr::V4(ip) => u128::from(ip.to_bits()) << 96,
            IpAddr::V6(ip) => ip.to_bits(),
        });
    }
    request.put_u32_ne(interface_index);
    // `INET_DIAG_NOCOOKIE`.
    request.put_u64(u64::MAX);
    request
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_datagram_queue_shows_arrivals_reads_and_drops() {
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let [client, server] = [(); 2].map(|()| std::net::UdpSocket::bind(address).unwrap());
            let [local, peer] = [&client, &server].map(|socket| socket.local_addr().unwrap());
            let index = find_local_interface(peer.ip()).unwrap();
            let read_queue = || read_peer_datagram_queue(local, peer, index).unwrap();
            client.send_to(&[0; 100], peer).unwrap();
            server.peek(&mut [0]).unwrap();
            assert!(read_queue().unread_bytes >= 100);
            server.recv(&mut [0]).unwrap();
            assert_eq!(read_queue(), DatagramQueue::default());
            socket2::SockRef::from(&server)
                .set_recv_buffer_size(0)
                .unwrap();
            for _ in 0..100 {
                client.send_to(&[0; 1000], peer).unwrap();
            }
            assert!(read_queue().drop_count > 0);
        }
    }

    /// This is why a feed with one connection for each message is unverified.
    #[test]
    fn a_request_stays_readable_but_has_no_count_after_a_reset_or_both_fins() {
        for is_reset in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let peer = listener.local_addr().unwrap();
            let mut client = TcpStream::connect(peer).unwrap();
            let (mut server, local) = listener.accept().unwrap();
            client.write_all(b"request").unwrap();
            server.peek(&mut [0]).unwrap();
            if is_reset {
                let linger = Some(std::time::Duration::ZERO);
                socket2::SockRef::from(&client).set_linger(linger).unwrap();
            } else {
                client.shutdown(std::net::Shutdown::Write).unwrap();
                server.shutdown(std::net::Shutdown::Write).unwrap();
            }
            drop(client);
            let has_no_count = || count_peer_unread_bytes(local, peer, 0).unwrap_or(0) == 0;
            trenza_testbed::wait_for("no count", || Ok(has_no_count().then_some(()))).unwrap();
            server.read_exact(&mut [0; 7]).unwrap();
        }
    }

    #[test]
    fn the_count_follows_the_reads_of_the_peer() {
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let listener = TcpListener::bind(address).unwrap();
            let peer = listener.local_addr().unwrap();
            let mut client = TcpStream::connect(peer).unwrap();
            let local = client.local_addr().unwrap();
            client.write_all(&[0; 100]).unwrap();
            let mut server = listener.accept().unwrap().0;
            server.read_exact(&mut [0; 30]).unwrap();
            assert_eq!(count_peer_unread_bytes(local, peer, 0).unwrap(), 70);
            assert!(count_peer_unread_bytes((local.ip(), 1).into(), peer, 0).is_err());
        }
    }
}
