//! A controller in the style of BBR: it paces at the highest recent delivery rate, and cycles
//! between probing above it and draining below it.

use std::time::Duration;

use super::filter::WindowedMinimum;
use super::{ACK_INTERVAL, Feedback, INITIAL_RTT, INITIAL_WINDOW, PACKET_SIZE};
use crate::Instant;

const STARTUP_GAIN: f64 = 2.0;
const DRAIN_GAIN: f64 = 0.5;
/// The pacing gain of each round.
const CYCLE_GAINS: [f64; 8] = [1.15, 0.85, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
/// Startup ends after this many rounds in which the rate grew by less than `STARTUP_GROWTH`.
const STARTUP_PLATEAU_ROUNDS: u8 = 3;
const STARTUP_GROWTH: f64 = 1.25;

#[derive(Clone, Copy, Debug)]
enum Phase {
    Startup { plateau_rate: f64, round_count: u8 },
    Drain,
    Cycle { index: usize },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct MaxFilter {
    phase: Phase,
    /// Seconds per byte, so its minimum is the highest rate.
    byte_duration: WindowedMinimum,
    min_rtt: f64,
    round_start: Instant,
}

impl MaxFilter {
    pub fn new(now: Instant) -> Self {
        Self {
            phase: Phase::Startup {
                plateau_rate: 0.0,
                round_count: 0,
            },
            byte_duration: WindowedMinimum::default(),
            min_rtt: INITIAL_RTT,
            round_start: now,
        }
    }

    pub fn rate(&self) -> f64 {
        let measured = self
            .byte_duration
            .get()
            .map_or(0.0, |duration| f64::from(duration.recip()));
        match self.phase {
            Phase::Startup { .. } => measured.max(INITIAL_WINDOW / self.min_rtt),
            _ => measured.max(PACKET_SIZE),
        }
    }

    pub fn window(&self) -> f64 {
        self.rate() * (2.0 * self.min_rtt + ACK_INTERVAL) + 4.0 * PACKET_SIZE
    }

    pub fn pacing_rate(&self) -> f64 {
        self.rate()
            * match self.phase {
                Phase::Startup { .. } => STARTUP_GAIN,
                Phase::Drain => DRAIN_GAIN,
                Phase::Cycle { index } => CYCLE_GAINS[index],
            }
    }

    pub fn on_feedback(&mut self, feedback: &Feedback) {
        let (Some(packet), Some(sample)) = (feedback.batch.newest_acknowledged, feedback.sample)
        else {
            return;
        };
        self.min_rtt = feedback.min_rtt;
        // Lost packets used the link too.
        let rate = sample.rate / (1.0 - feedback.loss_rate.min(0.05));
        if !sample.is_app_limited || rate > self.rate() {
            let period = Duration::from_secs_f64(8.0 * (self.min_rtt + ACK_INTERVAL));
            self.byte_duration
                .update(feedback.now, rate.recip() as f32, period);
        }
        if packet.time >= self.round_start {
            self.round_start = feedback.now;
            self.phase = self.select_phase(feedback, sample.is_app_limited);
        }
    }

    fn select_phase(&self, feedback: &Feedback, is_app_limited: bool) -> Phase {
        match self.phase {
            Phase::Startup { .. } if is_app_limited => self.phase,
            Phase::Startup { plateau_rate, .. } if self.rate() > plateau_rate * STARTUP_GROWTH => {
                Phase::Startup {
                    plateau_rate: self.rate(),
                    round_count: 1,
                }
            }
            Phase::Startup {
                plateau_rate,
                round_count,
            } if round_count < STARTUP_PLATEAU_ROUNDS => Phase::Startup {
                plateau_rate,
                round_count: round_count + 1,
            },
            Phase::Startup { .. } => Phase::Drain,
            Phase::Drain if feedback.bytes_in_flight > self.window() / 2.0 => Phase::Drain,
            Phase::Drain => Phase::Cycle { index: 2 },
            Phase::Cycle { index } => Phase::Cycle {
                index: (index + 1) % CYCLE_GAINS.len(),
            },
        }
    }
}
