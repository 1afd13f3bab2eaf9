//! Runs the two ends on tokio, between a TUN device and resumable streams.

mod hub;
mod pauses;
mod vehicle;

use std::sync::LazyLock;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::oneshot;
use trenza::resumable::{Expiry, Receiver, Sender, StreamError};
use trenza_proto::Instant;

pub use self::hub::{AcceptedStream, HubTunnel, SavedHub};
use self::pauses::PauseDetector;
pub use self::vehicle::{HubSession, VehicleTunnel};
use crate::counters::{Counters, DropReason};
use crate::flow::FlowKind;
use crate::io::DatagramStream;

/// The clock's first reading, which exceeds the age of anything in an inherited state.
const START_TIME: Duration = Duration::from_secs(3600);
static EPOCH: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

fn read_clock() -> Instant {
    Instant::ZERO + START_TIME + EPOCH.elapsed()
}

/// A stream's sending half. Dropping it also ends the [`read_datagrams`] of the other half.
struct StreamSender {
    sender: Sender,
    written_offset: u64,
    /// The datagrams that the stream's budget has refused, which it counts among the dropped ones.
    refused_count: u64,
    _drop_signal: oneshot::Sender<()>,
}

impl StreamSender {
    fn new(sender: Sender) -> (Self, oneshot::Receiver<()>) {
        let (_drop_signal, dropped) = oneshot::channel();
        let stream = Self {
            written_offset: sender.written_offset(),
            sender,
            refused_count: 0,
            _drop_signal,
        };
        (stream, dropped)
    }
}

impl DatagramStream for StreamSender {
    fn send(&mut self, _: Instant, datagram: &[u8]) -> Option<u64> {
        self.sender.send_datagram(datagram).ok()?;
        let offset = self.sender.written_offset();
        let is_queued = std::mem::replace(&mut self.written_offset, offset) < offset;
        self.refused_count += u64::from(!is_queued);
        is_queued.then_some(offset)
    }

    fn confirmed_offset(&self) -> u64 {
        self.sender.confirmed_offset()
    }

    fn take_expired_count(&mut self) -> u64 {
        (self.sender.take_dropped_count()).saturating_sub(std::mem::take(&mut self.refused_count))
    }
}

/// Passes each datagram to `handle`, until the stream ends or its sender is `dropped`.
async fn read_datagrams(
    receiver: &mut Receiver,
    dropped: oneshot::Receiver<()>,
    (expiry, pauses, counters): (Expiry, &PauseDetector, &Counters),
    mut handle: impl FnMut(&mut [u8]),
) -> Result<(), StreamError> {
    let (may_expire, mut subscription) = (
        FlowKind::from_expiry(expiry) == FlowKind::Other,
        pauses.subscribe(),
    );
    let read = async {
        loop {
            let datagram = tokio::select! {
                biased;
                result = receiver.read_datagram() => match result? {
                    None => return Ok(()),
                    datagram => datagram,
                },
                Ok(()) = subscription.changed(), if may_expire => None,
            };
            let late_count = usize::from(datagram.is_some());
            let is_fresh =
                |_: &Vec<u8>| !(may_expire && pauses.has_new_pause(read_clock(), &subscription));
            let Some(mut datagram) = datagram.filter(is_fresh) else {
                // The sender's answer follows whatever has waited here or in a gateway.
                drop(receiver.create_pause_guard().ping_peer().await);
                subscription.mark_unchanged();
                let read_ready = || {
                    tokio::task::unconstrained(receiver.read_datagram())
                        .now_or_never()?
                        .ok()?
                };
                counters.record_drops(
                    DropReason::Expired,
                    late_count + std::iter::from_fn(read_ready).count(),
                );
                continue;
            };
            handle(&mut datagram);
            tokio::task::consume_budget().await;
        }
    };
    tokio::select! {
        biased;
        _ = dropped => Ok(()),
        result = read => result,
    }
}
