//! File operations that have no safe form in `std` or `rustix`.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;

/// Each takes a descriptor as its first argument.
const SYSTEM_CALLS: [(&str, libc::c_long); 5] = [
    ("fdatasync", libc::SYS_fdatasync),
    ("fstatfs", libc::SYS_fstatfs),
    ("fsync", libc::SYS_fsync),
    ("getdents64", libc::SYS_getdents64),
    ("syncfs", libc::SYS_syncfs),
];

/// Reports a write error since `file` was opened, even if another process's sync has reported it.
pub fn check_write_errors(file: &File) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    let result =
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WAIT_BEFORE) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}

/// The kernel refuses a read lease on a file that is open for writing (fcntl(2)).
pub fn is_read_lease_refused(file: &File) -> io::Result<bool> {
    /// From `<asm-generic/fcntl.h>`; the libc crate lacks it.
    const F_SETSIG: libc::c_int = 10;
    let run_fcntl = |command, argument: libc::c_int| {
        // SAFETY: the descriptor is open, and these commands take an integer argument.
        match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    };
    // A writer that arrives during the lease raises a signal. The default, SIGIO, would
    // terminate the process, whereas SIGURG is ignored.
    run_fcntl(F_SETSIG, libc::SIGURG)?;
    match run_fcntl(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => run_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| false),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(true),
        Err(error) => Err(error),
    }
}

/// Returns `None` if `directory` is on another kind of file system.
pub fn read_btrfs_uuid(directory: &File) -> Option<[u8; 16]> {
    /// `struct btrfs_ioctl_fs_info_args` of `<linux/btrfs.h>`, with `fsid` at this range.
    type FsInfo = [u8; 1024];
    const FSID_RANGE: Range<usize> = 16..32;
    const BTRFS_IOC_FS_INFO: libc::Ioctl = libc::_IOR::<FsInfo>(0x94, 31);
    let mut info: FsInfo = [0; _];
    // SAFETY: the descriptor is open, and the buffer has the size that the request encodes.
    if unsafe { libc::ioctl(directory.as_raw_fd(), BTRFS_IOC_FS_INFO, info.as_mut_ptr()) } != 0 {
        return None;
    }
    info[FSID_RANGE].try_into().ok()
}

/// Returns the type and the bytes of the handle of name_to_handle_at(2). Unlike an inode number, it
/// includes a generation, and so is not reused.
pub fn read_file_handle(file: &File) -> io::Result<(i32, Vec<u8>)> {
    /// `struct file_handle`, with `MAX_HANDLE_SZ` bytes.
    #[repr(C)]
    struct FileHandle {
        length: u32,
        kind: i32,
        bytes: [u8; 128],
    }
    let (mut handle, mut mount_id) = (
        FileHandle {
            length: 128,
            kind: 0,
            bytes: [0; _],
        },
        0i32,
    );
    // SAFETY: the descriptor is open, the path ends with NUL, and `length` is the size of `bytes`.
    let result = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            file.as_raw_fd(),
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    };
    nix::errno::Errno::result(result)?;
    Ok((handle.kind, handle.bytes[..handle.length as usize].into()))
}

/// Fails with the name of the first call for listings, syncs or leases that the kernel or a seccomp
/// filter denies. It accesses no disk.
pub fn probe_file_calls() -> Result<(), (&'static str, io::Error)> {
    const INVALID_DESCRIPTOR: libc::c_int = -1;
    for (name, number) in SYSTEM_CALLS {
        // SAFETY: the call fails with EBADF before it uses another argument.
        unsafe { libc::syscall(number, INVALID_DESCRIPTOR, 0usize, 0usize) };
        ensure_call_exists(name)?;
    }
    // SAFETY: the call takes no pointer. Its number depends on the architecture.
    unsafe { libc::sync_file_range(INVALID_DESCRIPTOR, 0, 0, 0) };
    ensure_call_exists("sync_file_range")?;
    // SAFETY: this command takes an integer argument.
    unsafe { libc::fcntl(INVALID_DESCRIPTOR, libc::F_SETLEASE, libc::F_RDLCK) };
    ensure_call_exists("F_SETLEASE of fcntl")
}

/// Judges the `errno` of the call `name`, which has just been given an invalid descriptor.
fn ensure_call_exists(name: &'static str) -> Result<(), (&'static str, io::Error)> {
    let error = io::Error::last_os_error();
    if let Some(libc::ENOSYS | libc::EPERM | libc::EACCES | libc::EOPNOTSUPP) = error.raw_os_error()
    {
        return Err((name, error));
    }
    Ok(())
}
