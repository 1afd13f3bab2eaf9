//! Which attachments carry a stream's bytes.
//!
//! An overdue primary may be a dead gateway, or a queue or outage of the vehicle's links, which a
//! copy would make worse. A standby that answers in the meantime has used the same links, and tells
//! the two apart. Only a fast link saves that round trip, and only now and then.

use std::time::Duration;

use super::Hedging;
use super::attachment::{Attachment, find_primary};
use crate::Instant;

/// A client tells the standby node of a distributed stream this often what it has received.
pub(super) const STANDBY_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A standby node cannot see the primary recover, so it sends for as long as a verdict takes.
const STANDBY_HEDGE_DURATION: Duration = Duration::from_millis(2500);
/// On a link with a longer RTT, one attachment at a time carries new bytes.
const MAX_COPYING_RTT: Duration = Duration::from_millis(120);
/// The least time between two hedges that start before the standby has answered, and get no answer first.
const SPECULATION_INTERVAL: Duration = Duration::from_secs(10);

/// Indices of attachments.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    pub primary: Option<usize>,
    /// Its bytes count against the hedge budget.
    pub hedge: Option<usize>,
}

pub(super) struct Hedger {
    mode: Hedging,
    /// When hedging began, until the primary is verified again.
    start_time: Option<Instant>,
    is_primary_overdue: bool,
    /// Whether the standby gets bytes although it has not answered.
    is_speculating: bool,
    next_speculation: Instant,
    /// Whether the current period of hedging has sent anything.
    has_sent: bool,
}

impl Hedger {
    pub fn new(mode: Hedging) -> Self {
        Self {
            mode,
            start_time: None,
            is_primary_overdue: false,
            is_speculating: false,
            next_speculation: Instant::ZERO,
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

    /// May ask the standby for a report. Nothing is overdue unless `has_unconfirmed`.
    pub fn select_attachments<P>(
        &mut self,
        now: Instant,
        attachments: &mut [Attachment<P>],
        is_metered: bool,
        has_unconfirmed: bool,
    ) -> Selection {
        let primary = find_primary(attachments);
        let only_primary = Selection {
            primary,
            hedge: None,
        };
        let Some(primary_index) = primary.filter(|_| self.mode != Hedging::Off) else {
            return only_primary;
        };
        let is_overdue = attachments[primary_index].detector.is_overdue()
            && (has_unconfirmed || self.is_primary_overdue);
        let is_new = is_overdue && !self.is_primary_overdue;
        self.is_primary_overdue = is_overdue;
        if attachments[primary_index].is_verified {
            self.stop_hedging();
        }
        let may_copy =
            !is_metered && attachments[primary_index].detector.get_rtt() <= MAX_COPYING_RTT;
        let hedge = (0..attachments.len())
            .filter(|&index| index != primary_index && !attachments[index].detector.is_overdue())
            .max_by_key(|&index| {
                (
                    attachments[index].is_established,
                    attachments[index].sequence,
                )
            });
        self.is_speculating &= is_overdue && hedge.is_some();
        let Some(standby) = hedge.map(|index| &mut attachments[index]) else {
            self.stop_hedging();
            return only_primary;
        };
        if is_new {
            standby.is_verified = false;
            self.is_speculating = may_copy && now >= self.next_speculation;
        }
        let is_replaced = is_overdue && standby.is_verified;
        if self.is_speculating {
            self.next_speculation = if is_replaced {
                now
            } else {
                now + SPECULATION_INTERVAL
            };
        }
        if is_replaced || self.is_speculating {
            self.start_time.get_or_insert(now);
        }
        standby.needs_probe |= is_overdue && !is_replaced && !standby.detector.has_request();
        // A gateway that resumes has a backlog, so the copy lasts until it answers in time.
        let is_copying =
            may_copy && self.start_time.is_some() || !is_metered && self.mode == Hedging::Permanent;
        Selection {
            primary: primary.filter(|_| !is_replaced),
            hedge: hedge.filter(|_| is_replaced || is_copying),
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
