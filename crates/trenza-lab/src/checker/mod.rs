//! Computes the metrics from a recording and the plan. It knows nothing of the transport's state.

mod connection;
mod connector_crash;
mod exclusions;
mod flow;
mod gateway_outage;
mod history;
mod ideal;
mod queues;
pub(crate) mod resources;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use rayon::prelude::*;

pub use tally::Incident;

use self::connection::list_connections;
use self::flow::{FlowChecker, add_gaps};
use self::history::History;
use self::resources::{measure_cores, measure_memory};
use self::tally::{Tallies, Tally};
use crate::plan::{Flow, FlowId, Plan, Usability};
use crate::recording::{EventKind, Recording};
use crate::scenario::{Check, Metric};
use crate::time::{Period, Time, measure, merge_periods, to_seconds};

/// The value of one check's metric.
#[derive(Clone, Debug, PartialEq)]
pub struct Measurement {
    /// `None` if the selection has no sample, or the run cannot measure the metric.
    pub value: Option<f64>,
    /// The largest contributions.
    pub incidents: Vec<Incident>,
    /// If the check has a percentile, the number of samples above its `max` in each second.
    pub excess_counts: BTreeMap<u64, u64>,
}

/// Measures the metric of each of `checks`. Their windows start and end at the plan's boundaries.
pub fn measure_checks(
    plan: &Plan,
    recording: &mut Recording,
    checks: &[Check],
) -> Vec<Measurement> {
    recording
        .events
        .par_iter_mut()
        .for_each(|events| events.sort_by_key(|event| event.time));
    let recording = &*recording;
    let tallies = (0..plan.vehicles.len())
        .into_par_iter()
        .fold(
            || Tallies::new(plan, checks),
            |mut tallies, vehicle| {
                VehicleChecker::new(plan, recording, &mut tallies, vehicle).check();
                tallies
            },
        )
        .reduce(|| Tallies::new(plan, checks), Tallies::merge);
    let finish = |(check, mut tally): (&Check, Tally)| Measurement {
        value: compute_value(plan, recording, check, &mut tally),
        incidents: tally.incidents,
        excess_counts: tally.excess_counts,
    };
    checks.iter().zip(tallies.tallies).map(finish).collect()
}

fn compute_value(
    plan: &Plan,
    recording: &Recording,
    check: &Check,
    tally: &mut Tally,
) -> Option<f64> {
    use Metric::*;
    let window = plan.get_window(check);
    let quotient = (tally.base > 0.0).then(|| tally.sum / tally.base);
    let memory = || measure_memory(&recording.resources, &window);
    match check.metric {
        IntegrityErrorCount
        | UnexpectedCloseCount
        | OutageCloseCount
        | RecoveryViolationCount
        | UnavoidableViolationCount
        | FalseSavedBytes
        | SavedUnreadBytes
        | UndeliveredMessageCount
        | SpoofedMigrationCount
        | UnreportedCrashCount => Some(tally.sum),
        // The applications of the shipped programs see no paths.
        HealthyPathCloseCount => plan.connector_classes.is_none().then_some(tally.sum),
        AmplificationRatio | RecoveryBoundRatio | CrashReportMs | ReconnectMs | GatewayOutageMs => {
            tally.find_percentile(check.percentile).or(Some(0.0))
        }
        MonitorExcessAgeMs
        | MonitorAgeAboveIdealMs
        | MonitorAgeMs
        | DeliveryGapMs
        | MonitorGapMs => tally.find_percentile(check.percentile),
        SavedPercent | VideoOnTimePercent | GoodputPercent => {
            quotient.map(|_| 100.0 * tally.sum / tally.base)
        }
        GoodputKbitS => quotient
            .filter(|_| !window.is_empty())
            .map(|bytes| bytes / 125.0 / to_seconds(measure(&window))),
        WireBytesPerVehicle | MeteredBytesPerVehicle | WireOverheadRatio => quotient,
        BackendCpuCores => {
            measure_cores(&recording.resources, &window).map(|cores| cores.user + cores.kernel)
        }
        BackendMemoryBytes => memory().map(|(_, peak)| peak as f64),
        BackendMemoryGrowthBytes => memory().map(|(start, peak)| (peak - start) as f64),
    }
}

struct VehicleChecker<'a, 'b> {
    plan: &'a Plan,
    recording: &'a Recording,
    tallies: &'a mut Tallies<'b>,
    vehicle: usize,
    links: Vec<Usability>,
    /// The periods with any usable link.
    coverage: Vec<Period>,
    /// The crash before the uptime that is being checked.
    previous_crash: Option<Time>,
    monitor_reads: Vec<Time>,
    final_monitor_stall: Option<Period>,
}

