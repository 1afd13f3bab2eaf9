//! The unacknowledged RESET_STREAM and STOP_SENDING frames for which the peer's checks wait.
//! The latter is the only sign of an abort after a half-close.

use std::collections::{BTreeSet, VecDeque};

use super::Streams;
use super::control::Control;

/// The most checks that wait for an answer. The peer repeats one that is dropped.
pub const MAX_CHECK_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct PendingResets {
    /// The resets since the latest check. They do not delay it, so a steady flow of them cannot.
    unchecked: BTreeSet<Control>,
    checked: BTreeSet<Control>,
    tokens: VecDeque<u32>,
}

impl Streams {
    pub fn start_reset_check(&mut self, token: u32) {
        let resets = self.pending_resets.get_or_insert_default();
        if !resets.tokens.contains(&token) && resets.tokens.len() < MAX_CHECK_COUNT {
            resets.tokens.push_back(token);
            resets.checked.extend(std::mem::take(&mut resets.unchecked));
        }
    }

    /// The token of a check whose resets are acknowledged.
    pub fn pop_finished_reset_check(&mut self) -> Option<u32> {
        let resets = (self.pending_resets.as_mut()).filter(|resets| resets.checked.is_empty())?;
        let token = resets.tokens.pop_front();
        if resets.tokens.is_empty() && resets.unchecked.is_empty() {
            self.pending_resets = None;
        }
        token
    }

    pub(super) fn add_pending_reset(&mut self, frame: Control) {
        (self.pending_resets.get_or_insert_default().unchecked).insert(frame);
    }

    pub(super) fn remove_pending_reset(&mut self, frame: Control) {
        if let Some(resets) = &mut self.pending_resets {
            resets.unchecked.remove(&frame);
            resets.checked.remove(&frame);
        }
    }
}
