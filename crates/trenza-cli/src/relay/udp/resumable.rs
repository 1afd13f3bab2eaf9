//! A UDP flow on a resumable stream, which does the numbering, expiry and merging itself.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{FutureExt, Stream, StreamExt};
use tokio::time::{Instant, sleep};
use trenza::resumable::{Receiver, Sender};

use super::DatagramWriter;
use crate::relay::TrafficCounters;

/// How often the datagrams that have expired are added to the counters.
const DROP_COUNT_INTERVAL: Duration = Duration::from_secs(1);

/// One end of a flow. Each datagram follows the microseconds since the previous one, in 16 bits.
pub struct ResumableFlow<'a> {
    pub sender: &'a Sender,
    pub counters: &'a TrafficCounters,
    /// Set at each datagram; the owner clears it to detect an idle flow.
    pub is_active: &'a AtomicBool,
}

impl ResumableFlow<'_> {
    /// Relays both directions until the peer ends the flow. `datagrams` are the local program's
    /// payloads, with their arrival times.
    pub async fn relay(
        &self,
        datagrams: impl Stream<Item = (Vec<u8>, Instant)>,
        receiver: &mut Receiver,
        writer: DatagramWriter,
    ) -> Result<()> {
        tokio::select! {
            biased;
            result = self.deliver_datagrams(receiver, writer) => result,
            result = self.send_datagrams(datagrams) => result,
            result = self.count_dropped_datagrams() => result,
        }
    }

    async fn send_datagrams(
        &self,
        datagrams: impl Stream<Item = (Vec<u8>, Instant)>,
    ) -> Result<()> {
        let mut previous_arrival = Instant::now();
        let mut datagrams = pin!(datagrams);
        while let Some((payload, arrival)) = datagrams.next().await {
            let interval = arrival - std::mem::replace(&mut previous_arrival, arrival);
            let interval = u16::try_from(interval.as_micros()).unwrap_or(u16::MAX);
            self.sender
                .send_datagram(&[&interval.to_be_bytes(), &payload[..]].concat())?;
            self.counters.record_sent_bytes(payload.len());
            self.is_active.store(true, Relaxed);
        }
        Ok(())
    }

    async fn deliver_datagrams(
        &self,
        receiver: &mut Receiver,
        mut writer: DatagramWriter,
    ) -> Result<()> {
        let guard = receiver.create_pause_guard();
        loop {
            let result = match receiver.read_datagram().now_or_never() {
                Some(result) => result,
                None => {
                    writer.flush().await?;
                    receiver.read_datagram().await
                }
            };
            let Some(datagram) = result? else {
                return writer.flush().await;
            };
            let (interval, payload) = datagram
                .split_first_chunk()
                .context("a datagram is shorter than its header")?;
            self.is_active.store(true, Relaxed);
            guard.confirm_peer().await?;
            writer
                .write(
                    Duration::from_micros(u16::from_be_bytes(*interval).into()),
                    payload,
                )
                .await?;
            tokio::task::consume_budget().await;
        }
    }

    async fn count_dropped_datagrams(&self) -> Result<()> {
        loop {
            sleep(DROP_COUNT_INTERVAL).await;
            self.counters
                .record_dropped_datagrams(self.sender.take_dropped_count() as usize);
        }
    }
}
