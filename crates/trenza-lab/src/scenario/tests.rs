use super::*;

const PEAK: &str = include_str!("../../../../scenarios/peak.toml");

#[test]
fn status_fills_a_vehicle_to_75_flows() {
    let scenario = Scenario::parse(PEAK).unwrap();
    for group in &scenario.vehicle_groups {
        assert_eq!(scenario.list_flows(group).len(), 75);
    }
}

#[test]
fn serialized_scenario_parses_to_itself() {
    let scenario = Scenario::parse(PEAK).unwrap();
    let text = toml::to_string(&scenario).unwrap();
    assert_eq!(Scenario::parse(&text).unwrap(), scenario);
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let text = format!("\u{feff}{}", PEAK.replace('\n', "\r\n"));
    assert_eq!(
        Scenario::parse(&text).unwrap(),
        Scenario::parse(PEAK).unwrap()
    );
}

#[test]
fn errors_name_the_key_or_value() {
    for (original, replacement, expected) in [
        ("seed = 7001", "seed = 1\nspeed = 2", "speed"),
        (
            "schema_version = 1",
            "schema_version = 2",
            "schema_version is 2",
        ),
        ("rtt_ms = 30", "rtt = 30", "rtt"),
        ("rtt_ms = 30", "", "missing key `rtt_ms`"),
        ("rtt_ms = 30", "rtt_ms = nan", "`rtt_ms` = NaN"),
        (
            "interval_ms = 20",
            "interval_ms = 20\nfile_bytes = 1",
            "file_bytes",
        ),
        ("interval_ms = 20", "interval_ms = 0", "interval_ms is 0"),
        ("node_index = 2", "node_index = 2\nmode = \"port\"", "mode"),
        ("node_index = 2", "node_index = 3", "node_index is 3"),
        ("node_crash", "node_reboot", "node_reboot"),
        ("wifi = \"wifi\"", "wifi = \"wlan\"", "wlan"),
        (
            "connection_count = 75",
            "connection_count = 7",
            "connection_count is 7",
        ),
        ("saved_percent", "stored_percent", "stored_percent"),
        ("[40, 88]", "[88, 40]", "window_s"),
    ] {
        let error = Scenario::parse(&PEAK.replacen(original, replacement, 1)).unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.contains(expected),
            "{expected:?} is not in {message:?}"
        );
    }
}
