//! A store that is short of space or inodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use toml::toml;
use trenza_testbed::{Testbed, Upload};

use super::{consume_uploads, start_traced_gateway, start_with_small_store};
use crate::operations::*;
use crate::uploads::wait_for_parts;

#[test]
fn uploads_that_together_exceed_the_inodes_complete_a_few_at_a_time() {
    let mut testbed = create_clean_testbed(1, 2, 200);
    let store = start_with_small_store(&mut testbed, 256, "mount -o remount,nr_inodes=22 uploads");
    testbed.agents[1].start().unwrap();
    let start_upload =
        |index: usize| Upload::start(&testbed, index % 2, &index.to_string(), 3 * MIB).unwrap();
    consume_uploads(&testbed, &store, (0..16).map(start_upload).collect());
}

#[test]
fn an_upload_waits_for_the_space_of_a_file_that_another_vehicle_saved_before_the_start() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let script = "mkdir uploads/.trenza uploads/ambulance-002 && fallocate -l 7M uploads/ambulance-002/saved";
    let store = start_with_small_store(&mut testbed, 8, script);
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 3 * MIB).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    fs::remove_file(store.join("ambulance-002/saved")).unwrap();
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert_eq!(
        testbed.gateways[0]
            .read_log()
            .matches("upload failed")
            .count(),
        0
    );
}

/// XFS refuses to allocate a range again unless as much space is free.
#[test]
fn a_resumed_upload_does_not_allocate_its_reservation_again() {
    let mut testbed = create_clean_testbed(1, 1, 20);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 8 * MIB).unwrap();
    wait_for_parts(&testbed, 1);
    testbed.gateways[0].kill();
    start_traced_gateway(&mut testbed, "fallocate", "error=ENOSPC", &[]);
    upload.verify().unwrap();
}

/// Every node takes an upload for idle by its mtime.
#[test]
fn a_slow_read_back_renews_the_mtime() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    // The 16 reads take 8 s.
    start_traced_gateway(&mut testbed, "pread64", "delay_enter=500000", &[]);
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 4 * MIB).unwrap();
    upload.verify().unwrap();
    let metadata = upload.stored_path.metadata().unwrap();
    let age = (metadata.modified().unwrap()).duration_since(metadata.created().unwrap());
    assert!(age.unwrap() > Duration::from_secs(5));
}

/// Returns the spool of the first vehicle, and the store.
fn start_with_spool(testbed: &mut Testbed, size_mib: usize, script: &str) -> [PathBuf; 2] {
    let config = toml! { spool_directory = "outbox" };
    testbed.agents[0].merge_config(config).unwrap();
    let store = start_with_small_store(testbed, size_mib, script);
    [testbed.directory().join("outbox"), store]
}

fn upload_probe(spool: &Path) {
    fs::write(spool.join("probe"), "probe").unwrap();
    wait_until("the removal", || !spool.join("probe").exists());
}

#[test]
fn one_vehicle_leaves_space_and_inodes_for_another() {
    for (file_size, file_count) in [(100_000, 200), (2 * MIB, 10), (1, 300)] {
        let mut testbed = create_clean_testbed(1, 2, 200);
        let script = "mount -o remount,nr_inodes=256 uploads";
        let [spool, store] = start_with_spool(&mut testbed, 16, script);
        for index in 0..file_count {
            fs::write(spool.join(index.to_string()), generate_bytes(file_size)).unwrap();
        }
        let directory = store.join(&testbed.agents[0].name);
        let list_saved_files = || fs::read_dir(&directory).into_iter().flatten().flatten();
        wait_until("the first files", || {
            list_saved_files().count() >= file_count * 3 / 10
        });
        // Without a limit, the rest of the store fills in this time.
        std::thread::sleep(Duration::from_secs(2));
        testbed.agents[1].start().unwrap();
        let mut upload = Upload::start(&testbed, 1, "scan.dcm", 4 * MIB).unwrap();
        assert!(upload.process.wait_for_exit().unwrap().success());
        wait_until("the other files", || {
            list_saved_files().for_each(|entry| fs::remove_file(entry.path()).unwrap());
            !(0..file_count).any(|index| spool.join(index.to_string()).exists())
        });
    }
}

#[test]
fn a_file_that_is_closed_late_takes_the_slot_of_one_that_exceeds_the_store() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let [spool, _] = start_with_spool(&mut testbed, 8, "true");
    let late_file = fs::File::create(spool.join("late")).unwrap();
    late_file.set_len(2 * MIB as u64).unwrap();
    // The open file gets a slot before this one is saved.
    upload_probe(&spool);
    for name in ["0", "1", "2"] {
        fs::write(spool.join(name), vec![0; 9 * MIB]).unwrap();
    }
    wait_until("three refusals of each file", || {
        let log = testbed.gateways[0].read_log();
        log.matches("upload failed").count() >= 9
    });
    drop(late_file);
    wait_until("the receipt", || !spool.join("late").exists());
}

#[test]
fn files_that_wait_for_space_give_their_slots_to_one_that_fits() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let [spool, _] = start_with_spool(&mut testbed, 16, "fallocate -l 8M uploads/filler");
    upload_probe(&spool);
    for (name, size_mib) in [("0", 9), ("1", 9), ("2", 9), ("3", 2)] {
        fs::write(spool.join(name), vec![0; size_mib * MIB]).unwrap();
    }
    let is_saved = (0..90).any(|_| {
        // A store that saves files keeps the others waiting.
        run_successfully(&mut create_send_command(&testbed, "report", b"1"));
        std::thread::sleep(Duration::from_secs(1));
        !spool.join("3").exists()
    });
    assert!(is_saved);
}

#[test]
fn a_vehicles_only_file_is_saved_if_it_leaves_room_for_reports() {
    let mut testbed = create_clean_testbed(1, 2, 1000);
    start_with_small_store(&mut testbed, 272, "true");
    testbed.agents[1].start().unwrap();
    for (vehicle_index, size_mib) in [(0, 215), (1, 20)] {
        let mut upload = Upload::start(&testbed, vehicle_index, "file", size_mib * MIB).unwrap();
        assert!(upload.process.wait_for_exit().unwrap().success());
    }
}

/// Linux's NFS client answers `FALLOC_FL_KEEP_SIZE` with `EOPNOTSUPP`.
#[test]
fn uploads_do_not_fill_a_store_that_cannot_allocate_space_in_advance() {
    let mut testbed = create_clean_testbed(1, 6, 20);
    let script = r#"set -- strace -Dfqq --seccomp-bpf -o/dev/null --trace=fallocate \
        --inject=fallocate:error=EOPNOTSUPP "$@""#;
    let store = start_with_small_store(&mut testbed, 16, script);
    for agent in &mut testbed.agents[1..] {
        agent.start().unwrap();
    }
    let start_upload =
        |index: usize| Upload::start(&testbed, index, &index.to_string(), 6 * MIB).unwrap();
    let uploads = (0..6).map(start_upload).collect();
    std::thread::scope(|scope| {
        let consumer = scope.spawn(|| consume_uploads(&testbed, &store, uploads));
        while !consumer.is_finished() {
            assert!(rustix::fs::statvfs(&store).unwrap().f_bavail > 0);
            std::thread::sleep(Duration::from_millis(5));
        }
    });
    assert!(!testbed.gateways[0].read_log().contains("is deleted"));
}
