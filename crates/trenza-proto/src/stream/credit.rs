//! The two ends of a limit on bytes or streams (RFC 9000 section 4).

/// A limit is raised once it can rise by this fraction of its window.
const UPDATE_DIVISOR: u64 = 8;

/// A limit that this endpoint sets.
#[derive(Debug, Default)]
pub(super) struct ReceiveCredit {
    pub limit: u64,
    /// How far the limit is kept ahead of `released`.
    pub window: u64,
    /// How much of the limit the peer has used.
    pub used: u64,
    /// How much of `used` no longer occupies memory.
    pub released: u64,
    is_peer_blocked: bool,
}

impl ReceiveCredit {
    pub fn new(window: u64) -> Self {
        Self {
            limit: window,
            window,
            ..Self::default()
        }
    }

    /// Raises the limit if that is worth a frame, and returns whether it did.
    ///
    /// Small steps are taken when the peer has little credit left: paused streams may occupy most
    /// of the window, and the others then depend on the rest.
    pub fn raise_limit(&mut self) -> bool {
        let gain = (self.released + self.window).saturating_sub(self.limit);
        let threshold = (self.window / UPDATE_DIVISOR).min(self.limit.saturating_sub(self.used));
        if gain == 0 || (gain < threshold && !self.is_peer_blocked) {
            return false;
        }
        self.limit += gain;
        self.is_peer_blocked = false;
        true
    }

    /// Like `raise_limit` with a window of at most `max_window`, in steps of at least half of it.
    pub fn replenish(&mut self, max_window: u64) -> bool {
        let window = self.window.min(max_window);
        let limit = self.released + window;
        let is_due = limit >= self.limit + window.div_ceil(2).max(1);
        if is_due {
            self.limit = limit;
            self.is_peer_blocked = false;
        }
        is_due
    }

    /// Handles the peer's report that it is blocked at `limit`. Returns whether to send an update.
    pub fn on_blocked(&mut self, limit: u64) -> bool {
        self.is_peer_blocked |= limit >= self.limit;
        self.raise_limit() || limit < self.limit
    }
}

/// A limit that the peer sets.
#[derive(Debug, Default)]
pub(super) struct SendCredit {
    pub limit: u64,
    pub used: u64,
    /// Whether the application has been refused at the current limit.
    is_blocked: bool,
}

impl SendCredit {
    pub fn available(&self) -> u64 {
        self.limit.saturating_sub(self.used)
    }

    /// Applies a limit from the peer, and returns whether it is higher than the current one.
    pub fn raise_limit(&mut self, limit: u64) -> bool {
        let is_higher = limit > self.limit;
        if is_higher {
            self.limit = limit;
            self.is_blocked = false;
        }
        is_higher
    }

    /// Records a refusal, and returns whether it is the first at the current limit.
    pub fn mark_blocked(&mut self) -> bool {
        !std::mem::replace(&mut self.is_blocked, true)
    }

    /// The limit to report in a DATA_BLOCKED, STREAM_DATA_BLOCKED or STREAMS_BLOCKED frame.
    pub fn blocked_limit(&self) -> Option<u64> {
        self.is_blocked.then_some(self.limit)
    }
}
