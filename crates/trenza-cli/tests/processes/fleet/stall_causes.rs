//! A fault is either no stall, or a stall with its own cause.

use serde_json::json;
use trenza_emulator::LinkConfig;

use super::events::{list_events, select_events, wait_for_event};
use super::measured_feed::{MeasuredFeed, Route};
use super::*;
use crate::support::start_feeds;

const FAULT_DURATION: Duration = Duration::from_secs(7);

/// Asserts that the stalls which `inject_fault` brings about have only `allowed_causes`, and that
/// links are recorded as failed exactly if `no_link` is among those.
#[track_caller]
fn assert_causes(
    route: Route,
    allowed_causes: &[&str],
    inject_fault: impl FnOnce(&mut MeasuredFeed),
) {
    let mut feed = MeasuredFeed::start(route, 7, |_| {});
    feed.take_max_age();
    inject_fault(&mut feed);
    wait_until("the feed", || feed.get_age() < Duration::from_millis(500));
    let (max_age, agent) = (feed.take_max_age(), &feed.testbed.agents[0]);
    if max_age > Duration::from_secs(5) {
        wait_for_event(agent, json!({"type": "stall", "has_ended": true}));
        assert!(agent.read_log().contains("stall ended"));
    }
    let events = list_events(agent, &[]);
    println!("greatest age: {max_age:?}");
    for event in &events {
        println!("{} {}", event["time_ms"], event["description"]);
    }
    let failures = select_events(&events, &json!({"type": "link", "state": "failed"}));
    assert_eq!(
        !failures.is_empty(),
        allowed_causes.contains(&"no_link"),
        "{failures:#?}"
    );
    for stall in select_events(&events, &json!({"type": "stall"})) {
        let later_causes = stall["later_causes"].as_array().into_iter().flatten();
        for cause in later_causes.chain([&stall["cause"]]) {
            assert!(allowed_causes.contains(&cause.as_str().unwrap()), "{stall}");
        }
    }
}

#[test]
fn a_paused_gateway_is_blamed_on_nothing_else() {
    for route in [Route::DIRECT_TCP, Route::CONNECTOR_TCP] {
        assert_causes(route, &["gateway"], |feed| {
            let gateway = &feed.testbed.gateways[feed.find_gateway()];
            gateway.send_signal(Signal::STOP).unwrap();
            sleep(FAULT_DURATION);
            gateway.send_signal(Signal::CONT).unwrap();
        });
    }
}

#[test]
fn a_crashed_gateway_is_blamed_on_nothing_else() {
    for route in [Route::DIRECT_TCP, Route::CONNECTOR_TCP] {
        assert_causes(route, &["gateway"], |feed| {
            let index = feed.find_gateway();
            feed.testbed.gateways[index].kill();
            sleep(FAULT_DURATION);
        });
    }
}

#[test]
fn a_crashed_connector_is_blamed_on_no_link_or_gateway() {
    for route in [Route::CONNECTOR_TCP, Route::new(true, true)] {
        assert_causes(route, &["connector", "connection"], |feed| {
            feed.testbed.connectors[0].kill();
            sleep(FAULT_DURATION);
            feed.testbed.connectors[0].start().unwrap();
        });
    }
}

#[test]
fn a_silent_source_is_no_stall() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 7, |_| {});
    feed.monitor = None;
    sleep(FAULT_DURATION);
    for node in feed.testbed.agents.iter().chain(&feed.testbed.gateways) {
        let stalls = select_events(&list_events(node, &[]), &json!({"type": "stall"}));
        assert!(stalls.is_empty(), "{stalls:#?}");
    }
}

#[test]
fn an_outage_of_a_udp_feed_is_blamed_on_the_links() {
    assert_causes(Route::new(true, true), &["no_link"], |feed| {
        feed.set_outages(&Direction::BOTH);
        sleep(Duration::from_secs(15));
        feed.set_outages(&[]);
    });
}

#[test]
fn an_outage_without_data_is_blamed_on_the_links() {
    for route in [Route::DIRECT_TCP, Route::CONNECTOR_TCP] {
        let mut feed = MeasuredFeed::start(route, 7, |_| {});
        feed.monitor = None;
        sleep(FAULT_DURATION);
        feed.set_outages(&Direction::BOTH);
        sleep(Duration::from_secs(15));
        feed.set_outages(&[]);
        let pattern = json!({"type": "stall", "has_ended": true});
        let stall = wait_for_event(&feed.testbed.agents[0], pattern);
        assert!(
            stall["cause"] == "no_link" && stall["later_causes"][0].is_null(),
            "{stall}"
        );
    }
}

/// On these links, a sample precedes the gateway's answer to the request for a session.
#[test]
fn the_events_of_a_direct_feed_mention_no_connector() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 7, |_| {});
    feed.testbed.agents[0].kill();
    let config = LinkConfig::new(10_000_000, 10_000_000, Duration::from_millis(300));
    for link_index in 0..2 {
        (feed.testbed.network).update_link(0, link_index, |link, now| {
            link.set_config(now, config.clone())
        });
    }
    feed.testbed.agents[0].start().unwrap();
    let agent = &feed.testbed.agents[0];
    wait_for_event(agent, json!({"type": "route", "session": "pending"}));
    for event in select_events(&list_events(agent, &[]), &json!({"type": "route"})) {
        assert!(
            !event["description"].to_string().contains("connector"),
            "{event}"
        );
    }
}

