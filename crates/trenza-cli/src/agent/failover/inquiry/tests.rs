//! Seeded schedules of a connector's silence, gateways' failures and the vehicle's outages.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const ROUTES: [Route; 3] = [Route::Primary, Route::Standby, Route::Further];
const STEP_MS: u32 = 10;
const FAULT_MS: u32 = 3000;
const END_MS: u32 = 15_000;
/// A gateway reports a silence from this length on.
const THRESHOLD_MS: u32 = 300;

#[derive(Clone, Debug)]
struct Schedule {
    has_timeout: bool,
    has_alternative: bool,
    timeout_ms: u32,
    rtt_ms: u32,
    /// By route, when its gateway does not hear the connector.
    silences: [Range<u32>; 3],
    /// By route, whether its gateway crashes at `FAULT_MS`.
    crashes: [bool; 3],
    /// The standby is replaced this often during the fault.
    standby_lifetime_ms: u32,
    is_port_closed: bool,
    /// The vehicle's outage.
    outage: Range<u32>,
    /// By route, how long after the outage its connection recovers.
    recovery_delays_ms: [u32; 3],
    /// How long the further gateway's first query is delayed after its handshake.
    query_delay_ms: u32,
}

#[derive(Debug, Default)]
struct Outcome {
    diversion: Option<(u32, Route)>,
    failure_ms: Option<u32>,
    query_times_ms: Vec<u32>,
    dial_count: u32,
}

enum Packet {
    Handshake,
    Query,
    Report(ConnectorReport),
}

impl Schedule {
    /// The connector is silent for good, and nothing else fails.
    fn generate(rng: &mut StdRng) -> Self {
        Self {
            has_timeout: true,
            has_alternative: true,
            timeout_ms: [600, 2000][rng.random_range(0..2)],
            rtt_ms: 20 * rng.random_range(1..=33),
            silences: ROUTES.map(|_| FAULT_MS..END_MS),
            crashes: [false; 3],
            standby_lifetime_ms: END_MS,
            is_port_closed: false,
            outage: 0..0,
            recovery_delays_ms: [0; 3],
            query_delay_ms: 0,
        }
    }

    fn add_outage(&mut self, rng: &mut StdRng) {
        let start = FAULT_MS + rng.random_range(0..3000);
        self.outage = start..start + rng.random_range(0..5000);
        self.recovery_delays_ms = ROUTES.map(|_| rng.random_range(0..100));
    }

    fn create_report(&self, time_ms: u32, index: usize, is_answer: bool) -> ConnectorReport {
        let silence = &self.silences[index];
        let silence_ms = silence.contains(&time_ms).then(|| time_ms - silence.start);
        let state = match silence_ms.filter(|length| *length >= THRESHOLD_MS) {
            None => ConnectorState::Answering,
            Some(500..) if self.is_port_closed => ConnectorState::PortClosed,
            Some(length) => ConnectorState::Silent {
                failover_in_ms: self.timeout_ms.saturating_sub(length),
            },
        };
        ConnectorReport {
            state,
            has_alternative: self.has_alternative && state != ConnectorState::Answering,
            is_answer,
        }
    }

