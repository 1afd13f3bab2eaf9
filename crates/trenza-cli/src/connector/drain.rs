//! What a connector still does after SIGTERM.
//!
//! Invariant: it accepts no new message, and begins none late, since its exit could cut that off. It exits
//! once those that it has begun are delivered, or after [`DRAIN_TIMEOUT`]. A closed client sees no reset.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tracing::warn;
use trenza::resumable::StreamKind;
use trenza_wire::protocol::Refusal;

use super::ConnectorContext;

/// It is below the 10 s after which container runtimes kill a process, and the 15 s for which a
/// new connection waits at the agent.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Three round trips of a satellite link, in which an agent learns that its session has ended, and
/// its last streams are refused. A connection without input for this long is idle.
const TRANSIT_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Makes agents open their next streams elsewhere, and waits for the TCP connections that are not idle.
pub async fn drain_streams(context: &ConnectorContext) {
    context.drain.cancel();
    let start = Instant::now();
    let arrival_end = match context.acceptor.end_session_pipes() {
        0 => start,
        _ => start + TRANSIT_TIMEOUT,
    };
    // Each stream's received offset, and when that was first seen.
    let mut progress = HashMap::new();
    loop {
        let (now, mut streams) = (Instant::now(), context.streams.list_streams());
        streams.retain(|stream| {
            if now >= start + TRANSIT_TIMEOUT && stream.is_unused() {
                (stream.handle).reset_if_unread(Refusal::ConnectorStopped as u64);
            }
            let offset = stream.handle.received_offset();
            let latest = progress.entry(stream.handle.id()).or_insert((offset, now));
            if latest.0 != offset {
                *latest = (offset, now);
            }
            stream.request.kind == StreamKind::Bytes
                && (now < latest.1 + TRANSIT_TIMEOUT || stream.has_undelivered_input())
        });
        if streams.is_empty() && now >= arrival_end {
            return;
        }
        if now >= start + DRAIN_TIMEOUT {
            let count = (streams.iter().filter(|each| each.has_undelivered_input())).count();
            if count > 0 {
                warn!(
                    count,
                    "resetting connections that their services have not finished"
                );
            }
            return;
        }
        drop(streams);
        sleep(CHECK_INTERVAL).await;
    }
}
