//! Acknowledgments and loss recovery: what each path has received and sent, and what is sent again.

mod ack_delay;
mod ack_frequency;
mod ack_groups;
mod acknowledger;
mod loss_detector;
mod loss_recovery;
mod path_recovery;
mod received;
mod send_queues;
mod sent;

pub(crate) use ack_delay::AckDelay;
pub(crate) use ack_frequency::{AckFrequency, MIN_ACK_DELAY};
pub(crate) use ack_groups::AckGroups;
pub(crate) use acknowledger::{AckState, Acknowledger};
pub(crate) use loss_detector::LossDetector;
pub(crate) use loss_recovery::{LossRecovery, ReceivedAck};
pub(crate) use path_recovery::PathRecovery;
pub(crate) use received::{AckPolicy, MAX_ACK_DELAY, ReceivedPackets};
pub(crate) use send_queues::SendQueues;
pub(crate) use sent::{SentFrame, SentFrames, SentPacket, SentPackets};
