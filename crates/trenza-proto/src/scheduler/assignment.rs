//! Queues a connection on the links that should carry its data, and writes that data in its turns.

use super::{MIN_FEED_BACKLOG, Mirror, Ranking, Redundancy};
use crate::context::EndpointContext;
use crate::datagram::Datagrams;
use crate::link::LinkId;
use crate::packet::Packet;
use crate::packet_space::SentFrame;
use crate::path::PathTable;
use crate::stream::quantum::{MIN_QUANTUM, compute_quantum};
use crate::stream::{ChunkRequest, SentStreamFrame, Streams};
use crate::{Class, ClassSet, ConnectionHandle, ConnectionStats, PathId};

/// About the bytes of a packet that are not stream data: header, tag, STREAM frame header and an ACK.
const STREAM_PACKET_OVERHEAD: u64 = 64;

/// The parts of one connection that scheduling reads or changes, borrowed for one operation.
pub(crate) struct Scheduler<'a> {
    pub(crate) handle: ConnectionHandle,
    pub(crate) paths: &'a mut PathTable,
    pub(crate) streams: &'a mut Streams,
    pub(crate) datagrams: &'a mut Datagrams,
    pub(crate) redundancy: &'a mut Redundancy,
    pub(crate) mirror: &'a mut Mirror,
}

/// A connection's turn to send one class on one link.
pub(crate) struct SendOpportunity {
    pub(crate) path_index: usize,
    pub(crate) path: PathId,
    pub(crate) link: LinkId,
    class: Class,
    ranking: Ranking,
    /// The most pending stream bytes in a packet. A packet that is not full ends the turn.
    quantum: u64,
}

/// The kinds of data that the next packet of a turn gets.
pub(crate) struct PacketPlan {
    /// The path's rank, and the pending bytes that it leaves to faster paths. `None` if it takes none.
    share: Option<(usize, u64)>,
    has_copies: bool,
    has_mirrored: bool,
    /// The payload that fits in the empty packet.
    capacity: usize,
}

impl PacketPlan {
    pub(crate) fn is_empty(&self) -> bool {
        self.share.is_none() && !self.has_copies && !self.has_mirrored
    }

    /// Whether the packet takes pending bytes, and not only copies.
    pub(crate) fn takes_backlog(&self) -> bool {
        self.share.is_some()
    }
}

