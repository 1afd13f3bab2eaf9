//! Finds out whether the path of a store whose threads are blocked leads to a directory that answers.
//!
//! Invariant: each mount is reported once, so a store that blocks only its writes is not reopened for ever.

use std::thread::{Builder, JoinHandle};

use super::DirectoryStore;
use super::root::Environment;
use super::root_directory::{MountId, RootDirectory};

/// Each may block for good.
const MAX_THREAD_COUNT: usize = 64;

#[derive(Default)]
pub struct ReplacementSearch {
    threads: Vec<JoinHandle<Option<MountId>>>,
    /// At the start of the newest thread, while that runs.
    environment: Option<Environment>,
    reported_mount_id: Option<MountId>,
}

impl ReplacementSearch {
    /// Call it repeatedly while `store` is blocked. Returns whether a successor could open the path.
    pub fn poll_path(&mut self, store: &DirectoryStore) -> bool {
        let mut has_new_mount = false;
        for thread in self.threads.extract_if(.., |thread| thread.is_finished()) {
            self.environment = None;
            if let Ok(Some(id)) = thread.join() {
                has_new_mount |= self.reported_mount_id.replace(id) != Some(id);
            }
        }
        let environment = Some(store.root.read_environment());
        if !has_new_mount
            && self.environment != environment
            && self.threads.len() < MAX_THREAD_COUNT
        {
            let path = store.root.path().to_owned();
            let open_path = move || Some(RootDirectory::open(&path).ok()?.mount_id);
            let thread = Builder::new().name("store-probe".into()).spawn(open_path);
            self.threads.extend(thread);
            self.environment = environment;
        }
        has_new_mount
    }

    /// Call it while the store works.
    pub fn reset_state(&mut self) {
        (self.environment, self.reported_mount_id) = (None, None);
    }
}
