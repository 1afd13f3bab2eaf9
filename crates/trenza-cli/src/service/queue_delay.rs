//! Measures for how long a UDP service on this host has not kept up with its datagrams.

mod backlog;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use self::backlog::Backlog;
use super::NOTICE_INTERVAL;
use crate::relay::peer_socket::{
    DatagramQueue, SentDatagrams, is_local_address, read_peer_datagram_queue,
};

/// The queue of a busy service is rarely empty. If its lengths are random, they do not fall in this
/// many samples with a probability of 1/15!.
const MIN_SAMPLE_COUNT: u32 = 15;
/// The mean time between those samples.
const SHORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct QueueDelay {
    /// The service's address, and whether it is local.
    locality: Option<(SocketAddr, bool)>,
    period: Option<UnreadPeriod>,
    backlog: Backlog,
    /// Those of the latest sample.
    drop_count: u32,
    unread_bytes: u32,
}

/// Successive samples in which the queue was not empty, and showed a read only after an overflow.
struct UnreadPeriod {
    start: Instant,
    first: DatagramQueue,
    latest: DatagramQueue,
    sample_count: u32,
    /// The drop count at the start, or when the queue last became shorter.
    drop_count_at_read: u32,
}

impl UnreadPeriod {
    /// Returns whether the period continues with `queue`. Without a read, it has grown by `arrivals`.
    fn admit_sample(&mut self, queue: DatagramQueue, arrivals: SentDatagrams) -> bool {
        let unread_bytes = u64::from(self.latest.allocated_bytes) + arrivals.payload_bytes;
        if u64::from(queue.allocated_bytes) >= unread_bytes {
            return true;
        }
        let drop_count = std::mem::replace(&mut self.drop_count_at_read, queue.drop_count);
        // Linux releases what a slow service has read in quarters of the buffer (`udp_rmem_release`).
        drop_count != queue.drop_count && queue.allocated_bytes > self.latest.allocated_bytes / 2
    }
}

impl QueueDelay {
    /// The time until the next sample. It is random, so that it follows no period of the service.
    pub fn choose_interval(&self) -> Duration {
        let interval = match &self.period {
            Some(period) if period.sample_count < MIN_SAMPLE_COUNT => SHORT_INTERVAL,
            _ if self.backlog.has_distinct_release(MIN_SAMPLE_COUNT as usize) => SHORT_INTERVAL,
            _ => NOTICE_INTERVAL,
        };
        interval - SHORT_INTERVAL / 2 + SHORT_INTERVAL.mul_f64(rand::random())
    }

    /// Takes a sample. `addresses` are the flow's and the service's, or `None` for an idle flow.
    pub fn measure_delay(
        &mut self,
        now: Instant,
        addresses: Option<[SocketAddr; 2]>,
        take_sent_datagrams: impl Fn() -> SentDatagrams,
    ) -> Duration {
        let sent = take_sent_datagrams();
        let queue = addresses.and_then(|[local, service]| {
            if self.locality.is_none_or(|(address, _)| address != service) {
                self.locality = Some((service, is_local_address(service).ok()?));
            }
            self.locality.filter(|(_, is_local)| *is_local)?;
            read_peer_datagram_queue(local, service).ok()
        });
        // The sample may already include these.
        take_sent_datagrams();
        let (mut queue, unread_bytes) = queue.unwrap_or_default();
        // The service is about to catch up, and the next burst may hide that.
        if unread_bytes < self.unread_bytes.min(queue.allocated_bytes / 4) {
            queue.allocated_bytes = 0;
        }
        self.unread_bytes = unread_bytes;
        self.record_sample(now, queue, sent)
    }

    fn record_sample(
        &mut self,
        now: Instant,
        queue: DatagramQueue,
        sent: SentDatagrams,
    ) -> Duration {
        let has_drops =
            std::mem::replace(&mut self.drop_count, queue.drop_count) != queue.drop_count;
        let arrivals = if has_drops {
            SentDatagrams::default()
        } else {
            sent
        };
        self.backlog
            .record_sample(now, queue.allocated_bytes, arrivals);
        let period_duration = self.update_period(now, queue, arrivals);
        match self.backlog.estimate_age() {
            // The estimate from short batches is too low to replace the duration of an overflow.
            Some((_, age)) if !self.backlog.has_long_batches() => age.max(period_duration),
            Some((release_time, age)) => age.max(period_duration.min(now - release_time)),
            None => period_duration,
        }
    }

