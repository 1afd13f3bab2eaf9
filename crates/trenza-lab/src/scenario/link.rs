//! `link_profiles`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use strum::Display;
use trenza_emulator::{LinkConfig, Trace};

use super::{RebindMode, check_range};

pub(super) const MAX_RATE_KBIT_S: f64 = 1e8;

/// One of a vehicle's four interfaces.
#[derive(Clone, Copy, Debug, Deserialize, Display, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Interface {
    /// The first cellular modem.
    CellularA,
    /// The second cellular modem.
    CellularB,
    /// Wi-Fi.
    Wifi,
    /// The satellite terminal.
    Satellite,
}

macro_rules! define_link_profile {
    ($($(#[$documentation:meta])* $field:ident: $type:ty,)*) => {
        /// A link's fields. The same type holds the overrides of a `set_link` fault.
        #[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
        #[serde(deny_unknown_fields)]
        pub struct LinkProfile {
            $($(#[$documentation])* pub $field: Option<$type>,)*
        }

        impl LinkProfile {
            /// Replaces each field that `values` has.
            pub fn override_with(&mut self, values: &Self) {
                if values.uplink_kbit_s.is_some() {
                    self.uplink_trace = None;
                }
                $(if values.$field.is_some() {
                    self.$field.clone_from(&values.$field);
                })*
            }
        }
    };
}

define_link_profile! {
    /// Capacity from the vehicle.
    uplink_kbit_s: f64,
    /// Capacity to the vehicle.
    downlink_kbit_s: f64,
    /// Both capacities are multiplied by one draw from this range for each vehicle.
    rate_factor_range: [f64; 2],
    /// Mahimahi file that replaces `uplink_kbit_s`.
    uplink_trace: String,
    /// Total uplink capacity of all vehicles on this profile.
    shared_uplink_kbit_s: f64,
    /// RTT with empty queues.
    rtt_ms: f64,
    /// Each direction adds a uniform delay up to half this value.
    jitter_ms: f64,
    /// Independent loss for each packet in each direction.
    random_loss_percent: f64,
    /// Mean time between loss bursts; 0 disables them.
    burst_interval_s: f64,
    /// Mean length of a loss burst.
    burst_duration_ms: f64,
    /// Size of the uplink queue.
    uplink_queue_bytes: u64,
    /// Size of the downlink queue.
    downlink_queue_bytes: u64,
    /// Larger IPv4 packets are dropped.
    mtu_bytes: u16,
    /// Share of packets delayed by `reorder_delay_ms`.
    reorder_percent: f64,
    /// Extra delay of reordered packets.
    reorder_delay_ms: f64,
    /// Share of packets delivered twice.
    duplicate_percent: f64,
    /// Share of packets with one inverted bit.
    corrupt_percent: f64,
    /// The link is a backup for the `realtime` class only.
    metered: bool,
    /// The link is a backup for every class.
    backup: bool,
    /// A NAT mapping expires after this time without an uplink packet.
    nat_idle_timeout_s: f64,
    /// Mean time between forced rebinds; 0 disables them.
    nat_rebind_interval_s: f64,
    /// What a forced rebind changes.
    nat_rebind_mode: RebindMode,
}

impl LinkProfile {
    /// The parameters of the link model, with both capacities multiplied by `rate_factor`. `trace`
    /// is the content of `uplink_trace`, with the position to start from.
    pub fn build_config(
        &self,
        trace: Option<(Arc<Trace>, Duration)>,
        rate_factor: f64,
    ) -> Result<LinkConfig> {
        let model_fields = Self {
            rate_factor_range: None,
            shared_uplink_kbit_s: None,
            metered: None,
            backup: None,
            ..self.clone()
        };
        let profile: trenza_emulator::LinkProfile =
            toml::Value::try_from(model_fields)?.try_into()?;
        Ok(profile.build_config(trace, rate_factor)?)
    }

    pub(super) fn validate(&self) -> Result<()> {
        check_range(
            "shared_uplink_kbit_s",
            self.shared_uplink_kbit_s,
            0.0..=MAX_RATE_KBIT_S,
        )?;
        if let Some([low, high]) = self.rate_factor_range {
            check_range("the start of rate_factor_range", low, 0.0..=1000.0)?;
            check_range("the end of rate_factor_range", high, low..=1000.0)?;
        }
        // The trace is not loaded yet, so any rate serves as a placeholder.
        let uplink_kbit_s = self
            .uplink_kbit_s
            .or(self.uplink_trace.as_ref().map(|_| 0.0));
        Self {
            uplink_kbit_s,
            ..self.clone()
        }
        .build_config(None, 1.0)
        .map(drop)
    }

    /// Validates the `values` of a `set_link` fault, in which no field is required.
    pub(super) fn validate_overrides(&self) -> Result<()> {
        let mut profile = Self {
            uplink_kbit_s: Some(0.0),
            downlink_kbit_s: Some(0.0),
            rtt_ms: Some(0.0),
            ..Self::default()
        };
        profile.override_with(self);
        profile.validate()
    }
}
