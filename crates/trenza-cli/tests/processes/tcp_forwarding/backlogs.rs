//! The order, the memory and the deadline of the messages that wait in the agent.

use std::thread::sleep;

use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{LinkSpec, TestbedConfig};

use super::aborts::start_testbed;
use super::closed_senders::{close_and_expire_socket, connect_from, create_hung_service};
use super::message_faults::exhaust_descriptors;
use super::*;
use crate::connector::raise_descriptor_limit;
use crate::link_costs::edit_tables;
use crate::resources::read_status_kib;
use crate::socket_addresses::run_in_namespace;
use crate::support::{PROGRAM, set_outages};

const RECORDS_STATE: &str = "/forwards/1/state";
const DROPPED_COUNT: &str = "/forwards/1/dropped_message_count";

fn send_message(testbed: &Testbed, message: &[u8]) {
    let mut client = testbed.dial(0, Service::Records).unwrap();
    SockRef::from(&client).set_send_buffer_size(MIB).unwrap();
    client.write_all(message).unwrap();
}

fn receive_message(testbed: &Testbed) -> Vec<u8> {
    read_to_end(&testbed.accept(Service::Records).unwrap())
}

/// Returns once the agent has noticed the outage, with the connection that has made it do so.
fn start_outage(testbed: &mut Testbed) -> Connection {
    let mut open = testbed.connect(0, Service::Records).unwrap();
    set_outages(testbed, &[0], &Direction::BOTH);
    open.client.write_all(b"sample").unwrap();
    wait_for_status(&testbed.agents[0], RECORDS_STATE, "stalled");
    open
}

/// `links` has the loss of each link, and whether it is a backup that carries only `realtime`.
pub(super) fn start_testbed_with_links(links: &[(f64, bool)], has_connector: bool) -> Testbed {
    let create_link = |(name, (loss, backup)): (&'static str, &(f64, bool))| LinkSpec {
        name,
        backup: *backup,
        config: LinkConfig::new(20_000_000, 20_000_000, Duration::from_millis(40))
            .with_channels(|channel| channel.loss_probability = *loss),
    };
    let mut testbed = Testbed::new(TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 1,
        links: Vec::from_iter(
            ["modem", "satellite"]
                .into_iter()
                .zip(links)
                .map(create_link),
        ),
        seed: 1,
    })
    .unwrap();
    edit_tables(&mut testbed.agents[0], "links", |tables| {
        (tables.iter_mut().skip(1)).for_each(|each| each.extend(toml! { classes = ["realtime"] }));
    });
    if has_connector {
        testbed.add_connectors(1).unwrap();
    }
    testbed.start().unwrap();
    testbed
}

/// Lost packets and the different lengths change the order in which the streams arrive.
#[test]
fn the_messages_of_an_outage_arrive_in_order_although_a_reload_divides_them() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed_with_links(&[(0.03, false)], has_connector);
        let _open = start_outage(&mut testbed);
        let messages =
            Vec::from_iter((0..40).map(|index| vec![index; 1 + usize::from(index % 4) * 900]));
        for (index, message) in messages.iter().enumerate() {
            if index == 20 {
                edit_tables(&mut testbed.agents[0], "forwards", |tables| {
                    tables[1].extend(toml! { class = "video" });
                });
                testbed.agents[0].send_signal(Signal::HUP).unwrap();
                wait_for_status(&testbed.agents[0], "/reload/count", 1);
            }
            send_message(&testbed, message);
        }
        sleep(Duration::from_secs(2));

        set_outages(&mut testbed, &[0], &[]);
        let order = Vec::from_iter(messages.iter().map(|_| receive_message(&testbed)[0]));
        assert_eq!(
            order,
            Vec::from_iter(0..40),
            "has_connector {has_connector}"
        );
    }
}

/// The backlog needs over 2 s on the link. A lost order would cost the node's timeout of 5 s.
#[test]
fn a_backlog_continues_in_order_through_upgrades_of_its_connector() {
    let mut testbed = start_testbed_with_links(&[(0.01, false)], true);
    let _open = start_outage(&mut testbed);
    for index in 0..250 {
        send_message(&testbed, &vec![index; 1 + usize::from(index % 4) * 12_000]);
    }
    sleep(Duration::from_secs(2));
    set_outages(&mut testbed, &[0], &[]);
    for index in 0..250 {
        if [10, 100].contains(&index) {
            crate::connector::upgrade::upgrade_connector(&testbed);
        }
        let start = std::time::Instant::now();
        assert_eq!(receive_message(&testbed)[0], index);
        let delay = start.elapsed();
        assert!(index < 10 || delay < Duration::from_secs(4), "{delay:?}");
    }
}

