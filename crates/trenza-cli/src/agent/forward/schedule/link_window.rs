//! Limits the messages that share the link (journal/messages-begun-late-in-a-drain.md).
//!
//! Streams of one class take turns, so all messages in transit are incomplete until about the same time.
//! A node's stop or crash would cut off every one, although the link could have delivered them one by one.
//!
//! Invariant: apart from the longest, the unacknowledged parts of the messages need at most [`WINDOW_DURATION`] of the
//! link's rate. One that takes far longer than that rate explains no longer counts, since its service delays it.

use std::time::Duration;

use tokio::time::Instant;

/// It covers two round trips of a satellite link, and is far below a connector's drain.
const WINDOW_DURATION: Duration = Duration::from_millis(1500);
/// The forward may get this fraction of the rate, beside others and after its fall.
const RATE_DIVISOR: u64 = 4;
/// In bytes per second. It stands in for a lower estimate.
const MIN_RATE: u64 = 8000;

#[derive(Clone, Copy)]
pub struct Progress {
    pub start_time: Instant,
    /// The message's length, as far as that is known.
    pub length: u64,
    pub acknowledged_length: u64,
}

/// Whether a message of `length` bytes may begin on a link of `rate` bytes per second. `others` are in transit.
pub fn has_room(
    now: Instant,
    rate: u64,
    length: u64,
    others: impl Iterator<Item = Progress>,
) -> bool {
    let rate = rate.max(MIN_RATE) as f64;
    let window_length = (rate * WINDOW_DURATION.as_secs_f64()) as u64;
    let (mut total_length, mut max_length) = (length, length);
    for each in others {
        let expected_length = (RATE_DIVISOR * (each.length + window_length)) as f64;
        if (now - each.start_time).as_secs_f64() * rate < expected_length {
            let length = each.length.saturating_sub(each.acknowledged_length);
            (total_length, max_length) = (total_length + length, max_length.max(length));
        }
    }
    total_length - max_length <= window_length
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const CONFIRMATION_DELAY: Duration = Duration::from_millis(700);

    /// The messages in transit share the link equally, and the service never reads some of them.
    #[test]
    fn few_messages_are_incomplete_and_the_link_stays_busy() {
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let (rate, start) = (random.random_range(30_000..2_000_000), Instant::now());
            let max_length = random.random_range(rate / 50..3 * rate);
            let mut waiting = Vec::from_iter((0..60).map(|_| random.random_range(1..max_length)));
            let total_length: u64 = waiting.iter().sum();
            // Each has its start, its length, its remaining bytes and the time of its last one.
            let (mut now, mut transits) = (start, Vec::<(Instant, u64, f64, Instant)>::new());
            let unread = Progress {
                start_time: start,
                length: random.random_range(0..max_length),
                acknowledged_length: 0,
            };
            while !waiting.is_empty() {
                transits.retain(|each| each.2 > 0.0 || now < each.3 + CONFIRMATION_DELAY);
                while let Some(length) = waiting.pop_if(|length| {
                    let others = transits.iter().map(|each| Progress {
                        start_time: each.0,
                        length: each.1,
                        acknowledged_length: each.1 - each.2.ceil() as u64,
                    });
                    has_room(now, rate, *length, others.chain([unread]))
                }) {
                    transits.push((now, length, length as f64, now));
                }
                let active = Vec::from_iter(transits.iter_mut().filter(|each| each.2 > 0.0));
                let remaining_length: f64 = active.iter().map(|each| each.2).sum();
                assert!(
                    remaining_length <= (max_length + rate * 3 / 2) as f64,
                    "seed {seed}"
                );
                let share = rate as f64 * STEP.as_secs_f64() / active.len() as f64;
                for each in active {
                    (each.2, each.3) = (each.2 - share, now);
                }
                now += STEP;
            }
            let max_duration_s = 1.1 * total_length as f64 / rate as f64 + 18.0;
            assert!((now - start).as_secs_f64() < max_duration_s, "seed {seed}");
        }
    }
}
