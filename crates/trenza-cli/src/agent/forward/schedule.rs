//! Decides which waiting connection of a forward opens its stream next (journal/connection-record.md).
//!
//! Invariant: messages open in the order of their accepts, and only while those in transit to the same node fit
//! into [`WINDOW_LENGTH`]. While the service refuses, only the oldest is sent. An open client waits for no
//! message, only for earlier open clients. Connections that may be endless streams cannot keep a message
//! waiting, because one that is known to be closed then has a window of its own.

mod link_window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trenza_wire::protocol::OrderTicket;

use self::link_window::{LinkWindow, Progress};

/// The most that the messages in transit may be charged, unless there is only one.
pub const WINDOW_LENGTH: u64 = 4 << 20;
/// The charge for a message's stream, beside that for its bytes.
pub const STREAM_OVERHEAD: u64 = 16 << 10;
/// The delay between two attempts of the oldest message doubles within these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A stream that has not been refused for this long has reached its service. It exceeds a satellite's RTT.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A message that has waited this long belongs to a backlog, whose order the node must restore.
const BACKLOG_DELAY: Duration = Duration::from_millis(250);
/// A chain of tickets ends this long after its last delivery.
const CHAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// One sign of progress covers at most this much of the time before it.
pub const MAX_PROGRESS_GAP: Duration = Duration::from_secs(20);
/// Behind a backlog, a new connection has this long to turn out to be an open client, which gets no ticket.
const CLASSIFICATION_DELAY: Duration = Duration::from_millis(100);

/// After this time in transit, a connection whose client is not known to have closed delays no message.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// `W` wakes the task of a connection.
pub struct Schedule<W> {
    next_index: u64,
    /// By index, which is the order of the accepts.
    messages: BTreeMap<u64, Waiter<W>>,
    open_clients: BTreeMap<u64, Waiter<W>>,
    in_transit: BTreeMap<u64, Transit>,
    /// The members of `messages` and `in_transit` whose clients are known to have closed.
    closed_indexes: BTreeSet<u64>,
    /// Identifies the node that gets new streams. Those that another one holds delay no message.
    route: u64,
    /// The charges of the members of `in_transit` on `route`, and the number of them that belong to a backlog.
    charged_length: u64,
    backlog_count: usize,
    link_window: LinkWindow,
    /// Present while the service refuses.
    retry: Option<Retry>,
    /// The ticket that follows the latest one on `route`.
    chain: Option<OrderTicket>,
    /// The total time in which the service has been taking messages, and the latest sign of that.
    progress: (Duration, Option<Instant>),
}

struct Waiter<W> {
    waker: W,
    accept_time: Instant,
    was_refused: bool,
    /// The schedule's total time of progress when the wait began.
    progress_duration: Duration,
}

struct Transit {
    route: u64,
    start_time: Instant,
    length: u64,
    is_backlog: bool,
    /// What the link has to carry. `length` is what the message takes in memory.
    progress: Progress,
}

struct Retry {
    refusal_time: Instant,
    delay: Duration,
    /// Whether a connection has arrived since `refusal_time`. The delay would add to its age.
    has_arrival: bool,
    /// The index of the attempt that tests the service, and its start.
    probe: Option<(u64, Instant)>,
}

impl Retry {
    fn get_turn_time(&self) -> Instant {
        match self.probe {
            Some((_, start)) => start + REFUSAL_TIMEOUT,
            None if self.has_arrival => self.refusal_time + MIN_RETRY_DELAY,
            None => self.refusal_time + self.delay,
        }
    }
}

/// The right to open a stream.
pub struct Turn {
    pub ticket: Option<OrderTicket>,
    /// The last value of [`Schedule::measure_queue_delay`].
    pub queue_delay: Duration,
}

