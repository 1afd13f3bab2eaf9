//! Finds a missing mount above a store without the gateway's state directory, which may be new.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use rustix::fs::XattrFlags;
use rustix::path::Arg;
use rustix::process::geteuid;
use rustix::thread::{CapabilitySet, capabilities};
use sha2::{Digest, Sha256};

use super::root::METADATA_DIRECTORY;
use crate::upload::mount_table::{FSTAB_PATH, MountTable, read_listed_mount_points};

/// The extended attribute of a directory on which a store was once mounted.
const MOUNT_POINT_ATTRIBUTE: &str = "user.trenza.mount_point";
/// Precedes the hash of a mount point whose parent cannot get an attribute. Every user may write
/// here, and a reboot keeps it.
const MARK_PATH_PREFIX: &str = "/var/tmp/trenza-mount-point-";

/// What is mounted at and above the path of a store.
pub struct StoreMounts {
    table: MountTable,
    /// The path, the directories above it, and the targets of those that are symbolic links.
    related_paths: Vec<PathBuf>,
    /// Those of them without a mount.
    unmounted_paths: Vec<PathBuf>,
    /// The mount point of the file system that holds the path.
    pub mount_point: Option<String>,
}

impl StoreMounts {
    pub fn read(path: &Path) -> io::Result<Self> {
        let table = MountTable::read()?;
        let resolved_path = resolve_links(path)?;
        let mut paths = Vec::new();
        for ancestor in std::path::absolute(path)?.ancestors() {
            paths.extend(resolve_links(ancestor)?.ancestors().map(PathBuf::from));
        }
        paths.sort_unstable();
        paths.dedup();
        let related_paths = paths.clone();
        paths.retain(|path| table.is_unmounted(path));
        let mount_point = (resolved_path.ancestors())
            .find(|ancestor| !paths.iter().any(|path| path == ancestor))
            .and_then(|path| Some(path.to_str()?.to_owned()));
        Ok(Self {
            table,
            related_paths,
            unmounted_paths: paths,
            mount_point,
        })
    }

    /// Fails if `/etc/fstab` lists a file system at the path or above it that is not mounted.
    pub fn check_fstab(&self) -> Result<()> {
        self.check_entries(read_listed_mount_points()?)
    }

    /// For a store that has a record, which no fault outside its own file systems may stop. Skips
    /// the entries within other file systems, and a table that cannot be read.
    pub fn check_related_fstab_entries(&self) -> Result<()> {
        let mut paths = read_listed_mount_points().unwrap_or_default();
        paths.retain(|path| {
            let mount_point = (path.ancestors()).find(|path| self.table.has_mount_point(path));
            mount_point.is_none_or(|path| self.related_paths.iter().any(|other| other == path))
        });
        self.check_entries(paths)
    }

    fn check_entries(&self, listed_paths: Vec<PathBuf>) -> Result<()> {
        for path in listed_paths {
            // Resolving the mount point of an unrelated file system could block.
            let resolved_path = match self.table.has_mount_point(&path) {
                true => None,
                false => resolve_links(&path).ok(),
            };
            ensure!(
                !self.is_unmounted(resolved_path.as_ref().unwrap_or(&path)),
                "{} is listed in {FSTAB_PATH}, but is not mounted",
                path.display()
            );
        }
        Ok(())
    }

    /// Fails if a gateway has seen a store unmounted from the path or a directory above it.
    pub fn check_attributes(&self) -> Result<()> {
        for path in &self.unmounted_paths {
            if let Some((parent, name)) = locate_parent_attribute(path) {
                ensure!(
                    rustix::fs::getxattr(parent, &name, &mut [0; 1]).is_err(),
                    "{} has the attribute {name}, but {} is not mounted: mount the store; \
                     or, to store files in that directory, remove the attribute with setfattr",
                    parent.display(),
                    path.display()
                );
            }
            ensure!(
                rustix::fs::getxattr(path, MOUNT_POINT_ATTRIBUTE, &mut [0; 1]).is_err(),
                "{} has the attribute {MOUNT_POINT_ATTRIBUTE}, but is not mounted: mount the store; \
                 or, to store files in that directory, remove the attribute with setfattr",
                path.display()
            );
            if let Some(mark_path) = find_own_mark(path) {
                bail!(
                    "{} has held the store, but is not mounted: mount the store; or, to store \
                     files in that directory, remove {}",
                    path.display(),
                    mark_path.display()
                );
            }
        }
        Ok(())
    }

    /// Whether `mount_point` is at or above the path, and nothing is mounted on it.
    pub fn is_unmounted(&self, mount_point: &Path) -> bool {
        self.unmounted_paths.iter().any(|path| path == mount_point)
    }

    pub fn is_file_system_root(&self, path: &Path) -> bool {
        self.table.is_file_system_root(path)
    }

    /// Marks `mount_point` if nothing is mounted on it, so that no later gateway begins a store there.
    pub fn mark_if_unmounted(&self, mount_point: &Path) {
        if self.is_unmounted(mount_point) {
            // Where this process may not write, it cannot begin a store either.
            let _ = mark_mount_point(mount_point);
        }
    }

