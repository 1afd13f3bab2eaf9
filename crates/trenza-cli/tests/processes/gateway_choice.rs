//! An agent never stays on a route or a gateway that does not work.

mod connectors;
mod filter;
mod new_streams;
mod stores;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Connection, Node, Service, Testbed, wait_for};

use self::filter::UplinkFilter;
use crate::operations::*;

fn set_gateways(testbed: &mut Testbed, gateways: impl IntoIterator<Item = impl ToString>) {
    let gateways = Vec::from_iter(gateways.into_iter().map(|gateway| gateway.to_string()));
    testbed.agents[0]
        .merge_config(toml! { gateways = gateways })
        .unwrap();
}

/// Returns the index of the agent's best gateway, once it uses that. On a busy host its first handshake may
/// end at another one, from which it would move during a test.
fn start_on_best_gateway(testbed: &mut Testbed) -> usize {
    let routes = testbed.network.relay.routes().iter();
    let addresses = Vec::from_iter(routes.map(|route| route.listen.to_string()));
    let index = trenza_proto::rank_gateways(&testbed.agents[0].name, &addresses)[0];
    testbed.start().unwrap();
    wait_until("the best gateway", || {
        let is_best = |service| testbed.find_gateway(0, service).unwrap() == index;
        let is_placed = Service::ALL.into_iter().all(is_best);
        if !is_placed {
            testbed.agents[0].start().unwrap();
        }
        is_placed
    });
    index
}

fn start_filtered_testbed<const COUNT: usize>() -> (Testbed, [UplinkFilter; COUNT]) {
    let mut testbed = create_clean_testbed(COUNT as u8, 1, 200);
    let filters = std::array::from_fn(|index| {
        UplinkFilter::start(testbed.ip(), testbed.get_gateway_address(index))
    });
    set_gateways(&mut testbed, filters.iter().map(|filter| filter.address));
    testbed.start().unwrap();
    (testbed, filters)
}

fn connect_monitor(testbed: &Testbed) -> Connection {
    wait_for("a connection", || {
        Ok(testbed.connect(0, Service::Monitor).ok())
    })
    .unwrap()
}

/// Makes `cluster.test` resolve to `ips` for the agent of [`start_with_hosts_file`].
pub fn write_hosts_file(testbed: &Testbed, ips: &[Ipv4Addr]) {
    let lines = String::from_iter(ips.iter().map(|ip| format!("{ip} cluster.test\n")));
    std::fs::write(testbed.directory().join("hosts"), lines).unwrap();
}

/// Starts the gateways, and an agent that has its own `/etc/hosts` in a mount namespace.
fn start_with_hosts_file(testbed: &mut Testbed, port: u16) {
    set_gateways(testbed, [format!("cluster.test:{port}")]);
    for gateway in &mut testbed.gateways {
        gateway.start().unwrap();
    }
    spawn_with_hosts_file(&mut testbed.agents[0], "agent");
}

/// Starts `node` with the file of [`write_hosts_file`] as its `/etc/hosts`.
pub fn spawn_with_hosts_file(node: &mut Node, role: &str) {
    let (daemon, mut command) = (node.create_command(role), Command::new("unshare"));
    command
        .args(["--map-root-user", "--mount", "sh", "-ec"])
        .arg("mount --bind \"$0\" /etc/hosts; exec \"$@\"")
        .arg(node.config_path().with_file_name("hosts"))
        .arg(daemon.get_program())
        .args(daemon.get_args())
        .env("RESOLV_MULTI", "on");
    node.process = Some(node.spawn_logged(&mut command).unwrap());
}

