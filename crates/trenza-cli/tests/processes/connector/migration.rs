//! A direct service that moves behind a connector.

use trenza_testbed::Service;

use crate::operations::*;

#[test]
fn a_connection_that_waits_for_the_restarted_gateway_is_resumable() {
    let mut testbed = start_clean_testbed(1, 1);
    wait_for_status(&testbed.agents[0], "/forwards/1/session", "plain");
    testbed.add_connectors(1).unwrap();
    testbed.connectors[0].start().unwrap();
    let gateway = &mut testbed.gateways[0];
    gateway.send_signal(rustix::process::Signal::TERM).unwrap();
    assert_successful_exit(gateway);
    wait_for_status(&testbed.agents[0], "/forwards/1/state", "connecting");
    let client = testbed.dial(0, Service::Records).unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 1);

    testbed.gateways[0].start().unwrap();
    let server = testbed.accept(Service::Records).unwrap();
    assert_delivery(&client, &server);
    testbed.gateways[0].start().unwrap();
    assert_delivery(&client, &server);
}
