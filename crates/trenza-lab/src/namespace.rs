//! Unnamed network namespaces, which disappear with their last process.
//!
//! Invariant: nothing here changes the namespace in which the lab was started.

use std::fs::File;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// A network namespace that no thread has to stay in.
pub struct Namespace(File);

impl Namespace {
    /// Creates a namespace whose only device is loopback.
    pub fn create() -> Result<Self> {
        Self::open_current()?.run(|| {
            enter_new_namespace()?;
            Self::open_current()
        })
    }

    fn open_current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    /// Runs `action` inside the namespace. The sockets, threads and processes that it creates stay there.
    pub fn run<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        let previous = Self::open_current()?;
        setns(&self.0, CloneFlags::CLONE_NEWNET).context(ROOT_ERROR)?;
        scopeguard::defer! {
            setns(&previous.0, CloneFlags::CLONE_NEWNET).expect("the thread has been in this namespace");
        }
        action()
    }

    /// A path to the namespace for other processes, while this one runs.
    pub fn format_path(&self) -> String {
        use std::os::fd::AsRawFd;
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

const ROOT_ERROR: &str = "cannot use a network namespace, which needs root";

/// Runs `action` in `namespace`, or in the current one for `None`.
pub fn run_in<T>(namespace: Option<&Namespace>, action: impl FnOnce() -> Result<T>) -> Result<T> {
    match namespace {
        Some(namespace) => namespace.run(action),
        None => action(),
    }
}

/// Moves the calling thread, with all that it starts later, to a new namespace whose loopback is up.
pub fn enter_new_namespace() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context(ROOT_ERROR)?;
    run_ip("link set lo up")
}

/// Runs `ip` with `arguments`, which are separated by single spaces.
pub fn run_ip(arguments: &str) -> Result<()> {
    let status = Command::new("ip")
        .args(arguments.split(' '))
        .status()
        .context("cannot run `ip` (iproute2)")?;
    ensure!(status.success(), "`ip {arguments}` failed with {status}");
    Ok(())
}

/// Sets `/proc/sys/net/{name}` in the calling thread's namespace.
pub fn set_sysctl(name: &str, value: u32) -> Result<()> {
    std::fs::write(format!("/proc/sys/net/{name}"), value.to_string())
        .with_context(|| format!("cannot set net/{name} to {value}"))
}
