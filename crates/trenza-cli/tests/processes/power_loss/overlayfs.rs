//! A spool on overlayfs, where a lease does not show a mapping.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use trenza_cli::testbed::Testbed;

use super::spool_disk::run_script;
use super::{Mount, start_spool_testbed};
use crate::operations::*;
use crate::spool::faults::{
    assert_saved_as_truncated, assert_spool_works, create_injector, start_wrapped, wait_for_start,
};
use crate::spool::late_writers::wait_for_close;
use crate::spool::read_saved_files;

/// Returns stopped nodes, and the mounts of the overlay and of its disk.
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
    let (mut testbed, mounts) = create_overlay_testbed();
    testbed.start().unwrap();
    // Even root may be unable to read some of root's processes, whereas this owner has none.
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 61_234, set_length, false);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_uploads_a_finished_file() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_spool_works(&testbed, &mounts[0].directory);
}

/// A file capability makes the process non-dumpable, so that its `pagemap` belongs to root.
#[test]
#[ignore = "needs root and a loop device"]
fn an_agent_with_a_file_capability_waits_for_a_mapping_and_uploads_the_file() {
    let (mut testbed, mounts) = create_overlay_testbed();
    testbed.gateways[0].start().unwrap();
    let agent_command = testbed.agents[0].create_command("agent");
    // The temporary directory may be mounted with `nosuid`, which disables file capabilities.
    let script = format!(
        "mkdir bin && mount -t tmpfs tmpfs bin && cp {:?} bin/trenza && chown -Rf 61235 .
        setcap cap_lease+ep bin/trenza",
        agent_command.get_program()
    );
    run_script(testbed.directory(), &script);
    let program_mount = Mount {
        image: Default::default(),
        directory: testbed.directory().join("bin"),
    };
    let mut command = Command::new("setpriv");
    command.args(["--reuid=61235", "--regid=61235", "--clear-groups"]);
    // Unlike `setpriv`, the shell has no capability before its exec.
    command.args(["sh", "-c", r#"exec "$@""#, "sh"]);
    command.arg(program_mount.directory.join("trenza"));
    command.args(agent_command.get_args());
    testbed.agents[0].process = Some(testbed.agents[0].spawn_logged(&mut command).unwrap());
    wait_for_start(&testbed.agents[0]);
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 0, write_content, true);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_waits_for_a_mapping_with_a_written_page() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_mapped_write_is_saved(&testbed, &mounts[0].directory, 0, write_content, true);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_unprivileged_agent_waits_for_a_file_with_a_hole() {
    let (mut testbed, mounts) = create_overlay_testbed();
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
    let (mut testbed, mounts) = create_overlay_testbed();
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
        wait_until("the wait", || {
            testbed.agents[0].read_log().contains("has it mapped")
        });
        run_script(spool, "printf later > .later; mv .later mapped");
        wait_until("the later file", || {
            count_saved_files(&testbed, "later") == 1
        });
    });
    wait_until("the first file", || count_saved_files(&testbed, "x") == 1);
}

