//! The vehicles that are or were connected to this node.

mod link_activity;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tracing::{info, warn};
use trenza::{LinkStats, PeerIdentity};

use self::link_activity::LinkActivity;
use crate::service::Vehicle;
use crate::status::{
    LinkState, LinkStatus, VehicleLinkStatus, VehicleState, VehicleStatus, sort_worst_first,
};
use crate::upload::VEHICLE_BUFFER_BUDGET;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a vehicle without connections stays listed.
const OFFLINE_RETENTION: Duration = Duration::from_secs(3600);

/// The limits that all connections of one vehicle share.
pub struct VehicleLimits {
    pub vehicle: Arc<Vehicle>,
    pub upload_budget: Semaphore,
}

struct Entry {
    limits: Arc<VehicleLimits>,
    connection_count: usize,
    state: VehicleState,
    state_since: Instant,
    stall_count: u64,
    link_activity: LinkActivity,
}

#[derive(Default)]
pub struct Fleet {
    entries: Mutex<HashMap<String, Entry>>,
    /// The latest sample, worst first.
    vehicles: Mutex<Arc<[VehicleStatus]>>,
    stall_count: AtomicU64,
}

impl Fleet {
    pub fn register_connection(&self, name: &str) -> Arc<VehicleLimits> {
        let mut entries = self.entries.lock().unwrap();
        let entry = (entries.entry(name.to_owned())).or_insert_with(|| Entry::new(name));
        entry.connection_count += 1;
        Arc::clone(&entry.limits)
    }

    pub fn unregister_connection(&self, name: &str) {
        if let Some(entry) = self.entries.lock().unwrap().get_mut(name) {
            entry.connection_count -= 1;
        }
    }

    pub fn get_vehicles(&self) -> Arc<[VehicleStatus]> {
        Arc::clone(&self.vehicles.lock().unwrap())
    }

    pub fn get_stall_count(&self) -> u64 {
        self.stall_count.load(Relaxed)
    }

    /// Updates every vehicle's state from the endpoint's `link_stats`.
    pub fn sample(&self, link_stats: &[LinkStats]) {
        let mut links = HashMap::<&str, Vec<LinkStatus>>::new();
        for stats in link_stats.iter().filter(|stats| stats.path_count > 0) {
            if let Some(name) = stats.identity.as_deref().map(PeerIdentity::name) {
                links.entry(name).or_default().push(stats.into());
            }
        }
        let now = Instant::now();
        let mut vehicles = Vec::new();
        self.entries.lock().unwrap().retain(|name, entry| {
            let previous_stall_count = entry.stall_count;
            let links = links.remove(name.as_str()).unwrap_or_default();
            vehicles.push(entry.update(now, links));
            if entry.stall_count > previous_stall_count {
                self.stall_count.fetch_add(1, Relaxed);
            }
            entry.state != VehicleState::Offline || now - entry.state_since < OFFLINE_RETENTION
        });
        sort_worst_first(&mut vehicles);
        *self.vehicles.lock().unwrap() = vehicles.into();
    }
}

impl Entry {
    fn new(name: &str) -> Self {
        let now = Instant::now();
        Self {
            limits: Arc::new(VehicleLimits {
                vehicle: Vehicle::new(name),
                upload_budget: Semaphore::new(VEHICLE_BUFFER_BUDGET),
            }),
            connection_count: 0,
            state: VehicleState::Offline,
            state_since: now,
            stall_count: 0,
            link_activity: LinkActivity::default(),
        }
    }

    fn update(&mut self, now: Instant, links: Vec<LinkStatus>) -> VehicleStatus {
        let links = self.link_activity.update(now, links);
        self.set_state(now, self.classify(&links));
        VehicleStatus {
            name: self.limits.vehicle.name.clone(),
            state: self.state,
            state_duration_s: (now - self.state_since).as_secs(),
            connection_count: self.connection_count,
            stall_count: self.stall_count,
            receive_bits_per_s: links.iter().map(|link| link.receive_bits_per_s).sum(),
            send_bits_per_s: links.iter().map(|link| link.send_bits_per_s).sum(),
            links,
        }
    }

    fn classify(&self, links: &[VehicleLinkStatus]) -> VehicleState {
        let count = |state| {
            links
                .iter()
                .filter(|status| status.link.state == state)
                .count()
        };
        let failed_count = count(LinkState::Failed);
        if self.connection_count == 0 {
            VehicleState::Offline
        } else if failed_count > 0 && count(LinkState::Healthy) + count(LinkState::Suspect) == 0 {
            VehicleState::Stalled
        } else if failed_count > 0 {
            VehicleState::Degraded
        } else {
            VehicleState::Healthy
        }
    }

    fn set_state(&mut self, now: Instant, state: VehicleState) {
        let vehicle = &self.limits.vehicle.name;
        match (self.state, state) {
            (previous, _) if previous == state => return,
            (_, VehicleState::Stalled) => {
                self.stall_count += 1;
                warn!(vehicle, "vehicle stalled");
            }
            (_, VehicleState::Offline) => info!(vehicle, "vehicle disconnected"),
            (VehicleState::Offline, _) => info!(vehicle, "vehicle connected"),
            (VehicleState::Stalled, _) => info!(vehicle, "vehicle resumed"),
            _ => {}
        }
        self.state = state;
        self.state_since = now;
    }
}
