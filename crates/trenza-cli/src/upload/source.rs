//! A local file that is being uploaded, and the checks of whether its producer has finished.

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
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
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
    initial_change_time: (i64, i64),
}

fn get_change_time(metadata: &Metadata) -> (i64, i64) {
    (metadata.ctime(), metadata.ctime_nsec())
}

impl SourceFile {
    pub async fn open(path: &Path) -> Result<Self> {
        let path = path.to_owned();
        spawn_blocking(move || Self::open_blocking(&path)).await?
    }

    pub fn open_blocking(path: &Path) -> Result<Self> {
        let name = path.file_name().context("the path has no file name")?;
        let name = name.to_str().context("the file name is not UTF-8")?;
        // Without O_NONBLOCK, opening a FIFO would wait for a writer.
        let mut options = File::options();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        let file = options.open(path)?;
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
        Ok(hash.finish().as_ref().try_into()?)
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

    /// Fails with [`FileChanged`] if the file has been written since it was opened, or still can be.
    pub fn ensure_finished(&self) -> Result<()> {
        let has_writer = self.has_writer().context(
            "cannot tell whether the file is still being written: the agent must own it or have \
             CAP_LEASE, on a local file system",
        )?;
        ensure!(!has_writer, FileChanged);
        self.ensure_unchanged()
    }

    /// Whether any process has the file open for writing, in which case the kernel refuses a read
    /// lease (fcntl(2)). Fails unless this process owns the file or has `CAP_LEASE`.
    fn has_writer(&self) -> io::Result<bool> {
        /// From `<asm-generic/fcntl.h>`; the libc crate lacks it.
        const F_SETSIG: libc::c_int = 10;
        let run_fcntl = |command, argument: libc::c_int| {
            // SAFETY: the descriptor is open, and these commands take an integer argument.
            match unsafe { libc::fcntl(self.file.as_raw_fd(), command, argument) } {
                -1 => Err(io::Error::last_os_error()),
                _ => Ok(()),
            }
        };
        // A writer that arrives during the lease raises a signal. The default, SIGIO, would
        // terminate the process, whereas SIGURG is ignored.
        run_fcntl(F_SETSIG, libc::SIGURG)?;
        match run_fcntl(libc::F_SETLEASE, libc::F_RDLCK) {
            Ok(()) => run_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| false),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(true),
            Err(error) => Err(error),
        }
    }
}
