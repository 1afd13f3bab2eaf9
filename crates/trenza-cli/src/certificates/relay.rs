//! A gateway's use of its `certificate_server`: it polls the revocation lists, and relays vehicles' TLS.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::UnixTime;
use tokio::io::{AsyncReadExt, copy_bidirectional, join};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};
use trenza::{
    CLOSE_CODE_UNAUTHORIZED, Class, Connection, Credentials, Endpoint, PeerIdentity, PeerVerifier,
};
use trenza_pki::est::{Bulletin, Client};
use trenza_proto::tls::RevocationBundle;
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, Refusal, Request, Stream, read_message};
use trenza_wire::status::CertificateServerStatus;

use super::lists::{ListSource, send_lists};
use crate::config::HostPort;

/// With the timeout of one failed poll and the escalation of an update, this is within a revocation's minute.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds a vehicle's connection to the server, and one that an expired certificate has opened.
pub(super) const RENEWAL_TIMEOUT: Duration = Duration::from_secs(45);
/// These bound the gateway's sockets to the server, and what a vehicle can send it.
const MAX_RENEWAL_COUNT: usize = 256;
const MAX_RENEWAL_LENGTH: u64 = 64 << 10;

pub struct Relay {
    address: Option<HostPort>,
    bundle: watch::Sender<Arc<RevocationBundle>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The vehicles with an open connection to the server.
    renewing: HashSet<String>,
    /// Every late renewal that the endpoint was ever told of, so that none ends between a handshake and its check.
    late_renewals: HashMap<String, UnixTime>,
    answer_time: Option<Instant>,
    last_error: Option<String>,
    relayed_count: u64,
}

/// Asks the server at `address` for its bulletin, unless that still has the digest `tag`.
pub async fn fetch_bulletin(
    address: &HostPort,
    credentials: &Credentials,
    verifier: PeerVerifier,
    tag: &mut String,
) -> Result<Option<Bulletin>> {
    let fetch = async {
        let mut client = Client::connect(connect(address).await?, credentials, verifier).await?;
        Ok(client.fetch_bulletin(tag).await?)
    };
    (timeout(POLL_TIMEOUT, fetch).await)
        .with_context(|| format!("no answer within {POLL_TIMEOUT:?}"))?
}

