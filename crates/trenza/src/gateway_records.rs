//! The file in which a client keeps what it has learnt about its gateways.
//!
//! No connection waits for it. Without it, a client learns the sites again, and tells only its best gateways
//! that its predecessor has ended.

use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::oneshot;
use trenza_proto::GatewayRecord;

use crate::EndpointError;
use crate::credentials::write_state_file;
use crate::file_thread::FileThread;
use crate::worker::Worker;

const FILE_NAME: &str = "known-gateways";

/// One line: the address, `used` or `unused`, and the site if there is one.
fn format_record(record: &GatewayRecord) -> String {
    let usage = if record.is_used { "used" } else { "unused" };
    match &record.site {
        Some(site) => format!("{} {usage} {site}\n", record.address),
        None => format!("{} {usage}\n", record.address),
    }
}

fn parse_record(line: &str) -> Option<GatewayRecord> {
    let mut fields = line.split(' ');
    Some(GatewayRecord {
        address: fields.next()?.parse().ok()?,
        is_used: fields.next()? != "unused",
        site: fields.next().and_then(|name| name.parse().ok()),
    })
}

/// Gives `worker` the records in `state_directory`. The returned task saves their changes for ever.
pub(crate) fn load_gateway_records(
    worker: Arc<Worker>,
    state_directory: PathBuf,
) -> Result<impl Future<Output = ()>, EndpointError> {
    let bytes = std::fs::read(state_directory.join(FILE_NAME)).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let changes = worker.update(|state, _| {
        (state.endpoint).restore_gateway_records(text.lines().filter_map(parse_record).collect());
        state.gateway_record_changes.clone()
    });
    let thread = FileThread::spawn()?;
    Ok(async move {
        let mut has_failed = false;
        loop {
            changes.notified().await;
            let records = worker.lock_state().endpoint.list_gateway_records();
            let text = String::from_iter(records.iter().map(format_record));
            let ((sender, receiver), directory) = (oneshot::channel(), state_directory.clone());
            let write = move || drop(sender.send(write_state_file(&directory, FILE_NAME, &text)));
            if thread.queue_job(write).is_ok()
                && let Ok(result) = receiver.await
                && !std::mem::replace(&mut has_failed, result.is_err())
                && let Err(error) = result
            {
                tracing::warn!(?state_directory, %error, "cannot write {FILE_NAME}");
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_survive_a_round_trip_and_damaged_lines_are_skipped() {
        let text = "192.0.2.1:4433 used east\n[2001:db8::1]:4433 unused west\n192.0.2.2:1 used\n";
        let damaged = format!("\0\0\n192.0.2.3 used\n{text}192.0.2.4:44");
        let records = damaged.lines().filter_map(parse_record);
        assert_eq!(
            String::from_iter(records.map(|record| format_record(&record))),
            text
        );
    }
}
