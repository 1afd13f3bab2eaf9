//! A vehicle's streams to one hub, and the flows that own them.
//!
//! Invariant: a dedicated stream has at most one owner, and changes it only while it holds nothing. No
//! flow takes a stream from an active one: beyond the limits, flows share other streams by hash.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use trenza_proto::{Class, ClassSet, Instant};

use super::feed::Feed;
use crate::counters::Counters;
use crate::flow::{Direction, FlowKey, FlowKind};
use crate::io::{DatagramStream, HubId, StreamKey, StreamOpener};
use crate::options::Rule;
use crate::packet::{OwnedPacket, Packet, Transport};
use crate::queue::{PathState, Queue};
use crate::stats::Stats;
use crate::wire::Notice;

/// The limit on the dedicated streams of each class and kind.
const MAX_DEDICATED_COUNT: usize = 256;
/// The limit on the dedicated `Realtime` streams of each kind that the hub has yet to confirm. A feed takes turns with
/// each of them, and their attachments cost several times a SYN.
const MAX_OPENING_COUNT: usize = 16;
/// The shared streams of each class and kind.
const SHARED_COUNT: u64 = 8;
/// A short or closed flow that is idle this long passes its stream on, which saves opening one.
const SHORT_FLOW_TIMEOUT: Duration = Duration::from_secs(1);
const FLOW_TIMEOUT: Duration = Duration::from_secs(60);
/// A flow other than TCP is short up to this many packets, which two DNS queries have.
const SHORT_FLOW_PACKET_COUNT: u32 = 4;
/// A stream without an owner that is idle this long is released at the hub. It closes when it is idle as long again
/// after the confirmation, so that no stream closes in which the hub holds packets.
const STREAM_TIMEOUT: Duration = Duration::from_secs(15);
/// The least time between two bindings of a flow, and between two attempts to open the default streams.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller change of the RTT, or one of less than half of it, is not announced.
const MIN_RTT_CHANGE: Duration = Duration::from_millis(30);
/// A notice is repeated once, when any earlier one that could overtake it has expired.
const NOTICE_REPEAT_DELAY: Duration = Duration::from_secs(12);
/// Datagrams may have arrived, and so cannot be repeated through the next hub. They wait this long for one that has only
/// paused, as for an upgrade. Later they would be too far out of order.
const ABANDONED_TIMEOUT: Duration = Duration::from_millis(1500);

type Group = (Class, FlowKind);

/// What all pools of a vehicle use.
pub(super) struct Context<O> {
    pub opener: O,
    pub rules: Vec<Rule>,
    pub counters: Arc<Counters>,
    pub next_stream_number: u64,
    pub realtime_bytes: u64,
    /// The time of the first `Realtime` packet since the active hub's last confirmation. It outlasts
    /// a packet that is refused, or lost with its stream.
    pub realtime_wait_time: Option<Instant>,
    pub feed: Feed,
    /// Since when each class has had no working link.
    pub stall_times: [Option<Instant>; Class::ALL.len()],
}

impl<O> Context<O> {
    pub fn find_class(&self, flow: &FlowKey, dscp: u8) -> Option<Class> {
        let mut rules = self.rules.iter();
        Some(rules.find(|rule| flow.matches(dscp, &rule.pattern))?.class)
    }

    /// The classes that a flow can have, most urgent first.
    pub fn list_classes(&self) -> impl Iterator<Item = Class> + use<O> {
        let rules = self.rules.iter().map(|rule| rule.class);
        ClassSet::from_iter(rules.chain([Class::Standard])).iter()
    }

    /// The classes without a working link, unless that is all of them.
    pub fn get_stalled_classes(&self) -> ClassSet {
        let is_stalled = |class: &Class| self.stall_times[class.index()].is_some();
        match self.list_classes().all(|class| is_stalled(&class)) {
            true => ClassSet::default(),
            false => self.list_classes().filter(is_stalled).collect(),
        }
    }

    /// The class of the tunnel's own messages: the most urgent one in use that a working link carries.
    fn find_signal_class(&self) -> Class {
        let stalled = self.get_stalled_classes();
        (self.list_classes().find(|class| !stalled.contains(*class))).unwrap_or_default()
    }

