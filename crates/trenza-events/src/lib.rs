//! A bounded history of vehicles' events, which processes copy from each other.
//!
//! Each process appends to a log of its own. A [`History`] holds the records of any number of logs,
//! and a cursor for each. Two processes converge by [reading](History::read_log) what lies beyond
//! the other's cursors, so nothing is marked as delivered, and a lost store is filled again.
//!
//! Invariant: an append takes only a short lock and never waits for the disk. Records stay in a
//! bounded buffer until a transaction has stored them, and every read includes that buffer.

mod buffer;
mod database;
mod history;
mod record;
mod stalls;
#[cfg(test)]
mod tests;

pub use self::history::History;
pub use self::record::{Batch, Cursors, Options, RETENTION_MS, Record};
pub use self::stalls::merge_stalls;
