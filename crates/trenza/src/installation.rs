//! Relates a client's process to the earlier ones with its state directory
//! (journal/two-agents-with-one-name.md, journal/cloned-endpoint-secret.md).

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use trenza_proto::Endpoint;
use trenza_proto::crypto::derive_key;

/// The first 16 bits of an instance whose next 16 identify its state directory.
const TAGGED_PREFIX: u64 = 0x7472;
/// Holds the first serial number of each recent process, newest first.
const FILE_NAME: &str = "connection-serials";
const MAX_PROCESS_COUNT: usize = 16;

/// Gives `endpoint` an instance with the tag of `secret`, and the serial numbers of its predecessors.
pub(crate) fn register_process(endpoint: &mut Endpoint, state_directory: &Path, secret: &[u8; 32]) {
    let tag = u16::from_be_bytes(derive_key(secret, b"installation"));
    let random_bits = u64::from(rand::random::<u32>() >> 1);
    endpoint.set_instance(TAGGED_PREFIX << 48 | u64::from(tag) << 32 | random_bits);

    let path = state_directory.join(FILE_NAME);
    let text = fs::read_to_string(&path).unwrap_or_default();
    let earlier_serials = (text.lines()).filter_map(|line| u64::from_str_radix(line, 16).ok());
    let mut serials = vec![rand::random()];
    serials.extend(earlier_serials.take(MAX_PROCESS_COUNT - 1));
    endpoint.limit_stateless_resets(serials[0], &serials[1..]);
    // No sync delays the start: without this record, the next process's start notice ends the connections.
    let text = String::from_iter(serials.iter().map(|serial| format!("{serial:016x}\n")));
    let write_text = move || {
        let mut options = File::options();
        options.custom_flags(libc::O_NOFOLLOW);
        let mut file = (options.write(true).create(true).truncate(false)).open(&path)?;
        file.write_all(text.as_bytes())?;
        file.set_len(text.len() as u64)
    };
    if let Some(Err(error)) = crate::run_with_disk_timeout(write_text) {
        tracing::warn!(?state_directory, %error, "cannot write {FILE_NAME}");
    }
}

/// `None` for a client without a state directory, or of commit 6fe6360.
pub(crate) fn get_installation_tag(instance: u64) -> Option<u16> {
    (instance >> 48 == TAGGED_PREFIX).then_some((instance >> 32) as u16)
}