#[test]
fn agent_leaves_a_gateway_without_an_uplink_and_notifies_it_afterwards() {
    let (testbed, filters) = start_filtered_testbed::<2>();
    let old = connect_monitor(&testbed);
    filters[old.gateway_index].block_sources(|_| true);
    // The gateway keeps sending these bytes again.
    std::io::Write::write_all(&mut &old.server, b"command").unwrap();
    std::io::Read::read_exact(&mut &old.client, &mut [0; 7]).unwrap();
    assert_read_reset(&old.client);
    assert_ne!(connect_monitor(&testbed).gateway_index, old.gateway_index);

    // The connection's closing period ends first.
    sleep(Duration::from_secs(5));
    filters[old.gateway_index].block_sources(|_| false);
    let start = Instant::now();
    assert_read_reset(&old.server);
    assert!(start.elapsed() < Duration::from_secs(5));
}

#[test]
fn agent_reconnects_after_both_gateways_lose_their_state() {
    let mut testbed = start_clean_testbed(2, 1);
    let old = connect_monitor(&testbed);
    for index in [old.gateway_index, 1 - old.gateway_index] {
        sleep(Duration::from_millis(1500));
        let gateway = &mut testbed.gateways[index];
        gateway.kill();
        std::fs::remove_dir_all(gateway.state_directory()).unwrap();
        gateway.start().unwrap();
    }
    assert_read_reset(&old.client);
    connect_monitor(&testbed);
}

#[test]
fn link_whose_5_tuple_is_dropped_changes_its_port_and_an_outage_does_not() {
    let (testbed, [filter]) = start_filtered_testbed();
    let connection = connect_monitor(&testbed);
    let get_source = || -> SocketAddr {
        let status = get_status(&testbed.agents[0]);
        status["links"][0]["local_addresses"][0]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    };
    let first = get_source();
    filter.block_sources(|_| true);
    sleep(Duration::from_secs(9));
    assert_eq!(get_source(), first);
    filter.block_sources(move |source| source == first);
    assert_delivery(&connection.client, &connection.server);
}

#[test]
fn ipv6_link_joins_the_connections_of_a_node_that_is_listed_twice() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let ipv4 = UplinkFilter::start(testbed.ip(), testbed.get_gateway_address(0));
    let ipv6 = UplinkFilter::start(Ipv6Addr::LOCALHOST, testbed.get_gateway_address(0));
    set_gateways(&mut testbed, [ipv4.address, ipv6.address]);
    let link = toml! { links = [{ name = "ipv6", address = "::1" }] };
    testbed.agents[0].merge_config(link).unwrap();
    testbed.start().unwrap();
    let connection = connect_monitor(&testbed);
    for filter in [ipv4, ipv6].each_ref() {
        for pointer in ["/links/0/state", "/links/1/state"] {
            wait_for_status(&testbed.agents[0], pointer, "healthy");
        }
        filter.block_sources(|_| true);
        assert_delivery(&connection.client, &connection.server);
        filter.block_sources(|_| false);
    }
}

#[test]
fn every_address_of_a_host_name_is_a_gateway() {
    let mut testbed = create_clean_testbed(3, 1, 200);
    // Each reserves a loopback address.
    let reservations = [(); 3].map(|()| create_clean_testbed(1, 1, 200));
    let ips = reservations.each_ref().map(Testbed::ip);
    for (gateway, ip) in testbed.gateways.iter_mut().zip(ips) {
        gateway
            .merge_config(toml! { listen = (format!("{ip}:30000")) })
            .unwrap();
    }
    write_hosts_file(&testbed, &ips);
    start_with_hosts_file(&mut testbed, 30000);
    for _ in 0..2 {
        let connection = connect_monitor(&testbed);
        testbed.gateways[connection.gateway_index].kill();
        assert_read_reset(&connection.client);
    }
    connect_monitor(&testbed);
}

