//! Seeded histories of a program, a link and a relay that may be late.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SEED_COUNT: u64 = 5000;

#[derive(Clone, Copy, Debug)]
enum Event {
    Fin,
    /// The relay sees this many segments after the FIN.
    Segments(u32),
    Reset,
    PortReuse,
    Progress,
    Answer,
    Delivery,
}

/// Times are in milliseconds. The relay sees the reset at `RESET_TIME`.
#[derive(Debug)]
struct History {
    role: Role,
    reset: Reset,
    events: Vec<(u64, Event)>,
}

const RESET_TIME: u64 = 10_000;
const FIN_SEGMENT_COUNT: u32 = u32::MAX;

#[derive(Debug, Default)]
struct Outcome {
    /// From the reset until forwarding first stopped, and until the abort.
    stop_delay: Option<Duration>,
    abort_delay: Option<Duration>,
}

impl History {
    fn generate(random: &mut StdRng) -> Self {
        let mut generate_age = || {
            let max_ms = [1, 40, 1000, 100_000][random.random_range(0..4)];
            Duration::from_millis(random.random_range(0..max_ms))
        };
        let (data_age, ack_age) = (generate_age(), generate_age());
        let reset = Reset {
            has_fin: random.random(),
            has_segment_in_flight: random.random(),
            has_exchanged_data: random.random(),
            may_have_unread_input: false,
            data_age,
            ack_age,
            segment_count: FIN_SEGMENT_COUNT.wrapping_add(random.random_range(1..4)),
        };
        let mut events = vec![(RESET_TIME, Event::Reset)];
        for _ in 0..random.random_range(0..5) {
            events.push((random.random_range(0..2 * RESET_TIME), Event::Progress));
        }
        if reset.has_fin && random.random() {
            events.push((0, Event::Fin));
        }
        Self {
            role: [Role::Client, Role::Service][random.random_range(0..2)],
            reset,
            events,
        }
    }

    /// Also asserts that `Closed` and `Aborted` are final, and that only a response reaches neither.
    fn run(&mut self) -> Outcome {
        let (start, mut outbound) = (Instant::now(), Outbound::new(self.role));
        let convert_time = |time_ms| start + Duration::from_millis(time_ms);
        self.events.sort_by_key(|(time_ms, _)| *time_ms);
        let (mut events, mut outcome) = (self.events.iter().peekable(), Outcome::default());
        let mut now = start;
        loop {
            let (previous, timeout) = (outbound.state(), outbound.get_timeout());
            let event = events.next_if(|(ms, _)| timeout.is_none_or(|end| convert_time(*ms) < end));
            let Some(time) = event.map(|(time_ms, _)| convert_time(*time_ms)).or(timeout) else {
                let is_response = self.reset.may_have_unread_input;
                assert!(is_response || matches!(previous, State::Closed | State::Aborted));
                return outcome;
            };
            // A timeout that has already passed is handled at once.
            now = now.max(time);
            match event.map(|(_, event)| event) {
                Some(Event::Fin) => outbound.handle_segment_count(now, FIN_SEGMENT_COUNT),
                Some(Event::Segments(count)) => {
                    outbound.handle_segment_count(now, FIN_SEGMENT_COUNT.wrapping_add(*count))
                }
                Some(Event::Reset) => outbound.handle_reset(now, &self.reset),
                Some(Event::PortReuse) => outbound.handle_port_reuse(),
                Some(Event::Progress) => outbound.handle_progress(now),
                Some(Event::Answer) => outbound.handle_answer(now),
                Some(Event::Delivery) => outbound.handle_delivery(),
                None => outbound.handle_timeout(now),
            }
            if matches!(previous, State::Closed | State::Aborted) {
                assert_eq!(outbound.state(), previous, "{self:?}");
            }
            let delay = now - convert_time(RESET_TIME);
            if !outbound.may_forward() {
                outcome.stop_delay.get_or_insert(delay);
            }
            if outbound.state() == State::Aborted {
                outcome.abort_delay.get_or_insert(delay);
            }
        }
    }
}

fn check_histories(property: impl Fn(&mut History, &mut StdRng) -> bool) {
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let mut history = History::generate(&mut random);
        assert!(
            property(&mut history, &mut random),
            "seed {seed}: {history:?}"
        );
    }
}

#[test]
fn a_reused_port_never_aborts_a_closed_clients_message() {
    check_histories(|history, random| {
        (history.role, history.reset.has_fin) = (Role::Client, true);
        // The SYN is one more segment, and comes after the client has discarded its socket.
        history.reset.segment_count += 1;
        history.reset.ack_age += MIN_RESET_DELAY;
        let reuse_time = random.random_range(RESET_TIME - 1000..=RESET_TIME + 3500);
        history.events.push((reuse_time, Event::PortReuse));
        (history.events).push((random.random_range(0..2 * RESET_TIME), Event::Delivery));
        history.run().abort_delay.is_none()
    });
}

