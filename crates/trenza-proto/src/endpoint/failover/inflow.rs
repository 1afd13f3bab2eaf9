//! Whether a gateway's data still arrives although its acknowledgments do not.
//!
//! They may wait behind that data in a deep queue. A gateway that has failed, or that receives
//! nothing, stops after one congestion window, apart from its probes.

use std::time::Duration;

use crate::link::{Links, PeerId};
use crate::{Class, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// In bytes per second: above the liveness and stall probes of one link.
const MIN_LINK_RATE: f64 = 2000.0;
/// The least rate is that of all measured links, and of no fewer than these.
const MIN_LINK_COUNT: usize = 2;

/// Measures the regular links that permit one class. Data on the others delays none of its acknowledgments.
#[derive(Default)]
pub(super) struct InflowMeter {
    /// The time of the latest sample, and the bytes that the links had received in non-probing packets.
    sample: Option<(Instant, u64)>,
    is_flowing: bool,
}

impl InflowMeter {
    /// Whether the latest interval exceeded the rate of the gateway's probes.
    pub(super) fn is_flowing(&self) -> bool {
        self.is_flowing
    }

    pub(super) fn update_sample(
        &mut self,
        now: Instant,
        links: &Links,
        gateway: PeerId,
        class: Class,
    ) {
        if self
            .sample
            .is_some_and(|(time, _)| now - time < SAMPLE_INTERVAL)
        {
            return;
        }
        let regular = (links.list_peer_links(gateway))
            .filter(|link| !link.policy().backup && link.policy().classes.contains(class));
        let min_rate = MIN_LINK_RATE * regular.clone().count().max(MIN_LINK_COUNT) as f64;
        let byte_count = regular
            .map(|link| link.received_bytes() - link.health.received_probe_bytes())
            .sum();
        let previous = self.sample.replace((now, byte_count));
        self.is_flowing = previous.is_some_and(|(time, previous_count)| {
            byte_count.saturating_sub(previous_count) as f64 > min_rate * (now - time).as_secs_f64()
        });
    }
}
