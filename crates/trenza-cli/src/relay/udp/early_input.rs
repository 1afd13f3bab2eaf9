//! Times what a stream receives while its flow's socket opens. The intervals in the datagrams'
//! headers saturate at 65 ms, so they cannot tell which ones that wait has made late.

use std::pin::pin;
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use trenza::PauseGuard;

use super::{HoldTimer, ReadAheadBudget};
use crate::relay::read_boot_time;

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
    /// Reads `chunks` until `task` completes. `guard` belongs to their stream.
    pub async fn read_during<T>(
        &mut self,
        task: impl Future<Output = T>,
        chunks: impl Stream<Item = Vec<u8>>,
        guard: PauseGuard,
    ) -> T {
        let (mut task, mut chunks) = (pin!(task), pin!(chunks.fuse()));
        loop {
            let has_room = self.budget.has_room();
            let mut chunk = Vec::new();
            let output = tokio::select! {
                biased;
                Some(next) = chunks.next(), if has_room => { chunk = next; None }
                output = &mut task => Some(output),
                Ok(()) = guard.confirm_peer(), if !guard.is_peer_confirmed() => continue,
            };
            // What is read right after a pause may have arrived before it.
            if has_room && guard.is_peer_confirmed() {
                self.end_time = read_boot_time();
            }
            if let Some(output) = output {
                return output;
            }
            (self.budget).add_length(size_of::<(Duration, Vec<u8>)>() + chunk.len());
            self.chunks.push((self.end_time, chunk));
        }
    }

    /// Removes all chunks, and returns the late ones and the others.
    pub(super) fn take_chunks(&mut self, timer: &HoldTimer) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
        let (times, mut late): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.chunks).into_iter().unzip();
        let timely = late.split_off(times.partition_point(|time| timer.is_late(*time)));
        (late, timely)
    }
}
