//! A fleet's certificate authority in a directory, and the networks that its certificates assign.
//!
//! [`AuthorityDirectory`] issues, lists and revokes certificates; [`trenza::pki::Authority`] signs them.
//! [`NetworkClaim`] reads a vehicle's networks from its certificate.

mod directory;
mod error;
mod files;
mod inventory;
mod networks;

pub use directory::{AuthorityDirectory, IssueRequest, Revocation};
pub use error::Error;
pub use files::Change;
pub use inventory::Record;
pub use networks::{MAX_NETWORK_COUNT, NetworkClaim, NetworkError, overlaps, parse_network};
