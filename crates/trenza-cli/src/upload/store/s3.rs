//! What a store on S3 does differently: objects are created in place, by conditional requests.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientOptions, Error, HeaderMap, HeaderValue, ObjectStore, PutMode, PutPayload,
};

/// S3 documents that CompleteMultipartUpload "could take several minutes".
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct S3Store {
    pub objects: PrefixStore<AmazonS3>,
    /// For CompleteMultipartUpload only, which object_store itself sends without a condition.
    conditional_objects: PrefixStore<AmazonS3>,
}

/// Adds `If-None-Match: *` to every request, and waits up to [`COMPLETION_TIMEOUT`] for its answer.
#[derive(Debug)]
struct ConditionalConnector;

impl HttpConnector for ConditionalConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let mut headers = HeaderMap::new();
        headers.insert("if-none-match", HeaderValue::from_static("*"));
        let options = options
            .clone()
            .with_timeout(COMPLETION_TIMEOUT)
            .with_read_timeout_disabled();
        ReqwestConnector::default().connect(&options.with_default_headers(headers))
    }
}

impl S3Store {
    /// Reads the `AWS_*` environment variables, and does not contact the server.
    pub fn open(bucket: &str, prefix: &Path) -> Result<Self> {
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
        let client = builder.clone().build()?;
        // Sharing the provider keeps the header out of the requests for credentials.
        let conditional_client = builder
            .with_credentials(Arc::clone(client.credentials()))
            .with_http_connector(ConditionalConnector)
            .build()?;
        Ok(Self {
            objects: PrefixStore::new(client, prefix.clone()),
            conditional_objects: PrefixStore::new(conditional_client, prefix.clone()),
        })
    }

    /// Returns `false` if `path` exists.
    pub async fn create_object(&self, path: Path, content: Bytes) -> Result<bool> {
        let options = PutMode::Create.into();
        super::is_created(self.objects.put_opts(&path, content.into(), options).await)
    }

    /// The same for content in chunks of at least 5 MiB. After an error in `chunks`, nothing is
    /// visible.
    pub async fn create_large_object(
        &self,
        path: Path,
        chunks: impl Stream<Item = Result<PutPayload>>,
    ) -> Result<bool> {
        let id = self.objects.create_multipart(&path).await?;
        let write_chunks = async {
            let (mut chunks, mut parts) = (pin!(chunks), Vec::new());
            while let Some(chunk) = chunks.try_next().await? {
                parts.push(
                    self.objects
                        .put_part(&path, &id, parts.len(), chunk)
                        .await?,
                );
            }
            let conditional = &self.conditional_objects;
            super::is_created(conditional.complete_multipart(&path, &id, parts).await)
        };
        let result = write_chunks.await;
        if !matches!(result, Ok(true)) {
            // The lifecycle rule removes what this leaves.
            let _ = self.objects.abort_multipart(&path, &id).await;
        }
        result
    }

    pub async fn delete_prefix(&self, prefix: &Path) -> Result<()> {
        let paths = self.objects.list(Some(prefix)).map_ok(|part| part.location);
        let mut deletions = self.objects.delete_stream(paths.boxed());
        while let Some(result) = deletions.next().await {
            match result {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}
