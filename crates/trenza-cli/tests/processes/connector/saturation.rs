//! A connector that gets a fraction of the CPU time that its connections need.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Connection, Feed, FeedRate, Node, Service, Testbed};

use super::{create_connector_testbed, raise_descriptor_limit};
use crate::operations::wait_until;

const CPU_SLICE: Duration = Duration::from_millis(4);
const STOP_DURATION: Duration = Duration::from_millis(46);

fn read_cpu_time(node: &Node) -> Duration {
    let process_id = node.process.as_ref().unwrap().0.id();
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    let times_ns = threads.filter_map(|thread| {
        let text = std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        text.split(' ').next()?.parse::<u64>().ok()
    });
    Duration::from_nanos(times_ns.sum())
}

/// Each slice is measured in CPU time, so that a busy host does not shorten it.
fn limit_cpu_time(node: &Node, is_finished: &AtomicBool) {
    while !is_finished.load(Relaxed) {
        let (start_time, end_cpu_time) = (Instant::now(), read_cpu_time(node) + CPU_SLICE);
        while read_cpu_time(node) < end_cpu_time && start_time.elapsed() < 10 * STOP_DURATION {
            sleep(Duration::from_micros(500));
        }
        node.send_signal(Signal::STOP).unwrap();
        sleep(STOP_DURATION);
        node.send_signal(Signal::CONT).unwrap();
    }
}

fn send_short_messages(connections: &[TcpStream], is_finished: &AtomicBool) {
    while !is_finished.load(Relaxed) {
        for mut client in connections {
            client.write_all(b"status").unwrap();
        }
        sleep(Duration::from_millis(30));
    }
}

/// Calls `check` with a feed's connection, while `standard` connections saturate its connector.
fn run_with_saturated_connector(connector_count: usize, check: impl FnOnce(&Testbed, Connection)) {
    raise_descriptor_limit();
    let mut testbed = create_connector_testbed(2, connector_count);
    for connector in &mut testbed.connectors {
        connector.merge_config(toml! { workers = 1 }).unwrap();
    }
    testbed.start().unwrap();
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let connections = Vec::from_iter((0..1500).map(|_| {
        let mut client = testbed.dial(0, Service::Records).unwrap();
        client.write_all(b"status").unwrap();
        client
    }));
    let _servers = Vec::from_iter((0..1500).map(|_| testbed.accept(Service::Records).unwrap()));
    let (connector, is_finished) = (
        &testbed.connectors[monitor.gateway_index],
        AtomicBool::new(false),
    );
    scope(|scope| {
        let _guard = scopeguard::guard((), |()| is_finished.store(true, Relaxed));
        scope.spawn(|| limit_cpu_time(connector, &is_finished));
        scope.spawn(|| send_short_messages(&connections, &is_finished));
        check(&testbed, monitor);
    });
}

#[test]
fn a_feed_passes_the_backlog_of_a_saturated_connector() {
    run_with_saturated_connector(1, |testbed, monitor| {
        let feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();
        sleep(Duration::from_secs(8));
        super::upgrade::assert_complete_feeds(std::slice::from_ref(&feed));
        let max_age = Duration::from_micros(feed.get_report().ages.max());
        println!("the oldest sample had {max_age:?}");
        assert!(max_age < testbed.network.links[0].recovery_bound());
    });
}

#[test]
fn new_connections_prefer_a_connector_with_spare_cpu_time() {
    run_with_saturated_connector(2, |testbed, monitor| {
        wait_until("a connection through the other connector", || {
            testbed.connect(0, Service::Monitor).unwrap().gateway_index != monitor.gateway_index
        });
    });
}
