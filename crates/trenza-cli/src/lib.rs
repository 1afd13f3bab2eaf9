//! The implementation of the `trenza` command, and support for running it in tests.

mod agent;
pub mod allocator;
mod backoff;
mod boot_id;
mod cert;
mod check;
mod command;
mod config;
mod connector;
mod control;
mod daemon;
mod demo;
pub mod embedded;
mod emulate;
mod gateway;
mod protocol;
mod relay;
mod service;
mod state_file;
mod status;
pub mod testbed;
mod upload;

pub use command::run_command_line;
