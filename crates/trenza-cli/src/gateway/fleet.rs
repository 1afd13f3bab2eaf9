//! The fleet: this node's own vehicles, merged with those of the other nodes.

mod absences;
mod clock;
mod clock_offset;
mod cluster;
mod events;
mod link_activity;
mod local_vehicle;
mod refusals;
mod replication;
mod restart_stall;
mod table;

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::sync::Semaphore;
use tracing::{info, warn};
use trenza::{LinkStats, PeerIdentity};
use trenza_forward::service::Vehicle;
use trenza_linux::state_file::StateFile;
use trenza_upload::VEHICLE_BUFFER_BUDGET;
use trenza_wire::status::{
    NodeStatus, VehicleReport, VehicleState, VehicleStatus, sort_worst_first,
};

use self::absences::Absences;
pub use self::clock::read_system_time_ms;
use self::clock::{read_clock_ms, read_clock_step_ms};
pub use self::cluster::Cluster;
use self::events::FleetHistory;
use self::link_activity::SILENCE_TIMEOUT_MS;
use self::local_vehicle::{LocalVehicle, SampleContext};
use self::refusals::Refusals;
use self::table::{ClusterView, Table};

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A longer time between two samples is a pause of this process.
const MAX_SAMPLE_GAP_MS: i64 = 2000;
/// How long another node has to report a vehicle that has left this one.
const DEPARTURE_TIMEOUT_MS: i64 = 2000;
/// How long a new process does not count the vehicles that nodes which it has not polled yet may have.
const FIRST_POLL_TIMEOUT_MS: i64 = 2000;
/// The table is saved this often, and sooner if a vehicle appears, falls silent, returns or stops.
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// What each vehicle adds to the least time between saves. It limits the writes to 300 kB/s.
const SAVE_DELAY_PER_VEHICLE: Duration = Duration::from_millis(5);

/// The limits that all connections of one vehicle share.
pub struct VehicleLimits {
    pub vehicle: Arc<Vehicle>,
    pub upload_budget: Semaphore,
}

/// What the workers record about a vehicle between two samples.
#[derive(Clone)]
struct Registration {
    limits: Arc<VehicleLimits>,
    connection_count: usize,
    /// When the latest connection was established.
    connect_time_ms: i64,
    has_stopped: bool,
    /// With the time of its arrival.
    new_report: Option<(i64, Box<VehicleReport>)>,
    /// The time of its arrival, and the agent's instance and uptime.
    new_heartbeat: Option<(i64, u32, u64)>,
}

/// What the sampling task keeps.
#[derive(Default)]
struct SampleState {
    time_ms: i64,
    /// The end of this process's latest pause.
    resume_time_ms: i64,
    /// When each vehicle that this node had lost its last link to it.
    departure_times_ms: HashMap<String, i64>,
}

pub struct Fleet {
    pub events: FleetHistory,
    node_id: u16,
    start_time_ms: i64,
    /// The only lock that workers take, so traffic never waits for the table.
    registrations: Mutex<HashMap<String, Registration>>,
    local_vehicles: Mutex<HashMap<String, LocalVehicle>>,
    sample_state: Mutex<SampleState>,
    table: Mutex<Table>,
    refusals: Mutex<Refusals>,
    /// Whether this node has no peers.
    is_isolated: AtomicBool,
    /// Whether a vehicle has listed several gateways.
    has_other_gateways: AtomicBool,
    missing_peers_warning: Once,
    file: StateFile,
    forgotten_file: StateFile,
    /// Locked during a save, so that `trenza fleet forget` also waits for one that has begun.
    saved_forgotten_version: tokio::sync::Mutex<u64>,
    stall_count: AtomicU64,
}

