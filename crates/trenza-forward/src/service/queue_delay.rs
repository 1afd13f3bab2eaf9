//! Samples the receive queue of a UDP service on this host.
//!
//! All senders share the queue, so its length does not give a datagram's age. Only two observations
//! count: it was empty, or it has done nothing but grow or overflow. Any other is unknown.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use trenza_linux::peer_socket::{
    DatagramQueue, SentDatagrams, find_local_interface, read_peer_datagram_queue,
};

use super::NOTICE_INTERVAL;
use super::monitor::Measurement;

/// The queue of a busy service is rarely empty. If its lengths are random, they do not fall in this
/// many samples with a probability of 1/15!.
const MIN_SAMPLE_COUNT: u32 = 15;
/// The mean time between those samples.
const SHORT_INTERVAL: Duration = Duration::from_millis(100);
/// For how long an empty queue shows that the service reads.
const READ_VALIDITY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct QueueDelay {
    /// The service's address, and the index of its interface if it is local.
    interface: Option<(SocketAddr, Option<u32>)>,
    previous: Option<DatagramQueue>,
    /// When the queue was last empty without having dropped anything.
    empty_time: Option<Instant>,
    period: Option<GrowthPeriod>,
}

/// Successive samples in which the queue kept or dropped all that the flow had sent.
struct GrowthPeriod {
    start: Instant,
    first: DatagramQueue,
    sample_count: u32,
}

impl QueueDelay {
    /// The time until the next sample. It is random, so that it follows no period of the service.
    pub fn choose_interval(&self) -> Duration {
        let interval = match &self.period {
            Some(period) if period.sample_count < MIN_SAMPLE_COUNT => SHORT_INTERVAL,
            _ => NOTICE_INTERVAL,
        };
        interval - SHORT_INTERVAL / 2 + SHORT_INTERVAL.mul_f64(rand::random())
    }

    /// `addresses` are the flow's and the service's, or `None` for an idle flow.
    pub fn take_sample(
        &mut self,
        now: Instant,
        addresses: Option<[SocketAddr; 2]>,
        take_sent_datagrams: impl Fn() -> SentDatagrams,
    ) -> Measurement {
        let sent = take_sent_datagrams();
        let queue = addresses.and_then(|[local, service]| {
            self.interface.take_if(|(address, _)| *address != service);
            let find_interface = || (service, find_local_interface(service.ip()));
            let (_, interface_index) = *self.interface.get_or_insert_with(find_interface);
            read_peer_datagram_queue(local, service, interface_index?).ok()
        });
        // The sample may already include these.
        take_sent_datagrams();
        let Some(queue) = queue else {
            (self.previous, self.period) = (None, None);
            return Measurement::Unknown;
        };
        self.record_sample(now, queue, sent)
    }

    fn record_sample(
        &mut self,
        now: Instant,
        queue: DatagramQueue,
        sent: SentDatagrams,
    ) -> Measurement {
        let previous = self.previous.replace(queue).unwrap_or(queue);
        let has_drops = queue.drop_count != previous.drop_count;
        // An empty datagram also takes room.
        let min_length = u64::from(previous.unread_bytes) + sent.payload_bytes + sent.count;
        if queue.unread_bytes == 0 || !has_drops && u64::from(queue.unread_bytes) < min_length {
            self.period = None;
        }
        if has_drops || queue.unread_bytes == 0 {
            self.empty_time = (!has_drops).then_some(now);
        }
        if queue.unread_bytes > 0 {
            let period = self.period.get_or_insert(GrowthPeriod {
                start: now,
                first: queue,
                sample_count: 0,
            });
            period.sample_count += 1;
            // A service that only sends may never read its one request.
            if period.sample_count >= MIN_SAMPLE_COUNT && queue != period.first {
                return Measurement::Unread(now - period.start);
            }
        }
        match self.empty_time {
            Some(time) if now - time < READ_VALIDITY => Measurement::Read,
            _ => Measurement::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// `get_sample` returns the unread bytes, the drop count and the payload that the flow has sent.
    fn list_measurements(
        last_index: u32,
        mut get_sample: impl FnMut(u32) -> (u32, u32, u64),
    ) -> Vec<Measurement> {
        let (start, mut delay) = (Instant::now(), QueueDelay::default());
        Vec::from_iter((0..=last_index).map(|index| {
            let (unread_bytes, drop_count, payload_bytes) = get_sample(index);
            let queue = DatagramQueue {
                unread_bytes,
                drop_count,
            };
            let sent = SentDatagrams {
                count: payload_bytes.min(1),
                payload_bytes,
            };
            delay.record_sample(start + index * SHORT_INTERVAL, queue, sent)
        }))
    }

    #[test]
    fn only_an_empty_queue_and_one_that_grows_or_overflows_are_known() {
        let measure = |get_sample: fn(u32) -> _| list_measurements(100, get_sample)[100];
        let unread = Measurement::Unread(Duration::from_secs(10));
        assert_eq!(measure(|index| (1 + index / 20, 0, 0)), unread);
        assert_eq!(measure(|index| (9000 - index % 3, index, 200)), unread);
        assert_eq!(measure(|index| (index % 7, 0, 200)), Measurement::Read);
        assert_eq!(
            measure(|index| (1 + index % 10, 0, 0)),
            Measurement::Unknown
        );
        assert_eq!(measure(|index| (0, index, 200)), Measurement::Unknown);
        assert_eq!(measure(|_| (800, 0, 0)), Measurement::Unknown);
    }

    #[test]
    fn a_burst_that_replaces_the_previous_one_between_two_samples_is_no_growth() {
        let measurements = list_measurements(600, |index| {
            let count = 48 + index / 5 % 5;
            (
                960 * count,
                0,
                u64::from(index % 5 == 0) * 200 * u64::from(count),
            )
        });
        assert_eq!(measurements, [Measurement::Unknown; 601]);
    }

    #[test]
    fn a_long_queue_of_random_lengths_is_unknown() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let measurements = list_measurements(36_000, |_| (150_000 + rng.next_u32() % 50_000, 0, 0));
        assert!(
            measurements
                .iter()
                .all(|each| *each == Measurement::Unknown)
        );
    }

    #[test]
    fn a_constant_backlog_is_unknown() {
        // A burst arrives every second, and is read 2.5 s later.
        let bursts = list_measurements(600, |index| {
            (
                50_000 * (3 - index % 10 / 5),
                0,
                10_000 * u64::from(index % 10 == 0),
            )
        });
        let even_feed = list_measurements(600, |index| (10 * (6 + index % 2), 0, 0));
        assert_eq!([bursts, even_feed], [[Measurement::Unknown; 601]; 2]);
    }
}
