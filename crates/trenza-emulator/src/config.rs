//! Link parameters. Rates are in bit/s, sizes cover whole IP packets, probabilities are 0 to 1.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use serde::Deserialize;

use crate::{Cell, Direction, Trace};

const DEFAULT_QUEUE_DELAY: Duration = Duration::from_millis(200);

/// The parameters of a link and its NAT.
#[derive(Clone, Debug)]
pub struct LinkConfig {
    /// From the client to the server.
    pub uplink: ChannelConfig,
    /// From the server to the client.
    pub downlink: ChannelConfig,
    /// Periods in which both directions lose every packet.
    pub bursts: Option<Bursts>,
    /// A NAT mapping expires after this time without an uplink packet.
    pub nat_idle_timeout: Duration,
    /// Forced rebinds at random times.
    pub rebinding: Option<Rebinding>,
}

impl LinkConfig {
    pub(crate) const DEFAULT_NAT_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

    /// A lossless link with 200 ms of queue, an MTU of 1,500 and a NAT timeout of 120 s.
    pub fn new(uplink_rate: u64, downlink_rate: u64, rtt: Duration) -> Self {
        Self {
            uplink: ChannelConfig::new(Capacity::Rate(uplink_rate), rtt / 2),
            downlink: ChannelConfig::new(Capacity::Rate(downlink_rate), rtt / 2),
            bursts: None,
            nat_idle_timeout: Self::DEFAULT_NAT_IDLE_TIMEOUT,
            rebinding: None,
        }
    }

    /// Applies `update` to the parameters of both directions.
    #[must_use]
    pub fn with_channels(mut self, update: impl Fn(&mut ChannelConfig)) -> Self {
        update(&mut self.uplink);
        update(&mut self.downlink);
        self
    }

    /// The parameters of one direction.
    pub fn channel(&self, direction: Direction) -> &ChannelConfig {
        match direction {
            Direction::Uplink => &self.uplink,
            Direction::Downlink => &self.downlink,
        }
    }
}

/// The parameters of one direction of a link.
#[derive(Clone, Debug)]
pub struct ChannelConfig {
    /// How fast the queue drains.
    pub capacity: Capacity,
    /// A further rate limit, shared with other links.
    pub cell: Option<Cell>,
    /// The size of the tail-drop queue. An empty queue accepts any packet.
    pub queue_bytes: u64,
    /// Larger packets are dropped.
    pub mtu: u64,
    /// Drops packets above a rate, before the queue.
    pub policer: Option<Policer>,
    /// The one-way propagation delay.
    pub delay: Duration,
    /// The upper bound of a uniform extra delay that preserves packet order.
    pub jitter: Duration,
    /// The probability of losing a packet after it has used its capacity.
    pub loss_probability: f64,
    /// The probability of delaying a packet by `reorder_delay`, so that others pass it.
    pub reorder_probability: f64,
    /// The extra delay of a reordered packet.
    pub reorder_delay: Duration,
    /// The probability of delivering a packet twice.
    pub duplicate_probability: f64,
    /// The probability of inverting one payload bit.
    pub corrupt_probability: f64,
}

impl ChannelConfig {
    /// A lossless direction with 200 ms of queue at the mean rate and an MTU of 1,500.
    pub fn new(capacity: Capacity, delay: Duration) -> Self {
        Self {
            queue_bytes: capacity.count_bytes(DEFAULT_QUEUE_DELAY),
            capacity,
            cell: None,
            mtu: 1500,
            policer: None,
            delay,
            jitter: Duration::ZERO,
            loss_probability: 0.0,
            reorder_probability: 0.0,
            reorder_delay: Duration::ZERO,
            duplicate_probability: 0.0,
            corrupt_probability: 0.0,
        }
    }
}

/// How fast a queue drains.
#[derive(Clone, Debug, PartialEq)]
pub enum Capacity {
    /// A constant rate in bit/s. At 0 the queue does not drain.
    Rate(u64),
    /// A recorded trace, which wraps at its end.
    Trace {
        /// The transmission opportunities.
        trace: Arc<Trace>,
        /// The position in the trace at time zero.
        offset: Duration,
        /// Multiplies the 1,500 bytes of each opportunity.
        scale: f64,
    },
}

impl Capacity {
    /// The mean rate in bit/s.
    pub fn mean_rate(&self) -> u64 {
        match self {
            Self::Rate(rate) => *rate,
            Self::Trace { trace, scale, .. } => (trace.mean_rate() as f64 * scale) as u64,
        }
    }

    /// The bytes that drain in `duration` at the mean rate.
    pub fn count_bytes(&self, duration: Duration) -> u64 {
        (self.mean_rate() as f64 / 8.0 * duration.as_secs_f64()).round() as u64
    }
}

/// A token bucket that starts full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policer {
    /// The refill rate in bit/s.
    pub rate: u64,
    /// The size of the bucket.
    pub burst_bytes: u64,
}

/// Loss bursts with exponentially distributed gaps and lengths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bursts {
    /// The mean time from the end of one burst to the start of the next. Zero disables bursts.
    pub mean_interval: Duration,
    /// The mean length of a burst.
    pub mean_duration: Duration,
}

/// Forced NAT rebinds at exponentially distributed intervals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rebinding {
    /// The mean time between rebinds. Zero disables them.
    pub mean_interval: Duration,
    /// What each rebind changes.
    pub mode: RebindMode,
}

/// What a NAT rebind changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RebindMode {
    /// The external port of every mapping.
    #[default]
    Port,
    /// The external IP address and the port of every mapping.
    AddressAndPort,
}

/// Copies of uplink packets that arrive from another source address.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spoofing {
    /// The source address of the copies.
    pub source: SocketAddr,
    /// The probability of copying a packet that is delivered.
    pub probability: f64,
    /// Seconds from the original's arrival to the copy's. A negative value is earlier, but a copy
    /// never arrives before the original has left the queue.
    pub offset_seconds: f64,
    /// Inverts one bit of the copy's final byte.
    pub corrupted: bool,
}
