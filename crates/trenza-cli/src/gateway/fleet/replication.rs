//! Copies the event history between nodes, on the second stream of a connection that polls a peer.
//!
//! Invariant: a node receives each record once. It follows the present log of each peer, and asks one
//! peer at a time for the logs of processes that it does not reach. A vehicle's cursors advance only
//! after such a relay is complete, so the vehicle repeats whatever a peer has lost before that.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trenza::Connection;
use trenza_events::{Batch, Cursors, History, SourceCursors};
use trenza_wire::protocol::{read_message, write_message};
use trenza_wire::status::LogCursor;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A log whose node has not answered for this time is relayed. The first relay waits as long for the others.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(2);
const RELAY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RECORD_COUNT: usize = 2000;
/// Holds that many records with the longest texts.
const MAX_MESSAGE_LENGTH: u32 = 8 << 20;

#[derive(Deserialize, Serialize)]
struct Query {
    /// A log that is not listed is read from its start.
    cursors: Cursors,
    /// Whether it is for all logs that the peer has, or only for its present one.
    is_relay: bool,
}

#[derive(Deserialize, Serialize)]
struct Answer {
    /// The peer's present log.
    log_id: i64,
    batches: Vec<Batch>,
    is_complete: bool,
    /// Whether the peer has records that it cannot read now, or has just lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_read_error: bool,
}

pub struct Replication {
    history: Arc<History>,
    /// When each peer's present log was last read.
    follow_times: Mutex<HashMap<i64, Instant>>,
    relay_lock: tokio::sync::Mutex<()>,
}

impl Replication {
    pub fn new(history: &Arc<History>) -> Self {
        Self {
            history: Arc::clone(history),
            follow_times: Mutex::default(),
            relay_lock: tokio::sync::Mutex::default(),
        }
    }

    pub async fn answer_queries(&self, connection: &Connection) -> Result<Infallible> {
        let (mut send, mut receive) = connection.accept_bi().await?;
        loop {
            let query: Query = read_message(&mut receive, MAX_MESSAGE_LENGTH).await?;
            let (generation, own) = (self.history.get_generation(), self.history.get_log_end());
            let mut has_read_error = false;
            let ends = match query.is_relay {
                true => {
                    let list = self.history.read_log_cursors().await;
                    has_read_error = !list.is_complete;
                    list.cursors
                }
                false => [(own.log_id, own.position)].into(),
            };
            let (mut batches, mut room) = (Vec::new(), MAX_RECORD_COUNT);
            for (log_id, end_position) in ends {
                let position = query.cursors.get(&log_id).copied().unwrap_or(0);
                if position < end_position && room > 0 {
                    let start = LogCursor { log_id, position };
                    let batch = self.history.read_log(start, end_position, room, generation);
                    // The peer keeps its cursor, and asks again.
                    let Ok(batch) = batch.await else {
                        has_read_error = true;
                        break;
                    };
                    room -= batch.records.len();
                    batches.push(batch);
                }
            }
            let answer = Answer {
                log_id: own.log_id,
                batches,
                is_complete: room > 0,
                has_read_error: has_read_error || self.history.get_generation() != generation,
            };
            write_message(&mut send, &answer).await?;
        }
    }

    pub async fn follow_peer(&self, connection: &Connection) -> Result<Infallible> {
        let (mut send, mut receive) = connection.open_bi().await?;
        let (mut cursors, mut cursor_generation) = (Cursors::new(), None);
        let (mut relay_time, mut is_relay, mut has_backlog) = (None, false, false);
        // `sources` are valid while neither history is replaced, which changes its present log.
        let (mut sources, mut source_scope) = (SourceCursors::default(), None);
        // Whether the latest answer has reached the end of the peer's present log, which a relay skips.
        let mut has_present_log = false;
        loop {
            let generation = self.history.get_generation();
            if cursor_generation.replace(generation) != Some(generation) {
                cursors = self.history.read_log_cursors().await.cursors;
            }
            let was_relay = is_relay;
            // A long relay alternates with the present log.
            let is_relay_due = !was_relay && relay_time.is_some_and(|time| Instant::now() >= time);
            let relay_guard = is_relay_due
                .then(|| self.relay_lock.try_lock().ok())
                .flatten();
            is_relay = relay_guard.is_some();
            let query = Query {
                cursors: if is_relay {
                    self.list_relay_cursors().await
                } else {
                    cursors.clone()
                },
                is_relay,
            };
            write_message(&mut send, &query).await?;
            let answer = read_message::<Answer>(&mut receive, MAX_MESSAGE_LENGTH).await?;
            self.follow_times
                .lock()
                .unwrap()
                .insert(answer.log_id, Instant::now());
            let scope = (generation, answer.log_id);
            if source_scope.replace(scope) != Some(scope) {
                (sources, has_present_log) = (SourceCursors::default(), false);
            }
            for batch in answer.batches {
                sources.add_batch(&batch);
                cursors.insert(batch.end.log_id, batch.end.position);
                self.history.merge_batch(batch, generation).await;
            }
            if is_relay && answer.is_complete && !answer.has_read_error && has_present_log {
                (self.history).merge_source_cursors(std::mem::take(&mut sources), generation);
            }
            has_present_log = !is_relay && answer.is_complete;
            cursors.retain(|log_id, _| *log_id == answer.log_id);
            relay_time = match relay_time {
                None => Some(Instant::now() + FOLLOW_TIMEOUT),
                Some(_) if is_relay && answer.is_complete => Some(Instant::now() + RELAY_INTERVAL),
                time => time,
            };
            has_backlog = (is_relay && !answer.is_complete) || (was_relay && has_backlog);
            drop(relay_guard);
            if answer.is_complete && !is_relay && !has_backlog {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// This node's cursors, at the end of each log that needs no relay.
    async fn list_relay_cursors(&self) -> Cursors {
        let mut cursors = self.history.read_log_cursors().await.cursors;
        let mut follow_times = self.follow_times.lock().unwrap();
        follow_times.retain(|_, time| time.elapsed() < FOLLOW_TIMEOUT);
        let own_id = self.history.get_log_end().log_id;
        cursors.extend(
            follow_times
                .keys()
                .chain([&own_id])
                .map(|log_id| (*log_id, i64::MAX)),
        );
        cursors
    }
}
