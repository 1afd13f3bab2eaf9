//! The schedule of a run: a pure function of the scenario, its seed and the scale.

mod address;
mod capacity;
mod flow;
mod link;
mod partition;
mod reachability;
mod route;
mod sites;
mod usability;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use trenza_emulator::{Trace, derive_seed};
use trenza_proto::TransportConfig;

pub use address::{find_sink_owner, get_sink_address};
pub use capacity::CapacitySchedule;
pub use flow::{Flow, FlowId};
pub use link::{CellPlan, LinkPlan, LinkState};
pub use partition::Swap;
pub use route::{PART_BYTES, Protocol, Route};
pub use usability::Usability;

use crate::scenario::{
    Check, ConnectionLayout, FaultKind, FlowClass, Level, MAX_VEHICLE_COUNT, Scenario,
    TrafficProfile, VehicleGroup, is_selected,
};
use crate::time::{NEVER, Period, Time, from_seconds, merge_periods, subtract_periods};

/// Most flows in one run, those that start after a vehicle's crash included.
const MAX_FLOW_COUNT: u64 = 20_000_000;

/// The users of randomness. Each vehicle, link, flow and fault has its own generator.
#[derive(Clone, Copy)]
pub(crate) enum Concern {
    Start,
    Link,
    Flow,
    FaultSelection,
    FaultShift,
    VehicleEndpoint,
    NodeEndpoint,
}

/// Everything that happens in a run regardless of the packets sent.
pub struct Plan {
    /// The scenario, with its unscaled vehicle counts.
    pub scenario: Scenario,
    /// The factor on every `vehicle_count`.
    pub scale: f64,
    /// The end of the run.
    pub duration: Time,
    /// The run without warm-up and drain.
    pub steady_period: Period,
    /// The fleet, group by group.
    pub vehicles: Vec<VehiclePlan>,
    /// The backend.
    pub nodes: Vec<NodePlan>,
    /// The downtimes that an operator caused, by connector index. They replace the scheduled ones.
    pub observed_connector_downtimes: BTreeMap<usize, Vec<Period>>,
    /// Whether an operator or a `node_upgrade` may have drained nodes, or a `node_capacity` has overloaded one.
    pub has_operator: bool,
    /// The classes whose services are behind a connector, if the shipped programs carry the flows.
    pub connector_classes: Option<Vec<FlowClass>>,
    /// The classes that the shipped programs carry in the IP tunnel.
    pub tunnel_classes: Vec<FlowClass>,
    /// Shared cells by link profile.
    pub cells: BTreeMap<String, CellPlan>,
    /// Every start and end of a check's window, in order.
    pub window_boundaries: Vec<Time>,
    /// The number of flows, and the bound of [`FlowId`].
    pub flow_count: FlowId,
    /// The profile of each flow of a vehicle, by group.
    group_flows: Vec<Vec<Arc<TrafficProfile>>>,
    /// By fault and vehicle: how much later the fault occurs, or `None` if it does not.
    fault_shifts: Vec<Vec<Option<Time>>>,
    traces: BTreeMap<String, Arc<Trace>>,
}

/// One vehicle's schedule.
pub struct VehiclePlan {
    /// Index into the scenario's `vehicle_groups`.
    pub group: usize,
    /// The periods in which its process runs. One that ends before the run does ends in a crash.
    pub uptimes: Vec<Period>,
    /// The first of its flows, which are numbered consecutively.
    pub first_flow: FlowId,
}

/// One backend node's schedule.
#[derive(Clone)]
pub struct NodePlan {
    /// The periods from each crash to the restart.
    pub downtimes: Vec<Period>,
    /// The periods in which it is suspended.
    pub pauses: Vec<Period>,
    /// The periods from each SIGTERM to the timeout of its drain.
    pub upgrades: Vec<Period>,
}

impl NodePlan {
    /// Every time at which the node starts, crashes, pauses or resumes, in order.
    pub fn list_transitions(&self) -> Vec<(Time, NodeTransition)> {
        let mut transitions = Vec::new();
        for uptime in subtract_periods(0..NEVER, &self.downtimes) {
            transitions.push((uptime.start, NodeTransition::Start));
            for pause in &self.pauses {
                let pause = crate::time::intersect(pause, &uptime);
                if !pause.is_empty() {
                    transitions.push((pause.start, NodeTransition::Pause));
                    transitions.push((pause.end, NodeTransition::Resume));
                }
            }
            transitions.push((uptime.end, NodeTransition::Crash));
        }
        transitions
    }
}

/// A change of a node's process.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum NodeTransition {
    /// It starts without connection state.
    Start,
    /// It is suspended.
    Pause,
    /// It continues.
    Resume,
    /// It is killed.
    Crash,
}

