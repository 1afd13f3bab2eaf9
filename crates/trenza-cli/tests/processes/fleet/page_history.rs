//! The fleet page's timeline, filters and links.

use serde_json::json;

use super::browser::Browser;
use super::events::{NAME, read_time_ms, wait_for_event};
use super::measured_feed::{MeasuredFeed, Route};
use super::*;

#[test]
fn the_timeline_draws_a_stall_and_the_page_offers_another_node() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    let browser = Browser::start();
    browser.open_page(feed.testbed.get_gateway_address(0));
    browser.wait_for_texts(".vehicle", &[&["ambulance-001"]]);
    browser.click_element("//b[.='ambulance-001']");
    browser.wait_for_texts(
        ".lanes > small",
        &[
            &["Feed age"],
            &["cellular-a"],
            &["wifi"],
            &["Backup"],
            &["Route"],
        ],
    );
    browser.click_element("//option[.='10 min']");
    feed.set_outages(&Direction::BOTH);
    wait_until("an old feed", || feed.get_age() > Duration::from_secs(6));
    feed.set_outages(&[]);
    wait_until("the cause", || {
        browser
            .list_texts(".stalls li")
            .concat()
            .contains("cause no_link")
    });
    for selector in [".age .good", ".age .bad", ".bar .bad", ".bar .good"] {
        let script =
            format!("return document.querySelector('{selector}')?.getBoundingClientRect().width");
        wait_until(selector, || {
            browser.run_script(&script).as_f64() > Some(0.0)
        });
    }
    feed.monitor = None;
    browser.wait_for_texts(".feed", &[&["last data 1", "s ago"]]);
    browser.save_screenshot("timeline");

    feed.testbed.gateways[0].kill();
    browser.wait_for_texts("#other-nodes a", &[&["Node 2"]]);
    browser.click_element("//a[.='Node 2']");
    browser.wait_for_texts("#nodes", &[&["Node 2: this node"]]);
}

#[test]
fn a_feed_that_has_just_stopped_is_first_and_filters_select_rows() {
    let mut testbed = create_clean_testbed(1, 4, 200);
    testbed.start().unwrap();
    let monitor = testbed.connect(3, Service::Monitor).unwrap();
    let _feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();
    let browser = Browser::start();
    browser.open_page(testbed.get_gateway_address(0));
    browser.wait_for_texts("#counts", &[&["4 healthy"]]);
    wait_until("the feed", || {
        browser.list_texts(".feed").concat().contains("old")
    });
    for (index, count) in [(0, "1 stalled"), (3, "2 stalled"), (1, "3 stalled")] {
        testbed.agents[index].kill();
        browser.wait_for_texts("#counts", &[&[count]]);
    }
    browser.wait_for_texts(".name", &[&["004"], &["002"], &["001"], &["003"]]);
    browser.click_element("//button[.='1 healthy']");
    browser.wait_for_texts(".name", &[&["003"]]);
    browser.click_element("//button[.='3 stalled']");
    browser.type_text("//input", "Ambulance 4");
    browser.wait_for_texts(".name", &[&["ambulance-004"]]);
}

fn open_timeline(testbed: &Testbed) -> Browser {
    let browser = Browser::start();
    browser.open_page(testbed.get_gateway_address(0));
    browser.wait_for_texts(".vehicle", &[&[NAME]]);
    browser.click_element("//b[.='ambulance-001']");
    wait_until("the lists", || !browser.list_texts(".lists").is_empty());
    browser.click_element("//option[.='10 min']");
    browser
}

/// The color of the topmost mark in the lane of `link`, `age_s` before the end of a timeline of 10 minutes.
fn find_color(browser: &Browser, link: &str, age_s: f64) -> Value {
    browser.run_script(&format!(
        "const x = 1000 - {age_s} / 0.6;
        return [...document.querySelectorAll('[aria-label={link}] rect')]
            .findLast(e => e.x.baseVal.value <= x && x <= e.x.baseVal.value + e.width.baseVal.value)
            ?.className.baseVal"
    ))
}

