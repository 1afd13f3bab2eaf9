//! What the state directory knows of the log, for the case that the log is missing or outdated.

use std::io::{self, ErrorKind, Write};
use std::path::Path;

use fs_err::File;
use serde::{Deserialize, Serialize};
use trenza_linux::trusted_path::{OFlags, open_path, read_file};

use crate::spool::power_cycle::PowerCycleId;

const SUMMARY_NAME: &str = "spool.json";

#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MarkState {
    /// No file is possibly truncated.
    Absent,
    Logged,
    /// Only the agent's memory has the marks, because it could not write the log.
    Unlogged,
}

#[derive(Deserialize, PartialEq, Serialize)]
pub struct Summary {
    pub spool_directory: String,
    pub cycle_id: PowerCycleId,
    pub marks: MarkState,
}

impl Summary {
    /// Returns `None` if no agent has used `spool_directory`.
    pub fn read(state_directory: &Path, spool_directory: &str) -> io::Result<Option<Self>> {
        let summary: Self = match read_file(&state_directory.join(SUMMARY_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            content => serde_json::from_slice(&content?)?,
        };
        Ok((summary.spool_directory == spool_directory).then_some(summary))
    }

    /// It need not be atomic, since an unreadable file is no evidence for any file.
    pub fn write(&self, state_directory: &Path) -> io::Result<()> {
        let path = state_directory.join(SUMMARY_NAME);
        let file =
            open_path(&path, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC).map_err(|error| {
                io::Error::new(error.kind(), format!("{}: {error}", path.display()))
            })?;
        let mut file = File::from_parts(file, path);
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        File::open(state_directory)?.sync_all()
    }
}