/// The agent starts without coverage. The long message exceeds the socket's window, which hides its FIN.
#[test]
fn a_long_message_waits_for_a_gateway_for_longer_than_an_open_client() {
    let mut testbed = start_testbed(true);
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    testbed.agents[0].start().unwrap();
    let message = generate_bytes(300_000);
    send_message(&testbed, &message);
    assert_read_reset(&testbed.dial(0, Service::Records).unwrap());

    set_outages(&mut testbed, &[0], &[]);
    assert!(receive_message(&testbed) == message);
}

#[test]
fn a_message_waits_in_the_agent_while_the_working_link_bars_its_class() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed_with_links(&[(0.0, false), (0.0, true)], has_connector);
        let mut open = testbed.connect(0, Service::Records).unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        open.client.write_all(b"sample").unwrap();
        wait_until("the link's failure", || {
            get_status(&testbed.agents[0])["links"][0]["state"] == "failed"
        });
        send_message(&testbed, b"message");
        assert_read_reset(&testbed.dial(0, Service::Records).unwrap());
        for node in testbed.connectors.iter_mut().chain(&mut testbed.gateways) {
            node.start().unwrap();
        }

        set_outages(&mut testbed, &[0], &[]);
        assert_eq!(receive_message(&testbed), b"message");
    }
}

/// Each gateway prefers its own connector, and the standby's first packet must not release the message.
#[test]
fn messages_of_an_outage_go_to_the_other_site_after_a_crash() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(2).unwrap();
    testbed.start().unwrap();
    let gateway_index = testbed.find_gateway(0, Service::Records).unwrap();
    // The standby has its connection by then.
    sleep(Duration::from_secs(3));
    let open = start_outage(&mut testbed);
    send_message(&testbed, b"message");
    sleep(Duration::from_secs(3));
    testbed.gateways[gateway_index].kill();
    testbed.connectors[open.gateway_index].kill();

    set_outages(&mut testbed, &[0], &[]);
    assert_eq!(receive_message(&testbed), b"message");
}

/// The service reads nothing, so its connector holds a full window of messages when it falls silent.
#[test]
fn messages_that_a_silent_connector_holds_delay_no_later_one() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(2).unwrap();
    testbed.start().unwrap();
    let open = testbed.connect(0, Service::Records).unwrap();
    let message = generate_bytes(300_000);
    (0..100).for_each(|_| send_message(&testbed, &message));
    let _servers = [(); 8].map(|()| testbed.accept(Service::Records).unwrap());
    sleep(Duration::from_secs(2));
    crate::pauses::pause_node(&testbed.connectors[open.gateway_index]);
    wait_until("a message at the other connector", || {
        get_status(&testbed.connectors[1 - open.gateway_index])["services"][1]["opened_count"] != 0
    });
}

#[test]
fn a_half_closed_request_is_reset_at_the_failover() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(2).unwrap();
    testbed.start().unwrap();
    let open = testbed.connect(0, Service::Monitor).unwrap();
    sleep(Duration::from_secs(3));
    crate::pauses::pause_node(&testbed.connectors[open.gateway_index]);
    let mut client = testbed.dial(0, Service::Monitor).unwrap();
    crate::pauses::write_request(&client);

    // If the agent has already noticed the silence, the request goes to the other connector.
    assert_read_reset(&open.client);
    let node = &testbed.connectors[1 - open.gateway_index];
    if get_status(node)["services"][0]["opened_count"] == 0 {
        // The failover has happened. A stream that has missed it fails only after 15 s.
        client
            .set_read_timeout(Some(Duration::from_secs(8)))
            .unwrap();
        assert_eq!(
            client.read(&mut [0]).unwrap_err().kind(),
            std::io::ErrorKind::ConnectionReset
        );
    }
}

