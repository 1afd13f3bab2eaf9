//! The system calls of Trenza's programs, behind safe functions.

#![allow(
    missing_docs,
    rustdoc::private_intra_doc_links,
    reason = "only the programs of this workspace use the crate"
)]

pub mod allocator;
pub mod boot_id;
pub mod descriptors;
pub mod exec;
pub mod file;
pub mod isolation;
pub mod listener;
pub mod peer_socket;
pub mod segment_filter;
pub mod socket;
pub mod state_file;
pub mod tcp_info;
pub mod thread;
pub mod trusted_path;
