//! Corrects the cause of the stalls that this node has brought about as its vehicles' only gateway.
//!
//! Such a vehicle gets no packet, as without coverage, and records `no_link`. Only the node knows when it did not run.

use std::collections::{HashSet, VecDeque};

use trenza_wire::status::{Event, EventKind, StallCause};

/// A stall begins this close to the node's last sample: a confirmation's delay and both sampling intervals.
const START_TOLERANCE_MS: i64 = 2500;
/// An agent's longest delay between two attempts, and a handshake.
const MAX_RECOVERY_DURATION_MS: i64 = 35_000;
const MAX_PAUSE_COUNT: usize = 16;

pub struct Absences {
    start_time_ms: i64,
    /// The vehicles that the previous process had already lost at its end.
    silent_vehicles: HashSet<String>,
    /// The start and the end of each recent pause.
    pauses: VecDeque<(i64, i64)>,
    /// Whether it has no peers, and no vehicle has listed another gateway.
    pub is_only_gateway: bool,
}

impl Absences {
    pub fn new(start_time_ms: i64, silent_vehicles: HashSet<String>) -> Self {
        Self {
            start_time_ms,
            silent_vehicles,
            pauses: VecDeque::new(),
            is_only_gateway: false,
        }
    }

    pub fn record_pause(&mut self, start_ms: i64, end_ms: i64) {
        self.pauses.truncate(MAX_PAUSE_COUNT - 1);
        self.pauses.push_front((start_ms, end_ms));
    }

    /// `step_ms` converts this node's times to those of `event`.
    pub fn correct_cause(&self, vehicle: &str, event: &mut Event, step_ms: i64) {
        let (start_ms, end_ms) = (event.time_ms - step_ms, event.get_end_ms() - step_ms);
        let EventKind::Stall(stall) = &mut event.kind else {
            return;
        };
        // Interfaces that are all down explain the stall by themselves.
        let had_interface =
            (stall.detail.as_ref()).is_some_and(|text| text.contains("no answer on"));
        if !self.is_only_gateway || stall.cause != StallCause::NoLink || !had_interface {
            return;
        }
        let pause = (self.pauses.iter())
            .find(|(pause_ms, _)| (start_ms - pause_ms).abs() <= START_TOLERANCE_MS)
            .map(|(_, return_ms)| (*return_ms, "the only gateway was paused"));
        let restart = (start_ms < self.start_time_ms && !self.silent_vehicles.contains(vehicle))
            .then_some((self.start_time_ms, "the only gateway did not run"));
        let covers_return = |(return_ms, _): &(i64, _)| {
            end_ms + START_TOLERANCE_MS >= *return_ms || !stall.has_ended
        };
        if let Some((return_ms, detail)) = pause.or(restart).filter(covers_return) {
            (stall.cause, stall.detail) = (StallCause::Gateway, Some(detail.into()));
            if end_ms - return_ms > MAX_RECOVERY_DURATION_MS {
                stall.later_causes.insert(0, StallCause::NoLink);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trenza_wire::status::StallEvent;

    use super::*;

    #[test]
    fn only_a_stall_that_began_with_an_absence_is_the_gateways() {
        use StallCause::{Gateway, NoLink};
        let mut absences = Absences::new(100_000, ["silent".into()].into());
        absences.record_pause(200_000, 210_000);
        for (is_only_gateway, vehicle, start_s, end_s, detail, expected) in [
            (true, "a", 90, 101, "no answer on wifi", &[Gateway][..]),
            (true, "a", 90, 150, "no answer on wifi", &[Gateway, NoLink]),
            (true, "silent", 201, 211, "no answer on wifi", &[Gateway]),
            (true, "a", 50, 60, "no answer on wifi", &[NoLink]),
            (true, "a", 190, 211, "no answer on wifi", &[NoLink]),
            (true, "a", 90, 101, "wifi is down", &[NoLink]),
            (true, "silent", 90, 101, "no answer on wifi", &[NoLink]),
            (false, "a", 90, 101, "no answer on wifi", &[NoLink]),
        ] {
            let stall = StallEvent {
                duration_ms: (end_s - start_s) as u64 * 1000,
                has_ended: true,
                cause: NoLink,
                detail: Some(detail.into()),
                ..StallEvent::default()
            };
            let mut event = Event::new(start_s * 1000, EventKind::Stall(stall));
            absences.is_only_gateway = is_only_gateway;
            absences.correct_cause(vehicle, &mut event, 0);
            let stall = event.get_stall().unwrap();
            let causes = [&[stall.cause][..], &stall.later_causes].concat();
            assert_eq!(causes, expected, "{vehicle} from {start_s} to {end_s} s");
        }
    }
}
