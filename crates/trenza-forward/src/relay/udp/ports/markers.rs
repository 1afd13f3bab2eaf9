//! Names the quarters of pools whose owners could not be saved, with empty files that need no disk block.
//!
//! Invariant: while saves fail, each quarter that has an owned port, or will have one next, has a
//! marker. A process that lacks the marker's table treats that whole quarter as owned.

use std::collections::HashSet;
use std::io::{self, Write};
use std::path::Path;

use super::PoolKey;
use super::ownership::{Entry, Owner};
use super::records::RestoredPool;

/// The source address, the service port, the table's ID and the quarter follow it, after commas.
const NAME_PREFIX: &str = "udp-ports-unsaved";

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Marker {
    pub key: PoolKey,
    table_id: u64,
    /// The two lowest bits of the ports. A process prefers one quarter, so the others stay free.
    quarter: u16,
}

impl Marker {
    pub fn for_port(key: PoolKey, table_id: u64, port: u16) -> Self {
        let quarter = port % 4;
        Self {
            key,
            table_id,
            quarter,
        }
    }

    /// Gives all of the quarter's ports to an unknown owner, since the ephemeral range may change.
    pub fn build_pool(self, now_s: u64) -> RestoredPool {
        let ports = (1..=u16::MAX).filter(|port| port % 4 == self.quarter);
        let mut pool = RestoredPool::default();
        pool.table_id = Some(self.table_id);
        (pool.entries).extend(ports.map(|port| (port, Entry::new_released(Owner::UNKNOWN, now_s))));
        pool
    }

    /// The caller syncs the directory.
    pub fn create_file(self, state_directory: &Path) -> io::Result<()> {
        fs_err::File::create(state_directory.join(self.to_name())).map(drop)
    }

    fn to_name(self) -> String {
        let Self {
            key,
            table_id,
            quarter,
        } = self;
        let (address, port) = (key.source_address, key.service_port);
        format!("{NAME_PREFIX},{address},{port},{table_id},{quarter}")
    }

    fn parse_name(name: &str) -> Option<Self> {
        let [NAME_PREFIX, address, port, table_id, quarter] = Vec::from_iter(name.split(','))[..]
        else {
            return None;
        };
        let key = PoolKey::new(address.parse().ok()?, port.parse().ok()?);
        Some(Self::for_port(
            key,
            table_id.parse().ok()?,
            quarter.parse().ok()?,
        ))
    }
}

/// Fails if `state_directory` has no block for a record.
pub fn check_for_space(state_directory: &Path) -> io::Result<()> {
    tempfile::tempfile_in(state_directory)?.write_all(b"\n")
}

/// An unreadable directory has none.
pub fn list_markers(state_directory: &Path) -> HashSet<Marker> {
    let entries = state_directory.read_dir().into_iter().flatten().flatten();
    HashSet::from_iter(entries.filter_map(|entry| Marker::parse_name(entry.file_name().to_str()?)))
}

/// Removes none of the `previous` markers before all of `markers` are durable.
pub fn replace_markers(
    state_directory: &Path,
    previous: &HashSet<Marker>,
    markers: &HashSet<Marker>,
) -> io::Result<()> {
    for marker in markers.difference(previous) {
        marker.create_file(state_directory)?;
    }
    fs_err::File::open(state_directory)?.sync_all()?;
    for marker in previous.difference(markers) {
        // A marker that stays only keeps ports unused after the next reboot.
        let _ = fs_err::remove_file(state_directory.join(marker.to_name()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markers_are_replaced_and_each_holds_a_quarter() {
        let (directory, key) = (
            tempfile::tempdir().unwrap(),
            PoolKey::new([0; 16].into(), 53),
        );
        let [first, second] = [[5, 6], [6, 7]]
            .map(|ports| HashSet::from(ports.map(|port| Marker::for_port(key, u64::MAX, port))));
        fs_err::write(directory.path().join("udp-ports-unsaved,x,1,1,1"), "").unwrap();
        replace_markers(directory.path(), &HashSet::new(), &first).unwrap();
        replace_markers(directory.path(), &first, &second).unwrap();
        assert_eq!(list_markers(directory.path()), second);
        let pool = Marker::for_port(key, 1, 5).build_pool(0);
        assert_eq!(pool.entries.len(), 1 << 14);
        assert!(pool.entries.keys().all(|port| port % 4 == 1));
    }
}
