//! Leaving an overdue gateway before its connection has failed, and staying on one that works.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::{Attachment, find_primary};
use crate::resumable::detector::Detector;
use crate::resumable::hedging::MAX_COPYING_RTT;
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::suspicion_limit::OVERLOAD_DELAY;
use crate::resumable::{Frame, Hedging, Pipes};

/// The primary counts as delivering for this long, and a quarter of an RTT, after its latest data. The
/// request that follows a gateway's failure arrives later.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(30);
/// Beside a suspected primary, a standby is replaced once it is overdue by this much.
const STANDBY_MARGIN: Duration = Duration::from_millis(200);
/// An overdue primary is examined again after a quarter of the time that it has been, within this range.
const CHECK_INTERVAL: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(2);
/// A reset is overdue after this time and an RTT. The process may exit before its gateway's verdict.
const RESET_MARGIN: Duration = Duration::from_millis(300);

impl<P> Stream<P> {
    /// Client: whether its link is too slow or too costly for the same bytes on two attachments.
    pub(super) fn has_slow_link(&self) -> bool {
        let mut hops = (self.attachments.iter()).filter_map(|each| each.detector.hop());
        self.router.is_some() && self.is_metered || hops.any(|hop| hop.min_rtt > MAX_COPYING_RTT)
    }

    /// Whether this end watches its attachments. Without hedging, only the client can act on the result.
    pub(super) fn detects_faults(&self) -> bool {
        self.router.is_some() || self.hedger.mode() != Hedging::Off
    }

    /// Postpones a suspicion while the standby's gateway is overloaded.
    pub(super) fn update_standby_overload(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        self.suspicion_limit.is_standby_overloaded = false;
        let primary = find_primary(&self.attachments);
        let deadline = self.compute_standby_deadline().or_else(|| {
            let detector = &self.attachments[primary?].detector;
            (!detector.is_hop_suspected()).then(|| detector.compute_deadline())
        });
        if self.hedger.has_replacement()
            || !deadline.is_some_and(|time| time <= now && now < time + OVERLOAD_DELAY)
        {
            return;
        }
        let is_overloaded = |each: &Attachment<P>| {
            (each.epoch == 0 && !each.is_report_only)
                && (pipes.get_hop_status(&each.pipe)).is_some_and(|hop| hop.is_overloaded)
        };
        if self.attachments.iter().any(is_overloaded) {
            self.suspicion_limit.is_standby_overloaded = true;
            self.hedger.cancel_suspicion();
        }
    }

    /// Client: reacts to an overdue primary. Returns whether the attachments have to be updated.
    pub(super) fn handle_overdue_primary(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
    ) -> bool {
        if matches!(self.phase, Phase::Ending(Frame::Reset(_))) && !self.is_peer_distributed() {
            return self.handle_overdue_reset(now);
        }
        let primary = self.find_overdue_primary();
        let is_suspected =
            primary.is_some_and(|index| self.attachments[index].detector.is_gateway_suspected(now));
        if let Some(router) = &mut self.router
            && !std::mem::replace(&mut router.is_primary_suspected, is_suspected)
            && is_suspected
        {
            return true;
        }
        if let Some(index) = primary.filter(|_| self.hedger.has_replacement() && self.may_move()) {
            self.close_attachment(now, pipes, index);
            return true;
        }
        // The primary's evidence that the links work holds for the others too.
        let is_failing =
            |each: &Attachment<P>| now >= each.detector.compute_deadline() + STANDBY_MARGIN;
        let mut attachments = self.attachments.iter().filter(|each| !each.is_report_only);
        if is_suspected
            && !self.suspicion_limit.is_standby_overloaded
            && attachments.all(is_failing)
        {
            pipes.replace_standby();
        }
        false
    }

    /// Client: suspects the primary once a reset is overdue. Returns whether that suspicion is new.
    fn handle_overdue_reset(&mut self, now: Instant) -> bool {
        let (Some(router), Some(index)) = (&mut self.router, find_primary(&self.attachments))
        else {
            return false;
        };
        let primary = &mut self.attachments[index];
        let timeout = RESET_MARGIN + primary.detector.get_rtt();
        if now < *router.reset_deadline.get_or_insert(now + timeout) {
            return false;
        }
        // A verified primary would make the standby's attachment obsolete.
        primary.is_verified = false;
        !std::mem::replace(&mut router.is_primary_suspected, true)
    }

    /// Client: when to examine an overdue primary again, because no event announces a suspicion.
    pub(super) fn compute_check_time(&self, now: Instant) -> Instant {
        let reset_deadline = (self.router.as_ref())
            .and_then(|router| router.reset_deadline.filter(|time| *time > now))
            .unwrap_or(Instant::NEVER);
        self.find_overdue_primary().map_or(reset_deadline, |_| {
            let detectors = self.attachments.iter().map(|each| &each.detector);
            let overdue = detectors.filter(|detector| detector.is_overdue());
            let start = overdue.map(Detector::compute_deadline).max().unwrap_or(now);
            now + ((now - start) / 4).clamp(*CHECK_INTERVAL.start(), *CHECK_INTERVAL.end())
        })
    }

    fn find_overdue_primary(&self) -> Option<usize> {
        let is_watched = self.router.is_some() && self.phase == Phase::Open;
        let index = is_watched.then(|| find_primary(&self.attachments))??;
        self.attachments[index]
            .detector
            .is_overdue()
            .then_some(index)
    }

    /// Whether a replaced primary is closed. That stops its retransmissions, and the new role moves the
    /// peer's direction too. A feed with much data stays subject to the hedge budget instead.
    fn may_move(&self) -> bool {
        self.hedger.mode() == Hedging::Off
            || self.has_slow_link() && self.send.end() - self.send.start() <= INITIAL_WINDOW
    }

    /// Client: whether data still arrives on a primary other than the attachment at `index`. The peer's
    /// request on it then waits behind a backlog, which a hedge would send into the same link again.
    pub(super) fn is_primary_delivering(&self, now: Instant, index: usize) -> bool {
        let primary = find_primary(&self.attachments).filter(|primary| *primary != index);
        self.router.is_some()
            && primary.is_some_and(|index| {
                let primary = &self.attachments[index];
                now - primary.last_received_data < DELIVERY_TIMEOUT + primary.detector.get_rtt() / 4
            })
    }
}
