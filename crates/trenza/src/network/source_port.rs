//! Finds a source port that works if a carrier drops a link's 5-tuple, or a NAT in front of a gateway
//! keeps it mapped to a former address.
//!
//! A new socket costs the link its validated paths, and would delay the recovery from an ordinary
//! outage. The port therefore changes only after a gateway has answered a probe from the new one.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use trenza_proto::wire::{Header, parse_packet, write_reserved_version};

use crate::io::LinkSocketHandle;

/// How often [`PortSearch::advance`] is called.
pub(super) const PORT_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// RFC 9000 section 5.2.2: a server does not answer a shorter datagram.
const PROBE_LENGTH: usize = 1200;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// On a silent link, the delay between two probes is this fraction of the failure's duration, up to `MAX_DELAY_FACTOR`
/// times the delay before the first.
const DELAY_DIVISOR: u32 = 4;
const MAX_DELAY_FACTOR: u32 = 10;

/// A working link keeps its port unless this many probes from it get no answer. A loss of 3% in each
/// direction then changes one port in 5,000 at a gateway's return.
const CONTROL_PROBE_COUNT: usize = 3;

/// The gateway addresses that do not answer on a link.
pub(super) enum Silence {
    /// No gateway answers, and the link's own probes test its port.
    Link(Vec<SocketAddr>),
    /// Another gateway answers. These may be dialled only rarely, or be too busy for a handshake.
    Gateways(Vec<SocketAddr>),
}

impl Silence {
    pub fn is_link_silent(&self) -> bool {
        matches!(self, Self::Link(addresses) if !addresses.is_empty())
    }
}

struct Probe {
    gateway: SocketAddr,
    socket: UdpSocket,
    nonce: [u8; 8],
    sent_time: Instant,
    is_answered: bool,
    /// The probes from the link's own port since the answer.
    control_count: usize,
}

#[derive(Default)]
pub(super) struct PortSearch {
    failure_time: Option<Instant>,
    probe: Option<Probe>,
    probe_count: usize,
}

impl PortSearch {
    /// Returns the port that the link should change to. `connect` opens a socket with a new port.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        silence: &Silence,
        first_delay: Duration,
        own_socket: &LinkSocketHandle,
        connect: impl FnOnce(SocketAddr) -> io::Result<UdpSocket>,
    ) -> io::Result<Option<u16>> {
        let (Silence::Link(silent) | Silence::Gateways(silent)) = silence;
        if silent.is_empty() {
            *self = Self::default();
            return Ok(None);
        }
        let duration = now - *self.failure_time.get_or_insert(now);
        // The link has had one more interval to recover with its own port.
        if let Some(mut probe) = self.probe.take_if(|probe| probe.is_answered)
            && silent.contains(&probe.gateway)
        {
            if !silence.is_link_silent() && probe.control_count < CONTROL_PROBE_COUNT {
                own_socket.send_datagram(probe.gateway, &build_datagram(probe.nonce));
                probe.control_count += 1;
                self.probe = Some(probe);
                return Ok(None);
            }
            *self = Self::default();
            return Ok(Some(probe.socket.local_addr()?.port()));
        }
        let divisor = if silence.is_link_silent() {
            DELAY_DIVISOR
        } else {
            1
        };
        let delay = (duration / divisor).clamp(PROBE_TIMEOUT, MAX_DELAY_FACTOR * first_delay);
        let is_due = match &mut self.probe {
            Some(probe) => {
                probe.is_answered = probe.receive_answer();
                !probe.is_answered && now - probe.sent_time >= delay
            }
            None => duration >= first_delay,
        };
        if is_due {
            self.probe_count += 1;
            let gateway = silent[self.probe_count % silent.len()];
            self.probe = Some(Probe::send(now, gateway, connect(gateway)?)?);
        }
        Ok(None)
    }
}

/// A datagram of a reserved version is answered with Version Negotiation (RFC 9000 section 6.1).
fn build_datagram(nonce: [u8; 8]) -> [u8; PROBE_LENGTH] {
    let mut datagram = [0; PROBE_LENGTH];
    write_reserved_version(&mut datagram, &nonce);
    datagram
}

impl Probe {
    fn send(now: Instant, gateway: SocketAddr, socket: UdpSocket) -> io::Result<Self> {
        let nonce = rand::random();
        socket.set_nonblocking(true)?;
        socket.send(&build_datagram(nonce))?;
        Ok(Self {
            gateway,
            socket,
            nonce,
            sent_time: now,
            is_answered: false,
            control_count: 0,
        })
    }

    fn receive_answer(&self) -> bool {
        let mut datagram = [0; PROBE_LENGTH];
        let length = self.socket.recv(&mut datagram).unwrap_or(0);
        parse_packet(&datagram[..length], 0).is_some_and(|packet| {
            matches!(packet.header, Header::VersionNegotiation { destination, .. } if *destination == self.nonce)
        })
    }
}
