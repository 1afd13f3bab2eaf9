//! Times the writes and requests of one attachment. It measures, and judges no route.
//!
//! QUIC's acknowledgments show a silent gateway at no cost. End-to-end reports also show a fault
//! behind the gateway, and are the only evidence on a pipe that is not a QUIC stream.

use std::collections::VecDeque;
use std::time::Duration;

use super::get_capped_rtt;
use crate::Instant;
use crate::resumable::HopStatus;

/// A feed is acknowledged every 40 ms. The rest covers jitter. A needless suspicion costs one request.
const MIN_HOP_MARGIN: Duration = Duration::from_millis(60);
/// A busy gateway acknowledges a write that no other follows after up to 75 ms. Without this further
/// margin, each sample of a sparse feed would cause a request on the standby.
const LONE_WRITE_MARGIN: Duration = Duration::from_millis(40);
/// A slow link's packets are further apart, so its margin is this fraction of its RTT.
const HOP_MARGIN_DIVISOR: u32 = 5;
/// Covers jitter, and a request or report that only the second link delivers.
const REPORT_MARGIN: Duration = Duration::from_millis(40);
/// Where a hop detects a silent gateway, a report gets this much longer, which covers the repair of a loss.
const HOP_REPORT_MARGIN: Duration = Duration::from_millis(80);
/// The assumed round trip of a report before the first sample.
const INITIAL_RTT: Duration = Duration::from_millis(100);
/// The median of this many samples ignores the answers that a pause has delayed.
const RTT_SAMPLE_COUNT: usize = 5;
/// A late answer may follow an outage, after which the other attachments recover too. They get a quarter
/// of its lateness for that, up to this time.
const MAX_RECOVERY_DELAY: Duration = Duration::from_millis(300);
/// The longest gap for which a backlog that drains is not taken for a gateway's failure.
const MAX_DELIVERY_GAP: Duration = Duration::from_secs(1);
/// A later answer than the repair of a loss explains says nothing about the present.
const MAX_ANSWER_LATENESS: Duration = Duration::from_millis(1200);
/// Further writes are merged with the latest one.
const MAX_TRACKED_WRITES: usize = 32;

#[derive(Default)]
pub(in crate::resumable) struct Probe {
    /// The latest status, which is `None` if the pipe has none.
    hop: Option<HopStatus>,
    /// When an acknowledgment last confirmed `hop`.
    hop_time: Instant,
    /// The time and the end offset in the pipe of each write that may be unacknowledged.
    writes: VecDeque<(Instant, u64)>,
    last_hop_progress: Instant,
    request: Option<Request>,
    /// When the peer last showed that an answer is on its way.
    last_peer_progress: Instant,
    /// The times of the latest conclusive request and of its answer.
    last_answer: (Instant, Instant),
    /// Until then, a late answer is no evidence against other attachments.
    recovery_end: Instant,
    last_inconclusive_answer: Instant,
    rtt_samples: VecDeque<Duration>,
    median_rtt: Option<Duration>,
    is_overdue: bool,
}

/// The one report request that is unanswered.
#[derive(Clone, Copy)]
struct Request {
    time: Instant,
    end_offset: u64,
    /// The latest time at which the request was known not to have passed the first hop.
    wait_start: Instant,
    was_overdue: bool,
    /// Whether the peer has said that the primary attachment still delivers.
    is_inconclusive: bool,
}

impl Probe {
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

    /// The writes that the first hop had not acknowledged at its latest query, and those since.
    pub fn count_pending_writes(&self) -> usize {
        self.writes.len()
    }

    /// The offset in the pipe at which the unanswered request ends.
    pub fn get_request_offset(&self) -> Option<u64> {
        self.request.map(|request| request.end_offset)
    }

    /// When the latest answer shows that the links have worked while another attachment was overdue,
    /// which it has been since `overdue_time`. `None` if there was no answer since then.
    pub(super) fn compute_evidence_time(&self, overdue_time: Instant) -> Option<Instant> {
        let (request_time, answer_time) = self.last_answer;
        // The longer an overdue attachment has still delivered, the longer its gaps may be.
        let gap = (self.last_inconclusive_answer - overdue_time).min(MAX_DELIVERY_GAP);
        let time = (overdue_time + (answer_time - request_time)).max(self.recovery_end);
        (answer_time > overdue_time.max(self.last_inconclusive_answer + gap)).then_some(time)
    }

    /// How long the latest conclusive answer took.
    pub(super) fn get_latency(&self) -> Duration {
        self.last_answer.1 - self.last_answer.0
    }

    pub fn mark_request_inconclusive(&mut self, now: Instant) {
        self.last_inconclusive_answer = now;
        if let Some(request) = &mut self.request {
            request.is_inconclusive = true;
        }
    }

