//! The requests of vehicles and gateways, over any byte stream.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, IF_NONE_MATCH};
use hyper::http::request::Builder;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use rcgen::{CertificateParams, DistinguishedName, DnType, KeyPair, PublicKeyData, SanType};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use trenza::pki::PkiError;
use trenza::{Credentials, PeerIdentity, PeerVerifier};
use trenza_proto::tls::RevocationBundle;
use x509_parser::prelude::{FromDer, X509Certificate};

use super::messages::{
    AUTHORITIES_PATH, BULLETIN_PATH, Bulletin, ENROL_PATH, MAX_BUNDLE_LENGTH, RENEW_PATH,
    REQUEST_TYPE, decode_certificates, encode_body,
};
use super::tls::{Trust, build_client};
use crate::files::{PRIVATE_MODE, read_text, sync_parent};
use crate::networks::encode_uri;
use crate::{Change, Error, NetworkClaim, Token};

const MAX_REASON_LENGTH: usize = 300;
/// The server's key usage authorizes it, so this name is never verified.
const SERVER_NAME: &str = "certificate-server";

/// Why a request has failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum ClientError {
    #[error("the TLS handshake with the certificate server failed")]
    Handshake(#[source] std::io::Error),
    #[error("the connection to the certificate server failed")]
    Http(#[source] Box<dyn std::error::Error + Send + Sync>),
    #[error("the certificate server answered {status}: {reason}")]
    Refused { status: u16, reason: String },
    #[error("the certificate server's answer is malformed")]
    Malformed,
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Request(#[from] rcgen::Error),
}

impl ClientError {
    /// Whether this client's lists revoke the server's chain.
    pub fn is_server_revoked(&self) -> bool {
        let expected = rustls::Error::from(rustls::CertificateError::Revoked);
        matches!(self, Self::Handshake(error)
            if error.get_ref().and_then(|inner| inner.downcast_ref()) == Some(&expected))
    }
}

/// A vehicle's new private key.
pub struct VehicleKey(KeyPair);

impl VehicleKey {
    /// The key at `path`, which is created durably if it is absent or damaged. A request whose answer is lost can
    /// then be repeated with the same key. A new file begins with the explanatory text `header`.
    pub fn load_or_create(path: &Path, header: &str) -> Result<Self, Error> {
        match read_text(path).map(|text| KeyPair::from_pem(&text)) {
            // An earlier process may have ended between the rename and the sync.
            Ok(Ok(key)) => return Ok(sync_parent(path).map(|()| Self(key))?),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        let (key, mut change) = (Self::generate()?, Change::default());
        change.stage_file(
            path.to_owned(),
            &(header.to_owned() + &key.to_pem()),
            PRIVATE_MODE,
        )?;
        change.commit().map(|()| key)
    }

    /// A P-256 key.
    pub fn generate() -> Result<Self, PkiError> {
        Ok(Self(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?))
    }

    /// The key in PKCS #8.
    pub fn to_pem(&self) -> String {
        self.0.serialize_pem()
    }

    /// The key in PKCS #8.
    pub fn to_der(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.0.serialize_der().into())
    }

    /// Whether `certificate` is for this key.
    pub fn matches(&self, certificate: &CertificateDer<'_>) -> bool {
        X509Certificate::from_der(certificate)
            .is_ok_and(|(_, parsed)| parsed.public_key().raw == self.0.subject_public_key_info())
    }
}

/// What a vehicle gets for its token.
pub struct Enrolment {
    /// The authorities to trust, the token's first.
    pub authorities: Vec<CertificateDer<'static>>,
    /// The vehicle's chain.
    pub certificates: Vec<CertificateDer<'static>>,
    /// The present revocation lists.
    pub revocations: RevocationBundle,
}

/// One connection to a certificate server. It applies no timeout.
pub struct Client {
    sender: SendRequest<Full<Bytes>>,
    /// Dropping it closes the connection.
    _task: JoinSet<hyper::Result<()>>,
}

impl Client {
    /// Obtains a certificate for `key` from the server of the authority that `token` pins, unless the lists
    /// that are `known` revoke that server.
    pub async fn enrol(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        token: &Token,
        known: RevocationBundle,
        key: &VehicleKey,
    ) -> Result<Enrolment, ClientError> {
        let mut client = Self::start(
            stream,
            build_client(Trust::Token(token.clone(), known), None)?,
        )
        .await?;
        let authorities = client
            .send_request(Request::get(AUTHORITIES_PATH), Vec::new())
            .await?;
        let mut authorities = decode_certificates(&authorities).ok_or(ClientError::Malformed)?;
        // An intermediate authority that is trusted directly could not be replaced without changing every vehicle.
        authorities.retain(|certificate| {
            token.pins(certificate) || trenza_proto::tls::is_self_signed(certificate)
        });
        let bulletin = client
            .fetch_bulletin(&mut String::new())
            .await?
            .unwrap_or_default();
        let revocations = RevocationBundle::from_pem(bulletin.revocations.as_bytes())
            .or(Err(ClientError::Malformed))?;
        let authorization = format!(
            "Basic {}",
            BASE64_STANDARD.encode(format!("vehicle:{token}"))
        );
        let request = Request::post(ENROL_PATH).header(AUTHORIZATION, authorization);
        let certificates = client
            .request_certificate(request, key, "vehicle", &[])
            .await?;
        Ok(Enrolment {
            authorities,
            certificates,
            revocations,
        })
    }

    /// Connects as the owner of `credentials` to a server that `verifier` accepts.
    pub async fn connect(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        credentials: &Credentials,
        verifier: PeerVerifier,
    ) -> Result<Self, ClientError> {
        Self::start(
            stream,
            build_client(Trust::Verifier(verifier), Some(credentials))?,
        )
        .await
    }

    /// Obtains a chain for `key`. The request repeats the name and the networks of `present` (RFC 7030 section 4.2.2).
    pub async fn renew(
        &mut self,
        present: &PeerIdentity,
        key: &VehicleKey,
    ) -> Result<Vec<CertificateDer<'static>>, ClientError> {
        let claim = NetworkClaim::from_identity(present);
        let uris = Vec::from_iter(
            claim
                .iter()
                .flat_map(NetworkClaim::networks)
                .map(encode_uri),
        );
        self.request_certificate(Request::post(RENEW_PATH), key, present.name(), &uris)
            .await
    }

    /// `None` if the bulletin still has the digest `tag`, which is updated otherwise.
    pub async fn fetch_bulletin(
        &mut self,
        tag: &mut String,
    ) -> Result<Option<Bulletin>, ClientError> {
        let request = Request::get(BULLETIN_PATH).header(IF_NONE_MATCH, format!("\"{tag}\""));
        let body = self.send_request(request, Vec::new()).await?;
        if body.is_empty() {
            return Ok(None);
        }
        let bulletin = serde_json::from_slice(&body).or(Err(ClientError::Malformed))?;
        *tag = hex::encode(Sha256::digest(&body));
        Ok(Some(bulletin))
    }

    /// Gateway: gives the server lists that it lacks, as after a restore.
    pub async fn send_lists(&mut self, bundle: &RevocationBundle) -> Result<(), ClientError> {
        let request = Request::post(BULLETIN_PATH);
        (self.send_request(request, bundle.to_pem().into()).await).map(drop)
    }

    async fn start(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        config: rustls::ClientConfig,
    ) -> Result<Self, ClientError> {
        let name = ServerName::try_from(SERVER_NAME).expect("the constant is a DNS name");
        let stream = TlsConnector::from(Arc::new(config))
            .connect(name, stream)
            .await;
        let stream = TokioIo::new(stream.map_err(ClientError::Handshake)?);
        let (sender, connection) = handshake(stream).await.map_err(convert_http_error)?;
        let mut task = JoinSet::new();
        task.spawn(connection);
        Ok(Self {
            sender,
            _task: task,
        })
    }

    async fn request_certificate(
        &mut self,
        request: Builder,
        key: &VehicleKey,
        name: &str,
        uris: &[String],
    ) -> Result<Vec<CertificateDer<'static>>, ClientError> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = DistinguishedName::new();
        parameters.distinguished_name.push(DnType::CommonName, name);
        for uri in uris {
            (parameters.subject_alt_names).push(SanType::URI(uri.as_str().try_into()?));
        }
        let body = encode_body(parameters.serialize_request(&key.0)?.der());
        let answer = self
            .send_request(request.header(CONTENT_TYPE, REQUEST_TYPE), body)
            .await?;
        let chain = decode_certificates(&answer).filter(|chain| key.matches(&chain[0]));
        chain.ok_or(ClientError::Malformed)
    }

    async fn send_request(
        &mut self,
        request: Builder,
        body: Vec<u8>,
    ) -> Result<Bytes, ClientError> {
        let request = request
            .header(HOST, SERVER_NAME)
            .body(Full::from(body))
            .map_err(convert_http_error)?;
        self.sender.ready().await.map_err(convert_http_error)?;
        let response = self
            .sender
            .send_request(request)
            .await
            .map_err(convert_http_error)?;
        let status = response.status();
        let body = Limited::new(response.into_body(), MAX_BUNDLE_LENGTH)
            .collect()
            .await;
        let body = body.map_err(ClientError::Http)?.to_bytes();
        if !matches!(status, StatusCode::OK | StatusCode::NOT_MODIFIED) {
            let text = String::from_utf8_lossy(&body);
            let reason = text
                .trim()
                .chars()
                .filter(|character| !character.is_control());
            return Err(ClientError::Refused {
                status: status.as_u16(),
                reason: reason.take(MAX_REASON_LENGTH).collect(),
            });
        }
        Ok(body)
    }
}

fn convert_http_error(error: impl std::error::Error + Send + Sync + 'static) -> ClientError {
    ClientError::Http(error.into())
}
