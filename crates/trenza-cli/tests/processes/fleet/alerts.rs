//! The shipped alert rules and dashboard name only what the programs export.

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
