//! Moves each scheduled outage of a node to the time at which the operator caused it.

use crate::time::{Period, Time, intersect, measure};

/// The period in which a node was silent because of the outage `scheduled`.
///
/// `activity` has the times at which the node read or accepted anything, in order. Of the gaps in
/// it that start within `tolerance` of the schedule, the longest is the outage. It never ends later
/// than `scheduled` would after the same shift, because a node without vehicles is silent too.
/// `None` means that the node was silent throughout, or not for half of the scheduled time.
pub fn locate_outage(scheduled: &Period, activity: &[Time], tolerance: Time) -> Option<Period> {
    let starts = scheduled.start.saturating_sub(tolerance)..scheduled.start + tolerance;
    let first = activity.partition_point(|time| *time < starts.start);
    let gaps = (first..activity.len()).map(|index| {
        let start = activity[index] + 1;
        let limit = start.saturating_add(measure(scheduled));
        intersect(
            &(start..limit),
            &(0..*activity.get(index + 1).unwrap_or(&limit)),
        )
    });
    gaps.take_while(|gap| gap.start <= starts.end)
        .max_by_key(measure)
        .filter(|gap| measure(gap) >= (measure(scheduled) / 2).min(tolerance))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::NEVER;

    fn list_activity(silence: Period) -> Vec<Time> {
        (0..1000).filter(|time| !silence.contains(time)).collect()
    }

    #[test]
    fn outage_moves_to_the_observed_silence() {
        assert_eq!(
            locate_outage(&(100..200), &list_activity(108..190), 10),
            Some(108..190)
        );
        assert_eq!(
            locate_outage(&(100..200), &list_activity(95..900), 10),
            Some(95..195)
        );
        assert_eq!(
            locate_outage(&(100..NEVER), &list_activity(103..1000), 10),
            Some(103..NEVER)
        );
    }

    #[test]
    fn silence_away_from_the_schedule_is_no_outage() {
        assert_eq!(locate_outage(&(100..200), &list_activity(0..0), 10), None);
        assert_eq!(
            locate_outage(&(100..200), &list_activity(50..200), 10),
            None
        );
        assert_eq!(
            locate_outage(&(100..200), &list_activity(120..200), 10),
            None
        );
    }
}
