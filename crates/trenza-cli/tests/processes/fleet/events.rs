//! The history says when and why a feed froze, on every node and through restarts.

use std::time::UNIX_EPOCH;

use serde_json::json;

use super::measured_feed::{MeasuredFeed, Route};
use super::*;
use crate::certificate_time::start_with_clock;

pub const NAME: &str = "ambulance-001";
/// A confirmation's delay and the sampling, with room for a loaded machine.
const TOLERANCE_MS: i64 = 1500;

pub fn read_time_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

/// It is empty while the node does not know the vehicle.
pub fn list_events(node: &Node, arguments: &[&str]) -> Vec<Value> {
    let mut command = node.create_command("events");
    let output = command.args([NAME, "--json"]).args(arguments).output();
    serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
}

/// The events that have all fields of `pattern`.
pub fn select_events(events: &[Value], pattern: &Value) -> Vec<Value> {
    let fields = pattern.as_object().unwrap();
    let is_match = |event: &&Value| fields.iter().all(|(key, value)| event[key] == *value);
    events.iter().filter(is_match).cloned().collect()
}

#[track_caller]
pub fn wait_for_event(node: &Node, pattern: Value) -> Value {
    let mut events = Vec::new();
    let result = trenza_testbed::wait_for("an event", || {
        sleep(Duration::from_millis(100));
        events = list_events(node, &[]);
        Ok(select_events(&events, &pattern).pop())
    });
    result.unwrap_or_else(|_| panic!("no {pattern} in {:#}", json!(events)))
}

/// Returns the time at which the service has a fresh sample again.
fn wait_for_recovery(feed: &MeasuredFeed) -> i64 {
    wait_until("the feed", || feed.get_age() < Duration::from_millis(500));
    read_time_ms()
}

#[track_caller]
fn assert_stall(node: &Node, cause: &str, start_ms: i64, end_ms: i64) -> Value {
    let stall = wait_for_event(
        node,
        json!({"type": "stall", "cause": cause, "has_ended": true}),
    );
    let [time_ms, duration_ms] = ["time_ms", "duration_ms"].map(|key| stall[key].as_i64().unwrap());
    assert!(
        (time_ms - start_ms).abs() < TOLERANCE_MS,
        "start {start_ms}: {stall:#}"
    );
    // The agent learns of a delivery within the downlink's recovery bound.
    assert!(
        (time_ms + duration_ms - end_ms).abs() < 2 * TOLERANCE_MS,
        "end {end_ms}: {stall:#}"
    );
    stall
}

#[test]
fn an_outage_is_one_stall_on_every_node_after_restarts_and_the_loss_of_its_gateway() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    let start_ms = read_time_ms();
    feed.set_outages(&Direction::BOTH);
    // The gateway lists the stall before the agent can report it.
    let index = feed.find_gateway();
    wait_for_event(
        &feed.testbed.gateways[index],
        json!({"type": "stall", "has_ended": false}),
    );
    sleep(Duration::from_secs(3));
    feed.set_outages(&[]);
    let end_ms = wait_for_recovery(&feed);
    let testbed = &mut feed.testbed;
    for node in testbed.gateways.iter().chain(&testbed.agents) {
        let stall = assert_stall(node, "no_link", start_ms, end_ms);
        assert_eq!(
            stall["detail"],
            "no answer on wifi, no answer on cellular-a"
        );
        wait_for_event(
            node,
            json!({"type": "link", "link": "wifi", "state": "failed"}),
        );
        wait_for_event(
            node,
            json!({"type": "route", "name": "feed", "session": "resumable"}),
        );
        wait_for_event(
            node,
            json!({"type": "service", "service": "feed", "state": "reading"}),
        );
    }
    let log = testbed.agents[0].read_log();
    for text in ["wifi failed", "stall ended", "no_link"] {
        assert!(log.contains(text), "no {text:?} in {log}");
    }

    // Neither the vehicle nor the lost node can return the events, so they come from the other's disk.
    testbed.agents[0].kill();
    testbed.gateways[index].kill();
    std::fs::remove_dir_all(testbed.gateways[index].state_directory()).unwrap();
    sleep(Duration::from_secs(3));
    testbed.gateways[1 - index].kill();
    testbed
        .gateways
        .iter_mut()
        .for_each(|gateway| gateway.start().unwrap());
    for gateway in &testbed.gateways {
        assert_stall(gateway, "no_link", start_ms, end_ms);
        let stalls = select_events(&list_events(gateway, &[]), &json!({"cause": "no_link"}));
        assert_eq!(stalls.len(), 1, "{stalls:#?}");
    }
    let text = run_successfully(
        testbed.gateways[0]
            .create_command("events")
            .args([NAME, "--since", "1h"]),
    );
    println!("{text}");
    assert!(text.contains("Z stall ") && text.contains("cause no_link"));
    assert!(list_events(&testbed.gateways[0], &["--since", "9000-01-01"]).is_empty());
    assert_failure(
        testbed.gateways[0].create_command("events").arg("van"),
        "no vehicle has the name \"van\"",
    );

    // With every gateway's disk lost, the vehicle sends its history again.
    for gateway in &mut testbed.gateways {
        gateway.kill();
        std::fs::remove_dir_all(gateway.state_directory()).unwrap();
    }
    testbed.start().unwrap();
    assert_stall(&testbed.gateways[0], "no_link", start_ms, end_ms);
}

