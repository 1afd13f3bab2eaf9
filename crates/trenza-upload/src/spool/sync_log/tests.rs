use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, symlink};

use tempfile::TempDir;

use super::*;

/// A spool and a state directory.
struct Fixture(TempDir, TempDir);

impl Fixture {
    fn create() -> Self {
        Self(TempDir::new().unwrap(), TempDir::new().unwrap())
    }

    fn join(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn open_log(&self) -> SyncLog {
        let directory = Arc::new(Directory::open(self.0.path()).unwrap());
        let mut log = SyncLog::open(directory, self.0.path(), self.1.path()).unwrap();
        log.enable_summary(self.1.path());
        log.flush().unwrap();
        log
    }

    /// Gives the file a birth time and an mtime that no earlier one has.
    fn create_file(&self, name: &str) {
        // Timestamps advance with the kernel's tick, which is at most 10 ms.
        std::thread::sleep(std::time::Duration::from_millis(25));
        fs::write(self.join(name), name).unwrap();
    }

    fn append_to_file(&self, name: &str) {
        let mut file = File::options().append(true).open(self.join(name)).unwrap();
        file.write_all(b"more").unwrap();
    }

    fn simulate_reboot(&self) {
        for path in [self.join(LOG_NAME), self.1.path().join("spool.json")] {
            if let Ok(content) = fs::read_to_string(&path) {
                fs::write(path, content.replace("\"boot_id\":\"", "\"boot_id\":\"0")).unwrap();
            }
        }
    }
}

fn is_marked(log: &mut SyncLog, name: &str) -> bool {
    let source = log.directory.open_source(name).unwrap();
    // A concurrent test's child process holds inherited descriptors until its exec.
    let integrity = trenza_testbed::wait_for("the file's integrity", || {
        Ok(log.determine_integrity(&source).ok())
    });
    integrity.unwrap() == Integrity::PossiblyTruncated
}

#[test]
fn only_a_power_cycle_marks_files_and_the_marks_survive_restarts() {
    let fixture = Fixture::create();
    let mut log = fixture.open_log();
    let names = ["closed", "open", "rewritten", "unsynced"];
    names.iter().for_each(|name| fixture.create_file(name));
    let writer = File::create(fixture.join("open")).unwrap();
    log.sync_files(&names[..3]);
    assert!(!is_marked(&mut log, "closed"));
    fs::write(fixture.join("rewritten"), "").unwrap();
    drop(writer);
    assert!(fixture.open_log().marks.is_empty());

    fixture.simulate_reboot();
    let log_file = File::options().append(true).open(fixture.join(LOG_NAME));
    log_file.unwrap().write_all(b"[{\"name\":\"torn").unwrap();
    for _ in 0..2 {
        let mut log = fixture.open_log();
        let marks = names.map(|name| is_marked(&mut log, name));
        assert_eq!(marks, [false, true, true, true]);
    }
}

#[test]
fn a_mark_follows_its_file_through_renames_and_writes() {
    let fixture = Fixture::create();
    fixture.open_log();
    let removed_name = ".trenza-removing/saved";
    fs::create_dir(fixture.join(".trenza-removing")).unwrap();
    let old_names = ["current", ".hidden", "a.part", removed_name];
    old_names.iter().for_each(|name| fixture.create_file(name));
    fixture.create_file("appended");
    fixture.simulate_reboot();
    fixture.open_log();

    let new_names = ["0", "1", "2", "3"];
    for (old_name, new_name) in old_names.iter().zip(new_names) {
        fs::rename(fixture.join(old_name), fixture.join(new_name)).unwrap();
    }
    fixture.append_to_file("appended");
    fixture.open_log();
    fixture.create_file("current");
    let mut log = fixture.open_log();
    assert_eq!(new_names.map(|name| is_marked(&mut log, name)), [true; 4]);
    assert!(is_marked(&mut log, "appended"));
    assert!(!is_marked(&mut log, "current"));
}

#[test]
fn a_marked_file_that_leaves_the_spool_and_returns_keeps_its_mark() {
    let fixture = Fixture::create();
    fixture.open_log();
    fixture.create_file("file");
    fixture.simulate_reboot();
    let mut log = fixture.open_log();
    fs::create_dir(fixture.join("archive")).unwrap();
    fs::rename(fixture.join("file"), fixture.join("archive/file")).unwrap();
    log.flush().unwrap();
    let mut log = fixture.open_log();
    fs::rename(fixture.join("archive/file"), fixture.join("file")).unwrap();
    let has_birth_time = fixture.join("file").metadata().unwrap().created().is_ok();
    assert_eq!(is_marked(&mut log, "file"), has_birth_time);
}

#[test]
fn a_record_does_not_cover_a_later_version_with_the_same_size_and_mtime() {
    let fixture = Fixture::create();
    let mut log = fixture.open_log();
    let write_version = || {
        fixture.create_file("record");
        let file = File::open(fixture.join("record")).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    write_version();
    assert!(!is_marked(&mut log, "record"));
    write_version();
    log.withdraw_changed_files(["record"]);
    fixture.simulate_reboot();
    assert!(is_marked(&mut fixture.open_log(), "record"));
}

#[test]
fn a_missing_log_marks_files_only_if_marks_may_be_lost() {
    let fixture = Fixture::create();
    let open_without_log = || {
        let _ = fs::remove_file(fixture.join(LOG_NAME));
        is_marked(&mut fixture.open_log(), "file")
    };
    fixture.create_file("file");
    // The first start, and a restart in the same power cycle.
    assert_eq!([open_without_log(), open_without_log()], [false; 2]);
    fixture.simulate_reboot();
    let is_on_disk = !Directory::open(fixture.0.path()).unwrap().is_in_memory();
    assert_eq!([open_without_log(), open_without_log()], [is_on_disk; 2]);
}

#[test]
fn an_unreadable_log_marks_files_and_is_replaced() {
    let fixture = Fixture::create();
    fixture.create_file("file");
    assert!(!is_marked(&mut fixture.open_log(), "file"));
    fs::rename(fixture.join(LOG_NAME), fixture.join("target")).unwrap();
    symlink("target", fixture.join(LOG_NAME)).unwrap();
    assert!(is_marked(&mut fixture.open_log(), "file"));
    let metadata = fixture.join(LOG_NAME).symlink_metadata().unwrap();
    assert_eq!(metadata.permissions().mode(), libc::S_IFREG | 0o644);
}

#[test]
fn a_removed_log_is_written_again_without_following_a_link() {
    let fixture = Fixture::create();
    let mut log = fixture.open_log();
    fs::remove_file(fixture.join(LOG_NAME)).unwrap();
    fixture.create_file("key");
    symlink("key", fixture.join(TEMPORARY_LOG_NAME)).unwrap();
    log.flush().unwrap();
    assert!(fixture.join(LOG_NAME).exists());
    assert_eq!(fs::read(fixture.join("key")).unwrap(), b"key");
}

#[test]
fn records_of_removed_files_do_not_accumulate() {
    let fixture = Fixture::create();
    let mut log = fixture.open_log();
    let state = log.directory.read_state(LOG_NAME).unwrap();
    for (indexes, expected_line_count) in [(0..1000, 1001), (1000..2000, 1)] {
        let create_line = |index: usize| {
            log.complete_files.insert(
                index.to_string(),
                Box::new(LoggedFile {
                    awaits_checksum: false,
                    state,
                    checksum: None,
                }),
            );
            let record = FileRecord::new(index.to_string(), Some(state));
            (record, Integrity::Complete)
        };
        let lines: Vec<_> = indexes.map(create_line).collect();
        log.append(&lines).unwrap();
        let content = fs::read_to_string(fixture.join(LOG_NAME)).unwrap();
        assert_eq!(content.lines().count(), expected_line_count);
    }
}

/// A program that repairs or converts the truncated file makes the same calls.
#[test]
fn a_marked_file_that_is_written_again_from_its_start_keeps_its_mark() {
    let fixture = Fixture::create();
    fixture.open_log();
    fixture.create_file("report.tmp");
    fixture.simulate_reboot();
    let mut log = fixture.open_log();
    fs::write(fixture.join("report.tmp"), "another report").unwrap();
    log.flush().unwrap();
    fs::rename(fixture.join("report.tmp"), fixture.join("report")).unwrap();
    assert!(is_marked(&mut log, "report"));
}

/// 6558d14 and 6fe6360 wrote the first form, and c840116 the second. Only c840116 withdrew records.
#[test]
fn the_logs_of_earlier_releases_keep_the_names_of_complete_files() {
    let overlay = r#","overlay":{"init_start_time":1,"root_mount_id":2,"mount_id":3}"#;
    for (overlay, has_birth_times) in [("", false), (overlay, true)] {
        let fixture = Fixture::create();
        fs::create_dir(fixture.join(".trenza-removing")).unwrap();
        let mut text =
            format!(r#"{{"boot_id":"0","disk_sequence":null,"mount_sequence":null{overlay}}}"#);
        for (path, integrity) in [
            ("logged", "complete"),
            ("reopened", "withdrawn"),
            ("marked", "possibly_truncated"),
            (".trenza-removing/saved", "withdrawn"),
        ] {
            fixture.create_file(path);
            let state = FileState::from(&fixture.join(path).metadata().unwrap());
            let (size, modified) = (state.fingerprint.size, state.fingerprint.modified);
            let mut record = serde_json::json!({"name": path.rsplit('/').next(), "size": size, "modified": modified});
            if has_birth_times || integrity == "withdrawn" {
                record["created"] = serde_json::json!(state.birth_time);
            }
            text += &format!("\n[{record},\"{integrity}\"]");
        }
        fs::write(fixture.join(LOG_NAME), text).unwrap();
        let mut log = fixture.open_log();
        fs::rename(
            fixture.join(".trenza-removing/saved"),
            fixture.join("saved"),
        )
        .unwrap();
        let marks = ["logged", "saved", "reopened", "marked"].map(|name| is_marked(&mut log, name));
        assert_eq!(marks, [false, false, true, true]);
    }
}

/// Logs a file of `size` bytes, and overwrites its first byte with `first_byte` before a power loss.
fn overwrite_logged_file(size: u64, first_byte: u8) -> Fixture {
    let fixture = Fixture::create();
    let mut log = fixture.open_log();
    fs::write(fixture.join("file"), vec![0; size as usize]).unwrap();
    assert!(!is_marked(&mut log, "file"));
    let log = Mutex::new(log);
    process_pending_checksums(&log, true);
    overwrite_before_power_loss(&fixture, first_byte);
    fixture
}

fn overwrite_before_power_loss(fixture: &Fixture, first_byte: u8) {
    let mut file = File::options()
        .write(true)
        .open(fixture.join("file"))
        .unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    file.write_all(&[first_byte]).unwrap();
    file.set_modified(time).unwrap();
    fixture.simulate_reboot();
}

#[test]
fn sync_spool_leaves_the_comparison_of_a_backlog_to_the_agent() {
    let fixture = overwrite_logged_file(MAX_INLINE_SIZE + 1, 0);
    let log = Mutex::new(fixture.open_log());
    process_pending_checksums(&log, false);
    assert_eq!(log.lock().unwrap().pending_checksums.len(), 1);
}

#[test]
fn an_overwritten_file_is_marked_even_after_a_restart_before_its_verification() {
    for (size, first_byte) in [
        (1, 0),
        (1, 1),
        (MAX_INLINE_SIZE + 1, 0),
        (MAX_INLINE_SIZE + 1, 1),
    ] {
        let fixture = overwrite_logged_file(size, first_byte);
        fixture.open_log();
        let log = fixture.open_log();
        let source = log.directory.open_source("file").unwrap();
        let log = Mutex::new(log);
        trenza_testbed::wait_for("the verification", || {
            Ok(verify_checksum(&log, &source).ok())
        })
        .unwrap();
        assert_eq!(is_marked(&mut fixture.open_log(), "file"), first_byte == 1);
    }
}

#[test]
fn an_overwritten_file_that_is_renamed_before_its_verification_is_marked() {
    let fixture = overwrite_logged_file(1, 1);
    let mut log = fixture.open_log();
    fs::rename(fixture.join("file"), fixture.join("renamed")).unwrap();
    assert!(
        is_marked(&mut log, "renamed"),
        "the overwritten file has no mark"
    );
}

#[test]
fn a_large_file_that_is_overwritten_before_its_checksum_is_marked() {
    let fixture = Fixture::create();
    fs::write(fixture.join("file"), vec![0; MAX_INLINE_SIZE as usize + 1]).unwrap();
    assert!(!is_marked(&mut fixture.open_log(), "file"));
    overwrite_before_power_loss(&fixture, 1);
    fixture.open_log().sync_all_files().unwrap();
    assert!(
        is_marked(&mut fixture.open_log(), "file"),
        "the overwritten file has no mark"
    );
}

#[test]
fn a_file_that_changes_before_its_verification_is_marked_only_if_it_was_overwritten() {
    for case in 0..16 {
        let [first_byte, is_renamed, is_appended, is_restarted] =
            [0, 1, 2, 3].map(|bit| case >> bit & 1 == 1);
        let fixture = overwrite_logged_file(MAX_INLINE_SIZE + 1, first_byte.into());
        let mut log = fixture.open_log();
        let name = if is_renamed { "renamed" } else { "file" };
        fs::rename(fixture.join("file"), fixture.join(name)).unwrap();
        if is_appended {
            fixture.append_to_file(name);
        } else if !is_renamed && is_restarted {
            // Nothing has changed, so the file awaits `verify_checksum`.
            continue;
        }
        fs::set_permissions(fixture.join(name), fs::Permissions::from_mode(0o600)).unwrap();
        if is_restarted {
            log = fixture.open_log();
        }
        assert_eq!(is_marked(&mut log, name), first_byte, "case {case}");
        assert_eq!(
            is_marked(&mut fixture.open_log(), name),
            first_byte,
            "case {case}"
        );
    }
}
