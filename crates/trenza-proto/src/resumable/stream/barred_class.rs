//! Keeps a client's stream attached while its connection works, but no link may carry its class.
//!
//! Invariant: only the frames that start an attachment are sent in another class. The peer answers in the
//! stream's own class, and that answer returns the pipe to it before any data is written.

use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::Pipes;
use crate::resumable::attachment::find_primary;

/// The interval of checks while the stream is detached. The first after an outage of 5 minutes must
/// precede the peer's [`DETACHED_TIMEOUT`](crate::resumable::DETACHED_TIMEOUT).
const CLASS_CHECK_INTERVAL: Duration = Duration::from_secs(20);

impl<P> Stream<P> {
    /// Client: replaces an attachment that cannot leave, and counts the replacement as a working one.
    pub(super) fn check_barred_class(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        for attachment in self.attachments.iter_mut() {
            if attachment.is_established && std::mem::take(&mut attachment.has_substitute_class) {
                pipes.set_substitute_class(&attachment.pipe, false);
            }
        }
        let is_waiting = self.phase == Phase::Open && !self.is_attached() && !self.is_new();
        let Some(router) = &mut self.router else {
            return;
        };
        let next_time = now + CLASS_CHECK_INTERVAL;
        router.class_check_time = is_waiting.then(|| router.class_check_time.unwrap_or(next_time));
        let substitute = (self.attachments.iter()).position(|each| each.has_substitute_class);
        if router.class_check_time.is_some_and(|time| time <= now)
            && let Some(index) = substitute.or(find_primary(&self.attachments))
        {
            router.class_check_time = Some(next_time);
            if !pipes.is_class_barred() {
                return;
            }
            let hop = pipes.get_hop_status(&self.attachments[index].pipe);
            if substitute.is_some() && hop.is_some_and(|hop| hop.acknowledged_offset > 0) {
                self.detached_since = Some(now);
                return;
            }
            if let Some(attachment) = self.replace_attachment(now, pipes, index) {
                attachment.has_substitute_class = true;
                pipes.set_substitute_class(&attachment.pipe, true);
            }
        }
    }

    /// When to call [`check_barred_class`](Self::check_barred_class) again.
    pub(super) fn get_class_check_time(&self, now: Instant) -> Instant {
        let time = (self.router.as_ref()).and_then(|router| router.class_check_time);
        time.filter(|time| *time > now).unwrap_or(Instant::NEVER)
    }
}
