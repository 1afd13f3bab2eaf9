//! A vehicle's choice among gateways that report an overload.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trenza_proto::pki::Role;
use trenza_proto::tls::build_client_tls;
use trenza_proto::{Class, InputQueue, InputSample};

use crate::network::{AUTHORITY, Setup, build_link, get_node_address, milliseconds};
use crate::sites::Vehicle;

/// A worker with fewer clients reports nothing.
const CLIENT_COUNT: usize = 12;

struct Cluster {
    vehicle: Vehicle,
    overloaded_nodes: Vec<usize>,
    queue_delay: Duration,
    /// The vehicle sends a datagram of this class every 50 ms.
    class: Option<Class>,
    /// Each primary with the time at which it was first seen.
    primaries: Vec<(Duration, usize)>,
}

impl Cluster {
    /// Each letter of `sites` is the site of one node, best first, and `-` is a node without one.
    fn start(sites: &str, seed: u8) -> Self {
        let mut setup = Setup::new([build_link(10_000, 30, 0.0)], sites.len() as u8, 1);
        setup.seed = seed;
        Arc::make_mut(&mut setup.client.transport).idle_timeout = Duration::from_secs(86_400);
        for (config, site) in setup.servers.iter_mut().zip(sites.chars()) {
            config.site = (site != '-').then(|| site.to_string().parse().unwrap());
            config.transport = setup.client.transport.clone();
        }
        let mut network = setup.start();
        let config = network.client_config.clone();
        for index in 0..CLIENT_COUNT {
            let credentials = AUTHORITY.issue_credentials(Role::Vehicle, &format!("other-{index}"));
            network.client_config.tls = build_client_tls(&credentials.unwrap()).unwrap().into();
            for node in 0..sites.len() {
                network.client_config.gateways = vec![vec![get_node_address(node)]];
                network.restart_client();
                network.connect(Class::Standard);
            }
        }
        network.client_config = config;
        network.restart_client();
        let mut cluster = Self {
            vehicle: Vehicle::new(network),
            overloaded_nodes: Vec::new(),
            queue_delay: milliseconds(30),
            class: Some(Class::Video),
            primaries: Vec::new(),
        };
        assert_eq!(cluster.run_for(10, &[]), [0]);
        cluster
    }

    fn run_step(&mut self) {
        let network = &mut self.vehicle.network;
        let now = network.instant();
        for (index, node) in network.nodes.iter_mut().enumerate() {
            let has_backlog = self.overloaded_nodes.contains(&index);
            let sample = InputSample {
                delay: self.queue_delay * u32::from(has_backlog),
                drop_count: 0,
                has_backlog,
            };
            for worker in &mut node.workers {
                worker.record_input(now, InputQueue::General, sample);
            }
        }
        if let Some((class, handle)) = self.class.zip(self.vehicle.connections[0]) {
            let _ = (network.borrow_client(handle)).send_datagram(vec![0; 50].into(), class, None);
        }
        network.server_events.clear();
        network.server_datagrams.clear();
        self.vehicle.run_step();
        if let Some([primary, _]) = self.vehicle.find_nodes()
            && self
                .primaries
                .last()
                .is_none_or(|(_, last)| *last != primary)
        {
            self.primaries.push((self.vehicle.network.now, primary));
        }
    }

    /// Returns the nodes that have become the primary.
    fn run_for(&mut self, seconds: u64, overloaded_nodes: &[usize]) -> Vec<usize> {
        self.overloaded_nodes = overloaded_nodes.to_vec();
        let count = self.primaries.len();
        (0..20 * seconds).for_each(|_| self.run_step());
        Vec::from_iter(self.primaries[count..].iter().map(|(_, node)| *node))
    }

    fn count_connections(&mut self) -> usize {
        let nodes = 0..self.vehicle.network.nodes.len();
        nodes
            .map(|node| self.vehicle.count_open_connections(node))
            .sum()
    }

