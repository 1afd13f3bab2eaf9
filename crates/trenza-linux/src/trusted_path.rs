//! Path resolution for code that root may run in directories that other users can change.
//!
//! Invariant: root follows a symbolic link only if root has placed it, or if it leads to a directory
//! of the link's owner. For every other user these functions are the plain system calls.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};

pub use rustix::fs::OFlags;
use rustix::fs::{AtFlags, CWD, FileType, Mode, fstat, mkdirat, openat, readlinkat, statat};
use rustix::io::Errno;
use rustix::process::geteuid;

/// `MAXSYMLINKS` of Linux (path_resolution(7)).
const MAX_LINK_COUNT: usize = 40;
/// Needs no read permission. `O_DIRECTORY` also triggers an automount.
pub const SEARCH_FLAGS: OFlags = OFlags::PATH.union(OFlags::DIRECTORY);

/// Like open(2) with `O_CLOEXEC` and mode 0666. `O_PATH` in `flags` needs `O_DIRECTORY`.
pub fn open_path(path: &Path, flags: OFlags) -> io::Result<File> {
    open_path_at(CWD, path, flags)
}

/// Like [`open_path`], for a `path` that is relative to `directory`.
pub fn open_path_at(directory: impl AsFd, path: &Path, flags: OFlags) -> io::Result<File> {
    let descriptor = match geteuid().is_root() {
        true => resolve_path(directory.as_fd(), path, flags, &mut 0)?,
        false => open_entry(directory.as_fd(), path.as_os_str(), flags)?,
    };
    Ok(descriptor.into())
}

/// Like [`std::fs::read`]. It does not wait for the writer of a FIFO.
pub fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    let mut file = open_path(path, OFlags::RDONLY | OFlags::NONBLOCK)?;
    io::Read::read_to_end(&mut file, &mut content).map(|_| content)
}

/// Like [`std::fs::create_dir_all`]. Returns the directory, opened with [`SEARCH_FLAGS`].
pub fn create_directories(path: &Path) -> io::Result<File> {
    let path = std::path::absolute(path)?;
    match (open_path(&path, SEARCH_FLAGS), path.parent()) {
        (Err(error), Some(parent_path)) if error.kind() == ErrorKind::NotFound => {
            let (parent, name) = (create_directories(parent_path)?, path.iter().next_back());
            let name = Path::new(name.unwrap_or_default());
            match mkdirat(&parent, name, Mode::from(0o777)) {
                Ok(()) | Err(Errno::EXIST) => open_path_at(&parent, name, SEARCH_FLAGS),
                Err(error) => Err(error.into()),
            }
        }
        (result, _) => result,
    }
}

fn open_entry(directory: BorrowedFd, name: &OsStr, flags: OFlags) -> Result<OwnedFd, Errno> {
    openat(directory, name, flags | OFlags::CLOEXEC, Mode::from(0o666))
}

fn resolve_path(
    directory: BorrowedFd,
    path: &Path,
    flags: OFlags,
    link_count: &mut usize,
) -> io::Result<OwnedFd> {
    let (mut names, mut parent) = (path.components().map(Component::as_os_str), None);
    let last_name = names.next_back().ok_or(Errno::NOENT)?;
    for name in names {
        let directory = parent.as_ref().map_or(directory, OwnedFd::as_fd);
        parent = Some(resolve_name(directory, name, SEARCH_FLAGS, link_count)?);
    }
    let directory = parent.as_ref().map_or(directory, OwnedFd::as_fd);
    resolve_name(directory, last_name, flags, link_count)
}

