//! The AF_XDP back end: a worker's UDP socket, with a fast path that bypasses the kernel's network stack.
//!
//! An XDP program redirects the server's datagrams to the worker that holds their receive queue, which
//! forwards those of other workers by connection ID. Whatever the fast path does not cover, in either
//! direction, takes the UDP socket. `journal/af-xdp.md` has the measurements.
//!
//! The socket receives fragments, packets with IP options, extension headers or VLAN tags, frames above 1,792 bytes,
//! and packets for addresses that were added after the start. It sends to unresolved next hops and over other
//! interfaces. Routing rules that match on ports or marks do not apply to the fast path. Each queue locks 10 MiB.

mod exchange;
mod frame;
mod netlink;
mod next_hop;
mod program;
#[allow(unsafe_code)]
mod queue;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Instant;

use nix::ifaddrs::getifaddrs;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use trenza_proto::Steering;

use self::exchange::Exchange;
use self::frame::{ETHERNET_HEADER_LENGTH, FrameHeader, parse_frame};
use self::netlink::{Interface, Netlink};
use self::next_hop::NextHops;
use self::program::{Program, describe_error};
use self::queue::{MAX_FRAME_LENGTH, Queue};
use super::batch::Message;
use super::{DatagramIo, ReceiveBatch, SendBatch, UdpIo};
pub(super) use queue::RECEIVE_FRAME_COUNT;

/// Bounds the time for which other workers' frames can keep a worker from its own connections.
const MAX_BURST_COUNT: usize = 16;

/// A worker's UDP socket and its share of an interface's queues.
pub struct XdpIo {
    socket: UdpIo,
    /// The first one also sends. A worker without any uses only its socket.
    queues: Vec<Queue>,
    exchange: Exchange,
    /// Readable while the socket, a queue or the exchange is.
    epoll: Epoll,
    interface: Interface,
    next_hops: NextHops,
    /// The source that the next receive reads first; the exchange and the socket follow the queues.
    first_source: usize,
    /// The program stays attached until the last worker has ended.
    _program: Arc<Program>,
}

fn watch_input(epoll: &Epoll, source: impl AsFd) -> nix::Result<()> {
    epoll.add(source, EpollEvent::new(EpollFlags::EPOLLIN, 0))
}

impl XdpIo {
    /// Divides the queues of the interface `name` among `sockets`, which share one address.
    pub fn attach_group(
        name: &str,
        sockets: Vec<UdpIo>,
        steering: &Steering,
    ) -> io::Result<Vec<Self>> {
        let interface = Netlink::open()?.find_interface(name)?;
        let listen = sockets[0].local_address();
        let ips = list_addresses(name, listen)?;
        let queues =
            Queue::bind_all(interface.index).map_err(describe_error("open an AF_XDP socket"))?;
        let program = Arc::new(Program::attach(
            interface.index,
            &ips,
            listen.port(),
            &queues,
        )?);
        let create_worker = |(socket, exchange): (UdpIo, Exchange)| {
            let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
            watch_input(&epoll, &socket)?;
            watch_input(&epoll, exchange.get_event())?;
            io::Result::Ok(Self {
                socket,
                queues: Vec::new(),
                exchange,
                epoll,
                interface,
                next_hops: NextHops::new(interface.index)?,
                first_source: 0,
                _program: program.clone(),
            })
        };
        let workers = sockets.into_iter().zip(Exchange::create_group(steering)?);
        let mut workers: Vec<Self> = workers.map(create_worker).collect::<Result<_, _>>()?;
        for (queue, index) in queues.into_iter().zip((0..workers.len()).cycle()) {
            let worker = &mut workers[index];
            watch_input(&worker.epoll, &queue)?;
            worker.queues.push(queue);
        }
        Ok(workers)
    }

    /// Reads until the queue is empty or `batch` is full. Returns true if it stopped earlier.
    fn read_queue(&mut self, index: usize, batch: &mut ReceiveBatch) -> bool {
        (0..MAX_BURST_COUNT).all(|_| {
            self.queues[index].receive_frames(batch.count_free_slots(), |frame| {
                if let Some((addresses, datagram)) = parse_frame(frame, self.interface.index) {
                    self.exchange.route_datagram(addresses, datagram, batch);
                }
            })
        })
    }

    /// Puts the datagrams of `message` on the first queue. Returns false if the socket must send them.
    fn queue_message(&mut self, message: &Message, payload: &[u8]) -> bool {
        let (Some(queue), Some(local_ip)) = (self.queues.first_mut(), message.addresses.local_ip)
        else {
            return false;
        };
        let remote = message.addresses.remote;
        let source = SocketAddr::new(local_ip, self.socket.local_address().port());
        let Some(header) = (self.next_hops.find_mac(local_ip, remote.ip()))
            .and_then(|next_hop| FrameHeader::new([self.interface.mac, next_hop], source, remote))
        else {
            return false;
        };
        let max_length = MAX_FRAME_LENGTH.min(ETHERNET_HEADER_LENGTH + self.interface.mtu);
        if header.length() + message.segment_size.min(message.length) > max_length {
            return false;
        }
        for datagram in payload.chunks(message.segment_size) {
            queue.push_frame(header.length() + datagram.len(), |frame| {
                header.write_frame(datagram, frame)
            });
        }
        true
    }
}

/// The interface's addresses on which a socket bound to `listen` receives.
fn list_addresses(name: &str, listen: SocketAddr) -> io::Result<Vec<IpAddr>> {
    let entries = getifaddrs()?.filter(|entry| entry.interface_name == name);
    let ips = entries.filter_map(|entry| {
        let address = entry.address?;
        let ipv4 = address.as_sockaddr_in().map(|address| address.ip().into());
        ipv4.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
    });
    let is_served = |ip: &IpAddr| match listen.ip().to_canonical() {
        wildcard if wildcard.is_unspecified() => wildcard.is_ipv6() || ip.is_ipv4(),
        bound => bound == *ip,
    };
    let ips: Vec<IpAddr> = ips.filter(is_served).collect();
    if ips.is_empty() {
        return Err(io::Error::other(format!(
            "it has no address that {listen} serves"
        )));
    }
    Ok(ips)
}

impl DatagramIo for XdpIo {
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        batch.prepare_receive();
        let (queue_count, mut has_more) = (self.queues.len(), false);
        self.first_source = (self.first_source + 1) % (queue_count + 2);
        for source in (self.first_source..).take(queue_count + 2) {
            match source % (queue_count + 2) {
                _ if batch.is_full() => break,
                index if index < queue_count => has_more |= self.read_queue(index, batch),
                index if index == queue_count => self.exchange.receive_datagrams(batch),
                _ => match self.socket.append_messages(batch) {
                    Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                        tracing::debug!(%error, "cannot receive datagrams");
                    }
                    _ => {}
                },
            }
        }
        self.exchange.wake_workers(has_more);
        match batch.message_count() {
            0 => Err(io::ErrorKind::WouldBlock.into()),
            count => Ok(count),
        }
    }

    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        if !batch.is_empty() {
            self.next_hops.expire_entries(Instant::now());
        }
        let SendBatch { buffer, messages } = batch;
        messages.retain(|message| {
            !self.queue_message(message, &buffer[message.offset..][..message.length])
        });
        // The socket goes first: it has the first message to a next hop whose entry had expired.
        let result = self.socket.send(batch);
        if let Some(queue) = self.queues.first_mut() {
            queue.send_frames();
        }
        result
    }
}

impl AsRawFd for XdpIo {
    fn as_raw_fd(&self) -> RawFd {
        self.epoll.0.as_raw_fd()
    }
}
