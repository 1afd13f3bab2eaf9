//! Keeps the agent from uploading and removing its own files, including the private key.

use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Result, ensure};

/// How long the validation of a configuration waits for the spool's disk.
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The directories that may not be the spool.
#[derive(Clone)]
pub struct OwnDirectories {
    pub spool_directory: PathBuf,
    pub config_path: PathBuf,
    pub state_directory: PathBuf,
    pub tls_paths: Vec<PathBuf>,
}

impl OwnDirectories {
    /// Checks the spool's path. A disk that does not answer passes, because feeds must start without
    /// it; the spool checks again whenever it opens its directory.
    pub fn validate(self) -> Result<()> {
        let (sender, receiver) = mpsc::channel();
        let check = move || sender.send(self.ensure_none_is(&self.spool_directory));
        std::thread::Builder::new().spawn(check)?;
        receiver.recv_timeout(VALIDATION_TIMEOUT).unwrap_or(Ok(()))
    }

    pub fn ensure_none_is(&self, spool: &Path) -> Result<()> {
        let mut directories = vec![("the agent's state", self.state_directory.clone())];
        let tls_files = self.tls_paths.iter().map(|path| ("a [tls] file", path));
        for (content, path) in [("this file", &self.config_path)]
            .into_iter()
            .chain(tls_files)
        {
            // Both a symbolic link and its target count.
            for path in [std::path::absolute(path), path.canonicalize()]
                .iter()
                .flatten()
            {
                directories.extend(path.parent().map(|parent| (content, parent.to_owned())));
            }
        }
        for (content, directory) in directories {
            ensure!(
                !is_same_directory(&directory, spool),
                "key spool_directory: {:?} holds {content}, and every file in it would be \
                 uploaded and removed",
                self.spool_directory
            );
        }
        Ok(())
    }
}

/// Inodes also match through a bind mount. A directory that does not exist yet has only its path.
fn is_same_directory(first: &Path, second: &Path) -> bool {
    match [first, second].map(|path| path.metadata().map(|status| (status.dev(), status.ino()))) {
        [Ok(first_id), Ok(second_id)] => first_id == second_id,
        _ => resolve_path(first) == resolve_path(second),
    }
}

/// The canonical path that `path` will have once its missing directories are created.
fn resolve_path(path: &Path) -> PathBuf {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path)
        .as_deref()
        .unwrap_or(path)
        .components()
    {
        match component {
            Component::ParentDir => drop(resolved.pop()),
            _ => resolved.push(component),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    resolved
}
