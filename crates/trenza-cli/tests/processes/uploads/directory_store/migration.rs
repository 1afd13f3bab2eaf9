//! Stores of releases that had no ID file. Their records hold inode numbers, so no fixture can have one.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use trenza_testbed::Testbed;

use super::identity::{assert_upload_refused, assert_upload_saved, run_concurrently};
use super::{run_shell, run_store_command};
use crate::operations::*;

#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    /// 6fe6360.
    WithMarkers,
    /// c840116.
    WithGenerations,
}

impl Release {
    pub const ALL: [Self; 2] = [Self::WithMarkers, Self::WithGenerations];
}

/// Writes what gateway `index` would have written under `release` for the store `name`.
pub fn write_earlier_record(testbed: &Testbed, index: usize, name: &str, release: Release) {
    let (path, marker) = (testbed.directory().join(name), format!("{index:032x}"));
    let marker_path = path.join(".trenza/gateways").join(&marker);
    fs::create_dir_all(&marker_path).unwrap();
    let metadata = path.metadata().unwrap();
    let mut record = serde_json::json!({
        "path": path,
        "marker": marker,
        "directory_id": {
            "file_system_id": rustix::fs::statvfs(&path).unwrap().f_fsid,
            "inode": metadata.ino(),
            "birth_time": metadata.created().unwrap().duration_since(UNIX_EPOCH).unwrap(),
        },
        "mount_point": "/",
    });
    if release == Release::WithGenerations {
        (record["is_marker_unique"], record["generation"]) = (true.into(), 3.into());
        fs::create_dir_all(marker_path.with_extension("3")).unwrap();
    }
    let state_directory = testbed.gateways[index].state_directory();
    fs::create_dir_all(&state_directory).unwrap();
    fs::write(state_directory.join("upload-store"), record.to_string()).unwrap();
}

#[test]
fn a_recorded_store_migrates_with_no_operator_step() {
    let renumber_device =
        r#"sed -i 's/"file_system_id":[0-9]*/"file_system_id":1/' */upload-store"#;
    for release in Release::ALL {
        run_concurrently(
            ["true", "rm -r uploads/.trenza", renumber_device],
            |script| {
                let mut testbed = create_clean_testbed(2, 1, 200);
                for index in [0, 1] {
                    write_earlier_record(&testbed, index, "uploads", release);
                }
                run_shell(&testbed, script);
                for index in [0, 1] {
                    testbed.gateways[index].start().unwrap();
                    testbed.agents[0].start().unwrap();
                    assert_upload_saved(&testbed, &index.to_string());
                    testbed.gateways[index].kill();
                }
            },
        );
    }
}

#[test]
fn a_directory_that_does_not_match_the_record_migrates_only_by_adoption() {
    let scripts = [
        "mv uploads original && cp -a original uploads",
        // This is the original of a disk's clone.
        "for path in uploads/.trenza/gateways/*.3; do mv $path ${path%3}2; done",
    ];
    run_concurrently(scripts, |script| {
        let mut testbed = create_clean_testbed(2, 1, 200);
        write_earlier_record(&testbed, 0, "uploads", Release::WithGenerations);
        run_shell(&testbed, script);
        testbed.gateways[0].start().unwrap();
        testbed.agents[0].start().unwrap();
        assert_upload_refused(&testbed, "is not the store");
        run_store_command(&testbed.gateways[1], "adopt");
        assert_upload_saved(&testbed, "report");
    });
}

#[test]
fn an_upgraded_gateway_refuses_a_restore_without_an_id_file_at_a_new_path() {
    let cases = [(true, "true"), (true, "rm */upload-store"), (false, "true")];
    run_concurrently(cases, |(has_migrated, script)| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        write_earlier_record(&testbed, 0, "uploads", Release::WithGenerations);
        let secret_path = testbed.gateways[0]
            .state_directory()
            .join("endpoint-secret");
        fs::write(secret_path, [&b"trenza secret 1\n"[..], &[1; 32]].concat()).unwrap();
        run_shell(&testbed, "cp -a uploads restore");
        if has_migrated {
            testbed.start().unwrap();
            assert_upload_saved(&testbed, "first");
            testbed.gateways[0].kill();
        }
        run_shell(&testbed, script);
        (testbed.gateways[0].merge_config(toml::toml! { upload_store = "restore" })).unwrap();
        testbed.start().unwrap();
        assert_upload_refused(&testbed, "unfinished restore");
        run_store_command(&testbed.gateways[0], "adopt");
        assert_upload_saved(&testbed, "second");
    });
}
