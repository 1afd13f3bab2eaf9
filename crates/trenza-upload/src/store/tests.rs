use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::SystemTime;

use tempfile::TempDir;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;

use super::directory::{RootDirectory, cleanup};
use super::*;
use crate::name::validate_file;
use crate::transfer::Progress;

const MIB: usize = 1 << 20;
const VEHICLE: &str = "ambulance-001";

/// A store with the state directory of its gateway.
struct TestStore {
    store: Store,
    _state_directory: TempDir,
}

impl TestStore {
    fn open(path: &Path, state_directory: TempDir) -> Self {
        let location = StoreLocation::Directory(path.into());
        let claims = Arc::<StoreClaims>::default();
        claims.end_first_query();
        Self {
            store: Store::open(&location, state_directory.path(), &claims).unwrap(),
            _state_directory: state_directory,
        }
    }
}

impl std::ops::Deref for TestStore {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.store
    }
}

fn open_store() -> (TempDir, TestStore) {
    open_store_in(tempfile::tempdir().unwrap())
}

fn open_store_in(directory: TempDir) -> (TempDir, TestStore) {
    fs::create_dir(directory.path().join(".trenza")).unwrap();
    let store = TestStore::open(directory.path(), tempfile::tempdir().unwrap());
    (directory, store)
}

fn build_manifest(name: &str, content: &[u8]) -> Manifest {
    Manifest {
        name: name.to_owned(),
        size: content.len() as u64,
        sha256: Sha256::digest(content).into(),
    }
}

async fn save_whole(store: &Store, name: &str, content: &[u8]) -> Result<String, SaveError> {
    let manifest = build_manifest(name, content);
    validate_file(name, manifest.size)?;
    Attempt::start(store, &manifest).await.finish(content).await
}

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// A sender's view of one attempt.
struct Attempt {
    start_offset: usize,
    writer: DuplexStream,
    progress: Progress,
    task: JoinHandle<Result<String, SaveError>>,
}

impl Attempt {
    async fn start(store: &Store, manifest: &Manifest) -> Self {
        let (transfer, sender, mut progress) = Transfer::new();
        let (sender_check, mut check_requests) = SenderCheck::new();
        tokio::spawn(async move { check_requests.answer_requests(|| async { Ok(()) }).await });
        let attempt = store.spawn_attempt(VEHICLE, manifest, transfer, sender_check);
        let task = tokio::spawn(attempt.unwrap());
        let (mut offset, size) = (0, manifest.size);
        if manifest.has_several_parts() {
            offset = progress.wait_for_report().await.unwrap();
        }
        let (writer, mut reader) = tokio::io::duplex(MIB);
        tokio::spawn(async move { sender.send_content(&mut reader, size - offset).await });
        Self {
            start_offset: offset as usize,
            writer,
            progress,
            task,
        }
    }

    /// Starts an attempt that stores the first MiB of `content` as "scan.dcm".
    async fn store_first_part(store: &Store, content: &[u8]) -> Self {
        let mut attempt = Self::start(store, &build_manifest("scan.dcm", content)).await;
        // This exceeds the shortest interval between checkpoints.
        tokio::time::sleep(Duration::from_millis(110)).await;
        attempt.writer.write_all(&content[..MIB]).await.unwrap();
        attempt.progress.wait_for_report().await.unwrap();
        attempt
    }

    async fn finish(mut self, remaining_content: &[u8]) -> Result<String, SaveError> {
        let _ = self.writer.write_all(remaining_content).await;
        drop(self.writer);
        self.task.await.unwrap()
    }
}

async fn resume_after_first_part(store: &Store, content: &[u8]) -> Result<String, SaveError> {
    let attempt = Attempt::start(store, &build_manifest("scan.dcm", content)).await;
    assert_eq!(attempt.start_offset, MIB);
    attempt.finish(&content[MIB..]).await
}

fn find_only_file(directory: &TempDir) -> PathBuf {
    let [name] = list_files(directory).try_into().unwrap();
    directory.path().join(name)
}

fn open_only_file(directory: &TempDir) -> File {
    File::options()
        .read(true)
        .write(true)
        .open(find_only_file(directory))
        .unwrap()
}

/// Skips the files that identify the store.
fn list_files(directory: &TempDir) -> Vec<String> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name();
    let files = (entries.into_iter().flatten()).filter(|entry| entry.file_type().is_file());
    let to_relative = |path: &std::path::Path| path.strip_prefix(directory).unwrap().to_owned();
    (files.map(|entry| to_relative(entry.path()).display().to_string()))
        .filter(|path| path != ".trenza/store.json" && path != ".trenza/origin/keep")
        .filter(|path| !path.starts_with(".trenza/generations/"))
        .collect()
}

