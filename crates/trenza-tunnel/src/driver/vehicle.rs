//! Runs a [`Vehicle`] on the current runtime.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use trenza::resumable::{Expiry, Session, StreamError, StreamKind};
use trenza_proto::{Class, Instant};

use super::pauses::PauseDetector;
use super::{StreamSender, read_clock, read_datagrams};
use crate::device::DeviceQueue;
use crate::io::{HubId, StreamKey, StreamOpener};
use crate::options::VehicleOptions;
use crate::stats::Stats;
use crate::vehicle::{SavedEntry, Vehicle};

/// The right to open streams of one class to one hub.
#[derive(Clone, Debug)]
pub struct HubSession {
    /// The process that has issued it.
    pub hub: HubId,
    /// The class of its client.
    pub class: Class,
    /// The session.
    pub session: Session,
    /// The bytes with which each attachment of its streams starts.
    pub prefix: Bytes,
}

/// The running end of a vehicle. Dropping it resets its streams and stops its tasks.
pub struct VehicleTunnel {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

struct Shared {
    vehicle: Mutex<Vehicle<Opener>>,
    queue: DeviceQueue,
    pauses: Arc<PauseDetector>,
}

struct Opener {
    shared: Weak<Shared>,
    sessions: Vec<HubSession>,
    /// When a stream to each hub of `sessions` last failed for another reason than that hub's reset.
    failure_times: HashMap<HubId, Instant>,
}

impl VehicleTunnel {
    /// Starts reading `queue`, the device's only queue. See [`Vehicle::restore_entries`] for `entries`.
    pub fn start(
        options: VehicleOptions,
        entries: Option<&[SavedEntry]>,
        queue: DeviceQueue,
    ) -> Self {
        let shared = Arc::new_cyclic(|shared| {
            let opener = Opener {
                shared: Weak::clone(shared),
                sessions: Vec::new(),
                failure_times: HashMap::new(),
            };
            let mut vehicle = Vehicle::new(options, opener);
            vehicle.restore_entries(read_clock(), entries);
            let vehicle = Mutex::new(vehicle);
            Shared {
                vehicle,
                queue,
                pauses: Arc::default(),
            }
        });
        let (mut tasks, reader, timer) = (JoinSet::new(), shared.clone(), shared.clone());
        tasks.spawn(async move {
            let Shared {
                vehicle,
                queue,
                pauses,
            } = &*reader;
            let handle = |_, input: &mut [u8], is_stale| {
                let mut vehicle = vehicle.lock();
                if !(is_stale && vehicle.edge().expire_input(input)) {
                    vehicle.handle_device_input(read_clock(), input, &mut &*queue);
                }
            };
            pauses.read_packets(queue, handle).await;
        });
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(Vehicle::<Opener>::TICK_INTERVAL).await;
                timer.pauses.check_time(read_clock());
                (timer.vehicle.lock()).handle_timeout(read_clock(), &mut &timer.queue);
            }
        });
        Self {
            shared,
            _tasks: tasks,
        }
    }

    /// See [`Vehicle::set_options`].
    pub fn set_options(&self, options: VehicleOptions) {
        (self.shared.vehicle.lock()).set_options(read_clock(), options, &mut &self.shared.queue);
    }

    /// See [`Vehicle::list_entries`].
    pub fn list_entries(&self) -> Vec<SavedEntry> {
        self.shared.vehicle.lock().list_entries()
    }

    /// See [`Vehicle::take_changed_entries`].
    pub fn take_changed_entries(&self) -> Option<Vec<SavedEntry>> {
        self.shared.vehicle.lock().take_changed_entries()
    }

    /// Replaces the sessions, which list the best hub first. The streams to any other hub are reset.
    pub fn set_sessions(&self, sessions: Vec<HubSession>) {
        let mut hubs = Vec::new();
        for session in &sessions {
            if !hubs.contains(&session.hub) {
                hubs.push(session.hub);
            }
        }
        let (mut vehicle, now) = (self.shared.vehicle.lock(), read_clock());
        let opener = vehicle.opener_mut();
        opener.sessions = sessions;
        opener.failure_times.retain(|hub, _| hubs.contains(hub));
        vehicle.set_hubs(now, &hubs);
        vehicle.handle_timeout(now, &mut &self.shared.queue);
    }

    /// Whether a stream has found `hub` gone or unreachable within the last `period`.
    pub fn has_failed(&self, hub: HubId, period: Duration) -> bool {
        let mut vehicle = self.shared.vehicle.lock();
        let time = vehicle.opener_mut().failure_times.get(&hub);
        time.is_some_and(|time| read_clock() - *time <= period)
    }

    /// See [`Vehicle::set_rtt`] and [`Vehicle::set_probe_rtt`].
    pub fn set_rtts(&self, rtt: Duration, probe_rtt: Duration) {
        let mut vehicle = self.shared.vehicle.lock();
        vehicle.set_rtt(rtt);
        vehicle.set_probe_rtt(probe_rtt);
    }

    /// See [`Vehicle::set_stalled_classes`].
    pub fn set_stalled_classes(&self, classes: &[Class]) {
        (self.shared.vehicle.lock()).set_stalled_classes(read_clock(), classes);
    }

    /// See [`Vehicle::is_up`].
    pub fn is_up(&self) -> bool {
        self.shared.vehicle.lock().is_up(read_clock())
    }

    /// See [`Vehicle::get_realtime_status`].
    pub fn get_realtime_status(&self) -> crate::vehicle::RealtimeStatus {
        self.shared.vehicle.lock().get_realtime_status(read_clock())
    }

    /// The present counters.
    pub fn get_stats(&self) -> Stats {
        self.shared.vehicle.lock().get_stats()
    }
}

impl StreamOpener for Opener {
    type Stream = StreamSender;

    fn open_stream(
        &mut self,
        _: Instant,
        key: StreamKey,
        class: Class,
        expiry: Expiry,
    ) -> Option<StreamSender> {
        let HubSession {
            session, prefix, ..
        } = (self.sessions.iter()).find(|each| (each.hub, each.class) == (key.hub, class))?;
        let kind = StreamKind::Datagrams(expiry);
        let (sender, mut receiver) = session.open_stream(prefix.clone(), kind);
        let ((sender, dropped), shared) = (StreamSender::new(sender), Weak::clone(&self.shared));
        tokio::spawn(async move {
            let handle = |datagram: &mut [u8]| {
                if let Some(shared) = shared.upgrade() {
                    let mut vehicle = shared.vehicle.lock();
                    vehicle.handle_datagram(read_clock(), key, datagram, &mut &shared.queue);
                }
            };
            let clone_parts = |shared: Arc<Shared>| {
                let counters = Arc::clone(&shared.vehicle.lock().edge().counters);
                (Arc::clone(&shared.pauses), counters)
            };
            let Some((pauses, counters)) = shared.upgrade().map(clone_parts) else {
                return;
            };
            let limits = (expiry, &*pauses, &*counters);
            let result = read_datagrams(&mut receiver, dropped, limits, handle).await;
            let Some(shared) = shared.upgrade() else {
                return;
            };
            let (mut vehicle, now) = (shared.vehicle.lock(), read_clock());
            vehicle.handle_stream_end(now, key);
            if let Err(error) = result
                && !matches!(error, StreamError::Reset(0) | StreamError::LocallyReset(_))
            {
                tracing::debug!(%error, "a stream of the tunnel has failed");
                vehicle.opener_mut().failure_times.insert(key.hub, now);
            }
        });
        Some(sender)
    }
}
