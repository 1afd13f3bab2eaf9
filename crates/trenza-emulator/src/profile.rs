//! Link parameters as configuration files state them.

use std::{ops::RangeInclusive, path::PathBuf, sync::Arc, time::Duration};

use serde::Deserialize;

use crate::{Bursts, Capacity, ChannelConfig, LinkConfig, Policer, RebindMode, Rebinding, Trace};

/// The upper bound of every rate and time, which keeps the arithmetic far from overflow.
const MAX_VALUE: f64 = 1e9;

/// A link in the units of a configuration file. The crate's README describes each field.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    /// Capacity from the client; required unless there is a trace.
    pub uplink_kbit_s: Option<f64>,
    /// Capacity to the client; required.
    pub downlink_kbit_s: Option<f64>,
    /// A Mahimahi file that replaces `uplink_kbit_s`.
    pub uplink_trace: Option<PathBuf>,
    /// RTT with empty queues; required.
    pub rtt_ms: Option<f64>,
    /// Each direction adds a uniform delay of up to half this value.
    pub jitter_ms: f64,
    /// Independent loss in each direction.
    pub random_loss_percent: f64,
    /// Mean time between loss bursts; 0 disables them.
    pub burst_interval_s: f64,
    /// Mean length of a loss burst.
    pub burst_duration_ms: f64,
    /// Size of the uplink queue; 200 ms by default.
    pub uplink_queue_bytes: Option<u64>,
    /// Size of the downlink queue; 200 ms by default.
    pub downlink_queue_bytes: Option<u64>,
    /// Largest IP packet; 1,500 by default.
    pub mtu_bytes: Option<u64>,
    /// Share of packets that are delayed by `reorder_delay_ms`.
    pub reorder_percent: f64,
    /// Extra delay of a reordered packet.
    pub reorder_delay_ms: f64,
    /// Share of packets that are delivered twice.
    pub duplicate_percent: f64,
    /// Share of packets with one payload bit inverted.
    pub corrupt_percent: f64,
    /// Rate of a token bucket before the uplink queue.
    pub uplink_policer_kbit_s: Option<f64>,
    /// Size of that bucket; 64 KiB by default.
    pub uplink_policer_bytes: Option<u64>,
    /// Lifetime of an unused NAT mapping; 120 by default.
    pub nat_idle_timeout_s: Option<f64>,
    /// Mean time between forced rebinds; 0 disables them.
    pub nat_rebind_interval_s: f64,
    /// What a forced rebind changes.
    pub nat_rebind_mode: RebindMode,
}

/// The reason why a [`LinkProfile`] is invalid.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ProfileError {
    /// A required key is absent.
    #[error("missing key `{0}`")]
    MissingKey(&'static str),
    /// A value is outside its range.
    #[error("`{key}` = {value}: expected a value from {} to {}", range.start(), range.end())]
    OutOfRange {
        /// The key.
        key: &'static str,
        /// Its value.
        value: f64,
        /// The permitted values.
        range: RangeInclusive<f64>,
    },
}

impl LinkProfile {
    /// Validates the profile and converts it, with both capacities multiplied by `rate_factor`.
    /// `trace` is the content of `uplink_trace`, with the position to start from.
    pub fn build_config(
        &self,
        trace: Option<(Arc<Trace>, Duration)>,
        rate_factor: f64,
    ) -> Result<LinkConfig, ProfileError> {
        let convert_capacity = |key, value: Option<f64>| {
            let rate = convert_rate(key, value.ok_or(ProfileError::MissingKey(key))?)?;
            Ok(Capacity::Rate((rate as f64 * rate_factor) as u64))
        };
        let uplink_capacity = match trace {
            Some((trace, offset)) => Capacity::Trace {
                trace,
                offset,
                scale: rate_factor,
            },
            None => convert_capacity("uplink_kbit_s", self.uplink_kbit_s)?,
        };
        let downlink_capacity = convert_capacity("downlink_kbit_s", self.downlink_kbit_s)?;
        let bursts = Bursts {
            mean_interval: convert_interval("burst_interval_s", self.burst_interval_s)?,
            mean_duration: convert_milliseconds("burst_duration_ms", self.burst_duration_ms)?,
        };
        let rebinding = Rebinding {
            mean_interval: convert_interval("nat_rebind_interval_s", self.nat_rebind_interval_s)?,
            mode: self.nat_rebind_mode,
        };
        let idle_timeout = self
            .nat_idle_timeout_s
            .unwrap_or(LinkConfig::DEFAULT_NAT_IDLE_TIMEOUT.as_secs_f64());
        Ok(LinkConfig {
            uplink: ChannelConfig {
                policer: self.build_policer()?,
                ..self.build_channel(uplink_capacity, self.uplink_queue_bytes)?
            },
            downlink: self.build_channel(downlink_capacity, self.downlink_queue_bytes)?,
            bursts: (!bursts.mean_interval.is_zero()).then_some(bursts),
            nat_idle_timeout: convert_seconds("nat_idle_timeout_s", idle_timeout)?,
            rebinding: (!rebinding.mean_interval.is_zero()).then_some(rebinding),
        })
    }

