//! Directories that look like the store, and are not.

use std::fs;
use std::process::Command;

use toml::toml;
use trenza_cli::testbed::{Service, Testbed, Upload};

use super::{
    run_beside_gateway, run_shell, start_in_mount_namespace, start_with_small_store,
    start_wrapped_gateway,
};
use crate::operations::*;

pub fn assert_upload_refused(testbed: &Testbed, reason: &str) {
    assert_failure(&mut create_send_command(testbed, "refused", b"1"), reason);
}

pub fn assert_upload_saved(testbed: &Testbed, name: &str) {
    run_successfully(&mut create_send_command(testbed, name, b"1"));
}

/// Saves a file, so that the gateway has a record, and starts it again as the arguments of `script`.
fn start_with_record(script: &str) -> Testbed {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    testbed.gateways[0].kill();
    start_in_mount_namespace(&mut testbed, script);
    testbed
}

/// Stops the gateway, and changes its record of the store.
fn edit_record(testbed: &mut Testbed, edit: impl Fn(&mut serde_json::Value)) {
    testbed.gateways[0].kill();
    let path = testbed.gateways[0].state_directory().join("upload-store");
    let mut record = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit(&mut record);
    fs::write(path, record.to_string()).unwrap();
}

#[test]
fn a_first_start_refuses_a_directory_that_may_be_a_bare_mount_point() {
    let scripts = [
        "mkdir -p disk/uploads",
        "mkdir disk",
        "mkdir disk && touch disk/NOT_MOUNTED",
        "mkdir -p disk/uploads && touch disk/uploads/NOT_MOUNTED",
        // A container's volume.
        "mkdir -p host disk/uploads && mount --bind host disk/uploads",
    ];
    let run_case = |script: &str| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let config = toml! { upload_store = "disk/uploads" };
        testbed.gateways[0].merge_config(config).unwrap();
        start_in_mount_namespace(&mut testbed, &format!("{script} && exec \"$@\""));
        testbed.connect(0, Service::Monitor).unwrap();
        assert_upload_refused(&testbed, "may be a mount point");
        run_beside_gateway(&testbed, "mkdir -p disk/uploads/.trenza");
        assert_upload_saved(&testbed, "report");
    };
    // A refusal takes several seconds, in which the agent looks for another gateway.
    std::thread::scope(|scope| {
        for script in scripts {
            scope.spawn(move || run_case(script));
        }
    });
}

#[test]
fn a_mount_point_in_fstab_is_found_behind_a_link_and_a_bind_mount_onto_itself() {
    for (listed_path, script) in [
        ("uploads", "mount --rbind uploads uploads"),
        ("link/uploads", "ln -s . link"),
    ] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let script = format!(
            r#"mkdir -p uploads/.trenza && {script} && mount -t tmpfs tmpfs /etc &&
            echo "tmpfs $PWD/{listed_path} tmpfs nofail" > /etc/fstab && exec "$@""#
        );
        start_in_mount_namespace(&mut testbed, &script);
        assert_upload_refused(&testbed, "is listed in /etc/fstab");
        run_beside_gateway(&testbed, "mount -t tmpfs tmpfs uploads");
        assert_upload_saved(&testbed, "report");
    }
}

#[test]
fn the_recorded_directory_is_refused_once_fstab_lists_it_as_a_mount_point() {
    let script = r#"mount -t tmpfs tmpfs /etc &&
        echo "tmpfs $PWD/uploads tmpfs nofail" > /etc/fstab && exec "$@""#;
    let testbed = start_with_record(script);
    assert_upload_refused(&testbed, "is listed in /etc/fstab");
}

#[test]
fn the_original_is_refused_once_its_copy_has_become_the_store() {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    run_shell(
        &testbed,
        "mv uploads original && cp -a original copy && mv copy uploads",
    );
    assert_upload_saved(&testbed, "second");
    run_shell(&testbed, "mv uploads copy && mv original uploads");
    assert_upload_refused(&testbed, "is not the store");
}

#[test]
fn an_original_that_release_6fe6360_left_under_the_mount_point_is_refused() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let store = start_with_small_store(&mut testbed, 8, "true");
    assert_upload_saved(&testbed, "report");
    run_shell(
        &testbed,
        &format!("cp -r {}/.trenza uploads", store.display()),
    );
    edit_record(&mut testbed, |record| {
        record.as_object_mut().unwrap().remove("is_marker_unique");
    });
    testbed.start().unwrap();
    assert_upload_refused(&testbed, "is not the store");
}

