//! Each node polls every other for its vehicles, on the port and with the certificate that it has
//! for vehicles. No traffic depends on this.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, info, warn};
use trenza::{
    CLOSE_CODE_UNAUTHORIZED, Class, ClientConfig, Connection, CredentialSource, Endpoint,
    LinkConfig, LinkSource, PeerIdentity, PeerRoles, PeerVerifier,
};

use super::clock_offset::ClockOffset;
use super::discovery::{ListedAddresses, select_addresses};
use super::{Fleet, read_clock_ms};
use crate::backoff::Backoff;
use crate::config::{GatewayConfig, HostPort};
use crate::protocol::{MAX_MESSAGE_LENGTH, read_message, write_message};
use crate::state_file::StateFile;
use crate::status::{MAX_GATEWAY_COUNT, NodeStatus, VehicleStatus};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node whose latest answer is older is shown as not answering.
const MAX_DATA_AGE: Duration = Duration::from_secs(3);
/// Either end closes the connection after this time without a message.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(8);
/// The least time between dials of all the addresses that vehicles list and that never answered.
const UNVERIFIED_DIAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a missing node has to answer at a confirmed address before unconfirmed ones are dialled.
const SEARCH_DELAY: Duration = Duration::from_secs(4);
/// Holds the whole table of about 100,000 vehicles.
const MAX_UPDATE_LENGTH: u32 = 256 << 20;
/// The server name in the handshake. [`PeerRoles::Cluster`] compares certificates instead.
const SERVER_NAME: &str = "gateway";

#[derive(Deserialize, Serialize)]
struct PollRequest {
    /// What the sender's vehicles list, for a node that has no vehicle yet.
    gateways: Vec<SocketAddr>,
    /// The rest of that list, which may hold the sender's own address.
    #[serde(default)]
    unconfirmed_gateways: Vec<SocketAddr>,
    /// As in the sender's updates. Release 6fe6360 sends none.
    instance: Option<u64>,
}

#[derive(Deserialize, Serialize)]
struct Update<Vehicle> {
    node_id: u16,
    instance: u64,
    /// The sender's clock.
    time_ms: i64,
    vehicles: Vec<Vehicle>,
}

#[derive(Default)]
struct PeerState {
    /// The node's ID and the time of its latest answer.
    answer: Option<(u16, Instant)>,
    /// The process that has answered last.
    instance: Option<u64>,
    is_own_address: bool,
    error: Option<String>,
}

