//! The closed clients' messages that a node's exit would cut off (journal/stop-cut-off-long-messages.md).
//!
//! Invariant: a stopping node waits only for a stream that its agent has marked, since it cannot tell a
//! message from an endless stream, and only while the service is taking that stream's bytes.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::relay::tcp::ProgramSocket;

/// A stop waits for messages until this long after its signal. Those that agents hold meanwhile last 315 s.
pub const MAX_STOP_DURATION: Duration = Duration::from_secs(240);
/// A message of which the service has taken nothing for this long no longer delays a stop.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// The marks that a stop itself prompts are counted within this time, and their timeouts start with the stop.
const MARK_DELAY: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct BegunMessages {
    messages: Mutex<HashMap<RawFd, Message>>,
    /// That of the first count.
    stop_time: OnceLock<Instant>,
}

struct Message {
    socket: Weak<ProgramSocket>,
    /// What the service had taken at the latest check, and when that was first seen.
    progress: Option<(u64, Instant)>,
}

impl Message {
    fn check_progress(&mut self, now: Instant, stop_time: Instant) -> bool {
        let Some(length) = (self.socket.upgrade()).and_then(|each| each.measure_partial_input())
        else {
            return false;
        };
        let start = match now < stop_time + MARK_DELAY {
            true => stop_time,
            false => now,
        };
        let progress = self.progress.get_or_insert((length, start));
        if progress.0 != length {
            *progress = (length, now);
        }
        now < progress.1 + PROGRESS_TIMEOUT
    }
}

impl BegunMessages {
    /// Records that the stream that `socket` gets is a closed client's message.
    pub fn mark_socket(&self, socket: &Arc<ProgramSocket>) {
        let (mut messages, key) = (self.messages.lock().unwrap(), socket.as_raw_fd());
        if messages.len() == messages.capacity() {
            messages.retain(|_, message| message.socket.strong_count() > 0);
        }
        let socket = Arc::downgrade(socket);
        if !(messages.get(&key)).is_some_and(|each| each.socket.ptr_eq(&socket)) {
            let progress = None;
            messages.insert(key, Message { socket, progress });
        }
    }

    /// Counts the incomplete messages that make progress. The first call starts their timeouts.
    pub fn count_progressing(&self) -> usize {
        let (mut messages, now) = (self.messages.lock().unwrap(), Instant::now());
        let stop_time = *self.stop_time.get_or_init(|| now);
        let results = messages
            .values_mut()
            .map(|each| each.check_progress(now, stop_time));
        results.filter(|has_progress| *has_progress).count()
    }

    /// Returns once the last of those has ended, or at `deadline`.
    pub async fn wait_for_completion(&self, deadline: Instant) {
        while self.count_progressing() > 0 && Instant::now() < deadline {
            sleep(CHECK_INTERVAL).await;
        }
    }
}
