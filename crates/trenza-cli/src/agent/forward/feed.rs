//! What a `realtime` forward knows about the delivery of its bytes.

use std::time::Duration;

use super::Forward;
use crate::config::ClassName;
use crate::status::{ConnectionState, SessionState};

/// How long a refusal describes the forward. A monitor that is refused tries again within this time.
const REFUSAL_RETENTION: Duration = Duration::from_secs(15);

pub struct FeedSample {
    /// The age of the oldest byte that the connector, or without one the gateway, has not confirmed.
    pub age: Duration,
    pub sent_bytes: u64,
    /// Why the service cannot be reached although the gateway answers.
    pub error: Option<String>,
}

impl Forward {
    /// `transport_age` is the age of the oldest `realtime` byte that no gateway has acknowledged.
    pub fn sample_feed(&self, transport_age: Duration) -> Option<FeedSample> {
        if self.config.class != ClassName::Realtime {
            return None;
        }
        let traffic = self.counters.take_snapshot();
        let has_plain_flow = traffic.active_count > self.client.stats().stream_count;
        let lacks_connector = has_plain_flow
            && self.get_session_state() == SessionState::Pending
            && self.client.watch_unreachable().borrow().is_some()
            && self.dialer.get_status().state == ConnectionState::Connected;
        let refusal = match *self.last_refusal.lock().unwrap() {
            _ if lacks_connector => Some(crate::protocol::Refusal::ConnectorUnreachable),
            Some((time, refusal)) if time.elapsed() < REFUSAL_RETENTION => Some(refusal),
            _ => None,
        };
        // A resumable stream bypasses a silent gateway, whose unacknowledged bytes then do not show the
        // feed's age.
        let plain_age = if has_plain_flow {
            transport_age
        } else {
            Duration::ZERO
        };
        Some(FeedSample {
            age: self.client.unconfirmed_age().max(plain_age),
            sent_bytes: traffic.sent_bytes,
            error: refusal.map(|refusal| format!("{}: {refusal}", self.config.service)),
        })
    }
}
