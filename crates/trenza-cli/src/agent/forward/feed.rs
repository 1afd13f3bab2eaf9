//! What a `realtime` forward knows about the delivery of its bytes.

mod input;
mod marker;
mod progress;
mod sender;
mod service_delay;

use std::collections::HashMap;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use trenza::Connection;
use trenza_forward::relay::stream::ByteSender;
use trenza_forward::relay::udp::DeadlineExceeded;
use trenza_wire::control::ServiceState;
use trenza_wire::protocol::Refusal;
use trenza_wire::status::SessionState;

use self::input::SocketInput;
use self::marker::FeedMarker;
use self::progress::{FailureCause, Observation, Progress};
use self::sender::FeedSender;
use self::service_delay::ServiceDelay;
use super::Forward;
use crate::config::{ClassName, Protocol};

/// How long a forward has had a working connection before a delay is attributed to the backend.
const BACKEND_DELAY: Duration = Duration::from_secs(2);
/// A relay counts bytes within this time of their write.
const WRITE_MARGIN: Duration = Duration::from_millis(100);

pub struct FeedSample {
    /// The time since the arrival of the oldest byte that the connector, or without one the
    /// gateway, has not confirmed, or for how long the service has left one unread.
    pub age: Duration,
    pub sent_bytes: u64,
    /// Whether the gateway has been reachable for long enough to have acknowledged all that waited.
    pub is_connected: bool,
    /// Why the service cannot be reached although the gateway answers.
    pub error: Option<String>,
    /// A recent fault that does not delay the feed now.
    pub warning: Option<String>,
    pub service_state: ServiceState,
    /// Whether the forward has recent or unconfirmed input.
    pub is_active: bool,
}

#[derive(Default)]
pub(super) struct FeedState {
    flows: HashMap<u64, FlowState>,
    next_flow_id: u64,
    /// The datagrams from programs. Unlike the other fields, it is kept for every class.
    datagram_count: u64,
    progress: Progress,
    service_delay: ServiceDelay,
    /// Only for TCP.
    marker: Option<FeedMarker>,
    /// Since when the forward has had a working connection, and since when no session on one.
    connected_time: Option<Instant>,
    pending_time: Option<Instant>,
    /// The forward's sent bytes and the opening of its newest stream, and when either last changed.
    last_write: Option<((u64, Option<Instant>), Instant)>,
}

struct FlowState {
    /// Since when the flow has waited, or had to wait, for its stream.
    start_time: Instant,
    input: Input,
    /// When the flow got its stream.
    open_time: Option<Instant>,
    /// The connection of a plain stream.
    connection: Option<Connection>,
    /// Whether the stream has taken all of the program's bytes, and their end.
    has_finished: bool,
    /// Whether the program has sent a byte on its TCP connection, unlike a port check.
    has_input: bool,
}

enum Input {
    Socket(SocketInput),
    /// Since when datagrams have waited for the flow's stream.
    Datagrams(Option<Instant>),
}

/// Makes a TCP connection, or one attempt of a UDP flow, part of its forward's feed.
pub(super) struct FeedFlow<'a> {
    forward: &'a Forward,
    id: u64,
}

