use super::meter::MIN_ROUND_DURATION;
use super::*;
use crate::congestion::RttEstimator;
use crate::link::ProbeRole;
use crate::{CongestionAlgorithm, FourTuple, InterfaceId};

const CLIENT_COUNT: usize = 100;
const ROUNDS_PER_SECOND: u64 = 20;
const BASE_RTT: Duration = Duration::from_millis(30);
const DELAY: Duration = Duration::from_millis(40);
const UPLOAD_RATE: u64 = 1_000_000;

/// A worker with one link for each client.
#[derive(Default)]
struct Worker {
    overload: OverloadController,
    links: Vec<Link>,
    now: Instant,
    datagram_count: u64,
    /// Every second link carries an upload.
    has_uploads: bool,
    /// Handshakes wait, and use their whole rate.
    has_storm: bool,
    is_saturated: bool,
    /// The queue drops a fifth of the packets.
    is_overflowing: bool,
}

impl Worker {
    fn start(has_uploads: bool) -> Self {
        let route = FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: ([127, 0, 0, 1], 1).into(),
        };
        let create_link = |peer| {
            Link::new(
                Instant::ZERO,
                peer,
                route,
                CongestionAlgorithm::Model,
                ProbeRole::Server,
            )
        };
        let mut worker = Self {
            links: (0..CLIENT_COUNT).map(create_link).collect(),
            has_uploads,
            ..Self::default()
        };
        worker.run_rounds(60 * ROUNDS_PER_SECOND, |_| false);
        worker
    }

    fn rebind_links(&mut self) {
        for link in &mut self.links {
            let route = FourTuple {
                remote: ([127, 0, 0, 2], 1).into(),
                ..link.route()
            };
            *link = link.create_successor(self.now, route, CongestionAlgorithm::Model);
        }
    }

    fn run_rounds(&mut self, round_count: u64, is_delayed: impl Fn(usize) -> bool) {
        for _ in 0..round_count {
            self.now = self.now + MIN_ROUND_DURATION;
            let (now, overload) = (self.now, &mut self.overload);
            for (index, link) in self.links.iter_mut().enumerate() {
                let rate = match self.has_uploads && index % 2 == 0 {
                    true => UPLOAD_RATE.min(overload.bulk_rate),
                    false => 20_000,
                };
                link.on_packet_received(self.now, (rate / ROUNDS_PER_SECOND) as usize);
                self.datagram_count += rate / ROUNDS_PER_SECOND / 1000;
                link.rtt.update(
                    now,
                    BASE_RTT + DELAY * u32::from(is_delayed(index)),
                    Duration::ZERO,
                );
                overload.on_packet_received(self.is_overflowing && index % 5 == 0);
                overload.record_sample(now - MIN_ROUND_DURATION / 2, link);
            }
            for _ in 0..u64::from(self.has_storm) * overload.handshake_rate / ROUNDS_PER_SECOND {
                overload.on_handshake_started(now, 2 * MAX_HANDSHAKE_WAIT);
            }
            if let Some(round) = overload.meter.finish_round(now, self.datagram_count) {
                overload.adjust_limits(now, round, CLIENT_COUNT, self.is_saturated);
            }
        }
    }
}

#[test]
fn uploads_yield_before_handshakes_and_resume_after_them() {
    let mut worker = Worker::start(true);
    let initial_rate = worker.overload.handshake_rate;
    worker.has_storm = true;
    worker.is_saturated = true;
    worker.run_rounds(4, |_| true);
    assert_eq!(worker.overload.bulk_rate, UPLOAD_RATE / 8);
    assert!(worker.overload.handshake_rate > initial_rate * 3 / 4);
    worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
    assert_eq!(worker.overload.bulk_rate, UPLOAD_RATE / 8);
    assert!(worker.overload.handshake_rate > 4 * initial_rate);
    worker.has_storm = false;
    worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
    assert!(worker.overload.bulk_rate > UPLOAD_RATE);
}

#[test]
fn queues_of_the_uploading_links_limit_nothing() {
    let mut worker = Worker::start(true);
    worker.run_rounds(ROUNDS_PER_SECOND, |index| index % 2 == 0 || index < 40);
    assert_eq!(worker.overload.bulk_rate, MAX_BULK_RATE);
    assert_eq!(worker.overload.report.queue_delay, Duration::ZERO);
}

