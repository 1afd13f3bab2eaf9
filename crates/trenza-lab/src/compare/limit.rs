//! What recorded uplinks allow at best: bounds that no sender can pass.
//!
//! The ideal sender knows the traces in advance, builds no queue, sends no upload, and sends each
//! byte once, in full packets. Samples go first, and frames get the rest.

use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use trenza_emulator::{Capacity, LinkConfig, Trace};

use super::case::Case;
use super::metric::Recording;
use super::trial::{DRAIN_TIMEOUT, Outcome};
use super::workload::{FRAME_INTERVAL, SAMPLE_BYTES, SAMPLE_INTERVAL, WARM_UP, get_frame_bytes};
use crate::stack::FRAME_DEADLINE;

/// Less the shortest IPv4, UDP and QUIC headers and the authentication tag.
const PAYLOAD_BYTES: u64 = Trace::OPPORTUNITY_BYTES - 20 - 8 - 2 - 16;
/// The resolution of a trace.
const SLOT_DURATION: Duration = Duration::from_millis(1);

/// Payload that one link can send at one time.
struct Slot {
    departure: Duration,
    arrival: Duration,
    free_bytes: u64,
}

/// The ideal sender's result for each of `seeds`, if `case` has traces.
pub fn list_limits(case: &Case, seeds: &[u64]) -> Result<Vec<Outcome>> {
    let seeds = seeds.iter().filter(|_| case.has_traces());
    seeds.map(|seed| compute_limit(case, *seed)).collect()
}

fn compute_limit(case: &Case, seed: u64) -> Result<Outcome> {
    let duration = WARM_UP + Duration::from_secs_f64(case.duration_s);
    let links = case.build_link_configs(seed, Duration::ZERO)?;
    let recording = run_ideal_sender(&links, duration);
    let values = case.checks.iter();
    Ok(Outcome {
        seed,
        values: values
            .map(|check| Some(check.metric.evaluate(case, &recording)))
            .collect(),
        ..Outcome::default()
    })
}

fn run_ideal_sender(links: &[LinkConfig], duration: Duration) -> Recording {
    let list_times = |interval: Duration| {
        let indices = (0..duration.div_duration_f64(interval) as u32)
            .map(move |index| (index, interval * index));
        indices.filter(|(_, time)| *time >= WARM_UP)
    };
    let mut slots = links
        .iter()
        .flat_map(|link| list_slots(link, duration + DRAIN_TIMEOUT))
        .sorted_by_key(|slot| slot.arrival)
        .collect_vec();
    let mut previous_arrival = 0.0;
    let sample_ages = list_times(SAMPLE_INTERVAL)
        .map(|(_, time)| {
            previous_arrival = send_sample(&mut slots, time).max(previous_arrival);
            1e3 * (previous_arrival - time.as_secs_f64())
        })
        .collect();
    let frames = list_times(FRAME_INTERVAL).map(|(index, time)| (time, get_frame_bytes(index)));
    let frames = frames.collect_vec();
    // Only the number of frames on time is known.
    let mut frame_ages = vec![0.0; count_timely_frames(&mut slots, &frames)];
    frame_ages.resize(frames.len(), f64::INFINITY);
    Recording {
        sample_ages,
        frame_ages,
        ..Recording::default()
    }
}

fn list_slots(link: &LinkConfig, duration: Duration) -> Vec<Slot> {
    let Capacity::Trace { trace, offset, .. } = &link.uplink.capacity else {
        return Vec::new();
    };
    let create_slot = |departure: Duration| {
        let start = *offset + departure;
        let count = trace.count_bytes(start..start + SLOT_DURATION) / Trace::OPPORTUNITY_BYTES;
        (count > 0).then_some(Slot {
            departure,
            arrival: departure + link.uplink.delay,
            free_bytes: count * PAYLOAD_BYTES,
        })
    };
    (0..duration.as_millis() as u32)
        .filter_map(|index| create_slot(SLOT_DURATION * index))
        .collect()
}

