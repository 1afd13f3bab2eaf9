//! Copies bytes between a vehicle's stream and a connector's, without interpreting them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use trenza::resumable::CODE_PEER_GONE;
use trenza::{ConnectionError, RecvStream, SendStream, StreamSink};
use trenza_forward::relay::TrafficCounters;
use trenza_forward::relay::stream::{ByteReceiver, confirm_stream};
use trenza_proto::resumable::STREAM_RESET_CODES;
use trenza_wire::connector::CLOSE_CODE_UPGRADING;
use trenza_wire::protocol::{Stream, find_error_code, is_agent_stop};

use super::plain_udp::ReplyExpiry;

/// An attachment that an upgrade has finished is reset after this, since its sender can no longer discard what expires in it.
const FINISH_TIMEOUT: Duration = Duration::from_millis(500);

struct CountingSink<S> {
    sink: S,
    counters: Arc<TrafficCounters>,
    count_bytes: fn(&TrafficCounters, usize),
}

impl<S: StreamSink> StreamSink for CountingSink<S> {
    fn try_write(&self, bytes: &[u8]) -> usize {
        let length = self.sink.try_write(bytes);
        (self.count_bytes)(&self.counters, length);
        length
    }
}

/// Relays both directions to their ends. A failure aborts both streams, with the peer's code.
///
/// The connector's upgrade instead finishes a `realtime` attachment, which its agent takes for an abort.
/// A FIN gets a copy on the second link, whereas the repair of a lost reset takes a probe timeout.
pub async fn join_streams(
    vehicle: &mut Stream,
    connector: &mut Stream,
    counters: &Arc<TrafficCounters>,
    reply_expiry: Option<Box<ReplyExpiry>>,
    is_realtime_attachment: bool,
) -> Result<()> {
    let result = tokio::try_join!(
        copy_bytes(
            &mut vehicle.receive,
            &mut connector.send,
            counters,
            TrafficCounters::record_received_bytes,
            None
        ),
        copy_bytes(
            &mut connector.receive,
            &mut vehicle.send,
            counters,
            TrafficCounters::record_sent_bytes,
            reply_expiry
        ),
    );
    if is_realtime_attachment
        && let Some(ConnectionError::PeerApplication {
            code: CLOSE_CODE_UPGRADING,
            ..
        }) = connector.receive.connection().close_reason()
    {
        vehicle.receive.stop(0);
        (vehicle.send).set_deadline(Instant::now() + FINISH_TIMEOUT, 0);
        return Ok(vehicle.send.finish()?);
    }
    if let Err(error) = &result {
        let code = match vehicle.receive.connection().close_reason() {
            // The connector would otherwise wait for another attachment for as long again.
            Some(ConnectionError::IdleTimeout) => CODE_PEER_GONE,
            // The agent's own reset may have had no link that permits its class.
            Some(reason) if is_agent_stop(&reason) => STREAM_RESET_CODES.start,
            _ => find_error_code(error).unwrap_or(0),
        };
        vehicle.abort(code);
        connector.abort(code);
    }
    result.map(drop)
}

async fn copy_bytes(
    receive: &mut RecvStream,
    send: &mut SendStream,
    counters: &Arc<TrafficCounters>,
    count_bytes: fn(&TrafficCounters, usize),
    mut expiry: Option<Box<ReplyExpiry>>,
) -> Result<()> {
    // Most bytes pass through this without a wake-up of the task.
    let sink = Arc::new(CountingSink {
        sink: send.create_sink(),
        counters: Arc::clone(counters),
        count_bytes,
    });
    receive.set_sink(&sink);
    // An attachment needs it too: its sender may have crashed, and the program repeated its request.
    let guard = receive.create_pause_guard();
    loop {
        let chunk = tokio::select! {
            biased;
            result = receive.read_with(<[u8]>::to_vec) => result?,
            // The stream is not finished yet, so this reports only its failure.
            result = send.finished() => return Err(result.map_or_else(Into::into, |()| anyhow!("stream ended early"))),
            // Boxed so that the tasks of other streams keep no room for a timer.
            Some(error) = async { Some(Box::pin(expiry.as_mut()?.wait_for_expiry(send)).await) } => return Err(error),
        };
        let Some(chunk) = chunk else { break };
        count_bytes(counters, chunk.len());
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
