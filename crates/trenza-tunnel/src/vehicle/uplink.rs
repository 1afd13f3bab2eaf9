//! Chooses the hub through which a vehicle sends, and keeps packets while it has none.
//!
//! Invariant: the vehicle leaves a hub only for one that has confirmed a probe while the first confirmed
//! nothing, because the list of hubs has changed, or for a better one while it has no flow.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use trenza_proto::{Class, Instant};

use super::feed::ServiceFault;
use super::pool::{Context, Pool};
use super::repeats::Repeats;
use crate::counters::DropReason;
use crate::edge::Edge;
use crate::flow::{DOWN_TIMEOUT, Direction, FlowKey};
use crate::io::{HubId, PacketWriter, StreamKey, StreamOpener};
use crate::options::MAX_HUB_COUNT;
use crate::packet::icmp::Refusal;
use crate::packet::{OwnedPacket, Packet};
use crate::stats::Stats;

/// Packets wait this long for a session, as after a start. Later ones are refused at once.
const SESSION_TIMEOUT: Duration = Duration::from_secs(3);
/// What the streams of one class hold in an outage.
const MAX_WAITING_BYTES: usize = 8 << 20;
/// A hub is overdue after this and one RTT without a confirmation.
const OVERDUE_MARGIN: Duration = Duration::from_millis(200);
/// An ACK is overdue after this and two RTTs. It covers the delayed ACKs of common systems.
const ANSWER_MARGIN: Duration = Duration::from_millis(400);
/// While no hub answers, the probes are repeated before they expire.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// How fresh a vehicle's `Realtime` flows are.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct RealtimeStatus {
    /// The age of the oldest packet that no hub has confirmed, or zero without one. A packet that was
    /// refused or lost counts until a hub confirms anything, and one that has a `fault` for as long as that.
    pub age: Duration,
    /// The payload that has entered their streams.
    pub sent_bytes: u64,
    /// A service that does not get its flow although the tunnel delivers it.
    pub fault: Option<(SocketAddr, ServiceFault)>,
}

/// A period in which the active hub confirms nothing.
struct Suspicion {
    start_time: Instant,
    probe_time: Instant,
    /// Another hub, and when it first answered.
    answer: Option<(HubId, Instant)>,
}

pub(super) struct Uplink<O: StreamOpener> {
    pub context: Context<O>,
    /// In the order of preference.
    pools: Vec<Pool<O>>,
    active_hub: Option<HubId>,
    suspicion: Option<Suspicion>,
    rtt: Duration,
    pub probe_rtt: Option<Duration>,
    /// The packets for which no stream could be opened, and since when that has been so.
    waiting: VecDeque<OwnedPacket>,
    waiting_bytes: usize,
    failure_time: Option<Instant>,
    repeats: Repeats,
    change_count: u64,
    /// The flows whose packets from the backend a hub may have lost, until the caller takes them.
    pub interrupted_flows: Vec<FlowKey>,
}

impl<O: StreamOpener> Uplink<O> {
    pub fn new(context: Context<O>) -> Self {
        Self {
            context,
            pools: Vec::new(),
            active_hub: None,
            suspicion: None,
            rtt: Duration::ZERO,
            probe_rtt: None,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            failure_time: None,
            repeats: Repeats::default(),
            change_count: 0,
            interrupted_flows: Vec::new(),
        }
    }

    /// Returns whether one of `hubs` is new.
    pub fn set_hubs(&mut self, now: Instant, hubs: &[HubId]) -> bool {
        let mut has_new_hub = false;
        let previous_first = self.pools.first().map(|pool| pool.hub);
        let mut previous = std::mem::take(&mut self.pools);
        for hub in hubs.iter().take(MAX_HUB_COUNT) {
            let index = previous.iter().position(|pool| pool.hub == *hub);
            has_new_hub |= index.is_none();
            let pool = index.map_or_else(|| Pool::new(*hub), |index| previous.remove(index));
            self.pools.push(pool);
        }
        self.set_rtt(self.rtt);
        let flows = previous.iter().flat_map(|pool| pool.list_flows(|_| true));
        self.interrupted_flows.extend(flows);
        let removed = (previous.iter_mut()).find(|pool| Some(pool.hub) == self.active_hub);
        let first = hubs.first().copied();
        if let Some(pool) = removed {
            self.repeats
                .record_losses(now, pool.remove_waiting_streams(now));
            self.change_hub(first);
        } else if first != previous_first && first != self.active_hub && self.suspicion.is_some() {
            // A hub that is overdue has probably lost its rank for that reason.
            self.abandon_active_hub(now);
            self.change_hub(first);
        }
        self.return_to_first_hub();
        has_new_hub
    }

