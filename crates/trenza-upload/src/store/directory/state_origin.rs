//! Whether a gateway may have used a store that has no ID file.
//!
//! Invariant: a state directory never makes such a store its own once this release has begun it, has
//! pinned a store in it, or has run on it without a directory store. An unfinished restore can have the
//! same entries, and a new host has no other evidence.

use std::path::Path;

use tracing::warn;
use trenza_linux::trusted_path::{OFlags, open_path};

/// An empty file in a state directory that migrates no store.
const MARKER_NAME: &str = "requires-store-id";
/// Every release creates this file when it first accepts connections.
const SECRET_NAME: &str = "endpoint-secret";

/// Call it at each start, before the gateway's endpoint exists. The creation of its secret syncs the marker.
pub fn record_state_origin(state_directory: &Path, has_directory_store: bool) {
    if !state_directory.join(SECRET_NAME).exists() {
        end_migration(state_directory);
    } else if !has_directory_store {
        let directory = state_directory.to_owned();
        trenza::run_with_disk_timeout(move || end_migration(&directory));
    }
}

pub fn end_migration(state_directory: &Path) {
    let path = state_directory.join(MARKER_NAME);
    if !path.exists()
        && let Err(error) = open_path(&path, OFlags::WRONLY | OFlags::CREATE)
    {
        warn!(%error, "cannot write {MARKER_NAME} in state_directory");
    }
}

pub fn is_from_earlier_release(state_directory: &Path) -> bool {
    state_directory.join(SECRET_NAME).exists() && !state_directory.join(MARKER_NAME).exists()
}
