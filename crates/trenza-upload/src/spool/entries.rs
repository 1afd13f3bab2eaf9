//! Which files of the spool wait, are being uploaded, or have failed.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;
use trenza_wire::status::SpoolStatus;

use crate::source::Fingerprint;

/// For this long, a failed file takes no slot from one that waits for space: each turn costs a hash
/// of the whole file.
const RECENT_FAILURE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
pub enum EntryState {
    Waiting,
    Uploading,
    Failed { retry_time: Instant },
}

struct Entry {
    fingerprint: Fingerprint,
    state: EntryState,
    last_failure_time: Option<Instant>,
    /// Of an upload that has released its slot.
    store_failure_count: u32,
    /// Whether two scans have found this version.
    is_stable: bool,
    /// Whether the present scan has found it.
    is_listed: bool,
}

impl Entry {
    fn new(fingerprint: Fingerprint) -> Self {
        Self {
            fingerprint,
            state: EntryState::Waiting,
            last_failure_time: None,
            store_failure_count: 0,
            is_stable: false,
            is_listed: true,
        }
    }
}

/// Never locked during disk I/O, because the thread of the feeds reads the status. The entries are
/// boxed, because a table that grows for a backlog otherwise leaves megabytes of earlier copies.
#[derive(Default)]
pub struct Entries(Mutex<HashMap<Box<OsStr>, Box<Entry>>>);

impl Entries {
    pub fn get_status(&self) -> SpoolStatus {
        let entries = self.0.lock().unwrap();
        // Also during the next attempt, which can last longer than the delay before it.
        let failed_entries = (entries.values()).filter(|entry| entry.last_failure_time.is_some());
        let sizes = entries.values().map(|entry| entry.fingerprint.size);
        SpoolStatus {
            pending_count: entries.len(),
            pending_bytes: sizes.fold(0, u64::saturating_add),
            failed_count: failed_entries.count(),
            ..SpoolStatus::default()
        }
    }

    /// Records that the present scan has found this version of a file.
    pub fn record_file(&self, name: &OsStr, fingerprint: Fingerprint) {
        let mut entries = self.0.lock().unwrap();
        match entries.get_mut(name) {
            Some(entry) if entry.fingerprint == fingerprint => {
                entry.is_stable |= !std::mem::replace(&mut entry.is_listed, true);
            }
            Some(entry) if entry.state == EntryState::Uploading => {}
            _ => drop(entries.insert(name.into(), Box::new(Entry::new(fingerprint)))),
        }
    }

    /// Returns the files that are unchanged since the last scan with their sizes, oldest first.
    /// Those that have failed come last and take turns, so that they cannot take all slots for ever.
    pub fn finish_scan(&self) -> Vec<(OsString, u64)> {
        let mut entries = self.0.lock().unwrap();
        entries.retain(|_, entry| {
            std::mem::take(&mut entry.is_listed) || entry.state == EntryState::Uploading
        });
        let now = Instant::now();
        let mut ready = Vec::with_capacity(entries.len());
        ready.extend(entries.iter().filter(|(_, entry)| match entry.state {
            EntryState::Waiting => entry.is_stable,
            EntryState::Uploading => false,
            EntryState::Failed { retry_time } => retry_time <= now,
        }));
        ready.sort_unstable_by_key(|(name, entry)| {
            (entry.last_failure_time, entry.fingerprint.modified, *name)
        });
        (ready
            .into_iter()
            .map(|(name, entry)| (name.into(), entry.fingerprint.size)))
        .collect()
    }

    pub fn get_fingerprint(&self, name: &OsStr) -> Option<Fingerprint> {
        Some(self.0.lock().unwrap().get(name)?.fingerprint)
    }

    pub fn set_store_failure_count(&self, name: &OsStr, count: u32) {
        if let Some(entry) = self.0.lock().unwrap().get_mut(name) {
            entry.store_failure_count = count;
        }
    }

    pub fn take_store_failure_count(&self, name: &OsStr) -> u32 {
        (self.0.lock().unwrap().get_mut(name))
            .map_or(0, |entry| std::mem::take(&mut entry.store_failure_count))
    }

    pub fn has_failed(&self, name: &OsStr) -> bool {
        (self.0.lock().unwrap().get(name)).is_some_and(|entry| entry.last_failure_time.is_some())
    }

    /// Whether this version of the file has failed within `RECENT_FAILURE_DURATION`.
    pub fn has_failed_recently(&self, name: &OsStr, now: Instant) -> bool {
        (self.0.lock().unwrap().get(name))
            .and_then(|entry| entry.last_failure_time)
            .is_some_and(|time| now - time < RECENT_FAILURE_DURATION)
    }

    pub fn set_state(&self, name: &OsStr, state: EntryState) {
        if let Some(entry) = self.0.lock().unwrap().get_mut(name) {
            entry.state = state;
            if matches!(state, EntryState::Failed { .. }) {
                entry.last_failure_time = Some(Instant::now());
            }
        }
    }

    pub fn remove(&self, name: &OsStr) {
        self.0.lock().unwrap().remove(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_file_counts_as_failed_until_it_is_saved_or_changed() {
        let (entries, name) = (Entries::default(), OsStr::new("scan"));
        entries.record_file(name, Fingerprint::default());
        let retry_time = Instant::now();
        for state in [
            EntryState::Failed { retry_time },
            EntryState::Uploading,
            EntryState::Waiting,
        ] {
            entries.set_state(name, state);
            assert_eq!(entries.get_status().failed_count, 1);
        }
        entries.record_file(
            name,
            Fingerprint {
                size: 1,
                ..Fingerprint::default()
            },
        );
        assert_eq!(entries.get_status().failed_count, 0);
    }

    #[test]
    fn a_failed_file_competes_for_a_slot_again() {
        let (entries, name) = (Entries::default(), OsStr::new("scan"));
        entries.record_file(name, Fingerprint::default());
        let retry_time = Instant::now();
        entries.set_state(name, EntryState::Failed { retry_time });
        assert!(entries.has_failed_recently(name, retry_time));
        assert!(!entries.has_failed_recently(name, Instant::now() + RECENT_FAILURE_DURATION));
    }
}
