//! The connections that the forwards of one group of classes share (journal/shared-connections.md).
//!
//! Invariant: forwards get at most one usable connection to each gateway. That to the endpoint's primary
//! is always dialed, and another exists only while a forward holds it. A draining gateway stays in use
//! while no other accepts a connection, until it says that it is stopping. A superseded connection stays
//! in use until its replacement is established.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tracing::{info, warn};
use trenza::{Class, Connection, ConnectionError, Endpoint, GatewayId};
use trenza_forward::service::DelayNotice;
use trenza_wire::backoff::Backoff;

use super::lease::{Lease, WeakLease};

/// Longest delay between handshakes. A connection that lasts this long resets the backoff.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(3);
/// Covers a satellite handshake with another gateway, since the drain's end resets a direct stream.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one dial of another gateway than the primary may take.
const DETOUR_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Pool {
    endpoint: Endpoint,
    /// The highest class of its users so far, which the control frames have.
    class: Mutex<Class>,
    /// The connection to the primary gateway.
    pub primary: watch::Sender<Option<Lease>>,
    detours: Mutex<Vec<WeakLease>>,
    /// Forwards that lose a connector together share one handshake.
    detour_lock: tokio::sync::Mutex<()>,
    /// The ID of the latest connection with a control stream, and whether its gateway takes new streams.
    serving: watch::Sender<(u64, bool)>,
    /// Whether `serving` has had any report.
    has_report: AtomicBool,
    /// The ID of the latest draining connection that was offered again.
    offered_id: Mutex<Option<u64>>,
    dial_failures: Notify,
    last_error: Mutex<Option<ConnectionError>>,
    /// By service, when the latest delay notices were read, and their longest delay.
    delays: Mutex<HashMap<String, (Instant, Duration)>>,
}

/// The pool dials while this exists.
pub(super) struct PoolHandle {
    pub pool: Arc<Pool>,
    _stop: DropGuard,
}

impl Pool {
    pub fn spawn(endpoint: &Endpoint, class: Class) -> Arc<PoolHandle> {
        let pool = Arc::new(Self {
            endpoint: endpoint.clone(),
            class: Mutex::new(class),
            primary: watch::Sender::new(None),
            detours: Mutex::default(),
            detour_lock: tokio::sync::Mutex::default(),
            serving: watch::Sender::default(),
            has_report: AtomicBool::new(false),
            offered_id: Mutex::default(),
            dial_failures: Notify::new(),
            last_error: Mutex::default(),
            delays: Mutex::default(),
        });
        let (stop, task_pool) = (CancellationToken::new(), Arc::clone(&pool));
        let _stop = stop.clone().drop_guard();
        tokio::spawn(async move {
            stop.run_until_cancelled(task_pool.run_dial_loop()).await;
            task_pool.primary.send_replace(None);
        });
        Arc::new(PoolHandle { pool, _stop })
    }

    pub fn add_class(&self, class: Class) {
        let mut highest = self.class.lock().unwrap();
        *highest = class.min(*highest);
        (self.list_leases().iter()).for_each(|each| each.connection.set_default_class(*highest));
    }

    /// Whether a new stream may use `connection`.
    pub fn is_usable(&self, connection: &Connection) -> bool {
        connection.close_reason().is_none()
            && (!connection.is_draining()
                || *self.offered_id.lock().unwrap() == Some(connection.id()))
    }

    /// Records whether the gateway of the connection `id` takes new streams, even if it drains.
    pub fn report_serving(&self, id: u64, is_serving: bool) {
        let primary = self
            .primary
            .borrow()
            .as_ref()
            .map(|each| each.connection.id());
        self.has_report.store(true, Relaxed);
        self.serving.send_modify(|latest| {
            if id == latest.0 || Some(id) == primary {
                *latest = (id, is_serving);
            }
        });
    }

    pub fn get_last_error(&self) -> Option<String> {
        let last_error = self.last_error.lock().unwrap();
        last_error.as_ref().map(ToString::to_string)
    }

    /// The latest error, if either end has refused the other.
    pub fn get_last_refusal(&self) -> Option<String> {
        use ConnectionError::{PeerTransport, Transport, VersionMismatch};
        match &*self.last_error.lock().unwrap() {
            Some(error @ (Transport(_) | PeerTransport(_) | VersionMismatch)) => {
                Some(error.to_string())
            }
            _ => None,
        }
    }

    /// Returns a connection to a gateway that is not `avoided`, and dials only if the pool has none.
    pub async fn find_detour(&self, avoided: &[GatewayId]) -> Option<Lease> {
        let find_lease = || {
            self.list_leases()
                .into_iter()
                .find(|Lease { connection, .. }| {
                    !connection.is_draining()
                        && !connection.is_superseded()
                        && connection.close_reason().is_none()
                        && (connection.gateway()).is_some_and(|each| !avoided.contains(&each))
                })
        };
        if let Some(lease) = find_lease() {
            return Some(lease);
        }
        let _guard = self.detour_lock.lock().await;
        if let Some(lease) = find_lease() {
            return Some(lease);
        }
        self.dial_gateway(avoided).await
    }