#[test]
fn a_store_without_its_marker_is_recognized_on_a_renumbered_device() {
    // A tmpfs always has a UUID.
    let store = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::create_dir(store.path().join(".trenza")).unwrap();
    let mut testbed = create_clean_testbed(1, 1, 200);
    std::os::unix::fs::symlink(&store, testbed.directory().join("uploads")).unwrap();
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, |record| {
        record["directory_id"]["file_system_id"] = 1.into();
    });
    run_shell(&testbed, "rm -r uploads/.trenza");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

#[test]
#[ignore = "needs root and ntfs-3g; scripts/test runs it"]
fn a_store_that_ignores_case_gives_no_receipt_from_the_directory_of_another_vehicle() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_successfully(&mut create_cert_command(
        &testbed,
        "issue --role vehicle --name Ambulance-001",
    ));
    run_shell(
        &testbed,
        "for type in pem key; do cp pki/Ambulance-001.$type pki/ambulance-001.$type; done",
    );
    // The PID namespace ends the file system's process with the gateway.
    let script = r#"truncate -s 16M image && mkntfs -qQF image && mkdir uploads &&
        lowntfs-3g -o ignore_case image uploads && mkdir uploads/ambulance-001 && exec "$@""#;
    let mut unshare = Command::new("unshare");
    unshare.current_dir(testbed.directory());
    unshare.args([
        "--pid",
        "--mount-proc",
        "--kill-child",
        "sh",
        "-c",
        script,
        "sh",
    ]);
    start_wrapped_gateway(&mut testbed, &mut unshare);
    assert_upload_refused(&testbed, "does not distinguish the vehicle name");
}

/// Two disks can have directories that were created in the same clock tick.
#[test]
fn a_directory_with_the_same_inode_and_birth_time_on_another_file_system_is_refused() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, |record| {
        record["directory_id"]["file_system_id"] = 1.into();
        record["directory_id"]["file_system_uuid"] = [1; 16].into();
    });
    run_shell(&testbed, "rm -r uploads/.trenza");
    testbed.start().unwrap();
    assert_upload_refused(&testbed, "is not the store");
}

/// ZFS and systemd's mount units create a mount point only when they mount it.
#[test]
fn a_first_start_creates_no_directory_above_the_store() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml! { upload_store = "host/disk/uploads" };
    testbed.gateways[0].merge_config(config).unwrap();
    let script = r#"mkdir host && mount -t tmpfs tmpfs host && exec "$@""#;
    start_in_mount_namespace(&mut testbed, script);
    assert_upload_refused(&testbed, "may be a mount point");
    run_beside_gateway(
        &testbed,
        "mkdir host/disk && mount -t tmpfs tmpfs host/disk",
    );
    assert_upload_saved(&testbed, "report");
}

#[test]
fn the_original_is_accepted_after_a_read_only_copy() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    start_in_mount_namespace(&mut testbed, r#"exec "$@""#);
    assert_upload_saved(&testbed, "first");
    run_beside_gateway(
        &testbed,
        "cp -a uploads copy && mount --bind -o ro copy uploads",
    );
    assert_upload_refused(&testbed, "Read-only file system");
    run_beside_gateway(&testbed, "umount -l uploads");
    assert_upload_saved(&testbed, "second");
}

#[test]
fn the_original_is_accepted_after_a_copy_on_a_full_disk() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    start_in_mount_namespace(&mut testbed, r#"exec "$@""#);
    assert_upload_saved(&testbed, "first");
    // The marker needs an inode of a tmpfs, but no block.
    for (name, fill_command) in [
        ("inodes", "touch $(seq 64)"),
        ("blocks", "cat /dev/zero > filler"),
    ] {
        let script = format!(
            "mkdir {name} && mount -t tmpfs -o size=2m,nr_inodes=64 tmpfs {name} &&
            cp -a uploads/. {name} && ! (cd {name} && {fill_command}) && mount --bind {name} uploads"
        );
        run_beside_gateway(&testbed, &script);
        assert_upload_refused(&testbed, "No space left on device");
        run_beside_gateway(&testbed, "umount -l uploads");
        assert_upload_saved(&testbed, &format!("after-{name}"));
    }
}

