//! The streams that wait for a TCP connection to one service (journal/service-queue.md).
//!
//! Invariant: while the service accepts any connection, no stream fails for waiting. Each
//! established connection goes to the earliest stream of the next vehicle.
//!
//! Nothing shows in which order concurrent handshakes have entered an accept queue. A vehicle whose
//! oldest stream has seen the service stall, or belongs to a backlog, is therefore *sequential*: it takes
//! only the connections of its own attempts, and each begins after the service has confirmed the previous one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::CONNECT_TIMEOUT;
use crate::relay::stream::StreamPosition;

/// The next address is tried too after this long (RFC 8305 section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The first window fits into a listen backlog of 5, which is a common default.
const INITIAL_WINDOW: usize = 4;
const MAX_WINDOW: usize = 128;
/// A window does not grow for this long after a dropped SYN.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);
/// A service that accepts nothing for this long, while a stream waits, has stalled.
const STALL_DELAY: Duration = Duration::from_secs(1);
/// Beyond this wait, a backlog's rate matters more than its order. A distant service could never catch up.
const MAX_ORDER_DELAY: Duration = Duration::from_millis(1500);
/// A SYN counts as dropped after four RTTs and a margin, which doubles with each drop. The kernel
/// would repeat it only after 1 s, and together with the others of its burst.
const MIN_SYN_MARGIN: Duration = Duration::from_millis(10);
const MAX_SYN_MARGIN: Duration = Duration::from_millis(320);

/// `W` is the caller's handle of a waiting stream.
pub struct ConnectionQueue<W> {
    /// By ID, which is the order of arrival, with the time of that and the vehicle.
    waiters: BTreeMap<u64, (Instant, u64, W)>,
    next_id: u64,
    /// The waiters up to this ID have waited while the service's timeout passed. Failing them together
    /// keeps a later message from passing one that its agent sends again.
    timed_out_id: u64,
    /// The waiters that have arrived before this time are no longer sequential for a backlog's sake.
    order_time: Option<Instant>,
    /// The waiters up to this ID have seen the service stall.
    stalled_id: u64,
    /// Those that have a waiter.
    vehicles: HashMap<u64, Vehicle>,
    /// The keys of `vehicles` by their `turn`.
    rotation: BTreeMap<u64, u64>,
    next_turn: u64,
    addresses: HashMap<SocketAddr, Address>,
    accept_time: Option<Instant>,
}

struct Vehicle {
    turn: u64,
    /// Its waiters up to this ID belong to a backlog.
    ordered_id: u64,
    waiter_ids: BTreeMap<u64, StreamPosition>,
    /// The same waiters in their sender's order.
    positions: BTreeSet<(StreamPosition, u64)>,
}

/// One handshake with `address`, and the vehicle whose wait has caused it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Attempt {
    pub address: SocketAddr,
    pub vehicle: u64,
}

#[derive(Default)]
struct Address {
    /// The limit of `attempts.len() + unconfirmed_count`, unless it is the initial one.
    window: Option<usize>,
    /// The vehicle of each running attempt.
    attempts: Vec<u64>,
    /// For each vehicle, the number of its connections that may not be in the accept queue yet.
    pending_counts: HashMap<u64, usize>,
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
            timed_out_id: 0,
            order_time: None,
            vehicles: HashMap::new(),
            rotation: BTreeMap::new(),
            next_turn: 0,
            stalled_id: 0,
            addresses: HashMap::new(),
            accept_time: None,
        }
    }
}

impl<W> ConnectionQueue<W> {
    pub fn add_waiter(
        &mut self,
        now: Instant,
        vehicle: u64,
        position: StreamPosition,
        waiter: W,
    ) -> u64 {
        self.next_id += 1;
        self.waiters.insert(self.next_id, (now, vehicle, waiter));
        let state = self.vehicles.entry(vehicle).or_insert_with(|| {
            self.next_turn += 1;
            self.rotation.insert(self.next_turn, vehicle);
            Vehicle {
                turn: self.next_turn,
                ordered_id: 0,
                waiter_ids: BTreeMap::new(),
                positions: BTreeSet::new(),
            }
        });
        state.waiter_ids.insert(self.next_id, position);
        state.positions.insert((position, self.next_id));
        self.next_id
    }

    /// Makes `vehicle` sequential for its present waiters.
    pub fn require_order(&mut self, vehicle: u64) {
        if let Some(state) = self.vehicles.get_mut(&vehicle) {
            state.ordered_id = self.next_id;
        }
    }

    pub fn remove_waiter(&mut self, id: u64) -> Option<W> {
        let (_, vehicle, waiter) = self.waiters.remove(&id)?;
        let state = self.vehicles.get_mut(&vehicle)?;
        state.positions.remove(&(state.waiter_ids.remove(&id)?, id));
        if state.waiter_ids.is_empty() {
            self.rotation.remove(&state.turn);
            self.vehicles.remove(&vehicle);
        }
        Some(waiter)
    }

