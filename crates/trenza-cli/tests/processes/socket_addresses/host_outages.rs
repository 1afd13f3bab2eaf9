//! When an open UDP flow changes the address of its service, and when it must not.

use std::net::{Ipv4Addr, UdpSocket};
use std::thread::sleep;

use trenza_testbed::wait_for;

use super::*;

const IPS: [Ipv4Addr; 2] = [Ipv4Addr::new(127, 4, 0, 1), Ipv4Addr::new(127, 4, 0, 2)];
/// Covers a lookup of the name and a round of probes.
const ROUND_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers the rounds after which a host is silent.
const OUTAGE_DURATION: Duration = Duration::from_secs(7);

/// The index of the service's instance, and the source that it sees.
type Route = (usize, SocketAddr);

/// A one-way flow to `cluster.test`, which has an instance on each of [`IPS`].
struct NamedFlow {
    testbed: Testbed,
    client: UdpSocket,
    instances: [Option<UdpSocket>; 2],
}

impl NamedFlow {
    fn start(listed_ips: &[Ipv4Addr]) -> (Self, Route) {
        let mut testbed = create_clean_testbed(1, 1, 200);
        add_service(&mut testbed, "udp", 30000, "cluster.test:7000");
        write_hosts_file(&testbed, &IPS[..1]);
        spawn_with_hosts_file(&mut testbed.gateways[0], "gateway");
        testbed.agents[0].start().unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
        let flow = Self {
            client: bind_socket((testbed.ip(), 0).into()),
            instances: IPS.map(|ip| Some(bind_socket((ip, 7000).into()))),
            testbed,
        };
        let route = flow.find_route(0);
        write_hosts_file(&flow.testbed, listed_ips);
        sleep(ROUND_TIMEOUT);
        (flow, route)
    }

    /// A second flow makes the gateway look the name up.
    fn start_with_both_addresses() -> (Self, Route) {
        let (flow, route) = Self::start(&IPS);
        let ip = flow.testbed.ip();
        bind_socket((ip, 21000).into())
            .send_to(&[0], (ip, 30000))
            .unwrap();
        sleep(ROUND_TIMEOUT);
        (flow, route)
    }

    /// Sends `tag` until an instance has received it.
    fn find_route(&self, tag: u8) -> Route {
        let receive_tag = |(index, instance): (usize, &Option<UdpSocket>)| {
            let (instance, mut payload) = (instance.as_ref()?, [0]);
            instance.set_nonblocking(true).unwrap();
            loop {
                let (_, source) = instance.recv_from(&mut payload).ok()?;
                if payload == [tag] {
                    return Some((index, source));
                }
            }
        };
        let route = wait_for("a datagram", || {
            self.client.send_to(&[tag], (self.testbed.ip(), 30000))?;
            Ok(self.instances.iter().enumerate().find_map(receive_tag))
        });
        route.unwrap()
    }
}

fn drop_packets_to(prefix: &str) {
    run_successfully(Command::new("nft").arg(format!(
        "add table ip outage; add chain ip outage input {{ type filter hook input priority 0; }}; \
         add rule ip outage input ip daddr {prefix} drop"
    )));
}

fn end_outage_after_delay() {
    sleep(OUTAGE_DURATION);
    run_successfully(Command::new("nft").arg("delete table ip outage"));
}

#[test]
#[ignore = "needs root"]
fn a_flow_that_was_idle_through_an_outage_of_its_host_stays() {
    run_in_namespace("true", || {
        let (flow, route) = NamedFlow::start_with_both_addresses();
        drop_packets_to("127.4.0.1");
        end_outage_after_delay();
        sleep(ROUND_TIMEOUT);
        assert_eq!(flow.find_route(1), route);
    });
}

#[test]
#[ignore = "needs root"]
fn a_flow_stays_through_an_outage_of_all_hosts_although_one_had_accepted_a_probe() {
    run_in_namespace("true", || {
        let _listener = bind_listener("127.4.0.2:7000");
        let (flow, route) = NamedFlow::start_with_both_addresses();
        drop_packets_to("127.4.0.0/24");
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| flow.find_route(1));
            end_outage_after_delay();
            assert_eq!(sender.join().unwrap(), route);
        });
        drop_packets_to("127.4.0.1");
        assert_eq!(flow.find_route(2).0, 1);
    });
}

#[test]
#[ignore = "needs root"]
fn a_flow_follows_its_name_without_a_restart_once_the_old_instance_has_stopped() {
    run_in_namespace("true", || {
        let (mut flow, route) = NamedFlow::start(&IPS[1..]);
        assert_eq!(flow.find_route(1), route);
        flow.instances[0] = None;
        assert_eq!(flow.find_route(2).0, 1);
        let status = get_status(&flow.testbed.gateways[0]);
        assert_eq!(status["services"][4]["opened_count"], 1);
    });
}

#[test]
#[ignore = "needs root"]
fn a_new_flow_follows_its_name_although_the_old_host_had_accepted_a_probe() {
    run_in_namespace("true", || {
        let _listener = bind_listener("127.4.0.1:7000");
        let (mut flow, _) = NamedFlow::start_with_both_addresses();
        write_hosts_file(&flow.testbed, &IPS[1..]);
        sleep(ROUND_TIMEOUT);
        flow.client = bind_socket((flow.testbed.ip(), 0).into());
        assert_eq!(flow.find_route(1).0, 1);
    });
}

#[test]
#[ignore = "needs root"]
fn a_flow_follows_its_name_from_an_only_host_that_has_fallen_silent() {
    run_in_namespace("true", || {
        let (flow, _) = NamedFlow::start(&IPS[..1]);
        drop_packets_to("127.4.0.1");
        write_hosts_file(&flow.testbed, &IPS[1..]);
        assert_eq!(flow.find_route(1).0, 1);
    });
}
