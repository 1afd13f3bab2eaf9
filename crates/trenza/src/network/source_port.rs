//! BaselineChange a source port that works, for a link that stays failed because a carrier drops its 5-tuple.
//!
//! A new socket costs the link its validated paths, and would delay the recovery from an ordinary
//! outage. The port therefore changes only after a gateway has answered a probe from the new one.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use trenza_proto::wire::{Header, parse_packet, write_reserved_version};

/// How often [`PortSearch::advance`] is called.
pub(super) const PORT_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// RFC 9000 section 5.2.2: a server does not answer a shorter datagram.
const PROBE_LENGTH: usize = 1200;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay between two probes is this fraction of the failure's duration, up to `MAX_DELAY_FACTOR`
/// times the delay before the first.
const DELAY_DIVISOR: u32 = 4;
const MAX_DELAY_FACTOR: u32 = 10;

struct Probe {
    socket: UdpSocket,
    nonce: [u8; 8],
    sent_time: Instant,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct PortSearch {
    failure_time: Option<Instant>,
    probe: Option<Probe>,
    probe_count: usize,
}

impl PortSearch {
    /// Returns the port that the link should change to. `silent` has the gateway addresses that do not
    /// answer on the link, and is empty while it works. `connect` opens a socket with a new port.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        silent: &[SocketAddr],
        first_delay: Duration,
        connect: impl FnOnce(SocketAddr) -> io::Result<UdpSocket>,
    ) -> io::Result<Option<u16>> {
        if silent.is_empty() {
            *self = Self::default();
            return Ok(None);
        }
        let duration = now - *self.failure_time.get_or_insert(now);
        // The link has had one more interval to recover with its own port.
        if let Some(probe) = self.probe.take_if(|probe| probe.is_answered)
            && silent.contains(&probe.socket.peer_addr()?)
        {
            *self = Self::default();
            return Ok(Some(probe.socket.local_addr()?.port()));
        }
        let delay = (duration / DELAY_DIVISOR).clamp(PROBE_TIMEOUT, MAX_DELAY_FACTOR * first_delay);
        let is_due = match &mut self.probe {
            Some(probe) => {
                probe.is_answered = probe.receive_answer();
                !probe.is_answered && now - probe.sent_time >= delay
            }
            None => duration >= first_delay,
        };
        if is_due {
            self.probe_count += 1;
            let socket = connect(silent[self.probe_count % silent.len()])?;
            self.probe = Some(Probe::send(now, socket)?);
        }
        Ok(None)
    }
}

impl Probe {
    /// A datagram of a reserved version is answered with Version Negotiation (RFC 9000 section 6.1).
    fn send(now: Instant, socket: UdpSocket) -> io::Result<Self> {
        let (nonce, mut datagram): ([u8; 8], _) = (rand::random(), [0; PROBE_LENGTH]);
        write_reserved_version(&mut datagram, &nonce);
        socket.set_nonblocking(true)?;
        socket.send(&datagram)?;
        Ok(Self {
            socket,
            nonce,
            sent_time: now,
            is_answered: false,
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
