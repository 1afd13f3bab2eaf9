//! The state machine of the retained files. It does no I/O and reads no clock.
//!
//! Invariant: [`Action::Delete`] only ever answers a [`Finding::Unchanged`], for a file that has
//! expired, exceeds the budget or has another link. A file has at most one check in progress.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Delay before a file is checked again after an error.
pub const RETRY_DELAY: Duration = Duration::from_secs(10);
/// The delay doubles up to this value with each failed check that has read the file.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

/// Increases with each file that enters a [`Schedule`].
pub type FileId = u64;

/// An amount of disk space.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Space {
    pub byte_count: u64,
    pub file_count: u64,
}

impl Space {
    /// What is left after one file of `byte_count` bytes, if that fits.
    fn subtract_file(self, byte_count: u64) -> Option<Self> {
        Some(Self {
            byte_count: self.byte_count.checked_sub(byte_count)?,
            file_count: self.file_count.checked_sub(1)?,
        })
    }
}

/// The result of a lease check and a hash.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    /// The file has no writer, and has the hash of its receipt.
    Unchanged { has_other_link: bool },
    /// It has a writer or other content.
    Changed,
}

/// What the caller must do before it reports the [`Outcome`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Keep,
    Delete,
    UploadAgain,
}

/// How a check has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Kept,
    /// The file is no longer in the directory.
    Gone,
    /// The check or its action has failed, and the file stays.
    Failed {
        has_read: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The file is new, or its metadata has changed since its last check.
    Unverified,
    Checking,
    Verified,
    Failed {
        retry_time: Instant,
    },
}

struct Entry<T> {
    file: T,
    byte_count: u64,
    /// From then on, [`Schedule::limit_older_files`] counts the file.
    limit_time: Instant,
    expiry: Instant,
    is_over_budget: bool,
    phase: Phase,
    /// Follows the next failed check that reads the file.
    read_retry_delay: Duration,
}

impl<T> Entry<T> {
    fn is_due(&self, now: Instant) -> bool {
        self.is_over_budget || self.expiry <= now
    }
}

/// Decides when each retained file, which the caller describes by a `T`, is checked and deleted.
pub struct Schedule<T> {
    /// Boxed, because ascending keys leave half of each node unused.
    entries: BTreeMap<FileId, Box<Entry<T>>>,
    next_id: FileId,
}

impl<T: Clone> Schedule<T> {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            next_id: 0,
        }
    }

    /// Adds an unverified file, which is due at once if it alone exceeds `budget`.
    pub fn insert(
        &mut self,
        file: T,
        byte_count: u64,
        limit_time: Instant,
        expiry: Instant,
        budget: Space,
    ) -> FileId {
        let entry = Entry {
            file,
            byte_count,
            limit_time,
            expiry,
            is_over_budget: budget.subtract_file(byte_count).is_none(),
            phase: Phase::Unverified,
            read_retry_delay: RETRY_DELAY,
        };
        self.next_id += 1;
        self.entries.insert(self.next_id, Box::new(entry));
        self.next_id
    }

    /// Gives `budget` to the newest files that fit in it, since those are the likeliest to have a writer.
    pub fn apply_budget(&mut self, mut budget: Space) {
        for entry in self.entries.values_mut().rev() {
            let remainder = budget.subtract_file(entry.byte_count);
            entry.is_over_budget = remainder.is_none();
            budget = remainder.unwrap_or(budget);
        }
    }

    /// Of the files that fit in the budget and are past their `limit_time`, keeps the newest `byte_count` bytes.
    pub fn limit_older_files(&mut self, mut byte_count: u64, now: Instant) {
        let entries = self.entries.values_mut().rev();
        for entry in entries.filter(|entry| !entry.is_over_budget && entry.limit_time <= now) {
            let remainder = byte_count.checked_sub(entry.byte_count);
            entry.is_over_budget = remainder.is_none();
            byte_count = remainder.unwrap_or(byte_count);
        }
    }

    /// Up to `max_count` files that need a check. Those that would free space come first.
    pub fn list_pending_checks(&self, now: Instant, max_count: usize) -> Vec<FileId> {
        let list_files = |is_due: bool| {
            let needs_check = move |entry: &Entry<T>| match entry.phase {
                Phase::Unverified => true,
                Phase::Checking => false,
                Phase::Verified => is_due,
                Phase::Failed { retry_time } => retry_time <= now,
            };
            (self.entries.iter())
                .filter(move |(_, entry)| entry.is_due(now) == is_due && needs_check(entry))
                .map(|(id, _)| *id)
        };
        (list_files(true).chain(list_files(false)).take(max_count)).collect()
    }

    /// Returns `None` if the file is gone, or another check of it is in progress.
    pub fn begin_check(&mut self, id: FileId) -> Option<T> {
        let entry = self.entries.get_mut(&id)?;
        let phase = std::mem::replace(&mut entry.phase, Phase::Checking);
        (phase != Phase::Checking).then(|| entry.file.clone())
    }

    pub fn select_action(&self, id: FileId, finding: Finding, now: Instant) -> Action {
        let is_due = self.entries.get(&id).is_some_and(|entry| entry.is_due(now));
        match finding {
            Finding::Changed => Action::UploadAgain,
            // The other link keeps every later write, and its owner may reuse the file.
            Finding::Unchanged { has_other_link } if has_other_link || is_due => Action::Delete,
            Finding::Unchanged { .. } => Action::Keep,
        }
    }

    /// `file` replaces the description that [`Self::begin_check`] has returned.
    pub fn end_check(&mut self, id: FileId, file: T, outcome: Outcome, now: Instant) {
        let Some(entry) = self.entries.get_mut(&id) else {
            return;
        };
        entry.file = file;
        entry.phase = match outcome {
            Outcome::Gone => return drop(self.entries.remove(&id)),
            Outcome::Kept => Phase::Verified,
            Outcome::Failed { has_read: false } => Phase::Failed {
                retry_time: now + RETRY_DELAY,
            },
            Outcome::Failed { has_read: true } => {
                let retry_time = now + entry.read_retry_delay;
                entry.read_retry_delay = MAX_RETRY_DELAY.min(2 * entry.read_retry_delay);
                Phase::Failed { retry_time }
            }
        };
    }

    /// Up to `max_count` verified files that follow `previous_id`.
    pub fn list_verified_files(&self, previous_id: FileId, max_count: usize) -> Vec<(FileId, T)> {
        (self.entries.range(previous_id + 1..))
            .filter(|(_, entry)| entry.phase == Phase::Verified)
            .map(|(id, entry)| (*id, entry.file.clone()))
            .take(max_count)
            .collect()
    }

    /// Has a verified file checked again before it is due.
    pub fn report_change(&mut self, id: FileId) {
        if let Some(entry) = self.entries.get_mut(&id)
            && entry.phase == Phase::Verified
        {
            entry.phase = Phase::Unverified;
        }
    }

    pub fn compute_used_space(&self) -> Space {
        let byte_counts = self.entries.values().map(|entry| entry.byte_count);
        Space {
            byte_count: byte_counts.fold(0, u64::saturating_add),
            file_count: self.entries.len() as u64,
        }
    }

    pub fn count_failed_files(&self) -> usize {
        (self.entries.values())
            .filter(|entry| matches!(entry.phase, Phase::Failed { .. }))
            .count()
    }
}
