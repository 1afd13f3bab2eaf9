//! Runs the schedule against a model of a disk, with random producers, errors and restarts.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::schedule::{
    Action, FileId, Finding, MAX_RETRY_DELAY, Outcome, RETRY_DELAY, Schedule, Space,
};

const RETENTION: Duration = Duration::from_secs(300);
const UNLIMITED_BUDGET: Space = Space {
    byte_count: u64::MAX,
    file_count: u64::MAX,
};

#[derive(Clone, Debug)]
enum Event {
    Save {
        byte_count: u64,
        has_other_link: bool,
    },
    Open(Index),
    Close(Index),
    /// A write through a mapping need not change any metadata.
    Write {
        index: Index,
        is_reported: bool,
    },
    AdvanceTime(Duration),
    SetBudget(Space),
    BeginChecks {
        max_count: usize,
    },
    EndCheck {
        index: Index,
        has_error: bool,
    },
    Restart,
}

fn generate_event() -> impl Strategy<Value = Event> {
    let (index, rare_flag) = (any::<Index>, || prop::bool::weighted(0.2));
    prop_oneof![
        4 => (0..100u64, rare_flag())
            .prop_map(|(byte_count, has_other_link)| Event::Save { byte_count, has_other_link }),
        1 => index().prop_map(Event::Open),
        1 => index().prop_map(Event::Close),
        1 => (index(), any::<bool>())
            .prop_map(|(index, is_reported)| Event::Write { index, is_reported }),
        3 => (0..150u64).prop_map(|seconds| Event::AdvanceTime(Duration::from_secs(seconds))),
        1 => (0..500u64, 0..10u64)
            .prop_map(|(byte_count, file_count)| Event::SetBudget(Space { byte_count, file_count })),
        4 => (1..5usize).prop_map(|max_count| Event::BeginChecks { max_count }),
        8 => (index(), rare_flag())
            .prop_map(|(index, has_error)| Event::EndCheck { index, has_error }),
        1 => Just(Event::Restart),
    ]
}

struct ModelFile {
    id: FileId,
    byte_count: u64,
    expiry: Instant,
    has_other_link: bool,
    has_writer: bool,
    has_unsaved_write: bool,
    /// Whether it did not fit in the budget beside all newer files, when that was last applied.
    may_be_evicted: bool,
}

struct Model {
    schedule: Schedule<usize>,
    /// By the order of their receipts.
    files: BTreeMap<usize, ModelFile>,
    saved_count: usize,
    active_checks: Vec<(FileId, usize)>,
    budget: Space,
    now: Instant,
}

impl Model {
    fn run_events(events: Vec<Event>) -> Self {
        let mut model = Self {
            schedule: Schedule::new(),
            files: BTreeMap::new(),
            saved_count: 0,
            active_checks: Vec::new(),
            budget: UNLIMITED_BUDGET,
            now: Instant::now(),
        };
        (events.into_iter()).for_each(|event| model.apply_event(event));
        model
    }

    fn update_file(&mut self, index: Index, update: fn(&mut ModelFile)) -> Option<FileId> {
        let index = index.index(self.files.len().max(1));
        let file = self.files.values_mut().nth(index)?;
        update(file);
        Some(file.id)
    }

    fn insert_file(&mut self, key: usize) {
        let (file, budget) = (self.files.get_mut(&key).unwrap(), self.budget);
        file.id = (self.schedule).insert(key, file.byte_count, file.expiry, file.expiry, budget);
        file.may_be_evicted = file.byte_count > budget.byte_count || budget.file_count == 0;
    }

    fn apply_event(&mut self, event: Event) {
        match event {
            Event::Save {
                byte_count,
                has_other_link,
            } => {
                let file = ModelFile {
                    id: 0,
                    byte_count,
                    expiry: self.now + RETENTION,
                    has_other_link,
                    has_writer: false,
                    has_unsaved_write: false,
                    may_be_evicted: false,
                };
                self.saved_count += 1;
                self.files.insert(self.saved_count, file);
                self.insert_file(self.saved_count);
            }
            Event::Open(index) => _ = self.update_file(index, |file| file.has_writer = true),
            Event::Close(index) => _ = self.update_file(index, |file| file.has_writer = false),
            Event::Write { index, is_reported } => {
                let id = self.update_file(index, |file| file.has_unsaved_write = true);
                if let Some(id) = id.filter(|_| is_reported) {
                    self.schedule.report_change(id);
                }
            }
            Event::AdvanceTime(duration) => self.now += duration,
            Event::SetBudget(budget) => {
                self.budget = budget;
                self.schedule.apply_budget(budget);
                let mut byte_count = 0;
                for (file_count, file) in (1..).zip(self.files.values_mut().rev()) {
                    byte_count += file.byte_count;
                    file.may_be_evicted =
                        byte_count > budget.byte_count || file_count > budget.file_count;
                }
            }
            Event::BeginChecks { max_count } => {
                for id in self.schedule.list_pending_checks(self.now, max_count) {
                    let key = self.schedule.begin_check(id).unwrap();
                    assert_eq!(self.schedule.begin_check(id), None);
                    self.active_checks.push((id, key));
                }
            }
            Event::EndCheck { .. } if self.active_checks.is_empty() => {}
            Event::EndCheck { index, has_error } => {
                self.end_check(index.index(self.active_checks.len()), has_error);
            }
            Event::Restart => {
                (self.schedule, self.active_checks) = (Schedule::new(), Vec::new());
                for key in Vec::from_iter(self.files.keys().copied()) {
                    self.insert_file(key);
                }
            }
        }
        let checked_keys: HashSet<_> = self.active_checks.iter().map(|(_, key)| key).collect();
        assert_eq!(checked_keys.len(), self.active_checks.len());
        let expected_space = Space {
            byte_count: self.files.values().map(|file| file.byte_count).sum(),
            file_count: self.files.len() as u64,
        };
        assert_eq!(self.schedule.compute_used_space(), expected_space);
    }

