//! The fleet page shows nothing as current that is not.

use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedRate, Service};

use super::browser::Browser;
use crate::operations::*;
use crate::support::start_testbed;

#[test]
fn a_feed_is_marked_only_while_its_service_is_unverified() {
    let testbed = start_clean_testbed(1, 1);
    let browser = Browser::start();
    browser.open_page(testbed.get_gateway_address(0));
    wait_until("the mark", || {
        testbed.connect(0, Service::Monitor).unwrap();
        browser.list_texts(".service") == ["service unverified"]
    });
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let _feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();
    wait_until("no mark", || browser.list_texts(".service") == [""]);
}

#[test]
fn old_figures_are_dated_or_hidden() {
    let mut testbed = start_testbed(1, 0.0);
    let browser = Browser::start();
    browser.open_page(testbed.get_gateway_address(0));
    browser.run_script("location.search = '?page=99999999999999999999999'");
    wait_until("the last page", || {
        browser.run_script("return location.search") != ""
            && browser.list_texts("#position") == ["Page 1 of 1"]
    });

    // A backup link that has failed is probed only every 25 s.
    browser.wait_for_texts(".vehicle", &[&["healthy", "✓ satellite"]]);
    testbed.network.set_outage(0, 3, &Direction::BOTH);
    browser.wait_for_texts(".link:last-child", &[&["satellite", "answer"]]);

    browser.click_element("//b[.='ambulance-001']");
    browser.wait_for_texts("[open] .details", &[&["since its agent started", "s ago"]]);

    testbed.gateways[0].kill();
    browser.wait_for_texts("#error", &[&["does not answer"]]);
    let text = browser.list_texts("body").concat();
    for figure in ["✓", "healthy", "ago"] {
        assert!(!text.contains(figure), "{text}");
    }
    testbed.gateways[0].start().unwrap();
    browser.wait_for_texts("body", &[&["✓ Node 1", "ambulance-001"]]);
}
