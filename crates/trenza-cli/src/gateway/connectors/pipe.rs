//! Copies bytes between a vehicle's stream and a connector's, without interpreting them.

use anyhow::{Result, anyhow};
use trenza::{RecvStream, SendStream};

use crate::protocol::{Stream, find_error_code};
use crate::relay::TrafficCounters;
use crate::relay::stream::{ByteReceiver, confirm_stream};

/// Relays both directions to their ends. A failure aborts both streams, with the peer's code.
pub async fn join_streams(
    vehicle: &mut Stream,
    connector: &mut Stream,
    counters: &TrafficCounters,
) -> Result<()> {
    let result = tokio::try_join!(
        copy_bytes(&mut vehicle.receive, &mut connector.send, |length| {
            counters.record_received_bytes(length)
        }),
        copy_bytes(&mut connector.receive, &mut vehicle.send, |length| counters
            .record_sent_bytes(length)),
    );
    if let Err(error) = &result {
        let code = find_error_code(error).unwrap_or(0);
        vehicle.abort(code);
        connector.abort(code);
    }
    result.map(drop)
}

async fn copy_bytes(
    receive: &mut RecvStream,
    send: &mut SendStream,
    count_bytes: impl Fn(usize),
) -> Result<()> {
    // An attachment needs it too: its sender may have crashed, and the program repeated its request.
    let guard = receive.create_pause_guard();
    loop {
        let chunk = tokio::select! {
            biased;
            result = receive.read_with(<[u8]>::to_vec) => result?,
            // The stream is not finished yet, so this reports only its failure.
            result = send.finished() => return Err(result.map_or_else(Into::into, |()| anyhow!("stream ended early"))),
        };
        let Some(chunk) = chunk else { break };
        count_bytes(chunk.len());
        confirm_stream(receive, &guard).await?;
        tokio::select! {
            biased;
            result = send.write_all(&chunk) => result?,
            error = receive.failed() => return Err(error.into()),
        }
        tokio::task::consume_budget().await;
    }
    confirm_stream(receive, &guard).await?;
    send.finish()?;
    Ok(send.finished().await?)
}