impl FeedFlow<'_> {
    /// `connection` is that of a plain stream.
    pub fn record_stream(&self, connection: Option<&Connection>) {
        self.forward.update_feed(|feed| {
            if let Some(flow) = feed.flows.get_mut(&self.id) {
                (flow.open_time, flow.connection) = (Some(Instant::now()), connection.cloned());
            }
        });
    }

    /// Returns a sender that records the end of the flow's input.
    pub fn track_sender(&self, sender: &mut impl ByteSender) -> impl ByteSender {
        FeedSender { sender, flow: self }
    }

    /// Precedes each write, so that no service has bytes of a feed that a crash would erase.
    async fn set_marker(&self) {
        let store = self.forward.update_feed(|feed| {
            feed.flows.get_mut(&self.id)?.has_input = true;
            let marker = feed.marker.as_ref().filter(|marker| !marker.is_set())?;
            feed.progress.last_input_time = Some(Instant::now());
            marker.set_value(true);
            // Boxed so that the task of each connection keeps no room for it.
            Some(Box::pin(marker.wait_until_stored()))
        });
        OptionFuture::from(store.flatten()).await;
    }

    fn record_finish(&self) {
        self.forward.update_feed(|feed| {
            if let Some(flow) = feed.flows.get_mut(&self.id) {
                flow.has_finished = true;
            }
        });
    }

    /// The flow's plain UDP stream has had a datagram acknowledged.
    pub fn record_delivery(&self) {
        self.forward.update_feed(|feed| {
            let open_time = feed.flows.get(&self.id).and_then(|flow| flow.open_time);
            feed.progress.record_delivery(open_time);
        });
    }

    /// The flow's stream has ended in `error`, and its message waits for another one.
    pub fn record_failed_attempt(&self, error: &anyhow::Error) {
        self.forward.update_feed(|feed| {
            let Some(flow) = feed.flows.get_mut(&self.id) else {
                return;
            };
            let (now, open_time) = (Instant::now(), flow.open_time.take());
            let refusal = Refusal::find(error).unwrap_or(Refusal::ConnectorGone);
            let lifetime = now - open_time.unwrap_or(now);
            flow.connection = None;
            (feed.progress).record_failure(now, FailureCause::Refused(refusal), lifetime);
        });
    }

    pub fn record_result(&self, result: &anyhow::Result<()>) {
        self.forward.update_feed(|feed| {
            let Some(flow) = feed.flows.get_mut(&self.id) else {
                return;
            };
            let (now, open_time) = (Instant::now(), flow.open_time.take());
            (flow.start_time, flow.connection) = (now, None);
            // A socket's descriptor is closed by now.
            let input = std::mem::replace(&mut flow.input, Input::Datagrams(None));
            if matches!(input, Input::Socket(_)) {
                // No sample may have seen the connection's bytes.
                let sent_bytes = self.forward.counters.take_snapshot().sent_bytes;
                feed.progress.record_tcp_input(now, sent_bytes);
            }
            let Err(error) = result else {
                if flow.has_input {
                    feed.progress.finished_reset_time = None;
                }
                return feed.progress.record_completion(open_time);
            };
            let lifetime = now - open_time.unwrap_or(now);
            let is_reset = matches!(input, Input::Socket(_)) && !error.is::<io::Error>();
            let cause = match Refusal::find(error) {
                Some(refusal) => FailureCause::Refused(refusal),
                None if error.is::<DeadlineExceeded>() => FailureCause::Expired,
                None if is_reset && !flow.has_finished => FailureCause::Reset,
                None if is_reset && flow.has_input => {
                    feed.progress.classify_finished_reset(now, lifetime)
                }
                None => FailureCause::Abandoned,
            };
            feed.progress.record_failure(now, cause, lifetime);
        });
    }
}

impl Drop for FeedFlow<'_> {
    fn drop(&mut self) {
        (self.forward).update_feed(|feed| feed.flows.remove(&self.id));
    }
}

impl Forward {
    /// A marker at `path` means that the previous process has reset the feed.
    pub(super) fn open_feed_marker(&self, path: PathBuf) {
        self.update_feed(|feed| {
            if feed.marker.insert(FeedMarker::open(path)).is_set() {
                feed.progress.restore_reset(Instant::now());
            }
        });
    }

    /// Applies a removal of the marker that is not due yet. Call it before the streams are reset.
    pub(super) async fn flush_feed_marker(&self) {
        let store = self.update_feed(|feed| {
            let marker = feed.marker.as_ref()?;
            marker.set_value(feed.needs_marker(Instant::now()));
            Some(marker.wait_until_stored())
        });
        OptionFuture::from(store.flatten()).await;
    }

