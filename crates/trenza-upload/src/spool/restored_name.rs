//! The name of a file that returns to the spool. It is unique, because a producer that has seen the
//! original name disappear may reuse that. The file is uploaded under the original name, by which the
//! gateway recognizes content that it has saved.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};

use super::directory::Directory;
use crate::name::{MAX_NAME_LENGTH, insert_name_tag, validate_file};

const PREFIX: &str = "trenza-restored-";
const TAG_LENGTH: usize = 12;
/// Begins the name of a symbolic link whose target is an original name that has no room for `PREFIX`.
const RECORD_PREFIX: &str = ".trenza-name-";

/// Returns `TAG_LENGTH` random hexadecimal digits.
pub fn generate_tag() -> String {
    hex::encode(rand::random::<[u8; TAG_LENGTH / 2]>())
}

/// Moves `path` to a new name in `spool`, for which [`read_original_name`] is that of `name`.
pub fn move_to_restored_name(spool: &Directory, path: &Path, name: &str) -> Result<()> {
    move_after_callback(spool, path, name, |_| ())
}

/// Like [`move_to_restored_name`], but first passes the new name to `before_move`.
pub fn move_after_callback(
    spool: &Directory,
    path: &Path,
    name: &str,
    before_move: impl FnOnce(&str),
) -> Result<()> {
    let (name, tag) = (read_original_name(spool, name), &generate_tag());
    let mut restored_name = format!("{PREFIX}{tag}-{name}");
    if restored_name.len() > MAX_NAME_LENGTH {
        restored_name = insert_name_tag(&name, tag);
        // Without the record, the file is still uploaded, as `restored_name`.
        let _ = symlink(&name, get_record_path(spool, &restored_name));
    }
    before_move(&restored_name);
    fs::rename(path, spool.join(&restored_name))
        .inspect_err(|_| remove_name_record(spool, &restored_name))
        .context("cannot rename the file back into the spool")
}

/// Reverses [`move_to_restored_name`], and returns any other `name` unchanged.
pub fn read_original_name(spool: &Directory, name: &str) -> String {
    let read_record = || {
        let target = get_record_path(spool, name).read_link().ok()?;
        // Producers can write to the spool.
        (target.into_os_string().into_string().ok()).filter(|name| validate_file(name, 0).is_ok())
    };
    (can_have_record(name).then(read_record).flatten())
        .unwrap_or_else(|| get_original_name(name).to_owned())
}

/// For a file that has left the spool.
pub fn remove_name_record(spool: &Directory, name: &str) {
    if can_have_record(name) {
        let _ = fs::remove_file(get_record_path(spool, name));
    }
}

fn can_have_record(name: &str) -> bool {
    PREFIX.len() + TAG_LENGTH + "-".len() + name.len() > MAX_NAME_LENGTH
}

fn get_record_path(spool: &Directory, name: &str) -> PathBuf {
    let hash = hex::encode(digest(&SHA256, name.as_bytes()));
    spool.join(format!("{RECORD_PREFIX}{hash}"))
}

/// Like [`read_original_name`], but only removes the prefix.
pub fn get_original_name(name: &str) -> &str {
    let is_tag =
        |tag: &str| tag.len() == TAG_LENGTH && tag.bytes().all(|byte| byte.is_ascii_hexdigit());
    match name
        .strip_prefix(PREFIX)
        .and_then(|rest| rest.split_once('-'))
    {
        Some((tag, original_name)) if is_tag(tag) && !original_name.is_empty() => original_name,
        _ => name,
    }
}
