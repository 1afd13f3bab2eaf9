//! Gives threads that can block in a file system a descriptor table of their own.
//!
//! A thread that blocks in a frozen file system outlives even SIGKILL. With the process's table, it
//! would keep the daemon's sockets and the lock of its state directory, so that no new one starts.
//!
//! These threads must therefore use no descriptor of other threads. That includes the one through
//! which a [`Waker`] wakes its runtime: await each event from them in [`forward_wakes`].

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, LazyLock, mpsc};
use std::task::{Context, Wake, Waker};

use futures_util::task::AtomicWaker;
use tracing::debug;

thread_local! {
    static IS_ISOLATED: Cell<bool> = const { Cell::new(false) };
}

/// Leads to a thread with the process's table.
static WAKER_SENDER: LazyLock<mpsc::Sender<Waker>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Waker>();
    std::thread::Builder::new()
        .name("isolation-waker".into())
        .spawn(move || receiver.into_iter().for_each(Waker::wake))
        .expect("cannot start the thread isolation-waker");
    sender
});

/// Runs `start_threads` so that its threads share a new table. Each must call [`register_thread`].
/// Where a sandbox forbids that, they keep the process's table.
pub fn start_isolated<T: Send>(start_threads: impl FnOnce() -> T + Send) -> T {
    LazyLock::force(&WAKER_SENDER);
    let isolate_and_start = || {
        block_signals();
        if let Err(error) = unshare_descriptors() {
            debug!(%error, "isolated threads share the process's descriptors");
        }
        start_threads()
    };
    std::thread::scope(|scope| scope.spawn(isolate_and_start).join().unwrap())
}

pub fn register_thread() {
    IS_ISOLATED.set(true);
}

/// tokio's signal handler writes to a descriptor, so it must run on a thread with the process's table.
/// New threads inherit the mask.
fn block_signals() {
    // SAFETY: `sigset_t` consists of integers, and both pointers to it are valid.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

/// Keeps only the standard streams. The `SystemCallFilter=` of older systemd forbids `close_range`.
fn unshare_descriptors() -> io::Result<()> {
    // SAFETY: the calling thread is new, and uses no descriptor of another thread.
    if unsafe { libc::unshare(libc::CLONE_FILES) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let entries = fs_err::read_dir("/proc/thread-self/fd")?.flatten();
    let descriptors: Vec<libc::c_int> = entries
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .collect();
    for descriptor in descriptors {
        if descriptor > libc::STDERR_FILENO {
            // SAFETY: nothing owns the copies in this table.
            unsafe { libc::close(descriptor) };
        }
    }
    Ok(())
}

#[derive(Default)]
struct ForwardingWaker(AtomicWaker);

impl Wake for ForwardingWaker {
    fn wake(self: Arc<Self>) {
        match self.0.take() {
            Some(waker) if IS_ISOLATED.get() => drop(WAKER_SENDER.send(waker)),
            Some(waker) => waker.wake(),
            None => {}
        }
    }
}

/// Takes the task's waker back, because its last reference can close descriptors.
struct Registration(Arc<ForwardingWaker>);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.0.take();
    }
}

/// Awaits `future`, which an isolated thread may wake.
pub async fn forward_wakes<F: Future>(future: F) -> F::Output {
    let (mut future, registration) = (pin!(future), Registration(Arc::default()));
    let waker = Waker::from(Arc::clone(&registration.0));
    poll_fn(|context| {
        registration.0.0.register(context.waker());
        future.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}
