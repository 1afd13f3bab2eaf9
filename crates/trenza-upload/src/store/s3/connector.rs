//! The HTTP clients of an S3 store, whose timeouts tell a slow link from a silent server.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, HeaderMap, HeaderValue};

use crate::store::SENDER_CHECK;

/// S3 documents that CompleteMultipartUpload "could take several minutes".
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3600);
/// The slowest link to S3, in bytes per second, on which a repeated write does not time out.
const MIN_LINK_RATE: usize = 128 << 10;
/// Bounds the timeout of a repeated write on a node with many pending ones.
const MAX_WRITE_TIMEOUT: Duration = Duration::from_secs(900);

/// Adds `If-None-Match: *` to every request, and waits up to [`COMPLETION_TIMEOUT`] for its answer.
#[derive(Debug)]
pub struct ConditionalConnector;

impl HttpConnector for ConditionalConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let mut headers = HeaderMap::new();
        headers.insert("if-none-match", HeaderValue::from_static("*"));
        let options = options.clone().with_default_headers(headers);
        let client = connect_with_timeout(options, COMPLETION_TIMEOUT)?;
        Ok(HttpClient::new(ConditionalService(client)))
    }
}

#[derive(Debug)]
struct ConditionalService(HttpClient);

#[async_trait::async_trait]
impl HttpService for ConditionalService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        confirm_sender().await?;
        self.0.execute(request).await
    }
}

/// Precedes each request that gives a file its name. object_store does not retry this error's kind.
async fn confirm_sender() -> Result<(), HttpError> {
    (SENDER_CHECK.get().confirm_sender().await)
        .map_err(|error| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(error)))
}

fn connect_with_timeout(
    options: ClientOptions,
    timeout: Duration,
) -> object_store::Result<HttpClient> {
    let options = options.with_timeout(timeout).with_read_timeout_disabled();
    ReqwestConnector::default().connect(&options)
}

/// The state of a node's link to S3, which all of its requests share.
#[derive(Clone, Debug, Default)]
pub struct LinkConnector {
    /// The content of the requests that have no response yet.
    pending_bytes: Arc<AtomicUsize>,
    response_time: Arc<Mutex<Option<Instant>>>,
}

impl LinkConnector {
    pub fn has_response_within(&self, duration: Duration) -> bool {
        (self.response_time.lock().unwrap()).is_some_and(|time| time.elapsed() < duration)
    }
}

impl HttpConnector for LinkConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(LinkService {
            link: self.clone(),
            client: ReqwestConnector::default().connect(options)?,
            retry_client: connect_with_timeout(options.clone(), MAX_WRITE_TIMEOUT)?,
        }))
    }
}

/// Repeats a write that has timed out, with the time that all pending writes need on a slow link.
/// With equal timeouts, concurrent writes would fail together for ever.
#[derive(Debug)]
struct LinkService {
    link: LinkConnector,
    client: HttpClient,
    retry_client: HttpClient,
}

/// Counts in [`LinkConnector::pending_bytes`] until it is dropped.
struct PendingWrite<'a>(&'a AtomicUsize, usize);

impl Drop for PendingWrite<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

#[async_trait::async_trait]
impl HttpService for LinkService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_conditional = request.headers().contains_key("if-none-match");
        if is_conditional {
            confirm_sender().await?;
        }
        let (length, pending_bytes) = (request.body().content_length(), &*self.link.pending_bytes);
        pending_bytes.fetch_add(length, Relaxed);
        let _pending_write = PendingWrite(pending_bytes, length);
        let start_time = Instant::now();
        let mut response = match self.client.execute(request.clone()).await {
            // Each PUT of the store is conditional, or writes the only content that its key can have.
            Err(error) if error.kind() == HttpErrorKind::Timeout && request.method() == "PUT" => {
                if is_conditional {
                    confirm_sender().await?;
                }
                let transfer_time_s = pending_bytes.load(Relaxed) / MIN_LINK_RATE;
                let timeout = start_time.elapsed() + Duration::from_secs(transfer_time_s as u64);
                let retry = tokio::time::timeout(timeout, self.retry_client.execute(request));
                retry.await.unwrap_or(Err(error))
            }
            result => result,
        }?;
        *self.link.response_time.lock().unwrap() = Some(Instant::now());
        if is_conditional && is_encrypted_write(response.headers()) {
            response.extensions_mut().insert(EncryptedWrite);
        }
        Ok(response)
    }
}

/// An extension of a PutObject's result: the server has stated that it encrypted the object.
#[derive(Clone)]
pub struct EncryptedWrite;

/// A page that a proxy fetches from an encrypted bucket has the same header, but also a body and a date.
fn is_encrypted_write(headers: &HeaderMap) -> bool {
    (headers.keys()).any(|name| name.as_str().starts_with("x-amz-server-side-encryption"))
        && (headers.get("content-length")).is_some_and(|length| length == "0")
        && !headers.contains_key("last-modified")
}
