//! Reports the files that producers close or move into a directory.

use std::ffi::{OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::Result;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;
use tracing::warn;

const EVENT_BUFFER_LENGTH: usize = 64 << 10;

/// Calls `handle_names` with each batch, on a thread of its own so that it never waits behind the
/// reads of uploads. Events are lost if the kernel's queue overflows.
pub fn spawn_watcher(
    directory: &Path,
    handle_names: impl Fn(Vec<OsString>) + Send + 'static,
) -> Result<()> {
    let descriptor = inotify::init(CreateFlags::CLOEXEC)?;
    inotify::add_watch(
        &descriptor,
        directory,
        WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO,
    )?;
    let read_events = move || {
        let mut buffer = vec![MaybeUninit::uninit(); EVENT_BUFFER_LENGTH];
        let mut reader = inotify::Reader::new(descriptor, &mut buffer);
        let mut names = Vec::new();
        loop {
            match reader.next() {
                Ok(event) => names.extend(
                    event
                        .file_name()
                        .map(|name| OsStr::from_bytes(name.to_bytes()).to_owned()),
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
    Ok(())
}
