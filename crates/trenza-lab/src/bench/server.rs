//! The server process. It answers each line on its standard input with a snapshot, and exits when
//! the input ends.

use std::net::SocketAddr;
use std::process::{ExitCode, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};

use super::usage::Usage;
use crate::stack::message::{Progress, receive_messages};
use crate::stack::{Pki, Stack, Stream, build_child_command};

#[derive(Deserialize, Serialize)]
pub struct ServerParameters {
    pub stack: Stack,
    pub pki: Pki,
    pub worker_count: usize,
}

#[derive(Deserialize, Serialize)]
pub struct Snapshot {
    pub addresses: Vec<SocketAddr>,
    pub usage: Usage,
    pub counts: crate::stack::ServerCounts,
    pub messages: u64,
    pub bytes: u64,
    integrity_error: Option<String>,
}

/// Padded, so that workers do not share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Counters {
    messages: AtomicU64,
    bytes: AtomicU64,
}

#[derive(Default)]
struct Sink {
    counters: thread_local::ThreadLocal<Counters>,
    integrity_error: OnceLock<String>,
}

impl Sink {
    async fn receive_stream(self: Arc<Self>, mut stream: Stream) {
        let count_progress = |progress: Progress| {
            let counters = self.counters.get_or_default();
            counters
                .bytes
                .fetch_add(progress.byte_count as u64, Relaxed);
            counters
                .messages
                .fetch_add(progress.is_complete.into(), Relaxed);
        };
        if let Err(error) = receive_messages(&mut stream, |_| false, count_progress).await {
            self.integrity_error.get_or_init(|| error.to_string());
        }
        stream.shutdown().await.ok();
    }
}

/// Runs the server that `json` describes.
#[tokio::main(flavor = "current_thread")]
pub async fn run_server(json: &str) -> Result<ExitCode> {
    let ServerParameters {
        stack,
        pki,
        worker_count,
    } = serde_json::from_str(json)?;
    let sink = Arc::new(Sink::default());
    let handler_sink = sink.clone();
    let handler =
        Arc::new(move |stream| drop(tokio::spawn(handler_sink.clone().receive_stream(stream))));
    let server = stack.start_server(&pki, worker_count, handler).await?;
    let mut requests = BufReader::new(tokio::io::stdin()).lines();
    while requests.next_line().await?.is_some() {
        let snapshot = Snapshot {
            addresses: server.list_addresses(),
            counts: server.read_counts(),
            usage: Usage::read(server.process_id())?,
            messages: sink
                .counters
                .iter()
                .map(|counters| counters.messages.load(Relaxed))
                .sum(),
            bytes: sink
                .counters
                .iter()
                .map(|counters| counters.bytes.load(Relaxed))
                .sum(),
            integrity_error: sink.integrity_error.get().cloned(),
        };
        println!("{}", serde_json::to_string(&snapshot)?);
    }
    Ok(ExitCode::SUCCESS)
}

pub struct ServerProcess {
    process: Child,
    requests: ChildStdin,
    responses: Lines<BufReader<ChildStdout>>,
}

impl ServerProcess {
    pub fn start(parameters: &ServerParameters) -> Result<Self> {
        let mut command = build_child_command("bench-server", parameters)?;
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let requests = process.stdin.take().expect("stdin is piped");
        let responses = BufReader::new(process.stdout.take().expect("stdout is piped")).lines();
        Ok(Self {
            process,
            requests,
            responses,
        })
    }

    /// Fails if the server has read a wrong byte.
    pub async fn take_snapshot(&mut self) -> Result<Snapshot> {
        self.requests.write_all(b"\n").await?;
        let line = self
            .responses
            .next_line()
            .await?
            .context("the server process ended")?;
        match serde_json::from_str(&line)? {
            Snapshot {
                integrity_error: Some(error),
                ..
            } => bail!(error),
            snapshot => Ok(snapshot),
        }
    }

    pub async fn stop(mut self) -> Result<()> {
        Ok(self.process.kill().await?)
    }
}
