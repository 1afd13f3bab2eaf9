//! A hub's streams from one vehicle.
//!
//! Invariant: a flow is sent on the stream that last carried one of its packets or its binding, and
//! otherwise on a shared stream (see [`Introductions`]). Each stream remembers a bounded number of flows, so the flows of one
//! stream cannot displace those of another.

use std::collections::{BTreeMap, HashMap, VecDeque};

use trenza_proto::{Class, Instant};

use super::introductions::Introductions;
use crate::flow::{Direction, FlowKey, FlowKind};
use crate::io::DatagramStream;
use crate::packet::Packet;
use crate::queue::{PathState, Queue};
use crate::stats::Stats;
use crate::wire::StreamInfo;

/// The flows that a shared stream remembers.
const MAX_SHARED_FLOW_COUNT: usize = 128;

struct Entry<S> {
    queue: Queue<S>,
    kind: FlowKind,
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
}

impl<S: DatagramStream> PeerStreams<S> {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            next_number: 0,
            flows: HashMap::new(),
            introductions: Introductions::new(),
            paths: Default::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn add_stream(&mut self, queue: Queue<S>, kind: FlowKind) -> u64 {
        self.next_number += 1;
        let flows = VecDeque::new();
        (self.entries).insert(self.next_number, Entry { queue, kind, flows });
        self.next_number
    }

    pub fn remove_stream(&mut self, number: u64) -> Option<Queue<S>> {
        let entry = self.entries.remove(&number)?;
        for flow in &entry.flows {
            unbind_flow(&mut self.flows, flow, number);
        }
        Some(entry.queue)
    }

    pub fn record_datagram(&mut self, now: Instant, number: u64, info: StreamInfo) {
        if let Some(entry) = self.entries.get_mut(&number) {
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
        if self.flows.insert(flow, number) == Some(number) {
            return;
        }
        self.introductions.remove_flow(&flow);
        entry.flows.retain(|other| *other != flow);
        entry.flows.push_back(flow);
        let limit = match entry.queue.is_dedicated {
            true => 1,
            false => MAX_SHARED_FLOW_COUNT,
        };
        for oldest in entry.flows.drain(..entry.flows.len().saturating_sub(limit)) {
            unbind_flow(&mut self.flows, &oldest, number);
        }
    }

    /// Returns `packet` if the vehicle has no stream for it.
    pub fn send_packet<'a>(&mut self, now: Instant, packet: Packet<'a>) -> Option<Packet<'a>> {
        let flow = packet.get_flow(Direction::Downlink);
        let number = (self.flows.get(&flow).copied())
            .or_else(|| {
                let number = self.find_default(Class::Realtime, flow.kind())?;
                (packet.count_segments() == 1 && self.introductions.try_introduce(now, flow))
                    .then_some(number)
            })
            .or_else(|| self.find_default(Class::Standard, flow.kind()));
        let Some(entry) = number.and_then(|number| self.entries.get_mut(&number)) else {
            return Some(packet);
        };
        let path = &mut self.paths[entry.queue.class.index()];
        entry.queue.send_packet(now, path, packet);
        None
    }

    /// Measures the queues, and lets each overdue RST discard what precedes it.
    pub fn handle_timeout(&mut self, now: Instant) {
        let mut aborted = Vec::new();
        for (number, entry) in &mut self.entries {
            let path = &mut self.paths[entry.queue.class.index()];
            entry.queue.update(now, path);
            aborted.extend(entry.queue.is_reset_overdue(now, path).then_some(*number));
        }
        for number in aborted {
            let queue = self.remove_stream(number);
            for mut reset in queue
                .into_iter()
                .flat_map(|queue| queue.into_last_packets(now))
            {
                self.send_packet(now, reset.as_packet());
            }
        }
    }

    pub fn add_stats(&self, stats: &mut Stats) {
        stats.stream_count += self.entries.len() as u64;
        for Entry { queue, flows, .. } in self.entries.values() {
            stats.flow_count += u64::from(queue.is_dedicated && !flows.is_empty());
            stats.queued_bytes += queue.held_bytes() as u64;
        }
    }

    /// The newest shared stream, since older ones may belong to a process that has ended.
    fn find_default(&self, class: Class, kind: FlowKind) -> Option<u64> {
        let is_default = |entry: &Entry<S>| {
            entry.kind == kind && !entry.queue.is_dedicated && entry.queue.class == class
        };
        Some(*self.entries.iter().rfind(|(_, each)| is_default(each))?.0)
    }
}

fn unbind_flow(flows: &mut HashMap<FlowKey, u64>, flow: &FlowKey, number: u64) {
    if flows.get(flow) == Some(&number) {
        flows.remove(flow);
    }
}
