//! Identifies the running kernel, to which inode numbers and times since boot are relative.

/// Where the kernel's ID cannot be read, the result is random, so each start counts as a reboot.
pub fn read_boot_id() -> String {
    match procfs::sys::kernel::random::boot_id() {
        Ok(text) if !text.trim().is_empty() => text.trim().to_owned(),
        _ => format!("{:032x}", rand::random::<u128>()),
    }
}
