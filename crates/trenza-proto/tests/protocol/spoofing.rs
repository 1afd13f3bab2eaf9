//! An observer without keys copies a vehicle's packets and sends them from other addresses.

mod former_observer;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trenza_emulator::{Direction, Packet, RebindMode, Spoofing};
use trenza_proto::{Class, FourTuple, InterfaceId};

use crate::feed::{Feed, get_recovery_bound, measure_rate, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, get_node_address, milliseconds};

fn get_forged_address(port: u16) -> SocketAddr {
    ([127, 9, 9, 9], port).into()
}

fn start_spoofing(network: &mut Network, probability: f64, offset_seconds: f64, corrupted: bool) {
    for (index, link) in network.links.iter_mut().enumerate() {
        let source = get_forged_address(1 + index as u16);
        link.set_spoofing(
            network.now,
            Some(Spoofing {
                source,
                probability,
                offset_seconds,
                corrupted,
            }),
        );
    }
    network.capture = Some(Vec::new());
}

/// Checks the amplification limit after every datagram, and that no link has a forged address.
#[track_caller]
fn assert_nothing_diverted(network: &Network) {
    let is_forged = |address: SocketAddr| address.ip() == get_forged_address(0).ip();
    let mut credits = HashMap::<_, i64>::new();
    for (direction, packet) in network.capture.iter().flatten() {
        let length = packet.payload.len() as i64;
        let (address, change) = match direction {
            Direction::Uplink => (packet.source, 3 * length),
            Direction::Downlink => (packet.destination, -length),
        };
        if is_forged(address) {
            let credit = credits.entry(address).or_default();
            *credit += change;
            assert!(*credit >= 0, "{address} got {} bytes too many", -*credit);
        }
    }
    assert!(!credits.is_empty(), "no forged packet arrived");
    let mut links = network.nodes[0]
        .workers
        .iter()
        .flat_map(|worker| worker.link_stats());
    assert!(!links.any(|link| is_forged(link.route.remote)));
}

fn start_feeds(network: &mut Network, class: Class) -> (Pair, [Feed; 2]) {
    let pair = network.connect(class);
    let mut feeds = [true, false].map(|is_uplink| Feed::start_monitor(network, pair, is_uplink));
    run_feeds(network, &mut feeds, Duration::from_secs(3));
    (pair, feeds)
}

fn take_uplink_capture(network: &mut Network) -> Vec<Packet<Vec<u8>>> {
    let capture = network.capture.replace(Vec::new()).into_iter().flatten();
    capture
        .filter_map(|(direction, packet)| (direction == Direction::Uplink).then_some(packet))
        .collect()
}

#[test]
fn raced_late_and_corrupted_copies_cause_no_stall_or_migration() {
    let mut seed = 0;
    for (rtt, link_count) in [(30, 1), (30, 2), (650, 1)] {
        for (offset, corrupted) in [(-0.01, false), (-0.3, false), (0.01, false), (-0.01, true)] {
            for probability in [0.1, 1.0] {
                seed += 1;
                let links = (0..link_count).map(|_| build_link(2000, rtt, 3.0));
                let mut network = Setup {
                    seed,
                    ..Setup::new(links, 1, 2)
                }
                .start();
                let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
                start_spoofing(&mut network, probability, offset, corrupted);
                let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(20));
                assert!(age < get_recovery_bound(rtt), "seed {seed}: {age:?}");
                assert_nothing_diverted(&network);
                assert!(
                    network.nodes[0]
                        .workers
                        .iter()
                        .all(|worker| worker.stats().migrations == 0)
                );
            }
        }
    }
}

#[test]
fn raced_copies_do_not_slow_a_transfer() {
    for (is_uplink, probability) in [(true, 1.0), (true, 0.1), (false, 1.0), (false, 0.1)] {
        let mut network = Setup::new([build_link(10_000, 60, 1.0)], 1, 1).start();
        let pair = network.connect(Class::Bulk);
        start_spoofing(&mut network, probability, -0.02, false);
        let mut feed = Feed::start_transfer(&mut network, pair, is_uplink);
        measure_rate(&mut network, &mut feed, Duration::from_secs(3));
        let rate = measure_rate(&mut network, &mut feed, Duration::from_secs(5));
        assert!(
            rate > 8000,
            "uplink {is_uplink}, probability {probability}: {rate} kbit/s"
        );
        assert_nothing_diverted(&network);
    }
}