    /// Takes the round trips of `source` where they are longer.
    pub(super) fn inherit_rtt(&mut self, source: &Self) {
        if source.compute_report_timeout() > self.compute_report_timeout() {
            self.rtt_samples.clone_from(&source.rtt_samples);
            self.median_rtt = source.median_rtt;
        }
        if let (Some(hop), Some(source)) = (&mut self.hop, source.hop) {
            hop.rtt = hop.rtt.max(source.rtt);
        }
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
        if self.writes.len() == 1 && !self.is_overdue {
            // The first write loses `LONE_WRITE_MARGIN`, which must not move the deadline into the past.
            let time = now + Duration::from_millis(1) - self.compute_hop_margin();
            self.last_hop_progress = self.last_hop_progress.max(time);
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
            is_inconclusive: false,
        });
    }

    /// The peer's data has arrived on this route, and an answer may wait behind more.
    pub fn record_input(&mut self, now: Instant) {
        // Without a hop, only a missing answer shows that this end's direction alone has failed.
        if self.hop.is_some() {
            self.last_peer_progress = now;
        }
        // A peer sends data on a standby only after a round trip of its own.
        if let Some(request) = self.request {
            self.record_answer(now, request);
        }
    }

    /// Returns whether the report answers a request, and the attachment was not overdue in between.
    pub fn record_report(&mut self, now: Instant, is_answer: bool) -> bool {
        self.last_peer_progress = now;
        let Some(request) = self.request.take_if(|_| is_answer) else {
            return false;
        };
        self.record_answer(now, request);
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
    fn compute_report_timeout(&self) -> Duration {
        self.median_rtt.unwrap_or(INITIAL_RTT) * 5 / 4 + REPORT_MARGIN
    }

    fn record_answer(&mut self, now: Instant, request: Request) {
        if request.is_inconclusive || self.last_answer.0 == request.time {
            return;
        }
        let lateness = now - (request.time + self.compute_report_timeout());
        if lateness <= MAX_ANSWER_LATENESS {
            self.last_answer = (request.time, now);
        }
        self.recovery_end = (self.recovery_end).max(now + MAX_RECOVERY_DELAY.min(lateness / 4));
    }

    fn compute_hop_margin(&self) -> Duration {
        MIN_HOP_MARGIN.max(get_capped_rtt(self.hop) / HOP_MARGIN_DIVISOR)
    }

    fn handle_status(&mut self, now: Instant, status: HopStatus) {
        let write_count = self.writes.len();
        self.writes
            .retain(|(_, offset)| *offset > status.acknowledged_offset);
        // A suspected gateway may still answer on a backup link, which need not carry the pipe's class.
        // A long link also still delivers the answers from before a failure.
        if !status.is_suspected && status.overdue_duration.is_zero() {
            self.last_hop_progress = now - status.silence;
        }
        // A dead gateway's status would say that the vehicle is on its backup link.
        if self.writes.len() < write_count || status.silence < MIN_HOP_MARGIN {
            (self.hop, self.hop_time) = (Some(status), now);
        }
        if let Some(request) = &mut self.request
            && request.end_offset > status.acknowledged_offset
        {
            request.wait_start = now;
        }
    }

    /// When the attachment becomes overdue, or became so.
    pub fn compute_deadline(&self) -> Instant {
        self.compute_hop_deadline()
            .min(self.compute_report_deadline())
    }

    fn compute_hop_timeout(&self) -> Duration {
        (self.hop).map_or(Duration::ZERO, |_| {
            get_capped_rtt(self.hop) + self.compute_hop_margin()
        })
    }

    fn compute_hop_deadline(&self) -> Instant {
        let lone_margin = LONE_WRITE_MARGIN * u32::from(self.writes.len() == 1);
        self.writes.front().map_or(Instant::NEVER, |(time, _)| {
            (*time + self.compute_hop_timeout() + lone_margin)
                .max(self.last_hop_progress + self.compute_hop_margin())
        })
    }

    fn compute_report_deadline(&self) -> Instant {
        self.request.map_or(Instant::NEVER, |request| {
            let timeout = self
                .compute_report_timeout()
                .max(self.compute_hop_timeout())
                + self.hop.map_or(Duration::ZERO, |_| HOP_REPORT_MARGIN);
            request.wait_start.max(self.last_peer_progress) + timeout
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lone_write_may_wait_for_a_busy_gateways_acknowledgment() {
        let to_instant = |time_ms| Instant::ZERO + Duration::from_millis(time_ms);
        let hop = HopStatus {
            acknowledged_offset: 0,
            silence: Duration::ZERO,
            rtt: Duration::from_millis(30),
            min_rtt: Duration::from_millis(30),
            is_suspected: false,
            is_overloaded: false,
            is_other_overloaded: false,
            has_long_queue: false,
            is_metered: false,
            overdue_duration: Duration::ZERO,
            queue_delay: Duration::ZERO,
            uses_backup: false,
            has_heavy_loss: false,
        };
        let mut probe = Probe::new(Some(hop));
        probe.record_write(to_instant(1000), 200);
        assert_eq!(probe.compute_deadline(), to_instant(1130));
        probe.record_write(to_instant(1020), 400);
        assert_eq!(probe.compute_deadline(), to_instant(1090));
    }
}