impl<W> Default for Schedule<W> {
    fn default() -> Self {
        Self {
            next_index: 0,
            messages: BTreeMap::new(),
            open_clients: BTreeMap::new(),
            in_transit: BTreeMap::new(),
            closed_indexes: BTreeSet::new(),
            route: 0,
            charged_length: 0,
            backlog_count: 0,
            link_window: LinkWindow::default(),
            retry: None,
            chain: None,
            progress: (Duration::ZERO, None),
        }
    }
}

impl<W> Schedule<W> {
    /// Returns the index of a new connection, which waits as a message until it is known to be open.
    pub fn add_connection(&mut self, now: Instant, waker: W) -> u64 {
        self.next_index += 1;
        (self.retry.iter_mut()).for_each(|retry| retry.has_arrival = true);
        self.insert_waiter(self.next_index, now, waker);
        self.next_index
    }

    /// Makes a connection that has [left](Self::remove_connection) wait at its position again.
    pub fn insert_waiter(&mut self, index: u64, accept_time: Instant, waker: W) {
        let waiter = Waiter {
            waker,
            accept_time,
            was_refused: false,
            progress_duration: self.progress.0,
        };
        self.messages.insert(index, waiter);
    }

    /// No service has got a byte of the message `index`, which waits at its position again.
    pub fn handle_refusal(&mut self, now: Instant, index: u64, accept_time: Instant, waker: W) {
        let waiter = Waiter {
            waker,
            accept_time,
            was_refused: true,
            progress_duration: self.progress.0,
        };
        self.messages.insert(index, waiter);
        self.end_transit(index);
        self.chain = None;
        let delay = match &self.retry {
            None => MIN_RETRY_DELAY,
            Some(retry) if retry.probe.is_some_and(|(probe, _)| probe == index) => {
                MAX_RETRY_DELAY.min(2 * retry.delay)
            }
            Some(_) => return,
        };
        self.retry = Some(Retry {
            refusal_time: now,
            delay,
            has_arrival: false,
            probe: None,
        });
    }

    /// An open client in transit leaves the window, since it may send for any time.
    pub fn set_open(&mut self, index: u64, is_open: bool) {
        let (source, target) = match is_open {
            true => (&mut self.messages, &mut self.open_clients),
            false => (&mut self.open_clients, &mut self.messages),
        };
        target.extend(source.remove_entry(&index));
        if is_open {
            self.abandon_transit(index);
        }
    }

    /// Call it again after each return of the connection `index` to the queue.
    pub fn set_closed(&mut self, index: u64) {
        if self.messages.contains_key(&index) || self.in_transit.contains_key(&index) {
            self.closed_indexes.insert(index);
        }
    }

    /// The node has confirmed the message `index`. One of release 0.5 does so even just before its refusal.
    pub fn handle_confirmation(&mut self, now: Instant, index: u64) {
        if self.retry.is_none() {
            self.handle_progress(now, index);
        }
        if let Some(transit) = self.in_transit.get_mut(&index) {
            (self.link_window).record_confirmation(now, &mut transit.progress);
        }
        self.end_transit(index);
    }

    /// The service has the message `index`, or is reading it.
    pub fn handle_delivery(&mut self, now: Instant, index: u64) {
        self.retry
            .take_if(|retry| retry.probe.is_some_and(|(probe, _)| probe == index));
        self.handle_confirmation(now, index);
    }

    /// Only the link's rate or the service's delays the connection `index`.
    pub fn handle_progress(&mut self, now: Instant, index: u64) {
        if (self.in_transit.get(&index)).is_some_and(|each| each.route == self.route) {
            let (duration, previous) = &mut self.progress;
            let gap = previous
                .replace(now)
                .map_or(MAX_PROGRESS_GAP, |time| now - time);
            *duration += gap.min(MAX_PROGRESS_GAP);
        }
    }

    /// The route for which the message `index` waits, unless that has refused one.
    pub fn get_awaited_route(&self, index: u64) -> Option<u64> {
        (self.retry.is_none() && self.messages.contains_key(&index)).then_some(self.route)
    }

