//! Logs and records what happens to the vehicle's links, routes, services and feed.
//!
//! Invariant: events come only from the reporter's samples, so the data path does not know of them.

mod age_levels;
mod changes;
mod clock;
mod sender;
mod stalls;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::{info, warn};
use trenza::{Credentials, LinkStats, PeerIdentity};
use trenza_events::{History, Options};
use trenza_wire::status::{
    AgentState, ConnectedGateway, Event, EventKind, EventList, LogCursor, Resumption, StallCause,
    StallEvent, VehicleReport,
};

use self::age_levels::AgeLevels;
use self::changes::ChangeFilter;
use self::clock::{EventClock, read_boot_time_ms};
pub use self::stalls::{Cause, FeedMeasurement};
use self::stalls::{StallTracker, close_inherited_stall, find_earlier_resumption};
use crate::agent::Agent;

/// A backup link counts as in use for this time after it has carried the feed, which has pauses.
const BACKUP_HOLD_DURATION: Duration = Duration::from_secs(3);
/// How long the end of an inherited stall waits for a gateway's clock.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// A change of the gateway's clock by this much is a step, which also corrects the unsent events.
const MIN_CLOCK_STEP_MS: i64 = 2000;
const MAX_BUFFERED_COUNT: usize = 2000;

pub struct Recorder {
    history: Arc<History>,
    credentials: watch::Receiver<Credentials>,
    clock: Arc<Mutex<EventClock>>,
    /// Whether the stored events have a gateway's time.
    is_corrected: watch::Sender<bool>,
    state: Mutex<SampleState>,
    /// How far any gateway has this process's log.
    sent_end: Mutex<Option<LogCursor>>,
}

#[derive(Default)]
struct SampleState {
    changes: ChangeFilter,
    age_levels: AgeLevels,
    stalls: StallTracker,
    backup_time: Option<Instant>,
    has_stopped: bool,
}

impl Recorder {
    pub fn open(state_directory: &Path, credentials: watch::Receiver<Credentials>) -> Self {
        let history = History::open(Options {
            path: state_directory.join("events.db"),
            max_size: 4 << 20,
            max_buffered_count: MAX_BUFFERED_COUNT,
            write_delay: Duration::from_millis(500),
            write_interval: Duration::from_secs(60),
            write_burst_count: 60,
            own_vehicle: Some(parse_vehicle_name(&credentials)),
        });
        let recorder = Self {
            history,
            credentials,
            clock: Arc::default(),
            is_corrected: watch::Sender::default(),
            state: Mutex::default(),
            sent_end: Mutex::default(),
        };
        let state = AgentState::Started;
        recorder
            .append_event(recorder.create_event(read_boot_time_ms(), EventKind::Agent { state }));
        recorder
    }

    /// The name in the present certificate. The events of a former one stay with that name.
    pub fn get_vehicle_name(&self) -> String {
        parse_vehicle_name(&self.credentials)
    }

    /// An error if the operator names another `vehicle`.
    pub async fn list_requested_events(&self, vehicle: Option<String>) -> Result<EventList> {
        let own_name = self.get_vehicle_name();
        if let Some(name) = vehicle.filter(|name| *name != own_name) {
            bail!("this agent is {own_name:?}; ask a gateway for the events of {name:?}");
        }
        Ok(self.list_events().await)
    }

    async fn list_events(&self) -> EventList {
        self.history.list_events(&self.get_vehicle_name()).await
    }

    pub fn get_store_error(&self) -> Option<String> {
        self.history.get_store_error()
    }

    fn create_event(&self, boot_time_ms: i64, kind: EventKind) -> Event {
        self.clock.lock().unwrap().create_event(boot_time_ms, kind)
    }

    fn append_event(&self, event: Event) {
        self.history
            .append_event(&self.get_vehicle_name(), event, None);
    }

    /// Records what has changed since the previous sample.
    pub fn record_sample(
        &self,
        report: &VehicleReport,
        measurement: FeedMeasurement,
        routes: Vec<EventKind>,
        uses_backup: bool,
    ) {
        let (now, now_ms) = (measurement.time, read_boot_time_ms());
        let mut state = self.state.lock().unwrap();
        if state.has_stopped {
            return;
        }
        let age_ms = report.feed.age_ms;
        if let Some((time_ms, max_age_ms)) =
            (state.age_levels).record_sample(now_ms, age_ms, report.feed.late)
        {
            self.append_event(self.create_event(time_ms, EventKind::Feed { max_age_ms }));
        }

        let links = report.links.iter();
        let mut working_links = links.clone().filter(|link| link.is_working()).peekable();
        let has_only_backup =
            working_links.peek().is_some() && working_links.all(|link| link.backup);
        state.backup_time = uses_backup.then_some(now).or(state.backup_time);
        let in_use = has_only_backup
            || state
                .backup_time
                .is_some_and(|time| now - time < BACKUP_HOLD_DURATION);
        let links = links.map(|link| EventKind::Link {
            link: link.name.clone(),
            state: link.state,
            reason: link.reason.clone(),
        });
        let current = links.chain([EventKind::Backup { in_use }]).chain(routes);
        for change in state.changes.list_changes(now_ms, current) {
            let mut event = self.create_event(change.time_ms, change.kind);
            event.notes.skipped_count = change.skipped_count;
            log_event(&event);
            self.append_event(event);
        }

        for update in state.stalls.record_sample(now_ms, measurement) {
            let event = self.create_event(update.start_ms, EventKind::Stall(update.stall));
            let event = Event {
                id: update.id,
                ..event
            };
            log_event(&event);
            self.append_event(event);
        }
    }

