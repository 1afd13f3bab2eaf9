//! Reports the files in a directory for which inotify has events.

use std::collections::HashSet;
use std::ffi::OsString;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tracing::warn;

const EVENT_BUFFER_LENGTH: usize = 64 << 10;

/// Its thread ends when it is dropped.
pub struct Watcher {
    descriptor: Arc<OwnedFd>,
    watch_id: i32,
}

impl Watcher {
    /// Calls `handle_names` with each batch of `events`, on a thread of its own so that it never
    /// waits behind the reads of uploads. Events are lost if the kernel's queue overflows.
    pub fn spawn(
        directory: &Path,
        events: WatchFlags,
        handle_names: impl Fn(HashSet<OsString>) + Send + 'static,
    ) -> Result<Self> {
        let descriptor = Arc::new(inotify::init(CreateFlags::CLOEXEC)?);
        let watcher = Self {
            watch_id: inotify::add_watch(&descriptor, directory, events)?,
            descriptor: Arc::clone(&descriptor),
        };
        let read_events = move || {
            let mut buffer = vec![MaybeUninit::uninit(); EVENT_BUFFER_LENGTH];
            let mut reader = inotify::Reader::new(&descriptor, &mut buffer);
            let mut names = HashSet::new();
            // Also ends if an overflow of the queue has dropped IN_IGNORED.
            while Arc::strong_count(&descriptor) > 1 {
                match reader.next() {
                    Ok(event) if event.events().contains(ReadFlags::IGNORED) => return,
                    Ok(event) => names.extend(
                        (event.file_name()).map(|name| OsString::from_vec(name.to_bytes().into())),
                    ),
                    Err(Errno::INTR) => {}
                    Err(error) => return warn!(%error, "cannot read inotify events"),
                }
                if reader.is_buffer_empty() {
                    handle_names(std::mem::take(&mut names));
                }
            }
        };
        std::thread::Builder::new()
            .name("spool-watcher".into())
            .spawn(read_events)?;
        Ok(watcher)
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        // It fails if the directory is gone, for which the kernel has already queued IN_IGNORED.
        let _ = inotify::remove_watch(&self.descriptor, self.watch_id);
    }
}
