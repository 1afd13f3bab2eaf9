//! The threads that hash and write uploads.

use std::io;

use rustix::process::getpriority_process;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use trenza_linux::isolation;
use trenza_linux::thread::lower_thread_priority;

/// A directory store blocks these threads, so this is also its number of concurrent syncs.
pub const THREAD_COUNT: usize = 16;
/// Gives a thread a tenth of a worker's weight. With `SCHED_IDLE`, a busy host would stop uploads,
/// and could suspend a thread for long while it holds a lock that a worker needs.
const NICE_INCREMENT: i32 = 10;

/// Unlike a [`Runtime`], it can be dropped inside another runtime.
pub struct StoreRuntime(Option<Runtime>);

impl StoreRuntime {
    /// For a store that needs sockets, and does not block its threads.
    pub fn start_with_io() -> io::Result<Self> {
        Self::start(Builder::new_multi_thread().enable_all())
    }

    /// For a store that can block its threads. It has no I/O driver, which other threads would wake
    /// through a descriptor.
    pub fn start_isolated() -> io::Result<Self> {
        isolation::start_isolated(|| Self::start(Builder::new_multi_thread().enable_time()))
    }

    fn start(builder: &mut Builder) -> io::Result<Self> {
        let nice_value = getpriority_process(None).unwrap_or(0) + NICE_INCREMENT;
        let runtime = builder
            .thread_name("upload-store")
            .worker_threads(THREAD_COUNT)
            .max_blocking_threads(THREAD_COUNT)
            .on_thread_start(move || {
                isolation::register_thread();
                lower_thread_priority(nice_value);
            })
            .build()?;
        Ok(Self(Some(runtime)))
    }

    pub fn spawn<F: Future<Output: Send> + Send + 'static>(
        &self,
        task: F,
    ) -> JoinHandle<F::Output> {
        self.0.as_ref().expect("only drop takes it").spawn(task)
    }
}

impl Drop for StoreRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
