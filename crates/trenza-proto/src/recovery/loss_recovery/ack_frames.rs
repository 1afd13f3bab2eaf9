//! Applies a received ACK frame. Between `start_ack` and `finish_ack`, the connection passes the frames
//! of the acknowledged packets to the components that sent them.

use super::LossRecovery;
use crate::context::EndpointContext;
use crate::link::LinkId;
use crate::packet_space::SentPacket;
use crate::path::ReceivedAck;
use crate::stream::SentStreamFrame;
use crate::{Instant, PathId};

/// An ACK frame that has been applied in part.
pub(crate) struct AckProgress {
    pub(crate) link: LinkId,
    /// The newly acknowledged packets, which the connection drains.
    pub(crate) packets: Vec<SentPacket>,
    index: usize,
    path: PathId,
    has_sample: bool,
}

impl LossRecovery<'_> {
    /// Takes the acknowledged packets of the path at `index`, and measures its link. Returns `None` if
    /// the path has no link, and so nothing in flight.
    #[inline]
    pub(crate) fn start_ack(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        ack: &ReceivedAck<'_>,
    ) -> Option<AckProgress> {
        if !self.owner.has_fleet_extension
            && let Some(source) = self.paths.iter().find(|path| path.route() == ack.source)
            && let Some(link) = source.get_link_mut(&mut context.links)
        {
            link.ack_arrivals.last_time = context.now;
        }
        let (now, path) = (context.now, self.paths.get_mut(index)?);
        path.sent
            .record_largest_acknowledged(ack.frame, ack.source == path.route());
        for chunk in path.sent.take_retained_chunks(ack.frame) {
            self.queues
                .streams
                .on_acknowledged(Instant::ZERO, SentStreamFrame::Data(chunk));
        }
        let (id, link_id) = (path.id(), path.link_id()?);
        if let Some(sent_time) = path.sent.take_spurious_loss(ack.frame) {
            let link = context.links.get_mut(link_id)?;
            link.reordering
                .on_spurious_loss(now, sent_time, link.rtt.smoothed());
        }
        let mut packets = std::mem::take(&mut context.acknowledged);
        path.sent.take_acknowledged(ack.frame, &mut packets);
        // A peer that is short of memory acknowledges probes but no data, which must stay backed off.
        let is_refusing = path.sent.oldest().is_some_and(SentPacket::has_stream_data)
            && !packets.iter().any(SentPacket::has_stream_data);
        if !packets.is_empty() && !is_refusing {
            path.reset_timeouts();
        }
        let newest = packets.last();
        let has_sample = self
            .borrow_path(index)
            .is_some_and(|(mut recovery, _)| recovery.measure_link(context, ack, newest));
        if let Some(newest) = newest {
            if let Some(time) = ack.receive_time.filter(|_| has_sample)
                && let Some(link) = context.links.get_mut(link_id)
            {
                link.record_receive_time(now, newest.info.time, time);
            }
            self.cancel_spurious_retransmissions(context, index, newest, ack.frame.largest);
        }
        Some(AckProgress {
            link: link_id,
            packets,
            index,
            path: id,
            has_sample,
        })
    }

    /// Declares the losses that the frame shows, and updates the congestion controller.
    #[inline]
    pub(crate) fn finish_ack(&mut self, context: &mut EndpointContext, progress: AckProgress) {
        let now = context.now;
        context.acknowledged = progress.packets;
        self.declare_losses(context, progress.index);
        context.links.modify(progress.link, |link| {
            if !self.owner.has_fleet_extension && !link.queue.carries_realtime(now) {
                link.congestion.on_untimed_ack(now, link.received_bytes());
            }
            link.congestion
                .on_ack_end(now, &link.rtt, progress.has_sample);
            self.trace.record_metrics(now, progress.path, link);
        });
        if progress.has_sample {
            self.paths.refresh_window_rtt(&context.links);
        }
    }

    /// If the `newest` acknowledged packet of the only link was overdue, that link was merely slow, and
    /// the packets after `largest` are still in flight too.
    #[inline]
    fn cancel_spurious_retransmissions(
        &mut self,
        context: &EndpointContext,
        index: usize,
        newest: &SentPacket,
        largest: u64,
    ) {
        if self.paths.has_single_link()
            && let Some(path) = self.paths.get(index)
            && path.sent.is_overdue(newest)
            && !self.has_new_faster_link(context, path, newest.info.time)
            && let Some(path) = self.paths.get_mut(index)
        {
            for chunk in path.sent.clear_overdue(largest) {
                self.queues.streams.cancel_retransmission(chunk);
            }
        }
    }
}
