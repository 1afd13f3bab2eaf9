//! Copies the agent's events to the gateway that gets its reports.
//!
//! Invariant: the stream exists only while a regular link answers. A link's answers are overdue before
//! it fails, so the stream is reset before a backup link would take its bytes.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::time::sleep;
use tracing::debug;
use trenza::{Class, Connection, LinkHealth};
use trenza_events::Cursors;
use trenza_wire::control::{Capability, MAX_MESSAGE_LENGTH, Message};
use trenza_wire::protocol::{ControlStream, Refusal, Request, Stream};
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

/// What the gateway of one connection has.
#[derive(Default)]
struct GatewayState {
    cursors: Cursors,
    lacks_capability: bool,
}

impl Agent {
    /// Runs while `connection` carries the reports.
    pub(in crate::agent::report) async fn send_events(&self, connection: &Connection) {
        let (recorder, mut gateway) = (&self.reporter.recorder, GatewayState::default());
        let mut samples = self.reporter.sample.subscribe();
        while !gateway.lacks_capability && samples.changed().await.is_ok() {
            let end = recorder.history.get_log_end();
            if gateway.cursors.get(&end.log_id) >= Some(&end.position)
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
                gateway.lacks_capability |=
                    matches!(Refusal::find(&error), Some(Refusal::InvalidRequest));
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
        let Message::Hello { capabilities } = control.receive_message().await? else {
            bail!("the control stream has no hello");
        };
        gateway.lacks_capability = !capabilities.contains(&Capability::Events);
        ensure!(
            !gateway.lacks_capability,
            "the gateway lacks the capability events"
        );

        let class = find_class_name(class);
        let own_id = self.history.get_log_end().log_id;
        let mut ends = self.history.read_log_cursors().await;
        ends.retain(|log_id, _| *log_id != own_id);
        let log_ids = ends.keys().chain([&own_id]).copied();
        let new_ids = Vec::from_iter(log_ids.filter(|id| !gateway.cursors.contains_key(id)));
        for log_ids in new_ids.chunks(MAX_LOG_COUNT) {
            let query = Message::QueryEvents {
                class,
                log_ids: log_ids.into(),
            };
            let cursors = self.exchange_message(&mut control, &query).await?;
            gateway
                .cursors
                .extend(log_ids.iter().map(|log_id| (*log_id, 0)));
            gateway.cursors.extend(
                cursors
                    .iter()
                    .map(|cursor| (cursor.log_id, cursor.position)),
            );
        }
        let own_end = (own_id, self.history.get_log_end().position);
        for (log_id, end_position) in ends.into_iter().chain([own_end]) {
            let position = gateway.cursors.entry(log_id).or_default();
            while *position < end_position {
                let start = LogCursor {
                    log_id,
                    position: *position,
                };
                let (end, events) = self.read_events(start, end_position).await;
                self.exchange_message(&mut control, &Message::Events { class, end, events })
                    .await?;
                *position = end.position;
            }
        }
        Ok(())
    }

    /// The events of one message. An uncorrected event is left out, because its correction follows.
    async fn read_events(&self, start: LogCursor, end_position: i64) -> (LogCursor, Vec<Event>) {
        let batch = self
            .history
            .read_log(start, end_position, MAX_EVENT_COUNT)
            .await;
        let (mut events, mut length) = (Vec::new(), 0);
        for mut record in batch.records {
            if record.event.notes.boot_time.is_some() {
                continue;
            }
            record.event.sanitize_values(i64::MAX);
            length += serde_json::to_vec(&record.event).map_or(0, |json| json.len() + 1);
            events.push(record.event);
            if length > MAX_MESSAGE_LENGTH * 3 / 4 {
                return (
                    LogCursor {
                        position: record.position,
                        ..start
                    },
                    events,
                );
            }
        }
        (batch.end, events)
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
                self.record_gateway_time(request_time_ms, time_ms).await;
                return Ok(cursors);
            }
        }
    }
}
