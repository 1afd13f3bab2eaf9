//! A UDP flow on a resumable stream, which does the numbering, expiry and merging itself.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{FutureExt, Stream, StreamExt, TryFutureExt, poll};
use tokio::task::{consume_budget, unconstrained};
use tokio::time::sleep;
use trenza::resumable::{Expiry, Receiver, Sender};
use trenza_proto::Instant;
use trenza_wire::values::ClassName;

use super::writer::WriteBlock;
use super::{DatagramWriter, EarlyInput, FlowSocket, HoldTimer, read_clock};
use crate::relay::TrafficCounters;

/// How often the datagrams that have expired are added to the counters.
const DROP_COUNT_INTERVAL: Duration = Duration::from_secs(1);

/// One end of a flow. Each datagram follows the microseconds since the previous one, in 16 bits.
pub struct ResumableFlow<'a> {
    pub socket: &'a FlowSocket,
    pub class: ClassName,
    pub expiry: Expiry,
    pub counters: &'a Arc<TrafficCounters>,
    /// Set at each datagram from the peer; the owner clears it to detect an idle flow.
    pub is_active: &'a AtomicBool,
}

/// A datagram that was read from the stream.
pub(super) struct Datagram {
    interval: Duration,
    bytes: Vec<u8>,
}

impl Datagram {
    fn parse(bytes: Vec<u8>) -> Result<Self> {
        let interval = (bytes.first_chunk()).context("a datagram is shorter than its header")?;
        let interval = Duration::from_micros(u16::from_be_bytes(*interval).into());
        Ok(Self { interval, bytes })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn get_payload(&self) -> &[u8] {
        &self.bytes[size_of::<u16>()..]
    }
}

impl ResumableFlow<'_> {
    /// Relays both directions until the peer ends the flow. `datagrams` are the local program's
    /// payloads, with their arrival times; their end finishes `sender`. `early_input` was read from
    /// `receiver`.
    pub async fn relay(
        &self,
        datagrams: impl Stream<Item = (Vec<u8>, Instant)>,
        sender: &mut Sender,
        receiver: &mut Receiver,
        early_input: EarlyInput,
    ) -> Result<()> {
        let send = async {
            tokio::select! {
                biased;
                result = self.send_datagrams(datagrams, sender) => result?,
                result = self.count_dropped_datagrams(sender) => result?,
            }
            sender.finish()?;
            self.count_dropped_datagrams(sender).await
        };
        tokio::select! {
            biased;
            result = self.deliver_datagrams(receiver, early_input) => result,
            result = send => result,
        }
    }

    async fn send_datagrams(
        &self,
        datagrams: impl Stream<Item = (Vec<u8>, Instant)>,
        sender: &Sender,
    ) -> Result<()> {
        let mut previous_arrival = read_clock();
        let mut datagrams = pin!(datagrams);
        while let Some((payload, arrival)) = datagrams.next().await {
            let interval = arrival - std::mem::replace(&mut previous_arrival, arrival);
            let interval = u16::try_from(interval.as_micros()).unwrap_or(u16::MAX);
            sender.send_datagram(&[&interval.to_be_bytes(), &payload[..]].concat())?;
            self.counters.record_sent_bytes(payload.len());
        }
        Ok(())
    }

