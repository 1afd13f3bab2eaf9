//! What a run leaves for the checker: what applications did, and what crossed the emulator.

use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trenza_proto::EndpointStats;

use crate::plan::{FlowId, Plan};
use crate::scenario::Interface;
use crate::time::{Period, Time};

/// Something that an application did or saw.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Event {
    /// When it happened.
    pub time: Time,
    /// The flow; for an event of a whole connection, the connection's first flow.
    pub flow: FlowId,
    /// The number of earlier connections that carried the flow.
    pub attempt: u32,
    /// What happened.
    pub kind: EventKind,
}

/// The kinds of [`Event`]. Ranges are offsets in the flow.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum EventKind {
    /// The receiver read these bytes.
    Read(Range<u64>),
    /// The sender of an upload without a rate limit wrote these bytes for the first time.
    Wrote(Range<u64>),
    /// The sender got a receipt for these bytes.
    Saved(Range<u64>),
    /// A stream did not hold what its sender wrote.
    IntegrityError(Box<str>),
    /// The vehicle completed a handshake with the node of this index.
    Connected(u16),
    /// The backend identified the connection.
    Accepted,
    /// The vehicle's application saw this connection error.
    ClosedAtVehicle(Box<str>),
    /// The backend's application saw this connection error.
    ClosedAtBackend(Box<str>),
    /// The vehicle's transport closed a path on the link of this index.
    PathClosed(u16),
    /// The backend's transport reported the address of the vehicle's sink as validated.
    SinkValidated,
    /// The vehicle closed the connection to a draining node, after it had connected to the next.
    Retired,
    /// The receiver saw the reset of a frame's stream. One that precedes the stream's header counts for
    /// each video flow of the connection.
    FrameReset,
    /// A service behind the connector of this index accepted the connection, which no gateway's fault may end.
    ConnectedThroughConnector(u16),
    /// A service behind the IP tunnel accepted the connection, which no fault of a gateway or connector may end.
    ConnectedThroughTunnel,
    /// The upload store held a file with these bytes.
    Stored(Range<u64>),
    /// The gateway's transport acknowledged more of a stored upload, and now has these bytes of its file.
    UploadAcknowledged(Range<u64>),
    /// The sender opened no stream for the frame of this index, because its deadline had passed.
    FrameSkipped(u64),
}

/// Counters of one vehicle's links between two window boundaries.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct WireCounters {
    /// Bytes of IP packets that the endpoints sent.
    pub bytes: u64,
    /// The part of `bytes` on metered links.
    pub metered_bytes: u64,
    /// Packets that reached the backend.
    pub backend_received_packets: u64,
    /// Packets that the backend sent.
    pub backend_sent_packets: u64,
}

/// A new highest ratio of bytes sent to and received from an unvalidated address.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Amplification {
    /// When the backend's packet appeared.
    pub time: Time,
    /// The unvalidated address.
    pub address: SocketAddr,
    /// UDP payload bytes sent to it.
    pub sent_bytes: u64,
    /// UDP payload bytes received from it.
    pub received_bytes: u64,
}

impl Amplification {
    /// Bytes sent for each byte received.
    pub fn ratio(&self) -> f64 {
        self.sent_bytes as f64 / self.received_bytes as f64
    }
}

/// A fault that gave a link a new external address.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Rebind {
    /// When the NAT changed.
    pub time: Time,
    /// When the first packet from the new address reached the backend.
    pub first_arrival: Time,
    /// The link's RTT with empty queues.
    pub rtt: Time,
}

/// A packet that took a second or more to cross a link.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SlowCrossing {
    /// The link.
    pub interface: Interface,
    /// Whether the vehicle sent it.
    pub is_uplink: bool,
    /// From entering the queue to the arrival.
    pub period: Period,
}

/// What crossed one vehicle's links.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct WireRecord {
    /// Entry `i` starts at [`Plan::window_boundaries`]`[i]`.
    pub counters: Vec<WireCounters>,
    /// The highest amplification from each window boundary to the next.
    pub amplifications: Vec<Option<Amplification>>,
    /// When the sink first got a packet more than 10 s after its last copy.
    pub late_sink_packet: Option<Time>,
    /// The rebindings by a fault after which the link carried a packet.
    pub rebinds: Vec<Rebind>,
    /// The packets that waited in a long queue.
    pub slow_crossings: Vec<SlowCrossing>,
    /// The sum of the hashes of each packet's time, addresses and length.
    pub packet_hash: u64,
}

/// The resource use of all backend processes together.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceSample {
    /// When it was sampled.
    pub time: Time,
    /// Resident memory; in a simulation, heap memory.
    pub memory_bytes: u64,
    /// CPU time since the start of the run. A simulation does not measure it.
    pub cpu: Option<CpuTimes>,
}

/// Accumulated CPU time in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// The backend's user time.
    pub user: f64,
    /// The backend's kernel time.
    pub kernel: f64,
    /// The load generator's user and kernel time.
    pub generator: f64,
    /// The busy time of the whole machine.
    pub machine: f64,
}

/// The observations of a whole run.
#[derive(Clone, Debug)]
pub struct Recording {
    /// The events of each flow, in any order.
    pub events: Vec<Vec<Event>>,
    /// The record of each vehicle.
    pub wires: Vec<WireRecord>,
    /// Samples in order of time.
    pub resources: Vec<ResourceSample>,
    /// The same for each kind of process, in a run with the shipped programs.
    pub program_resources: Vec<(&'static str, Vec<ResourceSample>)>,
    /// The longest time that a killed node took to exit.
    pub crash_delay: Time,
    /// How far from its time in the plan an operator may have caused a node's outage.
    pub fault_tolerance: Time,
    /// The sum of the counters that the vehicles' transports keep. No check relies on them.
    pub vehicle_stats: EndpointStats,
}

impl Recording {
    /// A recording of nothing.
    pub fn new(plan: &Plan) -> Self {
        Self {
            events: vec![Vec::new(); plan.flow_count as usize],
            wires: vec![WireRecord::default(); plan.vehicles.len()],
            resources: Vec::new(),
            program_resources: Vec::new(),
            crash_delay: 0,
            fault_tolerance: 0,
            vehicle_stats: EndpointStats::default(),
        }
    }

    /// Adds `events` to their flows.
    pub fn add_events(&mut self, events: impl IntoIterator<Item = Event>) {
        for event in events {
            self.events[event.flow as usize].push(event);
        }
    }
}
