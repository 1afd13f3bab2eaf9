//! Whether another process has mapped a file (journal/spool-removed-a-mapped-file-on-overlayfs.md).

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{SeekFrom, seek};
use rustix::process::{DumpableBehavior, dumpable_behavior, set_dumpable_behavior};

/// Files share a snapshot for this long, because one takes milliseconds.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_millis(250);
/// The leading bytes of a file whose pages are tested.
const MAX_PROBE_LENGTH: u64 = 16 << 20;

/// Its lock also keeps two threads from taking each other's [`Probe`] for a producer's mapping.
static SNAPSHOT: Mutex<Option<Snapshot>> = Mutex::new(None);

/// What other processes can do to a file through their mappings.
#[derive(PartialEq)]
pub enum MappedAccess {
    None,
    /// The readers' pages may conceal those of a writer in a hidden process.
    Read,
    /// Includes a mapping of unknown kind.
    Write,
}

/// Uses the mappings of the processes that are readable, and the file's pages for the others.
pub fn find_mapped_access(file: &File) -> Result<MappedAccess> {
    let mut cache = SNAPSHOT.lock().unwrap();
    let snapshot = match cache.take() {
        Some(snapshot) if snapshot.end_time.elapsed() < MAX_SNAPSHOT_AGE => snapshot,
        _ => Snapshot::read().context("cannot read the mappings of a process")?,
    };
    let snapshot = cache.insert(snapshot);
    let metadata = file.metadata()?;
    let unreadable_process = snapshot.unreadable_processes.get(&metadata.uid());
    let describe_doubt = |process_id| {
        format!(
            "cannot tell whether process {process_id} has mapped the file: on overlayfs, the \
             agent must be able to read /proc/{process_id}/maps"
        )
    };
    // A producer that has sized its file may have touched no page yet. This precedes the probe,
    // because a preallocated range is no hole once it is in the page cache.
    if let Some(process_id) = unreadable_process {
        let has_hole = metadata.size() > 0 && seek(file, SeekFrom::Hole(0))? < metadata.size();
        ensure!(
            !has_hole,
            "{}, or the file must have no hole",
            describe_doubt(process_id)
        );
    }
    let probe = Probe::map(file, metadata.size()).context("cannot map the file")?;
    if let Some(mappings) = snapshot.mappings.get(&probe.read_file_id()?) {
        if (mappings.iter()).any(|(process_id, mapping)| mapping.can_write(*process_id)) {
            return Ok(MappedAccess::Write);
        }
        if unreadable_process.is_none() {
            return Ok(MappedAccess::Read);
        }
    }
    let has_shared_page = match (probe.has_shared_page(), unreadable_process) {
        (result, Some(process_id)) => result.with_context(|| describe_doubt(process_id))?,
        (result, None) => result.unwrap_or(false),
    };
    Ok(match has_shared_page {
        true => MappedAccess::Write,
        false => MappedAccess::None,
    })
}

/// Afterwards, [`find_mapped_access`] uses no snapshot from before this call. The wait lets
/// concurrent callers share the next one.
pub async fn expire_snapshot() {
    let call_time = Instant::now();
    tokio::time::sleep(MAX_SNAPSHOT_AGE).await;
    (SNAPSHOT.lock().unwrap()).take_if(|snapshot| snapshot.start_time < call_time);
}

/// The mappings of all visible processes.
struct Snapshot {
    start_time: Instant,
    end_time: Instant,
    /// For each file ID, the mappings with the IDs of their processes.
    mappings: HashMap<String, Vec<(u32, Mapping)>>,
    /// For each user ID, a process whose mappings this one may not read.
    unreadable_processes: HashMap<u32, u32>,
}

impl Snapshot {
    fn read() -> io::Result<Self> {
        let start_time = Instant::now();
        let mut mappings: HashMap<_, Vec<_>> = HashMap::new();
        let mut unreadable_processes = HashMap::new();
        for process in fs_err::read_dir("/proc")? {
            let process = process?;
            let Ok(process_id) = process.file_name().to_string_lossy().parse::<u32>() else {
                continue;
            };
            match fs::read(process.path().join("maps")) {
                Ok(maps) => {
                    for (file_id, mapping) in parse_mappings(&String::from_utf8_lossy(&maps)) {
                        mappings
                            .entry(file_id)
                            .or_default()
                            .push((process_id, mapping));
                    }
                }
                Err(error) if error.kind() == ErrorKind::PermissionDenied => unreadable_processes
                    .extend(process.metadata().map(|status| (status.uid(), process_id))),
                // The process has exited.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Self {
            start_time,
            end_time: Instant::now(),
            mappings,
            unreadable_processes,
        })
    }
}

