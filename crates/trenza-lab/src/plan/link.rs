//! The state of each link over time.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use trenza_emulator as emulator;
use trenza_emulator::{Cell, LinkConfig, Spoofing};

use super::{Concern, Plan, get_sink_address};
use crate::scenario::{
    BlockedDirection, FaultKind, Interface, LinkProfile, RebindMode, is_selected,
};
use crate::time::{Period, Time};

/// The rate in kbit/s of a cell whose profile has no `shared_uplink_kbit_s`.
const UNLIMITED_CELL_KBIT_S: f64 = 1e12;

/// One vehicle's instance of a link profile.
pub struct LinkPlan {
    /// Which interface it is.
    pub interface: Interface,
    /// Seed of the link model.
    pub seed: u64,
    /// Whether it is billed by volume.
    pub is_metered: bool,
    /// Whether it is configured as a backup.
    pub is_backup: bool,
    /// Its states in order; the first starts at time zero.
    pub states: Vec<LinkState>,
}

/// A link's condition from `start` until its next state.
#[derive(Clone)]
pub struct LinkState {
    /// When the state begins.
    pub start: Time,
    /// The parameters of the link model.
    pub config: Arc<LinkConfig>,
    /// Whether the interface is up.
    pub is_up: bool,
    /// Whether the uplink and the downlink drop everything.
    pub black_holes: [bool; 2],
    /// Whether the queues are stopped.
    pub is_stalled: bool,
    /// The copying of uplink packets.
    pub spoofing: Option<Spoofing>,
    /// A rebind at `start`.
    pub rebind: Option<emulator::RebindMode>,
}

/// The uplink capacity that the links of one profile share.
pub struct CellPlan {
    /// The model of the cell.
    pub cell: Cell,
    /// The number of links in it.
    pub link_count: usize,
    /// The total rate in bit/s from each time on; the first time is zero.
    pub rates: Vec<(Time, u64)>,
}

type Occurrence<'a> = (Period, &'a FaultKind);

/// Calls `visit` at time zero and at each start or end, with the occurrences that contain that time
/// or end at it, earliest start first.
fn sweep_occurrences(
    mut occurrences: Vec<Occurrence>,
    end: Time,
    mut visit: impl FnMut(Time, &[Occurrence]),
) {
    occurrences.sort_by_key(|(period, _)| period.start);
    let edges = occurrences
        .iter()
        .flat_map(|(period, _)| [period.start, period.end]);
    let mut times: Vec<Time> = edges.chain([0]).filter(|time| *time < end).collect();
    times.sort_unstable();
    times.dedup();
    let mut upcoming = occurrences.into_iter().peekable();
    let mut current = Vec::new();
    for time in times {
        current.extend(std::iter::from_fn(|| {
            upcoming.next_if(|(period, _)| period.start <= time)
        }));
        current.retain(|(period, _)| period.end >= time);
        visit(time, &current);
    }
}

fn to_bit_rate(kbit_s: f64) -> u64 {
    (kbit_s * 1e3).round() as u64
}

fn convert_mode(mode: RebindMode) -> Option<emulator::RebindMode> {
    match mode {
        RebindMode::Port => Some(emulator::RebindMode::Port),
        RebindMode::AddressAndPort => Some(emulator::RebindMode::AddressAndPort),
        RebindMode::Reassign => None,
    }
}

impl LinkState {
    /// Applies a fault other than `set_link`.
    fn apply_fault(&mut self, vehicle: usize, (period, kind): &Occurrence) {
        let is_active = period.contains(&self.start);
        match **kind {
            FaultKind::BlackHole { direction, .. } if is_active => {
                self.black_holes[0] |= direction != BlockedDirection::Downlink;
                self.black_holes[1] |= direction != BlockedDirection::Uplink;
            }
            FaultKind::BlackHole {
                rebind_on_end: true,
                ..
            } => {
                self.rebind = Some(emulator::RebindMode::AddressAndPort);
            }
            FaultKind::LinkDown {} if is_active => self.is_up = false,
            FaultKind::LinkUp {} if is_active => self.is_up = true,
            FaultKind::LinkStall {} if is_active => self.is_stalled = true,
            FaultKind::NatRebind { mode } if period.start == self.start => {
                let wider = self
                    .rebind
                    .filter(|mode| *mode == emulator::RebindMode::AddressAndPort);
                self.rebind = wider.or(convert_mode(mode)).or(self.rebind);
            }
            FaultKind::SpoofedCopy {
                copy_percent,
                copy_offset_ms,
                copy_corrupted,
            } if is_active => {
                self.spoofing = Some(Spoofing {
                    source: get_sink_address(vehicle),
                    probability: copy_percent / 100.0,
                    offset_seconds: copy_offset_ms / 1e3,
                    corrupted: copy_corrupted,
                });
            }
            _ => {}
        }
    }
}

impl Plan {
    /// The links of `vehicle`, in the order of its interfaces.
    pub fn plan_links(&self, vehicle: usize) -> Vec<LinkPlan> {
        let links = self.get_group(vehicle).links.iter();
        links
            .map(|(interface, name)| self.plan_link(vehicle, *interface, name))
            .collect()
    }

