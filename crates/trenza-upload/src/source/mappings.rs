//! Writable mappings on an overlay whose upper layer is out of reach, where no lease shows them.

use std::fs::File;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use procfs::process::{MMPermissions, MMapPath, MemoryMap, MemoryMaps, Process, all_processes};
use procfs::{FromBufRead, ProcError, ProcResult};

/// Whether a process that this one may inspect has a shared, writable mapping of `file`.
pub fn has_writable_mapping(file: &File) -> Result<bool> {
    let path = fs_err::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    let inode = file.metadata()?.ino();
    // On overlayfs, `maps` can have another device and inode than `stat`. In another mount
    // namespace it has another directory.
    let writes_file = |map: &MemoryMap| {
        (map.perms).contains(MMPermissions::SHARED | MMPermissions::WRITE)
            && matches!(&map.pathname, MMapPath::Path(other)
                if *other == path || (map.inode == inode && other.file_name() == path.file_name()))
    };
    Ok((all_processes()?.flatten())
        .flat_map(|process| read_maps(&process))
        .any(|maps| maps.iter().any(writes_file)))
}

/// Whether the user `owner` has a process whose mappings this one may not read.
pub fn has_hidden_mappings(owner: u32) -> bool {
    let is_hidden = |process: Process| {
        process.uid().is_ok_and(|uid| uid == owner)
            && matches!(read_maps(&process), Err(ProcError::PermissionDenied(_)))
    };
    all_processes().map_or(true, |processes| processes.flatten().any(is_hidden))
}

/// Unlike [`Process::maps`], this does not fail because some other file's name is not UTF-8.
fn read_maps(process: &Process) -> ProcResult<MemoryMaps> {
    let mut bytes = Vec::new();
    process.open_relative("maps")?.read_to_end(&mut bytes)?;
    MemoryMaps::from_buf_read(String::from_utf8_lossy(&bytes).as_bytes())
}
