//! Tells an agent for how long a service has left its feed unread, which no acknowledgment shows
//! (journal/healthy-with-a-hung-service.md). A notice is a QUIC datagram with JSON, which goes from a
//! connector to all gateways, and from a gateway to the vehicle.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use trenza::{Class, Connection};

/// A notice is repeated this often while the delay lasts.
pub const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A program that has more to send tries again within this time.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);
/// Discarded requests that are further apart are separate faults.
pub const MAX_DISCARD_INTERVAL: Duration = Duration::from_secs(150);

#[derive(Deserialize, Serialize)]
pub struct DelayNotice {
    pub vehicle: String,
    pub service: String,
    pub delay_ms: u32,
}

impl DelayNotice {
    /// Takes the datagrams that have arrived on `connection`, and returns the notices among them.
    pub fn read_all(connection: &Connection) -> impl Iterator<Item = Self> {
        std::iter::from_fn(|| connection.read_datagram().now_or_never()?.ok())
            .filter_map(|datagram| serde_json::from_slice(&datagram).ok())
    }
}

/// The connections that get notices, by vehicle. Those under `None` get all.
#[derive(Default)]
pub struct DelayNotices(Mutex<HashMap<Option<String>, Vec<Connection>>>);

/// Dropping it ends the notices on its connection.
pub struct NoticeSubscription {
    notices: Arc<DelayNotices>,
    vehicle: Option<String>,
    connection_id: u64,
}

impl DelayNotices {
    pub fn subscribe_connection(
        self: &Arc<Self>,
        vehicle: Option<&str>,
        connection: &Connection,
    ) -> NoticeSubscription {
        let vehicle = vehicle.map(str::to_owned);
        let mut table = self.0.lock().unwrap();
        (table.entry(vehicle.clone()).or_default()).push(connection.clone());
        NoticeSubscription {
            notices: Arc::clone(self),
            vehicle,
            connection_id: connection.id(),
        }
    }

    pub fn publish_notice(&self, notice: &DelayNotice) {
        let connections = {
            let table = self.0.lock().unwrap();
            let lists = [&None, &Some(notice.vehicle.clone())].map(|key| table.get(key));
            Vec::from_iter(lists.into_iter().flatten().flatten().cloned())
        };
        let datagram = Bytes::from(serde_json::to_vec(notice).unwrap_or_default());
        let deadline = Some(Instant::now() + NOTICE_INTERVAL);
        for connection in connections {
            // A connection that has closed needs no notice.
            let _ = connection.send_datagram_with(datagram.clone(), Class::Realtime, deadline);
        }
    }
}

impl Drop for NoticeSubscription {
    fn drop(&mut self) {
        let mut table = self.notices.0.lock().unwrap();
        let mut connections = table.remove(&self.vehicle).unwrap_or_default();
        connections.retain(|connection| connection.id() != self.connection_id);
        if !connections.is_empty() {
            table.insert(self.vehicle.take(), connections);
        }
    }
}

/// What the connections of one vehicle to one service share.
#[derive(Default)]
pub struct NoticeHistory {
    /// The time and the delay of the latest notice.
    latest: Option<(Instant, Duration)>,
    /// Since when connection attempts have had no answer, and when that was last seen.
    silence: Option<(Instant, Instant)>,
    /// The start of the first of successive connections with an unread request, and when one was last seen.
    unread: Option<(Instant, Instant)>,
    /// The start of the newest connection whose request the service has accepted.
    accepted_start: Option<Instant>,
    discards: Option<DiscardSeries>,
}

/// Successive connections that the service has half-closed without reading.
#[derive(Clone, Copy)]
struct DiscardSeries {
    first_start: Instant,
    /// The end of the latest one.
    end_time: Instant,
    /// For how long from `end_time` the feed counts as delayed.
    notice_duration: Duration,
}

impl NoticeHistory {
    /// Records a notice, unless another connection has just caused one with as long a `delay`.
    pub fn admit_notice(&mut self, now: Instant, delay: Duration) -> bool {
        let is_due = self.latest.is_none_or(|(time, previous)| {
            now - time >= NOTICE_INTERVAL / 2 || delay >= previous + NOTICE_INTERVAL
        });
        self.latest = is_due.then_some((now, delay)).or(self.latest);
        is_due
    }

    /// For an attempt that has been pending since `start`. Returns the delay, which includes the
    /// attempts that their program has given up just before.
    pub fn record_pending_attempt(&mut self, now: Instant, start: Instant) -> Duration {
        let previous = (self.silence).filter(|(_, time)| now - *time < MAX_RETRY_DELAY);
        let start = previous.map_or(start, |(previous_start, _)| previous_start);
        self.silence = Some((start, now));
        now - start
    }

