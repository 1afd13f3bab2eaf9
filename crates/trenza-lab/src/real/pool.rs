//! The load generator's threads.
//!
//! Each serves its own shards once in a tick, and then any shard that is late. A thread that has many
//! handshakes, a slow core or no core at all therefore delays few packets (journal/load-generator.md).

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::Result;

use super::clock::Clock;
use super::generator::{Generator, Sockets};
use super::{abort_on_failure, join_threads};
use crate::time::{MILLISECOND, NEVER, Time};

/// The interval at which a thread serves its sockets. It never blocks on them, because waking it would take
/// the backend's CPU time.
const TICK: Time = MILLISECOND;
const SHARDS_PER_THREAD: usize = 3;
/// Each shard takes 128 of the host's ports, or a /15 subnet for its TUN device.
pub const MAX_SHARD_COUNT: usize = 128;
/// A shard whose work is due for this long has missed a tick of its own thread.
const STEAL_DELAY: Time = 3 * TICK / 2;
/// A shard that is this late goes before a thread's own. Otherwise a saturated machine's whole deficit falls
/// on a few shards, whose vehicles retransmit without limit while no gateway sees a queue.
const BACKLOG_DELAY: Time = 5 * TICK;
/// After serving such shards for this long, a thread reads the sockets of its own.
const MAX_BACKLOG_PERIOD: Time = 20 * TICK;

/// The number of shards for `thread_count` threads.
pub fn count_shards(thread_count: usize) -> usize {
    thread_count
        .saturating_mul(SHARDS_PER_THREAD)
        .min(MAX_SHARD_COUNT)
}

struct Shard<'a, 'plan, S> {
    generator: Mutex<&'a mut Generator<'plan, S>>,
    /// [`NEVER`] while a thread serves it.
    due_time: AtomicU64,
}

impl<S: Sockets> Shard<'_, '_, S> {
    /// Does nothing while another thread serves the shard.
    fn try_serve(&self, clock: Clock, end: Time) -> Result<()> {
        if let Ok(mut generator) = self.generator.try_lock() {
            self.due_time.store(NEVER, Ordering::Relaxed);
            generator.run_turn(clock, end, TICK / SHARDS_PER_THREAD as Time)?;
            self.due_time
                .store(generator.fleet.next_timeout(), Ordering::Relaxed);
        }
        Ok(())
    }

    fn is_late(&self, now: Time) -> bool {
        now.saturating_sub(self.due_time.load(Ordering::Relaxed)) > STEAL_DELAY
    }
}

/// The index of the earliest of `due_times`, if that is more than `BACKLOG_DELAY` before `now`.
fn find_longest_backlog(due_times: impl Iterator<Item = Time>, now: Time) -> Option<usize> {
    let (index, due_time) = due_times.enumerate().min_by_key(|(_, time)| *time)?;
    (now.saturating_sub(due_time) > BACKLOG_DELAY).then_some(index)
}

/// Runs `generators` until `end`, or until another thread sets `is_aborted`.
pub fn run_generators(
    generators: &mut [Generator<impl Sockets + Send>],
    thread_count: usize,
    (clock, end): (Clock, Time),
    is_aborted: &AtomicBool,
) -> Result<()> {
    let create_shard = |generator| Shard {
        generator: Mutex::new(generator),
        due_time: AtomicU64::new(0),
    };
    let shards: Vec<_> = generators.iter_mut().map(create_shard).collect();
    let list_due_times = || (shards.iter()).map(|shard| shard.due_time.load(Ordering::Relaxed));
    let run_thread = &|index: usize| {
        clock.sleep_until(0);
        while clock.now() < end && !is_aborted.load(Ordering::Relaxed) {
            let next_tick = clock.now() + TICK;
            for shard in shards.iter().skip(index).step_by(thread_count) {
                shard.try_serve(clock, end)?;
            }
            let mut now = clock.now();
            for shard in shards.iter().cycle().skip(index).take(shards.len()) {
                while now < next_tick && shard.is_late(now) {
                    shard.try_serve(clock, end)?;
                    now = clock.now();
                }
            }
            while now < end.min(next_tick + MAX_BACKLOG_PERIOD)
                && let Some(index) = find_longest_backlog(list_due_times(), now)
            {
                shards[index].try_serve(clock, end)?;
                now = clock.now();
            }
            clock.sleep_until(next_tick);
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let spawn_thread =
            |index| scope.spawn(move || abort_on_failure(is_aborted, || run_thread(index)));
        let threads = (0..thread_count.min(shards.len())).map(spawn_thread);
        join_threads(threads.collect()).map(drop)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_backlog_that_no_thread_serves_goes_first() {
        let due_times = [3 * TICK, NEVER, TICK, 2 * TICK].into_iter();
        let find_index = |now| find_longest_backlog(due_times.clone(), now);
        assert_eq!(find_index(TICK + BACKLOG_DELAY), None);
        assert_eq!(find_index(100 * TICK), Some(2));
    }
}
