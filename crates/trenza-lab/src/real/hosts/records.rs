//! Loads what the processes of one node or connector have recorded.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use crate::real::event_log::read_events;
use crate::real::system::UsageSample;
use crate::recording::{Event, EventKind, Recording, ResourceSample};
use crate::time::{MILLISECOND, Period, SECOND, Time};

/// How far two hosts' clocks may differ.
pub const CLOCK_TOLERANCE: Time = 200 * MILLISECOND;

pub fn add_known_events(recording: &mut Recording, events: Vec<Event>) -> Result<()> {
    let is_known = |event: &Event| (event.flow as usize) < recording.events.len();
    ensure!(events.iter().all(is_known), "it belongs to another run");
    recording.add_events(events);
    Ok(())
}

pub struct BackendRecords {
    /// When it read or accepted anything, in order.
    pub activity: Vec<Time>,
    /// The sum over its processes at each full second.
    pub samples: Vec<UsageSample>,
    /// The periods from each drain's timeout to the gateway's exit.
    pub drain_timeouts: Vec<Period>,
    /// The longest time from a scheduled crash to the exit.
    pub crash_delay: Time,
}

impl BackendRecords {
    /// Reads the files in `directory`, and adds their events before `end` to `recording`.
    pub fn load(directory: &Path, end: Time, recording: &mut Recording) -> Result<Self> {
        let mut records = Self {
            activity: Vec::new(),
            samples: vec![UsageSample::default(); (end / SECOND) as usize + 1],
            drain_timeouts: Vec::new(),
            crash_delay: 0,
        };
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("events") => records.load_events(&path, end, recording)?,
                Some("usage") => records.add_samples(&fs::read_to_string(path)?),
                Some("drains") => {
                    for line in fs::read_to_string(path)?.lines() {
                        records.drain_timeouts.push(serde_json::from_str(line)?);
                    }
                }
                Some("crashes") => {
                    for line in fs::read_to_string(path)?.lines() {
                        records.crash_delay = records.crash_delay.max(line.parse()?);
                    }
                }
                _ => {}
            }
        }
        records.activity.sort_unstable();
        Ok(records)
    }

    /// Adds its CPU time and memory to `totals`, which has a sample for each full second.
    pub fn add_usage(&self, totals: &mut [ResourceSample]) {
        for (total, sample) in totals.iter_mut().zip(&self.samples) {
            total.memory_bytes += sample.resident_bytes;
            let cpu = total.cpu.get_or_insert_default();
            cpu.user += sample.user_s;
            cpu.kernel += sample.kernel_s;
            cpu.machine += sample.machine_s;
        }
    }

    fn load_events(&mut self, path: &Path, end: Time, recording: &mut Recording) -> Result<()> {
        let mut events = Vec::new();
        read_events(path, |event| events.push(event))?;
        events.retain(|event| match event.kind {
            // By a faster clock, a read whose receipt has reached the vehicle may lie after the end.
            EventKind::Read(_) => event.time < end + CLOCK_TOLERANCE,
            // The last files are verified after the run.
            EventKind::Stored(_) | EventKind::IntegrityError(_) => true,
            _ => event.time < end,
        });
        let inputs = events
            .iter()
            .filter(|event| matches!(event.kind, EventKind::Read(_) | EventKind::Accepted));
        self.activity.extend(inputs.map(|event| event.time));
        add_known_events(recording, events)
    }

    /// Adds one process's lines, of which a kill may have cut the last short.
    fn add_samples(&mut self, text: &str) {
        let mut samples = text
            .lines()
            .map_while(|line| serde_json::from_str::<UsageSample>(line).ok())
            .peekable();
        let mut latest = UsageSample::default();
        for (time_s, total) in (0..).zip(&mut self.samples) {
            if let Some(sample) = samples.next_if(|sample| sample.time_s == time_s) {
                latest = sample;
                total.resident_bytes += sample.resident_bytes;
                total.connection_count += sample.connection_count;
            }
            total.user_s += latest.user_s;
            total.kernel_s += latest.kernel_s;
            total.machine_s += latest.machine_s;
            total.dropped_packets += latest.dropped_packets;
            total.services_user_s += latest.services_user_s;
            total.services_kernel_s += latest.services_kernel_s;
            total.services_dropped_packets += latest.services_dropped_packets;
        }
    }
}
