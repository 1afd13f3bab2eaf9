//! The default controller. It simulates the bottleneck queue, sends whenever the simulated queue is
//! below a target of a few milliseconds, and corrects the simulation with every RTT sample.
//!
//! Lost packets and lost ACKs do not enter the simulation, so random loss costs no rate.
//! `journal/congestion-control.md` says how the constants were chosen.
//!
#![doc = include_str!("design.md")]

mod baseline;
mod capacity;
mod competition;
mod drain;
mod floor;
mod jitter;
mod lead;
mod loss;
mod queue;
mod restart_check;
mod return_load;
mod target;
mod timer_delay;
mod window;

use tracing::trace;

use super::{
    BYPASS_SHARE, Controller, ControllerState, FAST_LINK_RATE, Feedback, INITIAL_RTT,
    INITIAL_WINDOW, MIN_RTT, PACKET_SIZE, Restart, SentInfo, count_seconds, offset_instant,
};
use crate::{Class, Instant};
use baseline::{Baseline, BaselineChange, Delay};
use capacity::Capacity;
use competition::Competition;
use drain::Drain;
use jitter::{Jitter, Sample};
use loss::LossLimit;
use queue::QueueModel;
use restart_check::{Arrival, RestartCheck};
use return_load::ReturnLoad;
use target::Target;
use timer_delay::TimerDelay;
use window::Window;

/// Bounds the rate at which the queue is filled up to its target.
const PACING_GAIN: f32 = 1.5;
const PROBE_PACING_GAIN: f32 = 2.5;
/// Spreads the initial window of a new address, less its first burst, over the whole round trip.
const RESUME_PACING_GAIN: f32 = 0.7;
/// A drain withholds the allowance of classes above bulk after this many of its timeouts.
const ALLOWANCE_TIMEOUTS: f32 = 2.0;
/// With a shorter RTT, the rate cannot be estimated from the initial window.
const MIN_INITIAL_RTT: f32 = 0.001;
/// An RTT within this many seconds, plus half the old RTT, confirms that a path is the same.
const RESUME_RTT_TOLERANCE: f32 = 0.005;
/// A link that has carried fewer bytes may have any rate.
const MIN_MEASURED_BYTES: u64 = 50_000;

/// What the model stores with a sent packet.
#[derive(Clone, Copy, Debug)]
pub(super) struct ModelState {
    /// The low bits of the count of bytes sent before this packet.
    sent_bytes: u32,
    /// The bytes and seconds since the sender last found the link idle.
    burst_bytes: f32,
    burst_age: f32,
    /// The seconds that the packet was expected to wait in the queue.
    predicted_queue: f32,
}

/// What the RTT sample of one packet says.
#[derive(Clone, Copy, Debug)]
struct Observation {
    send_time: Instant,
    /// The bytes sent before the packet.
    sent_bytes: u64,
    delay: Delay,
    /// The RTT above the baseline.
    queue: f32,
    /// `queue` without most of the noise.
    filtered_queue: f32,
}

/// What Careful Resume remembers of the previous address.
#[derive(Clone, Copy, Debug)]
struct SavedPath {
    window: f32,
    capacity: Capacity,
    target: Target,
    baseline: Baseline,
}

#[derive(Clone, Debug)]
pub(super) struct Model {
    baseline: Baseline,
    jitter: Jitter,
    capacity: Capacity,
    queue: QueueModel,
    target: Target,
    drain: Drain,
    loss: LossLimit,
    competition: Competition,
    return_load: ReturnLoad,
    timer_delay: TimerDelay,
    sent_bytes: u64,
    /// The part of `sent_bytes` up to the newest acknowledged packet of any connection.
    departed_bytes: u64,
    /// One packet, less the bytes sent since the latest acknowledgment.
    urgent_credit: f32,
    window: Window,
    restart_check: RestartCheck,
    /// Present until the first acknowledgment at a new address.
    saved_path: Option<SavedPath>,
    /// When `saved_path` was applied. The predictions for earlier packets assume the initial rate.
    resume_time: Instant,
    /// The rate when the queue was last near its target.
    settled_rate: f32,
    burst_start: Instant,
    burst_bytes: f32,
    is_app_limited: bool,
}

