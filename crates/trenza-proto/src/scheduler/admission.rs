//! The one rule for `classes`, `backup` and `cost`: what a path carries of a class.
//!
//! Invariant: the *preferred* path of a class is the working one with the lowest `(backup, cost)` among
//! those that may carry it. Any other path is compared with that one only, so a class has a path whenever
//! a link that may carry it works. `journal/link-costs.md` has the measurements.

use std::time::Duration;

use smallvec::SmallVec;

use super::backup::BackupEstimate;
use super::{AGE_MARGIN, Choice};
use crate::link::Links;
use crate::{Class, Instant};

/// What a path carries of one class.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Admission {
    /// Whatever it is predicted to deliver first.
    Full,
    /// Only the bytes that would wait for [`AGE_MARGIN`] on the cheaper paths.
    Overflow,
    /// Nothing but stall probes and the mirror of a late feed.
    Spare,
}

/// Removes the spare paths from `choices`, which are in order of arrival, and returns the backup that
/// would mirror a feed. `backup_rtt_limit` is the RTT below which a backup replaces a silent slow link.
pub(super) fn admit_choices(
    now: Instant,
    links: &Links,
    class: Class,
    choices: &mut SmallVec<[Choice; 4]>,
    backup_rtt_limit: Duration,
) -> Option<Choice> {
    let regular = |choice: &&Choice| !choice.is_backup && !choice.is_unresponsive;
    let earliest = *choices.iter().find(regular)?;
    // The failure of a slow link takes too long to confirm, so its silence suspends its preference.
    let is_answering = |choice: &&Choice| {
        choice.cost == earliest.cost
            || (links.get(choice.link)).is_some_and(|link| !link.is_too_silent_for(now, class))
    };
    let costs = choices.iter().filter(regular).filter(is_answering);
    let preferred_cost = costs.map(|choice| choice.cost).min()?;
    let find_admission = |choice: &Choice| {
        if choice.is_backup {
            let replaces_silent_link = choice.arrival < earliest.arrival
                && (links.get(choice.link)).is_some_and(|link| link.rtt.min() < backup_rtt_limit);
            return match replaces_silent_link
                || class == Class::Realtime && is_clearly_sooner(now, links, *choice, earliest)
            {
                true => Admission::Full,
                false => Admission::Spare,
            };
        }
        match class {
            _ if choice.cost <= preferred_cost => Admission::Full,
            Class::Realtime => Admission::Full,
            Class::Standard | Class::Video => Admission::Overflow,
            Class::Bulk => Admission::Spare,
        }
    };
    let mut spare_backup: Option<Choice> = None;
    let mut first_spare_arrival = None;
    choices.retain(|choice| {
        let admission = find_admission(choice);
        if admission == Admission::Overflow {
            choice.is_overflow = true;
        } else if admission == Admission::Spare && choice.is_backup {
            let suffices =
                choice.arrival <= *first_spare_arrival.get_or_insert(choice.arrival) + AGE_MARGIN;
            if spare_backup
                .is_none_or(|best| choice.cost < best.cost && suffices && !choice.is_unresponsive)
            {
                spare_backup = Some(*choice);
            }
        }
        admission != Admission::Spare
    });
    if choices.iter().any(|choice| choice.is_overflow) {
        delay_overflow_choices(now, links, class, choices);
    }
    spare_backup
}

/// Each step in cost adds one margin, so a backlog fills the paths in order of cost. A send buffer may hide
/// most of a backlog, so the time for which the class has already waited counts towards the margins.
fn delay_overflow_choices(now: Instant, links: &Links, class: Class, choices: &mut [Choice]) {
    let preferred = choices.iter().find(|choice| !choice.is_overflow).copied();
    let Some((preferred, link)) = preferred.and_then(|each| Some((each, links.get(each.link)?)))
    else {
        return;
    };
    let waiting_time = link.queue.get_waiting_time(now, class);
    let overflow = choices.iter().filter(|choice| choice.is_overflow);
    let mut costs = SmallVec::<[u8; 4]>::from_iter(overflow.map(|choice| choice.cost));
    costs.sort_unstable();
    costs.dedup();
    for choice in choices.iter_mut().filter(|choice| choice.is_overflow) {
        let margin = AGE_MARGIN * costs.partition_point(|cost| *cost <= choice.cost) as u32;
        // A cheap link with a long route suffices while it has no queue.
        let arrival = choice.arrival.max(link.get_route_rtt() / 2);
        // Waiting never ranks a dearer path first, which would leave the preferred one idle.
        let earliest = (arrival + margin).min(preferred.arrival + Duration::from_nanos(1));
        choice.arrival = (arrival + margin.saturating_sub(waiting_time)).max(earliest);
    }
    choices.sort_unstable_by_key(|choice| (choice.arrival, choice.path_index));
}

/// Without a regular path, the cheapest and then fastest of several backups takes that role, so that the
/// others stay unused while it suffices. The unloaded RTT decides, because one lost packet changes the
/// predicted arrival.
pub(super) fn promote_preferred_backup(choices: &mut [Choice], links: &Links) {
    let responsive = choices.iter().filter(|choice| !choice.is_unresponsive);
    if responsive.clone().all(|choice| choice.is_backup)
        && responsive.count() > 1
        && let Some(preferred) = (choices.iter_mut())
            .filter(|choice| !choice.is_unresponsive)
            .min_by_key(|choice| {
                (
                    choice.cost,
                    links.get(choice.link).map(|link| link.rtt.min()),
                )
            })
    {
        preferred.is_backup = false;
    }
}

/// Whether `backup` is predicted to deliver more than `AGE_MARGIN` before `regular`.
fn is_clearly_sooner(now: Instant, links: &Links, backup: Choice, regular: Choice) -> bool {
    let Some((link, backup_link)) = links.get(regular.link).zip(links.get(backup.link)) else {
        return false;
    };
    let limit = backup.arrival + AGE_MARGIN;
    // The latest sample must agree, because the average of an idle link stays high long after a spike.
    regular.arrival > limit && {
        let shared_delay = BackupEstimate::new(now, link, backup_link, 0).compute_shared_delay();
        link.get_latest_delay() > limit + link.rtt.min() / 2 + shared_delay
    }
}