impl Fleet {
    /// Starts with the vehicles that the node's previous process knew.
    pub fn open(node_id: u16, state_directory: &Path) -> Self {
        let (file, vehicles) = StateFile::open(state_directory.join("fleet.json"));
        let now_ms = read_clock_ms();
        let (forgotten_file, forgotten) = StateFile::open(state_directory.join("forgotten.json"));
        let table = Table::restore(now_ms, vehicles, forgotten);
        let restored = table.list_vehicles().into_iter();
        let silent = (restored.clone()).filter(|vehicle| vehicle.state == VehicleState::Stalled);
        let absences = Absences::new(now_ms, silent.map(|each| each.name.clone()).collect());
        let restored = restored.filter(|vehicle| vehicle.node_id == node_id);
        let sample_state = SampleState {
            time_ms: now_ms,
            departure_times_ms: restored
                .map(|v| (v.name.clone(), v.update_time_ms))
                .collect(),
            ..SampleState::default()
        };
        Self {
            node_id,
            start_time_ms: now_ms,
            sample_state: Mutex::new(sample_state),
            refusals: Mutex::default(),
            is_isolated: AtomicBool::default(),
            registrations: Mutex::default(),
            local_vehicles: Mutex::default(),
            table: Mutex::new(table),
            has_other_gateways: AtomicBool::default(),
            missing_peers_warning: Once::new(),
            file,
            forgotten_file,
            saved_forgotten_version: Default::default(),
            events: FleetHistory::open(state_directory, absences),
            stall_count: AtomicU64::default(),
        }
    }

    pub fn register_connection(&self, name: &str) -> Arc<VehicleLimits> {
        let mut registrations = self.registrations.lock().unwrap();
        let entry = registrations.entry(name.to_owned());
        let registration = entry.or_insert_with(|| Registration {
            limits: Arc::new(VehicleLimits {
                vehicle: Vehicle::new(name),
                upload_budget: Semaphore::new(VEHICLE_BUFFER_BUDGET),
            }),
            connection_count: 0,
            has_stopped: false,
            connect_time_ms: 0,
            new_report: None,
            new_heartbeat: None,
        });
        registration.connection_count += 1;
        registration.connect_time_ms = read_clock_ms();
        registration.has_stopped = false;
        Arc::clone(&registration.limits)
    }

    /// `has_stopped` says that the agent closed the connection because it shut down.
    pub fn unregister_connection(&self, name: &str, has_stopped: bool) {
        if let Some(registration) = self.registrations.lock().unwrap().get_mut(name) {
            registration.connection_count -= 1;
            registration.has_stopped |= has_stopped;
        }
    }

    pub fn record_report(&self, name: &str, report: Box<VehicleReport>) {
        if report.gateways.len() > 1 && self.is_isolated.load(Relaxed) {
            self.has_other_gateways.store(true, Relaxed);
            self.missing_peers_warning.call_once(|| {
                warn!(
                    vehicle = name,
                    "a vehicle lists several gateways; set peers to see the other nodes' vehicles"
                );
            });
        }
        if let Some(registration) = self.registrations.lock().unwrap().get_mut(name) {
            registration.has_stopped = report.stopping;
            registration.new_report = Some((read_clock_ms(), report));
        }
    }

    pub fn record_heartbeat(&self, name: &str, instance: u32, uptime_ms: u64) {
        if let Some(registration) = self.registrations.lock().unwrap().get_mut(name) {
            registration.new_heartbeat = Some((read_clock_ms(), instance, uptime_ms));
        }
    }

    fn record_refusals(&self, credentials: &trenza::CredentialStatus) {
        (self.refusals.lock().unwrap()).update(
            read_clock_ms(),
            credentials.refusal_count,
            credentials.refused_peers.iter(),
        );
    }

    /// Every vehicle of the cluster of `nodes`, worst first.
    pub fn list_vehicles(&self, nodes: &[NodeStatus]) -> Arc<[VehicleStatus]> {
        let now_ms = read_clock_ms();
        let view = ClusterView::new(self.node_id, nodes, self.is_isolated.load(Relaxed));
        let stored = self.table.lock().unwrap().list_vehicles();
        let mut vehicles: Vec<_> = (stored.iter())
            .map(|vehicle| table::compute_current_status(now_ms, vehicle, &view))
            .collect();
        if now_ms - self.start_time_ms < FIRST_POLL_TIMEOUT_MS {
            for vehicle in &mut vehicles {
                vehicle.is_counted &=
                    vehicle.node_id == self.node_id && vehicle.state != VehicleState::Unknown;
            }
        }
        self.refusals
            .lock()
            .unwrap()
            .add_reasons(now_ms, &mut vehicles);
        sort_worst_first(&mut vehicles);
        let step_ms = read_clock_step_ms();
        (vehicles.iter_mut()).for_each(|vehicle| table::shift_times(vehicle, step_ms));
        vehicles.into()
    }

