//! A hub's streams from the vehicles with one name, whose certificates may differ.
//!
//! Invariant: a flow is sent on the stream that last carried one of its packets or its binding, and
//! otherwise on a shared stream (see [`Introductions`]). Each stream remembers a bounded number of flows, so the flows of one
//! stream cannot displace those of another.

mod snapshot;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::{Class, ClassSet, Instant};

pub(super) use self::snapshot::PeerSnapshot;
use super::SessionClaim;
use super::connections::Connections;
use super::introductions::Introductions;
use crate::counters::{Counters, DropReason};
use crate::flow::{DOWN_TIMEOUT, Direction, FlowKey, FlowKind};
use crate::io::DatagramStream;
use crate::packet::{OwnedPacket, Packet};
use crate::queue::{PathState, Queue};
use crate::segments::Segments;
use crate::stats::Stats;
use crate::vehicle::CHECK_TIMEOUT;
use crate::wire::{Notice, StreamInfo};

/// The flows that a shared stream remembers.
const MAX_SHARED_FLOW_COUNT: usize = 128;
const MAX_STALLED_FLOW_COUNT: usize = 256;
/// The limit on the segments that wait for a stream after the loss of theirs.
const MAX_LOST_BYTES: usize = 256 << 10;
/// The limit while the backend adds to them, which it can do for every absent vehicle.
const MAX_WAITING_BYTES: usize = 32 << 10;
/// How long after a vehicle's first notice its waiting segments avoid the streams of its earlier process.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);

struct Entry<S> {
    queue: Queue<S>,
    kind: FlowKind,
    claim: Arc<SessionClaim>,
    /// Oldest first. Some may have moved to other streams.
    flows: VecDeque<FlowKey>,
}

pub(super) struct PeerStreams<S> {
    /// By their numbers, which increase.
    entries: BTreeMap<u64, Entry<S>>,
    next_number: u64,
    flows: HashMap<FlowKey, u64>,
    introductions: Introductions,
    paths: [PathState; Class::ALL.len()],
    /// The classes that no working link of the vehicle carries while another works, and the unbound flows that have
    /// one, oldest first. No other class may carry those.
    stalled_classes: ClassSet,
    stalled_flows: LinkedHashMap<FlowKey, Class>,
    /// The first write in another class since the vehicle was last heard, while any such packet awaits its confirmation.
    wait_time: Option<Instant>,
    /// Without notices, a stalled class looks like a silent vehicle.
    has_notice: bool,
    /// The TCP packets for which there is no stream.
    waiting: Segments,
    /// When the latest first notice arrived, and the first stream of its session.
    replacement: Option<(Instant, u64)>,
    pub connections: Connections,
    /// When a stream last ended.
    removal_time: Instant,
}