#[test]
fn rebinding_is_followed_while_every_packet_is_raced() {
    for seed in 0..10 {
        let mut network = Setup {
            seed,
            ..Setup::new([build_link(2000, 60, 3.0)], 1, 2)
        }
        .start();
        let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
        start_spoofing(&mut network, 1.0, -0.01, false);
        for _ in 0..5 {
            network.links[0].rebind(network.now, RebindMode::AddressAndPort);
            let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(4));
            assert!(age < get_recovery_bound(60), "seed {seed}: {age:?}");
        }
        assert_nothing_diverted(&network);
    }
}

#[test]
fn connects_and_opens_paths_while_every_packet_is_raced() {
    for retry_threshold in [0, 1000] {
        let mut setup = Setup::new([30, 60].map(|rtt| build_link(2000, rtt, 0.0)), 1, 4);
        setup.servers[0].limits.retry_threshold = retry_threshold;
        let mut network = setup.start();
        start_spoofing(&mut network, 1.0, -0.01, false);
        let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
        network.set_black_hole(0, true);
        assert!(
            run_feeds(&mut network, &mut feeds, Duration::from_secs(5)) < get_recovery_bound(60)
        );
        assert_nothing_diverted(&network);
    }
}

#[test]
fn replay_of_a_whole_connection_changes_nothing() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(2000, rtt, 0.0)), 1, 4).start();
    network.capture = Some(Vec::new());
    let (_, mut feeds) = start_feeds(&mut network, Class::Realtime);
    let count_connections = |network: &Network| {
        network.nodes[0]
            .workers
            .iter()
            .map(|worker| worker.stats().connection_count)
            .sum::<usize>()
    };
    let connection_count = count_connections(&network);
    for (index, packet) in take_uplink_capture(&mut network).into_iter().enumerate() {
        for source in [get_forged_address(index as u16), packet.source] {
            network.deliver_to_node(source, packet.destination, &mut packet.payload.clone());
        }
    }
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(20)) < milliseconds(20));
    assert_nothing_diverted(&network);
    assert_eq!(count_connections(&network), connection_count);
}

/// RFC 9000 section 21.11.
#[test]
fn no_worker_or_other_node_reveals_the_reset_token_of_a_live_connection() {
    for seed in 0..8 {
        let mut network = Setup {
            seed,
            ..Setup::new([build_link(2000, 30, 0.0)], 2, 4)
        }
        .start();
        network.capture = Some(Vec::new());
        let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
        let packets = take_uplink_capture(&mut network);
        for (index, packet) in packets.iter().cycle().take(20 * packets.len()).enumerate() {
            // The packet is unchanged, or has one other byte in its connection ID or after it.
            let mut payload = packet.payload.clone();
            payload[1 + index / packets.len()] ^= index as u8 % 4;
            let now = network.instant();
            for (node, worker) in (0..2).flat_map(|node| (0..4).map(move |worker| (node, worker))) {
                let local_ip = Some(get_node_address(node).ip());
                let route = FourTuple {
                    interface: InterfaceId(0),
                    local_ip,
                    remote: get_forged_address(1),
                };
                network.nodes[node].workers[worker].handle_datagram(
                    now,
                    route,
                    &mut payload.clone(),
                );
            }
            network.run_for(Duration::ZERO);
        }
        let answers = network
            .capture
            .take()
            .unwrap()
            .into_iter()
            .map(|(_, packet)| packet);
        let route = FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: get_node_address(0),
        };
        let mut answer_count = 0;
        for mut answer in answers.filter(|packet| packet.destination == get_forged_address(1)) {
            network
                .client
                .handle_datagram(network.instant(), route, &mut answer.payload);
            answer_count += 1;
        }
        assert!(answer_count > 0);
        assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(1)) < milliseconds(20));
    }
}

/// Runs `feeds` for `duration`, and calls `intercept` with what crosses the node's interface.
fn run_with_interception(
    network: &mut Network,
    feeds: &mut [Feed],
    duration: Duration,
    mut intercept: impl FnMut(&mut Network, Packet<Vec<u8>>),
) -> Duration {
    let mut worst_age = Duration::ZERO;
    for _ in 0..duration.as_millis() / 2 {
        network.capture = Some(Vec::new());
        worst_age = worst_age.max(run_feeds(network, feeds, milliseconds(2)));
        for (_, packet) in network.capture.take().unwrap() {
            intercept(network, packet);
        }
    }
    worst_age
}

