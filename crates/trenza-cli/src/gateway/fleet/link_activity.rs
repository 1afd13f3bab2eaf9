//! What successive samples of a vehicle's links show: their rates, and those that fell silent.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::SAMPLE_INTERVAL;
use crate::status::{LinkState, LinkStatus, VehicleLinkStatus};

/// A gateway that has nothing to send gets no verdict on a link from the transport. An agent
/// probes each link in use every 400 ms, so this much silence means that the link has failed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a backup link while another works, which is probed every 25 s.
const STANDBY_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    received_bytes: u64,
    sent_bytes: u64,
    last_received: Instant,
}

/// The previous sample of each link, by remote address.
#[derive(Default)]
pub struct LinkActivity(HashMap<Option<SocketAddr>, Sample>);

impl LinkActivity {
    /// Adds rates to `links`, marks silent ones as failed, and puts backup links last.
    pub fn update(&mut self, now: Instant, mut links: Vec<LinkStatus>) -> Vec<VehicleLinkStatus> {
        links.sort_by_key(|link| (link.backup, link.remote));
        let previous_samples = std::mem::take(&mut self.0);
        let mut has_regular_link = false;
        let update_link = |mut link: LinkStatus| {
            let mut sample = Sample {
                time: now,
                received_bytes: link.received_bytes,
                sent_bytes: link.sent_bytes,
                last_received: now,
            };
            let previous = *previous_samples.get(&link.remote).unwrap_or(&sample);
            if previous.received_bytes == sample.received_bytes {
                sample.last_received = previous.last_received;
            }
            self.0.insert(link.remote, sample);
            let timeout = match link.backup && has_regular_link {
                true => STANDBY_SILENCE_TIMEOUT,
                false => SILENCE_TIMEOUT,
            };
            if now - sample.last_received > timeout {
                link.state = LinkState::Failed;
            }
            has_regular_link |= !link.backup && link.state != LinkState::Failed;
            let seconds = (now - previous.time).max(SAMPLE_INTERVAL).as_secs_f64();
            let to_rate =
                |old: u64, new: u64| (new.saturating_sub(old) as f64 * 8.0 / seconds) as u64;
            VehicleLinkStatus {
                receive_bits_per_s: to_rate(previous.received_bytes, link.received_bytes),
                send_bits_per_s: to_rate(previous.sent_bytes, link.sent_bytes),
                link,
            }
        };
        links.into_iter().map(update_link).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_link_may_be_silent_only_while_a_regular_one_works() {
        use LinkState::{Failed, Healthy};
        let (start, mut activity) = (Instant::now(), LinkActivity::default());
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
            let links = activity.update(start + Duration::from_secs(seconds), links.into());
            assert_eq!([links[0].link.state, links[1].link.state], expected_states);
            assert_eq!(links[0].receive_bits_per_s, expected_rate);
        }
    }
}
