//! File uploads: resumable, verified by hash, and confirmed only once stored durably.
//!
//! `trenza send` and the spool directory both use [`sender`], which talks through the agent's
//! control socket to [`receiver`] on a gateway.

mod receiver;
pub mod send_command;
mod sender;
mod source;
mod spool;
mod store;

use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub use self::receiver::UploadReceiver;
pub use self::spool::Spool;
use crate::status::UploadStatus;

/// A file is saved, and resumed, in parts of this many bytes. Part of the stored format.
const PART_LENGTH: u64 = 1 << 20;
/// The largest file, in bytes.
const MAX_FILE_SIZE: u64 = 64 << 30;
/// `NAME_MAX` of common file systems.
const MAX_NAME_LENGTH: usize = 255;
/// Bytes that a gateway buffers for all uploads of one vehicle.
pub const VEHICLE_BUFFER_BUDGET: usize = 16 << 20;
/// What the smallest upload counts against that budget, which bounds the number of uploads.
const MIN_BUFFER_COST: u64 = 128 << 10;
/// Files that one sender uploads at once, so that small ones do not each wait a round trip.
const CONCURRENT_FILE_COUNT: usize = 64;

/// Describes the file that follows on a stream.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Manifest {
    pub name: String,
    pub size: u64,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
}

impl Manifest {
    /// What the upload counts against [`VEHICLE_BUFFER_BUDGET`].
    pub fn get_buffer_cost(&self) -> u32 {
        self.size.clamp(MIN_BUFFER_COST, PART_LENGTH) as u32
    }

    /// Whether the sender must wait for a [`Reply::Progress`] that says where to resume.
    fn has_several_parts(&self) -> bool {
        self.size > PART_LENGTH
    }
}

/// Checks the limits on a file, so that its name is one path segment in every store.
fn validate_file(name: &str, size: u64) -> Result<()> {
    ensure!(
        size <= MAX_FILE_SIZE,
        "file size {size} exceeds the limit of {MAX_FILE_SIZE} bytes"
    );
    let is_segment = (1..=MAX_NAME_LENGTH).contains(&name.len())
        && !matches!(name, "." | "..")
        && !name.contains(|character: char| character == '/' || character.is_control());
    ensure!(
        is_segment,
        "file name {name:?} must have 1 to {MAX_NAME_LENGTH} bytes, no '/' and no control \
         character, and must not be \".\" or \"..\""
    );
    // object_store reserves "#1" for its temporary files, and reads "c:" and "c|" as a drive.
    let without_digits = name.trim_end_matches(|character: char| character.is_ascii_digit());
    let is_reserved = without_digits.len() < name.len() && without_digits.ends_with('#');
    ensure!(
        !is_reserved && !name.ends_with([':', '|']),
        "file name {name:?} must not end with ':', '|', or '#' followed by digits"
    );
    Ok(())
}

/// Turns "a.txt" into "a.TAG.txt", shortening the name where the length limit requires it.
fn insert_name_tag(name: &str, tag: &str) -> String {
    const MAX_EXTENSION_LENGTH: usize = 16;
    let dot = name.rfind('.');
    let dot = dot.filter(|&dot| dot > 0 && name.len() - dot <= MAX_EXTENSION_LENGTH);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    let stem_length = stem.floor_char_boundary(MAX_NAME_LENGTH - extension.len() - tag.len() - 1);
    format!("{}.{tag}{extension}", &stem[..stem_length])
}

/// A message from the gateway. Every variant but `Progress` ends the attempt.
#[derive(Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum Reply {
    /// This many leading bytes are stored durably.
    Progress {
        saved_bytes: u64,
    },
    /// The receipt: the whole file is verified and stored durably under `name`.
    Saved {
        name: String,
    },
    Failed {
        kind: FailureKind,
        reason: String,
    },
}

/// Whether another attempt may succeed.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// The transfer was cut off; resume soon.
    Interrupted,
    /// The store failed, as on a full disk, or the content did not match its hash; retry later.
    NotStored,
    /// This file is not accepted.
    Rejected,
}

impl FailureKind {
    pub fn with_reason(self, reason: impl Display) -> Reply {
        /// Keeps the reply below the message length limit, even with JSON escapes.
        const MAX_REASON_LENGTH: usize = 600;
        Reply::Failed {
            kind: self,
            reason: format!("{reason:#}")
                .chars()
                .take(MAX_REASON_LENGTH)
                .collect(),
        }
    }
}

/// The counters behind [`UploadStatus`].
#[derive(Default)]
pub struct UploadCounters {
    active_count: AtomicU64,
    saved_count: AtomicU64,
    saved_bytes: AtomicU64,
    failed_attempt_count: AtomicU64,
}

impl UploadCounters {
    pub fn record_start(&self) {
        self.active_count.fetch_add(1, Relaxed);
    }

    pub fn record_end(&self, size: u64, reply: &Reply) {
        self.active_count.fetch_sub(1, Relaxed);
        if let Reply::Saved { .. } = reply {
            self.saved_count.fetch_add(1, Relaxed);
            self.saved_bytes.fetch_add(size, Relaxed);
        } else {
            self.failed_attempt_count.fetch_add(1, Relaxed);
        }
    }

    pub fn take_snapshot(&self) -> UploadStatus {
        UploadStatus {
            active_count: self.active_count.load(Relaxed),
            saved_count: self.saved_count.load(Relaxed),
            saved_bytes: self.saved_bytes.load(Relaxed),
            failed_attempt_count: self.failed_attempt_count.load(Relaxed),
        }
    }
}
