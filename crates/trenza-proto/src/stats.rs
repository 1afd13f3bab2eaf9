//! Counters and estimates for applications and operators.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use crate::{FourTuple, Instant, PathId, PeerIdentity};

/// Totals since an endpoint was created. Byte counts are UDP payload, or stream payload where named so.
#[derive(Clone, Copy, Debug, Default)]
#[non_exhaustive]
pub struct EndpointStats {
    /// Datagrams received.
    pub received_datagrams: u64,
    /// Bytes received.
    pub received_bytes: u64,
    /// Datagrams sent.
    pub sent_datagrams: u64,
    /// Bytes sent.
    pub sent_bytes: u64,
    /// Packets that were malformed, unauthenticated, repeated, or over a limit.
    pub dropped_packets: u64,
    /// Handshakes completed.
    pub handshakes: u64,
    /// Retry packets sent.
    pub retries: u64,
    /// Connections refused because of a limit or draining.
    pub refusals: u64,
    /// Packets that a server sent while its input was queueing up.
    pub overload_packets: u64,
    /// Packets that a server received on connections that a limit on buffered bytes throttles.
    pub throttled_packets: u64,
    /// Messages that a server's full sockets have dropped.
    pub input_drops: u64,
    /// Stateless resets sent.
    pub stateless_resets: u64,
    /// Panics that were confined to one connection, which was closed. Each is a bug.
    pub internal_errors: u64,
    /// Paths that moved to another address.
    pub migrations: u64,
    /// Frames sent that issue or retire a connection ID, repeated ones included.
    pub connection_id_frames: u64,
    /// Payload sent, over all connections.
    pub payload: ConnectionStats,
    /// Connections that exist now, handshaking and closing ones included.
    pub connection_count: usize,
}

impl AddAssign for EndpointStats {
    fn add_assign(&mut self, other: Self) {
        self.received_datagrams += other.received_datagrams;
        self.received_bytes += other.received_bytes;
        self.sent_datagrams += other.sent_datagrams;
        self.sent_bytes += other.sent_bytes;
        self.dropped_packets += other.dropped_packets;
        self.handshakes += other.handshakes;
        self.retries += other.retries;
        self.refusals += other.refusals;
        self.overload_packets += other.overload_packets;
        self.throttled_packets += other.throttled_packets;
        self.input_drops += other.input_drops;
        self.stateless_resets += other.stateless_resets;
        self.internal_errors += other.internal_errors;
        self.migrations += other.migrations;
        self.connection_id_frames += other.connection_id_frames;
        self.payload.add(other.payload);
        self.connection_count += other.connection_count;
    }
}

/// Stream payload that a connection has sent.
#[derive(Clone, Copy, Debug, Default)]
#[non_exhaustive]
pub struct ConnectionStats {
    /// Bytes sent for the first time.
    pub stream_bytes: u64,
    /// Bytes sent again because they were lost or overdue.
    pub retransmitted_bytes: u64,
    /// Bytes sent again in advance, as a copy or a repetition.
    pub redundant_bytes: u64,
    /// Bytes that are written and not yet acknowledged. Totals over connections leave it at 0.
    pub unacknowledged_bytes: u64,
}

impl ConnectionStats {
    pub(crate) fn add(&mut self, other: Self) {
        self.stream_bytes += other.stream_bytes;
        self.retransmitted_bytes += other.retransmitted_bytes;
        self.redundant_bytes += other.redundant_bytes;
    }
}

/// How fresh the `realtime` stream data is that one end of a connection sends.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct RealtimeStatus {
    /// Time since the oldest unacknowledged byte was written; zero without one. It includes the
    /// acknowledgment's way back, so a healthy feed shows up to one RTT and the acknowledgment delay.
    pub age: Duration,
    /// The recovery bound: 1 s plus three unloaded RTTs of the best working path.
    pub bound: Duration,
    /// Whether bytes that are written now travel on a backup link, which may be metered.
    pub uses_backup: bool,
}

impl RealtimeStatus {
    /// Whether `age` is past `bound`.
    pub fn is_late(&self) -> bool {
        self.age > self.bound
    }
}

/// The state of one link: a 4-tuple that all connections to one peer share.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct LinkStats {
    /// The 4-tuple.
    pub route: FourTuple,
    /// The peer, once a handshake has authenticated it.
    pub identity: Option<Arc<PeerIdentity>>,
    /// Client: the site that the server has named.
    pub site: Option<crate::Site>,
    /// Whether packets sent on it are acknowledged.
    pub health: LinkHealth,
    /// Whether it is used only when the other links do not suffice.
    pub backup: bool,
    /// Whether the client uses the server at most as its standby gateway.
    pub standby: bool,
    /// Smoothed round-trip time.
    pub rtt: Duration,
    /// Round-trip time with empty queues.
    pub min_rtt: Duration,
    /// Recent share of sent packets that were lost, from 0 to 1.
    pub loss_rate: f32,
    /// Estimated capacity in the sending direction, in bytes per second.
    pub rate_estimate: u64,
    /// Largest UDP payload known to pass.
    pub mtu: u16,
    /// Whether it passes small packets but not the 1,200 bytes of UDP payload that QUIC requires.
    pub undersized: bool,
    /// Paths on it, over all connections.
    pub path_count: usize,
    /// UDP payload bytes sent after handshakes.
    pub sent_bytes: u64,
    /// UDP payload bytes received after handshakes.
    pub received_bytes: u64,
    /// How often it has failed.
    pub failure_count: u64,
    /// When the last authenticated packet arrived.
    pub last_received: Instant,
}

/// One path of a connection.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct PathStats {
    /// The path's number.
    pub id: PathId,
    /// Whether its address is validated.
    pub validated: bool,
    /// The link that carries it.
    pub link: LinkStats,
}

/// Whether the packets that this endpoint sends on a link are acknowledged.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LinkHealth {
    /// Nothing has been acknowledged yet.
    Unproven,
    /// No packet is overdue.
    Healthy,
    /// A packet is overdue and no later one was acknowledged. Other links are preferred.
    Suspect,
    /// Repeated probes went unanswered. The link carries only probes.
    Failed,
}
