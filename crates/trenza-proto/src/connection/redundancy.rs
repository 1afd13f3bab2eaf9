//! Sending bytes again before they are known to be lost.
//!
//! A realtime chunk is copied to a second path, and repeated in the next packet where two copies are
//! too few.

use std::time::Duration;

use super::packet::Packet;
use super::{Connection, Shared};
use crate::rate_limit::RateLimit;
use crate::recovery::SentFrame;
use crate::scheduler::Ranking;
use crate::stream::{Chunk, SentStreamFrame, WrittenChunk};
use crate::{Class, ConnectionStats, Instant, PathId};

/// Redundant realtime bytes that a connection may send, so that a mislabelled upload is not doubled.
const BUDGET_BYTES_PER_SECOND: u64 = 64 << 10;

const MAX_QUEUED_COPIES: usize = 32;
/// Above this probability that both copies are lost, a chunk is also repeated.
const REPEAT_PROBABILITY: f32 = 1.5e-4;
/// A single link with this loss and rate repeats two chunks.
const DOUBLE_REPEAT_LOSS: f32 = 0.005;
const DOUBLE_REPEAT_RATE: u64 = 100_000;

#[derive(Default)]
pub(super) struct Redundancy {
    copies: Vec<(PathId, Chunk)>,
    budget: RateLimit<250>,
}

impl Redundancy {
    pub(super) fn has_budget(&self, now: Instant) -> bool {
        self.budget.is_available(now)
    }

    fn queue_copy(&mut self, path: PathId, chunk: Chunk) {
        if self.copies.len() == MAX_QUEUED_COPIES {
            self.copies.remove(0);
        }
        self.copies.push((path, chunk));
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
        let (now, chunk) = (shared.now, written.chunk);
        if chunk.class != Class::Realtime || !self.redundancy.has_budget(now) {
            return;
        }
        let mut byte_count = u64::from(written.repeated_bytes);
        if let Some(second) = ranking.find_alternative(ranking.choices()[rank].link) {
            byte_count += u64::from(chunk.length);
            self.redundancy
                .queue_copy(self.paths[second.path_index].id, chunk);
        }
        self.redundancy
            .budget
            .spend(now, byte_count, BUDGET_BYTES_PER_SECOND);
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

    /// Writes the copies that wait for the path at `index`.
    pub(super) fn write_copies(
        &mut self,
        index: usize,
        class: Class,
        packet: &mut Packet<'_>,
    ) -> ConnectionStats {
        let (id, streams) = (self.paths[index].id, &mut self.streams);

        let mut stats = ConnectionStats::default();
        self.redundancy.copies.retain(|(path, chunk)| {
            let fits = stats.redundant_bytes == 0
                || packet.writer.remaining() > usize::from(chunk.length) + 16;
            if *path != id || chunk.class != class || !fits {
                return true;
            }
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