    fn plan_link(&self, vehicle: usize, interface: Interface, profile_name: &str) -> LinkPlan {
        let profile = &self.scenario.link_profiles[profile_name];
        let mut generator = self.create_generator(Concern::Link, [vehicle, interface as usize]);
        let (seed, factor_draw, trace_draw): (u64, f64, f64) = generator.random();
        let build_config = |overrides: &[&LinkProfile]| {
            let mut config = self.build_link_config(profile, overrides, factor_draw, trace_draw);
            config.uplink.cell = self.cells.get(profile_name).map(|plan| plan.cell.clone());
            Arc::new(config)
        };
        let base = LinkState {
            start: 0,
            config: build_config(&[]),
            is_up: !self.get_group(vehicle).initially_down.contains(&interface),
            black_holes: [false; 2],
            is_stalled: false,
            spoofing: None,
            rebind: None,
        };
        let faults = self.scenario.faults.iter().enumerate();
        let occurrences = faults
            .filter(|(_, fault)| is_selected(&fault.links, &interface))
            .flat_map(|(index, fault)| {
                self.list_occurrences(index, Some(vehicle))
                    .map(|period| (period, &fault.kind))
            });
        let mut states = Vec::new();
        sweep_occurrences(occurrences.collect(), self.duration, |start, current| {
            let mut state = LinkState {
                start,
                ..base.clone()
            };
            let mut overrides = Vec::new();
            for occurrence in current {
                match occurrence {
                    (period, FaultKind::SetLink { values }) if period.contains(&start) => {
                        overrides.push(&**values)
                    }
                    _ => state.apply_fault(vehicle, occurrence),
                }
            }
            if !overrides.is_empty() {
                state.config = build_config(&overrides);
            }
            states.push(state);
        });
        let is_metered = profile.metered.unwrap_or(false);
        LinkPlan {
            interface,
            seed,
            is_metered,
            is_backup: is_metered || profile.backup.unwrap_or(false),
            states,
        }
    }

    /// `factor_draw` and `trace_draw` are the link's uniform draws from 0 to 1.
    fn build_link_config(
        &self,
        base: &LinkProfile,
        overrides: &[&LinkProfile],
        factor_draw: f64,
        trace_draw: f64,
    ) -> LinkConfig {
        let mut changes = LinkProfile::default();
        overrides
            .iter()
            .for_each(|values| changes.override_with(values));
        let mut profile = base.clone();
        profile.override_with(&changes);
        let [low, high] = profile.rate_factor_range.unwrap_or([1.0; 2]);
        let trace = profile.uplink_trace.as_ref().map(|name| &self.traces[name]);
        let trace = trace.map(|trace| (Arc::clone(trace), trace.period().mul_f64(trace_draw)));
        let build_config = |is_overridden: bool| {
            let factor = if is_overridden {
                1.0
            } else {
                low + (high - low) * factor_draw
            };
            profile
                .build_config(trace.clone(), factor)
                .expect("the scenario has been validated")
        };
        LinkConfig {
            uplink: build_config(changes.uplink_kbit_s.is_some() || changes.uplink_trace.is_some())
                .uplink,
            ..build_config(changes.downlink_kbit_s.is_some())
        }
    }

    pub(super) fn plan_cells(&self) -> BTreeMap<String, CellPlan> {
        let profiles = self.scenario.link_profiles.iter();
        profiles
            .filter_map(|(name, profile)| Some((name.clone(), self.plan_cell(name, profile)?)))
            .collect()
    }

    fn plan_cell(&self, name: &String, profile: &LinkProfile) -> Option<CellPlan> {
        let get_rate = |kind: &FaultKind| match kind {
            FaultKind::SetCellRate {
                link_profile,
                shared_uplink_kbit_s,
            } if link_profile == name => Some(*shared_uplink_kbit_s),
            _ => None,
        };
        let faults = self.scenario.faults.iter().enumerate();
        let occurrences: Vec<Occurrence> = faults
            .filter(|(_, fault)| get_rate(&fault.kind).is_some())
            .flat_map(|(index, fault)| {
                self.list_occurrences(index, None)
                    .map(|period| (period, &fault.kind))
            })
            .collect();
        if occurrences.is_empty() && profile.shared_uplink_kbit_s.is_none() {
            return None;
        }
        let mut rates = Vec::new();
        sweep_occurrences(occurrences, self.duration, |time, current| {
            let latest = current.iter().rfind(|(period, _)| period.contains(&time));
            let rate = latest
                .and_then(|(_, kind)| get_rate(kind))
                .or(profile.shared_uplink_kbit_s);
            rates.push((time, to_bit_rate(rate.unwrap_or(UNLIMITED_CELL_KBIT_S))));
        });
        let names =
            (0..self.vehicles.len()).flat_map(|vehicle| self.get_group(vehicle).links.values());
        Some(CellPlan {
            cell: Cell::new(rates[0].1),
            link_count: names.filter(|other| *other == name).count(),
            rates,
        })
    }
}
