//! CUBIC (RFC 9438), in bytes.

use super::{
    Controller, Feedback, INITIAL_RTT, INITIAL_WINDOW, PACKET_SIZE, SentInfo, count_seconds,
};
use crate::Instant;

/// Section 4.6.
const BETA: f32 = 0.7;
/// Section 5.1, in bytes per cubic second.
const SCALE: f32 = 0.4 * PACKET_SIZE;
/// Section 4.3.
const ALPHA: f32 = 3.0 * (1.0 - BETA) / (1.0 + BETA);
/// RFC 9002 section 7.2.
const MIN_WINDOW: f32 = 2.0 * PACKET_SIZE;
/// Carries the feeds of 250 vehicles through 100 ms without an acknowledgment.
const PROVISIONED_WINDOW: f32 = (256 << 10) as f32;

#[derive(Clone, Copy, Debug)]
pub(super) struct Cubic {
    window: f32,
    min_window: f32,
    slow_start_threshold: f32,
    /// `W_max`.
    plateau_window: f32,
    /// `W_est`.
    reno_window: f32,
    /// `t - K` in seconds. It does not advance while the sender is application-limited (section 5.8).
    curve_position: f32,
    update_time: Instant,
    recovery_start: Option<Instant>,
    rtt: f32,
}

impl Cubic {
    /// Starts in slow start, with at least the initial window.
    pub fn new(now: Instant, window: f32) -> Self {
        Self {
            window: window.max(INITIAL_WINDOW),
            min_window: MIN_WINDOW,
            slow_start_threshold: f32::INFINITY,
            plateau_window: 0.0,
            reno_window: 0.0,
            curve_position: 0.0,
            update_time: now,
            recovery_start: None,
            rtt: INITIAL_RTT,
        }
    }

    /// The controller of [`CongestionAlgorithm::Provisioned`](crate::CongestionAlgorithm::Provisioned).
    pub fn new_provisioned(now: Instant) -> Self {
        Self::with_min_window(now, PROVISIONED_WINDOW)
    }

    /// The initial state with the same minimum window.
    pub fn create_successor(&self, now: Instant) -> Self {
        Self::with_min_window(now, self.min_window)
    }

    fn with_min_window(now: Instant, min_window: f32) -> Self {
        Self {
            min_window,
            ..Self::new(now, min_window)
        }
    }

    /// Sections 4.6 and 4.7.
    fn reduce_window(&mut self, now: Instant) {
        self.recovery_start = Some(now);
        self.plateau_window = if self.window < self.plateau_window {
            self.window * (1.0 + BETA) / 2.0
        } else {
            self.window
        };
        self.window = (self.window * BETA).max(self.min_window);
        self.slow_start_threshold = self.window;
        self.reno_window = self.window;
        self.curve_position = ((self.window - self.plateau_window) / SCALE).cbrt();
    }

    /// Sections 4.2 to 4.5.
    fn grow_window(&mut self, acknowledged_bytes: f32, elapsed: f32) {
        if self.window < self.slow_start_threshold {
            self.window += acknowledged_bytes;
            return;
        }
        self.curve_position += elapsed;
        let share = acknowledged_bytes / self.window;
        let is_past_plateau = self.reno_window >= self.plateau_window;
        self.reno_window += PACKET_SIZE * share * if is_past_plateau { 1.0 } else { ALPHA };
        let target = SCALE * (self.curve_position + self.rtt).powi(3) + self.plateau_window;
        let increase = (target - self.window).clamp(0.0, self.window / 2.0) * share;
        self.window = (self.window + increase).max(self.reno_window);
    }
}

impl Controller for Cubic {
    fn window(&self) -> f32 {
        self.window
    }

    fn rate(&self) -> f32 {
        self.window / self.rtt
    }

    /// RFC 9002 section 7.7. Slow start needs twice the rate to double the window.
    fn pacing_rate(&self) -> f32 {
        let is_slow_start = self.window < self.slow_start_threshold;
        self.rate() * if is_slow_start { 2.0 } else { 1.25 }
    }

    fn on_feedback(&mut self, feedback: &Feedback) {
        let elapsed = count_seconds(self.update_time, feedback.now);
        self.update_time = feedback.now;
        self.rtt = feedback.smoothed_rtt;
        let batch = feedback.batch;
        if batch.lost_count > 0 && Some(batch.newest_loss_time) > self.recovery_start {
            self.reduce_window(feedback.now);
        }
        let is_growing = |packet: SentInfo| {
            Some(packet.time) > self.recovery_start && !packet.state.is_app_limited
        };
        if batch.newest_acknowledged.is_some_and(is_growing) {
            self.grow_window(batch.acknowledged_bytes as f32, elapsed.min(self.rtt));
        }
    }
}