    async fn deliver_datagrams(
        &self,
        receiver: &mut Receiver,
        mut early_input: EarlyInput,
    ) -> Result<()> {
        let guard = receiver.create_pause_guard();
        let mut writer = DatagramWriter::new(self.socket, self.class, self.counters);
        let mut timer = HoldTimer::new(self.expiry, early_input.end_time);
        let (late, timely) = early_input.take_chunks(&timer);
        writer.discard_datagrams(late.len());
        drop(late);
        let mut waiting: VecDeque<_> = Result::from_iter(timely.into_iter().map(Datagram::parse))?;
        let mut budget = early_input.budget;
        // A reset discards those datagrams, as it does unread ones.
        receiver.failed().now_or_never().map_or(Ok(()), Err)?;
        loop {
            if waiting.is_empty() {
                if std::mem::take(&mut budget).has_length() {
                    waiting.shrink_to_fit();
                }
                let result = match receiver.read_datagram().now_or_never() {
                    Some(result) => result,
                    None => {
                        self.flush_writer(&mut writer, &mut timer).await?;
                        let result = receiver.read_datagram().await;
                        timer.restart(|| receiver.measure_read_delay());
                        result
                    }
                };
                let Some(datagram) = result? else {
                    return self.flush_writer(&mut writer, &mut timer).await;
                };
                waiting.push_back(Datagram::parse(datagram)?);
                timer.record_read();
                self.is_active.store(true, Relaxed);
            }
            let mut read_ready = || unconstrained(receiver.read_datagram()).now_or_never();
            while let Some(datagram) = waiting.front() {
                if timer.check_expiry() {
                    let unread_count = std::iter::from_fn(|| read_ready()?.ok()?).count();
                    writer.discard_datagrams(waiting.drain(..).count() + unread_count);
                    break;
                }
                let intervals = waiting.iter().map(|datagram| datagram.interval);
                if let late_count @ 1.. = timer.count_late_datagrams(intervals) {
                    writer.discard_datagrams(waiting.drain(..late_count).count());
                    continue;
                }
                if !guard.is_peer_confirmed() {
                    let wait = timer.run_until_expiry(guard.confirm_peer().err_into());
                    self.hold_datagrams(&mut writer, &mut waiting, wait).await?;
                    continue;
                }
                let now = tokio::time::Instant::now();
                let Err(block) = writer.try_write(now, datagram.interval, datagram.get_payload())
                else {
                    waiting.pop_front();
                    break;
                };
                while matches!(block, WriteBlock::Paced(_))
                    && budget.has_room()
                    && let Some(datagram) = read_ready().transpose()?.flatten()
                {
                    budget.add_length(size_of::<Datagram>() + datagram.len());
                    waiting.push_back(Datagram::parse(datagram)?);
                    timer.record_read();
                }
                let wait = timer.run_until_expiry(block.wait_for_end(self.socket));
                self.hold_datagrams(&mut writer, &mut waiting, wait).await?;
            }
            timer.record_progress();
            (self.hold_datagrams(&mut writer, &mut waiting, consume_budget())).await;
        }
    }

    /// Awaits `task`. If that yields, a snapshot finds every datagram sent or in the service's socket.
    async fn hold_datagrams<T>(
        &self,
        writer: &mut DatagramWriter,
        waiting: &mut VecDeque<Datagram>,
        task: impl Future<Output = T>,
    ) -> T {
        let FlowSocket::Service(socket) = self.socket else {
            return task.await;
        };
        let mut task = pin!(task);
        if let Poll::Ready(output) = poll!(&mut task) {
            return output;
        }
        // If the socket's buffer is full, the next write or flush waits for it.
        let _ = writer.try_flush();
        *socket.held_datagrams.lock().unwrap() = std::mem::take(waiting);
        let output = task.await;
        *waiting = std::mem::take(&mut socket.held_datagrams.lock().unwrap());
        output
    }

    async fn flush_writer(&self, writer: &mut DatagramWriter, timer: &mut HoldTimer) -> Result<()> {
        while let Err(block) = writer.try_flush() {
            block.wait_for_end(self.socket).await?;
            if timer.check_expiry() {
                writer.discard_datagrams(0);
            }
        }
        Ok(())
    }

    async fn count_dropped_datagrams(&self, sender: &Sender) -> Result<()> {
        loop {
            sleep(DROP_COUNT_INTERVAL).await;
            self.counters
                .record_dropped_datagrams(sender.take_dropped_count() as usize);
        }
    }
}

#[cfg(test)]
mod tests;
