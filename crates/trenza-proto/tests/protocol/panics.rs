//! A panic outside a connection does not stop a node. Trace and log outputs inject the panics.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tracing::{Metadata, Subscriber, span};
use trenza_proto::{Class, QlogSink};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

/// Panics at the first trace, or at the first link that fails.
#[derive(Debug, Default)]
struct PanickingOutput {
    has_panicked: AtomicBool,
}

impl PanickingOutput {
    fn panic_once(&self) {
        assert!(self.has_panicked.swap(true, Relaxed), "injected panic");
    }
}

impl QlogSink for PanickingOutput {
    fn create_trace(&self, _: &str) -> Option<Box<dyn Write + Send>> {
        self.panic_once();
        None
    }
}

impl Subscriber for PanickingOutput {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn event(&self, event: &tracing::Event<'_>) {
        if format!("{event:?}").contains("state: Failed") {
            self.panic_once();
        }
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

fn expect_working_node(network: &mut Network) {
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(network, pair, false)];
    assert!(run_feeds(network, &mut feeds, Duration::from_secs(5)) < milliseconds(100));
    assert!(network.nodes[0].workers[0].stats().internal_errors > 0);
}

#[test]
fn a_panic_in_routing_drops_one_datagram() {
    let mut setup = Setup::new([build_link(10_000, 30, 0.0)], 1, 1);
    Arc::make_mut(&mut setup.servers[0].transport).qlog =
        Some(Arc::new(PanickingOutput::default()));
    let mut network = setup.start();
    network.nodes[0].workers[0].enable_panic_isolation();
    expect_working_node(&mut network);
}

#[test]
fn a_panic_in_a_links_timer_closes_the_connections_of_its_peer() {
    // With a single subscriber, tracing disables a log statement that another thread reaches first.
    let _second_subscriber = tracing::Dispatch::new(PanickingOutput::default());
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 1).start();
    network.nodes[0].workers[0].enable_panic_isolation();
    let pair = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(1));
    // The new client has no link, so the one that fails is the node's.
    network.restart_client();
    network.set_black_hole(0, true);
    let mut connection = network.borrow_server(pair.server);
    (connection.send_datagram(vec![0].into(), Class::Realtime, None)).unwrap();
    tracing::subscriber::with_default(PanickingOutput::default(), || {
        network.run_for(Duration::from_secs(10))
    });
    assert!(network.borrow_server(pair.server).close_reason().is_some());
    assert_eq!(network.nodes[0].workers[0].link_stats().count(), 0);
    network.set_black_hole(0, false);
    expect_working_node(&mut network);
}
