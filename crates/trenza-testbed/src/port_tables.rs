//! Keeps a test from finding or leaving the tables of UDP source ports that processes share.

use std::fmt::Display;

/// Removes the tables of a source address or of a network namespace, when it is created and dropped.
#[derive(Debug)]
pub struct PortTableGuard {
    name_part: String,
}

impl PortTableGuard {
    /// `owner` is the address, or the namespace's inode number. No other test may be using it.
    pub fn new(owner: impl Display) -> Self {
        let name_part = format!("-{owner}-");
        let guard = Self { name_part };
        guard.remove_tables();
        guard
    }

    fn remove_tables(&self) {
        for entry in std::fs::read_dir("/dev/shm")
            .into_iter()
            .flatten()
            .flatten()
        {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with("trenza-udp-ports-") && name.contains(&self.name_part) {
                let _ = std::fs::remove_file(entry.path());
            }
        }
    }
}

impl Drop for PortTableGuard {
    fn drop(&mut self) {
        self.remove_tables();
    }
}
