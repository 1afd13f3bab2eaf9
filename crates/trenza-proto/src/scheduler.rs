//! Which paths carry a class, by predicted arrival time.
//!
//! The fastest path takes the first pending bytes. A slower path leaves to the faster ones all the
//! bytes that they would deliver sooner, and takes those after them. If the application has written
//! no such bytes, or the peer's window does not reach them, the slower path stays idle, so it can
//! neither delay delivery nor block the window.

mod admission;
mod assignment;
mod backup;
mod mirror;
mod redundancy;
#[cfg(test)]
mod tests;

use std::time::Duration;

use smallvec::SmallVec;

use admission::{admit_choices, promote_preferred_backup};
pub(crate) use assignment::{Scheduler, SendOpportunity};
pub(crate) use backup::AGE_MARGIN;
use backup::{BackupDemand, BackupEstimate};
pub(crate) use mirror::{Mirror, refresh_backup_mappings};
pub(crate) use redundancy::Redundancy;

use crate::link::{Link, LinkHealth, LinkId, Links, SLOW_VERDICT_RTT};
use crate::path::{Path, PathTable};
use crate::{Class, Instant};

/// For each class, the packets whose loss delays a reader, as a multiple of one packet's loss rate.
const LOSS_WEIGHTS: [f32; 4] = [1.0, 2.0, 6.0, 12.0];
/// A slower path skips this many seconds more of bulk data, for detecting a loss. They matter when the
/// delays are close (journal/window-limited-streams.md).
const BULK_SKIP_MARGIN: f32 = 0.02;
/// For that skip, the lossier of two links is later by this many of its RTTs times the difference in loss.
const EXCESS_LOSS_WEIGHT: f32 = 6.0;
/// Added to the predicted arrival on a link with an overdue packet.
const SUSPECT_PENALTY: Duration = Duration::from_millis(50);
/// More unsent `realtime` bytes than a second of a monitor's samples are a backlog.
pub(crate) const MIN_FEED_BACKLOG: u64 = 8000;
/// Payload bytes in 100 bytes of full packets.
pub(crate) const PAYLOAD_PERCENT: f32 = 96.0;

/// A path that may carry a class.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Choice {
    pub(crate) path_index: usize,
    pub(crate) link: LinkId,
    pub(crate) is_backup: bool,
    cost: u8,
    /// A cheaper path works, so `arrival` includes a margin.
    is_overflow: bool,
    /// The peer ignores the path, although its link works.
    is_unresponsive: bool,
    is_undersized: bool,
    /// Predicted time until bytes sent now are delivered.
    pub(crate) arrival: Duration,
}

/// The paths that may carry one class, earliest arrival first.
pub(crate) struct Ranking {
    class: Class,
    choices: SmallVec<[Choice; 4]>,
    spare_backup: Option<Choice>,
}

impl Ranking {
    pub(crate) fn for_data(now: Instant, paths: &PathTable, links: &Links, class: Class) -> Self {
        Self::new(now, paths, links, class, false, |path| {
            path.policy().classes.contains(class)
        })
    }

    /// For the few bytes that hold up a stream, which backup links may carry at any time.
    pub(crate) fn for_stall_probe(
        now: Instant,
        paths: &PathTable,
        links: &Links,
        class: Class,
    ) -> Self {
        Self::new(now, paths, links, class, true, |path| {
            path.policy().classes.contains(class)
        })
    }

    /// Control frames keep the connection alive, so they use a restricted link if no other works.
    pub(crate) fn for_control(
        now: Instant,
        paths: &PathTable,
        links: &Links,
        class: Class,
    ) -> Self {
        let ranking = Self::for_data(now, paths, links, class);
        if ranking.choices.is_empty() {
            Self::new(now, paths, links, class, false, |_| true)
        } else {
            ranking
        }
    }