    /// For the connection that began at `start`. Returns the delay, unless its request is the only unread one.
    pub fn record_unread_request(&mut self, now: Instant, start: Instant) -> Option<Duration> {
        if Some(start) < self.accepted_start {
            return None;
        }
        let previous = (self.unread).filter(|(_, time)| now - *time < MAX_RETRY_DELAY);
        let first_start = previous.map_or(start, |(first_start, _)| first_start.min(start));
        self.unread = Some((first_start, now));
        (first_start < start).then(|| now - first_start)
    }

    /// For the connection that began at `start` and ended at `now`.
    pub fn record_discarded_request(&mut self, now: Instant, start: Instant) {
        if Some(start) < self.accepted_start {
            return;
        }
        let previous =
            (self.discards).filter(|series| now - series.end_time < MAX_DISCARD_INTERVAL);
        let duration = previous.map(|series| MAX_RETRY_DELAY.max(2 * (now - series.end_time)));
        self.discards = Some(DiscardSeries {
            first_start: previous.map_or(start, |series| series.first_start.min(start)),
            end_time: now,
            notice_duration: duration.unwrap_or_default(),
        });
    }

    /// The delay, while the request that was discarded at `end_time` is the latest of several.
    pub fn get_discard_delay(&self, now: Instant, end_time: Instant) -> Option<Duration> {
        let series = (self.discards).filter(|series| series.end_time == end_time)?;
        (now - end_time < series.notice_duration).then(|| now - series.first_start)
    }

    pub fn record_accepted_request(&mut self, start: Instant) {
        self.record_unverified_request(start);
        self.discards.take_if(|series| series.first_start <= start);
    }

    /// For a connection that has ended cleanly, although no read was seen.
    pub fn record_unverified_request(&mut self, start: Instant) {
        self.accepted_start = self.accepted_start.max(Some(start));
        self.unread
            .take_if(|(first_start, _)| *first_start <= start);
    }

    pub fn record_connection(&mut self) {
        self.silence = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds below 300 that have a delay. `connections` has the first and last second of each unread request.
    fn list_delayed_seconds(connections: &[(u64, u64)]) -> Vec<u64> {
        let (start, mut history) = (Instant::now(), NoticeHistory::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        Vec::from_iter((0..300).filter(|&second| {
            let delays = (connections.iter())
                .filter(|(first, last)| (first + 1..=*last).contains(&second))
                .filter_map(|(first, _)| {
                    history.record_unread_request(get_time(second), get_time(*first))
                });
            delays.count() > 0
        }))
    }

    #[test]
    fn a_hung_service_has_a_delay_at_any_retry_timeout() {
        for (first_s, later_s) in [(2, 2), (30, 30), (120, 120), (3, 60), (3, 300)] {
            let retries =
                (0..150).map(|index| (first_s + index * later_s, first_s + (index + 1) * later_s));
            let connections = Vec::from_iter([(0, first_s)].into_iter().chain(retries));
            assert_eq!(
                list_delayed_seconds(&connections),
                Vec::from_iter(first_s + 1..300)
            );
        }
    }

    #[test]
    fn two_concurrent_unread_requests_have_a_delay() {
        assert_eq!(
            list_delayed_seconds(&[(0, 300), (4, 300)]),
            Vec::from_iter(5..300)
        );
    }

    #[test]
    #[should_panic(expected = "a reconnect causes a delay")]
    fn known_issue_a_reconnect_to_a_service_that_needs_no_request_causes_no_delay() {
        let delays = list_delayed_seconds(&[(0, 4), (4, 300)]);
        assert!(delays.is_empty(), "a reconnect causes a delay");
    }

    #[test]
    fn the_delay_of_repeated_discards_lasts_until_the_next_request() {
        let (start, mut history) = (Instant::now(), NoticeHistory::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        history.record_discarded_request(start, start);
        assert_eq!(history.get_discard_delay(start, start), None);
        let end_time = get_time(60);
        history.record_discarded_request(end_time, end_time);
        history.record_unverified_request(get_time(61));
        let delays = [125, 180].map(|second| history.get_discard_delay(get_time(second), end_time));
        assert_eq!(delays, [Some(Duration::from_secs(125)), None]);
        history.record_accepted_request(get_time(120));
        assert_eq!(history.get_discard_delay(get_time(125), end_time), None);
    }
}
