//! A service on the relay's own host is recognized at any of its addresses.

use std::io::{Read, Write};
use std::thread::sleep;

use trenza_emulator::Direction;

use super::*;
use crate::support::set_outages;

#[test]
#[ignore = "needs root"]
fn a_response_to_another_source_address_precedes_its_reset_after_an_outage() {
    let script = "ip address add 10.20.0.1/32 dev lo; ip address add 10.20.0.2/32 dev lo";
    run_in_namespace(script, || {
        let listener = bind_listener("10.20.0.1:7000");
        let mut testbed = create_clean_testbed(1, 1, 200);
        let forward = SocketAddr::from((testbed.ip(), 30000));
        let services = toml! {
            services = [{ name = "extra", tcp = "10.20.0.1:7000", source_addresses = ["10.20.0.2"] }]
        };
        testbed.gateways[0].merge_config(services).unwrap();
        let forwards =
            toml! { forwards = [{ service = "extra", tcp_listen = (forward.to_string()) }] };
        testbed.agents[0].merge_config(forwards).unwrap();
        testbed.start().unwrap();
        let mut client = std::net::TcpStream::connect(forward).unwrap();
        client
            .set_read_timeout(Some(trenza_testbed::WAIT_TIMEOUT))
            .unwrap();
        client.write_all(b"unread").unwrap();
        let mut server = listener.accept().unwrap().0;
        server.peek(&mut [0]).unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        server.write_all(b"response").unwrap();
        drop(server);
        sleep(Duration::from_secs(6));

        set_outages(&mut testbed, &[0], &[]);
        let mut response = Vec::new();
        client.read_to_end(&mut response).unwrap_err();
        assert_eq!(response, b"response");
    });
}
