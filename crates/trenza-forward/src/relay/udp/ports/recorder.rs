//! Copies the host's tables to the state directory, for a reboot.
//!
//! Invariant: after each successful pass, the file has every owned port of this process's services,
//! whichever process of the host has claimed it, and the ports that this process will take next.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use tracing::warn;
use trenza_linux::state_file::replace_file;

use super::ownership::Entry;
use super::pool::Pool;
use super::records::Record;
use super::{PoolKey, UdpSources, read_time_s};

/// How often the tables are checked for the changes of other processes.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the rate of syncs, unless a flow waits for one.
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
}

#[derive(Default)]
struct SavedPool {
    /// The table's version and the index of the expiry interval, at the latest comparison.
    version: Option<(u64, u64)>,
    entries: HashMap<u16, Entry>,
    /// Whether the pool has yet to learn that `entries` are durable.
    is_pending: bool,
}

impl Recorder {
    pub fn new(path: PathBuf, boot_id: String) -> Self {
        Self {
            path,
            boot_id,
            file: None,
            line_count: 0,
            pools: HashMap::new(),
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
            let mut state = sources.save_state.lock().unwrap();
            (state.start_time, state.error) = (None, error);
            sources.save_state_change.notify_all();
            let interval = if has_failed {
                POLL_INTERVAL
            } else {
                MIN_PASS_INTERVAL
            };
            drop(
                (sources.save_state_change).wait_timeout_while(state, interval, |state| {
                    has_failed || state.waiter_count == 0
                }),
            );
        }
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
        for pool in sources.list_pools() {
            if let Some(saved) = self.pools.get_mut(&pool.key)
                && std::mem::take(&mut saved.is_pending)
            {
                pool.finish_save(&saved.entries);
            }
        }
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
        let entries = pool.begin_save(&sources.list_usable_ports(key))?;
        let mut previous = std::mem::replace(&mut saved.entries, entries);
        saved.is_pending = true;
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

/// Fails if `state_directory` has no block for a record.
pub fn check_for_space(state_directory: &Path) -> io::Result<()> {
    tempfile::tempfile_in(state_directory)?.write_all(b"\n")
}
