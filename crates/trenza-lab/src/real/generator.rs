//! One thread of the load generator: a part of the fleet on real sockets.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use hdrhistogram::Histogram;
use itertools::Itertools;

use super::clock::Clock;
use crate::fleet::{Datagram, Fleet};
use crate::report::{GeneratorStats, Report};
use crate::time::{MILLISECOND, SECOND, Time, to_milliseconds};

/// The interval at which a thread serves its sockets. It never waits on them, because the backend
/// would pay for waking it.
const TICK: Time = MILLISECOND;
/// Bounds the work of one visit to a vehicle whose links are all slow.
pub const MAX_LOOKAHEAD: Time = 20 * MILLISECOND;

/// What carries datagrams between the emulated NATs and the backend.
pub trait Sockets {
    /// The datagrams from the backend that the kernel dropped before these `threads` read them.
    fn count_drops(threads: &[&Self]) -> Result<u64>;

    /// Sends `datagrams`, and may reorder those of different sources.
    fn send_datagrams(&mut self, datagrams: &mut [Datagram]) -> Result<()>;

    /// Passes the waiting datagrams to `deliver`, with their emulated destinations.
    fn receive_datagrams(&mut self, deliver: impl FnMut(Datagram)) -> Result<()>;
}

pub struct Generator<'a, S> {
    pub fleet: Fleet<'a>,
    pub sockets: S,
    /// How late each packet was sent, in microseconds.
    pub lag: Histogram<u64>,
    /// The packets that passed the limit on lag, by the second in which they were due.
    late_packets: BTreeMap<u64, u64>,
}

impl<'a, S: Sockets> Generator<'a, S> {
    pub fn new(fleet: Fleet<'a>, sockets: S) -> Result<Self> {
        Ok(Self {
            fleet,
            sockets,
            lag: Histogram::new(3)?,
            late_packets: BTreeMap::new(),
        })
    }

    fn record_lag(&mut self, due_time: Time, lag: Time) -> Result<()> {
        if to_milliseconds(lag) > Report::MAX_LAG_MS {
            *self.late_packets.entry(due_time / SECOND).or_default() += 1;
        }
        Ok(self.lag.record(lag / 1000)?)
    }

    /// Runs until `end`, or until another thread sets `is_aborted`.
    pub fn run(&mut self, clock: Clock, end: Time, is_aborted: &AtomicBool) -> Result<()> {
        let mut output: (Vec<Time>, Vec<Datagram>) = Default::default();
        clock.sleep_until(0);
        while clock.now() < end && !is_aborted.load(Ordering::Relaxed) {
            let tick = clock.now();
            self.fleet
                .deliver_arrivals(tick, |time, datagram| output.extend([(time, datagram)]));
            let (due_times, datagrams) = &mut output;
            self.sockets.send_datagrams(datagrams)?;
            let sent_time = clock.now();
            for (due_time, datagram) in due_times.drain(..).zip(datagrams.drain(..)) {
                self.record_lag(due_time, sent_time - due_time)?;
                self.fleet.recycle_buffer(datagram.payload);
            }
            self.sockets
                .receive_datagrams(|datagram| self.fleet.receive(clock.now(), datagram))?;
            // Vehicles get a share of the time even when the sockets have used up the tick.
            let limit = (tick + TICK).max(clock.now() + TICK / 2);
            self.fleet
                .visit_vehicles(clock.now().min(end - 1), || clock.now() >= limit);
            clock.sleep_until(tick + TICK);
        }
        Ok(())
    }
}

pub fn summarize_generators<S: Sockets>(generators: &[Generator<S>]) -> Result<GeneratorStats> {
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
        thread_count: generators.len(),
        lag_p999_ms: lag.value_at_quantile(0.999) as f64 / 1e3,
        lag_max_ms: lag.max() as f64 / 1e3,
        late_packets: late_packets.into_grouping_map().sum().into_iter().collect(),
        dropped_packets: S::count_drops(&sockets)?,
        backend_dropped_packets: 0,
    })
}
