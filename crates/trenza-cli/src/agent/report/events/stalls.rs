//! Gives each stall the causes that were measured while it lasted.

use std::ops::Range;
use std::time::{Duration, Instant};

use trenza_wire::status::{
    AgentState, Event, EventKind, PARKED_DURATION_MS, Resumption, StallCause, StallEvent,
};

/// A condition that lasts this long is a cause even if another lasts longer. The detection of a link's
/// failure, and the delivery of the backlog, take less.
const MIN_CAUSE_DURATION_MS: i64 = 1500;
/// An open stall is recorded again when its length has doubled, and with a feed at least this often.
const MAX_UPDATE_INTERVAL_MS: u64 = 300_000;
/// Samples this far apart are a pause of the process, which alone takes a feed past its bound.
const MIN_PAUSE_DURATION_MS: i64 = 2000;

pub type Cause = (StallCause, Option<String>);

/// One sample of the feed.
pub struct FeedMeasurement {
    pub time: Instant,
    /// The feed's age, or for how long an idle vehicle has had no link.
    pub delay: Duration,
    pub has_feed: bool,
    pub sent_bytes: u64,
    /// The latest stall so far.
    pub stall: Option<Range<Instant>>,
    /// What would explain a delay now.
    pub cause: Cause,
}

/// A new version of the stall `id`, which began at `start_ms` since boot.
#[derive(Clone)]
pub struct StallUpdate {
    pub id: i64,
    pub start_ms: i64,
    pub stall: StallEvent,
}

#[derive(Default)]
pub struct StallTracker {
    /// The time since boot of the previous sample, and its bytes if it had a feed.
    previous: Option<(i64, Option<u64>)>,
    /// A pause with a feed, and its bytes. It is a stall if the feed's source has sent meanwhile.
    pause: Option<(Range<i64>, u64)>,
    /// What was measured during the present delay, in order, with its duration and latest time.
    causes: Vec<(Cause, i64, i64)>,
    /// The open stall as it was last recorded, and its start in the samples.
    open: Option<(StallUpdate, Instant)>,
}

impl StallTracker {
    pub fn get_open_id(&self) -> Option<i64> {
        self.open.as_ref().map(|(update, _)| update.id)
    }

    /// `now_ms` is the time since boot, which includes a suspend.
    pub fn record_sample(&mut self, now_ms: i64, sample: FeedMeasurement) -> Vec<StallUpdate> {
        let feed_bytes = sample.has_feed.then_some(sample.sent_bytes);
        let (previous_ms, previous_bytes) = self
            .previous
            .replace((now_ms, feed_bytes))
            .unwrap_or((now_ms, None));
        let mut updates = Vec::from_iter(self.confirm_pause(now_ms, sample.sent_bytes));
        let is_pause = now_ms - previous_ms >= MIN_PAUSE_DURATION_MS;
        if let Some(bytes) =
            previous_bytes.filter(|_| is_pause && now_ms - previous_ms < PARKED_DURATION_MS)
        {
            self.pause = Some((previous_ms..now_ms, bytes));
        }

        let delay_start = sample.time - sample.delay;
        let latest = sample.stall.clone();
        // Once the oldest undelivered byte is younger than a stall's end, nothing can prolong that stall.
        if let Some((mut update, start)) = self.open.take_if(|(_, start)| {
            latest
                .as_ref()
                .is_none_or(|stall| stall.start != *start || stall.end < delay_start)
        }) {
            let range = latest.as_ref().filter(|stall| stall.start == start);
            let end_ms = range.map_or(previous_ms, |stall| now_ms - to_ms(sample.time - stall.end));
            update.stall.has_ended = true;
            self.describe_stall(&mut update, end_ms);
            updates.push(update);
        }
        if self.open.is_none() {
            (self.causes).retain(|(.., time_ms)| *time_ms > now_ms - to_ms(sample.delay));
        }
        let cause = if is_pause {
            (StallCause::AgentPause, None)
        } else {
            sample.cause
        };
        self.add_cause(
            cause,
            (now_ms - previous_ms).min(to_ms(sample.delay)),
            now_ms,
        );

        let Some(stall) = latest.filter(|stall| stall.end == sample.time) else {
            return updates;
        };
        let (mut update, _) = self.open.clone().unwrap_or_else(|| {
            let update = StallUpdate {
                id: Event::generate_id(),
                start_ms: now_ms - to_ms(sample.time - stall.start),
                stall: StallEvent {
                    is_idle: !sample.has_feed,
                    ..StallEvent::default()
                },
            };
            (update, stall.start)
        });
        let recorded_ms = update.stall.duration_ms;
        let interval_ms = if sample.has_feed {
            recorded_ms.min(MAX_UPDATE_INTERVAL_MS)
        } else {
            recorded_ms
        };
        let has_gained_feed = update.stall.is_idle && sample.has_feed;
        if has_gained_feed || now_ms.abs_diff(update.start_ms) >= recorded_ms + interval_ms {
            update.stall.is_idle &= !sample.has_feed;
            self.describe_stall(&mut update, now_ms);
            self.open = Some((update.clone(), stall.start));
            updates.push(update);
        }
        updates
    }

