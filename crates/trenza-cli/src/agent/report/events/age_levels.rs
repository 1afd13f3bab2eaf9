//! The feed's age between stalls as a step function, so that a steady feed needs no events.

use crate::agent::report::feed_history::AGE_WINDOW;

/// Each further level is twice the previous one.
const LOWEST_LEVEL_MS: u64 = 500;
/// The level falls once the age has been below it for this time.
const FALL_DELAY_MS: i64 = 30_000;

#[derive(Default)]
pub struct AgeLevels {
    /// The latest recorded level, which is `None` for an idle feed.
    level_ms: Option<u64>,
    /// The latest late sample, while the reported age may still include its stall.
    late_time_ms: Option<i64>,
    /// Since when the age has been at lower levels, and the highest of those.
    fall: Option<(i64, Option<u64>)>,
}

impl AgeLevels {
    /// Returns a new level with its start. A late feed changes none, because its stall describes it.
    pub fn record_sample(
        &mut self,
        now_ms: i64,
        age_ms: Option<u64>,
        is_late: bool,
    ) -> Option<(i64, Option<u64>)> {
        self.late_time_ms = is_late.then_some(now_ms).or(self.late_time_ms);
        if (self.late_time_ms)
            .is_some_and(|time_ms| now_ms - time_ms <= AGE_WINDOW.as_millis() as i64)
        {
            return None;
        }
        let level_ms = age_ms
            .map(|age_ms| LOWEST_LEVEL_MS * (age_ms / LOWEST_LEVEL_MS + 1).next_power_of_two());
        // The start of a stall has raised the level, and its end lowers it without a delay.
        let start_ms = self.late_time_ms.take();
        if level_ms >= self.level_ms || start_ms.is_some() {
            self.fall = None;
            return (std::mem::replace(&mut self.level_ms, level_ms) != level_ms)
                .then_some((start_ms.unwrap_or(now_ms), level_ms));
        }
        let (_, highest_ms) = self.fall.get_or_insert((now_ms, level_ms));
        *highest_ms = level_ms.max(*highest_ms);
        let fall = self
            .fall
            .take_if(|(start_ms, _)| now_ms - *start_ms >= FALL_DELAY_MS)?;
        self.level_ms = fall.1;
        Some(fall)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_level_rises_at_once_and_its_fall_has_the_true_time() {
        let mut levels = AgeLevels::default();
        let steps = (0..200).filter_map(|second| {
            let age_ms = match second {
                20 | 30 => Some(1200),
                69 | 80 => Some(700),
                70..80 => Some(9000),
                5..100 => Some(second as u64),
                _ => None,
            };
            levels.record_sample(second * 1000, age_ms, age_ms == Some(9000))
        });
        let expected = [
            (5000, Some(500)),
            (20_000, Some(2000)),
            (31_000, Some(500)),
            (69_000, Some(1000)),
            (79_000, Some(500)),
            (100_000, None),
        ];
        assert_eq!(Vec::from_iter(steps), expected);
    }
}