    fn run(&self) -> Outcome {
        let (epoch, mut outcome) = (Instant::now(), Outcome::default());
        let mut inquiry = Inquiry::new(self.has_timeout);
        // By route: the packets under way with their arrival times, and the gateway's latest state.
        let mut packets: [Vec<(u32, Packet)>; 3] = Default::default();
        let (mut states, mut has_further) = ([None; 3], false);
        for index in 0..2 {
            inquiry.add_gateway(epoch, ROUTES[index]);
            packets[index].push((self.rtt_ms / 2, Packet::Query));
        }
        for time_ms in (0..END_MS).step_by(STEP_MS as usize) {
            let now = epoch + Duration::from_millis(time_ms.into());
            let arrival_ms = time_ms + self.rtt_ms / 2;
            let mut is_woken = inquiry.get_wake_time().is_some_and(|time| time <= now);
            if time_ms > FAULT_MS && time_ms % self.standby_lifetime_ms == 0 {
                inquiry.add_gateway(now, Route::Standby);
                (packets[1], states[1]) = (vec![(arrival_ms, Packet::Query)], None);
                is_woken = true;
            }
            for (index, packets) in packets.iter_mut().enumerate() {
                if self.crashes[index] && time_ms >= FAULT_MS {
                    continue;
                }
                let outage = self.outage.start..self.outage.end + self.recovery_delays_ms[index];
                let is_due =
                    |(time, _): &mut (u32, Packet)| *time <= time_ms && !outage.contains(&time_ms);
                let mut query_count = 0;
                for (_, packet) in packets.extract_if(.., is_due) {
                    match packet {
                        Packet::Handshake => inquiry.record_handshake(now),
                        Packet::Query => query_count += 1,
                        Packet::Report(report) => {
                            inquiry.record_report(now, ROUTES[index], report);
                            is_woken = true;
                        }
                    }
                }
                let report = self.create_report(time_ms, index, query_count > 0);
                let state = match report.state {
                    ConnectorState::Silent { failover_in_ms } => ConnectorState::Silent {
                        failover_in_ms: failover_in_ms.min(1),
                    },
                    state => state,
                };
                if query_count > 0 || states[index].is_some_and(|previous| previous != state) {
                    states[index] = Some(state);
                    packets.extend(
                        (0..query_count.max(1)).map(|_| (arrival_ms, Packet::Report(report))),
                    );
                }
            }
            while let Some(action) = is_woken.then(|| inquiry.poll_action(now)).flatten() {
                match action {
                    Action::Query(route) => {
                        outcome.query_times_ms.push(time_ms);
                        packets[route as usize].push((arrival_ms, Packet::Query));
                    }
                    Action::Divert(route) => {
                        outcome.diversion.get_or_insert((time_ms, route));
                    }
                    Action::Fail => assert_eq!(outcome.failure_ms.replace(time_ms), None),
                }
            }
            assert!(
                inquiry.get_wake_time().is_none_or(|time| time > now),
                "{self:?}"
            );
            if std::mem::replace(&mut has_further, inquiry.needs_further_gateway()) != has_further {
                (packets[2], states[2]) = (Vec::new(), None);
                inquiry.remove_gateway(Route::Further);
                if has_further {
                    outcome.dial_count += 1;
                    inquiry.add_gateway(now, Route::Further);
                    let query_ms = arrival_ms + self.rtt_ms + self.query_delay_ms;
                    packets[2].push((time_ms + self.rtt_ms, Packet::Handshake));
                    packets[2].push((query_ms, Packet::Query));
                }
            }
        }
        outcome
    }
}

fn run_schedules(
    adapt: impl Fn(&mut Schedule, &mut StdRng),
    check: impl Fn(&Schedule, &Outcome) -> bool,
) {
    for seed in 0..2000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut schedule = Schedule::generate(&mut rng);
        adapt(&mut schedule, &mut rng);
        let outcome = schedule.run();
        assert!(
            check(&schedule, &outcome),
            "seed {seed}: {schedule:?} {outcome:?}"
        );
    }
}

fn crash_gateways(schedule: &mut Schedule, rng: &mut StdRng) {
    schedule.crashes = ROUTES.map(|_| rng.random());
    schedule.crashes[rng.random_range(0..2)] = false;
}

#[test]
fn a_silent_connector_fails_at_its_timeout_whichever_gateways_crash_with_it() {
    run_schedules(crash_gateways, |schedule, outcome| {
        let (Some(time_ms), Some((diversion_ms, route))) = (outcome.failure_ms, outcome.diversion)
        else {
            return false;
        };
        // With a timeout of 600 ms and the new stream's half RTT, this is within 1 s plus 3 RTTs.
        let latest_ms = FAULT_MS + schedule.timeout_ms + 400 + schedule.rtt_ms * 5 / 2;
        (FAULT_MS + schedule.timeout_ms..=latest_ms).contains(&time_ms)
            && diversion_ms <= FAULT_MS + 1000 + schedule.rtt_ms * 5 / 2
            && !schedule.crashes[route as usize]
    });
}

#[test]
fn a_silent_connector_fails_after_an_outage_and_a_later_crash() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        crash_gateways(schedule, rng);
        schedule.add_outage(rng);
    };
    run_schedules(adapt, |_, outcome| outcome.failure_ms.is_some());
}

#[test]
fn a_connector_that_one_gateway_hears_never_fails_and_the_queries_end() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        let index = rng.random_range(0..3);
        crash_gateways(schedule, rng);
        (schedule.silences[index], schedule.crashes[index]) = (0..0, false);
        schedule.is_port_closed = rng.random();
        schedule.add_outage(rng);
    };
    run_schedules(adapt, |_, outcome| {
        outcome.failure_ms.is_none()
            && outcome.query_times_ms.len() < 30
            && outcome.query_times_ms.last() < Some(&(END_MS - 1000))
    });
}

