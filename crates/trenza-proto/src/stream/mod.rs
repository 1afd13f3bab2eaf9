//! Streams and their flow control (RFC 9000 sections 2 to 4).
//!
#![doc = include_str!("design.md")]

mod budget;
mod coalescing;
mod control;
mod credit;
mod credit_groups;
mod deadline;
mod frames;
mod map;
mod mirror;
mod pages;
mod prefetch;
mod pressure;
pub(crate) mod quantum;
mod queue;
mod reading;
mod receive_buffer;
mod receive_half;
mod reset_check;
mod send_buffer;
mod send_half;
mod stalls;
mod table;
#[cfg(test)]
mod tests;
mod transmission;
mod turns;
mod types;
mod write_log;
mod writing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use pressure::MemoryPressure;
pub use receive_buffer::ReceiveBuffer;
pub use reset_check::MAX_CHECK_COUNT;
pub use send_buffer::SendBuffer;
pub use types::{
    Accepted, Chunk, ChunkRequest, ProbeRange, ReadError, SentStreamFrame, StreamEvent, WriteError,
    WrittenChunk,
};

use crate::wire::TransportParameters;
use crate::{Class, Direction, Instant, Side, StreamId, TransportConfig};
use budget::{RESERVE_UNIT, SendBudget, count_reserve_units};
use control::Control;
use credit::ReceiveCredit;
use queue::SendQueue;
use receive_half::WindowPool;
use table::StreamTable;

/// Capacity that the event queue keeps after a burst.
const RETAINED_EVENT_CAPACITY: usize = 2;

/// Caps a configured window, so that limits derived from it stay within their encodings.
fn limit_window(window: u64) -> u64 {
    window.min(1 << 40)
}

/// All streams of one connection.
#[derive(Debug)]
pub struct Streams {
    table: StreamTable,
    queue: SendQueue,
    budget: SendBudget,
    /// Allocated by the first `realtime` write.
    write_log: Option<Box<write_log::WriteLog>>,
    /// Allocated while a reset is unacknowledged.
    pending_resets: Option<Box<reset_check::PendingResets>>,
    /// The reset code of each stream that has a deadline.
    deadlines: BTreeMap<(Instant, StreamId), u64>,
    receive_credit: ReceiveCredit,
    /// The 64 KiB units by which the peer may exceed the limit of `receive_credit`.
    reserve_unit_count: u16,
    window_pool: WindowPool,
    controls: BTreeSet<Control>,
    events: VecDeque<StreamEvent>,
    has_urgent_event: bool,
    is_overloaded: bool,
}

impl Streams {
    /// No stream can be opened before [`Streams::set_peer_limits`].
    pub fn new(side: Side, config: &TransportConfig, default_class: Class) -> Self {
        let mut limits = TransportParameters::default();
        Self::advertise_limits(config, &mut limits);
        Self {
            table: StreamTable::new(side, default_class, &limits),
            queue: SendQueue::default(),
            budget: SendBudget::new(config.max_send_buffer),
            write_log: None,
            pending_resets: None,
            deadlines: BTreeMap::new(),
            receive_credit: ReceiveCredit::new(limits.initial_max_data),
            reserve_unit_count: count_reserve_units(config.connection_window_reserve),
            window_pool: WindowPool::new(config),
            controls: BTreeSet::new(),
            events: VecDeque::with_capacity(RETAINED_EVENT_CAPACITY),
            has_urgent_event: false,
            is_overloaded: false,
        }
    }

    /// Sets the flow control limits in this endpoint's transport `parameters`.
    ///
    /// The connection's window starts at its maximum: credit occupies no memory, and the windows of
    /// the streams limit what is buffered.
    pub fn advertise_limits(config: &TransportConfig, parameters: &mut TransportParameters) {
        let stream_window = limit_window(config.initial_stream_receive_window);
        parameters.initial_max_data = limit_window(config.max_connection_receive_window);
        let unit_count = count_reserve_units(config.connection_window_reserve);
        parameters.data_reserve = (unit_count > 0).then(|| u64::from(unit_count) * RESERVE_UNIT);
        parameters.initial_max_stream_data_bidi_local = stream_window;
        parameters.initial_max_stream_data_bidi_remote = stream_window;
        parameters.initial_max_stream_data_uni = stream_window;
        parameters.initial_max_streams_bidi = limit_window(config.max_bidirectional_streams);
        parameters.initial_max_streams_uni = limit_window(config.max_unidirectional_streams);
    }

    /// Applies the peer's transport `parameters`.
    pub fn set_peer_limits(&mut self, parameters: &TransportParameters) {
        self.table.set_send_limits(parameters);
        self.budget.set_initial_credit(parameters.initial_max_data);
        self.budget.reserve_unit_count = count_reserve_units(parameters.data_reserve.unwrap_or(0));
        self.raise_open_limit(
            Direction::Bidirectional,
            parameters.initial_max_streams_bidi,
        );
        self.raise_open_limit(
            Direction::Unidirectional,
            parameters.initial_max_streams_uni,
        );
    }

