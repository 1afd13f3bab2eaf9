//! Directories that look like the store, and are not.

use std::process::Command;

use toml::toml;
use trenza_testbed::{Node, Service, Testbed};

use super::{run_beside_gateway, run_shell, start_in_mount_namespace, start_wrapped_gateway};
use crate::operations::*;
use crate::support::PROGRAM;

pub fn assert_upload_refused(testbed: &Testbed, reason: &str) {
    assert_failure(&mut create_send_command(testbed, "refused", b"1"), reason);
}

pub fn assert_upload_saved(testbed: &Testbed, name: &str) {
    run_successfully(&mut create_send_command(testbed, name, b"1"));
}

pub fn wait_for_store_error(gateway: &Node, reason: &str) {
    wait_until(reason, || {
        let error = &get_status(gateway)["uploads"]["store_error"];
        error.as_str().is_some_and(|error| error.contains(reason))
    });
}

/// A refusal takes several seconds, in which the agent looks for another gateway.
pub fn run_concurrently<T: Send>(cases: impl IntoIterator<Item = T>, run_case: impl Fn(T) + Sync) {
    std::thread::scope(|scope| {
        for case in cases {
            scope.spawn(|| run_case(case));
        }
    });
}

/// The shell command for the first gateway.
fn format_store_command(testbed: &Testbed, subcommand: &str) -> String {
    let config_path = testbed.gateways[0].config_path();
    format!("{PROGRAM:?} store {subcommand} --config {config_path:?}")
}

/// Saves a file, so that the gateway has a record, and starts it again as the arguments of `script`.
fn start_with_record(script: &str) -> Testbed {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    testbed.gateways[0].kill();
    start_in_mount_namespace(&mut testbed, script);
    testbed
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
    run_concurrently(scripts, |script| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let config = toml! { upload_store = "disk/uploads" };
        testbed.gateways[0].merge_config(config).unwrap();
        start_in_mount_namespace(&mut testbed, &format!("{script} && exec \"$@\""));
        testbed.connect(0, Service::Monitor).unwrap();
        assert_upload_refused(&testbed, "may be a mount point");
        run_beside_gateway(&testbed, "mkdir -p disk/uploads/.trenza");
        assert_upload_saved(&testbed, "report");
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
        let init = format_store_command(&testbed, "init");
        run_beside_gateway(&testbed, &format!("{init} 2>&1 | grep 'is not mounted'"));
        run_beside_gateway(&testbed, "mount -t tmpfs tmpfs uploads");
        assert_upload_saved(&testbed, "report");
    }
}

#[test]
fn the_recorded_directory_is_refused_once_fstab_lists_it_as_a_mount_point() {
    let script = r#"mount -t tmpfs tmpfs /etc &&
        echo "tmpfs $PWD/uploads tmpfs nofail" > /etc/fstab"#;
    // The second kernel reports no mount ID.
    run_concurrently(
        ["", "strace -Dfqqo/dev/null --inject=statx:error=ENOSYS"],
        |wrapper| {
            let testbed = start_with_record(&format!("{script} && exec {wrapper} \"$@\""));
            assert_upload_refused(&testbed, "is listed in /etc/fstab");
        },
    );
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
        lowntfs-3g -o ignore_case image uploads &&
        mkdir uploads/.trenza uploads/ambulance-001 && exec "$@""#;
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
    let adopt = format_store_command(&testbed, "adopt");
    run_beside_gateway(&testbed, &format!("{adopt} 2>&1 | grep Read-only"));
    assert_upload_refused(&testbed, "it is a copy");
    run_beside_gateway(&testbed, "umount -l uploads");
    assert_upload_saved(&testbed, "second");
}

#[test]
fn a_store_that_is_read_only_for_the_gateway_asks_for_a_reload() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let init = format_store_command(&testbed, "init");
    let script = format!("{init} && mount --bind -o ro uploads uploads && exec \"$@\"");
    start_in_mount_namespace(&mut testbed, &script);
    assert_upload_refused(&testbed, "systemctl reload trenza-gateway");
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
fn the_original_under_a_mount_point_is_refused_after_the_loss_of_the_record() {
    let cases = [("adopt", "cp -a uploads disk"), ("init", "mkdir disk")];
    run_concurrently(cases, |(subcommand, script)| {
        let mut testbed = start_with_record(&format!(
            "{script} && mount --bind disk uploads && exec \"$@\""
        ));
        run_beside_gateway(&testbed, &format_store_command(&testbed, subcommand));
        assert_upload_saved(&testbed, "second");
        testbed.gateways[0].kill();
        run_shell(&testbed, "rm */upload-store");
        testbed.start().unwrap();
        assert_upload_refused(&testbed, "has been replaced");
    });
}

#[test]
fn an_adoption_without_privileges_marks_the_mount_point_over_the_original_or_fails() {
    let mut testbed = start_with_record(
        r#"cp -a uploads copy && mount -t tmpfs tmpfs uploads && cp -a copy/. uploads && exec "$@""#,
    );
    let adopt = format_store_command(&testbed, "adopt");
    let adopt = format!("setpriv --bounding-set=-all --inh-caps=-all {adopt}");
    run_beside_gateway(
        &testbed,
        &format!("chmod a-w . && {adopt} 2>&1 | grep 'as root' && chmod u+w . && {adopt}"),
    );
    assert_upload_saved(&testbed, "second");
    let restart_without_record = |testbed: &mut Testbed| {
        testbed.gateways[0].kill();
        run_shell(testbed, "rm */upload-store");
        testbed.start().unwrap();
    };
    restart_without_record(&mut testbed);
    assert_upload_refused(&testbed, "may be a mount point");
    run_shell(&testbed, &format_store_command(&testbed, "adopt"));
    restart_without_record(&mut testbed);
    assert_upload_saved(&testbed, "third");
}

#[test]
fn an_unrelated_store_at_the_pinned_path_is_refused() {
    let (testbed, other_testbed) = (start_clean_testbed(1, 1), start_clean_testbed(1, 1));
    assert_upload_saved(&testbed, "first");
    assert_upload_saved(&other_testbed, "first");
    let other_store = other_testbed.directory().join("uploads");
    run_shell(
        &testbed,
        &format!("mv uploads original && ln -s {other_store:?} uploads"),
    );
    assert_upload_refused(&testbed, "which this gateway has not used");
}

#[test]
fn a_backup_of_the_record_from_before_a_restart_is_accepted() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    for (name, script) in [
        ("first", "cp */upload-store record"),
        ("second", "cp record */upload-store"),
        ("third", "true"),
    ] {
        testbed.start().unwrap();
        assert_upload_saved(&testbed, name);
        testbed.gateways[0].kill();
        run_shell(&testbed, script);
    }
}
