//! The datagrams of a flow from their arrival to their acknowledgment, across streams.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};
use trenza::{Connection, LinkHealth};
use trenza_proto::Instant;
use trenza_proto::resumable::{Deadline, Expiry};
use trenza_wire::protocol::UdpRequest;
use trenza_wire::values::ClassName;

use crate::relay::{TrafficCounters, read_boot_time};

/// Bytes of unacknowledged datagrams in each forward, or in each class of a vehicle.
const QUEUE_BUDGET: usize = 8 << 20;
/// The same for each class of the process, by the discriminant of [`ClassName`].
static PROCESS_BUDGETS: [Semaphore; 4] = [const { Semaphore::const_new(256 << 20) }; 4];
/// What a queued datagram costs besides its payload.
const QUEUE_ENTRY_OVERHEAD: usize = size_of::<QueuedDatagram>();

pub struct QueuedDatagram {
    pub payload: Vec<u8>,
    pub arrival: Instant,
    /// Where it ends on the last stream that carried it.
    pub end_offset: Option<u64>,
    _budget: (OwnedSemaphorePermit, SemaphorePermit<'static>),
}

/// Bounds the memory of the queues that share it. No class can use up another's part.
pub struct QueueBudget([Arc<Semaphore>; 4]);

impl Default for QueueBudget {
    fn default() -> Self {
        Self(std::array::from_fn(|_| {
            Arc::new(Semaphore::new(QUEUE_BUDGET))
        }))
    }
}

impl QueueBudget {
    /// Appends `payload` to `queue`, or counts it as dropped if the budget is used up.
    pub fn enqueue(
        &self,
        class: ClassName,
        queue: &QueueSender,
        payload: Vec<u8>,
        counters: &TrafficCounters,
    ) {
        let cost = (payload.len() + QUEUE_ENTRY_OVERHEAD) as u32;
        let budget = Arc::clone(&self.0[class as usize])
            .try_acquire_many_owned(cost)
            .and_then(|own| Ok((own, PROCESS_BUDGETS[class as usize].try_acquire_many(cost)?)));
        let is_queued = budget.is_ok_and(|budget| {
            let datagram = QueuedDatagram {
                payload,
                arrival: read_clock(),
                end_offset: None,
                _budget: budget,
            };
            queue.send(datagram).is_ok()
        });
        counters.record_dropped_datagrams((!is_queued).into());
    }
}

pub type QueueSender = mpsc::UnboundedSender<QueuedDatagram>;
pub type QueueReceiver = mpsc::UnboundedReceiver<QueuedDatagram>;

/// Datagrams are numbered, so that a new stream repeats none that the peer has delivered.
pub struct Backlog {
    queue: QueueReceiver,
    /// Those taken from `queue`, oldest first.
    datagrams: VecDeque<QueuedDatagram>,
    /// The index of the first of `datagrams`.
    first_index: u64,
    /// How many of `datagrams` the current stream has taken.
    written_count: usize,
    deadline: Deadline,
}

impl Backlog {
    pub fn new(queue: QueueReceiver, request: &UdpRequest) -> Self {
        Self {
            queue,
            datagrams: VecDeque::new(),
            first_index: 0,
            written_count: 0,
            deadline: Deadline::new(read_clock(), convert_expiry(request)),
        }
    }

    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    pub fn count_datagrams(&self) -> usize {
        self.datagrams.len() + self.queue.len()
    }

    /// Whether no datagram is left, and no further one can arrive.
    pub fn has_ended(&self) -> bool {
        self.queue.is_closed() && self.count_datagrams() == 0
    }

    pub fn get_max_age(&self) -> Duration {
        self.deadline.get_max_age()
    }

    pub fn compute_expiry(&self, now: Instant) -> Option<Instant> {
        let arrival = self.get_oldest_arrival()?;
        Some(self.deadline.compute_expiry(now, arrival))
    }

    /// Waits for the next datagram that the current stream has not taken. Cancel-safe.
    pub async fn take_unwritten(&mut self) -> Option<&mut QueuedDatagram> {
        if self.written_count == self.datagrams.len() {
            self.datagrams.push_back(self.queue.recv().await?);
        }
        self.written_count += 1;
        self.datagrams.get_mut(self.written_count - 1)
    }

