//! Settings that both sides of a connection have.

use std::fmt;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use crate::ClassSet;

/// Our `max_ack_delay`, which is also what we ask of the peer.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(25);

/// Which congestion controller each link runs.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub enum CongestionAlgorithm {
    /// Holds the bottleneck queue to a few milliseconds, and ignores random loss.
    #[default]
    Model,
    /// `Model`, but it runs CUBIC while a loss-based flow appears to fill the queue, and so keeps a
    /// third to a half of the link beside that flow. It is off because it then fills the queue itself,
    /// and a crowded cell can trigger it, which delays a feed by seconds. Use it where uploads share a
    /// queue with TCP and no feed does (`journal/crowded-cell.md`).
    Competitive,
    /// Paces at the highest recent delivery rate, like BBR. It starts faster and gains 2 to 3% on
    /// very shallow buffers. It is off because it queues ten times as long as `Model` and is unfair
    /// to CUBIC. Use it for short transfers on links that carry nothing else
    /// (`journal/congestion-control.md`).
    MaxFilter,
    /// RFC 9438. It is off because it fills deep queues and collapses under random loss. Use it
    /// where policy demands a standard controller (`journal/congestion-control.md`).
    Cubic,
    /// `Cubic` with a window of at least 256 KiB, for a provisioned network between backend hosts. Their
    /// jitter and loss make `Model` and `Cubic` send more slowly than a fleet's feeds arrive.
    /// Gateways and connectors use it between them. It would overload a vehicle's link
    /// (`journal/connector.md`).
    Provisioned,
}

/// Limits and timeouts of a connection. The defaults suit every supported network.
#[derive(Clone, Debug)]
pub struct TransportConfig {
    /// A connection from which nothing arrives for this long fails.
    pub idle_timeout: Duration,
    /// Receive window with which each stream starts, in bytes.
    pub initial_stream_receive_window: u64,
    /// Size up to which a stream's receive window grows. Set both sizes equal for a fixed window.
    pub max_stream_receive_window: u64,
    /// Size up to which the receive window of all of a connection's streams grows.
    pub max_connection_receive_window: u64,
    /// Bytes by which a Trenza peer may exceed the connection's window, with about 16 KiB unread on
    /// each stream, so that paused readers block no other stream. It is 0 by default because it adds
    /// to a connection's memory. Set it where streams have independent readers
    /// (`journal/paused-readers-block-a-forward.md`).
    pub connection_window_reserve: u64,
    /// Most bytes that a connection's streams hold for sending, unacknowledged ones included.
    pub max_send_buffer: u64,
    /// Bidirectional streams that the peer may have open at once.
    pub max_bidirectional_streams: u64,
    /// Unidirectional streams that the peer may have open at once.
    pub max_unidirectional_streams: u64,
    /// Bytes of datagrams queued in each direction; beyond it the oldest is dropped.
    pub datagram_buffer: usize,
    /// Largest UDP payload that MTU discovery tries, and that this endpoint accepts.
    pub max_udp_payload: u16,
    /// Whether to offer the multipath extension.
    pub multipath: bool,
    /// The congestion controller.
    pub congestion: CongestionAlgorithm,
    /// Records every packet of each connection. It is off because that takes more CPU time than the
    /// packet itself. Set it to debug loss recovery or scheduling (`journal/qlog.md`).
    pub qlog: Option<Arc<dyn QlogSink>>,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            idle_timeout: Duration::from_secs(300),
            initial_stream_receive_window: 512 << 10,
            max_stream_receive_window: 16 << 20,
            max_connection_receive_window: 32 << 20,
            connection_window_reserve: 0,
            max_send_buffer: 32 << 20,
            max_bidirectional_streams: 8192,
            max_unidirectional_streams: 1024,
            datagram_buffer: 1 << 20,
            max_udp_payload: 1472,
            multipath: true,
            congestion: CongestionAlgorithm::default(),
            qlog: None,
        }
    }
}

/// What a client's interface may be used for.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct InterfaceConfig {
    /// Used only when the other interfaces do not suffice.
    pub backup: bool,
    /// The classes that it carries, in both directions.
    pub classes: ClassSet,
    /// Orders the interfaces by price. `bulk` uses only the cheapest that work, `standard` and `video` add
    /// dearer ones for a backlog, and `realtime` ignores it except among backups.
    pub cost: u8,
}

impl InterfaceConfig {
    /// Whether it is a regular interface for every class, at any cost.
    pub(crate) fn is_unrestricted(self) -> bool {
        !self.backup && self.classes == ClassSet::ALL
    }
}

impl Default for InterfaceConfig {
    fn default() -> Self {
        Self {
            backup: false,
            classes: ClassSet::ALL,
            cost: 0,
        }
    }
}

/// Where the traces of an endpoint's connections go.
pub trait QlogSink: fmt::Debug + Send + Sync {
    /// Returns the output for a new connection, or `None` to leave it untraced. `file_name` has only
    /// ASCII letters, digits, `-` and `.`. Each write is one record, and an error ends the trace.
    fn create_trace(&self, file_name: &str) -> Option<Box<dyn Write + Send>>;
}
