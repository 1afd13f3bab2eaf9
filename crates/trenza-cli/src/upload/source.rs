//! A local file that is being uploaded, and the checks of whether its producer has finished.

mod mappings;
mod writers;

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{self, SHA256};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use self::mappings::{MappedAccess, find_mapped_access};
pub use self::writers::is_on_overlayfs;
use self::writers::{has_other_descriptor, has_writer, is_open_for_writing};
use super::Manifest;
use super::name::validate_file;

/// Bytes in one read.
const CHUNK_LENGTH: u64 = 64 << 10;
/// Bytes hashed in one turn on a blocking thread, so that large files do not hold up other reads.
const HASH_TURN_LENGTH: u64 = 4 << 20;
/// A verification starts again if the ctime changes during it, which `chmod` and `link` also cause.
const MAX_VERIFICATION_COUNT: usize = 3;

/// The file was modified after its upload began.
#[derive(Debug, thiserror::Error)]
#[error("the file changed during the upload")]
pub struct FileChanged;

/// Survives a rename and a new mount of the disk. Most writes change it, but not one through a
/// memory mapping, or one whose writer restores the mtime. Part of the spool's stored format.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Fingerprint {
    pub size: u64,
    pub modified: (i64, i64),
}

impl From<&Metadata> for Fingerprint {
    fn from(metadata: &Metadata) -> Self {
        Self {
            size: metadata.size(),
            modified: (metadata.mtime(), metadata.mtime_nsec()),
        }
    }
}

/// An open regular file with a valid name.
#[derive(Clone)]
pub struct SourceFile {
    file: Arc<File>,
    pub name: String,
    pub fingerprint: Fingerprint,
    /// The ctime when the file was opened, or at the last [`Self::verify_if_changed`].
    initial_change_time: (i64, i64),
}

pub fn get_change_time(metadata: &Metadata) -> (i64, i64) {
    (metadata.ctime(), metadata.ctime_nsec())
}

impl SourceFile {
    pub async fn open(path: &Path) -> Result<Self> {
        // Without O_NONBLOCK, opening a FIFO would wait for a writer.
        let mut options = File::options();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        let path = path.to_owned();
        spawn_blocking(move || Self::from_file(options.open(&path)?, &path)).await?
    }

    /// Only the last component of `path` is used, as the name.
    pub fn from_file(file: File, path: &Path) -> Result<Self> {
        let name = path.file_name().context("the path has no file name")?;
        let name = name.to_str().context("the file name is not UTF-8")?;
        let metadata = file.metadata()?;
        ensure!(metadata.is_file(), "not a regular file");
        validate_file(name, metadata.size())?;
        Ok(Self {
            file: Arc::new(file),
            name: name.to_owned(),
            fingerprint: Fingerprint::from(&metadata),
            initial_change_time: get_change_time(&metadata),
        })
    }

    /// Hashes the content, and calls `on_progress` after each step.
    pub async fn build_manifest(&self, on_progress: impl Fn()) -> Result<Manifest> {
        Ok(Manifest {
            name: self.name.clone(),
            size: self.fingerprint.size,
            sha256: self.compute_hash(on_progress).await?,
        })
    }

    /// Fails with [`FileChanged`] unless the present content has the hash `sha256`. It reads the
    /// whole file, because no timestamp shows every write through a memory mapping.
    pub async fn verify_content(&self, sha256: &[u8; 32], on_progress: impl Fn()) -> Result<()> {
        for _ in 0..MAX_VERIFICATION_COUNT {
            let change_time = get_change_time(&self.file.metadata()?);
            ensure!(
                self.compute_hash(&on_progress).await? == *sha256,
                FileChanged
            );
            if get_change_time(&self.file.metadata()?) == change_time {
                return Ok(());
            }
        }
        Err(FileChanged.into())
    }

    /// Whether the ctime, which no writer can restore, has changed since the file was opened.
    pub fn has_new_change_time(&self) -> io::Result<bool> {
        Ok(get_change_time(&self.file.metadata()?) != self.initial_change_time)
    }

    /// For a change of the ctime before the first hash.
    pub fn update_change_time(&mut self) -> io::Result<()> {
        self.initial_change_time = get_change_time(&self.file.metadata()?);
        Ok(())
    }

    /// Like [`Self::verify_content`], but only if the ctime has changed since its last success.
    pub async fn verify_if_changed(
        &mut self,
        sha256: &[u8; 32],
        on_progress: impl Fn(),
    ) -> Result<()> {
        let change_time = get_change_time(&self.file.metadata()?);
        if change_time != self.initial_change_time {
            self.verify_content(sha256, on_progress).await?;
            self.initial_change_time = change_time;
        }
        Ok(())
    }

    async fn compute_hash(&self, on_progress: impl Fn()) -> Result<[u8; 32]> {
        let size = self.fingerprint.size;
        let mut hash = digest::Context::new(&SHA256);
        for start in (0..size).step_by(HASH_TURN_LENGTH as usize) {
            let source = self.clone();
            let hash_turn = move || {
                let end = size.min(start + HASH_TURN_LENGTH);
                for offset in (start..end).step_by(CHUNK_LENGTH as usize) {
                    hash.update(&source.read_chunk_blocking(offset)?);
                }
                anyhow::Ok(hash)
            };
            hash = spawn_blocking(hash_turn).await??;
            on_progress();
        }
        let source = self.clone();
        spawn_blocking(move || source.ensure_end_of_file()).await??;
        Ok(hash.finish().as_ref().try_into()?)
    }

