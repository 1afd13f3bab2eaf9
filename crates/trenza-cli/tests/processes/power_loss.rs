//! Uploads across a power loss of the store's disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use toml::toml;

use crate::operations::*;

/// An ext4 image on a loop device. The image holds only what has left the page cache, so a copy of
/// it is what a disk would hold after a power loss.
struct Mount(PathBuf);

impl Mount {
    fn new(image: &Path, directory: &Path) -> Self {
        // The long commit interval keeps ext4 from saving anything that was not synced.
        run_successfully(
            Command::new("mount")
                .args(["-o", "loop,commit=600"])
                .args([image, directory]),
        );
        Self(directory.to_owned())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn no_file_with_a_receipt_is_lost_when_the_store_loses_power() {
    let mut testbed = create_clean_testbed(1, 1, 100);
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    let [spool, store, image, survivor] =
        ["outbox", "uploads", "disk", "survivor"].map(|name| testbed.directory().join(name));
    [&spool, &store]
        .iter()
        .for_each(|path| fs::create_dir(path).unwrap());
    fs::File::create(&image)
        .unwrap()
        .set_len(256 << 20)
        .unwrap();
    run_successfully(Command::new("mkfs.ext4").arg(&image));
    let sizes = (0..300).map(|index| {
        if index % 20 == 0 {
            3 << 20
        } else {
            100 * index
        }
    });
    let files: Vec<_> = (sizes.enumerate())
        .map(|(index, size)| (index.to_string(), generate_bytes(size)))
        .collect();
    files
        .iter()
        .for_each(|(name, content)| fs::write(spool.join(name), content).unwrap());
    let count_pending = || {
        files
            .iter()
            .filter(|(name, _)| spool.join(name).exists())
            .count()
    };

    testbed.agents[0].start().unwrap();
    for pending_count in [250, 200, 150, 100, 50, 10, 5, 0] {
        let mount = Mount::new(&image, &store);
        testbed.gateways[0].start().unwrap();
        wait_until("receipts", || count_pending() <= pending_count);
        testbed.gateways[0].kill();
        fs::write(store.join("unsynced"), "content").unwrap();
        run_successfully(Command::new("cp").args([&image, &survivor]));
        drop(mount);
        fs::rename(&survivor, &image).unwrap();

        let _mount = Mount::new(&image, &store);
        assert!(!store.join("unsynced").exists(), "the page cache survived");
        for (name, content) in &files {
            match fs::read(testbed.get_upload_path(0, name)) {
                Ok(stored) => assert!(stored == *content, "file {name} is damaged"),
                Err(_) => assert!(spool.join(name).exists(), "file {name} is lost"),
            }
        }
    }
}
