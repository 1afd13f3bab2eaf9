//! A spool on overlayfs, where only a lease on the upper layer's file shows a mapping.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use trenza_testbed::Testbed;

use super::spool_disk::run_script;
use super::{Mount, start_spool_testbed};
use crate::operations::*;
use crate::spool::faults::{
    assert_saved_as_truncated, assert_spool_works, create_injector, start_wrapped, wait_for_start,
};
use crate::spool::late_writers::wait_for_later_receipt;
use crate::spool::{list_retained_files, read_saved_files, set_retention};

/// Returns stopped nodes, and the mounts of the overlay and of its disk. As in a container, the upper
/// layer is out of reach.
fn create_overlay_testbed() -> (Testbed, [Mount; 2]) {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    let script = "cd outbox; mkdir lower upper work
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay .";
    run_script(testbed.directory(), script);
    let overlay = Mount {
        image: mount.image.clone(),
        directory: mount.directory.clone(),
    };
    (testbed, [overlay, mount])
}

/// Like [`create_overlay_testbed`], but the agent can reach the upper layer.
fn create_reachable_testbed() -> (Testbed, [Mount; 2]) {
    let (mut testbed, disk, overlay) = start_on_separate_disk("$PWD/disk/upper");
    testbed.agents[0].kill();
    (testbed, [overlay, disk])
}

/// The killed agent has logged this power cycle on the overlay, so its next start marks no file.
fn create_crashed_testbed() -> (Testbed, [Mount; 2]) {
    let (mut testbed, mounts) = create_overlay_testbed();
    testbed.start().unwrap();
    assert_spool_works(&testbed, &mounts[0].directory);
    testbed.agents[0].kill();
    (testbed, mounts)
}

/// Without capabilities, the agent may not read the mappings of this process, which owns the files.
fn start_unprivileged_agent(testbed: &mut Testbed) {
    testbed.gateways[0].start().unwrap();
    let mut wrapper = Command::new("setpriv");
    wrapper.args(["--bounding-set=-all", "--inh-caps=-all"]);
    start_wrapped(&mut testbed.agents[0], "agent", &mut wrapper);
    wait_for_start(&testbed.agents[0]);
}

/// Maps a new file of one byte, which `prepare_file` sizes, and writes `x` to it after two later
/// files have left the spool. With `has_early_write`, it also writes before that.
/// `before_write` precedes the last write.
fn write_through_mapping(
    spool: &Path,
    owner: u32,
    prepare_file: impl Fn(&fs::File),
    has_early_write: bool,
    before_write: impl FnOnce(),
) {
    let create_file = |name| {
        let file = fs::File::create_new(spool.join(name)).unwrap();
        std::os::unix::fs::fchown(&file, Some(owner), None).unwrap();
        file
    };
    let file = create_file("mapped");
    prepare_file(&file);
    let (protection, descriptor) = (libc::PROT_WRITE, file.as_raw_fd());
    // SAFETY: the writes are to the first byte of a mapping of a file that is not empty.
    unsafe {
        let mapping = libc::mmap(
            std::ptr::null_mut(),
            1,
            protection,
            libc::MAP_SHARED,
            descriptor,
            0,
        );
        assert_ne!(mapping, libc::MAP_FAILED);
        if has_early_write {
            mapping.cast::<u8>().write_volatile(b'w');
        }
        drop(file);
        for name in ["first", "second"] {
            drop(create_file(name));
            wait_until("a later file's removal", || !spool.join(name).exists());
        }
        before_write();
        mapping.cast::<u8>().write_volatile(b'x');
        libc::munmap(mapping, 1);
    }
}

fn assert_mapped_write_is_saved(
    testbed: &Testbed,
    spool: &Path,
    owner: u32,
    prepare_file: impl Fn(&fs::File),
    has_early_write: bool,
) {
    write_through_mapping(spool, owner, prepare_file, has_early_write, || ());
    wait_until("the removal", || !spool.join("mapped").exists());
    let content = fs::read(testbed.get_upload_path(0, "mapped")).unwrap();
    assert_eq!(content, b"x", "the write is lost");
}

