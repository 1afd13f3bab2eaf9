//! The source ports of UDP flows, and their moves between the addresses of a service.

use std::collections::HashSet;
use std::ops::Range;

use super::*;
use crate::gateway_choice::{spawn_with_hosts_file, write_hosts_file};
use crate::socket_addresses::add_service;

/// Sends one datagram from each of `ports`, and returns the sources that `service` sees.
fn open_flows(forward: SocketAddr, service: &UdpSocket, ports: Range<u16>) -> HashSet<SocketAddr> {
    let open_flow = |port| {
        let client = bind_socket((forward.ip(), port).into());
        client.send_to(b"request", forward).unwrap();
        receive_datagram(service).1
    };
    ports.map(open_flow).collect()
}

fn start_udp_testbed() -> (Testbed, SocketAddr, UdpSocket) {
    let mut addresses = None;
    let testbed = start_direct_testbed(|testbed| {
        addresses = Some(add_udp_forward(testbed, 0, Some(30_000)));
    });
    let [forward, service] = addresses.unwrap();
    (testbed, forward, bind_socket(service))
}

/// Without a hold-down, two sets of 600 random ports share 13 on average.
#[test]
fn a_source_port_is_not_reused_after_an_agents_stop_or_a_gateways_crash() {
    let (mut testbed, forward, service) = start_udp_testbed();
    let mut sources = open_flows(forward, &service, 20000..20600);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.agents[0]);
    wait_for_status(&testbed.gateways[0], "/services/4/active_count", 0);
    testbed.agents[0].start().unwrap();
    sources.extend(open_flows(forward, &service, 20000..20600));
    assert_eq!(sources.len(), 1200);

    let path = testbed.gateways[0].state_directory().join("udp-ports");
    wait_until("the record of each port", || {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        (sources.iter()).all(|source| text.contains(&format!("\"{source}\"")))
    });
    testbed.agents[0].kill();
    testbed.start().unwrap();
    sources.extend(open_flows(forward, &service, 20000..20600));
    assert_eq!(sources.len(), 1800);
}

#[test]
fn a_new_source_evicts_an_idle_one_from_a_full_forward() {
    let (_testbed, forward, service) = start_udp_testbed();
    open_flows(forward, &service, 20000..21024);
    let client = bind_socket((forward.ip(), 21024).into());
    service.set_nonblocking(true).unwrap();
    wait_until("a datagram of the new source", || {
        client.send_to(b"request", forward).unwrap();
        service.recv(&mut [0; 8]).is_ok()
    });
}

/// A service with two addresses, the first of which is in use, and its forward.
struct DualService {
    testbed: Testbed,
    forward: SocketAddr,
    client: UdpSocket,
    instances: Vec<UdpSocket>,
    /// Reserves the second address.
    _other_testbed: Testbed,
}

impl DualService {
    fn start() -> Self {
        let [mut testbed, other] = [0; 2].map(|_| create_clean_testbed(1, 1, 200));
        let ips = [testbed.ip(), other.ip()];
        let mut instances = Vec::from(ips.map(|ip| bind_socket((ip, 30001).into())));
        add_service(&mut testbed, "udp", 30000, "cluster.test:30001");
        write_hosts_file(&testbed, &ips);
        spawn_with_hosts_file(&mut testbed.gateways[0], "gateway");
        testbed.agents[0].start().unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
        let (forward, client) = ((ips[0], 30000).into(), bind_socket((ips[0], 0).into()));
        client.send_to(b"first", forward).unwrap();
        (instances.iter()).for_each(|instance| instance.set_nonblocking(true).unwrap());
        wait_until("the first datagram", || {
            instances.reverse();
            instances[0].recv(&mut [0; 8]).is_ok()
        });
        instances[0].set_nonblocking(false).unwrap();
        Self {
            testbed,
            forward,
            client,
            instances,
            _other_testbed: other,
        }
    }

    /// Sends until the last instance gets a datagram, and returns that.
    fn send_until_received(&self, is_one_shot: bool) -> Vec<u8> {
        let (mut buffer, mut ports) = ([0; 8], 20000..);
        let length = wait_for("a datagram at the other address", || {
            let source = bind_socket((self.forward.ip(), ports.next().unwrap()).into());
            let client = if is_one_shot { &source } else { &self.client };
            client.send_to(b"new", self.forward)?;
            Ok(self.instances.last().unwrap().recv(&mut buffer).ok())
        });
        buffer[..length.unwrap()].to_vec()
    }
}

#[test]
fn a_flow_that_moves_to_another_address_repeats_no_unacknowledged_datagram() {
    let mut service = DualService::start();
    // The acknowledgment of the first datagram arrives after the last of these sends.
    let config = LinkConfig::new(20_000_000, 20_000_000, Duration::from_millis(200));
    (service.testbed.network).update_link(0, 0, |link, now| link.set_config(now, config));
    service.client.send_to(b"old", service.forward).unwrap();
    for _ in 0..20 {
        sleep(Duration::from_millis(3));
        service.client.send_to(b"new", service.forward).unwrap();
    }
    assert_eq!(receive_datagram(&service.instances.remove(0)).0, b"old");
    sleep(Duration::from_secs(1));
    assert_eq!(service.send_until_received(false), b"new");
}

