//! What the TCP connections of a forward share. A reload passes it to the forward's successor.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trenza_forward::relay::tcp::{CopyBudget, MAX_MESSAGE_LENGTH};
use trenza_linux::allocator::PurgeGuard;

use super::held_count::HeldCount;
use super::schedule::{MAX_PROGRESS_GAP, Schedule, Turn};

/// What a forward reads to find the FINs behind its remote clients' backlogs.
const MAX_READ_AHEAD_LENGTH: usize = MAX_MESSAGE_LENGTH as usize + (8 << 20);
/// The copies of the messages that a node has confirmed, and no service has answered.
const MAX_RETAINED_LENGTH: usize = 4 << 20;
/// A backlog's memory is returned once its streams have had this long to end.
const MEMORY_RELEASE_DELAY: Duration = Duration::from_secs(3);
/// The routes whose latest progress is kept. A connector's restart is a new route.
const MAX_ROUTE_COUNT: usize = 8;
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct MessageQueue {
    schedule: Mutex<Schedule<Arc<Notify>>>,
    /// When each route's node last took bytes of a message.
    progress_times: Mutex<HashMap<u64, Instant>>,
    pub(super) read_ahead: CopyBudget,
    pub(super) retained_copies: CopyBudget,
    pub(super) held_count: HeldCount,
    pub(super) dropped_count: AtomicU64,
    /// Whether a task waits for the end of a backlog.
    has_memory_task: AtomicBool,
}

impl MessageQueue {
    /// `dropped_count` is the number of messages that the agent's previous process has held at its end.
    pub fn new(held_count: HeldCount, dropped_count: u64) -> Arc<Self> {
        Arc::new(Self {
            schedule: Mutex::default(),
            progress_times: Mutex::default(),
            read_ahead: CopyBudget::new(MAX_READ_AHEAD_LENGTH),
            retained_copies: CopyBudget::new(MAX_RETAINED_LENGTH),
            held_count,
            dropped_count: dropped_count.into(),
            has_memory_task: AtomicBool::new(false),
        })
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count.load(Relaxed)
    }

    pub(super) fn add_connection(self: &Arc<Self>) -> QueueEntry {
        let (accept_time, change) = (Instant::now(), Arc::new(Notify::new()));
        QueueEntry {
            index: self.update(|each| each.add_connection(accept_time, Arc::clone(&change))),
            queue: Arc::clone(self),
            accept_time,
            change,
            route: AtomicU64::default(),
            is_closed: AtomicBool::new(false),
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut Schedule<Arc<Notify>>) -> T) -> T {
        let mut schedule = self.schedule.lock().unwrap();
        let result = change(&mut schedule);
        (schedule.list_first_wakers()).for_each(|each| each.notify_one());
        result
    }

    fn has_backlog(&self) -> bool {
        self.schedule.lock().unwrap().has_backlog(Instant::now())
    }

    /// Makes the held count durable during a backlog, and returns the backlog's memory afterwards.
    pub(super) fn follow_backlog(self: &Arc<Self>) {
        if !self.has_backlog() || self.has_memory_task.swap(true, Relaxed) {
            return;
        }
        let queue = Arc::clone(self);
        tokio::spawn(async move {
            let (mut has_backlog, _guard) = (true, PurgeGuard::acquire());
            while has_backlog {
                has_backlog = queue.has_backlog();
                queue.held_count.request_sync();
                sleep(MEMORY_RELEASE_DELAY).await;
            }
            queue.has_memory_task.store(false, Relaxed);
        });
    }
}

/// One connection's position in its queue. The methods are those of [`Schedule`].
pub(super) struct QueueEntry {
    queue: Arc<MessageQueue>,
    index: u64,
    pub accept_time: Instant,
    change: Arc<Notify>,
    /// That of its latest turn.
    route: AtomicU64,
    is_closed: AtomicBool,
}

impl QueueEntry {
    /// While the window is full, it follows `identify_route`.
    pub async fn wait_for_turn(&self, identify_route: impl Fn() -> Option<u64>) {
        loop {
            let lacks_room = || self.queue.schedule.lock().unwrap().lacks_room(self.index);
            if lacks_room()
                && let Some(route) = identify_route()
            {
                self.queue.schedule.lock().unwrap().set_route(route);
            }
            let time = (self.queue.schedule.lock().unwrap()).get_turn_time(self.index);
            let now = Instant::now();
            match time.or_else(|| lacks_room().then(|| now + ROUTE_CHECK_INTERVAL)) {
                Some(time) if time <= now => return,
                Some(time) => drop(timeout_at(time, self.change.notified()).await),
                None => self.change.notified().await,
            }
        }
    }