#[test]
fn a_gateway_that_recovers_late_from_an_outage_prevents_a_verdict() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        let index = rng.random_range(0..3);
        crash_gateways(schedule, rng);
        (schedule.silences[index], schedule.crashes[index]) = (0..0, false);
        let start = FAULT_MS - 500 + rng.random_range(0..500 + schedule.timeout_ms);
        schedule.outage = start..start + rng.random_range(3500..7000);
        schedule.recovery_delays_ms[index] = rng.random_range(0..1500);
    };
    run_schedules(adapt, |_, outcome| outcome.failure_ms.is_none());
}

#[test]
fn a_further_gateway_that_has_completed_its_handshake_may_answer_late() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        schedule.silences[2] = 0..0;
        schedule.query_delay_ms = rng.random_range(0..1500);
    };
    run_schedules(adapt, |_, outcome| outcome.failure_ms.is_none());
}

#[test]
fn an_outage_delays_a_verdict_only_beside_a_crashed_gateway_and_no_diversion() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        crash_gateways(schedule, rng);
        schedule.outage = FAULT_MS..FAULT_MS + rng.random_range(3000..6000);
    };
    run_schedules(adapt, |schedule, outcome| {
        let usual_ms = schedule.outage.end + 400 + schedule.rtt_ms * 4;
        let recovery_ms = 2000 * u32::from(schedule.crashes.contains(&true));
        (outcome.failure_ms).is_some_and(|time| time <= usual_ms + recovery_ms)
            && (outcome.diversion).is_some_and(|(time, _)| time <= usual_ms)
    });
}

#[test]
fn a_pause_below_the_timeout_fails_nothing_whatever_the_outage() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        let length_ms = rng.random_range(0..schedule.timeout_ms);
        schedule.silences = ROUTES.map(|_| FAULT_MS..FAULT_MS + length_ms);
        crash_gateways(schedule, rng);
        schedule.add_outage(rng);
    };
    run_schedules(adapt, |_, outcome| outcome.failure_ms.is_none());
}

#[test]
fn a_pause_of_one_and_a_half_seconds_causes_no_handshake_on_a_modem() {
    let adapt = |schedule: &mut Schedule, _: &mut StdRng| {
        schedule.timeout_ms = 2000;
        schedule.silences = ROUTES.map(|_| FAULT_MS..FAULT_MS + 1600);
    };
    run_schedules(adapt, |_, outcome| {
        outcome.dial_count == 0 && outcome.query_times_ms.len() < 8
    });
}

#[test]
fn silence_fails_no_stream_without_a_timeout_or_an_alternative() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        schedule.has_timeout = rng.random();
        schedule.has_alternative = !schedule.has_timeout;
        crash_gateways(schedule, rng);
    };
    run_schedules(adapt, |schedule, outcome| {
        outcome.failure_ms.is_none()
            && outcome.dial_count == 0
            && outcome.diversion.is_some() == schedule.has_alternative
    });
}

#[test]
fn a_port_that_is_closed_at_every_gateway_fails_any_stream() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        (schedule.has_timeout, schedule.has_alternative) = (rng.random(), rng.random());
        schedule.is_port_closed = true;
    };
    run_schedules(adapt, |schedule, outcome| {
        (outcome.failure_ms).is_some_and(|time| time <= FAULT_MS + 550 + schedule.rtt_ms * 5 / 2)
    });
}

#[test]
fn a_gateway_that_gives_no_reports_prevents_a_verdict() {
    let (now, mut inquiry) = (Instant::now(), Inquiry::new(true));
    inquiry.record_refusal(Route::Standby);
    inquiry.add_gateway(now, Route::Primary);
    let report = ConnectorReport {
        state: ConnectorState::Silent { failover_in_ms: 0 },
        has_alternative: true,
        is_answer: true,
    };
    inquiry.record_report(now, Route::Primary, report);
    assert_eq!(inquiry.poll_action(now), None);
    inquiry.remove_gateway(Route::Standby);
    assert_eq!(
        inquiry.poll_action(now),
        Some(Action::Divert(Route::Primary))
    );
    assert_eq!(inquiry.poll_action(now), Some(Action::Fail));
}

