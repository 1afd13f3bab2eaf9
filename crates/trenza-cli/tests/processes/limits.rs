//! The rule for the limits of docs/limits.md: reaching one loses no stream byte, message or file, spares
//! the vehicles that did not cause it, shows in the status, and ends when the load does.

mod bystander;
mod loads;
mod servers;

use std::time::Duration;

use serde_json::Value;
use toml::{Table, toml};
use trenza_testbed::{LinkSpec, Node, Service, Testbed, TestbedConfig};

use self::bystander::Bystander;
use self::loads::*;
use crate::operations::*;
use crate::resources::read_status_kib;
use crate::support::PROGRAM;

/// The vehicle that causes the load, and the one that does not.
const CAUSE: usize = 0;
const BYSTANDER: usize = 1;
const LOAD_DURATION: Duration = Duration::from_secs(8);

type SelectNode = fn(&Testbed) -> &Node;
const GATEWAY: SelectNode = |testbed| &testbed.gateways[0];
const CONNECTOR: SelectNode = |testbed| &testbed.connectors[0];
const AGENT: SelectNode = |testbed| &testbed.agents[CAUSE];

/// A JSON pointer into a node's status.
#[derive(Clone, Copy)]
enum Indicator {
    /// It changes only at the limit.
    Counter(SelectNode, &'static str),
    /// It exceeds this value only at the limit.
    Gauge(SelectNode, &'static str, u64),
}

struct Case {
    /// The gateway's `[limits]`.
    limits: Table,
    has_connector: bool,
    start_load: fn(&mut Testbed) -> Load,
    indicator: Indicator,
    /// This node buffers the load, and must return most of that memory.
    buffering_node: Option<SelectNode>,
}

impl Case {
    fn new(start_load: fn(&mut Testbed) -> Load, indicator: Indicator) -> Self {
        Self {
            limits: Table::new(),
            has_connector: false,
            start_load,
            indicator,
            buffering_node: None,
        }
    }

    fn with_limits(self, limits: Table) -> Self {
        Self { limits, ..self }
    }

    fn with_connector(mut self) -> Self {
        self.has_connector = true;
        self
    }

    fn with_buffering_node(mut self, node: SelectNode) -> Self {
        self.buffering_node = Some(node);
        self
    }
}

macro_rules! define_cases {
    ($($(#[$attribute:meta])* $name:ident: $case:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            run_case($case);
        }
    )*};
}

use Indicator::{Counter, Gauge};

const REFUSALS: Indicator = Counter(GATEWAY, "/transport/refusal_count");
const THROTTLING: Indicator = Counter(GATEWAY, "/transport/throttled_packet_count");

define_cases! {
    max_connections: Case::new(fill_quic_connections, REFUSALS)
        .with_limits(toml! { max_connections = 20 });
    max_connections_per_identity: Case::new(fill_quic_connections, REFUSALS)
        .with_limits(toml! { max_connections_per_identity = 10 });
    retry_threshold: Case::new(leave_handshakes_unfinished::<false>, Counter(GATEWAY, "/transport/retry_count"))
        .with_limits(toml! { retry_threshold = 4 });
    max_handshakes: Case::new(leave_handshakes_unfinished::<true>, Counter(GATEWAY, "/transport/retry_count"))
        .with_limits(toml! {
            retry_threshold = 4
            max_handshakes = 8
        });
    max_buffered_bytes: Case::new(block_uploads::<80>, THROTTLING)
        .with_limits(toml! { max_buffered_bytes = 16_000_000 });
    max_buffered_bytes_per_identity: Case::new(block_uploads::<80>, THROTTLING)
        .with_limits(toml! { max_buffered_bytes_per_identity = 16_000_000 });
    unread_data_on_a_gateway: Case::new(block_uploads::<160>, Gauge(GATEWAY, "/services/3/blocked_count", 90))
        .with_buffering_node(GATEWAY);
    unread_data_on_a_connector: Case::new(block_uploads::<100>, Gauge(CONNECTOR, "/services/3/blocked_count", 90))
        .with_connector()
        .with_buffering_node(CONNECTOR);
    unconfirmed_data_on_a_connector: Case::new(block_downloads::<300>, Gauge(AGENT, "/forwards/3/blocked_count", 270))
        .with_connector();
    messages_in_transit: Case::new(send_unread_messages, Gauge(AGENT, "/forwards/3/active_count", 100))
        .with_connector();
    descriptors_of_a_gateway: Case::new(|testbed| fill_sockets(testbed, Some(GATEWAY)), Counter(GATEWAY, "/services/1/failed_count"));
    descriptors_of_a_connector: Case::new(|testbed| fill_sockets(testbed, Some(CONNECTOR)), Counter(CONNECTOR, "/services/1/failed_count"))
        .with_connector();
    descriptors_of_an_agent: Case::new(|testbed| fill_sockets(testbed, Some(AGENT)), Counter(AGENT, "/forwards/1/failed_count"));
    #[ignore = "needs 20,000 file descriptors, and takes a minute"]
    sockets_of_a_vehicle: Case::new(|testbed| fill_sockets(testbed, None), Counter(AGENT, "/forwards/1/failed_count"));
    connections_that_keep_a_message: Case::new(send_messages_without_coverage, Gauge(AGENT, "/forwards/3/active_count", 100));
    sources_of_a_udp_forward: Case::new(send_from_many_sources, Counter(AGENT, "/forwards/4/dropped_datagram_count"));
    unacknowledged_datagrams: Case::new(send_datagrams_without_coverage, Counter(AGENT, "/forwards/4/dropped_datagram_count"));
    concurrent_uploads: Case::new(send_files, Gauge(GATEWAY, "/uploads/waiting_count", 0))
        .with_limits(toml! { max_buffered_bytes = 4_194_304 });
}

fn run_case(case: Case) {
    crate::connector::raise_descriptor_limit();
    let mut testbed = start_testbed(&case);
    let bystander = Bystander::start(&testbed);
    let measure_memory = |testbed: &Testbed| {
        (case.buffering_node).map_or(0, |node| read_status_kib(node(testbed), "RssAnon:"))
    };
    let (initial_kib, initial_value) = (
        measure_memory(&testbed),
        case.indicator.read_value(&testbed),
    );
    assert!(!case.indicator.shows_limit(&testbed, &initial_value));

    let load = (case.start_load)(&mut testbed);
    wait_until("the limit in the status", || {
        case.indicator.shows_limit(&testbed, &initial_value)
    });
    bystander.run_beside_load(&testbed, LOAD_DURATION);
    let growth_kib = measure_memory(&testbed).saturating_sub(initial_kib);

    load(&mut testbed);
    wait_until("the limit's end", || {
        let value = case.indicator.read_value(&testbed);
        std::thread::sleep(Duration::from_secs(2));
        !case.indicator.shows_limit(&testbed, &value)
    });
    let connection = testbed.connect(CAUSE, Service::Records).unwrap();
    assert_delivery(&connection.server, &connection.client);
    println!("initial_kib = {initial_kib}, growth_kib = {growth_kib}");
    wait_until("the memory's release", || {
        measure_memory(&testbed) <= initial_kib + growth_kib * 2 / 3
    });
    bystander.verify_flows(&testbed);
}

fn start_testbed(case: &Case) -> Testbed {
    let mut testbed = create_limit_testbed(case.has_connector);
    let settings = toml! { limits = (case.limits.clone()) };
    testbed.gateways[0].merge_config(settings).unwrap();
    testbed.start().unwrap();
    testbed
}

/// Both vehicles have lossy links and a UDP forward for video.
fn create_limit_testbed(has_connector: bool) -> Testbed {
    let mut testbed = Testbed::new(TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 2,
        links: LinkSpec::list_vehicle_links(0.02),
        seed: 1,
    })
    .unwrap();
    if has_connector {
        testbed.add_connectors(1).unwrap();
    }
    for vehicle_index in [CAUSE, BYSTANDER] {
        let [forward, service] =
            get_udp_addresses(&testbed, vehicle_index).map(|each| each.to_string());
        let (name, ip) = (format!("udp-{vehicle_index}"), testbed.ip().to_string());
        let forwards = toml! { forwards = [{ service = (name.as_str()), udp_listen = forward, class = "video" }] };
        testbed.agents[vehicle_index]
            .merge_config(forwards)
            .unwrap();
        let services = toml! { services = [{ name = (name.as_str()), udp = service, source_addresses = [ip] }] };
        let node = testbed
            .connectors
            .first_mut()
            .unwrap_or(&mut testbed.gateways[0]);
        node.merge_config(services).unwrap();
        if has_connector {
            testbed.add_connector_service(&name).unwrap();
        }
    }
    // The cause fills its buffers sooner without the emulator.
    set_emulation(&mut testbed, false);
    let settings = toml! { workers = 1 };
    testbed.gateways[0].merge_config(settings).unwrap();
    testbed
}

impl Indicator {
    fn read_value(self, testbed: &Testbed) -> Value {
        let (Counter(node, pointer) | Gauge(node, pointer, _)) = self;
        let status = get_status(node(testbed));
        let value = status.pointer(pointer).cloned();
        value.unwrap_or_else(|| panic!("no {pointer} in {status:#}"))
    }

    fn shows_limit(self, testbed: &Testbed, earlier_value: &Value) -> bool {
        let value = self.read_value(testbed);
        match self {
            Counter(..) => value != *earlier_value,
            Gauge(_, _, threshold) => value.as_u64().unwrap() > threshold,
        }
    }
}