    fn end_check(&mut self, index: usize, has_error: bool) {
        let (id, key) = self.active_checks.swap_remove(index);
        let file = &self.files[&key];
        let (is_changed, has_other_link) = (
            file.has_writer || file.has_unsaved_write,
            file.has_other_link,
        );
        let finding = match is_changed {
            true => Finding::Changed,
            false => Finding::Unchanged { has_other_link },
        };
        let action = self.schedule.select_action(id, finding, self.now);
        assert_eq!(action == Action::UploadAgain, is_changed);
        let may_be_deleted = file.expiry <= self.now || file.may_be_evicted || has_other_link;
        assert!(action != Action::Delete || may_be_deleted);
        let outcome = match action {
            _ if has_error => Outcome::Failed { has_read: false },
            Action::Keep => Outcome::Kept,
            Action::Delete | Action::UploadAgain => {
                self.files.remove(&key);
                Outcome::Gone
            }
        };
        self.schedule.end_check(id, key, outcome, self.now);
    }

    /// Ends the active checks, and after `delay` runs each pending one once, without errors.
    fn complete_checks(&mut self, delay: Duration) {
        for delay in [Duration::ZERO, delay] {
            self.now += delay;
            self.apply_event(Event::BeginChecks {
                max_count: usize::MAX,
            });
            while !self.active_checks.is_empty() {
                self.end_check(0, false);
            }
        }
        assert!(self.schedule.list_pending_checks(self.now, 1).is_empty());
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_file_is_deleted_early_or_changed_and_none_outlasts_its_retention(
        events in prop::collection::vec(generate_event(), 0..150),
    ) {
        let mut model = Model::run_events(events);
        model.complete_checks(RETENTION);
        prop_assert!(model.files.is_empty());
    }

    #[test]
    fn the_files_shrink_to_any_budget(
        events in prop::collection::vec(generate_event(), 0..150),
        byte_count in 0..300u64,
        file_count in 0..6u64,
    ) {
        let mut model = Model::run_events(events);
        model.apply_event(Event::SetBudget(Space { byte_count, file_count }));
        model.complete_checks(RETRY_DELAY);
        let space = model.schedule.compute_used_space();
        prop_assert!(space.byte_count <= byte_count && space.file_count <= file_count);
    }

    #[test]
    fn a_reported_change_is_uploaded_without_waiting_for_the_expiry(
        events in prop::collection::vec(generate_event(), 0..150),
    ) {
        let mut model = Model::run_events(events);
        model.complete_checks(RETRY_DELAY);
        for (id, _) in model.schedule.list_verified_files(0, usize::MAX) {
            model.schedule.report_change(id);
        }
        model.complete_checks(Duration::ZERO);
        prop_assert!(model.files.values().all(|file| !file.has_unsaved_write));
    }
}

#[test]
fn a_file_above_the_budget_displaces_no_smaller_one() {
    let save_file = |byte_count| Event::Save {
        byte_count,
        has_other_link: false,
    };
    let budget = Event::SetBudget(Space {
        byte_count: 10,
        file_count: 10,
    });
    let mut model = Model::run_events(vec![save_file(6), save_file(6), save_file(11), budget]);
    model.complete_checks(Duration::ZERO);
    assert_eq!(Vec::from_iter(model.files.into_keys()), [2]);
}

#[test]
fn a_file_that_cannot_be_deleted_is_read_about_once_an_hour() {
    let (start, mut schedule, mut check_times) = (Instant::now(), Schedule::new(), Vec::new());
    let id = schedule.insert((), 1, start, start, Space::default());
    for now in (0..86_400).map(|time_s| start + Duration::from_secs(time_s)) {
        if schedule.list_pending_checks(now, 1) == [id] {
            schedule.begin_check(id).unwrap();
            schedule.end_check(id, (), Outcome::Failed { has_read: true }, now);
            check_times.push(now);
        }
    }
    let delays = Vec::from_iter(check_times.windows(2).map(|pair| pair[1] - pair[0]));
    assert_eq!((delays[0], delays[9]), (RETRY_DELAY, MAX_RETRY_DELAY));
    assert!(delays.is_sorted() && delays.len() < 24 + 9);
}

#[test]
fn the_limit_of_older_files_spares_a_new_one() {
    let (start, mut schedule) = (Instant::now(), Schedule::new());
    let limit_time = start + Duration::from_secs(10);
    let [large, small] = [100, 5]
        .map(|size| schedule.insert((), size, limit_time, start + RETENTION, UNLIMITED_BUDGET));
    let finding = Finding::Unchanged {
        has_other_link: false,
    };
    for (now, expected) in [(start, Action::Keep), (limit_time, Action::Delete)] {
        schedule.limit_older_files(10, now);
        assert_eq!(schedule.select_action(large, finding, now), expected);
        assert_eq!(schedule.select_action(small, finding, now), Action::Keep);
    }
}
