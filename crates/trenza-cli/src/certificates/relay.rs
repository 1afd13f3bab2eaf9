//! A gateway's use of its `certificate_server`: it polls the revocation lists, and relays vehicles' TLS.

mod polling;

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, copy_bidirectional, join};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::debug;
use trenza::{CLOSE_CODE_UNAUTHORIZED, Class, Connection, Endpoint, PeerIdentity, PeerVerifier};
use trenza_proto::tls::RevocationBundle;
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, Refusal, Request, Stream, read_message};
use trenza_wire::status::CertificateServerStatus;

pub use self::polling::fetch_bulletin;
use super::late::LateRenewals;
use super::lists::{ListSource, send_lists};
use crate::config::HostPort;

/// Bounds a vehicle's connection to the server, and one that an expired certificate has opened.
pub(super) const RENEWAL_TIMEOUT: Duration = Duration::from_secs(45);
/// These bound the gateway's sockets to the server, and what a vehicle can send it.
const MAX_RENEWAL_COUNT: usize = 256;
const MAX_RENEWAL_LENGTH: u64 = 64 << 10;

pub struct Relay {
    address: Option<HostPort>,
    bundle: watch::Sender<Arc<RevocationBundle>>,
    start: watch::Sender<Start>,
    state: Mutex<State>,
}

enum Start {
    /// For the lists that the gateway has missed while it was down.
    Waiting,
    /// Until the given time, a handshake may have used the earlier lists.
    Rechecking(PeerVerifier, Instant),
    Complete,
}

#[derive(Default)]
struct State {
    /// The vehicles with an open connection to the server.
    renewing: HashSet<String>,
    late_renewals: LateRenewals,
    /// Present while the server is polled.
    endpoint: Option<Endpoint>,
    /// Whether the server or a peer has ever sent its lists.
    has_received_lists: bool,
    answer_time: Option<Instant>,
    last_error: Option<String>,
    relayed_count: u64,
}

async fn connect(address: &HostPort) -> Result<TcpStream> {
    let socket = TcpStream::connect(&trenza::resolve_host(address.as_str()).await?[..]).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

impl Relay {
    pub fn new(address: Option<HostPort>) -> Arc<Self> {
        Arc::new(Self {
            start: watch::Sender::new(match address {
                Some(_) => Start::Waiting,
                None => Start::Complete,
            }),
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
        self.state.lock().unwrap().late_renewals.is_late(identity)
    }

    /// Serves the connection of a [late](Self::is_late) vehicle, which may do nothing but renew.
    pub async fn serve_late_connection(&self, vehicle: &str, connection: Connection) {
        (self.state.lock().unwrap().late_renewals).record_connection(vehicle, Instant::now());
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
