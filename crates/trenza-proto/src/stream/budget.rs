//! How streams share the connection's send credit and send buffer.

use std::collections::BTreeSet;

use super::credit::SendCredit;
use super::pressure::{MemoryPressure, PRESSURE_STREAM_BYTES};
use super::send_half::{SendHalf, Waiting};
use crate::{Class, StreamId};

/// Each class leaves this fraction of the credit and of the buffer to every higher class.
const RESERVE_DIVISOR: u64 = 32;
const MAX_CREDIT_RESERVE: u64 = 256 << 10;
const MIN_SEND_WINDOW: u32 = 64 << 10;
/// Most unsent bytes of a stream whose class is full. Without this limit, a writer of many small
/// files would have hundreds of them taking turns, and none finishing.
const SHARED_SEND_WINDOW: u64 = 16 << 10;

/// Most unread bytes of a stream that uses the peer's reserve, apart from its window's growth.
const RESERVE_STREAM_WINDOW: u64 = 16 << 10;
/// Marks the position of a writer that has used its part of the reserve, behind the others of its class.
const RESERVE_WAITER: u64 = 1 << 63;
/// Reserves are stored in these units, which keeps a connection within its size class.
pub(super) const RESERVE_UNIT: u64 = 64 << 10;

pub(super) fn count_reserve_units(bytes: u64) -> u16 {
    (bytes / RESERVE_UNIT).try_into().unwrap_or(u16::MAX)
}

/// Credit is taken when the application writes, so everything that is buffered may be sent.
#[derive(Debug)]
pub(super) struct SendBudget {
    pub credit: SendCredit,
    pub buffered_bytes: u64,
    /// Streams that are finished and not fully acknowledged.
    pub fin_count: u32,
    pub memory_pressure: MemoryPressure,
    /// The units by which the peer lets the limit of `credit` be exceeded.
    pub reserve_unit_count: u16,
    /// Most unsent bytes of one stream.
    send_window: u32,
    /// Bit `n` is set while the streams of `Class::ALL[n]` together fill twice the send window.
    full_classes: u8,
    buffer_limit: u64,
    credit_reserve: u32,
    /// Writers that wait for the connection's credit or buffer, in order of arrival.
    waiting: BTreeSet<(Class, u64, StreamId)>,
    arrival_count: u64,
}

impl SendBudget {
    pub fn new(buffer_limit: u64) -> Self {
        Self {
            credit: SendCredit::default(),
            buffered_bytes: 0,
            fin_count: 0,
            memory_pressure: MemoryPressure::None,
            reserve_unit_count: 0,
            send_window: MIN_SEND_WINDOW,
            full_classes: 0,
            buffer_limit,
            credit_reserve: 0,
            waiting: BTreeSet::new(),
            arrival_count: 0,
        }
    }

    pub fn set_initial_credit(&mut self, limit: u64) {
        self.credit.raise_limit(limit);
        self.credit_reserve = (limit / RESERVE_DIVISOR).min(MAX_CREDIT_RESERVE) as u32;
    }

    pub fn set_send_window(&mut self, bytes: u64) {
        self.send_window = u32::try_from(bytes)
            .unwrap_or(u32::MAX)
            .max(MIN_SEND_WINDOW);
    }

    pub fn record_backlog(&mut self, class: Class, backlog: u64) {
        self.full_classes &= !(1 << class.index());
        self.full_classes |= u8::from(backlog >= 2 * u64::from(self.send_window)) << class.index();
    }

    pub fn is_class_full(&self, class: Class) -> bool {
        self.full_classes & (1 << class.index()) != 0
    }

    fn get_send_window(&self, class: Class) -> u64 {
        if self.is_class_full(class) {
            SHARED_SEND_WINDOW
        } else {
            self.send_window.into()
        }
    }

    /// Bytes that the stream's own credit and the send window allow.
    pub fn stream_room(&self, half: &SendHalf) -> u64 {
        let window_room = if self.memory_pressure.limits_class(half.class) {
            PRESSURE_STREAM_BYTES.saturating_sub(half.buffered_bytes())
        } else {
            self.get_send_window(half.class)
                .saturating_sub(half.buffer.unsent_count())
        };
        window_room.min(half.credit.available())
    }