impl Model {
    pub fn new(now: Instant, may_compete: bool) -> Self {
        Self {
            baseline: Baseline::default(),
            jitter: Jitter::default(),
            capacity: Capacity::new(INITIAL_WINDOW / INITIAL_RTT),
            queue: QueueModel::new(now, 0),
            target: Target::new(now),
            drain: Drain::default(),
            loss: LossLimit::new(now),
            competition: Competition::new(may_compete),
            return_load: ReturnLoad::default(),
            timer_delay: TimerDelay::default(),
            sent_bytes: 0,
            departed_bytes: 0,
            urgent_credit: 0.0,
            window: Window::new(now),
            restart_check: RestartCheck::default(),
            saved_path: None,
            resume_time: Instant::ZERO,
            settled_rate: 0.0,
            burst_start: now,
            burst_bytes: 0.0,
            is_app_limited: true,
        }
    }

    /// A model with initial values (RFC 9000 section 9.4). If its first acknowledgment has this one's RTT,
    /// it jumps to this one's rate, much as in Careful Resume. Delay and loss lower that rate again.
    pub fn create_successor(&self, now: Instant) -> Self {
        // A normal start reaches a small window as soon, and measures the link meanwhile.
        let is_outdated = self.window.is_outdated(now, &self.baseline);
        let is_useful = self.window() > 2.0 * INITIAL_WINDOW && !is_outdated;
        let current = is_useful.then(|| SavedPath {
            window: self.window(),
            capacity: self.capacity,
            target: self.target,
            baseline: self.baseline,
        });
        let mut successor = Self {
            saved_path: self.saved_path.or(current),
            ..Self::new(now, self.competition.may_compete())
        };
        if is_outdated {
            successor.resume_after_outage(now, self.get_known_rate());
        }
        successor
    }

    pub fn get_known_rate(&self) -> u64 {
        match self.sent_bytes >= MIN_MEASURED_BYTES {
            true => self.rate() as u64,
            false => self.get_restart().former_rate,
        }
    }

    /// Gives a new model the restart of a link that had `former_rate`. A link that was slow needs its initial
    /// window for the first bytes of all streams.
    pub fn resume_after_outage(&mut self, now: Instant, former_rate: u64) {
        if former_rate >= FAST_LINK_RATE {
            self.restart_window(now, former_rate);
        }
    }

    fn restart_window(&mut self, now: Instant, former_rate: u64) {
        self.window.restart(now);
        self.restart_check = RestartCheck::start(now, former_rate);
    }

    /// Adds another link's packet to the simulated queue. The rate then is that of both links together.
    pub fn on_sibling_sent(&mut self, now: Instant, size: u16) {
        // The other link may carry a feed.
        self.on_waiting(Instant::NEVER, true);
        self.on_sent(now, size, false);
        self.capacity.on_acknowledged(size.into());
        self.on_app_limited();
    }

    /// See [`Congestion::on_waiting`](super::Congestion::on_waiting).
    pub fn on_waiting(&mut self, wake_time: Instant, has_feed: bool) {
        match has_feed {
            true => self.timer_delay = TimerDelay::default(),
            false => self.timer_delay.set_wake_time(wake_time),
        }
    }

    pub fn record_return_load(&mut self, large_packet_count: u16) {
        self.jitter.record_return_load(large_packet_count);
    }

    pub fn get_restart(&self) -> Restart {
        self.restart_check.restart()
    }

    pub fn timer_allowance(&self) -> f32 {
        self.baseline.timer_allowance
    }

    /// The seconds by which classes above bulk may exceed the target queue.
    fn compute_allowance(&self) -> f32 {
        self.baseline
            .compute_burst_allowance()
            .max(self.capacity.compute_lead())
    }

    /// The bytes that were sent before the packet with `state`.
    fn count_earlier_bytes(&self, state: ModelState) -> u64 {
        let later_bytes = (self.sent_bytes as u32).wrapping_sub(state.sent_bytes);
        self.sent_bytes.saturating_sub(later_bytes.into())
    }

