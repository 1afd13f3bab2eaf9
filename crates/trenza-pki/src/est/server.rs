//! The certificate server.
//!
//! Invariant: it keeps nothing but its own TLS key in memory. Each request for a certificate holds the
//! directory's lock, and is answered only once its record is durable, so commands in other processes and a kill at
//! any time are safe. A gateway's poll waits neither for that lock nor for another client.
//!
//! It takes only the public key from a request, so it does not check the channel binding of RFC 7030 section 3.5.

use std::collections::HashMap;
use std::convert::Infallible;
use std::error::Error as _;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::{
    AUTHORIZATION, CONTENT_TYPE, ETAG, HeaderValue, IF_NONE_MATCH, WWW_AUTHENTICATE,
};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, UnixTime};
use sha2::{Digest, Sha256};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tracing::{debug, error, info, warn};
use trenza::pki::CLOCK_TOLERANCE;
use trenza::{EXPIRY_WARNING_PERIOD, PeerIdentity, PeerRoles, PeerVerifier};
use trenza_proto::tls::RevocationBundle;

use super::admission::{Admission, Slot};
use super::messages::{
    AUTHORITIES_PATH, BULLETIN_PATH, Bulletin, CERTIFICATES_TYPE, ENROL_PATH, MAX_BUNDLE_LENGTH,
    RENEW_PATH, decode_request, encode_certificates,
};
use super::tls::build_server;
use crate::{AuthorityDirectory, Denial, Error, Token};

/// Requests that wait for the disk at once, so that they share its flushes. Gateways' polls do not count.
const MAX_ACTIVE_REQUEST_COUNT: usize = 32;
/// Covers an enrolment over a lossy satellite link.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REQUEST_LENGTH: usize = 16 << 10;
/// How often the server looks for a new issuer, and for a list to sign again.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
const TOKEN_CLEANUP_INTERVAL: Duration = Duration::from_hours(24);

type Response = hyper::Response<Full<Bytes>>;
type Chain = Vec<CertificateDer<'static>>;

/// What a [`Server`] serves.
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The authority's directory.
    pub directory: PathBuf,
    /// The validity of the certificates that it issues.
    pub validity: Duration,
    /// DNS names and IP addresses for its own certificate, beside the address that a client connects to.
    pub hosts: Vec<String>,
    /// Beyond it, the oldest connection of the address that has the most is closed.
    pub max_connection_count: usize,
}

/// What a handshake needs, so that it uses no disk.
struct HandshakeConfig {
    tls: Arc<ServerConfig>,
    gateway_verifier: PeerVerifier,
}

/// An EST server. It runs blocking tasks on the current runtime.
pub struct Server {
    options: ServerOptions,
    /// By local address. Each has a new key, which is never stored, and a time at which to replace it.
    configs: tokio::sync::Mutex<HashMap<IpAddr, (Arc<HandshakeConfig>, Instant)>>,
    request_permits: Arc<Semaphore>,
    /// When a gateway's certificate was last valid by the server's clock.
    clock_check_time: Mutex<Option<UnixTime>>,
    enrolment_count: AtomicU64,
    renewal_count: AtomicU64,
    denial_count: AtomicU64,
    failure_count: AtomicU64,
}

impl Server {
    /// Fails unless the directory can issue certificates and has revocation lists. It blocks.
    pub fn new(options: ServerOptions) -> Result<Arc<Self>, Error> {
        let server = Self {
            options,
            configs: Default::default(),
            request_permits: Arc::new(Semaphore::new(MAX_ACTIVE_REQUEST_COUNT)),
            clock_check_time: Mutex::default(),
            enrolment_count: AtomicU64::default(),
            renewal_count: AtomicU64::default(),
            denial_count: AtomicU64::default(),
            failure_count: AtomicU64::default(),
        };
        server.build_config(IpAddr::from([127, 0, 0, 1]))?;
        Ok(Arc::new(server))
    }

