//! Checks Trenza's promises from outside, in virtual time or with real processes and sockets.

pub mod scenario;
