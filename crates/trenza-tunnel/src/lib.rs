//! An IP tunnel between a vehicle's network and a hub's, in which each flow has a resumable stream.

#![forbid(unsafe_code)]

mod device;
pub mod host;
mod options;
mod stats;

pub use ipnet::IpNet;
pub use options::{FlowPattern, HubOptions, MAX_HUB_COUNT, MTU, Protocol, Rule, VehicleOptions};
pub use stats::{DropCounts, Stats, Traffic};
