//! The names that a file may have in the store.

use anyhow::{Result, ensure};

use super::MAX_FILE_SIZE;

/// `NAME_MAX` of common file systems.
pub const MAX_NAME_LENGTH: usize = 255;

/// Checks the limits on a file, so that its name is one path segment in every store.
pub fn validate_file(name: &str, size: u64) -> Result<()> {
    ensure!(
        size <= MAX_FILE_SIZE,
        "file size {size} exceeds the limit of {MAX_FILE_SIZE} bytes"
    );
    let is_segment = (1..=MAX_NAME_LENGTH).contains(&name.len())
        && !matches!(name, "." | "..")
        && !name.contains(|character: char| character == '/' || character.is_control());
    ensure!(
        is_segment,
        "file name {name:?} must have 1 to {MAX_NAME_LENGTH} bytes, no '/' and no control \
         character, and must not be \".\" or \"..\""
    );
    // object_store reserves "#1" for its temporary files, and reads "c:" and "c|" as a drive.
    let without_digits = name.trim_end_matches(|character: char| character.is_ascii_digit());
    let is_reserved = without_digits.len() < name.len() && without_digits.ends_with('#');
    ensure!(
        !is_reserved && !name.ends_with([':', '|']),
        "file name {name:?} must not end with ':', '|', or '#' followed by digits"
    );
    Ok(())
}

/// Appends `suffix`, shortening the name where the length limit requires it.
pub fn append_name_suffix(name: &str, suffix: &str) -> String {
    let length = name.floor_char_boundary(MAX_NAME_LENGTH - suffix.len());
    format!("{}{suffix}", &name[..length])
}

/// Turns "a.txt" into "a.TAG.txt".
pub fn insert_name_tag(name: &str, tag: &str) -> String {
    /// Includes the spool's ".possibly-truncated", by which consumers recognize such files.
    const MAX_EXTENSION_LENGTH: usize = 19;
    let dot = name.rfind('.');
    let dot = dot.filter(|&dot| dot > 0 && name.len() - dot <= MAX_EXTENSION_LENGTH);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    append_name_suffix(stem, &format!(".{tag}{extension}"))
}