#[test]
fn longer_route_for_all_clients_leaves_uploads_a_third_of_their_rate() {
    let mut worker = Worker::start(true);
    for _ in 0..5 * ROUNDS_PER_SECOND {
        worker.run_rounds(1, |_| true);
        assert!(worker.overload.bulk_rate > UPLOAD_RATE / 3);
    }
    worker.run_rounds(20 * ROUNDS_PER_SECOND, |_| true);
    assert_eq!(worker.overload.bulk_rate, MAX_BULK_RATE);
}

#[test]
fn minority_of_delayed_links_counts_until_it_is_usual() {
    let mut worker = Worker::start(false);
    worker.has_storm = true;
    worker.run_rounds(ROUNDS_PER_SECOND, |index| index < 30);
    assert_eq!(worker.overload.handshake_rate, CLIENT_COUNT as u64);
    assert!(worker.overload.report.queue_delay > DELAY / 2);
    worker.run_rounds(15 * ROUNDS_PER_SECOND, |index| index < 30);
    assert!(worker.overload.handshake_rate > 4 * CLIENT_COUNT as u64);
}

#[test]
fn few_samples_do_not_slow_the_growth() {
    let mut worker = Worker::start(false);
    let initial_rate = worker.overload.handshake_rate;
    worker.has_storm = true;
    worker.links.truncate(2);
    worker.run_rounds(ROUNDS_PER_SECOND / 2, |_| true);
    assert_eq!(worker.overload.handshake_rate, 2 * initial_rate);
}

#[test]
fn first_sample_after_a_pause_replaces_the_presumed_queue() {
    let mut worker = Worker::start(false);
    let pause = Duration::from_millis(700);
    worker.overload.on_pause_ended(worker.now, pause);
    assert_eq!(
        worker.overload.get_report(worker.now),
        Some((pause, MAX_BULK_RATE))
    );
    worker.run_rounds(1, |_| false);
    assert!(worker.overload.report.queue_delay < Duration::from_millis(1));
}

#[test]
fn run_of_delayed_links_is_reported_at_once_unless_delays_are_common() {
    let mut worker = Worker::start(false);
    let is_delayed = |index| index % 12 < 6;
    worker.run_rounds(1, is_delayed);
    assert!(worker.overload.get_report(worker.now).is_some());
    worker.run_rounds(2 * ROUNDS_PER_SECOND, is_delayed);
    assert_eq!(worker.overload.get_report(worker.now), None);
}

#[test]
fn frequent_short_pauses_do_not_limit_uploads() {
    let mut worker = Worker::start(true);
    worker.is_saturated = true;
    for _ in 0..10 {
        worker.run_rounds(1, |_| true);
        worker.run_rounds(3, |_| false);
    }
    assert_eq!(worker.overload.bulk_rate, MAX_BULK_RATE);
}

#[test]
fn links_that_begin_in_the_queue_do_not_hide_it() {
    let mut worker = Worker::start(false);
    worker.has_storm = true;
    worker.run_rounds(4, |_| true);
    for link in &mut worker.links[CLIENT_COUNT / 10..] {
        (link.rtt, link.overload) = (RttEstimator::new(BASE_RTT), Default::default());
    }
    worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
    assert!(worker.overload.report.queue_delay > DELAY / 2);
    worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
    assert_eq!(worker.overload.report.queue_delay, Duration::ZERO);
}

#[test]
fn short_queue_on_all_links_limits_handshakes_only_on_a_saturated_worker() {
    for is_saturated in [false, true] {
        let mut worker = Worker::start(false);
        (worker.has_storm, worker.is_saturated) = (true, is_saturated);
        worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
        let is_limited = worker.overload.handshake_rate < CLIENT_COUNT as u64;
        assert_eq!(is_limited, is_saturated);
    }
}

#[test]
fn overflowing_queue_is_reported_for_as_long_as_it_lasts() {
    let mut worker = Worker::start(false);
    // The report has lapsed by the time that the queue overflows.
    worker.run_rounds(30 * ROUNDS_PER_SECOND, |_| true);
    worker.is_overflowing = true;
    for _ in 0..600 {
        worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
        assert!(worker.overload.report.queue_delay > DELAY / 2);
    }
    worker.is_overflowing = false;
    worker.run_rounds(ROUNDS_PER_SECOND, |_| false);
    assert_eq!(worker.overload.report.queue_delay, Duration::ZERO);
}

#[test]
fn links_that_a_nat_rebinds_show_the_queue_that_this_causes() {
    let mut worker = Worker::start(false);
    worker.rebind_links();
    worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
    assert!(worker.overload.report.queue_delay > DELAY / 2);
}

