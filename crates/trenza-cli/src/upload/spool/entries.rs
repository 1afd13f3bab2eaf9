//! Which files of the spool wait, are being uploaded, or have failed.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::directory::Listing;
use crate::status::SpoolStatus;
use crate::upload::source::Fingerprint;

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
}

impl Entry {
    fn new(fingerprint: Fingerprint, state: EntryState) -> Self {
        Self {
            fingerprint,
            state,
            last_failure_time: None,
            store_failure_count: 0,
        }
    }
}

/// Never locked during disk I/O, because the thread of the feeds reads the status.
#[derive(Default)]
pub struct Entries(Mutex<HashMap<OsString, Entry>>);

impl Entries {
    pub fn get_status(&self) -> SpoolStatus {
        let entries = self.0.lock().unwrap();
        let is_failed = |entry: &&Entry| matches!(entry.state, EntryState::Failed { .. });
        let sizes = entries.values().map(|entry| entry.fingerprint.size);
        SpoolStatus {
            pending_count: entries.len(),
            pending_bytes: sizes.fold(0, u64::saturating_add),
            failed_count: entries.values().filter(is_failed).count(),
            ..SpoolStatus::default()
        }
    }

    /// Returns the files that are unchanged since the last call with their sizes, oldest first.
    /// Those that have failed come last and take turns, so that they cannot take all slots for ever.
    pub fn update(&self, files: Listing) -> Vec<(OsString, u64)> {
        // The upload reports why a file has no metadata.
        let files: HashMap<_, _> = (files.into_iter())
            .map(|(name, state)| {
                (
                    name,
                    state.map(|state| state.fingerprint).unwrap_or_default(),
                )
            })
            .collect();
        let mut entries = self.0.lock().unwrap();
        entries.retain(|name, entry| {
            entry.state == EntryState::Uploading || files.get(name) == Some(&entry.fingerprint)
        });
        let now = Instant::now();
        let mut ready = Vec::with_capacity(entries.len());
        for (name, fingerprint) in files {
            let Some(entry) = entries.get(&name) else {
                entries.insert(name, Entry::new(fingerprint, EntryState::Waiting));
                continue;
            };
            match entry.state {
                EntryState::Uploading => {}
                EntryState::Failed { retry_time } if now < retry_time => {}
                _ => ready.push((
                    (entry.last_failure_time, fingerprint.modified),
                    name,
                    fingerprint.size,
                )),
            }
        }
        drop(entries);
        ready.sort_unstable();
        (ready.into_iter().map(|(_, name, size)| (name, size))).collect()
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
    fn a_failed_file_competes_for_a_slot_again() {
        let (entries, name) = (Entries::default(), OsStr::new("scan"));
        entries.update([(name.to_owned(), None)].into_iter().collect());
        let retry_time = Instant::now();
        entries.set_state(name, EntryState::Failed { retry_time });
        assert!(entries.has_failed_recently(name, retry_time));
        assert!(!entries.has_failed_recently(name, Instant::now() + RECENT_FAILURE_DURATION));
    }
}
