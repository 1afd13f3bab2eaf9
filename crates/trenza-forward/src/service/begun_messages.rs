//! The closed clients' messages that a node's exit would cut off (journal/stop-cut-off-long-messages.md).
//!
//! Invariant: a stopping node waits only for a stream that its agent has marked, since it cannot tell a
//! message from an endless stream, and only while the service is taking that stream's bytes.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::relay::tcp::ProgramSocket;

/// A stop waits for messages until this long after its signal. Those that agents hold meanwhile last 315 s.
pub const MAX_STOP_DURATION: Duration = Duration::from_secs(240);
/// A message of which the service has taken nothing for this long no longer delays a stop.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct BegunMessages(Mutex<HashMap<RawFd, Message>>);

struct Message {
    socket: Weak<ProgramSocket>,
    /// What the service had taken at the latest check, and when that was first seen.
    progress: Option<(u64, Instant)>,
}

impl Message {
    fn check_progress(&mut self, now: Instant) -> bool {
        let Some(length) = (self.socket.upgrade()).and_then(|each| each.measure_partial_input())
        else {
            return false;
        };
        self.progress.take_if(|(previous, _)| *previous != length);
        now < self.progress.get_or_insert((length, now)).1 + PROGRESS_TIMEOUT
    }
}

impl BegunMessages {
    /// Records whether the stream that `socket` gets is a closed client's message.
    pub fn mark_socket(&self, socket: &Arc<ProgramSocket>, is_message: bool) {
        let (mut messages, key) = (self.0.lock().unwrap(), socket.as_raw_fd());
        if messages.len() == messages.capacity() {
            messages.retain(|_, message| message.socket.strong_count() > 0);
        }
        let socket = Arc::downgrade(socket);
        if !is_message {
            messages.remove(&key);
        } else if !(messages.get(&key)).is_some_and(|each| each.socket.ptr_eq(&socket)) {
            let progress = None;
            messages.insert(key, Message { socket, progress });
        }
    }

    /// Counts the incomplete messages that make progress. The first call starts their timeouts.
    pub fn count_progressing(&self) -> usize {
        let (mut messages, now) = (self.0.lock().unwrap(), Instant::now());
        let results = messages.values_mut().map(|each| each.check_progress(now));
        results.filter(|has_progress| *has_progress).count()
    }

    /// Returns whether the last of those has ended before `deadline`.
    pub async fn wait_for_completion(&self, deadline: Instant) -> bool {
        while self.count_progressing() > 0 {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(CHECK_INTERVAL).await;
        }
        true
    }
}