/// An observer that also forwards the node's packets passes validation (RFC 9000 section 9.3.3). It
/// gets the path only while the vehicle's address seems dead, and loses it when it stops forwarding.
#[test]
fn observer_that_forwarded_a_challenge_cannot_withhold_the_downlink() {
    for seed in 0..24 {
        let (rtt, forwards_challenges, loss) = (
            [60, 650][usize::from(seed % 2)],
            seed % 4 < 2,
            f64::from(seed / 4),
        );
        let mut network = Setup {
            seed,
            ..Setup::new([build_link(2000, rtt, loss)], 1, 1)
        }
        .start();
        let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
        start_spoofing(&mut network, 1.0, -0.01, false);
        let address = network.links[0]
            .list_external_addresses(network.now)
            .next()
            .unwrap();
        let forward = |network: &mut Network, packet: Packet<Vec<u8>>| {
            if packet.destination == get_forged_address(1) {
                network.links[0].send(
                    network.now,
                    Direction::Downlink,
                    Packet {
                        destination: address,
                        ..packet
                    },
                );
            }
        };
        run_with_interception(&mut network, &mut feeds, Duration::from_secs(30), forward);
        assert!(
            loss > 0.0 || network.nodes[0].workers[0].stats().migrations == 0,
            "seed {seed}"
        );
        let age = run_with_interception(
            &mut network,
            &mut feeds,
            Duration::from_secs(30),
            |network, packet| {
                // It cannot read the frames, but a challenge goes to an address without a link.
                let is_validated = network.nodes[0].workers[0]
                    .link_stats()
                    .any(|link| link.route.remote == packet.destination);
                if forwards_challenges && !is_validated {
                    forward(network, packet);
                }
            },
        );
        assert!(age < get_recovery_bound(rtt), "seed {seed}: {age:?}");
    }
}

/// Starts feeds on one link of 60 ms, whose packets an observer races from a second address.
fn start_raced_feeds(seed: u8, loss_percent: f64) -> (Network, [Feed; 2]) {
    let mut setup = Setup::new([build_link(2000, 60, loss_percent)], 1, 1);
    setup.seed = seed;
    let mut network = setup.start();
    let (_, feeds) = start_feeds(&mut network, Class::Realtime);
    start_spoofing(&mut network, 1.0, -0.01, false);
    (network, feeds)
}

/// Runs `feeds` while the observer forwards its packets to the vehicle. Returns for how long the
/// path was at the observer's address, which every second migration leaves.
fn measure_diversion(network: &mut Network, feeds: &mut [Feed], duration: Duration) -> Duration {
    let addresses = network.links[0].list_external_addresses(network.now);
    let destination = addresses.last().unwrap();
    let (mut diversion, mut previous_time) = (Duration::ZERO, network.now);
    run_with_interception(network, feeds, duration, |network, packet| {
        let elapsed = network.now - std::mem::replace(&mut previous_time, network.now);
        let worker = &network.nodes[0].workers[0];
        if worker.stats().migrations % 2 == 1 {
            diversion += elapsed;
        }
        if packet.destination == get_forged_address(1) {
            let packet = Packet {
                destination,
                ..packet
            };
            network.links[0].send(network.now, Direction::Downlink, packet);
        }
    });
    diversion
}

#[test]
fn random_loss_does_not_move_the_path_to_a_forwarding_observer() {
    for seed in 0..12 {
        let (mut network, mut feeds) = start_raced_feeds(seed, 5.0);
        let diversion = measure_diversion(&mut network, &mut feeds, Duration::from_secs(60));
        assert_eq!(diversion, Duration::ZERO, "seed {seed}");
    }
}

#[test]
fn path_returns_from_a_forwarding_observer_once_the_vehicles_address_works() {
    for seed in 0..4 {
        let (mut network, mut feeds) = start_raced_feeds(seed, 1.0);
        measure_diversion(&mut network, &mut feeds, Duration::from_secs(2));
        let address = network.links[0].list_external_addresses(network.now).last();
        for _ in 0..3 {
            network.unreachable_address = address;
            let diversion = measure_diversion(&mut network, &mut feeds, Duration::from_secs(15));
            assert!(diversion > Duration::from_secs(13), "seed {seed}");
            network.unreachable_address = None;
            let diversion = measure_diversion(&mut network, &mut feeds, Duration::from_secs(5));
            assert!(
                diversion < get_recovery_bound(60),
                "seed {seed}: {diversion:?}"
            );
        }
    }
}

