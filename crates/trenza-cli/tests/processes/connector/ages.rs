//! Measures the worst age of a monitor feed, beside an upload, while gateways fail.

use std::thread::sleep;

use toml::toml;
use trenza_testbed::{Service, Testbed, Upload};

use super::gateway_faults::*;
use crate::operations::*;

/// From this many connections, a gateway's worker delays its acknowledgments.
const BUSY_CONNECTION_COUNT: usize = 512;

fn measure_ages(name: &str, start_cluster: impl Fn(u64) -> Testbed) {
    for (fault_name, inject_fault) in [
        (
            "no fault",
            (|_| sleep(2 * WARM_UP_DURATION)) as fn(&mut Testbed),
        ),
        ("crash", crash_gateway),
        ("pause", pause_gateway),
        ("rolling restart", restart_gateways),
    ] {
        let seed = rand::random::<u16>().into();
        let mut testbed = start_cluster(seed);
        let _upload = Upload::start(&testbed, 0, "scan", 64 * MIB).unwrap();
        sleep(WARM_UP_DURATION);
        let feeds = start_tcp_feeds(&testbed);
        sleep(WARM_UP_DURATION);
        inject_fault(&mut testbed);
        finish_tcp_feeds(
            &testbed,
            &feeds,
            &format!("{name}, {fault_name}, seed {seed}"),
        );
    }
}

fn start_idle_cluster(seed: u64, hedging: &str) -> Testbed {
    let mut testbed = create_cluster(1, seed);
    let forward = toml! {
        [[forwards]]
        service = "monitor"
        tcp_listen = (testbed.get_forward_address(0, Service::Monitor).to_string())
        class = "realtime"
        hedging = hedging
    };
    testbed.agents[0].remove_config_key("forwards").unwrap();
    testbed.agents[0].merge_config(forward).unwrap();
    testbed.start().unwrap();
    testbed
}

/// Each gateway has one worker, and another vehicle of its own with many idle connections.
fn start_busy_cluster(seed: u64) -> Testbed {
    let mut testbed = create_cluster(4, seed);
    let forward = toml! {
        service = "records"
        tcp_listen = (format!("{}:0", testbed.ip()))
    };
    for index in 0..testbed.gateways.len() {
        testbed.gateways[index]
            .merge_config(toml! { workers = 1 })
            .unwrap();
        let config = toml! {
            gateways = [(testbed.get_gateway_address(index).to_string())]
            forwards = (vec![forward.clone(); BUSY_CONNECTION_COUNT])
        };
        testbed.agents[index + 1].merge_config(config).unwrap();
    }
    testbed.start().unwrap();
    testbed
}

#[test]
#[ignore = "a measurement"]
fn with_idle_workers() {
    measure_ages("idle", |seed| start_idle_cluster(seed, "delayed"));
}

#[test]
#[ignore = "a measurement"]
fn with_busy_workers() {
    measure_ages("busy", start_busy_cluster);
}

#[test]
#[ignore = "a measurement"]
fn with_a_permanent_copy() {
    measure_ages("permanent", |seed| start_idle_cluster(seed, "permanent"));
}
