//! Which source ports UDP flows get when the hold-down does not protect an earlier flow's.

use std::collections::HashSet;
use std::net::UdpSocket;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use super::*;
use crate::udp_forwarding::receive_datagram;

const EPHEMERAL_PORTS: Range<u16> = 20000..20064;
const FLOW_COUNT: u16 = 24;

/// Two gateways that have not started, and their service.
struct PortTestbed {
    testbed: Testbed,
    service: UdpSocket,
}

impl PortTestbed {
    fn new(service_port: u16) -> Self {
        let mut testbed = create_clean_testbed(2, 1, 200);
        let address = format!("127.0.0.1:{service_port}");
        let services = toml! { services = [{ name = "udp-30000", udp = (address.as_str()) }] };
        testbed.gateways[1].merge_config(services).unwrap();
        add_service(&mut testbed, "udp", 30000, &address);
        let service = bind_socket(address.parse().unwrap());
        let testbed = Self { testbed, service };
        testbed.remove_shared_table();
        testbed
    }

    fn remove_shared_table(&self) {
        let namespace = std::fs::metadata("/proc/thread-self/ns/net").unwrap().ino();
        let port = self.service.local_addr().unwrap().port();
        let path = format!("/dev/shm/trenza-udp-ports-0-{namespace}-127.0.0.1-{port}");
        let _ = std::fs::remove_file(path);
    }

    /// Gives the first gateway a record of `ports` whose hold-down has ended.
    fn record_used_ports(&self, ports: Range<u16>) {
        let service_port = self.service.local_addr().unwrap().port();
        let lines = ports.map(|port| {
            let source = format!("\"source\":\"127.0.0.1:{port}\"");
            format!("{{{source},\"service_port\":{service_port},\"free_time_s\":5}}\n")
        });
        let directory = self.testbed.gateways[0].state_directory();
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::write(directory.join("udp-ports"), String::from_iter(lines)).unwrap();
    }

    /// Runs the gateway at `index` for `FLOW_COUNT` flows, and returns their source ports.
    fn collect_source_ports(&mut self, index: usize) -> HashSet<u16> {
        let set_port_range = |ports: Range<u16>| {
            let text = format!("{} {}", ports.start, ports.end - 1);
            std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", text).unwrap();
        };
        let testbed = &mut self.testbed;
        let gateway = testbed.get_gateway_address(index).to_string();
        (testbed.agents[0].remove_config_key("gateways")).unwrap();
        (testbed.agents[0].merge_config(toml! { gateways = [gateway] })).unwrap();
        set_port_range(40000..50000);
        testbed.gateways[index].start().unwrap();
        testbed.agents[0].start().unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
        set_port_range(EPHEMERAL_PORTS);
        let ports = HashSet::from_iter((21000..21000 + FLOW_COUNT).map(|port| {
            let client = bind_socket((testbed.ip(), port).into());
            client.send_to(b"request", (testbed.ip(), 30000)).unwrap();
            receive_datagram(&self.service).1.port()
        }));
        testbed.agents[0].kill();
        testbed.gateways[index].kill();
        self.remove_shared_table();
        ports
    }
}

#[test]
#[ignore = "needs root"]
fn a_used_port_is_not_reused_while_unused_ones_are_left() {
    run_in_namespace("true", || {
        let (mut testbed, used_ports) = (PortTestbed::new(7101), 20000..20024);
        testbed.record_used_ports(used_ports.clone());
        let ports = testbed.collect_source_ports(0);
        assert!(
            !ports.iter().any(|port| used_ports.contains(port)),
            "{ports:?}"
        );
    });
}

#[test]
#[ignore = "needs root"]
fn a_port_to_which_the_service_still_sends_is_not_reused() {
    run_in_namespace("true", || {
        let (mut testbed, busy_ports) = (PortTestbed::new(7102), 20000..20024);
        testbed.record_used_ports(EPHEMERAL_PORTS);
        let service = testbed.service.try_clone().unwrap();
        let ports = std::thread::scope(|scope| {
            let flows = scope.spawn(|| testbed.collect_source_ports(0));
            while !flows.is_finished() {
                for port in busy_ports.clone() {
                    service.send_to(b"update", ("127.0.0.1", port)).unwrap();
                }
                std::thread::sleep(Duration::from_millis(20));
            }
            flows.join().unwrap()
        });
        assert!(
            !ports.iter().any(|port| busy_ports.contains(port)),
            "{ports:?}"
        );
    });
}

#[test]
#[ignore = "needs root"]
fn gateways_that_share_no_table_use_different_ports() {
    run_in_namespace("true", || {
        let mut testbed = PortTestbed::new(7103);
        let [first, second] = [0, 1].map(|index| testbed.collect_source_ports(index));
        assert!(first.is_disjoint(&second), "{first:?} {second:?}");
    });
}
