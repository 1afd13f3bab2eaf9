//! Tests that run real `trenza` processes.

mod emulate;
mod support;