/// Starts the agent in a PID namespace. strace stops a thread at every system call until its first
/// traced one, so on a busy host a search of all processes' mappings would outlast the timeout.
fn start_traced_agent(testbed: &mut Testbed, strace: &Command) {
    let mut unshare = Command::new("unshare");
    unshare.args(["--pid", "--mount-proc", "--kill-child"]);
    unshare.arg(strace.get_program()).args(strace.get_args());
    start_wrapped(&mut testbed.agents[0], "agent", &mut unshare);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_keeps_its_name_during_the_probe_and_after_a_crash_in_it() {
    let (mut testbed, _disk, overlay) = start_on_separate_disk("$PWD/disk/upper");
    // The next agent would otherwise probe the first file too.
    let removal_directory = overlay.directory.join(".trenza-removing");
    wait_until("an empty removal directory", || {
        removal_directory.read_dir().unwrap().count() == 0
    });
    testbed.agents[0].kill();
    let path = overlay.directory.join("report");
    fs::write(&path, "content").unwrap();
    start_traced_agent(&mut testbed, &create_injector("linkat", "delay_enter=3s"));
    wait_until("the probe", || path.is_symlink() || !path.exists());
    assert_eq!(fs::read(&path).expect("the name is absent"), b"content");
    testbed.agents[0].kill();
    // The agent ends after `unshare`, and holds its locks until then.
    let state_directory = fs::File::open(testbed.agents[0].state_directory()).unwrap();
    wait_until("the lock's release", || state_directory.try_lock().is_ok());
    state_directory.unlock().unwrap();
    testbed.agents[0].start().unwrap();
    wait_until("the receipt and the removal", || {
        testbed.get_upload_path(0, "report").exists() && path.symlink_metadata().is_err()
    });
    assert_eq!(count_saved_files(&testbed, "content"), 1);
}

/// `fs.protected_hardlinks` refuses the link in this way if the agent may not write the file.
#[test]
#[ignore = "needs root and a loop device"]
#[should_panic(expected = "the last version")]
fn an_agent_that_cannot_link_a_file_saves_a_write_through_an_unused_mapping() {
    let (mut testbed, mounts) = create_overlay_testbed();
    testbed.gateways[0].start().unwrap();
    let mut wrapper = create_injector("linkat", "error=EPERM");
    wrapper.args(["setpriv", "--bounding-set=-all", "--inh-caps=-all"]);
    start_traced_agent(&mut testbed, &wrapper);
    wait_for_start(&testbed.agents[0]);
    let wrapper_id = testbed.agents[0].process.as_ref().unwrap().0.id();
    let children = fs::read_to_string(format!("/proc/{wrapper_id}/task/{wrapper_id}/children"));
    let agent_id = children.unwrap().trim().parse().unwrap();
    // The agent still sees a write while it has the deleted file open.
    write_through_mapping(&mounts[0].directory, 0, write_content, false, || {
        wait_for_close(agent_id, "mapped")
    });
    wait_until("the last version", || count_saved_files(&testbed, "x") == 1);
}

#[test]
#[ignore = "needs root and a loop device"]
fn files_share_the_search_of_the_mappings() {
    const FILE_COUNT: usize = 200;
    let (mut testbed, mounts) = create_overlay_testbed();
    let script = format!("touch $(seq {FILE_COUNT}); chown 61234 [0-9]*");
    run_script(&mounts[0].directory, &script);
    testbed.gateways[0].start().unwrap();
    let mut strace = Command::new("strace");
    strace.args([
        "-Df",
        "--seccomp-bpf",
        "--trace=openat",
        "--trace-path=/proc",
    ]);
    start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
    let count_lines = |text| testbed.agents[0].read_log().matches(text).count();
    wait_until("the receipts", || count_lines("file saved") == FILE_COUNT);
    // Searches for each file would number at least three before its receipt.
    assert!((1..3 * FILE_COUNT).contains(&count_lines("openat(")));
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
#[should_panic(expected = "!unmarked_path.exists()")]
fn a_truncated_file_is_marked_if_the_overlay_and_the_mount_namespace_are_new() {
    assert_marked_after_power_loss("disk/upper", &["--mount"]);
}

/// A container gets a new overlay at each start, whereas a systemd unit gets only a mount namespace.
#[test]
#[ignore = "needs root and a loop device"]
fn an_unlogged_file_is_marked_in_a_new_container_but_not_in_a_new_mount_namespace() {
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
    start_with_file("unit", &["--mount"]);
    start_with_file("container", &["--pid", "--mount-proc", "--kill-child"]);
    assert!(testbed.get_upload_path(0, "unit").exists());
    assert_saved_as_truncated(&testbed, "container");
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
    fs::write(&path, "first").unwrap();
    let reader = fs::File::open(&path).unwrap();
    testbed.start().unwrap();
    wait_until("the first file's removal", || !path.exists());
    fs::write(&path, "second").unwrap();
    wait_until("the second file's removal", || !path.exists());
    drop(reader);
    wait_until("an empty removal directory", || {
        spool.join(".trenza-removing").read_dir().unwrap().count() == 0
    });
    for content in ["first", "second"] {
        assert_eq!(count_saved_files(&testbed, content), 1);
    }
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
fn a_log_of_this_mount_that_identifies_no_disk_marks_no_file() {
    let (mut testbed, _disk, overlay) = start_on_separate_disk("$PWD/disk/upper");
    assert_unmarked_after_upgrade(&mut testbed, &overlay.directory);
}

pub fn assert_unmarked_after_upgrade(testbed: &mut Testbed, spool: &Path) {
    testbed.agents[0].kill();
    convert_to_released_log(testbed);
    let path = spool.join("upgraded");
    fs::write(&path, "content").unwrap();
    testbed.agents[0].start().unwrap();
    wait_until("the removal", || !path.exists());
    assert!(
        testbed.get_upload_path(0, "upgraded").exists(),
        "the complete file is marked"
    );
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
#[should_panic(expected = "!unmarked_path.exists()")]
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
    let script = "cd .trenza-removing; mkdir .trenza-probe-0; printf report > .trenza-probe-0/report; sync -f .";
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
    wait_until("the removal", || {
        !spool.join(&name).exists()
            && spool.join(".trenza-removing").read_dir().unwrap().count() == 0
    });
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
#[should_panic(expected = "the mapped file's receipt")]
fn a_read_only_mapping_that_the_agent_cannot_inspect_delays_no_upload() {
    let (mut testbed, mounts) = create_overlay_testbed();
    start_unprivileged_agent(&mut testbed);
    assert_saved_beside_mapped_reader(&testbed, &mounts[0].directory, 0, libc::MAP_PRIVATE);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_grew_beside_a_reader_is_not_saved_again_at_its_close() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("report"));
    testbed.agents[0].start().unwrap();
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::write(spool.join(".report"), "first").unwrap();
    let reader = fs::File::open(spool.join(".report")).unwrap();
    fs::rename(spool.join(".report"), &path).unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    run_script(spool, "printf second >> report");
    testbed.gateways[0].start().unwrap();
    let count_receipts = || testbed.agents[0].read_log().matches("file saved").count();
    wait_until("the removal", || {
        count_receipts() == 1 && reader.metadata().unwrap().nlink() == 1
    });
    drop(reader);
    wait_until("an empty spool", || {
        spool.join(".trenza-removing").read_dir().unwrap().count() == 0 && !path.exists()
    });
    assert_eq!(count_saved_files(&testbed, "firstsecond"), 1);
    assert_eq!(count_receipts(), 1);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_renamed_during_its_probe_is_saved_under_its_new_name() {
    assert_saved_under_new_name(|path, new_path| fs::rename(path, new_path).unwrap());
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_linked_and_unlinked_during_its_probe_is_saved_under_its_new_name() {
    assert_saved_under_new_name(|path, new_path| {
        fs::hard_link(path, new_path).unwrap();
        fs::remove_file(path).unwrap();
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_linked_during_its_probe_is_saved_under_both_names() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("draft"));
    testbed.gateways[0].start().unwrap();
    start_traced_agent(&mut testbed, &create_injector("linkat", "delay_enter=1s"));
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::write(&path, "content").unwrap();
    wait_until("the probe", || path.is_symlink());
    fs::hard_link(path, spool.join("report")).unwrap();
    for name in ["draft", "report"] {
        wait_until(name, || testbed.get_upload_path(0, name).exists());
    }
    assert_eq!(read_saved_files(&testbed), ["content", "content"]);
}

fn assert_saved_under_new_name(rename_file: impl FnOnce(&Path, &Path)) {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("draft"));
    testbed.gateways[0].start().unwrap();
    start_traced_agent(&mut testbed, &create_injector("linkat", "delay_enter=3s"));
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::write(&path, "content").unwrap();
    wait_until("the probe", || path.is_symlink());
    rename_file(&path, &spool.join("report"));
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 1);
    assert!(testbed.get_upload_path(0, "report").exists());
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    assert_eq!(read_saved_files(&testbed), ["content"]);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_deleted_beside_a_reader_before_its_receipt_stays_deleted() {
    assert_deleted_file_stays_deleted(false);
}

#[test]
#[ignore = "needs root and a loop device"]
#[should_panic(expected = "the deleted file has returned to the spool")]
fn a_file_that_is_deleted_beside_a_reader_stays_deleted_after_a_restart() {
    assert_deleted_file_stays_deleted(true);
}

#[test]
#[ignore = "needs root and a loop device"]
#[should_panic(expected = "the deleted file has returned to the spool")]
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
    wait_until("the wait", || {
        testbed.agents[0].read_log().contains("has it mapped")
    });
    fs::remove_file(&path).unwrap();
    // SAFETY: this is the whole mapping, and nothing refers to it.
    unsafe { libc::munmap(mapping, 1) };
    wait_until("an empty removal directory", || {
        spool.join(".trenza-removing").read_dir().unwrap().count() == 0
    });
    assert!(!path.exists(), "the deleted file has returned to the spool");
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
    wait_until("an empty removal directory", || {
        spool.join(".trenza-removing").read_dir().unwrap().count() == 0
    });
    assert!(!path.exists(), "the deleted file has returned to the spool");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_moved_out_of_the_spool_during_its_probe_stays_readable() {
    // A rename cannot leave the mount, whose root is the spool. The agent ignores this directory.
    assert_readable_after_move("outbox/.archive");
}

#[test]
#[ignore = "needs root and a loop device"]
#[should_panic(expected = "the moved file is a dangling link")]
fn a_file_that_is_moved_to_another_file_system_during_its_probe_stays_readable() {
    assert_readable_after_move("archive");
}

/// `output_directory` is relative to the testbed's directory.
fn assert_readable_after_move(output_directory: &str) {
    let (mut testbed, mounts) = create_overlay_testbed();
    let (spool, path) = (&mounts[0].directory, mounts[0].directory.join("report"));
    let output_directory = testbed.directory().join(output_directory);
    fs::create_dir(&output_directory).unwrap();
    start_traced_agent(&mut testbed, &create_injector("linkat", "delay_enter=3s"));
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::write(&path, "content").unwrap();
    wait_until("the probe", || path.is_symlink());
    let moved_path = output_directory.join("report");
    let link_path = spool.join(path.read_link().unwrap());
    run_successfully(Command::new("mv").args([&path, &moved_path]));
    wait_until("the end of the probe", || !link_path.exists());
    assert!(moved_path.exists(), "the moved file is a dangling link");
    assert_eq!(fs::read(moved_path).unwrap(), b"content");
}

#[test]
#[ignore = "needs root and a loop device"]
#[should_panic(expected = "the hard link is a dangling symbolic link")]
fn a_hard_link_that_is_made_outside_the_spool_during_the_probe_stays_readable() {
    let (mut testbed, mounts) = create_overlay_testbed();
    let spool = mounts[0].directory.join("spool");
    let (path, archive_path) = (spool.join("report"), mounts[0].directory.join("archive"));
    fs::create_dir(&spool).unwrap();
    let config = toml::toml! { spool_directory = "outbox/spool" };
    testbed.agents[0].merge_config(config).unwrap();
    start_traced_agent(&mut testbed, &create_injector("linkat", "delay_enter=3s"));
    wait_until("the log", || spool.join(".trenza-synced").exists());
    fs::write(&path, "content").unwrap();
    wait_until("the probe", || path.is_symlink());
    let link_path = spool.join(path.read_link().unwrap());
    fs::hard_link(&path, &archive_path).unwrap();
    wait_until("the end of the probe", || !link_path.exists());
    assert!(
        archive_path.exists(),
        "the hard link is a dangling symbolic link"
    );
    assert_eq!(fs::read(archive_path).unwrap(), b"content");
}
