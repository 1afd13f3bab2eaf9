//! What an agent tells its gateway about the vehicle.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::LinkState;
use crate::values::Name;
use crate::values::ServiceState;

/// Longest report in bytes. It holds 16 links with the longest names and reasons.
pub const MAX_REPORT_LENGTH: u32 = 24 << 10;
/// The most gateway addresses in a report, whose size must not grow with the cluster.
const MAX_GATEWAY_COUNT: usize = 6;
const MAX_WARNING_COUNT: usize = 8;
const MAX_REPORTED_STALL_COUNT: usize = 8;
/// Longest name or reason, in characters.
const MAX_TEXT_LENGTH: usize = 160;

/// Keeps sums of a vehicle's durations and a gateway's times from overflowing.
pub const MAX_TIME_MS: u64 = 1 << 48;

/// A vehicle that was off for this long was parked, which has ended its feed.
pub const PARKED_DURATION_MS: i64 = 600_000;

/// Bytes by the UTC month in which a billing month begins, such as `2027-01`, and then by link.
pub type MonthlyUsage = BTreeMap<Name, BTreeMap<Name, LinkUsage>>;

/// Bytes that the vehicle has sent and received on a link, with IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct LinkUsage {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Times are relative to the report, because a vehicle's clock may be wrong.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct VehicleReport {
    /// A random value for each agent process, whose reports `sequence` orders.
    pub instance: u32,
    pub sequence: u64,
    /// The time since the agent's start.
    pub uptime_ms: u64,
    pub feed: FeedStatus,
    /// The gateway moves them to [`VehicleStatus::links`](super::VehicleStatus::links).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<VehicleLinkStatus>,
    /// Faults of forwards that make no feed late.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// Stalls since the agent started. A gateway adds one that spans the start.
    pub stall_count: u64,
    /// The latest of them, newest first.
    pub stalls: Vec<Stall>,
    pub usage: MonthlyUsage,
    pub certificate_expires_in_s: i64,
    pub certificate_expires_soon: bool,
    /// The first addresses of the agent's `gateways`.
    pub gateways: Vec<SocketAddr>,
    /// The longest time until the next report.
    pub interval_s: u16,
    /// Whether this is the last report of an agent that shuts down.
    pub stopping: bool,
}

/// The worst of a vehicle's `realtime` forwards.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct FeedStatus {
    /// The recent maximum age of an unconfirmed byte, or `None` while nothing is sent.
    pub age_ms: Option<u64>,
    /// While nothing is sent, the time since the last data from its source, if this process has had any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idle_ms: Option<u64>,
    /// Whether the age is past 1 s plus three RTTs of the best working link.
    pub late: bool,
    /// Whether the feed became late although the links had delivered it to a gateway.
    pub late_in_backend: bool,
    /// Whether neither the links nor the backend are known to have made the feed late.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_unknown_cause: bool,
    /// Why the feed cannot reach its service although a gateway answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// What is measured at the service. `None` without a `realtime` forward.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub service_state: Option<ServiceState>,
    /// Whether this process of the agent has continued a feed from its start.
    pub resumption: Resumption,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resumption {
    /// No feed came soon after the start, so a later one is new.
    #[default]
    Absent,
    /// No byte has been confirmed in time yet.
    Pending,
    /// The [`uptime_ms`](VehicleReport::uptime_ms) at which the feed was first timely.
    UptimeMs(u64),
}

impl FeedStatus {
    pub fn is_failing(&self) -> bool {
        self.late || self.error.is_some()
    }
}

/// A period in which the feed was late, or no link worked.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Stall {
    /// The time from the stall's start to the report.
    pub age_ms: u64,
    pub duration_ms: u64,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct VehicleLinkStatus {
    /// The agent's name for the link, or its public IP address if the agent sends no reports.
    pub name: String,
    pub state: LinkState,
    /// What is wrong with the link.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    pub backup: bool,
    /// Whether the vehicle is healthy without the link.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub optional: bool,
    /// Whether the link's `classes` lack `realtime`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub bars_feed: bool,
    /// For a backup link, which is probed rarely, the time from its latest packet to the report.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub answer_age_ms: Option<u64>,
    pub rtt_ms: u32,
    pub loss_rate: f32,
    /// From the vehicle.
    pub receive_bits_per_s: u32,
    /// To the vehicle.
    pub send_bits_per_s: u32,
}

impl VehicleLinkStatus {
    pub fn is_working(&self) -> bool {
        self.state >= LinkState::Suspect
    }
}

impl VehicleReport {
    /// Makes a vehicle's values safe in terminals, and in the JSON that other nodes parse.
    pub fn sanitize_values(&mut self) {
        self.gateways.truncate(MAX_GATEWAY_COUNT);
        self.gateways.sort_unstable();
        self.gateways.dedup();
        self.stalls.truncate(MAX_REPORTED_STALL_COUNT);
        let times_ms = self.feed.age_ms.iter_mut().chain(&mut self.feed.idle_ms);
        let times_ms = times_ms.chain([&mut self.uptime_ms]);
        let stall_ages_ms = self.stalls.iter_mut().map(|stall| &mut stall.age_ms);
        (times_ms.chain(stall_ages_ms)).for_each(|time_ms| *time_ms = MAX_TIME_MS.min(*time_ms));
        self.feed.error.iter_mut().for_each(sanitize_text);
        self.warnings.truncate(MAX_WARNING_COUNT);
        self.warnings.iter_mut().for_each(sanitize_text);
        for link in &mut self.links {
            sanitize_text(&mut link.name);
            link.reason.iter_mut().for_each(sanitize_text);
            link.loss_rate = link.loss_rate.clamp(0.0, 1.0);
        }
    }
}

pub fn sanitize_text(text: &mut String) {
    let replace_unprintable = |character: char| match character {
        ' '..='~' => character,
        _ if character.is_alphanumeric() => character,
        _ => char::REPLACEMENT_CHARACTER,
    };
    *text = (text.chars().take(MAX_TEXT_LENGTH).map(replace_unprintable)).collect();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sanitized_report_has_no_control_characters_and_can_be_parsed_again() {
        let mut report = VehicleReport::default();
        report.links.push(VehicleLinkStatus {
            name: "módem\x1b[2J\n\u{202e}".into(),
            reason: Some("x".repeat(1000)),
            loss_rate: f32::INFINITY,
            ..VehicleLinkStatus::default()
        });
        report.sanitize_values();
        let json = serde_json::to_string(&report).unwrap();
        let link = &serde_json::from_str::<VehicleReport>(&json).unwrap().links[0];
        assert_eq!(link.name, "módem\u{fffd}[2J\u{fffd}\u{fffd}");
        assert_eq!(link.reason.as_ref().unwrap().len(), MAX_TEXT_LENGTH);
    }
}
