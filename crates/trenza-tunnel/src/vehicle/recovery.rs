//! Makes a TCP sender retransmit at once after a process has ended with its segments, or none has run to take them.
//!
//! That sender has backed off, and the tunnel has no copy. A probe like a keep-alive draws an ACK from each end, and
//! the two show whose bytes are missing. That end gets ICMP errors, each of which undoes one backoff (RFC 6069).
//! Linux takes only an error that quotes its oldest unacknowledged byte, and none once an ACK has covered a part of
//! its retransmission. So errors for each possible start precede the ACK (journal/tunnel-backoff-after-an-exit.md).
//!
//! Invariant: the tunnel acknowledges only what the real receiver has, and no error matches a sender without
//! unacknowledged bytes.

use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::Instant;

use super::connections::{Connection, Connections};
use super::probes::PROBE_DISTANCES;
use crate::flow::{Direction, FlowKey};
use crate::options::{MAX_RESTORED_COUNT, MTU};
use crate::packet::acknowledgment::{Acknowledgment, MAX_EARLIER_COUNT, is_after};
use crate::packet::icmp::build_retransmission_error;
use crate::packet::{OwnedPacket, Packet};
use crate::wire::FormerConnection;

/// Linux answers one segment outside its window in 500 ms (`tcp_invalid_ratelimit`).
const PROBE_INTERVAL: Duration = Duration::from_millis(520);
/// The probes for each end. Those for the backend start again when another hub appears.
const MAX_PROBE_COUNT: u32 = 24;
/// Linux's least retransmission timeout.
const MIN_SENDER_TIMEOUT: Duration = Duration::from_millis(200);
/// Linux gives a connection up after 15 backoffs (`tcp_retries2`), which take about [`CHECK_TIMEOUT`].
const MAX_BACKOFF_COUNT: usize = 15;
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_mins(15);
/// A sender without RFC 6069 may take these for the sign of a loss (RFC 5681 section 3.2). Linux clears the soft error.
const DUPLICATE_ACK_COUNT: usize = 3;
/// A fault loses the ACKs of a round trip and this, which covers a link's queue.
const ACK_LOSS_MARGIN: Duration = Duration::from_millis(100);
/// A segment waits this long for its hub's [`FormerConnection`], which it can overtake on another stream.
const MAX_SEGMENT_DELAY: Duration = Duration::from_millis(40);
const MAX_CHECK_COUNT: usize = 2 * MAX_RESTORED_COUNT;

/// Packets for one end of a connection. The errors go first.
#[derive(Default)]
pub(super) struct Request {
    pub errors: Vec<OwnedPacket>,
    pub segments: Vec<OwnedPacket>,
}

/// A connection that waits for the backend's next segment.
struct Check {
    /// The backend's latest known state, which may be old.
    backend: Acknowledgment,
    /// The backend's acknowledgment numbers that the device may last have had, if an earlier process may have lost
    /// its segments.
    restored_numbers: Vec<u32>,
    /// Whether a hub may still add to those, and since when a segment has waited for that.
    awaits_hub: bool,
    delay_time: Option<Instant>,
    /// Whether the backend has been probed.
    has_probed: bool,
    /// Whether a probe of the device has drawn a RST.
    is_refused: bool,
    start_time: Instant,
    /// For each [`Direction`], the probes so far and the time of the next.
    probes: [(u32, Instant); 2],
}

#[derive(Default)]
pub(super) struct Recovery {
    /// Oldest first.
    checks: LinkedHashMap<FlowKey, Check>,
}

impl Recovery {
    /// Checks a connection of an earlier process, which that or a hub has kept.
    pub fn restore_connection(
        &mut self,
        now: Instant,
        former: FormerConnection,
        is_from_hub: bool,
    ) {
        let (backend, check) = (
            former.backend,
            self.find_or_add_check(now, former.flow, former.backend),
        );
        // A hub through which the backend no longer routes has an older state.
        if is_after(backend.sequence, check.backend.sequence)
            || is_after(backend.number, check.backend.number)
        {
            check.backend = backend;
            check.probes[Direction::Downlink as usize] = (0, now);
        }
        check.awaits_hub = !is_from_hub;
        let numbers = &mut check.restored_numbers;
        for number in former.earlier_numbers.into_iter().chain([backend.number]) {
            if !numbers.contains(&number) && numbers.len() < 4 * MAX_EARLIER_COUNT {
                numbers.push(number);
            }
        }
    }

    /// Checks a connection whose segments from the backend a hub may have lost.
    pub fn check_connection(&mut self, now: Instant, flow: FlowKey, connection: &Connection) {
        if let Some(backend) = connection.get_acknowledgment(Direction::Downlink) {
            self.find_or_add_check(now, flow, backend).start_time = now;
        }
        if let Some(check) = self.checks.get_mut(&flow) {
            check.probes[Direction::Uplink as usize] = (0, now);
        }
    }

