//! Relays uploads from the control socket and the spool to a gateway.

mod moves;
mod rounds;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use tokio::io::{AsyncBufReadExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::timeout;
use tracing::{debug, warn};
use trenza::{Connection, SendStream, WriteError};
use trenza_linux::descriptors::{Priority, check_descriptor};
use trenza_upload::{AGENT_BUFFER_BUDGET, LocalRelay, UploadCounters, compute_buffer_cost};
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, Request, Stream, read_message, write_message};
use trenza_wire::status::UploadStatus;
use trenza_wire::upload::{FailureKind, Manifest, Reply};

use self::moves::{Departure, PendingMoves, Progress};
use self::rounds::RetryRounds;
use super::dialer::{Dialer, Lease};
use super::overload::wait_for_overload;

/// The agent's memory for one upload, which a gateway's window would let grow to 16 MiB. It carries
/// 168 Mbit/s at an RTT of 100 ms (journal/agent-memory-with-a-large-spool.md).
const MAX_UNACKNOWLEDGED_LENGTH: u64 = 2 << 20;
/// How often the sender hears of acknowledged bytes. The gateway reports only whole parts, each of
/// which takes minutes when higher classes fill the link.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// An attempt ends, and frees its budget, if its sender neither writes nor reads for this long, as
/// when it is suspended. The sender then resumes with another.
const SENDER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the reply of a failed store waits for the move to another gateway. Otherwise the sender
/// would use up its attempts on one gateway.
const MOVE_TIMEOUT: Duration = Duration::from_secs(3);
/// A store that fails before this many bytes have arrived has wasted so little data that the next
/// gateway is tried without the sender's backoff.
const MAX_EARLY_FAILURE_LENGTH: u64 = 64 << 10;

#[derive(Debug, thiserror::Error)]
#[error("the gateway lacks parts that the previous one has saved")]
struct MissingParts;

pub struct UploadRelay {
    /// `None` if no link carries the bulk class.
    dialer: Option<Arc<Dialer>>,
    /// Files of several parts have a budget of their own, so that they delay no small file.
    large_file_budget: Semaphore,
    small_file_budget: Semaphore,
    counters: UploadCounters,
    rounds: RetryRounds,
    moves: PendingMoves,
}

impl UploadRelay {
    pub fn new(dialer: Option<Arc<Dialer>>) -> Self {
        Self {
            dialer,
            large_file_budget: Semaphore::new(AGENT_BUFFER_BUDGET),
            small_file_budget: Semaphore::new(AGENT_BUFFER_BUDGET),
            counters: UploadCounters::default(),
            rounds: RetryRounds::default(),
            moves: PendingMoves::default(),
        }
    }

    pub fn get_dialer(&self) -> Option<&Dialer> {
        self.dialer.as_deref()
    }

    pub fn get_status(&self) -> UploadStatus {
        self.counters.take_snapshot()
    }

    /// The attempts are relayed on the current runtime, and the sender's may be another.
    pub fn create_local_relay(self: &Arc<Self>) -> LocalRelay {
        let (relay, runtime) = (Arc::clone(self), tokio::runtime::Handle::current());
        let begin_attempt = move |manifest| {
            let (sender, client) = UnixStream::pair()?;
            check_descriptor(&client, Priority::Management)?;
            let (relay, client) = (Arc::clone(&relay), client.into_std()?);
            runtime.spawn(async move {
                let attempt = async { relay.relay(manifest, UnixStream::from_std(client)?).await };
                if let Err(error) = attempt.await {
                    debug!(%error, "cannot reply to the spool");
                }
            });
            anyhow::Ok(sender)
        };
        Box::new(move |manifest| {
            begin_attempt(manifest).inspect_err(|error| warn!(%error, "cannot begin an upload"))
        })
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
        let budget = match manifest.has_several_parts() {
            true => &self.large_file_budget,
            false => &self.small_file_budget,
        };
        let cost = compute_buffer_cost(manifest.size);
        let hash = manifest.sha256;
        let mut departure = self.moves.take_departure(&hash);
        let permit = run_while_connected(client, budget.acquire_many(cost)).await??;
        let mut lease = run_while_connected(client, dialer.acquire()).await??;
        departure.take_if(|each| each.lease.connection.id() == lease.connection.id());
        let target = (&lease, &mut departure, None);
        let mut result = (self.relay_until_move(dialer, target, manifest.clone(), client)).await;
        match (departure, &result) {
            (Some(departure), Err(error)) if error.is::<MissingParts>() => {
                lease = departure.lease.clone();
                let target = (&lease, &mut None, Some(departure));
                result = (self.relay_until_move(dialer, target, manifest, client)).await;
            }
            (None, _) | (_, Ok((Reply::Saved { .. }, _))) => {}
            // This gateway has not said whether it has the parts.
            (Some(departure), _) => self.moves.record_departure(hash, departure),
        }
        let ((mut reply, sent_length), id) = (result?, lease.connection.id());
        match &mut reply {
            Reply::Saved { .. } => dialer.report_success(id),
            // The failure may be this node's own, such as a lost mount.
            Reply::Failed {
                kind: kind @ FailureKind::NotStored,
                lacks_space,
                ..
            } => {
                drop(permit);
                dialer.report_refusal(Some(id));
                dialer.evict_streams(id);
                let _ = timeout(MOVE_TIMEOUT, dialer.wait_for_replacement(&lease)).await;
                let next = (dialer.watch_connection().borrow().as_ref())
                    .filter(|_| sent_length < MAX_EARLY_FAILURE_LENGTH && !*lacks_space)
                    .and_then(Connection::gateway);
                if (self.rounds).record_failure(hash, lease.connection.gateway(), next) {
                    *kind = FailureKind::Interrupted;
                }
            }
            _ => {}
        }
        Ok(reply)
    }

