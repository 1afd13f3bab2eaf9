//! The shipped alert rules and dashboard agree with what the programs export.

use super::alert_rules::{Scrape, check_alerts, check_series, parse_scrape};
use super::measured_feed::{MeasuredFeed, Route};
use super::*;
use crate::identity::enrolment::{create_enrol_command, get_server_address, run_cert};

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

#[test]
fn a_short_certificate_raises_an_alert_unless_a_server_renews_it() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let address = std::net::SocketAddr::from((testbed.ip(), 30000));
    let config = toml::toml! { metrics_listen = (format!("{address}")) };
    testbed.agents[0].merge_config(config).unwrap();
    let assert_alerts = |testbed: &mut trenza_testbed::Testbed, expected: &[&str]| {
        testbed.agents[0].start().unwrap();
        // The agent first judges its certificate after 400 ms.
        std::thread::sleep(std::time::Duration::from_secs(1));
        wait_for_status(
            &testbed.agents[0],
            "/credentials/expires_soon",
            !expected.is_empty(),
        );
        let mut scrapes = [parse_scrape(&get_http(address, "/metrics").1)];
        scrapes[0].retain(|series, _| series.starts_with("trenza_certificate_"));
        scrapes[0].insert("trenza_feeds_interrupted".into(), 0.0);
        check_alerts(&scrapes, &scrapes, expected).unwrap();
        testbed.agents[0].kill();
    };
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew --validity-days 20",
    );
    assert_alerts(&mut testbed, &["CertificateExpiring"]);
    let arguments = format!(
        "serve --validity-days 20 --listen {}",
        get_server_address(&testbed)
    );
    let _server =
        trenza_testbed::Process::spawn(&mut create_cert_command(&testbed, &arguments)).unwrap();
    let token = run_cert(&testbed, "token --name van");
    let mut enrol = create_enrol_command(&mut testbed, token.as_bytes());
    wait_until("the enrolment", || enrol.output().unwrap().status.success());
    assert_alerts(&mut testbed, &[]);
}

#[test]
fn messages_that_an_unreachable_vehicle_has_dropped_raise_an_alert() {
    for (counts, instances, is_expected) in [
        ("0x5 _x30 5x40", "1x5 _x30 1x40", true),
        ("_x36 5x40", "_x36 1x40", true),
        ("0x5 _x30 0x40", "1x5 _x30 2x40", false),
    ] {
        check_dropped_messages(0, counts, instances, is_expected);
    }
    // The first five messages have had their alert by then.
    check_dropped_messages(20, "5x25 _x30 5x40", "1x25 _x30 2x40", true);
    check_dropped_messages(20, "5x25 _x30 5x40", "1x25 _x30 1x40", false);
}

fn check_dropped_messages(start_min: u32, counts: &str, instances: &str, is_expected: bool) {
    let series = [
        (
            r#"trenza_service_dropped_messages_total{job="a",instance="b",service="c"}"#,
            counts,
        ),
        (r#"trenza_agent_instance{job="a",instance="b"}"#, instances),
        ("trenza_feeds_interrupted", "0x100"),
    ];
    let series =
        series.map(|(series, values)| serde_json::json!({"series": series, "values": values}));
    let expected = Vec::from_iter(is_expected.then_some("MessagesDropped"));
    check_series(series.into(), start_min, &expected).unwrap();
}