    /// The backend may now have a route to the vehicle.
    pub fn restart_probes(&mut self, now: Instant) {
        for check in self.checks.values_mut() {
            check.probes[Direction::Uplink as usize] = (0, now);
        }
    }

    /// Records a RST from the device's side. Returns whether it may answer a recent probe, of which none follows then.
    pub fn record_refusal(&mut self, now: Instant, flow: &FlowKey) -> bool {
        self.checks.get_mut(flow).is_some_and(|check| {
            let (count, next_time) = check.probes[Direction::Downlink as usize];
            check.is_refused |= count > 0 && now < next_time + PROBE_INTERVAL;
            count > 0 && now < next_time + PROBE_INTERVAL
        })
    }

    pub fn remove_check(&mut self, flow: &FlowKey) {
        self.checks.remove(flow);
    }

    pub fn list_connections(&self) -> impl Iterator<Item = (FlowKey, Acknowledgment)> {
        (self.checks.iter().filter(|(_, check)| !check.is_refused))
            .map(|(flow, check)| (*flow, check.backend))
    }

    /// Offers a builder of each due probe to `send`, which returns whether it has sent it.
    pub fn send_probes(
        &mut self,
        now: Instant,
        rtt: Duration,
        connections: &Connections,
        mut send: impl FnMut(&FlowKey, Direction, &dyn Fn() -> Request) -> bool,
    ) {
        self.checks.retain_with_order(|flow, check| {
            let connection = connections.find_connection(flow);
            if now >= check.start_time + CHECK_TIMEOUT
                || connection.is_some_and(|each| !each.is_open())
            {
                return false;
            }
            let answered =
                connection.filter(|each| each.get_acknowledgment(Direction::Uplink).is_some());
            let direction = answered.map_or(Direction::Downlink, |_| Direction::Uplink);
            let ((count, time), backend) = (check.probes[direction as usize], check.backend);
            let build_request = || match answered {
                Some(connection) => build_backend_probe(
                    flow,
                    connection,
                    backend,
                    (count == 0).then_some((now, rtt)),
                ),
                None => build_device_probe(flow, backend),
            };
            let may_send = answered.is_some() || !check.is_refused;
            if may_send
                && now >= time
                && count < MAX_PROBE_COUNT
                && send(flow, direction, &build_request)
            {
                check.probes[direction as usize] = (count + 1, now + PROBE_INTERVAL);
                check.has_probed |= direction == Direction::Uplink;
            }
            true
        });
    }

    /// Whether `packet` from the backend has to wait until [`end_delays`](Self::end_delays) returns its flow.
    pub fn delays_segment(&mut self, now: Instant, packet: &Packet) -> bool {
        let Some(check) = self.find_check(packet).filter(|check| check.awaits_hub) else {
            return false;
        };
        check.delay_time.get_or_insert(now);
        true
    }

    pub fn end_delays(&mut self, now: Instant) -> Vec<FlowKey> {
        Vec::from_iter(self.checks.iter_mut().filter_map(|(flow, check)| {
            (check.delay_time).take_if(|time| now >= *time + MAX_SEGMENT_DELAY)?;
            check.awaits_hub = false;
            Some(*flow)
        }))
    }

    /// Ends the check that `packet` from the backend answers, if the device has answered too, and returns what to
    /// send in each [`Direction`]. Call it before `connections` record `packet`.
    pub fn answer_check(&mut self, packet: &Packet, connections: &Connections) -> [Request; 2] {
        let mut build_requests = || {
            self.find_check(packet)?;
            let flow = packet.get_flow(Direction::Downlink);
            let connection = connections.find_connection(&flow)?;
            let device = connection.get_acknowledgment(Direction::Uplink)?;
            let device_end = connection.get_next_sequence(Direction::Uplink)?;
            let backend = Acknowledgment::from_packet(packet)?;
            let check = self.checks.remove(&flow)?;
            let (mut numbers, has_probed) = (check.restored_numbers, check.has_probed);
            // Data that continues what the vehicle has had is no sign of a loss, since the device may delay its ACK.
            let (start, count) = packet.get_sequence();
            let is_next =
                count > 0 && connection.get_next_sequence(Direction::Downlink) == Some(start);
            let uplink = match is_after(start, device.number) && !is_next {
                true => build_request(
                    &flow,
                    Direction::Uplink,
                    (device, device_end),
                    &[device.number],
                ),
                // A probe may have replaced the copy of the device's last ACK.
                false => Request {
                    errors: Vec::new(),
                    segments: Vec::from_iter(
                        device
                            .build_packet(&flow, Direction::Uplink, device_end)
                            .filter(|_| count == 0 && has_probed),
                    ),
                },
            };
            let downlink =
                (!numbers.is_empty() && is_after(device_end, backend.number)).then(|| {
                    numbers.retain(|each| {
                        (1..MTU.into()).contains(&backend.number.wrapping_sub(*each))
                    });
                    numbers.push(backend.number);
                    build_request(
                        &flow,
                        Direction::Downlink,
                        (backend, backend.sequence),
                        &numbers,
                    )
                });
            Some([uplink, downlink.unwrap_or_default()])
        };
        build_requests().unwrap_or_default()
    }

