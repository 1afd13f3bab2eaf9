//! What the second modem and the standby gateway cost, and how soon their failure is noticed.

use std::time::Duration;

use trenza_emulator::{Direction, RebindMode};
use trenza_proto::{Class, ClassSet, InterfaceConfig, InterfaceId, LinkHealth};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, milliseconds};
use crate::standby::{block_node, build_cluster};

const IP_UDP_HEADER_LENGTH: u64 = 28;
const HOURS_PER_MONTH: u64 = 30 * 24;

/// Two modems, a satellite link, three gateways, and a connection of each class.
fn start_vehicle(loss_percent: f64) -> (Network, Pair) {
    start_vehicle_with_policy(loss_percent, InterfaceConfig::default())
}

/// The same with a `policy` of both modems.
fn start_vehicle_with_policy(loss_percent: f64, policy: InterfaceConfig) -> (Network, Pair) {
    let links = [(10_000, 40), (8000, 70), (256, 650)];
    let mut setup = Setup::new(
        links.map(|(rate, rtt)| build_link(rate, rtt, loss_percent)),
        3,
        1,
    );
    setup.client.interfaces[..2].fill(policy);
    setup.client.interfaces[2].backup = true;
    let mut network = setup.start();
    let pairs = Vec::from_iter(policy.classes.iter().map(|class| network.connect(class)));
    network.connect_standby();
    network.run_for(Duration::from_secs(180));
    (network, pairs[0])
}

/// The bytes of all links with their IP and UDP headers, and the satellite link's without them.
fn count_bytes(network: &Network) -> [u64; 2] {
    let stats = network.client.stats();
    let header_bytes = IP_UDP_HEADER_LENGTH * (stats.sent_datagrams + stats.received_datagrams);
    let satellite = network.client.link_stats().filter(|link| link.backup);
    [
        stats.sent_bytes + stats.received_bytes + header_bytes,
        satellite
            .map(|link| link.sent_bytes + link.received_bytes)
            .sum(),
    ]
}

fn check_monthly_budgets(loss_percent: f64) {
    let [modem_mb, satellite_mb] = measure_monthly_usage(&mut start_vehicle(loss_percent).0);
    assert!(
        modem_mb < 700 && satellite_mb < 30,
        "over the monthly budget at {loss_percent}% loss: modems {modem_mb} MB, satellite {satellite_mb} MB"
    );
}

/// The megabytes of the modems and of the satellite link, at the rate of the next hour.
fn measure_monthly_usage(network: &mut Network) -> [u64; 2] {
    let start = count_bytes(network);
    network.run_for(Duration::from_secs(3600));
    let end = count_bytes(network);
    let [total_mb, payload_mb] =
        [0, 1].map(|index| (end[index] - start[index]) * HOURS_PER_MONTH / 1_000_000);
    // Headers add 50 to 70% to the satellite link's payload. The agent's reports need 15 MB.
    [total_mb - payload_mb * 15 / 10 + 15, payload_mb * 17 / 10]
}

#[test]
fn costs_and_class_limits_keep_an_idle_vehicle_within_its_monthly_budgets() {
    for classes in [ClassSet::ALL, [Class::Realtime].into_iter().collect()] {
        let policy = InterfaceConfig {
            backup: false,
            classes,
            cost: 1,
        };
        let usage_mb = measure_monthly_usage(&mut start_vehicle_with_policy(0.0, policy).0);
        assert!(
            usage_mb[0] < 700 && usage_mb[1] < 30,
            "{classes:?}: {usage_mb:?}"
        );
    }
}

#[test]
fn dead_gateway_keeps_an_idle_vehicle_within_its_monthly_budgets_and_is_found_at_its_return() {
    let (mut network, pair) = start_vehicle(0.0);
    network.borrow_client(pair.client).set_movable(true);
    network.nodes[pair.server.node].workers.clear();
    network.run_for(Duration::from_secs(10));
    let replacement = network.connect(Class::Realtime);
    network.borrow_client(replacement.client).set_movable(true);
    network.connect_standby();
    let usage_mb = measure_monthly_usage(&mut network);
    assert!(usage_mb[0] < 700 && usage_mb[1] < 30, "{usage_mb:?}");
    network.restart_node(pair.server.node);
    network.run_for(Duration::from_secs(50));
    assert_eq!(
        network.connect(Class::Realtime).server.node,
        pair.server.node
    );
}

/// A dormant vehicle that has returned to node 0, and the superseded connection that stays on node 1.
fn start_vehicle_with_former_gateway() -> (Network, Pair) {
    let mut network = build_cluster(3).start();
    network.nodes[0].workers.clear();
    let former = network.connect(Class::Realtime);
    network.borrow_client(former.client).allow_supersession();
    network.restart_node(0);
    network.run_for(Duration::from_secs(60));
    let current = network.connect(Class::Realtime);
    assert_eq!([current, former].map(|pair| pair.server.node), [0, 1]);
    network.connect_standby();
    network.run_for(Duration::from_secs(180));
    (network, former)
}