    pub fn set_rtt(&mut self, rtt: Duration) {
        self.rtt = rtt;
        self.pools.iter_mut().for_each(|pool| pool.set_rtt(rtt));
    }

    /// See [`Pool::review_flows`].
    pub fn review_flows(&mut self, is_withdrawn: impl Fn(&FlowKey) -> bool) {
        for pool in &mut self.pools {
            pool.review_flows(&self.context, &is_withdrawn);
        }
    }

    pub fn set_stalled_classes(&mut self, now: Instant, classes: &[Class]) {
        // The backend has backed off in the outage, and its route may have left the hub that holds its segments.
        let is_feed = |class| class == Class::Realtime;
        if self.context.stall_times[Class::Realtime.index()].is_some()
            && !classes.contains(&Class::Realtime)
        {
            let others = (self.pools.iter()).filter(|pool| Some(pool.hub) != self.active_hub);
            let flows = others.flat_map(|pool| pool.list_flows(is_feed));
            self.interrupted_flows.extend(flows);
        }
        for class in Class::ALL {
            let time = &mut self.context.stall_times[class.index()];
            *time = classes.contains(&class).then(|| time.unwrap_or(now));
        }
    }

    fn is_class_down(&self, now: Instant, class: Class) -> bool {
        self.context.stall_times[class.index()].is_some_and(|time| now - time >= DOWN_TIMEOUT)
    }

    pub fn is_up(&self, now: Instant) -> bool {
        self.active_hub.is_some()
            && !(self.context.list_classes()).all(|class| self.is_class_down(now, class))
            && (self.suspicion.as_ref()).is_none_or(|each| now - each.start_time < DOWN_TIMEOUT)
    }

    pub fn send_packet(
        &mut self,
        now: Instant,
        packet: Packet,
        edge: &Edge,
        device: &mut impl PacketWriter,
    ) {
        if packet.is_opening()
            && self.active_hub.is_some()
            && (!self.is_up(now) || self.is_class_down(now, self.find_class(&packet)))
        {
            if self.find_class(&packet) == Class::Realtime {
                self.context.realtime_wait_time.get_or_insert(now);
            }
            return edge.refuse_packet(now, &packet, Refusal::Unreachable, device);
        }
        let is_segment = packet.headers.payload_length > 0 && packet.count_segments() == 1;
        match packet.headers.get_tcp() {
            Some(tcp) if tcp.is_reset || tcp.is_syn => self.repeats.remove_ended(&packet),
            Some(_) if is_segment && self.pools.len() > 1 => {
                self.repeats
                    .record_segment(now, &packet, now + ANSWER_MARGIN + 2 * self.rtt);
            }
            _ => {}
        }
        let Some(packet) = self.try_send(now, packet) else {
            if self.waiting.is_empty() {
                self.failure_time = None;
            }
            return;
        };
        if self.find_class(&packet) == Class::Realtime {
            self.context.realtime_wait_time.get_or_insert(now);
        }
        if now - *self.failure_time.get_or_insert(now) >= SESSION_TIMEOUT {
            edge.refuse_packet(now, &packet, Refusal::Unreachable, device);
            match self.find_class(&packet) {
                _ if packet.is_opening() => {}
                Class::Realtime => self.repeats.record_feed_loss(now, &packet),
                _ => self.repeats.record_loss(now, &packet),
            }
        } else if self.waiting_bytes >= MAX_WAITING_BYTES {
            edge.counters.record_drop(DropReason::Overflow);
        } else {
            self.waiting_bytes += packet.bytes().len() + size_of::<OwnedPacket>();
            self.waiting.push_back(packet.to_owned());
        }
    }

    /// Whether there is a hub, and `flow` has no packet on the way to it that will draw an answer.
    pub fn may_probe(&self, flow: &FlowKey) -> bool {
        (self.find_active_index()).is_some_and(|index| !self.pools[index].may_hold_packets(flow))
    }

    /// Sends the tunnel's own `segment` behind ICMP `errors` about its connection. Returns whether there is a stream.
    pub fn send_own(&mut self, now: Instant, errors: Vec<OwnedPacket>, segment: Packet) -> bool {
        if let Some(index) = self.find_active_index().filter(|_| !errors.is_empty()) {
            self.pools[index].send_errors(now, &mut self.context, &segment, errors);
        }
        // Such data follows, with the device's acknowledgment, and draws an answer too.
        (self.repeats).has_lost_data(&segment.get_flow(Direction::Uplink))
            || self.try_send(now, segment).is_none()
    }