async fn connect(address: &HostPort) -> Result<TcpStream> {
    let socket = TcpStream::connect(&trenza::resolve_host(address.as_str()).await?[..]).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

impl Relay {
    pub fn new(address: Option<HostPort>) -> Arc<Self> {
        Arc::new(Self {
            address,
            bundle: watch::Sender::default(),
            state: Mutex::default(),
        })
    }

    pub fn watch_lists(&self) -> ListSource {
        self.address.as_ref().map(|_| self.bundle.subscribe())
    }

    pub fn get_status(&self) -> Option<CertificateServerStatus> {
        let state = self.state.lock().unwrap();
        Some(CertificateServerStatus {
            address: self.address.as_ref()?.to_string(),
            answer_age_s: state.answer_time.map(|time| time.elapsed().as_secs()),
            last_error: state.last_error.clone(),
            relayed_count: state.relayed_count,
        })
    }

    /// Polls for ever, if there is a server.
    pub async fn poll_server(self: Arc<Self>, endpoint: Endpoint) {
        let Some(address) = &self.address else { return };
        self.bundle
            .send_replace(Arc::new(endpoint.received_revocations()));
        let (mut tag, mut credentials) = (String::new(), endpoint.watch_credentials());
        loop {
            // A new authority may vouch for lists that were left out.
            if credentials
                .has_changed()
                .is_ok_and(|has_changed| has_changed)
            {
                tag.clear();
            }
            let (own, verifier) = (
                credentials.borrow_and_update().clone(),
                endpoint.watch_verifier().borrow().clone(),
            );
            let result = match fetch_bulletin(address, &own, verifier, &mut tag).await {
                Ok(Some(bulletin)) => self.apply_bulletin(&endpoint, bulletin).await,
                result => result.map(drop),
            };
            self.record_result(address, result);
            sleep(POLL_INTERVAL).await;
        }
    }

    fn record_result(&self, address: &HostPort, result: Result<()>) {
        let (error, mut state) = (
            result.err().map(|error| format!("{error:#}")),
            self.state.lock().unwrap(),
        );
        match &error {
            Some(error) if state.last_error.as_ref() != Some(error) => {
                warn!(%address, error, "certificate_server is unreachable")
            }
            None if state.last_error.is_some() || state.answer_time.is_none() => {
                info!(%address, "certificate_server answers")
            }
            _ => {}
        }
        if error.is_none() {
            state.answer_time = Some(Instant::now());
        }
        state.last_error = error;
    }

    async fn apply_bulletin(&self, endpoint: &Endpoint, bulletin: Bulletin) -> Result<()> {
        let late_renewals =
            HashMap::from_iter((bulletin.late_renewals.into_iter()).map(|(name, time_s)| {
                (
                    name,
                    UnixTime::since_unix_epoch(Duration::from_secs(time_s)),
                )
            }));
        for (name, time) in &late_renewals {
            let mut state = self.state.lock().unwrap();
            let known = state.late_renewals.entry(name.clone()).or_insert(*time);
            *known = (*time).max(*known);
        }
        endpoint.admit_expired_clients(late_renewals);
        let (bundle, endpoint) = (
            RevocationBundle::from_pem(bulletin.revocations.as_bytes())?,
            endpoint.clone(),
        );
        let merged = tokio::task::spawn_blocking(move || {
            endpoint.add_revocations(&bundle);
            Arc::new(endpoint.received_revocations())
        });
        let merged = merged.await?;
        (self.bundle)
            .send_if_modified(|current| std::mem::replace(current, Arc::clone(&merged)) != merged);
        Ok(())
    }

    /// Serves a [`Request::Revocations`] until the connection ends. Without a server, it ends the stream at once.
    pub async fn serve_lists(self: Arc<Self>, known: Vec<String>, class: Class, stream: Stream) {
        if let Some(source) = self.watch_lists() {
            let Err(error) = send_lists(source, HashSet::from_iter(known), class, stream).await;
            debug!(%error, "the stream of revocation lists has ended");
        }
    }

    /// Serves a [`Request::Renewal`]: copies bytes between `stream` and the server.
    pub async fn relay_renewal(
        &self,
        vehicle: &str,
        class: Class,
        stream: &mut Stream,
    ) -> Result<()> {
        let address = self.address.as_ref().context(Refusal::UnknownService)?;
        {
            let renewing = &mut self.state.lock().unwrap().renewing;
            ensure!(
                renewing.len() < MAX_RENEWAL_COUNT && renewing.insert(vehicle.to_owned()),
                Refusal::SocketLimit
            );
        }
        let _guard = scopeguard::guard((), |()| {
            self.state.lock().unwrap().renewing.remove(vehicle);
        });
        stream.send.set_class(class);
        let relay = async {
            let mut socket = connect(address)
                .await
                .context(Refusal::ServiceUnreachable)?;
            self.state.lock().unwrap().relayed_count += 1;
            let mut halves = join(
                (&mut stream.receive).take(MAX_RENEWAL_LENGTH),
                &mut stream.send,
            );
            copy_bidirectional(&mut halves, &mut socket).await?;
            Ok(())
        };
        timeout(RENEWAL_TIMEOUT, relay).await?
    }

    /// Whether only a late renewal admits `identity`, which has expired.
    pub fn is_late(&self, identity: &PeerIdentity) -> bool {
        let state = self.state.lock().unwrap();
        (state.late_renewals.get(identity.name())).is_some_and(|time| identity.not_after < *time)
    }

    /// Serves the connection of a [late](Self::is_late) vehicle, which may do nothing but renew.
    pub async fn serve_late_connection(&self, vehicle: &str, connection: Connection) {
        let serve = async {
            let (send, receive) = connection.accept_bi().await?;
            let mut stream = Stream { send, receive };
            if let Request::Renewal { class } =
                read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await?
            {
                self.relay_renewal(vehicle, class.into(), &mut stream)
                    .await?;
                stream.send.finished().await?;
            }
            anyhow::Ok(())
        };
        let _ = timeout(RENEWAL_TIMEOUT, serve).await;
        connection.close(
            CLOSE_CODE_UNAUTHORIZED,
            "the certificate has expired, and may only be renewed",
        );
    }
}