    fn confirm_pause(&mut self, now_ms: i64, sent_bytes: u64) -> Option<StallUpdate> {
        (self.pause).take_if(|(range, _)| now_ms - range.end > MIN_PAUSE_DURATION_MS);
        let (range, _) = self.pause.take_if(|(_, bytes)| *bytes != sent_bytes)?;
        Some(StallUpdate {
            id: Event::generate_id(),
            start_ms: range.start,
            stall: StallEvent {
                duration_ms: range.end.abs_diff(range.start),
                has_ended: true,
                cause: StallCause::AgentPause,
                ..StallEvent::default()
            },
        })
    }

    fn add_cause(&mut self, cause: Cause, duration_ms: i64, now_ms: i64) {
        match self
            .causes
            .iter_mut()
            .find(|((known, _), ..)| *known == cause.0)
        {
            _ if cause.0 == StallCause::Unknown || duration_ms == 0 => {}
            Some((_, total_ms, time_ms)) => {
                (*total_ms, *time_ms) = (*total_ms + duration_ms, now_ms)
            }
            None => self.causes.push((cause, duration_ms, now_ms)),
        }
    }

    fn describe_stall(&self, update: &mut StallUpdate, end_ms: i64) {
        let sum_durations = |kinds: &[StallCause]| -> i64 {
            let causes = (self.causes.iter()).filter(|((cause, _), ..)| kinds.contains(cause));
            causes.map(|(_, duration_ms, _)| duration_ms).sum()
        };
        let is_explained = |cause: StallCause| {
            sum_durations(list_imitating_causes(cause))
                > sum_durations(&[cause]).max(MIN_CAUSE_DURATION_MS)
        };
        let causes = (self.causes.iter()).filter(|((cause, _), ..)| !is_explained(*cause));
        let longest_ms = causes.clone().map(|(_, duration_ms, _)| *duration_ms).max();
        let min_duration_ms = longest_ms.unwrap_or(0).min(MIN_CAUSE_DURATION_MS);
        let causes = causes.filter(|(_, duration_ms, _)| *duration_ms >= min_duration_ms);
        let mut causes = causes.map(|(cause, ..)| cause.clone());
        let stall = &mut update.stall;
        (stall.cause, stall.detail) = causes.next().unwrap_or_default();
        stall.later_causes = causes.map(|(cause, _)| cause).collect();
        stall.duration_ms = end_ms.abs_diff(update.start_ms);
    }
}

/// The faults that at times measure like `cause`. If they last longer, they explain those samples too.
fn list_imitating_causes(cause: StallCause) -> &'static [StallCause] {
    match cause {
        StallCause::Gateway => &[StallCause::NoLink, StallCause::SlowLink],
        // A stream's moves hide a slow link, and the last notice of a service's delay outlasts its state.
        StallCause::Connector => &[
            StallCause::NoLink,
            StallCause::SlowLink,
            StallCause::Service,
        ],
        _ => &[],
    }
}

fn to_ms(duration: Duration) -> i64 {
    duration.as_millis() as i64
}

/// The start and the resumption of the first process that has had a timely feed within `period_ms`, by the
/// sorted `events`. One of release 0.5 does not see the stalls of later releases, and leaves them open.
pub fn find_earlier_resumption(
    events: &[Event],
    period_ms: Range<i64>,
) -> Option<(i64, Resumption)> {
    let mut start_ms = None;
    for event in events
        .iter()
        .filter(|event| period_ms.contains(&event.time_ms))
    {
        match (&event.kind, start_ms) {
            (
                EventKind::Agent {
                    state: AgentState::Started,
                },
                _,
            ) => start_ms = Some(event.time_ms),
            (
                EventKind::Feed {
                    max_age_ms: Some(_),
                },
                Some(start_ms),
            ) => {
                return Some((
                    start_ms,
                    Resumption::UptimeMs(event.time_ms.abs_diff(start_ms)),
                ));
            }
            _ => {}
        }
    }
    None
}

