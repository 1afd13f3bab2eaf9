//! The outcome of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::checker::resources::{measure_cores, measure_memory};
use crate::checker::{Incident, Measurement, measure_checks};
use crate::plan::Plan;
use crate::program_usage::ProgramUsage;
use crate::recording::{Recording, WireCounters};
use crate::scenario::{Check, Level, Metric};
use crate::throughput::RebindRecovery;
use crate::time::{measure, to_seconds};

/// Incidents that the text shows for each failed check.
const PRINTED_INCIDENT_COUNT: usize = 8;

/// The outcome of a run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The scenario's seed.
    pub seed: u64,
    /// The factor on every `vehicle_count`.
    pub scale: f64,
    /// The number of vehicles after scaling.
    pub vehicle_count: usize,
    /// Whether the run was in virtual time.
    pub simulated: bool,
    /// In a simulation, a hash of every packet's time, route and length. A refactoring keeps it.
    pub packet_hash: Option<String>,
    /// Whether the load generator kept its schedule and dropped nothing.
    pub valid: bool,
    /// The evidence for `valid` in a real-time run.
    pub generator: Option<GeneratorStats>,
    /// The backend's load, without warm-up and drain.
    pub backend: BackendStats,
    /// The load of each kind of process, in a run with the shipped programs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub programs: Vec<ProgramUsage>,
    /// The share of copies and repetitions in the stream payload that the vehicles sent in the whole
    /// run, by their transports' own count.
    pub redundant_payload_percent: f64,
    /// How fast bulk flows regain their rate, if a fault rebinds any.
    pub rebind_recovery: Option<RebindRecovery>,
    /// The scenario's checks.
    pub checks: Vec<Outcome>,
    /// Every metric over all vehicles, without warm-up and drain.
    pub metrics: Vec<Outcome>,
}

/// How many of the seconds with late packets, or with samples above a check's limit, are printed.
const PRINTED_SECOND_COUNT: usize = 8;

/// How well the load generator kept its schedule.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct GeneratorStats {
    /// Number of threads.
    pub thread_count: usize,
    /// The 99.9th percentile of the time from a packet's scheduled arrival until it is sent.
    pub lag_p999_ms: f64,
    /// The longest such delay.
    pub lag_max_ms: f64,
    /// The packets that were later than [`Report::MAX_LAG_MS`], by the second in which they were due.
    pub late_packets: BTreeMap<u64, u64>,
    /// Datagrams that the generator's own sockets dropped.
    pub dropped_packets: u64,
    /// Datagrams that the backend's sockets dropped. They do not make a run invalid.
    pub backend_dropped_packets: u64,
}

/// The load of all backend processes together. A simulation has no CPU figures.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BackendStats {
    /// User time divided by elapsed time.
    pub user_cpu_cores: Option<f64>,
    /// Kernel time divided by elapsed time.
    pub kernel_cpu_cores: Option<f64>,
    /// The same for the load generator, user and kernel time together.
    pub generator_cpu_cores: Option<f64>,
    /// The same for the whole machine.
    pub machine_cpu_cores: Option<f64>,
    /// Peak over the whole run.
    pub peak_memory_bytes: Option<u64>,
    /// Datagrams that reached the backend.
    pub received_packets_per_s: f64,
    /// Datagrams that it sent.
    pub sent_packets_per_s: f64,
}

/// A check with its result.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Outcome {
    /// The check.
    #[serde(flatten)]
    pub check: Check,
    /// The measurement. JSON has `null` for an infinite value, and where there is no sample.
    pub value: Option<f64>,
    /// Whether there is a value and it is within the bounds.
    pub passed: bool,
    /// The largest contributions to a check that failed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub incidents: Vec<Incident>,
    /// If the check has a percentile, the number of samples above its `max` in each second.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub excess_counts: BTreeMap<u64, u64>,
}

impl Outcome {
    fn new((check, measurement): (Check, Measurement)) -> Self {
        let bounds = check.min.unwrap_or(f64::NEG_INFINITY)..=check.max.unwrap_or(f64::INFINITY);
        let passed = measurement
            .value
            .is_some_and(|value| bounds.contains(&value));
        Self {
            check,
            value: measurement.value,
            passed,
            incidents: if passed {
                Vec::new()
            } else {
                measurement.incidents
            },
            excess_counts: measurement.excess_counts,
        }
    }
}

