//! A link's usage against its `monthly_limit`.

use serde::{Deserialize, Serialize};

/// A link's present billing month.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct BillingStatus {
    /// Its first day in UTC, such as `2027-01-15`.
    pub first_date: String,
    /// Both directions, with IP and UDP headers.
    pub used_bytes: u64,
    pub limit_bytes: Option<u64>,
    /// Whether the link carries only `realtime` and control traffic.
    pub limit_reached: bool,
}