#[test]
fn wrong_dns_answer_is_retried_and_replaces_no_verified_address() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let portal = create_clean_testbed(1, 1, 200);
    let filter = UplinkFilter::start(testbed.ip(), testbed.get_gateway_address(0));
    let wait_for_answers = |testbed: &Testbed, expected| {
        let count_answers = || {
            testbed.agents[0]
                .read_log()
                .matches("resolved a gateway")
                .count()
        };
        wait_for("a DNS answer", || {
            Ok((count_answers() == expected).then_some(()))
        })
        .unwrap();
    };
    write_hosts_file(&testbed, &[portal.ip()]);
    start_with_hosts_file(&mut testbed, filter.address.port());
    wait_for_answers(&testbed, 1);
    write_hosts_file(&testbed, &[testbed.ip()]);
    let connection = connect_monitor(&testbed);

    // An outage makes the agent resolve the name again at once.
    write_hosts_file(&testbed, &[portal.ip()]);
    filter.block_sources(|_| true);
    wait_for_answers(&testbed, 3);
    filter.block_sources(|_| false);
    assert_delivery(&connection.client, &connection.server);
}

#[test]
fn sighup_applies_the_gateways_to_new_connections_and_open_ones_continue() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let [old, new] = [0, 1].map(|index| testbed.get_gateway_address(index).to_string());
    set_gateways(&mut testbed, [&old]);
    testbed.start().unwrap();
    let direct = connect_monitor(&testbed);
    set_gateways(&mut testbed, [&new]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    for pointer in ["/forwards/0/gateway", "/forwards/1/gateway"] {
        wait_for_status(&testbed.agents[0], pointer, new.as_str());
    }
    assert_eq!(connect_monitor(&testbed).gateway_index, 1);
    assert_delivery(&direct.client, &direct.server);
    assert_delivery(&direct.server, &direct.client);
    drop(direct);
    wait_for_status(&testbed.gateways[0], "/transport/connection_count", 0);
}

#[test]
fn refused_service_moves_only_its_forward() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let [forward, service, closed] =
        [30000, 30001, 30002].map(|port| format!("{}:{port}", testbed.ip()));
    let config = toml! { forwards = [{ service = "extra", tcp_listen = (forward.as_str()) }] };
    testbed.agents[0].merge_config(config).unwrap();
    testbed.start().unwrap();
    let primary = connect_monitor(&testbed).gateway_index;
    for (index, address) in [(primary, &closed), (1 - primary, &service)] {
        let config = toml! { services = [{ name = "extra", tcp = (address.as_str()) }] };
        testbed.gateways[index].merge_config(config).unwrap();
        testbed.gateways[index].send_signal(Signal::HUP).unwrap();
    }
    let listener = TcpListener::bind(service).unwrap();
    listener.set_nonblocking(true).unwrap();
    wait_for("a connection to the service", || {
        let _client = TcpStream::connect(&forward)?;
        sleep(Duration::from_millis(200));
        Ok(listener.accept().ok())
    })
    .unwrap();
    assert_eq!(connect_monitor(&testbed).gateway_index, primary);
    assert_eq!(
        get_http(testbed.get_gateway_address(primary), "/readyz").0,
        200
    );
}

#[test]
fn balancer_that_ignores_connection_ids_is_reported_as_unsupported() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let balancer = UplinkFilter::start(testbed.ip(), testbed.get_gateway_address(0));
    set_gateways(&mut testbed, [balancer.address]);
    (testbed.gateways.iter_mut()).for_each(|gateway| gateway.start().unwrap());
    // The second node's uptime must prove that it ran at the first handshake, even after a slow second one.
    sleep(Duration::from_secs(5));
    testbed.agents[0].start().unwrap();
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    balancer.set_gateway(testbed.get_gateway_address(1));
    let expected = format!(
        "unsupported load balancer: nodes 1 and 2 share {}",
        balancer.address
    );
    wait_until("the vehicle's reason", || {
        get_status(&testbed.gateways[1])["vehicles"][0]["reasons"]
            .to_string()
            .contains(&expected)
    });
    assert!(testbed.agents[0].read_log().contains(&expected));
    assert_eq!(connect_monitor(&testbed).gateway_index, 1);
}
