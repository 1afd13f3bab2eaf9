//! OBSERVED_ADDRESS frames, from which a client learns of a NAT rebinding (QUIC address discovery).

use std::net::SocketAddr;

use super::Path;
use crate::FourTuple;
use crate::link::Links;
use crate::wire::{Frame, Writer};

/// Server: numbers the frames of one connection.
#[derive(Default)]
pub(crate) struct AddressReporter {
    is_enabled: bool,
    next_sequence: u32,
}

impl AddressReporter {
    pub(crate) fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            next_sequence: 0,
        }
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Tells the client its `address`, if it has asked for that. Returns whether a frame was written.
    pub(crate) fn write_frame(&mut self, address: SocketAddr, writer: &mut Writer<'_>) -> bool {
        let sequence = self.next_sequence.into();
        let is_written =
            self.is_enabled && writer.put_frame(&Frame::ObservedAddress { sequence, address });
        self.next_sequence = self.next_sequence.saturating_add(is_written.into());
        is_written
    }
}

impl Path {
    /// Client: handles a frame that came on `route`. The server learns the new address of each connection
    /// only from a packet of that connection, so after a change all members of the link announce themselves.
    pub(crate) fn handle_observed_address(
        &mut self,
        links: &mut Links,
        route: FourTuple,
        sequence: u64,
        address: SocketAddr,
    ) {
        let sequence = u32::try_from(sequence).unwrap_or(u32::MAX);
        if self.route == route
            && sequence >= self.next_observation_sequence
            && let Some((link_id, link)) = self.link_id().zip(self.get_link_mut(links))
        {
            self.next_observation_sequence = sequence.saturating_add(1);
            if link.observed_address.record_report(address) {
                self.announcement.epoch = link.observed_address.epoch();
                links.mark_changed(link_id);
            }
        }
    }
}
