//! Merges the records of all processes, and runs the checker on them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use comfy_table::{Table, presets};
use hdrhistogram::Histogram;

use super::RunDirectory;
use super::fleet::ShareRecord;
use super::node::UsageSample;
use super::outages::locate_outage;
use crate::plan::{NodePlan, Plan};
use crate::real::event_log::read_events;
use crate::recording::{CpuTimes, EventKind, Recording, ResourceSample};
use crate::report::{GeneratorStats, Report};
use crate::time::{MILLISECOND, SECOND, Time, to_seconds};

/// How far two hosts' clocks may differ.
const CLOCK_TOLERANCE: Time = 200 * MILLISECOND;
const TABLE_INTERVAL_S: usize = 10;

/// The arguments of `hosts check`.
#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    directory: RunDirectory,
    /// Writes the report to this file as JSON.
    #[arg(long)]
    report: Option<PathBuf>,
    /// How far from its scheduled time a node_crash or node_pause may have started.
    #[arg(long, default_value_t = 5)]
    fault_tolerance_s: u32,
}

pub fn check_records(arguments: CheckArguments) -> Result<bool> {
    let (settings, mut plan) = arguments.directory.load_plan()?;
    let create_sample = |time_s| ResourceSample {
        time: time_s * SECOND,
        memory_bytes: 0,
        cpu: Some(CpuTimes::default()),
    };
    let mut recording = Recording {
        crash_delay: CLOCK_TOLERANCE,
        resources: (0..=plan.duration / SECOND).map(create_sample).collect(),
        ..Recording::new(&plan)
    };
    let paths =
        (0..settings.share_count).map(|index| arguments.directory.locate_share_record(index));
    let mut stats = merge_shares(paths, &mut recording)?;
    let mut table = Table::new();
    let times_s = (0..recording.resources.len()).step_by(TABLE_INTERVAL_S);
    table.load_style(presets::NOTHING);
    table.set_header(
        ["Node".to_owned()]
            .into_iter()
            .chain(times_s.map(|time_s| format!("{time_s} s"))),
    );
    for index in 0..plan.nodes.len() {
        let path = arguments.directory.locate_node_records(index);
        let node = add_node(&path, &plan, &mut recording, &mut stats)
            .with_context(|| format!("cannot load the records in {}", path.display()))?;
        let tolerance = Time::from(arguments.fault_tolerance_s) * SECOND;
        align_outages(index, &mut plan.nodes[index], &node.activity, tolerance);
        let counts = node.connection_counts.into_iter().step_by(TABLE_INTERVAL_S);
        table.add_row([index].into_iter().chain(counts));
    }
    println!("\nConnections:\n{table}\n");
    let report = Report::new(&plan, recording, Some(stats));
    print!("{report}");
    if let Some(path) = arguments.report {
        fs::write(&path, serde_json::to_string_pretty(&report)? + "\n")
            .with_context(|| format!("cannot write report {}", path.display()))?;
    }
    Ok(report.is_success())
}

fn merge_shares(
    paths: impl IntoIterator<Item = PathBuf>,
    recording: &mut Recording,
) -> Result<GeneratorStats> {
    let (mut stats, mut lag) = (GeneratorStats::default(), Histogram::new(3)?);
    for path in paths {
        add_share(&path, recording, &mut stats, &mut lag)
            .with_context(|| format!("cannot load {}", path.display()))?;
    }
    stats.lag_p999_ms = lag.value_at_quantile(0.999) as f64 / 1e3;
    Ok(stats)
}

fn add_share(
    path: &Path,
    recording: &mut Recording,
    stats: &mut GeneratorStats,
    lag: &mut Histogram<u64>,
) -> Result<()> {
    let share: ShareRecord = postcard::from_bytes(&fs::read(path)?)?;
    check_flows(recording, &share.events)?;
    recording.add_events(share.events);
    for (vehicle, wire) in share.wires {
        *recording
            .wires
            .get_mut(vehicle)
            .context("it belongs to another run")? = wire;
    }
    for (sample, cpu_time_s) in recording.resources.iter_mut().zip(share.cpu_times_s) {
        sample.cpu.get_or_insert_default().generator += cpu_time_s;
    }
    for (lag_us, packet_count) in share.lag_counts {
        lag.record_n(lag_us, packet_count)?;
    }
    let payload = &mut recording.vehicle_stats.payload;
    payload.stream_bytes += share.stream_bytes;
    payload.retransmitted_bytes += share.retransmitted_bytes;
    payload.redundant_bytes += share.redundant_bytes;
    stats.thread_count += share.stats.thread_count;
    stats.lag_max_ms = stats.lag_max_ms.max(share.stats.lag_max_ms);
    stats.dropped_packets += share.stats.dropped_packets;
    for (second, packet_count) in share.stats.late_packets {
        *stats.late_packets.entry(second).or_default() += packet_count;
    }
    Ok(())
}