    /// For how long the message `index` has waited behind others that the service was taking.
    pub fn measure_queue_delay(&self, index: u64) -> Duration {
        (self.messages.get(&index)).map_or(Duration::ZERO, |each| {
            self.progress.0 - each.progress_duration
        })
    }

    /// The connection has ended, or waits for something that must delay no other.
    pub fn remove_connection(&mut self, index: u64) {
        self.messages.remove(&index);
        self.open_clients.remove(&index);
        self.abandon_transit(index);
    }

    /// Charges the connection `index` for `length` bytes in memory. Returns whether it is in the window.
    pub fn set_length(&mut self, index: u64, length: u64) -> bool {
        let Some(transit) = self.in_transit.get_mut(&index) else {
            return false;
        };
        let previous = std::mem::replace(&mut transit.length, STREAM_OVERHEAD + length);
        if transit.route == self.route {
            self.charged_length = self.charged_length - previous + transit.length;
        }
        true
    }

    /// The message `index` has about `length` bytes, of which its node has `acknowledged_length`.
    pub fn record_lengths(
        &mut self,
        now: Instant,
        index: u64,
        length: u64,
        acknowledged_length: u64,
    ) {
        if let Some(transit) = self.in_transit.get_mut(&index) {
            let progress = &mut transit.progress;
            (self.link_window).record_lengths(now, progress, length, acknowledged_length);
        }
    }

    /// Whether the connection `index` may send `length` bytes on `route`, which carries `rate` bytes per second.
    pub fn has_link_room(
        &self,
        now: Instant,
        index: u64,
        route: u64,
        length: u64,
        rate: u64,
    ) -> bool {
        let others = self.in_transit.iter().filter(|(index, each)| {
            each.route == route
                && (self.closed_indexes.contains(index) || now < each.start_time + CLOSE_TIMEOUT)
        });
        let others = others.map(|(_, each)| each.progress);
        self.open_clients.contains_key(&index)
            || self.link_window.has_room(now, rate, length, others)
    }

    /// Equal values of `route` lead to the same node.
    pub fn set_route(&mut self, route: u64) {
        if std::mem::replace(&mut self.route, route) != route {
            let transits = || self.in_transit.values().filter(|each| each.route == route);
            self.charged_length = transits().map(|each| each.length).sum();
            self.backlog_count = transits().filter(|each| each.is_backlog).count();
            self.chain = None;
        }
    }

    /// Whether `index` is the oldest message, and the present route has no room for it.
    pub fn lacks_room(&self, index: u64) -> bool {
        self.charged_length >= WINDOW_LENGTH && self.messages.keys().next() == Some(&index)
    }

    /// Whether any message has waited, and has not been delivered yet.
    pub fn has_backlog(&self, now: Instant) -> bool {
        self.backlog_count > 0
            || (self.messages.values().next())
                .is_some_and(|waiter| now >= waiter.accept_time + BACKLOG_DELAY)
    }

    /// The only connections whose [`get_turn_time`](Self::get_turn_time) can have a value.
    pub fn list_first_wakers(&self) -> impl Iterator<Item = &W> {
        let lists = [&self.messages, &self.open_clients].into_iter();
        let waiters = lists.filter_map(|list| list.values().next());
        let closed_waiter = self.find_blocked_message().map(|(_, waiter)| waiter);
        waiters.chain(closed_waiter).map(|each| &each.waker)
    }

    /// The oldest waiting connection whose client has closed, if the window is full.
    fn find_blocked_message(&self) -> Option<(u64, &Waiter<W>)> {
        if self.charged_length < WINDOW_LENGTH {
            return None;
        }
        let mut indexes = self.closed_indexes.iter();
        indexes.find_map(|index| Some((*index, self.messages.get(index)?)))
    }

