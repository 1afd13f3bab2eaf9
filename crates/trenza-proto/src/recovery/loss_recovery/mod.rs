//! Acknowledged, overdue and lost packets (RFC 9002 sections 5 and 6, multipath section 5.7).
//!
//! A packet is *overdue* when its acknowledgment should have come. Its frames are queued again at
//! once, for whichever path is best by then, but it stays in flight. It is *lost*, which is reported
//! to the congestion controller, only once a later packet on the link is known to have arrived.

mod ack_frames;
mod reinjection;
#[cfg(test)]
mod tests;

use super::AckFrequency;
use crate::context::EndpointContext;
use crate::link::{LinkHealth, LinkId};
use crate::packet_space::SentFrame;
use crate::path::{LossDetector, Path, PathOwner, PathRecovery, PathTable, SendQueues};
use crate::qlog::Trace;
use crate::{Instant, Side};

/// Loss recovery across all paths of a connection, which it borrows for one operation.
pub(crate) struct LossRecovery<'a> {
    owner: PathOwner,
    paths: &'a mut PathTable,
    frequency: &'a AckFrequency,
    queues: SendQueues<'a>,
    trace: &'a mut Trace,
}

fn get_health(context: &EndpointContext, link: LinkId) -> Option<LinkHealth> {
    Some(context.links.get(link)?.health.state())
}

impl<'a> LossRecovery<'a> {
    pub(crate) fn new(
        owner: PathOwner,
        paths: &'a mut PathTable,
        frequency: &'a AckFrequency,
        queues: SendQueues<'a>,
        trace: &'a mut Trace,
    ) -> Self {
        Self {
            owner,
            paths,
            frequency,
            queues,
            trace,
        }
    }

    /// Queues the frames of the lost and overdue packets of the path at `index` again.
    pub(crate) fn detect_losses(&mut self, context: &mut EndpointContext, index: usize) {
        let path = self.paths.get(index).filter(|path| !path.sent.is_empty());
        let (now, Some(link_id)) = (context.now, path.and_then(Path::link_id)) else {
            return;
        };
        if self.declare_losses(context, index) {
            context.links.modify(link_id, |link| {
                link.congestion.on_ack_end(now, &link.rtt, false)
            });
        }
        let detector = self.create_detector();
        while let Some((path, link)) = self.paths.get(index).zip(context.links.get(link_id))
            && detector.get_overdue_time(path, link) <= now
        {
            self.handle_overdue_packet(context, index, link_id);
        }
    }

    /// Queues the frames in flight that `is_selected` accepts again, on all paths.
    pub(crate) fn requeue_in_flight(&mut self, is_selected: impl Fn(&SentFrame) -> bool) {
        for path in self.paths.iter_mut() {
            let frames: Vec<_> = path
                .sent
                .list_frames()
                .copied()
                .filter(&is_selected)
                .collect();
            self.queues.requeue_frames(path, &frames);
        }
    }

    fn create_detector(&self) -> LossDetector {
        LossDetector::new(
            self.frequency.peer_ack_delay(),
            self.paths.has_single_link(),
        )
    }

    fn borrow_path(&mut self, index: usize) -> Option<(PathRecovery<'_>, &mut SendQueues<'a>)> {
        let recovery = PathRecovery::new(self.owner, self.paths.get_mut(index)?, self.trace)?;
        Some((recovery, &mut self.queues))
    }

    /// Returns whether any packet was lost.
    fn declare_losses(&mut self, context: &mut EndpointContext, index: usize) -> bool {
        let detector = self.create_detector();
        self.borrow_path(index)
            .is_some_and(|(mut recovery, queues)| {
                recovery.declare_losses(context, &detector, queues)
            })
    }

    fn handle_overdue_packet(&mut self, context: &mut EndpointContext, index: usize, link: LinkId) {
        let previous_health = get_health(context, link);
        if let Some((mut recovery, queues)) = self.borrow_path(index)
            && let Some(sent_time) = recovery.mark_overdue_packet(context, queues)
            && context.side == Side::Server
            && get_health(context, link) != previous_health
        {
            self.probe_idle_links(context, sent_time);
        }
    }

    /// Server: the links may have failed together, and trying one after the other would add up their
    /// timeouts. A client probes all of them anyway.
    fn probe_idle_links(&self, context: &mut EndpointContext, since: Instant) {
        let idle = self
            .paths
            .iter()
            .filter(|path| !path.policy().backup && path.sent.is_empty());
        for link in idle.filter_map(Path::sending_link_id) {
            context.links.request_probe(link, since);
        }
    }
}
