//! The queue of `node_limit`, which stands for a software switch or the socket of a saturated worker.

use crate::scenario::NodeLimit;
use crate::time::{MILLISECOND, SECOND, Time};

pub struct Bottleneck {
    service_time: Time,
    max_delay: Time,
    busy_until: Time,
}

impl Bottleneck {
    /// Without `limit` it delays nothing.
    pub fn new(limit: Option<NodeLimit>) -> Self {
        Self {
            service_time: limit.map_or(0, |limit| SECOND / Time::from(limit.packets_per_s)),
            max_delay: limit.map_or(0, |limit| Time::from(limit.queue_ms) * MILLISECOND),
            busy_until: 0,
        }
    }

    /// Returns when the datagram reaches the node, unless the queue is full.
    pub fn enqueue_input(&mut self, now: Time) -> Option<Time> {
        (self.busy_until <= now + self.max_delay).then(|| {
            self.busy_until = self.busy_until.max(now) + self.service_time;
            self.busy_until
        })
    }
}
