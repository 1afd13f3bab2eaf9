//! A backend node: a process that serves the workload through the async library.
//!
//! It reads its settings from standard input, prints its address, and reads the start time of the
//! run. When standard input ends, it writes out its events and kills itself.

use std::fs::File;
use std::future::poll_fn;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::task::Poll;

use anyhow::{Context as _, Result};
use nix::sys::signal::{Signal, raise};
use postcard::{DecodeError, DeserializerError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thread_local::ThreadLocal;
use trenza::{Connection, ConnectionEvent, Endpoint, PathEvent, ServerConfig};

use super::clock::Clock;
use super::library::{LibraryTransport, PendingCalls};
use crate::credentials::locate_credentials;
use crate::fleet::GATEWAY_NAME;
use crate::plan::Plan;
use crate::recording::Event;
use crate::scenario::{FaultKind, Scenario};
use crate::workload::{BUFFER_BYTES, Context, Session};

/// A worker writes its events to the file in batches of this size.
const BATCH_EVENT_COUNT: usize = 2048;

/// What a node is started with.
#[derive(Clone, Deserialize, Serialize)]
pub struct NodeSettings {
    pub scenario: Scenario,
    pub scale: f64,
    pub trace_directory: Option<PathBuf>,
    /// Holds the credentials, and the state and events of every node.
    pub directory: PathBuf,
    pub index: u16,
    pub listen: SocketAddr,
    pub worker_count: usize,
    pub ticket_secret: [u8; 32],
}

impl NodeSettings {
    /// The file to which each process of this node appends its events.
    pub fn get_events_path(&self) -> PathBuf {
        self.directory.join(format!("node-{}.events", self.index))
    }
}

/// One worker's scratch space, and its events that are not in the file yet.
struct Recorder {
    events: Vec<Event>,
    buffer: Vec<u8>,
}

pub struct Node {
    pub plan: Plan,
    pub clock: OnceLock<Clock>,
    /// A worker writes its events to the file once it has this many.
    batch_event_count: usize,
    recorders: ThreadLocal<Mutex<Recorder>>,
    file: Mutex<File>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Node {
    /// The process's node, which appends its events to `events_path`.
    pub fn new(plan: Plan, events_path: &Path, batch_event_count: usize) -> Result<&'static Self> {
        // A worker that has panicked must not leave a node that half works.
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            print_panic(information);
            std::process::abort();
        }));
        let file = File::options().create(true).append(true).open(events_path);
        let file = file.with_context(|| format!("cannot open {}", events_path.display()))?;
        Ok(Box::leak(Box::new(Self {
            plan,
            clock: OnceLock::new(),
            batch_event_count,
            recorders: ThreadLocal::new(),
            file: file.into(),
        })))
    }

    /// Serves the workload with `config` and the plan's transport settings.
    pub fn start_endpoint(&'static self, mut config: ServerConfig) -> Result<Endpoint> {
        config.transport = self.plan.build_transport_config();
        let mut faults = self.plan.scenario.faults.iter();
        let has_spoofing = faults.any(|fault| matches!(fault.kind, FaultKind::SpoofedCopy { .. }));
        Ok(Endpoint::server_with_handler(config, move |connection| {
            if has_spoofing {
                tokio::spawn(self.watch_paths(connection.events()));
            }
            self.serve_connection(connection)
        })?)
    }

    fn with_context<T>(&self, run: impl FnOnce(&mut Context) -> T) -> T {
        let mut recorder = lock(self.recorders.get_or(|| {
            Mutex::new(Recorder {
                events: Vec::new(),
                buffer: vec![0; BUFFER_BYTES],
            })
        }));
        let Recorder { events, buffer } = &mut *recorder;
        let result = run(&mut Context {
            now: self.clock.wait().now(),
            plan: &self.plan,
            events,
            buffer,
        });
        if events.len() >= self.batch_event_count {
            self.write_events(events)
                .expect("cannot write the node's events");
        }
        result
    }

    fn write_events(&self, events: &mut Vec<Event>) -> Result<()> {
        let mut bytes = Vec::with_capacity(events.len() * 32);
        postcard::to_extend(events, &mut bytes)?;
        events.clear();
        Ok(lock(&self.file).write_all(&bytes)?)
    }

    /// Only a run with spoofed copies pays for a subscription on every connection.
    async fn watch_paths(&self, mut events: trenza::Events) {
        while let Some(event) = events.next().await {
            if let ConnectionEvent::Path(
                PathEvent::Opened { route, .. } | PathEvent::Migrated { route, .. },
            ) = event
            {
                self.with_context(|context| context.record_validation(route.remote));
            }
        }
    }

    async fn serve_connection(&self, connection: Connection) {
        let clock = *self.clock.wait();
        let (mut session, mut pending) = (Session::accept(), PendingCalls::default());
        let mut timer = pin!(tokio::time::sleep_until(clock.to_instant(0).into()));
        poll_fn(|task| {
            let mut transport = LibraryTransport {
                connection: &connection,
                pending: &mut pending,
                context: task,
                clock,
            };
            let Some(timeout) = self.with_context(|context| session.poll(context, &mut transport))
            else {
                return Poll::Ready(());
            };
            if timeout < self.plan.duration {
                let deadline = clock.to_instant(timeout).into();
                if timer.deadline() != deadline {
                    timer.as_mut().reset(deadline);
                }
                if timer.as_mut().poll(task).is_ready() {
                    task.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await;
    }
}

fn read_message<T: DeserializeOwned>() -> Result<T> {
    let line = std::io::stdin()
        .lines()
        .next()
        .context("standard input has ended")??;
    Ok(serde_json::from_str(&line)?)
}

/// The main function of a node's process. It returns only with an error.
pub fn run_node() -> Result<()> {
    let settings: NodeSettings = read_message()?;
    let plan = Plan::new(
        settings.scenario.clone(),
        settings.scale,
        settings.trace_directory.as_deref(),
    )?;
    let node = Node::new(plan, &settings.get_events_path(), BATCH_EVENT_COUNT)?;
    let endpoint = node.start_endpoint(ServerConfig {
        node_id: settings.index,
        state_directory: Some(settings.directory.join(format!("node-{}", settings.index))),
        worker_count: settings.worker_count,
        ticket_secret: Some(settings.ticket_secret),
        ..ServerConfig::new(
            settings.listen,
            locate_credentials(&settings.directory, GATEWAY_NAME),
        )
    })?;
    println!(
        "{}",
        endpoint
            .local_address()
            .context("the server has no address")?
    );
    let clock = Clock::new(read_message()?);
    node.clock.get_or_init(|| clock);

    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    // The locks stop every application, so no receipt leaves for a read that is not in the file.
    let mut recorders: Vec<_> = node.recorders.iter().map(lock).collect();
    recorders
        .iter_mut()
        .try_for_each(|recorder| node.write_events(&mut recorder.events))?;
    Ok(raise(Signal::SIGKILL)?)
}

/// The events that the processes of one node have written.
pub fn read_events(path: &Path, mut add_batch: impl FnMut(Vec<Event>)) -> Result<()> {
    let bytes = std::fs::read(path)?;
    let mut rest = bytes.as_slice();
    while !rest.is_empty() {
        let events;
        (events, rest) = match postcard::take_from_bytes(rest) {
            // The process was killed during its last write.
            Err(DeserializerError::Decode(DecodeError::Pop(_))) => break,
            result => result?,
        };
        add_batch(events);
    }
    Ok(())
}
