//! Writes TLS secrets to `SSLKEYLOGFILE` without blocking a worker.

use std::sync::Arc;

use rustls::{KeyLog, KeyLogFile};

use crate::EndpointError;
use crate::file_thread::FileThread;

#[derive(Debug)]
struct QueuedKeyLog {
    file: Arc<KeyLogFile>,
    thread: FileThread,
}

pub(super) fn open_key_log() -> Result<Arc<dyn KeyLog>, EndpointError> {
    Ok(Arc::new(QueuedKeyLog {
        file: Arc::new(KeyLogFile::new()),
        thread: FileThread::spawn()?,
    }))
}

impl KeyLog for QueuedKeyLog {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        let (file, label) = (self.file.clone(), label.to_owned());
        let (client_random, secret) = (client_random.to_vec(), secret.to_vec());
        let job = move || file.log(&label, &client_random, &secret);
        if let Err(error) = self.thread.queue_job(job) {
            tracing::warn!(%error, "cannot log a TLS secret");
        }
    }
}
