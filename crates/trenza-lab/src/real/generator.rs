//! One shard of the load generator: a part of the fleet on real sockets.

use std::collections::BTreeMap;

use anyhow::Result;
use hdrhistogram::Histogram;
use itertools::Itertools;

use super::clock::Clock;
use super::partitions::Partitions;
use crate::fleet::{Backend, Datagram, Fleet};
use crate::plan::Plan;
use crate::report::{GeneratorStats, Report};
use crate::scenario::BlockedDirection;
use crate::time::{MILLISECOND, SECOND, Time, to_milliseconds};

/// Bounds the work of one visit to a vehicle whose links are all slow.
pub const MAX_LOOKAHEAD: Time = 20 * MILLISECOND;

/// What carries datagrams between the emulated NATs and the backend.
pub trait Sockets {
    /// The datagrams from the backend that the kernel dropped before these `shards` read them.
    fn count_drops(shards: &[&Self]) -> Result<u64>;

    /// Sends `datagrams`, and may reorder those of different sources.
    fn send_datagrams(&mut self, datagrams: &mut [Datagram]) -> Result<()>;

    /// Passes the waiting datagrams to `deliver`, with their emulated destinations.
    fn receive_datagrams(&mut self, deliver: impl FnMut(Datagram)) -> Result<()>;
}

pub struct Generator<'a, S> {
    pub fleet: Fleet<'a>,
    pub sockets: S,
    uplink_partitions: Partitions,
    downlink_partitions: Partitions,
    /// How late each packet was sent, in microseconds.
    pub lag: Histogram<u64>,
    /// The packets that passed the limit on lag, by the second in which they were due.
    late_packets: BTreeMap<u64, u64>,
    /// The due times and datagrams of a turn; empty between turns.
    output: (Vec<Time>, Vec<Datagram>),
}

impl<'a, S: Sockets> Generator<'a, S> {
    /// The generator of the vehicles with these `indices`. See [`Fleet::new`].
    pub fn new(
        plan: &'a Plan,
        backend: &'a Backend,
        indices: &[usize],
        max_lookahead: Time,
        sockets: S,
    ) -> Result<Self> {
        let list_partitions = |direction| Partitions::new(plan, &backend.addresses, direction);
        Ok(Self {
            fleet: Fleet::new(plan, backend, indices, max_lookahead)?,
            uplink_partitions: list_partitions(BlockedDirection::Uplink),
            downlink_partitions: list_partitions(BlockedDirection::Downlink),
            sockets,
            lag: Histogram::new(3)?,
            late_packets: BTreeMap::new(),
            output: Default::default(),
        })
    }

    fn record_lag(&mut self, due_time: Time, lag: Time) -> Result<()> {
        if to_milliseconds(lag) > Report::MAX_LAG_MS {
            *self.late_packets.entry(due_time / SECOND).or_default() += 1;
        }
        Ok(self.lag.record(lag / 1000)?)
    }

    /// Exchanges the datagrams that are due, and runs vehicles for `visit_duration` at most.
    pub fn run_turn(&mut self, clock: Clock, end: Time, visit_duration: Time) -> Result<()> {
        let mut output = std::mem::take(&mut self.output);
        self.fleet.deliver_arrivals(clock.now(), |time, datagram| {
            if !self
                .uplink_partitions
                .is_blocked(datagram.destination, time)
            {
                output.extend([(time, datagram)])
            }
        });
        let (due_times, datagrams) = &mut output;
        self.sockets.send_datagrams(datagrams)?;
        let sent_time = clock.now();
        for (due_time, datagram) in due_times.drain(..).zip(datagrams.drain(..)) {
            self.record_lag(due_time, sent_time - due_time)?;
            self.fleet.recycle_buffer(datagram.payload);
        }
        self.output = output;
        self.sockets.receive_datagrams(|datagram| {
            let now = clock.now();
            if !self.downlink_partitions.is_blocked(datagram.source, now) {
                self.fleet.receive(now, datagram)
            }
        })?;
        let now = clock.now();
        self.fleet
            .visit_vehicles(now.min(end - 1), || clock.now() >= now + visit_duration);
        Ok(())
    }
}

pub fn summarize_generators<S: Sockets>(
    generators: &[Generator<S>],
    thread_count: usize,
) -> Result<GeneratorStats> {
    let mut lag = Histogram::<u64>::new(3)?;
    generators
        .iter()
        .try_for_each(|generator| lag.add(&generator.lag))?;
    let sockets: Vec<&S> = generators
        .iter()
        .map(|generator| &generator.sockets)
        .collect();
    let late_packets = generators
        .iter()
        .flat_map(|generator| generator.late_packets.clone());
    Ok(GeneratorStats {
        thread_count: thread_count.min(generators.len()),
        lag_p999_ms: lag.value_at_quantile(0.999) as f64 / 1e3,
        lag_max_ms: lag.max() as f64 / 1e3,
        late_packets: late_packets.into_grouping_map().sum().into_iter().collect(),
        dropped_packets: S::count_drops(&sockets)?,
        backend_dropped_packets: 0,
    })
}
