//! A process that stops at SIGTERM first delivers the messages whose clients have closed.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;
use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{LinkSpec, Node, Service, Testbed, TestbedConfig};

use crate::link_costs::edit_tables;
use crate::operations::*;
use crate::support::{PROGRAM, set_outages};

/// Its link has an RTT of 300 ms, so many messages are in transit.
pub fn create_distant_testbed(connector_count: usize) -> Testbed {
    let link = LinkSpec {
        name: "cellular",
        backup: false,
        config: LinkConfig::new(20_000_000, 20_000_000, Duration::from_millis(300)),
    };
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 2,
        vehicle_count: 1,
        links: vec![link],
        seed: 1,
    };
    let mut testbed = Testbed::new(config).unwrap();
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    testbed
}

fn start_distant_testbed(connector_count: usize) -> Testbed {
    let mut testbed = create_distant_testbed(connector_count);
    testbed.start().unwrap();
    testbed.connect(0, Service::Records).unwrap();
    testbed
}

fn send_message(testbed: &Testbed, message: &[u8]) {
    let mut client = testbed.dial(0, Service::Records).unwrap();
    client.write_all(message).unwrap();
}

fn receive_message(testbed: &Testbed) -> Vec<u8> {
    let (mut server, mut message) = (testbed.accept(Service::Records).unwrap(), Vec::new());
    server.read_to_end(&mut message).unwrap();
    message
}

pub fn restart_node(node: &mut Node) {
    node.send_signal(Signal::TERM).unwrap();
    assert_successful_exit(node);
    node.start().unwrap();
}

fn check_rolling_restart(connector_count: usize) {
    const END_MARKER: &[u8] = b"end";
    let mut testbed = start_distant_testbed(connector_count);
    let mut connectors = std::mem::take(&mut testbed.connectors);
    let is_done = AtomicBool::new(false);
    let (message_count, mut messages) = scope(|scope| {
        let sender = scope.spawn(|| {
            let indices = (0_u32..).take_while(|_| !is_done.load(Relaxed));
            let count = (indices.inspect(|index| {
                send_message(&testbed, &index.to_be_bytes());
                sleep(Duration::from_millis(20));
            }))
            .count();
            sleep(Duration::from_secs(5));
            send_message(&testbed, END_MARKER);
            count as u32
        });
        let receiver = scope.spawn(|| {
            let messages = std::iter::repeat_with(|| receive_message(&testbed));
            Vec::from_iter(messages.take_while(|message| message != END_MARKER))
        });
        let guard = scopeguard::guard((), |()| is_done.store(true, Relaxed));
        for connector in &mut connectors {
            sleep(Duration::from_secs(2));
            restart_node(connector);
        }
        drop(guard);
        (sender.join().unwrap(), receiver.join().unwrap())
    });
    messages.sort();
    assert_eq!(messages.len(), message_count as usize);
    assert!(
        messages
            .into_iter()
            .eq((0..message_count).map(u32::to_be_bytes))
    );
}

/// The link needs 20 s for the backlog, and under 1 s for each message.
fn check_stop_during_backlog(connector_count: usize, services: &[Service], message_count: u8) {
    let message_length = 4_800_000 / usize::from(message_count);
    let mut testbed = create_clean_testbed(1, 1, 2);
    edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
        (forwards.iter_mut()).for_each(|each| each["class"] = "standard".into());
    });
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    (testbed.gateways[0].merge_config(toml::toml! { drain_timeout_s = 8 })).unwrap();
    testbed.start().unwrap();
    for service in services {
        testbed.connect(0, *service).unwrap();
    }
    let mut nodes = match connector_count {
        0 => std::mem::take(&mut testbed.gateways),
        _ => std::mem::take(&mut testbed.connectors),
    };
    let (testbed, is_done) = (&testbed, &AtomicBool::new(false));
    let (sender, results) = std::sync::mpsc::channel();
    let mut indices = scope(|scope| {
        for (index, service) in (0..message_count).zip(services.iter().cycle()) {
            let mut client = testbed.dial(0, *service).unwrap();
            scope.spawn(move || client.write_all(&vec![index; message_length]).unwrap());
            sleep(Duration::from_millis(50));
        }
        for service in services {
            let sender = sender.clone();
            scope.spawn(move || {
                while let Ok(mut server) = testbed.accept(*service)
                    && !is_done.load(Relaxed)
                {
                    let sender = sender.clone();
                    scope.spawn(move || {
                        let mut message = Vec::new();
                        // A refused connection ends in a reset, without a byte.
                        drop(server.read_to_end(&mut message));
                        if let Some(&index) = message.first() {
                            let _ = sender.send((index, message.len()));
                        }
                    });
                }
            });
        }
        let _guard = scopeguard::guard((), |()| {
            is_done.store(true, Relaxed);
            (services.iter()).for_each(|each| drop(testbed.dial(0, *each)));
        });
        restart_node(&mut nodes[0]);
        let receive_index = |_| {
            let (index, length) = results.recv_timeout(Duration::from_secs(60)).unwrap();
            assert_eq!(length, message_length, "message {index} was cut off");
            index
        };
        Vec::from_iter((0..message_count).map(receive_index))
    });
    indices.sort_unstable();
    assert_eq!(indices, Vec::from_iter(0..message_count));
}

