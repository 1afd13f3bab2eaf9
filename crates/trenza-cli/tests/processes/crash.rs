//! Killing, pausing and restarting either side of forwarded TCP connections.

mod node_id;

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use trenza_emulator::Direction;
use trenza_testbed::{Connection, Feed, FeedEnd, FeedRate, Node, Service, Testbed, wait_for};

use crate::operations::retry_interrupted;
use crate::support::{ALL_LINKS, create_testbed, finish_feeds, set_outages, start_testbed};

const LOSS_PROBABILITY: f64 = 0.03;
const PAUSE_DURATION: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
enum Side {
    Agent,
    Gateway,
}

impl Side {
    fn get_node(self, testbed: &mut Testbed, gateway_index: usize) -> &mut Node {
        match self {
            Self::Agent => &mut testbed.agents[0],
            Self::Gateway => &mut testbed.gateways[gateway_index],
        }
    }
}

/// Connections in every phase that follows the handshake, in each direction.
struct Workload {
    gateway_index: usize,
    /// Both ends of the idle connections.
    idle: Vec<TcpStream>,
    /// Pairs of a socket that has closed its direction, and its peer.
    half_closed: Vec<(TcpStream, TcpStream)>,
    /// Pairs of a sender that is blocked by backpressure, and its receiver.
    blocked: Vec<(TcpStream, TcpStream)>,
    feeds: Vec<Feed>,
}

impl Workload {
    fn start(testbed: &Testbed) -> Self {
        let connect_both_ways = |service| {
            let [up, down] = [(); 2].map(|()| testbed.connect(0, service).unwrap());
            [(up.client, up.server), (down.server, down.client)]
        };
        let blocked = connect_both_ways(Service::Records);
        blocked.iter().for_each(|(sender, _)| fill_socket(sender));
        let half_closed = connect_both_ways(Service::Monitor);
        for (closed, peer) in &half_closed {
            closed.shutdown(Shutdown::Write).unwrap();
            assert_eq!(retry_interrupted(|| (&*peer).read(&mut [0])).unwrap(), 0);
        }
        let idle = Service::ALL.map(|service| testbed.connect(0, service).unwrap());
        let mut feeds = Vec::new();
        for (service, rate) in [
            (Service::Monitor, FeedRate::MONITOR),
            (Service::Archive, FeedRate::UNLIMITED),
        ] {
            for (sender, receiver) in connect_both_ways(service) {
                feeds.push(Feed::start(&sender, &receiver, rate).unwrap());
            }
        }
        let have_started = || {
            feeds
                .iter()
                .all(|feed| feed.get_report().verified_bytes > 1000)
        };
        wait_for("the feeds to start", || Ok(have_started().then_some(()))).unwrap();
        Self {
            gateway_index: idle[0].gateway_index,
            idle: idle
                .into_iter()
                .flat_map(|ends| [ends.client, ends.server])
                .collect(),
            half_closed: half_closed.into(),
            blocked: blocked.into(),
            feeds,
        }
    }

    fn assert_reset(&self) {
        for feed in &self.feeds {
            assert_eq!(
                feed.wait_for_end().unwrap(),
                FeedEnd::Failed(ErrorKind::ConnectionReset)
            );
            let error = wait_for("a sender's error", || Ok(feed.get_report().send_error));
            assert_eq!(error.unwrap(), ErrorKind::ConnectionReset);
        }
        self.idle.iter().for_each(assert_socket_reset);
        for (closed, peer) in &self.half_closed {
            assert_socket_reset(closed);
            // Linux reports a reset that follows a FIN as a broken pipe.
            let error = wait_for("a half-closed socket's error", || Ok(peer.take_error()?));
            assert_eq!(error.unwrap().kind(), ErrorKind::BrokenPipe);
        }
        for (sender, receiver) in &self.blocked {
            assert_socket_reset(sender);
            assert_socket_reset(receiver);
        }
    }

