//! A backend node: a process that serves the workload through the async library.
//!
//! It reads its settings from standard input, prints its address, and reads the start time of the
//! run. When standard input ends, it kills itself.

use std::cell::RefCell;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::OnceLock;
use std::task::Poll;

use anyhow::{Context as _, Result};
use nix::sys::signal::{Signal, raise};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thread_local::ThreadLocal;
use trenza::{Connection, ConnectionEvent, Endpoint, PathEvent, ServerConfig};

use super::clock::Clock;
use super::event_log::{Block, EventLog};
use super::library::{LibraryTransport, PendingCalls};
use super::system::abort_on_panic;
use crate::credentials::locate_credentials;
use crate::fleet::GATEWAY_NAME;
use crate::plan::Plan;
use crate::recording::Event;
use crate::scenario::{FaultKind, Scenario};
use crate::workload::{BUFFER_BYTES, Context, Session};

const LOG_ERROR: &str = "cannot write the node's events";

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

/// One worker's scratch space, and its position in the log.
struct Recorder {
    block: Block,
    events: Vec<Event>,
    buffer: Vec<u8>,
}

pub struct Node {
    pub plan: Plan,
    pub clock: OnceLock<Clock>,
    recorders: ThreadLocal<RefCell<Recorder>>,
    log: EventLog,
}

impl Node {
    /// The process's node, which appends its events to `events_path`.
    pub fn new(plan: Plan, events_path: &Path) -> Result<&'static Self> {
        abort_on_panic();
        Ok(Box::leak(Box::new(Self {
            plan,
            clock: OnceLock::new(),
            recorders: ThreadLocal::new(),
            log: EventLog::open(events_path)?,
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
        let recorder = self.recorders.get_or(|| {
            RefCell::new(Recorder {
                block: self.log.allocate_block().expect(LOG_ERROR),
                events: Vec::new(),
                buffer: vec![0; BUFFER_BYTES],
            })
        });
        let Recorder {
            block,
            events,
            buffer,
        } = &mut *recorder.borrow_mut();
        let result = run(&mut Context {
            now: self.clock.wait().now(),
            plan: &self.plan,
            events,
            buffer,
        });
        // The same thread sends the receipts afterwards, so none leaves for a read that is not logged.
        for event in events.drain(..) {
            self.log.append_event(block, &event).expect(LOG_ERROR);
        }
        result
    }

    /// Only a run with spoofed copies needs a subscription on every connection.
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
    let node = Node::new(plan, &settings.get_events_path())?;
    let endpoint = node.start_endpoint(ServerConfig {
        node_id: settings.index,
        site: settings.scenario.get_node_site(settings.index.into()),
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
    Ok(raise(Signal::SIGKILL)?)
}
