//! An agent's renewal of its own certificate, through a gateway.
//!
//! Invariant: the saved identity changes only after a gateway has accepted a handshake with the new one. Until
//! then the new key waits in a file of its own, so that a repeated request gets the same certificate.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::io::join;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use trenza::{Connection, Credentials, Endpoint, PeerIdentity};
use trenza_pki::est::{Client, VehicleKey};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{Request, Stream};
use trenza_wire::status::RenewalStatus;

use super::lists::compute_digest;
use super::relay::RENEWAL_TIMEOUT;
use super::subscription::{Relays, follow_gateways, open_subscription};
use crate::config::{AgentConfig, ClassName};

/// Exists in the state directory from the first attempt of a renewal until its end.
pub const PENDING_KEY_NAME: &str = "renewal.key";
/// Begins that file's first line. The digest of the certificate that is renewed follows.
const PENDING_KEY_HEADER: &str = "Renews: ";

/// The wall clock is read this often, because a timer does not count the time of a suspension.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Failed attempts, of up to 8 kB each, then cost less than 8 MB a month.
const MAX_RETRY_DELAY: Duration = Duration::from_hours(1);
/// While every gateway refuses an expired certificate, only the endpoint's own backoff costs data.
const LATE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The wait after a renewal whose certificate is already due, as under a wrong clock.
const REPEAT_DELAY: Duration = Duration::from_hours(12);

pub struct Renewer {
    endpoint: Endpoint,
    state_directory: PathBuf,
    /// The most urgent class that a link carries. No data limit stops it.
    class: watch::Sender<ClassName>,
    relays: Relays,
    status: Mutex<RenewalStatus>,
}

impl Renewer {
    /// Starts the renewals, and the subscriptions to revocation lists.
    pub fn spawn(endpoint: &Endpoint, config: &AgentConfig) -> Arc<Self> {
        let renewer = Arc::new(Self {
            endpoint: endpoint.clone(),
            state_directory: config.state_directory.clone(),
            class: watch::Sender::new(select_class(config)),
            relays: Relays::default(),
            status: Mutex::default(),
        });
        tokio::spawn(follow_gateways(
            endpoint.clone(),
            renewer.class.subscribe(),
            renewer.relays.clone(),
        ));
        tokio::spawn(Arc::clone(&renewer).run_renewal_loop());
        renewer
    }

    /// Follows the links of a reloaded configuration.
    pub fn set_links(&self, config: &AgentConfig) {
        let class = select_class(config);
        (self.class).send_if_modified(|current| std::mem::replace(current, class) != class);
    }

    fn get_class(&self) -> ClassName {
        *self.class.borrow()
    }

    pub fn get_status(&self) -> RenewalStatus {
        let now_s = self.endpoint.credential_status().time.as_secs();
        RenewalStatus {
            due_in_s: compute_due_time_s(&self.get_identity()).cast_signed() - now_s.cast_signed(),
            is_available: !self.relays.borrow().is_empty(),
            ..self.status.lock().unwrap().clone()
        }
    }

    fn get_credentials(&self) -> Credentials {
        self.endpoint.watch_credentials().borrow().clone()
    }

    fn get_identity(&self) -> PeerIdentity {
        PeerIdentity::new(self.get_credentials().certificates)
    }

    /// A gateway's earlier confirmation can make the endpoint distrust a system clock that is past the expiry.
    /// That clock may be right after a suspension, so it counts while no gateway accepts the vehicle.
    fn estimate_time(&self) -> UnixTime {
        let time = self.endpoint.credential_status().time;
        match self.relays.borrow().is_empty() {
            true => time.max(UnixTime::now()),
            false => time,
        }
    }

