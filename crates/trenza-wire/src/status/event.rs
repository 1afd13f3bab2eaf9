//! What has happened to a vehicle.
//!
//! Invariant: of two events of one vehicle with the same ID, the one with the greater
//! [version](Event::get_version) replaces the other. Copies may therefore arrive in any order.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{LinkState, MAX_TIME_MS, SessionState, sanitize_text};
use crate::values::ServiceState;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Event {
    pub id: i64,
    /// The Unix time of the change, or of the stall's start.
    pub time_ms: i64,
    #[serde(flatten)]
    pub notes: EventNotes,
    #[serde(flatten)]
    pub kind: EventKind,
}

/// What qualifies an event of any kind.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default)]
pub struct EventNotes {
    /// Whether the time comes from a vehicle's clock that no gateway has checked.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub time_unverified: bool,
    /// The kernel's boot ID and the time since boot, until a gateway's clock has corrected the event.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub boot_time: Option<(String, i64)>,
    /// Earlier changes of the same subject that exceeded the rate limit, and were not recorded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub skipped_count: Option<u32>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum EventKind {
    Stall(StallEvent),
    Link {
        link: String,
        state: LinkState,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
    },
    /// Whether a backup link carries the feed, or is the only kind that works.
    Backup {
        in_use: bool,
    },
    /// The gateway of a forward, of the tunnel or of the standby connection.
    Route {
        name: String,
        gateway: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        session: Option<SessionState>,
    },
    Service {
        service: String,
        state: ServiceState,
    },
    /// Outside stalls, the feed's age stays below this value until the next such event. `None` means
    /// that its source sends nothing.
    Feed {
        max_age_ms: Option<u64>,
    },
    Agent {
        state: AgentState,
    },
    /// A gateway has stopped or begun to receive the vehicle's packets.
    Contact {
        node_id: u16,
        is_heard: bool,
    },
    /// An event of a later release.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum AgentState {
    Started,
    Stopped,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default)]
pub struct StallEvent {
    /// A lower bound until the stall has ended.
    pub duration_ms: u64,
    pub has_ended: bool,
    /// The first cause.
    pub cause: StallCause,
    /// The measurement behind `cause`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// Those that have prolonged the stall, in order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub later_causes: Vec<StallCause>,
    /// Whether the vehicle had no feed, and only lacked a link.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_idle: bool,
    /// The links that were down or did not answer during the stall. A listing derives them from the
    /// links' events, so they are neither stored nor sent.
    #[serde(skip_deserializing, skip_serializing_if = "Vec::is_empty")]
    pub failed_links: Vec<String>,
    /// The same for the other links that were slow or unstable.
    #[serde(skip_deserializing, skip_serializing_if = "Vec::is_empty")]
    pub weak_links: Vec<String>,
}

/// What was measured during a stall.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum StallCause {
    /// No gateway answers on any link that may carry the feed.
    NoLink,
    /// A link answers, but has not delivered the feed to the gateway.
    SlowLink,
    /// The feed's gateway does not answer, and another does.
    Gateway,
    /// The gateway has the feed, and the connector does not confirm it.
    Connector,
    /// The service does not read, or its `health_check` fails.
    Service,
    /// The feed's connection was refused or reset.
    Connection,
    AgentRestart,
    /// The agent's process did not run, as in a suspend.
    AgentPause,
    /// Nothing was measured. A cause of a later release is decoded as this one.
    #[default]
    #[serde(other)]
    Unknown,
}

impl Event {
    /// Returns a random ID, which JavaScript can represent.
    pub fn generate_id() -> i64 {
        rand::random_range(0..1 << 47)
    }

    /// The ID of the stop of the agent process `instance`, which it and its gateway both record.
    pub fn get_stop_id(instance: u32) -> i64 {
        (1 << 47) + i64::from(instance)
    }

    pub fn new(time_ms: i64, kind: EventKind) -> Self {
        Self {
            id: Self::generate_id(),
            time_ms,
            notes: EventNotes::default(),
            kind,
        }
    }

    pub fn get_stall(&self) -> Option<&StallEvent> {
        match &self.kind {
            EventKind::Stall(stall) => Some(stall),
            _ => None,
        }
    }

    pub fn get_end_ms(&self) -> i64 {
        let duration_ms = self.get_stall().map_or(0, |stall| stall.duration_ms);
        self.time_ms.saturating_add_unsigned(duration_ms)
    }

    /// It rises when a stall grows or ends, and when the time is corrected.
    pub fn get_version(&self) -> i64 {
        let progress = self.get_stall().map_or(0, |stall| {
            // The agent's next process prolongs a stall whose end was sent but not stored.
            let rank = match stall.later_causes.last() {
                _ if !stall.has_ended => 0,
                Some(StallCause::AgentRestart) => 1,
                _ => 2,
            };
            stall.duration_ms.min(MAX_TIME_MS - 1) + rank * MAX_TIME_MS
        });
        2 * progress.cast_signed() + i64::from(self.notes.boot_time.is_none())
    }

