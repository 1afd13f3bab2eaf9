//! SIGHUP on an agent.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use toml::toml;
use trenza_emulator::Direction;
use trenza_testbed::{Connection, Node, Service, Testbed};

use crate::link_costs::edit_tables;
use crate::operations::{get_http, get_status, start_direct_testbed, wait_for_status, wait_until};
use crate::socket_addresses::run_in_namespace;
use crate::support::{create_testbed, finish_feeds, set_outages, start_feeds};
use crate::tcp_forwarding::read_to_end;

/// Returns the status once the reload has ended. `trenza status` could not read a bad file.
fn reload(agent: &Node, metrics: SocketAddr) -> Value {
    let fetch_status =
        || serde_json::from_str::<Value>(&get_http(metrics, "/status.json").1).unwrap();
    let count = fetch_status()["reload"]["count"].take();
    agent.send_signal(Signal::HUP).unwrap();
    wait_until("the reload", || fetch_status()["reload"]["count"] != count);
    fetch_status()
}

/// Also returns the agent's `metrics_listen`.
fn create_reload_testbed(gateway_count: u8) -> (Testbed, SocketAddr) {
    let mut testbed = create_testbed(gateway_count, 0.0);
    let address = get_free_address(&testbed, 9);
    let config = toml! { metrics_listen = (address.as_str()) };
    testbed.agents[0].merge_config(config).unwrap();
    (testbed, address.parse().unwrap())
}

fn list_values(status: &Value, array: &str, key: &str) -> Value {
    Value::from_iter(
        status[array]
            .as_array()
            .unwrap()
            .iter()
            .map(|each| each[key].clone()),
    )
}

#[track_caller]
fn check_connection(connection: &mut Connection) {
    let mut buffer = [0; 4];
    connection.client.write_all(b"ping").unwrap();
    connection.server.read_exact(&mut buffer).unwrap();
    assert_eq!(&buffer, b"ping");
}

#[track_caller]
fn check_reset(mut connection: Connection) {
    for stream in [&mut connection.client, &mut connection.server] {
        assert_eq!(
            stream.read(&mut [0]).unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
    }
}

fn get_free_address(testbed: &Testbed, offset: u16) -> String {
    format!("{}:{}", testbed.ip(), 30000 + offset)
}

#[test]
fn reload_resets_only_the_connections_of_a_removed_forward() {
    let (mut testbed, metrics) = create_reload_testbed(1);
    testbed.start().unwrap();
    let feeds = start_feeds(&testbed);
    let [removed, mut changed] =
        [Service::Records, Service::Archive].map(|service| testbed.connect(0, service).unwrap());
    let added_address = get_free_address(&testbed, 0);
    edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
        forwards[Service::Archive as usize].extend(toml! { class = "standard" });
        forwards.remove(Service::Records as usize);
        forwards.insert(
            0,
            toml! { service = "records" tcp_listen = (added_address.as_str()) },
        );
    });
    let status = reload(&testbed.agents[0], metrics);
    assert_eq!(status["reload"]["error"], Value::Null);
    assert_eq!(
        list_values(&status, "forwards", "class"),
        json!(["standard", "realtime", "video", "standard"])
    );

    check_reset(removed);
    assert!(testbed.dial(0, Service::Records).is_err());
    check_connection(&mut changed);
    check_connection(&mut testbed.connect(0, Service::Archive).unwrap());
    let mut client = TcpStream::connect(added_address).unwrap();
    client.write_all(b"x").unwrap();
    testbed
        .accept(Service::Records)
        .unwrap()
        .read_exact(&mut [0])
        .unwrap();

    // The connection of the changed forward's predecessor ends with its successor.
    check_connection(&mut changed);
    edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
        forwards.truncate(3)
    });
    reload(&testbed.agents[0], metrics);
    check_reset(changed);
    finish_feeds(&testbed, &feeds);
}

