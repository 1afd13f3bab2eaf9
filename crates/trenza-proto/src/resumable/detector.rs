//! Decides whether one attachment is overdue.
//!
//! QUIC's acknowledgments show a silent gateway at no cost. End-to-end reports also show a fault
//! behind the gateway, and are the only evidence on a pipe that is not a QUIC stream.

use std::collections::VecDeque;
use std::time::Duration;

use super::HopStatus;
use crate::Instant;

/// A busy worker delays an acknowledgment by up to 75 ms. The rest covers jitter.
const HOP_MARGIN: Duration = Duration::from_millis(100);
/// Covers jitter, and a request or report that only the second link delivers.
const REPORT_MARGIN: Duration = Duration::from_millis(60);
/// The assumed round trip of a report before the first sample.
const INITIAL_RTT: Duration = Duration::from_millis(100);
/// The median of this many samples ignores the answers that a pause has delayed.
const RTT_SAMPLE_COUNT: usize = 5;
/// Further writes are merged with the latest one.
const MAX_TRACKED_WRITES: usize = 32;

#[derive(Default)]
pub(super) struct Detector {
    /// The latest status, which is `None` if the pipe has none.
    hop: Option<HopStatus>,
    /// When an acknowledgment last confirmed `hop`.
    hop_time: Instant,
    /// The time and the end offset in the pipe of each write that may be unacknowledged.
    writes: VecDeque<(Instant, u64)>,
    last_hop_progress: Instant,
    request: Option<Request>,
    last_report: Instant,
    rtt_samples: VecDeque<Duration>,
    median_rtt: Option<Duration>,
    is_overdue: bool,
}

/// The one report request that is unanswered.
struct Request {
    time: Instant,
    end_offset: u64,
    /// The latest time at which the request was known not to have passed the first hop.
    wait_start: Instant,
    was_overdue: bool,
}

impl Detector {
    pub fn new(hop: Option<HopStatus>) -> Self {
        Self {
            hop,
            ..Self::default()
        }
    }

    pub fn hop(&self) -> Option<&HopStatus> {
        self.hop.as_ref()
    }

    pub fn hop_time(&self) -> Instant {
        self.hop_time
    }

    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    pub fn has_request(&self) -> bool {
        self.request.is_some()
    }

    /// The RTT of the first hop, or else that of a report.
    pub fn get_rtt(&self) -> Duration {
        self.hop
            .map(|hop| hop.rtt)
            .or(self.median_rtt)
            .unwrap_or(INITIAL_RTT)
    }

    /// The shortest recent round trip of a report.
    pub fn get_min_rtt(&self) -> Option<Duration> {
        self.rtt_samples.iter().copied().min()
    }

    pub fn record_write(&mut self, now: Instant, end_offset: u64) {
        if self.hop.is_none() {
            return;
        }
        let is_full = self.writes.len() == MAX_TRACKED_WRITES;
        match self.writes.back_mut() {
            Some((time, offset)) if is_full || *time == now => *offset = end_offset,
            _ => self.writes.push_back((now, end_offset)),
        }
    }

    pub fn record_request(&mut self, now: Instant, end_offset: u64) {
        self.request = Some(Request {
            time: now,
            end_offset,
            wait_start: now,
            was_overdue: self.is_overdue,
        });
    }

    /// Returns whether the report answers a request, and the attachment was not overdue in between.
    pub fn record_report(&mut self, now: Instant, is_answer: bool) -> bool {
        self.last_report = now;
        let Some(request) = self.request.take_if(|_| is_answer) else {
            return false;
        };
        if self.rtt_samples.len() == RTT_SAMPLE_COUNT {
            self.rtt_samples.pop_front();
        }
        self.rtt_samples.push_back(now - request.time);
        let mut samples: smallvec::SmallVec<[_; RTT_SAMPLE_COUNT]> =
            self.rtt_samples.iter().copied().collect();
        samples.sort_unstable();
        self.median_rtt = Some(samples[(samples.len() - 1) / 2]);
        !request.was_overdue
    }

    /// Updates the verdict. The hop is queried only once a deadline has passed.
    pub fn update(&mut self, now: Instant, get_status: impl FnOnce() -> Option<HopStatus>) {
        if self.hop.is_some()
            && now >= self.compute_deadline()
            && let Some(status) = get_status()
        {
            self.handle_status(now, status);
        }
        self.is_overdue = now >= self.compute_deadline();
        if let Some(request) = &mut self.request {
            request.was_overdue |= self.is_overdue;
        }
    }

    /// An overdue attachment needs no timer: its recovery matters only at the next write or report.
    pub fn next_timeout(&self) -> Instant {
        match self.is_overdue {
            true => Instant::NEVER,
            false => self.compute_deadline(),
        }
    }

    /// How long a report may take.
    pub fn compute_report_timeout(&self) -> Duration {
        self.median_rtt.unwrap_or(INITIAL_RTT) * 5 / 4 + REPORT_MARGIN
    }

    fn handle_status(&mut self, now: Instant, status: HopStatus) {
        let write_count = self.writes.len();
        self.writes
            .retain(|(_, offset)| *offset > status.acknowledged_offset);
        self.last_hop_progress = now - status.silence;
        // The regular links to a dead gateway fail first. The RTT of the backup link that is left
        // must not postpone the verdict.
        if self.writes.len() < write_count || status.silence < HOP_MARGIN {
            (self.hop, self.hop_time) = (Some(status), now);
        }
        if let Some(request) = &mut self.request
            && request.end_offset > status.acknowledged_offset
        {
            request.wait_start = now;
        }
    }

    fn compute_deadline(&self) -> Instant {
        let hop_timeout = self.hop.map_or(Duration::ZERO, |hop| hop.rtt + HOP_MARGIN);
        let hop_deadline = self.writes.front().map_or(Instant::NEVER, |(time, _)| {
            (*time + hop_timeout).max(self.last_hop_progress + HOP_MARGIN.max(hop_timeout / 2))
        });
        let report_deadline = self.request.as_ref().map_or(Instant::NEVER, |request| {
            request.wait_start.max(self.last_report) + (hop_timeout + self.compute_report_timeout())
        });
        hop_deadline.min(report_deadline)
    }
}
