//! Tests that run real `trenza` processes.

mod crash;
mod demo;
mod emulate;
mod link_faults;
mod support;
