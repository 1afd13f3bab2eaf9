//! `traffic_profiles`.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use strum::Display;

use super::link::MAX_RATE_KBIT_S;
use super::{MAX_DURATION_S, check_period, check_range};

/// A kind of flow that vehicles run.
// `Pattern` rejects unknown keys, which serde cannot do beside a flattened field.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct TrafficProfile {
    /// What the flow generates.
    #[serde(flatten)]
    pub pattern: Pattern,
    /// Which way the payload goes.
    pub direction: FlowDirection,
    /// Transport class: 0 realtime, 1 standard, 2 video, 3 bulk.
    pub priority: u8,
    /// Flows for each vehicle. Without it, `status` fills the vehicle up to 75 flows.
    pub flow_count: Option<u32>,
    /// Generation periods; by default the whole run.
    pub active_s: Option<Vec<[f64; 2]>>,
}

/// The `class` of a traffic profile, with the fields that belong to it.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(tag = "class", rename_all = "snake_case")]
pub enum Pattern {
    /// The patient monitor's samples.
    Monitor(Messages),
    /// Commands.
    Command(Messages),
    /// Status messages.
    Status(Messages),
    /// Video frames.
    Video(Video),
    /// Consecutive files.
    Upload(Upload),
}

/// Periodic messages.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Messages {
    /// Size of each message.
    pub message_bytes: u64,
    /// Time between messages.
    pub interval_ms: f64,
}

/// Video frames with a deadline.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Video {
    /// Mean rate.
    pub rate_kbit_s: f64,
    /// Frame rate.
    pub frames_per_s: f64,
    /// Time between keyframes.
    pub keyframe_interval_s: f64,
    /// Keyframe size relative to other frames.
    pub keyframe_size_factor: f64,
    /// A frame that is read later than this after its generation is not on time.
    pub deadline_ms: f64,
}

/// Consecutive files.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Upload {
    /// Size of each file.
    pub file_bytes: u64,
    /// Rate limit; 0 is unlimited.
    #[serde(default)]
    pub rate_kbit_s: f64,
}

/// The `class` of a traffic profile, as faults and checks select it.
#[derive(Clone, Copy, Debug, Deserialize, Display, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FlowClass {
    /// See [`Pattern::Monitor`].
    Monitor,
    /// See [`Pattern::Command`].
    Command,
    /// See [`Pattern::Status`].
    Status,
    /// See [`Pattern::Video`].
    Video,
    /// See [`Pattern::Upload`].
    Upload,
}

/// Which way a flow's payload goes.
#[derive(Clone, Copy, Debug, Deserialize, Display, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FlowDirection {
    /// From the vehicle.
    Uplink,
    /// To the vehicle.
    Downlink,
}

impl Pattern {
    /// The class without its fields.
    pub fn class(&self) -> FlowClass {
        match self {
            Self::Monitor(_) => FlowClass::Monitor,
            Self::Command(_) => FlowClass::Command,
            Self::Status(_) => FlowClass::Status,
            Self::Video(_) => FlowClass::Video,
            Self::Upload(_) => FlowClass::Upload,
        }
    }
}

impl TrafficProfile {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("priority", self.priority, 0..=3)?;
        check_range("flow_count", self.flow_count, 0..=1000)?;
        let is_status = self.pattern.class() == FlowClass::Status;
        ensure!(
            is_status || self.flow_count.is_some(),
            "flow_count is required"
        );
        for period in self.active_s.iter().flatten() {
            check_period("active_s", *period)?;
        }
        let max_ms = MAX_DURATION_S * 1e3;
        match self.pattern {
            Pattern::Monitor(messages) | Pattern::Command(messages) | Pattern::Status(messages) => {
                check_range("message_bytes", messages.message_bytes, 1..=1 << 26)?;
                check_range("interval_ms", messages.interval_ms, 0.01..=max_ms)
            }
            Pattern::Video(video) => {
                check_range("rate_kbit_s", video.rate_kbit_s, 1.0..=1e6)?;
                check_range("frames_per_s", video.frames_per_s, 0.1..=1000.0)?;
                check_range(
                    "keyframe_interval_s",
                    video.keyframe_interval_s,
                    0.001..=3600.0,
                )?;
                check_range(
                    "keyframe_size_factor",
                    video.keyframe_size_factor,
                    0.01..=1000.0,
                )?;
                check_range("deadline_ms", video.deadline_ms, 1.0..=max_ms)
            }
            Pattern::Upload(upload) => {
                check_range("file_bytes", upload.file_bytes, 1..=1 << 50)?;
                let limit = Some(upload.rate_kbit_s).filter(|rate| *rate != 0.0);
                check_range("rate_kbit_s", limit, 0.01..=MAX_RATE_KBIT_S)
            }
        }
    }
}
