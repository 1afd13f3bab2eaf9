//! No step of a gateway's clock erases the history, or misdates a later event.

use serde_json::json;

use super::events::{NAME, list_events, read_time_ms, select_events, wait_for_event};
use super::*;
use crate::certificate_time::{set_clock, start_with_clock};

fn stop_node(node: &mut Node) {
    node.send_signal(Signal::TERM).unwrap();
    node.process.as_mut().unwrap().wait_for_exit().unwrap();
}

#[test]
fn a_start_with_a_clock_that_is_ahead_erases_nothing() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.start().unwrap();
    let pattern = json!({"type": "agent", "state": "started"});
    let pattern = json!({"id": wait_for_event(&testbed.gateways[0], pattern)["id"]});
    stop_node(&mut testbed.agents[0]);
    stop_node(&mut testbed.gateways[0]);

    // The stop saves the fleet view.
    start_with_clock(&mut testbed.gateways[0], "gateway", "+45d");
    stop_node(&mut testbed.gateways[0]);
    start_with_clock(&mut testbed.gateways[0], "gateway", "+45d");
    assert_eq!(find_vehicle(&testbed.gateways[0], NAME)["name"], NAME);

    testbed.agents[0].start().unwrap();
    wait_until("a start on the wrong clock", || {
        let events = list_events(&testbed.gateways[0], &[]);
        select_events(&events, &json!({"state": "started"})).len() == 2
    });
    stop_node(&mut testbed.agents[0]);
    stop_node(&mut testbed.gateways[0]);
    for node in [&mut testbed.agents[0], &mut testbed.gateways[0]] {
        node.start().unwrap();
        wait_for_event(node, pattern.clone());
        node.kill();
    }
}

#[test]
fn events_follow_a_corrected_clock() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    start_with_clock(&mut testbed.gateways[0], "gateway", "-20m");
    testbed.agents[0].start().unwrap();
    wait_for_event(
        &testbed.gateways[0],
        json!({"type": "link", "state": "healthy"}),
    );
    // The agent has the wrong clock, and nothing left to send.
    sleep(Duration::from_secs(5));
    set_clock(&testbed.gateways[0], "+0");

    let start_ms = read_time_ms() - 2000;
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&monitor.client, &monitor.server);
    let is_recent =
        |time: &Value| (start_ms..read_time_ms() + 2000).contains(&time.as_i64().unwrap());
    for node in [&testbed.gateways[0], &testbed.agents[0]] {
        wait_until("the feed's start at its true time", || {
            let events = select_events(&list_events(node, &[]), &json!({"type": "feed"}));
            (events.iter())
                .any(|event| event["max_age_ms"].is_u64() && is_recent(&event["time_ms"]))
        });
    }
    let status = get_status(&testbed.gateways[0]);
    assert!(is_recent(&status["time_ms"]), "{status:#}");
    wait_until("a recent row", || {
        is_recent(&find_vehicle(&testbed.gateways[0], NAME)["update_time_ms"])
    });
}
