//! A TCP connection waits for its service's silent host, unless another instance can take over.

use std::io::{Read, Write};
use std::thread::sleep;

use super::*;

/// A feed has had its fifth retransmission after 6.2 s, and is checked every 2 s.
const OUTAGE_DURATION: Duration = Duration::from_secs(10);

fn start_backend(gateway_count: u8, connector_count: usize) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, 1, 200);
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    testbed.start().unwrap();
    testbed
}

fn assert_feed_survives_outage_of_all_instances(gateway_count: u8, connector_count: usize) {
    run_in_namespace("true", || {
        let testbed = start_backend(gateway_count, connector_count);
        let feed = testbed.connect(0, Service::Monitor).unwrap();
        let late_client = testbed.dial(0, Service::Monitor).unwrap();
        let late_server = testbed.accept(Service::Monitor).unwrap();
        sleep(Duration::from_secs(2));
        // Only the services listen on ephemeral ports. The client's packets come from such a port.
        run_successfully(Command::new("nft").arg(
            "add table inet outage; add chain inet outage input { type filter hook input priority 0; }; \
             add rule inet outage input tcp sport >= 32768 tcp dport >= 32768 drop",
        ));
        for mut client in [&feed.client, &late_client] {
            client.write_all(b"sample").unwrap();
        }
        wait_for_status(&testbed.agents[0], "/forwards/0/service_state", "unhealthy");
        sleep(OUTAGE_DURATION);
        run_successfully(Command::new("nft").arg("delete table inet outage"));
        for mut server in [&feed.server, &late_server] {
            server.set_read_timeout(Some(3 * WAIT_TIMEOUT)).unwrap();
            let mut received = [0; 6];
            server.read_exact(&mut received).unwrap();
            assert_eq!(&received, b"sample");
        }
        assert_delivery(&feed.server, &feed.client);
    });
}

#[test]
#[ignore = "needs root"]
fn a_feed_survives_an_outage_behind_its_only_connector() {
    assert_feed_survives_outage_of_all_instances(2, 1);
}

#[test]
#[ignore = "needs root"]
fn a_feed_survives_an_outage_behind_all_connectors() {
    assert_feed_survives_outage_of_all_instances(2, 2);
}

#[test]
#[ignore = "needs root"]
fn a_direct_feed_survives_an_outage_behind_all_gateways() {
    assert_feed_survives_outage_of_all_instances(2, 0);
}

#[test]
#[ignore = "needs root"]
fn a_feed_leaves_a_silent_host_for_another_connectors_service() {
    run_in_namespace("true", || {
        let testbed = start_backend(2, 2);
        let mut old = testbed.connect(0, Service::Monitor).unwrap();
        drop_tcp_packets("dport", old.server.local_addr().unwrap().port());
        old.client.write_all(b"sample").unwrap();
        assert_read_reset(&old.client);
        let new = testbed.connect(0, Service::Monitor).unwrap();
        assert_ne!(new.gateway_index, old.gateway_index);
    });
}
