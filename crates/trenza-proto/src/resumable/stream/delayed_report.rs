//! Gets a distributed stream's reports past its data. A node would take an attachment for reports for a
//! stream of its own.
//!
//! Invariant: no report stays behind a backlog that the pipe has accepted for a faster link. The client
//! replaces that attachment, and QUIC fills the new pipe only for the present link's rate.

use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::Pipes;
use crate::resumable::attachment::find_primary;
use crate::resumable::routing::DelayedReport;

/// A new pipe would soon hold as many bytes: QUIC's least send window, a frame, and those in flight.
const MAX_BYTES_BEFORE_REPORT: u64 = 128 << 10;
/// At a constant rate, the send windows of a class delay a report for less than this time and this many
/// round trips.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(500);
const MAX_REPORT_ROUND_TRIPS: u32 = 4;
const REPORT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl<P> Stream<P> {
    /// Client: replaces the primary attachment if a report has waited too long in it.
    pub(super) fn check_delayed_report(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        let previous = (self.router.as_mut()).and_then(|router| router.delayed_report.take());
        let is_open = self.is_peer_distributed() && self.phase == Phase::Open;
        let Some(index) = find_primary(&self.attachments).filter(|_| is_open) else {
            return;
        };
        let primary = &self.attachments[index];
        let is_answer_delayed = primary.estimate_length_before_answer() > MAX_BYTES_BEFORE_REPORT
            && (self.send.has_unconfirmed()
                || self.confirmation_time < self.required_confirmation_time);
        if !is_answer_delayed && self.send.end() - self.send.start() <= MAX_BYTES_BEFORE_REPORT {
            return;
        }
        let hop =
            (pipes.get_hop_status(&primary.pipe)).filter(|hop| hop.overdue_duration.is_zero());
        let (Some(router), Some(hop)) = (&mut self.router, hop) else {
            return;
        };
        let latest = [Some(primary.get_report_offset(now)), None].map(|offset| DelayedReport {
            sequence: primary.sequence,
            offset,
            start_time: now,
        });
        router.delayed_report = previous.into_iter().chain(latest).find(|report| {
            report.sequence == primary.sequence
                && match report.offset {
                    Some(offset) => offset > hop.acknowledged_offset + MAX_BYTES_BEFORE_REPORT,
                    None => is_answer_delayed && primary.last_request <= report.start_time,
                }
        });
        let max_delay = MAX_REPORT_DELAY + MAX_REPORT_ROUND_TRIPS * hop.rtt;
        if (router.delayed_report).is_some_and(|report| now - report.start_time >= max_delay) {
            self.replace_attachment(now, pipes, index);
        }
    }

    /// When to call [`check_delayed_report`](Self::check_delayed_report) again.
    pub(super) fn compute_report_check_time(&self, now: Instant) -> Instant {
        match (self.router.as_ref()).and_then(|router| router.delayed_report) {
            Some(_) => now + REPORT_CHECK_INTERVAL,
            None => Instant::NEVER,
        }
    }
}
