//! The application's handle of a client or a server.

mod client;
mod links;
mod server;
mod standby;
mod succession;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use rustls::pki_types::UnixTime;
use tokio::sync::{Mutex, mpsc, watch};
use trenza_proto::tls::{PeerVerifier, RevocationBundle};

use self::standby::SharedStandby;
use crate::credentials::CredentialReloader;
use crate::network::{Resolver, parse_gateways};
use crate::worker::Worker;
use crate::{
    Class, Connection, ConnectionError, CredentialStatus, Credentials, EndpointError,
    EndpointStats, ErrorCode, GatewayId, InterfaceStatus, LinkStats,
};

/// A client, whose connections share its links, or a server with a thread for each core.
///
/// Clones share it. It stops once the last clone and all its connections are dropped; use
/// [`shutdown`](Self::shutdown) before the process exits, so that the peers learn of it at once.
#[derive(Clone)]
pub struct Endpoint(Arc<EndpointState>);

struct EndpointState {
    workers: Vec<Arc<Worker>>,
    reloader: Arc<CredentialReloader>,
    /// Each worker holds a sender until it has stopped and closed its sockets.
    running: watch::Receiver<()>,
    role: Role,
}

enum Role {
    Client {
        statuses: watch::Receiver<Vec<InterfaceStatus>>,
        resolver: Resolver,
        standby: SharedStandby,
    },
    Server {
        local_address: SocketAddr,
        accepted: Mutex<mpsc::UnboundedReceiver<Connection>>,
        resources: succession::ServerResources,
    },
}

impl Drop for EndpointState {
    fn drop(&mut self) {
        self.workers.iter().for_each(|worker| worker.detach());
    }
}

impl Endpoint {
    /// The next connection of a server without a handler, or `None` once the endpoint has stopped.
    /// Cancel-safe.
    pub async fn accept(&self) -> Option<Connection> {
        if let Role::Server { accepted, .. } = &self.0.role
            && let Some(connection) = accepted.lock().await.recv().await
        {
            return Some(connection);
        }
        self.wait_until_stopped().await;
        None
    }

    /// Connects a client to the best gateway that answers, racing handshakes over its links.
    /// `class` becomes the connection's default. Cancel-safe.
    pub async fn connect(&self, class: Class) -> Result<Connection, ConnectionError> {
        self.connect_avoiding(class, &[]).await
    }

    /// Like [`connect`](Self::connect), but never to the nodes `avoided`. It fails at once if there
    /// is no other, and has no effect on where other connections go. Cancel-safe.
    pub async fn connect_avoiding(
        &self,
        class: Class,
        avoided: &[GatewayId],
    ) -> Result<Connection, ConnectionError> {
        let Role::Client { .. } = self.0.role else {
            return Err(create_role_error());
        };
        let worker = &self.0.workers[0];
        loop {
            let dial = worker.dial(|endpoint, now| endpoint.connect_avoiding(now, class, avoided));
            let connection = dial.await?;
            // Only a handshake shows which node a new address belongs to. The next dial skips it.
            if (connection.gateway()).is_none_or(|node| !avoided.contains(&node)) {
                return Ok(connection);
            }
        }
    }

    /// How often a worker has not run for over 1 s. What a peer has said before a pause may no longer hold.
    pub fn count_pauses(&self) -> u32 {
        self.0.workers.iter().map(|each| each.count_pauses()).sum()
    }

    /// A client's standby connection: a `realtime` connection to another gateway than
    /// [`connect`](Self::connect) uses, which all callers share. It waits while there is none: until
    /// `connect` has reached a gateway, and for ever with only one. Call it again once the connection is
    /// [`draining`](Connection::draining). Cancel-safe.
    pub async fn standby(&self) -> Result<Connection, ConnectionError> {
        let Role::Client { standby, .. } = &self.0.role else {
            return Err(create_role_error());
        };
        standby.get_connection(&self.0.workers[0]).await
    }