#[test]
fn a_link_has_no_color_while_its_vehicle_has_no_power() {
    let mut testbed = start_clean_testbed(1, 1);
    let pattern = json!({"type": "link", "state": "healthy"});
    wait_for_event(&testbed.gateways[0], pattern.clone());
    sleep(Duration::from_secs(4));
    testbed.agents[0].kill();
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "stalled");
    let silent_time = Instant::now();
    let browser = open_timeline(&testbed);
    sleep(Duration::from_secs(10));
    testbed.agents[0].start().unwrap();
    wait_until("both periods", || {
        let script = "return document.querySelectorAll('[aria-label=wifi] .good').length";
        browser.run_script(script).as_u64() >= Some(2)
    });
    // The timeline is up to 3 s old, which moves the point to a time that is still silent.
    let age_s = silent_time.elapsed().as_secs_f64() - 8.0;
    assert_eq!(find_color(&browser, "wifi", age_s), Value::Null);
    browser.save_screenshot("no_power");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_stall_and_a_flapping_link_are_shown_and_have_text() {
    let mut testbed = start_clean_testbed(1, 1);
    wait_for_event(&testbed.gateways[0], json!({"type": "link"}));
    testbed.agents[0].kill();
    let now_ms = read_time_ms();
    let create_stall = |age_s: i64, duration_s: i64| {
        json!({"id": 1000 + age_s, "time_ms": now_ms - age_s * 1000, "type": "stall",
            "duration_ms": duration_s * 1000, "has_ended": true, "cause": "no_link"})
    };
    let create_change = |age_s: i64, state: &str, skipped_count: Option<u32>| {
        json!({"id": age_s, "time_ms": now_ms - age_s * 1000, "type": "link", "link": "modem",
            "state": state, "skipped_count": skipped_count})
    };
    let mut events = Vec::from_iter((1..=30).map(|index| create_stall(30 + 5 * index, 2)));
    events.extend([
        create_stall(450, 90),
        create_change(550, "healthy", None),
        create_change(450, "failed", None),
        create_change(360, "healthy", None),
        create_change(300, "failed", Some(12)),
        create_change(240, "healthy", Some(12)),
    ]);
    let messages = [
        json!({"type": "control", "class": "standard"}),
        json!({"type": "hello", "capabilities": []}),
        json!({"type": "events", "class": "bulk", "end": {"log_id": 1, "position": 1}, "events": events}),
    ]
    .map(|message| message.to_string());
    let (_endpoint, connection) = connect_client(&testbed, NAME).await;
    let _streams = send_messages(&connection, &messages.each_ref().map(String::as_str)).await;
    wait_for_event(&testbed.gateways[0], json!({"id": 240}));

    // The browser's client has a runtime of its own.
    let check_page = move || {
        let browser = open_timeline(&testbed);
        let expected: [&[&str]; 2] = [&["modem unstable for 2 min"], &["modem failed for 90 s"]];
        browser.wait_for_texts(".faults li", &expected);
        let stalls = browser.list_texts(".stalls li");
        assert_eq!(stalls.len(), 21, "{stalls:#?}");
        assert!(stalls[19].contains("90.0 s, cause no_link; failed: modem"));
        wait_until("the colors", || {
            let offset_s = (read_time_ms() - now_ms) as f64 / 1000.0;
            [500.0, 400.0, 330.0, 270.0, 200.0]
                .map(|age_s| find_color(&browser, "modem", age_s + offset_s))
                == ["good", "bad", "weak", "weak", "good"]
        });
        browser.save_screenshot("flapping");
        browser.set_width(360);
        let script = "return document.documentElement.scrollWidth <= innerWidth";
        assert_eq!(browser.run_script(script), true);
        browser.save_screenshot("flapping_phone");
    };
    tokio::task::spawn_blocking(check_page).await.unwrap();
}

#[test]
fn a_stale_page_offers_no_node_that_had_failed() {
    let mut testbed = create_cluster(3, 1);
    testbed.start().unwrap();
    let browser = Browser::start();
    browser.open_page(testbed.get_gateway_address(0));
    browser.wait_for_texts("#nodes", &[&["✓ Node 2", "✓ Node 3"]]);
    testbed.gateways[1].kill();
    browser.wait_for_texts("#nodes", &[&["✗ Node 2", "✓ Node 3"]]);
    testbed.gateways[0].kill();
    browser.wait_for_texts("#other-nodes a", &[&["Node 3"]]);
}