#[test]
fn the_session_follows_the_first_gateway_that_finds_a_successor() {
    let (now, mut inquiry) = (Instant::now(), Inquiry::new(false));
    let mut report = ConnectorReport {
        state: ConnectorState::Ended,
        has_alternative: false,
        is_answer: true,
    };
    for route in [Route::Primary, Route::Standby] {
        inquiry.add_gateway(now, route);
        inquiry.record_report(now, route, report);
    }
    let poll_actions =
        |inquiry: &mut Inquiry| Vec::from_iter(std::iter::from_fn(|| inquiry.poll_action(now)));
    assert_eq!(
        poll_actions(&mut inquiry),
        [Action::Divert(Route::Primary), Action::Fail]
    );
    report.has_alternative = true;
    inquiry.record_report(now, Route::Standby, report);
    assert_eq!(poll_actions(&mut inquiry), [Action::Divert(Route::Standby)]);
}

#[test]
fn replacements_of_the_only_live_gateway_do_not_restart_the_check() {
    let adapt = |schedule: &mut Schedule, rng: &mut StdRng| {
        schedule.crashes = [true, false, true];
        schedule.rtt_ms = 20 * rng.random_range(1..=5);
        schedule.standby_lifetime_ms = STEP_MS * rng.random_range(20..100);
    };
    run_schedules(adapt, |schedule, outcome| {
        (outcome.failure_ms).is_some_and(|time| time <= FAULT_MS + schedule.timeout_ms + 600)
    });
}

#[test]
fn the_loss_of_the_gateway_that_hears_the_connector_starts_a_search_and_no_verdict() {
    let (start, mut inquiry) = (Instant::now(), Inquiry::new(true));
    let create_report = |state| ConnectorReport {
        state,
        has_alternative: state != ConnectorState::Answering,
        is_answer: true,
    };
    let silence = create_report(ConnectorState::Silent { failover_in_ms: 0 });
    for (route, report) in [
        (Route::Primary, silence),
        (Route::Standby, create_report(ConnectorState::Answering)),
    ] {
        inquiry.add_gateway(start, route);
        inquiry.record_report(start, route, report);
    }
    assert_eq!(inquiry.poll_action(start), None);
    inquiry.remove_gateway(Route::Standby);
    let mut now = start + Duration::from_secs(10);
    assert_eq!(
        inquiry.poll_action(now),
        Some(Action::Query(Route::Primary))
    );
    assert!(inquiry.needs_further_gateway() && inquiry.is_fault_partial());
    inquiry.add_gateway(now, Route::Further);
    let search_end = now + MAX_ANSWER_TIMEOUT;
    while now < search_end {
        now += QUERY_INTERVAL;
        inquiry.record_report(now, Route::Primary, silence);
        while let Some(action) = inquiry.poll_action(now) {
            assert_ne!(action, Action::Fail);
        }
    }
}

#[test]
fn the_only_gateway_that_hears_the_connector_may_restart_within_the_answer_timeout() {
    let (mut now, mut inquiry) = (Instant::now(), Inquiry::new(true));
    inquiry.add_gateway(now, Route::Primary);
    inquiry.add_gateway(now, Route::Standby);
    inquiry.record_report(now, Route::Primary, ANSWERING);
    let mut run_for = |inquiry: &mut _, duration| {
        answer_with_silence(inquiry, &mut now, &[Route::Standby], duration)
    };
    assert!(!run_for(&mut inquiry, 4 * MAX_ANSWER_TIMEOUT));
    inquiry.remove_gateway(Route::Primary);
    assert!(!run_for(&mut inquiry, MAX_ANSWER_TIMEOUT));
    assert!(run_for(&mut inquiry, QUERY_INTERVAL));
}

#[test]
fn repeated_outages_delay_a_verdict_only_by_the_longest_recovery() {
    let (start, mut inquiry) = (Instant::now(), Inquiry::new(true));
    inquiry.add_gateway(start, Route::Primary);
    inquiry.add_gateway(start, Route::Standby);
    let (mut now, duration) = (start, Duration::from_millis(1200));
    while !answer_with_silence(&mut inquiry, &mut now, &[Route::Primary], duration) {
        now += duration;
        assert!(now < start + MAX_ANSWER_TIMEOUT + 2 * duration);
    }
}

