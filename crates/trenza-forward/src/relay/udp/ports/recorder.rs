//! Copies the host's tables to the state directory, for a reboot. No flow waits for it.
//!
//! Invariant: after each pass, the file has every owned port of this process's services, whichever
//! process of the host has claimed it, and the ports that this process will take next. If that
//! fails, [`markers`](super::markers) cover them.

use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Weak;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use tracing::warn;
use trenza_linux::state_file::replace_file;

use super::markers::{Marker, check_for_space, replace_markers};
use super::ownership::{Entry, Owner};
use super::pool::Pool;
use super::records::Record;
use super::{PoolKey, UdpSources, read_time_s};

/// How often the tables are checked for the changes of other processes.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the rate of syncs. The ports that are saved in advance cover this time.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(100);
/// How often an unchanged table is checked for ownerships that have ended.
const EXPIRY_INTERVAL_S: u64 = 60;
/// The file is rewritten once it has this many lines more than twice the necessary ones.
const MAX_SURPLUS_LINE_COUNT: usize = 4096;

pub struct Recorder {
    path: PathBuf,
    boot_id: String,
    /// `None` if the next pass has to rewrite the file.
    file: Option<fs_err::File>,
    line_count: usize,
    pools: HashMap<PoolKey, SavedPool>,
    markers: HashSet<Marker>,
}

#[derive(Default)]
struct SavedPool {
    /// The table's version and the index of the expiry interval, at the latest comparison.
    version: Option<(u64, u64)>,
    entries: HashMap<u16, Entry>,
}

impl Recorder {
    pub fn new(path: PathBuf, boot_id: String, markers: HashSet<Marker>) -> Self {
        Self {
            path,
            boot_id,
            file: None,
            line_count: 0,
            pools: HashMap::new(),
            markers,
        }
    }

    /// Runs until `sources` is dropped. `claims` signals this process's new flows.
    pub fn run(mut self, sources: &Weak<UdpSources>, claims: &Receiver<()>) {
        let mut has_failed = false;
        loop {
            let _ = claims.recv_timeout(POLL_INTERVAL);
            let Some(sources) = sources.upgrade() else {
                return;
            };
            sources.save_state.lock().unwrap().start_time = Some(Instant::now());
            let error = self
                .save_changes(&sources)
                .err()
                .map(|error| error.to_string());
            if error.is_some() && !has_failed {
                warn!(error, "cannot save the owners of UDP source ports");
            }
            has_failed = error.is_some();
            // The status already reports the failure of the disk.
            let _ = self.update_markers(&sources, has_failed);
            {
                let mut state = sources.save_state.lock().unwrap();
                (state.start_time, state.error) = (None, error);
                state.claimed_markers.retain(|_| has_failed);
            }
            std::thread::sleep(if has_failed {
                POLL_INTERVAL
            } else {
                MIN_PASS_INTERVAL
            });
        }
    }

    fn update_markers(&mut self, sources: &UdpSources, has_failed: bool) -> io::Result<()> {
        let (mut markers, now_s) = (HashSet::new(), read_time_s());
        for pool in sources.list_pools().iter().filter(|_| has_failed) {
            let (table_id, entries) = (
                pool.table.read_or_create_id()?,
                pool.table.read_entries(0..=u16::MAX)?,
            );
            let owned = entries
                .into_iter()
                .filter(|(_, entry)| !entry.is_free(now_s));
            let ports = owned.map(|(port, _)| port).chain(pool.list_queued_ports());
            markers.extend(ports.map(|port| Marker::for_port(pool.key, table_id, port)));
        }
        if markers != self.markers {
            replace_markers(&sources.state_directory, &self.markers, &markers)?;
            self.markers = markers;
        }
        Ok(())
    }

    fn save_changes(&mut self, sources: &UdpSources) -> io::Result<()> {
        let entry_count: usize = self.pools.values().map(|pool| pool.entries.len() + 1).sum();
        let max_line_count = 2 * entry_count + MAX_SURPLUS_LINE_COUNT;
        let file = self
            .file
            .take()
            .filter(|_| self.line_count <= max_line_count);
        if file.is_none() {
            (self.pools, self.line_count) = (HashMap::new(), 0);
        }
        sources.open_pools_of_other_processes();
        let mut lines = Vec::new();
        for pool in sources.list_pools() {
            for record in self.list_changes(sources, &pool)? {
                serde_json::to_writer(&mut lines, &record)?;
                lines.push(b'\n');
                self.line_count += 1;
            }
        }
        self.file = match file {
            // Only a write shows that the disk has recovered.
            None if lines.is_empty() && sources.save_state.lock().unwrap().error.is_some() => {
                return check_for_space(&sources.state_directory);
            }
            file if lines.is_empty() => file,
            Some(mut file) => {
                file.write_all(&lines)?;
                file.sync_data()?;
                Some(file)
            }
            None => Some(replace_file(&self.path, &lines)?),
        };
        Ok(())
    }

    /// Compares the table of `pool` with the file, and counts the differences as saved.
    fn list_changes(&mut self, sources: &UdpSources, pool: &Pool) -> io::Result<Vec<Record>> {
        let (key, now_s, mut records) = (pool.key, read_time_s(), Vec::new());
        let saved = self.pools.entry(key).or_default();
        let version = (pool.table.read_version()?, now_s / EXPIRY_INTERVAL_S);
        match saved.version.replace(version) {
            Some(previous) if previous == version => return Ok(records),
            Some(_) => {}
            None => records.push(Record::Table {
                key,
                table_id: pool.table.read_or_create_id()?,
                boot_id: self.boot_id.clone(),
            }),
        }
        // In this order, a port that is claimed meanwhile is in at least one of the two lists.
        let next_ports = pool.list_next_ports(&sources.list_usable_ports(key))?;
        let next = (next_ports.into_iter()).map(|port| (port, Entry::new_open(Owner::UNKNOWN)));
        let mut owned = pool.table.read_entries(0..=u16::MAX)?;
        owned.retain(|(_, entry)| !entry.is_free(now_s));
        let mut previous = std::mem::replace(&mut saved.entries, next.chain(owned).collect());
        for (&port, &entry) in &saved.entries {
            if previous.remove(&port) != Some(entry) {
                records.push(Record::from_entry(key, port, entry));
            }
        }
        let freed_ports = previous.into_keys();
        records.extend(freed_ports.map(|port| Record::from_entry(key, port, Entry::UNUSED)));
        Ok(records)
    }
}
