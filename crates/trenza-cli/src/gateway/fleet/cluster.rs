//! Each node polls every other for its vehicles, on the port and with the certificate that it has
//! for vehicles. No traffic depends on this.
//!
//! Invariant: a node dials only the addresses in `peers` or in its own state directory, never one
//! that a vehicle or another node names.
//!
//! A node's work grows with the fleet, and not with the number of nodes. A poll returns only the statuses
//! that the polled node has written. Those of nodes that do not answer are relayed once on each
//! connection, by one peer at a time and at a limited rate.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, info, warn};
use trenza::{
    CLOSE_CODE_UNAUTHORIZED, Class, ClientConfig, Connection, CredentialSource, Endpoint,
    LinkConfig, LinkSource, PeerIdentity, PeerRoles, PeerVerifier, Site,
};
use trenza_linux::state_file::StateFile;
use trenza_upload::{StoreClaim, StoreClaims, StoreId};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{read_message, write_message};
use trenza_wire::status::{NodeStatus, VehicleStatus};

use super::clock_offset::ClockOffset;
use super::replication::Replication;
use super::table::ForgottenVehicles;
use super::{Fleet, read_clock_ms};
use crate::certificates::Relay;
use crate::config::{GatewayConfig, HostPort};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node whose latest answer is older is shown as not answering.
const MAX_DATA_AGE: Duration = Duration::from_secs(3);
/// Either end closes the connection after this time without a message.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Holds the whole table of about 100,000 vehicles.
const MAX_UPDATE_LENGTH: u32 = 256 << 20;
/// Holds the largest store ID.
const MAX_REQUEST_LENGTH: u32 = 1 << 20;
/// What each relayed status adds to the time until the next relay. It limits them to about 300 kB/s.
const RELAY_DELAY_PER_VEHICLE: Duration = Duration::from_millis(5);
/// The server name in the handshake. [`PeerRoles::Cluster`] compares certificates instead.
const SERVER_NAME: &str = "gateway";

/// The statuses that a poll asks for.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum Selection {
    /// A query about the store needs none.
    None,
    /// Those that the polled node has written since the previous poll.
    Own,
    /// Also those that it has from any other node than these, which answer the sender themselves.
    RelayedExcept(BTreeSet<u16>),
}

#[derive(Default, Deserialize, Serialize)]
struct PollRequest {
    /// Its presence marks the message as a poll. It is sent empty, and its content is ignored.
    gateways: Vec<SocketAddr>,
    /// Without it, the first answer has the whole table, and later ones are as for [`Selection::Own`].
    selection: Option<Selection>,
    /// Only `trenza store` sends it.
    #[serde(skip_serializing)]
    adopted_store: Option<StoreId>,
}

#[derive(Deserialize, Serialize)]
struct Update<Vehicle> {
    node_id: u16,
    site: Option<String>,
    instance: u64,
    /// The sender's clock.
    time_ms: i64,
    vehicles: Vec<Vehicle>,
    #[serde(default)]
    stores: Vec<StoreClaim>,
    /// Present in the first answer after each change.
    #[serde(skip_serializing_if = "Option::is_none")]
    forgotten: Option<ForgottenVehicles>,
    /// The revocation lists as PEM, likewise, from a node with a certificate server.
    #[serde(skip_serializing_if = "Option::is_none")]
    revocations: Option<String>,
    metrics_listen: Option<SocketAddr>,
}

#[derive(Default)]
struct PeerState {
    /// The node's ID and the time of its latest answer.
    answer: Option<(u16, Instant)>,
    site: Option<String>,
    page_address: Option<String>,
    is_own_address: bool,
    error: Option<String>,
}

struct Peer {
    state: Arc<Mutex<PeerState>>,
    _task: AbortOnDropHandle<()>,
}

pub struct Cluster {
    fleet: Arc<Fleet>,
    site: Option<String>,
    metrics_listen: Option<SocketAddr>,
    replication: Replication,
    store_claims: Arc<StoreClaims>,
    certificates: Arc<Relay>,
    /// A random value by which a node recognizes an address as its own.
    instance: u64,
    credentials: CredentialSource,
    verifier: OnceLock<watch::Receiver<PeerVerifier>>,
    /// Runs the exchange with the other nodes.
    runtime: Handle,
    /// The nodes that an earlier release has found and recorded. They are the default of `peers`.
    recorded_addresses: BTreeSet<String>,
    addresses: Mutex<BTreeSet<String>>,
    peers: Mutex<BTreeMap<String, Peer>>,
    /// When a peer may next be asked to relay statuses.
    relay_time: Mutex<Instant>,
}

