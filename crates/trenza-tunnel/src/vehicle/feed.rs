//! What the packets of the `Realtime` flows show about their services. It sends nothing.
//!
//! Invariant: a fault needs recent evidence: a refusal, a closed window, or a segment that the hub has and the backend
//! does not acknowledge. The absence of a fault does not show that a service reads.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::Instant;

use crate::flow::{Direction, FlowKey, FlowKind};
use crate::packet::{Packet, Tcp, Transport};

/// A program that has more to send does so within this time, after a refusal too.
const INPUT_TIMEOUT: Duration = Duration::from_secs(15);
/// With three RTTs, it covers a delayed acknowledgment and the repair of one loss.
const ANSWER_MARGIN: Duration = Duration::from_secs(1);
/// A host limits its ICMP errors, and a router sends one only after 3 s of address resolution.
const ICMP_ERROR_PERIOD: Duration = Duration::from_secs(4);
/// Segments within this time share an entry.
const SEGMENT_RESOLUTION: Duration = Duration::from_millis(100);
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_FLOW_COUNT: usize = 256;

/// Why a service behind the hub does not get a `Realtime` flow.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ServiceFault {
    /// A RST or an ICMP error has answered the flow's start or its data.
    Refused,
    /// The backend does not acknowledge what the hub has confirmed.
    Silent,
    /// The backend's receive window is closed.
    Blocked,
}

/// The destination's address and the lower port, which a reconnection keeps.
type Service = (IpAddr, u16);

fn get_service(flow: &FlowKey) -> Service {
    (flow.remote.0, flow.local.1.min(flow.remote.1))
}

struct FlowState {
    send_time: Instant,
    /// The end of each unacknowledged segment, and when it was first sent. Oldest first.
    unacknowledged: VecDeque<(u32, Instant)>,
    acknowledged_sequence: Option<u32>,
    zero_window_time: Option<Instant>,
    /// When the vehicle last sent payload, unless the backend has since answered with some, or either has closed.
    input_time: Option<Instant>,
    /// The backend has opened or closed it, and so may reset it.
    is_reset_expected: bool,
    /// A later connection has reached the service while this one waited. A closed socket retransmits for minutes.
    is_replaced: bool,
}

impl FlowState {
    fn get_wait_time(&self) -> Option<Instant> {
        let oldest_time = self.unacknowledged.front().map(|(_, time)| *time);
        oldest_time.into_iter().chain(self.zero_window_time).min()
    }

    /// TCP's timeouts double, so a sender that still waits is silent for at most as long as it has waited.
    fn is_abandoned(&self, now: Instant) -> bool {
        let waited =
            (self.get_wait_time()).map_or(Duration::ZERO, |time| self.send_time.max(time) - time);
        now > self.send_time + INPUT_TIMEOUT + waited
    }

    fn record_segment(&mut self, now: Instant, packet: &Packet, tcp: Tcp) {
        self.is_reset_expected |= tcp.is_syn && !tcp.is_opening;
        let (start, count) = packet.get_sequence();
        let end = start.wrapping_add(count);
        let known_end =
            (self.unacknowledged.back().map(|(end, _)| *end)).or(self.acknowledged_sequence);
        if count == 0
            || tcp.is_syn && !tcp.is_opening
            || known_end.is_some_and(|known| end.wrapping_sub(known).cast_signed() <= 0)
        {
            return;
        }
        self.input_time = Some(now).filter(|_| !tcp.is_syn && !tcp.is_fin);
        let is_full = self.unacknowledged.len() == MAX_SEGMENT_COUNT;
        match self.unacknowledged.back_mut() {
            Some(last) if is_full || now - last.1 < SEGMENT_RESOLUTION => last.0 = end,
            _ => self.unacknowledged.push_back((end, now)),
        }
    }

    fn record_answer(&mut self, now: Instant, packet: &Packet, tcp: Tcp) {
        if let Some(number) = tcp.acknowledgment {
            let is_covered =
                |(end, _): &mut (u32, Instant)| number.wrapping_sub(*end).cast_signed() >= 0;
            while self.unacknowledged.pop_front_if(is_covered).is_some() {}
            self.acknowledged_sequence = Some(number);
        }
        self.zero_window_time = tcp
            .has_zero_window
            .then(|| self.zero_window_time.unwrap_or(now));
        self.is_reset_expected |= tcp.is_fin;
        self.is_replaced &= self.get_wait_time().is_some();
        self.input_time
            .take_if(|_| tcp.is_fin || packet.headers.payload_length > 0);
    }
}

struct Refusal {
    remote: SocketAddr,
    start_time: Instant,
    /// When it ends without further evidence.
    end_time: Instant,
    latest_time: Instant,
}

/// Both tables have their least recently used entry first.
#[derive(Default)]
pub(super) struct Feed {
    flows: LinkedHashMap<FlowKey, FlowState>,
    refusals: LinkedHashMap<Service, Refusal>,
    /// When the tunnel itself last delayed the feed.
    pub delay_time: Instant,
}

