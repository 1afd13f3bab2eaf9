//! `cost`, `monthly_limit` and `billing_day`.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use toml::{Table, toml};
use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedRate, Node, Service, Testbed, Upload, wait_for};

use crate::operations::{get_http, get_status, wait_for_status, wait_until};
use crate::support::{create_testbed, finish_feeds, set_outages};

const WIFI: usize = 0;
const CELLULAR_A: usize = 1;
const CELLULAR_B: usize = 2;

/// Replaces the array of tables `key` in the node's file with its edited copy.
pub fn edit_tables(node: &mut Node, key: &str, edit: impl FnOnce(&mut Vec<Table>)) {
    let config: Table = std::fs::read_to_string(node.config_path())
        .unwrap()
        .parse()
        .unwrap();
    let mut tables: Vec<Table> = config[key].clone().try_into().unwrap();
    edit(&mut tables);
    node.remove_config_key(key).unwrap();
    node.merge_config(Table::from_iter([(key.to_owned(), tables.into())]))
        .unwrap();
}

fn create_testbed_with_costs(costs: [i64; 4]) -> Testbed {
    let mut testbed = create_testbed(1, 0.005);
    edit_tables(&mut testbed.agents[0], "links", |links| {
        for (link, cost) in links.iter_mut().zip(costs) {
            link.insert("cost".into(), cost.into());
        }
    });
    testbed
}

fn wait_for_links(testbed: &Testbed) {
    for index in 0..4 {
        wait_for_status(
            &testbed.agents[0],
            &format!("/links/{index}/state"),
            "healthy",
        );
    }
}

/// The bytes that the emulator has been offered on each link in `direction`.
fn count_link_bytes(testbed: &Testbed, direction: Direction) -> [u64; 4] {
    std::array::from_fn(|index| {
        (testbed.network).update_link(0, index, |link, _| link.stats(direction).sent_bytes)
    })
}

/// Each link's share of the bytes that are sent in `direction` while `feed` delivers 3 MB.
fn measure_shares(testbed: &Testbed, feed: &Feed, direction: Direction) -> [f64; 4] {
    let (before, start) = (
        count_link_bytes(testbed, direction),
        feed.get_report().verified_bytes,
    );
    wait_for("3 MB", || {
        Ok((feed.get_report().verified_bytes > start + 3_000_000).then_some(()))
    })
    .unwrap();
    let after = count_link_bytes(testbed, direction);
    let bytes: [f64; 4] = std::array::from_fn(|index| (after[index] - before[index]) as f64);
    let shares = bytes.map(|count| count / bytes.iter().sum::<f64>());
    println!("{direction:?}: shares {shares:.4?}");
    shares
}

fn start_transfer(
    testbed: &Testbed,
    service: Service,
    direction: Direction,
    rate: FeedRate,
) -> Feed {
    let connection = testbed.connect(0, service).unwrap();
    let (sender, receiver) = match direction {
        Direction::Uplink => (&connection.client, &connection.server),
        Direction::Downlink => (&connection.server, &connection.client),
    };
    Feed::start(sender, receiver, rate).unwrap()
}

fn check_bulk_follows_wifi(direction: Direction) {
    let mut testbed = create_testbed_with_costs([0, 1, 2, 50]);
    testbed.start().unwrap();
    wait_for_links(&testbed);
    let transfer = start_transfer(&testbed, Service::Archive, direction, FeedRate::UNLIMITED);
    for (is_wifi_working, expected_link) in [(true, WIFI), (false, CELLULAR_A), (true, WIFI)] {
        let directions = if is_wifi_working {
            &[][..]
        } else {
            &Direction::BOTH
        };
        set_outages(&mut testbed, &[WIFI], directions);
        // The first measurement includes the change.
        measure_shares(&testbed, &transfer, direction);
        assert!(measure_shares(&testbed, &transfer, direction)[expected_link] > 0.97);
    }
    finish_feeds(&testbed, &[transfer]);
}

#[test]
fn upload_uses_only_the_cheapest_working_link() {
    check_bulk_follows_wifi(Direction::Uplink);
}

#[test]
fn download_uses_only_the_cheapest_working_link() {
    check_bulk_follows_wifi(Direction::Downlink);
}

