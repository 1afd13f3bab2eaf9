//! Which attachments carry a stream's bytes.

use std::time::Duration;

use super::Hedging;
use super::attachment::{Attachment, find_primary};
use crate::Instant;

/// A client tells the standby node of a distributed stream this often what it has received.
pub(super) const STANDBY_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A standby node cannot see the primary recover, so it sends for as long as a verdict takes.
const STANDBY_HEDGE_DURATION: Duration = Duration::from_millis(2500);

/// Indices of attachments.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    pub primary: Option<usize>,
    /// Its bytes count against the hedge budget.
    pub hedge: Option<usize>,
}

pub(super) struct Hedger {
    mode: Hedging,
    /// When the primary became overdue, until it is verified again.
    start_time: Option<Instant>,
    /// Whether the current period of hedging has sent anything.
    has_sent: bool,
}

impl Hedger {
    pub fn new(mode: Hedging) -> Self {
        Self {
            mode,
            start_time: None,
            has_sent: false,
        }
    }

    pub fn mode(&self) -> Hedging {
        self.mode
    }

    /// Returns whether this is the first hedged write since the primary became overdue.
    pub fn record_write(&mut self) -> bool {
        self.start_time.is_some() && !std::mem::replace(&mut self.has_sent, true)
    }

    pub fn select_attachments<P>(
        &mut self,
        now: Instant,
        attachments: &[Attachment<P>],
        is_metered: bool,
    ) -> Selection {
        let primary = find_primary(attachments);
        let only_primary = Selection {
            primary,
            hedge: None,
        };
        let Some(primary_index) = primary.filter(|_| self.mode != Hedging::Off) else {
            return only_primary;
        };
        let is_overdue = attachments[primary_index].detector.is_overdue();
        if is_overdue {
            self.start_time.get_or_insert(now);
        } else if attachments[primary_index].is_verified {
            self.stop_hedging();
        }
        let is_copying =
            !is_metered && (self.start_time.is_some() || self.mode == Hedging::Permanent);
        // If every attachment is overdue, the fault is likely the vehicle's coverage, and a second
        // backlog would only delay the first.
        let hedge = (0..attachments.len())
            .filter(|&index| index != primary_index && !attachments[index].detector.is_overdue())
            .max_by_key(|&index| {
                (
                    attachments[index].is_established,
                    attachments[index].sequence,
                )
            });
        let Some(hedge_index) = hedge.filter(|_| is_overdue || is_copying) else {
            return only_primary;
        };
        let has_answered = Some(attachments[hedge_index].detector.last_report()) > self.start_time;
        let is_replaced = is_overdue && (is_metered || has_answered);
        Selection {
            primary: primary.filter(|_| !is_replaced),
            hedge,
        }
    }

    /// For the standby node of a distributed stream, whose one attachment is not the primary.
    /// `overdue_time` is when the client should have confirmed bytes from the primary node.
    pub fn select_on_standby_node(
        &mut self,
        now: Instant,
        overdue_time: Instant,
        is_metered: bool,
    ) -> Selection {
        if self
            .start_time
            .is_some_and(|start| now >= start + STANDBY_HEDGE_DURATION)
        {
            self.stop_hedging();
        }
        if now >= overdue_time {
            self.start_time.get_or_insert(now);
        }
        let is_copying =
            !is_metered && (self.start_time.is_some() || self.mode == Hedging::Permanent);
        Selection {
            primary: None,
            hedge: is_copying.then_some(0),
        }
    }

    fn stop_hedging(&mut self) {
        (self.start_time, self.has_sent) = (None, false);
    }
}
