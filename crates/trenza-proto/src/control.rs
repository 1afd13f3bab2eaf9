//! Control frames that any path may carry.
//!
//! The queue names what the peer has to be told. The frame is built from the current state when it
//! is sent, so a retransmission is never stale and an obsolete one is dropped (RFC 9000 section 13.3).

use std::collections::VecDeque;

use crate::PathId;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Control {
    Ping,
    /// A PING whose acknowledgment shows that the peer has not restarted.
    LivenessCheck,
    /// A PING whose acknowledgment is reported to the application with this token.
    ApplicationPing(u32),
    /// The answer to the peer's RESET_CHECK with this token.
    ResetCheckDone(u32),
    HandshakeDone,
    NewToken,
    /// A handshake is the only sign of a rebinding that happened while the link's paths were idle.
    ObservedAddress,
    AckFrequency,
    NewId {
        path: PathId,
        sequence: u32,
    },
    RetireId {
        path: PathId,
        sequence: u64,
    },
    Abandon(PathId),
    MaxPathId,
    PathsBlocked(u32),
    IdsBlocked(PathId),
    Instance,
    Drain,
}

#[derive(Default)]
pub(crate) struct ControlQueue {
    pending: VecDeque<Control>,
    /// The limit that was last reported as blocking a new path.
    last_blocked: Option<Control>,
}

impl ControlQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub(crate) fn front(&self) -> Option<Control> {
        self.pending.front().copied()
    }

    pub(crate) fn list_reset_answers(&self) -> impl Iterator<Item = Control> {
        let controls = self.pending.iter().copied();
        controls.filter(|control| matches!(control, Control::ResetCheckDone(_)))
    }

    pub(crate) fn pop_front(&mut self) {
        self.pending.pop_front();
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.pending.shrink_to_fit();
    }

    /// Returns false if `blocked` is what the peer was told last (multipath section 4.7).
    pub(crate) fn mark_reported(&mut self, blocked: Control) -> bool {
        self.last_blocked.replace(blocked) != Some(blocked)
    }

    pub(crate) fn remove(&mut self, control: Control) {
        self.pending.retain(|queued| *queued != control);
    }

    pub(crate) fn push(&mut self, control: Control) {
        if !self.pending.contains(&control) {
            self.pending.push_back(control);
        }
    }
}
