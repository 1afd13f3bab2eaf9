//! Checks Trenza's promises from outside, in virtual time or with real processes and sockets.

pub mod bench;
pub mod compare;
pub mod scenario;
mod stack;
