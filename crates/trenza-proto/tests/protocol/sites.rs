//! The choice of gateways in a cluster with sites, and in a large one.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use trenza_emulator::RebindMode;
use trenza_proto::{Class, ConnectionEvent, ConnectionHandle, DialId, Event};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};
use crate::standby::build_cluster;

/// An application that keeps one movable connection and the standby connection.
pub struct Vehicle {
    pub network: Network,
    /// The primary and the standby.
    pub connections: [Option<ConnectionHandle>; 2],
    dials: [Option<DialId>; 2],
    is_draining: [bool; 2],
}

impl Vehicle {
    /// Each letter of `sites` is the site of one node, best first, and `-` is a node without one.
    fn start(sites: &str) -> Self {
        let mut setup = build_cluster(sites.len() as u8);
        for (config, site) in setup.servers.iter_mut().zip(sites.chars()) {
            config.site = (site != '-').then(|| site.to_string().parse().unwrap());
        }
        Self::new(setup.start())
    }

    pub fn new(network: Network) -> Self {
        Self {
            network,
            connections: [None; 2],
            dials: [None; 2],
            is_draining: [false; 2],
        }
    }

    fn restart(&mut self) {
        let records = self.network.client.list_gateway_records();
        self.network.restart_client();
        self.network.client.restore_gateway_records(records);
        (self.connections, self.dials) = Default::default();
    }

    pub fn run_step(&mut self) {
        self.network.run_for(milliseconds(50));
        let (now, client) = (self.network.instant(), &mut self.network.client);
        for event in self.network.client_events.drain(..) {
            for (index, current) in self.connections.iter_mut().enumerate() {
                match event {
                    Event::Connected { dial, connection } if self.dials[index] == Some(dial) => {
                        if let Some(previous) = current.replace(connection) {
                            client.release_connection(now, previous);
                        }
                        (client.connection(now, connection).unwrap()).set_movable(index == 0);
                        (self.dials[index], self.is_draining[index]) = (None, false);
                    }
                    Event::Connection(handle, ConnectionEvent::Draining)
                        if *current == Some(handle) =>
                    {
                        self.is_draining[index] = true
                    }
                    Event::ConnectFailed { dial, .. } if self.dials[index] == Some(dial) => {
                        self.dials[index] = None
                    }
                    _ => {}
                }
            }
        }
        for (index, dial) in self.dials.iter_mut().enumerate() {
            let connection = self.connections[index].and_then(|id| client.connection(now, id));
            if self.is_draining[index]
                || connection.is_none_or(|each| each.close_reason().is_some())
            {
                dial.get_or_insert_with(|| match index {
                    0 => client.connect(now, Class::Realtime),
                    _ => client.connect_standby(now),
                });
            }
        }
    }

    /// The nodes of the primary and the standby.
    pub fn find_nodes(&mut self) -> Option<[usize; 2]> {
        let [primary, standby] = self.connections.map(|handle| {
            let connection = self.network.borrow_client(handle?);
            connection.gateway_index()
        });
        Some([primary?, standby?]).filter(|_| self.is_draining == [false; 2])
    }

    /// Returns each placement that it has seen.
    fn run_for(&mut self, seconds: u64) -> Vec<[usize; 2]> {
        let (end, mut placements) = (self.network.now + Duration::from_secs(seconds), Vec::new());
        while self.network.now < end {
            self.run_step();
            placements.extend(self.find_nodes());
        }
        placements.dedup();
        placements
    }

    #[track_caller]
    fn expect_nodes(&mut self, seconds: u64, expected: [usize; 2]) {
        let placements = self.run_for(seconds);
        assert_eq!(self.find_nodes(), Some(expected), "{placements:?}");
    }

    pub fn crash_nodes(&mut self, nodes: &[usize]) {
        (nodes.iter()).for_each(|node| self.network.nodes[*node].workers.clear());
    }

    pub fn count_handshakes(&self) -> Vec<u64> {
        let workers = self.network.nodes.iter().map(|node| node.workers.iter());
        Vec::from_iter(workers.map(|each| each.map(|worker| worker.stats().handshakes).sum()))
    }

