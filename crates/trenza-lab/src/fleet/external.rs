//! A fleet whose vehicles' processes are the caller's. It then emulates only their links.

use super::{Datagram, Fleet};
use crate::time::Time;

/// A datagram between an external process and one of its links.
pub struct LinkDatagram {
    /// The vehicle's position in its fleet.
    pub position: usize,
    /// The link's index in the vehicle.
    pub link: usize,
    pub datagram: Datagram,
}

impl Fleet<'_> {
    /// Starts none of the fleet's own processes, and keeps what their links deliver for [`Self::drain_downlink`].
    pub fn use_external_processes(&mut self) {
        self.vehicles
            .iter_mut()
            .for_each(|vehicle| vehicle.disable_process());
        self.transit.external_downlink = Some(Vec::new());
    }

    /// Takes a datagram that a process sent at `time`, which is not before the last visit.
    pub fn send_uplink(
        &mut self,
        time: Time,
        LinkDatagram {
            position,
            link,
            datagram,
        }: LinkDatagram,
    ) {
        if time >= self.plan.duration {
            return;
        }
        if self.vehicles[position].next_state_time() <= time {
            self.visit_vehicle(time, position, || false);
        }
        let wire = &mut self.edges[position].wire;
        self.vehicles[position].send_external(self.plan, time, link, wire, datagram);
        self.timers.set_earlier(position, time);
    }

    /// The datagrams that have crossed a downlink since the last call.
    pub fn drain_downlink(&mut self) -> impl Iterator<Item = LinkDatagram> {
        self.transit
            .external_downlink
            .iter_mut()
            .flat_map(|datagrams| datagrams.drain(..))
    }
}
