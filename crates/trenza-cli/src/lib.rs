//! Support for running the `trenza` command, shared by its demo and its tests.

pub mod allocator;
pub mod testbed;