    /// Replaces a client's [`gateways`](crate::ClientConfig::gateways). No connection is closed, and
    /// the [movable](Connection::set_movable) ones follow the new ranking. An error changes nothing.
    ///
    /// The gateway in use remains the last choice of a dial until a listed one has answered, so that
    /// a wrong list or a slow DNS server causes no outage.
    pub fn set_gateways(
        &self,
        gateways: impl IntoIterator<Item = impl ToString>,
    ) -> Result<(), EndpointError> {
        let Role::Client { resolver, .. } = &self.0.role else {
            return Err(EndpointError::Config("a server has no gateways".to_owned()));
        };
        resolver.set_list(parse_gateways(gateways)?);
        Ok(())
    }

    /// A server's address, with the port that the kernel chose if the configured one was 0.
    pub fn local_address(&self) -> Option<SocketAddr> {
        match self.0.role {
            Role::Client { .. } => None,
            Role::Server { local_address, .. } => Some(local_address),
        }
    }

    /// Counters, summed over the workers.
    pub fn stats(&self) -> EndpointStats {
        let mut total = EndpointStats::default();
        self.0
            .workers
            .iter()
            .for_each(|worker| total += worker.lock().0.endpoint.stats());
        total
    }

    /// The [status](Connection::realtime_status) of the connection with the oldest undelivered
    /// `realtime` byte, or `None` if all are acknowledged.
    pub fn realtime_status(&self) -> Option<crate::RealtimeStatus> {
        let statuses = self.0.workers.iter().filter_map(|worker| {
            let (mut state, now) = worker.lock();
            state.endpoint.realtime_status(now)
        });
        statuses.max_by_key(|status| status.age)
    }

    /// Every link to every peer.
    pub fn link_stats(&self) -> Vec<LinkStats> {
        let mut links = Vec::new();
        self.0
            .workers
            .iter()
            .for_each(|worker| links.extend(worker.lock().0.endpoint.link_stats()));
        links
    }

    /// The known addresses of a client's [`gateways`](crate::ClientConfig::gateways).
    pub fn gateway_addresses(&self) -> Vec<SocketAddr> {
        let state = self.0.workers[0].lock_state();
        state.endpoint.list_gateway_addresses().concat()
    }

    /// An address of a client's gateways behind which a load balancer has ignored connection IDs within the last hour.
    pub fn shared_address(&self) -> Option<crate::SharedAddress> {
        self.0.workers[0]
            .lock_state()
            .endpoint
            .find_shared_address()
    }

    /// The open connections that the application holds.
    pub fn connections(&self) -> Vec<Connection> {
        let connections = self
            .0
            .workers
            .iter()
            .flat_map(|worker| worker.list_connections());
        connections
            .filter(|connection| connection.close_reason().is_none())
            .collect()
    }

    /// Makes a server refuse new connections, and tells its clients to use the next gateway.
    /// Existing connections continue.
    pub fn start_draining(&self) {
        for worker in &self.0.workers {
            worker.update(|state, now| state.endpoint.start_draining(now));
        }
    }

    /// Reads the [credential files](crate::CredentialSource::Files) now, instead of within a second,
    /// and then acts like [`set_credentials`](Self::set_credentials).
    pub fn reload_credentials(&self) -> Result<(), EndpointError> {
        self.0.reloader.reload_files()
    }

    /// Uses `credentials` for later handshakes, and closes the connections of peers that they do not
    /// accept with [`CLOSE_CODE_UNAUTHORIZED`](crate::CLOSE_CODE_UNAUTHORIZED). An error changes
    /// nothing. It blocks for about 0.1 ms for each peer.
    pub fn set_credentials(&self, credentials: Credentials) -> Result<(), EndpointError> {
        self.0.reloader.set_credentials(&credentials)
    }

    /// Presents the certificates and the PKCS #8 key of `new` instead of the chain `previous`, until the trial
    /// ends. It fails unless the [credential files](crate::CredentialSource::Files) still have that chain, and
    /// the state directory can hold `new`. It blocks.
    pub fn start_identity_trial(
        &self,
        previous: &crate::PeerIdentity,
        new: Credentials,
    ) -> std::io::Result<crate::IdentityTrial> {
        self.0.reloader.start_trial(previous, new)
    }

