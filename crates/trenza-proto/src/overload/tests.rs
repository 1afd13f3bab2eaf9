use std::collections::VecDeque;

use proptest::prelude::*;

use super::*;

const CLIENT_COUNT: usize = 100;
const ROUNDS_PER_SECOND: u64 = 20;
const BASE_RTT: Duration = Duration::from_millis(30);
const DELAY: Duration = Duration::from_millis(100);
const UPLOAD_RATE: u64 = 1_000_000;
const MILLISECOND: Duration = Duration::from_millis(1);
const BACKLOG: InputSample = InputSample {
    delay: DELAY,
    drop_count: 0,
    has_backlog: true,
};

/// A worker with one link for each client. Every second link carries an upload.
#[derive(Default)]
struct Worker {
    overload: OverloadController,
    /// Each with the bytes that it has carried.
    links: Vec<(LinkMeter, u64)>,
    now: Instant,
    input: InputSample,
    /// Handshakes wait, and use their whole rate.
    has_storm: bool,
    /// That of the clients' receive times, if they send any.
    clock_offset: Option<u32>,
    /// Whether half of a delay is on the way to the client.
    is_symmetric: bool,
}

impl Worker {
    fn start(client_count: usize) -> Self {
        let mut worker = Self {
            links: vec![Default::default(); client_count],
            ..Self::default()
        };
        worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
        worker
    }

    /// Returns the number of handshakes that have started.
    fn run_rounds(&mut self, round_count: u64, is_delayed: impl Fn(usize) -> bool) -> u64 {
        let mut handshake_count = 0;
        for _ in 0..round_count {
            for index in 0..self.links.len() {
                let rate = if index % 2 == 0 {
                    self.get_upload_rate(index)
                } else {
                    20_000
                };
                let (link, total_bytes) = &mut self.links[index];
                *total_bytes += rate / ROUNDS_PER_SECOND;
                let rtt = BASE_RTT + DELAY * u32::from(is_delayed(index));
                let outbound_delay = (self.clock_offset).map(|offset| {
                    offset.wrapping_add((rtt / 2).as_micros() as u32 * u32::from(self.is_symmetric))
                });
                let sample = RttSample {
                    rtt,
                    outbound_delay,
                };
                (self.overload).record_rtt(self.now + MILLISECOND, link, sample, *total_bytes);
            }
            for _ in 0..MIN_ROUND_DURATION.as_millis() {
                self.read_input(self.input);
                while self.has_storm && self.overload.next_handshake_time() <= self.now {
                    self.overload.on_handshake_started(self.now, DELAY);
                    handshake_count += 1;
                }
            }
        }
        handshake_count
    }

    /// Takes one millisecond.
    fn read_input(&mut self, sample: InputSample) {
        self.now = self.now + MILLISECOND;
        self.overload
            .record_input(self.now, InputQueue::General, sample);
        self.overload.update_limits(self.now, self.links.len());
    }

    fn get_report(&self, index: usize) -> Option<Report> {
        self.overload.get_report(self.now, &self.links[index].0)
    }

    fn get_reported_delay(&self) -> Duration {
        self.get_report(0)
            .map_or(Duration::ZERO, |report| report.queue_delay)
    }

    fn get_upload_rate(&self, index: usize) -> u64 {
        self.get_report(index)
            .map_or(UPLOAD_RATE, |report| report.bulk_rate.min(UPLOAD_RATE))
    }
}

#[test]
fn uploads_yield_before_handshakes_and_resume_after_them() {
    let mut worker = Worker::start(CLIENT_COUNT);
    (worker.has_storm, worker.input) = (true, BACKLOG);
    let initial_count = worker.run_rounds(5, |_| false) / 5;
    assert_eq!(worker.get_upload_rate(0), UPLOAD_RATE / 8);
    worker.input = InputSample::default();
    assert!(worker.run_rounds(1, |_| false) > initial_count * 3 / 4);
    worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
    assert_eq!(worker.get_upload_rate(0), UPLOAD_RATE / 8);
    assert!(worker.run_rounds(1, |_| false) > 4 * initial_count);
    worker.has_storm = false;
    worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
    assert_eq!(worker.get_upload_rate(0), UPLOAD_RATE);
}

