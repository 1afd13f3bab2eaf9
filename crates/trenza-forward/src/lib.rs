//! TCP and UDP forwarding: the relays of both ends, and the connections to services.

#![forbid(unsafe_code)]
#![allow(
    missing_docs,
    rustdoc::private_intra_doc_links,
    reason = "only the programs of this workspace use the crate"
)]

pub mod relay;
pub mod service;