    /// Applies the [received](Self::add_revocations) lists now, and closes the connections of the peers that
    /// they revoke. It uses no disk, and blocks for about 0.1 ms for each peer.
    pub fn apply_revocations(&self) {
        self.0.reloader.check_peers();
    }

    /// Takes the lists of `bundle` that a trusted authority has signed. Within a second they apply beside the
    /// [credential files](crate::CredentialSource::Files), and are saved in the state directory. It blocks
    /// while it verifies signatures.
    pub fn add_revocations(&self, bundle: &RevocationBundle) {
        self.0.reloader.add_revocations(bundle);
    }

    /// What [`add_revocations`](Self::add_revocations) has taken, also before a restart.
    pub fn received_revocations(&self) -> RevocationBundle {
        self.0.reloader.get_received_revocations()
    }

    /// Makes a [cluster's](crate::PeerRoles::Cluster) server accept each named vehicle's certificates that
    /// expired before the given time. The application must restrict those connections, and close them.
    pub fn admit_expired_clients(&self, clients: HashMap<String, UnixTime>) {
        self.0.reloader.admit_expired_clients(clients);
    }

    /// The expiry of this endpoint's certificate and of its peers', and the clients that it has refused.
    pub fn credential_status(&self) -> CredentialStatus {
        self.0.reloader.get_status()
    }

    /// The credentials in use. With [`CredentialSource::Channel`](crate::CredentialSource::Channel),
    /// a further endpoint starts even while their files are unusable.
    pub fn watch_credentials(&self) -> watch::Receiver<Credentials> {
        self.0.reloader.watch_credentials()
    }

    /// If the credential files have no `revocation_list`, uses the one at `path` once it exists.
    pub fn expect_revocation_list(&self, path: impl Into<std::path::PathBuf>) {
        self.0.reloader.expect_revocation_list(path.into());
    }

    /// Makes a new certificate in the credential files count as unusable if `check` refuses its owner.
    pub fn set_identity_check(&self, check: crate::IdentityCheck) {
        self.0.reloader.set_identity_check(check);
    }

    /// Replaces a server's [`ticket_secret`](crate::ServerConfig::ticket_secret), which voids its tickets.
    pub fn set_ticket_secret(&self, secret: [u8; 32]) -> Result<(), EndpointError> {
        self.0.reloader.set_ticket_secret(secret)
    }

    /// The connected peers whose present certificates expire soon. The channel closes with the endpoint.
    pub fn watch_expiring_peers(&self) -> watch::Receiver<Vec<Arc<crate::PeerIdentity>>> {
        self.0.reloader.watch_expiring_peers()
    }

    /// Includes `peers`, the expiring ones of the process's other endpoints, in the warnings and the
    /// [status](Self::credential_status) about expiry. It replaces the previous list.
    pub fn monitor_other_peers(&self, peers: Vec<Arc<crate::PeerIdentity>>) {
        self.0.reloader.monitor_other_peers(peers);
    }

    /// The verifier of the current credentials, for chains that peers pass on from their own peers.
    /// It changes whenever the credentials do.
    pub fn watch_verifier(&self) -> watch::Receiver<PeerVerifier> {
        self.0.reloader.watch_verifier()
    }

    /// Closes every connection, waits up to 2 s until the closes are sent, and closes the sockets.
    /// Tasks that still run on a server's workers are dropped.
    pub async fn shutdown(&self, code: u64, reason: &str) {
        self.0
            .workers
            .iter()
            .for_each(|worker| worker.stop(code, reason));
        self.wait_until_stopped().await;
    }

    pub(crate) async fn wait_until_stopped(&self) {
        // No value is ever sent, so this ends when the last sender is dropped.
        let _ = self.0.running.clone().changed().await;
    }
}

fn create_role_error() -> ConnectionError {
    let error = ErrorCode::INTERNAL_ERROR.with_reason("a server endpoint cannot connect");
    error.into()
}

impl std::fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Endpoint")
            .field("local_address", &self.local_address())
            .finish_non_exhaustive()
    }
}
