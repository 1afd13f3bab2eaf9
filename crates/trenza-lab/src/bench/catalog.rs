//! The benchmarks, their figures and their targets.

use serde::Serialize;

use super::usage::Measurement;

pub struct Benchmark {
    pub name: &'static str,
    pub description: &'static str,
    pub stack_names: &'static [&'static str],
    pub load: Load,
    pub worker_count: usize,
    pub connection_count: usize,
    pub connections_per_vehicle: usize,
    pub link_count: usize,
    pub figures: &'static [(Figure, Target)],
}

/// What each connection does.
#[derive(Clone, Copy, PartialEq)]
pub enum Load {
    Idle,
    /// A 200-byte record every 100 ms on average; one connection in twenty is six times as busy.
    Records,
    /// The connections together carry one vehicle's 5 Mbit/s: feed, video, upload and status.
    Vehicle,
    Bulk,
    /// Connect, send one record, close, and repeat; with the same endpoint if `resume`.
    Handshakes {
        resume: bool,
    },
}

#[derive(Clone, Copy, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    #[strum(to_string = "open connections")]
    Connections,
    #[strum(to_string = "server KiB per connection")]
    MemoryPerConnection,
    #[strum(to_string = "server µs per received packet")]
    CpuPerPacket,
    #[strum(to_string = "server µs per record")]
    CpuPerMessage,
    #[strum(to_string = "records per second")]
    MessageRate,
    #[strum(to_string = "Gbit/s per server core")]
    RatePerCore,
    #[strum(to_string = "Gbit/s")]
    Rate,
    #[strum(to_string = "handshakes per second and server core")]
    HandshakesPerCore,
    #[strum(to_string = "server CPU, % of a core")]
    ServerCpu,
    #[strum(to_string = "agent CPU, % of a core")]
    AgentCpu,
    #[strum(to_string = "agent MiB")]
    AgentMemory,
}

/// The value that the median of Trenza's runs must equal or better.
#[derive(Clone, Copy)]
pub enum Target {
    None,
    Value(f64),
    PeerTimes(f64),
}

impl Figure {
    pub fn is_higher_better(self) -> bool {
        matches!(
            self,
            Self::Connections
                | Self::MessageRate
                | Self::RatePerCore
                | Self::Rate
                | Self::HandshakesPerCore
        )
    }

    pub fn evaluate(self, measurement: &Measurement) -> f64 {
        let &Measurement {
            seconds,
            messages,
            bytes,
            server,
            agent,
            ..
        } = measurement;
        match self {
            Self::Connections => measurement.connections,
            Self::MemoryPerConnection => server.resident_bytes / 1024.0 / measurement.connections,
            Self::CpuPerPacket => 1e6 * server.cpu_seconds / measurement.datagrams,
            Self::CpuPerMessage => 1e6 * server.cpu_seconds / messages,
            Self::MessageRate => messages / seconds,
            Self::RatePerCore => 8e-9 * bytes / server.cpu_seconds,
            Self::Rate => 8e-9 * bytes / seconds,
            Self::HandshakesPerCore => messages / server.cpu_seconds,
            Self::ServerCpu => 100.0 * server.cpu_seconds / seconds,
            Self::AgentCpu => 100.0 * agent.cpu_seconds / seconds,
            Self::AgentMemory => agent.resident_bytes / f64::from(1 << 20),
        }
    }
}

const FLEET: Benchmark = Benchmark {
    name: "S1",
    description: "10,000 connections of 4 paths, a record every 100 ms",
    stack_names: &["trenza", "noq"],
    load: Load::Records,
    // With fewer, noq falls behind.
    worker_count: 6,
    connection_count: 10_000,
    connections_per_vehicle: 75,
    link_count: 4,
    figures: &[
        (Figure::MemoryPerConnection, Target::Value(10.0)),
        (Figure::MessageRate, Target::None),
    ],
};

const BULK: Benchmark = Benchmark {
    name: "S3",
    description: "one bulk connection",
    load: Load::Bulk,
    worker_count: 1,
    connection_count: 1,
    link_count: 1,
    figures: &[
        (Figure::RatePerCore, Target::PeerTimes(2.0)),
        (Figure::Rate, Target::None),
    ],
    ..FLEET
};

const HANDSHAKES: Benchmark = Benchmark {
    name: "S4",
    description: "full handshakes with mutual TLS, each with one record and a close",
    load: Load::Handshakes { resume: false },
    connection_count: 32,
    connections_per_vehicle: 1,
    figures: &[(Figure::HandshakesPerCore, Target::PeerTimes(2.0))],
    ..BULK
};

const FORWARDING: Benchmark = Benchmark {
    name: "forward-1",
    description: "one bulk TCP connection through agent and gateway",
    stack_names: &["trenza-agent"],
    connections_per_vehicle: usize::MAX,
    figures: &[
        (Figure::RatePerCore, Target::None),
        (Figure::Rate, Target::None),
        (Figure::AgentCpu, Target::None),
        (Figure::AgentMemory, Target::None),
    ],
    ..BULK
};

pub const BENCHMARKS: [Benchmark; 9] = [
    FLEET,
    Benchmark {
        name: "S2",
        description: "10,000 connections of 2 paths, a record every 100 ms",
        link_count: 2,
        figures: &[
            (Figure::CpuPerPacket, Target::PeerTimes(0.25)),
            (Figure::CpuPerMessage, Target::None),
            (Figure::MemoryPerConnection, Target::None),
            (Figure::MessageRate, Target::None),
        ],
        ..FLEET
    },
    BULK,
    HANDSHAKES,
    Benchmark {
        name: "S4-resumed",
        description: "S4 with session resumption",
        load: Load::Handshakes { resume: true },
        figures: &[(Figure::HandshakesPerCore, Target::None)],
        ..HANDSHAKES
    },
    FORWARDING,
    Benchmark {
        name: "forward-5000",
        description: "5,000 TCP connections through agent and gateway, a record every 100 ms",
        load: Load::Records,
        connection_count: 5_000,
        link_count: 2,
        figures: &[
            (Figure::CpuPerMessage, Target::None),
            (Figure::MemoryPerConnection, Target::None),
            (Figure::MessageRate, Target::None),
            (Figure::AgentCpu, Target::None),
            (Figure::AgentMemory, Target::None),
        ],
        ..FORWARDING
    },
    Benchmark {
        name: "agent",
        description: "one vehicle's 75 flows and 5 Mbit/s over 4 links",
        load: Load::Vehicle,
        connection_count: 75,
        link_count: 4,
        figures: &[
            (Figure::AgentCpu, Target::Value(5.0)),
            (Figure::AgentMemory, Target::Value(32.0)),
        ],
        ..FORWARDING
    },
    Benchmark {
        name: "idle",
        description: "1,000,000 idle connections of 4 paths on one node",
        stack_names: &["trenza"],
        load: Load::Idle,
        worker_count: 8,
        connection_count: 1_000_000,
        // A vehicle needs a socket for each link, and file descriptors are limited.
        connections_per_vehicle: 500,
        figures: &[
            (Figure::MemoryPerConnection, Target::Value(10.0)),
            (Figure::ServerCpu, Target::None),
            (Figure::Connections, Target::None),
        ],
        ..FLEET
    },
];
