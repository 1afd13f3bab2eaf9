//! Selects the packets of unbound flows that a hub sends in the `Realtime` class.
//!
//! Only the vehicle knows a flow's class, and `Realtime` may be the only one that a link carries. So one packet
//! *introduces* each flow in that class, and the vehicle answers with a binding. Invariant: whatever the backend
//! sends, these packets stay within a fixed rate, and those of one flow become rarer.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use crate::flow::{Direction, FlowKey};
use crate::packet::Packet;

/// After a burst of [`BURST_COUNT`], introductions are this far apart, which bounds the cost of a port scan.
const SPACING: Duration = Duration::from_millis(250);
const BURST_COUNT: u32 = 16;
/// An introduction or its answer can expire in an outage. The interval between repetitions doubles from this.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(32);
/// The longest datagram has this many fragments of 1,280 bytes.
const MAX_FRAGMENT_COUNT: u32 = 54;
const MAX_FLOW_COUNT: usize = 128;

struct Introduction {
    flow: FlowKey,
    /// The identification of the datagram, if that is fragmented.
    fragment_id: Option<u32>,
    time: Instant,
    repeat_interval: Duration,
}

/// Each flow has the age of its introduction, and its repeat interval.
#[derive(Debug, Deserialize, Serialize)]
pub(super) struct IntroductionsSnapshot {
    flows: Vec<(FlowKey, Duration, Duration)>,
    refill_duration: Duration,
}

pub(super) struct Introductions {
    /// Oldest first.
    flows: VecDeque<Introduction>,
    /// When the whole burst is available again.
    refill_time: Instant,
}

impl Introductions {
    pub fn new() -> Self {
        Self {
            flows: VecDeque::new(),
            refill_time: Instant::ZERO,
        }
    }

    /// Whether `packet`, whose flow is unbound, is to introduce it. Later fragments follow their first, and delay
    /// further introductions as if each were one.
    pub fn try_introduce(&mut self, now: Instant, packet: &Packet) -> bool {
        let flow = packet.get_flow(Direction::Downlink);
        let fragment_id = packet.headers.fragment.map(|fragment| fragment.id);
        if packet.headers.is_later_fragment() {
            let is_introduced = (self.flows.iter())
                .any(|each| (each.flow, each.fragment_id) == (flow, fragment_id))
                && self.refill_time < now + SPACING * (BURST_COUNT + MAX_FRAGMENT_COUNT);
            if is_introduced {
                self.refill_time = self.refill_time.max(now) + SPACING;
            }
            return is_introduced;
        }
        if packet.count_segments() > 1 || self.refill_time >= now + SPACING * BURST_COUNT {
            return false;
        }
        let mut repeat_interval = MIN_REPEAT_INTERVAL;
        if let Some(previous) = self.flows.iter().find(|each| each.flow == flow) {
            if now < previous.time + previous.repeat_interval {
                return false;
            }
            repeat_interval = MAX_REPEAT_INTERVAL.min(2 * previous.repeat_interval);
        }
        self.remove_flow(&flow);
        if self.flows.len() == MAX_FLOW_COUNT {
            self.flows.pop_front();
        }
        self.flows.push_back(Introduction {
            flow,
            fragment_id,
            time: now,
            repeat_interval,
        });
        self.refill_time = self.refill_time.max(now) + SPACING;
        true
    }

    pub fn take_snapshot(&self, now: Instant) -> IntroductionsSnapshot {
        let record = |each: &Introduction| (each.flow, now - each.time, each.repeat_interval);
        IntroductionsSnapshot {
            flows: self.flows.iter().map(record).collect(),
            refill_duration: self.refill_time - now,
        }
    }

    pub fn restore(snapshot_time: Instant, snapshot: IntroductionsSnapshot) -> Self {
        let restore_flow = |(flow, age, repeat_interval): (_, Duration, _)| Introduction {
            flow,
            fragment_id: None,
            time: snapshot_time - age,
            repeat_interval,
        };
        Self {
            flows: snapshot.flows.into_iter().map(restore_flow).collect(),
            refill_time: snapshot_time + snapshot.refill_duration,
        }
    }

    pub fn remove_flow(&mut self, flow: &FlowKey) {
        self.flows.retain(|each| each.flow != *flow);
    }
}
