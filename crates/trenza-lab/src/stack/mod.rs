//! Trenza and its peers behind one interface, so that `compare` and `bench` run the same workload
//! and the same measurement on each.

mod credentials;
mod forwarding;
mod library;
pub mod message;
#[cfg(feature = "mptcp")]
mod mptcp;
#[cfg(feature = "noq")]
mod noq;
pub mod table;
mod tcp;
#[cfg(feature = "tquic")]
mod tquic;

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use async_trait::async_trait;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::process::Command;
use trenza_proto::Class;

pub use self::credentials::Pki;

/// A video frame that arrives later than this after its generation is useless.
pub const FRAME_DEADLINE: Duration = Duration::from_millis(800);

/// A reliable byte stream in both directions.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A stream of any stack.
pub type Stream = Box<dyn Duplex>;

/// Starts the server application's task for a stream that a client has opened.
pub type StreamHandler = Arc<dyn Fn(Stream) + Send + Sync>;

/// A client connection. Dropping it closes it.
#[async_trait]
pub trait Connection: Send + Sync {
    /// Opens a stream with the stack's closest equivalent of `class`.
    async fn open_stream(&self, class: Class) -> Result<Stream>;

    /// Sends one video frame, which is useless after `deadline`.
    async fn send_frame(&self, frame: Vec<u8>, deadline: Instant) -> Result<()>;
}

/// One vehicle's endpoint.
#[async_trait]
pub trait Client: Send + Sync {
    /// Opens a connection, which then adds a path on every link.
    async fn connect(&self, class: Class) -> Result<Box<dyn Connection>>;

    /// The process that runs the transport, unless it is this one.
    fn process_id(&self) -> Option<u32> {
        None
    }
}

/// A server, which stops when dropped.
pub trait Server: Send + Sync {
    /// The UDP addresses to which clients send: one, or one for each worker.
    fn list_addresses(&self) -> Vec<SocketAddr>;

    /// What the stack can tell of its work.
    fn read_counts(&self) -> ServerCounts {
        ServerCounts::default()
    }

    /// The process that runs the transport, unless it is this one.
    fn process_id(&self) -> Option<u32> {
        None
    }
}

/// A server's own counters.
#[derive(Default, Deserialize, Serialize)]
pub struct ServerCounts {
    /// Datagrams received so far.
    pub received_datagrams: u64,
    /// Open connections.
    pub connection_count: Option<usize>,
}

/// What a client needs to reach its server.
#[derive(Clone)]
pub struct ClientOptions {
    /// The server, or the emulator in front of it.
    pub server: SocketAddr,
    /// Source address of each link.
    pub link_addresses: Vec<IpAddr>,
    /// Selects the vehicle's certificate.
    pub vehicle_index: usize,
}

impl ClientOptions {
    /// Source addresses for `count` links. The first is the one that the kernel picks by itself,
    /// since noq cannot choose the source address of its handshake.
    pub fn list_link_addresses(count: usize) -> Vec<IpAddr> {
        (1..)
            .map(|host| [127, 0, 0, host].into())
            .take(count)
            .collect()
    }
}

/// A transport with one choice of settings.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stack {
    /// Trenza's library with its defaults.
    Library,
    /// TCP, and UDP for video frames, through `trenza agent` and `trenza gateway` with their defaults.
    Forwarding,
    /// noq, which speaks the same multipath draft.
    #[cfg(feature = "noq")]
    Noq(noq::Settings),
    /// tquic, which speaks multipath draft 5.
    #[cfg(feature = "tquic")]
    Tquic(tquic::Settings),
    /// The kernel's Multipath TCP, without encryption.
    #[cfg(feature = "mptcp")]
    Mptcp(mptcp::Settings),
}