    pub fn has_link_room(&self, route: u64, length: u64, rate: u64) -> bool {
        (self.queue.schedule.lock().unwrap()).has_link_room(
            Instant::now(),
            self.index,
            route,
            length,
            rate,
        )
    }

    /// Waits until the result of [`has_link_room`](Self::has_link_room) may have changed.
    pub async fn wait_for_change(&self) {
        drop(timeout(ROUTE_CHECK_INTERVAL, self.change.notified()).await);
    }

    pub fn record_lengths(&self, length: u64, acknowledged_length: u64) {
        (self.queue.schedule.lock().unwrap()).record_lengths(
            Instant::now(),
            self.index,
            length,
            acknowledged_length,
        );
    }

    pub fn take_turn(&self, route: u64, length: u64) -> Option<Turn> {
        let now = Instant::now();
        let turn = (self.queue).update(|each| each.take_turn(now, self.index, route, length))?;
        self.route.store(route, Relaxed);
        if turn.ticket.is_some() {
            self.queue.follow_backlog();
        }
        Some(turn)
    }

    pub fn set_open(&self, is_open: bool) {
        self.queue.update(|each| each.set_open(self.index, is_open));
    }

    pub fn set_closed(&self) {
        self.is_closed.store(true, Relaxed);
        self.queue.update(|each| each.set_closed(self.index));
    }

    fn restore_closed_state(&self) {
        if self.is_closed.load(Relaxed) {
            self.set_closed();
        }
    }

    pub fn set_length(&self, length: u64) -> bool {
        self.queue
            .update(|each| each.set_length(self.index, length))
    }

    pub fn handle_refusal(&self) {
        let (now, waker) = (Instant::now(), Arc::clone(&self.change));
        (self.queue).update(|each| each.handle_refusal(now, self.index, self.accept_time, waker));
        self.restore_closed_state();
    }

    pub fn handle_delivery(&self) {
        (self.queue).update(|each| each.handle_delivery(Instant::now(), self.index));
    }

    /// The node has acknowledged more of this message, so the others on its route wait only for the link.
    pub fn record_route_progress(&self) {
        let mut times = self.queue.progress_times.lock().unwrap();
        times.insert(self.route.load(Relaxed), Instant::now());
        if times.len() > MAX_ROUTE_COUNT {
            let oldest_time = times.values().min().copied();
            times.retain(|_, time| Some(*time) != oldest_time);
        }
    }

    pub fn get_route_progress_time(&self) -> Option<Instant> {
        let times = self.queue.progress_times.lock().unwrap();
        times.get(&self.route.load(Relaxed)).copied()
    }

    /// A queued message does not expire before this time, since its route is taking the bytes of earlier ones.
    pub fn get_earliest_expiry(&self) -> Option<Instant> {
        let route = (self.queue.schedule.lock().unwrap()).get_awaited_route(self.index)?;
        let times = self.queue.progress_times.lock().unwrap();
        Some(*times.get(&route)? + MAX_PROGRESS_GAP)
    }

    pub fn handle_confirmation(&self) {
        self.record_route_progress();
        (self.queue).update(|each| each.handle_confirmation(Instant::now(), self.index));
    }

    pub fn handle_progress(&self) {
        (self.queue.schedule.lock().unwrap()).handle_progress(Instant::now(), self.index);
    }

    pub fn measure_queue_delay(&self) -> Duration {
        (self.queue.schedule.lock().unwrap()).measure_queue_delay(self.index)
    }

    pub fn leave_queue(&self) {
        self.queue.update(|each| each.remove_connection(self.index));
    }

    pub fn rejoin_queue(&self) {
        let waker = Arc::clone(&self.change);
        (self.queue).update(|each| each.insert_waiter(self.index, self.accept_time, waker));
        self.restore_closed_state();
    }
}

impl Drop for QueueEntry {
    fn drop(&mut self) {
        self.leave_queue();
    }
}