impl Scheduler<'_> {
    /// Requests a turn on each link that should carry pending data, copies or mirrored data.
    pub(crate) fn request_turns(&mut self, context: &mut EndpointContext) {
        self.update_mirror(context);
        let pending =
            self.streams.pending_classes().bits() | self.datagrams.pending_classes().bits();
        for class in ClassSet::from_bits(pending).iter() {
            self.request_class_turns(context, class);
        }
        if !self.redundancy.copies().is_empty() {
            self.drop_acknowledged_copies();
        }
        for (id, chunk) in self.redundancy.copies() {
            if let Some(path) = self.paths.iter_mut().find(|path| path.id() == *id)
                && path.get_working_link(&context.links).is_some()
            {
                path.enqueue(
                    &mut context.links,
                    self.handle,
                    chunk.class,
                    chunk.length.into(),
                );
            }
        }
        if let Some(index) = self.find_waiting_mirror(context.now)
            && let Some(path) = self.paths.get_mut(index)
        {
            path.enqueue(&mut context.links, self.handle, Class::Realtime, 0);
        }
    }

    /// Returns `None` if no path waits for the turn that `link` has given to `class`.
    #[inline]
    pub(crate) fn take_turn(
        &mut self,
        context: &EndpointContext,
        link: LinkId,
        class: Class,
    ) -> Option<SendOpportunity> {
        let path_index = self
            .paths
            .iter_mut()
            .position(|path| path.take_turn(link, class))?;
        let now = context.now;
        let ranking = Ranking::for_data(now, self.paths, &context.links, class);
        // The connection has left the queue of `link`, and may still wait in the others.
        let compute_share = |id: LinkId| {
            let other = context.links.get(id)?;
            let rate = (other.queue).compute_available_rate(now, class, other.congestion.rate());
            let waiter_count = other.queue.waiter_count(class) + usize::from(id == link);
            Some(rate as u64 / waiter_count.max(1) as u64)
        };
        if self.streams.has_competing_streams() {
            let choices = ranking.choices().iter();
            let shares = choices.filter_map(|choice| compute_share(choice.link));
            self.streams.set_send_rate(shares.sum());
        }
        let own = context.links.get(link)?;
        // An overloaded gateway is limited by packets, which a quantum would multiply.
        let quantum = match own.queue.waiter_count(class) == 0 || own.overload.lasts_beyond(now) {
            true => u64::MAX,
            false => compute_quantum(compute_share(link)?, 1),
        };
        Some(SendOpportunity {
            path_index,
            path: self.paths.get(path_index)?.id(),
            link,
            class,
            ranking,
            quantum,
        })
    }

    /// Whether the turn's path has more pending data than one packet of `mtu` bytes holds.
    pub(crate) fn has_full_packet(&self, turn: &SendOpportunity, mtu: u16) -> bool {
        self.get_backlog(turn.class) + STREAM_PACKET_OVERHEAD > mtu.into()
            && turn.ranking.find_rank(turn.path_index).is_some()
            && !self.is_mirror_path(turn.path_index, turn.class)
    }

    /// Plans the turn's next packet, whose payload may have `capacity` bytes.
    #[inline]
    pub(crate) fn plan_packet(
        &mut self,
        context: &EndpointContext,
        turn: &SendOpportunity,
        capacity: usize,
    ) -> PacketPlan {
        let (class, rank) = (turn.class, turn.ranking.find_rank(turn.path_index));
        let mut copies = self.redundancy.copies().iter();
        PacketPlan {
            share: rank.and_then(|rank| {
                Some((rank, self.find_skip(context, &turn.ranking, rank, class)?))
            }),
            has_copies: copies.any(|(path, chunk)| *path == turn.path && chunk.class == class),
            has_mirrored: class == Class::Realtime
                && self.find_waiting_mirror(context.now) == Some(turn.path_index),
            capacity,
        }
    }

    /// Whether the planned packet gets stream data, and not only datagrams.
    pub(crate) fn has_stream_data(&self, turn: &SendOpportunity, plan: &PacketPlan) -> bool {
        plan.has_copies
            || plan.has_mirrored
            || (plan.takes_backlog() && self.streams.backlog(turn.class) > 0)
    }

    /// Writes copies, mirrored data, datagrams and pending stream data, in that order.
    #[inline]
    pub(crate) fn write_frames(
        &mut self,
        context: &EndpointContext,
        turn: &SendOpportunity,
        plan: &PacketPlan,
        packet: &mut Packet<'_>,
    ) -> ConnectionStats {
        let (now, class, mut stats) = (context.now, turn.class, ConnectionStats::default());
        if plan.has_copies {
            stats = self.write_copies(turn.path, class, packet);
        }
        if plan.has_mirrored
            && let Some(link) = context.links.get(turn.link)
        {
            stats.add(self.write_mirrored(now, link, packet));
        }
        let Some((rank, skip)) = plan.share else {
            return stats;
        };
        while self
            .datagrams
            .write_next(now, class, &mut packet.writer, plan.capacity)
            .is_some()
        {
            packet.is_ack_eliciting = true;
        }
        if let Some(&choice) = turn.ranking.choices().get(rank)
            && !self.is_mirror_path(turn.path_index, class)
        {
            let repeat = self.select_repeat_count(context, &turn.ranking, class);
            let mut deficit = turn.quantum;
            while deficit >= MIN_QUANTUM / 2
                && let Some(written) = self.streams.write_chunk(
                    ChunkRequest {
                        class,
                        skip,
                        repeat,
                        deficit,
                    },
                    &mut packet.writer,
                )
            {
                deficit =
                    deficit.saturating_sub((written.chunk.length - written.repeated_bytes).into());
                stats.add(written.count_bytes());
                packet
                    .frames
                    .push(SentFrame::Stream(SentStreamFrame::Data(written.chunk)));
                self.plan_copies(context, &turn.ranking, choice, &written);
            }
        }
        stats
    }

    fn request_class_turns(&mut self, context: &mut EndpointContext, class: Class) {
        let now = context.now;
        let ranking = Ranking::for_data(now, self.paths, &context.links, class);
        ranking.prepare_failover(now, &mut context.links);
        self.streams.defer_late_streams(class, |byte_count| {
            now + ranking.predict_completion(now, &context.links, byte_count)
        });
        for (rank, choice) in ranking.choices().iter().enumerate() {
            if let Some(skip) = self.find_skip(context, &ranking, rank, class) {
                let backlog = self.get_backlog(class) - skip;
                if class == Class::Realtime
                    && backlog + skip > MIN_FEED_BACKLOG
                    && let Some(link) = context.links.get_mut(choice.link)
                {
                    (link.restart_limiter).prioritize_feed(now, link.congestion.get_restart());
                }
                if let Some(path) = self.paths.get_mut(choice.path_index) {
                    path.enqueue(&mut context.links, self.handle, class, backlog);
                }
            } else if !self.is_mirror_path(choice.path_index, class) {
                break;
            }
        }
    }

    fn get_backlog(&self, class: Class) -> u64 {
        self.streams.backlog(class) + self.datagrams.backlog(class)
    }

    /// The bytes that the path of `rank` leaves to faster ones, if it has anything to send after them.
    fn find_skip(
        &self,
        context: &EndpointContext,
        ranking: &Ranking,
        rank: usize,
        class: Class,
    ) -> Option<u64> {
        // Whichever of the two best paths is ready first takes realtime bytes; the other gets the copy.
        let is_duplicating = class == Class::Realtime
            && rank == 1
            && self.may_duplicate(context.now)
            && self.datagrams.backlog(class) == 0;
        let skip = if is_duplicating {
            0
        } else {
            ranking.compute_skip(context.now, &context.links, rank)
        };
        let backlog = match self.is_mirror_path(ranking.choices().get(rank)?.path_index, class) {
            true => self.datagrams.backlog(class),
            false => self.get_backlog(class),
        };
        (backlog > skip).then_some(skip)
    }
}