#[test]
fn video_adds_a_dearer_link_only_when_it_needs_it() {
    let mut testbed = create_testbed_with_costs([0, 1, 2, 50]);
    testbed.start().unwrap();
    wait_for_links(&testbed);
    // Wi-Fi has 10 Mbit/s, and the first modem 8.
    for (mbit_s, expected_shares) in [(5, 0.0..0.03), (13, 0.1..0.6)] {
        let rate = FeedRate {
            message_bytes: mbit_s * 5000,
            ..FeedRate::VIDEO
        };
        let video = start_transfer(&testbed, Service::Camera, Direction::Uplink, rate);
        measure_shares(&testbed, &video, Direction::Uplink);
        let shares = measure_shares(&testbed, &video, Direction::Uplink);
        assert!(expected_shares.contains(&shares[CELLULAR_A]));
        assert!(shares[CELLULAR_B] < expected_shares.end / 2.0);
        println!(
            "{mbit_s} Mbit/s: p95 age {} ms",
            video.get_report().ages.value_at_quantile(0.95) / 1000
        );
        finish_feeds(&testbed, &[video]);
    }
}

#[test]
fn feed_keeps_its_copy_on_a_dearer_link_and_then_takes_the_cheapest_backup() {
    let mut testbed = create_testbed_with_costs([0, 5, 9, 50]);
    edit_tables(&mut testbed.agents[0], "links", |links| {
        links[CELLULAR_B].extend(toml! { backup = true cost = 1 });
        links[3].extend(toml! { cost = 2 });
    });
    // The dearer backup is the faster one.
    let fast_link = testbed.network.links[WIFI].config.clone();
    (testbed.network).update_link(0, 3, |link, now| link.set_config(now, fast_link));
    testbed.start().unwrap();
    wait_for_links(&testbed);
    let feed = start_transfer(
        &testbed,
        Service::Monitor,
        Direction::Uplink,
        FeedRate::MONITOR,
    );
    let phases: [(&[usize], _); 2] = [
        (&[], [true, true, false, false]),
        (&[WIFI, CELLULAR_A], [false, false, true, false]),
    ];
    for (failed_links, expected) in phases {
        set_outages(&mut testbed, failed_links, &Direction::BOTH);
        sleep(Duration::from_secs(4));
        let (before, start) = (
            count_link_bytes(&testbed, Direction::Uplink),
            feed.get_report().verified_bytes,
        );
        sleep(Duration::from_secs(4));
        let (after, feed_bytes) = (
            count_link_bytes(&testbed, Direction::Uplink),
            feed.get_report().verified_bytes - start,
        );
        let carries_feed = std::array::from_fn(|index| {
            after[index] - before[index] > feed_bytes * 3 / 4 && !failed_links.contains(&index)
        });
        assert_eq!(carries_feed, expected, "{before:?} to {after:?}");
    }
    finish_feeds(&testbed, &[feed]);
}

fn get_billing(agent: &Node) -> Value {
    get_status(agent)["links"][0]["billing"].take()
}

/// A vehicle whose only link has `monthly_limit = "2 MB"`.
fn create_limited_testbed() -> Testbed {
    let mut testbed = create_testbed(1, 0.0);
    edit_tables(&mut testbed.agents[0], "links", |links| {
        links.truncate(1);
        links[0].extend(toml! { monthly_limit = "2 MB" billing_day = 31 });
    });
    testbed
}