    /// Records a clean stop. An active feed begins a stall, which the next process ends.
    pub async fn record_stop(&self, instance: u32, has_feed: bool) {
        let now_ms = read_boot_time_ms();
        self.state.lock().unwrap().has_stopped = true;
        let state = AgentState::Stopped;
        self.append_event(Event {
            id: Event::get_stop_id(instance),
            ..self.create_event(now_ms, EventKind::Agent { state })
        });
        if has_feed {
            let stall = StallEvent {
                cause: StallCause::AgentRestart,
                ..StallEvent::default()
            };
            self.append_event(self.create_event(now_ms, EventKind::Stall(stall)));
        }
        self.history.flush().await;
    }

    /// Takes the time from a gateway's answer to a request that was sent at `request_time_ms` since
    /// boot. The first call also corrects the stored events, and a later one returns the clock's step.
    async fn record_gateway_time(&self, request_time_ms: i64, gateway_time_ms: i64) -> Option<i64> {
        let step_ms = (self.clock.lock().unwrap())
            .record_answer(request_time_ms..=read_boot_time_ms(), gateway_time_ms);
        if *self.is_corrected.borrow() {
            return (step_ms.abs() >= MIN_CLOCK_STEP_MS).then_some(step_ms);
        }
        let clock = self.clock.lock().unwrap().clone();
        let events = self.list_events().await.events;
        self.append_events(clock.correct_events(events)).await;
        let clock = Arc::clone(&self.clock);
        (self.history).start_expiry(move || clock.lock().unwrap().read_time_ms());
        self.is_corrected.send_replace(true);
        None
    }

    async fn append_events(&self, events: Vec<Event>) {
        for (index, event) in events.into_iter().enumerate() {
            self.append_event(event);
            if (index + 1) % (MAX_BUFFERED_COUNT / 2) == 0 {
                self.history.flush().await;
            }
        }
    }
}

fn parse_vehicle_name(credentials: &watch::Receiver<Credentials>) -> String {
    let certificates = credentials.borrow().certificates.clone();
    PeerIdentity::new(certificates).name().to_owned()
}

fn log_event(event: &Event) {
    let (subject, _) = event.kind.get_subject();
    match event.get_stall() {
        Some(stall) => warn!(
            start_time_ms = event.time_ms,
            duration_ms = stall.duration_ms,
            cause = %stall.cause,
            detail = stall.detail,
            "{}",
            if stall.has_ended { "stall ended" } else { "stall in progress" }
        ),
        None => info!(change = event.to_string(), "{subject} changed"),
    }
}

impl Agent {
    /// The present route and service state of each forward, and the routes of the tunnel and the standby.
    pub(super) fn describe_routes(&self, link_stats: &[LinkStats]) -> Vec<EventKind> {
        let create_route = |name: &str, gateway, session| EventKind::Route {
            name: name.into(),
            gateway,
            session,
        };
        let mut kinds = Vec::new();
        let forwards = self.list_forward_statuses();
        for forward in &forwards {
            let namesakes = forwards
                .iter()
                .filter(|other| other.service == forward.service);
            let service = match namesakes.count() {
                1 => forward.service.to_string(),
                _ => format!(
                    "{} at {} {}",
                    forward.service, forward.protocol, forward.listen
                ),
            };
            let gateway = forward.connection.gateway.clone();
            let session = gateway.as_ref().map(|_| forward.session);
            kinds.push(create_route(&service, gateway, session));
            let state = forward.service_state;
            kinds.push(EventKind::Service { service, state });
        }
        let tunnel = self
            .tunnel
            .iter()
            .filter_map(|tunnel| tunnel.list_dialers().into_iter().next());
        kinds.extend(
            tunnel.map(|dialer| create_route("the tunnel", dialer.get_status().gateway, None)),
        );
        let gateways = ConnectedGateway::list_from_links(link_stats);
        let standby = gateways.iter().find(|gateway| gateway.standby);
        kinds.push(create_route(
            "the standby",
            standby.map(|gateway| gateway.address.to_string()),
            None,
        ));
        kinds
    }

    /// Ends the stalls that earlier processes have left open, once this one knows whether it has the feed.
    pub(super) async fn close_inherited_stalls(&self) {
        let (recorder, start_ms) = (&self.reporter.recorder, read_boot_time_ms());
        let mut samples = self.reporter.sample.subscribe();
        let _ = samples.changed().await;
        let decided = samples.wait_for(|sample| sample.feed.resumption != Resumption::Pending);
        let Ok(resumption) = decided.await.map(|sample| sample.feed.resumption) else {
            return;
        };
        let _ = timeout(
            CLOCK_TIMEOUT,
            recorder.is_corrected.subscribe().wait_for(|value| *value),
        )
        .await;
        let events = recorder.list_events().await.events;
        let start_ms = recorder.create_event(start_ms, EventKind::Unknown).time_ms;
        let own_id = recorder.state.lock().unwrap().stalls.get_open_id();
        let is_inherited = |event: &&Event| {
            Some(event.id) != own_id && event.get_stall().is_some_and(|stall| !stall.has_ended)
        };
        let close_stall = |event: &Event| {
            let earlier = find_earlier_resumption(&events, event.get_end_ms()..start_ms);
            let (start_ms, resumption) = earlier.unwrap_or((start_ms, resumption));
            close_inherited_stall(event.clone(), start_ms, resumption)
        };
        for event in events.iter().filter(is_inherited).filter_map(close_stall) {
            if event.get_end_ms() > event.time_ms {
                log_event(&event);
            }
            recorder.append_event(event);
        }
    }
}