#[test]
fn a_stall_continues_through_a_crash_of_the_agent() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    let start_ms = read_time_ms();
    feed.set_outages(&Direction::BOTH);
    wait_for_event(&feed.testbed.agents[0], json!({"type": "stall"}));
    sleep(Duration::from_secs(3));
    feed.testbed.agents[0].kill();
    feed.set_outages(&[]);
    sleep(Duration::from_secs(4));
    feed.testbed.agents[0].start().unwrap();
    let end_ms = wait_for_recovery(&feed);
    for node in feed.testbed.agents.iter().chain(&feed.testbed.gateways) {
        let stall = assert_stall(node, "no_link", start_ms, end_ms);
        assert!(
            stall["description"]
                .as_str()
                .unwrap()
                .contains("then agent_restart"),
            "{stall:#}"
        );
    }
}

#[test]
fn a_stop_a_crash_and_a_pause_of_the_agent_are_stalls() {
    for (signal, cause) in [
        (Signal::TERM, "agent_restart"),
        (Signal::KILL, "agent_restart"),
        (Signal::STOP, "agent_pause"),
    ] {
        let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
        feed.testbed.agents[0].send_signal(signal).unwrap();
        wait_until("an old feed", || feed.get_age() > Duration::from_secs(5));
        let start_ms = read_time_ms() - feed.get_age().as_millis() as i64;
        match signal {
            Signal::STOP => feed.testbed.agents[0].send_signal(Signal::CONT).unwrap(),
            _ => feed.testbed.agents[0].start().unwrap(),
        }
        let end_ms = wait_for_recovery(&feed);
        // Only a gateway can date a crash.
        let agents = feed
            .testbed
            .agents
            .iter()
            .filter(|_| signal != Signal::KILL);
        for node in agents.chain(&feed.testbed.gateways) {
            assert_stall(node, cause, start_ms, end_ms);
        }
    }
}

#[test]
fn a_connector_a_service_and_a_slow_link_are_told_apart() {
    let feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    for cause in ["service", "connector", "slow_link"] {
        let set_fault = |is_set: bool| match cause {
            "service" => feed
                .is_service_hung
                .store(is_set, std::sync::atomic::Ordering::Relaxed),
            "slow_link" => feed.set_uplink_rate(if is_set { 20_000 } else { 10_000_000 }),
            _ => (feed.testbed.connectors[0].send_signal(if is_set {
                Signal::STOP
            } else {
                Signal::CONT
            }))
            .unwrap(),
        };
        set_fault(true);
        wait_until("an old feed", || feed.get_age() > Duration::from_secs(5));
        set_fault(false);
        wait_for_event(
            &feed.testbed.gateways[0],
            json!({"cause": cause, "has_ended": true}),
        );
        feed.wait_until_healthy();
    }
}

#[test]
fn events_wait_on_the_vehicle_while_only_a_backup_link_works() {
    let mut testbed = start_testbed(1, 0.0);
    wait_for_event(
        &testbed.gateways[0],
        json!({"link": "satellite", "state": "healthy"}),
    );
    set_outages(&mut testbed, &[0, 1, 2], &Direction::BOTH);
    let pattern = json!({"type": "backup", "in_use": true});
    let event = wait_for_event(&testbed.agents[0], pattern.clone());
    wait_for_status(
        &testbed.gateways[0],
        "/vehicles/0/reasons/0",
        "only the backup works: satellite",
    );
    sleep(Duration::from_secs(5));
    let events = list_events(&testbed.gateways[0], &[]);
    assert!(select_events(&events, &pattern).is_empty(), "{events:#?}");
    set_outages(&mut testbed, &[0, 1, 2], &[]);
    assert_eq!(wait_for_event(&testbed.gateways[0], pattern), event);
    wait_for_event(
        &testbed.gateways[0],
        json!({"type": "backup", "in_use": false}),
    );
}

