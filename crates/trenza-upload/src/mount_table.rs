//! The mounts of this process's namespace, and those that `/etc/fstab` lists.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags};

pub const FSTAB_PATH: &str = "/etc/fstab";
pub const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";
/// From linux/stat.h.
pub const STATX_MNT_ID_UNIQUE: u32 = 0x4000;

/// A line of `/proc/self/mountinfo` (proc_pid_mountinfo(5)).
struct Mount {
    id: u64,
    parent_id: u64,
    device: Vec<u8>,
    /// The mounted directory, as a path within its file system.
    root: PathBuf,
    mount_point: PathBuf,
    /// False for a bind mount of a directory within a file system or a btrfs subvolume.
    is_whole: bool,
    /// The `upperdir` option of an overlay, as its creator wrote it.
    upper_directory: Option<PathBuf>,
}

pub struct MountTable(Vec<Mount>);

impl MountTable {
    pub fn read() -> io::Result<Self> {
        let content = fs_err::read(MOUNT_TABLE_PATH)?;
        Ok(Self(
            split_lines(&content).filter_map(parse_mount).collect(),
        ))
    }

    /// Does not access `path`, whose file system may block.
    pub fn has_mount_point(&self, path: &Path) -> bool {
        (self.0.iter()).any(|mount| mount.mount_point == path)
    }

    /// Whether `path`, which has no symbolic links, is the root of a file system.
    pub fn is_file_system_root(&self, path: &Path) -> bool {
        (self.find_mount(path)).is_some_and(|mount| mount.is_whole && mount.mount_point == path)
    }

    /// Whether something is mounted on `path`, which has no symbolic links.
    pub fn is_mounted(&self, path: &Path) -> bool {
        path.parent().is_none()
            || (self.find_mount(path)).is_some_and(|mount| mount.mount_point == path)
    }

    /// For `path` on the overlay `mount_id`: the overlay's `upperdir`, and the path relative to that.
    pub fn find_upper_layer(&self, mount_id: u64, path: &Path) -> Option<(&Path, PathBuf)> {
        let mount = self.0.iter().find(|mount| mount.id == mount_id)?;
        let directory = (mount.upper_directory.as_deref()).filter(|path| path.is_absolute())?;
        let relative_path = path.strip_prefix(&mount.mount_point).ok()?;
        Some((
            directory,
            mount.root.strip_prefix("/").ok()?.join(relative_path),
        ))
    }

    /// The mount that holds `path`, which has no symbolic links. Skips bind mounts of a directory onto
    /// itself, which sandboxes create, and which make a bare mount point look mounted.
    fn find_mount(&self, path: &Path) -> Option<&Mount> {
        let find_by_id = |id| self.0.iter().find(|mount| mount.id == id);
        let list_candidates =
            || (self.0.iter()).filter(|mount| path.starts_with(&mount.mount_point));
        // A path lookup enters the child mount that is nearest to the root, which hides the others.
        let get_depth = |mount: &&Mount| mount.mount_point.as_os_str().len();
        let mut mount = list_candidates()
            .filter(|mount| mount.id == mount.parent_id || find_by_id(mount.parent_id).is_none())
            .min_by_key(get_depth)?;
        while let Some(child) = list_candidates()
            .filter(|child| child.parent_id == mount.id && child.id != mount.id)
            .min_by_key(get_depth)
        {
            mount = child;
        }
        while !mount.is_whole
            && let Some(parent) = find_by_id(mount.parent_id)
            && parent.id != mount.id
            && parent.device == mount.device
            && let Ok(relative_path) = mount.mount_point.strip_prefix(&parent.mount_point)
            && parent.root.join(relative_path) == mount.root
        {
            mount = parent;
        }
        Some(mount)
    }
}

/// An ID of the mount that holds `path`, which Linux never reuses. `None` before Linux 6.8.
pub fn read_unique_mount_id(path: &Path) -> Option<u64> {
    let mask = StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
    let status = rustix::fs::statx(CWD, path, AtFlags::empty(), mask).ok()?;
    (status.stx_mask & STATX_MNT_ID_UNIQUE != 0).then_some(status.stx_mnt_id)
}

fn parse_mount(fields: Vec<&[u8]>) -> Option<Mount> {
    let [id, parent_id, device, root, mount_point, .., options] = fields[..] else {
        return None;
    };
    let parse_id = |field| str::from_utf8(field).ok()?.parse().ok();
    let mut options = options.split(|byte| *byte == b',');
    let find_path = |prefix: &[u8]| {
        (options.clone())
            .find_map(|option| option.strip_prefix(prefix))
            .map(decode_octal_escapes)
    };
    Some(Mount {
        id: parse_id(id)?,
        parent_id: parse_id(parent_id)?,
        device: device.into(),
        root: decode_octal_escapes(root),
        mount_point: decode_octal_escapes(mount_point),
        upper_directory: find_path(b"upperdir="),
        is_whole: root == b"/"
            || options.any(|option| option.strip_prefix(b"subvol=") == Some(root)),
    })
}

/// The mount points in fstab(5), except for directories that are bound onto themselves.
pub fn read_listed_mount_points() -> io::Result<Vec<PathBuf>> {
    let content = match fs_err::read(FSTAB_PATH) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        content => content?,
    };
    let parse_entry = |fields: Vec<&[u8]>| {
        let source = fields.first().filter(|source| !source.starts_with(b"#"))?;
        let mount_point = decode_octal_escapes(fields.get(1)?);
        (mount_point.is_absolute() && mount_point != decode_octal_escapes(source))
            .then_some(mount_point)
    };
    Ok(split_lines(&content).filter_map(parse_entry).collect())
}

/// The fields of each line.
fn split_lines(content: &[u8]) -> impl Iterator<Item = Vec<&[u8]>> {
    content.split(|byte| *byte == b'\n').map(|line| {
        let fields = line.split(u8::is_ascii_whitespace);
        fields.filter(|field| !field.is_empty()).collect()
    })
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
