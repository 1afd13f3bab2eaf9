//! A backend with its threads, and the thread that watches them (journal/blocked-mount-hid-its-successor.md).

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::AbortHandle;
use tracing::{info, warn};
use trenza_linux::isolation::forward_wakes;

use super::directory::ReplacementSearch;
use super::health::Health;
use super::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat};
use super::runtime::{StoreRuntime, THREAD_COUNT};
use super::{Backend, SENDER_CHECK, Upload};
use crate::Manifest;
use crate::error::SaveError;
use crate::sender_check::SenderCheck;
use crate::transfer::Transfer;

pub struct Instance {
    pub backend: Arc<Backend>,
    runtime: StoreRuntime,
    health: Arc<Health>,
    io_count: Arc<AtomicU64>,
    /// Attempts that have timed out, and may still block a thread or wait for one.
    stalled_attempts: Arc<Mutex<Vec<AbortHandle>>>,
}

impl Instance {
    /// Waits up to `check_timeout` for the first check of a directory.
    pub fn start(backend: Backend, check_timeout: Duration) -> io::Result<Self> {
        let runtime = match backend {
            Backend::Directory(_) => StoreRuntime::start_isolated()?,
            Backend::S3(_) => StoreRuntime::start_with_io()?,
        };
        let (backend, health) = (Arc::new(backend), Arc::<Health>::default());
        let (check_sender, check_receiver) = mpsc::channel::<()>();
        let (task_backend, task_health) = (Arc::clone(&backend), Arc::clone(&health));
        runtime.spawn(async move {
            match &*task_backend {
                Backend::Directory(directory) => {
                    directory.prepare_root();
                    drop(check_sender);
                    directory.run_maintenance(&task_health).await;
                }
                Backend::S3(s3) => {
                    drop(check_sender);
                    s3.run_health_probes(&task_health).await;
                }
            }
        });
        let _ = check_receiver.recv_timeout(check_timeout);
        Ok(Self {
            backend,
            runtime,
            health,
            io_count: Arc::default(),
            stalled_attempts: Arc::default(),
        })
    }

    pub fn get_error(&self) -> Option<String> {
        self.backend.get_error().or_else(|| self.health.get_error())
    }

    pub fn spawn_attempt(
        &self,
        vehicle: &str,
        manifest: &Manifest,
        transfer: Transfer,
        sender_check: SenderCheck,
    ) -> Result<impl Future<Output = Result<String, SaveError>> + use<>> {
        // Each would hold its buffers for as long as the store blocks.
        let mut attempts = self.stalled_attempts.lock().unwrap();
        attempts.retain(|attempt| !attempt.is_finished());
        ensure!(
            attempts.len() < THREAD_COUNT,
            "upload_store does not answer"
        );
        let upload = Arc::new(Upload {
            vehicle: vehicle.to_owned(),
            manifest: manifest.clone(),
            heartbeat: Heartbeat::new(Arc::clone(&self.io_count)),
            sender_check,
        });
        let (backend, saved_upload) = (Arc::clone(&self.backend), Arc::clone(&upload));
        let health = Arc::clone(&self.health);
        let mut task = self.runtime.spawn(async move {
            let save = backend.save_file(&saved_upload, transfer);
            let result = SENDER_CHECK
                .scope(saved_upload.sender_check.clone(), save)
                .await;
            // The refusal of a directory has a state of its own, which ends with its cause.
            if backend.get_error().is_none() {
                health.record_upload(&result, saved_upload.manifest.has_several_parts());
            }
            result
        });
        let (stalled_attempts, health) =
            (Arc::clone(&self.stalled_attempts), Arc::clone(&self.health));
        Ok(async move {
            let error = tokio::select! {
                biased;
                result = forward_wakes(&mut task) => return result?,
                error = upload.heartbeat.wait_for_stall() => error,
            };
            task.abort();
            stalled_attempts.lock().unwrap().push(task.abort_handle());
            health.record_timeout(&error);
            Err(error.into())
        })
    }
}

/// Logs each change of the store's availability, and replaces a blocked instance, until `slot` is dropped.
pub fn spawn_monitor(slot: Weak<Mutex<Arc<Instance>>>) -> io::Result<()> {
    let (mut search, mut io_count, mut logged_error) = (ReplacementSearch::default(), 0, None);
    let mut check_instance = move |slot: &Mutex<Arc<Instance>>| {
        let instance = Arc::clone(&slot.lock().unwrap());
        let new_io_count = instance.io_count.load(Relaxed);
        let has_io = std::mem::replace(&mut io_count, new_io_count) != new_io_count;
        // Each request to S3 has a timeout, so only a directory can block.
        let directory = instance.backend.get_directory();
        let blocked_directory = directory.filter(|_| instance.health.count_second(has_io));
        let error = instance.get_error();
        match &error {
            _ if error == logged_error => {}
            // Only a refusal has the same text at each check.
            Some(_) if logged_error.is_some() && instance.backend.get_error().is_none() => {}
            Some(error) => warn!(error, "uploads fail until upload_store is available"),
            None => info!("upload_store is available"),
        }
        logged_error = error;
        if let Some(directory) = blocked_directory.filter(|directory| search.poll_path(directory)) {
            let backend = Backend::Directory(Box::new(directory.create_successor()));
            match Instance::start(backend, Duration::ZERO) {
                Ok(successor) => {
                    info!("upload_store is opened again, because its threads are blocked");
                    // It is unavailable until it has written.
                    successor
                        .health
                        .record_timeout(&anyhow::anyhow!("upload_store has not answered"));
                    *slot.lock().unwrap() = Arc::new(successor);
                }
                Err(error) => {
                    warn!(%error, "cannot start threads for upload_store");
                    search.reset_state();
                }
            }
        } else if logged_error.is_none() {
            search.reset_state();
        }
    };
    let run_checks = move || {
        loop {
            std::thread::sleep(HEARTBEAT_INTERVAL);
            let Some(slot) = slot.upgrade() else { return };
            check_instance(&slot);
        }
    };
    let builder = std::thread::Builder::new().name("store-monitor".into());
    builder.spawn(run_checks).map(drop)
}