fn check_flows(recording: &Recording, events: &[crate::recording::Event]) -> Result<()> {
    let is_known = events
        .iter()
        .all(|event| (event.flow as usize) < recording.events.len());
    is_known.then_some(()).context("it belongs to another run")
}

struct NodeHistory {
    /// When it read or accepted anything, in order.
    activity: Vec<Time>,
    /// At each full second.
    connection_counts: Vec<usize>,
}

/// Adds the records of each of a node's processes.
fn add_node(
    directory: &Path,
    plan: &Plan,
    recording: &mut Recording,
    stats: &mut GeneratorStats,
) -> Result<NodeHistory> {
    let mut node = NodeHistory {
        activity: Vec::new(),
        connection_counts: vec![0; recording.resources.len()],
    };
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension() != Some("events".as_ref()) {
            continue;
        }
        let mut events = Vec::new();
        read_events(&path, |event| events.push(event))?;
        // By a faster clock, a read whose receipt has reached the vehicle may lie after the end.
        events.retain(|event| match event.kind {
            EventKind::Read(_) => event.time < plan.duration + CLOCK_TOLERANCE,
            _ => event.time < plan.duration,
        });
        let inputs = events
            .iter()
            .filter(|event| matches!(event.kind, EventKind::Read(_) | EventKind::Accepted));
        node.activity.extend(inputs.map(|event| event.time));
        check_flows(recording, &events)?;
        recording.add_events(events);

        let text = fs::read_to_string(path.with_extension("usage"))?;
        let mut samples = text
            .lines()
            .map_while(|line| serde_json::from_str::<UsageSample>(line).ok())
            .peekable();
        let mut latest = UsageSample::default();
        for (time_s, total) in recording.resources.iter_mut().enumerate() {
            if let Some(sample) = samples.next_if(|sample| sample.time_s == time_s as u64) {
                latest = sample;
                total.memory_bytes += sample.resident_bytes;
                node.connection_counts[time_s] += sample.connection_count;
            }
            let cpu = total.cpu.get_or_insert_default();
            cpu.user += latest.user_s;
            cpu.kernel += latest.kernel_s;
            cpu.machine += latest.machine_s;
        }
        stats.backend_dropped_packets += latest.dropped_packets;
    }
    node.activity.sort_unstable();
    Ok(node)
}

/// Prints each outage, since the verdict depends on its times.
fn align_outages(index: usize, node: &mut NodePlan, activity: &[Time], tolerance: Time) {
    for outage in node.downtimes.iter_mut().chain(&mut node.pauses) {
        let scheduled_s = to_seconds(outage.start);
        let observed = locate_outage(outage, activity, tolerance);
        let description =
            observed
                .as_ref()
                .map_or("no silence starts near it".to_owned(), |period| {
                    format!(
                        "silent from {:.3} s to {:.3} s",
                        to_seconds(period.start),
                        to_seconds(period.end)
                    )
                });
        println!("Node {index}, outage at {scheduled_s} s: {description}");
        *outage = observed.unwrap_or(outage.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag at p99.9 of a share with 10,000 prompt packets and one with `late_count` late packets.
    fn measure_lag_ms(late_count: u64) -> f64 {
        let directory = tempfile::tempdir().unwrap();
        let paths = [(1000, 10_000), (20_000, late_count)].map(|bucket| {
            let record = ShareRecord {
                lag_counts: vec![bucket],
                ..ShareRecord::default()
            };
            let path = directory.path().join(bucket.0.to_string());
            let mut bytes = Vec::new();
            postcard::to_extend(&record, &mut bytes).unwrap();
            fs::write(&path, bytes).unwrap();
            path
        });
        let scenario = toml::from_str(include_str!("../../../tests/hosts.toml")).unwrap();
        let mut recording = Recording::new(&Plan::new(scenario, 1.0, None).unwrap());
        merge_shares(paths, &mut recording)
            .unwrap()
            .lag_p999_ms
            .round()
    }

    #[test]
    fn lag_percentile_covers_the_packets_of_all_shares() {
        assert_eq!([9, 11].map(measure_lag_ms), [1.0, 20.0]);
    }
}