    /// The classes in which the hub may send the first packets of a flow.
    fn list_default_classes(&self) -> [Class; 3] {
        let most_urgent = self.list_classes().next().unwrap_or_default();
        [Class::Standard, most_urgent, self.find_signal_class()]
    }
}

struct Entry<S> {
    queue: Queue<S>,
    kind: FlowKind,
    owner: Option<Owner>,
    use_time: Instant,
    /// When it was last released for being idle.
    probe_time: Instant,
    /// When the hub was last told the owner, by a packet or a binding.
    announcement_time: Option<Instant>,
}

impl<S> Entry<S> {
    fn is_probed(&self) -> bool {
        self.probe_time > self.use_time
    }
}

struct Owner {
    flow: FlowKey,
    dscp: u8,
    packet_count: u32,
    is_established: bool,
    is_closing: bool,
    /// Whether a packet of the vehicle has had `dscp`. Otherwise, its replies need not be marked to keep the class.
    is_dscp_local: bool,
}

impl Owner {
    fn record_packet(&mut self, packet: &Packet, direction: Direction) {
        self.packet_count = self.packet_count.saturating_add(1);
        self.is_dscp_local |= direction == Direction::Uplink && packet.headers.dscp() == self.dscp;
        match packet.headers.get_tcp() {
            Some(tcp) => {
                self.is_established |= packet.headers.payload_length > 0;
                self.is_closing = !tcp.is_syn && (self.is_closing || tcp.is_fin || tcp.is_reset);
            }
            None => self.is_established |= self.packet_count > SHORT_FLOW_PACKET_COUNT,
        }
    }

    fn get_timeout(&self) -> Duration {
        match self.is_established && !self.is_closing {
            true => FLOW_TIMEOUT,
            false => SHORT_FLOW_TIMEOUT,
        }
    }
}

#[derive(Default)]
struct GroupStreams {
    dedicated_count: usize,
    /// The dedicated streams without an owner. The last is reused first, so that the others can close.
    unowned: Vec<u64>,
    /// The latest dedicated `Realtime` streams, which may still be opening.
    opening: Vec<u64>,
    shared: [Option<u64>; SHARED_COUNT as usize],
}

pub(super) struct Pool<O: StreamOpener> {
    pub hub: HubId,
    entries: BTreeMap<u64, Entry<O::Stream>>,
    flows: HashMap<FlowKey, u64>,
    groups: HashMap<Group, GroupStreams>,
    paths: [PathState; Class::ALL.len()],
    hasher: RandomState,
    default_retry_times: [Instant; Class::ALL.len()],
    /// The stalled classes that the hub was last told, and when to tell it again.
    announced_classes: Option<ClassSet>,
    notice_time: Option<Instant>,
    /// The RTT in the last notice. A hub through which the vehicle sends nothing learns of no other.
    announced_rtt: Duration,
    has_sent_notice: bool,
    /// When the vehicle last left this hub, until what waited then has been discarded.
    abandon_time: Option<Instant>,
}

impl<O: StreamOpener> Pool<O> {
    pub fn new(hub: HubId) -> Self {
        Self {
            hub,
            entries: BTreeMap::new(),
            flows: HashMap::new(),
            groups: HashMap::new(),
            paths: Default::default(),
            hasher: RandomState::new(),
            default_retry_times: [Instant::ZERO; Class::ALL.len()],
            announced_classes: None,
            notice_time: None,
            announced_rtt: Duration::ZERO,
            has_sent_notice: false,
            abandon_time: None,
        }
    }

    pub fn set_rtt(&mut self, rtt: Duration) {
        self.paths.iter_mut().for_each(|path| path.rtt = rtt);
    }

