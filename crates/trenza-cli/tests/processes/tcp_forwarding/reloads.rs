//! A reload that changes how a forward reaches its service.

use rustix::process::Signal;
use trenza_testbed::Service;

use crate::operations::*;

#[test]
fn a_connection_is_resumable_after_a_reload_has_moved_its_service() {
    let mut testbed = start_clean_testbed(1, 1);
    wait_for_status(&testbed.agents[0], "/forwards/1/session", "plain");
    testbed.add_connectors(1).unwrap();
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].send_signal(Signal::HUP).unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/1/session", "resumable");
    let records = testbed.connect(0, Service::Records).unwrap();
    assert_delivery(&records.client, &records.server);
    testbed.gateways[0].start().unwrap();
    assert_delivery(&records.client, &records.server);
}

#[test]
fn a_stream_resumes_after_a_reload_has_made_its_service_a_direct_one() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    let records = testbed.connect(0, Service::Records).unwrap();
    for gateway in &mut testbed.gateways {
        wait_for_status(gateway, "/connectors/0/state", "connected");
        // The second reload must keep what the first one has retained.
        for address in ["127.0.0.1:1", "127.0.0.1:2"] {
            gateway.remove_config_key("services").unwrap();
            let service = toml::toml! {
                [[services]]
                name = "records"
                tcp = address
            };
            gateway.merge_config(service).unwrap();
            gateway.send_signal(Signal::HUP).unwrap();
            wait_for_status(gateway, "/services/0/address", address);
        }
    }
    wait_for_status(&testbed.agents[0], "/forwards/1/session", "plain");
    let index = testbed.find_gateway(0, Service::Records).unwrap();
    testbed.gateways[index].kill();
    assert_delivery(&records.client, &records.server);
    assert_delivery(&records.server, &records.client);
}
