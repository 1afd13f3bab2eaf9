//! Leaving a primary gateway that throttles this client's feed, video or uploads, for one that would not.
//!
//! Invariant: the client moves only if the primary has throttled it during the same seconds in which a
//! candidate had spare capacity. Each client compares at a random time, so a gateway loses a few a second
//! until it throttles no more. The candidate then ranks before it for minutes, so that nobody returns at once.
//! `journal/moving-load-between-gateways.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::{DIAL_DURATION, confirm_gateway, has_headroom, has_movable_connections};
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::directory::Gateways;
use crate::link::{Link, PeerId};
use crate::{ConnectionHandle, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A sample's weight in the mean throttle, which then passes `MIN_PRIMARY_THROTTLE` after 3 s at the earliest.
const SAMPLE_WEIGHT: f32 = 1.0 / 16.0;
/// The mean throttles that permit a move. The gap between them is the hysteresis.
const MIN_PRIMARY_THROTTLE: f32 = 0.5;
const MAX_CANDIDATE_THROTTLE: f32 = 0.2;
/// A worker with few clients reports no overload, so a candidate's mean delay counts too. One late answer
/// does not reach the limit.
const MAX_CANDIDATE_DELAY: Duration = Duration::from_millis(15);
const MAX_DELAY_SAMPLE: Duration = Duration::from_millis(50);
/// Below this mean throttle, the overload has ended.
const END_THROTTLE: f32 = 0.1;
/// Before the first trial. Its spread is long against the seconds in which a move takes effect. Time in
/// which the gateway has a queue counts double.
const FIRST_TRIAL_DELAY: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(20);
const TRIAL_INTERVAL: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
/// Between trials of any gateway, times their number so far. Each may cost an overloaded one a handshake.
const SURVEY_INTERVAL: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(10);
const MAX_SURVEY_FACTOR: u32 = 6;
/// A trial needs this many answers of its candidate within the timeout.
const TRIAL_SAMPLE_COUNT: u8 = 6;
const TRIAL_TIMEOUT: Duration = Duration::from_secs(8);
/// The gateways in one trial's dial, of which the first to answer is compared.
const MAX_TARGET_COUNT: usize = 3;
/// Before a better-ranked gateway that has answered is compared again.
const RETRIAL_DELAY: Duration = Duration::from_secs(5);
/// The least time until the next move, and the time until the return. Both double with each move in a series.
const MIN_STAY: Duration = Duration::from_secs(60);
const SUBSTITUTION_DURATION: Range<Duration> = Duration::from_secs(300)..Duration::from_secs(900);
const MAX_DOUBLING_COUNT: u32 = 4;

#[derive(Clone, Copy)]
struct Trial {
    gateway: PeerId,
    /// `None` if the standby connection serves.
    handle: Option<ConnectionHandle>,
    deadline: Instant,
    /// The next answer must follow this time.
    probe_time: Instant,
    sample_count: u8,
    candidate_throttle_sum: f32,
    primary_throttle_sum: f32,
    delay_sum: Duration,
}

/// The end of a gateway's latest trial.
struct Outcome {
    time: Instant,
    retrial_time: Instant,
}

#[derive(Clone, Default)]
enum Phase {
    #[default]
    Idle,
    /// The next trial starts at this time.
    Waiting(Instant),
    /// The first of these gateways to answer before this time is the candidate.
    Dialling(Gateways, Instant),
    Comparing(Trial),
}

#[derive(Default)]
pub(super) struct Shedding {
    phase: Phase,
    /// The moving average of the primary's throttle.
    mean_throttle: f32,
    next_sample_time: Instant,
    outcomes: BTreeMap<PeerId, Outcome>,
    /// The surveys since the overload began, up to `MAX_SURVEY_FACTOR`.
    survey_count: u32,
    next_survey_time: Instant,
    /// The moves of the present series, which ends without another at `series_end`.
    move_count: u32,
    series_end: Instant,
    stay_end: Instant,
    substitution_end: Option<Instant>,
}

impl Shedding {
    fn record_outcomes(&mut self, now: Instant, gateways: &[PeerId], retrial_delay: Duration) {
        let create_outcome = || Outcome {
            time: now,
            retrial_time: now + retrial_delay,
        };
        (self.outcomes).extend(gateways.iter().map(|id| (*id, create_outcome())));
    }
}

fn list_links(core: &Core, gateway: PeerId) -> impl Iterator<Item = &Link> {
    (core.context.links.list_peer_links(gateway)).filter(|link| !link.policy().backup)
}

/// The share of a link that `gateway` withholds from what is being sent to it.
fn measure_throttle(core: &Core, gateway: PeerId) -> f32 {
    let now = core.context.now;
    let links = list_links(core, gateway).filter(|link| link.is_throttled(now));
    (links.map(|link| link.compute_throttle(now, link.congestion.rate()))).fold(0.0, f32::max)
}

/// The throttle that the traffic to `primary` would meet at `candidate`.
fn predict_throttle(core: &Core, primary: PeerId, candidate: PeerId) -> f32 {
    let rates = list_links(core, primary).map(|link| link.congestion.rate());
    let (now, rate) = (core.context.now, rates.max().unwrap_or(0));
    (list_links(core, candidate).map(|link| link.compute_throttle(now, rate))).fold(0.0, f32::max)
}

/// By how much `candidate` has answered late on its most prompt link, up to `MAX_DELAY_SAMPLE`.
fn measure_delay(core: &Core, candidate: PeerId, probe_time: Instant) -> Duration {
    let links = list_links(core, candidate);
    let answered = links.filter(|link| link.health.latest_round_trip() >= probe_time);
    let delays = answered.map(|link| link.rtt.latest().saturating_sub(link.rtt.min()));
    delays.fold(MAX_DELAY_SAMPLE, Duration::min)
}

impl Client {
    /// Returns when it is next needed, unless an overload report comes first.
    pub(super) fn advance_shedding(&mut self, core: &mut Core, primary: PeerId) -> Instant {
        let (now, shedding) = (core.context.now, &mut self.rebalancing.shedding);
        if (shedding.substitution_end.take_if(|end| *end <= now)).is_some() {
            self.directory.end_substitution();
        }
        if now < shedding.next_sample_time {
            return shedding.next_sample_time;
        }
        if shedding.mean_throttle < END_THROTTLE
            && matches!(shedding.phase, Phase::Idle)
            && !list_links(core, primary).any(|link| link.overload.has_report_beyond(now))
        {
            shedding.mean_throttle = 0.0;
            return shedding.substitution_end.unwrap_or(Instant::NEVER);
        }
        let throttle = measure_throttle(core, primary);
        shedding.mean_throttle += SAMPLE_WEIGHT * (throttle - shedding.mean_throttle);
        shedding.next_sample_time = now + SAMPLE_INTERVAL;
        let is_throttled = shedding.mean_throttle >= MIN_PRIMARY_THROTTLE;
        // A queue harms video and feeds too. If the standby has one as well, it is probably a passing storm.
        let is_urgent =
            throttle >= 1.0 && (self.standby.gateway()).is_some_and(|id| has_headroom(core, id));
        let may_start = is_throttled && shedding.stay_end <= now && has_movable_connections(core);
        let mut wait = |delay| Phase::Waiting(now + core.context.rng.random_range(delay));
        self.rebalancing.shedding.phase = match std::mem::take(&mut shedding.phase) {
            Phase::Idle if may_start => {
                (shedding.survey_count, shedding.next_survey_time) = (0, now);
                shedding.outcomes.clear();
                wait(FIRST_TRIAL_DELAY)
            }
            Phase::Waiting(_) if shedding.mean_throttle < END_THROTTLE => Phase::Idle,
            // Those whose time has passed in a pause of the throttle must not all start at its end.
            Phase::Waiting(time) if time <= now && !is_throttled => wait(TRIAL_INTERVAL),
            Phase::Waiting(time) if time <= now => self.start_trial(core, primary),
            Phase::Waiting(time) if is_urgent => Phase::Waiting(time - SAMPLE_INTERVAL),
            Phase::Dialling(targets, end) if end <= now => {
                shedding.record_outcomes(now, &targets, Duration::ZERO);
                wait(TRIAL_INTERVAL)
            }
            Phase::Comparing(trial) => self.advance_trial(core, primary, trial, throttle),
            phase => phase,
        };
        now + SAMPLE_INTERVAL
    }

    /// The gateways to compare with `primary` now, best first. Between two surveys, those are only the
    /// better-ranked ones, so that a restarted gateway gets its own clients before any others.
    fn list_candidates(&mut self, core: &mut Core, primary: PeerId) -> Gateways {
        let (now, directory) = (core.context.now, &self.directory);
        let shedding = &mut self.rebalancing.shedding;
        let mut gateways = directory.order_gateways(now, None);
        gateways.retain(|id| !directory.is_primary_node(*id) && !directory.is_avoided(now, *id));
        let is_survey = shedding.next_survey_time <= now;
        if is_survey {
            shedding.survey_count = MAX_SURVEY_FACTOR.min(shedding.survey_count + 1);
            let interval = core.context.rng.random_range(SURVEY_INTERVAL);
            shedding.next_survey_time = now + interval * shedding.survey_count;
        }
        let is_better =
            |id| directory.get_placement_rank(id) < directory.get_placement_rank(primary);
        gateways.retain(|id| {
            let outcome = shedding.outcomes.get(id);
            is_survey || is_better(*id) && outcome.is_none_or(|each| each.retrial_time <= now)
        });
        gateways.sort_by_key(|id| {
            let trial_time = shedding.outcomes.get(id).map(|each| each.time);
            // In its own site, a feed stays near its connector, and an upload near its store.
            let is_remote = !is_better(*id) && directory.is_other_site(primary, *id);
            (trial_time, is_remote, directory.get_placement_rank(*id))
        });
        gateways
    }

    fn start_trial(&mut self, core: &mut Core, primary: PeerId) -> Phase {
        let (now, standby) = (core.context.now, self.standby.gateway());
        let mut targets = self.list_candidates(core, primary);
        if targets.is_empty() || !has_movable_connections(core) || !core.has_regular_link(primary) {
            return Phase::Waiting(now + core.context.rng.random_range(TRIAL_INTERVAL));
        }
        let is_standby = |id: PeerId| standby.filter(|each| self.directory.is_same_node(*each, id));
        if let Some(standby) = is_standby(targets[0]) {
            return Phase::Comparing(Trial::new(now, standby, None));
        }
        targets.retain(|id| is_standby(*id).is_none());
        targets.truncate(MAX_TARGET_COUNT);
        self.dial_for_placement(now, targets.clone());
        Phase::Dialling(targets, now + DIAL_DURATION)
    }

    /// Returns whether the result of a placement dial has become the trial's connection.
    pub(super) fn take_trial_connection(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) -> bool {
        let (now, shedding) = (core.context.now, &mut self.rebalancing.shedding);
        let (Phase::Dialling(targets, _), Some(connection)) =
            (&shedding.phase, core.connections.modify(handle))
        else {
            return false;
        };
        let Some(index) = targets.iter().position(|target| *target == gateway) else {
            return false;
        };
        let unanswered = Gateways::from(&targets[..index]);
        shedding.record_outcomes(now, &unanswered, Duration::ZERO);
        connection.registration.is_standby = true;
        shedding.phase = Phase::Comparing(Trial::new(now, gateway, Some(handle)));
        true
    }

    /// Adds a sample to `trial` if the candidate has answered, since only an answer carries its report.
    fn advance_trial(
        &mut self,
        core: &mut Core,
        primary: PeerId,
        mut trial: Trial,
        primary_throttle: f32,
    ) -> Phase {
        let (now, candidate) = (core.context.now, trial.gateway);
        if confirm_gateway(core, candidate, trial.probe_time) {
            trial.delay_sum += measure_delay(core, candidate, trial.probe_time);
            trial.probe_time = now;
            trial.sample_count += 1;
            trial.primary_throttle_sum += primary_throttle;
            trial.candidate_throttle_sum += predict_throttle(core, primary, candidate);
            confirm_gateway(core, candidate, now);
        }
        let compute_mean = |sum: f32| sum / f32::from(TRIAL_SAMPLE_COUNT);
        let has_failed = trial.deadline <= now
            || trial.delay_sum / u32::from(TRIAL_SAMPLE_COUNT) > MAX_CANDIDATE_DELAY
            || compute_mean(trial.candidate_throttle_sum) > MAX_CANDIDATE_THROTTLE;
        if !has_failed && trial.sample_count < TRIAL_SAMPLE_COUNT {
            return Phase::Comparing(trial);
        }
        (self.rebalancing.shedding).record_outcomes(now, &[candidate], RETRIAL_DELAY);
        let should_move = !has_failed
            && compute_mean(trial.primary_throttle_sum) >= MIN_PRIMARY_THROTTLE
            && self.rebalancing.shedding.mean_throttle >= MIN_PRIMARY_THROTTLE
            && self.can_promote(core, primary, candidate);
        tracing::debug!(primary, candidate, should_move, ?trial.delay_sum, "overload trial ended");
        if should_move {
            self.change_primary(core, candidate);
        }
        if let Some(handle) = trial.handle {
            self.release_trial_connection(core, handle, candidate);
        }
        match should_move {
            true => Phase::Idle,
            false => Phase::Waiting(now + core.context.rng.random_range(TRIAL_INTERVAL)),
        }
    }

    /// `successor` has replaced `primary`, for whatever reason.
    pub(super) fn record_departure(&mut self, core: &mut Core, primary: PeerId, successor: PeerId) {
        let (now, shedding) = (core.context.now, &mut self.rebalancing.shedding);
        // A gateway that fails or drains comes back without its overload. A return to a better-ranked
        // one needs no delay, since every cycle of moves includes one to a worse-ranked gateway.
        if shedding.mean_throttle >= MIN_PRIMARY_THROTTLE
            && core.has_regular_link(primary)
            && !core.list_members(primary).any(|each| each.is_draining())
            && self.directory.start_substitution(primary, successor)
        {
            let count = shedding.move_count * u32::from(now < shedding.series_end);
            let factor = 1 << count.min(MAX_DOUBLING_COUNT);
            let duration = core.context.rng.random_range(SUBSTITUTION_DURATION);
            (shedding.move_count, shedding.stay_end) = (count + 1, now + MIN_STAY * factor);
            shedding.series_end = now + 2 * factor * SUBSTITUTION_DURATION.end;
            shedding.substitution_end = Some(now + duration * factor);
        }
        self.reset_shedding(core);
    }

    pub(super) fn reset_shedding(&mut self, core: &mut Core) {
        self.rebalancing.shedding.mean_throttle = 0.0;
        if let Phase::Comparing(trial) = std::mem::take(&mut self.rebalancing.shedding.phase)
            && let Some(handle) = trial.handle
        {
            self.release_trial_connection(core, handle, trial.gateway);
        }
    }
}

impl Trial {
    fn new(now: Instant, gateway: PeerId, handle: Option<ConnectionHandle>) -> Self {
        Self {
            gateway,
            handle,
            deadline: now + TRIAL_TIMEOUT,
            probe_time: now,
            sample_count: 0,
            candidate_throttle_sum: 0.0,
            primary_throttle_sum: 0.0,
            delay_sum: Duration::ZERO,
        }
    }
}