    /// Returns a new connection to a gateway that is not `avoided`.
    pub async fn dial_gateway(&self, avoided: &[GatewayId]) -> Option<Lease> {
        let dial = self.endpoint.connect_avoiding(self.get_class(), avoided);
        let lease = self.add_connection(timeout(DETOUR_TIMEOUT, dial).await.ok()?.ok()?);
        let mut detours = self.detours.lock().unwrap();
        detours.retain(|each| each.upgrade().is_some());
        detours.push(lease.downgrade());
        Some(lease)
    }

    /// Reads the notices of `connections`, which are for all forwards, and returns the latest for `service`.
    pub fn read_delay<'a>(
        &self,
        connections: impl Iterator<Item = &'a Connection>,
        service: &str,
    ) -> Option<(Instant, Duration)> {
        let (now, mut delays) = (Instant::now(), self.delays.lock().unwrap());
        for notice in connections.flat_map(DelayNotice::read_all) {
            let entry = (now, Duration::from_millis(notice.delay_ms.into()));
            let latest = delays.entry(notice.service).or_insert(entry);
            *latest = entry.max(*latest);
        }
        delays.retain(|_, (time, _)| now - *time < MAX_REDIAL_DELAY);
        delays.get(service).copied()
    }

    fn get_class(&self) -> Class {
        *self.class.lock().unwrap()
    }

    fn list_leases(&self) -> Vec<Lease> {
        let (primary, detours) = (self.primary.borrow().clone(), self.detours.lock().unwrap());
        Vec::from_iter(
            primary
                .into_iter()
                .chain(detours.iter().filter_map(WeakLease::upgrade)),
        )
    }

    fn add_connection(&self, connection: Connection) -> Lease {
        connection.set_default_class(self.get_class());
        Lease::new(connection)
    }

    async fn run_dial_loop(&self) -> Infallible {
        let mut backoff = Backoff::new(MAX_REDIAL_DELAY);
        let (mut previous, mut was_short) = (None, false);
        loop {
            let is_first = previous.is_none();
            let connect = async {
                if was_short {
                    backoff.sleep().await;
                }
                loop {
                    match self.endpoint.connect(self.get_class()).await {
                        Ok(connection) => return connection,
                        Err(error) => self.record_error(error),
                    }
                    self.dial_failures.notify_waiters();
                    backoff.sleep().await;
                }
            };
            let connection = tokio::select! {
                biased;
                never = self.offer_previous_connection(previous) => match never {},
                connection = connect => connection,
            };
            let (start, lease) = (Instant::now(), self.add_connection(connection.clone()));
            self.primary.send_replace(Some(lease.clone()));
            connection.wait_for_supersession().await;
            (previous, was_short) = (Some(lease), start.elapsed() < MAX_REDIAL_DELAY);
            if !was_short {
                backoff.reset();
            } else if is_first
                && self.get_class() == Class::Realtime
                && !self.has_report.load(Relaxed)
            {
                // A draining gateway may have accepted it as the last resort, and has had no time to report.
                self.serving.send_replace((connection.id(), true));
            }
        }
    }

    /// Withdraws `lease` when it drains, offers it again if its replacement fails or is late, and releases
    /// it when its gateway stops.
    async fn offer_previous_connection(&self, lease: Option<Lease>) -> Infallible {
        if let Some(lease) = lease {
            lease.connection.draining().await;
            self.primary.send_replace(None);
            let (class, gateway) = (self.get_class(), lease.connection.gateway_name());
            match lease.connection.close_reason() {
                Some(error) => self.record_error(error),
                None => info!(?class, gateway, "the connection is draining"),
            }
            let (id, mut serving) = (lease.connection.id(), self.serving.subscribe());
            let offer_lease = async {
                let _ = timeout(REPLACEMENT_TIMEOUT, self.dial_failures.notified()).await;
                *self.offered_id.lock().unwrap() = Some(id);
                self.primary.send_replace(Some(lease.clone()));
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = async { drop(serving.wait_for(|latest| *latest != (id, true)).await) } => {}
                _ = lease.connection.closed() => {}
                () = offer_lease => {}
            }
            self.primary.send_replace(None);
        }
        std::future::pending().await
    }

    fn record_error(&self, error: ConnectionError) {
        if error != ConnectionError::LocallyClosed {
            warn!(class = ?self.get_class(), %error, "connection failed");
        }
        *self.last_error.lock().unwrap() = Some(error);
    }
}
