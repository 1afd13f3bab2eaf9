//! Seeded histories of a forward's records, against a model of its link, its node and its service.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;
use trenza_wire::protocol::OrderTicket;

use super::deadline::{Deadline, MESSAGE_TIMEOUT};
use super::sender::MAX_COPY_CHARGE;
use crate::agent::forward::schedule::{CLOSE_TIMEOUT, STREAM_OVERHEAD, Schedule, WINDOW_LENGTH};

const STEP: Duration = Duration::from_millis(50);
const MAX_RTT_STEP_COUNT: u32 = 14;
/// The last arrival, and the end of the last fault.
const ARRIVAL_DURATION: Duration = Duration::from_secs(60);
const FAULT_DURATION: Duration = Duration::from_secs(400);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Working,
    Outage,
    Refusing,
    /// The node takes streams, and crashes without a record.
    Crashing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Waiting,
    /// The node answers at this time.
    Sent(Instant, Condition),
    InDoubt,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Delivered,
    Reset,
    Dropped,
}

struct Connection {
    accept_time: Instant,
    length: u64,
    is_open: bool,
    deadline: Deadline,
    queue_delay: Duration,
    phase: Phase,
}

struct Model {
    seed: u64,
    schedule: Schedule<()>,
    connections: BTreeMap<u64, Connection>,
    outcomes: BTreeMap<u64, Outcome>,
    seen: HashSet<u64>,
    /// The latest ticket, and the index of its connection.
    ticket: Option<(OrderTicket, u64)>,
}

impl Model {
    fn end_connection(&mut self, index: u64, outcome: Outcome) {
        self.connections.remove(&index);
        self.schedule.remove_connection(index);
        assert_eq!(self.outcomes.insert(index, outcome), None);
    }

    fn handle_events(&mut self, now: Instant, index: u64) {
        let connection = self.connections.get_mut(&index).unwrap();
        let accept_time = connection.accept_time;
        if now == accept_time + STEP {
            self.schedule.set_open(index, connection.is_open);
        }
        match connection.phase {
            Phase::Sent(time, _) if now < time => {}
            Phase::Sent(_, Condition::Working) => {
                self.schedule.handle_delivery(now, index);
                self.end_connection(index, Outcome::Delivered);
            }
            Phase::Sent(..) if connection.is_open => self.end_connection(index, Outcome::Reset),
            Phase::Sent(_, Condition::Refusing) => {
                // An answer to a ping must not extend the life of bytes that turn out to be unseen.
                connection.deadline.handle_progress(now);
                connection.deadline.handle_proof();
                connection.phase = Phase::Waiting;
                self.schedule.handle_refusal(now, index, accept_time, ());
            }
            Phase::Sent(..) => {
                connection.phase = Phase::InDoubt;
                self.schedule.remove_connection(index);
            }
            _ if now
                >= connection.deadline.get_time() + self.schedule.measure_queue_delay(index) =>
            {
                // A stream that is in transit at the deadline gets its answer first.
                let timeout = MESSAGE_TIMEOUT
                    + connection.queue_delay
                    + self.schedule.measure_queue_delay(index);
                let ages = timeout..=timeout + MAX_RTT_STEP_COUNT * STEP;
                assert!(ages.contains(&(now - accept_time)), "seed {}", self.seed);
                self.end_connection(index, Outcome::Dropped);
            }
            _ => {}
        }
    }

    fn open_stream(&mut self, now: Instant, index: u64, condition: Condition, rtt: Duration) {
        let (seed, connection) = (self.seed, &self.connections[&index]);
        let is_known_open = connection.is_open && now > connection.accept_time;
        let length = connection.length.min(MAX_COPY_CHARGE);
        let Some(turn) = self.schedule.take_turn(now, index, 0, length) else {
            assert!(!is_known_open, "seed {seed}: an open client waits");
            return;
        };
        let is_passed = |(other, each): (&u64, &Connection)| {
            *other < index && each.phase == Phase::Waiting && !each.is_open
        };
        assert!(
            is_known_open || !self.connections.iter().any(is_passed),
            "seed {seed}"
        );
        if let Some(ticket) = turn.ticket {
            assert!(!is_known_open, "seed {seed}");
            match self.ticket.replace((ticket, index)) {
                Some((previous, other)) if previous.chain == ticket.chain => {
                    assert!(
                        ticket.index == previous.index + 1 && other < index,
                        "seed {seed}"
                    );
                }
                _ => assert_eq!(ticket.index, 0, "seed {seed}"),
            }
        }
        if condition != Condition::Refusing {
            assert!(self.seen.insert(index), "seed {seed}: repeated bytes");
        }
        let connection = self.connections.get_mut(&index).unwrap();
        connection.phase = Phase::Sent(now + rtt, condition);
        connection.queue_delay += turn.queue_delay;
        connection.deadline.add_queue_delay(turn.queue_delay);
    }

