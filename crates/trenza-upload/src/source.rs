//! A local file that is being uploaded, and the checks of whether its producer has finished.

pub mod mappings;
mod writers;

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::digest::{self, SHA256};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use trenza_linux::file::check_write_errors;

use self::writers::has_writer;
use super::Manifest;
use super::name::validate_file;
use crate::error::{UploadError, report_change_unless};

/// Bytes in one read.
const CHUNK_LENGTH: u64 = 64 << 10;
/// Bytes hashed in one turn on a blocking thread, so that large files do not hold up other reads.
const HASH_TURN_LENGTH: u64 = 4 << 20;
/// A verification starts again if the ctime changes during it, which `chmod` and `link` also cause.
const MAX_VERIFICATION_COUNT: usize = 3;
/// Delay before a file on which another process has a write lease is opened again.
const LEASE_RETRY_DELAY: Duration = Duration::from_millis(100);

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
    /// The same file in the upper layer of its overlay. It is never read.
    upper_file: Option<Arc<File>>,
    /// Whether no lease shows the file's mappings.
    hides_mappings: bool,
    pub name: String,
    pub fingerprint: Fingerprint,
    /// The ctime when the file was opened, or at the last verification that updates it.
    verified_change_time: (i64, i64),
}

pub fn get_change_time(metadata: &Metadata) -> (i64, i64) {
    (metadata.ctime(), metadata.ctime_nsec())
}

impl SourceFile {
    pub async fn open(path: &Path) -> Result<Self> {
        // Without O_NONBLOCK, opening a FIFO would wait for a writer.
        let mut options = File::options();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        loop {
            let (options, path) = (options.clone(), path.to_owned());
            let try_open = move || match options.open(&path) {
                // This has begun to break a write lease, which takes at most `fs.lease-break-time`.
                Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                result => {
                    Some((result.map_err(Into::into)).and_then(|file| Self::from_file(file, &path)))
                }
            };
            match spawn_blocking(try_open).await? {
                Some(result) => return result,
                None => tokio::time::sleep(LEASE_RETRY_DELAY).await,
            }
        }
    }