    /// Bytes of the connection's credit that `class` may use.
    pub fn credit_room(&self, class: Class) -> u64 {
        let reserve = u64::from(self.credit_reserve) * class.index() as u64;
        self.credit.available().saturating_sub(reserve)
    }

    /// Bytes of the peer's reserve that a stream may use. The peer keeps the stream's limit at least
    /// `initial_window` ahead of its reader, so the rest of that limit bounds the unread bytes.
    pub fn get_reserve_room(&self, half: &SendHalf, initial_window: u64) -> u64 {
        if self.reserve_unit_count == 0 {
            return 0;
        }
        let limit = self.credit.limit + u64::from(self.reserve_unit_count) * RESERVE_UNIT;
        let used = self.credit.used + u64::from(self.credit_reserve) * half.class.index() as u64;
        let withheld = initial_window.saturating_sub(RESERVE_STREAM_WINDOW);
        (half.credit.available().saturating_sub(withheld)).min(limit.saturating_sub(used))
    }

    /// Bytes of the send buffer that `class` may use.
    pub fn buffer_room(&self, class: Class) -> u64 {
        let reserve = self.buffer_limit / RESERVE_DIVISOR * class.index() as u64;
        (self.buffer_limit - reserve).saturating_sub(self.buffered_bytes)
    }

    /// Ends the wait of a writer whose stream has room again, and returns whether it did. Waiting
    /// for half of the send window avoids a wake-up for every packet.
    pub fn resume_stream_writer(&self, half: &mut SendHalf) -> bool {
        let can_resume = half.waiting == Some(Waiting::Stream)
            && self.stream_room(half) > 0
            && half.buffer.unsent_count() <= self.get_send_window(half.class) / 2;
        half.waiting.take_if(|_| can_resume).is_some()
    }

    /// Ends the wait of a writer that had used its part of the reserve, and returns whether it did.
    pub fn resume_reserve_writer(&mut self, id: StreamId, half: &mut SendHalf) -> bool {
        matches!(half.waiting, Some(Waiting::Connection(RESERVE_WAITER..)))
            && self.remove_waiter(id, half)
    }

    /// Makes the stream's writer wait for the connection. One that already does keeps its turn.
    pub fn add_waiter(&mut self, id: StreamId, half: &mut SendHalf, lacks_credit: bool) {
        // Only the stream's or the connection's limit ends such a wait, so it must not block the others.
        let flag = match lacks_credit && self.reserve_unit_count > 0 {
            true => RESERVE_WAITER,
            false => 0,
        };
        if !matches!(half.waiting, Some(Waiting::Connection(arrival)) if arrival & RESERVE_WAITER == flag)
        {
            self.remove_waiter(id, half);
            self.arrival_count += 1;
            let arrival = self.arrival_count | flag;
            half.waiting = Some(Waiting::Connection(arrival));
            self.waiting.insert((half.class, arrival, id));
        }
    }

    /// Ends any wait of the stream's writer, and returns whether there was one.
    pub fn remove_waiter(&mut self, id: StreamId, half: &mut SendHalf) -> bool {
        if let Some(Waiting::Connection(arrival)) = half.waiting {
            self.waiting.remove(&(half.class, arrival, id));
        }
        half.waiting.take().is_some()
    }

    /// Removes the first waiting writer if its class has room.
    ///
    /// Several writers resume together, since any one might not use the room. The buffer must
    /// first have room for many packets, so that this is rare.
    pub fn pop_resumable_waiter(&mut self) -> Option<StreamId> {
        let mut entry = *self.waiting.first()?;
        let min_room = (self.buffer_limit / RESERVE_DIVISOR).max(1);
        while self.buffer_room(entry.0) >= min_room {
            let (class, arrival, id) = entry;
            let may_use_reserve = self.reserve_unit_count > 0 && arrival < RESERVE_WAITER;
            if may_use_reserve || self.credit_room(class) > 0 {
                self.waiting.remove(&entry);
                return Some(id);
            }
            entry = *self.waiting.range((class, u64::MAX, id)..).next()?;
        }
        None
    }

    /// Whether a waiting writer lacks connection credit.
    pub fn is_waiter_out_of_credit(&self) -> bool {
        matches!(self.waiting.last(), Some((class, ..)) if self.credit_room(*class) == 0)
    }
}
