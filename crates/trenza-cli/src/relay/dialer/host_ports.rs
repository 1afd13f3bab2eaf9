//! Extends the hold-down of UDP source ports to the other gateways and connectors of this host.
//!
//! Each source address and service port has a file in memory, with an entry for each source port.
//! Only the process whose socket is bound to a port uses its entry, so the file needs no lock.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::time::Duration;

use rustix::process::geteuid;

use super::ports::{Pool, PortKey, compute_free_time_s};

/// The entry of an open port. Others are the end of a hold-down in seconds since boot, or 0
/// for a port that no flow has had.
pub const OPEN: u64 = u64::MAX;

pub struct HostPorts {
    path_prefix: String,
}

impl HostPorts {
    /// For the processes of this user in this network namespace.
    pub fn new() -> Self {
        let namespace = std::fs::metadata("/proc/self/ns/net").map_or(0, |entry| entry.ino());
        Self {
            path_prefix: format!(
                "/dev/shm/trenza-udp-ports-{}-{namespace}",
                geteuid().as_raw()
            ),
        }
    }

    /// Marks a port to which the caller is bound as open, unless it is held. Returns its previous
    /// entry if it has.
    pub fn claim_port(&self, key: PortKey, now: Duration) -> io::Result<Option<u64>> {
        let port = key.source.port();
        match self.read_entries(key.get_pool(), port..=port)?[0] {
            // Its process has crashed, possibly just now.
            OPEN => (self.write_entry(key, compute_free_time_s(now))).map(|()| None),
            free_time_s if free_time_s > now.as_secs() => Ok(None),
            free_time_s => self.write_entry(key, OPEN).map(|()| Some(free_time_s)),
        }
    }

    pub fn read_entries(&self, pool: Pool, ports: RangeInclusive<u16>) -> io::Result<Vec<u64>> {
        // Past the end of the file, the entries stay 0.
        let mut entries = vec![[0; size_of::<u64>()]; ports.len()];
        let offset = compute_offset(*ports.start());
        (self.open_file(pool)?).read_at(entries.as_flattened_mut(), offset)?;
        Ok(entries.into_iter().map(u64::from_le_bytes).collect())
    }

    pub fn write_entry(&self, key: PortKey, entry: u64) -> io::Result<()> {
        let file = self.open_file(key.get_pool())?;
        file.write_all_at(&entry.to_le_bytes(), compute_offset(key.source.port()))
    }

    fn open_file(&self, (source, service_port): Pool) -> io::Result<File> {
        let path = format!("{}-{source}-{service_port}", self.path_prefix);
        // Every user can create names in the directory.
        let file = (File::options().read(true).write(true).create(true))
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
            .open(&path)?;
        let metadata = file.metadata()?;
        if metadata.uid() != geteuid().as_raw() || metadata.nlink() != 1 {
            let message = format!("{path} belongs to another user, or has another name");
            return Err(io::Error::new(ErrorKind::PermissionDenied, message));
        }
        Ok(file)
    }
}

fn compute_offset(port: u16) -> u64 {
    u64::from(port) * size_of::<u64>() as u64
}
