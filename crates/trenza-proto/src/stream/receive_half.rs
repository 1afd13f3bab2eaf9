//! The receiving part of one stream (RFC 9000 section 3.2) and the size of its window.

use std::time::Duration;

use super::credit::ReceiveCredit;
use super::{ReceiveBuffer, Streams};
use crate::{ErrorCode, Instant, StreamId, TransportConfig, TransportError};

/// A window doubles if half of it is read within this many round trips. It thus covers four times
/// the bandwidth-delay product, which leaves room for a retransmission that is lost too.
const GROWTH_ROUND_TRIPS: u32 = 2;
/// A window halves if reading half of it takes longer than this many round trips.
const SHRINK_ROUND_TRIPS: u32 = 32;
/// Lower bound of the round trip in both rules, since readers and timers may be this late.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(5);
/// The window of a `bulk` stream at an overloaded endpoint: about 2 Mbit/s on a cellular link.
const THROTTLED_WINDOW: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum ReceiveState {
    /// "Recv", "Size Known" and "Data Recvd".
    Open,
    /// The application stopped reading; data is discarded until the final size is known. No packet
    /// that could complete the stream is acknowledged before the peer has acknowledged the request.
    Stopping { code: u64, is_acknowledged: bool },
    /// "Reset Recvd".
    Reset { code: u64 },
    /// "Data Read" and "Reset Read", or a stream that only this endpoint sends on.
    #[default]
    Closed,
}

#[derive(Debug, Default)]
pub(super) struct ReceiveHalf {
    pub state: ReceiveState,
    pub buffer: ReceiveBuffer,
    pub credit: ReceiveCredit,
    /// Whether `credit.used` is the final size.
    pub is_size_known: bool,
    pub is_reader_waiting: bool,
    is_growth_disabled: bool,
    /// The end of the data that the sender did not follow with more at once.
    pub push_offset: u64,
    /// Time and read offset at which the current measurement of the read rate began.
    /// The time is `NEVER` before the first read.
    measurement_start: (Instant, u64),
    /// The limit when the window last grew. Being blocked up to it says nothing of the new window.
    limit_at_growth: u64,
    /// The window as the pool counts it. After a shrink it follows only as the old credit is used.
    reserved_window: u64,
}

impl ReceiveHalf {
    pub fn new(window: u64) -> Self {
        Self {
            state: ReceiveState::Open,
            credit: ReceiveCredit::new(window),
            is_reader_waiting: true,
            measurement_start: (Instant::NEVER, 0),
            reserved_window: window,
            ..Self::default()
        }
    }

    /// Whether the peer can use more credit.
    pub fn needs_credit(&self) -> bool {
        self.state == ReceiveState::Open && !self.is_size_known
    }

    /// Whether every byte up to the final size has arrived.
    pub fn is_complete(&self) -> bool {
        self.is_size_known && self.buffer.contiguous_end() == self.credit.used
    }

    /// Checks a frame that ends at offset `end` (RFC 9000 sections 4.1 and 4.5), and returns how
    /// much new credit it uses.
    pub fn check_end(&self, id: StreamId, end: u64, is_final: bool) -> Result<u64, TransportError> {
        let ReceiveCredit { used, limit, .. } = self.credit;
        if (self.is_size_known && end > used) || (is_final && end < used) {
            return Err(ErrorCode::FINAL_SIZE_ERROR.with_reason(format!(
                "a frame of stream {id} ends at offset {end}, in conflict with size {used}"
            )));
        }
        if end > limit {
            return Err(ErrorCode::FLOW_CONTROL_ERROR.with_reason(format!(
                "offset {end} of stream {id} exceeds the limit of {limit}"
            )));
        }
        Ok(end.saturating_sub(used))
    }

    /// Adapts the window to the rate at which the application reads.
    pub fn tune_window(&mut self, now: Instant, rtt: Duration, pool: &mut WindowPool) {
        self.release_window(
            self.credit
                .window
                .max(self.credit.limit - self.credit.released),
            pool,
        );
        let offset = self.buffer.read_offset();
        if self.measurement_start.0 == Instant::NEVER {
            self.measurement_start = (now, offset);
        }
        let (start_time, start_offset) = self.measurement_start;
        if offset - start_offset < self.credit.window / 2 {
            return;
        }
        self.measurement_start = (now, offset);
        let rtt = rtt.max(MIN_ROUND_TRIP);
        if now - start_time < rtt * GROWTH_ROUND_TRIPS {
            self.grow_window(pool);
        } else if now - start_time > rtt * SHRINK_ROUND_TRIPS {
            self.credit.window = pool.initial_window.max(self.credit.window / 2);
        }
    }

    /// Returns whether to send MAX_STREAM_DATA.
    pub fn raise_limit(&mut self, is_throttled: bool) -> bool {
        if is_throttled {
            self.credit.replenish(THROTTLED_WINDOW)
        } else {
            self.credit.raise_limit()
        }
    }

    /// Handles STREAM_DATA_BLOCKED, and returns whether to send MAX_STREAM_DATA.
    pub fn on_blocked(&mut self, limit: u64, is_throttled: bool, pool: &mut WindowPool) -> bool {
        if is_throttled {
            return self.raise_limit(true) || limit < self.credit.limit;
        }
        // A larger window helps only if the sender waits for the network and not for the reader.
        let is_reader_fast =
            self.buffer.read_offset() > 0 && self.buffer.readable_bytes() < self.credit.window / 4;
        if is_reader_fast && limit > self.limit_at_growth && limit <= self.credit.limit {
            self.grow_window(pool);
        }
        self.credit.on_blocked(limit)
    }

    /// Returns to the pool what the stream has reserved beyond `window`.
    pub fn release_window(&mut self, window: u64, pool: &mut WindowPool) {
        let surplus = self
            .reserved_window
            .saturating_sub(window.max(pool.initial_window));
        self.reserved_window -= surplus;
        pool.available += surplus;
    }

    fn grow_window(&mut self, pool: &mut WindowPool) {
        if self.is_growth_disabled {
            return;
        }
        let requested = self.credit.window * 2;
        self.reserved_window = pool.reserve(self.reserved_window, requested);
        self.credit.window = self.reserved_window.min(requested);
        self.limit_at_growth = self.credit.limit;
    }
}

impl Streams {
    pub fn disable_window_growth(&mut self, id: StreamId) {
        if let Some(stream) = self.table.get_mut(id) {
            stream.receive.is_growth_disabled = true;
        }
    }
}

/// The part of the connection's window by which stream windows may grow.
///
/// It is three quarters, so that streams which grew and then paused leave credit for the others.
#[derive(Debug)]
pub(super) struct WindowPool {
    initial_window: u64,
    max_window: u64,
    available: u64,
}

impl WindowPool {
    pub fn new(config: &TransportConfig) -> Self {
        Self {
            initial_window: super::limit_window(config.initial_stream_receive_window),
            max_window: config.max_stream_receive_window,
            available: super::limit_window(config.max_connection_receive_window) / 4 * 3,
        }
    }

    /// Enlarges a reservation of size `current` toward `requested`, and returns its new size. One
    /// stream takes at most two thirds of what the others have left.
    fn reserve(&mut self, current: u64, requested: u64) -> u64 {
        let share = (self.available + current - self.initial_window) / 3 * 2;
        let reserved = requested
            .min(self.max_window)
            .min(self.initial_window + share)
            .max(current);
        self.available -= reserved - current;
        reserved
    }
}