    /// Serves `listener` until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> Infallible {
        let accept_connections = async {
            let admission = Admission::new(self.options.max_connection_count);
            loop {
                match listener.accept().await {
                    Ok((stream, peer)) => {
                        let (slot, eviction) = admission.admit_connection(peer.ip());
                        let serve = Arc::clone(&self).serve_connection(stream, peer, slot);
                        tokio::spawn(async move {
                            tokio::select! {
                                _ = timeout(CONNECTION_TIMEOUT, eviction) => {}
                                result = serve => if let Err(error) = result {
                                    debug!(%peer, %error, "connection failed");
                                }
                            }
                        });
                    }
                    Err(error) => {
                        warn!(%error, "cannot accept a connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        };
        let refresh_state = async {
            loop {
                sleep(MAINTENANCE_INTERVAL).await;
                self.run_maintenance(Self::refresh_list).await;
            }
        };
        let remove_old_tokens = async {
            loop {
                self.run_maintenance(Self::warn_of_expiry).await;
                self.run_maintenance(|server| {
                    AuthorityDirectory::open(&server.options.directory)?
                        .remove_old_tokens()?
                        .commit()
                })
                .await;
                sleep(TOKEN_CLEANUP_INTERVAL).await;
            }
        };
        tokio::select! {
            never = accept_connections => never,
            never = refresh_state => never,
            never = remove_old_tokens => never,
        }
    }

    async fn run_maintenance(self: &Arc<Self>, task: fn(&Self) -> Result<(), Error>) {
        let server = Arc::clone(self);
        if let Ok(Err(error)) = spawn_blocking(move || task(&server)).await {
            self.record_failure(&error);
        }
    }

    fn warn_of_expiry(&self) -> Result<(), Error> {
        let expiry = self.read_directory()?.find_issuer_expiry()?;
        let remaining = expiry.duration_since(SystemTime::now()).unwrap_or_default();
        if remaining <= EXPIRY_WARNING_PERIOD {
            warn!(
                remaining_s = remaining.as_secs(),
                "the signing authority expires soon, with all its certificates; run `trenza cert intermediate`"
            );
        }
        Ok(())
    }

    /// A list that is dated past the gateways' expiry would lock out the vehicles whose clocks are unset.
    fn refresh_list(&self) -> Result<(), Error> {
        let check_time = self.clock_check_time.lock().unwrap().take();
        if check_time.is_none_or(|time| {
            UnixTime::now().as_secs() > time.as_secs() + CONNECTION_TIMEOUT.as_secs()
        }) {
            return Ok(());
        }
        let directory = AuthorityDirectory::open(&self.options.directory)?;
        directory.refresh_list()?.commit()
    }

    fn open_directory(&self) -> Result<AuthorityDirectory, Error> {
        AuthorityDirectory::open_shared(&self.options.directory)
    }

    fn read_directory(&self) -> Result<AuthorityDirectory, Error> {
        AuthorityDirectory::open_unlocked(&self.options.directory)
    }

    /// The previous one stays while the directory has no issuer, so that gateways learn of its revocation.
    async fn get_config(self: &Arc<Self>, local_address: IpAddr) -> Option<Arc<HandshakeConfig>> {
        let mut configs = self.configs.lock().await;
        let mut config = None;
        if let Some((known, deadline)) = configs.get(&local_address) {
            config = Some(Arc::clone(known));
            if Instant::now() < *deadline {
                return config;
            }
        }
        let server = Arc::clone(self);
        match spawn_blocking(move || server.build_config(local_address))
            .await
            .ok()?
        {
            Ok(new) => config = Some(Arc::new(new)),
            Err(error) => self.record_failure(&error),
        }
        let deadline = Instant::now() + MAINTENANCE_INTERVAL;
        configs.insert(local_address, (config.clone()?, deadline));
        config
    }

    fn build_config(&self, local_address: IpAddr) -> Result<HandshakeConfig, Error> {
        let directory = self.read_directory()?;
        let (verifier, _) = directory.prepare_verification(&[])?;
        let (issuer, root) = (
            directory.load_issuer()?,
            directory.load_signers()?.anchors.remove(0),
        );
        let mut hosts = self.options.hosts.clone();
        hosts.push(local_address.to_string());
        // The key ends with the process, so an earlier expiry would only lock out clients whose clocks are ahead.
        let validity = SystemTime::now() - CLOCK_TOLERANCE..issuer.find_expiry();
        let own = (issuer.authority)
            .build_credentials(&issuer.authority.issue_server(hosts, validity)?)?;
        // A new vehicle finds the root that its token pins in the chain.
        let mut chain = [own.certificates, own.authorities, vec![root]].concat();
        chain.dedup();
        Ok(HandshakeConfig {
            tls: Arc::new(build_server(chain, own.private_key).map_err(Error::Tls)?),
            gateway_verifier: verifier.with_roles(PeerRoles::GatewayToConnector),
        })
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        peer: SocketAddr,
        mut slot: Slot,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        stream.set_nodelay(true)?;
        let config = self
            .get_config(stream.local_addr()?.ip().to_canonical())
            .await;
        let config = config.ok_or("the authority's directory is unusable")?;
        let stream = (TlsAcceptor::from(Arc::clone(&config.tls)).accept(stream)).await?;
        let chain = Arc::new(
            stream
                .get_ref()
                .1
                .peer_certificates()
                .unwrap_or_default()
                .to_vec(),
        );
        let is_gateway = (config
            .gateway_verifier
            .verify_client(&chain, UnixTime::now()))
        .is_ok();
        let mut max_length = MAX_REQUEST_LENGTH;
        if is_gateway {
            slot.mark_gateway();
            max_length = MAX_BUNDLE_LENGTH;
        }
        let service = service_fn(|request: Request<Incoming>| {
            let (server, chain) = (Arc::clone(&self), Arc::clone(&chain));
            async move {
                let (head, body) = request.into_parts();
                let Ok(body) = Limited::new(body, max_length).collect().await else {
                    let reason =
                        format!("the body is incomplete or longer than {max_length} bytes");
                    return Ok(build_text_response(StatusCode::PAYLOAD_TOO_LARGE, reason));
                };
                let permit = match is_gateway && head.method == Method::GET {
                    true => None,
                    false => Arc::clone(&server.request_permits)
                        .acquire_owned()
                        .await
                        .ok(),
                };
                spawn_blocking(move || {
                    let _permit = permit;
                    let result = server.answer_request(&head, &body.to_bytes(), &chain);
                    result.unwrap_or_else(|error| server.describe_error(error, peer, &chain))
                })
                .await
            }
        });
        let mut builder = http1::Builder::new();
        Ok(builder
            .max_buf_size(MAX_REQUEST_LENGTH)
            .serve_connection(TokioIo::new(stream), service)
            .await?)
    }

    fn answer_request(&self, head: &Parts, body: &[u8], chain: &Chain) -> Result<Response, Error> {
        let read_key = || decode_request(body);
        let (certificates, counter, event) = match (&head.method, head.uri.path()) {
            (&Method::GET, AUTHORITIES_PATH) => {
                let signers = self.read_directory()?.load_signers()?;
                let certificates = [
                    signers.anchors.clone(),
                    signers.list_intermediate_certificates(),
                ]
                .concat();
                return Ok(build_certificate_response(&certificates));
            }
            (&Method::GET, BULLETIN_PATH) => return self.answer_bulletin_request(head, chain),
            (&Method::POST, BULLETIN_PATH) => return self.merge_lists(body, chain),
            (&Method::GET, "/metrics") => {
                return Ok(build_text_response(StatusCode::OK, self.format_metrics()));
            }
            (&Method::POST, ENROL_PATH) => {
                let (token, key) = (find_token(head).ok_or(Denial::UnknownToken)?, read_key()?);
                let certificates =
                    self.open_directory()?
                        .enrol_vehicle(&token, &key, self.options.validity)?;
                (certificates, &self.enrolment_count, "enrolled a vehicle")
            }
            (&Method::POST, RENEW_PATH) => {
                let certificates = self.open_directory()?.renew_vehicle(
                    chain,
                    &read_key()?,
                    self.options.validity,
                )?;
                (certificates, &self.renewal_count, "renewed a certificate")
            }
            (_, AUTHORITIES_PATH | BULLETIN_PATH | ENROL_PATH | RENEW_PATH) => {
                let reason = "use GET for cacerts, and POST for simpleenroll and simplereenroll";
                return Ok(build_text_response(
                    StatusCode::METHOD_NOT_ALLOWED,
                    reason.into(),
                ));
            }
            _ => {
                return Ok(build_text_response(
                    StatusCode::NOT_FOUND,
                    "no such operation".into(),
                ));
            }
        };
        counter.fetch_add(1, Relaxed);
        info!(
            vehicle = PeerIdentity::new(certificates.clone()).name(),
            "{event}"
        );
        Ok(build_certificate_response(&certificates))
    }

    fn is_gateway(&self, chain: &Chain) -> Result<bool, Error> {
        if chain.is_empty() {
            return Ok(false);
        }
        let (verifier, identity) = self.read_directory()?.prepare_verification(chain)?;
        let verifier = verifier.with_roles(PeerRoles::GatewayToConnector);
        Ok((verifier.verify_client(&identity.certificates, UnixTime::now())).is_ok())
    }

    fn merge_lists(&self, body: &[u8], chain: &Chain) -> Result<Response, Error> {
        let is_gateway = self.is_gateway(chain)?;
        let shown = RevocationBundle::from_pem(body).ok().filter(|_| is_gateway);
        let shown = shown.ok_or(Denial::InvalidLists)?;
        let directory = AuthorityDirectory::open(&self.options.directory)?;
        let (change, list_count) = directory.merge_lists(&shown)?;
        change.commit()?;
        drop(directory);
        if list_count > 0 {
            warn!(
                list_count,
                "took revocation lists that the directory lacked from a gateway"
            );
        }
        Ok(build_text_response(
            StatusCode::OK,
            format!("took {list_count} list(s)"),
        ))
    }

    fn answer_bulletin_request(&self, head: &Parts, chain: &Chain) -> Result<Response, Error> {
        let (directory, now) = (self.read_directory()?, UnixTime::now());
        let mut bulletin = Bulletin {
            revocations: directory.read_revocations()?.to_pem(),
            ..Bulletin::default()
        };
        if self.is_gateway(chain)? {
            *self.clock_check_time.lock().unwrap() = Some(now);
            bulletin.late_renewals = directory.list_late_renewals()?;
        }
        let body = serde_json::to_vec(&bulletin).map_err(std::io::Error::other)?;
        let tag = format!("\"{}\"", hex::encode(Sha256::digest(&body)));
        let mut response = match head
            .headers
            .get(IF_NONE_MATCH)
            .is_some_and(|known| *known == *tag)
        {
            true => build_response(StatusCode::NOT_MODIFIED, "application/json", Vec::new()),
            false => build_response(StatusCode::OK, "application/json", body),
        };
        response
            .headers_mut()
            .extend(tag.parse().ok().map(|value| (ETAG, value)));
        Ok(response)
    }

    fn describe_error(&self, error: Error, peer: SocketAddr, chain: &Chain) -> Response {
        let Error::Denied(denial) = error else {
            self.record_failure(&error);
            return build_text_response(
                StatusCode::INTERNAL_SERVER_ERROR,
                "see the certificate server's log".into(),
            );
        };
        self.denial_count.fetch_add(1, Relaxed);
        warn!(%peer, name = ?PeerIdentity::new(chain.clone()).name(), reason = %denial, "refused a request");
        let status = match denial {
            Denial::UnknownToken
            | Denial::ExpiredToken
            | Denial::UsedToken
            | Denial::RestoredToken => StatusCode::UNAUTHORIZED,
            Denial::MalformedRequest | Denial::UnsupportedKey | Denial::UnsupportedSignature(_) => {
                StatusCode::BAD_REQUEST
            }
            Denial::Certificate(_)
            | Denial::InvalidName
            | Denial::Expired
            | Denial::InvalidLists => StatusCode::FORBIDDEN,
            Denial::TooManyRenewals => StatusCode::TOO_MANY_REQUESTS,
        };
        let mut response = build_text_response(status, denial.to_string());
        if status == StatusCode::UNAUTHORIZED {
            (response.headers_mut()).insert(
                WWW_AUTHENTICATE,
                HeaderValue::from_static("Basic realm=\"trenza\""),
            );
        }
        response
    }

    fn record_failure(&self, error: &Error) {
        self.failure_count.fetch_add(1, Relaxed);
        error!(%error, cause = error.source().map(ToString::to_string), "cannot use the authority's directory");
    }

    fn format_metrics(&self) -> String {
        let counters = [
            ("enrolments", &self.enrolment_count),
            ("renewals", &self.renewal_count),
            ("denials", &self.denial_count),
            ("failures", &self.failure_count),
        ];
        let lines = counters.map(|(name, counter)| {
            let name = format!("trenza_certificate_server_{name}_total");
            format!("# TYPE {name} counter\n{name} {}", counter.load(Relaxed))
        });
        lines.join("\n")
    }
}

/// The token is the password of HTTP basic authentication, with any user name, or a bearer token.
fn find_token(head: &Parts) -> Option<Token> {
    let (scheme, value) = head
        .headers
        .get(AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return value.parse().ok();
    }
    let text = String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?;
    text.split(':').find_map(|part| part.parse().ok())
}

fn build_certificate_response(certificates: &[CertificateDer<'_>]) -> Response {
    let mut response = build_response(
        StatusCode::OK,
        CERTIFICATES_TYPE,
        encode_certificates(certificates),
    );
    // Clients that predate RFC 8951 require it.
    (response.headers_mut()).insert(
        "content-transfer-encoding",
        HeaderValue::from_static("base64"),
    );
    response
}

fn build_text_response(status: StatusCode, text: String) -> Response {
    build_response(status, "text/plain; charset=utf-8", (text + "\n").into())
}

fn build_response(status: StatusCode, content_type: &'static str, body: Vec<u8>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    (response.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
