//! The history of the fleet: what agents send, and what this node sees in their reports.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until};
use tracing::info;
use trenza_events::{History, Options};
use trenza_wire::control::Message;
use trenza_wire::protocol::ControlStream;
use trenza_wire::status::{
    AgentState, Event, EventKind, EventList, LogCursor, NodeStatus, StallCause, StallEvent,
    VehicleState, VehicleStatus,
};

use super::Fleet;
use super::absences::Absences;
use super::clock::{read_clock_ms, read_clock_step_ms, read_system_time_ms};
use super::table::{ClusterView, compute_current_status, shift_times};

/// What a message and each of its events add to the time until the vehicle's next one is read.
const MESSAGE_COST: Duration = Duration::from_millis(50);
const EVENT_COST: Duration = Duration::from_millis(5);
/// Two reports date the start of one stall within this time.
const START_TOLERANCE_MS: u64 = 1000;
/// The IDs of stalls from reports are their start in seconds after this value, which no random ID reaches.
const FIRST_REPORTED_STALL_ID: i64 = 2 << 47;

pub struct FleetHistory {
    pub history: Arc<History>,
    pub(super) absences: Mutex<Absences>,
    /// When each vehicle's next message may be read, on any of its streams.
    read_times: Mutex<HashMap<String, Instant>>,
}

impl FleetHistory {
    pub(super) fn open(state_directory: &Path, absences: Absences) -> Self {
        let history = History::open(Options {
            path: state_directory.join("events.db"),
            max_size: 4 << 30,
            max_buffered_count: 100_000,
            write_delay: Duration::from_secs(1),
            write_interval: Duration::ZERO,
            write_burst_count: 0,
            own_vehicle: None,
        });
        history.start_expiry(read_system_time_ms);
        Self {
            history,
            absences: Mutex::new(absences),
            read_times: Mutex::default(),
        }
    }

    /// Answers `message` and all later ones of a stream on which `vehicle` sends its events.
    pub async fn serve_stream(
        &self,
        vehicle: &str,
        mut control: ControlStream,
        mut message: Message,
    ) -> Result<Infallible> {
        let generation = self.history.get_generation();
        loop {
            let cursors = match message {
                Message::QueryEvents { class, log_ids } => {
                    control.set_class(class.into());
                    self.wait_for_turn(vehicle, 0).await;
                    let mut cursors = self.history.read_source_cursors(vehicle).await.cursors;
                    let find_cursor = |log_id| {
                        Some(LogCursor {
                            log_id,
                            position: cursors.remove(&log_id)?,
                        })
                    };
                    Some(log_ids.into_iter().filter_map(find_cursor).collect())
                }
                Message::Events {
                    class,
                    end,
                    events,
                    vehicle: owner,
                } => {
                    ensure!(
                        owner.as_ref().is_none_or(|owner| owner == vehicle),
                        "the events are of {owner:?}, and the connection is of {vehicle:?}"
                    );
                    control.set_class(class.into());
                    self.wait_for_turn(vehicle, events.len()).await;
                    self.history.wait_for_capacity().await;
                    ensure!(
                        self.history.get_generation() == generation,
                        "events.db was replaced after the stream's start"
                    );
                    self.append_agent_events(vehicle, end, events);
                    Some(Vec::new())
                }
                _ => None,
            };
            if let Some(cursors) = cursors {
                let time_ms = read_system_time_ms();
                control
                    .send_message(&Message::EventCursors { cursors, time_ms })
                    .await?;
            }
            message = control.receive_message().await?;
        }
    }

    async fn wait_for_turn(&self, vehicle: &str, event_count: usize) {
        let turn_time = {
            let (now, mut times) = (Instant::now(), self.read_times.lock().unwrap());
            let time = times.entry(vehicle.to_owned()).or_insert(now);
            let turn_time = now.max(*time);
            *time = turn_time + MESSAGE_COST + EVENT_COST * event_count as u32;
            turn_time
        };
        sleep_until(turn_time).await;
    }

    fn append_agent_events(&self, vehicle: &str, end: LogCursor, mut events: Vec<Event>) {
        events
            .retain(|event| !matches!(event.kind, EventKind::Contact { .. } | EventKind::Unknown));
        let (now_ms, count) = (read_system_time_ms(), events.len());
        for (index, mut event) in events.into_iter().enumerate() {
            event.sanitize_values(now_ms);
            (self.absences.lock().unwrap()).correct_cause(
                vehicle,
                &mut event,
                read_clock_step_ms(),
            );
            if let Some(stall) = event
                .get_stall()
                .filter(|stall| stall.has_ended && stall.duration_ms > 0)
            {
                let (duration_ms, detail) = (stall.duration_ms, stall.detail.as_deref());
                info!(vehicle, start_time_ms = event.time_ms, duration_ms, cause = %stall.cause, detail, "stall ended");
            }
            self.history
                .append_event(vehicle, event, (index + 1 == count).then_some(end));
        }
    }

