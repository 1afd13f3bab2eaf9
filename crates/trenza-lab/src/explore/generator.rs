//! Random scenarios within the range for which the promises are made.

mod gateway_faults;
mod weak_links;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::scenario::{
    BlockedDirection, Check, ConnectionLayout, Fault, FaultKind, FlowDirection, Interface, Level,
    LinkProfile, Messages, Metric, Pattern, RebindMode, Scenario, TrafficProfile, Upload,
    VehicleGroup, Video,
};

/// Time after the last fault in which every message must arrive and every crash be reported.
const DRAIN_S: f64 = 20.0;
const MAX_FAULT_S: f64 = 12.0;
const MAX_SPREAD_S: f64 = 1.0;
/// A pause this long must close nothing.
const MAX_PAUSE_S: f64 = 1.5;

/// The scenario for `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let mut generator = Generator(Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut scenario = generator.draw_scenario(seed);
    // Additions are drawn last, so that a seed keeps its links, flows and other faults.
    if generator.draw_event(0.1) {
        generator.add_opposite_outages(&mut scenario);
    }
    if generator.draw_event(0.06) && scenario.backend_node_count == 1 {
        add_background_vehicles(&mut scenario);
    }
    if generator.draw_event(0.06) {
        generator.add_shared_cells(&mut scenario);
    }
    if generator.draw_event(0.25) {
        generator.add_weak_links(&mut scenario);
    }
    if generator.draw_event(0.15) && scenario.vehicle_groups.len() == 1 {
        generator.add_gateway_faults(&mut scenario);
    }
    scenario
}

/// The checks that restate the promises, for a run whose outages are shorter than the idle timeout.
fn list_promises() -> Vec<Check> {
    use Metric::*;
    let counts = [
        IntegrityErrorCount,
        UnexpectedCloseCount,
        OutageCloseCount,
        RecoveryViolationCount,
        FalseSavedBytes,
        SavedUnreadBytes,
        UndeliveredMessageCount,
        SpoofedMigrationCount,
        UnreportedCrashCount,
    ];
    let bounds = counts
        .map(|metric| (metric, 0.0))
        .into_iter()
        .chain([(AmplificationRatio, 3.0)]);
    bounds
        .map(|(metric, max)| Check {
            max: Some(max),
            ..Check::new(Level::Promise, metric)
        })
        .collect()
}

/// Adds 525 nearly idle connections without faults. With 512, a worker acknowledges in batches.
fn add_background_vehicles(scenario: &mut Scenario) {
    let name = || "background".to_owned();
    for fault in &mut scenario.faults {
        fault.groups = Some(vec![scenario.vehicle_groups[0].name.clone()]);
    }
    let link = LinkProfile {
        uplink_kbit_s: Some(20_000.0),
        downlink_kbit_s: Some(20_000.0),
        rtt_ms: Some(30.0),
        ..LinkProfile::default()
    };
    let traffic = TrafficProfile {
        pattern: Pattern::Status(Messages {
            message_bytes: 160,
            interval_ms: 30_000.0,
        }),
        direction: FlowDirection::Uplink,
        priority: 1,
        flow_count: None,
        active_s: None,
    };
    scenario.link_profiles.insert(name(), link);
    scenario.traffic_profiles.insert(name(), traffic);
    scenario.vehicle_groups.push(VehicleGroup {
        name: name(),
        vehicle_count: 7,
        connection_layout: ConnectionLayout::PerFlow,
        connection_count: None,
        links: [(Interface::CellularA, name())].into(),
        initially_down: Vec::new(),
        traffic: vec![name()],
    });
}

struct Generator(Xoshiro256PlusPlus);