impl<'a, 'b> VehicleChecker<'a, 'b> {
    fn new(
        plan: &'a Plan,
        recording: &'a Recording,
        tallies: &'a mut Tallies<'b>,
        vehicle: usize,
    ) -> Self {
        let links = plan.find_usability(vehicle);
        let coverage = merge_periods(links.iter().flat_map(|link| link.periods.iter().cloned()));
        Self {
            plan,
            recording,
            tallies,
            vehicle,
            links,
            coverage,
            previous_crash: None,
            monitor_reads: Vec::new(),
            final_monitor_stall: None,
        }
    }

    fn check(mut self) {
        for (index, uptime) in self.plan.vehicles[self.vehicle].uptimes.iter().enumerate() {
            let crash = (uptime.end < self.plan.duration).then_some(uptime.end);
            for flows in self.plan.list_connections(self.vehicle, index) {
                self.check_flows(flows, crash);
            }
            self.previous_crash = crash;
        }
        self.monitor_reads.sort();
        for mut selection in self
            .tallies
            .select_vehicle(Metric::MonitorGapMs, self.vehicle)
        {
            add_gaps(
                &mut selection,
                self.monitor_reads.iter().copied(),
                self.final_monitor_stall.as_ref(),
            );
        }
        self.check_wire_bytes();
        self.check_addresses();
    }

    /// Checks the flows that share connections, and those connections.
    fn check_flows(&mut self, ids: std::ops::Range<FlowId>, vehicle_crash: Option<Time>) {
        let recording = self.recording;
        let connections = list_connections(
            self.plan,
            &recording.events[ids.start as usize],
            vehicle_crash,
        );
        let flows: Vec<Flow> = ids.map(|id| self.plan.get_flow(id)).collect();
        let histories: Vec<History> = flows
            .iter()
            .map(|flow| History::new(flow, &recording.events[flow.id as usize]))
            .collect();
        for history in &histories {
            FlowChecker {
                vehicle: self,
                history,
                connections: &connections,
                vehicle_crash,
            }
            .check();
        }
        for (attempt, connection) in &connections {
            let late_read = connection.crash().and_then(|crash| {
                let reads = histories.iter().filter_map(|history| {
                    history.find_late_read(*attempt, crash + recording.crash_delay)
                });
                reads.min()
            });
            self.check_connection(&flows, connection, late_read);
        }
    }

    fn check_wire_bytes(&mut self) {
        let windows = || {
            self.plan
                .window_boundaries
                .iter()
                .zip(&self.recording.wires[self.vehicle].counters)
        };
        for metric in [
            Metric::WireBytesPerVehicle,
            Metric::MeteredBytesPerVehicle,
            Metric::WireOverheadRatio,
        ] {
            for mut selection in self.tallies.select_vehicle(metric, self.vehicle) {
                let selected = windows().filter(|(start, _)| selection.window.contains(start));
                let bytes = selected.map(|(_, counters)| {
                    if metric == Metric::MeteredBytesPerVehicle {
                        counters.metered_bytes
                    } else {
                        counters.bytes
                    }
                });
                selection.add_share(bytes.sum(), u64::from(metric != Metric::WireOverheadRatio));
            }
        }
        self.tallies
            .select_vehicle(Metric::GoodputKbitS, self.vehicle)
            .for_each(|mut selection| selection.add_share(0, 1));
    }

    fn check_addresses(&mut self) {
        let wire = &self.recording.wires[self.vehicle];
        for mut selection in self
            .tallies
            .select_vehicle(Metric::AmplificationRatio, self.vehicle)
        {
            for highest in wire.amplifications.iter().flatten() {
                selection.add(highest.time, highest.ratio(), || {
                    format!(
                        "{} sent {} bytes and was sent {}",
                        highest.address, highest.received_bytes, highest.sent_bytes
                    )
                });
            }
        }
        let events = self
            .recording
            .events
            .get(self.plan.vehicles[self.vehicle].first_flow as usize);
        let events = events.filter(|_| !self.plan.vehicles[self.vehicle].uptimes.is_empty());
        let validation = events
            .into_iter()
            .flatten()
            .find(|event| event.kind == EventKind::SinkValidated);
        let validation = validation.map(|event| (event.time, "the sink was reported as validated"));
        let late_packet = wire.late_sink_packet.map(|time| {
            (
                time,
                "the sink was sent a packet more than 10 s after its last copy",
            )
        });
        for mut selection in self
            .tallies
            .select_vehicle(Metric::SpoofedMigrationCount, self.vehicle)
        {
            if let Some((time, description)) = validation
                .into_iter()
                .chain(late_packet)
                .find(|(time, _)| selection.window.contains(time))
            {
                selection.add(time, 1.0, || description.to_owned());
            }
        }
    }
}
