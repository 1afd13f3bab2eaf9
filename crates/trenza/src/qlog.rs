//! qlog traces as files in one directory, within limits on their size and number.
//!
//! A file is named `<original destination connection ID>-client.sqlog` or `-server.sqlog`, so both sides' files pair up.
//!
//! | Event | Contents |
//! | --- | --- |
//! | `transport:packet_sent`, `transport:packet_received` | `path_id`, packet type, number, length and frames |
//! | `recovery:packet_lost` | `path_id` and number of a 1-RTT packet |
//! | `recovery:metrics_updated` | `path_id`, and the RTT, congestion window and bytes in flight of its link |
//! | `trenza:path_opened`, `trenza:path_migrated`, `trenza:path_closed` | `path_id`, `interface` and `remote` |
//! | `trenza:connection_stalled`, `trenza:connection_resumed`, `trenza:gateway_draining` | Nothing |
//! | `connectivity:connection_started`, `connectivity:connection_closed` | The addresses, or the reason |

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once};

use tracing::warn;

use crate::file_thread::FileThread;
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
/// Another thread writes each record at once. A trace ends early if the disk cannot keep up.
#[derive(Debug)]
pub struct QlogDirectory {
    path: PathBuf,
    max_file_bytes: u64,
    max_file_count: u64,
    trace_paths: Mutex<HashSet<PathBuf>>,
    remaining_bytes: Arc<AtomicU64>,
    creation_warning: Once,
    thread: FileThread,
}

impl QlogDirectory {
    /// Creates the directory at `path` if it is absent.
    pub fn open(path: &Path, limits: QlogLimits) -> Result<Self, EndpointError> {
        let (trace_paths, total_bytes) = fs::create_dir_all(path)
            .and_then(|()| measure_traces(path))
            .map_err(|error| EndpointError::from_file(path, error))?;
        Ok(Self {
            path: path.to_owned(),
            max_file_bytes: limits.max_file_bytes,
            max_file_count: limits.max_file_count,
            trace_paths: Mutex::new(trace_paths),
            remaining_bytes: Arc::new(limits.max_total_bytes.saturating_sub(total_bytes).into()),
            creation_warning: Once::new(),
            thread: FileThread::spawn()?,
        })
    }

    fn reserve_path(&self, path: &Path) -> io::Result<()> {
        let mut paths = self.trace_paths.lock().unwrap();
        if paths.len() as u64 >= self.max_file_count {
            return Err(io::Error::other("the qlog limit max_file_count is reached"));
        }
        let is_new = paths.insert(path.to_owned());
        is_new
            .then_some(())
            .ok_or(io::ErrorKind::AlreadyExists.into())
    }
}

impl Drop for QlogDirectory {
    fn drop(&mut self) {
        self.thread.wait_for_jobs();
    }
}

impl QlogSink for QlogDirectory {
    fn create_trace(&self, file_name: &str) -> Option<Box<dyn Write + Send>> {
        let path = self.path.join(file_name);
        let file = Arc::new(TraceFile {
            path: path.clone(),
            file: Mutex::default(),
        });
        let trace = Trace {
            file: file.clone(),
            thread: self.thread.clone(),
            remaining_bytes: self.max_file_bytes.into(),
            remaining_total_bytes: self.remaining_bytes.clone(),
        };
        let result = self
            .reserve_path(&path)
            .and_then(|()| self.thread.queue_job(move || file.create_file()));
        if let Err(error) = result {
            // Any Initial packet gets here, so only the first failure is logged.
            self.creation_warning
                .call_once(|| warn!(?path, %error, "cannot create a qlog trace"));
            return None;
        }
        Some(Box::new(trace))
    }
}

/// The file thread's part of a trace.
struct TraceFile {
    path: PathBuf,
    /// `None` after an error.
    file: Mutex<Option<File>>,
}

impl TraceFile {
    fn create_file(&self) {
        *self.file.lock().unwrap() = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(&self.path)
            .inspect_err(|error| warn!(path = ?self.path, %error, "cannot create a qlog trace"))
            .ok();
    }

    fn append_record(&self, record: &[u8]) {
        let mut file = self.file.lock().unwrap();
        if let Some(Err(error)) = file.as_mut().map(|file| file.write_all(record)) {
            self.log_early_end(&error);
            *file = None;
        }
    }

    fn log_early_end(&self, error: &io::Error) {
        warn!(path = ?self.path, %error, "qlog trace ends early");
    }
}

struct Trace {
    file: Arc<TraceFile>,
    thread: FileThread,
    remaining_bytes: AtomicU64,
    remaining_total_bytes: Arc<AtomicU64>,
}

impl Write for Trace {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        let (file, copy, length) = (self.file.clone(), record.to_vec(), record.len() as u64);
        reserve_quota(&self.remaining_bytes, length, "max_file_bytes")
            .and_then(|()| reserve_quota(&self.remaining_total_bytes, length, "max_total_bytes"))
            .and_then(|()| self.thread.queue_job(move || file.append_record(&copy)))
            .inspect_err(|error| self.file.log_early_end(error))?;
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

/// The paths and total size of the traces in `directory`.
fn measure_traces(directory: &Path) -> io::Result<(HashSet<PathBuf>, u64)> {
    let (mut paths, mut total_bytes) = (HashSet::new(), 0);
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry
            .path()
            .extension()
            .is_some_and(|extension| extension == "sqlog")
        {
            total_bytes += entry.metadata()?.len();
            paths.insert(entry.path());
        }
    }
    Ok((paths, total_bytes))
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
        let (paths, total_bytes) = measure_traces(directory.path()).unwrap();
        assert_eq!((paths.len(), total_bytes), (3, 150));
    }
}