#[test]
fn rebinding_is_followed_during_a_flood_of_replays() {
    for (address_count, rtt) in [1, 5, 60_000]
        .into_iter()
        .flat_map(|count| [(count, 60), (count, 650)])
    {
        let mut network = Setup::new([build_link(2000, rtt, 0.0)], 1, 1).start();
        let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
        let old_address = network.links[0]
            .list_external_addresses(network.now)
            .next()
            .unwrap();
        network.links[0].rebind(network.now, RebindMode::AddressAndPort);
        let mut ports = (0..address_count).cycle();
        let age = run_with_interception(
            &mut network,
            &mut feeds,
            Duration::from_secs(5),
            |network, packet| {
                if packet.destination == get_node_address(0) {
                    // Port 0 stands for the address that the vehicle has left.
                    for port in ports.by_ref().take(20) {
                        let source = if port == 0 {
                            old_address
                        } else {
                            get_forged_address(port)
                        };
                        network.deliver_to_node(
                            source,
                            packet.destination,
                            &mut packet.payload.clone(),
                        );
                    }
                }
            },
        );
        assert!(
            age < get_recovery_bound(rtt),
            "{address_count} addresses, RTT {rtt} ms: {age:?}"
        );
    }
}

/// Copies a link's packets from an unknown address, or from one that the vehicle has or once had.
fn spoof_at_random(network: &mut Network, sources: &mut Vec<SocketAddr>, rng: &mut StdRng) {
    let now = network.now;
    for link in &mut network.links {
        sources.extend(link.list_external_addresses(now));
    }
    for link in &mut network.links {
        let spoofing = Spoofing {
            source: *sources.choose(rng).unwrap(),
            probability: *[0.0, 0.1, 0.5, 1.0].choose(rng).unwrap(),
            offset_seconds: *[-0.3, -0.01, 0.001, 0.1].choose(rng).unwrap(),
            corrupted: false,
        };
        link.set_spoofing(now, Some(spoofing));
    }
}

#[test]
fn copies_from_the_vehicles_other_addresses_cause_no_stall() {
    for seed in (0..24).chain([194]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rtt = *[30, 200, 650].choose(rng).unwrap();
        let links = [0; 2].map(|_| build_link(2000, rtt, 1.0));
        let mut network = Setup {
            seed: seed as u8,
            ..Setup::new(links, 1, 1)
        }
        .start();
        let (mut sources, mut feeds) = (vec![get_forged_address(1); 4], Vec::new());
        for round in 0..8 {
            spoof_at_random(&mut network, &mut sources, rng);
            if round < 3 {
                let pair = network.connect(Class::Standard);
                feeds.extend(
                    [true, false]
                        .map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink)),
                );
                run_feeds(&mut network, &mut feeds, Duration::from_secs(6));
                continue;
            }
            let (link, is_failure) = (rng.random_range(0..2), rng.random());
            network.links[link].rebind(network.now, RebindMode::AddressAndPort);
            network.set_black_hole(1 - link, is_failure);
            run_feeds(&mut network, &mut feeds, Duration::from_secs(6));
            let gap = feeds.iter().map(|feed| feed.worst_gap).max().unwrap();
            assert!(
                gap < get_recovery_bound(rtt),
                "seed {seed}, round {round}: {gap:?}"
            );
            network.set_black_hole(1 - link, false);
            run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
        }
    }
}

#[test]
fn rebinding_is_followed_while_the_forged_source_keeps_changing() {
    for (rtt, period_ms) in [(30, 400), (30, 100), (650, 100)] {
        let mut network = Setup::new([build_link(2000, rtt, 0.0)], 1, 1).start();
        let (_, mut feeds) = start_feeds(&mut network, Class::Standard);
        for port in 1..60 {
            let spoofing = Spoofing {
                source: get_forged_address(port),
                probability: 1.0,
                offset_seconds: -0.005,
                corrupted: false,
            };
            network.links[0].set_spoofing(network.now, Some(spoofing));
            if port == 10 {
                network.links[0].rebind(network.now, RebindMode::AddressAndPort);
            }
            let age = run_feeds(&mut network, &mut feeds, milliseconds(period_ms));
            assert!(age < milliseconds(200 + 3 * rtt), "RTT {rtt} ms: {age:?}");
        }
        assert_eq!(network.nodes[0].workers[0].stats().migrations, 1);
    }
}