impl Cluster {
    pub fn new(
        config: &GatewayConfig,
        credentials: CredentialSource,
        fleet: &Arc<Fleet>,
        store_claims: &Arc<StoreClaims>,
        certificates: &Arc<Relay>,
        runtime: Handle,
    ) -> Arc<Self> {
        let (_, recorded_addresses) = StateFile::open(config.state_directory.join("nodes.json"));
        let cluster = Arc::new(Self {
            fleet: Arc::clone(fleet),
            site: config.site.as_ref().map(ToString::to_string),
            metrics_listen: config.metrics_listen,
            replication: Replication::new(&fleet.events.history),
            store_claims: Arc::clone(store_claims),
            certificates: Arc::clone(certificates),
            instance: rand::random(),
            credentials,
            verifier: OnceLock::new(),
            runtime,
            addresses: Mutex::default(),
            peers: Mutex::default(),
            relay_time: Mutex::new(Instant::now()),
            recorded_addresses,
        });
        cluster.set_peers(config);
        cluster
    }

    /// Starts polling. Connections of `endpoint` wait for this call.
    pub fn start(self: &Arc<Self>, endpoint: &Endpoint) {
        self.verifier.get_or_init(|| endpoint.watch_verifier());
        let (cluster, endpoint) = (Arc::clone(self), endpoint.clone());
        self.runtime.spawn(async move {
            loop {
                cluster.fleet.record_refusals(&endpoint.credential_status());
                cluster.update_peers();
                sleep(POLL_INTERVAL).await;
            }
        });
    }

