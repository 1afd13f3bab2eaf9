//! Bounds the files of several parts that a node receives at once, and so its memory behind a slow store.
//!
//! Invariant: each connection may always run one long and one short such file, so no vehicle waits for
//! another, and no report for a recording. Its further files share the node's slots. One that waits takes
//! no memory, since its sender awaits the first report. A file of one part must never wait here: its
//! content would fill the transport's buffers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The node has one shared slot for each multiple of this in its limit on buffered bytes.
const BYTES_PER_SLOT: u64 = 4 << 20;

/// A file up to this size counts as short.
const MAX_SHORT_SIZE: u64 = 16 << 20;

/// A connection's ID, and whether its files are short.
type SlotKey = (u64, bool);

pub struct UploadAdmission {
    shared_slots: Arc<Semaphore>,
    /// Each has its number of running and waiting uploads.
    own_slots: Mutex<HashMap<SlotKey, (Arc<Semaphore>, usize)>>,
    waiting_count: AtomicU64,
}

/// One upload's right to buffer content.
pub struct UploadPermit<'a> {
    admission: &'a UploadAdmission,
    key: SlotKey,
    /// `None` while it waits.
    permit: Option<OwnedSemaphorePermit>,
}

impl UploadAdmission {
    pub fn new(max_buffered_bytes: u64) -> Self {
        let slot_count = (max_buffered_bytes / BYTES_PER_SLOT).min(u16::MAX.into());
        Self {
            shared_slots: Arc::new(Semaphore::new(slot_count as usize)),
            own_slots: Mutex::default(),
            waiting_count: AtomicU64::default(),
        }
    }

    pub fn count_waiting_uploads(&self) -> u64 {
        self.waiting_count.load(Relaxed)
    }

    /// Waits in order of arrival. Cancel-safe.
    pub async fn admit_upload(&self, connection_id: u64, size: u64) -> UploadPermit<'_> {
        let key = (connection_id, size <= MAX_SHORT_SIZE);
        let own_slot = {
            let mut slots = self.own_slots.lock().unwrap();
            let (slot, count) =
                (slots.entry(key)).or_insert_with(|| (Arc::new(Semaphore::new(1)), 0));
            *count += 1;
            Arc::clone(slot)
        };
        self.waiting_count.fetch_add(1, Relaxed);
        let mut permit = UploadPermit {
            admission: self,
            key,
            permit: None,
        };
        let result = tokio::select! {
            biased;
            result = own_slot.acquire_owned() => result,
            result = Arc::clone(&self.shared_slots).acquire_owned() => result,
        };
        permit.permit = Some(result.expect("the semaphores are never closed"));
        self.waiting_count.fetch_sub(1, Relaxed);
        permit
    }
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        if self.permit.take().is_none() {
            self.admission.waiting_count.fetch_sub(1, Relaxed);
        }
        let mut slots = self.admission.own_slots.lock().unwrap();
        match slots.get_mut(&self.key) {
            Some((_, count @ 2..)) => *count -= 1,
            _ => drop(slots.remove(&self.key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_connections_first_file_needs_no_shared_slot() {
        let (admission, mut permits) = (UploadAdmission::new(BYTES_PER_SLOT), Vec::new());
        for (connection_id, expected) in [(1, true), (1, true), (1, false), (2, true), (2, false)] {
            let permit = admission
                .admit_upload(connection_id, u64::MAX)
                .now_or_never();
            assert_eq!(permit.is_some(), expected);
            permits.extend(permit);
        }
        assert!(
            admission
                .admit_upload(2, MAX_SHORT_SIZE)
                .now_or_never()
                .is_some()
        );
        let mut waiting = Box::pin(admission.admit_upload(2, u64::MAX));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert_eq!(admission.count_waiting_uploads(), 1);
        permits.remove(1);
        assert!(waiting.now_or_never().is_some());
        drop(permits);
        assert_eq!(admission.count_waiting_uploads(), 0);
        assert!(admission.own_slots.lock().unwrap().is_empty());
    }
}
