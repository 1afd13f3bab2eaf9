//! A parent process whose exit tells a supervisor that a new gateway can start
//! (journal/frozen-store-prevented-a-restart.md).
//!
//! A thread that blocks in a frozen store outlives SIGKILL, and no exit is reported before the last
//! thread's. Such a thread has none of the gateway's descriptors, so an inherited pipe ends together with
//! the gateway's sockets and lock. The parent opens no file, and so never blocks.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

/// The packaged unit sets this.
const REQUEST_VARIABLE: &str = "TRENZA_USE_PARENT";
/// The parent's process ID, in the child.
const PARENT_VARIABLE: &str = "TRENZA_PARENT_PID";
/// From the end of the pipe to the exit of a gateway without a blocked thread.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

pub fn is_requested() -> bool {
    env::var_os(REQUEST_VARIABLE).is_some_and(|value| value == "1")
}

/// Makes a child of [`run_child`] end with its parent, which cannot forward SIGKILL.
pub fn bind_to_parent() -> Result<()> {
    if let Ok(expected_id) = env::var(PARENT_VARIABLE) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            Pid::as_raw(getppid()).to_string() == expected_id,
            "the parent process {expected_id} has ended"
        );
    }
    Ok(())
}

/// The parent forwards SIGTERM and SIGINT as this signal, so that a request to both processes counts once.
/// Returns `None` without a parent.
pub fn register_stop_signal() -> std::io::Result<Option<tokio::signal::unix::Signal>> {
    let register = |_| signal(SignalKind::user_defined1());
    env::var_os(PARENT_VARIABLE).map(register).transpose()
}

/// Runs this program again with the same arguments, and forwards signals to it.
pub async fn run_child() -> Result<()> {
    let mut hangup = signal(SignalKind::hangup())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let (reader, writer) = std::io::pipe()?;
    let mut reader = Receiver::from_owned_fd(reader.into())?;
    fcntl_setfd(&writer, FdFlags::empty())?;
    let mut arguments = env::args_os();
    let mut command = Command::new(env::current_exe()?);
    command.arg0(arguments.next().unwrap_or_default());
    (command.args(arguments).env_remove(REQUEST_VARIABLE))
        .env(PARENT_VARIABLE, std::process::id().to_string());
    let mut child = (tokio::process::Command::from(command).spawn())
        .context("cannot start the gateway's process")?;
    drop(writer);
    let _ = rustix::thread::set_name(c"trenza-parent");
    let child_id = (child.id().and_then(|id| Pid::from_raw(id as i32)))
        .context("the gateway's process has no ID")?;
    loop {
        // A supervisor continues only the process that it stops.
        let forwarded_signals = tokio::select! {
            _ = reader.read_u8() => break,
            _ = hangup.recv() => &[Signal::HUP][..],
            _ = interrupt.recv() => &[Signal::USR1, Signal::CONT],
            _ = terminate.recv() => &[Signal::USR1, Signal::CONT],
        };
        for signal in forwarded_signals {
            let _ = kill_process(child_id, *signal);
        }
    }
    let Ok(status) = timeout(EXIT_TIMEOUT, child.wait()).await else {
        bail!(
            "the gateway has ended, but a thread of its process {child_id} is blocked in a file system"
        );
    };
    let status = status?;
    match status.code() {
        // The child has printed its error.
        Some(code) => std::process::exit(code),
        None => bail!("the gateway has ended with {status}"),
    }
}
