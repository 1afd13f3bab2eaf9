//! Sending bytes again before they are known to be lost.
//!
//! A realtime chunk is copied to a second path, and repeated in the next packet where two copies are
//! too few. Other classes send some retransmissions twice.

use std::time::Duration;

use super::{Choice, MIN_FEED_BACKLOG, Ranking, Scheduler};
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, Link, LinkHealth, LinkId, Links};
use crate::packet::Packet;
use crate::packet_space::SentFrame;
use crate::rate_limit::RateLimit;
use crate::stream::{Chunk, SentStreamFrame, WrittenChunk};
use crate::{Class, ConnectionStats, Instant, PathId};

/// Redundant realtime bytes that a connection may send, so that a mislabelled upload is not doubled.
const BUDGET_BYTES_PER_SECOND: u64 = 64 << 10;
/// Second retransmissions take at most 2% of the last link.
const RETRANSMISSION_RATE_DIVISOR: u64 = 50;

/// Covers a resumable stream's report, and hardly any frame with data.
const MAX_REPORT_LENGTH: u16 = 16;

const MAX_QUEUED_COPIES: usize = 32;
/// Consecutive copies that wait for one path are merged up to this length, which fits any packet.
const MAX_MERGED_LENGTH: u16 = 1000;
/// Above this probability that both copies are lost, a chunk is also repeated.
const REPEAT_PROBABILITY: f32 = 1.5e-4;
/// A single link with this loss and rate repeats two chunks. With less loss, video that waits for
/// the link takes precedence over any repetition.
const LOSSY_LINK_LOSS: f32 = 0.005;
const DOUBLE_REPEAT_RATE: u64 = 100_000;
const CROWDED_WAITER_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Redundancy {
    copies: Vec<(PathId, Chunk)>,
    budget: RateLimit<250>,
    retransmission_budget: RateLimit<1000>,
}

impl Redundancy {
    fn queue_copy(&mut self, path: PathId, chunk: Chunk) {
        let end = chunk.offset + u64::from(chunk.length);
        // A chunk that repeats earlier bytes overlaps its predecessor.
        let is_predecessor = |(other, previous): &&mut (PathId, Chunk)| {
            (*other, previous.id) == (path, chunk.id)
                && (previous.offset..=previous.range().end).contains(&chunk.offset)
                && end - previous.offset <= MAX_MERGED_LENGTH.into()
        };
        if let Some((_, previous)) = self.copies.iter_mut().rfind(is_predecessor) {
            previous.length = previous.length.max((end - previous.offset) as u16);
            previous.fin |= chunk.fin;
            return;
        }
        if self.copies.len() == MAX_QUEUED_COPIES {
            self.copies.remove(0);
        }
        self.copies.push((path, chunk));
    }

    pub(crate) fn remove_copies(&mut self, path: PathId) {
        self.copies.retain(|(other, _)| *other != path);
    }

    pub(super) fn copies(&self) -> &[(PathId, Chunk)] {
        &self.copies
    }
}

/// Whether `link` can repeat `realtime` bytes without delaying data that matters more.
pub(super) fn has_room_for_repetition(link: &Link) -> bool {
    let Link {
        congestion, queue, ..
    } = link;
    let displaces_video =
        congestion.loss_rate() < LOSSY_LINK_LOSS && queue.waiter_count(Class::Video) > 0;
    // The repetition would take a quarter of a slow link from the handshakes and messages that wait.
    let displaces_messages = congestion.rate() < DOUBLE_REPEAT_RATE
        && (queue.waiter_count(Class::Standard) >= CROWDED_WAITER_COUNT || link.has_handshakes());
    !displaces_video && !displaces_messages
}

/// Whether `chunk` is a report on the standby gateway's link `id`, while no link's health suggests that a feed
/// waits for it.
fn is_routine_standby_report(links: &Links, id: LinkId, chunk: Chunk) -> bool {
    chunk.length <= MAX_REPORT_LENGTH
        && links.get(id).is_some_and(Link::is_to_standby_gateway)
        && (links.iter()).all(|(_, link)| link.health.state() == LinkHealth::Healthy)
}

