//! The file operations on `.trenza-sent`. Each opens the directory again without following a link,
//! because a producer can remove or replace it.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};

use anyhow::{Context, Result};
use tracing::warn;

use super::sent_name::SentName;
use crate::spool::directory::Directory;
use crate::spool::restored_name::generate_tag;

pub const SENT_DIRECTORY: &str = ".trenza-sent";

/// The directory entry of one retained file.
pub struct SentEntry {
    pub directory: Directory,
    pub name: String,
    /// For a file with a directory of its own: `.trenza-sent`, and that directory's name in it.
    parent: Option<(Directory, String)>,
}

impl SentEntry {
    pub fn open(spool: &Directory, name: &SentName) -> io::Result<Self> {
        let (root, path) = (spool.open_subdirectory(SENT_DIRECTORY)?, name.to_path());
        Ok(match path.split_once('/') {
            Some((stem, name)) => Self {
                directory: root.open_subdirectory(stem)?,
                name: name.to_owned(),
                parent: Some((root, stem.to_owned())),
            },
            None => Self {
                directory: root,
                name: path,
                parent: None,
            },
        })
    }

    /// Creates the directories that a rename to this entry needs.
    pub fn prepare(spool: &Directory, name: &SentName) -> io::Result<Self> {
        let root = create_sent_directory(spool)?;
        if let Some((stem, _)) = name.to_path().split_once('/') {
            fs::create_dir(root.join(stem))?;
        }
        Self::open(spool, name)
    }

    pub fn get_path(&self) -> std::path::PathBuf {
        self.directory.join(&self.name)
    }
}

impl Drop for SentEntry {
    fn drop(&mut self) {
        if let Some((root, stem)) = &self.parent
            && self.directory.read_state(&self.name).is_none()
        {
            let _ = fs::remove_dir(root.join(stem));
        }
    }
}

/// Opens the directory, which it creates if that is missing, or if another entry has its name.
fn create_sent_directory(spool: &Directory) -> io::Result<Directory> {
    let path = spool.join(SENT_DIRECTORY);
    match spool.open_subdirectory(SENT_DIRECTORY) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) if error.kind() == ErrorKind::NotADirectory => {
            let new_name = format!("{SENT_DIRECTORY}.invalid-{}", generate_tag());
            warn!(
                new_name,
                "{SENT_DIRECTORY} is not a directory, and is renamed"
            );
            // A directory cannot replace a file, so this never moves one that another thread has just created.
            fs::File::create_new(spool.join(&new_name))?;
            let _ = fs::rename(&path, spool.join(new_name));
        }
        result => return result,
    }
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => spool.open_subdirectory(SENT_DIRECTORY),
    }
}

/// Lists the files that earlier processes have retained. Other entries are logged and left alone.
pub fn list_sent_files(spool: &Directory) -> Result<Vec<(SentName, Option<Metadata>)>> {
    let root = match create_sent_directory(spool) {
        // A full or read-only disk without the directory has no retained file.
        Err(_) if spool.lacks_subdirectory(SENT_DIRECTORY) => return Ok(Vec::new()),
        result => result.with_context(|| format!("cannot open {SENT_DIRECTORY}"))?,
    };
    let mut files = Vec::new();
    let mut add_file = |prefix: &str, entry: fs::DirEntry| {
        let path = format!("{prefix}{}", entry.file_name().display());
        match SentName::from_path(&path) {
            Some(name) => files.push((name, entry.metadata().ok())),
            None => warn!(?path, "an unknown entry stays in {SENT_DIRECTORY}"),
        }
    };
    for entry in fs::read_dir(root.join("."))? {
        let entry = entry?;
        let Ok(directory) = root.open_subdirectory(entry.file_name()) else {
            add_file("", entry);
            continue;
        };
        for inner_entry in fs::read_dir(directory.join("."))? {
            add_file(&format!("{}/", entry.file_name().display()), inner_entry?);
        }
        // A crash can leave it empty.
        let _ = fs::remove_dir(entry.path());
    }
    Ok(files)
}
