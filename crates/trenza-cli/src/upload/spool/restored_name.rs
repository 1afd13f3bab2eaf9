//! The name of a file that returns to the spool after a producer has reused its own. It is uploaded under
//! the original name, by which the gateway recognizes content that it has saved.

use crate::upload::name::{MAX_NAME_LENGTH, insert_name_tag};

const PREFIX: &str = "trenza-restored-";
const TAG_LENGTH: usize = 12;

/// A `name` that leaves no room for the prefix is not recoverable from the result.
pub fn build_restored_name(name: &str, tag: &str) -> String {
    let name = get_original_name(name);
    let restored_name = format!("{PREFIX}{tag}-{name}");
    match restored_name.len() <= MAX_NAME_LENGTH {
        true => restored_name,
        false => insert_name_tag(name, tag),
    }
}

/// Reverses [`build_restored_name`], and returns any other `name` unchanged.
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