    async fn run_renewal_loop(self: Arc<Self>) {
        let (mut backoff, mut attempt_count) = (Backoff::new(MAX_RETRY_DELAY), 0);
        let mut credentials = self.endpoint.watch_credentials();
        let mut identity = self.get_identity();
        let mut due_time_s = compute_due_time_s(&identity);
        self.remove_obsolete_key(&identity).await;
        loop {
            sleep(CHECK_INTERVAL).await;
            if credentials.borrow_and_update().certificates != identity.certificates {
                identity = self.get_identity();
                due_time_s = compute_due_time_s(&identity);
                self.remove_obsolete_key(&identity).await;
            }
            let now = self.estimate_time();
            if now.as_secs() < due_time_s {
                self.status.lock().unwrap().last_error = None;
                backoff.reset();
                continue;
            }
            let Some(connection) = self
                .select_connection(identity.not_after < now, attempt_count)
                .await
            else {
                continue;
            };
            attempt_count += 1;
            let result = self.renew_certificate(connection, &identity).await;
            let error = result.as_ref().err().map(|error| format!("{error:#}"));
            self.record_result(error);
            match result {
                Ok(())
                    if compute_due_time_s(&self.get_identity())
                        <= self.estimate_time().as_secs() =>
                {
                    sleep(REPEAT_DELAY).await
                }
                Ok(()) => backoff.reset(),
                Err(_) if self.get_identity() != identity => backoff.reset(),
                Err(RenewalError::Connection(_)) if identity.not_after < now => {
                    sleep(LATE_RETRY_DELAY).await
                }
                // The renewal must be retried several times before the expiry.
                Err(_) if identity.not_after > now => {
                    let remaining =
                        Duration::from_secs(identity.not_after.as_secs() - now.as_secs());
                    let _ = timeout(remaining / 4, backoff.sleep()).await;
                }
                // A gateway admits an expired certificate only at times, and then for half a minute.
                Err(_) if self.relays.borrow().is_empty() => {
                    let _ = timeout(3 * LATE_RETRY_DELAY, backoff.sleep()).await;
                }
                Err(_) => backoff.sleep().await,
            }
        }
    }

    /// Removes the key of an unfinished renewal of another certificate than that of `identity`.
    async fn remove_obsolete_key(&self, identity: &PeerIdentity) {
        let (path, header) = (
            self.state_directory.join(PENDING_KEY_NAME),
            encode_key_header(identity),
        );
        let remove = run_blocking(move || {
            let text = std::fs::read_to_string(&path)?;
            if text.starts_with(PENDING_KEY_HEADER) && !text.starts_with(&header) {
                std::fs::remove_file(path)?;
            }
            Ok(())
        });
        // Usually there is no file.
        let _ = remove.await;
    }

    /// Attempts take turns among the gateways, since one may not reach the server.
    async fn select_connection(
        &self,
        has_expired: bool,
        attempt_count: usize,
    ) -> Option<Connection> {
        let mut relays = self.relays.borrow().clone();
        relays.retain(|connection| !connection.is_stalled());
        if !relays.is_empty() {
            return Some(relays.swap_remove(attempt_count % relays.len()));
        }
        // If a gateway serves the vehicle, only its own clock says that the certificate has expired.
        if !has_expired
            || self.endpoint.credential_status().ignores_system_clock
                && !self.endpoint.connections().is_empty()
        {
            return None;
        }
        self.endpoint.connect(self.get_class().into()).await.ok()
    }

    fn record_result(&self, error: Option<String>) {
        let mut status = self.status.lock().unwrap();
        match &error {
            None => info!("renewed the certificate"),
            Some(error) if status.last_error.as_ref() != Some(error) => {
                warn!(error, "cannot renew the certificate")
            }
            Some(_) => {}
        }
        status.renewal_count += u64::from(error.is_none());
        status.failure_count += u64::from(error.is_some());
        status.last_error = error;
    }