    /// Records what this node's status `new` of a vehicle adds to `old`.
    pub(super) fn record_status(&self, old: Option<&VehicleStatus>, new: &VehicleStatus) {
        let append_event = |mut event: Event| {
            event.time_ms += read_clock_step_ms();
            self.history.append_event(&new.name, event, None);
        };
        let old_state = old.map(|old| old.state);
        let is_heard = new.state != VehicleState::Stalled;
        if is_heard == (old_state == Some(VehicleState::Stalled)) {
            let node_id = new.node_id;
            append_event(Event::new(
                new.packet_time_ms,
                EventKind::Contact { node_id, is_heard },
            ));
        }
        if new.state == VehicleState::Offline && old_state != Some(new.state) {
            let mut event = Event::new(
                new.packet_time_ms,
                EventKind::Agent {
                    state: AgentState::Stopped,
                },
            );
            event.id = (new.report.as_ref())
                .map_or(event.id, |report| Event::get_stop_id(report.instance));
            append_event(event);
        }
        let known = old.map(list_reported_stalls).unwrap_or_default();
        let has_ended = |event: &Event| event.get_stall().is_some_and(|stall| stall.has_ended);
        for event in list_reported_stalls(new) {
            let is_same = |other: &Event| {
                other.time_ms.abs_diff(event.time_ms) < START_TOLERANCE_MS
                    && has_ended(other) == has_ended(&event)
            };
            if !known.iter().any(is_same) {
                append_event(event);
            }
        }
    }
}

/// A report has no causes, but it also crosses a backup link, and comes from every release.
fn list_reported_stalls(status: &VehicleStatus) -> Vec<Event> {
    let Some((report, report_time_ms)) = status.report.as_ref().zip(status.report_time_ms) else {
        return Vec::new();
    };
    Vec::from_iter(report.stalls.iter().map(|stall| {
        let time_ms = report_time_ms.saturating_sub_unsigned(stall.age_ms).max(0);
        let stall = StallEvent {
            duration_ms: stall.duration_ms.min(stall.age_ms),
            has_ended: stall.age_ms != stall.duration_ms,
            cause: match status.interruption_time_ms == Some(time_ms) {
                true => StallCause::AgentRestart,
                false => StallCause::Unknown,
            },
            ..StallEvent::default()
        };
        Event {
            id: FIRST_REPORTED_STALL_ID + time_ms / 1000,
            ..Event::new(time_ms, EventKind::Stall(stall))
        }
    }))
}

/// The stall that `status` shows now. Its agent may be unable to report it.
fn find_present_stall(now_ms: i64, status: &VehicleStatus, events: &[Event]) -> Option<Event> {
    if !status.has_interrupted_feed() {
        return None;
    }
    let last_time_ms = status
        .evidence_time_ms
        .filter(|_| status.state == VehicleState::Stalled);
    let time_ms = (status
        .find_stall_start()
        .or(status.feed_time_ms)
        .or(last_time_ms))
    .unwrap_or(status.state_time_ms);
    // The latest report may still show a stall whose end the agent has sent since.
    let has_ended = |event: &Event| event.get_stall().is_some_and(|stall| stall.has_ended);
    let stalls = events.iter().filter(|event| event.get_stall().is_some());
    let time_ms = match stalls
        .clone()
        .any(|event| has_ended(event) && event.get_end_ms() >= time_ms)
    {
        true => (stalls
            .map(Event::get_end_ms)
            .chain(status.evidence_time_ms)
            .max()?)
        .saturating_add(1)
        .min(now_ms),
        false => time_ms,
    };
    let stall = StallEvent {
        duration_ms: now_ms.abs_diff(time_ms),
        detail: status.reasons.first().cloned(),
        ..StallEvent::default()
    };
    Some(Event {
        id: 0,
        ..Event::new(time_ms, EventKind::Stall(stall))
    })
}

impl Fleet {
    /// The events of `vehicle`, whichever of the cluster's `nodes` has recorded them.
    pub async fn list_events(
        &self,
        vehicle: Option<&str>,
        nodes: &[NodeStatus],
    ) -> Result<EventList> {
        let Some(name) = vehicle else {
            anyhow::bail!("a gateway needs the vehicle's NAME");
        };
        let mut list = self.events.history.list_events(name).await;
        let row = self.table.lock().unwrap().get_status(name);
        ensure!(
            row.is_some() || !list.events.is_empty(),
            "no vehicle has the name {name:?}"
        );
        let (now_ms, view) = (
            read_clock_ms(),
            ClusterView::new(self.node_id, nodes, false),
        );
        let step_ms = read_clock_step_ms();
        let stall = row.and_then(|row| {
            let mut status = compute_current_status(now_ms, &row, &view);
            shift_times(&mut status, step_ms);
            find_present_stall(now_ms + step_ms, &status, &list.events)
        });
        list.events.extend(stall);
        Ok(list)
    }
}
