//! Gives a connector on a copied state directory its own `node_id`, so that it sends no stateless
//! resets for the original's connections (journal/copied-connector-reset-live-connections.md).

use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use tracing::warn;

const FILE_NAME: &str = "connector-node";
/// That of a state directory without the file, whose connections an earlier release may have made.
const INITIAL_NODE_ID: u16 = 0;

/// The result is the same after a restart or a reboot, and differs for a copy or another `listen`.
pub fn load_node_id(state_directory: &Path, listen: SocketAddr) -> u16 {
    let mut node_id = INITIAL_NODE_ID;
    if let Err(error) = update_record(&state_directory.join(FILE_NAME), listen, &mut node_id) {
        warn!(?state_directory, %error, "cannot write {FILE_NAME}");
    }
    node_id
}

/// Sets `node_id` before the write, which may fail.
fn update_record(path: &Path, listen: SocketAddr, node_id: &mut u16) -> io::Result<()> {
    let mut options = File::options();
    let mut file = (options.read(true).write(true).create(true).truncate(false)).open(path)?;
    let metadata = file.metadata()?;
    let birth_time =
        (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    // Without the device number, which a reboot can change.
    let owner = format!(
        "{} {} {listen}",
        metadata.ino(),
        birth_time.unwrap_or_default().as_nanos()
    );
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    let text = String::from_utf8_lossy(&content);
    let mut lines = text.lines();
    if let Some(line) = lines.next() {
        *node_id = line.parse().unwrap_or(INITIAL_NODE_ID);
        if lines.next() == Some(&owner) {
            return Ok(());
        }
        *node_id ^= rand::random_range(1..=u16::MAX);
    }
    let text = format!("{node_id}\n{owner}\n");
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_for_port(directory: &tempfile::TempDir, port: u16) -> u16 {
        load_node_id(directory.path(), ([127, 0, 0, 1], port).into())
    }

    #[test]
    fn a_restart_keeps_the_node_id_and_a_copy_gets_another() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_eq!(load_for_port(&original, 4500), INITIAL_NODE_ID);
        std::fs::copy(original.path().join(FILE_NAME), copy.path().join(FILE_NAME)).unwrap();
        let copy_id = load_for_port(&copy, 4500);
        assert_ne!(copy_id, INITIAL_NODE_ID);
        assert_eq!(load_for_port(&copy, 4500), copy_id);
        assert_eq!(load_for_port(&original, 4500), INITIAL_NODE_ID);
        // A disk image keeps the inode and its birth time.
        assert_ne!(load_for_port(&original, 4501), INITIAL_NODE_ID);
    }

    #[test]
    #[should_panic(expected = "equal node IDs")]
    fn known_issue_a_copy_of_an_earlier_releases_directory_gets_another_node_id() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_ne!(
            load_for_port(&original, 4500),
            load_for_port(&copy, 4501),
            "equal node IDs"
        );
    }
}
