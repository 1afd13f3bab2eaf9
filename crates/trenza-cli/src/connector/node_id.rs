//! The `node_id` in a connector's connection IDs (journal/copied-connector-reset-live-connections.md).
//!
//! Invariant: a connector sends stateless resets only for the connections of processes that have ended
//! (RFC 9000 section 21.11), unless two 16-bit hashes collide. Its `node_id` names one directory in
//! one boot, and a process locks that directory, so no copy or clone of it has the same inputs.
//! Gateways give up a silent connection after 5 s, which is less than a reboot takes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use sha2::{Digest, Sha256};

pub fn derive_node_id(state_directory: &Path, boot_id: &str) -> u16 {
    let Ok(metadata) = state_directory.metadata() else {
        return rand::random();
    };
    let digest = Sha256::digest(format!("{boot_id} {} {}", metadata.dev(), metadata.ino()));
    u16::from_be_bytes([digest[0], digest[1]])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One pair in 65,536 collides, so each test compares with two others.
    #[test]
    fn a_copy_of_an_earlier_releases_directory_gets_another_node_id() {
        for record in [None, Some("0\n")] {
            let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
            let [original, copies @ ..] = directories.each_ref().map(|directory| {
                if let Some(text) = record {
                    std::fs::write(directory.path().join("connector-node"), text).unwrap();
                }
                derive_node_id(directory.path(), "first")
            });
            assert_ne!(copies, [original; 2]);
        }
    }

    #[test]
    fn a_restart_keeps_the_node_id_and_a_cloned_disk_gets_another() {
        let directory = tempfile::tempdir().unwrap();
        let derive = |boot_id| derive_node_id(directory.path(), boot_id);
        let original = derive("first");
        std::fs::write(directory.path().join("endpoint-secret"), "").unwrap();
        assert_eq!(derive("first"), original);
        assert_ne!(["second", "third"].map(derive), [original; 2]);
    }
}