#[test]
fn a_stopping_connector_begins_no_message_that_its_exit_cuts_off() {
    check_stop_during_backlog(1, &[Service::Records], 24);
}

#[test]
fn forwards_that_share_a_link_begin_no_message_that_a_stop_cuts_off() {
    check_stop_during_backlog(1, &Service::ALL, 60);
}

#[test]
fn a_draining_gateway_begins_no_message_that_its_exit_cuts_off() {
    check_stop_during_backlog(0, &[Service::Records], 24);
}

/// Stops the service's only node once a message that needs at least 20 s of the link has begun.
fn stop_during_long_message(connector_count: usize) -> (Testbed, Node, TcpStream, Vec<u8>) {
    let mut testbed = create_clean_testbed(1, 1, 1);
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    (testbed.gateways[0].merge_config(toml::toml! { drain_timeout_s = 7 })).unwrap();
    testbed.start().unwrap();
    let mut connection = testbed.connect(0, Service::Records).unwrap();
    let message = generate_bytes(2_400_000 + 1_000_000 * usize::from(connector_count == 0));
    connection.client.write_all(&message).unwrap();
    drop(connection.client);
    let node = (testbed.connectors.pop()).unwrap_or_else(|| testbed.gateways.remove(0));
    node.send_signal(Signal::TERM).unwrap();
    (testbed, node, connection.server, message)
}

fn check_long_message(connector_count: usize, services: &[Service]) {
    let (testbed, mut node, mut server, expected) = stop_during_long_message(connector_count);
    let reader = std::thread::spawn(move || {
        let mut message = Vec::new();
        server.read_to_end(&mut message).map(|_| message)
    });
    wait_until("the longer drain", || {
        reader.is_finished() || node.read_log().contains("waiting for the messages")
    });
    assert!(
        !reader.is_finished(),
        "the message has ended with the drain"
    );
    for service in services {
        let connection = testbed.connect(0, *service).unwrap();
        assert_delivery(&connection.client, &connection.server);
    }
    for service in services {
        (testbed.dial(0, *service).unwrap().write_all(b"short")).unwrap();
        let message = std::io::read_to_string(testbed.accept(*service).unwrap());
        assert_eq!(message.unwrap(), "short");
    }
    let late_message = generate_bytes(100_000);
    // The agent must not find this client open.
    testbed.agents[0].send_signal(Signal::STOP).unwrap();
    let mut client = testbed.dial(0, Service::Monitor).unwrap();
    client.write_all(&late_message).unwrap();
    drop(client);
    testbed.agents[0].send_signal(Signal::CONT).unwrap();
    assert!(reader.join().unwrap().unwrap() == expected);
    assert_successful_exit(&mut node);
    // The late message has not begun, so it needs the next process.
    assert_eq!(
        get_status(&testbed.agents[0])["forwards"][0]["active_count"],
        1
    );
    node.start().unwrap();
    let (mut server, mut message) = (testbed.accept(Service::Monitor).unwrap(), Vec::new());
    server.read_to_end(&mut message).unwrap();
    assert!(message == late_message);
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
    let status = get_status(&testbed.agents[0]);
    assert_eq!(status["forwards"][1]["dropped_message_count"], 0);
}

#[test]
fn a_stopping_connector_completes_a_long_message_and_serves_new_clients() {
    check_long_message(1, &[Service::Monitor, Service::Records]);
}

#[test]
fn a_draining_gateway_completes_a_long_message_and_serves_new_feeds() {
    check_long_message(0, &[Service::Monitor]);
}

#[test]
fn a_stop_after_an_upgrade_in_place_completes_a_long_message() {
    let mut testbed = create_clean_testbed(1, 1, 1);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    let mut connection = testbed.connect(0, Service::Records).unwrap();
    let expected = generate_bytes(2_400_000);
    connection.client.write_all(&expected).unwrap();
    drop(connection.client);
    let mut message = vec![0; 500_000];
    connection.server.read_exact(&mut message).unwrap();
    super::upgrade::upgrade_connector(&testbed);
    testbed.connectors[0].send_signal(Signal::TERM).unwrap();
    connection.server.read_to_end(&mut message).unwrap();
    assert!(message == expected);
}

#[test]
fn a_stop_ends_although_a_message_has_stalled() {
    let (mut testbed, mut node, mut server, _) = stop_during_long_message(1);
    std::thread::spawn(move || server.read_to_end(&mut Vec::new()));
    wait_until("the longer drain", || {
        node.read_log().contains("waiting for the messages")
    });
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    sleep(Duration::from_secs(15));
    assert_successful_exit(&mut node);
}

