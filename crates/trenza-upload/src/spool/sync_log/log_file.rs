//! Reads and writes the log's file (docs/stored-formats.md).

use std::borrow::Borrow;
use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use super::records::{FileRecord, Integrity, Marks};
use crate::spool::directory::Directory;
use crate::spool::power_cycle::PowerCycleId;

pub const LOG_NAME: &str = ".trenza-synced";
pub const TEMPORARY_LOG_NAME: &str = ".trenza-synced.tmp";
/// Exceeds every valid line, and bounds the memory for a damaged log.
const MAX_LINE_LENGTH: u64 = 4096;

pub type Line = (FileRecord, Integrity);

#[derive(Default)]
pub struct LogContent {
    /// `None` if the first line is unreadable.
    pub cycle_id: Option<PowerCycleId>,
    pub complete_files: HashMap<String, FileRecord>,
    pub withdrawn_files: HashSet<FileRecord>,
    pub marks: Marks,
}

/// Returns `None` if there is no log.
pub fn read_log(directory: &Directory) -> io::Result<Option<LogContent>> {
    let file = match directory.open_file(LOG_NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::other("not a regular file"));
    }
    let mut reader = BufReader::new(file);
    let mut read_line = || {
        let mut line = Vec::new();
        let length = (reader.by_ref().take(MAX_LINE_LENGTH)).read_until(b'\n', &mut line)?;
        io::Result::Ok((length > 0).then_some(line))
    };
    let mut content = LogContent {
        cycle_id: read_line()?.and_then(|line| serde_json::from_slice(&line).ok()),
        ..LogContent::default()
    };
    while let Some(line) = read_line()? {
        // A power loss can tear the last lines.
        let Ok((record, integrity)) = serde_json::from_slice::<Line>(&line) else {
            continue;
        };
        match integrity {
            Integrity::Complete => drop(content.complete_files.insert(record.name.clone(), record)),
            Integrity::Withdrawn => {
                content.complete_files.remove(&record.name);
                content.withdrawn_files.insert(record);
            }
            Integrity::PossiblyTruncated => content.marks.insert(record),
        }
    }
    Ok(Some(content))
}

/// A log that this process has written, and whose every write and sync has succeeded.
pub struct LogFile {
    file: File,
    pub line_count: usize,
}

impl LogFile {
    /// Replaces the log atomically.
    pub fn create(
        directory: &Directory,
        id: &PowerCycleId,
        lines: impl Iterator<Item = Line>,
    ) -> io::Result<Self> {
        // Producers can write here, so an existing entry may be a link to one of the agent's files.
        let temporary_path = directory.join(TEMPORARY_LOG_NAME);
        let _ = fs::remove_file(&temporary_path);
        let mut file = File::create_new(&temporary_path)?;
        // The agent must be able to read the log of root's `sync-spool`. FAT has no such modes.
        let _ = file.set_permissions(Permissions::from_mode(0o644));
        writeln!(file, "{}", serde_json::to_string(id)?)?;
        let line_count = 0;
        let log = Self { file, line_count }.append(lines)?;
        fs::rename(temporary_path, directory.join(LOG_NAME))?;
        directory.get_file().sync_all()?;
        Ok(log)
    }

    pub fn append(mut self, lines: impl IntoIterator<Item: Borrow<Line>>) -> io::Result<Self> {
        let mut writer = BufWriter::new(&self.file);
        for line in lines {
            serde_json::to_writer(&mut writer, line.borrow())?;
            writer.write_all(b"\n")?;
            self.line_count += 1;
        }
        writer.into_inner()?.sync_data()?;
        Ok(self)
    }

    /// False once a producer has emptied the directory, or `sync-spool` has replaced the log.
    pub fn is_current(&self, directory: &Directory) -> bool {
        let entry = directory.join(LOG_NAME).symlink_metadata();
        entry.is_ok_and(|entry| {
            self.file
                .metadata()
                .is_ok_and(|own| own.ino() == entry.ino())
        })
    }
}