    fn new(
        now: Instant,
        paths: &PathTable,
        links: &Links,
        class: Class,
        is_stall_probe: bool,
        is_allowed: impl Fn(&Path) -> bool,
    ) -> Self {
        let mut choices = SmallVec::<[Choice; 4]>::new();
        let mut has_undersized = false;
        let mut backup_rtt_limit = Duration::ZERO;
        for (path_index, path) in paths
            .iter()
            .enumerate()
            .filter(|(_, path)| is_allowed(path))
        {
            let Some((link_id, link)) = path.link_id().zip(path.get_link(links)) else {
                continue;
            };
            if !path.policy().backup && link.is_too_silent_for(now, class) {
                backup_rtt_limit = backup_rtt_limit.max(
                    link.rtt
                        .smoothed()
                        .min(2 * link.rtt.min() + SLOW_VERDICT_RTT),
                );
            }
            // An unresponsive path gets one packet for each timeout.
            let is_backing_off =
                !is_stall_probe && path.is_unresponsive() && path.sent.oldest_pending().is_some();
            if path.get_working_link(links).is_some() && !is_backing_off {
                has_undersized |= link.mtu.is_undersized();
                choices.push(Choice {
                    path_index,
                    link: link_id,
                    is_backup: path.policy().backup,
                    cost: path.policy().cost,
                    is_overflow: false,
                    is_unresponsive: path.is_unresponsive(),
                    is_undersized: link.mtu.is_undersized(),
                    arrival: predict_arrival(path, link, class),
                });
            }
        }
        choices.sort_unstable_by_key(|choice| (choice.arrival, choice.path_index));
        // Small packets are enough for `realtime` data. Other classes use them only as a last resort.
        let is_full_size = |choice: &Choice| !choice.is_undersized;
        if has_undersized && class != Class::Realtime && choices.iter().any(is_full_size) {
            choices.retain(|choice| is_full_size(choice));
        }
        promote_preferred_backup(&mut choices, links);
        let spare_backup = match is_stall_probe {
            true => None,
            false => admit_choices(now, links, class, &mut choices, backup_rtt_limit),
        };
        Self {
            class,
            choices,
            spare_backup,
        }
    }

    /// The best working backup path that is not in `choices`, because a regular path works.
    pub(crate) fn spare_backup(&self) -> Option<Choice> {
        self.spare_backup
    }

    pub(crate) fn choices(&self) -> &[Choice] {
        &self.choices
    }

    pub(crate) fn best(&self) -> Option<Choice> {
        self.choices.first().copied()
    }

    pub(crate) fn find_rank(&self, path_index: usize) -> Option<usize> {
        self.choices
            .iter()
            .position(|choice| choice.path_index == path_index)
    }

    /// The best path that shares no link with `link`.
    pub(crate) fn find_alternative(&self, link: LinkId) -> Option<Choice> {
        self.choices
            .iter()
            .find(|choice| choice.link != link)
            .copied()
    }

    /// The traffic of a link whose acknowledgments are late is about to move to the others, whose rate
    /// may have fallen at the same time. At their old rate, it would leave no link with a short queue.
    pub(crate) fn prepare_failover(&self, now: Instant, links: &mut Links) {
        let is_late = |choice: &Choice| {
            links
                .get(choice.link)
                .is_some_and(|link| link.congestion.is_ack_late(now))
        };
        if self.choices.len() > 1 && self.choices.iter().any(is_late) {
            for choice in &self.choices {
                if let Some(link) = links.get_mut(choice.link)
                    && link.has_spare_capacity(now)
                {
                    link.congestion.discard_unused_window();
                }
            }
        }
    }

    /// Predicted time until the next `byte_count` bytes have arrived over all paths; zero without one.
    pub(crate) fn predict_completion(
        &self,
        now: Instant,
        links: &Links,
        byte_count: u64,
    ) -> Duration {
        // Solves `sum(rate * (seconds - arrival)) = byte_count` over the paths with `arrival < seconds`.
        let (mut total_rate, mut total_bytes) = (0.0, byte_count as f32);
        let mut seconds = f32::INFINITY;
        for choice in &self.choices {
            let arrival = choice.arrival.as_secs_f32();
            let Some(link) = links.get(choice.link).filter(|_| arrival < seconds) else {
                break;
            };
            let rate = link
                .queue
                .compute_available_rate(now, self.class, link.congestion.rate());
            total_rate += rate;
            total_bytes += rate * arrival;
            seconds = total_bytes / total_rate;
        }
        Duration::try_from_secs_f32(seconds).unwrap_or_default()
    }