#[test]
fn a_message_to_a_silent_service_is_not_counted_at_a_stop() {
    let mut testbed = start_distant_testbed(1);
    send_message(&testbed, b"message");
    let mut server = testbed.accept(Service::Records).unwrap();
    server.read_to_end(&mut Vec::new()).unwrap();
    restart_node(&mut testbed.connectors[0]);
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
    let status = get_status(&testbed.agents[0]);
    let count = &status["forwards"][1]["dropped_message_count"];
    assert_eq!(count, 0, "a delivered message was counted");
}

/// The agent gets no acknowledgment of either message, and the gateway does not get the end of the second.
#[test]
fn a_gateways_record_tells_a_delivered_message_from_a_truncated_one() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    (testbed.gateways[0].merge_config(toml::toml! { drain_timeout_s = 1 })).unwrap();
    testbed.start().unwrap();
    let [
        (mut whole, mut whole_server),
        (mut truncated, mut truncated_server),
    ] = [(); 2].map(|()| {
        let mut client = testbed.dial(0, Service::Records).unwrap();
        client.write_all(b"start").unwrap();
        (client, testbed.accept(Service::Records).unwrap())
    });
    truncated_server.read_exact(&mut [0; 5]).unwrap();
    set_outages(&mut testbed, &[0], &[Direction::Downlink]);
    whole.write_all(b"end").unwrap();
    drop(whole);
    whole_server.read_to_end(&mut Vec::new()).unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    truncated.write_all(b"end").unwrap();
    drop(truncated);
    restart_node(&mut testbed.gateways[0]);
    set_outages(&mut testbed, &[0], &[]);
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
    let status = get_status(&testbed.agents[0]);
    assert_eq!(status["forwards"][1]["dropped_message_count"], 1);
}

#[test]
fn a_restart_of_the_only_connector_loses_no_message() {
    check_rolling_restart(1);
}

#[test]
fn a_rolling_restart_of_connectors_loses_no_message() {
    check_rolling_restart(2);
}

#[test]
fn an_open_client_whose_request_meets_a_stopping_connector_is_served() {
    let mut testbed = start_distant_testbed(2);
    let mut clients = Vec::new();
    for index in 0..2 {
        // The agent learns of the stop half a round trip later.
        testbed.connectors[index].send_signal(Signal::TERM).unwrap();
        clients.push(testbed.dial(0, Service::Records).unwrap());
        clients[index].write_all(b"request").unwrap();
        let (mut server, mut request) = (testbed.accept(Service::Records).unwrap(), [0; 7]);
        server.read_exact(&mut request).unwrap();
        assert_delivery(&server, &clients[index]);
        assert_successful_exit(&mut testbed.connectors[index]);
        testbed.connectors[index].start().unwrap();
    }
}

#[test]
fn messages_of_an_outage_survive_a_restart_of_the_connector() {
    let mut testbed = start_distant_testbed(1);
    for outage_s in [0, 12] {
        let previous = testbed.connect(0, Service::Monitor).unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        let mut expected = [10, 1000, 200_000].map(generate_bytes);
        expected
            .iter()
            .for_each(|each| send_message(&testbed, each));
        testbed
            .dial(0, Service::Monitor)
            .unwrap()
            .write_all(b"sample")
            .unwrap();
        restart_node(&mut testbed.connectors[0]);
        sleep(Duration::from_secs(outage_s));
        set_outages(&mut testbed, &[0], &[]);

        let mut messages = [(); 3].map(|()| receive_message(&testbed));
        [&mut expected, &mut messages]
            .into_iter()
            .for_each(|each| each.sort());
        assert!(messages == expected);
        assert_eq!(
            std::io::read_to_string(testbed.accept(Service::Monitor).unwrap()).unwrap(),
            "sample"
        );
        // The previous connector has seen this one.
        assert_read_reset(&previous.client);
    }
}

#[test]
fn a_stopping_agent_delivers_the_messages_of_closed_clients() {
    for connector_count in [0, 1] {
        let mut testbed = start_distant_testbed(connector_count);
        let open = testbed.connect(0, Service::Records).unwrap();
        // The agent finds some of these only in its listener's queue.
        testbed.agents[0].send_signal(Signal::STOP).unwrap();
        let mut expected = [10, 1000, 30_000].map(generate_bytes);
        expected
            .iter()
            .for_each(|each| send_message(&testbed, each));
        for signal in [Signal::TERM, Signal::CONT] {
            testbed.agents[0].send_signal(signal).unwrap();
        }
        let mut messages = [(); 3].map(|()| receive_message(&testbed));
        [&mut expected, &mut messages]
            .into_iter()
            .for_each(|each| each.sort());
        assert!(messages == expected);
        assert_successful_exit(&mut testbed.agents[0]);
        assert_read_reset(&open.server);
    }
}

#[test]
fn a_drain_ends_although_a_service_never_answers() {
    let mut testbed = start_distant_testbed(1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    connection
        .client
        .shutdown(std::net::Shutdown::Write)
        .unwrap();
    testbed.connectors[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.connectors[0]);
    assert_read_reset(&connection.client);
    wait_until("the warning", || {
        testbed.connectors[0].read_log().contains("count=1")
    });
}
