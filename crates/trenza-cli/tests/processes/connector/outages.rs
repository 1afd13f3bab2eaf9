//! Connections through a connector while no link works.

use std::io::Write;
use std::thread::sleep;
use std::time::Duration;

use socket2::SockRef;
use trenza_cli::testbed::Service;
use trenza_emulator::Direction;

use super::start_connector_testbed;
use crate::operations::{assert_read_reset, wait_for_status};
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
