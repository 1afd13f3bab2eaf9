//! Finds out whether a service's reset can be a close with unread input (journal/response-before-a-reset.md).
//!
//! The relay's socket is the same after an abort. Only the service's own socket shows its unread bytes,
//! on this host and before its close. Invariant: a service that was seen without unread bytes, and has
//! been sent none since, has aborted. So has one on another host, for all that the relay can know.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use trenza_linux::peer_socket::{count_peer_unread_bytes, find_local_interface};
use trenza_linux::tcp_info::{count_unacknowledged_bytes, read_peer_address, read_tcp_info};

/// A check takes four system calls, so a connection gets one in this time, after a burst of four.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CREDIT: Duration = Duration::from_secs(3);
/// Listing the host's addresses costs more than a connection, so a result is kept for this time.
const LOCALITY_CACHE_DURATION: Duration = Duration::from_secs(1);

fn is_local_address(ip: IpAddr) -> bool {
    thread_local! {
        static RESULTS: RefCell<HashMap<IpAddr, (bool, Instant)>> = RefCell::default();
    }
    RESULTS.with_borrow_mut(|results| {
        results.retain(|_, (_, time)| time.elapsed() < LOCALITY_CACHE_DURATION);
        let look_up = || (find_local_interface(ip).is_some(), Instant::now());
        results.entry(ip).or_insert_with(look_up).0
    })
}

/// Exists for a service on this host.
pub struct InputCheck {
    /// The relay's and the service's.
    addresses: [SocketAddr; 2],
    /// When the checks so far are paid for.
    paid_time: Instant,
    /// The relay's data segments at the latest check that found all of them read.
    pub read_segment_count: Option<u32>,
}

impl InputCheck {
    pub fn for_service(stream: &TcpStream) -> Option<Box<Self>> {
        let local = stream.local_addr().ok()?;
        // The service may have closed already, as during an upgrade.
        let peer = read_peer_address(stream.as_raw_fd(), local).ok()?;
        (peer.ip() == local.ip() || is_local_address(peer.ip())).then(|| {
            Box::new(Self {
                addresses: [local, peer],
                paid_time: Instant::now(),
                read_segment_count: None,
            })
        })
    }

    /// The service has sent bytes, which a close may follow.
    pub fn handle_output(&mut self, now: Instant, stream: &TcpStream) {
        if self.paid_time <= now + MAX_CREDIT {
            self.paid_time = self.paid_time.max(now) + CHECK_INTERVAL;
            self.read_segment_count = self.count_read_segments(stream).or(self.read_segment_count);
        }
    }

    /// `segment_count` is the socket's `tcpi_data_segs_out`.
    pub fn may_have_unread_input(&self, segment_count: u32) -> bool {
        self.read_segment_count != Some(segment_count)
    }

    /// In this order, a concurrent write can only make the result too low.
    fn count_read_segments(&self, stream: &TcpStream) -> Option<u32> {
        let (descriptor, [local, peer]) = (stream.as_raw_fd(), self.addresses);
        let segment_count = read_tcp_info(descriptor).ok()?.tcpi_data_segs_out;
        (self.may_have_unread_input(segment_count)
            && count_unacknowledged_bytes(descriptor).ok()? == 0
            && count_peer_unread_bytes(local, peer, 0).ok()? == 0)
            .then_some(segment_count)
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockRef;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_service_is_local_after_its_reset() {
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let listener = TcpListener::bind(address).await.unwrap();
            let peer = listener.local_addr().unwrap();
            let stream = TcpStream::connect(peer).await.unwrap();
            let (service, local) = listener.accept().await.unwrap();
            (SockRef::from(&service).set_linger(Some(Duration::ZERO))).unwrap();
            drop(service);
            stream.readable().await.unwrap();
            assert!(stream.peer_addr().is_err());
            assert_eq!(
                InputCheck::for_service(&stream).unwrap().addresses,
                [local, peer]
            );
        }
    }
}
