//! The vehicle's local network, in namespaces that end with the test. Needs root.

use std::io::Write;
use std::net::{TcpListener, TcpStream, UdpSocket};

use toml::toml;
use trenza_testbed::Service;

use crate::namespace::Namespace;
use crate::operations::*;
use crate::udp_forwarding::{add_udp_forward, bind_socket};

#[test]
#[ignore = "needs root"]
fn forwards_listen_on_an_address_that_appears_after_the_start() {
    let (vehicle, device) = (Namespace::new(), Namespace::new());
    vehicle.run_script("ip link set lo up");
    vehicle.enter(|| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let udp_service = bind_socket(add_udp_forward(&mut testbed, 0, None)[1]);
        let tcp_service = TcpListener::bind("127.0.0.1:7000").unwrap();
        let services = toml! { services = [{ name = "tcp", tcp = "127.0.0.1:7000" }] };
        testbed.gateways[0].merge_config(services).unwrap();
        let forwards = toml! {
            forwards = [
                { service = "tcp", tcp_listen = "192.0.2.1:7000" },
                { service = "udp-0", udp_listen = "192.0.2.1:7000" },
            ]
        };
        testbed.agents[0].merge_config(forwards).unwrap();
        testbed.start().unwrap();

        let peer = device.path();
        vehicle.run_script(&format!(
            "ip link add eth0 type veth peer name eth0 netns {peer}"
        ));
        for (namespace, ip) in [(&vehicle, "192.0.2.1"), (&device, "192.0.2.2")] {
            namespace.run_script(&format!(
                "ip address add {ip}/24 dev eth0; ip link set eth0 up"
            ));
        }
        device.enter(|| {
            let client = TcpStream::connect("192.0.2.1:7000").unwrap();
            assert_delivery(&client, &tcp_service.accept().unwrap().0);
            let client = UdpSocket::bind("192.0.2.2:0").unwrap();
            client.send_to(b"message", "192.0.2.1:7000").unwrap();
            assert_eq!(
                retry_interrupted(|| udp_service.recv(&mut [0; 8])).unwrap(),
                7
            );
        });
    });
}

#[test]
#[ignore = "needs root"]
fn a_feed_is_reset_when_the_route_to_its_service_disappears() {
    let (backend, host) = (Namespace::new(), Namespace::new());
    let peer = host.path();
    backend.run_script(&format!(
        "ip link set lo up; ip link add eth0 type veth peer name eth0 netns {peer}"
    ));
    for (namespace, ip) in [(&backend, "192.0.2.1"), (&host, "192.0.2.2")] {
        namespace.run_script(&format!(
            "ip address add {ip}/24 dev eth0; ip link set eth0 up"
        ));
    }
    let listener = host.enter(|| TcpListener::bind("192.0.2.2:7000").unwrap());
    backend.enter(|| {
        let mut testbed = create_clean_testbed(2, 1, 200);
        let services = toml! { services = [{ name = "monitor", tcp = "192.0.2.2:7000" }] };
        testbed.gateways[0].remove_config_key("services").unwrap();
        testbed.gateways[0].merge_config(services).unwrap();
        testbed.gateways[0].start().unwrap();
        testbed.agents[0].start().unwrap();
        let mut client = testbed.dial(0, Service::Monitor).unwrap();
        let (server, _) = listener.accept().unwrap();
        assert_delivery(&client, &server);

        // Without another instance of the service, the feed would wait for the route.
        testbed.gateways[1].start().unwrap();
        backend.run_script("ip route add blackhole 192.0.2.2/32");
        client.write_all(b"sample").unwrap();
        assert_read_reset(&client);
        assert_eq!(
            testbed.connect(0, Service::Monitor).unwrap().gateway_index,
            1
        );
    });
}

#[test]
#[ignore = "needs root"]
fn the_log_and_the_status_name_an_mtu_that_is_too_small() {
    let vehicle = Namespace::new();
    vehicle.run_script("ip link set lo mtu 1200 up");
    vehicle.enter(|| {
        let testbed = start_direct_testbed(|_| {});
        let agent = &testbed.agents[0];
        wait_until("the MTU in the status", || {
            run_successfully(&mut agent.create_command("status")).contains("MTU of 1200 bytes")
        });
        let log = agent.read_log();
        assert!(
            log.contains("MTU of 1200") && !log.contains("another source port"),
            "{log}"
        );
        vehicle.run_script("ip link set lo mtu 1500");
        wait_for_status(agent, "/forwards/0/state", "connected");
        wait_for_status(agent, "/links/0/error", serde_json::Value::Null);
    });
}