/// Starts a gateway on a store whose record is that of release 6fe6360. `backup` is a copy from then.
fn start_after_upgrade(script: &str) -> Testbed {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, |record| {
        record.as_object_mut().unwrap().remove("is_marker_unique");
    });
    run_shell(&testbed, "cp -a uploads backup");
    start_in_mount_namespace(&mut testbed, &format!("{script} && exec \"$@\""));
    assert_upload_saved(&testbed, "second");
    testbed
}

/// Makes the store a mount, which hides a copy.
const HIDE_COPY: &str = "mv uploads disk && cp -a disk uploads && mount --bind disk uploads";

#[test]
fn after_an_upgrade_a_new_copy_under_the_mount_point_is_accepted() {
    let testbed = start_after_upgrade(HIDE_COPY);
    run_beside_gateway(&testbed, "umount -l uploads");
    assert_upload_refused(&testbed, "is not the store");
    run_shell(&testbed, "cp -a disk/. uploads");
    assert_upload_saved(&testbed, "third");
}

#[test]
fn after_an_upgrade_an_earlier_backup_is_accepted() {
    let testbed = start_after_upgrade("true");
    run_shell(&testbed, "mv uploads original && mv backup uploads");
    assert_upload_saved(&testbed, "third");
}

#[test]
fn after_an_upgrade_the_original_of_an_earlier_move_is_refused() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, |record| {
        let keys = ["path", "marker", "directory_id", "mount_point"];
        record
            .as_object_mut()
            .unwrap()
            .retain(|key, _| keys.contains(&key.as_str()));
    });
    let script =
        "mkdir original && mv uploads/.trenza uploads/* original && cp -a original/. uploads";
    run_shell(&testbed, script);
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    run_shell(&testbed, "mv uploads copy && mv original uploads");
    assert_upload_refused(&testbed, "is not the store");
}

#[test]
fn the_recorded_directory_is_accepted_if_fstab_is_unreadable() {
    let script = r#"mount -t tmpfs tmpfs /etc && mkdir /etc/fstab && exec "$@""#;
    let testbed = start_with_record(script);
    assert_upload_saved(&testbed, "second");
}

/// That file system may block. The link shows whether the gateway has read from it.
#[test]
fn uploads_to_the_recorded_directory_do_not_access_another_file_system_in_fstab() {
    let script = r#"mkdir other && mount -t tmpfs -o strictatime tmpfs other &&
        ln -s absent other/link && touch -ahd @0 other/link && mount -t tmpfs tmpfs /etc &&
        echo "tmpfs $PWD/other/link tmpfs noauto" > /etc/fstab && exec "$@""#;
    let testbed = start_with_record(script);
    assert_upload_saved(&testbed, "second");
    run_beside_gateway(&testbed, "test $(stat -c %X other/link) = 0");
}

#[test]
fn the_original_under_a_mount_point_is_refused_after_the_loss_of_the_record() {
    assert_original_refused_without_record(&mut start_after_upgrade(HIDE_COPY));
}

fn assert_original_refused_without_record(testbed: &mut Testbed) {
    testbed.gateways[0].kill();
    run_shell(testbed, "rm */upload-store");
    testbed.start().unwrap();
    let output = create_send_command(testbed, "third", b"1").output();
    assert!(
        !output.unwrap().status.success(),
        "a receipt from the original"
    );
}

/// Linux reports no UUID before 6.9.
#[test]
fn a_store_without_its_marker_or_a_uuid_is_recognized_on_a_renumbered_device() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, |record| {
        record["directory_id"]["file_system_id"] = 1.into();
        record["directory_id"]["file_system_uuid"].take();
    });
    run_shell(&testbed, "rm -r uploads/.trenza");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

/// The packaged gateway has no privileges, so its unit runs the command.
#[test]
fn a_mount_point_that_hides_a_store_is_refused_after_mark_hidden_stores() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml! { upload_store = "disk/uploads" };
    testbed.gateways[0].merge_config(config).unwrap();
    let script = r#"mkdir -p disk/uploads/.trenza && mount -t tmpfs tmpfs disk &&
        "$1" mark-hidden-stores --config "$4" && umount disk && exec "$@""#;
    start_in_mount_namespace(&mut testbed, script);
    assert_upload_refused(&testbed, "has the attribute user.trenza.mount_point");
    run_beside_gateway(&testbed, "mount -t tmpfs tmpfs disk");
    assert_upload_saved(&testbed, "report");
}

