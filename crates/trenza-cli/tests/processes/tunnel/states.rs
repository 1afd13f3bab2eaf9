//! The tunnel calls nothing healthy, up or fresh that is not.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use toml::{Table, toml};
use trenza_testbed::WAIT_TIMEOUT;

use super::network::{BACKEND, DEVICE, Network, get_tunnel_status};
use super::traffic::RecordStream;
use crate::operations::{get_status, run_successfully, wait_until};

#[test]
#[ignore = "needs root"]
fn a_feed_whose_service_is_silent_or_refuses_is_late() {
    let network =
        Network::start_small(toml! { rules = [{ remote_port = 2575, class = "realtime" }] });
    let wait_for_state = |state: &str, text: &str| {
        wait_until(text, || {
            let vehicle = &get_status(&network.gateways[0])["vehicles"][0];
            vehicle["state"] == state && vehicle["report"]["feed"].to_string().contains(text)
        })
    };
    let feed = RecordStream::connect(network.device(), &network.backend, BACKEND, 2575);
    wait_for_state("healthy", "unverified");
    network
        .backend
        .add_rule("fault", "input", "tcp dport 2575 drop");
    wait_for_state("late", "10.20.0.5:2575 does not acknowledge");
    network.backend.run("nft delete table inet fault");
    wait_for_state("healthy", "unverified");
    drop(feed);
    let script = format!("while :; do echo > /dev/tcp/{BACKEND}/2575 || sleep 0.2; done");
    let _client = network.device().spawn("client", &script);
    wait_for_state("late", "10.20.0.5:2575 refuses");
}

#[test]
#[ignore = "needs root"]
fn an_idle_tunnel_without_a_link_is_down_and_blames_no_connector() {
    let network = Network::start_small(Table::new());
    let vehicle = &network.vehicles[0];
    // The answer to the last ping must be confirmed, or else the tunnel is not idle.
    wait_until("an idle tunnel", || {
        get_tunnel_status(&vehicle.agent)["queued_bytes"] == 0
    });
    network
        .internet
        .add_rule("outage", "prerouting", "iifname \"wan*\" drop");
    wait_until("the outage", || {
        get_tunnel_status(&vehicle.agent)["connections"][0]["state"] != "connected"
    });
    wait_until("the tunnel's state", || {
        get_tunnel_status(&vehicle.agent)["up"] == false
    });
    let text = run_successfully(&mut vehicle.agent.create_command("status"));
    assert!(
        text.contains("Error: no ") && !text.contains("[tunnel]"),
        "{text}"
    );
    network.internet.run("nft delete table inet outage");
    wait_until("the tunnel's return", || {
        get_tunnel_status(&vehicle.agent)["up"] == true
    });
}

#[test]
#[ignore = "needs root"]
fn no_datagram_that_has_waited_through_a_pause_arrives() {
    /// Longer than a datagram's deadline and its extension.
    const PAUSE: Duration = Duration::from_secs(11);
    let check_pause = |pauses_agent: bool| {
        let network = Network::start_small(toml! { inbound = [{ protocol = "udp" }] });
        let sockets =
            [(network.device(), DEVICE), (&network.backend, BACKEND)].map(|(host, address)| {
                let socket = (host.namespace).enter(|| UdpSocket::bind((address, 5004)).unwrap());
                socket
                    .set_read_timeout(Some(Duration::from_millis(100)))
                    .unwrap();
                socket
            });
        let send_both_ways = |payload: &[u8]| {
            for (socket, address) in sockets.iter().zip([BACKEND, DEVICE]) {
                socket.send_to(payload, (address, 5004)).unwrap();
            }
        };
        // Returns once `expected` has arrived in both directions.
        let exchange_until = |expected: &[u8; 3]| {
            let deadline = Instant::now() + WAIT_TIMEOUT;
            for socket in &sockets {
                let mut buffer = [0; 3];
                while buffer != *expected {
                    send_both_ways(expected);
                    drop(socket.recv(&mut buffer));
                    assert!(
                        buffer != *b"old" && Instant::now() < deadline,
                        "agent: {pauses_agent}, {buffer:?}"
                    );
                }
            }
        };
        exchange_until(b"one");
        let node = if pauses_agent {
            &network.vehicles[0].agent
        } else {
            &network.hubs[0].connector
        };
        crate::pauses::pause_node(node);
        (0..20).for_each(|_| send_both_ways(b"old"));
        std::thread::sleep(PAUSE);
        node.send_signal(Signal::CONT).unwrap();
        exchange_until(b"new");

        // Nothing waits through these pauses. A busy machine may need over 1 s to resume, so one of three suffices.
        let passes_first_datagram = |_| {
            crate::pauses::pause_node(node);
            std::thread::sleep(Duration::from_secs(4));
            node.send_signal(Signal::CONT).unwrap();
            std::thread::sleep(Duration::from_secs(1));
            send_both_ways(b"one");
            sockets.iter().all(|socket| {
                socket
                    .set_read_timeout(Some(Duration::from_secs(3)))
                    .unwrap();
                let mut buffer = [0; 3];
                while socket.recv(&mut buffer).is_ok() && buffer != *b"one" {}
                buffer == *b"one"
            })
        };
        assert!((0..3).any(passes_first_datagram), "agent: {pauses_agent}");
    };
    std::thread::scope(|scope| {
        scope.spawn(|| check_pause(true));
        check_pause(false);
    });
}
