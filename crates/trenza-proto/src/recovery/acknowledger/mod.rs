//! When an acknowledgment is sent, and which path carries it.
//!
//! An acknowledgment returns on its own path while that works, so that it measures one link. Those of
//! paths with few packets are also added to packets on any link that is no slower: a feed that is sent
//! on two paths then costs the server one packet for both.

mod batching;
#[cfg(test)]
mod tests;

use std::time::Duration;

use super::AckFrequency;
use crate::congestion::encode_timestamp;
use crate::context::EndpointContext;
use crate::link::{Link, LinkHealth};
use crate::path::{IdTable, Path, PathOwner, PathTable};
use crate::scheduler::{AGE_MARGIN, Ranking};
use crate::stream::Streams;
use crate::wire::{Frame, Writer};
use crate::{Class, Instant, Side};

/// An acknowledgment may take a link whose RTT is this much longer than its own link's.
const ACK_PATH_RTT_TOLERANCE: Duration = Duration::from_millis(4);
/// Holds a RECEIVE_TIME frame and any ACK frame of one range, so that both are in the same packet.
const TIMED_ACK_LENGTH: usize = 48;

impl Path {
    /// Makes an acknowledgment due now, on this path itself.
    pub(crate) fn request_pinned_ack(&mut self, now: Instant) {
        self.received.request_ack(now);
        self.ack.is_pinned = true;
    }
}

/// The acknowledgments of all paths of a connection, which it borrows for one operation.
pub(crate) struct Acknowledger<'a> {
    owner: PathOwner,
    paths: &'a mut PathTable,
    ids: &'a IdTable,
    frequency: &'a AckFrequency,
    streams: &'a mut Streams,
}

impl<'a> Acknowledger<'a> {
    pub(crate) fn new(
        owner: PathOwner,
        paths: &'a mut PathTable,
        ids: &'a IdTable,
        frequency: &'a AckFrequency,
        streams: &'a mut Streams,
    ) -> Self {
        Self {
            owner,
            paths,
            ids,
            frequency,
            streams,
        }
    }

    /// Returns the index of the path that should carry the due acknowledgment of the path at `index`.
    pub(crate) fn start_due_ack(
        &mut self,
        context: &EndpointContext,
        index: usize,
    ) -> Option<usize> {
        let path = self.paths.get_mut(index)?;
        let must_save_work = path.is_validating() && context.overload.must_save_work(context.now);
        if context.side == Side::Server {
            path.request_target_acks(must_save_work);
        }
        let health = path
            .get_sending_link(&context.links)
            .map(|link| link.health.state());
        if matches!(health, Some(LinkHealth::Healthy | LinkHealth::Unproven))
            || (health.is_some() && path.ack.is_pinned)
        {
            // Only the target's copy can arrive, unless every packet from the client was replaced with a forgery.
            let is_futile = must_save_work && path.has_left_own_address();
            return (!is_futile).then_some(index);
        }
        let best =
            Ranking::for_control(context.now, self.paths, &context.links, Class::Realtime).best();
        best.map(|choice| choice.path_index)
            .or(health.map(|_| index))
    }

    /// Follows the attempt to send on `ack_path_index`, which `start_due_ack` has returned.
    pub(crate) fn finish_due_ack(
        &mut self,
        context: &EndpointContext,
        index: usize,
        ack_path_index: Option<usize>,
    ) {
        let Some(path) = self.paths.get_mut(index) else {
            return;
        };
        if path.received.is_pending() {
            self.streams.release_events();
            path.received.cancel_ack();
        }
        // A suspect link has usually lost only one packet, and the other path may be much slower.
        if ack_path_index.is_some_and(|other| other != index)
            && path.get_working_link(&context.links).is_some()
        {
            path.request_pinned_ack(context.now);
        }
    }

    /// Acknowledges again after an outage of the only link. The peer would otherwise spend a round trip
    /// on resending bytes that have arrived.
    pub(crate) fn repeat_lost_acks(&mut self, context: &EndpointContext) {
        if !self.paths.has_single_link() {
            return;
        }
        for path in self.paths.iter_mut() {
            let last_ack_time = path.received.last_ack_time();
            if let Some(link) = path.get_working_link(&context.links)
                && link.health.is_in_outage(last_ack_time)
                && last_ack_time > Instant::ZERO
            {
                path.request_pinned_ack(context.now);
            }
        }
    }