/// Checks without bounds of every metric, and of the usual percentiles of the ages.
fn list_informative_checks() -> Vec<Check> {
    let percentiles = |metric| match metric {
        Metric::MonitorAgeMs => &[Some(50.0), Some(99.0), Some(99.9), None][..],
        Metric::MonitorExcessAgeMs | Metric::MonitorAgeAboveIdealMs => &[Some(99.9), None],
        _ => &[None],
    };
    let create_checks = |metric: &Metric| {
        let check = Check::new(Level::Goal, *metric);
        percentiles(*metric).iter().map(move |percentile| Check {
            percentile: *percentile,
            ..check.clone()
        })
    };
    Metric::VARIANTS.iter().flat_map(create_checks).collect()
}

impl Report {
    /// The longest lag at the 99.9th percentile of a valid run.
    pub const MAX_LAG_MS: f64 = 10.0;

    /// Runs the checker. `generator` is `None` for a simulation.
    pub fn new(plan: &Plan, mut recording: Recording, generator: Option<GeneratorStats>) -> Self {
        let checks = [plan.scenario.checks.clone(), list_informative_checks()].concat();
        let measurements = measure_checks(plan, &mut recording, &checks);
        let mut checks: Vec<Outcome> = checks
            .into_iter()
            .zip(measurements)
            .map(Outcome::new)
            .collect();
        let mut metrics = checks.split_off(plan.scenario.checks.len());
        metrics.retain(|outcome| outcome.value.is_some());
        let payload = recording.vehicle_stats.payload;
        let payload_bytes =
            payload.stream_bytes + payload.retransmitted_bytes + payload.redundant_bytes;
        Self {
            name: plan.scenario.name.clone(),
            seed: plan.scenario.seed,
            scale: plan.scale,
            vehicle_count: plan.vehicles.len(),
            simulated: generator.is_none(),
            packet_hash: generator.is_none().then(|| {
                let hashes = recording.wires.iter().map(|wire| wire.packet_hash);
                format!("{:016x}", hashes.fold(0, u64::wrapping_add))
            }),
            valid: generator.as_ref().is_none_or(|stats| {
                stats.dropped_packets == 0 && stats.lag_p999_ms <= Self::MAX_LAG_MS
            }),
            generator,
            backend: BackendStats::new(plan, &recording),
            programs: (recording.program_resources.iter())
                .map(|(name, samples)| ProgramUsage::new(plan, name, samples))
                .collect(),
            redundant_payload_percent: 100.0 * payload.redundant_bytes as f64
                / payload_bytes.max(1) as f64,
            rebind_recovery: RebindRecovery::measure(plan, &recording),
            checks,
            metrics,
        }
    }

    /// The checks of `level` that failed.
    pub fn list_failures(&self, level: Level) -> impl Iterator<Item = &Outcome> {
        self.checks
            .iter()
            .filter(move |outcome| outcome.check.level == level && !outcome.passed)
    }

    /// Whether the run is valid and every promise held.
    pub fn is_success(&self) -> bool {
        self.valid && self.list_failures(Level::Promise).next().is_none()
    }
}

impl BackendStats {
    fn new(plan: &Plan, recording: &Recording) -> Self {
        let period = &plan.steady_period;
        let cores = measure_cores(&recording.resources, period);
        let measure_rate = |get_count: fn(&WireCounters) -> u64| {
            let windows = recording
                .wires
                .iter()
                .flat_map(|wire| plan.window_boundaries.iter().zip(&wire.counters));
            let count: u64 = windows
                .filter(|(start, _)| period.contains(start))
                .map(|(_, counters)| get_count(counters))
                .sum();
            count as f64 / to_seconds(measure(period).max(1))
        };
        Self {
            user_cpu_cores: cores.map(|cores| cores.user),
            kernel_cpu_cores: cores.map(|cores| cores.kernel),
            generator_cpu_cores: cores.map(|cores| cores.generator),
            machine_cpu_cores: cores.map(|cores| cores.machine),
            peak_memory_bytes: measure_memory(&recording.resources, &(0..plan.duration))
                .map(|(_, peak)| peak),
            received_packets_per_s: measure_rate(|counters| counters.backend_received_packets),
            sent_packets_per_s: measure_rate(|counters| counters.backend_sent_packets),
        }
    }
}

/// At most three decimals, without trailing zeros.
fn format_value(value: Option<f64>) -> String {
    value.map_or("not measured".to_owned(), |value| {
        ((value * 1e3).round() / 1e3).to_string()
    })
}

/// The largest of `counts`, which has one for each second, in order of time.
fn format_worst_seconds(counts: &BTreeMap<u64, u64>) -> String {
    let worst = (counts.iter()).k_largest_by_key(PRINTED_SECOND_COUNT, |(_, count)| **count);
    worst
        .sorted()
        .map(|(second, count)| format!("{count} at {second} s"))
        .join(", ")
}

