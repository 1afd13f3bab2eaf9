//! A feed that has stopped becomes idle, and raises no alarm.

use std::io::Read;
use std::net::Shutdown;
use std::time::Duration;

use serde_json::Value;
use socket2::SockRef;
use trenza_emulator::LinkConfig;
use trenza_testbed::{Service, Testbed};

use crate::operations::*;

fn wait_for_active_feed(testbed: &Testbed) {
    wait_until("an active feed", || {
        get_status(&testbed.gateways[0])["vehicles"][0]["report"]["feed"]["age_ms"].is_u64()
    });
}

fn wait_for_idle_feed(testbed: &Testbed) {
    let gateway = &testbed.gateways[0];
    wait_for_status(gateway, "/vehicles/0/report/feed/age_ms", Value::Null);
    wait_for_status(gateway, "/vehicles/0/state", "healthy");
}

#[test]
fn heartbeats_do_not_keep_an_open_connection_active() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = LinkConfig::new(10_000_000, 10_000_000, Duration::from_millis(650));
    (testbed.network).update_link(0, 0, |link, now| link.set_config(now, config.clone()));
    testbed.start().unwrap();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&monitor.client, &monitor.server);
    wait_for_active_feed(&testbed);
    wait_for_idle_feed(&testbed);
}

#[test]
fn a_reset_after_the_end_of_a_feed_is_no_failure() {
    let testbed = start_clean_testbed(1, 1);
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&monitor.client, &monitor.server);
    wait_for_active_feed(&testbed);
    monitor.client.shutdown(Shutdown::Write).unwrap();
    (&monitor.server).read_to_end(&mut Vec::new()).unwrap();
    (SockRef::from(&monitor.server).set_linger(Some(Duration::ZERO))).unwrap();
    drop(monitor.server);
    assert_read_reset(&monitor.client);
    wait_for_idle_feed(&testbed);
}
