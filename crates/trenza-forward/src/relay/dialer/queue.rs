//! The streams that wait for a TCP connection to one service (journal/service-queue.md).
//!
//! Invariant: while the service accepts any connection, no stream fails for waiting. An attempt
//! belongs to no stream. Each established connection goes to the oldest stream of the next vehicle.
//! A stream learns once that the service has failed, and keeps its position until it leaves.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::CONNECT_TIMEOUT;

/// The next address is tried too after this long (RFC 8305 section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The first window fits into a listen backlog of 5, which is a common default.
const INITIAL_WINDOW: usize = 4;
const MAX_WINDOW: usize = 128;
/// A window does not grow for this long after a dropped SYN.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);
/// A SYN counts as dropped after four RTTs and a margin, which doubles with each drop. The kernel
/// would repeat it only after 1 s, and together with the others of its burst.
const MIN_SYN_MARGIN: Duration = Duration::from_millis(10);
const MAX_SYN_MARGIN: Duration = Duration::from_millis(320);

/// `W` is the caller's handle of a waiting stream.
pub struct ConnectionQueue<W> {
    /// By ID, which is the order of arrival.
    waiters: BTreeMap<u64, (Instant, W)>,
    next_id: u64,
    /// The waiters up to this ID have learnt of a failure.
    failed_id: u64,
    /// The IDs of each vehicle. Those of removed waiters are skipped.
    vehicles: HashMap<u64, VecDeque<u64>>,
    /// The keys of `vehicles` in round-robin order.
    rotation: VecDeque<u64>,
    addresses: HashMap<SocketAddr, Address>,
    accept_time: Option<Instant>,
}

#[derive(Default)]
struct Address {
    /// The limit of `attempt_count + unconfirmed_count`, unless it is the initial one.
    window: Option<usize>,
    attempt_count: usize,
    /// Connections whose first segment may be waiting for room in the accept queue.
    unconfirmed_count: usize,
    /// The time and the RTT of the latest handshake.
    handshake: Option<(Instant, Duration)>,
    syn_margin: Duration,
    drop_time: Option<Instant>,
    /// Present while the latest result is an error.
    error_time: Option<Instant>,
}

impl Address {
    fn get_window(&self) -> usize {
        self.window.unwrap_or(INITIAL_WINDOW)
    }
}

#[derive(Clone, Copy)]
pub enum AttemptResult {
    Connected { rtt: Duration },
    Dropped,
    Failed,
}

#[derive(Debug, PartialEq)]
pub enum Failure {
    /// Every address has given an error.
    Refused,
    TimedOut,
}

impl<W> Default for ConnectionQueue<W> {
    fn default() -> Self {
        Self {
            waiters: BTreeMap::new(),
            next_id: 0,
            failed_id: 0,
            vehicles: HashMap::new(),
            rotation: VecDeque::new(),
            addresses: HashMap::new(),
            accept_time: None,
        }
    }
}

impl<W> ConnectionQueue<W> {
    pub fn add_waiter(&mut self, now: Instant, vehicle: u64, waiter: W) -> u64 {
        self.next_id += 1;
        self.waiters.insert(self.next_id, (now, waiter));
        let ids = self.vehicles.entry(vehicle).or_insert_with(|| {
            self.rotation.push_back(vehicle);
            VecDeque::new()
        });
        while ids.front().is_some_and(|id| !self.waiters.contains_key(id)) {
            ids.pop_front();
        }
        ids.push_back(self.next_id);
        self.next_id
    }

    pub fn remove_waiter(&mut self, id: u64) -> Option<W> {
        Some(self.waiters.remove(&id)?.1)
    }