#[test]
fn earlier_rise_of_the_rtt_is_no_queue_after_a_rebinding_or_losses() {
    for (is_overflowing, rise_age_s) in [(false, 30), (true, 60)] {
        let mut worker = Worker::start(false);
        worker.run_rounds(rise_age_s * ROUNDS_PER_SECOND, |_| true);
        worker.rebind_links();
        worker.is_overflowing = is_overflowing;
        worker.run_rounds(ROUNDS_PER_SECOND, |_| true);
        let report = worker.overload.get_report(worker.now);
        assert_eq!(report, None, "is_overflowing = {is_overflowing}");
    }
}

#[test]
fn link_without_a_delay_is_exempt_from_a_lasting_queue_of_other_clients() {
    let mut worker = Worker::start(false);
    worker.is_overflowing = true;
    for expected_count in [0, 10] {
        worker.run_rounds(11 * ROUNDS_PER_SECOND, |index| index >= 10);
        let links = worker.links.iter();
        let exempt = links.filter(|link| link.overload.is_outside_queue());
        assert_eq!(exempt.count(), expected_count);
    }
    assert!(worker.links[0].overload.is_outside_queue());
}

#[test]
#[should_panic(expected = "a link without a delay is limited")]
fn known_issue_delays_and_losses_of_other_clients_limit_no_upload() {
    let mut worker = Worker::start(true);
    worker.is_overflowing = true;
    for _ in 0..20 * ROUNDS_PER_SECOND {
        worker.run_rounds(1, |index| index >= 10);
        assert!(
            worker.links[0].overload.is_outside_queue() || worker.overload.bulk_rate >= UPLOAD_RATE,
            "a link without a delay is limited"
        );
    }
}

#[test]
fn link_with_prompt_answers_does_not_wait_for_a_delay_of_other_clients() {
    let mut worker = Worker::start(false);
    let (start, link) = (worker.now, &mut worker.links[0]);
    let reported_delay = Duration::from_secs(2);
    link.set_queue_delay(start, reported_delay);
    assert_eq!(link.overload.get_queue_delay(start), reported_delay);
    let now = start + Duration::from_millis(500);
    link.health.on_round_trip(now, now - BASE_RTT);
    link.set_queue_delay(now, reported_delay);
    assert_eq!(link.overload.get_queue_delay(now), 2 * BASE_RTT);
}

#[test]
fn probes_are_spaced_before_any_report_and_more_for_a_standby() {
    let mut worker = Worker::start(false);
    let (now, link) = (worker.now, &mut worker.links[0]);
    link.health.on_probe_sent(now);
    let get_spacing_ms = |link: &Link| (link.get_earliest_probe_time(now) - now).as_millis();
    assert_eq!(get_spacing_ms(link), 100);
    link.set_queue_delay(now, 2 * DELAY);
    assert_eq!(get_spacing_ms(link), 200);
    link.replace_probe_role(ProbeRole::StandbyGateway);
    assert_eq!(get_spacing_ms(link), 500);
}

#[test]
fn long_queue_holds_one_probe_and_a_standbys_report_lasts_until_the_next() {
    let mut worker = Worker::start(false);
    let (now, link) = (worker.now, &mut worker.links[0]);
    let queue_delay = Duration::from_millis(900);
    link.health.on_probe_sent(now);
    link.set_queue_delay(now, queue_delay);
    assert_eq!(link.get_earliest_probe_time(now), now + queue_delay);
    link.replace_probe_role(ProbeRole::StandbyGateway);
    link.set_queue_delay(now, queue_delay);
    assert!(link.must_shed_copies(now + Duration::from_secs(2)));
}

#[test]
fn only_copies_to_a_standby_yield_to_a_severe_queue() {
    let mut worker = Worker::start(false);
    let (now, link) = (worker.now, &mut worker.links[0]);
    link.health.on_round_trip(now, now - BASE_RTT);
    for (role, queue_ms, expected) in [
        (ProbeRole::Client, 150, false),
        (ProbeRole::StandbyGateway, 50, false),
        (ProbeRole::StandbyGateway, 150, true),
    ] {
        link.replace_probe_role(role);
        link.set_queue_delay(now, Duration::from_millis(queue_ms));
        assert_eq!(link.must_shed_copies(now), expected, "{role:?} {queue_ms}");
    }
}

#[test]
fn presumed_queue_delays_hedges_and_is_no_report() {
    let mut worker = Worker::start(false);
    let (now, link) = (worker.now, &mut worker.links[0]);
    link.presume_queue_delay(now, 2 * DELAY);
    assert!(link.overload.was_recently_severe(now));
    assert!(!link.overload.has_report_beyond(now));
}