    pub fn count_open_connections(&mut self, node: usize) -> usize {
        let (now, mut count) = (self.network.instant(), 0);
        for worker in &mut self.network.nodes[node].workers {
            for handle in Vec::from_iter(worker.connection_handles()) {
                count += usize::from(
                    worker
                        .connection(now, handle)
                        .unwrap()
                        .close_reason()
                        .is_none(),
                );
            }
        }
        count
    }
}

#[test]
fn standby_is_the_best_gateway_of_another_site() {
    for (sites, standby) in [
        ("ab", 1),
        ("aab", 2),
        ("aaaaaaabb", 7),
        ("aacb", 2),
        ("aa-b", 2),
    ] {
        let mut vehicle = Vehicle::start(sites);
        vehicle.expect_nodes(5, [0, standby]);
        assert_eq!(vehicle.run_for(90), [[0, standby]], "{sites}");
        let site = vehicle
            .network
            .borrow_client(vehicle.connections[0].unwrap())
            .peer_site();
        assert_eq!(site.unwrap().as_str(), "a");
    }
}

#[test]
fn cluster_in_one_site_keeps_the_second_best_standby_and_stops_dialling() {
    for sites in ["aaaaaa", "------"] {
        let mut vehicle = Vehicle::start(sites);
        assert_eq!(vehicle.run_for(20), [[0, 1]]);
        let expected = vehicle.count_handshakes();
        assert_eq!(vehicle.run_for(300), [[0, 1]]);
        assert_eq!(vehicle.count_handshakes(), expected);
    }
}

#[test]
fn lost_site_is_replaced_by_the_best_survivors_and_used_again_after_its_return() {
    let mut vehicle = Vehicle::start("aababaab");
    vehicle.expect_nodes(5, [0, 2]);
    vehicle.crash_nodes(&[0, 1, 3, 5, 6]);
    vehicle.expect_nodes(8, [2, 4]);
    vehicle.run_for(20);
    (0..8)
        .filter(|node| ![2, 4, 7].contains(node))
        .for_each(|node| vehicle.network.restart_node(node));
    let nodes = vehicle.run_for(10);
    assert!(
        nodes
            .last()
            .unwrap()
            .iter()
            .any(|node| ![2, 4, 7].contains(node)),
        "{nodes:?}"
    );
    vehicle.expect_nodes(130, [0, 2]);
}

#[test]
fn return_to_a_better_gateway_in_the_same_site_keeps_the_standby() {
    let mut vehicle = Vehicle::start("aab");
    vehicle.crash_nodes(&[0]);
    vehicle.expect_nodes(10, [1, 2]);
    vehicle.network.restart_node(0);
    assert_eq!(vehicle.run_for(60), [[1, 2], [0, 2]]);
}

#[test]
fn standby_on_which_streams_depend_is_not_replaced_by_a_better_one() {
    let mut vehicle = Vehicle::start("abb");
    vehicle.crash_nodes(&[1]);
    vehicle.expect_nodes(5, [0, 2]);
    vehicle.network.restart_node(1);
    for _ in 0..90 {
        vehicle
            .network
            .client
            .keep_standby(vehicle.network.instant());
        vehicle.expect_nodes(1, [0, 2]);
    }
    vehicle.expect_nodes(90, [0, 1]);
}

#[test]
fn standby_on_which_streams_depend_is_not_promoted() {
    let mut vehicle = Vehicle::start("ab");
    vehicle.crash_nodes(&[0]);
    vehicle.run_for(3);
    vehicle.network.restart_node(0);
    for _ in 0..90 {
        vehicle
            .network
            .client
            .keep_standby(vehicle.network.instant());
        assert!(vehicle.run_for(1).iter().all(|nodes| *nodes == [1, 0]));
    }
    vehicle.expect_nodes(60, [0, 1]);
}

#[test]
fn drain_moves_both_connections_to_opposite_sites() {
    let mut vehicle = Vehicle::start("aabb");
    vehicle.expect_nodes(5, [0, 2]);
    let now = vehicle.network.instant();
    (vehicle.network.nodes[0].workers.iter_mut()).for_each(|worker| worker.start_draining(now));
    vehicle.expect_nodes(1, [2, 1]);
}

