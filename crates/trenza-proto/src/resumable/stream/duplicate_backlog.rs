//! Invariant: while a client's primary attachment carries the stream, no other one holds a backlog.
//!
//! The attachments share the vehicle's links. A hedge of a few messages costs little, but a second copy
//! of the backlog of an outage halves the rate at which the feed catches up.
//! See `journal/causes-of-random-stalls.md`.

use super::hedges::Selection;
use super::{Phase, Stream};
use crate::resumable::Hedging;
use crate::resumable::attachment::Attachment;

/// More unacknowledged bytes are a backlog. They take half a second at 256 kbit/s.
const MAX_COPIED_BYTES: u64 = 16_000;

fn has_backlog<P>(attachment: &Attachment<P>) -> bool {
    let hop = attachment.probe.hop();
    hop.is_some_and(|hop| {
        attachment.get_queued_offset() > hop.acknowledged_offset + MAX_COPIED_BYTES
    })
}

impl<P> Stream<P> {
    /// Client: the index of an attachment with a backlog that the working primary has too.
    pub(super) fn find_duplicate_backlog(&self, selection: Selection) -> Option<usize> {
        let primary = selection.primary?;
        let is_hedged = self.router.is_some() && self.hedging == Hedging::Delayed;
        if !is_hedged || self.phase != Phase::Open || !self.attachments[primary].is_established {
            return None;
        }
        let sent_position = self.attachments[primary].sent_position();
        let mut others = self.attachments.iter().enumerate();
        others.position(|(index, other)| {
            index != primary && other.sent_position() <= sent_position && has_backlog(other)
        })
    }
}
