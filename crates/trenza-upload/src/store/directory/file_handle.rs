//! Distinguishes a file from its copy where no birth time does, since file systems reuse inode numbers.

use std::fs::File;

use serde::{Deserialize, Serialize};
use trenza_linux::file::read_file_handle;

/// The result of name_to_handle_at(2).
#[derive(Clone, Deserialize, PartialEq, Serialize)]
pub struct FileHandle {
    /// The `f_type` of statfs(2).
    file_system_type: u32,
    kind: i32,
    #[serde(with = "hex")]
    bytes: Vec<u8>,
}

impl FileHandle {
    /// `None` if the file system has no handles that outlast its mount, as with FUSE.
    pub fn read(file: &File) -> Option<Self> {
        let file_system_type = rustix::fs::fstatfs(file).ok()?.f_type as u32;
        let (kind, bytes) = read_file_handle(file).ok()?;
        (file_system_type != libc::FUSE_SUPER_MAGIC as u32).then_some(Self {
            file_system_type,
            kind,
            bytes,
        })
    }

    /// The handle of an NFS client depends on its protocol version and on the export.
    pub fn is_host_independent(&self) -> bool {
        self.file_system_type != libc::NFS_SUPER_MAGIC as u32
    }

    /// An NFS server and its client have different handles for one file.
    pub fn is_comparable_to(&self, other: &Self) -> bool {
        self.file_system_type == other.file_system_type
    }
}
