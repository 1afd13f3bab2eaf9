//! The tail-drop queue and the capacity that drains it.

use std::{collections::VecDeque, time::Duration};

use crate::{Capacity, ChannelConfig, Packet, Payload, Trace, cell::Grant};

/// The retry interval of a link that has no share of its cell.
const CELL_RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(crate) struct Bottleneck<P> {
    /// The first packet is the one in transmission.
    queue: VecDeque<Packet<P>>,
    queued_bytes: u64,
    /// When the first packet leaves; `None` while the queue does not drain.
    departure_time: Option<Duration>,
    /// When the previous packet left, before which the next cannot start.
    previous_departure_time: Duration,
    /// The bytes of the repeating trace that are used or have passed.
    trace_position: u64,
    grant: Option<Grant>,
    is_stalled: bool,
}

impl<P: Payload> Bottleneck<P> {
    pub fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            queued_bytes: 0,
            departure_time: None,
            previous_departure_time: Duration::ZERO,
            trace_position: 0,
            grant: None,
            is_stalled: false,
        }
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn departure_time(&self) -> Option<Duration> {
        self.departure_time
    }

    /// Returns false if the queue is full.
    pub fn enqueue(&mut self, now: Duration, config: &ChannelConfig, packet: Packet<P>) -> bool {
        let was_empty = self.queue.is_empty();
        if !was_empty && self.queued_bytes + packet.wire_size() > config.queue_bytes {
            return false;
        }
        self.queued_bytes += packet.wire_size();
        push_back_compact(&mut self.queue, packet);
        if was_empty {
            self.start_transmission(now.max(self.previous_departure_time), config);
        }
        true
    }

    /// The next packet that has left by `now`, with its departure time.
    pub fn dequeue(
        &mut self,
        now: Duration,
        config: &ChannelConfig,
    ) -> Option<(Duration, Packet<P>)> {
        loop {
            let time = self.departure_time.filter(|&time| time <= now)?;
            if self.grant.as_ref().is_some_and(|grant| grant.rate == 0) {
                self.start_transmission(time, config);
                continue;
            }
            let packet = self.queue.pop_front()?;
            self.queued_bytes -= packet.wire_size();
            self.previous_departure_time = time;
            self.start_transmission(time, config);
            return Some((time, packet));
        }
    }

    pub fn set_stalled(&mut self, now: Duration, config: &ChannelConfig, is_stalled: bool) {
        if self.is_stalled != is_stalled {
            self.is_stalled = is_stalled;
            self.restart_transmission(now, config);
        }
    }

    /// Transmits the first packet again from its start, after the capacity has changed.
    pub fn restart_transmission(&mut self, now: Duration, config: &ChannelConfig) {
        self.trace_position = 0;
        self.start_transmission(now, config);
    }

    /// Empties the queue and returns the number of packets that it held.
    pub fn clear(&mut self) -> usize {
        let packet_count = self.queue.len();
        *self = Self {
            is_stalled: self.is_stalled,
            ..Self::new()
        };
        packet_count
    }

    fn start_transmission(&mut self, start: Duration, config: &ChannelConfig) {
        self.grant = None;
        self.departure_time = None;
        let Some(packet) = self.queue.front().filter(|_| !self.is_stalled) else {
            return;
        };
        let size = packet.wire_size();
        let Some(mut end) = self.reserve_capacity(start, &config.capacity, size) else {
            return;
        };
        if let Some(cell) = &config.cell {
            let grant = cell.acquire_share(config.capacity.mean_rate());
            if !grant.is_capped {
                let duration = compute_transmission_time(size, grant.rate);
                end = end.max(start + duration.unwrap_or(CELL_RETRY_INTERVAL));
            }
            self.grant = Some(grant);
        }
        self.departure_time = Some(end);
    }

    /// When a packet of `size` that starts at `start` has been transmitted at the link's own rate.
    fn reserve_capacity(
        &mut self,
        start: Duration,
        capacity: &Capacity,
        size: u64,
    ) -> Option<Duration> {
        match capacity {
            Capacity::Rate(rate) => Some(start + compute_transmission_time(size, *rate)?),
            Capacity::Trace {
                trace,
                offset,
                scale,
            } => {
                let opportunity_bytes = (Trace::OPPORTUNITY_BYTES as f64 * scale) as u64;
                let first_usable = trace.find_opportunity(start + *offset) * opportunity_bytes;
                self.trace_position = self.trace_position.max(first_usable) + size;
                let index = (self.trace_position - 1).checked_div(opportunity_bytes)?;
                Some(trace.get_time(index) - *offset)
            }
        }
    }
}

fn compute_transmission_time(size: u64, rate: u64) -> Option<Duration> {
    (size * 8_000_000_000)
        .checked_div(rate)
        .map(Duration::from_nanos)
}

/// Appends `item`. Most links of a fleet never hold two packets, so the first allocation is for one.
pub(crate) fn push_back_compact<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.capacity() == 0 {
        queue.reserve_exact(1);
    }
    queue.push_back(item);
}
