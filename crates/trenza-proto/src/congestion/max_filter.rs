//! A controller in the style of BBR: it paces at the highest recent delivery rate, and cycles
//! between probing above it and draining below it.

use super::filter::WindowedMinimum;
use super::{
    ACK_INTERVAL, Controller, ControllerState, Feedback, INITIAL_RTT, INITIAL_WINDOW,
    MAX_RANDOM_LOSS, MIN_RTT, PACKET_SIZE, SentInfo, count_seconds,
};
use crate::Instant;

const STARTUP_GAIN: f32 = 2.0;
const DRAIN_GAIN: f32 = 0.5;
/// The pacing gain of each round.
const CYCLE_GAINS: [f32; 8] = [1.15, 0.85, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
/// Startup ends after this many rounds in which the rate grew by less than `STARTUP_GROWTH`.
const STARTUP_PLATEAU_ROUNDS: u8 = 3;
const STARTUP_GROWTH: f32 = 1.25;

/// What a sent packet stores for a delivery rate sample (draft-ietf-ccwg-bbr, "Delivery Rate
/// Samples").
#[derive(Clone, Copy, Debug)]
pub(super) struct DeliveryState {
    delivered_bytes: u32,
    /// Seconds from the latest acknowledgment to this packet's transmission.
    delivery_age: f32,
    /// Seconds from the transmission of the latest acknowledged packet to this packet's.
    send_interval: f32,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Startup { plateau_rate: f32, round_count: u8 },
    Drain,
    Cycle { index: usize },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct MaxFilter {
    phase: Phase,
    /// Seconds per byte, so its minimum is the highest rate.
    byte_duration: WindowedMinimum,
    min_rtt: f32,
    round_start: Instant,
    /// Wraps.
    delivered_bytes: u32,
    delivery_time: Instant,
    acknowledged_send_time: Instant,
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
            delivered_bytes: 0,
            delivery_time: now,
            acknowledged_send_time: now,
        }
    }

    /// The delivery rate during the flight of `packet`, the newest that `feedback` acknowledges.
    fn sample_rate(&mut self, feedback: &Feedback, packet: SentInfo, state: DeliveryState) -> f32 {
        self.delivered_bytes = self
            .delivered_bytes
            .wrapping_add(feedback.batch.acknowledged_bytes);
        self.delivery_time = feedback.now;
        self.acknowledged_send_time = self.acknowledged_send_time.max(packet.time);
        let ack_interval = count_seconds(packet.time, feedback.now) + state.delivery_age;
        let bytes = self.delivered_bytes.wrapping_sub(state.delivered_bytes) as f32;
        bytes / ack_interval.max(state.send_interval).max(MIN_RTT)
    }

    fn select_phase(&self, feedback: &Feedback, is_app_limited: bool) -> Phase {
        let has_queue = feedback.bytes_in_flight > self.window() / 2.0;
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
            Phase::Drain if has_queue => Phase::Drain,
            Phase::Drain => Phase::Cycle { index: 2 },
            Phase::Cycle { index: 1 } if has_queue => self.phase,
            Phase::Cycle { index } => Phase::Cycle {
                index: (index + 1) % CYCLE_GAINS.len(),
            },
        }
    }
}

impl Controller for MaxFilter {
    fn rate(&self) -> f32 {
        let measured = self.byte_duration.get().map_or(0.0, f32::recip);
        match self.phase {
            Phase::Startup { .. } => measured.max(INITIAL_WINDOW / self.min_rtt),
            _ => measured.max(PACKET_SIZE),
        }
    }

    fn window(&self) -> f32 {
        self.rate() * (2.0 * self.min_rtt + ACK_INTERVAL) + 4.0 * PACKET_SIZE
    }

    fn pacing_rate(&self) -> f32 {
        self.rate()
            * match self.phase {
                Phase::Startup { .. } => STARTUP_GAIN,
                Phase::Drain => DRAIN_GAIN,
                Phase::Cycle { index } => CYCLE_GAINS[index],
            }
    }

    fn on_feedback(&mut self, feedback: &Feedback) {
        let Some(packet) = feedback.batch.newest_acknowledged else {
            return;
        };
        let ControllerState::MaxFilter(state) = packet.state.controller else {
            return;
        };
        self.min_rtt = feedback.min_rtt;
        let delivered_share = 1.0 - feedback.loss_rate.min(MAX_RANDOM_LOSS);
        let rate = self.sample_rate(feedback, packet, state) / delivered_share;
        if !packet.state.is_app_limited || rate > self.rate() {
            let period = CYCLE_GAINS.len() as f32 * (self.min_rtt + ACK_INTERVAL);
            self.byte_duration
                .update(feedback.now, rate.recip(), period);
        }
        if packet.time >= self.round_start {
            self.round_start = feedback.now;
            self.phase = self.select_phase(feedback, packet.state.is_app_limited);
        }
    }

    fn on_sent(&mut self, now: Instant, _size: u16, is_flight_empty: bool) -> ControllerState {
        if is_flight_empty {
            (self.delivery_time, self.acknowledged_send_time) = (now, now);
        }
        ControllerState::MaxFilter(DeliveryState {
            delivered_bytes: self.delivered_bytes,
            delivery_age: count_seconds(self.delivery_time, now),
            send_interval: count_seconds(self.acknowledged_send_time, now),
        })
    }
}