    /// Removes a vehicle from every node's view, until one receives a packet from it.
    pub async fn forget_vehicle(&self, name: &str, nodes: &[NodeStatus]) -> Result<()> {
        let vehicles = self.list_vehicles(nodes);
        let vehicle = vehicles.iter().find(|vehicle| vehicle.name == name);
        let vehicle = vehicle.with_context(|| format!("no vehicle has the name {name:?}"))?;
        let node_id = vehicle.node_id;
        ensure!(
            !vehicle.state.is_current(),
            "{name} is connected to node {node_id}; stop its agent or revoke its certificate first"
        );
        let forgotten = [(name.to_owned(), read_clock_ms())].into();
        self.table.lock().unwrap().merge_forgotten(forgotten, 0);
        (self.save_forgotten().await)
            .with_context(|| format!("{name} is forgotten, but may return at a restart"))?;
        info!(vehicle = name, "vehicle forgotten");
        Ok(())
    }

    async fn save_forgotten(&self) -> Result<()> {
        let mut saved_version = self.saved_forgotten_version.lock().await;
        let mut version = *saved_version;
        let forgotten = self.table.lock().unwrap().list_forgotten(&mut version);
        if let Some(mut forgotten) = forgotten {
            let step_ms = read_clock_step_ms();
            (forgotten.values_mut()).for_each(|time_ms| *time_ms += step_ms);
            self.forgotten_file.try_save(forgotten).await?;
        }
        *saved_version = version;
        Ok(())
    }

    pub fn get_stall_count(&self) -> u64 {
        self.stall_count.load(Relaxed)
    }

    /// Updates this node's vehicles from their reports and the endpoint's `link_stats`.
    pub fn sample(&self, link_stats: &[LinkStats]) {
        let mut links = HashMap::<&str, Vec<&LinkStats>>::new();
        for stats in link_stats.iter().filter(|s| s.path_count > 0 && !s.standby) {
            if let Some(name) = stats.identity.as_deref().map(PeerIdentity::name) {
                links.entry(name).or_default().push(stats);
            }
        }
        let registrations = self.take_registrations();
        let now_ms = read_clock_ms();
        let mut state = self.sample_state.lock().unwrap();
        let (previous_ms, mut absences) = (
            std::mem::replace(&mut state.time_ms, now_ms),
            self.events.absences.lock().unwrap(),
        );
        if now_ms - previous_ms > MAX_SAMPLE_GAP_MS {
            state.resume_time_ms = now_ms;
            absences.record_pause(previous_ms, now_ms);
        }
        absences.is_only_gateway =
            self.is_isolated.load(Relaxed) && !self.has_other_gateways.load(Relaxed);
        drop(absences);
        let context = SampleContext {
            now_ms,
            has_paused: now_ms - state.resume_time_ms <= SILENCE_TIMEOUT_MS,
            is_isolated: self.is_isolated.load(Relaxed),
        };
        let mut vehicles = self.local_vehicles.lock().unwrap();
        for registration in registrations {
            let limits = Arc::clone(&registration.limits);
            let (name, is_connected) = (&limits.vehicle.name, registration.connection_count > 0);
            let links = links.remove(name.as_str()).unwrap_or_default();
            let links = links.into_iter().map(Into::into).collect();
            let vehicle = vehicles.entry(name.clone()).or_default();
            if let Some((_, report)) = &registration.new_report {
                vehicle.prepare_report(report, || self.table.lock().unwrap().get_status(name));
            }
            let had_link = vehicle.has_link;
            if let Some(status) = vehicle.update(context, registration, links) {
                self.publish_status(status);
            }
            if vehicle.has_link && is_connected {
                state.departure_times_ms.remove(name);
            } else if had_link || vehicle.has_link {
                state.departure_times_ms.insert(name.clone(), now_ms);
            }
            if !is_connected {
                vehicles.remove(name);
                info!(vehicle = name, "vehicle disconnected");
            }
        }
        let departures = &mut state.departure_times_ms;
        let is_due = |_: &String, time_ms: &mut i64| now_ms - *time_ms >= DEPARTURE_TIMEOUT_MS;
        for (name, time_ms) in departures.extract_if(is_due) {
            (self.table.lock().unwrap()).record_departure(&name, self.node_id, time_ms);
        }
    }

