//! Multipath QUIC for tokio.

#![deny(unsafe_code)]

pub mod io;
pub mod receipt;
