//! Times what a stream receives while its flow's socket opens. The intervals in the datagrams'
//! headers saturate at 65 ms, so they cannot tell which ones that wait has made late.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::sleep;
use trenza::{PauseGuard, RecvStream, resumable};

use super::{HoldTimer, ReadAheadBudget};
use crate::relay::read_boot_time;

/// How often a flow whose budget is used up counts its unread input.
const COUNT_INTERVAL: Duration = Duration::from_millis(100);

/// A stream whose units are bytes or datagrams. A later read repeats its end or error.
pub trait ChunkSource: Send {
    fn read_chunk(&mut self) -> impl Future<Output = Option<Vec<u8>>> + Send;
    fn count_unread_units(&self) -> usize;
    /// Reads up to `count` units without waiting.
    fn read_units(&mut self, count: usize) -> Vec<Vec<u8>>;
}

impl ChunkSource for RecvStream {
    async fn read_chunk(&mut self) -> Option<Vec<u8>> {
        self.read_with(<[u8]>::to_vec).await.ok()?
    }

    fn count_unread_units(&self) -> usize {
        self.count_unread_bytes() as usize
    }

    fn read_units(&mut self, count: usize) -> Vec<Vec<u8>> {
        let mut chunk = vec![0; count];
        let result = self.read(&mut chunk).now_or_never();
        chunk.truncate(result.and_then(|result| result.ok()?).unwrap_or(0));
        vec![chunk]
    }
}

impl ChunkSource for resumable::Receiver {
    async fn read_chunk(&mut self) -> Option<Vec<u8>> {
        self.read_datagram().await.ok()?
    }

    fn count_unread_units(&self) -> usize {
        self.count_unread_datagrams()
    }

    fn read_units(&mut self, count: usize) -> Vec<Vec<u8>> {
        Vec::from_iter((0..count).map_while(|_| self.read_chunk().now_or_never()?))
    }
}

/// The chunks that were read from a stream before its delivery started.
pub struct EarlyInput {
    /// Each with its arrival time since boot, oldest first.
    chunks: Vec<(Duration, Vec<u8>)>,
    pub(super) budget: ReadAheadBudget,
    /// The time since boot from which further input may have been waiting in the stream.
    pub(super) end_time: Duration,
}

impl Default for EarlyInput {
    fn default() -> Self {
        Self {
            chunks: Vec::new(),
            budget: ReadAheadBudget::default(),
            end_time: read_boot_time(),
        }
    }
}

impl EarlyInput {
    /// Reads `source` until `task` completes. `guard` belongs to `source`.
    pub async fn read_during<T>(
        &mut self,
        task: impl Future<Output = T>,
        source: &mut impl ChunkSource,
        guard: PauseGuard,
    ) -> T {
        let (mut task, mut has_ended) = (pin!(task), false);
        while self.budget.has_room() {
            let mut chunk = Vec::new();
            let output = tokio::select! {
                biased;
                next = source.read_chunk(), if !has_ended => {
                    (has_ended, chunk) = (next.is_none(), next.unwrap_or_default());
                    None
                }
                output = &mut task => Some(output),
                Ok(()) = guard.confirm_peer(), if !guard.is_peer_confirmed() => continue,
            };
            // What is read right after a pause may have arrived before it.
            if guard.is_peer_confirmed() {
                self.end_time = read_boot_time();
            }
            if let Some(output) = output {
                return output;
            }
            if !has_ended {
                self.add_chunk(self.end_time, chunk);
            }
        }
        // Boxed so that the task of each flow keeps no room for it.
        Box::pin(self.count_during(task, source, &guard)).await
    }

    /// Like `read_during`, but leaves the input in `source`, whose window bounds it, until `task` completes.
    async fn count_during<T>(
        &mut self,
        task: impl Future<Output = T>,
        source: &mut impl ChunkSource,
        guard: &PauseGuard,
    ) -> T {
        let (mut task, mut arrivals, mut total_count) = (pin!(task), Vec::new(), 0);
        let output = loop {
            let output = tokio::select! {
                biased;
                output = &mut task => Some(output),
                Ok(()) = guard.confirm_peer(), if !guard.is_peer_confirmed() => None,
                () = sleep(COUNT_INTERVAL) => None,
            };
            let now = read_boot_time();
            if let count @ 1.. = source.count_unread_units().saturating_sub(total_count) {
                arrivals.push((self.end_time, count));
                total_count += count;
            }
            if guard.is_peer_confirmed() {
                self.end_time = now;
            }
            if let Some(output) = output {
                break output;
            }
        };
        for (time, count) in arrivals {
            for chunk in source.read_units(count) {
                self.add_chunk(time, chunk);
            }
        }
        output
    }

    fn add_chunk(&mut self, time: Duration, chunk: Vec<u8>) {
        (self.budget).add_length(size_of::<(Duration, Vec<u8>)>() + chunk.len());
        self.chunks.push((time, chunk));
    }

    /// Removes all chunks, and returns the late ones and the others.
    pub(super) fn take_chunks(&mut self, timer: &HoldTimer) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
        let (times, mut late): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.chunks).into_iter().unzip();
        let timely = late.split_off(times.partition_point(|time| timer.is_late(*time)));
        (late, timely)
    }
}