    pub fn get_rtt(&self) -> Duration {
        self.rtt
    }

    pub fn record_inbound(&mut self, now: Instant, key: StreamKey, packet: &Packet) {
        let flow = packet.get_flow(Direction::Downlink);
        self.repeats.remove_flow(&flow);
        self.context.feed.record_inbound(now, packet);
        // A flow has the same class at every hub, although its replies need not be marked.
        let dscp = (self.find_active_index())
            .filter(|_| self.active_hub != Some(key.hub))
            .and_then(|index| self.pools[index].find_dscp(&flow))
            .unwrap_or(packet.headers.dscp());
        if let Some(pool) = self.pools.iter_mut().find(|pool| pool.hub == key.hub) {
            pool.record_inbound(now, &mut self.context, key.number, packet, dscp);
        }
    }

    pub fn remove_stream(&mut self, now: Instant, key: StreamKey) {
        let pool = self.pools.iter_mut().find(|pool| pool.hub == key.hub);
        (self.interrupted_flows).extend(pool.as_ref().and_then(|pool| pool.find_owner(key.number)));
        let packets = pool.map(|pool| pool.remove_stream(now, key.number));
        self.repeats.record_losses(now, packets.unwrap_or_default());
    }

    /// Does the work that depends on time, up to a change of the hub.
    pub fn handle_timeout(&mut self, now: Instant) {
        for pool in &mut self.pools {
            for mut reset in pool.handle_timeout(now, &mut self.context) {
                pool.send_packet(now, &mut self.context, reset.as_packet());
            }
        }
        self.check_active_hub(now);
        self.context.feed.remove_expired(now);
        if (self.find_realtime_wait_time())
            .is_some_and(|time| now - time > ANSWER_MARGIN + 2 * self.rtt)
        {
            self.context.feed.delay_time = now;
        }
    }

    /// Sends the packets that wait for a stream, and the repetitions that are due.
    pub fn send_waiting(&mut self, now: Instant, edge: &Edge, device: &mut impl PacketWriter) {
        self.send_repeats(now);
        self.return_to_first_hub();
        let failure_time = self.failure_time;
        self.waiting_bytes = 0;
        for mut packet in std::mem::take(&mut self.waiting) {
            self.send_packet(now, packet.as_packet(), edge, device);
            self.failure_time = failure_time;
        }
    }

    pub fn get_realtime_status(&self, now: Instant) -> RealtimeStatus {
        let fault = self.context.feed.find_fault(now, self.rtt);
        let times =
            (self.find_realtime_wait_time().into_iter()).chain(fault.map(|(time, ..)| time));
        RealtimeStatus {
            age: now - times.min().unwrap_or(now),
            sent_bytes: self.context.realtime_bytes,
            fault: fault.map(|(_, service, fault)| (service, fault)),
        }
    }

    /// The time of the oldest `Realtime` packet that no hub has confirmed.
    fn find_realtime_wait_time(&self) -> Option<Instant> {
        let pool = self.find_active_index().map(|index| &self.pools[index]);
        let held_time =
            pool.and_then(|pool| pool.find_oldest_write_time(|class| class == Class::Realtime));
        held_time
            .into_iter()
            .chain(self.context.realtime_wait_time)
            .min()
    }

    pub fn add_stats(&self, stats: &mut Stats) {
        (stats.peer_count, stats.hub_change_count) = (self.pools.len() as u64, self.change_count);
        self.pools.iter().for_each(|pool| pool.add_stats(stats));
    }

    fn find_class(&self, packet: &Packet) -> Class {
        let (flow, dscp) = (packet.get_flow(Direction::Uplink), packet.headers.dscp());
        self.context.find_class(&flow, dscp).unwrap_or_default()
    }

    fn find_active_index(&self) -> Option<usize> {
        (self.pools.iter()).position(|pool| Some(pool.hub) == self.active_hub)
    }

