//! An IP tunnel between a vehicle's network and a hub's, in which each flow has a resumable stream.
//!
//! [`Vehicle`] and [`Hub`] are the two ends, without I/O or a clock. [`VehicleTunnel`] and [`HubTunnel`]
//! run them on tokio. The manual's tunnel.md describes their behaviour.

#![forbid(unsafe_code)]

mod counters;
mod device;
mod driver;
mod edge;
mod flow;
mod fragments;
pub mod host;
mod hub;
mod io;
mod options;
mod packet;
mod queue;
mod segments;
mod stats;
mod vehicle;
mod wire;

pub use device::DeviceQueue;
pub use driver::{AcceptedStream, HubSession, HubTunnel, SavedHub, VehicleTunnel};
pub use hub::{Claim, Hub, HubSnapshot, HubStream, SessionClaim};
pub use io::{DatagramStream, HubId, PacketWriter, StreamKey, StreamOpener};
pub use ipnet::IpNet;
pub use options::{FlowPattern, HubOptions, MAX_HUB_COUNT, MTU, Protocol, Rule, VehicleOptions};
pub use packet::VIRTIO_HEADER_LENGTH;
pub use stats::{DropCounts, Stats, Traffic};
pub use vehicle::{RealtimeStatus, SavedEntry, ServiceFault, Vehicle};
