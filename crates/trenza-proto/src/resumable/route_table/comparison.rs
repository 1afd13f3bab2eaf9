//! The one rule by which an attachment loses to another, at both ends and in every class.
//!
//! Invariant: lateness alone moves nothing, since the vehicle's own links delay all routes alike. A request
//! on another attachment passes the same links, so only its answer in the meantime shows a route's fault.

use crate::Instant;
use crate::resumable::attachment::Attachment;

/// Lasts for as long as one attachment is overdue.
pub(in crate::resumable) struct Comparison {
    /// The sequence number of the overdue attachment. A standby node cannot see the primary's.
    suspect: Option<u64>,
    /// Only later answers count.
    start_time: Instant,
    /// The sequence number of the attachment that has answered, and since when that counts.
    winner: Option<(u64, Instant)>,
    next_timeout: Instant,
}

impl Comparison {
    /// Continues `slot` if it concerns `suspect`, or starts a comparison at `start_time`. Asks the other
    /// attachments until one has answered.
    pub fn advance<P>(
        slot: &mut Option<Self>,
        now: Instant,
        attachments: &mut [Attachment<P>],
        suspect: Option<usize>,
        start_time: Instant,
    ) {
        let sequence = suspect.map(|index| attachments[index].sequence);
        slot.take_if(|comparison| comparison.suspect != sequence);
        let comparison = slot.get_or_insert(Self {
            suspect: sequence,
            start_time,
            winner: None,
            next_timeout: Instant::NEVER,
        });
        comparison.collect_answers(now, attachments, suspect);
    }

    /// The index of the winner, and since when it is. It stays while it is overdue itself, until a further
    /// attachment answers.
    pub fn find_winner<P>(&self, attachments: &[Attachment<P>]) -> Option<(usize, Instant)> {
        let (sequence, time) = self.winner?;
        let index = attachments
            .iter()
            .position(|each| each.sequence == sequence);
        Some((index?, time))
    }

    /// Makes the attachment with `sequence` the winner, unless there is one.
    pub fn offer_winner(&mut self, now: Instant, sequence: u64) {
        self.winner.get_or_insert((sequence, now));
    }

    /// When an answer that has arrived starts to count.
    pub fn next_timeout(&self) -> Instant {
        self.next_timeout
    }

    pub(super) fn start_time(&self) -> Instant {
        self.start_time
    }

    fn collect_answers<P>(
        &mut self,
        now: Instant,
        attachments: &mut [Attachment<P>],
        suspect: Option<usize>,
    ) {
        self.next_timeout = Instant::NEVER;
        let (active, start_time) = match self.find_winner(attachments) {
            None => (suspect, self.start_time),
            Some((index, _)) if attachments[index].probe.is_overdue() => {
                (Some(index), attachments[index].probe.compute_deadline())
            }
            Some(_) => return,
        };
        for index in 0..attachments.len() {
            if [suspect, active].contains(&Some(index)) || attachments[index].is_report_only {
                continue;
            }
            if let Some(Ok([other, active])) =
                active.map(|active| attachments.get_disjoint_mut([index, active]))
            {
                allow_for_shared_links(now, other, active);
            }
            let other = &mut attachments[index];
            match other.probe.compute_evidence_time(start_time) {
                None => other.needs_probe |= !other.probe.has_request(),
                Some(time) if time > now => self.next_timeout = self.next_timeout.min(time),
                Some(_) => {
                    tracing::debug!(other.sequence, ?other.route, "another attachment has answered");
                    self.winner = Some((other.sequence, now));
                }
            }
        }
    }
}

fn allow_for_shared_links<P>(now: Instant, other: &mut Attachment<P>, active: &Attachment<P>) {
    // Both use the same links, but the samples of `other` may date from different ones.
    other.probe.inherit_rtt(&active.probe);
    // If `other` is late too while the peer's data arrives, the queue is the links', and the answer on
    // `active` also waits behind that data.
    let since = (other.probe.compute_deadline()).max(now - other.probe.get_rtt());
    if active.probe.hop().is_none() && active.has_received_since(since) {
        other.probe.mark_request_inconclusive(now);
    }
}
