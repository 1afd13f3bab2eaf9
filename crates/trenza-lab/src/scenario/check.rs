//! `checks`.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use strum::{Display, VariantArray};

use super::{FlowClass, Scenario, check_period, check_range};

/// Bounds on one metric.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// Whether a failure fails the run.
    pub level: Level,
    /// What is measured.
    pub metric: Metric,
    /// Inclusive lower bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<f64>,
    /// Inclusive upper bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<f64>,
    /// Nearest-rank percentile over the selected samples; by default the maximum.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub percentile: Option<f64>,
    /// Selected vehicle groups; by default all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups: Option<Vec<String>>,
    /// Selected flows; by default all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub classes: Option<Vec<FlowClass>>,
    /// Selected period; by default the whole run, without warm-up and drain for a goal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window_s: Option<[f64; 2]>,
}

/// How much a failed check counts.
#[derive(Clone, Copy, Debug, Deserialize, Display, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Level {
    /// One failure fails the run.
    Promise,
    /// A quality threshold, reported separately.
    Goal,
}

/// A measurement of a run.
#[derive(
    Clone,
    Copy,
    Debug,
    Deserialize,
    Display,
    Eq,
    Ord,
    PartialEq,
    PartialOrd,
    Serialize,
    VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Metric {
    /// Streams with altered, reordered, duplicated or silently missing bytes.
    IntegrityErrorCount,
    /// Connections closed without a peer crash or an outage.
    UnexpectedCloseCount,
    /// Connections closed while the vehicle had no usable link, or within 3 s afterwards.
    OutageCloseCount,
    /// Stalls that contain 1 s + 3 RTT of a usable link.
    RecoveryViolationCount,
    /// Those of them in which every usable link was draining bytes sent before any feedback on a fault.
    UnavoidableViolationCount,
    /// Highest ratio of a stall's time with a usable link to that link's 1 s + 3 RTT.
    RecoveryBoundRatio,
    /// Bytes reported as saved that no surviving application read.
    FalseSavedBytes,
    /// Share of the payload read that its sender knows to be saved.
    SavedPercent,
    /// Bytes reported as saved that a crashed application had not read.
    SavedUnreadBytes,
    /// Messages missing at the end.
    UndeliveredMessageCount,
    /// Highest ratio of bytes sent to and received from an unvalidated address.
    AmplificationRatio,
    /// Sinks reported as validated, or sent a packet 10 s after their last copy.
    SpoofedMigrationCount,
    /// Connections to a crashed peer that went on, or reported no error.
    UnreportedCrashCount,
    /// Longest time from a crash to the error at the surviving application.
    CrashReportMs,
    /// Longest time from a crash to the next delivery of an affected flow.
    ReconnectMs,
    /// Longest time in which a flow has no connection to a live, reachable node, while it could have one.
    GatewayOutageMs,
    /// Read time minus the earliest feasible arrival.
    MonitorExcessAgeMs,
    /// Read time minus that of a sender that knows the schedule in advance.
    MonitorAgeAboveIdealMs,
    /// Read time minus scheduled generation.
    MonitorAgeMs,
    /// Longest time between consecutive reads of one flow.
    DeliveryGapMs,
    /// Paths closed while their link had been usable for 3 s or more.
    HealthyPathCloseCount,
    /// Longest time between consecutive monitor reads on one vehicle.
    MonitorGapMs,
    /// Generated frames read completely within their deadline.
    VideoOnTimePercent,
    /// Unique uplink payload read, as a mean for each vehicle.
    GoodputKbitS,
    /// Share of the window's scheduled payload read within 2 s of its end.
    GoodputPercent,
    /// Mean bytes that the endpoints send on all links.
    WireBytesPerVehicle,
    /// Mean bytes that the endpoints send on metered links.
    MeteredBytesPerVehicle,
    /// Wire bytes divided by unique payload bytes read.
    WireOverheadRatio,
    /// CPU time of all backend processes divided by the window's length.
    BackendCpuCores,
    /// Peak of the summed resident memory of all backend processes.
    BackendMemoryBytes,
    /// Peak resident memory in the window minus the value at its start.
    BackendMemoryGrowthBytes,
}

impl Check {
    /// A check without bounds over the default selection.
    pub fn new(level: Level, metric: Metric) -> Self {
        Self {
            level,
            metric,
            min: None,
            max: None,
            percentile: None,
            groups: None,
            classes: None,
            window_s: None,
        }
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        ensure!(
            self.min.is_some() || self.max.is_some(),
            "min or max is required"
        );
        check_range("min", self.min, f64::NEG_INFINITY..=f64::INFINITY)?;
        check_range(
            "max",
            self.max,
            self.min.unwrap_or(f64::NEG_INFINITY)..=f64::INFINITY,
        )?;
        check_range("percentile", self.percentile, 0.0..=100.0)?;
        ensure!(
            self.percentile.is_none() || self.metric.to_string().ends_with("_ms"),
            "percentile does not apply to the metric {}",
            self.metric
        );
        if let Some(window) = self.window_s {
            check_period("window_s", window)?;
        }
        scenario.check_group_names(&self.groups)
    }
}
