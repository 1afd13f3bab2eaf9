//! Finds a source port that works if a carrier drops a link's 5-tuple, or a NAT in front of a gateway
//! keeps it mapped to a former address.
//!
//! A new socket costs the link its validated paths, and would delay the recovery from an ordinary
//! outage. The port therefore changes only after a gateway has answered a probe from the new one.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use trenza_proto::wire::{
    Header, build_echo_reply, build_echo_request, parse_packet, write_reserved_version,
};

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
/// A gateway that stays silent beside an answering one is usually down, so it gets echo requests instead.
/// One in this many probes keeps `PROBE_LENGTH`, since other QUIC stacks ignore those requests.
const PADDED_PROBE_PERIOD: usize = 32;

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
    datagram: Vec<u8>,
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
                own_socket.send_datagram(probe.gateway, &probe.datagram);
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
        let max_delay = MAX_DELAY_FACTOR * first_delay;
        let delay = (duration / divisor).clamp(PROBE_TIMEOUT, max_delay);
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
            let is_padded = silence.is_link_silent()
                || delay < max_delay
                || (self.probe_count / silent.len() + 1).is_multiple_of(PADDED_PROBE_PERIOD);
            self.probe = Some(Probe::send(now, gateway, connect(gateway)?, is_padded)?);
        }
        Ok(None)
    }
}

/// A datagram of a reserved version is answered with Version Negotiation (RFC 9000 section 6.1).
fn build_datagram(nonce: [u8; 8]) -> Vec<u8> {
    let mut datagram = vec![0; PROBE_LENGTH];
    write_reserved_version(&mut datagram, &nonce);
    datagram
}

impl Probe {
    fn send(
        now: Instant,
        gateway: SocketAddr,
        socket: UdpSocket,
        is_padded: bool,
    ) -> io::Result<Self> {
        let nonce = rand::random();
        let datagram = match is_padded {
            true => build_datagram(nonce),
            false => build_echo_request(&nonce),
        };
        socket.set_nonblocking(true)?;
        socket.send(&datagram)?;
        Ok(Self {
            gateway,
            socket,
            nonce,
            datagram,
            sent_time: now,
            is_answered: false,
            control_count: 0,
        })
    }

    fn receive_answer(&self) -> bool {
        let mut datagram = [0; PROBE_LENGTH];
        let length = self.socket.recv(&mut datagram).unwrap_or(0);
        if datagram[..length] == build_echo_reply(&self.nonce) {
            return true;
        }
        parse_packet(&datagram[..length], 0).is_some_and(|packet| {
            matches!(packet.header, Header::VersionNegotiation { destination, .. } if *destination == self.nonce)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a search for one silent gateway in virtual time. `answer` gets each probe and its time in seconds.
    /// Returns the time of the change of port, if that is within an hour.
    fn run_search(mut answer: impl FnMut(u64, &[u8]) -> Option<Vec<u8>>) -> Option<u64> {
        let gateway = UdpSocket::bind("127.0.0.1:0").unwrap();
        let silence = Silence::Gateways(vec![gateway.local_addr().unwrap()]);
        let (mut search, start_time) = (PortSearch::default(), Instant::now());
        (0..3600).find(|&time_s| {
            let mut probe_socket = None;
            let connect = |address| {
                let socket = UdpSocket::bind("127.0.0.1:0")?;
                socket.connect(address)?;
                probe_socket = Some(socket.try_clone()?);
                Ok(socket)
            };
            let now = start_time + Duration::from_secs(time_s);
            let (first_delay, own_socket) = (Duration::from_secs(4), LinkSocketHandle::default());
            let port = search.advance(now, &silence, first_delay, &own_socket, connect);
            if let Some(socket) = probe_socket {
                let mut datagram = [0; PROBE_LENGTH];
                let (length, source) = gateway.recv_from(&mut datagram).unwrap();
                if let Some(reply) = answer(time_s, &datagram[..length]) {
                    gateway.send_to(&reply, source).unwrap();
                    while socket.peek(&mut datagram).is_err() {}
                }
            }
            port.unwrap().is_some()
        })
    }

    #[test]
    fn probes_of_a_gateway_that_stays_down_take_under_10_mb_a_month() {
        let (mut byte_count, mut padded_count) = (0, 0);
        let change_time = run_search(|time_s, probe| {
            if time_s >= 120 {
                byte_count += probe.len() + 28;
                padded_count += usize::from(probe.len() == PROBE_LENGTH);
            }
            None
        });
        assert_eq!((change_time, padded_count), (None, 2));
        assert!(byte_count * 24 * 30 < 10_000_000, "{byte_count} bytes");
    }

    #[test]
    fn a_stale_mapping_is_found_within_45_s_after_a_long_absence() {
        let change_time = run_search(|time_s, probe| {
            (time_s >= 600 && probe.len() < PROBE_LENGTH).then(|| probe[..probe.len() - 1].to_vec())
        });
        assert!(matches!(change_time, Some(600..=645)), "{change_time:?}");
    }
}
