//! The fleet page's timeline, filters and links.

use super::browser::Browser;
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