/// Answers the queries to `routes` with a timed-out silence for `duration`. Returns whether the streams fail.
fn answer_with_silence(
    inquiry: &mut Inquiry,
    now: &mut Instant,
    routes: &[Route],
    duration: Duration,
) -> bool {
    let (end, mut has_failed) = (*now + duration, false);
    let report = ConnectorReport {
        state: ConnectorState::Silent { failover_in_ms: 0 },
        has_alternative: true,
        is_answer: true,
    };
    while *now < end {
        for route in routes {
            inquiry.record_report(*now, *route, report);
        }
        while let Some(action) = inquiry.poll_action(*now) {
            has_failed |= action == Action::Fail;
        }
        *now += QUERY_INTERVAL;
    }
    has_failed
}

const ANSWERING: ConnectorReport = ConnectorReport {
    state: ConnectorState::Answering,
    has_alternative: false,
    is_answer: true,
};

#[test]
fn a_replaced_standby_that_hears_the_connector_still_prevents_a_verdict() {
    for has_answered in [false, true] {
        let (mut now, mut inquiry) = (Instant::now(), Inquiry::new(true));
        inquiry.add_gateway(now, Route::Primary);
        inquiry.add_gateway(now, Route::Standby);
        assert!(!inquiry.retain_gateway(Route::Standby));
        answer_with_silence(&mut inquiry, &mut now, &[Route::Primary], QUERY_INTERVAL);
        if has_answered {
            inquiry.record_report(now, Route::Standby, ANSWERING);
        }
        assert!(inquiry.retain_gateway(Route::Standby));
        inquiry.add_gateway(now, Route::Standby);
        assert!(!inquiry.retain_gateway(Route::Standby));
        inquiry.record_report(now, Route::Replaced, ANSWERING);
        let routes = [Route::Primary, Route::Standby];
        assert!(!answer_with_silence(
            &mut inquiry,
            &mut now,
            &routes,
            3 * MAX_ANSWER_TIMEOUT
        ));
        assert!(!inquiry.is_replaced_obsolete());
        assert!(answer_with_silence(
            &mut inquiry,
            &mut now,
            &[Route::Primary, Route::Standby, Route::Replaced],
            MAX_ANSWER_TIMEOUT
        ));
        assert!(inquiry.is_replaced_obsolete());
    }
}

#[test]
fn a_gateway_that_has_not_reported_an_old_fault_gets_the_whole_answer_timeout() {
    let (mut now, mut inquiry) = (Instant::now(), Inquiry::new(true));
    inquiry.add_gateway(now, Route::Primary);
    inquiry.record_report(now, Route::Primary, ANSWERING);
    assert_eq!(inquiry.poll_action(now), None);
    now += Duration::from_secs(10);
    inquiry.add_gateway(now, Route::Standby);
    let mut run =
        |duration| answer_with_silence(&mut inquiry, &mut now, &[Route::Standby], duration);
    assert!(!run(MAX_ANSWER_TIMEOUT));
    assert!(run(MAX_ANSWER_TIMEOUT));
}

#[test]
fn a_replaced_primary_stays_until_its_successor_hears_the_connector() {
    let (mut now, mut inquiry) = (Instant::now(), Inquiry::new(true));
    inquiry.add_gateway(now, Route::Primary);
    inquiry.record_report(now, Route::Primary, ANSWERING);
    assert!(inquiry.retain_gateway(Route::Primary));
    inquiry.add_gateway(now, Route::Primary);
    assert!(!inquiry.is_replaced_obsolete());
    let routes = [Route::Primary];
    assert!(!answer_with_silence(
        &mut inquiry,
        &mut now,
        &routes,
        MAX_ANSWER_TIMEOUT / 2
    ));
    inquiry.record_report(now, Route::Replaced, ANSWERING);
    assert!(!answer_with_silence(
        &mut inquiry,
        &mut now,
        &routes,
        3 * MAX_ANSWER_TIMEOUT
    ));
    assert!(!inquiry.is_replaced_obsolete());
    inquiry.record_report(now, Route::Primary, ANSWERING);
    assert!(inquiry.is_replaced_obsolete());
}

#[test]
fn a_further_gateway_gets_the_whole_answer_timeout_after_the_first_report_of_an_old_fault() {
    let (mut now, mut inquiry) = (Instant::now(), Inquiry::new(true));
    inquiry.add_gateway(now, Route::Primary);
    inquiry.add_gateway(now, Route::Further);
    let mut run =
        |duration| answer_with_silence(&mut inquiry, &mut now, &[Route::Primary], duration);
    assert!(!run(MAX_ANSWER_TIMEOUT));
    assert!(run(MAX_ANSWER_TIMEOUT));
}
