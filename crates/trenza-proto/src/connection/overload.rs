//! The OVERLOAD frame, by which a gateway limits uploads and says how much of a delay is its own.
//!
//! Both ends would otherwise take that for a failing link. Their probes and retransmissions
//! are ten times the usual packets, which keeps the gateway overloaded after the cause has gone.

use std::time::Duration;

use smallvec::SmallVec;

use super::Connection;
use crate::context::{EndpointContext, EndpointEvent};
use crate::link::LinkId;
use crate::overload::{MIN_BULK_RATE, MIN_CLIENT_COUNT};
use crate::packet::Packet;
use crate::wire::Frame;

/// A gateway that reports overload for longer than this is full. A reconnect storm ends sooner.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(5);

impl Connection {
    /// Server: adds the frame to a packet that is sent anyway.
    pub(super) fn report_overload(
        &self,
        context: &mut EndpointContext,
        link: LinkId,
        packet: &mut Packet<'_>,
    ) {
        let report = context.overload.get_report(context.now);
        let Some((queue_delay, bulk_rate)) = report.filter(|_| packet.writer.position() > 0) else {
            return;
        };
        let link = context.links.get_mut(link);
        let Some(link) = link.filter(|link| !link.overload.is_outside_queue()) else {
            return;
        };
        link.set_queue_delay(context.now, queue_delay);
        link.set_bulk_limit(context.now, bulk_rate);
        context.stats.overload_packets += 1;
        if self.peer.overload_frame {
            packet.writer.put_frame(&Frame::Overload {
                queue_delay_ms: queue_delay.as_millis() as u64,
                bulk_rate,
            });
        }
    }

    /// Server: flow control slows the uploads that OVERLOAD cannot. It takes effect only once the
    /// sender has used its credit.
    pub(super) fn must_withhold_credit(&self, context: &EndpointContext) -> bool {
        context.load.is_overloaded(context.now)
            && (!self.peer.overload_frame || context.links.peers.len() < MIN_CLIENT_COUNT)
    }

    pub(super) fn handle_overload(
        &self,
        context: &mut EndpointContext,
        queue_delay: Duration,
        bulk_rate: u64,
    ) {
        let Some((peer, _)) = self.registration.peer else {
            return;
        };
        if !(context.links.list_peer_links(peer))
            .any(|link| link.overload.was_recently_severe(context.now))
        {
            presume_queue_at_all_gateways(context, queue_delay);
        }
        let is_full = !queue_delay.is_zero() && bulk_rate <= MIN_BULK_RATE;
        for link in context.links.list_peer_link_ids(peer) {
            let Some(link) = context.links.get_mut(link) else {
                continue;
            };
            link.set_queue_delay(context.now, queue_delay);
            link.set_bulk_limit(context.now, bulk_rate);
            if is_full && link.overload.extend_full_period(context.now) > MAX_OVERLOAD_DURATION {
                context
                    .endpoint_events
                    .push_back((self.handle, EndpointEvent::Draining));
            }
        }
    }
}

/// Client: a NAT's reboot overloads all gateways at once, and a standby would report that only in answer
/// to the hedges. Reports count for all gateways up to the first severe one. Later ones do not, so that
/// an idle gateway can take load from a full one.
fn presume_queue_at_all_gateways(context: &mut EndpointContext, queue_delay: Duration) {
    let ids: SmallVec<[_; 8]> = context.links.iter().map(|(id, _)| id).collect();
    for id in ids {
        if let Some(link) = context.links.get_mut(id)
            && link.overload.get_queue_delay(context.now) < queue_delay
        {
            link.presume_queue_delay(context.now, queue_delay);
        }
    }
}
