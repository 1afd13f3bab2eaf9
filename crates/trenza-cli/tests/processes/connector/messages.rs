//! The agent keeps the message of a client that has closed, and no service gets it twice.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use socket2::SockRef;
use toml::{Table, toml};
use trenza_emulator::Direction;
use trenza_testbed::{Service, Testbed, WAIT_TIMEOUT};

use super::stops::{create_distant_testbed, restart_node};
use super::{add_forward, start_connector_testbed};
use crate::operations::{
    assert_read_reset, generate_bytes, get_status, retry_interrupted, wait_for_status, wait_until,
};
use crate::pauses::{pause_node, write_request};
use crate::support::set_outages;

fn connect(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    socket
}

fn read_to_end(mut socket: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).unwrap();
    bytes
}

/// Skips the empty connections with which a gateway probes a service that has refused.
fn accept_message(listener: &TcpListener) -> std::io::Result<Vec<u8>> {
    loop {
        let mut bytes = Vec::new();
        let result = retry_interrupted(|| listener.accept())?
            .0
            .read_to_end(&mut bytes);
        if !bytes.is_empty() {
            return result.map(|_| bytes);
        }
    }
}

fn count_dropped_messages(testbed: &Testbed) -> u64 {
    let status = get_status(&testbed.agents[0]);
    let forwards = status["forwards"].as_array().unwrap().iter();
    (forwards.map(|each| each["dropped_message_count"].as_u64().unwrap())).sum()
}

/// The last message exceeds the windows of its stream and its socket, which hide its FIN.
fn check_refusing_service(mut testbed: Testbed, [forward, service]: [SocketAddr; 2]) {
    testbed.start().unwrap();
    let messages = [1, 10, 2000, 70_000, 1_500_000].map(generate_bytes);
    for message in &messages {
        connect(forward).write_all(message).unwrap();
    }
    for length in [7, 1_000_000] {
        let mut open_client = connect(forward);
        // The reset may interrupt the write, and is reported only once.
        if open_client.write_all(&generate_bytes(length)).is_ok() {
            assert_read_reset(&open_client);
        }
    }
    let half_closed_client = connect(forward);
    write_request(&half_closed_client);
    assert_read_reset(&half_closed_client);
    sleep(Duration::from_secs(2));

    let listener = TcpListener::bind(service).unwrap();
    let set_timeout = |timeout| SockRef::from(&listener).set_read_timeout(Some(timeout));
    set_timeout(WAIT_TIMEOUT).unwrap();
    let mut received = [(); 5].map(|()| accept_message(&listener).unwrap());
    received.sort_by_key(Vec::len);
    assert!(received == messages);
    set_timeout(Duration::from_secs(4)).unwrap();
    let error = accept_message(&listener).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::WouldBlock);
    // The half-closed client counts, although it has seen its reset.
    assert_eq!(count_dropped_messages(&testbed), 1);
}

#[test]
fn messages_wait_for_a_service_behind_a_connector_and_open_clients_are_reset() {
    for class in ["realtime", "standard"] {
        let mut testbed = create_distant_testbed(1);
        let addresses = add_forward(&mut testbed, "tcp", class, 0, Table::new());
        check_refusing_service(testbed, addresses);
    }
}

/// Returns the addresses of the forward and the service.
fn add_direct_forward(testbed: &mut Testbed) -> [SocketAddr; 2] {
    let [forward, service] = [30000, 31000].map(|port| SocketAddr::from((testbed.ip(), port)));
    let config = toml! { forwards = [{ service = "extra", tcp_listen = (forward.to_string()) }] };
    testbed.agents[0].merge_config(config).unwrap();
    for gateway in &mut testbed.gateways {
        let config = toml! { services = [{ name = "extra", tcp = (service.to_string()) }] };
        gateway.merge_config(config).unwrap();
    }
    [forward, service]
}

#[test]
fn messages_wait_for_a_direct_service_and_open_clients_are_reset() {
    let mut testbed = create_distant_testbed(0);
    let addresses = add_direct_forward(&mut testbed);
    check_refusing_service(testbed, addresses);
}

/// Returns the testbed, whose gateways do not have the service, and that service's address.
fn send_message_to_unknown_service() -> (Testbed, SocketAddr) {
    let mut testbed = create_distant_testbed(0);
    let [forward, service] = add_direct_forward(&mut testbed);
    for gateway in &mut testbed.gateways {
        gateway.remove_config_key("services").unwrap();
    }
    testbed.start().unwrap();
    connect(forward).write_all(b"message").unwrap();
    wait_until("the warning", || {
        testbed.agents[0].read_log().contains("keeping a message")
    });
    (testbed, service)
}

