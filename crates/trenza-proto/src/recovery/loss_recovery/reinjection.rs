//! Moving what a slow link has in flight to a faster link that has just started to work.
//!
//! The slow link may have failed at the same time, and its own timeout would pass the recovery bound
//! of the faster one.

use std::time::Duration;

use super::LossRecovery;
use crate::context::EndpointContext;
use crate::path::Path;
use crate::{Class, Instant, PathId};

/// With a shorter probe timeout, packets become overdue in time anyway.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(400);

impl LossRecovery<'_> {
    /// Queues the frames in flight on the path at `index` again, if a much faster link has become
    /// available since they were sent. Returns the path's ID if it did.
    pub(crate) fn reinject_in_flight_data(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
    ) -> Option<PathId> {
        let path = self.paths.get(index)?;
        let (link, sent_time) = (path.link_id()?, path.sent.oldest_pending()?.info.time);
        // What a mirror has sent is still pending for the regular links.
        let is_only_mirrored = self.queues.mirror_path == Some(path.id())
            && path
                .sent
                .list_pending_chunks()
                .all(|chunk| chunk.class == Class::Realtime);
        if is_only_mirrored
            || !self.queues.streams.has_unacknowledged_data()
            || !self.has_new_faster_link(context, path, sent_time)
        {
            return None;
        }
        let path = self.paths.get_mut(index)?;
        while let Some(packet) = path.sent.mark_overdue() {
            let frames = packet.frames.clone();
            self.queues.requeue_frames(path, &frames);
        }
        // These packets no longer time out, so a probe has to show whether the link works.
        context.links.request_probe(link, sent_time);
        // A faster link that keeps returning would have that probe reinjected too.
        (context.links).modify(link, |link| link.health.watch_packet(sent_time));
        Some(path.id())
    }

    /// Whether an unrestricted link with under half the RTT of `path` has started to work after `time`.
    pub(super) fn has_new_faster_link(
        &self,
        context: &EndpointContext,
        path: &Path,
        time: Instant,
    ) -> bool {
        let Some(slow) = path.get_link(&context.links) else {
            return false;
        };
        slow.probe_timeout() >= MIN_PROBE_TIMEOUT
            && self
                .paths
                .iter()
                .filter(|path| path.policy().is_unrestricted())
                .filter_map(|path| path.get_working_link(&context.links))
                .any(|link| link.working_since() > time && 2 * link.rtt.min() < slow.rtt.min())
    }
}
