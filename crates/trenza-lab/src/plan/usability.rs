//! When a link is usable, from the schedule alone.

use std::time::Duration;

use trenza_emulator::{BurstSchedule, Capacity};

use super::{CellPlan, LinkPlan, LinkState, Plan};
use crate::time::{
    MILLISECOND, Period, SECOND, Time, find_current_or_next, from_duration, intersect, measure,
    merge_periods, subtract_periods,
};

const MAX_LOSS_PROBABILITY: f64 = 0.05;
/// A usable link offers at least this many bits a second.
const MIN_UPLINK_RATE: u64 = 200_000;
const TRACE_SLOT: Time = 250 * MILLISECOND;
const MIN_USABLE_PERIOD: Time = SECOND;

/// The usable time of one link.
pub struct Usability {
    /// The link's plan.
    pub link: LinkPlan,
    /// The usable periods, each at least 1 s long.
    pub periods: Vec<Period>,
    /// The loss bursts.
    pub bursts: Vec<Period>,
    /// The usable time, split where the link's state changes.
    segments: Vec<Segment>,
}

/// Usable time with constant parameters.
struct Segment {
    period: Period,
    one_way_delay: Time,
    /// 1 s + 3 x (`rtt_ms` + `jitter_ms`).
    recovery_bound: Time,
}

impl Plan {
    /// The usability of each link of `vehicle`.
    pub fn find_usability(&self, vehicle: usize) -> Vec<Usability> {
        let profile_names = self.get_group(vehicle).links.values();
        let links = self.plan_links(vehicle).into_iter().zip(profile_names);
        links
            .map(|(link, name)| Usability::new(link, self.cells.get(name), self.duration))
            .collect()
    }
}

impl Usability {
    fn new(link: LinkPlan, cell: Option<&CellPlan>, duration: Time) -> Self {
        let ends = link
            .states
            .iter()
            .skip(1)
            .map(|state| state.start)
            .chain([duration]);
        let states: Vec<(Period, &LinkState)> = link
            .states
            .iter()
            .zip(ends)
            .map(|(state, end)| (state.start..end, state))
            .collect();
        let bursts = list_bursts(link.seed, &states);
        let mut holes = bursts.clone();
        holes.extend(
            cell.into_iter()
                .flat_map(|cell| list_cell_holes(cell, duration)),
        );
        for (period, state) in &states {
            holes.extend(list_state_holes(period, state));
        }
        holes.retain(|hole| !hole.is_empty());
        let mut periods = subtract_periods(0..duration, &merge_periods(holes));
        periods.retain(|period| measure(period) >= MIN_USABLE_PERIOD);
        let unusable = subtract_periods(0..duration, &periods);
        let segments = states.iter().flat_map(|(period, state)| {
            let channel = &state.config.uplink;
            subtract_periods(period.clone(), &unusable)
                .into_iter()
                .map(|period| Segment {
                    period,
                    one_way_delay: from_duration(channel.delay),
                    recovery_bound: SECOND + 6 * from_duration(channel.delay + channel.jitter),
                })
        });
        Self {
            segments: segments.collect(),
            periods,
            bursts,
            link,
        }
    }

    fn get_segments_from(&self, time: Time) -> &[Segment] {
        &self.segments[self
            .segments
            .partition_point(|segment| segment.period.end <= time)..]
    }

    /// The first usable instant at or after `time`, plus half the RTT.
    pub fn find_earliest_arrival(&self, time: Time) -> Option<Time> {
        let segment = self.get_segments_from(time).first()?;
        Some(segment.period.start.max(time) + segment.one_way_delay)
    }

    /// For how long the link has been usable at `time`.
    pub fn measure_usable_time(&self, time: Time) -> Time {
        find_current_or_next(&self.periods, time)
            .map_or(0, |period| time.saturating_sub(period.start))
    }

    /// The first period within `stall` that is usable throughout and as long as the recovery bound,
    /// where that is at most `max_bound`.
    pub fn find_recovery_period(&self, stall: &Period, max_bound: Time) -> Option<Period> {
        self.list_usable_parts(stall.clone())
            .find(|(part, bound)| measure(part).min(max_bound) >= *bound)
            .map(|(part, bound)| part.start..part.start + bound)
    }

    /// Each run of adjacent segments within `stall`, in order of start and end, with its recovery
    /// bound. Where the RTT changes within a run, its largest value counts.
    pub fn list_usable_parts(&self, stall: Period) -> impl Iterator<Item = (Period, Time)> {
        let segments = self.get_segments_from(stall.start);
        let count = segments.partition_point(|segment| segment.period.start < stall.end);
        let runs = segments[..count].chunk_by(|first, next| first.period.end >= next.period.start);
        runs.flat_map(|run| (0..run.len()).map(|first| &run[first..]))
            .flat_map(move |run| {
                let start = run[0].period.start.max(stall.start);
                run.iter().scan(0, move |bound, segment| {
                    *bound = segment.recovery_bound.max(*bound);
                    Some((start..segment.period.end.min(stall.end), *bound))
                })
            })
    }
}

/// The link model restarts its burst schedule whenever the burst parameters change.
fn list_bursts(seed: u64, states: &[(Period, &LinkState)]) -> Vec<Period> {
    let runs =
        states.chunk_by(|(_, first), (_, second)| first.config.bursts == second.config.bursts);
    runs.flat_map(|run| {
        let period = run[0].0.start..run[run.len() - 1].0.end;
        BurstSchedule::new(
            seed,
            run[0].1.config.bursts,
            Duration::from_nanos(period.start),
        )
        .map(|burst| from_duration(burst.start)..from_duration(burst.end))
        .take_while(move |burst| burst.start < period.end)
        .map(move |burst| burst.start..burst.end.min(period.end))
    })
    .collect()
}

fn list_cell_holes(cell: &CellPlan, duration: Time) -> impl Iterator<Item = Period> {
    let ends = cell
        .rates
        .iter()
        .skip(1)
        .map(|(time, _)| *time)
        .chain([duration]);
    let rates = cell.rates.iter().zip(ends);
    rates
        .filter(|((_, rate), _)| *rate < MIN_UPLINK_RATE * cell.link_count as u64)
        .map(|((start, _), end)| *start..end)
}

fn list_state_holes(period: &Period, state: &LinkState) -> Vec<Period> {
    let uplink = &state.config.uplink;
    let is_blocked = !state.is_up || state.is_stalled || state.black_holes.contains(&true);
    let is_slow = matches!(uplink.capacity, Capacity::Rate(rate) if rate < MIN_UPLINK_RATE);
    if is_blocked || is_slow || uplink.loss_probability > MAX_LOSS_PROBABILITY {
        return vec![period.clone()];
    }
    let Capacity::Trace {
        trace,
        offset,
        scale,
    } = &uplink.capacity
    else {
        return Vec::new();
    };
    let min_slot_bytes = (MIN_UPLINK_RATE / 8 * TRACE_SLOT / SECOND) as f64;
    let to_position = |time| *offset + Duration::from_nanos(time);
    (period.start / TRACE_SLOT..period.end.div_ceil(TRACE_SLOT))
        .map(|slot| slot * TRACE_SLOT..(slot + 1) * TRACE_SLOT)
        .filter(|slot| {
            (trace.count_bytes(to_position(slot.start)..to_position(slot.end)) as f64 * scale)
                < min_slot_bytes
        })
        .map(|slot| intersect(&slot, period))
        .collect()
}
