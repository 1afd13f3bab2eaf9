//! Removes what abandoned uploads and crashes leave in a local store. On S3 a lifecycle rule does.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use walkdir::WalkDir;

const MAX_AGE: Duration = Duration::from_secs(7 * 24 * 3600);
const INTERVAL: Duration = Duration::from_secs(3600);

pub async fn expire_forever(work_directory: PathBuf) {
    loop {
        let directory = work_directory.clone();
        let expire = move || remove_older_than(&directory, SystemTime::now() - MAX_AGE);
        let _ = tokio::task::spawn_blocking(expire).await;
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Walks the directory itself, because object_store's listing hides its own temporary files.
/// Errors are ignored: other nodes remove the same files, and the next pass tries again.
pub fn remove_older_than(work_directory: &Path, cutoff: SystemTime) {
    // Each entry is a staged file, or a directory whose time is that of its latest part.
    let entries = WalkDir::new(work_directory).min_depth(2).max_depth(2);
    for entry in entries.into_iter().flatten() {
        let modified = entry.metadata().ok().and_then(|data| data.modified().ok());
        if modified.is_some_and(|modified| modified < cutoff) {
            let _ = match entry.file_type().is_dir() {
                true => std::fs::remove_dir_all(entry.path()),
                false => std::fs::remove_file(entry.path()),
            };
        }
    }
}
