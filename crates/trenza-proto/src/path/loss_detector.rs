//! When a path's packets become overdue and lost (RFC 9002 section 6).

use std::time::Duration;

use super::AckDelay;
use crate::Instant;
use crate::link::{Link, LinkHealth, Links};
use crate::overload::MAX_QUEUE_DELAY;
use crate::packet_space::SentPacket;
use crate::path::{Path, PathTable};

/// RFC 9002 section 6.1.1.
const PACKET_THRESHOLD: u64 = 3;
/// A packet on a silent link is declared lost after this long, which is more than any modem queue.
const MAX_FLIGHT_TIME: Duration = Duration::from_secs(10);

pub(crate) struct LossDetector {
    peer_ack_delay: AckDelay,
    /// Overdue data has no other regular link to go to.
    has_single_link: bool,
}

impl LossDetector {
    pub(crate) fn new(peer_ack_delay: AckDelay, has_single_link: bool) -> Self {
        Self {
            peer_ack_delay,
            has_single_link,
        }
    }

    /// When the next packet of any path becomes overdue or lost.
    pub(crate) fn get_deadline(&self, paths: &PathTable, links: &Links) -> Instant {
        let get_path_deadline = |path: &Path| {
            let link = path.get_link(links)?;
            Some(
                self.get_overdue_time(path, link)
                    .min(self.get_loss_time(path, link)),
            )
        };
        paths
            .iter()
            .filter(|path| !path.sent.is_empty())
            .filter_map(get_path_deadline)
            .fold(Instant::NEVER, Instant::min)
    }

    /// Time after sending at which `packet` should have been acknowledged.
    fn get_ack_timeout(&self, path: &Path, link: &Link, packet: &SentPacket) -> Duration {
        let timeout = link.probe_timeout()
            + self
                .peer_ack_delay
                .get_for_packet(packet.info.size, packet.requests_immediate_ack);
        // A busy gateway does not report a short queue. A sparse flow's few RTT samples do not show it either.
        let is_exposed = packet.requests_immediate_ack
            && self.peer_ack_delay.is_long_delay_agreed()
            && path.sent.len() == 1;
        timeout
            + MAX_QUEUE_DELAY * u32::from(is_exposed)
            + path.get_backoff(timeout)
            + link.overload.get_ack_allowance(packet.info.time, &link.rtt)
    }

    /// When the frames of the oldest pending packet are queued again.
    pub(crate) fn get_overdue_time(&self, path: &Path, link: &Link) -> Instant {
        match path.sent.oldest_pending() {
            None => Instant::NEVER,
            Some(_) if link.health.state() == LinkHealth::Failed => Instant::ZERO,
            // While the only link works through its queue in order, sending the rest again would
            // fill that queue with duplicates.
            Some(packet)
                if self.has_single_link && !link.health.has_delivered_since(packet.info.time) =>
            {
                packet.info.time.max(link.health.last_progress())
                    + self.get_ack_timeout(path, link, packet)
            }
            Some(packet) => packet.info.time + self.get_ack_timeout(path, link, packet),
        }
    }

    /// When the oldest packet is declared lost.
    pub(crate) fn get_loss_time(&self, path: &Path, link: &Link) -> Instant {
        let Some(packet) = path.sent.oldest() else {
            return Instant::NEVER;
        };
        let sent_time = packet.info.time;
        match path
            .sent
            .largest_acknowledged()
            .and_then(|largest| largest.checked_sub(packet.number))
        {
            Some(PACKET_THRESHOLD..) => link.reordering.get_loss_time(sent_time),
            // RFC 9002 section 6.1.2.
            Some(_) => {
                let delay = link.rtt.smoothed().max(link.rtt.latest()) * 9 / 8;
                link.reordering
                    .get_loss_time(sent_time)
                    .max(sent_time + delay.max(Duration::from_millis(1)))
            }
            None if sent_time < link.health.outage_end() => Instant::ZERO,
            // Only the acknowledgment may be missing, and the next one would repeat it.
            None if link.health.has_delivered_since(sent_time) => {
                sent_time + 3 * self.get_ack_timeout(path, link, packet)
            }
            None => sent_time + MAX_FLIGHT_TIME,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::MAX_ACK_DELAY;
    use crate::congestion::SentInfo;
    use crate::link::ProbeRole;
    use crate::{FourTuple, InterfaceId, PathId};

    const SENT_TIME: Instant = Instant::from_nanos(1_000_000_000);
    const LONG_DELAY: Duration = Duration::from_millis(75);

    /// A path with one packet in flight since `SENT_TIME`, and its link.
    fn create_path(size: u16, requests_immediate_ack: bool) -> (Path, Link) {
        let route = FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: ([127, 0, 0, 1], 4433).into(),
        };
        let mut path = Path::new(PathId(0), route);
        path.sent.push(SentPacket {
            number: 0,
            info: SentInfo {
                time: SENT_TIME,
                size,
                state: Default::default(),
            },
            is_in_flight: true,
            frames: Default::default(),
            key_generation: 0,
            requests_immediate_ack,
            is_mtu_probe: false,
        });
        (
            path,
            Link::new(
                Instant::ZERO,
                0,
                route,
                Default::default(),
                ProbeRole::Standby,
            ),
        )
    }

    #[test]
    fn overdue_time_includes_the_ack_delay_of_the_packet() {
        let detector = LossDetector::new(AckDelay::new(LONG_DELAY, true), false);
        for (size, is_immediate, expected) in [
            (100, false, LONG_DELAY),
            (1200, false, MAX_ACK_DELAY),
            (100, true, MAX_QUEUE_DELAY),
        ] {
            let (path, link) = create_path(size, is_immediate);
            assert_eq!(
                detector.get_overdue_time(&path, &link) - SENT_TIME,
                link.probe_timeout() + expected
            );
        }
    }

    #[test]
    fn packet_on_a_failed_link_is_overdue_at_once_but_not_lost() {
        let detector = LossDetector::new(AckDelay::new(MAX_ACK_DELAY, false), false);
        let (path, mut link) = create_path(100, false);
        link.health.mark_failed(SENT_TIME);
        assert_eq!(detector.get_overdue_time(&path, &link), Instant::ZERO);
        assert_eq!(
            detector.get_loss_time(&path, &link),
            SENT_TIME + MAX_FLIGHT_TIME
        );
    }
}