    pub(super) fn track_tcp_flow(&self, socket: &impl AsRawFd) -> FeedFlow<'_> {
        self.track_flow(Input::Socket(SocketInput::new(socket.as_raw_fd())))
    }

    pub(super) fn track_udp_flow(&self, has_backlog: bool) -> FeedFlow<'_> {
        self.track_flow(Input::Datagrams(has_backlog.then(Instant::now)))
    }

    pub(super) fn record_datagram(&self) {
        let mut feed = self.feed.lock().unwrap();
        feed.datagram_count += 1;
        if self.config.class == ClassName::Realtime {
            feed.progress.last_input_time = Some(Instant::now());
        }
    }

    /// How many datagrams a UDP forward has received from programs, and how many it has dropped.
    pub fn count_datagrams(&self) -> Option<(u64, u64)> {
        (self.config.protocol == Protocol::Udp).then(|| {
            let dropped_count = self.counters.take_snapshot().dropped_datagram_count;
            (self.feed.lock().unwrap().datagram_count, dropped_count)
        })
    }

    fn track_flow(&self, input: Input) -> FeedFlow<'_> {
        let id = self.update_feed(|feed| {
            feed.next_flow_id += 1;
            let flow = FlowState {
                start_time: Instant::now(),
                input,
                open_time: None,
                connection: None,
                has_finished: false,
                has_input: false,
            };
            feed.flows.insert(feed.next_flow_id, flow);
            feed.next_flow_id
        });
        FeedFlow {
            forward: self,
            id: id.unwrap_or(0),
        }
    }

    fn update_feed<T>(&self, update: impl FnOnce(&mut FeedState) -> T) -> Option<T> {
        (self.config.class == ClassName::Realtime).then(|| update(&mut self.feed.lock().unwrap()))
    }

    /// `rtt` is that of the best working link, if there is one.
    pub fn sample_feed(&self, now: Instant, rtt: Option<Duration>) -> Option<FeedSample> {
        self.update_feed(|feed| {
            let sent_bytes = self.counters.take_snapshot().sent_bytes;
            let mut observation = Observation {
                is_udp: self.config.protocol == Protocol::Udp,
                sent_bytes,
                rtt,
                stream_age: self.client.unconfirmed_age(),
                ..Observation::default()
            };
            let has_waiting_flow = feed.observe_flows(now, &mut observation);
            let (age, error) = feed.progress.update(now, &observation);
            feed.update_marker(now);
            let age = age.max(self.update_service_delay(now, feed));

            let is_connected = self.has_working_connection();
            let is_pending = is_connected && self.get_session_state() == SessionState::Pending;
            let has_lasted = |start: &mut Option<Instant>, condition: bool| {
                *start = condition.then(|| start.unwrap_or(now));
                start.is_some_and(|start| now - start >= BACKEND_DELAY)
            };
            let lacks_connector = has_lasted(&mut feed.pending_time, is_pending);
            let error = match lacks_connector && has_waiting_flow {
                true => Some(self.describe_missing_session()),
                false => error,
            };
            let service_state = self.get_service_state();
            let is_unhealthy = service_state == ServiceState::Unhealthy;
            let error = error.or(is_unhealthy
                .then(|| "the service's health_check fails, or its host is silent".into()));
            FeedSample {
                age,
                sent_bytes,
                warning: (feed.progress.has_repeated_resets(now)).then(|| {
                    format!(
                        "{}: its connections were reset repeatedly",
                        self.config.service
                    )
                }),
                service_state,
                is_active: feed.progress.is_active(now),
                is_connected: has_lasted(&mut feed.connected_time, is_connected),
                error: error.map(|error| format!("{}: {error}", self.config.service)),
            }
        })
    }

    fn update_service_delay(&self, now: Instant, feed: &mut FeedState) -> Duration {
        let current = self.dialer.watch_connection().borrow().clone();
        let plain = (feed.flows.values()).filter_map(|flow| flow.connection.as_ref());
        let connections: HashMap<_, _> = (plain.chain(&current))
            .map(|connection| (connection.id(), connection))
            .collect();
        let delay =
            (self.dialer).take_delay(connections.into_values(), self.config.service.as_str());
        feed.service_delay.update_delay(now, delay)
    }

    fn describe_missing_session(&self) -> String {
        let connection = self.dialer.watch_connection().borrow().clone();
        let unreachable_id = *self.client.watch_unreachable().borrow();
        match connection.is_some_and(|connection| Some(connection.id()) == unreachable_id) {
            true => Refusal::ConnectorUnreachable.to_string(),
            false => "no connector answers, or none accepts the vehicle's certificate".into(),
        }
    }
}

impl FeedState {
    /// Whether the end of the process would interrupt the feed, or erase an earlier interruption.
    fn needs_marker(&self, now: Instant) -> bool {
        let is_open = self.flows.values().any(|flow| !flow.has_finished);
        let is_set = self.marker.as_ref().is_some_and(FeedMarker::is_set);
        (is_open && self.progress.is_active(now)) || (is_set && self.progress.is_interrupted())
    }

    fn update_marker(&mut self, now: Instant) {
        match (self.needs_marker(now), &mut self.marker) {
            (true, Some(marker)) => marker.set_value(true),
            (false, Some(marker)) => marker.remove_if_due(now),
            (_, None) => {}
        }
    }

    /// Adds the flows to `observation`, and returns whether one of them waits for a stream.
    fn observe_flows(&mut self, now: Instant, observation: &mut Observation) -> bool {
        let last_input_time = self.progress.find_recent_input(now);
        let mut has_waiting_flow = false;
        observation.latest_open_time = self.flows.values().filter_map(|flow| flow.open_time).max();
        let idle_duration = self.measure_idle_duration(observation);
        for flow in self.flows.values_mut() {
            let waiting_since = match &mut flow.input {
                Input::Socket(input) => {
                    has_waiting_flow |= flow.open_time.is_none();
                    input.find_oldest_arrival(now)
                }
                Input::Datagrams(since) => {
                    // The datagrams of a source that has stopped have all expired.
                    let input_time = last_input_time.filter(|_| flow.open_time.is_none());
                    *since = input_time
                        .and_then(|time| since.or((time > flow.start_time).then_some(time)));
                    has_waiting_flow |= since.is_some();
                    *since
                }
            };
            let times = observation.waiting_since.into_iter().chain(waiting_since);
            observation.waiting_since = times.min();
            // A resumable stream bypasses a silent gateway, so only a plain one has its connection's age.
            if let Some(connection) = &flow.connection {
                let age = connection.realtime_status().age;
                // A byte that is younger than the flows' last write belongs to a heartbeat or a report.
                if age + WRITE_MARGIN >= idle_duration {
                    observation.stream_age = observation.stream_age.max(age);
                }
            }
        }
        has_waiting_flow
    }

    /// The time since the latest sample that found a new write to a stream.
    fn measure_idle_duration(&mut self, observation: &Observation) -> Duration {
        let totals = (observation.sent_bytes, observation.latest_open_time);
        self.last_write.take_if(|(previous, _)| *previous != totals);
        let (_, time) = self.last_write.get_or_insert((totals, Instant::now()));
        time.elapsed()
    }
}
