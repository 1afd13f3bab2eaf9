use std::time::{Duration, SystemTime};

use tempfile::TempDir;

use super::*;
use crate::upload::name::validate_file;

const VEHICLE: &str = "ambulance-001";

fn open_store() -> (TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let location = StoreLocation::Directory(directory.path().into());
    let store = Store::open(&location, tempfile::tempdir().unwrap().path()).unwrap();
    (directory, store)
}

fn build_manifest(name: &str, content: &[u8]) -> Manifest {
    Manifest {
        name: name.to_owned(),
        size: content.len() as u64,
        sha256: digest::digest(&SHA256, content)
            .as_ref()
            .try_into()
            .unwrap(),
    }
}

async fn save_whole(store: &Store, name: &str, content: &[u8]) -> Result<String> {
    let manifest = build_manifest(name, content);
    validate_file(name, manifest.size)?;
    let upload = store.select_upload(VEHICLE, &manifest)?;
    upload.save_whole(content.to_vec().into()).await
}

fn list_files(directory: &TempDir) -> Vec<String> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name();
    let files = (entries.into_iter().flatten()).filter(|entry| entry.file_type().is_file());
    let to_relative = |path: &std::path::Path| path.strip_prefix(directory).unwrap().to_owned();
    (files.map(|entry| to_relative(entry.path()).display().to_string())).collect()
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
        assert!(error.to_string().contains("file name"), "{name:?}: {error}");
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
    let small = build_manifest("small", b"expected");
    let upload = store.select_upload(VEHICLE, &small).unwrap();
    let error = upload.save_whole("received".into()).await.unwrap_err();
    assert!(error.is::<HashMismatch>());

    let large = build_manifest("large", &vec![1; 2 * PART_LENGTH as usize]);
    let upload = store.select_upload(VEHICLE, &large).unwrap();
    for index in 0..2 {
        let part = vec![index as u8; PART_LENGTH as usize];
        upload.save_part(index, part.into()).await.unwrap();
    }
    assert!(upload.assemble().await.unwrap_err().is::<HashMismatch>());
    assert_eq!(list_files(&directory), [""; 0]);
}

/// Pins the layout: a node must resume what a node of an earlier release has begun.
#[tokio::test]
async fn version_1_parts_are_resumed_up_to_the_first_gap_until_they_expire() {
    let (directory, store) = open_store();
    let manifest = Manifest {
        name: "scan.dcm".into(),
        size: 5 << 20,
        sha256: [7; 32],
    };
    let id = "e783f5bbe7cdfcf3a543c9140666caa72f01889418a809feedbcababcac8aace";
    let parts = directory.path().join(".trenza/v1/ambulance-001").join(id);
    std::fs::create_dir_all(&parts).unwrap();
    for name in ["00000", "00001", "00002#1", "00003"] {
        std::fs::write(parts.join(name), vec![0; 1 << 20]).unwrap();
    }
    save_whole(&store, "saved", b"content").await.unwrap();
    let upload = store.select_upload(VEHICLE, &manifest).unwrap();
    let (work_directory, hour) = (
        directory.path().join(WORK_PREFIX),
        Duration::from_secs(3600),
    );

    expiry::remove_older_than(&work_directory, SystemTime::now() - hour);
    assert_eq!(upload.count_saved_bytes().await.unwrap(), 2 << 20);
    expiry::remove_older_than(&work_directory, SystemTime::now() + hour);
    assert_eq!(list_files(&directory), ["ambulance-001/saved"]);
}

#[tokio::test]
async fn assembly_removes_the_staged_files_of_crashed_attempts_only() {
    let (directory, store) = open_store();
    let Backend::Directory(backend) = &store.backend else {
        unreachable!()
    };
    let manifest = build_manifest("large", &vec![1; 2 * PART_LENGTH as usize]);
    let upload = store.select_upload(VEHICLE, &manifest).unwrap();
    // Without its second part, each assembly fails and keeps the first.
    let part = vec![1; PART_LENGTH as usize];
    upload.save_part(0, part.into()).await.unwrap();
    let other_attempt = backend.lock_staging(&upload.part_prefix).await.unwrap();
    let parts = directory.path().join(upload.part_prefix.as_ref());
    std::fs::write(parts.join("staged-0#1"), "incomplete").unwrap();

    let third_attempt = backend.lock_staging(&upload.part_prefix).await.unwrap();
    assert_eq!(list_files(&directory).len(), 2);
    // Closing would not release a lock that another test's child process has briefly inherited.
    (other_attempt.unlock().and(third_attempt.unlock())).unwrap();
    upload.assemble().await.unwrap_err();
    assert_eq!(
        list_files(&directory),
        [format!("{}/00000", upload.part_prefix)]
    );
}
