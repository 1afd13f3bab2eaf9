//! The sources of a UDP forward that have a flow, and the end of the idle ones.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use trenza_forward::relay::udp::{Peer, QueueReceiver, QueueSender};

/// The interval between calls of [`FlowTable::advance_time`].
pub const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// UDP sources that one forward serves at once.
pub const MAX_FLOW_COUNT: usize = 1024;
/// A flow ends after this many consecutive ticks in which the service was reachable, and no
/// datagram passed in either direction.
const IDLE_TICK_COUNT: u64 = 110;
/// A flow that has been idle for this many ticks may be evicted. Its reply has had time to arrive.
const MIN_EVICTION_TICK_COUNT: u64 = 3;
/// A flow that was active in more ticks is not a single request, and is evicted last.
const MAX_REQUEST_TICK_COUNT: u64 = 2;

#[derive(Default)]
pub struct FlowTable {
    flows: HashMap<Peer, Entry>,
    tick: u64,
    /// The latest tick at which the service was not reachable.
    outage_tick: u64,
}

/// Dropping it closes the queue. The flow still delivers what is in it, and the source's next
/// datagram starts another flow.
struct Entry {
    queue: QueueSender,
    is_active: Arc<AtomicBool>,
    active_tick: u64,
    active_tick_count: u64,
    _close_guard: DropGuard,
}

/// The side of an entry that the flow's task holds.
pub struct NewFlow {
    pub queue: QueueReceiver,
    pub is_active: Arc<AtomicBool>,
    /// Cancelled when `queue` closes.
    pub closed: CancellationToken,
}

impl FlowTable {
    /// The queue for a datagram of `source`, after a call of `start_flow` if the source is new.
    /// `None` if the table is full of flows that are in use.
    pub fn find_queue(
        &mut self,
        source: Peer,
        start_flow: impl FnOnce(NewFlow),
    ) -> Option<&QueueSender> {
        if (self.flows.get(&source)).is_none_or(|entry| entry.queue.is_closed()) {
            self.flows.remove(&source);
            if self.flows.len() >= MAX_FLOW_COUNT {
                self.flows.remove(&self.select_evicted_source()?);
            }
            let (sender, queue) = mpsc::unbounded_channel();
            let (is_active, closed) = (Arc::default(), CancellationToken::new());
            let entry = Entry {
                queue: sender,
                is_active: Arc::clone(&is_active),
                active_tick: self.tick,
                active_tick_count: 0,
                _close_guard: closed.clone().drop_guard(),
            };
            self.flows.insert(source, entry);
            start_flow(NewFlow {
                queue,
                is_active,
                closed,
            });
        }
        let entry = &self.flows[&source];
        entry.is_active.store(true, Relaxed);
        Some(&entry.queue)
    }

    /// Ends the idle flows. While the service is not reachable, it may be sending to any of them.
    pub fn advance_time(&mut self, is_reachable: bool) {
        self.tick += 1;
        if !is_reachable {
            self.outage_tick = self.tick;
        }
        self.flows.retain(|_, entry| {
            if entry.is_active.swap(false, Relaxed) {
                entry.active_tick = self.tick;
                entry.active_tick_count += 1;
            }
            self.tick - entry.active_tick.max(self.outage_tick) < IDLE_TICK_COUNT
        });
    }

    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    fn select_evicted_source(&self) -> Option<Peer> {
        let idle_flows = self.flows.iter().filter(|(_, entry)| {
            self.tick - entry.active_tick >= MIN_EVICTION_TICK_COUNT
                && !entry.is_active.load(Relaxed)
        });
        let (source, _) = idle_flows.min_by_key(|(_, entry)| {
            let is_long_lived = entry.active_tick_count > MAX_REQUEST_TICK_COUNT;
            (is_long_lived, entry.active_tick)
        })?;
        Some(*source)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the flow that a datagram from `port` has started.
    fn send_datagram(table: &mut FlowTable, port: usize) -> Option<NewFlow> {
        let source = Peer {
            remote: ([127, 0, 0, 1], port as u16).into(),
            local: None,
        };
        let mut new_flow = None;
        table.find_queue(source, |flow| new_flow = Some(flow));
        new_flow
    }

    fn advance_ticks(table: &mut FlowTable, tick_count: u64, is_reachable: bool) {
        (0..tick_count).for_each(|_| table.advance_time(is_reachable));
    }

    #[test]
    fn an_outage_is_not_idleness_and_a_datagram_after_the_timeout_starts_another_flow() {
        let mut table = FlowTable::default();
        let flow = send_datagram(&mut table, 1).unwrap();
        advance_ticks(&mut table, 100, true);
        advance_ticks(&mut table, 290, false);
        advance_ticks(&mut table, 60, true);
        assert!(!flow.closed.is_cancelled());
        advance_ticks(&mut table, 60, true);
        assert!(flow.closed.is_cancelled() && flow.queue.is_closed());
        assert!(send_datagram(&mut table, 1).is_some());
    }

    #[test]
    fn a_full_table_evicts_a_single_request_before_an_older_periodic_flow() {
        let mut table = FlowTable::default();
        let mut flows = vec![send_datagram(&mut table, 0).unwrap()];
        for _ in 0..3 {
            advance_ticks(&mut table, 30, true);
            send_datagram(&mut table, 0);
        }
        advance_ticks(&mut table, 1, true);
        flows.extend((1..MAX_FLOW_COUNT).map(|port| send_datagram(&mut table, port).unwrap()));
        assert!(send_datagram(&mut table, MAX_FLOW_COUNT).is_none());
        advance_ticks(&mut table, 4, true);
        assert!(send_datagram(&mut table, MAX_FLOW_COUNT).is_some());
        let closed_index = flows.iter().position(|flow| flow.closed.is_cancelled());
        assert!(closed_index > Some(0));
    }
}