#[test]
fn only_a_recent_segment_may_be_the_syn_of_a_reused_port() {
    check_histories(|history, random| {
        (history.role, history.reset.has_fin) = (Role::Client, true);
        (
            history.reset.has_segment_in_flight,
            history.reset.has_exchanged_data,
        ) = (false, false);
        let (count, age_ms) = (random.random_range(1..5), random.random_range(0..2000));
        history.reset.segment_count = FIN_SEGMENT_COUNT.wrapping_add(count + 1);
        history.events.extend([
            (0, Event::Fin),
            (RESET_TIME - 1 - age_ms, Event::Segments(count)),
            (RESET_TIME - 1, Event::Segments(count)),
            (
                RESET_TIME - 1 + random.random_range(0..3500),
                Event::PortReuse,
            ),
        ]);
        let is_abort = Duration::from_millis(age_ms) >= SEGMENT_CHECK_INTERVAL;
        history.run().abort_delay.is_some() == is_abort
    });
}

#[test]
fn a_reset_that_answers_the_relays_segment_never_delays_a_closed_programs_message() {
    check_histories(|history, _| {
        (history.reset.has_fin, history.reset.has_segment_in_flight) = (true, true);
        history.run().stop_delay.is_none()
    });
}

#[test]
fn a_request_without_a_fin_is_aborted_within_the_minimum_delay_of_its_last_byte() {
    check_histories(|history, random| {
        (history.role, history.reset.has_fin) = (Role::Client, false);
        let reuse_time = random.random_range(RESET_TIME - 50..RESET_TIME + 50);
        history.events.push((reuse_time, Event::PortReuse));
        let limit = MIN_RESET_DELAY.saturating_sub(history.reset.data_age);
        history
            .run()
            .abort_delay
            .is_some_and(|delay| delay <= limit)
    });
}

#[test]
fn nothing_is_forwarded_after_a_reset_that_no_close_explains() {
    check_histories(|history, random| {
        history.reset.has_segment_in_flight = false;
        match random.random() {
            true => history.reset.has_exchanged_data = false,
            false => history.reset.data_age += MAX_CLOSE_DELAY,
        }
        let mut limit = REUSE_TIMEOUT;
        if random.random() {
            history.events.push((0, Event::Fin));
            history.reset.segment_count = FIN_SEGMENT_COUNT.wrapping_add(1);
            // The client repeats its aborted request from the same port.
            let retry_time = random.random_range(RESET_TIME - 50..RESET_TIME + 50);
            history.events.push((retry_time, Event::PortReuse));
            limit = MIN_RESET_DELAY;
        }
        let outcome = history.run();
        outcome.stop_delay == Some(Duration::ZERO)
            && outcome.abort_delay.is_some_and(|delay| delay <= limit)
    });
}

#[test]
fn a_response_that_makes_progress_precedes_its_reset() {
    check_histories(|history, random| {
        (history.role, history.reset.has_exchanged_data) = (Role::Service, true);
        history.reset.data_age = MAX_CLOSE_DELAY.mul_f64(random.random());
        let mut time_ms = RESET_TIME;
        for _ in 0..random.random_range(1..20) {
            time_ms += random.random_range(0..FLUSH_TIMEOUT.as_millis() as u64);
            history.events.push((time_ms, Event::Progress));
        }
        history.events.push((time_ms, Event::Delivery));
        let delivery_delay = Duration::from_millis(time_ms - RESET_TIME);
        let is_closed = history.reset.has_fin && history.reset.has_segment_in_flight;
        let outcome = history.run();
        is_closed
            || (outcome.stop_delay == Some(delivery_delay)
                && outcome.abort_delay == Some(delivery_delay.max(MIN_RESET_DELAY)))
    });
}

/// The outages last up to 5 minutes, and the peer's program reads, or has stopped for good.
#[test]
fn only_a_reader_that_has_stopped_ends_a_response_without_a_fin() {
    check_histories(|history, random| {
        (history.role, history.reset.has_fin) = (Role::Service, false);
        (
            history.reset.has_exchanged_data,
            history.reset.may_have_unread_input,
        ) = (true, true);
        history.events = vec![(RESET_TIME, Event::Reset)];
        let mut time_ms = RESET_TIME + MIN_RESET_DELAY.as_millis() as u64;
        let mut events = Vec::new();
        for _ in 0..random.random_range(0..10) {
            events.extend(
                (0..random.random_range(0..MAX_STALLED_ANSWER_COUNT)).map(|_| Event::Answer),
            );
            events.push(Event::Progress);
        }
        match random.random() {
            true => events.push(Event::Delivery),
            false => events.extend((0..MAX_STALLED_ANSWER_COUNT).map(|_| Event::Answer)),
        }
        for event in events {
            time_ms += random.random_range(0..300_000);
            history.events.push((time_ms, event));
        }
        let (outcome, delay) = (history.run(), Duration::from_millis(time_ms - RESET_TIME));
        outcome.stop_delay == Some(delay) && outcome.abort_delay == Some(delay)
    });
}

#[test]
fn an_unexplained_reset_is_an_abort_although_the_link_is_down() {
    check_histories(|history, _| {
        history.reset.has_segment_in_flight &= !history.reset.has_fin;
        (history.events).retain(|(time_ms, _)| *time_ms <= RESET_TIME);
        let limit = FLUSH_TIMEOUT.max(REUSE_TIMEOUT);
        history
            .run()
            .abort_delay
            .is_some_and(|delay| delay <= limit)
    });
}
