//! Seeded histories of a service's addresses.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

fn list_addresses() -> [SocketAddr; 2] {
    [1, 2].map(|port| ([127, 0, 0, 1], port).into())
}

/// The first address drops or refuses every attempt, and the second accepts at random times.
#[test]
fn vehicles_take_turns_and_no_waiter_fails_while_an_address_accepts() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut now, mut queue, addresses) =
            (Instant::now(), ConnectionQueue::default(), list_addresses());
        let counts = [(); 4].map(|()| random.random_range(1..40));
        for (vehicle, count) in (0..).zip(counts) {
            for index in 0..count {
                let id = queue.add_waiter(now, vehicle, StreamPosition::default(), (-1, vehicle));
                queue.add_waiter(now, vehicle, StreamPosition::default(), (index, vehicle));
                queue.remove_waiter(id);
            }
        }
        let (mut served, mut accept_time) = (Vec::new(), now);
        while queue.get_oldest_time().is_some() {
            assert_eq!(queue.take_failure(now, &addresses), None, "seed {seed}");
            let attempts =
                Vec::from_iter(std::iter::from_fn(|| queue.start_attempt(now, &addresses)));
            now += Duration::from_millis(random.random_range(1..400));
            for attempt in attempts {
                let mut result =
                    [AttemptResult::Dropped, AttemptResult::Failed][random.random_range(0..2)];
                if attempt.address == addresses[1] && now >= accept_time {
                    result = AttemptResult::Connected {
                        rtt: Duration::ZERO,
                    };
                    accept_time = now + Duration::from_secs(random.random_range(0..9));
                    let (vehicle, waiter) = queue.pop_waiter(attempt).unwrap();
                    queue.release_vehicle(attempt.address, vehicle);
                    served.push(waiter);
                }
                queue.end_attempt(now, attempt, result);
            }
        }
        assert!(served.is_sorted() && served[0].0 == 0, "seed {seed}");
        assert_eq!(
            served.len() as i32,
            counts.iter().sum::<i32>(),
            "seed {seed}"
        );
    }
}

#[test]
fn a_waiter_fails_once_all_addresses_refuse_or_none_accepts_within_the_timeout() {
    let (now, mut queue, addresses) =
        (Instant::now(), ConnectionQueue::default(), list_addresses());
    queue.add_waiter(now, 0, StreamPosition::default(), 1);
    let failure = queue.take_failure(now + CONNECT_TIMEOUT, &addresses);
    assert_eq!(failure, Some((1, Failure::TimedOut)));
    queue.add_waiter(now, 0, StreamPosition::default(), 2);
    for address in addresses {
        assert_eq!(queue.take_failure(now, &addresses), None);
        let attempt = Attempt {
            address,
            vehicle: 0,
        };
        assert_eq!(queue.start_attempt(now, &addresses), Some(attempt));
        queue.end_attempt(now, attempt, AttemptResult::Failed);
    }
    assert_eq!(
        queue.take_failure(now, &addresses),
        Some((2, Failure::Refused))
    );
    assert_eq!(queue.get_oldest_time(), None);
}

#[test]
fn all_waiters_fail_at_the_timeout_of_the_oldest() {
    let (start, mut queue, addresses) =
        (Instant::now(), ConnectionQueue::default(), list_addresses());
    let now = start + CONNECT_TIMEOUT;
    for (time, waiter) in [(start, 1), (now, 2)] {
        queue.add_waiter(time, 0, StreamPosition::default(), waiter);
    }
    for waiter in [1, 2] {
        let failure = queue.take_failure(now, &addresses);
        assert_eq!(failure, Some((waiter, Failure::TimedOut)));
    }
    queue.add_waiter(now, 0, StreamPosition::default(), 3);
    assert_eq!(queue.take_failure(now, &addresses), None);
}

#[test]
fn a_backlog_is_sequential_until_it_has_waited_too_long() {
    let (start, mut queue, [address, _]) =
        (Instant::now(), ConnectionQueue::default(), list_addresses());
    for index in 0..100 {
        queue.add_waiter(start, 0, StreamPosition::default(), index);
    }
    queue.require_order(0);
    let rtt = Duration::from_millis(100);
    for now in (0..16).map(|index| start + index * rtt) {
        let attempts = Vec::from_iter(std::iter::from_fn(|| queue.start_attempt(now, &[address])));
        assert_eq!(attempts.len() > 1, now >= start + MAX_ORDER_DELAY);
        queue.end_attempt(now, attempts[0], AttemptResult::Connected { rtt });
        queue.pop_waiter(attempts[0]).unwrap();
        queue.release_vehicle(address, 0);
    }
}

/// The service stalls, and then completes or confirms the handshakes in any order.
#[test]
fn a_stalled_service_accepts_the_streams_of_each_vehicle_in_order() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut now, mut queue, [address, _]) =
            (Instant::now(), ConnectionQueue::default(), list_addresses());
        let (mut attempts, mut unconfirmed, mut accepted) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..60 {
            // The streams arrive in another order than that of their positions.
            let index = index * 7 % 60;
            queue.add_waiter(
                now,
                random.random_range(0..5),
                StreamPosition { scope: 0, index },
                index,
            );
            attempts.extend(std::iter::from_fn(|| queue.start_attempt(now, &[address])));
        }
        now += STALL_DELAY;
        while accepted.len() < 60 {
            attempts.extend(std::iter::from_fn(|| queue.start_attempt(now, &[address])));
            now += Duration::from_millis(random.random_range(0..20));
            let index = random.random_range(0..attempts.len() + unconfirmed.len());
            if let Some(index) = index.checked_sub(attempts.len()) {
                let (vehicle, waiter) = unconfirmed.swap_remove(index);
                queue.release_vehicle(address, vehicle);
                accepted.push((vehicle, waiter));
            } else if random.random_ratio(1, 5) {
                queue.end_attempt(now, attempts.swap_remove(index), AttemptResult::Dropped);
            } else {
                let (attempt, rtt) = (attempts.swap_remove(index), Duration::ZERO);
                queue.end_attempt(now, attempt, AttemptResult::Connected { rtt });
                unconfirmed.push(queue.pop_waiter(attempt).expect("a surplus connection"));
            }
        }
        accepted.sort_by_key(|(vehicle, _)| *vehicle);
        assert!(accepted.is_sorted(), "seed {seed}");
    }
}

#[test]
fn a_burst_of_one_vehicle_is_concurrent_after_the_first_handshake() {
    let (now, mut queue, [address, _]) =
        (Instant::now(), ConnectionQueue::default(), list_addresses());
    for index in 0..20 {
        queue.add_waiter(now, 0, StreamPosition::default(), index);
    }
    let (attempt, rtt) = (
        queue.start_attempt(now, &[address]).unwrap(),
        Duration::ZERO,
    );
    queue.end_attempt(now, attempt, AttemptResult::Connected { rtt });
    let attempts = std::iter::from_fn(|| queue.start_attempt(now, &[address]));
    assert_eq!(attempts.count(), INITIAL_WINDOW + 1);
}
