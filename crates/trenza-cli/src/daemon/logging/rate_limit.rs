//! Suppresses events that repeat, such as those of a program that retries a refused service.

use std::collections::HashMap;
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;

const WINDOW: Duration = Duration::from_secs(60);
/// Identical events in one window.
const MAX_REPETITION_COUNT: u32 = 10;
/// Warnings of one statement in one window, which allows one for each vehicle of a fleet.
const MAX_WARNING_COUNT: u32 = 3000;
/// A window ends early at this number of different events, which bounds the memory.
const MAX_KEY_COUNT: usize = 1 << 16;
/// Each retry of a program comes from another port, so this field does not distinguish events.
const IGNORED_FIELD: &str = "client";

/// Limits events of level `info` and above. Clones share the counts.
#[derive(Clone, Default)]
pub struct RateLimiter(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    window_start: Option<Instant>,
    /// By statement and hash of the fields. `None` counts all that the statement has logged.
    event_counts: HashMap<(Identifier, Option<u64>), u32>,
    /// By statement: the message of its first suppressed event, and their number.
    suppressed_counts: HashMap<Identifier, (String, u64)>,
}

impl RateLimiter {
    /// Returns the message and number of the events that were suppressed since the last call.
    pub fn take_suppressed_counts(&self) -> Vec<(String, u64)> {
        let counts = std::mem::take(&mut self.0.lock().unwrap().suppressed_counts);
        counts.into_values().collect()
    }
}

impl<S: Subscriber> Layer<S> for RateLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let (level, statement) = (*event.metadata().level(), event.metadata().callsite());
        if level > Level::INFO {
            return true;
        }
        let (mut hasher, mut message) = (DefaultHasher::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn Debug| match field.name() {
            IGNORED_FIELD => {}
            "message" => message = format!("{value:?}"),
            _ => format!("{value:?}").hash(&mut hasher),
        });
        message.hash(&mut hasher);
        let mut state = self.0.lock().unwrap();
        state.advance_window(Instant::now());
        let is_enabled = state.count_event(&statement, Some(hasher.finish()))
            <= MAX_REPETITION_COUNT
            && (level == Level::INFO || state.count_event(&statement, None) <= MAX_WARNING_COUNT);
        if !is_enabled {
            state
                .suppressed_counts
                .entry(statement)
                .or_insert((message, 0))
                .1 += 1;
        }
        is_enabled
    }
}

impl State {
    fn advance_window(&mut self, now: Instant) {
        let has_ended = self.window_start.is_none_or(|start| now - start >= WINDOW);
        if has_ended || self.event_counts.len() >= MAX_KEY_COUNT {
            self.window_start = Some(now);
            self.event_counts.clear();
        }
    }

    fn count_event(&mut self, statement: &Identifier, hash: Option<u64>) -> u32 {
        let count = self
            .event_counts
            .entry((statement.clone(), hash))
            .or_default();
        *count = count.saturating_add(1);
        *count
    }
}

#[cfg(test)]
mod tests {
    use tracing::{info, warn};
    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn repetitions_and_excess_warnings_are_suppressed_until_the_window_ends() {
        let limiter = RateLimiter::default();
        let subscriber = tracing_subscriber::registry().with(limiter.clone());
        let _guard = tracing::subscriber::set_default(subscriber);
        for window_index in 1..=2 {
            for index in 0..4000 {
                warn!(client = index, "refused");
                warn!(vehicle = index, "stalled");
                info!(file = index, "saved");
            }
            let mut counts = limiter.take_suppressed_counts();
            counts.sort();
            assert_eq!(counts, [("refused".into(), 3990), ("stalled".into(), 1000)]);
            let mut state = limiter.0.lock().unwrap();
            state.advance_window(Instant::now() + window_index * WINDOW);
        }
    }
}
