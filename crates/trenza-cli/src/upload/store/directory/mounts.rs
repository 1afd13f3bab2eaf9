//! Finds a missing mount above a store without the gateway's state directory, which may be new.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, XattrFlags};

const FSTAB_PATH: &str = "/etc/fstab";
/// The extended attribute of a directory on which a store was once mounted.
const MOUNT_POINT_ATTRIBUTE: &str = "user.trenza.mount_point";

/// The mount point of the file system that holds `path`.
pub fn find_mount_point(path: &Path) -> Option<String> {
    let path = path.canonicalize().ok()?;
    let mut ancestors = path.ancestors();
    ancestors
        .find(|path| !is_unmounted(path))?
        .to_str()
        .map(Into::into)
}

/// Marks `mount_point` if nothing is mounted on it, so that no later gateway begins a store there.
pub fn mark_if_unmounted(mount_point: &Path) {
    if is_unmounted(mount_point) {
        // Where this process may not write, it cannot begin a store either.
        let _ = rustix::fs::setxattr(mount_point, MOUNT_POINT_ATTRIBUTE, b"1", XattrFlags::CREATE);
    }
}

/// Fails if a file system is expected at `path` or above it, and is not mounted.
pub fn check_mounts(path: &Path) -> Result<()> {
    let listed = match fs_err::read(FSTAB_PATH) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        content => parse_mount_points(&content?),
    };
    for ancestor in list_ancestors(path)?
        .iter()
        .filter(|path| is_unmounted(path))
    {
        let name = ancestor.display();
        if listed.contains(ancestor) {
            bail!("{name} is listed in {FSTAB_PATH}, but is not mounted");
        }
        if rustix::fs::getxattr(ancestor, MOUNT_POINT_ATTRIBUTE, &mut [0; 1]).is_ok() {
            bail!("{name} has the attribute {MOUNT_POINT_ATTRIBUTE}, but is not mounted");
        }
    }
    Ok(())
}

/// `path` and the directories above it, both before and after resolving symbolic links.
fn list_ancestors(path: &Path) -> io::Result<Vec<PathBuf>> {
    let path = std::path::absolute(path)?;
    let resolved = path.ancestors().find_map(|path| path.canonicalize().ok());
    let ancestors = resolved
        .iter()
        .chain([&path])
        .flat_map(|path| path.ancestors());
    Ok(ancestors.map(Into::into).collect())
}

/// Kernels before 5.8 do not report mount roots, and every existing directory then counts as mounted.
fn is_unmounted(path: &Path) -> bool {
    match rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::empty()) {
        Ok(status) => {
            let absent = status.stx_attributes_mask - status.stx_attributes;
            path.parent().is_some() && absent.contains(StatxAttributes::MOUNT_ROOT)
        }
        Err(error) => error == rustix::io::Errno::NOENT,
    }
}

/// The second field of each entry (fstab(5)).
fn parse_mount_points(content: &[u8]) -> Vec<PathBuf> {
    let parse_line = |line: &[u8]| {
        let mut fields = (line.split(u8::is_ascii_whitespace)).filter(|field| !field.is_empty());
        fields.next().filter(|source| !source.starts_with(b"#"))?;
        fields.next().map(decode_octal_escapes)
    };
    content
        .split(|byte| *byte == b'\n')
        .filter_map(parse_line)
        .collect()
}

fn decode_octal_escapes(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    loop {
        let byte;
        (byte, field) = match field {
            [
                b'\\',
                high @ b'0'..=b'3',
                middle @ b'0'..=b'7',
                low @ b'0'..=b'7',
                rest @ ..,
            ] => ((high & 7) << 6 | (middle & 7) << 3 | low & 7, rest),
            [first, rest @ ..] => (*first, rest),
            [] => return OsString::from_vec(bytes).into(),
        };
        bytes.push(byte);
    }
}
