//! Moving what a slow link has in flight to a faster link that has just started to work.
//!
//! The slow link may have failed at the same time, and its own timeout would pass the recovery bound
//! of the faster one.

use std::time::Duration;

use super::Connection;
use crate::context::EndpointContext;
use crate::link::LinkId;
use crate::stream::Chunk;
use crate::{Class, Instant, InterfaceConfig};

/// With a shorter probe timeout, packets become overdue in time anyway.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(400);

impl Connection {
    /// Queues the frames in flight on the path at `index` again, if a much faster link has become
    /// available since they were sent.
    pub(super) fn reinject_in_flight_data(&mut self, context: &mut EndpointContext, index: usize) {
        let path = &self.paths[index];
        let (Some(link_id), Some(oldest)) = (path.link_id(), path.sent.oldest_pending()) else {
            return;
        };
        let sent_time = oldest.info.time;
        // What a mirror has sent is still pending for the regular links.
        let is_mirrored = |chunk: Chunk| self.is_mirror_path(index, chunk.class);
        if path.sent.list_pending_chunks().all(is_mirrored)
            && self.is_mirror_path(index, Class::Realtime)
            || !self.streams.has_unacknowledged_data()
            || !self.has_new_faster_link(context, link_id, sent_time)
        {
            return;
        }
        while let Some(packet) = self.paths[index].sent.mark_overdue() {
            let frames = packet.frames.clone();
            self.requeue_frames(index, &frames);
        }
        // A copy on the slow link would replace the retransmission on the fast one.
        self.redundancy.remove_copies(self.paths[index].id());
        // These packets no longer time out, so a probe has to show whether the link works.
        context.links[link_id].health.request_probe(sent_time);
        context.links.mark_ready(link_id);
    }

    /// Whether an unrestricted link with under half the RTT of `link_id` has started to work after `time`.
    pub(super) fn has_new_faster_link(
        &self,
        context: &EndpointContext,
        link_id: LinkId,
        time: Instant,
    ) -> bool {
        let slow = &context.links[link_id];
        slow.probe_timeout() >= MIN_PROBE_TIMEOUT
            && self
                .paths
                .iter()
                .filter(|path| path.policy() == InterfaceConfig::default())
                .filter_map(|path| path.get_working_link(&context.links))
                .any(|link| link.working_since() > time && 2 * link.rtt.min() < slow.rtt.min())
    }
}
