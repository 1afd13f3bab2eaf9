//! Asks the kernel about the other end of a TCP connection within this host (sock_diag(7)).

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};

use bytes::BufMut;
use socket2::{Socket, Type};

/// From linux/sock_diag.h.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_LENGTH: u32 = 16 + 56;
/// Offsets of `nlmsg_type`, and of `idiag_state` and `idiag_rqueue` in the `inet_diag_msg` after it.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 16 + 1;
const QUEUE_OFFSET: usize = 16 + 56;
/// The state of the socket that the kernel finds if only the port matches.
const TCP_LISTEN: u8 = 10;

/// The bytes from `local` that the socket at `peer` has received and its program has not read.
/// Fails if that socket is not in this network namespace.
pub fn count_peer_unread_bytes(local: SocketAddr, peer: SocketAddr) -> io::Result<u64> {
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?;
    // The kernel answers during this call.
    socket.send(&encode_request(local, peer))?;
    let mut reply = [0; QUEUE_OFFSET + size_of::<u32>()];
    socket.read(&mut reply).and_then(|length| {
        let is_found = length == reply.len()
            && reply[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
            && reply[STATE_OFFSET] != TCP_LISTEN;
        let queue = reply.last_chunk().filter(|_| is_found);
        Ok(u32::from_ne_bytes(*queue.ok_or(ErrorKind::NotFound)?).into())
    })
}

fn encode_request(local: SocketAddr, peer: SocketAddr) -> Vec<u8> {
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_LENGTH);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(libc::NLM_F_REQUEST as u16);
    // The sequence number and the port ID.
    request.put_u64(0);
    let family = match peer {
        SocketAddr::V4(_) => libc::AF_INET,
        SocketAddr::V6(_) => libc::AF_INET6,
    };
    // No extensions, and every state.
    request.put_slice(&[family as u8, libc::IPPROTO_TCP as u8, 0, 0]);
    request.put_u32(u32::MAX);
    request.put_u16(peer.port());
    request.put_u16(local.port());
    for address in [peer, local] {
        request.put_u128(match address.ip() {
            IpAddr::V4(ip) => u128::from(ip.to_bits()) << 96,
            IpAddr::V6(ip) => ip.to_bits(),
        });
    }
    // Any interface, and `INET_DIAG_NOCOOKIE`.
    request.put_u32(0);
    request.put_u64(u64::MAX);
    request
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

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
            assert_eq!(count_peer_unread_bytes(local, peer).unwrap(), 70);
            assert!(count_peer_unread_bytes((local.ip(), 1).into(), peer).is_err());
        }
    }
}
