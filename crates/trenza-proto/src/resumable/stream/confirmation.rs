//! Confirms that the peer has not abandoned a stream while this process was paused.
//! Also ages its datagrams by a suspend.

use std::task::Poll;
use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::StreamError;
use crate::resumable::attachment::find_primary;

/// A stream that waited in a buffer during a pause has been accepted this long after it.
pub const MAX_ACCEPT_DELAY: Duration = Duration::from_secs(10);

impl<P> Stream<P> {
    /// Ages the datagrams by the suspends of the host, which `now` leaves out. `read_total` returns
    /// their total duration, and is called only for a datagram stream.
    pub fn update_suspend_duration(&mut self, read_total: impl FnOnce() -> Duration) {
        if let Some(backlog) = &mut self.backlog {
            backlog.suspend_duration = backlog.suspend_duration.max(read_total());
        }
    }

    /// Whether any datagram is waiting for its confirmation, and can still expire.
    pub fn has_unconfirmed_datagrams(&self) -> bool {
        self.backlog
            .as_ref()
            .is_some_and(|backlog| !backlog.is_empty())
    }

    /// Ready once the peer is known to have had the stream open at `time` or later, or the stream
    /// has ended. While it is pending, call [`request_confirmation`](Self::request_confirmation).
    pub fn poll_confirmation(&self, time: Instant) -> Poll<Result<(), StreamError>> {
        match self.error {
            _ if self.confirmation_time >= time => Poll::Ready(Ok(())),
            Some(error) => Poll::Ready(Err(error)),
            None if self.phase == Phase::Open => Poll::Pending,
            None => Poll::Ready(Ok(())),
        }
    }

    /// For pipes whose input can be stale after a pause, and lack the reset that followed it.
    /// `find_pause_end` returns the end of the last one. The stream then closes only after the
    /// peer has answered, since a closed stream counts as confirmed.
    pub fn set_pause_source(
        &mut self,
        find_pause_end: impl Fn() -> Option<Instant> + Send + Sync + 'static,
    ) {
        self.find_pause_end = Some(Box::new(find_pause_end));
    }

    /// The report of the end waits too: with it, the peer could see a clean end and leave unconfirmed.
    pub(super) fn defer_unconfirmed_fin(&mut self, now: Instant) {
        let is_closing =
            self.phase == Phase::Open && self.receive.has_fin() && self.send.is_finished();
        let Some(find_pause_end) = self.find_pause_end.as_ref().filter(|_| is_closing) else {
            return;
        };
        if let Some(pause_end) = find_pause_end().filter(|time| *time > self.confirmation_time) {
            self.receive.is_fin_deferred = true;
            self.request_confirmation(pause_end);
        } else if std::mem::take(&mut self.receive.is_fin_deferred) {
            for attachment in &mut self.attachments {
                attachment.report_time = now;
            }
        }
    }

    /// Reports the peer's end only after [`confirm_end`](Self::confirm_end).
    pub fn withhold_end(&mut self) {
        self.receive.is_fin_withheld = true;
    }

    /// Ends the effect of [`withhold_end`](Self::withhold_end), and reports that at once.
    pub fn confirm_end(&mut self, now: Instant) {
        if std::mem::take(&mut self.receive.is_fin_withheld)
            && let Some(index) = find_primary(&self.attachments)
        {
            self.attachments[index].report_time = now;
        }
    }

    /// Asks for a report on each attachment that has not done so since `time`.
    pub fn request_confirmation(&mut self, time: Instant) {
        self.required_confirmation_time = time;
        for attachment in &mut self.attachments {
            attachment.needs_probe |= attachment.last_request < time;
        }
    }
}
