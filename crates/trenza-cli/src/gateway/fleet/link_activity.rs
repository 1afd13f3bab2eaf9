//! What successive samples of a vehicle's links show: their rates, and those that fell silent.

use std::collections::HashMap;
use std::net::SocketAddr;

use trenza_wire::status::{LinkState, LinkStatus, VehicleLinkStatus};

use super::SAMPLE_INTERVAL;

/// The transport does not detect a link's failure while the gateway has nothing to send. An agent probes
/// each link in use at least every 2 s, so this much silence means that the link has failed.
pub const SILENCE_TIMEOUT_MS: i64 = 3000;
/// The same for a backup link while another works, which is probed every 25 s.
const STANDBY_SILENCE_TIMEOUT_MS: i64 = 60_000;

struct Sample {
    link: LinkStatus,
    packet_time_ms: i64,
    receive_bits_per_s: u32,
    send_bits_per_s: u32,
}

#[derive(Default)]
pub struct LinkActivity {
    /// The latest sample of each link, by remote address.
    samples: HashMap<Option<SocketAddr>, Sample>,
    sample_time_ms: i64,
}

impl LinkActivity {
    /// Returns when the latest packet arrived on any of `links`.
    pub fn update(&mut self, now_ms: i64, links: Vec<LinkStatus>) -> Option<i64> {
        let interval_ms = now_ms - std::mem::replace(&mut self.sample_time_ms, now_ms);
        let seconds = (interval_ms as f64 / 1000.0).max(SAMPLE_INTERVAL.as_secs_f64());
        let to_rate = |old: u64, new: u64| (new.saturating_sub(old) as f64 * 8.0 / seconds) as u32;
        let samples = links.into_iter().map(|link| {
            let previous = self.samples.get(&link.remote);
            let old = previous.map_or(&link, |sample| &sample.link);
            let silent = previous.filter(|_| old.received_bytes == link.received_bytes);
            let sample = Sample {
                packet_time_ms: silent.map_or(now_ms, |sample| sample.packet_time_ms),
                receive_bits_per_s: to_rate(old.received_bytes, link.received_bytes),
                send_bits_per_s: to_rate(old.sent_bytes, link.sent_bytes),
                link,
            };
            (sample.link.remote, sample)
        });
        self.samples = samples.collect();
        self.samples.values().map(|s| s.packet_time_ms).max()
    }

    /// The links of an agent that sends no reports, with backup links last.
    pub fn describe_links(&self) -> Vec<VehicleLinkStatus> {
        let mut samples = Vec::from_iter(self.samples.values());
        samples.sort_by_key(|sample| (sample.link.backup, sample.link.remote));
        let mut has_regular_link = false;
        let describe_link = |sample: &Sample| {
            let link = &sample.link;
            let timeout_ms = match link.backup && has_regular_link {
                true => STANDBY_SILENCE_TIMEOUT_MS,
                false => SILENCE_TIMEOUT_MS,
            };
            let has_failed = link.state == LinkState::Failed
                || self.sample_time_ms - sample.packet_time_ms > timeout_ms;
            has_regular_link |= !link.backup && !has_failed;
            VehicleLinkStatus {
                name: (link.remote).map_or_else(String::new, |remote| remote.ip().to_string()),
                state: if has_failed {
                    LinkState::Failed
                } else {
                    link.state
                },
                reason: has_failed.then(|| "no packets arrive".into()),
                backup: link.backup,
                rtt_ms: link.rtt_ms as u32,
                loss_rate: link.loss_rate,
                receive_bits_per_s: sample.receive_bits_per_s,
                send_bits_per_s: sample.send_bits_per_s,
                ..VehicleLinkStatus::default()
            }
        };
        samples.into_iter().map(describe_link).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_link_may_be_silent_only_while_a_regular_one_works() {
        use LinkState::{Failed, Healthy};
        let mut activity = LinkActivity::default();
        for (seconds, received_bytes, expected_states, expected_rate) in [
            (0, [0, 0], [Healthy, Healthy], 0),
            (10, [1000, 0], [Healthy, Healthy], 800),
            (14, [1000, 50], [Failed, Healthy], 0),
            (18, [1000, 50], [Failed, Failed], 0),
        ] {
            let links = [0, 1].map(|index| LinkStatus {
                state: Healthy,
                backup: index == 1,
                remote: Some(([192, 0, 2, 1], index).into()),
                received_bytes: received_bytes[usize::from(index)],
                ..LinkStatus::default()
            });
            activity.update(seconds * 1000, links.into());
            let links = activity.describe_links();
            assert_eq!([links[0].state, links[1].state], expected_states);
            assert_eq!(links[0].receive_bits_per_s, expected_rate);
        }
    }
}
