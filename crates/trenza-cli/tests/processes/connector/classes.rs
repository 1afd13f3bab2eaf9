//! Forwards of different classes behind one connector.

use std::io::Write;
use std::time::Duration;

use rustix::process::Signal;
use toml::{Table, toml};
use trenza_testbed::Service;

use super::gateway_faults::{WARM_UP_DURATION, create_cluster};
use super::{add_forward, create_connector_testbed};
use crate::operations::assert_read_reset;
use crate::operations::{retry_interrupted, wait_for_status, wait_until};
use crate::udp_forwarding::bind_socket;

#[test]
fn downloads_that_fill_their_budget_leave_that_of_realtime_datagrams() {
    let mut testbed = create_connector_testbed(1, 1);
    let [forward, service] = add_forward(&mut testbed, "udp", "realtime", 0, Table::new());
    let (client, service) = (bind_socket((testbed.ip(), 0).into()), bind_socket(service));
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/session", "resumable");
    client.send_to(b"subscribe", forward).unwrap();
    let (_, source) = retry_interrupted(|| service.recv_from(&mut [0; 16])).unwrap();

    // During an outage, each download holds at least 32 KiB of the budget of 8 MiB.
    let downloads = [(); 300].map(|()| testbed.connect(0, Service::Archive).unwrap());
    for download in &downloads {
        download.server.set_nonblocking(true).unwrap();
    }
    testbed
        .network
        .set_outage(0, 0, &trenza_emulator::Direction::BOTH);
    for download in &downloads {
        let _ = (&download.server).write(&[0; 128 << 10]);
    }
    wait_until("the downloads to fill the budget", || {
        let status = crate::operations::get_status(&testbed.connectors[0]);
        status["services"][3]["sent_bytes"].as_u64() >= Some(8 << 20)
    });
    // Together they exceed what a stream buffers without a budget.
    for index in 0..100 {
        service.send_to(&[index; 1000], source).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    testbed.network.set_outage(0, 0, &[]);

    let mut buffer = [0; 1000];
    for index in 0..100 {
        retry_interrupted(|| client.recv(&mut buffer)).unwrap();
        assert_eq!(buffer, [index; 1000]);
    }
}

#[test]
fn a_reset_reaches_the_standby_gateway_over_a_link_that_bars_its_class() {
    let mut testbed = create_cluster(1, 0);
    let agent = &mut testbed.agents[0];
    let text = std::fs::read_to_string(agent.config_path()).unwrap();
    let mut links = text.parse::<Table>().unwrap()["links"].clone();
    for index in [1, 2] {
        (links[index].as_table_mut().unwrap()).extend(toml! { classes = ["realtime"] });
    }
    agent.remove_config_key("links").unwrap();
    agent.merge_config(toml! { links = links }).unwrap();
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Records).unwrap();
    std::thread::sleep(2 * WARM_UP_DURATION);
    let gateway_index = testbed.find_gateway(0, Service::Records).unwrap();
    testbed
        .network
        .set_outage(0, 0, &trenza_emulator::Direction::BOTH);
    std::thread::sleep(2 * WARM_UP_DURATION);
    testbed.gateways[gateway_index].kill();
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_read_reset(&connection.server);
}