    fn compute_desired_window(&self) -> f32 {
        let target = self.target.compute(&self.baseline);
        let window = self
            .window
            .compute_size(&self.baseline, target, self.rate());
        let cubic = self.competition.get_active_cubic();
        cubic.map_or(window, Controller::window)
    }

    /// Handles the first RTT sample of the link, and the first acknowledgment at a new address.
    fn confirm_path(&mut self, now: Instant, rtt: f32, is_acknowledgment: bool) {
        if !self.baseline.has_sample() {
            self.baseline = Baseline::new(now, rtt);
            self.capacity = Capacity::new(INITIAL_WINDOW / rtt.max(MIN_INITIAL_RTT));
            self.drain.postpone(now, &self.baseline);
        }
        if let Some(saved) = self.saved_path.take_if(|_| is_acknowledgment)
            && (rtt - saved.baseline.rtt()).abs()
                < saved.baseline.rtt() / 2.0 + 4.0 * saved.baseline.noise() + RESUME_RTT_TOLERANCE
        {
            (self.capacity, self.target) = (saved.capacity, saved.target);
            self.baseline = saved.baseline;
            self.on_outage_end(now);
            self.resume_time = now;
            let flight = self.rate() * (rtt + self.target.compute(&self.baseline));
            let window = flight.clamp(saved.window / 2.0, saved.window);
            self.window.validated_bytes = self.window.validated_bytes.max(window);
        }
    }

    fn handle_sample(
        &mut self,
        feedback: &Feedback,
        packet: SentInfo,
        state: ModelState,
        rtt: f32,
    ) {
        let (now, rate) = (feedback.now, self.rate());
        let sent_bytes = self.count_earlier_bytes(state);
        let later_bytes = self.sent_bytes - sent_bytes;
        // Each connection delays its ACKs by itself, so samples come out of order.
        if self.capacity.has_observed(sent_bytes) {
            return;
        }
        self.window
            .add_unreported_bytes(feedback.count_prior_flight() - later_bytes as f32);
        let delay = Delay {
            rtt,
            size: packet.size.into(),
        };
        let arrival = Arrival {
            send_time: packet.time,
            rtt,
            sent_bytes: sent_bytes + u64::from(packet.size),
        };
        let safe_window = (self.restart_check).add_arrival(arrival, self.baseline.noise());
        self.window.validated_bytes = self.window.validated_bytes.max(safe_window);
        let is_competing = self.competition.get_active_cubic().is_some();
        if self.competition.is_suspected() && self.baseline.compute_elevation(delay, rate) == 0.0 {
            // No flow is keeping the queue full.
            self.competition.reset();
        }
        if !is_competing {
            if self
                .baseline
                .is_shorter_route(rtt, self.competition.is_yielding())
            {
                // A window's acknowledgments arrive at once, and the new route's rate is unknown.
                self.window.restart(now);
            }
            let keeps_minimum = self.competition.is_suspected();
            self.baseline
                .add_sample(now, delay, state.predicted_queue, rate, keeps_minimum);
        }
        let queue = self.baseline.compute_queue(delay, rate);
        let noise = self.baseline.noise();
        let Some(filtered_queue) = self
            .queue
            .correct(packet.time, sent_bytes, queue, noise, rate)
        else {
            return;
        };
        let observation = Observation {
            send_time: packet.time,
            sent_bytes,
            delay,
            queue,
            filtered_queue,
        };
        self.capacity
            .add_observation(observation, state, &self.baseline, self.loss.ceiling());
        trace!(
            rtt,
            baseline = self.baseline.rtt(),
            noise,
            queue,
            predicted_queue = state.predicted_queue,
            target = self.target.compute(&self.baseline),
            rate = self.rate(),
            ceiling = self.loss.ceiling(),
            bytes_in_flight = feedback.bytes_in_flight,
            is_competing,
            "queue measured"
        );
        if is_competing {
            return;
        }
        self.drain.add_sample(now, rtt);
        // The model never completes a drain if it takes another sender's queue for its own.
        let max_timeouts = 1.0 + ALLOWANCE_TIMEOUTS * f32::from(self.compute_allowance() > 0.0);
        let is_empty =
            state.predicted_queue <= 0.0 || self.drain.count_timeouts(packet.time) > max_timeouts;
        // Beside a known competitor, each round trip spent on confirmation costs a share of the link.
        let is_current =
            self.baseline.can_confirm_rise(packet.time) || self.competition.is_established();
        if is_empty && is_current {
            self.measure_baseline(feedback, delay);
        }
        let has_long_queue = queue > target::compute_long_queue(&self.baseline, rate);
        self.drain.on_acknowledged(now, packet.time, has_long_queue);
        let has_headroom = self.loss.has_headroom(self.capacity.rate());
        self.target
            .add_observation(now, observation, state, &self.baseline, has_headroom);
        if self.target.is_settled() {
            self.settled_rate = self.rate();
        } else if self.target.take_persistent_excess() {
            self.drain.start_early(now);
        }
    }

