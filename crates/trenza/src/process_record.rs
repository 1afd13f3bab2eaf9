//! Tells a server which connections ended with its predecessor (journal/restart-with-a-new-node-id.md).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use trenza_proto::Endpoint;

const FILE_NAME: &str = "server-process";

/// What a process has put into its connection IDs.
#[derive(Debug, PartialEq)]
struct ProcessRecord {
    node_id: u16,
    /// The first serial number of each worker.
    serials: Vec<u64>,
}

impl ProcessRecord {
    fn encode_text(&self, file_id: &str) -> String {
        let serials = String::from_iter(self.serials.iter().map(|serial| format!("{serial}\n")));
        format!("{file_id}\n{}\n{serials}", self.node_id)
    }

    /// `None` if `text` was written to another file than `file_id`.
    fn parse_text(text: &str, file_id: &str) -> Option<Self> {
        let mut lines = text.lines();
        lines.next().filter(|line| *line == file_id)?;
        Some(Self {
            node_id: lines.next()?.parse().ok()?,
            serials: lines.filter_map(|line| line.parse().ok()).collect(),
        })
    }
}

/// Lets `workers` reset the connections of a predecessor with another `node_id`. The caller keeps the
/// returned file open for as long as they run.
pub(crate) fn register_server(
    workers: &mut [Endpoint],
    state_directory: &Path,
    node_id: u16,
) -> Option<File> {
    let serials = workers.iter().map(|_| rand::random()).collect();
    let record = ProcessRecord { node_id, serials };
    let (file, previous) = replace_record(&state_directory.join(FILE_NAME), &record)
        .inspect_err(|error| tracing::warn!(?state_directory, %error, "cannot write {FILE_NAME}"))
        .ok()?;
    let earlier_serials = previous.as_ref().map_or(&[][..], |record| &record.serials);
    for (worker, serial) in workers.iter_mut().zip(record.serials) {
        worker.limit_stateless_resets(serial, earlier_serials);
        if let Some(previous) = &previous {
            worker.set_previous_node_id(previous.node_id);
        }
    }
    Some(file)
}

/// Returns the locked file, and the previous record if its process has provably ended: it held the lock
/// of this same file in this boot. A copy's process may be alive, and its reset tokens must stay secret.
fn replace_record(
    path: &Path,
    record: &ProcessRecord,
) -> io::Result<(File, Option<ProcessRecord>)> {
    let mut options = File::options();
    let file = (options.read(true).write(true).create(true).truncate(false)).open(path)?;
    file.try_lock()?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let metadata = file.metadata()?;
    let file_id = format!("{} {} {}", boot_id.trim(), metadata.dev(), metadata.ino());
    let previous_text = io::read_to_string(&file).unwrap_or_default();
    let text = record.encode_text(&file_id);
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_len(text.len() as u64)?;
    Ok((file, ProcessRecord::parse_text(&previous_text, &file_id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unlocked_original_file_names_a_predecessor() {
        let directory = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| directory.path().join(name));
        let [first, second] = [1, 2].map(|node_id| ProcessRecord {
            node_id,
            serials: vec![u64::MAX, node_id.into()],
        });
        let (file, _) = replace_record(&original, &first).unwrap();
        assert!(replace_record(&original, &second).is_err());
        fs::copy(&original, &copy).unwrap();
        assert_eq!(replace_record(&copy, &second).unwrap().1, None);
        file.unlock().unwrap();
        assert_eq!(replace_record(&original, &second).unwrap().1, Some(first));
    }
}
