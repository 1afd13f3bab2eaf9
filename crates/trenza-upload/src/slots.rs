//! Limits the files that one sender uploads at once.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{AGENT_BUFFER_BUDGET, PART_LENGTH, compute_buffer_cost};

/// Keeps a link busy while another file is hashed or assembled, and leaves most of the agent's
/// budget to small files and other senders.
const LARGE_FILE_COUNT: usize = 3;

/// Files of several parts have slots of their own, so that a backlog of them delays no small file.
pub struct UploadSlots {
    small_files: Arc<Semaphore>,
    large_files: Arc<Semaphore>,
}

impl Default for UploadSlots {
    fn default() -> Self {
        Self {
            small_files: Arc::new(Semaphore::new(AGENT_BUFFER_BUDGET)),
            large_files: Arc::new(Semaphore::new(LARGE_FILE_COUNT * PART_LENGTH as usize)),
        }
    }
}

impl UploadSlots {
    /// Takes files with their sizes, and yields those of each kind in order as slots become free.
    pub fn assign_slots<T>(
        &self,
        files: Vec<(T, u64)>,
    ) -> impl Stream<Item = (T, OwnedSemaphorePermit)> {
        let (small, large) = files
            .into_iter()
            .partition(|(_, size)| *size <= PART_LENGTH);
        stream::select(
            acquire_in_order(&self.small_files, small),
            acquire_in_order(&self.large_files, large),
        )
    }
}

fn acquire_in_order<T>(
    budget: &Arc<Semaphore>,
    files: Vec<(T, u64)>,
) -> impl Stream<Item = (T, OwnedSemaphorePermit)> {
    stream::iter(files).then(|(file, size)| {
        let slot = Arc::clone(budget).acquire_many_owned(compute_buffer_cost(size));
        async { (file, slot.await.expect("the semaphore is never closed")) }
    })
}
