//! The IP tunnel, with unmodified programs on hosts in network namespaces.

mod call;
mod changes;
mod claims;
mod faults;
mod guide;
mod isolation;
mod leaks;
pub mod network;
mod operation;
mod programs;
mod routing;
mod states;
mod traffic;
