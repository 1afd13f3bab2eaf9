//! The ACK frames, for any path, that a peer of another implementation sends on a link.

use crate::Instant;

#[derive(Default)]
pub(crate) struct AckArrivals {
    pub(crate) last_time: Instant,
    /// When another link's acknowledgments became overdue after the last packet on this one.
    pub(crate) silence_start: Option<Instant>,
}