    /// Removes the datagrams that end at or before `offset` on the current stream.
    pub fn acknowledge(&mut self, offset: u64) {
        let written = self.datagrams.range(..self.written_count);
        let count = written
            .take_while(|datagram| datagram.end_offset <= Some(offset))
            .count();
        if count > 0 {
            (self.deadline).record_confirmation(read_clock());
        }
        self.remove_oldest(count);
    }

    /// Prepares for a new stream: drops the late datagrams, and returns their number.
    pub fn rewind(&mut self, connection: &Connection) -> usize {
        self.written_count = 0;
        self.datagrams
            .extend(std::iter::from_fn(|| self.queue.try_recv().ok()));
        let now = read_clock();
        let oldest_arrival = self.get_oldest_arrival().unwrap_or(now);
        let rtt = estimate_rtt(connection);
        let retained_age = self.deadline.compute_retained_age(now, oldest_arrival, rtt);
        let count = self
            .datagrams
            .partition_point(|datagram| now - datagram.arrival > retained_age);
        self.remove_oldest(count);
        count
    }

    /// Drops the datagrams that the peer may have delivered, and returns their number.
    pub fn drop_sent(&mut self) -> usize {
        let count = self.count_sent();
        self.remove_oldest(count);
        count
    }

    /// Removes the datagrams that the peer has delivered, and gives the next one `next_index`.
    pub fn resume_at(&mut self, next_index: u64) {
        let delivered_count = next_index.saturating_sub(self.first_index);
        self.remove_oldest(delivered_count.min(self.count_sent() as u64) as usize);
        self.first_index = next_index;
    }

    /// Hands over the payloads with their arrival times, present and future, to a sender with a
    /// backlog of its own.
    pub fn drain(&mut self) -> impl Stream<Item = (Vec<u8>, Instant)> {
        self.written_count = 0;
        let queued = stream::poll_fn(|context| self.queue.poll_recv(context));
        let datagrams = stream::iter(self.datagrams.drain(..)).chain(queued);
        datagrams.map(|datagram| (datagram.payload, datagram.arrival))
    }

    fn count_sent(&self) -> usize {
        self.datagrams
            .partition_point(|datagram| datagram.end_offset.is_some())
    }

    fn get_oldest_arrival(&self) -> Option<Instant> {
        self.datagrams.front().map(|datagram| datagram.arrival)
    }

    fn remove_oldest(&mut self, count: usize) {
        let Some(arrival) = self.get_oldest_arrival().filter(|_| count > 0) else {
            return;
        };
        self.datagrams.drain(..count);
        self.first_index = self.first_index.saturating_add(count as u64);
        self.written_count = self.written_count.saturating_sub(count);
        self.deadline
            .record_progress(read_clock(), arrival, self.get_oldest_arrival());
    }
}

pub fn convert_expiry(request: &UdpRequest) -> Expiry {
    Expiry {
        deadline: Duration::from_millis(request.deadline_ms.into()),
        max_extension: Duration::from_millis(request.max_extension_ms.into()),
    }
}

/// The unloaded RTT of the fastest working link, or else of the slowest link that may return.
pub fn estimate_rtt(connection: &Connection) -> Duration {
    let paths = connection.paths();
    let links = paths.iter().map(|path| &path.link);
    let working_links = links
        .clone()
        .filter(|link| matches!(link.health, LinkHealth::Healthy | LinkHealth::Suspect));
    (working_links.map(|link| link.min_rtt).min())
        .or(links.map(|link| link.min_rtt).max())
        .unwrap_or_default()
}

/// The clock of a datagram's age, which includes a suspend.
pub fn read_clock() -> Instant {
    Instant::ZERO + read_boot_time()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_video_queue_drops_no_realtime_datagram() {
        let (budget, counters) = (QueueBudget::default(), TrafficCounters::default());
        let (sender, queue) = mpsc::unbounded_channel();
        while counters.take_snapshot().dropped_datagram_count == 0 {
            budget.enqueue(ClassName::Video, &sender, vec![0; 1000], &counters);
        }
        let video_count = queue.len();
        budget.enqueue(ClassName::Realtime, &sender, vec![0; 1000], &counters);
        assert_eq!(queue.len(), video_count + 1);
    }
}
