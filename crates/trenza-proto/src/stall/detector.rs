//! One connection's stall timers, and its targets that wait for a probe.

use std::time::Duration;

use super::policy::{STALL_TIMEOUT, compute_late_stall, compute_unsent_timeout};
use super::{Attempt, ProbeTarget};
use crate::{Instant, PathId};

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// If a queue disappears, the first probe is still within the recovery bound.
const MAX_SCAN_INTERVAL: Duration = Duration::from_millis(600);
/// The probes of frames that concern no stream, such as connection IDs, wait this long for the streams'
/// probes.
const CONNECTION_CONTROL_DELAY: Duration = Duration::from_secs(2);
/// A repetition follows the first attempts after an outage, and precedes streams that have just turned late.
const REPEAT_PRECEDENCE: Duration = Duration::from_millis(250);

/// A target that waits for the connection's turn on a path.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PendingProbe {
    pub(crate) target: ProbeTarget,
    pub(crate) path: PathId,
    pub(crate) stall_start: Instant,
    pub(crate) deadline: Instant,
    pub(crate) attempt: Attempt,
}

pub(crate) struct StallDetector {
    /// `NEVER` while nothing waits for an acknowledgment.
    next_scan: Instant,
    /// As of the latest scan, no link takes a probe more often. A `Duration` would enlarge every connection.
    scan_interval_ms: u16,
    /// Nothing is probed again before this time, so that the latest probe can be acknowledged first.
    repeat_time: Instant,
    /// Since when control frames have been pending or in flight, with none acknowledged.
    control_wait_start: Instant,
    /// Earliest deadline first.
    pending: Vec<PendingProbe>,
    /// When the connection first had a backlog.
    backlog_start: Instant,
    /// This connection's part of `Peer::stalled_count`.
    stalled_count: u16,
}

impl Default for StallDetector {
    fn default() -> Self {
        Self {
            next_scan: Instant::NEVER,
            scan_interval_ms: 0,
            repeat_time: Instant::ZERO,
            control_wait_start: Instant::NEVER,
            pending: Vec::new(),
            backlog_start: Instant::NEVER,
            stalled_count: 0,
        }
    }
}

impl StallDetector {
    pub(crate) fn next_scan(&self) -> Instant {
        self.next_scan
    }

    /// The earlier probes could not have ended the stall, so the next one is sent without delay.
    pub(crate) fn restart_attempts(&mut self, now: Instant) {
        // A link that keeps failing must not serve the same connections each time it recovers.
        self.repeat_time = self.repeat_time.min(now);
        self.schedule_scan(now);
    }

    pub(crate) fn end_control_wait(&mut self) {
        self.control_wait_start = Instant::NEVER;
    }

    pub(crate) fn control_wait_start(&self) -> Instant {
        self.control_wait_start
    }

    pub(crate) fn repeat_time(&self) -> Instant {
        self.repeat_time
    }

    pub(crate) fn has_stalled_targets(&self) -> bool {
        self.stalled_count > 0
    }

    /// Returns the previous count.
    pub(crate) fn replace_stalled_count(&mut self, count: u16) -> u16 {
        std::mem::replace(&mut self.stalled_count, count)
    }

    pub(crate) fn on_control_pending(&mut self, now: Instant, concerns_stream: bool) {
        let start = if concerns_stream {
            now
        } else {
            now + CONNECTION_CONTROL_DELAY
        };
        self.control_wait_start = self.control_wait_start.min(start);
    }

    pub(crate) fn has_had_backlog(&self) -> bool {
        self.backlog_start != Instant::NEVER
    }

    pub(crate) fn on_first_backlog(&mut self, now: Instant) {
        self.backlog_start = now;
    }

    /// How long a stream's next bytes may stay unsent.
    pub(crate) fn get_unsent_timeout(&self, now: Instant) -> Duration {
        match self.has_had_backlog() {
            true => compute_unsent_timeout(now - self.backlog_start),
            false => STALL_TIMEOUT,
        }
    }

    pub(crate) fn schedule_scan(&mut self, time: Instant) {
        self.next_scan = self.next_scan.min(time.max(self.repeat_time));
    }

    pub(crate) fn cancel_scan(&mut self) {
        (self.next_scan, self.scan_interval_ms) = (Instant::NEVER, 0);
    }

    /// A scan has found that the oldest target has waited since `earliest`. No link takes another probe within
    /// `probe_spacing`, which is `None` if none works. A change of the links causes a scan at once.
    pub(crate) fn on_scanned(
        &mut self,
        now: Instant,
        earliest: Instant,
        probe_spacing: Option<Duration>,
    ) {
        let interval = probe_spacing.unwrap_or(now - earliest).min(now - earliest);
        let interval = interval.min(MAX_SCAN_INTERVAL);
        self.scan_interval_ms = interval.as_millis() as u16;
        self.next_scan =
            (earliest + self.get_unsent_timeout(now)).max(now + interval.max(MIN_SCAN_INTERVAL));
    }

