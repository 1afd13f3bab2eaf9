//! A fleet's certificate authority in a directory, enrolment and renewal, and the networks that certificates assign.
//!
//! [`AuthorityDirectory`] issues, lists and revokes certificates; [`trenza::pki::Authority`] signs them.
//! [`est`] serves such a directory to vehicles, and has their client.
//! [`NetworkClaim`] reads a vehicle's networks from its certificate.

mod directory;
mod error;
pub mod est;
mod files;
mod grants;
mod inventory;
mod networks;
mod signers;
mod token;
mod verifier;

pub use directory::{AuthorityDirectory, IssueRequest, RenewalRequest, Revocation, TokenRequest};
pub use error::{Denial, Error};
pub use files::{Change, PRIVATE_MODE, PUBLIC_MODE, create_parent, read_text, sync_parent};
pub use inventory::Record;
pub use networks::{MAX_NETWORK_COUNT, NetworkClaim, NetworkError, overlaps, parse_network};
pub use token::Token;
