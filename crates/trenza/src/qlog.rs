//! qlog traces as files in one directory, within limits on their size and number.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};

use tracing::warn;

use crate::{EndpointError, QlogSink};

/// How much a [`QlogDirectory`] holds. Traces from earlier processes count too.
#[derive(Clone, Copy, Debug)]
pub struct QlogLimits {
    /// A trace ends before it exceeds this size.
    pub max_file_bytes: u64,
    /// Every trace ends before their total exceeds this size.
    pub max_total_bytes: u64,
    /// Further connections are not traced.
    pub max_file_count: u64,
}

impl Default for QlogLimits {
    fn default() -> Self {
        Self {
            max_file_bytes: 64 << 20,
            max_total_bytes: 1 << 30,
            max_file_count: 1000,
        }
    }
}

/// Writes one file for each connection, when it is set as
/// [`TransportConfig::qlog`](crate::TransportConfig::qlog).
///
/// Records are not buffered, so a killed process leaves complete traces, and a slow disk delays the
/// worker.
#[derive(Debug)]
pub struct QlogDirectory {
    path: PathBuf,
    max_file_bytes: u64,
    remaining_files: AtomicU64,
    remaining_bytes: Arc<AtomicU64>,
    creation_warning: Once,
}

impl QlogDirectory {
    /// Creates the directory at `path` if it is absent.
    pub fn open(path: &Path, limits: QlogLimits) -> Result<Self, EndpointError> {
        let (file_count, total_bytes) = fs::create_dir_all(path)
            .and_then(|()| measure_traces(path))
            .map_err(|error| EndpointError::from_file(path, error))?;
        Ok(Self {
            path: path.to_owned(),
            max_file_bytes: limits.max_file_bytes,
            remaining_files: limits.max_file_count.saturating_sub(file_count).into(),
            remaining_bytes: Arc::new(limits.max_total_bytes.saturating_sub(total_bytes).into()),
            creation_warning: Once::new(),
        })
    }

    fn create_file(&self, path: &Path) -> io::Result<File> {
        reserve_quota(&self.remaining_files, 1, "max_file_count")?;
        File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)
    }
}

impl QlogSink for QlogDirectory {
    fn create_trace(&self, file_name: &str) -> Option<Box<dyn Write + Send>> {
        let path = self.path.join(file_name);
        match self.create_file(&path) {
            Ok(file) => Some(Box::new(TraceFile {
                file,
                path,
                remaining_bytes: self.max_file_bytes.into(),
                remaining_total_bytes: self.remaining_bytes.clone(),
            })),
            Err(error) => {
                // Any Initial packet gets here, so only the first failure is logged.
                self.creation_warning
                    .call_once(|| warn!(?path, %error, "cannot create a qlog trace"));
                None
            }
        }
    }
}

struct TraceFile {
    file: File,
    path: PathBuf,
    remaining_bytes: AtomicU64,
    remaining_total_bytes: Arc<AtomicU64>,
}

impl Write for TraceFile {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        let length = record.len() as u64;
        reserve_quota(&self.remaining_bytes, length, "max_file_bytes")
            .and_then(|()| reserve_quota(&self.remaining_total_bytes, length, "max_total_bytes"))
            .and_then(|()| self.file.write_all(record))
            .inspect_err(|error| warn!(path = ?self.path, %error, "qlog trace ends early"))?;
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn reserve_quota(remaining: &AtomicU64, amount: u64, limit_name: &str) -> io::Result<()> {
    remaining
        .try_update(Relaxed, Relaxed, |value| value.checked_sub(amount))
        .map(drop)
        .map_err(|_| io::Error::other(format!("the qlog limit {limit_name} is reached")))
}

/// The number and total size of the traces in `directory`.
fn measure_traces(directory: &Path) -> io::Result<(u64, u64)> {
    fs::read_dir(directory)?.try_fold((0, 0), |(file_count, total_bytes), entry| {
        let entry = entry?;
        Ok(match entry.path().extension() {
            Some(extension) if extension == "sqlog" => {
                (file_count + 1, total_bytes + entry.metadata()?.len())
            }
            _ => (file_count, total_bytes),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_hold_across_files_and_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let limits = QlogLimits {
            max_file_bytes: 100,
            max_total_bytes: 170,
            max_file_count: 3,
        };
        for (file_name, expected_record_count) in [("a.sqlog", 3), ("b.sqlog", 2), ("c.sqlog", 0)] {
            let sink = QlogDirectory::open(directory.path(), limits).unwrap();
            let mut trace = sink.create_trace(file_name).unwrap();
            let record_count = (0..10)
                .take_while(|_| trace.write_all(&[0; 30]).is_ok())
                .count();
            assert_eq!(record_count, expected_record_count, "{file_name}");
            assert!(sink.create_trace(file_name).is_none());
        }
        let sink = QlogDirectory::open(directory.path(), limits).unwrap();
        assert!(sink.create_trace("d.sqlog").is_none());
        assert_eq!(measure_traces(directory.path()).unwrap(), (3, 150));
    }
}