    /// Records in its parent, or else under [`MARK_PATH_PREFIX`], that the verified store has a mount
    /// point of its own. That stands in for [`mark_hidden_stores`] in a process without privileges.
    pub fn update_parent_attributes(&self, state_directory: &Path) {
        for (parent, name) in
            (self.unmounted_paths.iter()).filter_map(|path| locate_parent_attribute(path))
        {
            // Unlike a removal, a read does not wait for a frozen file system.
            if rustix::fs::getxattr(parent, &name, &mut [0; 1]).is_ok() {
                let _ = rustix::fs::removexattr(parent, name);
            }
        }
        for path in self
            .unmounted_paths
            .iter()
            .filter_map(|path| find_own_mark(path))
        {
            let _ = fs::remove_file(path);
        }
        if let Some(mount_point) = &self.mount_point
            && !can_mount()
            && resolve_links(state_directory).is_ok_and(|path| !path.starts_with(mount_point))
            && let Some((parent, name)) = locate_parent_attribute(mount_point.as_ref())
            && rustix::fs::getxattr(parent, &name, &mut [0; 1]).is_err()
            && rustix::fs::setxattr(parent, name, b"1", XattrFlags::empty()).is_err()
        {
            let _ = write_mark(mount_point);
        }
    }
}

fn build_mark_path(mount_point: &Path) -> PathBuf {
    let hash = Sha256::digest(mount_point.as_os_str().as_encoded_bytes());
    format!("{MARK_PATH_PREFIX}{}", hex::encode(hash)).into()
}

/// Another user's file must not stop uploads.
fn find_own_mark(mount_point: &Path) -> Option<PathBuf> {
    let path = build_mark_path(mount_point);
    (path.symlink_metadata().ok()?.uid() == geteuid().as_raw()).then_some(path)
}

/// The rename follows no link that another user has put there.
fn write_mark(mount_point: &str) -> io::Result<()> {
    let path = build_mark_path(mount_point.as_ref());
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    writeln!(file, "{mount_point}")?;
    Ok(file.persist(path).map(drop)?)
}

/// The parent of `mount_point`, and the name of its attribute for `mount_point`.
fn locate_parent_attribute(mount_point: &Path) -> Option<(&Path, String)> {
    let name = format!(
        "{MOUNT_POINT_ATTRIBUTE}.{}",
        mount_point.file_name()?.display()
    );
    Some((mount_point.parent()?, name))
}

fn can_mount() -> bool {
    capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN))
}

fn mark_mount_point(path: &Path) -> io::Result<()> {
    let result = rustix::fs::setxattr(path, MOUNT_POINT_ATTRIBUTE, b"1", XattrFlags::empty());
    Ok(result?)
}

/// Marks each mount point at or above `path` that hides an earlier store at that path. Nothing else
/// would tell a gateway without state, while the disk is absent, that the store has moved.
pub fn mark_hidden_stores(path: &Path) -> io::Result<()> {
    // The unit's `SystemCallFilter=` would kill the gateway for the mere attempt.
    if !can_mount() {
        return Ok(());
    }
    let (table, path) = (MountTable::read()?, resolve_links(path)?);
    for (mount_point, parent) in path.ancestors().zip(path.ancestors().skip(1)) {
        if table.has_mount_point(mount_point) && !table.is_unmounted(mount_point) {
            let tree = open_without_submounts(parent)?;
            let build_hidden_path = |path: &Path| {
                let names = path.components().skip(parent.components().count());
                Path::new(&format!("/proc/thread-self/fd/{}", tree.as_raw_fd()))
                    .join(names.collect::<PathBuf>())
            };
            if build_hidden_path(&path).join(METADATA_DIRECTORY).is_dir() {
                mark_mount_point(&build_hidden_path(mount_point))?;
            }
        }
    }
    Ok(())
}

/// A private, non-recursive bind mount of `path`, which ends with the descriptor (open_tree(2)).
fn open_without_submounts(path: &Path) -> io::Result<OwnedFd> {
    let (path, flags) = (
        path.into_c_str()?,
        libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC,
    );
    // SAFETY: `path` is a C string, and a result other than -1 is a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_open_tree, libc::AT_FDCWD, path.as_ptr(), flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as _)),
        }
    }
}

/// Splits `path` into the canonical form of its longest part that exists, and the rest.
pub fn split_existing_path(path: &Path) -> io::Result<(PathBuf, PathBuf)> {
    let path = std::path::absolute(path)?;
    for (index, ancestor) in path.ancestors().enumerate() {
        match fs_err::canonicalize(ancestor) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            existing_path => {
                let missing_path = path.components().skip(path.components().count() - index);
                return Ok((existing_path?, missing_path.collect()));
            }
        }
    }
    Err(ErrorKind::NotFound.into())
}

fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let (mut existing_path, missing_path) = split_existing_path(path)?;
    existing_path.extend(&missing_path);
    Ok(existing_path)
}