fn resolve_name(
    directory: BorrowedFd,
    name: &OsStr,
    flags: OFlags,
    link_count: &mut usize,
) -> io::Result<OwnedFd> {
    let error = match open_entry(directory, name, flags | OFlags::NOFOLLOW) {
        Err(error @ (Errno::LOOP | Errno::NOTDIR)) if !flags.contains(OFlags::NOFOLLOW) => error,
        result => return Ok(result?),
    };
    // The owner and the target are read through one descriptor, because the entry can be replaced.
    let link = open_entry(directory, name, OFlags::PATH | OFlags::NOFOLLOW)?;
    let status = fstat(&link)?;
    if !FileType::from_raw_mode(status.st_mode).is_symlink() {
        return Err(error.into());
    }
    *link_count += 1;
    if *link_count > MAX_LINK_COUNT {
        return Err(Errno::LOOP.into());
    }
    let target = readlinkat(&link, "", Vec::new())?;
    let target = Path::new(OsStr::from_bytes(target.as_bytes()));
    let refuse = |reason: String| {
        let message = format!("root does not follow the symbolic link {name:?}, which {reason}");
        io::Error::new(ErrorKind::PermissionDenied, message)
    };
    match status.st_uid {
        // Without fs.protected_hardlinks, any user can give a link of root a second name.
        0 if status.st_nlink > 1 && is_writable_by_others(directory)? => {
            Err(refuse("has several hard links".into()))
        }
        0 => resolve_path(directory, target, flags, link_count),
        owner => {
            let refusal = refuse(format!(
                "belongs to user {owner} and does not lead to a directory of that user"
            ));
            // Any other open could create or truncate the target before its owner is known.
            let directory = match resolve_path(directory, target, SEARCH_FLAGS, link_count) {
                Ok(directory) if fstat(&directory)?.st_uid == owner => directory,
                _ => return Err(refusal),
            };
            Ok(open_entry(directory.as_fd(), ".".as_ref(), flags)?)
        }
    }
}

fn is_writable_by_others(directory: BorrowedFd) -> io::Result<bool> {
    let status = statat(directory, "", AtFlags::EMPTY_PATH)?;
    Ok(status.st_uid != 0 || status.st_mode & 0o022 != 0)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{lchown, symlink};

    use super::*;

    #[test]
    #[ignore = "needs root"]
    fn root_follows_only_its_own_links_and_those_to_a_directory_of_their_owner() {
        let directory = tempfile::tempdir().unwrap();
        let join = |name: &str| directory.path().join(name);
        for (name, owner) in [("system", 0), ("home", 1000), ("other", 1001)] {
            fs::create_dir(join(name)).unwrap();
            fs::write(join(name).join("file"), name).unwrap();
            lchown(join(name), Some(owner), None).unwrap();
        }
        for (name, target, owner) in [
            ("root-link", join("system"), 0),
            ("home/own", "../home".into(), 1000),
            ("home/system", "../system".into(), 1000),
            ("home/other", "../other".into(), 1000),
            ("home/indirect", "../root-link".into(), 1000),
            ("home/file-link", "../system/file".into(), 1000),
            ("home/dangling", "../system/new".into(), 1000),
            ("through-user", "home/system".into(), 0),
            ("loop", "loop".into(), 0),
        ] {
            symlink(target, join(name)).unwrap();
            lchown(join(name), Some(owner), None).unwrap();
        }
        fs::hard_link(join("root-link"), join("home/second-name")).unwrap();

        assert_eq!(read_file(&join("root-link/file")).unwrap(), b"system");
        assert_eq!(read_file(&join("home/own/file")).unwrap(), b"home");
        create_directories(&join("home/own/first/second")).unwrap();
        assert!(join("home/first/second").is_dir());
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
        for path in [
            "home/system/file",
            "home/other/file",
            "home/indirect/file",
            "home/file-link",
            "home/dangling",
            "home/second-name/file",
            "through-user/file",
        ] {
            let error = open_path(&join(path), flags).unwrap_err();
            assert!(error.to_string().contains("does not follow"), "{path}");
            create_directories(&join(path).join("new")).unwrap_err();
        }
        assert_eq!(fs::read(join("system/file")).unwrap(), b"system");
        assert_eq!(join("system").read_dir().unwrap().count(), 1);
        let error = read_file(&join("loop")).unwrap_err();
        assert_eq!(error.raw_os_error(), Some(libc::ELOOP));
    }
}