    /// Returns the duration of the [`UnreadPeriod`], once it has enough samples.
    fn update_period(
        &mut self,
        now: Instant,
        queue: DatagramQueue,
        arrivals: SentDatagrams,
    ) -> Duration {
        self.period
            .take_if(|period| !period.admit_sample(queue, arrivals));
        if queue.allocated_bytes == 0 {
            return Duration::ZERO;
        }
        let period = self.period.get_or_insert(UnreadPeriod {
            start: now,
            first: queue,
            latest: queue,
            sample_count: 0,
            drop_count_at_read: queue.drop_count,
        });
        (period.latest, period.sample_count) = (queue, period.sample_count + 1);
        // A service that only sends may never read the repetitions of its one request.
        match period.sample_count >= MIN_SAMPLE_COUNT && queue != period.first {
            true => now - period.start,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_max_delay_s(get_sample: fn(u32) -> (u32, u32)) -> u64 {
        let (start, mut delay) = (Instant::now(), QueueDelay::default());
        let delays = (0..=100).map(|index| {
            let (allocated_bytes, drop_count) = get_sample(index);
            let queue = DatagramQueue {
                allocated_bytes,
                drop_count,
            };
            delay.record_sample(
                start + index * SHORT_INTERVAL,
                queue,
                SentDatagrams::default(),
            )
        });
        delays.max().unwrap().as_secs()
    }

    #[test]
    fn only_a_queue_that_grows_or_overflows_without_a_read_has_a_delay() {
        assert_eq!(compute_max_delay_s(|index| (1 + index / 20, 0)), 10);
        assert_eq!(compute_max_delay_s(|index| (9000, index)), 10);
        assert_eq!(compute_max_delay_s(|index| (1 + index % 10, 0)), 0);
        assert_eq!(compute_max_delay_s(|index| (0, index)), 0);
        assert_eq!(compute_max_delay_s(|_| (800, 0)), 0);
    }

    /// The range of the delays from 10 to 60 s, for 10 bytes of arrivals in each interval. The service
    /// is `lag` intervals behind, and its reads are released every `batch_length` intervals.
    fn compute_delay_range_ms(lag: u32, batch_length: u32, has_drops: bool) -> [u128; 2] {
        let (start, mut delay) = (Instant::now(), QueueDelay::default());
        let delays = Vec::from_iter((0..600).map(|index| {
            let queue = DatagramQueue {
                allocated_bytes: 10 * (lag + index % batch_length),
                drop_count: index * u32::from(has_drops),
            };
            (delay.record_sample(
                start + index * SHORT_INTERVAL,
                queue,
                SentDatagrams::default(),
            ))
            .as_millis()
        }));
        [delays[100..].iter().min(), delays[100..].iter().max()].map(|delay| *delay.unwrap())
    }

    #[test]
    fn the_delay_of_a_constant_backlog_is_its_age() {
        for (lag, batch_length, has_drops) in [
            (25, 8, false),
            (30, 30, false),
            (6, 6, false),
            (30, 10, true),
        ] {
            let expected = u128::from(lag - 2) * 100..=u128::from(lag) * 100;
            for delay_ms in compute_delay_range_ms(lag, batch_length, has_drops) {
                assert!(expected.contains(&delay_ms), "{delay_ms} ms for lag {lag}");
            }
        }
    }

    #[test]
    fn a_backlog_that_is_released_in_short_batches_has_a_delay() {
        for delay_ms in compute_delay_range_ms(12, 4, false) {
            assert!((1000..=1200).contains(&delay_ms), "{delay_ms} ms");
        }
    }

    #[test]
    #[should_panic(expected = "no delay")]
    fn known_issue_a_backlog_that_is_released_at_every_second_sample_has_a_delay() {
        assert!(compute_delay_range_ms(6, 2, false)[0] > 0, "no delay");
    }

    /// A burst of datagrams of 200 bytes arrives in every fifth interval, and the queue holds the latest `queued_count` bursts.
    fn compute_max_burst_delay_ms(burst_lengths: &[u32], queued_count: usize) -> u128 {
        let (start, mut delay) = (Instant::now(), QueueDelay::default());
        let mut bursts = Vec::new();
        let delays = (0..600).map(|index| {
            let mut sent = SentDatagrams::default();
            if index % 5 == 0 {
                let length = burst_lengths[bursts.len() % burst_lengths.len()];
                bursts.push(length);
                (sent.count, sent.payload_bytes) = (length.into(), 200 * u64::from(length));
            }
            let queue = DatagramQueue {
                allocated_bytes: 960 * bursts.iter().rev().take(queued_count).sum::<u32>(),
                drop_count: 0,
            };
            delay.record_sample(start + index * SHORT_INTERVAL, queue, sent)
        });
        delays.max().unwrap().as_millis()
    }

    #[test]
    fn a_burst_that_replaces_the_previous_one_between_two_samples_shows_a_read() {
        for burst_lengths in [&[49, 50, 50, 50, 50, 50][..], &[48, 49, 50, 51, 52]] {
            let delays_ms = [1, 1000].map(|count| compute_max_burst_delay_ms(burst_lengths, count));
            assert!(
                delays_ms[0] <= 500 && delays_ms[1] > 59_000,
                "{delays_ms:?}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "the delay is too low")]
    fn known_issue_a_backlog_of_bursts_has_its_age_as_its_delay() {
        let (start, mut delay) = (Instant::now(), QueueDelay::default());
        // A burst arrives every second, and is read 2.5 s later.
        let delays = (0..600).map(|index| {
            let queue = DatagramQueue {
                allocated_bytes: 50_000 * (3 - index % 10 / 5),
                drop_count: 0,
            };
            let count = 50 * u64::from(index % 10 == 0);
            let sent = SentDatagrams {
                count,
                payload_bytes: 200 * count,
            };
            delay.record_sample(start + index * SHORT_INTERVAL, queue, sent)
        });
        let delay = Vec::from_iter(delays)[599];
        assert!(delay.as_secs() >= 2, "the delay is too low: {delay:?}");
    }

    #[test]
    fn a_queue_that_is_almost_read_counts_as_empty_unless_its_service_stops() {
        let [client, server] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = [&client, &server].map(|socket| socket.local_addr().unwrap());
        for _ in 0..10 {
            client.send_to(&[0], addresses[1]).unwrap();
        }
        let mut delay = QueueDelay::default();
        for (read_count, expected) in [(0, true), (9, false), (0, true)] {
            for _ in 0..read_count {
                server.recv(&mut [0]).unwrap();
            }
            server.peek(&mut [0]).unwrap();
            delay.measure_delay(Instant::now(), Some(addresses), SentDatagrams::default);
            assert_eq!(delay.period.is_some(), expected);
        }
    }

    #[test]
    fn a_long_queue_of_random_lengths_has_no_delay() {
        use rand::{Rng, SeedableRng};

        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let (start, mut delay) = (Instant::now(), QueueDelay::default());
        for index in 0..36_000 {
            let queue = DatagramQueue {
                allocated_bytes: 150_000 + rng.next_u32() % 50_000,
                drop_count: 0,
            };
            assert!(
                delay
                    .record_sample(
                        start + index * SHORT_INTERVAL,
                        queue,
                        SentDatagrams::default()
                    )
                    .is_zero()
            );
        }
    }

    #[test]
    fn reads_end_no_delay_while_the_queue_stays_long_and_overflows() {
        assert_eq!(compute_max_delay_s(|index| (30 + index % 3, index / 3)), 10);
        assert_eq!(
            compute_max_delay_s(|index| (30 + index % 2, index.min(1))),
            0
        );
        // A release in every third interval causes no delay either, if the queue is 0.3 s old.
        assert_eq!(
            compute_max_delay_s(|index| (3 + index % 3, index.min(1))),
            0
        );
        // With distinct releases, the delay is the age of 30 bytes at 1 byte in each interval.
        assert_eq!(
            compute_max_delay_s(|index| (30 + index % 10, index / 10)),
            3
        );
        assert_eq!(
            compute_max_delay_s(|index| (30 + index % 3, index.min(1))),
            2
        );
        assert_eq!(
            compute_max_delay_s(|index| (30 + index % 5, index.min(1))),
            2
        );
        assert_eq!(compute_max_delay_s(|index| (1 + index % 10, index)), 0);
    }
}
