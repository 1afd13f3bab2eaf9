//! Tests that run real `trenza` processes.

mod certificate_time;
mod connector;
mod crash;
mod demo;
mod drain;
mod emulate;
mod fleet;
mod gateway_choice;
mod identity;
mod interfaces;
mod isolation;
mod limits;
mod link_costs;
mod link_faults;
mod manual;
mod monitoring;
#[path = "../../../trenza/tests/endpoints/namespace.rs"]
mod namespace;
mod operations;
mod overload;
mod pauses;
mod power_loss;
mod qlog;
mod reload;
mod resources;
mod s3;
mod socket_addresses;
mod spool;
mod stored_formats;
mod support;
mod tcp_forwarding;
mod tunnel;
mod udp_forwarding;
mod uploads;
mod video_rate;
mod weak_links;
#[cfg(feature = "xdp")]
mod xdp;