    /// Takes the new reports, and forgets the vehicles whose last connection and stream have ended.
    fn take_registrations(&self) -> Vec<Registration> {
        let known = self.local_vehicles.lock().unwrap();
        let mut taken = Vec::with_capacity(known.len());
        self.registrations
            .lock()
            .unwrap()
            .retain(|_, registration| {
                let is_in_use = Arc::strong_count(&registration.limits) > 1;
                let new_report = registration.new_report.take();
                let new_heartbeat = registration.new_heartbeat.take();
                taken.push(Registration {
                    new_report,
                    new_heartbeat,
                    ..registration.clone()
                });
                is_in_use
            });
        taken.retain(|registration| {
            let vehicle = &registration.limits.vehicle.name;
            let (is_known, is_connected) = (
                known.contains_key(vehicle),
                registration.connection_count > 0,
            );
            if is_connected && !is_known {
                info!(vehicle, "vehicle connected");
            }
            is_connected || is_known || registration.new_report.is_some()
        });
        taken
    }

    fn publish_status(&self, mut status: VehicleStatus) {
        status.node_id = self.node_id;
        let (vehicle, is_stalled) = (status.name.clone(), status.state == VehicleState::Stalled);
        let mut table = self.table.lock().unwrap();
        let old = table.get_status(&vehicle);
        // Silence is no stall if another node has newer data.
        let is_stored = table.merge_status(status);
        let Some(new) = table.get_status(&vehicle).filter(|_| is_stored) else {
            return;
        };
        self.events.record_status(old.as_deref(), &new);
        if is_stalled == old.is_some_and(|old| old.state == VehicleState::Stalled) {
            return;
        }
        if is_stalled {
            self.stall_count.fetch_add(1, Relaxed);
            warn!(vehicle, "vehicle stalled");
        } else {
            info!(vehicle, "vehicle resumed");
        }
    }

    pub async fn save_periodically(self: Arc<Self>) {
        let mut save_time = Instant::now();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let needs_save = self.table.lock().unwrap().take_needs_save();
            if needs_save || save_time.elapsed() >= MAX_SAVE_INTERVAL {
                save_time = Instant::now();
                let vehicle_count = self.save_table().await;
                tokio::time::sleep(SAVE_DELAY_PER_VEHICLE * vehicle_count as u32).await;
            }
        }
    }

    /// Returns the number of vehicles.
    pub async fn save_table(&self) -> usize {
        let step_ms = read_clock_step_ms();
        // The clock alone may be wrong. The history's days confirm that the time has passed.
        if let Some(cutoff_ms) = self.events.history.get_cutoff_ms() {
            let confirmed_time_ms = cutoff_ms + trenza_events::RETENTION_MS - step_ms;
            (self.table.lock().unwrap()).remove_expired(confirmed_time_ms);
        }
        let mut vehicles = self.table.lock().unwrap().list_vehicles();
        if step_ms != 0 {
            (vehicles.iter_mut()).for_each(|each| table::shift_times(Arc::make_mut(each), step_ms));
        }
        let vehicle_count = vehicles.len();
        let (_, result, _) = tokio::join!(
            self.file.save(vehicles),
            self.save_forgotten(),
            self.events.history.flush()
        );
        if let Err(error) = result {
            warn!(%error, "cannot save the forgotten vehicles");
        }
        vehicle_count
    }
}