    fn assert_intact(&self) {
        self.feeds.iter().for_each(Feed::stop);
        for feed in &self.feeds {
            assert_eq!(feed.wait_for_end().unwrap(), FeedEnd::Complete);
        }
        for pair in self.idle.chunks(2) {
            assert_transfer(&pair[0], &pair[1]);
            assert_transfer(&pair[1], &pair[0]);
        }
        for (first, second) in self.half_closed.iter().chain(&self.blocked) {
            assert_transfer(second, first);
        }
    }
}

/// Writes until the buffers on the way to a receiver that does not read are full.
fn fill_socket(mut socket: &TcpStream) {
    socket
        .set_write_timeout(Some(Duration::from_millis(500)))
        .unwrap();
    let error = std::io::copy(&mut std::io::repeat(0), &mut socket).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::WouldBlock);
}

#[track_caller]
fn assert_socket_reset(mut socket: &TcpStream) {
    let result = std::io::copy(&mut socket, &mut std::io::sink());
    assert_eq!(
        result.map_err(|error| error.kind()),
        Err(ErrorKind::ConnectionReset)
    );
}

#[track_caller]
fn assert_transfer(mut sender: &TcpStream, mut receiver: &TcpStream) {
    let mut buffer = [0; 5];
    sender.write_all(b"alive").unwrap();
    receiver.read_exact(&mut buffer).unwrap();
    assert_eq!(&buffer, b"alive");
}

/// Opens a connection as an application would, retrying while the agent resets its attempts.
fn reconnect(testbed: &Testbed) -> Connection {
    let connect = || Ok(testbed.connect(0, Service::Monitor).ok());
    let connection = wait_for("a new connection", connect).unwrap();
    assert_transfer(&connection.server, &connection.client);
    connection
}

fn check_restart(side: Side, keeps_state: bool) {
    let mut testbed = start_testbed(1, LOSS_PROBABILITY);
    let workload = Workload::start(&testbed);
    let node = side.get_node(&mut testbed, 0);
    node.kill();
    if !keeps_state {
        std::fs::remove_dir_all(node.state_directory()).unwrap();
    }
    node.start().unwrap();
    let start = Instant::now();
    workload.assert_reset();
    println!("reset {:.0?} after the restart", start.elapsed());
    reconnect(&testbed);
}

#[test]
fn a_restarted_agent_resets_both_ends() {
    check_restart(Side::Agent, true);
}

#[test]
fn a_restarted_agent_without_its_state_resets_both_ends() {
    check_restart(Side::Agent, false);
}

#[test]
fn a_restarted_gateway_resets_both_ends() {
    check_restart(Side::Gateway, true);
}

#[test]
fn a_restarted_gateway_without_its_state_resets_both_ends() {
    check_restart(Side::Gateway, false);
}

#[test]
fn a_dead_gateway_resets_both_ends_and_new_connections_reach_another() {
    let mut testbed = start_testbed(3, LOSS_PROBABILITY);
    let mut dead_indexes = Vec::new();
    for _ in 0..2 {
        let workload = Workload::start(&testbed);
        testbed.gateways[workload.gateway_index].kill();
        dead_indexes.push(workload.gateway_index);
        let start = Instant::now();
        workload.assert_reset();
        assert!(!dead_indexes.contains(&reconnect(&testbed).gateway_index));
        println!("reconnected {:.0?} after the kill", start.elapsed());
    }
}

#[test]
fn an_agent_that_restarts_on_another_gateway_resets_the_previous_one() {
    let mut testbed = start_testbed(3, LOSS_PROBABILITY);
    let first = reconnect(&testbed);
    testbed.gateways[first.gateway_index].kill();
    assert_socket_reset(&first.client);
    let second = reconnect(&testbed);
    testbed.gateways[first.gateway_index].start().unwrap();
    testbed.agents[0].start().unwrap();
    assert_socket_reset(&second.client);
    assert_socket_reset(&second.server);
}

