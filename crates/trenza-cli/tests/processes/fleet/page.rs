//! The fleet page of three gateways, as a dispatcher sees it in a browser.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use toml::toml;
use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedRate, Service};

use super::browser::Browser;
use super::{create_cluster, find_vehicle, stop_node};
use crate::operations::*;
use crate::support::ALL_LINKS;

const ROWS: &str = ".vehicle";
const NODES: &str = "#nodes .badge";

#[test]
fn every_node_shows_each_vehicle_once_with_the_worst_feed_first() {
    let mut testbed = create_cluster(3, 6);
    testbed.add_connectors(1).unwrap();
    testbed.network.set_outage(2, 1, &Direction::BOTH);
    for (index, optional) in [(0, true), (1, false)] {
        let absent_link = toml! {
            [[links]]
            name = "modem-c"
            interface = "<img src=x>"
            optional = optional
        };
        testbed.agents[index].merge_config(absent_link).unwrap();
    }
    testbed.start().unwrap();
    let browser = Browser::start();
    browser.open_page(testbed.get_gateway_address(0));
    browser.wait_for_texts("#counts", &[&["2 degraded", "4 healthy"]]);
    let monitor = testbed.connect(3, Service::Monitor).unwrap();
    let _feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();

    // The gateways still acknowledge the feed, so only its end-to-end age shows the fault.
    testbed.connectors[0].send_signal(Signal::STOP).unwrap();
    for link in ALL_LINKS {
        testbed.network.set_outage(4, link, &Direction::BOTH);
    }
    stop_node(&mut testbed.agents[5]);
    let expected: [&[&str]; 6] = [
        &["ambulance-004", "late", "s old", "connector or service"],
        &["ambulance-005", "stalled", "no data arrives", "no coverage"],
        &[
            "ambulance-003",
            "degraded",
            "cellular-a: no answer",
            "✗ cellular-a",
            "✓ wifi",
        ],
        &[
            "ambulance-002",
            "degraded",
            "modem-c: interface \"<img src=x>\"",
            "✗ modem-c down",
        ],
        &[
            "ambulance-001",
            "healthy",
            "feed idle",
            "✓ satellite",
            "✗ modem-c down",
        ],
        &["ambulance-006", "offline", "shut down cleanly"],
    ];
    for index in 0..3 {
        browser.open_page(testbed.get_gateway_address(index));
        browser.wait_for_texts(ROWS, &expected);
        browser.wait_for_texts(NODES, &[&["✓ Node 1"], &["✓ Node 2"], &["✓ Node 3"]]);
    }
    let text = run_successfully(&mut testbed.gateways[2].create_command("status"));
    println!("{text}");
    let lines = Vec::from_iter(text.lines().filter(|line| line.starts_with("ambulance-")));
    assert_eq!(lines.len(), expected.len());
    for (line, parts) in lines.iter().zip(expected) {
        assert!(line.contains(parts[0]) && line.contains(parts[1]), "{line}");
    }

    browser.click_element("//b[.='ambulance-002']");
    let parts = [
        "<img src=x>",
        "Data in 20",
        "satellite:",
        "Certificate valid until",
    ];
    browser.wait_for_texts("[open] .details", &[&parts]);
    assert_eq!(browser.list_texts("img").len(), 0);
    for width in [1400, 360] {
        browser.set_width(width);
        browser.save_screenshot(&format!("fleet-{width}"));
        let script =
            "const root = document.documentElement; return root.scrollWidth - root.clientWidth";
        assert_eq!(browser.run_script(script), 0, "width {width}");
    }
    browser.type_text("//input", "CE-003");
    browser.wait_for_texts(ROWS, &[&["ambulance-003"]]);
}

#[test]
fn a_silent_vehicle_stays_first_through_restarts_and_a_moved_one_is_healthy() {
    let mut testbed = create_cluster(3, 2);
    testbed.start().unwrap();
    let browser = Browser::start();
    let old_index = testbed.find_gateway(0, Service::Monitor).unwrap();
    let other_index = (old_index + 1) % 3;
    browser.open_page(testbed.get_gateway_address(other_index));
    let healthy: &[&str] = &["ambulance-001", "healthy"];
    browser.wait_for_texts(ROWS, &[healthy, &["ambulance-002", "healthy"]]);

    // The second row has the focus and a selection while it moves to the top.
    browser.click_element("//b[.='ambulance-002']");
    browser.run_script(
        "const text = document.querySelector('[open] .name').firstChild;
         getSelection().setBaseAndExtent(text, 4, text, 13);",
    );
    for link in ALL_LINKS {
        testbed.network.set_outage(1, link, &Direction::BOTH);
    }
    let expected = [&["ambulance-002", "stalled"], healthy];
    browser.wait_for_texts(ROWS, &expected);
    let script = "return [`${getSelection()}`, document.activeElement.matches('[open] summary')]";
    assert_eq!(browser.run_script(script), json!(["lance-002", true]));

    testbed.gateways[old_index].kill();
    let absent_text = format!("✗ Node {} does not answer: data", old_index + 1);
    browser.wait_for_texts("#nodes .failed", &[&[&absent_text, "s old"]]);
    wait_until("the move", || {
        find_vehicle(&testbed.gateways[other_index], "ambulance-001")["node_id"] != old_index + 1
    });
    browser.wait_for_texts(ROWS, &expected);
    browser.save_screenshot("absent-node");
    let text = run_successfully(&mut testbed.gateways[other_index].create_command("status"));
    assert!(text.contains("does not answer"), "{text}");

    // With all nodes down at once, only their files know the silent vehicle.
    testbed
        .gateways
        .iter_mut()
        .for_each(|gateway| gateway.kill());
    testbed
        .gateways
        .iter_mut()
        .for_each(|gateway| gateway.start().unwrap());
    // After this time, a saved status of the first vehicle would count as silence.
    sleep(Duration::from_secs(11));
    for index in 0..3 {
        browser.open_page(testbed.get_gateway_address(index));
        browser.wait_for_texts(ROWS, &expected);
    }

    for link in ALL_LINKS {
        testbed.network.set_outage(1, link, &[]);
    }
    browser.wait_for_texts(
        ROWS,
        &[&["ambulance-002", "healthy", "a stall of"], healthy],
    );
    browser.click_element("//b[.='ambulance-002']");
    browser.wait_for_texts("[open] .details", &[&["Stalls: 1"]]);
    let vehicle = find_vehicle(&testbed.gateways[2], "ambulance-002");
    assert!(
        vehicle["report"]["stalls"][0]["duration_ms"]
            .as_u64()
            .unwrap()
            > 14_000
    );
}