impl Generator {
    fn draw_event(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    /// A uniform value with two decimals, or in one draw of four an end of the range.
    fn draw_value(&mut self, range: RangeInclusive<f64>) -> f64 {
        match self.draw_event(0.25) {
            true => self.choose(&[*range.start(), *range.end()]),
            false => (self.0.random_range(range) * 100.0).round() / 100.0,
        }
    }

    fn draw_rarely(&mut self, range: RangeInclusive<f64>) -> Option<f64> {
        self.draw_event(0.1).then(|| self.draw_value(range))
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values
            .choose(&mut self.0)
            .expect("every choice has a value")
    }

    fn draw_scenario(&mut self, seed: u64) -> Scenario {
        let mut interfaces = vec![
            Interface::CellularA,
            Interface::CellularB,
            Interface::Wifi,
            Interface::Satellite,
        ];
        interfaces.truncate(self.0.random_range(1..=4));
        // The first link carries every class, so that all messages can be delivered in the end.
        let link_profiles: BTreeMap<_, _> = interfaces
            .iter()
            .map(|interface| {
                (
                    interface.to_string(),
                    self.draw_link(*interface != Interface::CellularA),
                )
            })
            .collect();
        let is_idle = self.draw_event(0.3);
        let traffic_profiles = self.draw_traffic(is_idle);
        let has_all_flows = traffic_profiles
            .values()
            .any(|profile| profile.flow_count.is_none());
        let warmup_s = if has_all_flows { 40.0 } else { 12.0 };
        let faults_s = if is_idle {
            self.choose(&[20.0, 200.0])
        } else {
            20.0
        };
        let group = VehicleGroup {
            name: "fleet".to_owned(),
            vehicle_count: self.choose(&[1, 1, 2]),
            connection_layout: self.choose(&[ConnectionLayout::PerFlow, ConnectionLayout::Shared]),
            connection_count: None,
            links: interfaces
                .iter()
                .map(|interface| (*interface, interface.to_string()))
                .collect(),
            initially_down: interfaces[1..]
                .iter()
                .copied()
                .filter(|_| self.draw_event(0.1))
                .collect(),
            traffic: traffic_profiles.keys().cloned().collect(),
        };
        let node_count = self.choose(&[1, 1, 2, 3]);
        let mut at_s = warmup_s;
        let faults = (0..self.0.random_range(1..=8)).map(|_| {
            // Half of the faults strike during the recovery from the previous one.
            at_s = match self.draw_event(0.5) {
                true => (at_s + self.draw_value(0.0..=1.5)).min(warmup_s + faults_s),
                false => warmup_s + self.draw_value(0.0..=faults_s),
            };
            self.draw_fault((at_s * 100.0).round() / 100.0, &interfaces, node_count)
        });
        Scenario {
            schema_version: 1,
            name: format!("explore_{seed}"),
            description: "A random fault schedule.".to_owned(),
            // TOML integers are signed.
            seed: seed & i64::MAX as u64,
            duration_s: warmup_s + faults_s + MAX_FAULT_S + MAX_SPREAD_S + DRAIN_S,
            warmup_s,
            drain_s: DRAIN_S,
            faults: faults.collect(),
            stream_receive_window_bytes: self
                .draw_event(0.1)
                .then(|| self.choose(&[16 << 10, 64 << 10, 256 << 10])),
            connection_id_loss_percent: None,
            node_limit: None,
            hedging: None,
            movable_feeds: Some(true),
            backend_node_count: node_count,
            node_sites: None,
            site_rtt_ms: None,
            link_profiles,
            traffic_profiles,
            vehicle_groups: vec![group],
            checks: list_promises(),
        }
    }

    /// All links but the last fail in one direction, and later in the other. What the first outage
    /// leaves in the estimates then decides how soon the second is noticed.
    fn add_opposite_outages(&mut self, scenario: &mut Scenario) {
        let mut links: Vec<_> = scenario.vehicle_groups[0].links.keys().copied().collect();
        links.truncate((links.len() - 1).max(1));
        let mut directions = [BlockedDirection::Uplink, BlockedDirection::Downlink];
        directions.shuffle(&mut self.0);
        let mut at_s = scenario.warmup_s + self.draw_value(0.0..=3.0);
        for direction in directions {
            let duration_s = self.draw_value(2.0..=8.0);
            let kind = FaultKind::BlackHole {
                direction,
                rebind_on_end: false,
            };
            scenario.faults.push(Fault {
                links: Some(links.clone()),
                ..Fault::new((at_s * 100.0).round() / 100.0, Some(duration_s), kind)
            });
            at_s += duration_s + self.draw_value(0.5..=8.0);
        }
    }

    /// A further vehicle joins, and the first link or all of them become cells that the vehicles share.
    /// The cells' rates fall together, or within 1.5 s, to a share that may be too low to be usable.
    fn add_shared_cells(&mut self, scenario: &mut Scenario) {
        let group = &mut scenario.vehicle_groups[0];
        group.vehicle_count += 1;
        let vehicle_count = group.vehicle_count as f64;
        let cell_count = self.choose(&[1, group.links.len()]);
        let (start_s, max_offset_s) = (self.draw_value(0.0..=18.0), self.choose(&[0.0, 1.5]));
        for name in group.links.values().take(cell_count) {
            if let Some(profile) = scenario.link_profiles.get_mut(name) {
                profile.shared_uplink_kbit_s = Some(vehicle_count * self.choose(&[1000.0, 3000.0]));
            }
            let kind = FaultKind::SetCellRate {
                link_profile: name.clone(),
                shared_uplink_kbit_s: vehicle_count
                    * self.choose(&[0.0, 100.0, 256.0, 333.0, 800.0]),
            };
            let at_s = scenario.warmup_s + start_s + self.draw_value(0.0..=max_offset_s);
            let duration_s = self.draw_value(0.05..=MAX_FAULT_S);
            scenario.faults.push(Fault::new(
                (at_s * 100.0).round() / 100.0,
                Some(duration_s),
                kind,
            ));
        }
    }

    /// The fields that change during a journey.
    fn draw_conditions(&mut self) -> LinkProfile {
        let max_rtt_ms = self.choose(&[100.0, 650.0]);
        LinkProfile {
            uplink_kbit_s: Some(self.choose(&[256.0, 1000.0, 2000.0, 5000.0])),
            downlink_kbit_s: Some(self.choose(&[384.0, 1000.0, 2000.0, 8000.0])),
            rtt_ms: Some(self.draw_value(30.0..=max_rtt_ms)),
            jitter_ms: Some(self.draw_value(0.0..=30.0)),
            random_loss_percent: Some(self.draw_value(0.0..=5.0)),
            mtu_bytes: self.draw_event(0.15).then(|| self.choose(&[1280, 1400])),
            ..LinkProfile::default()
        }
    }

    fn draw_link(&mut self, may_be_backup: bool) -> LinkProfile {
        let conditions = self.draw_conditions();
        let queue_s = self.draw_rarely(0.05..=2.0);
        let count_queue_bytes =
            |rate: Option<f64>| Some((rate? * 125.0 * queue_s?).max(6000.0) as u64);
        let burst_interval_s = self.draw_rarely(20.0..=60.0).filter(|_| may_be_backup);
        let reorder_percent = self.draw_rarely(0.0..=5.0);
        let nat_rebind_interval_s = self.draw_rarely(10.0..=60.0);
        LinkProfile {
            uplink_queue_bytes: count_queue_bytes(conditions.uplink_kbit_s),
            downlink_queue_bytes: count_queue_bytes(conditions.downlink_kbit_s),
            burst_interval_s,
            burst_duration_ms: burst_interval_s.map(|_| self.draw_value(50.0..=1000.0)),
            reorder_percent,
            reorder_delay_ms: reorder_percent.map(|_| self.draw_value(1.0..=40.0)),
            duplicate_percent: self.draw_rarely(0.0..=5.0),
            corrupt_percent: self.draw_rarely(0.0..=0.5),
            metered: (may_be_backup && self.draw_event(0.2)).then_some(true),
            backup: (may_be_backup && self.draw_event(0.2)).then_some(true),
            nat_idle_timeout_s: self.draw_rarely(30.0..=120.0),
            nat_rebind_interval_s,
            nat_rebind_mode: nat_rebind_interval_s
                .map(|_| self.choose(&[RebindMode::Port, RebindMode::AddressAndPort])),
            ..conditions
        }
    }

    fn draw_traffic(&mut self, is_idle: bool) -> BTreeMap<String, TrafficProfile> {
        use FlowDirection::{Downlink, Uplink};
        let mut draw_messages = |busy_interval_ms| Messages {
            message_bytes: 160,
            interval_ms: if is_idle {
                self.draw_value(3000.0..=15_000.0)
            } else {
                busy_interval_ms
            },
        };
        let [monitor, command, status] = [20.0, 1000.0, 4000.0].map(&mut draw_messages);
        let mut draw_upload = || Upload {
            file_bytes: self.choose(&[50_000, 30_000_000]),
            rate_kbit_s: self.choose(&[0.0, 400.0]),
        };
        let [upload, download] = [draw_upload(), draw_upload()];
        let video = Video {
            rate_kbit_s: self.choose(&[200.0, 1500.0]),
            frames_per_s: 30.0,
            keyframe_interval_s: 2.0,
            keyframe_size_factor: 5.0,
            deadline_ms: 800.0,
        };
        let mut candidates = vec![
            ("monitor", Pattern::Monitor(monitor), Uplink, 0, Some(1)),
            ("command", Pattern::Command(command), Downlink, 0, Some(1)),
            (
                "status",
                Pattern::Status(status),
                self.choose(&[Uplink, Downlink]),
                1,
                self.choose(&[Some(1), Some(3), Some(3), None]),
            ),
        ];
        if !is_idle {
            candidates.push((
                "video",
                Pattern::Video(video),
                self.choose(&[Uplink, Uplink, Downlink]),
                2,
                Some(1),
            ));
            candidates.push(("upload", Pattern::Upload(upload), Uplink, 3, Some(1)));
            candidates.push(("download", Pattern::Upload(download), Downlink, 3, Some(1)));
        }
        candidates.shuffle(&mut self.0);
        candidates.truncate(self.0.random_range(1..=4));
        let build_profile =
            |(name, pattern, direction, priority, flow_count): (&str, _, _, _, _)| {
                (
                    name.to_owned(),
                    TrafficProfile {
                        pattern,
                        direction,
                        priority,
                        flow_count,
                        active_s: None,
                    },
                )
            };
        candidates.into_iter().map(build_profile).collect()
    }

    fn draw_fault(&mut self, at_s: f64, interfaces: &[Interface], node_count: u16) -> Fault {
        let node_index = self.0.random_range(0..node_count);
        let kind = match self.0.random_range(0..24) {
            0..6 => FaultKind::BlackHole {
                direction: self.choose(&[
                    BlockedDirection::Uplink,
                    BlockedDirection::Downlink,
                    BlockedDirection::Both,
                ]),
                rebind_on_end: self.draw_event(0.4),
            },
            6..9 => FaultKind::LinkDown {},
            9 => FaultKind::LinkUp {},
            10..12 => FaultKind::LinkStall {},
            12..14 => FaultKind::SetLink {
                values: Box::new(self.draw_conditions()),
            },
            14..18 => FaultKind::NatRebind {
                mode: self.choose(&[
                    RebindMode::Port,
                    RebindMode::AddressAndPort,
                    RebindMode::Reassign,
                ]),
            },
            18..20 => FaultKind::SpoofedCopy {
                copy_percent: self.draw_value(1.0..=100.0),
                copy_offset_ms: self.draw_value(-15.0..=15.0),
                copy_corrupted: self.draw_event(0.2),
            },
            20 => FaultKind::ReaderPause { classes: None },
            21 => FaultKind::VehicleCrash {},
            22 => FaultKind::NodeCrash { node_index },
            _ => FaultKind::NodePause { node_index },
        };
        let is_pause = matches!(kind, FaultKind::NodePause { .. });
        let duration_s = self.draw_value(0.05..=if is_pause { MAX_PAUSE_S } else { MAX_FAULT_S });
        Fault {
            links: self.draw_event(0.75).then(|| vec![self.choose(interfaces)]),
            spread_s: self.draw_rarely(0.0..=MAX_SPREAD_S),
            // Starts on a grid keep two pauses from joining into a longer one.
            ..Fault::new(
                if is_pause {
                    (at_s / 4.0).floor() * 4.0
                } else {
                    at_s
                },
                Some(duration_s),
                kind,
            )
        }
    }
}
