//! The errors on which an upload's course depends.
//!
//! Invariant: neither enum implements `std::error::Error`, so no `?` or `context` can turn one into
//! an `anyhow::Error` and hide its variant from the code that matches on it.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};

use anyhow::anyhow;
use trenza_wire::upload::{FailureKind, Reply};

/// Why the sending side has not completed a file.
#[derive(Debug)]
pub enum UploadError {
    /// The file was modified after its upload began, or still has a writer.
    FileChanged,
    /// The file is tried again as soon as a slot is free, since the store's failure may have ended.
    SlotReleased,
    Other(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for UploadError {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

impl Display for UploadError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::FileChanged => "the file changed during the upload",
            Self::SlotReleased => {
                "the store has failed or has no space for the file, and other files wait"
            }
            Self::Other(error) => return write!(formatter, "{error:#}"),
        })
    }
}

/// Fails with [`UploadError::FileChanged`] unless `is_unchanged`.
pub fn report_change_unless(is_unchanged: bool) -> Result<(), UploadError> {
    is_unchanged.then_some(()).ok_or(UploadError::FileChanged)
}

/// Why an attempt on the receiving side gives no receipt.
#[derive(Debug)]
pub enum SaveError {
    /// No attempt with this file can succeed.
    Rejected(anyhow::Error),
    /// The store has not failed, and the sender resumes soon.
    Interrupted(anyhow::Error),
    /// The attempt has waited for space that other uploads hold.
    NoSpace(anyhow::Error),
    /// The stored bytes are wrong, or unreadable with this error. They must be deleted.
    Damaged(Option<io::Error>),
    /// The disk, a quota or the vehicle's share is full.
    DiskFull(io::Error),
    /// Any other failure of the store.
    Store(anyhow::Error),
}

/// A failure in the store that concerns only the name of one file or vehicle.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NameConflict(pub String);

/// The store has room for the file, but its vehicle already holds its share.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ShareExceeded(pub String);

impl SaveError {
    /// Returns the reply for the sender, and the error's whole chain for the log.
    pub fn into_reply(self) -> (Reply, String) {
        const MISMATCH_REASON: &str = "the content does not match its SHA-256 hash";
        let lacks_space = matches!(self, Self::NoSpace(_));
        let (kind, error) = match self {
            Self::Rejected(error) => (
                FailureKind::Rejected,
                error.context("the upload is rejected"),
            ),
            Self::Interrupted(error) => (
                FailureKind::Interrupted,
                error.context("the transfer was interrupted"),
            ),
            Self::NoSpace(error) => (
                FailureKind::Interrupted,
                error.context("other uploads have filled the store"),
            ),
            Self::Damaged(None) => (FailureKind::NotStored, anyhow!(MISMATCH_REASON)),
            Self::Damaged(Some(error)) => (
                FailureKind::NotStored,
                anyhow!(error).context(MISMATCH_REASON),
            ),
            Self::DiskFull(error) => (FailureKind::NotStored, error.into()),
            Self::Store(error) => (FailureKind::NotStored, error),
        };
        (
            kind.build_reply(error.root_cause(), lacks_space),
            format!("{error:#}"),
        )
    }
}

impl From<io::Error> for SaveError {
    fn from(error: io::Error) -> Self {
        match is_disk_full(&error) {
            true => Self::DiskFull(error),
            false => Self::Store(error.into()),
        }
    }
}

macro_rules! convert_to_store_failure {
    ($($source:ty),*) => {$(
        impl From<$source> for SaveError {
            fn from(error: $source) -> Self {
                Self::Store(error.into())
            }
        }
    )*};
}

convert_to_store_failure!(
    anyhow::Error,
    object_store::Error,
    object_store::path::Error,
    tokio::sync::AcquireError,
    tokio::task::JoinError
);

pub fn is_disk_full(error: &io::Error) -> bool {
    [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&error.kind())
}