fn set_length(file: &fs::File) {
    file.set_len(1).unwrap();
}

fn write_content(file: &fs::File) {
    std::os::unix::fs::FileExt::write_all_at(file, b"v", 0).unwrap();
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_mapped_on_overlayfs_waits_for_its_writer() {
    let (mut testbed, mounts) = create_reachable_testbed();
    testbed.start().unwrap();
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 61_234, set_length, false);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_uploads_a_finished_file() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_spool_works(&testbed, &mounts[0].directory);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_waits_for_a_mapping_with_a_written_page() {
    let (mut testbed, mounts) = create_reachable_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 0, write_content, true);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_waits_for_a_file_with_a_hole() {
    let (mut testbed, mounts) = create_reachable_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 0, set_length, false);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_write_through_a_mapping_that_the_agent_cannot_see_is_saved() {
    assert_second_version_is_saved(0);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_write_through_a_mapping_that_outlasts_the_agent_is_saved() {
    assert_second_version_is_saved(2);
}

fn assert_second_version_is_saved(restart_count: usize) {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    let spool = &mounts[0].directory;
    write_through_mapping(spool, 0, write_content, false, || {
        for _ in 0..restart_count {
            testbed.agents[0].kill();
            start_unprivileged_agent(&mut testbed);
            for name in ["first", "second"] {
                fs::write(spool.join(name), "").unwrap();
                wait_until("a later file's removal", || !spool.join(name).exists());
            }
        }
    });
    wait_until("the second version", || {
        read_saved_files(&testbed)
            .iter()
            .any(|content| content == "x")
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_a_crash_left_in_a_probe_directory_is_uploaded() {
    let (mut testbed, mounts) = create_crashed_testbed();
    let script = "mkdir -p .trenza-removing/.trenza-probe-0; echo content > .trenza-removing/.trenza-probe-0/report";
    run_script(&mounts[0].directory, script);
    testbed.agents[0].start().unwrap();
    wait_until("the receipt", || {
        testbed.get_upload_path(0, "report").exists()
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_waits_for_an_unused_mapping_of_a_written_file() {
    let (mut testbed, mounts) = create_reachable_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 0, write_content, false);
}

/// The reader lets the upload begin, so only the second link keeps the file.
#[test]
#[ignore = "needs root and a loop device"]
fn a_write_through_an_unused_mapping_beside_a_reader_is_saved() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    let (spool, reader) = (&mounts[0].directory, std::cell::Cell::new(None));
    let write_and_open = |file: &fs::File| {
        write_content(file);
        reader.set(Some(fs::File::open(spool.join("mapped")).unwrap()));
    };
    write_through_mapping(spool, 0, write_and_open, false, || {
        wait_until("the removal", || !spool.join("mapped").exists());
        reader.take();
    });
    wait_until("the second version", || {
        count_saved_files(&testbed, "x") == 1
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unused_mapping_delays_no_later_file_with_its_name() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    let spool = &mounts[0].directory;
    write_through_mapping(spool, 0, write_content, false, || {
        wait_until("the removal", || !spool.join("mapped").exists());
        run_script(spool, "printf later > .later; mv .later mapped");
        wait_until("the later file", || {
            count_saved_files(&testbed, "later") == 1
        });
    });
    wait_until("the first file", || count_saved_files(&testbed, "x") == 1);
}

/// `fs.protected_hardlinks` refuses the link in this way if the agent may not write the file.
#[test]
#[ignore = "needs root and a loop device"]
fn an_agent_that_cannot_link_a_file_saves_a_write_through_an_unused_mapping() {
    let (mut testbed, mounts) = create_overlay_testbed();
    testbed.gateways[0].start().unwrap();
    let mut wrapper = create_injector("linkat", "error=EPERM");
    wrapper.args(["setpriv", "--bounding-set=-all", "--inh-caps=-all"]);
    start_wrapped(&mut testbed.agents[0], "agent", &mut wrapper);
    wait_for_start(&testbed.agents[0]);
    let spool = &mounts[0].directory;
    write_through_mapping(spool, 0, write_content, false, || {
        wait_until("the removal", || !spool.join("mapped").exists());
    });
    wait_until("the last version", || count_saved_files(&testbed, "x") == 1);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_truncated_file_is_marked_if_only_the_disk_below_the_overlay_loses_power() {
    assert_marked_after_power_loss("$PWD/disk/upper", &[]);
}

/// As in a container, the agent cannot find the overlay's disk.
#[test]
#[ignore = "needs root and a loop device"]
fn a_truncated_file_is_marked_if_the_disk_below_the_overlay_is_out_of_reach() {
    assert_marked_after_power_loss("disk/upper", &[]);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_truncated_file_is_marked_if_the_overlay_and_the_mount_namespace_are_new() {
    assert_marked_after_power_loss("disk/upper", &["--mount"]);
}

/// In a new mount namespace, nothing tells the same overlay from a new one.
#[test]
#[ignore = "needs root and a loop device"]
fn an_unlogged_file_is_marked_in_a_new_mount_namespace_but_not_on_the_same_mount() {
    let (mut testbed, mounts) = create_crashed_testbed();
    let mut start_with_file = |name: &str, options: &[&str]| {
        let path = mounts[0].directory.join(name);
        fs::write(&path, name).unwrap();
        start_wrapped(
            &mut testbed.agents[0],
            "agent",
            Command::new("unshare").args(options),
        );
        wait_until("the removal", || !path.exists());
        testbed.agents[0].kill();
    };
    start_with_file("restart", &[]);
    start_with_file("unit", &["--mount"]);
    start_with_file("container", &["--pid", "--mount-proc", "--kill-child"]);
    assert!(testbed.get_upload_path(0, "restart").exists());
    assert_saved_as_truncated(&testbed, "unit");
    assert_saved_as_truncated(&testbed, "container");
}

/// As on a router whose root is an overlay, or on UBIFS.
#[test]
#[ignore = "needs root and a loop device"]
fn an_unlogged_file_on_the_root_file_system_is_marked_only_after_a_restart_of_process_1() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml::toml! { spool_directory = "/spool" };
    testbed.agents[0].merge_config(config).unwrap();
    let _disk = Mount::create(&testbed.directory().join("disk"));
    // Only the spool is on the overlay, whose relative layers are out of the agent's reach.
    let boot_script = r#"mkdir -p lower root disk/upper disk/work
        mount -t overlay -o lowerdir=lower,upperdir=disk/upper,workdir=disk/work overlay root
        mkdir -p root/spool root/old
        for path in /*; do
            if [ -L $path ]; then cp -Pn $path root || true
            elif [ -d $path ]; then mkdir -p root$path; mount --rbind $path root$path; fi
        done
        cd root; pivot_root . old; exec sh -ec "$0" sh "$@""#;
    let boot_with_script = |script: &str| {
        let sync_command = testbed.agents[0].create_command("sync-spool");
        let mut command = Command::new("unshare");
        command.args([
            "--pid",
            "--mount-proc",
            "--kill-child",
            "sh",
            "-ec",
            boot_script,
            script,
        ]);
        command
            .arg(sync_command.get_program())
            .args(sync_command.get_args());
        run_successfully(command.current_dir(testbed.directory()));
        let log = fs::read_to_string(testbed.directory().join("disk/upper/spool/.trenza-synced"));
        let marks = log
            .as_ref()
            .unwrap()
            .lines()
            .filter(|line| line.contains("possibly_truncated"));
        marks.collect::<String>()
    };
    let script = r#"unshare --mount "$@"; echo 1 > /spool/first; unshare --mount "$@"; echo 22 > /spool/second"#;
    assert_eq!(boot_with_script(script), "");
    let marks = boot_with_script(r#"unshare --mount "$@""#);
    assert!(
        marks.contains("second") && !marks.contains("first"),
        "{marks}"
    );
}

fn mount_overlay(testbed: &Testbed, upper_directory: &str) -> Mount {
    let script = format!("mkdir -p outbox lower disk/upper disk/work
        mount -t overlay -o lowerdir=lower,upperdir={upper_directory},workdir=$PWD/disk/work overlay outbox");
    run_script(testbed.directory(), &script);
    Mount {
        image: Default::default(),
        directory: testbed.directory().join("outbox"),
    }
}

/// Returns nodes that have saved a file, the mount of the overlay's disk, and that of the overlay.
fn start_on_separate_disk(upper_directory: &str) -> (Testbed, Mount, Mount) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml::toml! { spool_directory = "outbox" };
    testbed.agents[0].merge_config(config).unwrap();
    let disk = Mount::create(&testbed.directory().join("disk"));
    let overlay = mount_overlay(&testbed, upper_directory);
    testbed.start().unwrap();
    assert_spool_works(&testbed, &overlay.directory);
    (testbed, disk, overlay)
}

/// `unshare_options` name the namespaces that are new at the agent's second start.
fn assert_marked_after_power_loss(upper_directory: &str, unshare_options: &[&str]) {
    let (mut testbed, disk, overlay) = start_on_separate_disk(upper_directory);
    testbed.agents[0].kill();
    run_script(&overlay.directory, "echo content > recording; sync -f .");
    drop(overlay);
    let _mounts = (disk.cut_power(), mount_overlay(&testbed, upper_directory));
    let mut unshare = Command::new("unshare");
    start_wrapped(
        &mut testbed.agents[0],
        "agent",
        unshare.args(unshare_options),
    );
    assert_saved_as_truncated(&testbed, "recording");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_reader_of_a_saved_file_delays_no_later_file_with_its_name() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("vitals"));
    set_retention(&mut testbed, 1);
    fs::write(&path, "first").unwrap();
    let reader = fs::File::open(&path).unwrap();
    assign_unused_owner(&reader);
    testbed.start().unwrap();
    wait_until("the first file's removal", || !path.exists());
    fs::write(&path, "second").unwrap();
    assign_unused_owner(&fs::File::open(&path).unwrap());
    wait_until("the second file's removal", || !path.exists());
    drop(reader);
    wait_until("the deletions", || list_retained_files(spool).is_empty());
    for content in ["first", "second"] {
        assert_eq!(count_saved_files(&testbed, content), 1);
    }
}

/// A file's retention ends only if its owner has no unreadable process, which root may have on the host.
fn assign_unused_owner(file: &fs::File) {
    std::os::unix::fs::fchown(file, Some(61_234), None).unwrap();
}

fn count_saved_files(testbed: &Testbed, content: &str) -> usize {
    let files = read_saved_files(testbed);
    files.iter().filter(|file| *file == content).count()
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_a_crash_left_with_two_links_is_saved_once() {
    let (mut testbed, mounts) = create_crashed_testbed();
    let script = "mkdir -p .trenza-removing/.trenza-probe-0; cd .trenza-removing
        echo -n linked > linked; ln linked .trenza-probe-0";
    run_script(&mounts[0].directory, script);
    testbed.agents[0].start().unwrap();
    wait_until("an empty spool", || {
        let mut entries = mounts[0].directory.read_dir().unwrap().flatten();
        testbed.get_upload_path(0, "linked").exists()
            && entries.all(|entry| entry.file_name().to_string_lossy().starts_with('.'))
    });
    assert_eq!(count_saved_files(&testbed, "linked"), 1);
}

/// Leaves what release 6fe6360 did on overlayfs and btrfs: a log that identifies no disk, and no summary.
pub fn convert_to_released_log(testbed: &Testbed) {
    let script = r#"sed -Ei 's/(_sequence":)[0-9]+/\1null/g' outbox/.trenza-synced"#;
    run_script(testbed.directory(), script);
    fs::remove_file(testbed.agents[0].state_directory().join("spool.json")).unwrap();
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_log_of_this_mount_that_identifies_no_disk_marks_only_unlogged_files() {
    let (mut testbed, _disk, overlay) = start_on_separate_disk("$PWD/disk/upper");
    assert_only_unlogged_file_is_marked(&mut testbed, &overlay.directory);
}

pub fn assert_only_unlogged_file_is_marked(testbed: &mut Testbed, spool: &Path) {
    testbed.agents[0].kill();
    run_script(spool, "echo content > logged");
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    convert_to_released_log(testbed);
    run_script(spool, "echo other content > unlogged");
    testbed.agents[0].start().unwrap();
    assert_saved_as_truncated(testbed, "unlogged");
    wait_until("the logged file", || {
        testbed.get_upload_path(0, "logged").exists()
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_log_of_an_earlier_mount_that_identifies_no_disk_hides_no_power_loss() {
    assert_marked_after_upgrade("true");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_released_log_with_a_future_mtime_hides_no_power_loss() {
    assert_marked_after_upgrade("touch -d tomorrow outbox/.trenza-synced");
}

/// The clock was set back before the mount, and has passed the log's mtime again.
#[test]
#[ignore = "needs root and a loop device"]
fn a_clock_that_is_set_back_during_the_upgrade_hides_no_power_loss() {
    assert_marked_after_upgrade("sleep 0.1; touch outbox/.trenza-synced");
}

/// `script` runs after the power loss and the new mount.
fn assert_marked_after_upgrade(script: &str) {
    let (mut testbed, disk, overlay) = start_on_separate_disk("$PWD/disk/upper");
    testbed.agents[0].kill();
    convert_to_released_log(&testbed);
    run_script(&overlay.directory, "echo content > recording; sync -f .");
    drop(overlay);
    let _mounts = (disk.cut_power(), mount_overlay(&testbed, "$PWD/disk/upper"));
    run_script(testbed.directory(), script);
    testbed.agents[0].start().unwrap();
    assert_saved_as_truncated(&testbed, "recording");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_start_after_a_power_loss_marks_only_the_unlogged_file_of_the_probe_directories() {
    let (mut testbed, disk, overlay) = start_on_separate_disk("$PWD/disk/upper");
    let path = overlay.directory.join("vitals");
    let readers = ["0", "1", "2"].map(|content| {
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, content).unwrap();
        let reader = fs::File::open(&temporary_path).unwrap();
        fs::rename(temporary_path, &path).unwrap();
        wait_until("the removal", || {
            count_saved_files(&testbed, content) == 1 && !path.exists()
        });
        reader
    });
    testbed.agents[0].kill();
    drop(readers);
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    let script = "mkdir -p .trenza-removing/.trenza-probe-0; cd .trenza-removing; printf report > .trenza-probe-0/report; sync -f .";
    run_script(&overlay.directory, script);
    drop(overlay);
    let _mounts = (disk.cut_power(), mount_overlay(&testbed, "$PWD/disk/upper"));
    testbed.agents[0].start().unwrap();
    assert_saved_as_truncated(&testbed, "report");
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    assert_eq!(
        read_saved_files(&testbed),
        ["0", "1", "2", "probe", "report"]
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_in_a_probe_directory_is_uploaded_in_a_new_power_cycle_without_a_log() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let script = "mkdir -p .trenza-removing/.trenza-probe-0; echo content > .trenza-removing/.trenza-probe-0/report";
    run_script(&mounts[0].directory, script);
    testbed.start().unwrap();
    assert_saved_as_truncated(&testbed, "report");
}

/// Requires the upload of a file while a reader has it mapped with `flags`, without a descriptor.
fn assert_saved_beside_mapped_reader(testbed: &Testbed, spool: &Path, owner: u32, flags: i32) {
    let (name, path) = (format!("report-{flags}"), spool.join(".report"));
    fs::write(&path, "content").unwrap();
    std::os::unix::fs::chown(&path, Some(owner), None).unwrap();
    let file = fs::File::open(&path).unwrap();
    let (address, flags) = (std::ptr::null_mut(), flags | libc::MAP_POPULATE);
    // SAFETY: the kernel chooses a free address.
    let mapping = unsafe { libc::mmap(address, 1, libc::PROT_READ, flags, file.as_raw_fd(), 0) };
    assert_ne!(mapping, libc::MAP_FAILED);
    drop(file);
    fs::rename(path, spool.join(&name)).unwrap();
    wait_until("the mapped file's receipt", || {
        testbed.get_upload_path(0, &name).exists()
    });
    // SAFETY: there is no reference to the mapping.
    unsafe { libc::munmap(mapping, 1) };
    wait_until("the removal", || !spool.join(&name).exists());
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_read_only_mapping_delays_no_upload() {
    let (mut testbed, mounts) = create_overlay_testbed();
    testbed.start().unwrap();
    for flags in [libc::MAP_PRIVATE, libc::MAP_SHARED] {
        assert_saved_beside_mapped_reader(&testbed, &mounts[0].directory, 61_234, flags);
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_read_only_mapping_that_the_agent_cannot_inspect_delays_no_upload() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_saved_beside_mapped_reader(&testbed, &mounts[0].directory, 0, libc::MAP_PRIVATE);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_grew_beside_a_reader_is_not_saved_again_at_its_close() {
    let (mut testbed, mounts) = create_overlay_testbed();
    set_retention(&mut testbed, 2);
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("report"));
    testbed.agents[0].start().unwrap();
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::write(spool.join(".report"), "first").unwrap();
    let reader = fs::File::open(spool.join(".report")).unwrap();
    assign_unused_owner(&reader);
    fs::rename(spool.join(".report"), &path).unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    run_script(spool, "printf second >> report");
    testbed.gateways[0].start().unwrap();
    let count_receipts = || testbed.agents[0].read_log().matches("file saved").count();
    wait_until("the removal", || count_receipts() == 1 && !path.exists());
    drop(reader);
    wait_until("an empty spool", || {
        list_retained_files(spool).is_empty() && !path.exists()
    });
    assert_eq!(count_saved_files(&testbed, "firstsecond"), 1);
    assert_eq!(count_receipts(), 1);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_deleted_beside_a_reader_before_its_receipt_stays_deleted() {
    assert_deleted_file_stays_deleted(false);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_deleted_beside_a_reader_stays_deleted_after_a_restart() {
    assert_deleted_file_stays_deleted(true);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_deleted_beside_a_hidden_read_only_mapping_stays_deleted() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("report"));
    start_unprivileged_agent(&mut testbed);
    testbed.gateways[0].kill();
    fs::write(spool.join(".report"), "content").unwrap();
    let file = fs::File::open(spool.join(".report")).unwrap();
    let (address, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
    // SAFETY: nothing accesses the mapping.
    let mapping =
        unsafe { libc::mmap(address, 1, libc::PROT_READ, libc::MAP_SHARED, descriptor, 0) };
    assert_ne!(mapping, libc::MAP_FAILED);
    drop(file);
    fs::rename(spool.join(".report"), &path).unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    fs::remove_file(&path).unwrap();
    // SAFETY: this is the whole mapping, and nothing refers to it.
    unsafe { libc::munmap(mapping, 1) };
    assert_report_is_absent(&mut testbed, spool);
}

fn assert_report_is_absent(testbed: &mut Testbed, spool: &Path) {
    // The restart ends an upload that began before the deletion.
    testbed.agents[0].kill();
    testbed.start().unwrap();
    wait_for_later_receipt(testbed);
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    assert_eq!(read_saved_files(testbed), ["later"]);
    assert_eq!(list_retained_files(spool).len(), 1);
}

fn assert_deleted_file_stays_deleted(has_restart: bool) {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("report"));
    fs::write(spool.join(".report"), "content").unwrap();
    let reader = fs::File::open(spool.join(".report")).unwrap();
    testbed.agents[0].start().unwrap();
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::rename(spool.join(".report"), &path).unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    // The write fails the active upload, which a deletion alone would not.
    run_script(spool, "printf appended >> report");
    fs::remove_file(&path).unwrap();
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 0);
    // Without a gateway, a restored file stays in the spool until the assertion.
    testbed.gateways[0].kill();
    if has_restart {
        testbed.agents[0].kill();
        testbed.agents[0].start().unwrap();
    }
    drop(reader);
    assert_report_is_absent(&mut testbed, spool);
}

/// A producer may move or link a waiting file at any time, so its entry must be the file throughout.
#[test]
#[ignore = "needs root and a loop device"]
fn the_agent_changes_no_entry_of_a_file_before_its_receipt() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let spool = &mounts[0].directory;
    testbed.agents[0].start().unwrap();
    run_script(spool, "printf content > report");
    let read_entry = || {
        let metadata = spool.join("report").symlink_metadata().unwrap();
        (
            metadata.ino(),
            metadata.nlink(),
            metadata.ctime(),
            metadata.ctime_nsec(),
        )
    };
    let initial_entry = read_entry();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    assert_eq!(read_entry(), initial_entry);
    run_script(
        spool,
        "ln report .archive; ln report linked; mv report renamed",
    );
    testbed.gateways[0].start().unwrap();
    for name in ["linked", "renamed"] {
        wait_until(name, || !spool.join(name).exists());
        assert_eq!(
            fs::read(testbed.get_upload_path(0, name)).unwrap(),
            b"content"
        );
    }
    assert_eq!(fs::read(spool.join(".archive")).unwrap(), b"content");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_mapping_is_seen_in_a_bind_mounted_subdirectory_of_an_overlay() {
    let (mut testbed, _mounts) = create_reachable_testbed();
    let script = "mkdir -p 'outbox/a b/spool' view; mount --bind 'outbox/a b' view";
    run_script(testbed.directory(), script);
    let view = Mount {
        image: Default::default(),
        directory: testbed.directory().join("view"),
    };
    let config = toml::toml! { spool_directory = "view/spool" };
    testbed.agents[0].merge_config(config).unwrap();
    testbed.start().unwrap();
    assert_mapped_write_is_saved(
        &testbed,
        &view.directory.join("spool"),
        0,
        write_content,
        false,
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_mapping_is_seen_if_the_upper_layer_is_out_of_reach() {
    let (mut testbed, mounts) = create_overlay_testbed();
    set_retention(&mut testbed, 0);
    testbed.start().unwrap();
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 61_234, set_length, false);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_mapping_that_the_agent_cannot_see_outlasts_the_retention() {
    let (mut testbed, mounts) = create_overlay_testbed();
    set_retention(&mut testbed, 1);
    start_unprivileged_agent(&mut testbed);
    let spool = &mounts[0].directory;
    write_through_mapping(spool, 0, write_content, false, || {
        std::thread::sleep(std::time::Duration::from_secs(4));
        let is_kept = (list_retained_files(spool)
            .into_iter()
            .chain([spool.join("mapped")]))
        .any(|path| fs::read(path).is_ok_and(|content| content == b"v"));
        assert!(is_kept, "the mapped file is deleted");
    });
    wait_until("the last version", || count_saved_files(&testbed, "x") == 1);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_retention_of_zero_applies_although_mappings_are_hidden() {
    let (mut testbed, mounts) = create_overlay_testbed();
    set_retention(&mut testbed, 0);
    start_unprivileged_agent(&mut testbed);
    assert_spool_works(&testbed, &mounts[0].directory);
    wait_until("the deletion", || {
        list_retained_files(&mounts[0].directory).is_empty()
    });
}