/// Clients write and close at 500 a second during `run`. None may be refused, and each message must arrive.
fn assert_delivery_during(testbed: &mut Testbed, run: impl FnOnce(&mut Node)) {
    let forward = testbed
        .dial(0, Service::Records)
        .unwrap()
        .peer_addr()
        .unwrap();
    testbed.accept(Service::Records).unwrap();
    let (mut agent, is_finished) = (testbed.agents.remove(0), AtomicBool::new(false));
    scope(|scope| {
        let (sender, messages) = std::sync::mpsc::channel();
        let (is_finished, testbed) = (&is_finished, &*testbed);
        scope.spawn(move || {
            for index in (0..30_000u32).take_while(|_| !is_finished.load(Relaxed)) {
                let mut client = TcpStream::connect(forward).unwrap();
                client.write_all(&index.to_be_bytes()).unwrap();
                sender.send(index).unwrap();
                sleep(Duration::from_millis(2));
            }
        });
        scope.spawn(move || {
            let (expected, mut actual): (Vec<_>, Vec<_>) = (messages.into_iter())
                .map(|index| {
                    let bytes = read_to_end(&testbed.accept(Service::Records).unwrap());
                    (index, u32::from_be_bytes(bytes.try_into().unwrap()))
                })
                .unzip();
            actual.sort_unstable();
            assert_eq!(actual, expected);
        });
        run(&mut agent);
        is_finished.store(true, Relaxed);
    });
    testbed.agents.push(agent);
}

/// Starts a testbed whose link is fast enough for [`assert_delivery_during`].
fn start_fast_testbed() -> (Testbed, SocketAddr) {
    let mut metrics = None;
    let testbed = start_direct_testbed(|testbed| {
        let address = get_free_address(testbed, 9);
        let config = toml! { metrics_listen = (address.as_str()) };
        testbed.agents[0].merge_config(config).unwrap();
        metrics = address.parse().ok();
    });
    (testbed, metrics.unwrap())
}

#[test]
fn reloads_that_change_a_forward_refuse_no_client_and_lose_no_message() {
    let (mut testbed, metrics) = start_fast_testbed();
    assert_delivery_during(&mut testbed, |agent| {
        for class in ["video", "standard"].repeat(10) {
            edit_tables(agent, "forwards", |forwards| {
                forwards[Service::Records as usize].extend(toml! { class = class });
            });
            assert_eq!(reload(agent, metrics)["reload"]["error"], Value::Null);
            sleep(Duration::from_millis(50));
        }
    });
}

#[test]
fn a_changed_forward_keeps_its_counts() {
    let (mut testbed, metrics) = start_fast_testbed();
    let index = Service::Records as usize;
    for (count, class) in [(1, "video"), (2, "standard")] {
        let mut connection = testbed.connect(0, Service::Records).unwrap();
        check_connection(&mut connection);
        let agent = &mut testbed.agents[0];
        let before = get_status(agent)["forwards"][index].take();
        edit_tables(agent, "forwards", |forwards| {
            forwards[index].extend(toml! { class = class });
        });
        let after = reload(agent, metrics)["forwards"][index].take();
        assert_eq!(
            (&after["class"], &after["opened_count"]),
            (&json!(class), &json!(count))
        );
        assert!(after["sent_bytes"].as_u64() >= before["sent_bytes"].as_u64().max(Some(1)));
    }
}