#[test]
fn changed_site_of_an_unused_gateway_is_noticed() {
    let mut vehicle = Vehicle::start("aaa");
    vehicle.expect_nodes(10, [0, 1]);
    Arc::make_mut(&mut vehicle.network.nodes[2].config).site = Some("b".parse().unwrap());
    vehicle.network.restart_node(2);
    vehicle.expect_nodes(700, [0, 2]);
}

#[test]
fn restarted_client_dials_few_of_64_gateways_and_ends_its_old_connections() {
    let mut vehicle = Vehicle::start(&["aaaaaaaa", &"ba".repeat(28)].concat());
    vehicle.expect_nodes(10, [0, 8]);
    let before = vehicle.count_handshakes();
    assert!(before[9..].iter().all(|count| *count == 0), "{before:?}");
    assert_eq!(vehicle.count_open_connections(0), 1);
    // The next process prefers other gateways, so only its records name the old ones.
    vehicle.network.client_config.gateways.reverse();
    vehicle.restart();
    vehicle.expect_nodes(30, [0, 1]);
    let after = vehicle.count_handshakes();
    let dialled = Vec::from_iter((0..64).filter(|node| after[*node] > before[*node]));
    // Node 1 was the first standby.
    assert_eq!(dialled, [0, 1, 8, 60, 61, 62, 63]);
    assert_eq!(
        [0, 8].map(|node| vehicle.count_open_connections(node)),
        [0, 0]
    );
}

#[test]
fn restarted_client_takes_its_first_standby_from_another_site() {
    let mut vehicle = Vehicle::start("aaaaaab");
    vehicle.expect_nodes(5, [0, 6]);
    vehicle.restart();
    assert_eq!(vehicle.run_for(5), [[0, 6]]);
}

#[test]
fn placement_converges_after_random_crashes() {
    for seed in 0..12 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let sites = Vec::from_iter((0..8).map(|_| ['a', 'b', 'c'][rng.random_range(0..3)]));
        let mut vehicle = Vehicle::start(&String::from_iter(&sites));
        let mut is_up = [true; 8];
        for _ in 0..4 {
            for (node, is_up) in is_up.iter_mut().enumerate() {
                match (std::mem::replace(is_up, node >= 6 || rng.random()), *is_up) {
                    (true, false) => vehicle.crash_nodes(&[node]),
                    (false, true) => vehicle.network.restart_node(node),
                    _ => {}
                }
            }
            let live = Vec::from_iter((0..8).filter(|node| is_up[*node]));
            let other = live.iter().find(|node| sites[**node] != sites[live[0]]);
            let placements = vehicle.run_for(300);
            let expected = [live[0], *other.unwrap_or(&live[1])];
            let context = format!("seed {seed}: {sites:?}, {live:?}, {placements:?}");
            assert_eq!(vehicle.find_nodes(), Some(expected), "{context}");
        }
    }
}

/// After a site's loss, all of a fleet's connections are dialled at once, so some handshakes meet a rebinding.
#[test]
fn rebinding_during_a_handshake_on_the_only_link_does_not_wait_for_its_timeout() {
    for (class, delay_ms) in [Class::Realtime, Class::Standard]
        .into_iter()
        .flat_map(|class| [45, 70].map(|ms| (class, ms)))
    {
        let mut network = Setup::new([build_link(10_000, 60, 0.0)], 1, 1).start();
        let pair = network.connect(Class::Realtime);
        let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
        run_feeds(&mut network, &mut feeds, Duration::from_secs(2));
        let dial = network.client.connect(network.instant(), class);
        run_feeds(&mut network, &mut feeds, milliseconds(delay_ms));
        network.links[0].rebind(network.now, RebindMode::AddressAndPort);
        run_feeds(&mut network, &mut feeds, milliseconds(1180));
        let is_result =
            |event: &Event| matches!(event, Event::Connected { dial: id, .. } if *id == dial);
        assert!(
            network.client_events.iter().any(is_result),
            "{class:?} after {delay_ms} ms"
        );
    }
}