    fn count_handshakes(&self) -> u64 {
        self.vehicle.count_handshakes().iter().sum()
    }
}

const NO_MOVE: [usize; 0] = [];

#[test]
fn vehicle_leaves_an_overloaded_gateway_and_returns_later_each_time() {
    let mut cluster = Cluster::start("---", 0);
    assert_eq!(cluster.run_for(27, &[0]), [1]);
    assert_eq!(cluster.run_for(275, &[]), NO_MOVE);
    assert_eq!(cluster.run_for(700, &[]), [0]);
    assert_eq!(cluster.run_for(90, &[0]), [1]);
    assert_eq!(cluster.run_for(500, &[]), NO_MOVE);
    assert_eq!(cluster.run_for(1400, &[]), [0]);
}

#[test]
fn vehicle_passes_overloaded_and_crashed_gateways_and_moves_once() {
    for seed in 0..4 {
        let mut cluster = Cluster::start("-----", seed);
        cluster.vehicle.crash_nodes(&[2]);
        assert_eq!(cluster.run_for(65, &[0, 1, 3]), [4], "seed = {seed}");
        assert_eq!(cluster.run_for(120, &[]), NO_MOVE, "seed = {seed}");
    }
}

#[test]
fn vehicle_stays_and_dials_rarely_while_every_gateway_is_overloaded() {
    let mut cluster = Cluster::start("----", 0);
    let handshake_count = cluster.count_handshakes();
    assert_eq!(cluster.run_for(300, &[0, 1, 2, 3]), NO_MOVE);
    let count = cluster.count_handshakes() - handshake_count;
    assert!(count <= 12, "{count} handshakes");
}

#[test]
fn vehicle_avoids_a_gateway_that_answers_late_without_a_report() {
    let mut cluster = Cluster::start("--", 0);
    cluster.overloaded_nodes = vec![0];
    for index in 0..400 {
        // The vehicle cannot tell this delay from a queue at node 1.
        let config = build_link(10_000, if index % 40 < 6 { 30 } else { 70 }, 0.0);
        let network = &mut cluster.vehicle.network;
        network.links[0].set_config(network.now, config);
        cluster.run_step();
    }
    assert_eq!(cluster.primaries.len(), 1, "{:?}", cluster.primaries);
}

#[test]
fn vehicle_leaves_although_its_feed_has_claimed_the_standby() {
    for (sites, expected) in [("---", 1), ("aba", 2)] {
        let mut cluster = Cluster::start(sites, 0);
        for _ in 0..27 {
            let network = &mut cluster.vehicle.network;
            network.client.keep_standby(network.instant());
            cluster.run_for(1, &[0]);
        }
        assert_eq!(cluster.primaries.last().unwrap().1, expected, "{sites}");
    }
}

#[test]
fn vehicle_leaves_a_gateway_that_has_a_long_queue_once_a_second() {
    let mut cluster = Cluster::start("--", 0);
    cluster.queue_delay = milliseconds(100);
    for index in 0..600 {
        cluster.overloaded_nodes = Vec::from_iter((index % 21 < 4).then_some(0));
        cluster.run_step();
    }
    assert_eq!(cluster.primaries.last().unwrap().1, 1);
}

#[test]
fn short_overloads_cause_no_move() {
    let mut cluster = Cluster::start("---", 0);
    for _ in 0..20 {
        assert_eq!(cluster.run_for(4, &[0]), NO_MOVE);
        assert_eq!(cluster.run_for(15, &[]), NO_MOVE);
    }
}

#[test]
fn only_a_vehicle_with_a_feed_video_or_uploads_moves() {
    for (class, expected) in [
        (None, &[][..]),
        (Some(Class::Standard), &[]),
        (Some(Class::Realtime), &[1]),
        (Some(Class::Bulk), &[1]),
    ] {
        let mut cluster = Cluster::start("--", 0);
        cluster.class = class;
        cluster.run_for(2, &[]);
        assert_eq!(cluster.run_for(60, &[0]), expected, "{class:?}");
    }
}