    async fn renew_certificate(
        &self,
        connection: Connection,
        identity: &PeerIdentity,
    ) -> Result<(), RenewalError> {
        let path = self.state_directory.join(PENDING_KEY_NAME);
        let certificate = identity.certificates[0].clone();
        let header = encode_key_header(identity);
        let key = run_blocking({
            let path = path.clone();
            move || {
                // The process may have ended just before it removed the previous renewal's file.
                if VehicleKey::load_or_create(&path, &header)?.matches(&certificate) {
                    fs_err::remove_file(&path)?;
                }
                Ok(VehicleKey::load_or_create(&path, &header)?)
            }
        });
        let key = key.await?;
        let certificates = self.request_certificate(connection, identity, &key).await?;
        let verifier = self.endpoint.watch_verifier().borrow().clone();
        let time = self.endpoint.credential_status().time;
        if let Err(error) = verifier.verify_vehicle(&certificates, time) {
            // With this key, the server would repeat the same certificate.
            run_blocking(|| Ok(fs_err::remove_file(path)?)).await?;
            return Err(anyhow::Error::new(error)
                .context("the new certificate is not valid by this clock and tls.ca")
                .into());
        }
        let new = Credentials {
            certificates,
            private_key: key.to_der(),
            ..self.get_credentials()
        };
        let (endpoint, previous) = (self.endpoint.clone(), identity.clone());
        let describe = || {
            format!(
                "cannot save the new certificate in {}",
                self.state_directory.display()
            )
        };
        let trial = run_blocking(move || Ok(endpoint.start_identity_trial(&previous, new)?));
        let trial = trial.await.with_context(describe)?;
        let confirmation = self.confirm_identity().await;
        if confirmation.is_err() {
            let _ = spawn_blocking(|| drop(trial)).await;
            return Ok(confirmation?);
        }
        let save = run_blocking(move || {
            trial.commit()?;
            // The next renewal replaces a file that stays.
            let _ = std::fs::remove_file(path);
            Ok(())
        });
        Ok(save.await.with_context(describe)?)
    }

    async fn request_certificate(
        &self,
        connection: Connection,
        identity: &PeerIdentity,
        key: &VehicleKey,
    ) -> Result<Vec<CertificateDer<'static>>, RenewalError> {
        let (credentials, verifier) = (
            self.get_credentials(),
            self.endpoint.watch_verifier().borrow().clone(),
        );
        if credentials.certificates != identity.certificates {
            return Err(anyhow::anyhow!("the configured certificate has changed").into());
        }
        let connect = async {
            let mut stream = Stream::open(
                &connection,
                &Request::Renewal {
                    class: self.get_class(),
                },
            )
            .await?;
            stream.send.set_class(self.get_class().into());
            anyhow::Ok(
                Client::connect(join(stream.receive, stream.send), &credentials, verifier).await?,
            )
        };
        let client = timeout(RENEWAL_TIMEOUT, connect)
            .await
            .context("no answer")
            .flatten();
        let mut client = client.map_err(RenewalError::Connection)?;
        let result = timeout(RENEWAL_TIMEOUT, client.renew(identity, key))
            .await
            .context("no answer")?;
        Ok(result.map_err(anyhow::Error::from)?)
    }

    /// Succeeds once a gateway has accepted a handshake with the certificate on trial.
    async fn confirm_identity(&self) -> Result<()> {
        let confirm = async {
            let connection = self.endpoint.connect(self.get_class().into()).await?;
            // A server verifies the client's certificate before it acknowledges any stream's data.
            let stream = open_subscription(&self.endpoint, &connection, self.get_class()).await?;
            match stream.send.acknowledged(stream.send.written_offset()).await {
                Ok(()) | Err(trenza::WriteError::Stopped(_)) => anyhow::Ok(()),
                Err(error) => Err(error.into()),
            }
        };
        (timeout(RENEWAL_TIMEOUT, confirm)
            .await
            .context("no answer")
            .flatten())
        .context("no gateway has accepted the new certificate")
    }
}

#[derive(Debug, thiserror::Error)]
enum RenewalError {
    #[error("cannot reach the certificate server through the gateway: {0:#}")]
    Connection(anyhow::Error),
    #[error("{0:#}")]
    Other(#[from] anyhow::Error),
}

async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    spawn_blocking(task).await?
}

fn encode_key_header(identity: &PeerIdentity) -> String {
    format!(
        "{PENDING_KEY_HEADER}{}\n",
        compute_digest(&identity.certificates[0])
    )
}

fn select_class(config: &AgentConfig) -> ClassName {
    let mut classes = ClassName::list_all().into_iter();
    (classes.find(|class| config.carries_class(*class))).unwrap_or(ClassName::Realtime)
}

/// The Unix time at two thirds of the validity.
fn compute_due_time_s(identity: &PeerIdentity) -> u64 {
    let not_after_s = identity.not_after.as_secs();
    not_after_s - not_after_s.saturating_sub(identity.find_not_before().as_secs()) / 3
}
