//! New connections while every gateway drains.

use rustix::process::Signal;
use trenza_cli::testbed::Service;

use crate::operations::*;

/// The first vehicle's connection keeps the gateway draining, while the second vehicle is idle.
fn check_only_gateway(connector_count: usize) {
    let mut testbed = create_clean_testbed(1, 2, 200);
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    let config = toml::toml! { drain_timeout_s = 600 };
    testbed.gateways[0].merge_config(config).unwrap();
    testbed.start().unwrap();
    let old = testbed.connect(0, Service::Monitor).unwrap();
    drop(testbed.connect(1, Service::Monitor).unwrap());
    testbed.gateways[0].send_signal(Signal::TERM).unwrap();
    for (index, agent) in testbed.agents.iter().enumerate() {
        wait_until("a refused dial", || {
            let error = &get_status(agent)["forwards"][0]["last_error"];
            error.as_str().is_some_and(|text| text.contains("draining"))
        });
        let new = testbed.connect(index, Service::Monitor).unwrap();
        assert_delivery(&new.client, &new.server);
    }
    assert_delivery(&old.client, &old.server);
    drop(old);
    assert_complete_drain(&mut testbed.gateways[0]);
}

#[test]
fn the_only_gateway_serves_new_direct_connections_until_its_last_one_ends() {
    check_only_gateway(0);
}

#[test]
fn the_only_gateway_serves_new_resumable_connections_until_its_last_one_ends() {
    check_only_gateway(1);
}
