//! The file that makes a directory a store.
//!
//! Invariant: it is valid only as the inode that was written, in the directory that it was written
//! for. No copy of the files, complete or not, is therefore a store.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{AtFlags, OFlags, utimensat};
use serde::{Deserialize, Serialize};

use super::file_handle::FileHandle;
use super::origin::{ORIGIN_FILE_NAME, ORIGIN_PATH, OriginTime};
use super::record::StoreRecord;
use super::root_directory::RootDirectory;
use super::{CURRENT_TIMESTAMPS, METADATA_DIRECTORY, create_staged_file, ignore_not_found};
use crate::store::claim::StoreId;

pub const ID_FILE_PATH: &str = ".trenza/store.json";
const ID_FILE_NAME: &str = "store.json";
const VERSION: u32 = 1;
/// Holds 30,000 ancestors.
const MAX_LENGTH: u64 = 1 << 20;

/// Identifies an inode within its file system.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
pub struct InodeId {
    inode: u64,
    birth_time: Option<Duration>,
}

impl InodeId {
    pub fn new(metadata: &Metadata) -> Self {
        let birth_time = metadata.created().ok();
        Self {
            inode: metadata.ino(),
            birth_time: birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        }
    }

    /// Only some clients of a network file system may report birth times.
    pub fn matches(&self, other: &Self) -> bool {
        self.inode == other.inode
            && (self.birth_time.zip(other.birth_time)).is_none_or(|(left, right)| left == right)
    }
}

#[derive(Deserialize, Serialize)]
pub struct Content {
    version: u32,
    pub store: StoreId,
    file: InodeId,
    /// A copy that consists of hard links has the same `file`.
    directory: InodeId,
    /// That of this file, for a reader without birth times.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    handle: Option<FileHandle>,
    /// For a reader without a comparable handle either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_time: Option<OriginTime>,
}

pub enum IdFile {
    Absent,
    /// Truncated, damaged, or of an unknown version.
    Invalid,
    Copied(StoreId),
    Valid(StoreId),
}

pub fn parse_id_file(bytes: &[u8]) -> Option<Content> {
    let content = serde_json::from_slice::<Content>(bytes).ok()?;
    (content.version == VERSION).then_some(content)
}

/// `record` has the handle that this host has seen, which the file itself may lack.
pub fn read_id_file(root: &RootDirectory, record: &StoreRecord) -> io::Result<IdFile> {
    let Some(file) = ignore_not_found(root.open_entry(ID_FILE_PATH, OFlags::RDONLY))? else {
        return Ok(IdFile::Absent);
    };
    let (file_id, mut bytes) = (InodeId::new(&file.metadata()?), Vec::new());
    (&file).take(MAX_LENGTH).read_to_end(&mut bytes)?;
    let Some(content) = parse_id_file(&bytes) else {
        return Ok(IdFile::Invalid);
    };
    let has_birth_times = content.file.birth_time.and(file_id.birth_time).is_some();
    let is_original = content.file.matches(&file_id)
        && content.directory.matches(&root.id.inode_id)
        && (has_birth_times || is_original_without_birth_times(root, &file, &content, record)?);
    Ok(match is_original {
        true => IdFile::Valid(content.store),
        false => IdFile::Copied(content.store),
    })
}

/// Prefers a handle, because a change of the store's owner or modes also changes the origin time.
fn is_original_without_birth_times(
    root: &RootDirectory,
    file: &File,
    content: &Content,
    record: &StoreRecord,
) -> io::Result<bool> {
    if let Some(handle) = FileHandle::read(file) {
        let mut handles = (content.handle.iter())
            .chain(record.get_id_file_handle(&content.store))
            .filter(|other| other.is_comparable_to(&handle))
            .peekable();
        if handles.peek().is_some() {
            return Ok(handles.all(|other| *other == handle));
        }
    }
    match content
        .origin_time
        .or(record.get_origin_time(&content.store))
    {
        Some(time) => Ok(OriginTime::read(root)?.is_some_and(|other| other.matches(time))),
        None => Ok(true),
    }
}

pub fn read_id_file_handle(root: &RootDirectory) -> Option<FileHandle> {
    FileHandle::read(&root.open_entry(ID_FILE_PATH, OFlags::RDONLY).ok()?)
}

#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// Keeps an existing file, so that nodes which start together agree on one ID.
    Create,
    Replace,
    /// Replaces the file with one that is valid nowhere, and so makes the directory a mere copy.
    Retire,
}

/// Writes the file atomically and durably, and returns it.
pub fn write_id_file(root: &RootDirectory, store: &StoreId, mode: WriteMode) -> io::Result<File> {
    root.create_directories(METADATA_DIRECTORY.as_ref())?;
    let directory = root.open_subdirectory(METADATA_DIRECTORY)?;
    let mut staged = create_staged_file(&directory.join(""))?;
    let file_id = InodeId::new(&staged.as_file().metadata()?);
    let content = Content {
        version: VERSION,
        store: store.clone(),
        file: file_id,
        directory: match mode {
            WriteMode::Retire => file_id,
            _ => root.id.inode_id,
        },
        handle: FileHandle::read(staged.as_file()).filter(FileHandle::is_host_independent),
        origin_time: match mode {
            WriteMode::Retire => None,
            _ => OriginTime::read_or_create(root)?,
        },
    };
    let text = serde_json::to_string(&content)? + "\n";
    staged.as_file_mut().write_all(text.as_bytes())?;
    staged.as_file().sync_all()?;
    let path = directory.join(ID_FILE_NAME);
    let file = match mode {
        WriteMode::Create => match std::fs::hard_link(staged.path(), path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => staged.into_file(),
        },
        _ => staged.persist(path)?,
    };
    root.sync_directories(METADATA_DIRECTORY).map(|()| file)
}

/// Keeps the file and that of the origin from a cleanup job that deletes files by their age.
pub fn renew_id_file_times(root: &RootDirectory) {
    for (path, name) in [
        (METADATA_DIRECTORY, ID_FILE_NAME),
        (ORIGIN_PATH, ORIGIN_FILE_NAME),
    ] {
        if let Ok(directory) = root.open_entry(path, OFlags::DIRECTORY) {
            let _ = utimensat(
                directory,
                name,
                &CURRENT_TIMESTAMPS,
                AtFlags::SYMLINK_NOFOLLOW,
            );
        }
    }
}
