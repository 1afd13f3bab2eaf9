//! Dates events by a gateway's clock, because a vehicle's may be wrong, or step at any time.
//!
//! Invariant: until a gateway has answered, each event keeps its time since boot, from which any later
//! process of the same boot computes its true time.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::UNIX_EPOCH;

use trenza_forward::relay::read_boot_time;
use trenza_linux::boot_id::read_boot_id;
use trenza_wire::status::{Event, EventKind, MAX_TIME_MS};

#[derive(Clone)]
pub struct EventClock {
    /// The start of the kernel's boot ID.
    boot_id: String,
    /// The Unix time of the boot on a gateway's clock.
    boot_start_ms: Option<i64>,
}

pub fn read_boot_time_ms() -> i64 {
    read_boot_time().as_millis() as i64
}

/// The Unix time of the boot on the system clock.
fn read_system_boot_start_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64 - read_boot_time_ms()
}

impl Default for EventClock {
    fn default() -> Self {
        Self {
            boot_id: read_boot_id().chars().take(8).collect(),
            boot_start_ms: None,
        }
    }
}

impl EventClock {
    fn get_boot_start_ms(&self) -> i64 {
        self.boot_start_ms.unwrap_or_else(read_system_boot_start_ms)
    }

    pub fn read_time_ms(&self) -> i64 {
        self.get_boot_start_ms() + read_boot_time_ms()
    }

    pub fn create_event(&self, boot_time_ms: i64, kind: EventKind) -> Event {
        let mut event = Event::new(self.get_boot_start_ms() + boot_time_ms, kind);
        if self.boot_start_ms.is_none() {
            event.notes.time_unverified = true;
            event.notes.boot_time = Some((self.boot_id.clone(), boot_time_ms));
        }
        event
    }

    /// A gateway has read `gateway_time_ms` within `exchange_ms` since boot. This changes the clock
    /// only as far as that requires, so a delay on the way does not move a correct one. Returns the change.
    pub fn record_answer(&mut self, exchange_ms: RangeInclusive<i64>, gateway_time_ms: i64) -> i64 {
        let time_ms = gateway_time_ms.clamp(0, MAX_TIME_MS.cast_signed());
        let (earliest_ms, latest_ms) = (time_ms - exchange_ms.end(), time_ms - exchange_ms.start());
        let old_ms = self.get_boot_start_ms();
        *self
            .boot_start_ms
            .insert(old_ms.clamp(earliest_ms, latest_ms))
            - old_ms
    }

    /// Returns new versions of those `events` that no gateway's clock has corrected yet.
    ///
    /// Those of an earlier boot stay unverified. They get the system clock's present error, if they
    /// then lie between the verified events and this boot, and otherwise end at this boot.
    pub fn correct_events(&self, mut events: Vec<Event>) -> Vec<Event> {
        let boot_start_ms = self.get_boot_start_ms();
        let error_ms = boot_start_ms - read_system_boot_start_ms();
        let verified = events.iter().filter(|event| !event.notes.time_unverified);
        let earliest_ms = verified
            .map(|event| event.time_ms)
            .filter(|time_ms| *time_ms < boot_start_ms)
            .max();
        let earliest_ms = earliest_ms.unwrap_or(boot_start_ms - trenza_events::RETENTION_MS);
        // For each boot, the time since boot at which its events end, and its start on the system clock.
        let mut boots = HashMap::<String, (i64, i64)>::new();
        events.retain(|event| event.notes.boot_time.is_some());
        for event in &events {
            let Some((boot_id, time_ms)) = event.notes.boot_time.clone() else {
                continue;
            };
            let start_ms = event.time_ms.saturating_sub(time_ms);
            let boot = boots.entry(boot_id).or_default();
            *boot = (event.get_end_ms().saturating_sub(start_ms), start_ms).max(*boot);
        }
        for event in &mut events {
            let Some((boot_id, time_ms)) = event.notes.boot_time.take() else {
                continue;
            };
            let (length_ms, start_ms) = boots[&boot_id];
            let (start_ms, latest_ms) =
                (start_ms.saturating_add(error_ms), boot_start_ms - length_ms);
            event.notes.time_unverified = boot_id != self.boot_id;
            event.time_ms = time_ms.saturating_add(match event.notes.time_unverified {
                false => boot_start_ms,
                true if (earliest_ms - length_ms..=latest_ms).contains(&start_ms) => start_ms,
                true => latest_ms,
            });
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: i64 = 86_400_000;

    #[test]
    fn only_a_clock_outside_the_exchange_is_moved() {
        for (boot_start_ms, expected_ms) in [(10_200, 10_200), (0, 10_000), (DAY_MS, 10_600)] {
            let mut clock = EventClock {
                boot_start_ms: Some(boot_start_ms),
                ..EventClock::default()
            };
            clock.record_answer(400..=1000, 11_000);
            assert_eq!(clock.boot_start_ms, Some(expected_ms));
        }
    }

    #[test]
    fn events_of_this_boot_get_their_true_time_and_others_a_possible_one() {
        let mut clock = EventClock::default();
        let system_ms = read_system_boot_start_ms();
        let events = [
            (clock.boot_id.as_str(), 0),
            ("steady", system_ms - DAY_MS),
            ("reset", 0),
            ("future", system_ms),
        ];
        let events = events.map(|(boot_id, start_ms)| {
            let mut event = Event::new(start_ms + 60_000, EventKind::Unknown);
            (event.notes.time_unverified, event.notes.boot_time) =
                (true, Some((boot_id.into(), 60_000)));
            event
        });
        let true_ms = system_ms + 1000 * DAY_MS;
        clock.boot_start_ms = Some(true_ms);
        let corrected = clock.correct_events(events.into());
        let times = (corrected.iter()).map(|event| {
            (
                (event.time_ms - true_ms + 30_000).div_euclid(60_000),
                event.notes.time_unverified,
            )
        });
        assert_eq!(
            Vec::from_iter(times),
            [(1, false), (-1439, true), (0, true), (0, true)]
        );
        assert!(clock.correct_events(corrected).is_empty());
    }
}