/// The gateway can mark neither the original, which the mount hides, nor its read-only parent.
/// `setup_script` runs first.
fn start_below_read_only_parent(setup_script: &str) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml! { upload_store = "host/uploads" };
    testbed.gateways[0].merge_config(config).unwrap();
    let script = r#"mkdir -p host/uploads/.trenza && mount --bind -o ro host host &&
        mount -t tmpfs tmpfs host/uploads && exec setpriv --bounding-set=-all --inh-caps=-all "$@""#;
    start_in_mount_namespace(&mut testbed, &format!("{setup_script} && {script}"));
    assert_upload_saved(&testbed, "first");
    testbed
}

#[test]
fn a_gateway_that_can_mark_nothing_refuses_the_original_after_the_loss_of_the_record() {
    let mut testbed = start_below_read_only_parent("true");
    assert_original_refused_without_record(&mut testbed);
    let log = testbed.gateways[0].read_log();
    let prefix = "/var/tmp/trenza-mount-point-";
    let mark_path = &log[log.find(prefix).unwrap()..][..prefix.len() + 64];
    fs::remove_file(mark_path).unwrap();
    assert_upload_saved(&testbed, "fourth");
}

#[test]
#[should_panic(expected = "a receipt from the original")]
fn a_gateway_that_keeps_no_file_of_its_last_run_refuses_the_original() {
    let script = "mkdir temporary && mount --bind temporary /var/tmp";
    assert_original_refused_without_record(&mut start_below_read_only_parent(script));
}

#[test]
fn an_unprivileged_gateway_refuses_the_original_after_the_loss_of_the_record() {
    let mut testbed = start_with_record(&format!(
        "{HIDE_COPY} && exec setpriv --bounding-set=-all --inh-caps=-all \"$@\""
    ));
    assert_upload_saved(&testbed, "second");
    assert_original_refused_without_record(&mut testbed);
}

#[test]
fn a_copy_gives_no_receipt_while_it_is_being_restored() {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "report");
    run_shell(
        &testbed,
        "mv uploads backup && echo content > backup/ambulance-001/recording &&
        mkdir -p uploads/ambulance-001 && cp -a backup/.trenza uploads",
    );
    let mut upload = Upload::start(&testbed, 0, "report", 100).unwrap();
    wait_until("an attempt", || {
        fs::write(testbed.get_upload_path(0, "recording"), "content").unwrap();
        let is_refused = testbed.gateways[0].read_log().contains("being written");
        is_refused || upload.stored_path.exists()
    });
    run_shell(&testbed, "cp -a backup/ambulance-001 uploads");
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert_stored_length(&testbed, 100);
}

#[test]
fn a_copy_gives_no_receipt_while_its_restore_is_interrupted() {
    let run_case = |script_suffix: &str| {
        let mut testbed = start_clean_testbed(1, 1);
        run_successfully(&mut create_send_command(&testbed, "first", &[0; 100_000]));
        assert_upload_saved(&testbed, "report");
        testbed.gateways[0].kill();
        let script = "tar -C uploads --sort=name -cf backup.tar . && mv uploads original &&
            mkdir uploads && ! head -c 51200 backup.tar | tar -C uploads -x";
        run_shell(&testbed, &format!("{script} && {script_suffix}"));
        // Longer than a complete copy must stay unchanged.
        std::thread::sleep(std::time::Duration::from_secs(6));
        testbed.start().unwrap();
        let mut upload = Upload::start(&testbed, 0, "report", 100).unwrap();
        wait_until("an attempt", || {
            testbed.gateways[0].read_log().contains("upload failed") || upload.stored_path.exists()
        });
        run_shell(&testbed, "tar -C uploads -xf backup.tar");
        assert!(upload.process.wait_for_exit().unwrap().success());
        assert_stored_length(&testbed, 100);
    };
    std::thread::scope(|scope| {
        // The last one is a pause between two files.
        for script_suffix in [
            "true",
            "rm */upload-store",
            "cp -a --remove-destination original/*/first uploads/ambulance-001",
        ] {
            scope.spawn(move || run_case(script_suffix));
        }
    });
}

pub fn assert_stored_length(testbed: &Testbed, length: u64) {
    let files = crate::uploads::list_files(&testbed.get_upload_path(0, ""));
    let is_saved = (files.iter()).any(|path| path.metadata().unwrap().len() == length);
    assert!(is_saved, "the saved file is lost");
}