    /// Bounds a peer's values, makes its texts safe in terminals, and moves it out of the future.
    pub fn sanitize_values(&mut self, now_ms: i64) {
        self.time_ms = self.time_ms.min(now_ms).max(0);
        self.notes.boot_time = None;
        let (name, text) = match &mut self.kind {
            EventKind::Stall(stall) => {
                stall.duration_ms = stall.duration_ms.min(now_ms.abs_diff(self.time_ms));
                stall.later_causes.truncate(8);
                (None, stall.detail.as_mut())
            }
            EventKind::Link { link, reason, .. } => (Some(link), reason.as_mut()),
            EventKind::Route { name, gateway, .. } => (Some(name), gateway.as_mut()),
            EventKind::Service { service, .. } => (Some(service), None),
            _ => (None, None),
        };
        name.into_iter().chain(text).for_each(sanitize_text);
    }
}

impl EventKind {
    /// The event's type, and the name of what has changed.
    pub fn get_subject(&self) -> (&'static str, &str) {
        match self {
            Self::Stall(_) => ("stall", ""),
            Self::Link { link, .. } => ("link", link),
            Self::Backup { .. } => ("backup", ""),
            Self::Route { name, .. } => ("route", name),
            Self::Service { service, .. } => ("service", service),
            Self::Feed { .. } => ("feed", ""),
            Self::Agent { .. } => ("agent", ""),
            Self::Contact { .. } => ("contact", ""),
            Self::Unknown => ("unknown", ""),
        }
    }
}

impl fmt::Display for StallEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (seconds, cause) = (self.duration_ms as f64 / 1000.0, self.cause);
        let prefix = if self.has_ended { "" } else { "at least " };
        let suffix = if self.is_idle { " without a feed" } else { "" };
        write!(formatter, "{prefix}{seconds:.1} s{suffix}, cause {cause}")?;
        (self.detail.iter()).try_for_each(|detail| write!(formatter, " ({detail})"))?;
        (self.later_causes.iter()).try_for_each(|cause| write!(formatter, ", then {cause}"))?;
        for (label, links) in [("failed", &self.failed_links), ("weak", &self.weak_links)] {
            if !links.is_empty() {
                write!(formatter, "; {label}: {}", links.join(", "))?;
            }
        }
        Ok(())
    }
}

/// A description for people, without the time and the type.
impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let text = match &self.kind {
            EventKind::Stall(stall) => stall.to_string(),
            EventKind::Link {
                link,
                state,
                reason,
            } => match reason {
                Some(reason) => format!("{link} {state}: {reason}"),
                None => format!("{link} {state}"),
            },
            EventKind::Backup { in_use: true } => "in use".into(),
            EventKind::Backup { in_use: false } => "not in use".into(),
            EventKind::Route {
                name,
                gateway,
                session,
            } => match (gateway, session) {
                (None, _) => format!("{name} has no gateway"),
                (Some(gateway), Some(SessionState::Pending)) => {
                    format!(
                        "{name} through {gateway}, which has not confirmed a route to the service"
                    )
                }
                (Some(gateway), Some(SessionState::Resumable)) => {
                    format!("{name} through {gateway} and a connector")
                }
                (Some(gateway), _) => format!("{name} through {gateway}"),
            },
            EventKind::Service { service, state } => format!("{service} {state}"),
            EventKind::Feed { max_age_ms } => match max_age_ms {
                Some(age_ms) => format!("age under {:.1} s", *age_ms as f64 / 1000.0),
                None => "no data from its source".into(),
            },
            EventKind::Agent { state } => state.to_string(),
            EventKind::Contact { node_id, is_heard } => match is_heard {
                true => format!("node {node_id} receives its packets again"),
                false => format!("node {node_id} receives no packets"),
            },
            EventKind::Unknown => "an event of a later release".into(),
        };
        formatter.write_str(&text)?;
        if let Some(count) = self.notes.skipped_count {
            write!(formatter, ", after {count} unrecorded changes")?;
        }
        match self.notes.time_unverified {
            true => formatter.write_str(" [time unverified]"),
            false => Ok(()),
        }
    }
}

/// A position in the log of one process, which has a random ID. Positions begin at 1.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct LogCursor {
    pub log_id: i64,
    pub position: i64,
}

/// One vehicle's events, oldest first.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct EventList {
    pub events: Vec<Event>,
    /// Why the list may be incomplete.
    pub store_error: Option<String>,
}
