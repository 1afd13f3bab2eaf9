//! What one packet number space has received and sent. These records know no path or connection.

mod ack_groups;
mod received;
mod sent;

pub(crate) use ack_groups::AckGroups;
pub(crate) use received::{AckPolicy, AckState, ReceivedPackets};
pub(crate) use sent::{SentFrame, SentFrames, SentPacket, SentPackets, is_awaited_control};
