//! The shipped alert rules and dashboard agree with what the programs export.

use super::alert_rules::{Scrape, check_alerts, parse_scrape};
use super::measured_feed::{MeasuredFeed, Route};
use super::*;

#[test]
fn every_metric_of_the_rules_and_the_dashboard_exists() {
    let feed = MeasuredFeed::start(Route::new(true, true), 1, |_| {});
    let testbed = &feed.testbed;
    let addresses = [
        testbed.get_gateway_address(0),
        testbed.get_connector_address(0),
        (testbed.ip(), 30000).into(),
    ];
    let metrics = addresses
        .map(|address| get_http(address, "/metrics").1)
        .concat();
    let dashboard = include_str!("../../../monitoring/dashboard.json");
    serde_json::from_str::<Value>(dashboard).unwrap();
    for text in [include_str!("../../../monitoring/alerts.yml"), dashboard] {
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        let names = Vec::from_iter(words.filter(|word| word.starts_with("trenza_")));
        assert!(names.len() > 10);
        for name in names {
            let declaration = match name.strip_suffix("_total") {
                Some(family) => format!("# TYPE {family} counter\n"),
                None => format!("# TYPE {name} gauge\n"),
            };
            assert!(metrics.contains(&declaration), "no metric {name}");
        }
    }
}

#[test]
fn a_stopped_backend_process_alerts_and_a_stopped_agent_does_not() {
    let feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    let addresses = [
        feed.testbed.get_gateway_address(0),
        feed.testbed.get_gateway_address(1),
        feed.testbed.get_connector_address(0),
        (feed.testbed.ip(), 30000).into(),
    ];
    let mut scrapes = <[Scrape; 4]>::default();
    wait_until("no alert", || {
        scrapes = addresses.map(|address| parse_scrape(&get_http(address, "/metrics").1));
        check_alerts(&scrapes, &scrapes, &[]).is_ok()
    });
    for (stopped, expected) in [
        (0..2, &["NoGateway", "ProcessDown"][..]),
        (0..1, &["ProcessDown"]),
        (2..3, &["ProcessDown"]),
        (3..4, &[]),
    ] {
        let mut after = scrapes.clone();
        after[stopped].fill(Scrape::new());
        check_alerts(&scrapes, &after, expected).unwrap();
    }
}