/// Takes the earliest of `slots`, which are in order of arrival, for a sample generated at `time`.
/// Returns the arrival time in seconds.
fn send_sample(slots: &mut [Slot], time: Duration) -> f64 {
    let mut unsent_bytes = u64::from(SAMPLE_BYTES);
    let first = slots.partition_point(|slot| slot.arrival < time);
    for slot in slots[first..]
        .iter_mut()
        .filter(|slot| slot.departure >= time)
    {
        let length = unsent_bytes.min(slot.free_bytes);
        slot.free_bytes -= length;
        unsent_bytes -= length;
        if unsent_bytes == 0 {
            return slot.arrival.as_secs_f64();
        }
    }
    f64::INFINITY
}

/// The most `frames`, each a time and a size, that can meet their deadlines if every link had the
/// shortest delay. Deadlines are in the order of generation, so a best schedule keeps that order.
fn count_timely_frames(slots: &mut [Slot], frames: &[(Duration, u32)]) -> usize {
    let delays = slots.iter().map(|slot| slot.arrival - slot.departure);
    let delay = delays.min().unwrap_or_default();
    slots.sort_by_key(|slot| slot.departure);
    let mut positions = vec![0];
    for slot in &*slots {
        positions.push(positions[positions.len() - 1] + slot.free_bytes);
    }
    let find_position = |time| positions[slots.partition_point(|slot| slot.departure < time)];
    // For each number of frames, the least position in the capacity at which all of them are transmitted.
    let mut ends = vec![0];
    for &(time, size) in frames {
        let start = find_position(time);
        let limit = find_position(time + FRAME_DEADLINE + SLOT_DURATION - delay);
        ends.push(u64::MAX);
        for count in (1..ends.len()).rev() {
            let end = ends[count - 1].max(start) + u64::from(size);
            if end <= limit {
                ends[count] = ends[count].min(end);
            }
        }
        ends.pop_if(|end| *end == u64::MAX);
    }
    ends.len() - 1
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// One opportunity in each millisecond of 10 s, except in `outage_ms`.
    fn build_link(rtt_ms: u64, outage_ms: std::ops::Range<u32>) -> LinkConfig {
        let mut times = (1..=10_000).filter(|time| !outage_ms.contains(time));
        let mut link = LinkConfig::new(1, 1, Duration::from_millis(rtt_ms));
        link.uplink.capacity = Capacity::Trace {
            trace: Arc::new(times.join("\n").parse().unwrap()),
            offset: Duration::ZERO,
            scale: 1.0,
        };
        link
    }

    /// The worst age in milliseconds and the number of late frames.
    fn measure_limit(links: &[LinkConfig]) -> (f64, usize) {
        let recording = run_ideal_sender(links, Duration::from_secs(10));
        let late_frames = recording.frame_ages.iter().filter(|age| age.is_infinite());
        let worst_age = recording.sample_ages.iter().copied().fold(0.0, f64::max);
        (worst_age.round(), late_frames.count())
    }

    #[test]
    fn second_link_covers_an_outage() {
        let links = [build_link(30, 5000..7000), build_link(60, 0..0)];
        assert_eq!(measure_limit(&links), (30.0, 0));
    }

    #[test]
    fn outage_of_the_only_link_costs_the_frames_that_expire_in_it() {
        // 100 samples wait, and take until 7,013 ms. The frame of 6,240 ms is the first to leave in time.
        assert_eq!(measure_limit(&[build_link(30, 5000..7000)]), (2015.0, 31));
    }

    #[test]
    fn one_large_frame_gives_way_to_two_small_ones() {
        let time = Duration::from_millis(100);
        let mut slots = [Slot {
            departure: time,
            arrival: time,
            free_bytes: 1000,
        }];
        let frames = [900, 500, 500].map(|size| (Duration::ZERO, size));
        assert_eq!(count_timely_frames(&mut slots, &frames), 2);
    }
}