impl Plan {
    /// Draws the schedule. Traces are read from `trace_directory`.
    pub fn new(scenario: Scenario, scale: f64, trace_directory: Option<&Path>) -> Result<Self> {
        scenario.validate()?;
        ensure!(
            scale > 0.0 && scale.is_finite(),
            "scale is {scale}, expected a positive number"
        );
        let duration = from_seconds(scenario.duration_s);
        let copy_flows = |group| {
            scenario
                .list_flows(group)
                .into_iter()
                .cloned()
                .map(Arc::new)
                .collect()
        };
        let mut plan = Self {
            scale,
            duration,
            steady_period: from_seconds(scenario.warmup_s)
                ..duration - from_seconds(scenario.drain_s),
            vehicles: create_vehicles(&scenario, scale)?,
            nodes: Vec::new(),
            observed_connector_downtimes: BTreeMap::new(),
            cells: BTreeMap::new(),
            window_boundaries: Vec::new(),
            flow_count: 0,
            has_operator: scenario.faults.iter().any(|fault| {
                matches!(
                    fault.kind,
                    FaultKind::NodeUpgrade { .. } | FaultKind::NodeCapacity { .. }
                )
            }),
            connector_classes: None,
            tunnel_classes: Vec::new(),
            group_flows: scenario.vehicle_groups.iter().map(copy_flows).collect(),
            fault_shifts: Vec::new(),
            traces: load_traces(&scenario, trace_directory)?,
            scenario,
        };
        plan.fault_shifts = (0..plan.scenario.faults.len())
            .map(|fault| plan.draw_shifts(fault))
            .collect();
        plan.nodes = (0..plan.scenario.backend_node_count)
            .map(|node| plan.plan_node(node))
            .collect();
        plan.cells = plan.plan_cells();
        plan.plan_uptimes()?;
        let windows = plan
            .scenario
            .checks
            .iter()
            .map(|check| plan.get_window(check));
        let windows = windows.chain([0..duration, plan.steady_period.clone()]);
        plan.window_boundaries = windows
            .flat_map(|window| [window.start, window.end])
            .collect();
        plan.window_boundaries.sort_unstable();
        plan.window_boundaries.dedup();
        Ok(plan)
    }

    /// The period that `check` selects, within the run.
    pub fn get_window(&self, check: &Check) -> Period {
        match (check.window_s, check.level) {
            (Some(window), _) => {
                let [start, end] = window.map(|time| from_seconds(time).min(self.duration));
                start..end
            }
            (None, Level::Promise) => 0..self.duration,
            (None, Level::Goal) => self.steady_period.clone(),
        }
    }

    /// The file names of the traces that the scenario uses.
    pub fn list_trace_names(&self) -> impl Iterator<Item = &String> {
        self.traces.keys()
    }

    /// The group of `vehicle`.
    pub fn get_group(&self, vehicle: usize) -> &VehicleGroup {
        &self.scenario.vehicle_groups[self.vehicles[vehicle].group]
    }

    /// The flows of each connection that `vehicle` keeps during one of its uptimes.
    pub fn list_connections(&self, vehicle: usize, uptime: usize) -> Vec<std::ops::Range<FlowId>> {
        let flow_count = self.group_flows[self.vehicles[vehicle].group].len() as FlowId;
        let first = self.vehicles[vehicle].first_flow + uptime as FlowId * flow_count;
        let size = self.count_connection_flows(vehicle);
        let starts = (first..first + flow_count).step_by(size);
        starts.map(|start| start..start + size as FlowId).collect()
    }

    /// The number of flows on each connection of `vehicle`.
    pub fn count_connection_flows(&self, vehicle: usize) -> usize {
        match self.get_group(vehicle).connection_layout {
            // Through the programs, each flow has its own TCP connection or UDP port.
            _ if self.connector_classes.is_some() => 1,
            ConnectionLayout::PerFlow => 1,
            ConnectionLayout::Shared => self.group_flows[self.vehicles[vehicle].group].len(),
        }
    }

    /// The default configuration, with the scenario's receive window if it fixes one.
    pub fn build_transport_config(&self) -> TransportConfig {
        let mut config = TransportConfig::default();
        if let Some(window) = self.scenario.stream_receive_window_bytes {
            config.initial_stream_receive_window = window;
            config.max_stream_receive_window = window;
        }
        config
    }

    pub(crate) fn create_generator(
        &self,
        concern: Concern,
        labels: [usize; 2],
    ) -> Xoshiro256PlusPlus {
        let seed = derive_seed(self.scenario.seed, concern as u64);
        let seed = labels
            .iter()
            .fold(seed, |seed, label| derive_seed(seed, *label as u64));
        Xoshiro256PlusPlus::seed_from_u64(seed)
    }

    fn draw_shifts(&self, index: usize) -> Vec<Option<Time>> {
        let fault = &self.scenario.faults[index];
        let mut affected: Vec<usize> = (0..self.vehicles.len())
            .filter(|vehicle| is_selected(&fault.groups, &self.get_group(*vehicle).name))
            .collect();
        affected.shuffle(&mut self.create_generator(Concern::FaultSelection, [index, 0]));
        affected.truncate(scale_count(
            affected.len(),
            fault.vehicle_fraction.unwrap_or(1.0),
        ));
        let spread = from_seconds(fault.spread_s.unwrap_or(0.0));
        let mut shifts = vec![None; self.vehicles.len()];
        for vehicle in affected {
            let mut generator = self.create_generator(Concern::FaultShift, [index, vehicle]);
            shifts[vehicle] = Some(generator.random_range(0..=spread));
        }
        shifts
    }

