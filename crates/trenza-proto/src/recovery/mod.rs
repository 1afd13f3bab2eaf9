//! A packet number space: what was received, what was sent, and when a sent packet counts as lost.

mod ack_delay;
mod ack_groups;
mod loss_detector;
mod path_recovery;
mod received;
mod sent;

pub(crate) use ack_delay::AckDelay;
pub(crate) use ack_groups::AckGroups;
pub(crate) use loss_detector::LossDetector;
pub(crate) use path_recovery::PathRecovery;
pub(crate) use received::{AckPolicy, MAX_ACK_DELAY, ReceivedPackets};
pub(crate) use sent::{SentFrame, SentFrames, SentPacket, SentPackets};
