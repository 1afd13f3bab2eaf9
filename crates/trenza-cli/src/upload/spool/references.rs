//! Whether any process, even a hidden one, still has a file open or mapped on overlayfs
//! (journal/spool-removed-a-mapped-file-on-overlayfs.md).
//!
//! Such a process holds the directory entry by which it opened the file, and that entry holds its
//! parent. inotify reports the deletion of a directory only once nothing holds it.

use std::collections::HashSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Mutex;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;

use super::SCAN_INTERVAL;
use super::directory::Directory;
use crate::upload::source::SourceFile;

/// Precedes the tag in the name of the directory that a file passes through.
pub const PROBE_DIRECTORY_PREFIX: &str = ".trenza-probe-";

/// Shared, because a user may have only 128 inotify instances by default.
static WATCHES: Mutex<Option<Watches>> = Mutex::new(None);

struct Watches {
    inotify: OwnedFd,
    active_ids: HashSet<i32>,
}

/// The watch on a deleted directory that holds the former entry of a file.
pub struct ReferenceWatch(i32);

impl ReferenceWatch {
    /// Gives `source`, which is in `directory`, a new entry with the same name. Returns `None` if this
    /// process may not link the file, or has no space or watch for the probe.
    pub fn create(
        directory: &Directory,
        source: &SourceFile,
        tag: &str,
    ) -> io::Result<Option<Self>> {
        let probe_name = format!("{PROBE_DIRECTORY_PREFIX}{tag}");
        let start_probe = || {
            fs::create_dir(directory.join(&probe_name))?;
            let probe = directory.open_subdirectory(&probe_name)?;
            let watch = Self::watch_deletion(&probe)?;
            fs::rename(directory.join(&source.name), probe.join(&source.name))?;
            io::Result::Ok((probe, watch))
        };
        let Ok((probe, watch)) = start_probe() else {
            let _ = fs::remove_dir(directory.join(&probe_name));
            return Ok(None);
        };
        let (path, probe_path) = (directory.join(&source.name), probe.join(&source.name));
        let is_linked = fs::hard_link(&probe_path, &path).is_ok();
        match is_linked {
            true => fs::remove_file(probe_path)?,
            false => fs::rename(probe_path, path)?,
        }
        fs::remove_dir(directory.join(&probe_name))?;
        if is_linked {
            source.replace_descriptor(directory.open_file(&source.name)?)?;
        }
        Ok(is_linked.then_some(watch))
    }

    pub fn watch_deletion(directory: &Directory) -> io::Result<Self> {
        let mut watches = WATCHES.lock().unwrap();
        let watches = match &mut *watches {
            Some(watches) => watches,
            None => watches.insert(Watches {
                inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
                active_ids: HashSet::new(),
            }),
        };
        watches.read_events()?;
        let path = directory.join(".");
        let id = inotify::add_watch(&watches.inotify, path, WatchFlags::DELETE_SELF)?;
        watches.active_ids.insert(id);
        Ok(Self(id))
    }

    /// Whether a process still uses the file through its former entry.
    pub fn has_reference(&self) -> io::Result<bool> {
        let mut watches = WATCHES.lock().unwrap();
        let watches = watches.as_mut().ok_or(ErrorKind::NotFound)?;
        watches.read_events()?;
        Ok(watches.active_ids.contains(&self.0))
    }

    pub async fn wait_for_release(&self) -> io::Result<()> {
        while self.has_reference()? {
            tokio::time::sleep(SCAN_INTERVAL).await;
        }
        Ok(())
    }
}

impl Watches {
    fn read_events(&mut self) -> io::Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        loop {
            match reader.next() {
                Ok(event) => self.active_ids.remove(&event.wd()),
                Err(Errno::AGAIN) => return Ok(()),
                Err(error) => return Err(error.into()),
            };
        }
    }
}