    /// Takes the `delay` of a packet that met none of this sender's packets in the queue.
    fn measure_baseline(&mut self, feedback: &Feedback, delay: Delay) {
        let rate = self.rate();
        let Some(finding) = self.baseline.add_empty_sample(
            feedback.now,
            delay,
            rate,
            self.competition.may_compete(),
        ) else {
            return;
        };
        trace!(?finding, "baseline measured");
        self.competition.on_baseline_change(
            feedback,
            finding,
            &self.baseline,
            rate,
            self.settled_rate,
        );
        let is_yielding = self.competition.is_yielding();
        self.drain
            .on_baseline_change(feedback.now, finding, &self.baseline, rate, is_yielding);
        if finding == BaselineChange::Raised && self.settled_rate > rate {
            // The rate was lowered to drain a queue that did not exist.
            self.target = Target::new(feedback.now);
        }
    }
}

impl Controller for Model {
    fn window(&self) -> f32 {
        self.compute_desired_window()
            .min(self.window.validated_bytes)
    }

    fn rate(&self) -> f32 {
        self.capacity.rate().min(self.loss.ceiling())
    }

    fn compute_bypass_rate(&self) -> f32 {
        (BYPASS_SHARE * self.rate()).max(self.capacity.floor())
    }

    fn pacing_rate(&self) -> f32 {
        let gain = if self.saved_path.is_some() {
            RESUME_PACING_GAIN
        } else if self.target.is_probing() {
            PROBE_PACING_GAIN
        } else {
            PACING_GAIN
        };
        let rate = (gain * self.rate()).min(self.loss.ceiling());
        self.competition
            .get_active_cubic()
            .map_or(rate, Controller::pacing_rate)
    }

    fn on_feedback(&mut self, feedback: &Feedback) {
        let acknowledged_bytes = feedback.batch.acknowledged_bytes as f32;
        if let Some(packet) = feedback.batch.newest_acknowledged
            && let ControllerState::Model(state) = packet.state.controller
        {
            let end = self.count_earlier_bytes(state) + u64::from(packet.size);
            self.departed_bytes = self.departed_bytes.max(end);
        }
        self.window
            .on_feedback(feedback, self.compute_desired_window());
        self.capacity.on_acknowledged(acknowledged_bytes);
        self.restart_check.on_acknowledged(acknowledged_bytes);
        if acknowledged_bytes > 0.0 {
            self.urgent_credit = PACKET_SIZE;
        }
        if self.return_load.take_detection() {
            self.competition.on_return_load(
                feedback,
                &self.baseline,
                self.rate(),
                self.target.is_probing(),
            );
        }
        if self.competition.get_active_cubic().is_none() {
            self.loss.on_feedback(feedback, self.rate());
        } else if self.competition.advance_turn(feedback) {
            self.baseline.reset_to_minimum();
            self.drain.restart(feedback.now);
        }
        let Some(rtt) = feedback.latest_rtt else {
            return;
        };
        if feedback.return_shift > 0.0 {
            // The samples are longer by that much from now on, although nothing has changed on the way ahead.
            self.baseline.add_delay(feedback.return_shift);
            self.capacity.restart_interval();
        }
        let max_rise = if self.competition.is_suspected() {
            f32::INFINITY
        } else {
            let target = self.target.compute(&self.baseline);
            self.window.compute_delay_margin(&self.baseline, target)
        };
        let sample = Sample {
            rtt: (rtt - feedback.return_excess).max(MIN_RTT),
            return_excess: feedback.return_excess,
        };
        let Sample { rtt, return_excess } = self.jitter.filter_sample(feedback.now, sample);
        self.window
            .add_rtt_sample(feedback.now, rtt + return_excess, return_excess, max_rise);
        self.confirm_path(feedback.now, rtt, acknowledged_bytes > 0.0);
        if let Some(packet) = feedback.batch.newest_acknowledged
            && packet.time >= self.resume_time
            && let ControllerState::Model(state) = packet.state.controller
        {
            self.handle_sample(feedback, packet, state, rtt);
        }
    }

