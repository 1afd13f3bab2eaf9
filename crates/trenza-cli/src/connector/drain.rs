//! What a connector still does after SIGTERM.
//!
//! Invariant: it exits only after a period in which it has refused new connections, and only once the messages
//! that it has begun are delivered, have stalled, or have had [`MAX_STOP_DURATION`]. A closed client sees no
//! reset. While it waits for long ones, it serves the open clients and short messages of vehicles that have no other connector.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tracing::{info, warn};
use trenza::resumable::StreamKind;
use trenza_forward::service::MAX_STOP_DURATION;
use trenza_wire::protocol::Refusal;

use super::ConnectorContext;
use super::streams::OpenStream;
use crate::config::ClassName;
use crate::daemon::extend_stop_timeout;

/// It is below the 10 s after which container runtimes kill a process, and the 15 s for which a
/// new connection waits at the agent.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Three round trips of a satellite link, in which an agent learns that its session has ended, and
/// its last streams are refused. A connection without input for this long is idle.
const TRANSIT_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq)]
pub enum DrainStage {
    /// It takes no session and no TCP connection.
    Refusing,
    /// It waits for long messages. Gateways prefer any other connector.
    Finishing,
}

impl DrainStage {
    /// Whether the connector takes a new TCP connection. It begins no message that its exit could cut off.
    /// An agent that does not say `is_long` gets only its feeds served.
    pub fn accepts_connection(self, class: ClassName, is_long: Option<bool>) -> bool {
        self == Self::Finishing && !is_long.unwrap_or(class != ClassName::Realtime)
    }
}

pub async fn drain_streams(context: &ConnectorContext) {
    let (start, messages) = (Instant::now(), &context.services.begun_messages);
    let deadline = start + MAX_STOP_DURATION;
    // This starts their timeouts.
    messages.count_progressing();
    loop {
        refuse_streams(context).await;
        let count = messages.count_progressing();
        if count == 0 || Instant::now() >= deadline {
            break;
        }
        info!(
            count,
            "waiting for the messages that services have begun to get"
        );
        extend_stop_timeout(deadline);
        context.acceptor.keep_session_pipes();
        context.drain.send_replace(Some(DrainStage::Finishing));
        messages.wait_for_completion(deadline).await;
    }
    let streams = context.streams.list_streams();
    let is_unfinished = |stream: &&Arc<OpenStream>| {
        stream.request.kind == StreamKind::Bytes && stream.has_undelivered_input()
    };
    if let count @ 1.. = streams.iter().filter(is_unfinished).count() {
        warn!(
            count,
            "resetting connections that their services have not finished"
        );
    }
}

/// Makes agents open their next streams elsewhere, and waits for the TCP connections that are not idle.
async fn refuse_streams(context: &ConnectorContext) {
    context.drain.send_replace(Some(DrainStage::Refusing));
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
        if (streams.is_empty() && now >= arrival_end) || now >= start + DRAIN_TIMEOUT {
            return;
        }
        drop(streams);
        sleep(CHECK_INTERVAL).await;
    }
}