    /// The payload bytes per second that higher classes leave on all paths, and the mean queue at their
    /// bottlenecks.
    pub(crate) fn measure_share(&self, now: Instant, links: &Links) -> (u64, Duration) {
        let (mut total_rate, mut queued_bytes) = (0.0, 0.0);
        for link in self.choices.iter().filter_map(|each| links.get(each.link)) {
            let congestion = &link.congestion;
            let rate = (link.queue).compute_available_rate(now, self.class, congestion.rate())
                * (1.0 - congestion.loss_rate());
            total_rate += rate;
            queued_bytes += rate * congestion.queue_delay(now).as_secs_f32();
        }
        let delay = Duration::try_from_secs_f32(queued_bytes / total_rate);
        (
            (total_rate * PAYLOAD_PERCENT / 100.0) as u64,
            delay.unwrap_or_default(),
        )
    }

    /// The bytes of one connection that the paths before `rank` deliver before that path delivers one.
    pub(crate) fn compute_skip(&self, now: Instant, links: &Links, rank: usize) -> u64 {
        let Some((own, slower)) = self
            .choices
            .get(rank)
            .and_then(|own| Some((own, links.get(own.link)?)))
        else {
            return u64::MAX;
        };
        let count_bytes = |faster: &Choice| {
            let Some(link) = links.get(faster.link) else {
                return 0;
            };
            let mut lead = (own.arrival - faster.arrival).as_secs_f32();
            if self.class == Class::Bulk {
                // A faster link that becomes idle is limited by the window or the application, and its rate
                // estimate is too low. A slower path would only keep the window occupied for longer, unless
                // it has twice the rate.
                if link.has_spare_capacity(now)
                    && slower.congestion.rate() < 2 * link.congestion.rate()
                {
                    return u64::MAX;
                }
                let excess_loss = slower.congestion.loss_rate() - link.congestion.loss_rate();
                let lossier = if excess_loss > 0.0 { slower } else { link };
                lead += EXCESS_LOSS_WEIGHT * excess_loss * lossier.rtt.smoothed().as_secs_f32();
                lead = lead.max(0.0) + BULK_SKIP_MARGIN;
            }
            let capacity = lead
                * link
                    .queue
                    .compute_available_rate(now, self.class, link.congestion.rate());
            let sharer_count = link.queue.waiter_count(self.class).max(1) as u64;
            (capacity as u64).saturating_sub(link.queue.backlog_above(self.class)) / sharer_count
        };
        self.choices
            .iter()
            .take(rank)
            .map(count_bytes)
            .fold(0, u64::saturating_add)
    }
}

/// The expected delay from retransmissions, as a share of the RTT.
pub(crate) fn compute_repair_share(link: &Link, class: Class) -> f32 {
    (link.congestion.loss_rate() * LOSS_WEIGHTS[class.index()]).min(1.0)
}

fn predict_arrival(path: &Path, link: &Link, class: Class) -> Duration {
    let rtt = link.rtt.smoothed();
    // Bulk's full weight would rank a lossless link first even if it is far slower.
    let weighted_class = if class == Class::Bulk {
        Class::Video
    } else {
        class
    };
    let repair_share = compute_repair_share(link, weighted_class);
    let mut arrival =
        link.one_way_delay() + Duration::from_nanos((rtt.as_nanos() as f32 * repair_share) as u64);
    if class == Class::Video {
        // The smoothed RTT stays high for many samples after a stall, while frames expire.
        arrival = arrival.saturating_sub(rtt.saturating_sub(link.rtt.latest()));
    }
    if class != Class::Realtime {
        // The RTT of an idle link comes from small probes.
        arrival += Duration::from_nanos(
            u64::from(link.mtu.current()) * 1_000_000_000 / link.congestion.rate(),
        );
    }
    // Another connection's packet may have been the last to get through, so the link's health lags.
    let has_overdue_packet = path
        .sent
        .oldest()
        .is_some_and(|packet| path.sent.is_overdue(packet) && !packet.is_mtu_probe);
    if link.health.state() == LinkHealth::Suspect || has_overdue_packet {
        arrival += SUSPECT_PENALTY;
        // Bulk that waits for the window often loses its last packet, which says little about the link.
        if class != Class::Bulk {
            arrival += 2 * rtt;
        }
    }
    arrival + path.get_backoff(rtt)
}