    /// The arrival of the oldest waiter.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        Some(self.waiters.first_key_value()?.1.0)
    }

    /// When the service last accepted a connection at any address.
    pub fn get_accept_time(&self) -> Option<Instant> {
        self.accept_time
    }

    /// Removes the waiter that gets the next connection.
    pub fn pop_waiter(&mut self) -> Option<W> {
        loop {
            let vehicle = self.rotation.pop_front()?;
            let mut ids = self.vehicles.remove(&vehicle)?;
            let waiter =
                std::iter::from_fn(|| ids.pop_front()).find_map(|id| self.remove_waiter(id));
            if !ids.is_empty() {
                self.vehicles.insert(vehicle, ids);
                self.rotation.push_back(vehicle);
            }
            if waiter.is_some() {
                return waiter;
            }
        }
    }

    /// Returns the next waiter for which the service has failed. One that has seen it accept outlasts
    /// refusals, so that a restart of the service loses no backlog.
    pub fn take_failure(
        &mut self,
        now: Instant,
        addresses: &[SocketAddr],
    ) -> Option<(&mut W, Failure)> {
        let (id, (arrival, waiter)) = self.waiters.range_mut(self.failed_id + 1..).next()?;
        let arrival = Some(*arrival);
        let has_failed = |address| {
            self.addresses
                .get(address)
                .is_some_and(|each| each.error_time >= arrival)
        };
        let failure = if self.accept_time < arrival && addresses.iter().all(has_failed) {
            Failure::Refused
        } else if now >= arrival.max(self.accept_time)? + CONNECT_TIMEOUT {
            Failure::TimedOut
        } else {
            return None;
        };
        self.failed_id = *id;
        Some((waiter, failure))
    }

    /// Returns the address of the next attempt, if one is due. `addresses` is in order of preference.
    pub fn start_attempt(&mut self, now: Instant, addresses: &[SocketAddr]) -> Option<SocketAddr> {
        let arrival = self.get_oldest_time()?;
        let mut start_time = arrival;
        for address in addresses {
            let state = self.addresses.entry(*address).or_default();
            let is_due =
                (state.error_time).is_none_or(|time| time < arrival || now >= time + ATTEMPT_DELAY);
            if is_due
                && now >= start_time
                && state.attempt_count < self.waiters.len()
                && state.attempt_count + state.unconfirmed_count < state.get_window()
            {
                state.attempt_count += 1;
                return Some(*address);
            }
            // After an earlier error, both addresses may accept, and one connection would be reset.
            if state.error_time < Some(arrival) {
                start_time += ATTEMPT_DELAY;
            }
        }
        None
    }

    /// The time after which an unanswered attempt counts as dropped.
    pub fn get_syn_timeout(&self, now: Instant, address: SocketAddr) -> Duration {
        match self
            .addresses
            .get(&address)
            .map(|each| (each.handshake, each.syn_margin))
        {
            Some((Some((time, rtt)), margin)) if now < time + CONNECT_TIMEOUT => 4 * rtt + margin,
            _ => CONNECT_TIMEOUT,
        }
    }

    pub fn end_attempt(&mut self, now: Instant, address: SocketAddr, result: AttemptResult) {
        let state = self.addresses.entry(address).or_default();
        state.attempt_count -= 1;
        state.error_time = None;
        match result {
            AttemptResult::Connected { rtt } => {
                self.accept_time = Some(now);
                (state.handshake, state.syn_margin) = (Some((now, rtt)), MIN_SYN_MARGIN);
                if state
                    .drop_time
                    .is_none_or(|time| now >= time + RECOVERY_DURATION)
                {
                    state.window = Some(MAX_WINDOW.min(state.get_window() + 1));
                }
            }
            AttemptResult::Dropped => {
                state.window = Some(state.get_window().div_ceil(2));
                state.syn_margin = MAX_SYN_MARGIN.min(2 * state.syn_margin);
                state.drop_time = Some(now);
            }
            AttemptResult::Failed => state.error_time = Some(now),
        }
    }

    /// The caller has cancelled every attempt, because no stream waits.
    pub fn clear_attempts(&mut self, addresses: &[SocketAddr]) {
        (self.vehicles, self.rotation) = Default::default();
        self.addresses.retain(|address, state| {
            state.attempt_count = 0;
            state.window.take_if(|_| state.unconfirmed_count <= 1);
            state.unconfirmed_count > 0 || addresses.contains(address)
        });
    }

    /// New attempts must not take the room for which a first segment waits.
    pub fn add_unconfirmed(&mut self, address: SocketAddr, change: isize) {
        let count = &mut self.addresses.entry(address).or_default().unconfirmed_count;
        *count = count.saturating_add_signed(change);
    }
}

#[cfg(test)]
mod tests {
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
                    let id = queue.add_waiter(now, vehicle, (-1, vehicle));
                    queue.add_waiter(now, vehicle, (index, vehicle));
                    queue.remove_waiter(id);
                }
            }
            let (mut served, mut accept_time) = (Vec::new(), now);
            while queue.get_oldest_time().is_some() {
                assert_eq!(queue.take_failure(now, &addresses), None, "seed {seed}");
                let attempts =
                    Vec::from_iter(std::iter::from_fn(|| queue.start_attempt(now, &addresses)));
                now += Duration::from_millis(random.random_range(1..400));
                for address in attempts {
                    let mut result =
                        [AttemptResult::Dropped, AttemptResult::Failed][random.random_range(0..2)];
                    if address == addresses[1] && now >= accept_time {
                        result = AttemptResult::Connected {
                            rtt: Duration::ZERO,
                        };
                        accept_time = now + Duration::from_secs(random.random_range(0..9));
                        served.extend(queue.pop_waiter());
                    }
                    queue.end_attempt(now, address, result);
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
        queue.add_waiter(now, 0, 1);
        let failure = queue.take_failure(now + CONNECT_TIMEOUT, &addresses);
        assert_eq!(failure, Some((&mut 1, Failure::TimedOut)));
        queue.add_waiter(now, 0, 2);
        for address in addresses {
            assert_eq!(queue.take_failure(now, &addresses), None);
            assert_eq!(queue.start_attempt(now, &addresses), Some(address));
            queue.end_attempt(now, address, AttemptResult::Failed);
        }
        assert_eq!(
            queue.take_failure(now, &addresses),
            Some((&mut 2, Failure::Refused))
        );
        assert_eq!([(); 2].map(|()| queue.pop_waiter()), [Some(1), Some(2)]);
    }
}
