//! Replaces the process's program, and passes descriptors and bytes to the new one in memory.
//!
//! Invariant: a failed [`execute_program`] leaves the process as it was. After a successful one, each
//! passed descriptor has one owner, the [`Inheritance`], and no signal of a [`SignalQueue`] is lost.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub use nix::sys::signal::Signal;
use nix::sys::signalfd::{SfdFlags, SigSet, SignalFd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_getfd, fcntl_setfd};
use rustix::process::{Resource, getrlimit};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Holds `PID:DESCRIPTOR`. The file has the number of passed descriptors, those, and the state.
const STATE_VARIABLE: &str = "TRENZA_INHERITED_STATE";

/// Signals that stay pending until they are read, also across an `execve`, which resets handlers.
pub struct SignalQueue(AsyncFd<SignalFd>);

impl SignalQueue {
    /// Call it before the process starts a thread, since only later threads inherit the mask.
    pub fn block_signals(signals: &[Signal]) -> io::Result<Self> {
        let mask = SigSet::from_iter(signals.iter().copied());
        mask.thread_block()?;
        let queue = SignalFd::with_flags(&mask, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?;
        // SAFETY: `queue` owns its descriptor, and is never replaced.
        Ok(Self(unsafe {
            AsyncFd::register_with_interest(queue, Interest::READABLE)
        }?))
    }

    /// Cancel-safe.
    pub async fn receive_signal(&self) -> io::Result<Signal> {
        let read = |queue: &SignalFd| queue.read_signal()?.ok_or(ErrorKind::WouldBlock.into());
        let info = self.0.async_io(Interest::READABLE, read).await?;
        Ok(Signal::try_from(info.ssi_signo as i32)?)
    }
}

/// The path by which the process was started. Unlike `/proc/self/exe`, it keeps symbolic links, and
/// stays valid when the file is replaced.
pub fn find_program_path() -> io::Result<PathBuf> {
    let path = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    // `fexecve` leaves the name of a descriptor that has been closed since.
    match path.starts_with("/dev/fd") || path.starts_with("/proc") {
        true => std::env::current_exe(),
        false => std::path::absolute(path),
    }
}

/// Bytes for the next program, which gets them if the descriptor is passed to [`execute_program`].
pub struct MemoryFile {
    file: File,
    /// What this program has appended.
    length: u64,
}

impl MemoryFile {
    pub fn create() -> io::Result<Self> {
        Ok(memfd_create("trenza-state", MemfdFlags::CLOEXEC)?.into())
    }

    /// Returns the position of the first byte.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<u64> {
        let length = self.length + bytes.len() as u64;
        // A longer write would end the process with SIGXFSZ.
        let max_length = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        if length > max_length {
            return Err(io::Error::other(format!(
                "a state of {length} bytes exceeds RLIMIT_FSIZE, which is {max_length}"
            )));
        }
        self.file.write_all_at(bytes, self.length)?;
        Ok(std::mem::replace(&mut self.length, length))
    }

    pub fn read_range(&self, position: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        (self.file.read_exact_at(&mut bytes, position)).map(|()| bytes)
    }
}

impl From<OwnedFd> for MemoryFile {
    fn from(descriptor: OwnedFd) -> Self {
        let file = descriptor.into();
        Self { file, length: 0 }
    }
}

impl AsRawFd for MemoryFile {
    fn as_raw_fd(&self) -> RawFd {
        self.file.as_raw_fd()
    }
}

/// Executes `path` with this process's arguments and environment. `descriptors` must stay open during
/// the call, and no other thread may start a child process.
pub fn execute_program(path: &Path, descriptors: &[RawFd], state: &[u8]) -> io::Result<Infallible> {
    let count = descriptors.len() as RawFd;
    let header =
        Vec::from_iter(([count].iter().chain(descriptors)).flat_map(|each| each.to_ne_bytes()));
    let mut file = MemoryFile::create()?;
    file.append(&header)?;
    file.append(state)?;

    let convert = |text: OsString| CString::new(text.into_vec());
    let reference = format!("{}:{}", std::process::id(), file.as_raw_fd());
    let variables = (std::env::vars_os().filter(|(name, _)| name != STATE_VARIABLE))
        .chain([(STATE_VARIABLE.into(), reference.into())])
        .map(|(name, value)| convert([name, value].join(OsStr::new("="))));
    let variables: Vec<_> = Result::from_iter(variables)?;
    let arguments: Vec<_> = Result::from_iter(std::env::args_os().map(convert))?;
    let path = convert(path.into())?;

    let result = (descriptors
        .iter()
        .chain([&file.as_raw_fd()])
        .try_for_each(|each| set_flags(*each, FdFlags::empty())))
    .and_then(|()| Ok(nix::unistd::execve(&path, &arguments, &variables)?));
    for descriptor in descriptors {
        let _ = set_flags(*descriptor, FdFlags::CLOEXEC);
    }
    result
}

/// What the previous program of this process has passed to [`execute_program`]. Dropping it closes
/// the descriptors that were not taken.
pub struct Inheritance {
    descriptors: HashMap<RawFd, OwnedFd>,
}

impl Inheritance {
    /// Returns it with the state, unless the process has started afresh. Only the first call can succeed.
    pub fn take() -> io::Result<Option<(Self, Vec<u8>)>> {
        static IS_TAKEN: AtomicBool = AtomicBool::new(false);
        let reference = std::env::var(STATE_VARIABLE).unwrap_or_default();
        // A child process inherits the variable, but not the descriptors.
        let number = reference.strip_prefix(&format!("{}:", std::process::id()));
        let Some(number) = number.filter(|_| !IS_TAKEN.swap(true, Relaxed)) else {
            return Ok(None);
        };
        let mut file = File::from(adopt_descriptor(number.parse().map_err(io::Error::other)?)?);
        let mut read_number = || {
            let mut bytes = [0; size_of::<RawFd>()];
            (file.read_exact(&mut bytes)).map(|()| RawFd::from_ne_bytes(bytes))
        };
        let mut descriptors = HashMap::new();
        for _ in 0..read_number()? {
            let number = read_number()?;
            descriptors.insert(number, adopt_descriptor(number)?);
        }
        let mut state = Vec::new();
        file.read_to_end(&mut state)?;
        Ok(Some((Self { descriptors }, state)))
    }

    /// `number` is the one that the descriptor had in the previous program.
    pub fn take_descriptor(&mut self, number: RawFd) -> io::Result<OwnedFd> {
        let describe = || io::Error::other(format!("descriptor {number} was not inherited"));
        self.descriptors.remove(&number).ok_or_else(describe)
    }
}

/// Every descriptor that this program opens or adopts has `FD_CLOEXEC`, so one without it has no owner.
fn adopt_descriptor(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: `number` is not -1, and `fcntl` only reports EBADF if it is closed.
    let read_flags = || fcntl_getfd(unsafe { BorrowedFd::borrow_raw(number) });
    if number <= libc::STDERR_FILENO || read_flags()?.contains(FdFlags::CLOEXEC) {
        return Err(io::Error::other(format!(
            "{STATE_VARIABLE} names descriptor {number}, which is in use"
        )));
    }
    set_flags(number, FdFlags::CLOEXEC)?;
    // SAFETY: it is open, has had no owner, and now has the flag that refuses a second adoption.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}

fn set_flags(number: RawFd, flags: FdFlags) -> io::Result<()> {
    // SAFETY: the callers keep the descriptor open.
    Ok(fcntl_setfd(
        unsafe { BorrowedFd::borrow_raw(number) },
        flags,
    )?)
}