    fn build_channel(
        &self,
        capacity: Capacity,
        queue_bytes: Option<u64>,
    ) -> Result<ChannelConfig, ProfileError> {
        let rtt_ms = self.rtt_ms.ok_or(ProfileError::MissingKey("rtt_ms"))?;
        let defaults = ChannelConfig::new(capacity, convert_milliseconds("rtt_ms", rtt_ms)? / 2);
        Ok(ChannelConfig {
            queue_bytes: queue_bytes.unwrap_or(defaults.queue_bytes),
            mtu: self.mtu_bytes.unwrap_or(defaults.mtu),
            jitter: convert_milliseconds("jitter_ms", self.jitter_ms)? / 2,
            loss_probability: convert_percent("random_loss_percent", self.random_loss_percent)?,
            reorder_probability: convert_percent("reorder_percent", self.reorder_percent)?,
            reorder_delay: convert_milliseconds("reorder_delay_ms", self.reorder_delay_ms)?,
            duplicate_probability: convert_percent("duplicate_percent", self.duplicate_percent)?,
            corrupt_probability: convert_percent("corrupt_percent", self.corrupt_percent)?,
            ..defaults
        })
    }

    fn build_policer(&self) -> Result<Option<Policer>, ProfileError> {
        let key = "uplink_policer_kbit_s";
        match (self.uplink_policer_kbit_s, self.uplink_policer_bytes) {
            (None, None) => Ok(None),
            (None, Some(_)) => Err(ProfileError::MissingKey(key)),
            (Some(rate), burst_bytes) => Ok(Some(Policer {
                rate: convert_rate(key, rate)?,
                burst_bytes: burst_bytes.unwrap_or(64 << 10),
            })),
        }
    }
}

fn check_range(
    key: &'static str,
    value: f64,
    range: RangeInclusive<f64>,
) -> Result<f64, ProfileError> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(ProfileError::OutOfRange { key, value, range })
}

fn convert_rate(key: &'static str, kbit_s: f64) -> Result<u64, ProfileError> {
    check_range(key, kbit_s, 0.0..=MAX_VALUE).map(|value| (value * 1e3) as u64)
}

fn convert_percent(key: &'static str, percent: f64) -> Result<f64, ProfileError> {
    check_range(key, percent, 0.0..=100.0).map(|value| value / 100.0)
}

fn convert_seconds(key: &'static str, seconds: f64) -> Result<Duration, ProfileError> {
    check_range(key, seconds, 0.0..=MAX_VALUE).map(Duration::from_secs_f64)
}

fn convert_milliseconds(key: &'static str, milliseconds: f64) -> Result<Duration, ProfileError> {
    convert_seconds(key, milliseconds).map(|duration| duration / 1000)
}

/// The mean interval of a schedule. The lower bound limits the events that a link must generate.
fn convert_interval(key: &'static str, seconds: f64) -> Result<Duration, ProfileError> {
    let minimum = if seconds == 0.0 { 0.0 } else { 0.001 };
    check_range(key, seconds, minimum..=MAX_VALUE).map(Duration::from_secs_f64)
}