#[test]
fn a_message_outlasts_the_reuse_of_its_port_while_its_forward_does_not_accept() {
    let mut testbed = start_testbed(false);
    let _open = start_outage(&mut testbed);
    let forward = testbed.get_forward_address(0, Service::Records);
    // No other test takes a port of this address.
    let mut client = connect_from(SocketAddr::from(([127, 8, 0, 6], 0)), forward);
    let source = client.local_addr().unwrap();
    client.write_all(b"first").unwrap();
    close_and_expire_socket(client);
    let restore_limit = exhaust_descriptors(&testbed.agents[0]);
    (0..5).for_each(|_| send_message(&testbed, b"filler"));
    connect_from(source, forward).write_all(b"second").unwrap();
    // An unexplained reset counts as an abort after 4 s.
    sleep(Duration::from_secs(6));
    restore_limit();

    set_outages(&mut testbed, &[0], &[]);
    let messages = [(); 7].map(|()| receive_message(&testbed));
    assert!(messages.contains(&b"first".to_vec()));
}

#[test]
fn a_removed_forward_delivers_its_messages() {
    let mut testbed = start_testbed(true);
    let open = start_outage(&mut testbed);
    send_message(&testbed, b"message");
    edit_tables(&mut testbed.agents[0], "forwards", |tables| {
        drop(tables.remove(1))
    });
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    assert_read_reset(&open.client);

    set_outages(&mut testbed, &[0], &[]);
    assert_eq!(receive_message(&testbed), b"message");
}

/// The service's accept queue is full. The node takes neither request for a message any more.
#[test]
fn open_clients_of_a_hung_service_are_reset() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let forward = add_extra_forward(&mut testbed);
    let _listener = create_hung_service(&mut testbed, true);
    testbed.start().unwrap();
    let [mut long, half_closed] = [forward; 2].map(connect);
    long.write_all(&generate_bytes(20_000)).unwrap();
    crate::pauses::write_request(&half_closed);
    [long, half_closed].iter().for_each(assert_read_reset);
}

/// The service neither reads nor closes, and its gateway then crashes for good.
#[test]
#[ignore = "needs 20,000 file descriptors"]
fn messages_in_doubt_block_no_new_connection() {
    raise_descriptor_limit();
    let mut testbed = start_clean_testbed(2, 1);
    let index = testbed.connect(0, Service::Records).unwrap().gateway_index;
    let _servers = [(); 2100].map(|()| {
        send_message(&testbed, b"message");
        testbed.accept(Service::Records).unwrap()
    });
    testbed.gateways[index].kill();
    wait_until("the failover", || {
        testbed.find_gateway(0, Service::Records).unwrap() != index
    });
    // A listener that stops accepting still completes its pending accept.
    for _ in 0..3 {
        sleep(Duration::from_secs(1));
        testbed.connect(0, Service::Records).unwrap();
    }
}

/// docs/limits.md allows 8 KiB for each waiting connection, and 32 MiB for the messages in transit.
fn check_backlog_memory(message_count: usize, length: usize, has_connector: bool) {
    raise_descriptor_limit();
    let mut testbed = start_testbed(has_connector);
    let _open = start_outage(&mut testbed);
    let read_mib = |testbed: &Testbed, label| read_status_kib(&testbed.agents[0], label) / 1024;
    let (start_mib, message) = (read_mib(&testbed, "RssAnon:"), generate_bytes(length));
    (0..message_count).for_each(|_| send_message(&testbed, &message));

    set_outages(&mut testbed, &[0], &[]);
    (0..message_count).for_each(|_| assert!(receive_message(&testbed) == message));
    let peak_mib = read_mib(&testbed, "VmHWM:") - read_mib(&testbed, "RssFile:");
    println!("start_mib = {start_mib}, peak_mib = {peak_mib}");
    assert!(peak_mib <= start_mib + 32 + (8 * message_count as u64) / 1024);
    wait_until("the return of the memory", || {
        read_mib(&testbed, "RssAnon:") <= start_mib + 16
    });
    wait_for_status(&testbed.agents[0], DROPPED_COUNT, 0);
}

#[test]
#[ignore = "needs 20,000 file descriptors"]
fn a_backlog_of_long_messages_has_bounded_memory_and_returns_it() {
    for has_connector in [false, true] {
        check_backlog_memory(1000, 100_000, has_connector);
    }
}

#[test]
#[ignore = "needs 20,000 file descriptors"]
fn the_largest_backlog_has_bounded_memory_and_returns_it() {
    check_backlog_memory(16_384, 100, true);
}