impl Scheduler<'_> {
    /// Whether the next `realtime` bytes may be copied or repeated. A loss within a backlog is repaired while the
    /// rest is sent. Copies would only delay that rest, and leave no budget for its end.
    pub(super) fn may_duplicate(&self, now: Instant) -> bool {
        self.redundancy.budget.is_available(now)
            && self.streams.backlog(Class::Realtime) <= MIN_FEED_BACKLOG
    }

    /// Whether `realtime` bytes wait for `link` beyond the next packet. A repetition would delay them, and feeds
    /// that nearly fill the link would never lose their backlog.
    fn has_waiting_feed(&self, link: &Link) -> bool {
        self.streams.backlog(Class::Realtime) > BASE_MTU.into()
            || link.queue.waiter_count(Class::Realtime) > 1
    }

    /// How many earlier chunks the next realtime frame repeats.
    pub(super) fn select_repeat_count(
        &self,
        context: &EndpointContext,
        ranking: &Ranking,
        class: Class,
    ) -> u8 {
        let Some(best) = ranking
            .best()
            .filter(|_| class == Class::Realtime && self.may_duplicate(context.now))
        else {
            return 0;
        };
        let Some(link) = context
            .links
            .get(best.link)
            .filter(|link| has_room_for_repetition(link) && !self.has_waiting_feed(link))
        else {
            return 0;
        };
        let congestion = &link.congestion;
        // A copy that arrives much later than the next packet would does not replace the repetition.
        match ranking
            .find_alternative(best.link)
            .filter(|second| second.arrival < 2 * best.arrival + Duration::from_millis(40))
            .and_then(|second| context.links.get(second.link))
        {
            Some(second) => u8::from(
                congestion.loss_rate() * second.congestion.loss_rate() > REPEAT_PROBABILITY,
            ),
            None => {
                1 + u8::from(
                    congestion.loss_rate() > LOSSY_LINK_LOSS
                        && congestion.rate() > DOUBLE_REPEAT_RATE,
                )
            }
        }
    }

    /// Queues the copies that a chunk just written on the path `own` needs.
    pub(super) fn plan_copies(
        &mut self,
        context: &EndpointContext,
        ranking: &Ranking,
        own: Choice,
        written: &WrittenChunk,
    ) {
        let (now, chunk) = (context.now, written.chunk);
        if chunk.class != Class::Realtime {
            if written.new_bytes == 0 {
                self.plan_second_retransmission(context, ranking, own, chunk);
            }
            return;
        }
        if !self.may_duplicate(now)
            || (context.links.get(own.link))
                .is_some_and(|link| link.must_shed_copies(now) || link.is_feed_queue_delayed(now))
            || is_routine_standby_report(&context.links, own.link, chunk)
        {
            return;
        }
        let mut byte_count = u64::from(written.repeated_bytes);
        let link = own.link;
        let second = ranking
            .find_alternative(link)
            .filter(|second| !self.is_mirror_path(second.path_index, chunk.class))
            .and_then(|second| Some(self.paths.get(second.path_index)?.id()));
        if let Some(path) = second.or_else(|| self.find_failed_path(context, link, chunk.class)) {
            byte_count += u64::from(chunk.length);
            self.redundancy.queue_copy(path, chunk);
        }
        self.redundancy
            .budget
            .spend(now, byte_count, BUDGET_BYTES_PER_SECOND);
    }

    /// A retransmission that is lost as well stalls its stream for a second round trip. It is sent twice
    /// if the stream's window leaves capacity unused, or on the last link of several.
    fn plan_second_retransmission(
        &mut self,
        context: &EndpointContext,
        ranking: &Ranking,
        own: Choice,
        chunk: Chunk,
    ) {
        let now = context.now;
        let Some(link) = context.links.get(own.link) else {
            return;
        };
        let target = if let Some(other) = ranking.find_alternative(own.link) {
            let is_timely = context
                .links
                .get(other.link)
                .is_some_and(|other| other.rtt.smoothed() < 2 * link.rtt.smoothed());
            let target = if is_timely && !other.is_overflow {
                other
            } else {
                own
            };
            if !self.streams.is_window_full(chunk.id)
                || !context
                    .links
                    .get(target.link)
                    .is_some_and(|link| link.has_spare_capacity(now))
            {
                return;
            }
            target
        } else {
            let is_last_link = self
                .find_failed_path(context, own.link, chunk.class)
                .is_some();
            let budget = &mut self.redundancy.retransmission_budget;
            if !is_last_link || link.congestion.loss_rate() == 0.0 || !budget.is_available(now) {
                return;
            }
            let rate = link.congestion.rate().div_ceil(RETRANSMISSION_RATE_DIVISOR);
            budget.spend(now, chunk.length.into(), rate);
            own
        };
        if let Some(path) = self.paths.get(target.path_index) {
            self.redundancy.queue_copy(path.id(), chunk);
        }
    }

    /// A regular path for `class` whose link has failed. It may return before `link` delivers.
    fn find_failed_path(
        &self,
        context: &EndpointContext,
        link: LinkId,
        class: Class,
    ) -> Option<PathId> {
        let is_failed = |other: LinkId| {
            other != link
                && context
                    .links
                    .get(other)
                    .is_some_and(|other| other.health.state() == LinkHealth::Failed)
        };
        let path = self.paths.iter().find(|path| {
            !path.policy().backup
                && path.policy().classes.contains(class)
                && path.link_id().is_some_and(is_failed)
        })?;
        Some(path.id())
    }

    pub(super) fn drop_acknowledged_copies(&mut self) {
        self.redundancy
            .copies
            .retain(|(_, chunk)| self.streams.is_unacknowledged(*chunk));
    }

    /// Writes the copies that wait for the path `id`.
    pub(super) fn write_copies(
        &mut self,
        id: PathId,
        class: Class,
        packet: &mut Packet<'_>,
    ) -> ConnectionStats {
        let streams = &mut self.streams;
        let mut stats = ConnectionStats::default();
        self.redundancy.copies.retain_mut(|(path, chunk)| {
            let fits = stats.redundant_bytes == 0
                || packet.writer.remaining() > usize::from(chunk.length) + 16;
            if *path != id || chunk.class != class || !fits {
                return true;
            }
            let Some(copy) = streams.write_copy(*chunk, &mut packet.writer) else {
                return streams.is_unacknowledged(*chunk);
            };
            packet
                .frames
                .push(SentFrame::Stream(SentStreamFrame::Data(copy)));
            stats.redundant_bytes += u64::from(copy.length);
            // Other frames may have left too little room for all of it.
            let copy_end = copy.offset + u64::from(copy.length);
            chunk.length -= (copy_end - chunk.offset) as u16;
            chunk.offset = copy_end;
            chunk.length > 0
        });
        stats
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamId;

    #[test]
    fn overlapping_copies_are_merged() {
        let create_chunk = |offset, length| Chunk {
            id: StreamId(0),
            offset,
            length,
            fin: false,
            class: Class::Realtime,
        };
        let mut redundancy = Redundancy::default();
        for (offset, length) in [(0, 200), (100, 200), (100, 100), (300, 100), (500, 100)] {
            redundancy.queue_copy(PathId(1), create_chunk(offset, length));
        }
        let ranges = redundancy.copies.iter().map(|(_, chunk)| chunk.range());
        assert_eq!(Vec::from_iter(ranges), [0..400, 500..600]);
    }

    #[test]
    fn slow_link_repeats_nothing_for_a_round_trip_after_a_handshake_packet() {
        let mut fixture = crate::fixture::Fixture::with_paths(crate::Side::Client, &[650]);
        let (now, link) = (fixture.context.now, fixture.get_link(0));
        link.congestion.on_ack_end(now, &link.rtt, true);
        link.on_handshake_sent(now, 1200);
        assert!(!has_room_for_repetition(link));
        link.health.on_delivered(now + Duration::from_secs(1), now);
        assert!(has_room_for_repetition(link));
    }
}
