//! Both ends of the tunnel, without a device: joined directly, and over the simulated transport.

mod classes;
mod direct;
mod feeds;
mod isolation;
mod losses;
#[allow(dead_code)]
#[path = "../../../trenza-proto/tests/protocol/network.rs"]
mod network;
mod offloads;
mod outages;
mod packets;
mod pipes;
mod properties;
mod queues;
mod recovery;
mod reloads;
mod simulated;
mod steps;
mod streams;
mod upgrades;
