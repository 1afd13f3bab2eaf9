//! The messages of an upload stream.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

/// A file is saved, and resumed, in parts of this many bytes. Part of the stored format.
pub const PART_LENGTH: u64 = 1 << 20;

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

    pub fn build_reply(self, reason: impl Display, lacks_space: bool) -> Reply {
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
