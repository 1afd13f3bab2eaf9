//! Limits the messages that share the link (journal/messages-begun-late-in-a-drain.md).
//!
//! Streams of one class take turns, so all messages in transit are incomplete until about the same time.
//! A node's stop or crash would cut off every one, although the link could have delivered them one by one.
//!
//! Invariant: apart from the longest, the unacknowledged parts of the messages need at most [`WINDOW_DURATION`] of the
//! link's rate. For those that wait for the link, that rate is the one at which the node has acknowledged this
//! forward's messages, since other traffic takes a part of the link and an estimate outlives a link's failure.
//! One that takes far longer than the link's rate explains no longer counts, since its service delays it.

use std::time::Duration;

use tokio::time::Instant;

/// It covers two round trips of a satellite link, and is far below a connector's drain.
const WINDOW_DURATION: Duration = Duration::from_millis(1500);
/// The forward may get this fraction of the rate, beside others and after its fall.
const RATE_DIVISOR: u64 = 4;
/// In bytes per second. It stands in for a lower estimate.
const MIN_RATE: u64 = 8000;
/// Messages with this total length need no measured rate, which would cost them round trips.
const MAX_BURST_LENGTH: u64 = 64 << 10;
/// A message whose acknowledgments have paused for this long waits for its service.
const SERVICE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct Progress {
    start_time: Instant,
    /// The message's length, as far as that is known.
    length: u64,
    acknowledged_length: u64,
    /// When `acknowledged_length` last grew.
    acknowledgment_time: Option<Instant>,
}

impl Progress {
    pub fn new(now: Instant, length: u64) -> Self {
        Self {
            start_time: now,
            length,
            acknowledged_length: 0,
            acknowledgment_time: None,
        }
    }
}

/// The acknowledged bytes of a forward's messages, each with a weight that decays in [`WINDOW_DURATION`].
#[derive(Default)]
pub struct LinkWindow(Option<(Instant, f64)>);

impl LinkWindow {
    fn measure_length(&self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(time, length)| {
            length * (-(now - time).div_duration_f64(WINDOW_DURATION)).exp()
        })
    }

    /// The message of `progress` has about `length` bytes, of which its node has `acknowledged_length`.
    pub fn record_lengths(
        &mut self,
        now: Instant,
        progress: &mut Progress,
        length: u64,
        acknowledged_length: u64,
    ) {
        progress.length = length;
        if let Some(gain @ 1..) = acknowledged_length.checked_sub(progress.acknowledged_length) {
            self.0 = Some((now, self.measure_length(now) + gain as f64));
            progress.acknowledged_length = acknowledged_length;
            progress.acknowledgment_time = Some(now);
        }
    }

    /// The node has all of the message of `progress`.
    pub fn record_confirmation(&mut self, now: Instant, progress: &mut Progress) {
        self.record_lengths(now, progress, progress.length, progress.length);
    }

    /// Whether a message of `length` bytes may begin on a link of `rate` bytes per second. `others` are in transit.
    pub fn has_room(
        &self,
        now: Instant,
        rate: u64,
        length: u64,
        others: impl Iterator<Item = Progress> + Clone,
    ) -> bool {
        let compute_window = |rate| (rate as f64 * WINDOW_DURATION.as_secs_f64()) as u64;
        let rate = rate.max(MIN_RATE);
        let others = others.filter(|each| {
            let expected_length = RATE_DIVISOR * (each.length + compute_window(rate));
            (now - each.start_time).as_secs_f64() * (rate as f64) < expected_length as f64
        });
        let (total_length, max_length) = sum_lengths(length, others.clone());
        if total_length - max_length > compute_window(rate) {
            return false;
        }
        let link_users = others.filter(|each| {
            (each.acknowledgment_time).is_none_or(|time| now < time + SERVICE_TIMEOUT)
        });
        let (total_length, max_length) = sum_lengths(length, link_users);
        let measured_length = compute_window(MIN_RATE).max(self.measure_length(now) as u64);
        total_length <= MAX_BURST_LENGTH || total_length - max_length <= measured_length
    }
}

/// Returns the sum and the maximum of `length` and the unacknowledged parts of `others`.
fn sum_lengths(length: u64, others: impl Iterator<Item = Progress>) -> (u64, u64) {
    let lengths = others.map(|each| each.length.saturating_sub(each.acknowledged_length));
    lengths.fold((length, length), |(sum, max), each| {
        (sum + each, max.max(each))
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const CONFIRMATION_DELAY: Duration = Duration::from_millis(700);

    /// The messages in transit share the forward's `rate` equally, and the service never reads one of them.
    /// Returns the most bytes that have been incomplete beside the longest message, in seconds of `rate`.
    fn simulate_backlog(seed: u64, estimate_factor: u64) -> f64 {
        let mut random = StdRng::seed_from_u64(seed);
        let (rate, start) = (random.random_range(30_000..2_000_000), Instant::now());
        let max_length = random.random_range(rate / 50..3 * rate);
        let mut waiting = Vec::from_iter((0..60).map(|_| random.random_range(1..max_length)));
        let total_length: u64 = waiting.iter().sum();
        // Each has its remaining bytes and the time of its last one.
        let (mut now, mut transits) = (start, Vec::<(Progress, f64, Instant)>::new());
        let (mut window, mut max_excess_length) = (LinkWindow::default(), 0.0_f64);
        let mut unread = Progress::new(start, 0);
        window.record_lengths(start, &mut unread, random.random_range(0..max_length), 1);
        while !waiting.is_empty() {
            transits.retain(|each| each.1 > 0.0 || now < each.2 + CONFIRMATION_DELAY);
            while let Some(length) = waiting.pop_if(|length| {
                let others = transits.iter().map(|each| each.0).chain([unread]);
                window.has_room(now, estimate_factor * rate, *length, others)
            }) {
                transits.push((Progress::new(now, length), length as f64, now));
            }
            let active = Vec::from_iter(transits.iter_mut().filter(|each| each.1 > 0.0));
            let remaining_length: f64 = active.iter().map(|each| each.1).sum();
            max_excess_length = max_excess_length.max(remaining_length - max_length as f64);
            let share = rate as f64 * STEP.as_secs_f64() / active.len() as f64;
            for (progress, remaining_length, time) in active {
                (*remaining_length, *time) = (*remaining_length - share, now);
                let length = progress.length;
                let acknowledged_length = length - remaining_length.ceil() as u64;
                window.record_lengths(now, progress, length, acknowledged_length);
            }
            now += STEP;
        }
        let max_duration_s = 1.1 * total_length as f64 / rate as f64 + 18.0;
        assert!((now - start).as_secs_f64() < max_duration_s, "seed {seed}");
        max_excess_length / rate as f64
    }

    #[test]
    fn few_messages_are_incomplete_and_the_link_stays_busy() {
        for seed in 0..100 {
            assert!(simulate_backlog(seed, 1) <= 1.5, "seed {seed}");
        }
    }

    #[test]
    fn few_messages_are_incomplete_if_the_forward_gets_a_tenth_of_the_estimate() {
        for seed in 0..100 {
            assert!(simulate_backlog(seed, 10) <= 2.2, "seed {seed}");
        }
    }
}
