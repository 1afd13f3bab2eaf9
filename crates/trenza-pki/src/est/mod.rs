//! Enrollment over Secure Transport (RFC 7030, with the encodings of RFC 8951): a server and a client.
//!
//! Beside `cacerts`, `simpleenroll` and `simplereenroll`, the server exchanges revocation lists with gateways.

mod admission;
mod client;
mod messages;
mod server;
mod tls;

pub use client::{Client, ClientError, Enrolment, VehicleKey};
pub use messages::{Bulletin, decode_certificates, decode_request};
pub use server::{Server, ServerOptions};
