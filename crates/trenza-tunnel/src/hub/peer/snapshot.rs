//! What a hub passes on about one vehicle to the program that inherits its streams.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_proto::{Class, ClassSet, Instant};

use super::PeerStreams;
use crate::flow::FlowKey;
use crate::hub::connections::{Connections, ConnectionsSnapshot};
use crate::hub::introductions::{Introductions, IntroductionsSnapshot};
use crate::io::DatagramStream;
use crate::queue::QueueSnapshot;
use crate::segments::{Segments, SegmentsSnapshot};

#[derive(Debug, Deserialize, Serialize)]
pub(in crate::hub) struct PeerSnapshot<K> {
    /// Oldest first, each with the flows that are bound to it.
    streams: Vec<(K, QueueSnapshot, Vec<FlowKey>)>,
    introductions: IntroductionsSnapshot,
    rtt: Duration,
    /// The bits of a [`ClassSet`], once the vehicle has sent a notice.
    stalled_classes: Option<u8>,
    /// With the index of their class.
    stalled_flows: Vec<(FlowKey, u8)>,
    wait_duration: Option<Duration>,
    waiting: SegmentsSnapshot,
    connections: ConnectionsSnapshot,
}

impl<K> PeerSnapshot<K> {
    pub fn list_stream_ids(&self) -> impl Iterator<Item = &K> {
        self.streams.iter().map(|(id, ..)| id)
    }
}

impl<S: DatagramStream> PeerStreams<S> {
    pub fn take_snapshot<K>(&mut self, now: Instant, get_id: impl Fn(&S) -> K) -> PeerSnapshot<K> {
        let wait_time = self
            .wait_time
            .filter(|time| *time >= self.get_progress_time());
        let streams = self.entries.iter_mut().map(|(number, entry)| {
            let flows = (entry.flows.iter()).filter(|flow| self.flows.get(flow) == Some(number));
            (
                get_id(entry.queue.stream()),
                entry.queue.take_snapshot(now),
                flows.copied().collect(),
            )
        });
        PeerSnapshot {
            streams: streams.collect(),
            introductions: self.introductions.take_snapshot(now),
            rtt: self.paths[0].rtt,
            stalled_classes: self.has_notice.then(|| self.stalled_classes.bits()),
            stalled_flows: Vec::from_iter(
                (self.stalled_flows.iter()).map(|(flow, class)| (*flow, class.index() as u8)),
            ),
            wait_duration: wait_time.map(|time| now - time),
            waiting: self.waiting.take_snapshot(now),
            connections: self.connections.take_snapshot(now),
        }
    }

    /// The segments of a stream that has not been added wait for another.
    pub fn restore<K: Eq + Hash>(
        &mut self,
        snapshot_time: Instant,
        snapshot: PeerSnapshot<K>,
        get_id: impl Fn(&S) -> K,
    ) {
        self.paths
            .iter_mut()
            .for_each(|path| path.rtt = snapshot.rtt);
        self.has_notice = snapshot.stalled_classes.is_some();
        self.stalled_classes = ClassSet::from_bits(snapshot.stalled_classes.unwrap_or(0));
        let find_class = |(flow, index)| Some((flow, *Class::ALL.get(usize::from(index))?));
        self.stalled_flows = (snapshot.stalled_flows.into_iter().filter_map(find_class)).collect();
        self.wait_time = snapshot.wait_duration.map(|age| snapshot_time - age);
        self.waiting = Segments::restore(snapshot_time, snapshot.waiting);
        self.connections = Connections::restore(snapshot_time, snapshot.connections);
        self.removal_time = snapshot_time;
        let numbers = HashMap::<_, _>::from_iter(
            (self.entries.iter()).map(|(number, entry)| (get_id(entry.queue.stream()), *number)),
        );
        for (id, queue, flows) in snapshot.streams {
            match (numbers.get(&id))
                .and_then(|number| Some((*number, self.entries.get_mut(number)?)))
            {
                Some((number, entry)) => {
                    entry.queue.restore(snapshot_time, queue);
                    flows
                        .into_iter()
                        .for_each(|flow| self.bind_flow(number, flow));
                }
                None => self.keep_segments(snapshot_time, queue.into_segments(snapshot_time)),
            }
        }
        self.introductions = Introductions::restore(snapshot_time, snapshot.introductions);
    }
}
