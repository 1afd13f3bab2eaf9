//! Gateways and connectors in different sites.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use toml::toml;
use trenza_emulator::{Direction, LinkConfig, Relay, RelayLink, RelayRoute};
use trenza_testbed::{Feed, FeedRate, Node, Service, Testbed};

use super::gateway_faults::WARM_UP_DURATION;
use crate::operations::*;

const SITES: [&str; 2] = ["east", "west"];

fn set_site(node: &mut Node, site: &str) {
    node.merge_config(toml! { site = site }).unwrap();
}

#[test]
fn new_streams_use_their_gateways_site_and_open_ones_keep_their_connector() {
    const VEHICLE_COUNT: u8 = 8;
    let mut testbed = create_clean_testbed(2, VEHICLE_COUNT, 200);
    testbed.add_connectors(2).unwrap();
    for nodes in [&mut testbed.gateways, &mut testbed.connectors] {
        (nodes.iter_mut().zip(SITES)).for_each(|(node, site)| set_site(node, site));
    }
    testbed.start().unwrap();
    let connect_locally = |testbed: &Testbed, vehicle, service| {
        let connection = testbed.connect(vehicle, service).unwrap();
        let gateway_index = testbed.find_gateway(vehicle, service).unwrap();
        (connection.gateway_index == gateway_index).then_some(connection)
    };
    let mut open = Vec::new();
    for vehicle in 0..VEHICLE_COUNT.into() {
        for service in [Service::Monitor, Service::Records] {
            open.push(connect_locally(&testbed, vehicle, service).unwrap());
        }
    }
    let lost_index = open[0].gateway_index;
    testbed.gateways[lost_index].kill();
    for connection in &open {
        assert_delivery(&connection.client, &connection.server);
        assert_delivery(&connection.server, &connection.client);
    }
    wait_until("a new stream in the other site", || {
        connect_locally(&testbed, 0, Service::Monitor)
            .is_some_and(|new| new.gateway_index != lost_index)
    });
}

/// What a feed and four transfers in the same direction get from a link of 20 ms and 20 Mbit/s, with a
/// queue of 200 ms, between their gateway and their connector.
#[derive(Debug)]
struct Measurement {
    median_age_ms: u64,
    p99_age_ms: u64,
    goodput_mbit_s: f64,
}

fn measure_link(connector_site: &str, direction: Direction, duration: Duration) -> Measurement {
    const RATE: u64 = 20_000_000;
    let mut testbed = create_clean_testbed(1, 4, 200);
    testbed.add_connectors(1).unwrap();
    let target = testbed.get_connector_address(0);
    let listen = SocketAddr::new(target.ip(), 0);
    let config = LinkConfig::new(RATE, RATE, Duration::from_millis(20));
    let link = RelayLink {
        sources: Vec::new(),
        config: config.with_channels(|channel| channel.queue_bytes = RATE / 8 / 5),
        seed: 1,
    };
    let relay = Relay::start(&[RelayRoute { listen, target }], vec![link]).unwrap();
    let gateway = &mut testbed.gateways[0];
    gateway.remove_config_key("services").unwrap();
    for service in Service::ALL {
        let config = toml! {
            [[services]]
            name = (service.name())
            connectors = [(relay.routes()[0].listen.to_string())]
        };
        gateway.merge_config(config).unwrap();
    }
    set_site(gateway, SITES[0]);
    set_site(&mut testbed.connectors[0], connector_site);
    testbed.start().unwrap();
    let start_feed = |vehicle, service, rate| {
        let connection = testbed.connect(vehicle, service).unwrap();
        match direction {
            Direction::Uplink => Feed::start(&connection.client, &connection.server, rate),
            Direction::Downlink => Feed::start(&connection.server, &connection.client, rate),
        }
        .unwrap()
    };
    let transfers =
        [0, 1, 2, 3].map(|vehicle| start_feed(vehicle, Service::Records, FeedRate::UNLIMITED));
    sleep(WARM_UP_DURATION);
    let count_bytes = || -> u64 {
        transfers
            .iter()
            .map(|each| each.get_report().verified_bytes)
            .sum()
    };
    let feed = start_feed(0, Service::Monitor, FeedRate::MONITOR);
    let first_count = count_bytes();
    sleep(duration);
    let report = feed.get_report();
    assert_eq!(report.end, None);
    Measurement {
        median_age_ms: report.ages.value_at_quantile(0.5) / 1000,
        p99_age_ms: report.ages.value_at_quantile(0.99) / 1000,
        goodput_mbit_s: (count_bytes() - first_count) as f64 * 8e-6 / duration.as_secs_f64(),
    }
}

#[test]
fn transfers_between_sites_keep_the_queue_in_front_of_a_feed_short() {
    for direction in Direction::BOTH {
        let [local, remote] =
            SITES.map(|site| measure_link(site, direction, Duration::from_secs(4)));
        assert!(
            2 * remote.median_age_ms < local.median_age_ms,
            "{remote:?} {local:?}"
        );
        assert!(
            2.0 * remote.goodput_mbit_s > local.goodput_mbit_s,
            "{remote:?} {local:?}"
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn print_ages_between_sites() {
    for direction in Direction::BOTH {
        for site in SITES.repeat(3) {
            let Measurement {
                median_age_ms,
                p99_age_ms,
                goodput_mbit_s,
            } = measure_link(site, direction, Duration::from_secs(10));
            println!(
                "{direction:?} from east to {site}: median {median_age_ms} ms, p99 {p99_age_ms} ms, {goodput_mbit_s:.1} Mbit/s"
            );
        }
    }
}