#[tokio::test]
async fn valid_names_are_stored_literally() {
    let (directory, store) = open_store();
    let long_name = "é".repeat(127);
    let names = [
        "a b.txt",
        " a ",
        "%2e%2e",
        "..%2fx",
        "..\\x",
        "...",
        "a#1.txt",
        "a?b=c",
        "c:x",
        "<b>",
        "#",
        ".hidden",
        "日本.dcm",
        &long_name,
    ];
    for name in names {
        assert_eq!(save_whole(&store, name, b"one").await.unwrap(), name);
        let second_name = save_whole(&store, name, b"two").await.unwrap();
        let read = |name: &str| std::fs::read(directory.path().join(VEHICLE).join(name)).unwrap();
        assert_eq!(
            (read(name), read(&second_name)),
            (b"one".into(), b"two".into())
        );
    }
    assert_eq!(list_files(&directory).len(), 2 * names.len());
}

#[tokio::test]
async fn names_that_are_not_one_segment_are_refused() {
    let (directory, store) = open_store();
    let long_name = "a".repeat(256);
    let names = [
        "",
        ".",
        "..",
        "../other/a",
        "/etc/a",
        "a/b",
        "a\0",
        "a\n",
        "a\u{9b}",
        "a#1",
        "c:",
        &long_name,
    ];
    for name in names {
        let error = save_whole(&store, name, b"content").await.unwrap_err();
        let error = error.into_reply().1;
        assert!(error.contains("file name"), "{name:?}: {error}");
    }
    assert_eq!(list_files(&directory), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_files_with_one_name_are_each_stored_once() {
    let (directory, store) = open_store();
    let contents: Vec<[u8; 1]> = (0..40).map(|index| [index % 20]).collect();
    let uploads = contents
        .iter()
        .map(|content| save_whole(&store, "log.csv", content));
    let names = futures_util::future::try_join_all(uploads).await.unwrap();
    for (name, content) in names.iter().zip(&contents) {
        let path = directory.path().join(VEHICLE).join(name);
        assert_eq!(std::fs::read(path).unwrap(), content);
    }
    assert_eq!(list_files(&directory).len(), 20);
}

#[tokio::test]
async fn content_that_does_not_match_its_hash_is_discarded() {
    let (directory, store) = open_store();
    for size in [8, 2 * MIB] {
        let attempt = Attempt::start(&store, &build_manifest("scan.dcm", &vec![1; size])).await;
        let error = attempt.finish(&vec![2; size]).await.unwrap_err();
        assert!(matches!(error, SaveError::Damaged(_)));
    }
    assert_eq!(list_files(&directory), [""; 0]);
}

/// Creates the work directory of "scan.dcm" with `content`.
fn create_work_directory(directory: &TempDir, content: &[u8]) -> PathBuf {
    let id = Sha256::digest([&Sha256::digest(content)[..], b"scan.dcm"].concat());
    let path = directory
        .path()
        .join(".trenza/v1/ambulance-001")
        .join(hex::encode(id));
    fs::create_dir_all(&path).unwrap();
    path
}

#[tokio::test]
async fn version_1_parts_are_resumed_up_to_the_first_gap_and_staged_copies_are_removed() {
    let (directory, store) = open_store();
    let content = generate_bytes(5 * MIB);
    let work_directory = create_work_directory(&directory, &content);
    let names = ["00000", "00001", "00002#1", "00003", "staged-0#1"];
    for (name, part) in names.iter().zip(content.chunks(MIB)) {
        fs::write(work_directory.join(name), part).unwrap();
    }
    let attempt = Attempt::start(&store, &build_manifest("scan.dcm", &content)).await;
    assert_eq!(attempt.start_offset, 2 * MIB);
    assert!(!work_directory.join("staged-0#1").exists());
    attempt.finish(&content[2 * MIB..]).await.unwrap();
    assert!(fs::read(find_only_file(&directory)).unwrap() == content);
}

/// Pins the stored format, part of which is the serialization of the sha2 crate.
#[tokio::test]
async fn the_name_of_an_unfinished_file_holds_its_checkpoint() {
    let (directory, store) = open_store();
    let content = vec![0; 2 * MIB];
    let _attempt = Attempt::store_first_part(&store, &content).await;
    let path = find_only_file(&directory);
    let name = path
        .strip_prefix(create_work_directory(&directory, &content))
        .unwrap();
    assert_eq!(
        name.to_str().unwrap().rsplit_once('-').unwrap().0,
        "content-1048576-2097152-\
         01996ede129723b396bc6d266f8df4d00c33bcb7761eff30b8e38a295e27d1f50040000000000000-a738ea1c"
    );
}

#[tokio::test]
async fn an_attempt_that_was_taken_over_writes_nothing() {
    let (directory, store) = open_store();
    let content = generate_bytes(3 * MIB);
    let old_attempt = Attempt::store_first_part(&store, &content).await;
    let new_attempt = Attempt::start(&store, &build_manifest("scan.dcm", &content)).await;
    let error = old_attempt.finish(&vec![0; 2 * MIB]).await.unwrap_err();
    assert!(matches!(error, SaveError::Interrupted(_)));
    assert!(fs::read(find_only_file(&directory)).unwrap() == content[..MIB]);
    new_attempt.finish(&content[MIB..]).await.unwrap();
    assert!(fs::read(find_only_file(&directory)).unwrap() == content);
}

#[tokio::test]
async fn a_gateway_that_was_paused_inside_a_write_cannot_change_the_saved_file() {
    let (directory, store) = open_store();
    let content = generate_bytes(3 * MIB);
    let _old_attempt = Attempt::store_first_part(&store, &content).await;
    let paused_writer = open_only_file(&directory);
    paused_writer.lock().unwrap();
    resume_after_first_part(&store, &content).await.unwrap();
    paused_writer
        .write_all_at(b"late write", MIB as u64)
        .unwrap();
    assert!(fs::read(find_only_file(&directory)).unwrap() == content);
}

#[tokio::test]
async fn damage_to_stored_bytes_is_detected_within_an_attempt_and_after_a_resumption() {
    let (directory, store) = open_store();
    let content = generate_bytes(2 * MIB);
    for is_resumed in [false, true] {
        let attempt = Attempt::store_first_part(&store, &content).await;
        open_only_file(&directory)
            .write_all_at(b"damage", 0)
            .unwrap();
        let result = match is_resumed {
            true => resume_after_first_part(&store, &content).await,
            false => attempt.finish(&content[MIB..]).await,
        };
        assert!(matches!(result, Err(SaveError::Damaged(_))));
        assert_eq!(list_files(&directory), [""; 0]);
    }
}

#[tokio::test]
#[allow(unsafe_code)]
async fn damage_that_changes_no_metadata_is_detected() {
    // On tmpfs, a write to a mapped page that has been read causes no fault, and so no new ctime.
    let (directory, store) = open_store_in(tempfile::tempdir_in("/dev/shm").unwrap());
    let content = generate_bytes(2 * MIB);
    let attempt = Attempt::store_first_part(&store, &content).await;
    let file = open_only_file(&directory);
    let (address, protection) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the accesses are to the first byte of a mapping of a file that is not empty.
    unsafe {
        let mapping = libc::mmap(
            address,
            1,
            protection,
            libc::MAP_SHARED,
            file.as_raw_fd(),
            0,
        );
        assert_ne!(mapping, libc::MAP_FAILED);
        let byte = mapping.cast::<u8>();
        byte.write_volatile(byte.read_volatile() ^ 1);
        libc::munmap(mapping, 1);
    }
    let result = attempt.finish(&content[MIB..]).await;
    assert!(matches!(result, Err(SaveError::Damaged(_))));
    assert_eq!(list_files(&directory), [""; 0]);
}

#[tokio::test]
async fn an_idle_upload_loses_its_reservation_and_expires_after_seven_days() {
    let (directory, store) = open_store();
    let content = generate_bytes(8 * MIB);
    let _attempt = Attempt::store_first_part(&store, &content).await;
    let expire_after = |hour_count: u64| {
        let now = SystemTime::now() + Duration::from_secs(3600 * hour_count);
        cleanup::expire_uploads(&RootDirectory::open(directory.path()).unwrap(), now);
    };
    for (hour_count, expected_mib) in [(0, 8), (167, 1)] {
        expire_after(hour_count);
        assert_eq!(
            find_only_file(&directory).metadata().unwrap().blocks() / 2048,
            expected_mib
        );
    }
    resume_after_first_part(&store, &content).await.unwrap();
    let _attempt = Attempt::store_first_part(&store, &content[1..]).await;
    expire_after(169);
    assert_eq!(list_files(&directory), ["ambulance-001/scan.dcm"]);
}

#[test]
fn a_full_store_deletes_the_smallest_idle_uploads_only_if_that_is_needed_and_sufficient() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [1, 2, 3, 4].map(|size_mib| {
        let path = create_work_directory(&directory, &[size_mib as u8]);
        fs::write(path.join("00000"), generate_bytes(size_mib * MIB)).unwrap();
        path
    });
    let reclaim_space = |idle_time_s, shortfall_mib: u64| {
        let now = SystemTime::now() + Duration::from_secs(idle_time_s);
        let root = RootDirectory::open(directory.path()).unwrap();
        let own_path = root.join(paths[0].strip_prefix(directory.path()).unwrap());
        let may_fit = cleanup::reclaim_space(&root, &own_path, now, |_| shortfall_mib << 20);
        (may_fit, paths.each_ref().map(|path| path.exists()))
    };
    assert_eq!(reclaim_space(0, 4), (true, [true; 4]));
    assert_eq!(reclaim_space(60, 10), (false, [true; 4]));
    assert_eq!(reclaim_space(60, 4), (true, [true, false, false, true]));
}

#[tokio::test]
async fn a_second_possibly_truncated_file_keeps_its_suffix() {
    let (_directory, store) = open_store();
    let name = "recording.ts.possibly-truncated";
    save_whole(&store, name, b"first").await.unwrap();
    let saved_name = save_whole(&store, name, b"abc").await.unwrap();
    assert_eq!(saved_name, "recording.ts.ba7816bf8f01.possibly-truncated");
}

#[tokio::test]
async fn a_slow_upload_is_written_before_it_looks_idle() {
    let (directory, store) = open_store();
    let content = generate_bytes(2 * MIB);
    let mut attempt = Attempt::start(&store, &build_manifest("scan.dcm", &content)).await;
    let mut offset = 0;
    // Half a chunk would take 32 s.
    while find_only_file(&directory).metadata().unwrap().len() == 0 {
        assert!(offset < 120 << 10, "nothing was written");
        attempt
            .writer
            .write_all(&content[offset..][..4096])
            .await
            .unwrap();
        offset += 4096;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    attempt.finish(&content[offset..]).await.unwrap();
    assert!(fs::read(find_only_file(&directory)).unwrap() == content);
}

/// A restore from a snapshot of hard links brings the name of an unfinished file back.
#[tokio::test]
async fn a_saved_file_is_not_changed_through_an_earlier_name() {
    let (directory, store) = open_store();
    let content = generate_bytes(3 * MIB);
    let paused_attempt = Attempt::store_first_part(&store, &content).await;
    let (old_path, snapshot) = (find_only_file(&directory), tempfile::tempdir().unwrap());
    fs::write(&old_path, &content).unwrap();
    // A consumer has moved the saved file, so the next attempt does not find it.
    let saved_path = snapshot.path().join("consumed");
    fs::hard_link(&old_path, &saved_path).unwrap();

    paused_attempt.finish(&vec![0; MIB]).await.unwrap_err();
    assert!(fs::read(&saved_path).unwrap() == content, "written");
    let now = SystemTime::now() + Duration::from_secs(60);
    cleanup::expire_uploads(&RootDirectory::open(directory.path()).unwrap(), now);
    assert!(fs::read(&saved_path).unwrap() == content, "truncated");
    let attempt = Attempt::start(&store, &build_manifest("scan.dcm", &content)).await;
    assert_eq!(attempt.start_offset, MIB);
    attempt.finish(&vec![0; MIB]).await.unwrap_err();
    assert!(fs::read(&saved_path).unwrap() == content, "taken over");
}

/// The store's user replaces each part of an unfinished upload's path with a link, between two writes.
#[tokio::test]
#[ignore = "needs root"]
async fn root_writes_through_no_link_that_appears_during_an_upload() {
    for level in 0..5 {
        let ((directory, store), system) = (open_store(), tempfile::tempdir().unwrap());
        let content = generate_bytes(2 * MIB);
        let attempt = Attempt::store_first_part(&store, &content).await;
        let file_path = find_only_file(&directory);
        let (path, target) = (
            file_path.ancestors().nth(level).unwrap(),
            system.path().join("target"),
        );
        fs::rename(path, &target).unwrap();
        std::os::unix::fs::symlink(&target, path).unwrap();
        std::os::unix::fs::lchown(path, Some(1000), None).unwrap();
        let describe_target = || {
            let entries = walkdir::WalkDir::new(&target).sort_by_file_name();
            Vec::from_iter(
                entries
                    .into_iter()
                    .flatten()
                    .map(|entry| (entry.metadata().unwrap().len(), entry.into_path())),
            )
        };
        let description = describe_target();

        attempt.finish(&content[MIB..]).await.unwrap_err();
        let root = RootDirectory::open(directory.path()).unwrap();
        cleanup::expire_uploads(&root, SystemTime::now() + Duration::from_secs(8 * 86_400));
        assert_eq!(describe_target(), description, "level {level}");
    }
}