    /// Whether a control frame may be waiting.
    pub fn has_queued_controls(&self) -> bool {
        !self.controls.is_empty()
    }

    /// Opens a stream, unless the peer's limit is reached.
    pub fn open_stream(&mut self, direction: Direction) -> Option<StreamId> {
        let credit = &mut self.table.counts[direction as usize].local;
        if credit.available() == 0 {
            if credit.mark_blocked() {
                self.controls.insert(Control::StreamsBlocked(direction));
            }
            return None;
        }
        let id = StreamId::new(self.table.side, direction, credit.used);
        credit.used += 1;
        self.table.insert(id);
        Some(id)
    }

    /// The next stream that the peer has opened.
    pub fn accept_stream(&mut self, direction: Direction) -> Option<StreamId> {
        let counts = &mut self.table.counts[direction as usize];
        let index = counts.accepted_count;
        if index == counts.remote.used {
            return None;
        }
        counts.accepted_count += 1;
        let peer = match self.table.side {
            Side::Client => Side::Server,
            Side::Server => Side::Client,
        };
        Some(StreamId::new(peer, direction, index))
    }

    /// Sets the class of streams that are first used from now on.
    pub fn set_default_class(&mut self, class: Class) {
        self.table.default_class = class;
    }

    /// The class with which streams start.
    pub fn default_class(&self) -> Class {
        self.table.default_class
    }

    /// Whether any stream is open and not marked as idle. One that is closing counts again.
    pub(crate) fn has_transfers(&self) -> bool {
        (self.table.streams.iter())
            .any(|(_, stream)| !(stream.send.is_idle && stream.send.is_open()))
    }

    /// Whether a stream that the peer has opened is still open.
    pub(crate) fn has_remote_streams(&self) -> bool {
        (self.table.counts.iter()).any(|counts| counts.remote.used > counts.remote.released)
    }

    /// Bytes that the streams hold, with the gaps that the peer may still fill.
    pub fn memory_usage(&self) -> u64 {
        let state_bytes = (self.table.streams.len() * size_of::<table::Stream>()) as u64;
        state_bytes + self.budget.buffered_bytes + self.receive_credit.used
            - self.receive_credit.released
    }

    /// A throttled stream buffers only a few packets.
    pub fn set_memory_pressure(&mut self, pressure: MemoryPressure) {
        self.budget.memory_pressure = pressure;
    }

    /// Whether any stream may be throttled.
    pub fn has_memory_pressure(&self) -> bool {
        self.budget.memory_pressure != MemoryPressure::None
    }

    /// While the endpoint is overloaded, the peer's `bulk` streams get little credit.
    pub fn set_overload(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    /// The class of what the peer sends is unknown, so that of the opposite direction stands for it.
    fn is_throttled(&self, id: StreamId) -> bool {
        self.is_overloaded
            && Class::Bulk
                == match (id.direction(), self.table.streams.get(&id)) {
                    (Direction::Bidirectional, Some(stream)) => stream.send.class,
                    _ => self.table.default_class,
                }
    }

    /// The oldest event that has not been returned.
    pub fn poll_event(&mut self) -> Option<StreamEvent> {
        let event = self.events.pop_front();
        if event.is_none() {
            self.has_urgent_event = false;
            // Returns to the start of the allocation, which is the part that is prefetched.
            self.events.clear();
            self.events.shrink_to(RETAINED_EVENT_CAPACITY);
        }
        event
    }

    /// Raises the limit on the streams that this endpoint opens.
    fn raise_open_limit(&mut self, direction: Direction, limit: u64) {
        let credit = &mut self.table.counts[direction as usize].local;
        let was_blocked = credit.blocked_limit().is_some();
        if credit.raise_limit(limit) && was_blocked {
            self.events.push_back(StreamEvent::Available(direction));
        }
    }

    /// Raises the limit on the streams that the peer opens, if an update is due.
    fn raise_accept_limit(&mut self, direction: Direction) {
        if self.table.counts[direction as usize].remote.raise_limit() {
            self.controls.insert(Control::MaxStreams(direction));
        }
    }

    /// Frees a stream that is closed in both directions.
    fn remove_stream(&mut self, id: StreamId) {
        self.table.streams.remove(&id);
        if self.has_queued_controls() {
            for control in Control::list_for_stream(id) {
                self.controls.remove(&control);
            }
        }
        if !self.table.is_local(id) {
            self.table.counts[id.direction() as usize].remote.released += 1;
            self.raise_accept_limit(id.direction());
        }
    }
}