    /// The arrival of the oldest waiter.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        Some(self.waiters.first_key_value()?.1.0)
    }

    /// When the service last accepted a connection at any address.
    pub fn get_accept_time(&self) -> Option<Instant> {
        self.accept_time
    }

    /// Removes the waiter that gets the connection of `attempt`, and returns it with its vehicle.
    pub fn pop_waiter(&mut self, attempt: Attempt) -> Option<(u64, W)> {
        let vehicle = match self.is_sequential(attempt.vehicle) {
            true => attempt.vehicle,
            false => (self.rotation.values().copied()).find(|each| !self.is_sequential(*each))?,
        };
        let state = self.vehicles.get_mut(&vehicle)?;
        self.next_turn += 1;
        self.rotation
            .remove(&std::mem::replace(&mut state.turn, self.next_turn));
        self.rotation.insert(self.next_turn, vehicle);
        let scope = state.waiter_ids.values().next()?.scope;
        let (_, id) = *state
            .positions
            .range((StreamPosition { scope, index: 0 }, 0)..)
            .next()?;
        let address = self.addresses.entry(attempt.address).or_default();
        *address.pending_counts.entry(vehicle).or_default() += 1;
        Some((vehicle, self.remove_waiter(id)?))
    }

    /// Removes the next waiter for which the service has failed. One that has seen it accept outlasts
    /// refusals, so that a restart of the service loses no backlog.
    pub fn take_failure(&mut self, now: Instant, addresses: &[SocketAddr]) -> Option<(W, Failure)> {
        let (&id, (arrival, ..)) = self.waiters.first_key_value()?;
        let arrival = Some(*arrival);
        let has_failed = |address| {
            self.addresses
                .get(address)
                .is_some_and(|each| each.error_time >= arrival)
        };
        let failure = if self.accept_time < arrival && addresses.iter().all(has_failed) {
            Failure::Refused
        } else if id <= self.timed_out_id {
            Failure::TimedOut
        } else if now >= arrival.max(self.accept_time)? + CONNECT_TIMEOUT {
            self.timed_out_id = self.next_id;
            Failure::TimedOut
        } else {
            return None;
        };
        Some((self.remove_waiter(id)?, failure))
    }

    /// Returns the next attempt, if one is due. `addresses` is in order of preference.
    pub fn start_attempt(&mut self, now: Instant, addresses: &[SocketAddr]) -> Option<Attempt> {
        let arrival = self.get_oldest_time()?;
        if now >= Some(arrival).max(self.accept_time)? + STALL_DELAY {
            self.stalled_id = self.next_id;
        }
        self.order_time = now.checked_sub(MAX_ORDER_DELAY);
        let mut start_time = arrival;
        for &address in addresses {
            self.addresses.entry(address).or_default();
            let state = &self.addresses[&address];
            let is_due =
                (state.error_time).is_none_or(|time| time < arrival || now >= time + ATTEMPT_DELAY);
            if is_due
                && now >= start_time
                && state.attempts.len() < self.waiters.len()
                && state.attempts.len() + state.unconfirmed_count < state.get_window()
                && let Some(vehicle) = self.select_vehicle(now, state)
            {
                self.addresses.get_mut(&address)?.attempts.push(vehicle);
                return Some(Attempt { address, vehicle });
            }
            // After an earlier error, both addresses may accept, and one connection would be reset.
            if state.error_time < Some(arrival) {
                start_time += ATTEMPT_DELAY;
            }
        }
        None
    }

    /// Concurrent attempts of one vehicle need a recent handshake. They then end long before
    /// [`STALL_DELAY`] can make that vehicle sequential.
    fn select_vehicle(&self, now: Instant, address: &Address) -> Option<u64> {
        let is_accepting = (address.handshake).is_some_and(|(time, _)| now < time + ATTEMPT_DELAY);
        self.rotation.values().copied().find(|vehicle| {
            let count = (address.attempts.iter().filter(|each| *each == vehicle)).count();
            match self.is_sequential(*vehicle) {
                true => count == 0 && !address.pending_counts.contains_key(vehicle),
                false => {
                    count == 0 || (is_accepting && count < self.vehicles[vehicle].waiter_ids.len())
                }
            }
        })
    }

    fn is_sequential(&self, vehicle: u64) -> bool {
        let Some(state) = self.vehicles.get(&vehicle) else {
            return false;
        };
        state.waiter_ids.keys().next().is_some_and(|id| {
            *id <= self.stalled_id
                || (*id <= state.ordered_id && Some(self.waiters[id].0) > self.order_time)
        })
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

    pub fn end_attempt(&mut self, now: Instant, attempt: Attempt, result: AttemptResult) {
        let state = self.addresses.entry(attempt.address).or_default();
        if let Some(index) = (state.attempts.iter()).position(|each| *each == attempt.vehicle) {
            state.attempts.swap_remove(index);
        }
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
        self.addresses.retain(|address, state| {
            state.attempts.clear();
            state.window.take_if(|_| state.unconfirmed_count <= 1);
            state.unconfirmed_count > 0
                || !state.pending_counts.is_empty()
                || addresses.contains(address)
        });
    }

    /// A connection from [`pop_waiter`](Self::pop_waiter) is in the accept queue, or has no segment
    /// that could show it.
    pub fn release_vehicle(&mut self, address: SocketAddr, vehicle: u64) {
        let counts = &mut self.addresses.entry(address).or_default().pending_counts;
        if let Some(count @ 2..) = counts.remove(&vehicle) {
            counts.insert(vehicle, count - 1);
        }
    }

    /// New attempts must not take the room for which a first segment waits.
    pub fn add_unconfirmed(&mut self, address: SocketAddr, change: isize) {
        let count = &mut self.addresses.entry(address).or_default().unconfirmed_count;
        *count = count.saturating_add_signed(change);
    }
}

#[cfg(test)]
mod tests;