    fn measure_window(&self) -> u64 {
        let is_charged =
            |each: &&Connection| matches!(each.phase, Phase::Sent(..)) && !each.is_open;
        (self.connections.values().filter(is_charged))
            .map(|each| STREAM_OVERHEAD + each.length.min(MAX_COPY_CHARGE))
            .sum()
    }
}

/// Returns how many connections have had each outcome.
fn run_history(seed: u64) -> [usize; 3] {
    let mut random = StdRng::seed_from_u64(seed);
    let (start, rtt) = (
        Instant::now(),
        STEP * random.random_range(2..MAX_RTT_STEP_COUNT),
    );
    let mut model = Model {
        seed,
        schedule: Schedule::default(),
        connections: BTreeMap::new(),
        outcomes: BTreeMap::new(),
        seen: HashSet::new(),
        ticket: None,
    };
    let (mut now, mut condition, mut change_time) = (start, Condition::Working, start);
    let (mut connection_count, mut working_time) = (0, start);
    while now < start + ARRIVAL_DURATION || !model.connections.is_empty() {
        now += STEP;
        if now >= change_time {
            use Condition::{Crashing, Outage, Refusing, Working};
            let (faults, is_over) = (
                [Working, Outage, Refusing, Crashing],
                now > start + FAULT_DURATION,
            );
            condition = faults[random.random_range(0..4) * usize::from(!is_over)];
            change_time = now + STEP * (1 << random.random_range(0..14));
        }
        if now < start + ARRIVAL_DURATION && random.random_ratio(1, 10) {
            let connection = Connection {
                accept_time: now,
                length: 100 * 10_u64.pow(random.random_range(0..6)),
                is_open: random.random_ratio(1, 5),
                deadline: Deadline::new(now),
                queue_delay: Duration::ZERO,
                phase: Phase::Waiting,
            };
            let index = model.schedule.add_connection(now, ());
            model.connections.insert(index, connection);
            connection_count += 1;
        }
        for index in Vec::from_iter(model.connections.keys().copied()) {
            model.handle_events(now, index);
        }
        if condition != Condition::Working {
            working_time = now;
        }
        let mut waiting = model
            .connections
            .iter()
            .filter(|(_, each)| each.phase == Phase::Waiting);
        let waiting = Vec::from_iter(
            waiting
                .by_ref()
                .map(|(index, each)| (*index, each.accept_time)),
        );
        for (index, accept_time) in waiting
            .into_iter()
            .filter(|_| condition != Condition::Outage)
        {
            let wait = now - working_time.max(accept_time);
            assert!(
                wait < Duration::from_secs(15),
                "seed {seed}: the queue has stalled"
            );
            model.open_stream(now, index, condition, rtt);
        }
        let max_length = WINDOW_LENGTH + STREAM_OVERHEAD + MAX_COPY_CHARGE;
        assert!(model.measure_window() < max_length, "seed {seed}");
    }
    assert_eq!(model.outcomes.len(), connection_count, "seed {seed}");
    assert!(!model.schedule.has_backlog(now), "seed {seed}");
    [Outcome::Delivered, Outcome::Reset, Outcome::Dropped]
        .map(|outcome| (model.outcomes.values().filter(|each| **each == outcome)).count())
}

#[test]
fn each_record_ends_once_and_unseen_bytes_are_dropped_only_at_their_deadline() {
    let counts = Vec::from_iter((0..100).map(run_history));
    assert!((0..3).all(|index| counts.iter().any(|each| each[index] > 0)));
}