#[test]
#[should_panic(expected = "the saved file is lost")]
fn a_restore_into_the_store_replaces_no_saved_file() {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "report");
    run_shell(&testbed, "cp -a uploads backup && rm -r uploads/*");
    run_successfully(&mut create_send_command(&testbed, "report", b"22"));
    run_shell(&testbed, "cp -a backup/. uploads");
    assert_stored_length(&testbed, 2);
}

/// Mounts a disk and its block-level copy in turn.
fn assert_original_of_clone_refused(has_restarts: bool) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_shell(
        &testbed,
        "mkdir uploads && truncate -s 16M original && mkfs.ext4 -q original",
    );
    let run_in_namespace = |testbed: &Testbed, script: &str| {
        let process_id = testbed.gateways[0].process.as_ref().unwrap().0.id();
        let script = format!("cd {:?} && {script}", testbed.directory());
        let target = format!("--target={process_id}");
        run_successfully(Command::new("nsenter").args([&target, "--mount", "sh", "-c", &script]));
    };
    let start_on = |testbed: &mut Testbed, source: &str| {
        let script = format!("mount {source} uploads && exec \"$@\"");
        let mut unshare = Command::new("unshare");
        unshare.current_dir(testbed.directory());
        unshare.args(["--mount", "sh", "-c", &script, "sh"]);
        start_wrapped_gateway(testbed, &mut unshare);
    };
    let replace_mount = |testbed: &mut Testbed, script: &str, source: &str| {
        run_in_namespace(
            testbed,
            &format!("sync -f uploads && umount -l uploads && {script}"),
        );
        if has_restarts {
            testbed.gateways[0].kill();
            start_on(testbed, source);
        } else {
            run_in_namespace(testbed, &format!("mount {source} uploads"));
        }
    };
    let (original, copy) = ("original", "copy");
    start_on(&mut testbed, original);
    assert_upload_saved(&testbed, "first");
    replace_mount(&mut testbed, "cp original copy", copy);
    assert_upload_saved(&testbed, "second");
    replace_mount(&mut testbed, "true", original);
    assert_upload_refused(&testbed, "is not the store");
    replace_mount(&mut testbed, "true", copy);
    assert_upload_saved(&testbed, "third");
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_original_of_a_cloned_disk_is_refused() {
    for has_restarts in [true, false] {
        assert_original_of_clone_refused(has_restarts);
    }
}

#[test]
fn the_original_of_a_snapshot_is_refused() {
    let mut testbed = start_clean_testbed(1, 1);
    // On btrfs, which reports no UUID, only the file system ID of a snapshot differs.
    let change_subvolume = |record: &mut serde_json::Value| {
        record["directory_id"]["file_system_id"] = 1.into();
        record["directory_id"]["file_system_uuid"].take();
    };
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, change_subvolume);
    run_shell(&testbed, "cp -a uploads original");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    edit_record(&mut testbed, change_subvolume);
    run_shell(
        &testbed,
        "rm -r uploads/* uploads/.trenza && cp -a original/. uploads",
    );
    testbed.start().unwrap();
    assert_upload_refused(&testbed, "is not the store");
}

/// A record that names the snapshot would refuse the original.
#[test]
fn a_read_only_snapshot_does_not_replace_the_store_in_the_record() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    edit_record(&mut testbed, |record| {
        record["directory_id"]["file_system_id"] = 1.into();
        record["directory_id"]["file_system_uuid"].take();
    });
    let path = testbed.gateways[0].state_directory().join("upload-store");
    let record = fs::read_to_string(&path).unwrap();
    start_in_mount_namespace(
        &mut testbed,
        r#"mount --bind -o ro uploads uploads && exec "$@""#,
    );
    assert_upload_refused(&testbed, "Read-only file system");
    assert_eq!(fs::read_to_string(&path).unwrap(), record);
}

#[test]
fn a_backup_of_the_record_or_the_store_from_before_a_restart_is_accepted() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    run_shell(&testbed, "cp -a uploads backup && cp */upload-store record");
    for (name, script) in [
        ("second", "true"),
        ("third", "cp record */upload-store"),
        ("fourth", "mv uploads original && mv backup uploads"),
    ] {
        testbed.gateways[0].kill();
        run_shell(&testbed, script);
        testbed.start().unwrap();
        assert_upload_saved(&testbed, name);
    }
}
