//! Merges the records of all processes, and runs the checker on them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use comfy_table::{Table, presets};
use hdrhistogram::Histogram;

use super::fleet::ShareRecord;
use super::outages::locate_outage;
use super::records::{BackendRecords, CLOCK_TOLERANCE, add_known_events};
use super::{RunDirectory, Settings};
use crate::plan::Plan;
use crate::recording::{CpuTimes, Recording, ResourceSample};
use crate::report::{GeneratorStats, Report};
use crate::time::{MILLISECOND, Period, SECOND, Time, merge_periods, to_seconds};

/// How long after its scheduled time a process that the lab itself kills may still deliver.
const KILL_TOLERANCE: Time = 50 * MILLISECOND;
/// The table's columns are a multiple of this interval apart.
const TABLE_INTERVAL_S: usize = 10;
const MAX_TABLE_COLUMN_COUNT: usize = 22;

/// The arguments of `hosts check`.
#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    directory: RunDirectory,
    /// Writes the report to this file as JSON.
    #[arg(long)]
    report: Option<PathBuf>,
    /// How far from its scheduled time a node_crash, node_pause or site_crash may have started.
    #[arg(long, default_value_t = 5)]
    fault_tolerance_s: u32,
}

pub fn check_records(arguments: CheckArguments) -> Result<bool> {
    let (settings, mut plan) = arguments.directory.load_plan()?;
    let tolerance =
        (!settings.is_local).then_some(Time::from(arguments.fault_tolerance_s) * SECOND);
    let (recording, stats) = merge_records(&arguments.directory, &settings, &mut plan, tolerance)?;
    let report = Report::new(&plan, recording, Some(stats));
    print!("{report}");
    if let Some(path) = arguments.report {
        fs::write(&path, serde_json::to_string_pretty(&report)? + "\n")
            .with_context(|| format!("cannot write report {}", path.display()))?;
    }
    Ok(report.is_success())
}

/// Merges the records in `directory`, and prints each node's connections and the memory over time.
///
/// With a `fault_tolerance`, each outage in `plan` moves to the time at which the operator caused it.
/// A drain that timed out has reset its connections like a crash, and becomes a downtime.
pub(super) fn merge_records(
    directory: &RunDirectory,
    settings: &Settings,
    plan: &mut Plan,
    fault_tolerance: Option<Time>,
) -> Result<(Recording, GeneratorStats)> {
    let create_sample = |time_s| ResourceSample {
        time: time_s * SECOND,
        memory_bytes: 0,
        cpu: Some(CpuTimes::default()),
    };
    let resources = Vec::from_iter((0..=plan.duration / SECOND).map(create_sample));
    let [mut gateways, mut connectors, mut services] = [(); 3].map(|()| resources.clone());
    let crash_delay = if settings.is_local {
        KILL_TOLERANCE
    } else {
        CLOCK_TOLERANCE
    };
    let mut recording = Recording {
        crash_delay,
        fault_tolerance: fault_tolerance.unwrap_or(0),
        resources,
        ..Recording::new(plan)
    };
    let paths = (0..settings.share_count).map(|index| directory.locate_share_record(index));
    let mut stats = merge_shares(paths, &mut recording)?;
    let duration = plan.duration;
    let mut add_backend = |path: PathBuf, totals: &mut [ResourceSample]| {
        let records = BackendRecords::load(&path, duration, &mut recording)
            .with_context(|| format!("cannot load the records in {}", path.display()))?;
        // A busy host kills late, and the process delivers until then.
        recording.crash_delay = recording.crash_delay.max(records.crash_delay);
        records.add_usage(&mut recording.resources);
        records.add_usage(totals);
        for (total, sample) in services.iter_mut().zip(&records.samples) {
            total.cpu.get_or_insert_default().user += sample.services_user_s;
            total.cpu.get_or_insert_default().kernel += sample.services_kernel_s;
        }
        let last = records.samples.last().copied().unwrap_or_default();
        stats.backend_dropped_packets += last.dropped_packets;
        stats.dropped_packets += last.services_dropped_packets;
        anyhow::Ok(records)
    };
    let mut table = Table::new();
    let interval_s =
        (gateways.len().div_ceil(MAX_TABLE_COLUMN_COUNT)).next_multiple_of(TABLE_INTERVAL_S);
    let times_s = (0..gateways.len()).step_by(interval_s);
    table.load_style(presets::NOTHING);
    table.set_header(
        ["Node".to_owned()]
            .into_iter()
            .chain(times_s.map(|time_s| format!("{time_s} s"))),
    );
    for (index, node) in plan.nodes.iter_mut().enumerate() {
        let records = add_backend(directory.locate_node_records(index), &mut gateways)?;
        if let Some(tolerance) = fault_tolerance {
            // The lab itself pauses the shipped programs, on schedule.
            let pauses = node
                .pauses
                .iter_mut()
                .filter(|_| !settings.programs.is_enabled);
            align_outages(
                &format!("Node {index}"),
                node.downtimes.iter_mut().chain(pauses),
                &records.activity,
                tolerance,
            );
        }
        node.downtimes = merge_periods(node.downtimes.drain(..).chain(records.drain_timeouts));
        let samples = records.samples.iter().step_by(interval_s);
        table.add_row(
            [index]
                .into_iter()
                .chain(samples.map(|sample| sample.connection_count)),
        );
    }
    let connector_count = settings.connector_addresses.len();
    for index in 0..connector_count {
        let records = add_backend(directory.locate_connector_records(index), &mut connectors)?;
        if let Some(tolerance) = fault_tolerance.filter(|_| settings.has_real_sites) {
            let mut downtimes = plan.plan_connector(index).downtimes;
            let name = format!("Connector {index}");
            align_outages(&name, downtimes.iter_mut(), &records.activity, tolerance);
            plan.observed_connector_downtimes.insert(index, downtimes);
        }
    }
    for (name, samples) in [("Nodes' MiB", &gateways), ("Connectors' MiB", &connectors)] {
        let columns = samples.iter().step_by(interval_s);
        let cells = columns.map(|sample| (sample.memory_bytes >> 20).to_string());
        if samples.iter().any(|sample| sample.memory_bytes > 0) {
            table.add_row([name.to_owned()].into_iter().chain(cells));
        }
    }
    println!("\nConnections:\n{table}\n");
    if settings.is_local {
        // Every backend has sampled the same machine.
        for cpu in recording
            .resources
            .iter_mut()
            .flat_map(|sample| &mut sample.cpu)
        {
            cpu.machine /= (plan.nodes.len() + connector_count) as f64;
        }
    }
    if settings.programs.is_enabled {
        let connectors = (connector_count > 0).then_some(("connectors", connectors));
        let kinds = [
            Some(("gateways", gateways)),
            connectors,
            Some(("services", services)),
        ];
        recording.program_resources = kinds.into_iter().flatten().collect();
    }
    Ok((recording, stats))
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
    let bytes = fs::read(path)?;
    ensure!(
        !bytes.is_empty(),
        "it is empty: its `hosts fleet` process has failed, or had not ended when it was copied"
    );
    let share: ShareRecord = postcard::from_bytes(&bytes)?;
    add_known_events(recording, share.events)?;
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

/// Prints each outage, since the verdict depends on its times.
fn align_outages<'a>(
    name: &str,
    outages: impl Iterator<Item = &'a mut Period>,
    activity: &[Time],
    tolerance: Time,
) {
    for outage in outages {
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
        println!("{name}, outage at {scheduled_s} s: {description}");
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