    /// Returns `packet` if no stream can be opened for it.
    pub fn send_packet<'a>(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        packet: Packet<'a>,
    ) -> Option<Packet<'a>> {
        let dscp = packet.headers.dscp();
        let number = self.select_stream(now, context, &packet, Direction::Uplink, dscp);
        let Some(entry) = number.and_then(|number| self.entries.get_mut(&number)) else {
            return Some(packet);
        };
        entry.announcement_time = Some(now);
        if entry.queue.class == Class::Realtime {
            let progress_time = self.paths[Class::Realtime.index()].progress_time;
            (context.realtime_wait_time).take_if(|time| *time < progress_time);
            context.realtime_bytes += packet.headers.payload_length as u64;
            context.realtime_wait_time.get_or_insert(now);
            (context.feed).record_outbound(now, &packet, self.paths[Class::Realtime.index()].rtt);
        }
        let path = &mut self.paths[entry.queue.class.index()];
        entry.queue.send_packet(now, path, packet);
        None
    }

    /// Sends ICMP `errors` on the stream of the TCP `segment` that is to follow them, and to bind its flow again.
    pub fn send_errors(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        segment: &Packet,
        errors: Vec<OwnedPacket>,
    ) {
        let dscp = segment.headers.dscp();
        let number = self.select_stream(now, context, segment, Direction::Uplink, dscp);
        if let Some(Entry { queue, .. }) = number.and_then(|number| self.entries.get_mut(&number)) {
            for mut error in errors {
                queue.send_packet(now, &mut self.paths[queue.class.index()], error.as_packet());
            }
        }
    }

    /// Moves the flow of a `packet` that has arrived on the stream `arrival_number` to its own stream.
    /// A new flow gets its class from `dscp`.
    pub fn record_inbound(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        arrival_number: u64,
        packet: &Packet,
        dscp: u8,
    ) {
        if let Some(entry) = self.entries.get_mut(&arrival_number) {
            entry.use_time = now;
            let path = &mut self.paths[entry.queue.class.index()];
            entry.queue.update(now, path);
        }
        if !matches!(packet.headers.transport, Transport::IcmpError(_))
            && let Some(number) =
                self.select_stream(now, context, packet, Direction::Downlink, dscp)
            && number != arrival_number
        {
            self.send_binding(now, context, number, &packet.get_flow(Direction::Downlink));
        }
    }

    /// Gives the flow of an uplink `packet`, which goes to another hub, a stream for its replies.
    pub fn announce_flow(&mut self, now: Instant, context: &mut Context<O>, packet: &Packet) {
        let dscp = packet.headers.dscp();
        if let Some(number) = self.select_stream(now, context, packet, Direction::Uplink, dscp) {
            // A shared stream may have announced another flow just before.
            if let Some(entry) = self
                .entries
                .get_mut(&number)
                .filter(|_| packet.is_opening())
            {
                entry.announcement_time = None;
            }
            self.send_binding(now, context, number, &packet.get_flow(Direction::Uplink));
        }
    }

    fn send_binding(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        number: u64,
        flow: &FlowKey,
    ) {
        if let Some(entry) = self.entries.get_mut(&number)
            && (entry.announcement_time).is_none_or(|time| now - time >= RETRY_INTERVAL)
        {
            entry.announcement_time = Some(now);
            let class = entry.queue.class;
            entry
                .queue
                .send_binding(now, &self.paths[class.index()], flow);
            // That binding cannot arrive, and the flow must not go on in another class meanwhile.
            if context.get_stalled_classes().contains(class) {
                self.send_notice(now, context, Some((class, *flow)));
            }
        }
    }

    pub fn send_probe(&mut self, now: Instant, context: &mut Context<O>) {
        self.send_notice(now, context, None);
    }

    /// Returns whether there is a stream for it.
    fn send_notice(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        flow: Option<(Class, FlowKey)>,
    ) -> bool {
        let (class, stalled_classes) = (context.find_signal_class(), context.get_stalled_classes());
        let number = self.open_shared(now, context, (class, FlowKind::Other), 0);
        let Some(entry) = number.and_then(|number| self.entries.get_mut(&number)) else {
            return false;
        };
        (entry.use_time, self.announced_rtt) = (now, self.paths[class.index()].rtt);
        let notice = Notice {
            stalled_classes,
            is_first: !std::mem::replace(&mut self.has_sent_notice, true),
            flow,
        };
        entry
            .queue
            .send_probe(now, &self.paths[class.index()], Some(notice));
        true
    }

    /// The hub may still have the stalled classes of an earlier process, so the first notice is always sent.
    fn announce_stalled_classes(&mut self, now: Instant, context: &mut Context<O>) {
        let classes = Some(context.get_stalled_classes());
        let has_changed = classes != self.announced_classes;
        if (has_changed || self.notice_time.is_some_and(|time| now >= time))
            && self.send_notice(now, context, None)
        {
            let previous = std::mem::replace(&mut self.announced_classes, classes);
            self.notice_time =
                (has_changed && previous.is_some()).then(|| now + NOTICE_REPEAT_DELAY);
        }
    }

    /// Whether `flow` may have unconfirmed packets, which is unknown while it has to share a stream.
    pub fn may_hold_packets(&self, flow: &FlowKey) -> bool {
        match self
            .flows
            .get(flow)
            .and_then(|number| self.entries.get(number))
        {
            Some(entry) => entry.queue.held_bytes() > 0,
            None => {
                !(Class::ALL.iter()).all(|class| self.has_dedicated_capacity((*class, flow.kind())))
            }
        }
    }

    /// The DSCP from which `flow` has its class.
    pub fn find_dscp(&self, flow: &FlowKey) -> Option<u8> {
        Some(
            self.entries
                .get(self.flows.get(flow)?)?
                .owner
                .as_ref()?
                .dscp,
        )
    }

    /// The flow that owns the stream `number`.
    pub fn find_owner(&self, number: u64) -> Option<FlowKey> {
        Some(self.entries.get(&number)?.owner.as_ref()?.flow)
    }

    /// The flows that own a stream whose class `matches`.
    pub fn list_flows(&self, matches: impl Fn(Class) -> bool) -> impl Iterator<Item = FlowKey> {
        let entries = (self.entries.values()).filter(move |entry| matches(entry.queue.class));
        entries.filter_map(|entry| Some(entry.owner.as_ref()?.flow))
    }

    pub fn has_flows(&self) -> bool {
        !self.flows.is_empty()
    }

    /// When the hub last confirmed anything.
    pub fn get_progress_time(&self) -> Instant {
        let times = self.paths.iter().map(|path| path.progress_time);
        times.fold(Instant::ZERO, Instant::max)
    }

    /// The write time of the oldest unconfirmed packet whose class `matches`.
    pub fn find_oldest_write_time(&self, matches: impl Fn(Class) -> bool) -> Option<Instant> {
        let queues = self.entries.values().map(|entry| &entry.queue);
        (queues.filter(|queue| matches(queue.class)))
            .filter_map(Queue::get_oldest_write_time)
            .min()
    }

    /// Resets the stream, and returns the unconfirmed packets with which its TCP flows continue.
    pub fn remove_stream(&mut self, now: Instant, number: u64) -> Vec<OwnedPacket> {
        let Some(entry) = self.entries.remove(&number) else {
            return Vec::new();
        };
        let group = self
            .groups
            .entry((entry.queue.class, entry.kind))
            .or_default();
        group.dedicated_count -= usize::from(entry.queue.is_dedicated);
        group.unowned.retain(|each| *each != number);
        for slot in &mut group.shared {
            slot.take_if(|each| *each == number);
        }
        if let Some(owner) = entry.owner {
            self.unbind_flow(&owner.flow, number);
        }
        entry.queue.into_segments(now)
    }

    /// Resets the dedicated streams that hold TCP packets, and returns those with which all TCP flows continue.
    pub fn remove_waiting_streams(&mut self, now: Instant) -> Vec<OwnedPacket> {
        self.abandon_time = Some(now);
        let mut packets = self.remove_streams(now, |Entry { queue, kind, .. }, _| {
            *kind == FlowKind::Tcp && queue.is_dedicated && queue.held_bytes() > 0
        });
        for entry in self.entries.values_mut() {
            packets.extend(entry.queue.take_segments(now, |_| true));
        }
        packets
    }

    /// A flow to which the rules now give another class gets another stream with its next packet.
    pub fn review_flows(&mut self, context: &Context<O>, is_withdrawn: impl Fn(&FlowKey) -> bool) {
        self.flows.retain(|flow, number| {
            let Some(Entry {
                queue,
                owner: Some(owner),
                ..
            }) = self.entries.get_mut(number)
            else {
                return true;
            };
            if is_withdrawn(flow) {
                owner.is_closing = true;
                // Its RST must follow its packets on their stream.
                return true;
            }
            let is_kept = context.find_class(flow, owner.dscp).unwrap_or_default() == queue.class;
            owner.is_closing |= !is_kept;
            is_kept
        });
    }

    /// Measures the queues, and ends idle flows and streams. Returns the RSTs that need another stream.
    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context<O>) -> Vec<OwnedPacket> {
        let (mut idle_flows, mut idle_streams) = (Vec::new(), Vec::new());
        let default_classes = context.list_default_classes();
        for (number, entry) in &mut self.entries {
            let class = entry.queue.class;
            entry.queue.update(now, &mut self.paths[class.index()]);
            let is_default = default_classes.contains(&class)
                && (self.groups.get(&(class, entry.kind)))
                    .is_some_and(|group| group.shared[0] == Some(*number));
            if !entry.queue.is_idle() {
                if entry.is_probed() {
                    entry.probe_time = now;
                }
                continue;
            }
            let idle_time = now - entry.use_time.max(entry.probe_time);
            match &entry.owner {
                Some(owner) if idle_time >= owner.get_timeout() => idle_flows.push(*number),
                _ if entry.owner.is_some() || is_default || idle_time < STREAM_TIMEOUT => {}
                _ if entry.is_probed() => idle_streams.push(*number),
                _ => {
                    entry.probe_time = now;
                    entry.queue.send_release(now, &self.paths[class.index()]);
                }
            }
        }
        for number in idle_flows {
            self.release_stream(now, number);
        }
        for number in idle_streams {
            self.remove_stream(now, number);
        }
        self.open_default_streams(now, context);
        self.announce_stalled_classes(now, context);
        let (rtt, known_rtt) = (self.paths[0].rtt, self.announced_rtt);
        if self.has_flows() && rtt.abs_diff(known_rtt) > MIN_RTT_CHANGE.max(rtt.min(known_rtt) / 2)
        {
            self.send_probe(now, context);
        }
        let abandon_time = (self.abandon_time).take_if(|time| now >= *time + ABANDONED_TIMEOUT);
        self.remove_streams(now, |Entry { queue, .. }, path| {
            let times = queue.get_oldest_write_time().zip(abandon_time);
            queue.is_reset_overdue(now, path)
                || queue.is_dedicated && times.is_some_and(|(write_time, time)| write_time < time)
        })
    }

    pub fn add_stats(&self, stats: &mut Stats) {
        stats.flow_count += self.flows.len() as u64;
        stats.stream_count += self.entries.len() as u64;
        let queues = self.entries.values().map(|entry| &entry.queue);
        stats.queued_bytes += queues.map(Queue::held_bytes).sum::<usize>() as u64;
    }

    /// The hub sends the first packets of a flow on these.
    fn open_default_streams(&mut self, now: Instant, context: &mut Context<O>) {
        for class in context.list_default_classes() {
            // Each class has its own session, which may be ready later than the other's.
            if now >= self.default_retry_times[class.index()] {
                let previous_count = self.entries.len();
                for kind in FlowKind::ALL {
                    self.open_shared(now, context, (class, kind), 0);
                }
                if self.entries.len() > previous_count {
                    self.default_retry_times[class.index()] = now + RETRY_INTERVAL;
                }
            }
        }
    }

    fn remove_streams(
        &mut self,
        now: Instant,
        matches: impl Fn(&Entry<O::Stream>, &PathState) -> bool,
    ) -> Vec<OwnedPacket> {
        let numbers = Vec::from_iter(self.entries.iter().filter_map(|(number, entry)| {
            matches(entry, &self.paths[entry.queue.class.index()]).then_some(*number)
        }));
        (numbers.into_iter())
            .flat_map(|number| self.remove_stream(now, number))
            .collect()
    }

    fn select_stream(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        packet: &Packet,
        direction: Direction,
        dscp: u8,
    ) -> Option<u64> {
        let flow = packet.get_flow(direction);
        let uplink_dscp = (direction == Direction::Uplink).then_some(dscp);
        let number = match self.find_owned(context, &flow, uplink_dscp) {
            Some(number) => number,
            None => {
                let class = context.find_class(&flow, dscp).unwrap_or_default();
                let group = (class, flow.kind());
                // No packet follows these, so a stream of their own would be wasted.
                let is_single = matches!(packet.headers.transport, Transport::IcmpError(_))
                    || packet.headers.get_tcp().is_some_and(|tcp| tcp.is_reset);
                match is_single || !self.has_dedicated_capacity(group) {
                    true => {
                        let index = self.hasher.hash_one(flow) % SHARED_COUNT;
                        self.open_shared(now, context, group, index as usize)?
                    }
                    false => self.assign_stream(now, context, group, flow, dscp)?,
                }
            }
        };
        let entry = self.entries.get_mut(&number)?;
        entry.use_time = now;
        if let Some(owner) = &mut entry.owner {
            owner.record_packet(packet, direction);
        }
        Some(number)
    }

    /// The stream that `flow` owns, unless a new DSCP of the vehicle's packets gives it another class.
    fn find_owned(
        &mut self,
        context: &Context<O>,
        flow: &FlowKey,
        dscp: Option<u8>,
    ) -> Option<u64> {
        let number = *self.flows.get(flow)?;
        let entry = self.entries.get_mut(&number)?;
        let owner = entry.owner.as_mut()?;
        if let Some(dscp) = dscp.filter(|dscp| *dscp != owner.dscp) {
            let default_class = owner.is_dscp_local.then(Class::default);
            let Some(class) = context.find_class(flow, dscp).or(default_class) else {
                return Some(number);
            };
            owner.dscp = dscp;
            if class != entry.queue.class {
                // The stream becomes free once its packets are confirmed.
                owner.is_closing = true;
                self.flows.remove(flow);
                return None;
            }
        }
        Some(number)
    }

    fn has_dedicated_capacity(&self, group: Group) -> bool {
        self.groups.get(&group).is_none_or(|streams| {
            let is_opening = |number: &u64| is_opening(&self.entries, *number);
            !streams.unowned.is_empty()
                || streams.dedicated_count < MAX_DEDICATED_COUNT
                    && (streams.opening.len() < MAX_OPENING_COUNT
                        || !streams.opening.iter().all(is_opening))
        })
    }

    fn assign_stream(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        group: Group,
        flow: FlowKey,
        dscp: u8,
    ) -> Option<u64> {
        let number = match self.groups.entry(group).or_default().unowned.pop() {
            Some(number) => number,
            None => {
                let number = self.open_stream(now, context, group)?;
                let streams = self.groups.entry(group).or_default();
                streams.dedicated_count += 1;
                (streams.opening).retain(|number| is_opening(&self.entries, *number));
                (streams.opening).extend((group.0 == Class::Realtime).then_some(number));
                number
            }
        };
        let entry = self.entries.get_mut(&number)?;
        (entry.queue.is_dedicated, entry.announcement_time) = (true, None);
        entry.owner = Some(Owner {
            flow,
            dscp,
            packet_count: 0,
            is_established: false,
            is_closing: false,
            is_dscp_local: false,
        });
        self.flows.insert(flow, number);
        Some(number)
    }

    fn release_stream(&mut self, now: Instant, number: u64) {
        if let Some(entry) = self.entries.get_mut(&number)
            && let Some(owner) = entry.owner.take()
        {
            entry.use_time = now;
            let group = (entry.queue.class, entry.kind);
            self.groups.entry(group).or_default().unowned.push(number);
            self.unbind_flow(&owner.flow, number);
        }
    }

    fn unbind_flow(&mut self, flow: &FlowKey, number: u64) {
        if self.flows.get(flow) == Some(&number) {
            self.flows.remove(flow);
        }
    }

    fn open_shared(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        group: Group,
        index: usize,
    ) -> Option<u64> {
        let existing = self.groups.entry(group).or_default().shared[index];
        let number = existing.or_else(|| self.open_stream(now, context, group));
        self.groups.entry(group).or_default().shared[index] = number;
        number
    }

    fn open_stream(
        &mut self,
        now: Instant,
        context: &mut Context<O>,
        (class, kind): Group,
    ) -> Option<u64> {
        let (hub, number) = (self.hub, context.next_stream_number);
        let key = StreamKey { hub, number };
        let stream = context.opener.open_stream(now, key, class, kind.expiry())?;
        context.next_stream_number += 1;
        let entry = Entry {
            queue: Queue::new(now, stream, class, &context.counters),
            kind,
            owner: None,
            use_time: now,
            probe_time: Instant::ZERO,
            announcement_time: None,
        };
        self.entries.insert(number, entry);
        Some(number)
    }
}

fn is_opening(entries: &BTreeMap<u64, Entry<impl DatagramStream>>, number: u64) -> bool {
    (entries.get(&number)).is_some_and(|entry| entry.queue.stream().confirmed_offset() == 0)
}
