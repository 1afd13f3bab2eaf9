//! Finds the tables that the processes of other users keep for the same pool.
//!
//! Invariant: those are only read, and can only withhold ports. Any user can do that by binding them.

use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::{Arc, Mutex};

use rustix::process::geteuid;

pub const DIRECTORY: &str = "/dev/shm";
pub const NAME_PREFIX: &str = "trenza-udp-ports-";

/// Returns the user ID in a table's name, and the rest of the name.
pub fn parse_table_name(name: &str) -> Option<(u32, &str)> {
    let (user_id, pool_name) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
    Some((user_id.parse().ok()?, pool_name))
}

pub struct OtherTables {
    /// The part of the name after the user ID.
    pool_name: String,
    cache: Mutex<Option<(DirectoryVersion, Arc<TableList>)>>,
}

/// The directory's time of change is coarse, but on tmpfs its size also counts its names.
type DirectoryVersion = (i64, i64, u64);

#[derive(Default)]
pub struct TableList {
    pub files: Vec<File>,
    /// Whether a table is private to its user, as one of release 0.5 is.
    pub has_unreadable_table: bool,
}

impl OtherTables {
    pub fn new(pool_name: String) -> Self {
        let cache = Mutex::default();
        Self { pool_name, cache }
    }

    pub fn list_tables(&self) -> io::Result<Arc<TableList>> {
        let metadata = std::fs::metadata(DIRECTORY)?;
        let version = (metadata.ctime(), metadata.ctime_nsec(), metadata.size());
        let mut cache = self.cache.lock().unwrap();
        match &*cache {
            Some((known, list)) if *known == version && !list.has_unreadable_table => {
                Ok(Arc::clone(list))
            }
            _ => Ok(Arc::clone(
                &cache.insert((version, self.open_tables()?.into())).1,
            )),
        }
    }

    fn open_tables(&self) -> io::Result<TableList> {
        let mut list = TableList::default();
        for entry in std::fs::read_dir(DIRECTORY)? {
            let entry = entry?;
            let name = entry.file_name();
            let Some((user_id, pool_name)) = name.to_str().and_then(parse_table_name) else {
                continue;
            };
            let is_other_table = pool_name == self.pool_name
                && user_id != geteuid().as_raw()
                && (entry.metadata()).is_ok_and(|each| each.is_file() && each.uid() == user_id);
            if !is_other_table {
                continue;
            }
            let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
            match (File::options().read(true).custom_flags(flags)).open(entry.path()) {
                Ok(file) => list.files.push(file),
                Err(error) if super::is_transient_error(&error) => return Err(error),
                Err(_) => list.has_unreadable_table = true,
            }
        }
        Ok(list)
    }
}
