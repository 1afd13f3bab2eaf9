//! The two halves of a packet number space: what was received, and what was sent.

mod received;
mod sent;

pub(crate) use received::{AckPolicy, MAX_ACK_DELAY, ReceivedPackets};
pub(crate) use sent::{SentFrame, SentFrames, SentPacket, SentPackets};