    /// Makes [`Self::ensure_finished`] see the mappings of a file on overlayfs.
    pub fn with_upper_file(self, file: Option<File>, hides_mappings: bool) -> Self {
        let upper_file = file.map(Arc::new);
        Self {
            upper_file,
            hides_mappings,
            ..self
        }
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
            upper_file: None,
            hides_mappings: false,
            name: name.to_owned(),
            fingerprint: Fingerprint::from(&metadata),
            verified_change_time: get_change_time(&metadata),
        })
    }

    /// Hashes the content, and calls `on_progress` after each step.
    pub async fn build_manifest(&self, on_progress: impl Fn()) -> Result<Manifest, UploadError> {
        Ok(Manifest {
            name: self.name.clone(),
            size: self.fingerprint.size,
            sha256: self.compute_hash(on_progress).await?,
        })
    }

    /// Fails with [`UploadError::FileChanged`] unless the present content has the hash `sha256`. It reads the
    /// whole file, because no timestamp shows every write through a memory mapping.
    pub async fn verify_content(
        &self,
        sha256: &[u8; 32],
        on_progress: impl Fn(),
    ) -> Result<(), UploadError> {
        self.verify_version(sha256, on_progress).await.map(drop)
    }

    /// Like [`Self::verify_content`], but returns the ctime of the version that it has hashed.
    async fn verify_version(
        &self,
        sha256: &[u8; 32],
        on_progress: impl Fn(),
    ) -> Result<(i64, i64), UploadError> {
        for _ in 0..MAX_VERIFICATION_COUNT {
            let change_time = get_change_time(&self.file.metadata()?);
            report_change_unless(self.compute_hash(&on_progress).await? == *sha256)?;
            if get_change_time(&self.file.metadata()?) == change_time {
                return Ok(change_time);
            }
        }
        Err(UploadError::FileChanged)
    }

    /// Whether the ctime, which no writer can restore, has changed since the file was opened.
    pub fn has_new_change_time(&self) -> io::Result<bool> {
        Ok(get_change_time(&self.file.metadata()?) != self.verified_change_time)
    }

    /// Like [`Self::verify_content`], but also fails if the file has a writer. The lease comes first, so
    /// that the hash covers every write of a writer that ends during it.
    pub async fn verify_finished_content(&mut self, sha256: &[u8; 32]) -> Result<(), UploadError> {
        let source = self.clone();
        tokio::task::spawn_blocking(move || source.ensure_finished()).await??;
        self.verified_change_time = self.verify_version(sha256, || ()).await?;
        Ok(())
    }

    pub fn get_verified_change_time(&self) -> (i64, i64) {
        self.verified_change_time
    }

    /// Like [`Self::verify_content`], but only if the ctime has changed since its last success.
    pub async fn verify_if_changed(
        &mut self,
        sha256: &[u8; 32],
        on_progress: impl Fn(),
    ) -> Result<(), UploadError> {
        let change_time = get_change_time(&self.file.metadata()?);
        if change_time != self.verified_change_time {
            self.verify_content(sha256, on_progress).await?;
            self.verified_change_time = change_time;
        }
        Ok(())
    }

    async fn compute_hash(&self, on_progress: impl Fn()) -> Result<[u8; 32], UploadError> {
        let size = self.fingerprint.size;
        let mut hash = digest::Context::new(&SHA256);
        for start in (0..size).step_by(HASH_TURN_LENGTH as usize) {
            let source = self.clone();
            let hash_turn = move || {
                let end = size.min(start + HASH_TURN_LENGTH);
                for offset in (start..end).step_by(CHUNK_LENGTH as usize) {
                    hash.update(&source.read_chunk_blocking(offset)?);
                }
                Ok::<_, UploadError>(hash)
            };
            hash = spawn_blocking(hash_turn).await??;
            on_progress();
        }
        let source = self.clone();
        spawn_blocking(move || source.ensure_end_of_file()).await??;
        Ok(hash.finish().as_ref().try_into()?)
    }

    /// Files of procfs, and of some FUSE and network file systems, are longer than `stat` reports.
    fn ensure_end_of_file(&self) -> Result<(), UploadError> {
        let size = self.fingerprint.size;
        let extra_length = self.file.read_at(&mut [0], size)?;
        self.ensure_unchanged()?;
        if extra_length > 0 {
            return Err(anyhow!(
                "the file has more than its reported size of {size} bytes; send a copy of it"
            )
            .into());
        }
        Ok(())
    }

    /// Reads the chunk at `offset`. It fails with [`UploadError::FileChanged`] rather than return a chunk of a
    /// file that has grown, so that the gateway never completes a truncated copy.
    pub async fn read_chunk(&self, offset: u64) -> Result<Vec<u8>, UploadError> {
        let source = self.clone();
        spawn_blocking(move || source.read_chunk_blocking(offset)).await?
    }

    pub fn read_chunk_blocking(&self, offset: u64) -> Result<Vec<u8>, UploadError> {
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
        check_write_errors(&self.file)
    }

    pub fn read_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn ensure_unchanged(&self) -> Result<(), UploadError> {
        let fingerprint = Fingerprint::from(&self.file.metadata()?);
        report_change_unless(fingerprint == self.fingerprint)?;
        Ok(())
    }

    /// Fails with [`UploadError::FileChanged`] if `metadata` describes another file.
    pub fn ensure_same_file(&self, metadata: &Metadata) -> Result<(), UploadError> {
        let get_id = |metadata: &Metadata| (metadata.dev(), metadata.ino());
        report_change_unless(get_id(metadata) == get_id(&self.file.metadata()?))?;
        Ok(())
    }

    /// Fails with [`UploadError::FileChanged`] if the file has been written since it was opened, or still can be.
    pub fn ensure_finished(&self) -> Result<(), UploadError> {
        for file in [&self.file].into_iter().chain(&self.upper_file) {
            report_change_unless(!has_writer(file)?)?;
        }
        if self.hides_mappings {
            report_change_unless(!mappings::has_writable_mapping(&self.file)?)?;
        }
        self.ensure_unchanged()
    }
}
