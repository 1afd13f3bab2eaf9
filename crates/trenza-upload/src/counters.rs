//! Counts of uploads, which both ends report.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use trenza_wire::status::UploadStatus;

use super::Reply;

/// The counters behind [`UploadStatus`].
#[derive(Default)]
pub struct UploadCounters {
    active_count: AtomicU64,
    saved_count: AtomicU64,
    saved_bytes: AtomicU64,
    failed_attempt_count: AtomicU64,
}

impl UploadCounters {
    pub fn record_start(&self) {
        self.active_count.fetch_add(1, Relaxed);
    }

    pub fn record_end(&self, size: u64, reply: &Reply) {
        self.active_count.fetch_sub(1, Relaxed);
        if let Reply::Saved { .. } = reply {
            self.saved_count.fetch_add(1, Relaxed);
            self.saved_bytes.fetch_add(size, Relaxed);
        } else {
            self.failed_attempt_count.fetch_add(1, Relaxed);
        }
    }

    pub fn take_snapshot(&self) -> UploadStatus {
        UploadStatus {
            waiting_count: 0,
            active_count: self.active_count.load(Relaxed),
            saved_count: self.saved_count.load(Relaxed),
            saved_bytes: self.saved_bytes.load(Relaxed),
            failed_attempt_count: self.failed_attempt_count.load(Relaxed),
            store_error: None,
            store_unverified: false,
        }
    }
}
