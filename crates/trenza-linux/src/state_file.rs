//! Versioned JSON files in a state directory, whose loss must never stop the traffic.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::warn;

const VERSION: u32 = 1;

#[derive(Deserialize, Serialize)]
struct Envelope<T> {
    version: u32,
    content: T,
}

/// The lock orders the writers of the path.
pub struct StateFile(Arc<Mutex<PathBuf>>);

impl StateFile {
    /// Returns the file with its content. An unreadable file is renamed, so that no save replaces it.
    pub fn open<T: Default + DeserializeOwned>(path: PathBuf) -> (Self, T) {
        let read_content = || -> Result<T> {
            let envelope: Envelope<T> = match fs_err::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(T::default()),
                bytes => serde_json::from_slice(&bytes?)?,
            };
            let version = envelope.version;
            ensure!(version == VERSION, "version {version}, expected {VERSION}");
            Ok(envelope.content)
        };
        let content = read_content().unwrap_or_else(|error| {
            let new_path = path.with_extension(format!("invalid-{:08x}", rand::random::<u32>()));
            let is_renamed = fs_err::rename(&path, &new_path).is_ok();
            warn!(?path, ?new_path, is_renamed, %error, "ignoring an unreadable state file");
            T::default()
        });
        (Self(Arc::new(Mutex::new(path))), content)
    }

    /// Replaces the content atomically, and logs a failure.
    pub async fn save(&self, content: impl Serialize + Send + 'static) {
        let path = Arc::clone(&self.0);
        let write_content = move || -> Result<()> {
            let version = VERSION;
            let bytes = serde_json::to_vec(&Envelope { version, content })?;
            replace_file(&path.lock().unwrap(), &bytes)?;
            Ok(())
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_content).await {
            warn!(%error, "cannot save a state file");
        }
    }
}

/// Replaces the file at `path` atomically and durably, and returns it open at its end. The caller
/// orders the writers of `path`, because they share one temporary name, so that crashes leave no
/// more than one stale file.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<fs_err::File> {
    replace_file_through(path, &path.with_extension("new"), content)
}

/// Like [`replace_file`], for a file that several processes write, each with its own `temporary_path`.
pub fn replace_file_through(
    path: &Path,
    temporary_path: &Path,
    content: &[u8],
) -> io::Result<fs_err::File> {
    let mut file = fs_err::File::create(temporary_path)?;
    (file.write_all(content))
        .and_then(|()| file.sync_all())
        .and_then(|()| fs_err::rename(temporary_path, path))
        .inspect_err(|_| drop(fs_err::remove_file(temporary_path)))?;
    fs_err::File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_unreadable_file_is_kept_under_another_name() {
        for text in ["{", r#"{"version":2,"content":5}"#] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("state.json");
            std::fs::write(&path, text).unwrap();
            let (file, content) = StateFile::open::<u32>(path.clone());
            assert_eq!(content, 0);
            let renamed = directory.path().read_dir().unwrap().next().unwrap();
            file.save(7).await;
            assert_eq!(StateFile::open::<u32>(path).1, 7);
            assert_eq!(
                std::fs::read_to_string(renamed.unwrap().path()).unwrap(),
                text
            );
        }
    }
}