/// The namespace keeps the wildcard address from the forwards of other tests.
#[test]
#[ignore = "needs root"]
fn a_forward_moves_to_the_wildcard_address_or_stays_undisturbed() {
    run_in_namespace("", || {
        let (mut testbed, metrics) = start_fast_testbed();
        let set_address = |agent: &mut Node, address: SocketAddr| {
            edit_tables(agent, "forwards", |forwards| {
                let listen = toml! { tcp_listen = (address.to_string()) };
                forwards[Service::Records as usize].extend(listen);
            });
            reload(agent, metrics)["reload"]["error"].take()
        };
        let status = get_status(&testbed.agents[0]);
        let listen = status["forwards"][Service::Records as usize]["listen"].as_str();
        let address: SocketAddr = listen.unwrap().parse().unwrap();
        let wildcard = SocketAddr::from(([0, 0, 0, 0], address.port()));
        let other_listener = TcpListener::bind(("127.0.0.2", address.port())).unwrap();
        assert_delivery_during(&mut testbed, |agent| {
            let error = set_address(agent, wildcard);
            assert!(error.to_string().contains("cannot bind"), "{error}");
            drop(other_listener);
            assert_eq!(set_address(agent, wildcard), Value::Null);
            sleep(Duration::from_secs(2));
        });
        TcpStream::connect(("127.0.0.2", address.port())).unwrap();
        assert_eq!(set_address(&mut testbed.agents[0], address), Value::Null);
        wait_until("a free address", || {
            TcpListener::bind(("127.0.0.2", address.port())).is_ok()
        });
    });
}

#[test]
fn reload_adds_changes_and_removes_a_udp_forward() {
    let (mut testbed, metrics) = create_reload_testbed(1);
    let [first, second, client] = [(); 3].map(|()| UdpSocket::bind((testbed.ip(), 0)).unwrap());
    for (name, service) in [("first", &first), ("second", &second)] {
        service
            .set_read_timeout(Some(Duration::from_millis(200)))
            .unwrap();
        let config = toml! {
            [[services]]
            name = name
            udp = (service.local_addr().unwrap().to_string())
        };
        testbed.gateways[0].merge_config(config).unwrap();
    }
    testbed.start().unwrap();
    let address = get_free_address(&testbed, 0);
    for (name, service) in [("first", &first), ("second", &second)] {
        edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
            forwards.truncate(4);
            forwards.push(toml! { service = name udp_listen = (address.as_str()) });
        });
        assert_eq!(
            reload(&testbed.agents[0], metrics)["reload"]["error"],
            Value::Null
        );
        wait_until("a datagram", || {
            client.send_to(b"x", &address).unwrap();
            service.recv(&mut [0]).is_ok()
        });
    }
    edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
        forwards.truncate(4)
    });
    reload(&testbed.agents[0], metrics);
    wait_until("a free port", || UdpSocket::bind(&address).is_ok());
}

#[test]
fn feeds_continue_while_reloads_replace_every_link() {
    let (mut testbed, metrics) = create_reload_testbed(2);
    let mut all_links = Vec::new();
    edit_tables(&mut testbed.agents[0], "links", |links| {
        all_links = links.clone();
        links.truncate(1);
    });
    testbed.start().unwrap();
    let feeds = start_feeds(&testbed);
    // An addition in front, a removal, a replacement of the only link, and a return with another order.
    for indexes in [&[1, 0][..], &[1], &[2], &[3, 0, 2]] {
        let previous = get_status(&testbed.agents[0]);
        let links = Vec::from_iter(indexes.iter().map(|index| all_links[*index].clone()));
        edit_tables(&mut testbed.agents[0], "links", |each| {
            each.clone_from(&links)
        });
        let status = reload(&testbed.agents[0], metrics);
        for (index, link) in links.iter().enumerate() {
            let current = &status["links"][index];
            assert_eq!(current["name"].as_str(), link["name"].as_str());
            let mut kept = previous["links"]
                .as_array()
                .unwrap()
                .iter()
                .filter(|each| each["name"] == current["name"]);
            assert!(kept.all(|each| each["local_addresses"] == current["local_addresses"]));
            wait_for_status(
                &testbed.agents[0],
                &format!("/links/{index}/state"),
                "healthy",
            );
        }
        // The removed links carry nothing, and their sockets are closed.
        for link in previous["links"].as_array().unwrap() {
            if let Some(address) = link["local_addresses"][0].as_str()
                && !links
                    .iter()
                    .any(|each| each["name"].as_str() == link["name"].as_str())
            {
                let address: SocketAddr = address.parse().unwrap();
                wait_until("a closed socket", || UdpSocket::bind(address).is_ok());
            }
        }
        let byte_counts = Vec::from_iter(feeds.iter().map(|feed| feed.get_report().verified_bytes));
        for (feed, count) in feeds.iter().zip(byte_counts) {
            wait_until("more bytes", || {
                feed.get_report().verified_bytes > count + 5000
            });
        }
    }
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    finish_feeds(&testbed, &feeds);
}