/// Returns the stalls in the history of `node`, once one has ended.
fn wait_for_stalls(node: &Node) -> Vec<Value> {
    wait_for_event(node, json!({"type": "stall", "has_ended": true}));
    select_events(&list_events(node, &[]), &json!({"type": "stall"}))
}

fn list_causes(stall: &Value) -> Vec<&str> {
    let later_causes = stall["later_causes"].as_array().into_iter().flatten();
    let causes = [&stall["cause"]].into_iter().chain(later_causes);
    Vec::from_iter(causes.filter_map(Value::as_str))
}

/// Several times, cuts the first link and gives the second `config` at the same instant.
fn assert_links_blamed(route: Route, seed: u64, config: &LinkConfig) {
    let mut feed = MeasuredFeed::start(route, seed, |_| {});
    let good_config = LinkConfig::new(10_000_000, 10_000_000, Duration::from_millis(50));
    let set_fault = |feed: &mut MeasuredFeed, directions: &[Direction], config: &LinkConfig| {
        let network = &mut feed.testbed.network;
        network.set_outage(0, 0, directions);
        network.update_link(0, 1, |link, now| link.set_config(now, config.clone()));
    };
    for duration_s in [4, 8, 4] {
        set_fault(&mut feed, &Direction::BOTH, config);
        sleep(Duration::from_secs(duration_s));
        set_fault(&mut feed, &[], &good_config);
        wait_until("the feed", || feed.get_age() < Duration::from_millis(500));
        sleep(Duration::from_secs(5));
    }
    let stalls = wait_for_stalls(&feed.testbed.agents[0]);
    for stall in &stalls {
        println!("{}", stall["description"]);
        let is_link_cause = |cause: &&str| ["no_link", "slow_link", "connection"].contains(cause);
        assert!(list_causes(stall).iter().all(is_link_cause), "{stall}");
    }
    let has_link = |stall: &Value| stall["failed_links"].to_string().contains("wifi");
    assert!(stalls.iter().any(has_link), "{stalls:#?}");
}

#[test]
fn a_weak_last_link_is_blamed_on_no_gateway_or_connector() {
    let rtt = Duration::from_millis(50);
    let slow = LinkConfig::new(8000, 10_000_000, rtt);
    let lossy = LinkConfig::new(10_000_000, 10_000_000, rtt)
        .with_channels(|channel| channel.loss_probability = 0.7);
    std::thread::scope(|scope| {
        for (seed, config) in [(1, &slow), (2, &lossy)] {
            for route in [Route::DIRECT_TCP, Route::CONNECTOR_TCP] {
                scope.spawn(move || assert_links_blamed(route, seed, config));
            }
        }
    });
}

#[test]
fn a_refused_certificate_is_a_fault_of_the_connection() {
    let feed = MeasuredFeed::start(Route::DIRECT_TCP, 7, |_| {});
    let arguments = "revoke --directory pki --name ambulance-001";
    run_successfully(&mut create_cert_command(&feed.testbed, arguments));
    let agent = &feed.testbed.agents[0];
    let mut stall = Value::Null;
    wait_until("a stall of 6 s", || {
        stall = wait_for_event(agent, json!({"type": "stall", "has_ended": false}));
        stall["duration_ms"].as_u64() > Some(6000)
    });
    assert_eq!(list_causes(&stall), ["connection"], "{stall}");
    assert!(stall["detail"].to_string().contains("Revoked"), "{stall}");
}

#[test]
fn an_outage_is_the_cause_although_the_agent_dies_early_in_it() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 7, |_| {});
    feed.set_outages(&Direction::BOTH);
    // On a busy machine, the agent needs longer to find and store the failures.
    let (start, database) = (Instant::now(), feed.testbed.agents[0].state_directory());
    wait_until("the stored failures", || {
        let read_file = |name| std::fs::read(database.join(name)).unwrap_or_default();
        let bytes = ["events.db", "events.db-wal"].map(read_file).concat();
        let text = String::from_utf8_lossy(&bytes);
        (["wifi", "cellular-a"].iter())
            .all(|link| text.contains(&format!(r#""link":"{link}","state":"failed""#)))
    });
    println!("stored after {:?}", start.elapsed());
    sleep(Duration::from_millis(100));
    feed.testbed.agents[0].kill();
    feed.set_outages(&[]);
    sleep(Duration::from_secs(3));
    feed.testbed.agents[0].start().unwrap();
    for gateway in &feed.testbed.gateways {
        let pattern = json!({"cause": "no_link", "has_ended": true});
        let stall = wait_for_event(gateway, pattern);
        assert_eq!(list_causes(&stall)[..2], ["no_link", "agent_restart"]);
    }
}

#[test]
fn a_pause_and_a_crash_of_the_only_gateway_have_the_cause_gateway() {
    for signal in [Signal::STOP, Signal::KILL] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        testbed.add_connectors(1).unwrap();
        testbed.start().unwrap();
        let feeds = start_feeds(&testbed);
        sleep(Duration::from_secs(3));
        testbed.gateways[0].send_signal(signal).unwrap();
        sleep(FAULT_DURATION);
        match signal {
            Signal::STOP => testbed.gateways[0].send_signal(Signal::CONT).unwrap(),
            _ => testbed.gateways[0].start().unwrap(),
        }
        let gateway = &testbed.gateways[0];
        wait_for_event(gateway, json!({"cause": "gateway", "has_ended": true}));
        assert!(select_events(&list_events(gateway, &[]), &json!({"cause": "no_link"})).is_empty());
        drop(feeds);
    }
}