#[test]
fn a_short_pause_of_either_side_closes_nothing() {
    let mut testbed = start_testbed(3, LOSS_PROBABILITY);
    let workload = Workload::start(&testbed);
    for side in [Side::Gateway, Side::Agent] {
        let node = side.get_node(&mut testbed, workload.gateway_index);
        for signal in [Signal::STOP, Signal::CONT] {
            node.send_signal(signal).unwrap();
            sleep(PAUSE_DURATION);
        }
    }
    workload.assert_intact();
}

#[test]
fn a_gateway_that_resumes_after_its_replacement_resets_its_ends() {
    let mut testbed = start_testbed(3, LOSS_PROBABILITY);
    let workload = Workload::start(&testbed);
    let sentinel = testbed.connect(0, Service::Monitor).unwrap();
    let gateway = Side::Gateway.get_node(&mut testbed, workload.gateway_index);
    gateway.send_signal(Signal::STOP).unwrap();
    assert_socket_reset(&sentinel.client);
    gateway.send_signal(Signal::CONT).unwrap();
    workload.assert_reset();
    reconnect(&testbed);
}

/// Starts both nodes and a connection. The gateway receives the handshake, and cannot answer.
fn start_handshake() -> (Testbed, TcpStream) {
    let mut testbed = create_testbed(1, 0.0);
    set_outages(&mut testbed, &ALL_LINKS, &[Direction::Downlink]);
    testbed.start().unwrap();
    let mut client = testbed.dial(0, Service::Records).unwrap();
    client.write_all(b"early").unwrap();
    wait_for("the gateway to answer", || {
        let stats = testbed
            .network
            .update_link(0, 0, |link, _| link.stats(Direction::Downlink));
        Ok((stats.outage_drops > 0).then_some(()))
    })
    .unwrap();
    (testbed, client)
}

#[test]
fn an_agent_killed_in_the_handshake_resets_its_client() {
    let (mut testbed, client) = start_handshake();
    testbed.agents[0].start().unwrap();
    assert_socket_reset(&client);
    set_outages(&mut testbed, &ALL_LINKS, &[]);
    reconnect(&testbed);
}

#[test]
fn a_gateway_restarted_or_paused_in_the_handshake_only_delays_it() {
    for restarts in [true, false] {
        let (mut testbed, client) = start_handshake();
        let gateway = &mut testbed.gateways[0];
        if restarts {
            gateway.start().unwrap();
        } else {
            gateway.send_signal(Signal::STOP).unwrap();
            sleep(PAUSE_DURATION);
            gateway.send_signal(Signal::CONT).unwrap();
        }
        set_outages(&mut testbed, &ALL_LINKS, &[]);
        let mut server = testbed.accept(Service::Records).unwrap();
        let mut buffer = [0; 5];
        server.read_exact(&mut buffer).unwrap();
        assert_eq!(&buffer, b"early");
        finish_feeds(
            &testbed,
            &[Feed::start(&server, &client, FeedRate::MONITOR).unwrap()],
        );
    }
}

#[test]
fn a_close_that_never_crossed_the_links_is_not_a_clean_end() {
    for side in [Side::Agent, Side::Gateway] {
        let mut testbed = start_testbed(1, 0.0);
        let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
        let (mut sender, receiver) = match side {
            Side::Agent => (client, server),
            Side::Gateway => (server, client),
        };
        set_outages(&mut testbed, &ALL_LINKS, &Direction::BOTH);
        sender.write_all(b"lost").unwrap();
        sender.shutdown(Shutdown::Write).unwrap();
        sleep(Duration::from_millis(200));
        side.get_node(&mut testbed, 0).start().unwrap();
        set_outages(&mut testbed, &ALL_LINKS, &[]);
        assert_socket_reset(&sender);
        assert_socket_reset(&receiver);
    }
}