    /// The occurrences of a fault for one vehicle, or unshifted for `None`.
    fn list_occurrences(
        &self,
        index: usize,
        vehicle: Option<usize>,
    ) -> impl Iterator<Item = Period> {
        let fault = &self.scenario.faults[index];
        let shift = vehicle.map_or(Some(0), |vehicle| self.fault_shifts[index][vehicle]);
        let count = shift.map_or(0, |_| fault.repeat_count.unwrap_or(1));
        let first = from_seconds(fault.at_s) + shift.unwrap_or(0);
        let interval = from_seconds(fault.repeat_interval_s.unwrap_or(0.0));
        let length = fault.duration_s.map_or(NEVER, from_seconds);
        (0..u64::from(count))
            .map(move |repetition| first + repetition * interval)
            .take_while(|start| *start < self.duration)
            .map(move |start| start..start.saturating_add(length))
    }

    /// The merged occurrences of all faults that `matches` accepts.
    fn list_periods(
        &self,
        vehicle: Option<usize>,
        matches: impl Fn(&FaultKind) -> bool,
    ) -> Vec<Period> {
        let faults = self.scenario.faults.iter().enumerate();
        let faults = faults.filter(|(_, fault)| matches(&fault.kind));
        merge_periods(faults.flat_map(|(index, _)| self.list_occurrences(index, vehicle)))
    }

    fn plan_node(&self, node_index: u16) -> NodePlan {
        let site = self.find_node_site(node_index.into());
        NodePlan {
            downtimes: self.list_periods(None, |kind| {
                *kind == FaultKind::NodeCrash { node_index } || sites::is_site_crash(kind, site)
            }),
            pauses: self.list_periods(None, |kind| *kind == FaultKind::NodePause { node_index }),
            upgrades: self
                .list_periods(None, |kind| *kind == FaultKind::NodeUpgrade { node_index }),
        }
    }

    fn plan_uptimes(&mut self) -> Result<()> {
        for index in 0..self.vehicles.len() {
            let mut generator = self.create_generator(Concern::Start, [index, 0]);
            let start = generator.random_range(0..=self.steady_period.start / 2);
            let crashes =
                self.list_periods(Some(index), |kind| *kind == FaultKind::VehicleCrash {});
            let vehicle = &mut self.vehicles[index];
            vehicle.uptimes = subtract_periods(start..self.duration, &crashes);
            vehicle.first_flow = self.flow_count;
            let count = vehicle.uptimes.len() * self.group_flows[vehicle.group].len();
            let total = u64::from(self.flow_count) + count as u64;
            ensure!(
                total <= MAX_FLOW_COUNT,
                "the run has more than {MAX_FLOW_COUNT} flows"
            );
            self.flow_count = total as FlowId;
        }
        Ok(())
    }
}

/// Rounds to the nearest count, but never a positive product to zero.
fn scale_count(count: usize, factor: f64) -> usize {
    let product = count as f64 * factor;
    (product.round() as usize).max(usize::from(product > 0.0))
}

fn create_vehicles(scenario: &Scenario, scale: f64) -> Result<Vec<VehiclePlan>> {
    let mut vehicles = Vec::new();
    for (index, group) in scenario.vehicle_groups.iter().enumerate() {
        let total = scale_count(group.vehicle_count as usize, scale).saturating_add(vehicles.len());
        ensure!(
            total <= MAX_VEHICLE_COUNT as usize,
            "at scale {scale} the run has more than {MAX_VEHICLE_COUNT} vehicles"
        );
        vehicles.resize_with(total, || VehiclePlan {
            group: index,
            uptimes: Vec::new(),
            first_flow: 0,
        });
    }
    Ok(vehicles)
}

fn load_traces(
    scenario: &Scenario,
    directory: Option<&Path>,
) -> Result<BTreeMap<String, Arc<Trace>>> {
    let overrides = scenario
        .faults
        .iter()
        .filter_map(|fault| match &fault.kind {
            FaultKind::SetLink { values } => Some(&**values),
            _ => None,
        });
    let profiles = scenario.link_profiles.values().chain(overrides);
    let mut traces = BTreeMap::new();
    for name in profiles.filter_map(|profile| profile.uplink_trace.as_ref()) {
        let directory =
            directory.with_context(|| format!("uplink_trace {name:?} needs --trace-directory"))?;
        ensure!(
            Path::new(name).file_name() == Some(name.as_ref()),
            "uplink_trace is {name:?}, expected a file name"
        );
        let path = directory.join(name);
        let read_trace = || anyhow::Ok(std::fs::read_to_string(&path)?.parse::<Trace>()?);
        let trace =
            read_trace().with_context(|| format!("cannot load trace {}", path.display()))?;
        traces.insert(name.clone(), Arc::new(trace));
    }
    Ok(traces)
}
