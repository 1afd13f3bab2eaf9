//! What Trenza's programs say to each other: requests, control messages and status.

#![forbid(unsafe_code)]
#![allow(
    missing_docs,
    rustdoc::private_intra_doc_links,
    reason = "only the programs of this workspace use the crate"
)]

pub mod backoff;
pub mod connector;
pub mod control;
pub mod control_socket;
pub mod protocol;
pub mod status;
pub mod upload;
pub mod values;
