//! Sending bytes again before they are known to be lost.
//!
//! A realtime chunk is copied to a second path, and repeated in the next packet where two copies are
//! too few. A chunk of any class that has held up its stream for long is sent several times, since a
//! slow link leaves time for only three retransmissions within the promised bound.

use std::time::Duration;

use super::packet::Packet;
use super::{Connection, Shared};
use crate::recovery::SentFrame;
use crate::scheduler::Ranking;
use crate::stream::{Chunk, SentStreamFrame, WrittenChunk};
use crate::{Class, ConnectionStats, Instant, PathId};

/// Redundant realtime bytes that a connection may send, so that a mislabelled upload is not doubled.
const BUDGET_BYTES_PER_SECOND: u64 = 64 << 10;
const BUDGET_BURST: Duration = Duration::from_millis(250);
const MAX_QUEUED_COPIES: usize = 32;
/// The first copy of a held-up chunk is cut to this length and sent in a small packet, which also
/// passes a full queue or an MTU that has dropped.
const REPAIR_LENGTH: u16 = 256;
pub(super) const REPAIR_PACKET_SIZE: usize = 384;
/// Above this probability that both copies are lost, a chunk is also repeated.
const REPEAT_PROBABILITY: f32 = 1.5e-4;
/// A single link with this loss and rate repeats two chunks.
const DOUBLE_REPEAT_LOSS: f32 = 0.005;
const DOUBLE_REPEAT_RATE: u64 = 100_000;
/// Each of these times that a stream has been held up adds one copy.
const STALL_THRESHOLDS: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(900)];
/// After an outage of a slower link, most of the bound is spent before the first data is sent.
const SLOW_RECOVERY_RTT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct Redundancy {
    copies: Vec<(PathId, Chunk)>,
    repair_path: Option<PathId>,
    /// The budget is spent up to this time.
    spent_until: Instant,
}

impl Redundancy {
    pub(super) fn has_budget(&self, now: Instant) -> bool {
        self.spent_until <= now
    }

    fn spend(&mut self, now: Instant, byte_count: u64) {
        let cost = Duration::from_nanos(byte_count * 1_000_000_000 / BUDGET_BYTES_PER_SECOND);
        self.spent_until = self.spent_until.max(now - BUDGET_BURST) + cost;
    }

    fn queue_copy(&mut self, path: PathId, chunk: Chunk) {
        if self.copies.len() == MAX_QUEUED_COPIES {
            self.copies.remove(0);
        }
        self.copies.push((path, chunk));
    }

    /// Whether the first bytes of a held-up stream wait for `path`.
    pub(super) fn has_repair(&self, path: PathId, class: Class) -> bool {
        self.repair_path == Some(path)
            && self
                .copies
                .iter()
                .any(|(id, chunk)| *id == path && chunk.class == class)
    }

    pub(super) fn copies(&self) -> &[(PathId, Chunk)] {
        &self.copies
    }
}

impl Connection {
    /// How many earlier chunks the next realtime frame repeats.
    pub(super) fn select_repeat_count(
        &self,
        shared: &Shared,
        ranking: &Ranking,
        class: Class,
    ) -> u8 {
        let Some(best) = ranking
            .best()
            .filter(|_| class == Class::Realtime && self.redundancy.has_budget(shared.now))
        else {
            return 0;
        };
        let congestion = &shared.links[best.link].congestion;
        // A copy that arrives much later than the next packet would does not replace the repetition.
        match ranking
            .find_alternative(best.link)
            .filter(|second| second.arrival < 2 * best.arrival + Duration::from_millis(40))
        {
            Some(second) => u8::from(
                congestion.loss_rate() * shared.links[second.link].congestion.loss_rate()
                    > REPEAT_PROBABILITY,
            ),
            None => {
                1 + u8::from(
                    congestion.loss_rate() > DOUBLE_REPEAT_LOSS
                        && congestion.rate() > DOUBLE_REPEAT_RATE,
                )
            }
        }
    }