struct Peer {
    state: Arc<Mutex<PeerState>>,
    is_rare: bool,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Addresses {
    /// The `peers` key, which replaces the others.
    configured: Option<Vec<HostPort>>,
    from_vehicles: ListedAddresses,
    from_peer: Vec<SocketAddr>,
    /// The latest poll on each connection, with the time of its arrival.
    polls: BTreeMap<u64, (Instant, PollRequest)>,
    /// Since when a node has been known to exist without having been found.
    missing_node_time: Option<Instant>,
}

pub struct Cluster {
    fleet: Arc<Fleet>,
    /// A random value by which a node recognizes an address as its own.
    instance: u64,
    credentials: CredentialSource,
    verifier: OnceLock<watch::Receiver<PeerVerifier>>,
    /// Runs the exchange with the other nodes.
    runtime: Handle,
    addresses: Mutex<Addresses>,
    peers: Mutex<BTreeMap<String, Peer>>,
    /// The addresses at which another node has answered, also to earlier processes, newest first.
    verified_addresses: watch::Sender<Vec<String>>,
    next_unverified_dial: tokio::sync::Mutex<Instant>,
}

impl Cluster {
    pub fn new(
        config: &GatewayConfig,
        credentials: CredentialSource,
        fleet: &Arc<Fleet>,
        runtime: Handle,
    ) -> Arc<Self> {
        let (file, saved_addresses) = StateFile::open(config.state_directory.join("nodes.json"));
        let (verified_addresses, mut changes) = watch::channel::<Vec<String>>(saved_addresses);
        runtime.spawn(async move {
            while changes.changed().await.is_ok() {
                let addresses = changes.borrow_and_update().clone();
                file.save(addresses).await;
            }
        });
        let cluster = Arc::new(Self {
            fleet: Arc::clone(fleet),
            instance: rand::random(),
            credentials,
            verifier: OnceLock::new(),
            runtime,
            addresses: Mutex::default(),
            peers: Mutex::default(),
            verified_addresses,
            next_unverified_dial: Instant::now().into(),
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

    pub fn set_peers(&self, config: &GatewayConfig) {
        self.addresses.lock().unwrap().configured = config.peers.clone();
        let is_isolated = config.peers.as_ref().is_some_and(Vec::is_empty);
        self.fleet.is_isolated.store(is_isolated, Relaxed);
    }

    /// This node, which listens on `listen`, and each other node once.
    pub fn list_nodes(&self, listen: SocketAddr) -> Vec<NodeStatus> {
        let mut nodes = vec![NodeStatus {
            node_id: Some(self.fleet.node_id),
            address: listen.to_string(),
            answering: true,
            data_age_s: Some(0),
            error: None,
        }];
        for (address, peer) in &*self.peers.lock().unwrap() {
            let state = peer.state.lock().unwrap();
            let data_age = state.answer.map(|(_, time)| time.elapsed());
            let is_hidden = state.is_own_address || (peer.is_rare && state.answer.is_none());
            nodes.extend((!is_hidden).then(|| NodeStatus {
                node_id: state.answer.map(|(node_id, _)| node_id),
                address: address.clone(),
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

    async fn answer_polls(&self, connection: &Connection) -> Result<()> {
        let identity = connection.peer_identity().context("no certificate")?;
        let verifier = self.verifier.wait().borrow().clone();
        // The handshake also admits a vehicle's key usage.
        verifier.verify_cluster_node(&identity.certificates, verifier.current_time()?)?;
        let (mut send, mut receive) = timeout(MESSAGE_TIMEOUT, connection.accept_bi()).await??;
        let (node_id, mut version) = (self.fleet.node_id, None);
        let poller_id = rand::random();
        while let Ok(request) = timeout(
            MESSAGE_TIMEOUT,
            read_message(&mut receive, MAX_MESSAGE_LENGTH),
        )
        .await
        {
            self.record_poll(poller_id, request?);
            let vehicles = self
                .fleet
                .table
                .lock()
                .unwrap()
                .list_changes(node_id, &mut version);
            let update = Update {
                node_id,
                instance: self.instance,
                time_ms: read_clock_ms(),
                vehicles,
            };
            write_message(&mut send, &update).await?;
        }
        connection.close(0, "no poll has arrived");
        Ok(())
    }

    fn record_poll(&self, poller_id: u64, mut request: PollRequest) {
        request.gateways.truncate(MAX_GATEWAY_COUNT);
        request.unconfirmed_gateways.truncate(MAX_GATEWAY_COUNT);
        let mut addresses = self.addresses.lock().unwrap();
        if !request.gateways.is_empty() {
            addresses.from_peer.clone_from(&request.gateways);
        }
        if request.instance != Some(self.instance) {
            addresses.polls.insert(poller_id, (Instant::now(), request));
        }
    }

    fn record_verified_address(&self, address: &str) {
        self.verified_addresses.send_if_modified(|addresses| {
            let is_new = !addresses.iter().any(|known| known == address);
            if is_new {
                addresses.insert(0, address.to_owned());
                addresses.truncate(MAX_GATEWAY_COUNT);
            }
            is_new
        });
    }

    /// Keeps one task for each address.
    fn update_peers(self: &Arc<Self>) {
        let vehicles = self.fleet.table.lock().unwrap().list_vehicles();
        let mut addresses = self.addresses.lock().unwrap();
        addresses.from_vehicles = select_addresses(&vehicles, &self.verified_addresses.borrow());
        let candidates = self.select_candidates(&mut addresses);
        let expected: BTreeSet<_> = match (
            &addresses.configured,
            &addresses.from_vehicles.addresses[..],
        ) {
            (Some(configured), _) => configured.iter().map(ToString::to_string).collect(),
            (None, []) => addresses
                .from_peer
                .iter()
                .map(ToString::to_string)
                .collect(),
            (None, listed) => listed.iter().map(ToString::to_string).collect(),
        };
        let is_configured = addresses.configured.is_some();
        let mut peers = self.peers.lock().unwrap();
        peers.retain(|address, _| expected.contains(address) || candidates.contains(address));
        for address in expected.union(&candidates).cloned() {
            let mut rare_addresses = addresses.from_vehicles.rare_addresses.iter();
            let is_rare = !expected.contains(&address)
                || (!is_configured && rare_addresses.any(|rare| rare.to_string() == address));
            let peer = peers.entry(address.clone()).or_insert_with(|| {
                let state = Arc::default();
                let task = Arc::clone(self).follow_peer(address, is_configured, Arc::clone(&state));
                Peer {
                    state,
                    is_rare,
                    _task: AbortOnDropHandle::new(tokio::spawn(task)),
                }
            });
            peer.is_rare = is_rare;
        }
    }

    /// The addresses that a missing node may have: all that this node's and its pollers' vehicles list.
    fn select_candidates(&self, addresses: &mut Addresses) -> BTreeSet<String> {
        (addresses.polls).retain(|_, (time, _)| time.elapsed() < MAX_DATA_AGE);
        let is_missing = addresses.configured.is_none() && self.has_missing_node(addresses);
        let start_time = addresses.missing_node_time.unwrap_or_else(Instant::now);
        addresses.missing_node_time = is_missing.then_some(start_time);
        if !is_missing || start_time.elapsed() < SEARCH_DELAY {
            return BTreeSet::new();
        }
        (addresses.polls.values())
            .flat_map(|(_, poll)| poll.gateways.iter().chain(&poll.unconfirmed_gateways))
            .chain(&addresses.from_vehicles.unconfirmed_addresses)
            .map(ToString::to_string)
            .collect()
    }

    /// Whether an authenticated node exists that has answered at none of the polled addresses.
    fn has_missing_node(&self, addresses: &Addresses) -> bool {
        let (mut found_instances, mut answering_instances) = (BTreeSet::new(), BTreeSet::new());
        // A node's second address accounts for no other node.
        let mut duplicate_count = 0;
        for peer in self.peers.lock().unwrap().values() {
            let state = peer.state.lock().unwrap();
            if (state.instance).is_some_and(|instance| !found_instances.insert(instance)) {
                duplicate_count += 1;
            }
            if (state.answer).is_some_and(|(_, time)| time.elapsed() < MAX_DATA_AGE) {
                answering_instances.extend(state.instance);
            }
        }
        let pollers = addresses.polls.values().map(|(_, poll)| poll.instance);
        let polling_instances = BTreeSet::from_iter(pollers.clone().flatten());
        // Release 6fe6360 polls anonymously, and has saved other nodes' vehicles without their addresses.
        let anonymous_count = pollers.filter(Option::is_none).count();
        let node_ids = addresses.from_vehicles.node_ids.iter();
        let other_node_count = node_ids.filter(|id| **id != self.fleet.node_id).count();
        !polling_instances.is_subset(&found_instances)
            || anonymous_count > answering_instances.difference(&polling_instances).count()
            || other_node_count + duplicate_count > self.verified_addresses.borrow().len()
    }

    async fn follow_peer(
        self: Arc<Self>,
        address: String,
        is_configured: bool,
        state: Arc<Mutex<PeerState>>,
    ) {
        let mut backoff = Backoff::new(MAX_REDIAL_DELAY);
        let (mut endpoint, mut is_verified) = (None, is_configured);
        loop {
            let poll = async {
                if !is_verified {
                    self.wait_for_dial_turn().await;
                }
                let connection = self.dial_peer(&address, &mut endpoint).await?;
                is_verified = true;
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
            // A node that has restarted is not shown as absent for the rest of a long delay.
            let max_delay = if is_verified {
                POLL_INTERVAL
            } else {
                MAX_REDIAL_DELAY
            };
            let _ = timeout(max_delay, backoff.sleep()).await;
        }
    }

    /// Limits what vehicles can make this node send to addresses of their choice.
    async fn wait_for_dial_turn(&self) {
        let mut next_time = self.next_unverified_dial.lock().await;
        sleep_until(*next_time).await;
        *next_time = Instant::now() + UNVERIFIED_DIAL_INTERVAL;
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

    /// Polls until an error occurs, or the node turns out to be this one.
    async fn poll_peer(
        &self,
        address: &str,
        connection: &Connection,
        state: &Mutex<PeerState>,
        backoff: &mut Backoff,
    ) -> Result<()> {
        let (mut send, mut receive) = connection.open_bi().await?;
        let mut clock_offset = ClockOffset::default();
        loop {
            let request = {
                let listed = &self.addresses.lock().unwrap().from_vehicles;
                PollRequest {
                    gateways: listed.addresses.clone(),
                    unconfirmed_gateways: listed.unconfirmed_addresses.clone(),
                    instance: Some(self.instance),
                }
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
            let offset_ms = clock_offset.record_message(read_clock_ms(), update.time_ms);
            (self.fleet.table.lock().unwrap()).merge_vehicles(update.vehicles, offset_ms);
            let answered = PeerState {
                answer: Some((node_id, Instant::now())),
                instance: Some(update.instance),
                ..PeerState::default()
            };
            let previous = std::mem::replace(&mut *state.lock().unwrap(), answered);
            if previous.answer.is_none() || previous.error.is_some() {
                info!(address, node_id, "a node answers");
                self.record_verified_address(address);
            }
            backoff.reset();
            sleep(POLL_INTERVAL).await;
        }
    }
}
