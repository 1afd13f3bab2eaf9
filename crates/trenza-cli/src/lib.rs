//! The implementation of the `trenza` command.

#![forbid(unsafe_code)]

mod agent;
mod cert;
mod certificates;
mod check;
mod command;
mod config;
mod connector;
mod control;
mod daemon;
mod demo;
pub mod embedded;
mod emulate;
mod enrol;
mod gateway;
mod parent_process;
mod routing;
mod send_command;
mod status;
mod store_command;

pub use command::run_command_line;