impl Stack {
    /// Every stack in this build, with each of the settings that are tried for it. A stack's
    /// defaults come first.
    pub fn list_all() -> Vec<Self> {
        let stacks = [Self::Library, Self::Forwarding].into_iter();
        #[cfg(feature = "noq")]
        let stacks = stacks.chain(noq::Settings::list_all().map(Self::Noq));
        #[cfg(feature = "tquic")]
        let stacks = stacks.chain(tquic::Settings::list_all().map(Self::Tquic));
        #[cfg(feature = "mptcp")]
        let stacks = stacks.chain(mptcp::Settings::list_all().map(Self::Mptcp));
        stacks.collect()
    }

    /// The name in reports and on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Library => "trenza",
            Self::Forwarding => "trenza-agent",
            #[cfg(feature = "noq")]
            Self::Noq(_) => "noq",
            #[cfg(feature = "tquic")]
            Self::Tquic(_) => "tquic",
            #[cfg(feature = "mptcp")]
            Self::Mptcp(_) => "mptcp",
        }
    }

    /// Whether this is another implementation than Trenza.
    pub fn is_peer(self) -> bool {
        !matches!(self, Self::Library | Self::Forwarding)
    }

    /// Starts a server on loopback. tquic and MPTCP ignore `worker_count`.
    pub async fn start_server(
        self,
        pki: &Pki,
        worker_count: usize,
        handler: StreamHandler,
    ) -> Result<Box<dyn Server>> {
        match self {
            Self::Library => library::start_server(pki, worker_count, handler),
            Self::Forwarding => forwarding::start_server(pki, worker_count, handler).await,
            #[cfg(feature = "noq")]
            Self::Noq(settings) => noq::start_server(settings, pki, worker_count, handler),
            #[cfg(feature = "tquic")]
            Self::Tquic(settings) => tquic::start_server(settings, pki, handler),
            #[cfg(feature = "mptcp")]
            Self::Mptcp(settings) => mptcp::start_server(settings, handler).await,
        }
    }

    /// Starts a vehicle's endpoint.
    pub async fn start_client(self, pki: &Pki, options: ClientOptions) -> Result<Box<dyn Client>> {
        match self {
            Self::Library => library::start_client(pki, options),
            Self::Forwarding => forwarding::start_client(pki, options).await,
            #[cfg(feature = "noq")]
            Self::Noq(settings) => noq::start_client(settings, pki, options),
            #[cfg(feature = "tquic")]
            Self::Tquic(settings) => Ok(tquic::start_client(settings, pki, options)),
            #[cfg(feature = "mptcp")]
            Self::Mptcp(settings) => mptcp::start_client(settings, options).await,
        }
    }
}

/// Describes the settings.
impl fmt::Display for Stack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Library | Self::Forwarding => formatter.write_str("defaults"),
            #[cfg(feature = "noq")]
            Self::Noq(settings) => settings.fmt(formatter),
            #[cfg(feature = "tquic")]
            Self::Tquic(settings) => settings.fmt(formatter),
            #[cfg(feature = "mptcp")]
            Self::Mptcp(settings) => settings.fmt(formatter),
        }
    }
}

/// Keeps the items that the command line `option` names, or all of them if `names` is empty.
pub fn select_by_name<T>(
    option: &str,
    mut items: Vec<T>,
    names: &[String],
    get_name: impl Fn(&T) -> &str,
) -> Result<Vec<T>> {
    for name in names {
        ensure!(
            items.iter().any(|item| get_name(item) == name),
            "{option}: {name:?} is not one of {}",
            items.iter().map(&get_name).dedup().join(", ")
        );
    }
    items.retain(|item| names.is_empty() || names.iter().any(|name| name == get_name(item)));
    Ok(items)
}

/// This program with a hidden `subcommand`, which takes `parameters` as JSON.
pub fn build_child_command(subcommand: &str, parameters: &impl Serialize) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command
        .arg(subcommand)
        .arg(serde_json::to_string(parameters)?)
        .kill_on_drop(true);
    Ok(command)
}