impl<S: DatagramStream> PeerStreams<S> {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            next_number: 0,
            flows: HashMap::new(),
            introductions: Introductions::new(),
            paths: Default::default(),
            stalled_classes: ClassSet::default(),
            stalled_flows: LinkedHashMap::new(),
            wait_time: None,
            has_notice: false,
            waiting: Segments::default(),
            replacement: None,
            connections: Connections::default(),
            removal_time: Instant::ZERO,
        }
    }

    pub fn has_streams(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn has_waiting_segments(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_unused(&self) -> bool {
        !self.has_streams() && !self.has_waiting_segments() && self.connections.is_empty()
    }

    pub fn add_stream(
        &mut self,
        queue: Queue<S>,
        kind: FlowKind,
        claim: &Arc<SessionClaim>,
    ) -> u64 {
        self.next_number += 1;
        let (flows, claim) = (VecDeque::new(), Arc::clone(claim));
        (self.entries).insert(
            self.next_number,
            Entry {
                queue,
                kind,
                claim,
                flows,
            },
        );
        self.next_number
    }

    /// Drops the stream. Its TCP flows continue on another with [`send_waiting`](Self::send_waiting).
    pub fn remove_stream(&mut self, now: Instant, number: u64) {
        let Some(mut entry) = self.entries.remove(&number) else {
            return;
        };
        self.removal_time = now;
        for flow in &entry.flows {
            unbind_flow(&mut self.flows, flow, number);
        }
        entry
            .queue
            .update(now, &mut self.paths[entry.queue.class.index()]);
        self.keep_segments(now, entry.queue.into_segments(now));
    }

    /// Offers the waiting segments to the streams, and discards those for an address that `is_owned` denies.
    pub fn send_waiting(
        &mut self,
        now: Instant,
        is_owned: impl Fn(IpAddr) -> bool,
        counters: &Counters,
    ) {
        if !self.has_streams() {
            return self.waiting.remove_old(now);
        }
        for mut packet in self.waiting.take_all(now) {
            let packet = packet.as_packet();
            if is_owned(packet.destination()) {
                self.send_packet(now, packet, counters);
            }
        }
    }

    pub fn record_datagram(
        &mut self,
        now: Instant,
        number: u64,
        info: StreamInfo,
        notice: Option<Notice>,
    ) {
        self.wait_time = None;
        if let Some(notice) = notice {
            if notice.is_first {
                self.unbind_earlier_flows(now, number);
                self.send_connections(now, number);
            }
            (self.stalled_classes, self.has_notice) = (notice.stalled_classes, true);
            self.stalled_flows
                .extend(notice.flow.map(|(class, flow)| (flow, class)));
            if self.stalled_flows.len() > MAX_STALLED_FLOW_COUNT {
                self.stalled_flows.pop_front();
            }
        }
        if let Some(entry) = self.entries.get_mut(&number) {
            self.stalled_classes.remove(entry.queue.class);
            self.paths.iter_mut().for_each(|path| path.rtt = info.rtt);
            entry.queue.is_dedicated = info.is_dedicated;
            let path = &mut self.paths[entry.queue.class.index()];
            entry.queue.update(now, path);
        }
    }

    pub fn bind_flow(&mut self, number: u64, flow: FlowKey) {
        let Some(entry) = self.entries.get_mut(&number) else {
            return;
        };
        let is_own = entry.claim.has_address(flow.local.0);
        if is_own {
            if self.flows.insert(flow, number) == Some(number) {
                return;
            }
            self.introductions.remove_flow(&flow);
            entry.flows.retain(|other| *other != flow);
            entry.flows.push_back(flow);
        }
        let limit = match entry.queue.is_dedicated {
            true => usize::from(is_own),
            false => MAX_SHARED_FLOW_COUNT,
        };
        for oldest in entry.flows.drain(..entry.flows.len().saturating_sub(limit)) {
            unbind_flow(&mut self.flows, &oldest, number);
        }
    }

    /// Returns `packet` if the vehicle has no stream for it, or if it would open a connection to a silent vehicle.
    /// A copy of any other TCP packet then waits.
    pub fn send_packet<'a>(
        &mut self,
        now: Instant,
        packet: Packet<'a>,
        counters: &Counters,
    ) -> Option<Packet<'a>> {
        if packet.is_opening() && packet.entry_time.is_none() && self.is_silent(now) {
            return Some(packet);
        }
        self.waiting.remove_ended(&packet);
        let flow = packet.get_flow(Direction::Downlink);
        let has_address = |number: &u64| {
            (self.entries.get(number)).is_some_and(|entry| entry.claim.has_address(flow.local.0))
        };
        let bound_number = self.flows.get(&flow).copied().filter(has_address);
        if packet.entry_time.is_none() {
            (self.connections).record_packet(now, &packet, bound_number.is_some());
        }
        let stalled_class = bound_number
            .is_none()
            .then(|| self.stalled_flows.get(&flow))
            .flatten();
        if stalled_class.is_some_and(|class| self.stalled_classes.contains(*class)) {
            if packet.entry_time.is_none() {
                counters.record_drops(DropReason::Expired, packet.count_segments());
            }
            self.keep_segment(now, &packet);
            return None;
        }
        let number = bound_number.or_else(|| self.select_default(now, &flow, &packet));
        let Some(entry) = number.and_then(|number| self.entries.get_mut(&number)) else {
            self.keep_segment(now, &packet);
            return Some(packet);
        };
        let path = &mut self.paths[entry.queue.class.index()];
        entry.queue.send_packet(now, path, packet);
        if self.has_notice && !self.stalled_classes.contains(entry.queue.class) {
            let progress_time = self.get_progress_time();
            self.wait_time = Some(
                self.wait_time
                    .filter(|time| *time >= progress_time)
                    .unwrap_or(now),
            );
        }
        None
    }

    /// Measures the queues, and lets each overdue RST discard what precedes it.
    pub fn handle_timeout(&mut self, now: Instant) {
        if !self.has_streams() && now >= self.removal_time + CHECK_TIMEOUT {
            self.connections = Connections::default();
        }
        let mut aborted = Vec::new();
        for (number, entry) in &mut self.entries {
            let path = &mut self.paths[entry.queue.class.index()];
            entry.queue.update(now, path);
            aborted.extend(entry.queue.is_reset_overdue(now, path).then_some(*number));
        }
        // Expired packets get no confirmation, so nothing would show the vehicle's return.
        let is_waiting = |entry: &Entry<S>| {
            entry.queue.held_bytes() > 0 && !self.stalled_classes.contains(entry.queue.class)
        };
        if !self.entries.values().any(is_waiting) {
            self.wait_time = None;
        }
        for number in aborted {
            self.remove_stream(now, number);
        }
    }

    pub fn add_stats(&self, stats: &mut Stats) {
        stats.stream_count += self.entries.len() as u64;
        for Entry { queue, flows, .. } in self.entries.values() {
            stats.flow_count += u64::from(queue.is_dedicated && !flows.is_empty());
            stats.queued_bytes += queue.held_bytes() as u64;
        }
    }

    fn keep_segment(&mut self, now: Instant, packet: &Packet) {
        match packet.entry_time {
            Some(_) => self.waiting.insert_waiting(now, packet, MAX_LOST_BYTES),
            None if packet.is_opening() => {}
            None => self.waiting.insert_waiting(now, packet, MAX_WAITING_BYTES),
        }
    }

    fn keep_segments(&mut self, now: Instant, packets: Vec<OwnedPacket>) {
        (packets.into_iter()).for_each(|mut packet| self.keep_segment(now, &packet.as_packet()));
    }

    /// Takes the flows and segments of the stream `number`'s networks from the streams that precede its session. Those
    /// of a crashed process would keep them for seconds.
    fn unbind_earlier_flows(&mut self, now: Instant, number: u64) {
        let Some(claim) = (self.entries.get(&number)).map(|entry| Arc::clone(&entry.claim)) else {
            return;
        };
        let first = (self.entries.iter()).find(|(_, entry)| Arc::ptr_eq(&entry.claim, &claim));
        let first_number = first.map_or(number, |(number, _)| *number);
        (self.flows)
            .retain(|flow, bound| *bound >= first_number || !claim.has_address(flow.local.0));
        let is_moved = |packet: &Packet| claim.has_address(packet.destination());
        let earlier = self.entries.range_mut(..first_number);
        let packets = earlier.flat_map(|(_, entry)| entry.queue.take_segments(now, is_moved));
        let packets = packets.collect();
        self.keep_segments(now, packets);
        self.replacement = Some((now, first_number));
    }

    fn send_connections(&mut self, now: Instant, number: u64) {
        let Some(Entry { queue, claim, .. }) = self.entries.get_mut(&number) else {
            return;
        };
        let connections = self.connections.list_connections();
        for connection in connections.filter(|each| claim.has_address(each.flow.local.0)) {
            queue.send_connection(now, &self.paths[queue.class.index()], &connection);
        }
        for flow in
            (self.connections.list_services()).filter(|flow| claim.has_address(flow.local.0))
        {
            queue.send_binding(now, &self.paths[queue.class.index()], flow);
        }
    }

    fn get_progress_time(&self) -> Instant {
        (self.paths.iter().map(|path| path.progress_time)).fold(Instant::ZERO, Instant::max)
    }

    /// A write's own time can equal that of the confirmation which it has found.
    fn is_silent(&self, now: Instant) -> bool {
        (self.wait_time)
            .is_some_and(|time| time >= self.get_progress_time() && now >= time + DOWN_TIMEOUT)
    }

    /// The stream for a `packet` whose flow's class is unknown.
    fn select_default(&mut self, now: Instant, flow: &FlowKey, packet: &Packet) -> Option<u64> {
        let is_recent = |time| packet.entry_time.is_some() && now < time + REPLACEMENT_TIMEOUT;
        let min_number =
            (self.replacement.filter(|(time, _)| is_recent(*time))).map_or(0, |each| each.1);
        let find_default =
            |class| (self.find_default(class, flow)).filter(|number| *number >= min_number);
        let find_working =
            |class| find_default(class).filter(|_| !self.stalled_classes.contains(class));
        let others = [Class::Standard, Class::Video, Class::Bulk];
        let other =
            (others.into_iter().find_map(find_working)).or_else(|| find_default(Class::Standard));
        (find_working(Class::Realtime))
            .filter(|_| self.introductions.try_introduce(now, packet))
            .or(other)
    }

    /// The newest shared stream, since older ones may belong to a process that has ended.
    fn find_default(&self, class: Class, flow: &FlowKey) -> Option<u64> {
        let is_default = |entry: &Entry<S>| {
            entry.kind == flow.kind()
                && !entry.queue.is_dedicated
                && entry.queue.class == class
                && entry.claim.has_address(flow.local.0)
        };
        Some(*self.entries.iter().rfind(|(_, each)| is_default(each))?.0)
    }
}

fn unbind_flow(flows: &mut HashMap<FlowKey, u64>, flow: &FlowKey, number: u64) {
    if flows.get(flow) == Some(&number) {
        flows.remove(flow);
    }
}
