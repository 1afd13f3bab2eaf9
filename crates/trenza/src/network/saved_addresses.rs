//! The file in which a client keeps the addresses of its gateways' host names.
//!
//! Invariant: a saved address is used only for a name that no lookup has answered. The name server may be
//! reachable only through the gateways themselves.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use super::resolver::Resolver;
use crate::credentials::write_state_file;
use crate::file_thread::FileThread;

const FILE_NAME: &str = "gateway-addresses";
/// Also the time that the first lookups have.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The addresses of each `host:port`.
type Addresses = BTreeMap<String, Vec<SocketAddr>>;

/// Each line has a name and its addresses.
fn parse_addresses(text: &str) -> Addresses {
    let parse_line = |line: &str| {
        let mut fields = line.split(' ');
        Some((
            fields.next()?.to_owned(),
            fields
                .map(|field| field.parse().ok())
                .collect::<Option<_>>()?,
        ))
    };
    text.lines().filter_map(parse_line).collect()
}

fn format_addresses(addresses: &Addresses) -> String {
    String::from_iter(addresses.iter().map(|(name, addresses)| {
        let fields = addresses.iter().map(|address| format!(" {address}"));
        format!("{name}{}\n", String::from_iter(fields))
    }))
}

/// The returned task gives unresolved names their saved addresses, and saves those that a handshake has verified.
pub(crate) fn load_saved_addresses(
    resolver: Resolver,
    state_directory: PathBuf,
) -> impl Future<Output = ()> {
    let bytes = std::fs::read(state_directory.join(FILE_NAME)).unwrap_or_default();
    let mut saved = parse_addresses(&String::from_utf8_lossy(&bytes));
    let mut thread = None;
    async move {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let mut latest = Addresses::new();
            for (entry, addresses) in resolver.list_host_names() {
                let previous = saved.get(&entry.name).cloned();
                if let (true, Some(previous)) = (addresses.is_empty(), &previous) {
                    resolver.apply_answer(&entry, previous.clone(), &mut Vec::new());
                }
                let verified = resolver
                    .has_verified_address(&addresses)
                    .then_some(addresses);
                latest.extend(
                    verified
                        .or(previous)
                        .map(|addresses| (entry.name, addresses)),
                );
            }
            if latest == saved {
                continue;
            }
            let (text, directory) = (format_addresses(&latest), state_directory.clone());
            let write = move || {
                if let Err(error) = write_state_file(&directory, FILE_NAME, &text) {
                    tracing::warn!(?directory, %error, "cannot write {FILE_NAME}");
                }
            };
            thread = thread.or_else(|| FileThread::spawn().ok());
            if thread
                .as_ref()
                .is_some_and(|thread| thread.queue_job(write).is_ok())
            {
                saved = latest;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_survive_a_round_trip_and_damaged_lines_are_skipped() {
        let text = "a.test:4433 192.0.2.1:4433 [2001:db8::1]:4433\nb.test:1 192.0.2.2:1\n";
        assert_eq!(
            format_addresses(&parse_addresses(&format!("{text}c.test:1 192.0."))),
            text
        );
    }
}