impl Feed {
    /// Records a packet that enters a `Realtime` stream.
    pub fn record_outbound(&mut self, now: Instant, packet: &Packet, rtt: Duration) {
        let (flow, tcp) = (packet.get_flow(Direction::Uplink), packet.headers.get_tcp());
        if tcp.is_some_and(|tcp| tcp.is_reset)
            || matches!(packet.headers.transport, Transport::IcmpError(_))
        {
            self.flows.remove(&flow);
            return;
        }
        let previous = self.flows.remove(&flow).filter(|state| {
            !(tcp.is_some_and(|tcp| tcp.is_opening) && state.acknowledged_sequence.is_some())
        });
        let mut state = previous.unwrap_or(FlowState {
            send_time: now,
            unacknowledged: VecDeque::new(),
            acknowledged_sequence: None,
            zero_window_time: None,
            input_time: None,
            is_reset_expected: false,
            is_replaced: false,
        });
        state.send_time = now;
        if let Some(tcp) = tcp {
            state.record_segment(now, packet, tcp);
        } else if let Some(refusal) = self.refusals.get_mut(&get_service(&flow))
            && flow.kind() == FlowKind::Other
            && now >= refusal.latest_time + ICMP_ERROR_PERIOD
        {
            refusal.end_time = refusal.end_time.min(now + ANSWER_MARGIN + 3 * rtt);
        }
        self.flows.insert(flow, state);
        if self.flows.len() > MAX_FLOW_COUNT {
            self.flows.pop_front();
        }
    }

    /// Records a packet of any class from a hub.
    pub fn record_inbound(&mut self, now: Instant, packet: &Packet) {
        if self.flows.is_empty() {
            return;
        }
        if let Transport::IcmpError(quote) = packet.headers.transport {
            if let Some(flow) = quote.get_refused_flow()
                && let Some(state) = self.flows.get(&flow)
            {
                self.record_refusal(now, &flow, state.get_wait_time());
            }
            return;
        }
        let flow = packet.get_flow(Direction::Downlink);
        let Some(state) = self.flows.get_mut(&flow) else {
            return;
        };
        let is_first_answer = state.acknowledged_sequence.is_none();
        match packet.headers.get_tcp() {
            Some(tcp) if tcp.is_reset => {
                let has_input = state
                    .input_time
                    .is_some_and(|time| now - time < INPUT_TIMEOUT);
                let wait_time = state.get_wait_time();
                if !state.is_reset_expected && (has_input || is_first_answer && wait_time.is_some())
                {
                    self.record_refusal(now, &flow, wait_time);
                }
                self.flows.remove(&flow);
                return;
            }
            Some(tcp) => state.record_answer(now, packet, tcp),
            None => {
                self.refusals.remove(&get_service(&flow));
                return;
            }
        }
        if is_first_answer {
            let service = get_service(&flow);
            self.refusals.remove(&service);
            // A program abandons a connection, or an attempt, without any packet.
            for (other, state) in &mut self.flows {
                let is_overdue =
                    |time| state.acknowledged_sequence.is_none() || now > time + ANSWER_MARGIN;
                state.is_replaced |= (other.local.0, get_service(other)) == (flow.local.0, service)
                    && state.get_wait_time().is_some_and(is_overdue);
            }
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.flows.retain(|_, state| !state.is_abandoned(now));
        self.refusals.retain(|_, refusal| now < refusal.end_time);
    }

    /// The oldest fault, its service, and since when the feed has been delayed by it.
    pub fn find_fault(
        &self,
        now: Instant,
        rtt: Duration,
    ) -> Option<(Instant, SocketAddr, ServiceFault)> {
        let waits = self.flows.iter().filter_map(|(flow, state)| {
            let time = state.get_wait_time().filter(|_| !state.is_replaced)?;
            let fault = state
                .zero_window_time
                .map_or(ServiceFault::Silent, |_| ServiceFault::Blocked);
            (now > time.max(self.delay_time) + ANSWER_MARGIN + 3 * rtt).then_some((
                time,
                flow.remote.into(),
                fault,
            ))
        });
        let refusals = (self.refusals.values())
            .map(|each| (each.start_time, each.remote, ServiceFault::Refused));
        refusals.chain(waits).min_by_key(|(time, ..)| *time)
    }

    fn record_refusal(&mut self, now: Instant, flow: &FlowKey, wait_time: Option<Instant>) {
        let service = get_service(flow);
        let previous_time = self.refusals.get(&service).map(|each| each.start_time);
        let refusal = Refusal {
            remote: flow.remote.into(),
            start_time: previous_time.or(wait_time).unwrap_or(now),
            end_time: now + INPUT_TIMEOUT,
            latest_time: now,
        };
        self.refusals.insert(service, refusal);
        if self.refusals.len() > MAX_FLOW_COUNT {
            self.refusals.pop_front();
        }
    }
}
