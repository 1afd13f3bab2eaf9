//! How steadily another gateway has answered on an interface on which one gateway is silent.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// Both gateways get a probe in each slot of this length.
pub(super) const SLOT_DURATION: Duration = Duration::from_millis(125);
/// On a lossy link, a live gateway may miss every probe of a timeout by chance. The chance that the
/// other gateway answers in this many slots first is negligible at any loss rate.
const LOSSY_ANSWER_COUNT: u32 = 32;
/// With answers in at least this share of the slots, the link does not count as lossy.
const MIN_ANSWER_PERCENT: u32 = 75;
/// After an outage, a live gateway answers before the other has done so in this many slots.
const SUSPICION_ANSWER_COUNT: u32 = 3;

pub(super) struct Evidence {
    start_time: Instant,
    /// The send time of the first answered packet.
    first_answer: Option<Instant>,
    latest_slot: u32,
    /// Bit `n` is set if a packet of the slot `latest_slot - n` was answered.
    history: u64,
    /// When each of the latest 64 answers arrived, newest first.
    arrival_times: VecDeque<Instant>,
}

fn count_slots(duration: Duration) -> u32 {
    (duration.as_nanos() / SLOT_DURATION.as_nanos()) as u32
}

impl Evidence {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            first_answer: None,
            latest_slot: 0,
            history: 0,
            arrival_times: VecDeque::new(),
        }
    }

    pub(super) fn start_time(&self) -> Instant {
        self.start_time
    }

    pub(super) fn first_answer(&self) -> Option<Instant> {
        self.first_answer
    }

    pub(super) fn get_slot_start(&self, now: Instant) -> Instant {
        self.start_time + SLOT_DURATION * count_slots(now - self.start_time)
    }

    /// Records that the other gateway has answered a packet that left at `sent_time`.
    pub(super) fn record_answer(&mut self, sent_time: Instant, arrival_time: Instant) {
        let slot = count_slots(sent_time - self.start_time);
        if sent_time < self.start_time || (self.history != 0 && slot <= self.latest_slot) {
            return;
        }
        self.first_answer.get_or_insert(sent_time);
        self.history = self.history.unbounded_shl(slot - self.latest_slot) | 1;
        self.latest_slot = slot;
        self.arrival_times.truncate(u64::BITS as usize - 1);
        self.arrival_times.push_front(arrival_time);
    }

    /// Whether the answers of the latest eight slots justify a reaction that closes nothing.
    pub(super) fn is_indicative(&self) -> bool {
        (self.history as u8).count_ones() >= SUSPICION_ANSWER_COUNT
    }

    /// Whether the answers show that the interface has worked for `timeout`.
    pub(super) fn is_conclusive(&self, timeout: Duration) -> bool {
        let slot_count = count_slots(timeout).min(u64::BITS - 1);
        let recent_count = (self.history & ((1 << slot_count) - 1)).count_ones();
        // An answer at each end of the period shows that no outage has shortened it.
        let is_steady = (self.history >> slot_count) & 1 == 1
            && 100 * recent_count >= MIN_ANSWER_PERCENT * slot_count;
        let later_count = match is_steady {
            true => recent_count,
            false => LOSSY_ANSWER_COUNT.max(slot_count),
        };
        // A stalled modem releases the probes of many slots at once, which gives a paused gateway no time.
        (self.arrival_times.get(later_count as usize)).is_some_and(|time| {
            self.arrival_times[0] - *time >= SLOT_DURATION * slot_count.saturating_sub(1)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first slot whose answer is conclusive for a timeout of 2 s.
    fn find_conclusive_slot(is_answered: impl Fn(&u32) -> bool) -> Option<u32> {
        let mut evidence = Evidence::new(Instant::ZERO);
        (0..1000).filter(is_answered).find(|slot| {
            for offset_ms in [0, 0, 60] {
                let offset = SLOT_DURATION * *slot + Duration::from_millis(offset_ms);
                evidence.record_answer(Instant::ZERO + offset, Instant::ZERO + offset);
            }
            evidence.is_conclusive(Duration::from_secs(2))
        })
    }

    #[test]
    fn steady_answers_are_conclusive_after_the_timeout() {
        assert_eq!(find_conclusive_slot(|_| true), Some(16));
        assert_eq!(find_conclusive_slot(|slot| slot % 7 != 3), Some(16));
    }

    #[test]
    fn outage_does_not_count_towards_the_timeout() {
        assert_eq!(find_conclusive_slot(|slot| *slot >= 100), Some(116));
        assert_eq!(
            find_conclusive_slot(|slot| !(2..30).contains(slot)),
            Some(46)
        );
    }

    #[test]
    fn answers_that_arrive_together_do_not_count_towards_the_timeout() {
        let mut evidence = Evidence::new(Instant::ZERO);
        let conclusive_slot = (0..100).find(|slot| {
            let times = [*slot, 40.max(*slot)].map(|slot| Instant::ZERO + SLOT_DURATION * slot);
            evidence.record_answer(times[0], times[1]);
            evidence.is_conclusive(Duration::from_secs(2))
        });
        assert_eq!(conclusive_slot, Some(55));
    }

    #[test]
    fn lossy_link_needs_more_answers() {
        assert_eq!(find_conclusive_slot(|slot| slot % 4 == 0), Some(128));
    }
}