    /// Queues the copies that a chunk just written on the path of `rank` calls for.
    pub(super) fn plan_copies(
        &mut self,
        shared: &Shared,
        ranking: &Ranking,
        rank: usize,
        written: &WrittenChunk,
    ) {
        let (now, own) = (shared.now, ranking.choices()[rank]);
        let alternative = ranking.find_alternative(own.link);
        if written.chunk.class == Class::Realtime && self.redundancy.has_budget(now) {
            self.redundancy.spend(now, written.repeated_bytes.into());
            if let Some(second) = alternative {
                self.redundancy.spend(now, written.chunk.length.into());
                self.redundancy
                    .queue_copy(self.paths[second.path_index].id, written.chunk);
            }
        }
        let Some(since) = written.blocks_stream_since else {
            return;
        };
        let link = &shared.links[own.link];
        let is_recovering = link.rtt.min() > SLOW_RECOVERY_RTT
            && now - link.health.outage_end() < 2 * link.rtt.smoothed();
        let copy_count = STALL_THRESHOLDS
            .iter()
            .filter(|threshold| now - since >= **threshold)
            .count()
            .max(is_recovering.into());
        // Copies would only lengthen the queue of a link that has many connections waiting.
        let has_capacity = (link.queue.waiter_count(written.chunk.class) as u64)
            * u64::from(written.chunk.length)
            < link.congestion.rate() / 4;
        if copy_count == 0 || !has_capacity {
            return;
        }
        // The bound follows the fastest working link, even if that is a backup.
        let fastest = Ranking::for_repair(now, &self.paths, &shared.links, written.chunk.class)
            .find_alternative(own.link);
        let faster = fastest
            .filter(|fastest| now - since >= STALL_THRESHOLDS[0] && fastest.arrival < own.arrival);
        let path = self.paths[faster.unwrap_or(own).path_index].id;
        let is_cut = written.chunk.length > REPAIR_LENGTH;
        let repair = Chunk {
            length: written.chunk.length.min(REPAIR_LENGTH),
            fin: written.chunk.fin && !is_cut,
            ..written.chunk
        };
        self.redundancy.queue_copy(path, repair);
        self.redundancy.repair_path = Some(path);
        if copy_count > 1 {
            self.redundancy.queue_copy(
                self.paths[alternative.unwrap_or(own).path_index].id,
                written.chunk,
            );
        }
    }

    /// Forgets the copies that are acknowledged, or whose path no longer works.
    pub(super) fn drop_useless_copies(&mut self, shared: &Shared) {
        let is_working = |id| {
            self.paths
                .iter()
                .any(|path| path.id == id && path.get_working_link(&shared.links).is_some())
        };
        self.redundancy
            .copies
            .retain(|(path, chunk)| is_working(*path) && self.streams.is_unacknowledged(*chunk));
    }

    /// Writes the copies that wait for the path at `index`; two of the same bytes never share a packet.
    pub(super) fn write_copies(
        &mut self,
        index: usize,
        class: Class,
        packet: &mut Packet<'_>,
    ) -> ConnectionStats {
        let (id, streams) = (self.paths[index].id, &mut self.streams);
        self.redundancy.repair_path.take_if(|path| *path == id);
        let mut stats = ConnectionStats::default();
        let mut previous: Option<Chunk> = None;
        self.redundancy.copies.retain(|(path, chunk)| {
            let is_repeated = previous
                .is_some_and(|previous| (previous.id, previous.offset) == (chunk.id, chunk.offset));
            let fits =
                previous.is_none() || packet.writer.remaining() > usize::from(chunk.length) + 16;
            if *path != id || chunk.class != class || is_repeated || !fits {
                return true;
            }
            previous = Some(*chunk);
            if let Some(copy) = streams.write_copy(*chunk, &mut packet.writer) {
                packet
                    .frames
                    .push(SentFrame::Stream(SentStreamFrame::Data(copy)));
                stats.redundant_bytes += u64::from(copy.length);
            }
            false
        });
        stats
    }
}