#[test]
fn bad_file_changes_nothing_and_the_status_names_its_fault() {
    let (mut testbed, metrics) = create_reload_testbed(1);
    testbed.start().unwrap();
    let feeds = start_feeds(&testbed);
    let mut connection = testbed.connect(0, Service::Records).unwrap();
    let [free_address, used_address] = [0, 1].map(|offset| get_free_address(&testbed, offset));
    let _listener = TcpListener::bind(&used_address).unwrap();
    let agent = &mut testbed.agents[0];
    let (initial, text) = (
        get_status(agent),
        std::fs::read_to_string(agent.config_path()).unwrap(),
    );
    let changed = (text.replace("cellular-b", "renamed")).replace("\"standard\"", "\"bulk\"");
    let format_forward =
        |address| format!("[[forwards]]\nservice = 'records'\ntcp_listen = '{address}'\n");
    for (addition, expected_error) in [
        ("[[links]".to_owned(), "ambulance-001.toml"),
        (
            "[[links]]\nname = 'x'\naddress = '127.0.0.1'\ncost = 1".to_owned(),
            "links[0].cost",
        ),
        (
            format_forward(&free_address) + &format_forward(&used_address),
            &used_address,
        ),
    ] {
        std::fs::write(agent.config_path(), format!("{changed}\n{addition}")).unwrap();
        let status = reload(agent, metrics);
        assert!(
            status["reload"]["error"]
                .as_str()
                .unwrap()
                .contains(expected_error),
            "{status}"
        );
        wait_until("the log line", || agent.read_log().contains(expected_error));
        for (array, key) in [("links", "name"), ("forwards", "class")] {
            assert_eq!(
                list_values(&status, array, key),
                list_values(&initial, array, key)
            );
        }
        wait_until("a free port", || TcpListener::bind(&free_address).is_ok());
        check_connection(&mut connection);
    }

    agent.merge_config(toml! { spool_retention_s = 5 }).unwrap();
    let status = reload(agent, metrics);
    assert_eq!(status["reload"]["error"], Value::Null);
    assert_eq!(
        status["reload"]["restart_keys"],
        json!(["spool_retention_s"])
    );
    check_connection(&mut connection);
    finish_feeds(&testbed, &feeds);
}

#[test]
fn a_removed_forward_counts_the_message_that_it_drops() {
    let (mut testbed, metrics) = start_fast_testbed();
    let address = testbed.get_forward_address(0, Service::Records);
    let Connection {
        mut client, server, ..
    } = testbed.connect(0, Service::Records).unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    client.write_all(b"message").unwrap();
    drop(client);
    edit_tables(&mut testbed.agents[0], "forwards", |forwards| {
        forwards.remove(Service::Records as usize);
    });
    reload(&testbed.agents[0], metrics);
    // The service has a part of the stream, so no other can take it.
    testbed.gateways[0].start().unwrap();
    drop(server);
    set_outages(&mut testbed, &[0], &[]);
    let series = format!(
        r#"dropped_messages_total{{service="records",listen="{address}",protocol="tcp"}} 1"#
    );
    let has_series = || get_http(metrics, "/metrics").1.contains(&series);
    wait_until("the count", has_series);
    sleep(Duration::from_secs(3));
    assert!(has_series());
}
