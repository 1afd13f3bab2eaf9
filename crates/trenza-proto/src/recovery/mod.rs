//! Acknowledgments and loss recovery across the paths of a connection.

mod ack_frequency;
mod acknowledger;
mod loss_recovery;

pub(crate) use ack_frequency::{AckFrequency, MIN_ACK_DELAY};
pub(crate) use acknowledger::Acknowledger;
pub(crate) use loss_recovery::LossRecovery;