    /// Like [`relay_on`], but ends once the upload should leave the gateway. One that has returned to its
    /// `origin` from another store leaves only at an eviction, or to start again.
    async fn relay_until_move(
        &self,
        dialer: &Dialer,
        (lease, departure, origin): (&Lease, &mut Option<Departure>, Option<Departure>),
        manifest: Manifest,
        client: &mut UnixStream,
    ) -> Result<(Reply, u64)> {
        let (hash, size, connection) = (manifest.sha256, manifest.size, &lease.connection);
        let has_returned = origin.is_some();
        // An overloaded origin may never report, and the upload must still be able to leave it.
        let (reports, mut receiver) = watch::channel(origin.as_ref().map(|each| each.saved_bytes));
        let get_saved_bytes = || reports.borrow().unwrap_or(0);
        // Its output is whether the file may start again. One of a single part has no reports, and stays.
        let wait_for_move = async {
            drop(receiver.wait_for(Option::is_some).await);
            let start_offset = *receiver.borrow();
            // It saves a part first, so that no series of moves starves it.
            let wait_for_better_gateway = async {
                drop(receiver.wait_for(|each| *each > start_offset).await);
                dialer.report_success(connection.id());
                dialer.wait_for_better_gateway(lease).await;
                if has_returned {
                    std::future::pending().await
                }
            };
            let measure = || Progress::measure(connection, get_saved_bytes());
            let decide = |duration, start: &Progress| {
                let may_restart = !self.moves.has_restarted(&hash)
                    && measure().justifies_restart(start, duration);
                (may_restart || !has_returned).then_some(may_restart)
            };
            let may_restart = tokio::select! {
                () = wait_for_better_gateway => false,
                may_restart = wait_for_overload(dialer, connection, measure, decide) => may_restart,
            };
            // Only the receipt is missing.
            if get_saved_bytes() == size {
                std::future::pending().await
            }
            may_restart
        };
        let result = tokio::select! {
            result = relay_on(lease, manifest, client, departure, &reports) => result,
            // Resuming on the next node lets a draining one exit.
            () = dialer.wait_for_eviction(lease) => bail!("moving to another gateway"),
            may_restart = wait_for_move => {
                match may_restart {
                    true => self.moves.record_restart(hash),
                    false => self.moves.record_departure(hash, Departure::new(lease, get_saved_bytes())),
                }
                bail!("moving to a better gateway")
            }
        };
        // The next attempt begins on the current gateway, which may have another store.
        let is_interrupted = matches!(
            result,
            Err(_)
                | Ok((
                    Reply::Failed {
                        kind: FailureKind::Interrupted,
                        ..
                    },
                    _
                ))
        );
        if is_interrupted
            && (has_returned || connection.is_superseded())
            && let saved_bytes @ 1.. = get_saved_bytes()
        {
            let origin = origin.filter(|each| each.saved_bytes >= saved_bytes);
            let departure = origin.unwrap_or_else(|| Departure::new(lease, saved_bytes));
            self.moves.record_departure(hash, departure);
        }
        result
    }
}

/// Fails once the sender has closed its connection, even if content is still unread. That content
/// must not be relayed, since the file may have changed.
async fn watch_sender(client: &UnixStream) -> Result<Infallible> {
    // Readiness for priority data includes the peer's close, but not ordinary data.
    client.ready(Interest::PRIORITY).await?;
    bail!("the sender closed its connection")
}

async fn run_while_connected<T>(client: &UnixStream, task: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        biased;
        Err(error) = watch_sender(client) => Err(error),
        output = task => Ok(output),
    }
}

/// Returns at the end of `reader`. A stream's failure is a wrapped [`WriteError`]. Cancel-safe.
async fn copy_content(
    reader: &mut BufReader<ReadHalf<'_>>,
    send: &mut SendStream,
) -> io::Result<()> {
    let mut max_offset = 0;
    loop {
        let chunk = reader.fill_buf().await?;
        if chunk.is_empty() {
            return Ok(());
        }
        let end_offset = send.written_offset() + chunk.len() as u64;
        if end_offset > max_offset {
            let offset = end_offset.saturating_sub(MAX_UNACKNOWLEDGED_LENGTH);
            send.acknowledged(offset).await.map_err(io::Error::other)?;
            max_offset = send.acknowledged_offset() + MAX_UNACKNOWLEDGED_LENGTH;
        }
        let length = send.write(chunk).await.map_err(io::Error::other)?;
        reader.consume(length);
    }
}

