//! Keeps one forward's messages from taking the descriptors of the others.
//!
//! Invariant: a forward that holds a complete message accepts no connection while it has three quarters of
//! the descriptors that the rest of the process leaves it. Its clients wait in the listener's queue, which
//! takes no descriptor and, unlike a refusal, loses no message.

use std::os::fd::RawFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use trenza_forward::relay::tcp::ClientTable;
use trenza_linux::descriptors::{Priority, check_descriptor, compute_reserve, read_limit};

use super::Forward;

/// A search for a message makes a system call for each connection.
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the memory of waiting connections if `RLIMIT_NOFILE` does not.
const MAX_SHARE: u64 = 16_384;
/// The most connections that a forward accepts beyond the limit of its priority.
const MAX_EXCESS_COUNT: u64 = 16;

pub(super) struct DescriptorShare<'a> {
    forward: &'a Forward,
    clients: &'a Mutex<ClientTable>,
    next_search_time: Instant,
    excess_permits: Arc<Semaphore>,
}

/// A connection has taken a reserved descriptor. It is reset if its client can see that.
pub(super) struct Excess {
    pub error: anyhow::Error,
    pub permit: Option<OwnedSemaphorePermit>,
}

impl<'a> DescriptorShare<'a> {
    pub fn new(forward: &'a Forward, clients: &'a Mutex<ClientTable>) -> Self {
        let excess_count = (compute_reserve() / 4).clamp(1, MAX_EXCESS_COUNT);
        Self {
            forward,
            clients,
            next_search_time: Instant::now(),
            excess_permits: Arc::new(Semaphore::new(excess_count as usize)),
        }
    }

    pub fn check_for_excess(&self, descriptor: RawFd) -> Option<Excess> {
        Some(Excess {
            error: check_descriptor(&descriptor, self.forward.config.class.into()).err()?,
            permit: Arc::clone(&self.excess_permits).try_acquire_owned().ok(),
        })
    }

    /// Call it after each accept. Its `descriptor` was the lowest free one, so all below it are in use.
    pub async fn wait_for_room(&mut self, descriptor: RawFd) {
        let reserve = compute_reserve() * Priority::from(self.forward.config.class) as u64;
        let free_count = read_limit().saturating_sub(reserve + descriptor as u64 + 1);
        let count_open = || self.forward.records.len() as u64;
        let share = (free_count.saturating_add(count_open()) / 4 * 3).clamp(1, MAX_SHARE);
        while self.excess_permits.available_permits() == 0
            || (count_open() >= share && self.find_message())
        {
            sleep(SEARCH_INTERVAL).await;
            self.clients.lock().unwrap().assume_port_reuse();
        }
    }

    fn find_message(&mut self) -> bool {
        if self.forward.messages.held_count.get_count() > 0 {
            return true;
        }
        let now = Instant::now();
        if now < self.next_search_time {
            return false;
        }
        self.next_search_time = now + SEARCH_INTERVAL;
        (self.clients.lock().unwrap().list_sockets()).any(|each| each.has_complete_message())
    }
}