#[test]
fn an_unusable_store_stops_neither_the_feed_nor_the_history() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let paths = [&testbed.agents[0], &testbed.gateways[0]]
        .map(|node| node.state_directory().join("events.db"));
    // Even root cannot write to a directory.
    paths
        .iter()
        .for_each(|path| std::fs::create_dir_all(path).unwrap());
    testbed.start().unwrap();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&monitor.client, &monitor.server);
    let event = wait_for_event(&testbed.gateways[0], json!({"type": "feed"}));
    for (node, path) in [&testbed.agents[0], &testbed.gateways[0]]
        .into_iter()
        .zip(&paths)
    {
        wait_until("the error", || {
            get_status(node)["event_store_error"].is_string()
        });
        std::fs::remove_dir(path).unwrap();
        std::fs::write(path, generate_bytes(20_000)).unwrap();
    }
    for node in [&mut testbed.agents[0], &mut testbed.gateways[0]] {
        wait_until("no error", || {
            get_status(node)["event_store_error"].is_null()
        });
        node.kill();
        assert!(node.state_directory().join("events.corrupt").exists());
    }
    for node in [&mut testbed.agents[0], &mut testbed.gateways[0]] {
        node.start().unwrap();
        wait_for_event(node, json!({"id": event["id"]}));
        node.kill();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_is_paced_and_its_values_are_bounded() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.gateways[0].start().unwrap();
    let (_endpoint, connection) = connect_client(&testbed, NAME).await;
    let mut messages = vec![
        json!({"type": "control", "class": "standard"}),
        json!({"type": "hello", "capabilities": []}),
    ];
    messages.extend((0..20).map(|index| {
        let create_event = |offset| json!({"id": index * 100 + offset, "time_ms": i64::MAX, "type": "link", "link": "a\u{1b}[2J", "state": "down"});
        let events = Vec::from_iter((0..100).map(create_event));
        json!({"type": "events", "class": "bulk", "end": {"log_id": 1, "position": index + 1}, "events": events})
    }));
    let messages = Vec::from_iter(messages.iter().map(Value::to_string));
    let (start, messages) = (
        Instant::now(),
        Vec::from_iter(messages.iter().map(String::as_str)),
    );
    let _streams = (
        send_messages(&connection, &messages).await,
        send_messages(&connection, &messages).await,
    );
    wait_for_event(&testbed.gateways[0], json!({"id": 599}));
    let events = select_events(
        &list_events(&testbed.gateways[0], &[]),
        &json!({"type": "link"}),
    );
    assert!(events.len() as f64 <= 100.0 + 200.0 * start.elapsed().as_secs_f64());
    let ids =
        std::collections::HashSet::<&Value>::from_iter(events.iter().map(|event| &event["id"]));
    assert_eq!(ids.len(), events.len());
    assert!(
        events[0]["link"] == "a\u{fffd}[2J"
            && events[0]["time_ms"].as_i64() <= Some(read_time_ms())
    );
}

#[test]
fn a_forgotten_vehicle_stays_away_on_every_node_until_it_connects() {
    let mut testbed = create_cluster(3, 1);
    testbed.start().unwrap();
    let create_command = |gateway: &Node, name: &str| {
        let mut command = std::process::Command::new(PROGRAM);
        command
            .args(["fleet", "forget", name, "--config"])
            .arg(gateway.config_path());
        command
    };
    let wait_for_state = |gateways: &[Node], state: Value| {
        for gateway in gateways {
            wait_until("the state", || {
                find_vehicle(gateway, NAME)["state"] == state
            });
        }
    };
    wait_for_state(&testbed.gateways, "healthy".into());
    assert_failure(
        &mut create_command(&testbed.gateways[0], NAME),
        "is connected to node",
    );
    assert_failure(
        &mut create_command(&testbed.gateways[0], "van"),
        "no vehicle has the name",
    );
    testbed.agents[0].kill();
    wait_for_state(&testbed.gateways, "stalled".into());
    // This node misses the command, and returns with the vehicle's row.
    sleep(Duration::from_secs(2));
    testbed.gateways[2].kill();
    run_successfully(&mut create_command(&testbed.gateways[0], NAME));
    testbed.gateways[0].start().unwrap();
    testbed.gateways[2].start().unwrap();
    wait_for_state(&testbed.gateways, Value::Null);
    // Longer than the refresh of a row, and than the first relay.
    sleep(Duration::from_secs(7));
    assert!(
        testbed
            .gateways
            .iter()
            .all(|gateway| find_vehicle(gateway, NAME).is_null())
    );
    testbed.agents[0].start().unwrap();
    wait_for_state(&testbed.gateways, "healthy".into());
}

