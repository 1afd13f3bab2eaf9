//! The metrics of the backend's CPU time and memory.

use crate::recording::{CpuTimes, ResourceSample};
use crate::time::{Period, to_seconds};

/// The samples in `window`, with the last one at or before its start.
fn select_samples<'a>(samples: &'a [ResourceSample], window: &Period) -> &'a [ResourceSample] {
    let start = samples
        .partition_point(|sample| sample.time <= window.start)
        .saturating_sub(1);
    let end = samples.partition_point(|sample| sample.time <= window.end);
    &samples[start..end]
}

/// The CPU time in `window` divided by its length.
pub fn measure_cores(samples: &[ResourceSample], window: &Period) -> Option<CpuTimes> {
    let [first, .., last] = select_samples(samples, window) else {
        return None;
    };
    let (start, end, seconds) = (first.cpu?, last.cpu?, to_seconds(last.time - first.time));
    Some(CpuTimes {
        user: (end.user - start.user) / seconds,
        kernel: (end.kernel - start.kernel) / seconds,
        generator: (end.generator - start.generator) / seconds,
        machine: (end.machine - start.machine) / seconds,
    })
}

/// The memory at the start of `window`, and the peak within it.
pub fn measure_memory(samples: &[ResourceSample], window: &Period) -> Option<(u64, u64)> {
    let samples = select_samples(samples, window);
    Some((
        samples.first()?.memory_bytes,
        samples.iter().map(|sample| sample.memory_bytes).max()?,
    ))
}
