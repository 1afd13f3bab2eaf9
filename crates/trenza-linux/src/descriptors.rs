//! Keeps the last file descriptors for the connections that matter most.

use std::os::fd::{AsFd, AsRawFd};

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};

/// Each priority leaves this fraction of `RLIMIT_NOFILE` to the next higher one.
const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE: u64 = 256;

/// The discriminant is the number of reserves that stay free. The last is for files and links.
#[derive(Clone, Copy)]
pub enum Priority {
    Realtime = 1,
    /// The control socket and `metrics_listen`.
    Management = 2,
    Standard = 3,
}

pub fn read_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The number of descriptors that each priority leaves to the next higher one.
pub fn compute_reserve() -> u64 {
    (read_limit() / RESERVE_DIVISOR).min(MAX_RESERVE)
}

/// Whether a new socket of `priority` would get a descriptor now.
pub fn has_free_descriptor(priority: Priority) -> bool {
    let duplicate = std::io::stdin().as_fd().try_clone_to_owned();
    duplicate.is_ok_and(|each| check_descriptor(&each, priority).is_ok())
}

/// Fails if a new `socket` has taken a descriptor that is reserved for a higher priority.
pub fn check_descriptor(socket: &impl AsRawFd, priority: Priority) -> Result<()> {
    let limit = read_limit();
    let reserve = compute_reserve() * priority as u64;
    // A new descriptor has the lowest free number, so all below it are in use.
    let used_count = socket.as_raw_fd() as u64;
    ensure!(
        used_count + reserve < limit,
        "{used_count} file descriptors are in use, and RLIMIT_NOFILE is {limit}"
    );
    Ok(())
}