/// The service reads nothing, so some of the messages fill the agent's window. The wait
/// exceeds the deadline, and the time for which Linux keeps a closed socket behind a closed window.
#[test]
#[ignore = "takes 410 s"]
fn messages_that_wait_only_for_a_slow_service_do_not_expire() {
    let (testbed, message) = (start_testbed(true), generate_bytes(300_000));
    (0..100).for_each(|_| send_message(&testbed, &message));
    sleep(Duration::from_secs(400));
    (0..100).for_each(|_| assert!(receive_message(&testbed) == message));
}

/// A receive buffer holds at most 1.5 MiB, so the end of each message stays in its client's closed socket.
#[test]
#[ignore = "needs root, and takes 460 s"]
fn messages_that_exceed_the_largest_receive_buffer_outlast_a_long_wait() {
    check_long_wait(3 << 20);
}

/// It needs a `net.core.rmem_max` of 2 MiB.
#[test]
#[ignore = "needs root, and takes 460 s"]
fn messages_outlast_a_long_wait_although_tcp_rmem_permits_no_growth() {
    check_long_wait(128 << 10);
}

fn check_long_wait(max_buffer_length: usize) {
    const MESSAGE_COUNT: usize = 4;
    let script = format!("echo 4096 131072 {max_buffer_length} > /proc/sys/net/ipv4/tcp_rmem");
    run_in_namespace(&script, || {
        let testbed = start_testbed_with_links(&[(0.0, false)], true);
        let set_rate = |rate| {
            let config = LinkConfig::new(rate, 20_000_000, Duration::from_millis(40));
            (testbed.network).update_link(0, 0, |link, now| link.set_config(now, config.clone()));
        };
        set_rate(32_000);
        let message = generate_bytes(2_200_000);
        for _ in 0..MESSAGE_COUNT {
            (testbed.dial(0, Service::Records).unwrap())
                .write_all(&message)
                .unwrap();
        }
        std::thread::scope(|scope| {
            scope.spawn(|| {
                sleep(Duration::from_secs(450));
                set_rate(20_000_000);
            });
            for _ in 0..MESSAGE_COUNT {
                let server = testbed.accept(Service::Records).unwrap();
                (server.set_read_timeout(Some(Duration::from_secs(500)))).unwrap();
                assert!(read_to_end(&server) == message);
            }
        });
    });
}

fn check_backlog_after_outage(outage_s: u64, rate: u64, message_count: usize, length: usize) {
    let mut testbed = Testbed::new(TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 1,
        links: vec![LinkSpec {
            name: "cellular",
            backup: false,
            config: LinkConfig::new(rate, 1_000_000, Duration::from_millis(100)),
        }],
        seed: 1,
    })
    .unwrap();
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    let (_open, message) = (start_outage(&mut testbed), generate_bytes(length));
    (0..message_count).for_each(|_| send_message(&testbed, &message));
    sleep(Duration::from_secs(outage_s));
    set_outages(&mut testbed, &[0], &[]);
    std::thread::scope(|scope| {
        for _ in 0..message_count {
            let (server, message) = (testbed.accept(Service::Records).unwrap(), &message);
            (server.set_read_timeout(Some(Duration::from_secs(300)))).unwrap();
            scope.spawn(move || assert!(read_to_end(&server) == *message));
        }
    });
}

/// The link needs over a minute for them, and each stream's own ping waits behind the others.
#[test]
#[ignore = "takes 380 s"]
fn messages_in_transit_on_a_slow_link_do_not_expire_after_a_long_outage() {
    check_backlog_after_outage(285, 256_000, 20, 100_000);
}

/// The first one is still in transit at the deadline of the others, which have not begun.
#[test]
#[ignore = "takes 370 s"]
fn queued_messages_on_a_slow_link_do_not_expire_after_a_long_outage() {
    check_backlog_after_outage(298, 160_000, 3, 400_000);
}

/// One message has a stream when the outage begins, and the other waits for one.
#[test]
#[ignore = "takes 330 s"]
fn no_message_is_delivered_after_its_deadline() {
    let mut testbed = start_testbed(true);
    let Connection {
        mut client, server, ..
    } = start_outage(&mut testbed);
    client.write_all(b"message").unwrap();
    drop(client);
    send_message(&testbed, b"message");
    sleep(Duration::from_secs(300));
    wait_for_status(&testbed.agents[0], DROPPED_COUNT, 0);
    wait_for_status(&testbed.agents[0], DROPPED_COUNT, 2);

    set_outages(&mut testbed, &[0], &[]);
    assert_read_reset(&server);
    send_message(&testbed, b"next");
    assert_eq!(receive_message(&testbed), b"next");
}