    /// Returns once every peer has answered or failed.
    pub async fn wait_for_first_polls(&self) {
        let has_result = |peer: &Peer| {
            let state = peer.state.lock().unwrap();
            state.answer.is_some() || state.error.is_some() || state.is_own_address
        };
        let is_complete = || {
            let (addresses, peers) = (self.addresses.lock().unwrap(), self.peers.lock().unwrap());
            (addresses.iter()).all(|address| peers.get(address).is_some_and(has_result))
        };
        while !is_complete() {
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn set_peers(&self, config: &GatewayConfig) {
        let addresses = match &config.peers {
            Some(peers) => peers.iter().map(HostPort::to_string).collect(),
            None => self.recorded_addresses.clone(),
        };
        if config.peers.is_none() && !addresses.is_empty() {
            warn!(
                ?addresses,
                "peers is not set, so this node polls only those in nodes.json"
            );
        }
        if config.peers.is_some() {
            // `peers = []` is a choice, and needs no warning.
            self.fleet.missing_peers_warning.call_once(|| ());
        }
        self.fleet.is_isolated.store(addresses.is_empty(), Relaxed);
        *self.addresses.lock().unwrap() = addresses;
    }

    /// This node, which listens on `listen`, and each other node once.
    pub fn list_nodes(&self, listen: SocketAddr) -> Vec<NodeStatus> {
        let mut nodes = vec![NodeStatus {
            node_id: Some(self.fleet.node_id),
            site: self.site.clone(),
            address: listen.to_string(),
            page_address: None,
            answering: true,
            data_age_s: Some(0),
            error: None,
        }];
        for (address, peer) in &*self.peers.lock().unwrap() {
            let state = peer.state.lock().unwrap();
            let data_age = state.answer.map(|(_, time)| time.elapsed());
            nodes.extend((!state.is_own_address).then(|| NodeStatus {
                node_id: state.answer.map(|(node_id, _)| node_id),
                site: state.site.clone(),
                address: address.clone(),
                page_address: state.page_address.clone(),
                answering: data_age.is_some_and(|age| age < MAX_DATA_AGE),
                data_age_s: data_age.map(|age| age.as_secs()),
                error: state.error.clone(),
            }));
        }
        nodes.sort_by_key(|node| (node.node_id.is_none(), node.node_id, node.data_age_s));
        nodes.dedup_by(|left, right| left.node_id.is_some() && left.node_id == right.node_id);
        nodes
    }

    /// Whether `identity` claims to be a node of this cluster. It is then never served as a vehicle.
    pub fn is_peer(&self, identity: &PeerIdentity) -> bool {
        let verifier = self.verifier.wait().borrow();
        verifier.shares_server_name(&identity.certificates)
    }

    /// Answers another node's polls, away from the worker's thread.
    pub fn serve_peer(self: &Arc<Self>, connection: Connection) {
        let cluster = Arc::clone(self);
        self.runtime.spawn(async move {
            if let Err(error) = cluster.answer_polls(&connection).await {
                debug!(error = format!("{error:#}"), "a node has stopped polling");
            }
            let reason = "a certificate with a gateway's name is not valid for a vehicle";
            connection.close(CLOSE_CODE_UNAUTHORIZED, reason);
        });
    }

    async fn answer_polls(self: &Arc<Self>, connection: &Connection) -> Result<()> {
        let identity = connection.peer_identity().context("no certificate")?;
        let verifier = self.verifier.wait().borrow().clone();
        // The handshake also admits a vehicle's key usage.
        verifier.verify_cluster_node(&identity.certificates, verifier.current_time()?)?;
        let (mut send, mut receive) = timeout(MESSAGE_TIMEOUT, connection.accept_bi()).await??;
        let (cluster, peer) = (Arc::clone(self), connection.clone());
        let _replication_task =
            spawn_replication(async move { cluster.replication.answer_queries(&peer).await });
        let (node_id, mut version, mut forgotten_version) = (self.fleet.node_id, 0, 0);
        let mut is_first = true;
        let mut lists = self.certificates.watch_lists();
        lists.iter_mut().for_each(watch::Receiver::mark_changed);
        while let Ok(request) = timeout(
            MESSAGE_TIMEOUT,
            read_message(&mut receive, MAX_REQUEST_LENGTH),
        )
        .await
        {
            let request: PollRequest = request?;
            if let Some(store) = request.adopted_store {
                self.store_claims.record_adoption(store);
            }
            let selection = request
                .selection
                .unwrap_or(match std::mem::take(&mut is_first) {
                    true => Selection::RelayedExcept([node_id].into()),
                    false => Selection::Own,
                });
            let revocations = (lists.as_mut())
                .filter(|_| !matches!(selection, Selection::None))
                .filter(|lists| lists.has_changed().unwrap_or_default())
                .map(|lists| lists.borrow_and_update().to_pem());
            let vehicles = {
                let table = self.fleet.table.lock().unwrap();
                match selection {
                    Selection::None => Vec::new(),
                    Selection::Own => table.list_changes(node_id, &mut version),
                    Selection::RelayedExcept(node_ids) => [
                        table.list_changes(node_id, &mut version),
                        table.list_relayed(&node_ids),
                    ]
                    .concat(),
                }
            };
            let update = Update {
                node_id,
                site: self.site.clone(),
                instance: self.instance,
                time_ms: read_clock_ms(),
                vehicles,
                stores: self.store_claims.list_own_claims(),
                forgotten: (self.fleet.table.lock().unwrap())
                    .list_forgotten(&mut forgotten_version),
                revocations,
                metrics_listen: self.metrics_listen,
            };
            write_message(&mut send, &update).await?;
        }
        connection.close(0, "no poll has arrived");
        Ok(())
    }

    /// Keeps one task for each address.
    fn update_peers(self: &Arc<Self>) {
        let addresses = self.addresses.lock().unwrap();
        let mut peers = self.peers.lock().unwrap();
        peers.retain(|address, _| addresses.contains(address));
        for address in &*addresses {
            peers.entry(address.clone()).or_insert_with(|| {
                let state = Arc::default();
                let task = Arc::clone(self).follow_peer(address.clone(), Arc::clone(&state));
                Peer {
                    state,
                    _task: AbortOnDropHandle::new(tokio::spawn(task)),
                }
            });
        }
    }

    async fn follow_peer(self: Arc<Self>, address: String, state: Arc<Mutex<PeerState>>) {
        let (mut backoff, mut endpoint) = (Backoff::new(POLL_INTERVAL), None);
        loop {
            let poll = async {
                let connection = self.dial_peer(&address, &mut endpoint).await?;
                self.poll_peer(&address, &connection, &state, &mut backoff)
                    .await
            };
            let Err(error) = poll.await else {
                state.lock().unwrap().is_own_address = true;
                return;
            };
            let error = format!("{error:#}");
            if state.lock().unwrap().error.replace(error.clone()).is_none() {
                warn!(
                    address,
                    error, "a node does not answer; the fleet view is incomplete"
                );
            }
            backoff.sleep().await;
        }
    }

    async fn dial_peer(
        &self,
        address: &str,
        endpoint: &mut Option<Endpoint>,
    ) -> Result<Connection> {
        let endpoint = match endpoint {
            Some(endpoint) => endpoint,
            None => {
                let mut config =
                    ClientConfig::new([address], SERVER_NAME, self.credentials.clone());
                config.roles = PeerRoles::Cluster;
                config.links = vec![LinkConfig::new(
                    format!("to node {address}"),
                    LinkSource::Any,
                )];
                config.connect_timeout = CONNECT_TIMEOUT;
                config.transport.idle_timeout = MESSAGE_TIMEOUT;
                endpoint.insert(Endpoint::client(config)?)
            }
        };
        Ok(endpoint.connect(Class::Standard).await?)
    }

    /// Returns the selection of a relay, unless another peer's is running or too recent.
    fn claim_relay(&self) -> Option<Selection> {
        let mut relay_time = self.relay_time.lock().unwrap();
        if Instant::now() < *relay_time {
            return None;
        }
        *relay_time = Instant::now() + MESSAGE_TIMEOUT;
        let peers = self.peers.lock().unwrap();
        let answers = (peers.values()).filter_map(|peer| peer.state.lock().unwrap().answer);
        let recent = answers.filter(|(_, time)| time.elapsed() < MAX_DATA_AGE);
        Some(Selection::RelayedExcept(
            recent.map(|(node_id, _)| node_id).collect(),
        ))
    }

    /// Polls until an error occurs, or the node turns out to be this one.
    async fn poll_peer(
        self: &Arc<Self>,
        address: &str,
        connection: &Connection,
        state: &Mutex<PeerState>,
        backoff: &mut Backoff,
    ) -> Result<()> {
        let (mut send, mut receive) = connection.open_bi().await?;
        let (mut clock_offset, mut replication_task) = (ClockOffset::default(), None);
        // The first poll asks for no relay, because the other nodes have not answered yet.
        let mut needs_relay = None;
        loop {
            let selection = (needs_relay == Some(true))
                .then(|| self.claim_relay())
                .flatten();
            let is_relay = selection.is_some();
            needs_relay = Some(needs_relay.unwrap_or(true) && !is_relay);
            let request = PollRequest {
                selection: selection.or(Some(Selection::Own)),
                ..PollRequest::default()
            };
            write_message(&mut send, &request).await?;
            let update = timeout(
                MESSAGE_TIMEOUT,
                read_message(&mut receive, MAX_UPDATE_LENGTH),
            );
            let update: Update<VehicleStatus> = update.await.context("no answer to a poll")??;
            if update.instance == self.instance {
                return Ok(());
            }
            let node_id = update.node_id;
            ensure!(
                node_id != self.fleet.node_id,
                "it has this node's node_id {node_id}"
            );
            if is_relay {
                let delay = RELAY_DELAY_PER_VEHICLE * update.vehicles.len() as u32;
                *self.relay_time.lock().unwrap() = Instant::now() + delay;
            }
            if let Some(text) = &update.revocations {
                self.certificates.add_lists(text).await?;
            }
            self.store_claims.record_answer(address, update.stores);
            let offset_ms = clock_offset.record_message(read_clock_ms(), update.time_ms);
            (self.fleet.table.lock().unwrap()).merge_answer(
                self.fleet.node_id,
                update.vehicles,
                offset_ms,
            );
            if let Some(forgotten) = update.forgotten {
                (self.fleet.table.lock().unwrap()).merge_forgotten(forgotten, offset_ms);
            }
            replication_task.get_or_insert_with(|| {
                let (cluster, peer) = (Arc::clone(self), connection.clone());
                spawn_replication(async move { cluster.replication.follow_peer(&peer).await })
            });
            let answered = PeerState {
                page_address: (update.metrics_listen)
                    .and_then(|listen| find_page_address(address, listen)),
                answer: Some((node_id, Instant::now())),
                site: update.site.filter(|site| site.parse::<Site>().is_ok()),
                ..PeerState::default()
            };
            let previous = std::mem::replace(&mut *state.lock().unwrap(), answered);
            if previous.answer.is_none() || previous.error.is_some() {
                info!(address, node_id, "a node answers");
            }
            backoff.reset();
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn spawn_replication(
    task: impl Future<Output = Result<Infallible>> + Send + 'static,
) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        let Err(error) = task.await;
        debug!(
            error = format!("{error:#}"),
            "the copying of events has ended"
        );
    }))
}

/// Where a browser finds the page of the peer at `address`, whose server is bound to `listen`.
fn find_page_address(address: &str, listen: SocketAddr) -> Option<String> {
    let (host, _) = address.rsplit_once(':')?;
    let is_local = address
        .parse::<SocketAddr>()
        .map_or(host == "localhost", |peer| peer.ip().is_loopback());
    match listen.ip().is_unspecified() {
        true => Some(format!("{host}:{}", listen.port())),
        false => (is_local || !listen.ip().is_loopback()).then(|| listen.to_string()),
    }
}
