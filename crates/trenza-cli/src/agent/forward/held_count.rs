//! Tells the agent's next process how many messages this one held at its end.
//!
//! Invariant: each file in `held-messages` has the number of one forward's undelivered messages, at most
//! [`WRITE_DELAY`] late. It reaches the disk only during a backlog, to spare a vehicle's flash memory.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;
use trenza_linux::trusted_path::{SEARCH_FLAGS, create_directories, open_path, read_file};

use crate::config::Name;

const DIRECTORY_NAME: &str = "held-messages";
/// The changes of this time share one write.
const WRITE_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default, PartialEq)]
struct Request {
    count: u64,
    sync_count: u64,
}

pub struct HeldCount {
    requested: watch::Sender<Request>,
    written: watch::Receiver<Request>,
}

/// Removes the files of the previous process, and returns their sum for each service.
pub fn take_held_counts(state_directory: &Path) -> HashMap<String, u64> {
    let mut counts = HashMap::new();
    let directory = state_directory.join(DIRECTORY_NAME);
    let entries = open_path(&directory, SEARCH_FLAGS).and_then(|_| fs_err::read_dir(&directory));
    let paths = Vec::from_iter((entries.into_iter().flatten().flatten()).map(|entry| entry.path()));
    for path in &paths {
        let text = String::from_utf8(read_file(path).unwrap_or_default()).unwrap_or_default();
        let service = path.file_stem().unwrap_or_default().to_string_lossy();
        if let Ok(count @ 1..) = text.trim().parse::<u64>() {
            warn!(%service, count, "the agent's previous process has dropped messages at its end");
            let sum: &mut u64 = counts.entry(service.into_owned()).or_default();
            *sum = sum.saturating_add(count);
        }
    }
    if !paths.is_empty() {
        trenza::run_with_disk_timeout(move || {
            for error in paths
                .iter()
                .filter_map(|path| fs_err::remove_file(path).err())
            {
                warn!(%error, "cannot remove a count of held messages");
            }
        });
    }
    counts
}

impl HeldCount {
    /// The file is created at the first message.
    pub fn spawn(state_directory: &Path, service: &Name) -> Self {
        let name = format!("{service}.{:08x}", rand::random::<u32>());
        let path = state_directory.join(DIRECTORY_NAME).join(name);
        let (requested, requests) = watch::channel(Request::default());
        let (results, written) = watch::channel(Request::default());
        tokio::spawn(write_counts(path, requests, results));
        Self { requested, written }
    }

    pub(super) fn get_count(&self) -> u64 {
        self.requested.borrow().count
    }

    pub(super) fn add_count(&self, change: i64) {
        (self.requested).send_modify(|each| each.count = each.count.saturating_add_signed(change));
    }

    pub(super) fn request_sync(&self) {
        self.requested.send_modify(|each| each.sync_count += 1);
    }

    /// Waits until the present count is on the disk, or its write has failed.
    pub(super) async fn flush_count(&self) {
        self.request_sync();
        let (sync_count, mut written) = (self.requested.borrow().sync_count, self.written.clone());
        drop(written.wait_for(|each| each.sync_count >= sync_count).await);
    }
}

async fn write_counts(
    path: PathBuf,
    mut requests: watch::Receiver<Request>,
    results: watch::Sender<Request>,
) {
    let mut synced_count = 0;
    while requests.changed().await.is_ok() {
        let previous = *results.borrow();
        if requests.borrow().sync_count == previous.sync_count {
            sleep(WRITE_DELAY).await;
        }
        let (request, path) = (*requests.borrow_and_update(), path.clone());
        let needs_sync = request.sync_count != previous.sync_count && request.count != synced_count;
        if needs_sync {
            synced_count = request.count;
        }
        if (needs_sync || request.count != previous.count)
            && let Ok(Err(error)) =
                spawn_blocking(move || write_count(&path, request.count, needs_sync)).await
        {
            warn!(%error, "cannot save the count of held messages");
        }
        results.send_replace(request);
    }
}

/// The fixed length lets one write replace the content, so that a crash leaves no empty file.
fn write_count(path: &Path, count: u64, needs_sync: bool) -> io::Result<()> {
    let directory = path.with_file_name("");
    create_directories(&directory)?;
    let mut file = open_path(path, OFlags::WRONLY | OFlags::CREATE)?;
    file.write_all(format!("{count:20}\n").as_bytes())?;
    if needs_sync {
        file.sync_data()?;
        for each in directory.ancestors().take(2) {
            fs_err::File::open(each)?.sync_all()?;
        }
    }
    Ok(())
}
