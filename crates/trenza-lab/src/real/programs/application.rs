//! What the applications at both ends share: the schedule, the event log and the payload's header.

use std::cell::RefCell;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use thread_local::ThreadLocal;

use crate::plan::{Flow, FlowId, Plan};
use crate::real::clock::Clock;
use crate::real::event_log::{Block, EventLog};
use crate::recording::{Event, EventKind};
use crate::time::{NEVER, Time, find_current_or_next};
use crate::workload::content::find_mismatch;

const LOG_ERROR: &str = "cannot write the event log";

/// The applications of one process.
pub struct Application {
    pub plan: Plan,
    pub clock: Clock,
    log: EventLog,
    blocks: ThreadLocal<RefCell<Block>>,
}

impl Application {
    /// The process's applications, which append their events to `events_path`.
    pub fn new(plan: Plan, clock: Clock, events_path: &Path) -> Result<&'static Self> {
        let log = EventLog::open(events_path)?;
        Ok(Box::leak(Box::new(Self {
            plan,
            clock,
            log,
            blocks: ThreadLocal::new(),
        })))
    }

    pub fn record_event(&self, flow: FlowId, attempt: u32, kind: EventKind) {
        self.append_event(&Event {
            time: self.clock.now(),
            flow,
            attempt,
            kind,
        });
    }

    pub fn append_event(&self, event: &Event) {
        let allocate_block = || self.log.allocate_block().expect(LOG_ERROR).into();
        let mut block = self.blocks.get_or(allocate_block).borrow_mut();
        self.log.append_event(&mut block, event).expect(LOG_ERROR);
    }

    pub fn record_integrity_error(&self, flow: FlowId, description: String) {
        self.record_event(flow, 0, EventKind::IntegrityError(description.into()));
    }

    /// The flow that a header or a file name identifies. An unknown `id` is an integrity error.
    pub fn find_flow(&self, id: FlowId) -> Option<Flow> {
        if id >= self.plan.flow_count {
            self.record_integrity_error(0, format!("a service got data of the unknown flow {id}"));
            return None;
        }
        Some(self.plan.get_flow(id))
    }

    /// Returns whether `data` is the content of `flow` at `offset`, and records an error if it is not.
    pub fn verify_content(&self, flow: &Flow, offset: u64, data: &[u8]) -> bool {
        let mismatch = find_mismatch(flow.seed, offset, data);
        if let Some(offset) = mismatch {
            self.record_integrity_error(flow.id, format!("unexpected byte at offset {offset}"));
        }
        mismatch.is_none()
    }

    /// Never returns for a `time` after the run.
    pub async fn sleep_until(&self, time: Time) {
        if time >= self.plan.duration {
            std::future::pending().await
        } else if time > self.clock.now() || self.clock.now() == 0 {
            tokio::time::sleep_until(self.clock.to_instant(time).into()).await
        }
    }

    /// Waits until `flow` has generated the byte at `offset`, and returns the bytes from there that
    /// can be written. An upload without a rate limit has so far generated `written_bytes`.
    pub async fn wait_for_data(&self, flow: &Flow, offset: u64, written_bytes: u64) -> Range<u64> {
        if !flow.is_unlimited() {
            let time = flow
                .get_generation_time(flow.find_unit(offset))
                .unwrap_or(NEVER);
            self.sleep_until(time).await;
            return offset..flow.get_offset(flow.count_units_before(self.clock.now() + 1));
        }
        if offset < written_bytes {
            return offset..written_bytes;
        }
        let period = find_current_or_next(&flow.active_periods, self.clock.now());
        self.sleep_until(period.map_or(NEVER, |period| period.start))
            .await;
        offset..u64::MAX
    }

    /// Records that an upload without a rate limit has written up to `offset`, if that is new.
    pub fn record_write(&self, flow: &Flow, attempt: u32, offset: u64, written_bytes: &mut u64) {
        if flow.is_unlimited() && offset > *written_bytes {
            let start = std::mem::replace(written_bytes, offset);
            self.record_event(flow.id, attempt, EventKind::Wrote(start..offset));
        }
    }
}