/// This process's mapping of the start of a file, with its pages present. It is never accessed.
struct Probe {
    address: *mut libc::c_void,
    length: usize,
}

impl Probe {
    fn map(file: &File, size: u64) -> io::Result<Self> {
        let length = size.clamp(1, MAX_PROBE_LENGTH) as usize;
        let (flags, descriptor) = (libc::MAP_PRIVATE | libc::MAP_POPULATE, file.as_raw_fd());
        // SAFETY: the kernel chooses a free address.
        let address = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                length,
                libc::PROT_READ,
                flags,
                descriptor,
                0,
            )
        };
        match address {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            _ => Ok(Self { address, length }),
        }
    }

    /// The device and inode that `maps` shows. On overlayfs they can differ from those of `stat`.
    fn read_file_id(&self) -> Result<String> {
        let maps = fs_err::read("/proc/self/maps")?;
        let mapping = parse_mappings(&String::from_utf8_lossy(&maps))
            .find(|(_, mapping)| mapping.start_address == self.address.addr());
        Ok(mapping.context("/proc/self/maps lacks a mapping")?.0)
    }

    /// Whether a page is present in another mapping too (proc_pid_pagemap(5)).
    fn has_shared_page(&self) -> io::Result<bool> {
        const PRESENT: u64 = 1 << 63;
        const EXCLUSIVELY_MAPPED: u64 = 1 << 56;
        // SAFETY: the call takes no pointer.
        let page_size = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let mut entries = vec![[0; size_of::<u64>()]; self.length.div_ceil(page_size)];
        let offset = self.address.addr() / page_size * size_of::<u64>();
        let pagemap = open_pagemap()?;
        (pagemap.file()).read_exact_at(entries.as_flattened_mut(), offset as u64)?;
        let is_shared =
            |entry| u64::from_ne_bytes(entry) & (PRESENT | EXCLUSIVELY_MAPPED) == PRESENT;
        Ok(entries.into_iter().any(is_shared))
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        // SAFETY: this is the mapping from `map`, to which there is no reference.
        unsafe { libc::munmap(self.address, self.length) };
    }
}

/// A file capability makes the process non-dumpable, and its `pagemap` then belongs to root
/// (proc_pid(5)). The process is therefore dumpable during the open. The caller locks [`SNAPSHOT`].
fn open_pagemap() -> io::Result<fs_err::File> {
    let was_dumpable = dumpable_behavior()? == DumpableBehavior::Dumpable;
    set_dumpable_behavior(DumpableBehavior::Dumpable)?;
    let result = fs_err::File::open("/proc/self/pagemap");
    if !was_dumpable {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    }
    result
}

/// A line of `/proc/<pid>/maps` (proc_pid_maps(5)).
struct Mapping {
    start_address: usize,
    is_writable: bool,
    is_shared: bool,
}

impl Mapping {
    /// `mprotect` can make a shared mapping writable if it has the flag `mw` (proc_pid_smaps(5)).
    fn can_write(&self, process_id: u32) -> bool {
        let has_write_flag = || {
            let content = fs::read(format!("/proc/{process_id}/smaps")).ok()?;
            let content = String::from_utf8_lossy(&content);
            let prefix = format!("{:08x}-", self.start_address);
            let mut lines = content
                .lines()
                .skip_while(|line| !line.starts_with(&prefix));
            Some(
                lines
                    .find(|line| line.starts_with("VmFlags:"))?
                    .contains(" mw"),
            )
        };
        self.is_shared && (self.is_writable || has_write_flag().unwrap_or(true))
    }
}

/// Yields each mapping of a file with the file's ID, which is its device and inode.
fn parse_mappings(maps: &str) -> impl Iterator<Item = (String, Mapping)> {
    maps.lines().filter_map(|line| {
        let mut fields = line.split_ascii_whitespace();
        let (start_address, _) = fields.next()?.split_once('-')?;
        let permissions = fields.next()?;
        let mapping = Mapping {
            start_address: usize::from_str_radix(start_address, 16).ok()?,
            is_writable: permissions.contains('w'),
            is_shared: permissions.ends_with('s'),
        };
        let (device, inode) = (fields.nth(1)?, fields.next()?);
        (inode != "0").then(|| (format!("{device} {inode}"), mapping))
    })
}