    fn compute_ack_timeout(&self) -> f32 {
        let target = self.target.compute(&self.baseline);
        self.window
            .compute_ack_timeout(&self.baseline, target, self.rate())
    }

    /// A packet that a later one has overtaken is no longer in the queue, although its own connection
    /// may take several timeouts to learn whether it arrived.
    fn compute_window_usage(&self, bytes_in_flight: u64) -> u64 {
        if self.competition.get_active_cubic().is_some() {
            return bytes_in_flight;
        }
        bytes_in_flight.min(self.sent_bytes.saturating_sub(self.departed_bytes))
    }

    fn has_urgent_credit(&self) -> bool {
        self.urgent_credit > 0.0 && self.capacity.is_keeping_up()
    }

    fn predict_queue(&self, now: Instant) -> f32 {
        self.queue.predict(now, self.sent_bytes, self.rate())
    }

    fn compute_excess_queue(&self, now: Instant, class: Class) -> f32 {
        if self.competition.get_active_cubic().is_some() {
            return f32::NEG_INFINITY;
        }
        let drain_target = self.drain.get_target(now);
        let target = drain_target.unwrap_or_else(|| self.target.compute(&self.baseline));
        // Most drains complete between two video frames. A lasting backlog has to
        // pause, or its queue would become part of the baseline.
        let is_paused =
            drain_target.is_some() && self.drain.count_timeouts(now) > ALLOWANCE_TIMEOUTS;
        let allowance = if class == Class::Bulk || is_paused {
            0.0
        } else {
            self.compute_allowance()
        };
        self.predict_queue(now) - target - allowance
    }

    fn on_sent(&mut self, now: Instant, size: u16, _is_flight_empty: bool) -> ControllerState {
        self.baseline.timer_allowance = self.timer_delay.on_sent(now);
        let queue = self.predict_queue(now);
        // Idle time gives no credit. A drain holds the queue below zero, so it needs a lower limit.
        let floor = self
            .drain
            .get_target(now)
            .map_or(0.0, |target| target - target::MIN_QUEUE);
        if queue < floor {
            self.queue
                .set_empty(offset_instant(now, floor), self.sent_bytes);
        }
        if queue <= 0.0 {
            self.drain.on_empty_queue(now, &self.baseline, self.rate());
            if self.is_app_limited {
                (self.burst_start, self.burst_bytes) = (now, 0.0);
            }
        }
        let state = ModelState {
            sent_bytes: self.sent_bytes as u32,
            burst_bytes: self.burst_bytes,
            burst_age: count_seconds(self.burst_start, now),
            predicted_queue: queue.max(0.0),
        };
        self.is_app_limited = false;
        self.sent_bytes += u64::from(size);
        self.burst_bytes += f32::from(size);
        self.urgent_credit -= f32::from(size);
        ControllerState::Model(state)
    }

    fn discard_unused_window(&mut self, bytes_in_flight: f32) {
        self.window.forget_unused_bytes(bytes_in_flight);
    }

    fn on_untimed_ack(&mut self, now: Instant, received_bytes: u64) {
        self.return_load
            .update(now, received_bytes, self.sent_bytes);
    }

    fn on_app_limited(&mut self) {
        self.is_app_limited = true;
    }

    fn on_outage_end(&mut self, now: Instant) {
        if self.window.is_outdated(now, &self.baseline) {
            self.restart_window(now, self.get_known_rate());
        }
        self.queue = QueueModel::new(now, self.sent_bytes);
        self.capacity.restart_interval();
        self.loss.restart_interval(now);
        self.drain.postpone(now, &self.baseline);
    }
}
