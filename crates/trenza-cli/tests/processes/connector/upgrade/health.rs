//! A connector's next program sends no connection to a service that has been failing.

use std::net::TcpListener;

use super::*;
use crate::operations::get_status;

/// The gateways share a site only with the first connector, whose monitor service has `options`.
fn start_with_local_service(options: impl FnOnce(&Testbed) -> Table) -> Testbed {
    let mut testbed = create_connector_testbed(2, 2);
    for node in testbed.gateways.iter_mut().chain(&mut testbed.connectors) {
        node.merge_config(toml! { site = "east" }).unwrap();
    }
    (testbed.connectors[1].merge_config(toml! { site = "west" })).unwrap();
    let mut service = options(&testbed);
    service.extend(toml! { name = "monitor" tcp = (format!("{}:30000", testbed.ip())) });
    let local = &mut testbed.connectors[0];
    local.remove_config_key("services").unwrap();
    local.merge_config(toml! { services = [service] }).unwrap();
    testbed.start().unwrap();
    testbed
}

fn count_local_connections(testbed: &Testbed) -> u64 {
    let status = get_status(&testbed.connectors[0]);
    status["services"][0]["opened_count"].as_u64().unwrap()
}

fn assert_connections_avoid_local_service(testbed: &Testbed) {
    for _ in 0..20 {
        testbed.connect(0, Service::Monitor).unwrap();
        sleep(Duration::from_millis(100));
    }
    assert_eq!(count_local_connections(testbed), 0);
}

#[test]
fn a_hung_health_check_counts_after_an_upgrade_and_a_restart() {
    let mut listeners = Vec::new();
    let mut testbed = start_with_local_service(|testbed| {
        listeners.extend([30000, 30001].map(|port| TcpListener::bind((testbed.ip(), port))));
        toml! { health_check = (format!("http://{}:30001/", testbed.ip())) }
    });
    let pointer = "/services/0/service_state";
    wait_for_status(&testbed.connectors[0], pointer, "unhealthy");
    upgrade_connector(&testbed);
    let status = get_status(&testbed.connectors[0]);
    assert_eq!(status.pointer(pointer).unwrap(), "unhealthy");
    assert_connections_avoid_local_service(&testbed);
    testbed.connectors[0].start().unwrap();
    assert_connections_avoid_local_service(&testbed);
}

#[test]
fn a_refusal_counts_after_an_upgrade() {
    let testbed = start_with_local_service(|_| Table::new());
    wait_until("a refusal of the local service", || {
        drop(testbed.connect(0, Service::Monitor));
        count_local_connections(&testbed) > 0
    });
    wait_until("a move", || testbed.connect(0, Service::Monitor).is_ok());
    upgrade_connector(&testbed);
    assert_connections_avoid_local_service(&testbed);
}