#[test]
fn limit_holds_other_classes_back_through_a_crash_and_never_the_feed() {
    let mut testbed = create_limited_testbed();
    let address = format!("{}:30000", testbed.ip());
    (testbed.agents[0].merge_config(toml! { metrics_listen = (address.as_str()) })).unwrap();
    testbed.start().unwrap();
    let start_monitor = |testbed: &Testbed| {
        Direction::BOTH.map(|direction| {
            start_transfer(testbed, Service::Monitor, direction, FeedRate::MONITOR)
        })
    };
    let feeds = start_monitor(&testbed);
    let transfers = Direction::BOTH.map(|direction| {
        start_transfer(&testbed, Service::Archive, direction, FeedRate::UNLIMITED)
    });
    wait_for_status(&testbed.agents[0], "/links/0/billing/limit_reached", true);
    sleep(Duration::from_secs(3));
    let count_bytes = || {
        transfers
            .each_ref()
            .map(|each| each.get_report().verified_bytes)
    };
    let delivered_bytes = count_bytes();
    sleep(Duration::from_secs(2));
    assert_eq!(count_bytes(), delivered_bytes);
    finish_feeds(&testbed, &feeds);

    // The emulator also counts IP and UDP headers.
    let used_bytes = get_billing(&testbed.agents[0])["used_bytes"]
        .as_f64()
        .unwrap();
    let [uplink, downlink] = Direction::BOTH
        .map(|direction| (testbed.network).update_link(0, WIFI, |link, _| link.stats(direction)));
    let ratio = used_bytes / (uplink.sent_bytes + downlink.delivered_bytes) as f64;
    println!("{used_bytes} bytes used, {ratio:.4} of the emulator's count");
    assert!((0.99..1.01).contains(&ratio));
    assert!(
        testbed.agents[0]
            .read_log()
            .contains("monthly_limit reached")
    );

    testbed.agents[0].start().unwrap();
    assert_eq!(get_billing(&testbed.agents[0])["limit_reached"], true);
    let mut upload = Upload::start(&testbed, 0, "record.bin", 200_000).unwrap();
    let feeds = start_monitor(&testbed);
    sleep(Duration::from_secs(3));
    assert!(!upload.stored_path.exists());
    wait_until("readiness", || {
        get_http(address.parse().unwrap(), "/readyz").0 == 200
    });

    edit_tables(&mut testbed.agents[0], "links", |links| {
        links[0].extend(toml! { monthly_limit = "1 GB" })
    });
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    upload.verify().unwrap();
    finish_feeds(&testbed, &feeds);
}

#[test]
fn limit_applies_while_usage_cannot_be_saved_and_ignores_earlier_months() {
    let mut testbed = create_limited_testbed();
    let address = format!("{}:30000", testbed.ip());
    testbed.agents[0]
        .merge_config(toml! { metrics_listen = (address.as_str()) })
        .unwrap();
    // A directory at the temporary name makes each save fail, also for root.
    let state_directory = testbed.agents[0].state_directory();
    std::fs::create_dir_all(state_directory.join("usage.new")).unwrap();
    let usage =
        r#"{"version":1,"content":{"2020-01":{"wifi":{"sent_bytes":9000000,"received_bytes":0}}}}"#;
    std::fs::write(state_directory.join("usage.json"), usage).unwrap();
    testbed.start().unwrap();
    assert_eq!(get_billing(&testbed.agents[0])["limit_reached"], false);
    let _transfer = start_transfer(
        &testbed,
        Service::Records,
        Direction::Downlink,
        FeedRate::UNLIMITED,
    );
    wait_for_status(&testbed.agents[0], "/links/0/billing/limit_reached", true);
    let fetch_text = |path| get_http(address.parse().unwrap(), path).1;
    let metrics = fetch_text("/metrics");
    assert!(
        metrics.contains("trenza_link_monthly_limit_reached{link=\"wifi\"} 1"),
        "{metrics}"
    );
    assert!(fetch_text("/rate?class=video").contains("\"available_bit_s\":0"));
    let text = testbed.agents[0]
        .create_command("status")
        .output()
        .unwrap()
        .stdout;
    assert!(
        String::from_utf8(text)
            .unwrap()
            .contains("2.00 MB (reached: realtime only)")
    );
}

#[test]
fn a_links_counters_grow_through_a_gateways_stop() {
    let mut testbed = create_testbed(2, 0.0);
    testbed.start().unwrap();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let feed = Feed::start(&monitor.client, &monitor.server, FeedRate::VIDEO).unwrap();
    wait_until("the feed", || feed.get_report().verified_bytes > 500_000);
    let read_counters = |testbed: &Testbed| {
        let status = get_status(&testbed.agents[0]);
        let links = status["links"].as_array().unwrap().iter();
        Vec::from_iter(links.flat_map(|link| {
            ["sent_bytes", "received_bytes", "failure_count"].map(|key| link[key].as_u64().unwrap())
        }))
    };
    let mut previous = read_counters(&testbed);
    let index = testbed.find_gateway(0, Service::Monitor).unwrap();
    testbed.gateways[index].kill();
    for _ in 0..20 {
        sleep(Duration::from_millis(300));
        let counters = read_counters(&testbed);
        let has_grown = (previous.iter().zip(&counters)).all(|(old, new)| old <= new);
        assert!(has_grown, "{previous:?}, then {counters:?}");
        previous = counters;
    }
}
