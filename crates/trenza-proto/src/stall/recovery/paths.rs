//! Which paths carry a stall probe.

use std::time::Duration;

use smallvec::SmallVec;

use super::StallRecovery;
use crate::recovery::{MAX_ACK_DELAY, SentPacket};
use crate::scheduler::{Choice, Ranking};
use crate::stall::ProbeTarget;
use crate::stall::policy::{MAX_FLOW_COUNT, compute_late_stall, compute_path_timeout};
use crate::{Class, StreamId};

/// A link counts as lossless below this loss rate, once it has carried this many bytes.
const MAX_LOSSLESS_RATE: f32 = 0.005;
const LOSS_EVIDENCE_BYTES: u64 = 300_000;
/// A link is draining a queue if it has this much extra delay, and has delivered within the gap.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(30);
const MAX_DELIVERY_GAP: Duration = Duration::from_secs(1);

impl StallRecovery<'_> {
    /// The bound follows the fastest working link, even if that is a backup. A late probe also takes
    /// the next link, since the first may have failed unnoticed.
    pub(super) fn select_paths(
        &self,
        target: ProbeTarget,
        class: Class,
        stall: Duration,
    ) -> SmallVec<[usize; 2]> {
        let ranking = Ranking::for_stall_probe(self.now, self.paths, self.links, class);
        let is_backup = |choice: &Choice| choice.is_backup;
        let has_regular = !ranking.choices().iter().all(is_backup);
        // A backup precedes regular links only if it is the fastest of all.
        let mut choices = SmallVec::<[_; 4]>::from_slice(ranking.choices());
        if let [_, others @ ..] = &mut choices[..] {
            others.sort_by_key(is_backup);
        }
        let is_in_flight = self.is_in_flight(target);
        let unsent_timeout = self.detector.get_unsent_timeout(self.now);
        let mut due = choices.iter().filter(|choice| {
            let Some(link) = self.links.get(choice.link) else {
                return false;
            };
            let is_spare = is_backup(choice) && has_regular;
            stall
                >= compute_path_timeout(
                    is_in_flight,
                    is_spare,
                    link.get_stall_rtt(),
                    unsent_timeout,
                )
                && link.queue.waiter_count(class) <= MAX_FLOW_COUNT
                && !matches!(target, ProbeTarget::Stream(id) if self.is_probe_redundant(choice, id))
                && !(is_spare && self.would_displace_feed(choice, target))
        });
        let first = due.next();
        let second = due.find(|choice| {
            let Some(link) = self.links.get(choice.link) else {
                return false;
            };
            stall >= compute_late_stall(link.get_stall_rtt()) && !link.stall_probes.has_backlog()
        });
        first
            .into_iter()
            .chain(second)
            .map(|choice| choice.path_index)
            .collect()
    }

    /// Whether a probe would repeat bytes that are still in flight on a backup that mirrors a feed.
    /// The mirror leaves little capacity, so repetitions would overflow the backup's queue.
    fn would_displace_feed(&self, choice: &Choice, target: ProbeTarget) -> bool {
        let ProbeTarget::Stream(id) = target else {
            return false;
        };
        self.links
            .get(choice.link)
            .is_some_and(|link| link.queue.carries_realtime(self.now))
            && self
                .find_head_packet(id, choice.path_index)
                .is_some_and(|(_, is_overdue)| !is_overdue)
    }

    /// The latest packet on the path at `index` that has the stream's first unacknowledged byte, and
    /// whether it is overdue.
    fn find_head_packet(&self, id: StreamId, index: usize) -> Option<(&SentPacket, bool)> {
        let sent = &self.paths.get(index)?.sent;
        let packet = sent.find_latest_with(id, self.streams.acknowledged_offset(id)?)?;
        Some((packet, sent.is_overdue(packet)))
    }

    /// Whether a probe of the stream would only lengthen the queue that a lossless link is draining,
    /// because the stream's next bytes wait there already or are about to expire.
    fn is_probe_redundant(&self, choice: &Choice, id: StreamId) -> bool {
        let Some(link) = self.links.get(choice.link) else {
            return false;
        };
        let delivery_gap = self.now - link.health.last_progress();
        let is_queued = |(packet, is_overdue): (&SentPacket, bool)| {
            // Another connection's acknowledgment of a later packet may come first.
            !link.health.has_delivered_since(packet.info.time)
                || (delivery_gap < MAX_ACK_DELAY && !is_overdue)
        };
        link.sent_bytes() > LOSS_EVIDENCE_BYTES
            && !link.restart_limiter.is_active()
            && link.congestion.loss_rate() < MAX_LOSSLESS_RATE
            && link.rtt.latest() > link.rtt.min() + MIN_QUEUE_DELAY
            && delivery_gap < MAX_DELIVERY_GAP
            && (self.streams.is_short_lived(id)
                || self
                    .find_head_packet(id, choice.path_index)
                    .is_some_and(is_queued))
    }
}