#[test]
fn a_message_waits_until_any_gateway_has_its_service() {
    let (mut testbed, service) = send_message_to_unknown_service();
    let listener = TcpListener::bind(service).unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
    let config = toml! { services = [{ name = "extra", tcp = (service.to_string()) }] };
    testbed.gateways[1].merge_config(config).unwrap();
    testbed.gateways[1].send_signal(Signal::HUP).unwrap();
    assert_eq!(accept_message(&listener).unwrap(), b"message");
}

#[test]
#[ignore = "takes 300 s"]
fn a_message_that_is_refused_for_five_minutes_is_counted() {
    let (testbed, _) = send_message_to_unknown_service();
    sleep(Duration::from_secs(295));
    assert_eq!(count_dropped_messages(&testbed), 0);
    wait_until("the count", || count_dropped_messages(&testbed) == 1);
}

/// The service's accept queue is full, so the message waits on a gateway until that stops.
#[test]
fn a_message_that_waits_for_its_service_outlasts_the_stop_of_its_gateway() {
    let mut testbed = create_distant_testbed(0);
    let [forward, service] = add_direct_forward(&mut testbed);
    for gateway in &mut testbed.gateways {
        gateway.merge_config(toml! { drain_timeout_s = 3 }).unwrap();
    }
    let listener = TcpListener::bind(service).unwrap();
    SockRef::from(&listener).listen(0).unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
    let _queued = connect(service);
    testbed.start().unwrap();
    connect(forward).write_all(b"message").unwrap();
    sleep(Duration::from_secs(2));
    testbed.gateways.iter_mut().for_each(restart_node);

    let [_, (server, _)] = [(); 2].map(|()| retry_interrupted(|| listener.accept()).unwrap());
    assert_eq!(read_to_end(server), b"message");
}

/// One connection is idle before the outage, and the other leaves before the agent has noticed it.
#[test]
fn a_planned_stop_proves_that_messages_of_an_outage_were_not_delivered() {
    for restarts_gateway in [false, true] {
        let mut testbed = start_connector_testbed(1, 1);
        let mut early_client = testbed.dial(0, Service::Records).unwrap();
        let _server = testbed.accept(Service::Records).unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        let late_client = testbed.dial(0, Service::Records);
        late_client.unwrap().write_all(b"late").unwrap();
        early_client.write_all(b"early").unwrap();
        drop(early_client);
        restart_node(&mut testbed.connectors[0]);
        if restarts_gateway {
            testbed.gateways[0].kill();
            testbed.gateways[0].start().unwrap();
        }
        set_outages(&mut testbed, &[0], &[]);

        let mut messages = [(); 2].map(|()| read_to_end(testbed.accept(Service::Records).unwrap()));
        messages.sort();
        assert_eq!(messages, [&b"early"[..], b"late"]);
        assert_eq!(count_dropped_messages(&testbed), 0);
    }
}

/// The message never arrives, or the service has it, or the stopping gateway's refusal is lost.
#[test]
fn a_direct_services_gateway_proves_after_its_restart_which_message_no_service_has() {
    let downlink = &[Direction::Downlink][..];
    for (directions, is_delivered) in [
        (&Direction::BOTH[..], false),
        (downlink, true),
        (downlink, false),
    ] {
        let mut testbed = create_distant_testbed(0);
        for gateway in &mut testbed.gateways {
            gateway.merge_config(toml! { drain_timeout_s = 3 }).unwrap();
        }
        testbed.start().unwrap();
        let index = testbed.connect(0, Service::Records).unwrap().gateway_index;
        let send_message = |testbed: &Testbed, message: &[u8]| {
            (testbed
                .dial(0, Service::Records)
                .unwrap()
                .write_all(message))
            .unwrap();
        };
        let assert_message = |testbed: &Testbed, expected: &[u8]| {
            assert!(read_to_end(testbed.accept(Service::Records).unwrap()).ends_with(expected));
        };
        sleep(Duration::from_secs(2));
        set_outages(&mut testbed, &[0], directions);
        send_message(&testbed, b"first");
        if is_delivered {
            assert_message(&testbed, b"first");
        }
        restart_node(&mut testbed.gateways[index]);
        set_outages(&mut testbed, &[0], &[]);

        if is_delivered {
            wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
        } else {
            assert_message(&testbed, b"first");
        }
        send_message(&testbed, b"second");
        assert_message(&testbed, b"second");
        assert_eq!(count_dropped_messages(&testbed), 0);
    }
}

