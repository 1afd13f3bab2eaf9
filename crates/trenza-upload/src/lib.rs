//! File uploads: resumable, verified by hash, and confirmed only once stored durably.
//!
//! `trenza send` and the spool directory both use [`sender`], which talks through the agent's
//! control socket to [`receiver`] on a gateway.

#![deny(unsafe_code)]
#![allow(
    missing_docs,
    rustdoc::private_intra_doc_links,
    reason = "only the programs of this workspace use the crate"
)]

mod admission;
mod block;
mod counters;
mod error;
mod mount_table;
mod name;
mod receiver;
mod sender;
mod sender_check;
mod slots;
mod source;
mod spool;
mod store;
mod store_query;
mod transfer;

use trenza_wire::upload::{FailureKind, Manifest, PART_LENGTH, Reply};

pub use self::counters::UploadCounters;
pub use self::error::UploadError;
pub use self::receiver::UploadReceiver;
pub use self::sender::{AgentAddress, LocalRelay, Sender, UploadEvent};
pub use self::slots::UploadSlots;
pub use self::source::SourceFile;
pub use self::spool::{
    NamePattern, OwnDirectories, Spool, SpoolOptions, ensure_spool_support, sync_spool,
};
pub use self::store::{
    Adoption, StoreClaim, StoreClaims, StoreId, StoreLocation, ensure_store_support,
};
pub use self::store_query::{query_peers, start_store_query};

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

/// The parsers of stored formats, for the fuzz targets.
#[doc(hidden)]
pub mod parsers {
    pub use crate::name::{insert_name_tag, validate_file};
    pub use crate::spool::{SentName, get_original_name};
    pub use crate::store::parse_id_file;
}
