//! `link_profiles`.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use strum::Display;

use super::{MAX_DURATION_S, RebindMode, check_range};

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
    pub(super) fn validate(&self) -> Result<()> {
        let has_uplink = self.uplink_kbit_s.is_some() || self.uplink_trace.is_some();
        ensure!(has_uplink, "uplink_kbit_s or uplink_trace is required");
        ensure!(
            self.downlink_kbit_s.is_some(),
            "downlink_kbit_s is required"
        );
        ensure!(self.rtt_ms.is_some(), "rtt_ms is required");
        self.check_ranges()
    }

    pub(super) fn check_ranges(&self) -> Result<()> {
        for (key, value, max) in [
            ("uplink_kbit_s", self.uplink_kbit_s, MAX_RATE_KBIT_S),
            ("downlink_kbit_s", self.downlink_kbit_s, MAX_RATE_KBIT_S),
            (
                "shared_uplink_kbit_s",
                self.shared_uplink_kbit_s,
                MAX_RATE_KBIT_S,
            ),
            ("rtt_ms", self.rtt_ms, 60_000.0),
            ("jitter_ms", self.jitter_ms, 60_000.0),
            ("reorder_delay_ms", self.reorder_delay_ms, 60_000.0),
            ("random_loss_percent", self.random_loss_percent, 100.0),
            ("reorder_percent", self.reorder_percent, 100.0),
            ("duplicate_percent", self.duplicate_percent, 100.0),
            ("corrupt_percent", self.corrupt_percent, 100.0),
            (
                "burst_duration_ms",
                self.burst_duration_ms,
                MAX_DURATION_S * 1e3,
            ),
            (
                "nat_idle_timeout_s",
                self.nat_idle_timeout_s,
                MAX_DURATION_S,
            ),
        ] {
            check_range(key, value, 0.0..=max)?;
        }
        for (key, value) in [
            ("burst_interval_s", self.burst_interval_s),
            ("nat_rebind_interval_s", self.nat_rebind_interval_s),
        ] {
            let enabled = value.filter(|interval| *interval != 0.0);
            check_range(key, enabled, 0.01..=MAX_DURATION_S)?;
        }
        if let Some([low, high]) = self.rate_factor_range {
            check_range("the start of rate_factor_range", low, 0.0..=1000.0)?;
            check_range("the end of rate_factor_range", high, low..=1000.0)?;
        }
        check_range("uplink_queue_bytes", self.uplink_queue_bytes, 0..=1 << 32)?;
        check_range(
            "downlink_queue_bytes",
            self.downlink_queue_bytes,
            0..=1 << 32,
        )?;
        check_range("mtu_bytes", self.mtu_bytes, 68..=u16::MAX)?;
        ensure!(
            self.nat_rebind_mode != Some(RebindMode::Reassign),
            "nat_rebind_mode is \"reassign\", expected \"port\" or \"address_and_port\""
        );
        Ok(())
    }
}
