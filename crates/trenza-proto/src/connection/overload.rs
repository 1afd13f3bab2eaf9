//! The OVERLOAD frame, by which a gateway says that a delay is its own.
//!
//! Both ends would otherwise take it for a failing link. Their probes, rescues and retransmissions
//! are ten times the usual packets, which keeps the gateway overloaded after the cause has gone.

use std::time::Duration;

use super::packet::Packet;
use super::{Connection, Notice, Shared};
use crate::Side;
use crate::link::LinkId;
use crate::wire::Frame;

/// A reconnect storm overloads a gateway only for moments. After this long, it is full.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(5);

/// Passes a link's latest RTT sample to the worker's verdict.
pub(super) fn measure_headroom(shared: &mut Shared, link: LinkId) {
    let (now, link) = (shared.now, &mut shared.links[link]);
    if shared.side == Side::Server && !link.policy.backup {
        shared.headroom.record_sample(now, link);
        shared.review_headroom();
    }
}

impl Connection {
    /// Server: adds the frame to a packet that is sent anyway.
    pub(super) fn report_overload(
        &self,
        shared: &mut Shared,
        link: LinkId,
        packet: &mut Packet<'_>,
    ) {
        if shared.headroom.is_overloaded(shared.now) && packet.writer.position() > 0 {
            shared.links[link].overload.extend_period(shared.now);
            shared.stats.overload_packets += 1;
            if self.peer.overload_frame {
                packet.writer.put_frame(&Frame::Overload);
            }
        }
    }

    pub(super) fn handle_overload(&self, shared: &mut Shared) {
        let Some((peer, _)) = self.registration.peer else {
            return;
        };
        let links = shared.links.peers[peer].links.clone().into_iter();
        let durations = links.map(|link| shared.links[link].overload.extend_period(shared.now));
        if durations.max() > Some(MAX_OVERLOAD_DURATION) {
            shared.notices.push_back((self.handle, Notice::Draining));
        }
    }
}
