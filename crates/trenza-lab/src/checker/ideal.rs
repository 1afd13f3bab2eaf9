//! The read times of an ideal sender, which are close to a lower bound for any transport.
//!
//! It knows the schedule in advance, so it never uses a link that is about to drop a packet and waits
//! for no validation or handshake. It has the whole capacity of each link that works in both directions,
//! metered or not, less the share that random loss takes. Any running node may read its messages.

use std::time::Duration;

use itertools::Itertools;
use trenza_emulator::{Capacity, Direction};

use crate::plan::{CellPlan, Flow, Plan, Usability};
use crate::time::{
    MILLISECOND, NEVER, Period, SECOND, Time, find_current_or_next, from_duration, measure,
    merge_periods, subtract_periods,
};

/// The resolution at which a recorded trace is read.
const TRACE_SLOT: Time = 10 * MILLISECOND;

/// Time in which one direction of a link carries payload at a constant rate.
struct Segment {
    period: Period,
    bytes_per_nanosecond: f64,
    delay: Time,
}

/// One direction of a link.
struct Channel {
    segments: Vec<Segment>,
    /// When the previous message has left.
    idle_time: Time,
}

/// Sends the messages of one flow, in order.
pub(super) struct IdealSender {
    channels: Vec<Channel>,
    /// The periods in which a node runs and the flow's reader is not paused.
    readable_periods: Vec<Period>,
    /// The periods without a reader or a link.
    outages: Vec<Period>,
    previous_read: Time,
}

impl IdealSender {
    pub(super) fn new(plan: &Plan, links: &[Usability], flow: &Flow) -> Self {
        let direction = match flow.is_uplink() {
            true => Direction::Uplink,
            false => Direction::Downlink,
        };
        let profile_names = &plan.get_group(flow.vehicle as usize).links;
        let channels = links.iter().map(|link| {
            let cell = plan.cells.get(&profile_names[&link.link.interface]);
            let cell = cell.filter(|_| flow.is_uplink());
            Channel {
                segments: list_segments(link, cell, direction, plan.duration),
                idle_time: 0,
            }
        });
        let readable_periods = (0..plan.nodes.len()).flat_map(|node| {
            let outages = [&plan.list_node_outages(node)[..], &flow.reader_pauses].concat();
            subtract_periods(0..NEVER, &merge_periods(outages))
        });
        let (channels, readable_periods) =
            (channels.collect_vec(), merge_periods(readable_periods));
        let segments = channels.iter().flat_map(|channel| &channel.segments);
        let coverage = merge_periods(segments.map(|segment| segment.period.clone()));
        let outages = [&coverage, &readable_periods]
            .map(|periods| subtract_periods(0..plan.duration, periods));
        Self {
            channels,
            readable_periods,
            outages: merge_periods(outages.concat()),
            previous_read: 0,
        }
    }

    /// The time from `ideal_read` to `read`, without outages. One lost packet just before an outage
    /// would otherwise count as the whole of it.
    pub(super) fn measure_excess(&self, ideal_read: Time, read: Time) -> Time {
        if read == NEVER && ideal_read < read {
            return NEVER;
        }
        subtract_periods(ideal_read..read, &self.outages)
            .iter()
            .map(measure)
            .sum()
    }

    /// Returns when a message of `length` bytes that is generated at `time` is read.
    pub(super) fn send_message(&mut self, time: Time, length: u64) -> Time {
        let options = self.channels.iter_mut().filter_map(|channel| {
            let crossing = channel.predict_crossing(time, length)?;
            Some((channel, crossing))
        });
        let Some((channel, crossing)) = options.min_by_key(|(_, crossing)| crossing.end) else {
            return NEVER;
        };
        channel.idle_time = crossing.start;
        let readable = find_current_or_next(&self.readable_periods, crossing.end);
        let read = readable.map_or(NEVER, |period| period.start.max(crossing.end));
        self.previous_read = self.previous_read.max(read);
        self.previous_read
    }
}

impl Channel {
    /// From the departure of the last of `length` bytes that are ready at `time` to its arrival.
    fn predict_crossing(&self, time: Time, length: u64) -> Option<Period> {
        let ready_time = time.max(self.idle_time);
        let first = self
            .segments
            .partition_point(|segment| segment.period.end <= ready_time);
        let mut unsent_bytes = length as f64;
        for segment in &self.segments[first..] {
            let start = segment.period.start.max(ready_time);
            let departure = start + (unsent_bytes / segment.bytes_per_nanosecond) as Time;
            if departure <= segment.period.end {
                return Some(departure..departure + segment.delay);
            }
            unsent_bytes -= (segment.period.end - start) as f64 * segment.bytes_per_nanosecond;
        }
        None
    }
}

fn list_segments(
    link: &Usability,
    cell: Option<&CellPlan>,
    direction: Direction,
    end: Time,
) -> Vec<Segment> {
    let states = &link.link.states;
    let cell_rates = cell.map_or(&[(0, u64::MAX)][..], |cell| &cell.rates);
    let mut edges: Vec<Time> = states.iter().map(|state| state.start).collect();
    edges.extend(cell_rates.iter().map(|(time, _)| *time).chain([end]));
    edges.extend(
        link.bursts
            .iter()
            .flat_map(|burst| [burst.start, burst.end]),
    );
    let mut capacities = states
        .iter()
        .map(|state| &state.config.channel(direction).capacity);
    if capacities.any(|capacity| matches!(capacity, Capacity::Trace { .. })) {
        edges.extend((0..end).step_by(TRACE_SLOT as usize));
    }
    let create_segment = |(start, end): (Time, Time)| {
        let state = &states[states.partition_point(|state| state.start <= start) - 1];
        let (_, cell_rate) = cell_rates[cell_rates.partition_point(|(time, _)| *time <= start) - 1];
        let channel = state.config.channel(direction);
        let to_byte_rate = |bit_rate: u64| bit_rate as f64 / (8 * SECOND) as f64;
        let rate = match &channel.capacity {
            Capacity::Rate(rate) => to_byte_rate(*rate),
            Capacity::Trace {
                trace,
                offset,
                scale,
            } => {
                let [first, last] = [start, end].map(|time| *offset + Duration::from_nanos(time));
                trace.count_bytes(first..last) as f64 * scale / measure(&(start..end)) as f64
            }
        };
        let bytes_per_nanosecond =
            rate.min(to_byte_rate(cell_rate)) * (1.0 - channel.loss_probability);
        let is_blocked = !state.is_up
            || state.is_stalled
            || state.black_holes.contains(&true)
            || find_current_or_next(&link.bursts, start).is_some_and(|burst| burst.start <= start);
        (!is_blocked && bytes_per_nanosecond > 0.0).then_some(Segment {
            period: start..end,
            bytes_per_nanosecond,
            delay: from_duration(channel.delay),
        })
    };
    let periods = edges.into_iter().sorted_unstable().dedup().tuple_windows();
    periods.filter_map(create_segment).collect()
}
