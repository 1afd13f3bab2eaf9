//! Tells a server which connections ended with its predecessor (journal/restart-with-a-new-node-id.md).

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::errno::Errno;
use nix::sys::signal::kill;
use nix::unistd::Pid;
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
    fn encode_text(&self, file_id: &str, process_prefix: &str) -> String {
        let serials = String::from_iter(self.serials.iter().map(|serial| format!("{serial}\n")));
        let (node_id, process_id) = (self.node_id, std::process::id());
        format!("{file_id}\n{node_id}\n{serials}{process_prefix}{process_id}\n")
    }

    /// `None` if `text` was written to another file than `file_id`, unless its process is known to have
    /// ended. A process ID is valid only after `process_prefix`, which names its address, boot and namespace.
    fn parse_text(text: &str, file_id: &str, process_prefix: &str) -> Option<Self> {
        let mut lines = text.lines();
        let parse_id = |line: &str| {
            line.strip_prefix(process_prefix)?
                .parse()
                .ok()
                .filter(|id| *id > 0)
        };
        // The last line is complete only with its newline.
        let process_id = text
            .strip_suffix('\n')
            .and_then(|text| text.lines().find_map(parse_id));
        let has_ended =
            process_id.is_some_and(|id| kill(Pid::from_raw(id), None) == Err(Errno::ESRCH));
        lines.next().filter(|line| *line == file_id || has_ended)?;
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
    listen: SocketAddr,
) -> Option<File> {
    let serials = Vec::from_iter(workers.iter().map(|_| rand::random()));
    let record = ProcessRecord {
        node_id,
        serials: serials.clone(),
    };
    let path = state_directory.join(FILE_NAME);
    // A record that is written after the timeout has no lock, but no connection has its serials.
    let result = crate::run_with_disk_timeout(move || replace_record(&path, &record, listen));
    let (file, previous) = (result.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into())))
        .inspect_err(|error| tracing::warn!(?state_directory, %error, "cannot write {FILE_NAME}"))
        .ok()?;
    let earlier_serials = previous.as_ref().map_or(&[][..], |record| &record.serials);
    for (worker, serial) in workers.iter_mut().zip(serials) {
        worker.limit_stateless_resets(serial, earlier_serials);
        if let Some(previous) = &previous {
            worker.set_previous_node_id(previous.node_id);
        }
    }
    Some(file)
}

/// Returns the locked file, and the previous record if its process has provably ended: it held the lock
/// of this same file in this boot, or it had `listen` and its process ID is unused. The process of any other copy may be
/// alive, and its reset tokens must stay secret.
fn replace_record(
    path: &Path,
    record: &ProcessRecord,
    listen: SocketAddr,
) -> io::Result<(File, Option<ProcessRecord>)> {
    let mut options = File::options();
    options.custom_flags(libc::O_NOFOLLOW);
    let file = (options.read(true).write(true).create(true).truncate(false)).open(path)?;
    file.try_lock()?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let metadata = file.metadata()?;
    let file_id = format!("{} {} {}", boot_id.trim(), metadata.dev(), metadata.ino());
    let previous_text = io::read_to_string(&file).unwrap_or_default();
    let namespace = fs::read_link("/proc/self/ns/pid")?;
    let process_prefix = format!(
        "process {listen} {} {} ",
        boot_id.trim(),
        namespace.display()
    );
    let text = record.encode_text(&file_id, &process_prefix);
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_len(text.len() as u64)?;
    Ok((
        file,
        ProcessRecord::parse_text(&previous_text, &file_id, &process_prefix),
    ))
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
        let replace_record =
            |path, record| replace_record(path, record, ([127, 0, 0, 1], 4433).into());
        let (file, _) = replace_record(&original, &first).unwrap();
        assert!(replace_record(&original, &second).is_err());
        fs::copy(&original, &copy).unwrap();
        assert_eq!(replace_record(&copy, &second).unwrap().1, None);
        file.unlock().unwrap();
        assert_eq!(replace_record(&original, &second).unwrap().1, Some(first));
    }

    #[test]
    fn a_copy_names_a_predecessor_only_if_its_process_id_is_unused_in_this_boot() {
        let record = ProcessRecord {
            node_id: 1,
            serials: vec![7],
        };
        // Linux assigns no ID from 2^22 on (`PID_MAX_LIMIT`).
        let text = format!("original\n1\n7\nprocess boot {}\n", 1 << 22);
        let parse = |text, prefix| ProcessRecord::parse_text(text, "copy", prefix);
        assert_eq!(parse(&text, "process another-boot "), None);
        assert_eq!(parse(text.trim_end(), "process boot "), None);
        assert_eq!(parse(&text, "process boot "), Some(record));
    }
}