/// Ends `event` if it is an open stall. It has lasted until the `resumption` of the process that started
/// at `start_ms`, unless the feed has not returned or the vehicle was parked in between.
pub fn close_inherited_stall(
    mut event: Event,
    start_ms: i64,
    resumption: Resumption,
) -> Option<Event> {
    let is_continued =
        (0..PARKED_DURATION_MS).contains(&start_ms.saturating_sub(event.get_end_ms()));
    let EventKind::Stall(
        stall @ StallEvent {
            has_ended: false, ..
        },
    ) = &mut event.kind
    else {
        return None;
    };
    stall.has_ended = true;
    if let Resumption::UptimeMs(uptime_ms) = resumption
        && is_continued
        && !stall.is_idle
    {
        stall.duration_ms = start_ms.abs_diff(event.time_ms) + uptime_ms;
        stall
            .later_causes
            .extend((stall.cause != StallCause::AgentRestart).then_some(StallCause::AgentRestart));
    }
    Some(event)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::agent::report::feed_history::FeedHistory;

    #[test]
    fn each_stall_ends_once_with_its_start_length_and_cause() {
        use StallCause::{Connector, NoLink, Service, SlowLink, Unknown};
        for seed in 0..100 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let (mut tracker, mut history) = (StallTracker::default(), FeedHistory::default());
            let (start, mut now_ms, mut ended, mut expected) = (Instant::now(), 0, vec![], vec![]);
            for _ in 0..10 {
                let cause = [NoLink, Connector, Service, Unknown][rng.random_range(0..4)];
                let (start_ms, length_ms) = (now_ms, 250 * rng.random_range(0..100));
                // A feed's first delay looks like a slow link, whatever has failed.
                let first_cause = if cause == Unknown { cause } else { SlowLink };
                for _ in 0..length_ms / 250 + rng.random_range(1..8) {
                    now_ms += 250;
                    let age_ms = Some(now_ms - start_ms)
                        .filter(|age_ms| *age_ms <= length_ms)
                        .unwrap_or(0);
                    let (time, delay) = (
                        start + Duration::from_millis(now_ms),
                        Duration::from_millis(age_ms),
                    );
                    history.record_sample(time, delay, now_ms, Some(Duration::from_millis(50)));
                    let sample = FeedMeasurement {
                        time,
                        delay,
                        has_feed: true,
                        sent_bytes: now_ms,
                        stall: history.get_latest_stall(),
                        cause: (if age_ms <= 500 { first_cause } else { cause }, None),
                    };
                    let updates = tracker.record_sample(now_ms as i64, sample).into_iter();
                    ended.extend(
                        updates
                            .filter(|update| update.stall.has_ended)
                            .map(|update| {
                                assert_eq!(update.stall.later_causes, []);
                                (
                                    update.start_ms as u64,
                                    update.stall.duration_ms,
                                    update.stall.cause,
                                )
                            }),
                    );
                }
                expected.extend((length_ms > 1800).then_some((start_ms, length_ms, cause)));
            }
            assert_eq!(ended, expected, "seed {seed}");
        }
    }

    #[test]
    fn an_inherited_stall_ends_with_the_first_process_that_had_the_feed() {
        let started = EventKind::Agent {
            state: AgentState::Started,
        };
        let feed = EventKind::Feed {
            max_age_ms: Some(500),
        };
        let kinds = [&started, &feed, &started, &started, &feed, &started, &feed];
        let events = Vec::from_iter((0..).zip(kinds).map(|(index, kind)| Event {
            id: index,
            time_ms: index * 1000,
            notes: Default::default(),
            kind: kind.clone(),
        }));
        let expected = Some((3000, Resumption::UptimeMs(1000)));
        assert_eq!(find_earlier_resumption(&events, 500..9000), expected);
        assert_eq!(find_earlier_resumption(&events, 500..3500), None);
    }

    #[test]
    fn a_longer_fault_explains_the_samples_that_it_imitates() {
        use StallCause::{Connector, Gateway, NoLink, Service, SlowLink};
        for (samples, expected) in [
            (vec![(Gateway, 2000), (SlowLink, 5000)], vec![SlowLink]),
            (vec![(Gateway, 9000), (NoLink, 5000)], vec![Gateway, NoLink]),
            (vec![(Service, 8000), (Connector, 2500)], vec![Service]),
            (
                vec![(Connector, 9000), (Service, 2000)],
                vec![Connector, Service],
            ),
        ] {
            let mut tracker = StallTracker::default();
            for (cause, duration_ms) in samples {
                tracker.add_cause((cause, None), duration_ms, 0);
            }
            let mut update = StallUpdate {
                id: 0,
                start_ms: 0,
                stall: StallEvent::default(),
            };
            tracker.describe_stall(&mut update, 0);
            assert_eq!(
                [vec![update.stall.cause], update.stall.later_causes].concat(),
                expected
            );
        }
    }
}
