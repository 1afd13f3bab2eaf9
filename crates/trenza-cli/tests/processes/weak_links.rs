//! The feed's age through the agent while its last regular link answers but cannot carry it.

use std::thread::sleep;
use std::time::Duration;

use toml::toml;
use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{Feed, FeedRate, LinkSpec, Service, Testbed, TestbedConfig};

use crate::operations::*;
use crate::support::{PROGRAM, finish_feeds};

const LINK_A: usize = 0;
const LINK_B: usize = 1;
const SATELLITE: usize = 2;

fn build_link(rate_kbit_s: u64, rtt_ms: u64, loss_probability: f64) -> LinkConfig {
    let rate = 1000 * rate_kbit_s;
    LinkConfig::new(rate, rate, Duration::from_millis(rtt_ms))
        .with_channels(|channel| channel.loss_probability = loss_probability)
}

fn start_vehicle() -> Testbed {
    let links = [
        ("a", 10_000, 30),
        ("b", 10_000, 60),
        ("satellite", 256, 650),
    ];
    let links = links.map(|(name, rate_kbit_s, rtt_ms)| LinkSpec {
        name,
        backup: name == "satellite",
        config: build_link(rate_kbit_s, rtt_ms, 0.0),
    });
    let mut testbed = Testbed::new(TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 1,
        links: links.into(),
        seed: 1,
    })
    .unwrap();
    let metrics_listen = format!("{}:30000", testbed.ip());
    testbed.agents[0]
        .merge_config(toml! { metrics_listen = metrics_listen })
        .unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/links/2/state", "healthy");
    // The gateway validates the satellite link in further round trips.
    sleep(Duration::from_secs(2));
    testbed
}

fn set_link_b(testbed: &Testbed, config: LinkConfig) {
    testbed
        .network
        .update_link(0, LINK_B, |link, now| link.set_config(now, config));
}

fn check_weak_link(weak_link: LinkConfig) {
    let mut testbed = start_vehicle();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let feeds = [Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap()];
    sleep(Duration::from_secs(1));
    testbed.network.set_outage(0, LINK_A, &Direction::BOTH);
    set_link_b(&testbed, weak_link);
    sleep(Duration::from_secs(12));
    let uses_backup = || get_status(&testbed.agents[0])["realtime"]["uses_backup"] == true;
    assert!(uses_backup());
    let ages = feeds[0].get_report().ages;
    let [median, worst] =
        [0.5, 1.0].map(|quantile| Duration::from_micros(ages.value_at_quantile(quantile)));
    println!("median age {median:?}, worst {worst:?}");
    assert!(worst < testbed.network.links[LINK_B].recovery_bound());

    set_link_b(&testbed, build_link(10_000, 60, 0.0));
    wait_until("the release of the backup", || !uses_backup());
    finish_feeds(&testbed, &feeds);
}

#[test]
fn feed_uses_the_satellite_while_the_last_modem_is_throttled() {
    check_weak_link(build_link(48, 200, 0.0));
}

#[test]
fn feed_uses_the_satellite_while_the_last_modem_is_lossy() {
    check_weak_link(build_link(10_000, 200, 0.4));
}

#[test]
fn agent_is_not_ready_while_its_feed_is_past_the_bound() {
    let mut testbed = start_vehicle();
    let agent_http = (testbed.ip(), 30000).into();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let _feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();
    wait_until("readiness", || get_http(agent_http, "/readyz").0 == 200);
    for link_index in [LINK_A, SATELLITE] {
        testbed.network.set_outage(0, link_index, &Direction::BOTH);
    }
    set_link_b(&testbed, build_link(48, 60, 0.0));
    wait_until("an age of 2 s on a working connection", || {
        let status = get_status(&testbed.agents[0]);
        status["realtime"]["age_ms"].as_f64() > Some(2000.0)
            && status["forwards"][0]["state"] == "connected"
    });
    assert_eq!(get_http(agent_http, "/readyz").0, 503);
    assert!(
        get_http(agent_http, "/metrics")
            .1
            .contains("\ntrenza_realtime_late 1.0\n")
    );
    let text = run_successfully(&mut testbed.agents[0].create_command("status"));
    assert!(text.contains("past the bound"), "{text}");

    set_link_b(&testbed, build_link(10_000, 60, 0.0));
    wait_until("readiness", || get_http(agent_http, "/readyz").0 == 200);
}

#[test]
fn upload_that_needs_longer_for_one_part_than_its_timeout_is_saved() {
    let mut testbed = start_vehicle();
    testbed.network.set_outage(0, LINK_A, &Direction::BOTH);
    set_link_b(&testbed, build_link(256, 60, 0.0));
    let content = generate_bytes(250_000);
    run_successfully(create_send_command(&testbed, "scan", &content).arg("--timeout-s=5"));
    assert!(std::fs::read(testbed.get_upload_path(0, "scan")).unwrap() == content);
}
