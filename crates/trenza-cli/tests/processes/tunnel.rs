//! The IP tunnel, with unmodified programs on hosts in network namespaces.

mod call;
mod changes;
mod faults;
mod guide;
mod isolation;
mod leaks;
mod network;
mod operation;
mod programs;
mod routing;
mod traffic;