#[test]
fn measured_queue_is_reported_for_as_long_as_it_lasts_despite_prompt_rtts() {
    let mut worker = Worker::start(CLIENT_COUNT);
    (worker.has_storm, worker.input) = (true, BACKLOG);
    for _ in 0..600 {
        worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
        assert_eq!(worker.get_reported_delay().as_millis(), DELAY.as_millis());
    }
    assert!(worker.run_rounds(ROUNDS_PER_SECOND, |_| false) < 10);
    (worker.has_storm, worker.input) = (false, InputSample::default());
    worker.read_input(worker.input);
    assert_eq!(worker.get_reported_delay(), Duration::ZERO);
    worker.run_rounds(5 * ROUNDS_PER_SECOND, |_| false);
    assert_eq!(worker.get_report(0), None);
}

#[test]
fn lasting_drops_limit_uploads_without_a_delay() {
    let mut worker = Worker::start(CLIENT_COUNT);
    worker.input.drop_count = 1;
    worker.run_rounds(1, |_| false);
    assert_eq!(worker.get_upload_rate(0), UPLOAD_RATE);
    worker.run_rounds(10, |_| false);
    assert!(worker.get_upload_rate(0) < UPLOAD_RATE / 3);
}

#[test]
fn worker_with_few_clients_reports_nothing() {
    let mut worker = Worker::start(MIN_CLIENT_COUNT - 1);
    worker.input = BACKLOG;
    worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
    assert_eq!(worker.get_report(0), None);
}

#[test]
fn input_that_waited_for_a_descheduled_thread_is_no_queue() {
    let mut worker = Worker::start(CLIENT_COUNT);
    for index in 0..2000 {
        worker.read_input(InputSample {
            has_backlog: index % 12 != 0,
            ..BACKLOG
        });
        assert_eq!(worker.get_report(0), None);
    }
}

#[test]
fn frequent_short_queues_do_not_limit_uploads() {
    let mut worker = Worker::start(CLIENT_COUNT);
    for index in 0..40 {
        worker.input = InputSample {
            has_backlog: index % 4 == 0,
            ..BACKLOG
        };
        worker.run_rounds(1, |_| index % 4 == 0);
        assert_eq!(worker.get_upload_rate(0), UPLOAD_RATE);
    }
}

#[test]
fn step_of_the_wall_clock_is_no_delay() {
    let mut worker = Worker::start(CLIENT_COUNT);
    let delay = Duration::from_secs(3600);
    (0..20).for_each(|_| worker.read_input(InputSample { delay, ..BACKLOG }));
    assert!(worker.get_reported_delay() < DELAY);
}

#[test]
fn queue_is_presumed_after_a_pause_until_it_can_be_measured() {
    let mut worker = Worker::start(CLIENT_COUNT);
    worker.overload.on_pause_ended(worker.now, 7 * DELAY);
    assert_eq!(worker.get_reported_delay(), 7 * DELAY);
    worker.run_rounds(2, |_| false);
    assert_eq!(worker.get_reported_delay(), Duration::ZERO);
}

#[test]
fn queues_of_the_uploading_links_limit_nothing() {
    let mut worker = Worker::start(CLIENT_COUNT);
    worker.run_rounds(ROUNDS_PER_SECOND, |index| index % 2 == 0 || index < 40);
    assert_eq!(worker.get_report(0), None);
}

#[test]
fn longer_route_for_all_clients_leaves_uploads_a_third_of_their_rate() {
    let mut worker = Worker::start(CLIENT_COUNT);
    for _ in 0..25 * ROUNDS_PER_SECOND {
        worker.run_rounds(1, |_| true);
        assert!(worker.get_upload_rate(0) > UPLOAD_RATE / 3);
    }
    assert_eq!(worker.get_report(0), None);
}

#[test]
fn only_a_delay_on_the_way_to_the_host_is_reported() {
    for (clock_offset, is_symmetric) in [(0, true), (u32::MAX - 20_000, true), (7, false)] {
        let mut worker = Worker::start(CLIENT_COUNT);
        (worker.clock_offset, worker.is_symmetric) = (Some(clock_offset), is_symmetric);
        worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
        for _ in 0..5 * ROUNDS_PER_SECOND {
            worker.run_rounds(2, |_| true);
            assert_eq!(
                worker.get_report(0).is_none(),
                is_symmetric,
                "{clock_offset}"
            );
        }
    }
}

#[test]
fn rebound_and_new_links_show_an_upstream_queue() {
    let mut worker = Worker::start(CLIENT_COUNT);
    (worker.links.iter_mut()).for_each(|link| *link = (link.0.create_successor(worker.now), 0));
    worker.run_rounds(4, |_| true);
    assert!(worker.get_reported_delay() > DELAY / 2);
    worker.links[CLIENT_COUNT / 10..].fill(Default::default());
    worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
    assert!(worker.get_reported_delay() > DELAY / 2);
    worker.run_rounds(1, |_| false);
    assert_eq!(worker.get_reported_delay(), Duration::ZERO);
}