    /// Writes the pending acknowledgments that the path at `ack_path_index` may carry.
    pub(crate) fn write_pending_acks(
        &mut self,
        context: &EndpointContext,
        ack_path_index: usize,
        writer: &mut Writer<'_>,
    ) {
        // Offset reports precede the ACK frame, so that the peer does not count acknowledged duplicates
        // as progress.
        self.streams.write_reports(writer);
        self.write_own_ack(context, ack_path_index, writer);
        let (now, links) = (context.now, &context.links);
        let Some(ack_link) = self
            .paths
            .get(ack_path_index)
            .and_then(|path| path.get_link(links))
        else {
            return;
        };
        let is_no_slower = |link: &Link| {
            predict_ack_delay(now, ack_link)
                <= predict_ack_delay(now, link) + ACK_PATH_RTT_TOLERANCE
        };
        for (index, path) in self.paths.iter_mut().enumerate() {
            if index == ack_path_index {
                continue;
            }
            // If a path has failed towards the sender only, the sender would otherwise resend a whole
            // window of delivered bytes, which takes seconds on a slow link.
            let link = path.link_id();
            let get_delay = || {
                link.and_then(|link| links.get(link))
                    .map_or(Duration::ZERO, Link::one_way_delay)
            };
            if path.received.take_repeat(now, get_delay) {
                let id = self.ids.encode_path_id(path.id());
                path.received.write_copy(now, id, true, writer);
            }
            if path.received.is_pending()
                && path.received.is_sparse()
                && !path.ack.is_pinned
                // A backup carries data only when the regular links are too weak to rely on.
                && !path.policy().backup
                && !path.is_validating()
                && ack_link.health.state() == LinkHealth::Healthy
                && path.get_link(links).is_none_or(is_no_slower)
            {
                write_ack_frame(now, path, self.ids, self.streams, writer);
            }
        }
    }

    /// Writes the acknowledgment of the path at `index` into a packet on that path. Returns whether one
    /// was pending and fitted.
    pub(crate) fn write_own_ack(
        &mut self,
        context: &EndpointContext,
        index: usize,
        writer: &mut Writer<'_>,
    ) -> bool {
        let Some(path) = self
            .paths
            .get_mut(index)
            .filter(|path| path.received.is_pending())
        else {
            return false;
        };
        if self.owner.has_fleet_extension
            && !path.is_latest_raced()
            && writer.remaining() >= TIMED_ACK_LENGTH
        {
            writer.put_frame(&Frame::ReceiveTime(encode_timestamp(
                path.received.largest_time(),
            )));
        }
        write_ack_frame(context.now, path, self.ids, self.streams, writer)
    }

    /// Writes the acknowledgment of the path at `index` into a packet on another path.
    pub(crate) fn write_indirect_ack(
        &mut self,
        now: Instant,
        index: usize,
        writer: &mut Writer<'_>,
    ) {
        if let Some(path) = self.paths.get_mut(index) {
            write_ack_frame(now, path, self.ids, self.streams, writer);
        }
    }

    /// Writes the acknowledgment of the path at `index` for an unvalidated address. It stays pending.
    pub(crate) fn write_ack_copy(&mut self, now: Instant, index: usize, writer: &mut Writer<'_>) {
        if let Some(path) = self.paths.get_mut(index) {
            let id = self.ids.encode_path_id(path.id());
            path.received.write_copy(now, id, true, writer);
            self.streams.write_report_copies(writer);
        }
    }
}

/// Returns whether the frame fitted. Stream events that have waited for it are released.
fn write_ack_frame(
    now: Instant,
    path: &mut Path,
    ids: &IdTable,
    streams: &mut Streams,
    writer: &mut Writer<'_>,
) -> bool {
    streams.release_events();
    let (id, answers_probe) = (
        ids.encode_path_id(path.id()),
        std::mem::take(&mut path.ack.is_pinned),
    );
    let is_complete = answers_probe && !path.received.follows_idle_period();
    path.received.write_ack(now, id, is_complete, writer)
}

/// The RTT of `link` with its present queue, plus the expected cost of losing an acknowledgment, after
/// which the peer may turn to a backup link.
fn predict_ack_delay(now: Instant, link: &Link) -> Duration {
    let measured = link.rtt.smoothed().max(link.get_latest_delay());
    measured.max(link.rtt.min() + link.congestion.queue_delay(now))
        + AGE_MARGIN.mul_f32(link.congestion.excess_loss_rate())
}