#[test]
fn events_have_the_gateways_time_whatever_the_vehicles_clock_says() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let start_ms = read_time_ms();
    // The first process reaches no gateway, and its successor has another wrong clock.
    start_with_clock(&mut testbed.agents[0], "agent", "@1970-01-02 00:00:00");
    wait_for_event(&testbed.agents[0], json!({"time_unverified": true}));
    sleep(Duration::from_secs(3));
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].kill();
    start_with_clock(&mut testbed.agents[0], "agent", "+40d");
    for node in [&testbed.gateways[0], &testbed.agents[0]] {
        wait_for_event(
            node,
            json!({"type": "link", "state": "healthy", "time_unverified": null}),
        );
        let events = list_events(node, &[]);
        assert_eq!(
            select_events(&events, &json!({"state": "started"})).len(),
            2,
            "{events:#?}"
        );
        let range = start_ms - TOLERANCE_MS..read_time_ms() + TOLERANCE_MS;
        assert!(
            events
                .iter()
                .all(|event| range.contains(&event["time_ms"].as_i64().unwrap())),
            "{events:#?}"
        );
    }
}

#[test]
fn a_router_with_a_new_name_has_none_of_its_former_events() {
    const NEW_NAME: &str = "ambulance-002";
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.start().unwrap();
    let pattern = json!({"type": "agent", "state": "started"});
    let former = json!({"id": wait_for_event(&testbed.gateways[0], pattern.clone())["id"]});
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    testbed.agents[0]
        .process
        .as_mut()
        .unwrap()
        .wait_for_exit()
        .unwrap();

    let issue = format!("issue --role vehicle --name {NEW_NAME}");
    run_successfully(&mut create_cert_command(&testbed, &issue));
    let config = std::fs::read_to_string(testbed.agents[0].config_path()).unwrap();
    let config = ["pem", "key"]
        .into_iter()
        .fold(config, |config, extension| {
            config.replace(
                &format!("{NAME}.{extension}"),
                &format!("{NEW_NAME}.{extension}"),
            )
        });
    std::fs::write(testbed.agents[0].config_path(), config).unwrap();
    testbed.agents[0].start().unwrap();
    for node in [&testbed.gateways[0], &testbed.agents[0]] {
        let mut events = Vec::new();
        wait_until("the start under the new name", || {
            let output = node
                .create_command("events")
                .args([NEW_NAME, "--json"])
                .output();
            events = serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default();
            !select_events(&events, &pattern).is_empty()
        });
        assert!(select_events(&events, &former).is_empty(), "{events:#?}");
    }
    wait_for_event(&testbed.gateways[0], former);
    assert_failure(
        testbed.agents[0].create_command("events").arg(NAME),
        "this agent is \"ambulance-002\"",
    );
}

#[test]
fn a_vehicle_refills_a_history_that_is_deleted_in_use() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.start().unwrap();
    let gateway = &testbed.gateways[0];
    let event = wait_for_event(gateway, json!({"type": "agent", "state": "started"}));
    // The gateway stores the event, and closes the file.
    sleep(Duration::from_secs(5));
    std::fs::write(gateway.state_directory().join("events.db"), []).unwrap();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&monitor.client, &monitor.server);
    wait_for_event(gateway, json!({"id": event["id"]}));
}

#[test]
fn a_vehicle_without_a_new_event_refills_a_history() {
    let feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    let gateways = &feed.testbed.gateways;
    let event = wait_for_event(&gateways[0], json!({"type": "agent", "state": "started"}));
    // The events of the start end, and the gateways store them.
    sleep(Duration::from_secs(15));
    for gateway in gateways {
        gateway.send_signal(Signal::STOP).unwrap();
    }
    for gateway in gateways {
        std::fs::remove_file(gateway.state_directory().join("events.db")).unwrap();
    }
    for gateway in gateways {
        gateway.send_signal(Signal::CONT).unwrap();
    }
    // An open file would keep its content.
    sleep(Duration::from_secs(12));
    for gateway in gateways {
        wait_for_event(gateway, json!({"id": event["id"]}));
    }
}

#[test]
fn a_vehicle_repeats_what_a_gateway_has_lost_before_its_peer_had_a_copy() {
    let mut testbed = create_cluster(2, 1);
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    let pattern = json!({"type": "agent", "state": "started"});
    let event = wait_for_event(&testbed.gateways[0], pattern);
    sleep(Duration::from_secs(3));
    // Later events are in another log of the gateway, which a peer copies first.
    testbed.gateways[0].start().unwrap();
    let mut monitor = None;
    wait_until("a connection to the new process", || {
        monitor = testbed.connect(0, Service::Monitor).ok();
        monitor.is_some()
    });
    let later_event = wait_for_event(&testbed.gateways[0], json!({"type": "feed"}));
    testbed.gateways[1].start().unwrap();
    wait_for_event(&testbed.gateways[1], json!({"id": later_event["id"]}));
    testbed.gateways[0].kill();
    wait_for_event(&testbed.gateways[1], json!({"id": event["id"]}));
}
