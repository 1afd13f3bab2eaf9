//! Bounds the uploads that a node receives at once, and so its memory behind a slow store.
//!
//! Invariant: each connection may always run one large and one small file, so no vehicle waits for
//! another. Its further files share a budget of the node. A large file that waits takes no memory,
//! since its sender awaits the first report. A small one stays in the transport's buffers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Manifest;
use crate::block::BLOCK_LENGTH;

/// The further files of each kind may cost this fraction of the node's limit on buffered bytes.
const LIMIT_DIVISOR: u64 = 4;

/// A connection's ID, and whether its files have several parts.
type SlotKey = (u64, bool);

pub struct UploadAdmission {
    /// In blocks, for files of one part and of several.
    budgets: [Arc<Semaphore>; 2],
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
        let block_count = max_buffered_bytes / LIMIT_DIVISOR / BLOCK_LENGTH as u64;
        let block_count = block_count.min(u64::from(u32::MAX >> 4)) as usize;
        Self {
            budgets: [(); 2].map(|()| Arc::new(Semaphore::new(block_count))),
            own_slots: Mutex::default(),
            waiting_count: AtomicU64::default(),
        }
    }

    pub fn count_waiting_uploads(&self) -> u64 {
        self.waiting_count.load(Relaxed)
    }

    /// Waits in order of arrival. Cancel-safe.
    pub async fn admit_upload(&self, connection_id: u64, manifest: &Manifest) -> UploadPermit<'_> {
        let key = (connection_id, manifest.has_several_parts());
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
        let cost = manifest
            .size
            .clamp(1, crate::PART_LENGTH)
            .div_ceil(BLOCK_LENGTH as u64);
        let budget = Arc::clone(&self.budgets[usize::from(key.1)]);
        let result = tokio::select! {
            biased;
            result = own_slot.acquire_owned() => result,
            result = budget.acquire_many_owned(cost as u32) => result,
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
    use crate::PART_LENGTH;

    #[test]
    fn a_connections_first_file_of_each_kind_passes_a_full_budget() {
        let admission = UploadAdmission::new(LIMIT_DIVISOR * PART_LENGTH);
        let [small, large] = [PART_LENGTH, 2 * PART_LENGTH].map(|size| Manifest {
            name: "file".into(),
            size,
            sha256: [0; 32],
        });
        let mut permits = Vec::new();
        for manifest in [&large, &small] {
            for (connection_id, expected) in
                [(1, true), (1, true), (1, false), (2, true), (2, false)]
            {
                let permit = admission
                    .admit_upload(connection_id, manifest)
                    .now_or_never();
                assert_eq!(permit.is_some(), expected);
                permits.extend(permit);
            }
        }
        let mut waiting = Box::pin(admission.admit_upload(2, &large));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert_eq!(admission.count_waiting_uploads(), 1);
        permits.remove(1);
        assert!(waiting.now_or_never().is_some());
        drop(permits);
        assert_eq!(admission.count_waiting_uploads(), 0);
        assert!(admission.own_slots.lock().unwrap().is_empty());
    }
}