/// Returns the final reply, and how many bytes the gateway had acknowledged by then. `saved_bytes` gets the
/// gateway's total at the start and after each part. Fails with [`MissingParts`], before it uses `client`, if the upload
/// would resume before the parts of `departure`, which it otherwise drops.
async fn relay_on(
    lease: &Lease,
    manifest: Manifest,
    client: &mut UnixStream,
    departure: &mut Option<Departure>,
    saved_bytes: &watch::Sender<Option<u64>>,
) -> Result<(Reply, u64)> {
    let start_offset = (!manifest.has_several_parts()).then_some(0);
    let size = manifest.size;
    let request = Request::Upload(manifest);
    let Stream {
        mut send,
        mut receive,
    } = run_while_connected(client, Stream::open(&lease.connection, &request)).await??;
    send.set_class(trenza::Class::Bulk);
    // A frozen store must not use up the credit of the forwards.
    send.set_credit_group(u16::MAX);
    let header_length = send.written_offset();
    let (client_reader, client_writer) = client.split();
    let progress = Mutex::new(ProgressWriter {
        writer: client_writer,
        start_offset,
        saved_bytes: 0,
        acknowledged_length: 0,
    });
    let relay_content = async {
        let mut reader = BufReader::new(client_reader);
        let mut silence = Duration::ZERO;
        loop {
            let written_offset = send.written_offset();
            match timeout(PROGRESS_INTERVAL, copy_content(&mut reader, &mut send)).await {
                Err(_) => {
                    watch_sender(reader.get_ref().as_ref())
                        .now_or_never()
                        .transpose()?;
                    let mut progress = progress.lock().await;
                    let is_silent = send.written_offset() == written_offset
                        && reader.buffer().is_empty()
                        && (progress.start_offset).is_some_and(|offset| {
                            written_offset - header_length < size.saturating_sub(offset)
                        });
                    silence = if is_silent {
                        silence + PROGRESS_INTERVAL
                    } else {
                        Duration::ZERO
                    };
                    ensure!(
                        silence < SENDER_TIMEOUT,
                        "the sender wrote nothing for {SENDER_TIMEOUT:?}"
                    );
                    let length = send.acknowledged_offset().saturating_sub(header_length);
                    progress.write_acknowledged(length).await?;
                }
                // The gateway stopped reading, and its reply or the connection's error says why.
                Ok(Err(error))
                    if error
                        .get_ref()
                        .is_some_and(|cause| cause.is::<WriteError>()) =>
                {
                    std::future::pending().await
                }
                Ok(_) => bail!("the sender closed its connection"),
            }
        }
    };
    let relay_replies = async {
        loop {
            let reply = read_message(&mut receive, MAX_MESSAGE_LENGTH).await;
            match reply.context("the stream to the gateway failed")? {
                Reply::Progress {
                    saved_bytes: offset,
                    ..
                } => {
                    let mut progress = progress.lock().await;
                    departure.take_if(|each| offset >= each.saved_bytes);
                    ensure!(departure.is_none(), MissingParts);
                    progress.write_saved(offset).await?;
                    saved_bytes.send_replace(Some(offset));
                }
                reply => return anyhow::Ok(reply),
            }
        }
    };
    let reply = tokio::select! {
        result = relay_replies => result?,
        result = relay_content => return result,
    };
    Ok((reply, send.acknowledged_offset()))
}

/// Tells the sender of one attempt how far the gateway has received and stored the file.
struct ProgressWriter<'a> {
    writer: WriteHalf<'a>,
    /// Where the attempt's content starts. For a file of several parts, the gateway's first report says that.
    start_offset: Option<u64>,
    saved_bytes: u64,
    acknowledged_length: u64,
}

impl ProgressWriter<'_> {
    async fn write_saved(&mut self, saved_bytes: u64) -> Result<()> {
        self.start_offset.get_or_insert(saved_bytes);
        self.saved_bytes = saved_bytes;
        self.write_progress(None).await
    }

    /// Reports that `length` bytes of the attempt's content are acknowledged, if that is new.
    async fn write_acknowledged(&mut self, length: u64) -> Result<()> {
        if std::mem::replace(&mut self.acknowledged_length, length) == length {
            return Ok(());
        }
        self.write_progress(Some(self.start_offset.unwrap_or(0).saturating_add(length)))
            .await
    }

    async fn write_progress(&mut self, acknowledged_bytes: Option<u64>) -> Result<()> {
        let reply = Reply::Progress {
            saved_bytes: self.saved_bytes,
            acknowledged_bytes,
        };
        (timeout(SENDER_TIMEOUT, write_message(&mut self.writer, &reply)).await)
            .with_context(|| format!("the sender read nothing for {SENDER_TIMEOUT:?}"))?
    }
}