    fn find_check(&mut self, packet: &Packet) -> Option<&mut Check> {
        match self.checks.is_empty() {
            true => None,
            false => self.checks.get_mut(&packet.get_flow(Direction::Downlink)),
        }
    }

    fn find_or_add_check(
        &mut self,
        now: Instant,
        flow: FlowKey,
        backend: Acknowledgment,
    ) -> &mut Check {
        if self.checks.len() == MAX_CHECK_COUNT && !self.checks.contains_key(&flow) {
            self.checks.pop_front();
        }
        self.checks.entry(flow).or_insert_with(|| Check {
            backend,
            restored_numbers: Vec::new(),
            awaits_hub: false,
            delay_time: None,
            has_probed: false,
            is_refused: false,
            start_time: now,
            probes: [(0, now); 2],
        })
    }
}

/// Asks the receiver in `direction` to retransmit from whichever of `numbers` is its oldest unacknowledged byte.
/// `acknowledgment` is the other end's state, with its next sequence number.
fn build_request(
    flow: &FlowKey,
    direction: Direction,
    (acknowledgment, sequence): (Acknowledgment, u32),
    numbers: &[u32],
) -> Request {
    let duplicate = acknowledgment.build_packet(flow, direction, sequence);
    Request {
        errors: build_errors(flow, direction, numbers.iter().copied(), MAX_BACKOFF_COUNT),
        segments: Vec::from_iter(std::iter::repeat_n(duplicate, DUPLICATE_ACK_COUNT).flatten()),
    }
}

/// Only a sequence number outside the receiver's window draws an ACK (RFC 9293 section 3.10.7.4). Linux ignores an
/// empty segment whose timestamp is old, and other systems may ignore one that has none.
fn build_device_probe(flow: &FlowKey, backend: Acknowledgment) -> Request {
    let probes = [backend, backend.without_timestamps()]
        .into_iter()
        .flat_map(|state| {
            let sequences = PROBE_DISTANCES.map(|distance| backend.sequence.wrapping_sub(distance));
            sequences.map(|sequence| state.build_packet(flow, Direction::Downlink, sequence))
        });
    Request {
        errors: Vec::new(),
        segments: probes.flatten().collect(),
    }
}

/// `first` is the time and the RTT, for the first probe through a hub.
fn build_backend_probe(
    flow: &FlowKey,
    connection: &Connection,
    backend: Acknowledgment,
    first: Option<(Instant, Duration)>,
) -> Request {
    let probe = (connection.get_acknowledgment(Direction::Uplink)).and_then(|device| {
        device.build_packet(flow, Direction::Uplink, backend.number.wrapping_sub(1))
    });
    let errors = first.map(|(now, rtt)| build_earlier_errors(now, rtt, flow, connection));
    Request {
        errors: errors.unwrap_or_default(),
        segments: Vec::from_iter(probe),
    }
}

/// The errors for a backend that has missed the device's last ACKs, which cannot wait for a probe's answer.
fn build_earlier_errors(
    now: Instant,
    rtt: Duration,
    flow: &FlowKey,
    connection: &Connection,
) -> Vec<OwnedPacket> {
    let earlier = &connection.earlier_numbers;
    let silence = now - earlier.get_latest_time().unwrap_or(now);
    let timeout_count = silence.as_millis() / MIN_SENDER_TIMEOUT.as_millis();
    let backoff_count = MAX_BACKOFF_COUNT.min((timeout_count + 1).ilog2() as usize);
    let numbers = earlier.list_numbers(rtt + ACK_LOSS_MARGIN);
    build_errors(flow, Direction::Uplink, numbers, backoff_count)
}

fn build_errors(
    flow: &FlowKey,
    direction: Direction,
    numbers: impl Iterator<Item = u32>,
    backoff_count: usize,
) -> Vec<OwnedPacket> {
    let errors =
        numbers.filter_map(|number| build_retransmission_error(flow, direction.reverse(), number));
    Vec::from_iter(errors.flat_map(|error| std::iter::repeat_n(error, backoff_count)))
}
