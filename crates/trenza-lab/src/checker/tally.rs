//! Accumulates the samples that one check selects.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::Serialize;

use crate::percentile::select_percentile;
use crate::plan::{Flow, Plan};
use crate::scenario::{Check, FlowClass, Metric, is_selected};
use crate::time::{Period, SECOND, Time, to_seconds};

const MAX_INCIDENT_COUNT: usize = 20;

/// A sample that counts against a metric.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Incident {
    /// When it happened.
    pub time_s: f64,
    /// Index of the vehicle.
    pub vehicle: usize,
    /// The flow, unless it concerns the whole vehicle.
    pub flow: Option<u32>,
    /// What it adds to the metric.
    pub value: f64,
    /// What happened.
    pub description: String,
}

impl Incident {
    /// Largest first, then earliest first.
    fn compare(&self, other: &Self) -> Ordering {
        (other.value.total_cmp(&self.value))
            .then(self.time_s.total_cmp(&other.time_s))
            .then((self.vehicle, self.flow).cmp(&(other.vehicle, other.flow)))
    }
}

/// The samples of one check.
#[derive(Clone, Default)]
pub struct Tally {
    pub sum: f64,
    /// The denominator of a share or mean.
    pub base: f64,
    pub max: Option<f64>,
    /// Every sample, if the check has a percentile.
    pub samples: Vec<f32>,
    pub incidents: Vec<Incident>,
    /// If the check has a percentile, the number of samples above its `max` in each second.
    pub excess_counts: BTreeMap<u64, u64>,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.sum += other.sum;
        self.base += other.base;
        self.max = self.max.into_iter().chain(other.max).reduce(f64::max);
        self.samples.extend(other.samples);
        for (second, count) in other.excess_counts {
            *self.excess_counts.entry(second).or_default() += count;
        }
        other
            .incidents
            .into_iter()
            .for_each(|incident| self.add_incident(incident));
    }

    fn add_incident(&mut self, incident: Incident) {
        let index = self
            .incidents
            .partition_point(|other| other.compare(&incident).is_le());
        self.incidents.insert(index, incident);
        self.incidents.truncate(MAX_INCIDENT_COUNT);
    }

    /// The nearest-rank percentile, or the maximum for `None`.
    pub fn find_percentile(&mut self, percentile: Option<f64>) -> Option<f64> {
        percentile
            .and_then(|percent| select_percentile(&mut self.samples, percent))
            .or(self.max)
    }
}

/// A check's tally, seen from one vehicle or flow that the check selects.
pub struct Selection<'a> {
    pub window: Period,
    pub tally: &'a mut Tally,
    keeps_samples: bool,
    max: f64,
    vehicle: usize,
    flow: Option<&'a Flow>,
}

impl Selection<'_> {
    /// Adds a sample if `time` is in the window.
    pub fn add(&mut self, time: Time, value: f64, describe: impl FnOnce() -> String) {
        if !self.window.contains(&time) {
            return;
        }
        let tally = &mut *self.tally;
        tally.sum += value;
        tally.max = Some(tally.max.map_or(value, |max| max.max(value)));
        if self.keeps_samples {
            tally.samples.push(value as f32);
            if value > self.max {
                *tally.excess_counts.entry(time / SECOND).or_default() += 1;
            }
        }
        let mut incident = Incident {
            time_s: to_seconds(time),
            vehicle: self.vehicle,
            flow: self.flow.map(|flow| flow.id),
            value,
            description: String::new(),
        };
        if value > 0.0
            && tally
                .incidents
                .get(MAX_INCIDENT_COUNT - 1)
                .is_none_or(|last| incident.compare(last).is_lt())
        {
            let prefix = self
                .flow
                .map(|flow| format!("{} {}: ", flow.profile.direction, flow.class()));
            incident.description = prefix.unwrap_or_default() + &describe();
            tally.add_incident(incident);
        }
    }

    /// Adds to the numerator and the denominator of a share or mean.
    pub fn add_share(&mut self, part: u64, whole: u64) {
        self.tally.sum += part as f64;
        self.tally.base += whole as f64;
    }
}

/// The tallies of all checks.
pub struct Tallies<'a> {
    plan: &'a Plan,
    checks: &'a [Check],
    pub tallies: Vec<Tally>,
}

impl<'a> Tallies<'a> {
    pub fn new(plan: &'a Plan, checks: &'a [Check]) -> Self {
        Self {
            plan,
            checks,
            tallies: vec![Tally::default(); checks.len()],
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.tallies
            .iter_mut()
            .zip(other.tallies)
            .for_each(|(tally, other)| tally.merge(other));
        self
    }

    /// The checks of `metric` that select any of `flows`, which belong to `vehicle`.
    pub fn select_any<'b>(
        &'b mut self,
        metric: Metric,
        vehicle: usize,
        flows: &'b [Flow],
    ) -> impl Iterator<Item = Selection<'b>> {
        let plan = self.plan;
        let is_monitor_metric = matches!(
            metric,
            Metric::MonitorAgeMs | Metric::MonitorExcessAgeMs | Metric::MonitorAgeAboveIdealMs
        );
        let selects_flow = move |check: &Check, flow: &Flow| match check.classes {
            None if is_monitor_metric => flow.class() == FlowClass::Monitor,
            _ => is_selected(&check.classes, &flow.class()),
        };
        let selected = self
            .checks
            .iter()
            .zip(&mut self.tallies)
            .filter(move |(check, _)| {
                check.metric == metric
                    && is_selected(&check.groups, &plan.get_group(vehicle).name)
                    && (flows.is_empty() || flows.iter().any(|flow| selects_flow(check, flow)))
            });
        selected.map(move |(check, tally)| Selection {
            window: plan.get_window(check),
            tally,
            keeps_samples: check.percentile.is_some(),
            max: check.max.unwrap_or(f64::INFINITY),
            vehicle,
            flow: flows.first(),
        })
    }

    /// The checks of `metric` that select `flow`.
    pub fn select_flow<'b>(
        &'b mut self,
        metric: Metric,
        flow: &'b Flow,
    ) -> impl Iterator<Item = Selection<'b>> {
        self.select_any(metric, flow.vehicle as usize, std::slice::from_ref(flow))
    }

    /// The checks of `metric` that select `vehicle`, whatever their classes.
    pub fn select_vehicle(
        &mut self,
        metric: Metric,
        vehicle: usize,
    ) -> impl Iterator<Item = Selection<'_>> {
        self.select_any(metric, vehicle, &[])
    }
}
