//! A bounded history of vehicles' events, which processes copy from each other.
//!
//! Each process appends to a log of its own. A [`History`] holds the records of any number of logs,
//! and a cursor for each. Two processes converge by [reading](History::read_log) what lies beyond
//! the other's cursors, so nothing is marked as delivered, and a lost store is filled again.
//!
//! Invariants:
//! - An append takes only a short lock and never waits for the disk. Records stay in a bounded buffer
//!   until a transaction has stored them, and every read includes that buffer.
//! - A cursor covers only records that the history has, or that its limits have removed. So a copy
//!   [waits](History::wait_for_capacity) while the buffer is filled, a failed read is an error, and
//!   the loss of the file begins a new [generation](History::get_generation) without cursors.
//!   A peer's cursors of a vehicle's logs count only [after all of its logs](SourceCursors).

mod buffer;
mod database;
mod history;
mod own_log;
mod record;
mod stalls;
#[cfg(test)]
mod tests;

pub use self::database::DatabaseError;
pub use self::history::History;
pub use self::record::{Batch, CursorList, Cursors, Options, RETENTION_MS, Record, SourceCursors};
pub use self::stalls::merge_stalls;
