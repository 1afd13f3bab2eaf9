//! An original that stays below the mount point of its adopted copy.
//!
//! Invariant: after an adoption it is retired, or its mount point is marked. A gateway without state
//! or peers would otherwise use it while the disk is absent.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::Result;
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::mount::{OpenTreeFlags, open_tree};
use trenza_linux::trusted_path::{OFlags, SEARCH_FLAGS, open_path, open_path_at};

use super::id_file::{IdFile, WriteMode, read_id_file, write_id_file};
use super::record::{StoreRecord, list_markers};
use super::root_directory::RootDirectory;
use crate::mount_table::MountTable;
use crate::store::claim::StoreId;

/// Earlier releases have set it on a mount point itself. On the parent, `.<name>` follows it.
const MOUNT_POINT_ATTRIBUTE: &str = "user.trenza.mount_point";

/// Whether the canonical `path` is at or below a marked mount point without its mount.
pub fn lacks_marked_mount(path: &Path, table: &MountTable) -> bool {
    list_unmounted_marks(path, table).any(|(path, name)| getxattr(path, name, &mut [0; 1]).is_ok())
}

/// Marks the mount point of the canonical `path` if this process cannot look below it. Fails if that
/// is impossible too, and the store of `record` was on the hidden file system.
pub fn mark_mount_point(path: &Path, record: Option<&StoreRecord>) -> Result<()> {
    let table = MountTable::read()?;
    if let Some(mount_point) = path.ancestors().find(|path| table.is_mounted(path))
        && let Some((parent, name)) = locate_parent_mark(mount_point)
        && open_without_submounts(parent).is_err()
        && let Err(error) = write_mark(parent, &name)
        && record.is_some_and(|record| record.is_on_file_system_of(parent))
        && record.is_some_and(|record| !record.is_on_file_system_of(path))
    {
        anyhow::bail!(
            "the mount on {} may hide the former store, and {} cannot be marked ({error}): run \
             this command as root",
            mount_point.display(),
            parent.display()
        );
    }
    Ok(())
}

/// Retires each predecessor of `store` that a mount hides at the canonical `path`, which needs root.
/// Removes the marks that would exclude `store` itself.
pub fn retire_hidden_stores(path: &Path, store: &StoreId) -> io::Result<()> {
    let retire_below = |ancestor: &Path| -> Result<()> {
        let tree = open_without_submounts(ancestor)?;
        let directory = open_path_at(&tree, path.strip_prefix(ancestor)?, OFlags::DIRECTORY)?;
        let root = RootDirectory::from_file(directory)?;
        let is_predecessor = match read_id_file(&root, &StoreRecord::default())? {
            IdFile::Valid(hidden_store) => store.ancestors.contains(&hidden_store.id),
            IdFile::Absent => !list_markers(&root)?.is_disjoint(&store.ancestors),
            IdFile::Invalid | IdFile::Copied(_) => false,
        };
        if is_predecessor {
            write_id_file(&root, store, WriteMode::Retire)?;
        }
        Ok(())
    };
    for ancestor in path.ancestors().skip(1) {
        let _ = retire_below(ancestor);
    }
    for (path, name) in list_unmounted_marks(path, &MountTable::read()?) {
        if let Ok(directory) = open_path(path, OFlags::DIRECTORY)
            && fremovexattr(&directory, name).is_ok()
        {
            directory.sync_all()?;
        }
    }
    Ok(())
}

fn write_mark(path: &Path, name: &str) -> io::Result<()> {
    let directory = open_path(path, OFlags::DIRECTORY)?;
    fsetxattr(&directory, name, b"1", XattrFlags::empty())?;
    directory.sync_all()
}

/// A private bind mount without the mounts below it (open_tree(2)).
fn open_without_submounts(path: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    Ok(open_tree(
        open_path(path, SEARCH_FLAGS)?,
        "",
        flags | OpenTreeFlags::AT_EMPTY_PATH,
    )?)
}

/// The directory and attribute name of each mark that an unmounted ancestor of `path` may have.
fn list_unmounted_marks<'a>(
    path: &'a Path,
    table: &MountTable,
) -> impl Iterator<Item = (&'a Path, String)> {
    (path.ancestors().filter(|path| !table.is_mounted(path))).flat_map(|path| {
        (locate_parent_mark(path).into_iter()).chain([(path, MOUNT_POINT_ATTRIBUTE.to_owned())])
    })
}

fn locate_parent_mark(mount_point: &Path) -> Option<(&Path, String)> {
    let (parent, name) = (mount_point.parent()?, mount_point.file_name()?.display());
    Some((parent, format!("{MOUNT_POINT_ATTRIBUTE}.{name}")))
}