    /// From when possibly endless streams hold half of the window, and the other charges leave room in one.
    fn find_passing_time(&self) -> Option<Instant> {
        let (mut stream_length, mut latest_start) = (0, None);
        for (index, transit) in &self.in_transit {
            if transit.route == self.route && !self.closed_indexes.contains(index) {
                stream_length += transit.length;
                latest_start = latest_start.max(Some(transit.start_time));
                if stream_length >= WINDOW_LENGTH / 2
                    && self.charged_length - stream_length < WINDOW_LENGTH
                {
                    return Some(latest_start? + CLOSE_TIMEOUT);
                }
            }
        }
        None
    }

    /// From when the connection `index` may open its stream, unless the schedule changes.
    pub fn get_turn_time(&self, index: u64) -> Option<Instant> {
        if let Some((&first, waiter)) = self.open_clients.first_key_value()
            && first == index
        {
            return Some(waiter.accept_time);
        }
        let (&first, waiter) = self.messages.first_key_value()?;
        let (first, waiter) = self.find_blocked_message().unwrap_or((first, waiter));
        if first != index {
            return None;
        }
        let room_time = match self.charged_length < WINDOW_LENGTH {
            true => waiter.accept_time,
            false if self.closed_indexes.contains(&index) => self.find_passing_time()?,
            false => return None,
        };
        let delay = CLASSIFICATION_DELAY * u32::from(self.backlog_count > 0);
        let retry_time = self.retry.as_ref().map(Retry::get_turn_time);
        retry_time.max(Some(room_time.max(waiter.accept_time + delay)))
    }

    /// Takes the turn of `index` on `route`, if that is due. `length` is what the client has sent so far.
    pub fn take_turn(&mut self, now: Instant, index: u64, route: u64, length: u64) -> Option<Turn> {
        if self.messages.contains_key(&index) {
            self.set_route(route);
        }
        self.get_turn_time(index).filter(|time| *time <= now)?;
        let queue_delay = self.measure_queue_delay(index);
        let Some(waiter) = self.messages.remove(&index) else {
            self.open_clients.remove(&index);
            return Some(Turn {
                ticket: None,
                queue_delay,
            });
        };
        // The previous probe has had its time, so the service accepts.
        self.retry.take_if(|retry| retry.probe.is_some());
        (self.retry.iter_mut()).for_each(|retry| retry.probe = Some((index, now)));
        // A node that has restarted meanwhile would wait for the chain's earlier tickets.
        if self.in_transit.is_empty()
            && self
                .progress
                .1
                .is_some_and(|time| now - time >= CHAIN_TIMEOUT)
        {
            self.chain = None;
        }
        let is_backlog = waiter.was_refused || now >= waiter.accept_time + BACKLOG_DELAY;
        self.backlog_count += usize::from(is_backlog);
        let transit = Transit {
            route,
            start_time: now,
            length: 0,
            is_backlog,
            progress: Progress::new(now, length),
        };
        self.in_transit.insert(index, transit);
        self.set_length(index, length);
        let ticket = (self.backlog_count > 0).then(|| self.issue_ticket());
        Some(Turn {
            ticket,
            queue_delay,
        })
    }

    fn issue_ticket(&mut self) -> OrderTicket {
        let next = self.chain.get_or_insert_with(|| OrderTicket {
            chain: rand::random(),
            index: 0,
        });
        let ticket = *next;
        next.index += 1;
        ticket
    }

    /// Ends a transit that has shown nothing about the service.
    fn abandon_transit(&mut self, index: u64) {
        self.end_transit(index);
        if let Some(retry) = &mut self.retry {
            retry.probe.take_if(|(probe, _)| *probe == index);
        }
        (self.retry).take_if(|retry| retry.probe.is_none() && self.messages.is_empty());
    }

    fn end_transit(&mut self, index: u64) {
        self.closed_indexes.remove(&index);
        if let Some(transit) = self.in_transit.remove(&index)
            && transit.route == self.route
        {
            self.charged_length -= transit.length;
            self.backlog_count -= usize::from(transit.is_backlog);
        }
        if self.in_transit.is_empty() && self.messages.is_empty() {
            self.chain = None;
        }
    }
}
