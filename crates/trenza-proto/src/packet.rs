//! A 1-RTT packet to which components add their frames.

use crate::packet_space::SentFrames;
use crate::wire::Writer;

pub(crate) struct Packet<'a> {
    pub(crate) writer: Writer<'a>,
    pub(crate) frames: SentFrames,
    /// Set for ack-eliciting frames that leave no entry in `frames`.
    pub(crate) is_ack_eliciting: bool,
    pub(crate) requests_immediate_ack: bool,
}

impl<'a> Packet<'a> {
    pub(crate) fn new(payload: &'a mut [u8]) -> Self {
        Self {
            writer: Writer::new(payload),
            frames: SentFrames::new(),
            is_ack_eliciting: false,
            requests_immediate_ack: false,
        }
    }

    pub(crate) fn pad(&mut self) {
        self.writer.pad(self.writer.remaining());
    }
}
