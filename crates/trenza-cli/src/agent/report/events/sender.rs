//! Copies the agent's events to the gateway that gets its reports.
//!
//! Invariant: the stream exists only while a regular link answers. A link's answers are overdue before
//! it fails, so the stream is reset before a backup link would take its bytes.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::time::sleep;
use tracing::debug;
use trenza::{Class, Connection, LinkHealth};
use trenza_events::{Batch, Cursors};
use trenza_wire::control::{MAX_MESSAGE_LENGTH, Message};
use trenza_wire::protocol::{ControlStream, Request, Stream};
use trenza_wire::status::{Event, LogCursor};

use super::Recorder;
use super::clock::read_boot_time_ms;
use crate::agent::Agent;
use crate::config::ClassName;

/// The least time between two streams, in which the changes of one incident collect.
const SEND_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Less than the RTT of any cellular link, and so than the time from an overdue answer to a failure.
const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// These keep a message within [`MAX_MESSAGE_LENGTH`], unless its events have long texts.
const MAX_EVENT_COUNT: usize = 64;
const MAX_LOG_COUNT: usize = 256;
/// The most events that a history keeps of one vehicle.
const MAX_SHIFTED_COUNT: usize = 10_000;

/// What the gateway of one connection has.
#[derive(Default)]
struct GatewayState {
    vehicle: String,
    cursors: Cursors,
    /// When to try again the logs that `events.db` has failed to return.
    retry_time: Option<Instant>,
}

