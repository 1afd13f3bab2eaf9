//! Keeps one forward's messages from taking the descriptors of the others.
//!
//! Invariant: a forward that holds a complete message accepts no connection while it has three quarters of
//! the descriptors that the rest of the process leaves it. Its clients wait in the listener's queue, which
//! takes no descriptor and, unlike a refusal, loses no message.

use std::os::fd::RawFd;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trenza_forward::relay::TrafficCounters;
use trenza_forward::relay::tcp::ClientTable;
use trenza_linux::descriptors::{Priority, compute_reserve, read_limit};

/// A search for a message makes a system call for each connection.
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct DescriptorShare {
    priority: Priority,
    next_search_time: Instant,
}

impl DescriptorShare {
    pub fn new(priority: Priority) -> Self {
        Self {
            priority,
            next_search_time: Instant::now(),
        }
    }

    /// Call it after each accept. Its `descriptor` was the lowest free one, so all below it are in use.
    pub async fn wait_for_room(
        &mut self,
        descriptor: RawFd,
        clients: &Mutex<ClientTable>,
        counters: &TrafficCounters,
    ) {
        let reserve = compute_reserve() * self.priority as u64;
        let free_count = read_limit().saturating_sub(reserve + descriptor as u64 + 1);
        let count_open = || counters.take_snapshot().active_count;
        let share = free_count.saturating_add(count_open()) / 4 * 3;
        while count_open() >= share.max(1) && Instant::now() >= self.next_search_time {
            self.next_search_time = Instant::now() + SEARCH_INTERVAL;
            if !(clients.lock().unwrap().list_sockets()).any(|each| each.has_complete_message()) {
                return;
            }
            sleep(SEARCH_INTERVAL).await;
        }
    }
}
