//! Connections through a connector while no link works.

use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use socket2::SockRef;
use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedRate, Service};

use super::start_connector_testbed;
use crate::operations::{assert_delivery, assert_read_reset, start_clean_testbed, wait_for_status};
use crate::support::set_outages;

#[test]
fn a_request_that_is_aborted_during_an_outage_is_not_delivered_afterwards() {
    let mut testbed = start_connector_testbed(2, 1);
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for service in [Service::Monitor, Service::Records] {
        let [uplink, downlink] = [(); 2].map(|()| testbed.connect(0, service).unwrap());
        senders.extend([uplink.client, downlink.server]);
        receivers.extend([uplink.server, downlink.client]);
    }
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    for sender in &mut senders {
        // A request of one packet would arrive together with its reset, which discards it.
        sender.write_all(&[0; 60_000]).unwrap();
    }
    wait_for_status(&testbed.agents[0], "/forwards/0/state", "stalled");
    for sender in senders {
        SockRef::from(&sender)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
    }
    sleep(Duration::from_secs(5));

    set_outages(&mut testbed, &[0], &[]);
    receivers.iter().for_each(assert_read_reset);
}

#[test]
#[ignore = "takes 300 s"]
fn idle_connections_survive_an_outage_of_five_minutes() {
    let mut testbeds = [start_clean_testbed(1, 1), start_connector_testbed(1, 1)];
    let connections = (testbeds.each_ref())
        .map(|testbed| Service::ALL.map(|service| testbed.connect(0, service).unwrap()));
    for (duration_s, directions) in [(1, &Direction::BOTH[..]), (300, &[])] {
        sleep(Duration::from_secs(duration_s));
        for testbed in &mut testbeds {
            set_outages(testbed, &[0], directions);
        }
    }
    for connection in connections.iter().flatten() {
        assert_delivery(&connection.client, &connection.server);
        assert_delivery(&connection.server, &connection.client);
    }
}

/// A busy link needs no probes, so an idle connection is silent until its keep-alive.
#[test]
#[ignore = "takes 420 s"]
fn connections_that_were_idle_beside_a_feed_survive_an_outage_of_five_minutes() {
    let mut testbeds = [start_clean_testbed(1, 1), start_connector_testbed(1, 1)];
    let connections = (testbeds.each_ref()).map(|each| each.connect(0, Service::Records).unwrap());
    let monitors = (testbeds.each_ref()).map(|each| each.connect(0, Service::Monitor).unwrap());
    let feeds = (monitors.each_ref())
        .map(|each| Feed::start(&each.client, &each.server, FeedRate::MONITOR).unwrap());
    for (duration_s, directions) in [(112, &Direction::BOTH[..]), (298, &[])] {
        sleep(Duration::from_secs(duration_s));
        for testbed in &mut testbeds {
            set_outages(testbed, &[0], directions);
        }
        feeds.iter().for_each(Feed::stop);
    }
    for connection in &connections {
        assert_delivery(&connection.client, &connection.server);
        assert_delivery(&connection.server, &connection.client);
    }
}

#[test]
#[ignore = "takes 450 s"]
fn the_service_of_a_vehicle_that_stays_off_gets_a_reset_within_ten_minutes() {
    let mut testbed = start_connector_testbed(2, 1);
    let open = [Service::Monitor, Service::Records].map(|each| testbed.connect(0, each).unwrap());
    testbed.agents[0].kill();
    let deadline = Instant::now() + Duration::from_secs(600);
    for connection in &open {
        (connection
            .server
            .set_read_timeout(Some(deadline - Instant::now())))
        .unwrap();
        assert_read_reset(&connection.server);
    }
}