impl Agent {
    /// Runs while `connection` carries the reports. `history_generation` changes when its gateway loses events.
    pub(in crate::agent::report) async fn send_events(
        &self,
        connection: &Connection,
        history_generation: &AtomicU8,
    ) {
        let (recorder, mut gateway) = (&self.reporter.recorder, GatewayState::default());
        let mut samples = self.reporter.sample.subscribe();
        let mut known_generation = 0;
        while samples.changed().await.is_ok() {
            let generation = history_generation.load(Relaxed);
            if std::mem::replace(&mut known_generation, generation) != generation {
                gateway = GatewayState::default();
            }
            let end = recorder.history.get_log_end();
            let is_retry_due = (gateway.retry_time).is_some_and(|time| Instant::now() >= time)
                && recorder.get_store_error().is_none();
            if (gateway.cursors.get(&end.log_id) >= Some(&end.position) && !is_retry_due)
                || !has_regular_link(connection)
            {
                continue;
            }
            let Some(class) = self.select_event_class() else {
                continue;
            };
            let wait_for_link_loss = async {
                while has_regular_link(connection) {
                    sleep(LINK_CHECK_INTERVAL).await;
                }
            };
            let result = tokio::select! {
                result = Box::pin(recorder.copy_logs(connection, class, &mut gateway)) => result,
                () = wait_for_link_loss => Ok(()),
            };
            if let Err(error) = result {
                debug!(error = format!("{error:#}"), "cannot send events");
                gateway = GatewayState::default();
                sleep(RETRY_INTERVAL).await;
            }
            sleep(SEND_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// The least urgent class that a working regular link carries. Never `realtime`, which a backup
    /// link copies.
    fn select_event_class(&self) -> Option<Class> {
        let sample = self.reporter.sample.borrow();
        let links = sample.links.iter();
        let classes = (links.filter(|link| link.is_working() && !link.backup))
            .flat_map(|link| self.links.get_classes(&link.name).iter());
        classes.filter(|class| *class != Class::Realtime).max()
    }
}

fn has_regular_link(connection: &Connection) -> bool {
    let mut paths = connection.paths().into_iter();
    paths.any(|path| path.validated && !path.link.backup && path.link.health == LinkHealth::Healthy)
}

fn find_class_name(class: Class) -> ClassName {
    let mut names = ClassName::list_all().into_iter();
    names
        .find(|name| Class::from(*name) == class)
        .unwrap_or_default()
}

/// The events of `vehicle` for one message. An uncorrected event is left out, because its correction follows.
fn select_events(batch: Batch, vehicle: &str) -> (LogCursor, Vec<Event>) {
    let (mut events, mut length) = (Vec::new(), 0);
    for mut record in batch.records {
        if record.vehicle != vehicle || record.event.notes.boot_time.is_some() {
            continue;
        }
        record.event.sanitize_values(i64::MAX);
        length += serde_json::to_vec(&record.event).map_or(0, |json| json.len() + 1);
        events.push(record.event);
        if length > MAX_MESSAGE_LENGTH * 3 / 4 {
            let position = record.position;
            return (
                LogCursor {
                    position,
                    ..batch.end
                },
                events,
            );
        }
    }
    (batch.end, events)
}

impl Recorder {
    /// Sends what lies beyond the gateway's cursors.
    async fn copy_logs(
        &self,
        connection: &Connection,
        class: Class,
        gateway: &mut GatewayState,
    ) -> Result<()> {
        // The request's class becomes that of the gateway's whole connection, so it must not change.
        let request = Request::Control {
            class: find_class_name(connection.default_class()),
        };
        let (mut send, receive) = connection.open_bi().await?;
        send.set_class(class);
        trenza_wire::protocol::write_message(&mut send, &request).await?;
        let mut control = ControlStream::start(Stream { send, receive }).await?;
        let Message::Hello { .. } = control.receive_message().await? else {
            bail!("the control stream has no hello");
        };

        let (class, vehicle) = (find_class_name(class), self.get_vehicle_name());
        let own_id = self.history.get_log_end().log_id;
        let cursors = self.query_cursors(&mut control, class, &[own_id]).await?;
        // A gateway that has lost its events needs every log again.
        if gateway.vehicle != vehicle || cursors.get(&own_id) < gateway.cursors.get(&own_id) {
            (gateway.vehicle, gateway.cursors) = (vehicle.clone(), Cursors::new());
        }
        gateway.cursors.extend(cursors);

        let generation = self.history.get_generation();
        let mut logs = self.history.read_log_cursors().await;
        logs.cursors.remove(&own_id);
        let log_ids = logs.cursors.keys().copied();
        let new_ids = Vec::from_iter(log_ids.filter(|id| !gateway.cursors.contains_key(id)));
        for log_ids in new_ids.chunks(MAX_LOG_COUNT) {
            (gateway.cursors).extend(self.query_cursors(&mut control, class, log_ids).await?);
        }
        let own_end = Some(self.history.get_log_end()).filter(|end| end.log_id == own_id);
        let own_end = own_end.map(|end| (end.log_id, end.position));
        let mut is_complete = logs.is_complete && own_end.is_some();
        for (log_id, end_position) in logs.cursors.into_iter().chain(own_end) {
            let position = gateway.cursors.entry(log_id).or_default();
            // After one failure, only this process's log can be read, from memory.
            while *position < end_position && (is_complete || log_id == own_id) {
                let start = LogCursor {
                    log_id,
                    position: *position,
                };
                let batch =
                    (self.history).read_log(start, end_position, MAX_EVENT_COUNT, generation);
                let Ok(batch) = batch.await else {
                    is_complete = false;
                    break;
                };
                let (end, events) = select_events(batch, &vehicle);
                let vehicle = Some(vehicle.clone());
                let message = Message::Events {
                    class,
                    end,
                    events,
                    vehicle,
                };
                self.exchange_message(&mut control, &message).await?;
                *position = end.position;
                if log_id == own_id {
                    *self.sent_end.lock().unwrap() = Some(end);
                }
            }
        }
        gateway.retry_time = (!is_complete).then(|| Instant::now() + RETRY_INTERVAL);
        Ok(())
    }

    /// How far the gateway has each of `log_ids`.
    async fn query_cursors(
        &self,
        control: &mut ControlStream,
        class: ClassName,
        log_ids: &[i64],
    ) -> Result<Cursors> {
        let query = Message::QueryEvents {
            class,
            log_ids: log_ids.into(),
        };
        let answer = self.exchange_message(control, &query).await?;
        let mut cursors = Cursors::from_iter(log_ids.iter().map(|log_id| (*log_id, 0)));
        cursors.extend(answer.iter().map(|cursor| (cursor.log_id, cursor.position)));
        Ok(cursors)
    }

    /// Adds `step_ms` to the times of the events that this process has recorded since it last sent any.
    async fn shift_unsent_events(&self, step_ms: i64) {
        let (generation, end) = (self.history.get_generation(), self.history.get_log_end());
        let sent_end = *self.sent_end.lock().unwrap();
        let start = (sent_end.filter(|sent| sent.log_id == end.log_id))
            .unwrap_or(LogCursor { position: 0, ..end });
        let batch = (self.history).read_log(start, end.position, MAX_SHIFTED_COUNT, generation);
        let Ok(batch) = batch.await else { return };
        let vehicle = self.get_vehicle_name();
        let records = batch.records.into_iter();
        let records =
            records.filter(|each| each.vehicle == vehicle && each.position <= end.position);
        let events = records.map(|record| Event {
            time_ms: record.event.time_ms.saturating_add(step_ms),
            ..record.event
        });
        self.append_events(events.collect()).await;
    }

    /// Returns the cursors in the gateway's answer.
    async fn exchange_message(
        &self,
        control: &mut ControlStream,
        message: &Message,
    ) -> Result<Vec<LogCursor>> {
        let request_time_ms = read_boot_time_ms();
        control.send_message(message).await?;
        loop {
            if let Message::EventCursors { cursors, time_ms } = control.receive_message().await? {
                if let Some(step_ms) = self.record_gateway_time(request_time_ms, time_ms).await {
                    self.shift_unsent_events(step_ms).await;
                }
                return Ok(cursors);
            }
        }
    }
}