#[test]
fn a_message_on_an_idle_direct_connection_outlasts_its_gateways_restart() {
    let mut testbed = create_distant_testbed(0);
    for gateway in &mut testbed.gateways {
        gateway.merge_config(toml! { drain_timeout_s = 3 }).unwrap();
    }
    testbed.start().unwrap();
    let index = testbed.connect(0, Service::Records).unwrap().gateway_index;
    let mut client = testbed.dial(0, Service::Records).unwrap();
    let _server = testbed.accept(Service::Records).unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    client.write_all(b"message").unwrap();
    drop(client);
    restart_node(&mut testbed.gateways[index]);
    set_outages(&mut testbed, &[0], &[]);
    let server = testbed
        .accept(Service::Records)
        .expect("the message was dropped");
    assert!(read_to_end(server).ends_with(b"message"));
}

/// A `realtime` stream would also be attached through the standby, whose links have not failed yet.
#[test]
fn a_message_is_not_sent_into_an_outage_in_which_the_backend_crashes() {
    let mut testbed = start_connector_testbed(2, 1);
    testbed.connect(0, Service::Monitor).unwrap();
    sleep(Duration::from_secs(3));
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    wait_until("the stall", || {
        get_status(&testbed.agents[0])["forwards"][0]["state"] == "stalled"
    });
    let client = testbed.dial(0, Service::Monitor);
    client.unwrap().write_all(b"message").unwrap();
    sleep(Duration::from_millis(200));
    for node in testbed.connectors.iter_mut().chain(&mut testbed.gateways) {
        node.kill();
        node.start().unwrap();
    }
    set_outages(&mut testbed, &[0], &[]);
    let server = testbed.accept(Service::Monitor).unwrap();
    assert_eq!(read_to_end(server), b"message");
}

/// A host that loses its power is silent first, and its connector leaves no record.
#[test]
fn a_message_is_not_sent_to_a_silent_connector_that_then_crashes() {
    let mut testbed = start_connector_testbed(2, 1);
    testbed.connect(0, Service::Records).unwrap();
    pause_node(&testbed.connectors[0]);
    for gateway in &testbed.gateways {
        wait_until("the silence", || {
            get_status(gateway)["connectors"][0]["state"] != "connected"
        });
    }
    sleep(Duration::from_secs(1));
    let client = testbed.dial(0, Service::Records);
    client.unwrap().write_all(b"message").unwrap();
    sleep(Duration::from_secs(1));
    testbed.connectors[0].kill();
    testbed.connectors[0].start().unwrap();
    let server = testbed.accept(Service::Records).unwrap();
    assert_eq!(read_to_end(server), b"message");
}

/// The service has the message, and no report of that reaches the agent.
#[test]
fn a_delivered_message_is_not_repeated_after_a_stop_or_a_crash() {
    for (is_planned, is_in_doubt) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut testbed = start_connector_testbed(1, 1);
        let mut client = testbed.dial(0, Service::Records).unwrap();
        let server = testbed.accept(Service::Records).unwrap();
        set_outages(&mut testbed, &[0], &[Direction::Downlink]);
        client.write_all(b"first").unwrap();
        drop(client);
        assert_eq!(read_to_end(server.try_clone().unwrap()), b"first");
        if is_planned {
            restart_node(&mut testbed.connectors[0]);
        } else {
            testbed.connectors[0].kill();
            testbed.connectors[0].start().unwrap();
        }
        if is_in_doubt {
            // Until then, the gateway may repeat the connector's report, which proves the delivery.
            wait_for_status(&testbed.gateways[0], "/services/1/active_count", 0);
        }
        set_outages(&mut testbed, &[0], &[]);

        wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
        wait_until("the count of the message in doubt", || {
            !is_in_doubt || count_dropped_messages(&testbed) == 1
        });
        let client = testbed.dial(0, Service::Records);
        client.unwrap().write_all(b"second").unwrap();
        assert_eq!(
            read_to_end(testbed.accept(Service::Records).unwrap()),
            b"second"
        );
    }
}