    /// Arms the scan for a target that may have started to wait now.
    pub(crate) fn watch_targets(&mut self, now: Instant) {
        let interval = Duration::from_millis(self.scan_interval_ms.into());
        self.schedule_scan(now + self.get_unsent_timeout(now).max(interval));
    }

    /// The further packets of one probe do not postpone its repetition.
    pub(crate) fn on_probe_sent(&mut self, now: Instant, repeat_time: Instant) {
        if self.repeat_time <= now || repeat_time < self.repeat_time {
            self.repeat_time = repeat_time;
            self.next_scan = repeat_time;
        }
    }

    /// When the probe of a stall that began at `stall_start` is late, on a link with `rtt`.
    pub(crate) fn compute_deadline(
        &self,
        now: Instant,
        stall_start: Instant,
        rtt: Duration,
    ) -> Instant {
        // All streams of a new connection may have been waiting for its predecessor.
        let late_stall = match self.get_unsent_timeout(now) {
            timeout if timeout < STALL_TIMEOUT => timeout,
            _ => compute_late_stall(rtt),
        };
        (stall_start + late_stall).max(self.repeat_time - REPEAT_PRECEDENCE)
    }

    /// The pending probes, earliest deadline first.
    pub(crate) fn list_pending(&self) -> impl Iterator<Item = &PendingProbe> {
        self.pending.iter()
    }

    pub(crate) fn find_pending(&self, path: PathId) -> Option<&PendingProbe> {
        self.list_pending().find(|probe| probe.path == path)
    }

    pub(crate) fn insert_pending(&mut self, probe: PendingProbe) {
        let index = self
            .pending
            .partition_point(|other| other.deadline <= probe.deadline);
        self.pending.insert(index, probe);
    }

    /// Removes the probe with the earliest deadline on `path`.
    pub(crate) fn pop_pending(&mut self, path: PathId) -> Option<PendingProbe> {
        let index = self.list_pending().position(|probe| probe.path == path)?;
        let probe = self.pending.remove(index);
        self.release_memory();
        Some(probe)
    }

    pub(crate) fn retain_pending(&mut self, predicate: impl FnMut(&PendingProbe) -> bool) {
        self.pending.retain(predicate);
        self.release_memory();
    }

    /// Stalls are rare, and a gateway has many connections.
    fn release_memory(&mut self) {
        if self.pending.is_empty() {
            self.pending = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(50);

    fn to_instant(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(10_000 + milliseconds)
    }

    #[test]
    fn scan_waits_for_the_repetition_unless_the_attempts_restart() {
        let mut detector = StallDetector::default();
        detector.on_probe_sent(to_instant(0), to_instant(100));
        detector.on_probe_sent(to_instant(10), to_instant(110));
        detector.schedule_scan(to_instant(20));
        assert_eq!(detector.next_scan(), to_instant(100));
        detector.restart_attempts(to_instant(30));
        assert_eq!(detector.next_scan(), to_instant(30));
    }

    #[test]
    fn scans_follow_the_spacing_of_probes_until_the_links_change() {
        for (spacing_ms, expected_ms) in [(Some(0), 2050), (Some(400), 2400), (None, 2600)] {
            let (mut detector, now) = (StallDetector::default(), to_instant(2000));
            detector.on_scanned(now, to_instant(0), spacing_ms.map(Duration::from_millis));
            detector.watch_targets(now);
            assert_eq!(detector.next_scan(), to_instant(expected_ms));
            detector.restart_attempts(now);
            assert_eq!(detector.next_scan(), now);
        }
    }

    #[test]
    fn first_backlog_is_probed_sooner_than_a_later_one() {
        let mut detector = StallDetector::default();
        detector.on_first_backlog(to_instant(0));
        let measure_wait = |now| detector.compute_deadline(now, now, RTT) - now;
        assert!(measure_wait(to_instant(0)) < MIN_SCAN_INTERVAL);
        assert_eq!(measure_wait(to_instant(1000)), compute_late_stall(RTT));
    }

    #[test]
    fn repetition_follows_first_attempts_and_precedes_new_stalls() {
        let (now, outage_start) = (to_instant(5000), to_instant(0));
        let (first, mut repeating) = (StallDetector::default(), StallDetector::default());
        repeating.on_probe_sent(to_instant(4900), now);
        let deadline = repeating.compute_deadline(now, outage_start, RTT);
        assert!(first.compute_deadline(now, outage_start, RTT) < deadline);
        repeating.restart_attempts(now);
        assert_eq!(repeating.compute_deadline(now, outage_start, RTT), deadline);
        assert!(deadline < first.compute_deadline(now, now - compute_late_stall(RTT), RTT));
    }

    #[test]
    fn control_frame_of_a_stream_ends_the_delay_of_the_others() {
        let mut detector = StallDetector::default();
        detector.on_control_pending(to_instant(0), false);
        assert!(detector.control_wait_start() > to_instant(1000));
        detector.on_control_pending(to_instant(100), true);
        assert_eq!(detector.control_wait_start(), to_instant(100));
    }
}