#[test]
fn idle_connection_on_a_former_gateway_keeps_the_bound_after_faults_of_the_modems() {
    let faults: [fn(&mut Network); 6] = [
        |network| network.set_black_hole(0, true),
        |network| block_node(network, 1, &[0], &Direction::BOTH),
        |network| (0..3).for_each(|link| rebind_link(network, link)),
        |network| {
            network.set_black_hole(0, true);
            rebind_link(network, 1);
        },
        |network| {
            rebind_link(network, 0);
            network.set_black_hole(1, true);
        },
        |network| {
            block_node(network, 1, &[0], &Direction::BOTH);
            rebind_link(network, 1);
        },
    ];
    for (index, apply_fault) in faults.into_iter().enumerate() {
        for (phase, is_uplink) in (0..8).flat_map(|phase| [(phase, false), (phase, true)]) {
            let (mut network, pair) = start_vehicle_with_former_gateway();
            network.run_for(milliseconds(770 * phase));
            apply_fault(&mut network);
            let duration = Duration::from_secs(5);
            let mut feeds = [Feed::start(
                &mut network,
                pair,
                is_uplink,
                200,
                2 * duration,
            )];
            let age = run_feeds(&mut network, &mut feeds, duration);
            assert!(
                age < get_recovery_bound(60),
                "fault {index}, phase {phase}, is_uplink {is_uplink}: {age:?}"
            );
        }
    }
}

fn rebind_link(network: &mut Network, link: usize) {
    network.links[link].rebind(network.now, RebindMode::AddressAndPort);
}

#[test]
fn crash_of_a_former_gateway_ends_its_idle_connection_within_3_s() {
    for phase in 0..5 {
        let (mut network, pair) = start_vehicle_with_former_gateway();
        network.run_for(Duration::from_secs(phase));
        network.nodes[1].workers.clear();
        assert!(network.run_until(Duration::from_secs(3), |network| {
            network.borrow_client(pair.client).close_reason().is_some()
        }));
    }
}

#[test]
fn idle_vehicle_stays_within_its_monthly_budgets() {
    check_monthly_budgets(0.0);
    check_monthly_budgets(1.0);
}

#[test]
#[should_panic(expected = "over the monthly budget")]
fn known_issue_idle_vehicle_with_only_lossy_links_stays_within_its_monthly_budgets() {
    check_monthly_budgets(3.0);
}

#[test]
fn failure_of_a_spare_modem_is_noticed_sooner_with_a_feed() {
    for (has_feed, timeout_ms) in [(true, 3000), (false, 26_000)] {
        let (mut network, pair) = start_vehicle(0.0);
        let mut feeds =
            Vec::from_iter(has_feed.then(|| Feed::start_monitor(&mut network, pair, false)));
        run_feeds(&mut network, &mut feeds, milliseconds(4000));
        network.set_black_hole(1, true);
        run_feeds(&mut network, &mut feeds, milliseconds(timeout_ms));
        let has_failed = (network.client.link_stats()).any(|link| {
            link.route.interface == InterfaceId(1) && link.health == LinkHealth::Failed
        });
        assert!(has_failed, "has_feed {has_feed}");
    }
}

#[test]
fn spare_modem_with_an_unnoticed_rebinding_takes_over_within_the_bound() {
    for phase in 0..12 {
        let (mut network, pair) = start_vehicle(0.0);
        network.links[1].rebind(network.now, RebindMode::AddressAndPort);
        network.run_for(milliseconds(3000 + 50 * phase));
        network.set_black_hole(0, true);
        let duration = Duration::from_secs(5);
        let mut feeds = [Feed::start(&mut network, pair, false, 200, 2 * duration)];
        let age = run_feeds(&mut network, &mut feeds, duration);
        assert!(age < get_recovery_bound(70), "phase {phase}: {age:?}");
    }
}

#[test]
fn dormant_vehicle_replaces_a_dead_standby() {
    let (mut network, _) = start_vehicle(0.0);
    network.nodes[1].workers.clear();
    let start = network.now;
    assert_eq!(network.connect_standby().server.node, 2);
    assert!(network.now - start < Duration::from_secs(29));
}

#[test]
fn dormant_vehicle_leaves_a_dead_primary_despite_an_unnoticed_crash_of_the_standby() {
    let (mut network, pair) = start_vehicle(0.0);
    network.nodes[1].workers.clear();
    network.run_for(Duration::from_secs(3));
    network.nodes[0].workers.clear();
    assert!(network.run_until(Duration::from_secs(5), |network| {
        network.borrow_client(pair.client).close_reason().is_some()
    }));
    assert_eq!(network.connect(Class::Realtime).server.node, 2);
}

#[test]
fn one_lost_probe_does_not_fail_a_link_with_a_short_rtt() {
    for rtt in [10, 30, 40] {
        let mut network = Setup::new([build_link(10_000, rtt, 0.0)], 1, 1).start();
        network.connect(Class::Realtime);
        network.run_for(Duration::from_secs(20));
        let sent_count = network.client.stats().sent_datagrams;
        network.set_black_hole(0, true);
        assert!(network.run_until(milliseconds(1000), |network| {
            (network.client.link_stats()).all(|link| link.health == LinkHealth::Suspect)
        }));
        network.set_black_hole(0, false);
        network.run_for(milliseconds(1200));
        let count = network.client.stats().sent_datagrams - sent_count;
        assert!(count <= 4, "RTT {rtt} ms: {count} datagrams");
    }
}