#[test]
fn vehicle_prefers_its_own_site_to_that_of_its_standby() {
    let mut cluster = Cluster::start("aba", 0);
    assert_eq!(cluster.run_for(30, &[0]), [2]);
    assert_eq!(cluster.vehicle.find_nodes(), Some([2, 1]));
}

#[test]
fn restart_of_the_overloaded_gateway_brings_the_vehicle_back() {
    let mut cluster = Cluster::start("---", 0);
    assert_eq!(cluster.run_for(60, &[0]), [1]);
    cluster.vehicle.network.restart_node(0);
    assert_eq!(cluster.run_for(120, &[]), [0]);
}

#[test]
fn throttled_vehicle_returns_to_its_restarted_gateway_within_12_s() {
    for seed in 0..8 {
        let mut cluster = Cluster::start("---", seed);
        cluster.vehicle.crash_nodes(&[0]);
        assert_eq!(cluster.run_for(15, &[]), [1], "seed = {seed}");
        assert_eq!(cluster.run_for(60, &[1, 2]), NO_MOVE, "seed = {seed}");
        cluster.vehicle.network.restart_node(0);
        assert_eq!(cluster.run_for(12, &[1, 2]), [0], "seed = {seed}");
    }
}

#[test]
fn only_a_move_to_a_worse_gateway_delays_the_next_and_each_doubles_that() {
    let mut cluster = Cluster::start("--", 0);
    assert_eq!(cluster.run_for(27, &[0]), [1]);
    assert_eq!(cluster.run_for(30, &[1]), NO_MOVE);
    assert_eq!(cluster.run_for(55, &[1]), [0]);
    assert_eq!(cluster.run_for(27, &[0]), [1]);
    assert_eq!(cluster.run_for(90, &[1]), NO_MOVE);
}

#[test]
fn earlier_move_does_not_keep_a_vehicle_from_its_restarted_gateway() {
    let mut cluster = Cluster::start("---", 0);
    cluster.vehicle.crash_nodes(&[0]);
    assert_eq!(cluster.run_for(15, &[]), [1]);
    assert_eq!(cluster.run_for(60, &[1]), [2]);
    cluster.vehicle.network.restart_node(0);
    assert_eq!(cluster.run_for(90, &[]), [0]);
}

#[test]
fn random_overloads_cause_few_moves_and_leave_no_connection_behind() {
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed.into());
        let sites = ["--", "----", "aabb", "abab"][usize::from(seed % 4)];
        let mut cluster = Cluster::start(sites, seed);
        let (mut history, connection_count) = (Vec::new(), cluster.count_connections());
        while cluster.vehicle.network.now < Duration::from_secs(400) {
            let nodes = Vec::from_iter((0..sites.len()).filter(|_| random.random_bool(0.5)));
            let start = cluster.vehicle.network.now;
            cluster.run_for(random.random_range(1..40), &nodes);
            history.push((start..cluster.vehicle.network.now, nodes));
        }
        cluster.run_for(20, &[]);
        for pair in cluster.primaries.windows(2) {
            let [(_, previous), (time, next)] = [pair[0], pair[1]];
            let mut recent = (history.iter()).filter(|(period, _)| {
                period.start < time && time < period.end + milliseconds(5000)
            });
            assert!(
                recent.clone().any(|(_, nodes)| !nodes.contains(&next))
                    || time > history.last().unwrap().0.end,
                "seed = {seed}: {pair:?}"
            );
            assert!(
                next < previous || recent.any(|(_, nodes)| nodes.contains(&previous)),
                "seed = {seed}: {pair:?}"
            );
        }
        let primaries = &cluster.primaries;
        assert!(primaries.len() <= 5, "seed = {seed}: {primaries:?}");
        assert_eq!(
            cluster.count_connections(),
            connection_count,
            "seed = {seed}"
        );
    }
}