#[test]
fn delays_of_other_clients_limit_no_upload() {
    let mut worker = Worker::start(CLIENT_COUNT);
    for _ in 0..30 * ROUNDS_PER_SECOND {
        worker.run_rounds(1, |index| index >= 10);
        assert_eq!(worker.get_report(0), None);
    }
}

proptest! {
    /// The worker reads one datagram a millisecond from a queue that fills at a constant rate.
    #[test]
    fn report_predicts_the_delay_of_a_growing_queue(load_factor in 1.2..4.0_f64) {
        let mut worker = Worker::start(CLIENT_COUNT);
        let start = worker.now;
        let mut arrivals = (0..).map(|index| start + MILLISECOND.mul_f64(f64::from(index) / load_factor)).peekable();
        let mut queue = VecDeque::new();
        for _ in 0..500 {
            let now = worker.now + MILLISECOND;
            queue.extend(std::iter::from_fn(|| arrivals.next_if(|time| *time <= now)));
            let delay = now - queue.pop_front().unwrap();
            worker.read_input(InputSample { delay, drop_count: 0, has_backlog: !queue.is_empty() });
        }
        let ratio = worker.get_reported_delay().div_duration_f64(queue.len() as u32 * MILLISECOND);
        prop_assert!((0.9..1.1).contains(&ratio), "ratio = {ratio}");
    }
}

/// Reads a backlog with `delay` from `queue` for `duration_ms`.
fn read_backlog(worker: &mut Worker, queue: InputQueue, delay: Duration, duration_ms: u32) {
    for _ in 0..duration_ms {
        worker.now = worker.now + MILLISECOND;
        (worker.overload).record_input(worker.now, queue, InputSample { delay, ..BACKLOG });
        worker.overload.update_limits(worker.now, CLIENT_COUNT);
    }
}

#[test]
fn timer_waits_for_the_queue_of_its_own_connection_and_no_longer_than_that_has_lasted() {
    for (delay_ms, duration_ms, expected_ms) in
        [(100, 1000, 100), (1500, 41, 40), (5000, 9000, 2000)]
    {
        let mut worker = Worker::start(CLIENT_COUNT);
        worker.now = worker.now + Duration::from_secs(10);
        let delay = Duration::from_millis(delay_ms);
        read_backlog(&mut worker, InputQueue::General, delay, duration_ms);
        let now = worker.now;
        let deferrals_ms = [InputQueue::General, InputQueue::Feed]
            .map(|queue| (worker.overload.defer_deadline(now, queue, now) - now).as_millis());
        assert_eq!(deferrals_ms, [expected_ms, 0]);
    }
}

#[test]
fn only_a_delayed_feed_queue_reports_less_than_the_minimum_bulk_rate() {
    for (queue, expected) in [(InputQueue::General, false), (InputQueue::Feed, true)] {
        let mut worker = Worker::start(CLIENT_COUNT);
        read_backlog(&mut worker, queue, DELAY, 5000);
        assert_eq!(worker.get_upload_rate(0) < MIN_BULK_RATE, expected);
        (worker.overload).record_input(worker.now, queue, InputSample::default());
        assert_eq!(worker.get_upload_rate(0) < MIN_BULK_RATE, expected);
        assert_eq!(worker.get_reported_delay() >= DELAY, expected);
        worker.now = worker.now + Duration::from_secs(3) * u32::from(expected);
        (worker.overload).record_input(worker.now, queue, InputSample::default());
        assert_eq!(worker.get_upload_rate(0), MIN_BULK_RATE);
    }
}

#[test]
fn delay_that_is_held_after_a_pause_is_no_longer_than_the_backlog_has_lasted() {
    const DRAIN_TIME: Duration = Duration::from_millis(40);
    let mut worker = Worker::start(CLIENT_COUNT);
    worker.now = worker.now + 2 * DELAY;
    read_backlog(&mut worker, InputQueue::Feed, 2 * DELAY, 40);
    assert!(worker.get_reported_delay() > DELAY);
    (worker.overload).record_input(worker.now, InputQueue::Feed, InputSample::default());
    let delay = worker.get_reported_delay();
    assert!((MAX_QUEUE_DELAY..=DRAIN_TIME).contains(&delay), "{delay:?}");
}
