//! File uploads: resumable, verified by hash, and confirmed only once stored durably.
//!
//! `trenza send` and the spool directory both use [`sender`], which talks through the agent's
//! control socket to [`receiver`] on a gateway.

mod counters;
mod mount_table;
mod name;
mod receiver;
pub mod send_command;
mod sender;
mod sender_check;
mod slots;
mod source;
mod spool;
mod store;
pub mod store_command;
mod store_query;
mod transfer;

use std::fmt::Display;

use serde::{Deserialize, Serialize};

pub use self::counters::UploadCounters;
pub use self::receiver::UploadReceiver;
pub use self::sender::LocalRelay;
pub use self::spool::{NamePattern, OwnDirectories, Spool, ensure_spool_support, sync_spool};
pub use self::store::{StoreClaim, StoreClaims, StoreId, ensure_store_support};
pub use self::store_query::start_store_query;

/// A file is saved, and resumed, in parts of this many bytes. Part of the stored format.
const PART_LENGTH: u64 = 1 << 20;
/// The largest file, in bytes.
const MAX_FILE_SIZE: u64 = 64 << 30;
/// Bytes that a gateway buffers for all uploads of one vehicle.
pub const VEHICLE_BUFFER_BUDGET: usize = 16 << 20;
/// What the smallest upload counts against that budget, which bounds the number of uploads.
const MIN_BUFFER_COST: u64 = 128 << 10;
/// An agent's budget for files of several parts, and again for smaller ones. A gateway that still
/// counts streams that the agent has aborted interrupts an attempt, which is then repeated.
pub const AGENT_BUFFER_BUDGET: usize = VEHICLE_BUFFER_BUDGET / 2;

/// What the upload of a file of `size` bytes counts against those budgets.
pub fn compute_buffer_cost(size: u64) -> u32 {
    size.clamp(MIN_BUFFER_COST, PART_LENGTH) as u32
}

/// Describes the file that follows on a stream.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Manifest {
    pub name: String,
    pub size: u64,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
}

impl Manifest {
    /// Whether the sender must wait for a [`Reply::Progress`] that says where to resume.
    pub fn has_several_parts(&self) -> bool {
        self.size > PART_LENGTH
    }
}

/// A message from the gateway. Every variant but `Progress` ends the attempt.
#[derive(Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum Reply {
    /// This many leading bytes are stored durably.
    Progress {
        saved_bytes: u64,
        /// Added by the agent: the leading bytes that the gateway's transport has acknowledged.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        acknowledged_bytes: Option<u64>,
    },
    /// The receipt: the whole file is verified and stored durably under `name`.
    Saved { name: String },
    Failed {
        kind: FailureKind,
        reason: String,
        /// Whether the attempt has waited for space in the store, which a smaller file may find.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        lacks_space: bool,
    },
}

/// On a gateway, an error that carries one of these is not a failure of the store.
#[derive(Debug, thiserror::Error)]
enum Cause {
    #[error("the upload is rejected")]
    Rejected,
    #[error("the transfer was interrupted")]
    Interrupted,
    #[error("other uploads have filled the store")]
    NoSpace,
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
        self.build_reply(reason, false)
    }

    fn build_reply(self, reason: impl Display, lacks_space: bool) -> Reply {
        /// Keeps the reply below the message length limit, even with JSON escapes.
        const MAX_REASON_LENGTH: usize = 600;
        Reply::Failed {
            kind: self,
            lacks_space,
            reason: format!("{reason:#}")
                .chars()
                .take(MAX_REASON_LENGTH)
                .collect(),
        }
    }
}