    /// Files of procfs, and of some FUSE and network file systems, are longer than `stat` reports.
    fn ensure_end_of_file(&self) -> Result<()> {
        let size = self.fingerprint.size;
        let extra_length = self.file.read_at(&mut [0], size)?;
        self.ensure_unchanged()?;
        ensure!(
            extra_length == 0,
            "the file has more than its reported size of {size} bytes; send a copy of it"
        );
        Ok(())
    }

    /// Reads the chunk at `offset`. It fails with [`FileChanged`] rather than return a chunk of a
    /// file that has grown, so that the gateway never completes a truncated copy.
    pub async fn read_chunk(&self, offset: u64) -> Result<Vec<u8>> {
        let source = self.clone();
        spawn_blocking(move || source.read_chunk_blocking(offset)).await?
    }

    fn read_chunk_blocking(&self, offset: u64) -> Result<Vec<u8>> {
        let mut chunk = vec![0; CHUNK_LENGTH.min(self.fingerprint.size - offset) as usize];
        let result = self.file.read_exact_at(&mut chunk, offset);
        self.ensure_unchanged()?;
        result?;
        Ok(chunk)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    /// Fails if a write of the file's pages has failed, which a `syncfs` may have reported with an
    /// earlier batch. Unlike [`Self::sync`], it costs no flush of the disk.
    pub fn check_writeback(&self) -> io::Result<()> {
        let (descriptor, flags) = (self.file.as_raw_fd(), libc::SYNC_FILE_RANGE_WAIT_BEFORE);
        // SAFETY: the descriptor is open, and the call takes no pointer.
        match unsafe { libc::sync_file_range(descriptor, 0, 0, flags) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    pub fn read_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn ensure_unchanged(&self) -> Result<()> {
        let fingerprint = Fingerprint::from(&self.file.metadata()?);
        ensure!(fingerprint == self.fingerprint, FileChanged);
        Ok(())
    }

    /// Fails with [`FileChanged`] if `metadata` describes another file.
    pub fn ensure_same_file(&self, metadata: &Metadata) -> Result<()> {
        let get_id = |metadata: &Metadata| (metadata.dev(), metadata.ino());
        ensure!(
            get_id(metadata) == get_id(&self.file.metadata()?),
            FileChanged
        );
        Ok(())
    }

    pub fn is_on_overlayfs(&self) -> io::Result<bool> {
        is_on_overlayfs(&self.file)
    }

    pub fn is_open_for_writing(&self) -> io::Result<bool> {
        is_open_for_writing(&self.file)
    }

    /// Returns the file with its present fingerprint. Fails with [`FileChanged`] if it is unfinished.
    pub fn open_present_version(&self) -> Result<Self> {
        let version = Self::from_file(self.file.try_clone()?, self.name.as_ref())?;
        version.ensure_finished().map(|()| version)
    }

    /// Writes the present content to `output`, and returns its hash. Fails with [`FileChanged`] if that
    /// content is unfinished.
    pub fn copy_present_version(&self, output: &File) -> Result<[u8; 32]> {
        let version = self.open_present_version()?;
        let mut hash = digest::Context::new(&SHA256);
        for offset in (0..version.fingerprint.size).step_by(CHUNK_LENGTH as usize) {
            let chunk = version.read_chunk_blocking(offset)?;
            hash.update(&chunk);
            output.write_all_at(&chunk, offset)?;
        }
        version.ensure_finished()?;
        ensure!(!version.has_new_change_time()?, FileChanged);
        Ok(hash.finish().as_ref().try_into()?)
    }

    pub fn has_other_descriptor(&self) -> io::Result<bool> {
        has_other_descriptor(&self.file)
    }

    /// Whether the file is on overlayfs, and mapped by visible processes that cannot write it.
    pub fn has_mapped_reader(&self) -> Result<bool> {
        Ok(self.is_on_overlayfs()? && find_mapped_access(&self.file)? == MappedAccess::Read)
    }

    /// Makes this and all its clones read through `file`, which must be the same inode.
    pub fn replace_descriptor(&self, file: File) -> io::Result<()> {
        // SAFETY: both descriptors are open, and the second stays open and keeps its owner.
        let result =
            unsafe { libc::dup3(file.as_raw_fd(), self.file.as_raw_fd(), libc::O_CLOEXEC) };
        Ok(nix::errno::Errno::result(result).map(drop)?)
    }

    /// Waits until [`Self::ensure_finished`] detects every writer that exists now.
    pub async fn wait_for_writer_detection(&self) -> io::Result<()> {
        if is_on_overlayfs(&self.file)? {
            mappings::expire_snapshot().await;
        }
        Ok(())
    }

    /// Fails with [`FileChanged`] if the file has been written since it was opened, or still can be.
    pub fn ensure_finished(&self) -> Result<()> {
        ensure!(!has_writer(&self.file)?, FileChanged);
        self.ensure_unchanged()
    }
}