#[test]
fn one_shot_requests_leave_an_address_that_refuses_them() {
    let mut service = DualService::start();
    service.instances.remove(0);
    service.send_until_received(true);
}

#[test]
fn a_flow_to_a_stopped_service_keeps_no_socket_of_its_earlier_attempts() {
    let (testbed, forward, service) = start_udp_testbed();
    drop(service);
    let (gateway, client) = (&testbed.gateways[0], bind_socket((forward.ip(), 0).into()));
    wait_until("five attempts", || {
        client.send_to(b"sample", forward).unwrap();
        get_status(gateway)["services"][4]["opened_count"].as_u64() >= Some(5)
    });
    let filter = format!("src {0} and dst {0}", forward.ip());
    let sockets = run_successfully(std::process::Command::new("ss").args(["-Hun", &filter]));
    let socket_count = sockets.lines().filter(|line| line.contains(":*")).count();
    assert!((1..=3).contains(&socket_count), "{sockets}");
}

#[test]
fn one_shot_requests_leave_a_gateway_whose_service_refuses_them() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let [forward, _] = add_udp_forward(&mut testbed, 0, None);
    let services = add_separate_udp_services(&mut testbed.gateways, forward.ip());
    let (mut services, mut ports) = (Vec::from(services), 20000..);
    testbed.start().unwrap();
    wait_until("a datagram at each service", || {
        let client = bind_socket((forward.ip(), ports.next().unwrap()).into());
        client.send_to(b"sample", forward).unwrap();
        sleep(Duration::from_millis(100));
        services.retain(|service| service.recv(&mut [0; 8]).is_err());
        services.is_empty()
    });
}

#[test]
fn two_gateways_of_one_host_do_not_reuse_each_others_source_ports() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(30_000));
    let (service, mut sources) = (bind_socket(service), HashSet::new());
    for index in [0, 1] {
        let gateway = testbed.get_gateway_address(index).to_string();
        testbed.agents[0]
            .merge_config(toml! { gateways = [gateway] })
            .unwrap();
        testbed.gateways[index].start().unwrap();
        testbed.agents[0].start().unwrap();
        sources.extend(open_flows(forward, &service, 20000..20600));
        testbed.agents[0].kill();
        testbed.gateways[index].kill();
    }
    assert_eq!(sources.len(), 1200);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_flow_keeps_its_service_on_a_new_stream_after_a_reload() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let service = bind_socket(add_udp_forward(&mut testbed, 0, None)[1]);
    testbed.gateways[0].start().unwrap();
    let (_endpoint, connection) = connect_as_vehicle(&testbed, |_| ()).await;
    let (mut streams, mut sources) = (Vec::new(), HashSet::new());
    let ip = testbed.ip();
    for (port, keys) in [
        (31000, "udp = 'ADDRESS', source_addresses = ['SOURCE']"),
        (31001, "udp = 'ADDRESS', proxy_protocol = true"),
        (31002, "connectors = ['ADDRESS']"),
    ] {
        let (gateway, address) = (&mut testbed.gateways[0], format!("{ip}:{port}"));
        let services = format!("services = [{{ name = 'udp-0', {keys} }}]");
        let services = services.replace("SOURCE", &ip.to_string());
        gateway.remove_config_key("services").unwrap();
        (gateway.merge_config(services.replace("ADDRESS", &address).parse().unwrap())).unwrap();
        gateway.send_signal(Signal::HUP).unwrap();
        wait_for_status(gateway, "/services/0/address", address);
        let mut stream = open_flow_stream(&connection).await;
        stream.0.write_all(b"\0\x05\0\0query").await.unwrap();
        let (payload, source) = receive_datagram(&service);
        assert_eq!(payload, b"query");
        sources.insert(source);
        streams.push(stream);
    }
    assert_eq!(sources.len(), 1);
}

#[test]
#[ignore = "takes over two minutes"]
fn a_subscription_outlasts_two_minutes_on_a_link_that_bars_its_class() {
    let mut testbed = create_testbed(1, 0.0);
    let [forward, service] = add_udp_forward(&mut testbed, 0, None);
    let agent = &mut testbed.agents[0];
    let config: toml::Table = (std::fs::read_to_string(agent.config_path())
        .unwrap()
        .parse())
    .unwrap();
    let mut links = config["links"].clone();
    (links[3].as_table_mut().unwrap()).extend(toml! { classes = ["realtime"] });
    agent.remove_config_key("links").unwrap();
    agent.merge_config(toml! { links = links }).unwrap();
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    client.send_to(b"subscribe", forward).unwrap();
    let (_, source) = receive_datagram(&service);

    set_outages(&mut testbed, &[0, 1, 2], &Direction::BOTH);
    sleep(Duration::from_secs(125));
    set_outages(&mut testbed, &[0, 1, 2], &[]);
    client.set_nonblocking(true).unwrap();
    wait_until("an update", || {
        service.send_to(b"update", source).unwrap();
        client.recv(&mut [0; 8]).is_ok()
    });
}