    /// Returns `packet` if no stream can be opened for it.
    fn try_send<'a>(&mut self, now: Instant, packet: Packet<'a>) -> Option<Packet<'a>> {
        let Some(index) = self.find_active_index() else {
            return Some(packet);
        };
        // The backend may reply through any hub, and a feed must not wait for that hub's introduction.
        let flow = packet.get_flow(Direction::Uplink);
        if self.pools.len() > 1
            && self.pools[index].find_dscp(&flow).is_none()
            && self.context.find_class(&flow, packet.headers.dscp()) == Some(Class::Realtime)
        {
            let pools = self.pools.iter_mut();
            for pool in pools.filter(|pool| Some(pool.hub) != self.active_hub) {
                pool.announce_flow(now, &mut self.context, &packet);
            }
        }
        self.pools[index].send_packet(now, &mut self.context, packet)
    }

    fn check_active_hub(&mut self, now: Instant) {
        let Some(active) = self.find_active_index().map(|index| &self.pools[index]) else {
            return;
        };
        let rtt = self.probe_rtt.unwrap_or(self.rtt);
        let (timeout, progress_time) = (OVERDUE_MARGIN + rtt, active.get_progress_time());
        self.suspicion
            .take_if(|each| progress_time > each.start_time);
        // A class without a link says nothing about the hub, and the others nothing about that class.
        let stalled = self.context.get_stalled_classes();
        let is_realtime_stalled = stalled.contains(Class::Realtime);
        let wait_time = &mut self.context.realtime_wait_time;
        wait_time.take_if(|time| *time < progress_time && !is_realtime_stalled);
        let is_overdue = || {
            let write_time = (active.find_oldest_write_time(|class| !stalled.contains(class)))
                .or(wait_time.filter(|_| !is_realtime_stalled));
            write_time.is_some_and(|time| now - time.max(progress_time) >= timeout)
        };
        let suspicion = match &mut self.suspicion {
            Some(suspicion) => suspicion,
            None if is_overdue() => self.suspicion.insert(Suspicion {
                start_time: now,
                probe_time: now,
                answer: None,
            }),
            None => return,
        };
        let has_answered = |pool: &&Pool<O>| pool.get_progress_time() > suspicion.start_time;
        let answered_hub = self.pools.iter().find(has_answered).map(|pool| pool.hub);
        suspicion.answer = (suspicion.answer)
            .filter(|(hub, _)| self.pools.iter().any(|pool| pool.hub == *hub))
            .or(answered_hub.map(|hub| (hub, now)));
        // After an outage all hubs answer at about the same time, and the less so the longer it was.
        let start_time = suspicion.start_time;
        let compute_grace = |time: Instant| ((time - start_time) / 4).clamp(rtt, timeout);
        match suspicion.answer {
            Some((hub, time)) if now - time >= compute_grace(time) => {
                self.abandon_active_hub(now);
                self.change_hub(Some(hub));
            }
            None if now >= suspicion.probe_time => {
                tracing::debug!("the tunnel's connector is overdue");
                suspicion.probe_time = now + PROBE_INTERVAL;
                // The active hub's probe passes a backlog of a lower class.
                for pool in &mut self.pools {
                    pool.send_probe(now, &mut self.context);
                }
            }
            _ => {}
        }
    }

    /// A change could reorder a flow's packets, so it waits until there is no flow.
    fn return_to_first_hub(&mut self) {
        let is_idle = |index: usize| {
            let is_silent = self.pools[0].find_oldest_write_time(|_| true).is_some();
            index > 0 && !is_silent && !self.pools[index].has_flows()
        };
        if self.find_active_index().is_none_or(is_idle) {
            self.change_hub(self.pools.first().map(|pool| pool.hub));
        }
    }

    /// Takes back the segments that wait for the active hub.
    fn abandon_active_hub(&mut self, now: Instant) {
        if let Some(index) = self.find_active_index() {
            (self.interrupted_flows).extend(self.pools[index].list_flows(|_| true));
            let packets = self.pools[index].remove_waiting_streams(now);
            self.repeats.record_losses(now, packets);
        }
    }

    fn change_hub(&mut self, hub: Option<HubId>) {
        if self.active_hub.is_some() && hub.is_some() {
            self.change_count += 1;
            tracing::info!(
                was_overdue = self.suspicion.is_some(),
                "the tunnel changes its connector"
            );
        }
        if hub != self.active_hub {
            self.repeats.lost_retry_time = Instant::ZERO;
        }
        (self.active_hub, self.suspicion) = (hub, None);
    }

    fn send_repeats(&mut self, now: Instant) {
        let mut repeats = std::mem::take(&mut self.repeats);
        repeats.send_lost(now, |packet| self.try_send(now, packet).is_none());
        let mut pool = self.find_active_index().map(|index| &mut self.pools[index]);
        repeats.send_due(now, |packet| {
            pool.as_mut().is_some_and(|pool| {
                !pool.may_hold_packets(&packet.get_flow(Direction::Uplink))
                    && pool.send_packet(now, &mut self.context, packet).is_none()
            })
        });
        self.repeats = repeats;
    }
}
