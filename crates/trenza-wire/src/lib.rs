//! Messages between Trenza's agent, gateway and connector. This crate does no I/O.

pub mod control;
