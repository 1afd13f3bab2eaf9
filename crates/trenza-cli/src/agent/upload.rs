//! Relays uploads from the control socket to a gateway.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tokio::net::UnixStream;
use tokio::sync::Semaphore;
use trenza::WriteError;

use super::dialer::{Dialer, Lease};
use crate::protocol::{MAX_MESSAGE_LENGTH, Request, Stream, read_message, write_message};
use crate::status::UploadStatus;
use crate::upload::{
    AGENT_BUFFER_BUDGET, FailureKind, Manifest, Reply, UploadCounters, compute_buffer_cost,
};

pub struct UploadRelay {
    /// `None` if no link carries the bulk class.
    dialer: Option<Arc<Dialer>>,
    budget: Semaphore,
    counters: UploadCounters,
}

impl UploadRelay {
    pub fn new(dialer: Option<Arc<Dialer>>) -> Self {
        Self {
            dialer,
            budget: Semaphore::new(AGENT_BUFFER_BUDGET),
            counters: UploadCounters::default(),
        }
    }

    pub fn get_dialer(&self) -> Option<&Dialer> {
        self.dialer.as_deref()
    }

    pub fn get_status(&self) -> UploadStatus {
        self.counters.take_snapshot()
    }

    /// Relays one attempt, and ends it with a final [`Reply`] to `client`.
    pub async fn relay(&self, manifest: Manifest, mut client: UnixStream) -> Result<()> {
        let size = manifest.size;
        self.counters.record_start();
        let reply = match &self.dialer {
            None => FailureKind::Rejected.with_reason("no link carries the class \"bulk\""),
            Some(dialer) => self
                .run_attempt(dialer, manifest, &mut client)
                .await
                .unwrap_or_else(|error| FailureKind::Interrupted.with_reason(error)),
        };
        self.counters.record_end(size, &reply);
        write_message(&mut client, &reply).await
    }

    async fn run_attempt(
        &self,
        dialer: &Dialer,
        manifest: Manifest,
        client: &mut UnixStream,
    ) -> Result<Reply> {
        let _budget = self
            .budget
            .acquire_many(compute_buffer_cost(manifest.size))
            .await?;
        let lease = dialer.acquire().await?;
        let reply = tokio::select! {
            result = relay_on(&lease, manifest, client) => result?,
            // Resuming on the next node lets the draining one exit.
            () = dialer.wait_for_replacement(&lease) => bail!("moving to another gateway"),
        };
        // The failure may be this node's own, such as a lost mount.
        if let Reply::Failed {
            kind: FailureKind::NotStored,
            ..
        } = reply
        {
            dialer.report_refusal(Some(lease.connection.id()));
        }
        Ok(reply)
    }
}

async fn relay_on(lease: &Lease, manifest: Manifest, client: &mut UnixStream) -> Result<Reply> {
    let request = Request::Upload(manifest);
    let Stream {
        mut send,
        mut receive,
    } = Stream::open(&lease.connection, &request).await?;
    let (mut client_reader, mut client_writer) = client.split();
    let relay_content = async {
        match tokio::io::copy(&mut client_reader, &mut send).await {
            // The gateway stopped reading, and its reply or the connection's error says why.
            Err(error)
                if error
                    .get_ref()
                    .is_some_and(|cause| cause.is::<WriteError>()) =>
            {
                std::future::pending().await
            }
            _ => bail!("the sender closed its connection"),
        }
    };
    let relay_replies = async {
        loop {
            let reply = read_message(&mut receive, MAX_MESSAGE_LENGTH).await;
            match reply.context("the stream to the gateway failed")? {
                reply @ Reply::Progress { .. } => write_message(&mut client_writer, &reply).await?,
                reply => return Ok(reply),
            }
        }
    };
    tokio::select! {
        result = relay_replies => result,
        result = relay_content => result,
    }
}