/// The link takes one message in 15 s, so the last one waits for an hour.
#[test]
fn a_backlog_that_is_being_delivered_does_not_expire() {
    let (start, mut schedule) = (Instant::now(), Schedule::default());
    let (mut now, deadline) = (start, Deadline::new(start));
    for index in Vec::from_iter((0..240).map(|_| schedule.add_connection(start, ()))) {
        assert!(now < deadline.get_time() + schedule.measure_queue_delay(index));
        assert!(schedule.take_turn(now, index, 0, MAX_COPY_CHARGE).is_some());
        now += Duration::from_secs(15);
        schedule.handle_delivery(now, index);
    }
}

/// Endless streams and messages arrive in a random order, and each message takes one step.
#[test]
fn messages_pass_endless_streams_in_order_and_within_two_windows() {
    for seed in 0..100 {
        let (mut random, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
        let (mut schedule, mut waiting) = (Schedule::default(), Vec::new());
        for _ in 0..200 {
            let (index, is_closed) = (schedule.add_connection(now, ()), random.random());
            if is_closed {
                schedule.set_closed(index);
            }
            waiting.push((index, is_closed, random.random_range(0..MAX_COPY_CHARGE)));
        }
        let (start, mut stream_length, mut previous_index) = (now, 0, 0);
        while waiting.iter().any(|(_, is_closed, _)| *is_closed) {
            let (mut in_transit, mut message_length) = (Vec::new(), 0);
            waiting.retain(|&(index, is_closed, length)| {
                if schedule.take_turn(now, index, 0, length).is_none() {
                    return true;
                }
                if is_closed {
                    assert!(std::mem::replace(&mut previous_index, index) < index);
                    assert!(message_length < WINDOW_LENGTH, "seed {seed}");
                    let is_passing = stream_length + message_length >= WINDOW_LENGTH;
                    assert!(!is_passing || now >= start + CLOSE_TIMEOUT, "seed {seed}");
                    message_length += STREAM_OVERHEAD + length;
                    in_transit.push(index);
                } else {
                    assert!(stream_length < WINDOW_LENGTH, "seed {seed}");
                    stream_length += STREAM_OVERHEAD + length;
                }
                false
            });
            now += STEP;
            (in_transit.into_iter()).for_each(|index| schedule.handle_delivery(now, index));
            assert!(now < start + 3 * CLOSE_TIMEOUT, "seed {seed}");
        }
    }
}

#[test]
fn a_confirmation_that_precedes_a_refusal_releases_no_other_message() {
    let (start, mut schedule) = (Instant::now(), Schedule::default());
    let [first, second] = [(); 2].map(|()| schedule.add_connection(start, ()));
    schedule.handle_refusal(start, first, start, ());
    let now = schedule.get_turn_time(first).unwrap();
    assert!(schedule.take_turn(now, first, 0, 0).is_some());
    schedule.handle_confirmation(now, first);
    assert!(schedule.take_turn(now + STEP, second, 0, 0).is_none());
    assert_eq!(schedule.measure_queue_delay(second), Duration::ZERO);
}

#[test]
fn a_backlog_that_has_paused_with_nothing_in_transit_begins_a_new_chain() {
    let (start, mut schedule) = (Instant::now(), Schedule::default());
    let indices = [(); 3].map(|()| schedule.add_connection(start, ()));
    let tickets = (indices.into_iter().zip([1000, 1100, 9000])).map(|(index, time_ms)| {
        let now = start + Duration::from_millis(time_ms);
        let turn = schedule.take_turn(now, index, 0, 0).unwrap();
        schedule.handle_delivery(now, index);
        turn.ticket.unwrap().index
    });
    assert_eq!(Vec::from_iter(tickets), [0, 1, 0]);
}

#[test]
fn the_deadline_counts_from_the_oldest_undelivered_byte() {
    let start = Instant::now();
    let (mut deadline, [input_time, answer_time]) = (
        Deadline::new(start),
        [1, 2].map(|count| start + 100 * count * STEP),
    );
    for (time, length) in [(start, 0), (input_time, 10), (answer_time, 20)] {
        deadline.handle_input(time, length);
    }
    deadline.handle_progress(answer_time);
    assert_eq!(deadline.get_time(), answer_time + MESSAGE_TIMEOUT);
    deadline.handle_proof();
    assert_eq!(deadline.get_time(), input_time + MESSAGE_TIMEOUT);
}