impl Outcome {
    fn describe_metric(&self) -> String {
        let check = &self.check;
        let classes = check
            .classes
            .as_ref()
            .map(|classes| classes.iter().map(ToString::to_string).collect::<Vec<_>>());
        let parts = [
            Some(check.metric.to_string()),
            check.percentile.map(|percentile| format!("p{percentile}")),
            check.groups.as_ref().map(|groups| format!("{groups:?}")),
            classes.map(|classes| classes.join(",")),
            check
                .window_s
                .map(|[start, end]| format!("{start}-{end} s")),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join(" ")
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let verdict = if self.passed { "pass" } else { "FAIL" };
        let level = self.check.level;
        write!(
            formatter,
            "{verdict} {level:<7} {:<50} {:>12}",
            self.describe_metric(),
            format_value(self.value)
        )?;
        for (name, bound) in [("min", self.check.min), ("max", self.check.max)] {
            if let Some(bound) = bound {
                write!(formatter, "  {name} {bound}")?;
            }
        }
        if !self.passed && !self.excess_counts.is_empty() {
            let count: u64 = self.excess_counts.values().sum();
            let list = format_worst_seconds(&self.excess_counts);
            write!(
                formatter,
                "\n       {count} samples above max; most: {list}"
            )?;
        }
        for incident in self.incidents.iter().take(PRINTED_INCIDENT_COUNT) {
            let flow = incident
                .flow
                .map(|flow| format!(" flow {flow}"))
                .unwrap_or_default();
            write!(
                formatter,
                "\n       {:.3} s, vehicle {}{flow}: {} [{}]",
                incident.time_s,
                incident.vehicle,
                incident.description,
                format_value(Some(incident.value))
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mode = if self.simulated { "virtual" } else { "real" };
        writeln!(
            formatter,
            "{:?}: {} vehicles, scale {}, seed {}, {mode} time",
            self.name, self.vehicle_count, self.scale, self.seed
        )?;
        writeln!(
            formatter,
            "\nMetrics above zero, without warm-up and drain:"
        )?;
        for outcome in self
            .metrics
            .iter()
            .filter(|outcome| outcome.value != Some(0.0))
        {
            writeln!(
                formatter,
                "  {:<32} {:>14}",
                outcome.describe_metric(),
                format_value(outcome.value)
            )?;
        }
        let backend = &self.backend;
        writeln!(
            formatter,
            "\nBackend: {:.0} packets/s received, {:.0} sent; peak memory in MiB: {}",
            backend.received_packets_per_s,
            backend.sent_packets_per_s,
            format_value(
                backend
                    .peak_memory_bytes
                    .map(|bytes| bytes as f64 / f64::from(1 << 20))
            )
        )?;
        writeln!(
            formatter,
            "Vehicles: {:.2}% of the payload sent is redundant",
            self.redundant_payload_percent
        )?;
        if let Some(recovery) = &self.rebind_recovery {
            writeln!(
                formatter,
                "Bulk flows after a rebinding: {:.1}% of {} regain their rate within 6 RTT; median {:.1}, p99 {:.1}",
                recovery.within_6_rtts_percent,
                recovery.sample_count,
                recovery.median_rtts,
                recovery.p99_rtts
            )?;
        }
        for usage in &self.programs {
            write!(formatter, "{usage}")?;
        }
        if let Some(stats) = &self.generator {
            let [user, kernel, generator, machine] = [
                backend.user_cpu_cores,
                backend.kernel_cpu_cores,
                backend.generator_cpu_cores,
                backend.machine_cpu_cores,
            ]
            .map(format_value);
            writeln!(
                formatter,
                "Cores: backend user {user}, backend kernel {kernel}, generator {generator}, machine {machine}"
            )?;
            writeln!(
                formatter,
                "Generator: {} threads, lag p99.9 {:.1} ms, max {:.1} ms; socket drops: generator {}, backend {}",
                stats.thread_count,
                stats.lag_p999_ms,
                stats.lag_max_ms,
                stats.dropped_packets,
                stats.backend_dropped_packets
            )?;
            if !stats.late_packets.is_empty() {
                let list = format_worst_seconds(&stats.late_packets);
                writeln!(formatter, "Most late packets: {list}")?;
            }
        }
        writeln!(formatter)?;
        for outcome in &self.checks {
            writeln!(formatter, "{outcome}")?;
        }
        let [promises, goals] =
            [Level::Promise, Level::Goal].map(|level| self.list_failures(level).count());
        let validity = if self.valid { "valid" } else { "INVALID" };
        writeln!(
            formatter,
            "\nThe run is {validity}. Failed promises: {promises}. Missed goals: {goals}."
        )
    }
}
