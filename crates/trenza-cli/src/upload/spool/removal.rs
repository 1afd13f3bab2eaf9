//! Removes a saved file without losing one that a producer has just put in its place.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use tokio::task::spawn_blocking;

use crate::upload::name::insert_name_tag;
use crate::upload::source::SourceFile;

/// Holds a saved file during its last check, where no producer can open or replace it.
const REMOVAL_DIRECTORY: &str = ".trenza-removing";

/// Removes the file from `directory` only if it is still `source`, and has the saved hash `sha256`.
pub async fn remove_saved_file(
    directory: &Path,
    source: &SourceFile,
    sha256: &[u8; 32],
) -> Result<()> {
    // A file that is known to have changed never leaves the spool, even briefly.
    if source.has_new_change_time()? {
        source.verify_content(sha256, || ()).await?;
    }
    let (directory, source) = (directory.to_owned(), source.clone());
    let path = spawn_blocking({
        let (directory, source) = (directory.clone(), source.clone());
        move || move_to_removal_directory(&directory, &source)
    });
    let path = path.await??;
    let verification = match ensure_removable(&source, &path) {
        Ok(()) => source.verify_content(sha256, || ()).await,
        error => error,
    };
    let remove_or_restore = move || match verification.and_then(|()| source.ensure_finished()) {
        Ok(()) => Ok(fs_err::remove_file(&path)?),
        Err(error) => restore_file(&directory, &path).and(Err(error)),
    };
    spawn_blocking(remove_or_restore).await?
}

fn move_to_removal_directory(directory: &Path, source: &SourceFile) -> Result<PathBuf> {
    let old_path = directory.join(&source.name);
    ensure_removable(source, &old_path)?;
    let removal_directory = directory.join(REMOVAL_DIRECTORY);
    fs_err::create_dir_all(&removal_directory)?;
    let path = removal_directory.join(&source.name);
    renameat_with(CWD, old_path, CWD, &path, RenameFlags::NOREPLACE)
        .with_context(|| format!("cannot move the file to {}", path.display()))?;
    Ok(path)
}

fn ensure_removable(source: &SourceFile, path: &Path) -> Result<()> {
    source.ensure_same_file(&fs_err::symlink_metadata(path)?)?;
    source.ensure_finished()
}

/// Returns the files that a crash left in the removal directory to the spool.
pub fn restore_removed_files(directory: &Path) -> Result<()> {
    let removal_directory = directory.join(REMOVAL_DIRECTORY);
    fs_err::create_dir_all(&removal_directory)?;
    fs_err::read_dir(removal_directory)?
        .try_for_each(|entry| restore_file(directory, &entry?.path()))
}

/// Moves `path` back into `directory`, under a new name if a producer has reused its own.
fn restore_file(directory: &Path, path: &Path) -> Result<()> {
    let rename_to =
        |name: &OsStr| renameat_with(CWD, path, CWD, directory.join(name), RenameFlags::NOREPLACE);
    let name = path.file_name().unwrap_or_default();
    match rename_to(name) {
        Err(Errno::EXIST) => {
            let tag = format!("{:012x}", rand::random::<u64>() >> 16);
            rename_to(insert_name_tag(&name.to_string_lossy(), &tag).as_ref())
        }
        result => result,
    }
    .with_context(|| format!("cannot move {} back into the spool", path.display()))
}
