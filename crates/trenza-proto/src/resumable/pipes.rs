//! What a stream needs from the code that does its I/O.

use std::task::Waker;
use std::time::Duration;

/// The caller's name for a connection on which a client can open pipes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct RouteId(pub u64);

/// The connections through which a client's stream should be attached.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Routes {
    /// The connection for new bytes.
    pub primary: Option<RouteId>,
    /// A connection to another gateway.
    pub standby: Option<RouteId>,
}

/// Why a pipe carries nothing more.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum PipeError {
    /// It ended or failed. The stream continues on another.
    Closed,
    /// A relay reset it with [`CODE_PEER_GONE`](super::CODE_PEER_GONE).
    PeerGone,
    /// A relay reset it with [`CODE_PEER_UNREACHABLE`](super::CODE_PEER_UNREACHABLE).
    PeerUnreachable,
    /// A relay reset it with this code of its application, which is not 0.
    Refused(u64),
    /// The peer has [closed it for a reset](Pipes::close_for_reset) with this code.
    StreamReset(u64),
}

/// What QUIC knows about the first hop of a pipe.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct HopStatus {
    /// The next hop's transport has all of the pipe's bytes before this offset.
    pub acknowledged_offset: u64,
    /// The time since the next hop last acknowledged a packet of any connection, on any link.
    pub silence: Duration,
    /// The smoothed RTT of the link that carries the pipe.
    pub rtt: Duration,
    /// The RTT of that link without a queue.
    pub min_rtt: Duration,
    /// The time since a probe timeout of a link that permits the pipe's class, if none of those links has
    /// delivered a later packet. Zero otherwise.
    pub overdue_duration: Duration,
    /// By how much both the smoothed and the latest RTT exceed `min_rtt`.
    pub queue_delay: Duration,
    /// Whether no regular link to the next hop works, while another gateway keeps answering.
    pub is_suspected: bool,
    /// Whether the server of the pipe's connection has reported a long input queue in the last seconds.
    pub is_overloaded: bool,
    /// The same for any other server of the endpoint.
    pub is_other_overloaded: bool,
    /// Whether the latest report of the pipe's server and the latest RTT both show that queue.
    pub has_long_queue: bool,
    /// Whether `realtime` data uses a backup link, which may be billed by volume.
    pub is_metered: bool,
    /// Whether no regular link that permits the pipe's class works.
    pub uses_backup: bool,
    /// Whether the link loses so many packets that an answer often needs several repairs.
    pub has_heavy_loss: bool,
}

/// Calls on reliable byte pipes of type `P`, none of which waits. After a call has moved no bytes,
/// the caller polls the stream again once it can.
pub trait Pipes<P> {
    /// Reads into `buffer`, and returns the length, which is 0 if nothing has arrived.
    fn read(&mut self, pipe: &mut P, buffer: &mut [u8]) -> Result<usize, PipeError>;

    /// Writes a prefix of `data`, and returns its length, which is 0 if there is no room.
    fn write(&mut self, pipe: &mut P, data: &[u8]) -> Result<usize, PipeError>;

    /// Aborts both directions.
    fn close(&mut self, pipe: P);

    /// Like `close`, because the stream was reset with `code`. A pipe that can carry an error code
    /// tells the peer, which may get no other attachment.
    fn close_for_reset(&mut self, pipe: P, _code: u64) {
        self.close(pipe);
    }

    /// `None` if the pipe is not a QUIC stream. The stream then asks for more frequent reports.
    fn get_hop_status(&mut self, pipe: &P) -> Option<HopStatus>;

    /// The stream has to read its hops' status at `time`, but only if a pipe then has unacknowledged bytes
    /// or a link is late. Returns when the stream's own timer has to expire for that. A caller that sees each
    /// acknowledgment may return `NEVER`, and poll the stream only under that condition.
    fn defer_hop_check(&mut self, time: crate::Instant) -> crate::Instant {
        time
    }

    /// Client: opens a pipe on `route`. After `None`, the stream tries again later.
    fn open(&mut self, _route: RouteId) -> Option<P> {
        None
    }

    /// Client: asks for a standby route through a further gateway, because no present route works.
    fn replace_standby(&mut self) {}

    /// Client: like `replace_standby`, because each present route's relay cannot reach the peer. Returns
    /// whether a further gateway is still to be tried.
    fn replace_refusing_standby(&mut self) -> bool {
        self.replace_standby();
        false
    }

    /// Client: asks for another route in place of `route`, whose gateway answers but does not reach the peer.
    fn replace_route(&mut self, _route: RouteId) {}

    /// Client: asks that the standby route stays for the next seconds, because the preferred one is lost.
    fn keep_standby(&mut self) {}

    /// Client: asks for all connections to leave the gateway of `route`, which is slow or keeps pausing.
    fn demote_gateway(&mut self, _route: RouteId) {}

    /// Client: makes the caller poll this stream. Only streams that share a table wake each other.
    fn waker(&self) -> &Waker {
        Waker::noop()
    }

    /// Client: whether no link of `route` works.
    fn is_stalled(&mut self, _route: RouteId) -> bool {
        false
    }

    /// Client: whether the connection of `route` has ended.
    fn is_route_closed(&mut self, _route: RouteId) -> bool {
        false
    }

    /// Client: whether links work, but none of them may carry the stream's class.
    fn is_class_barred(&mut self) -> bool {
        false
    }

    /// Client: sends `pipe` in a class that a working link carries if `is_substituted`, and otherwise in
    /// the stream's own.
    fn set_substitute_class(&mut self, _pipe: &P, _is_substituted: bool) {}
}
