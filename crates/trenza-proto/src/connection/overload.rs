//! The OVERLOAD frame, by which a gateway limits uploads and says how much of a delay is its own.
//!
//! Both ends would otherwise take that for a failing link. Their probes and retransmissions
//! are ten times the usual packets, which keeps the gateway overloaded after the cause has gone.

use std::time::Duration;

use smallvec::SmallVec;

use super::Connection;
use crate::context::{EndpointContext, EndpointEvent};
use crate::link::{LinkId, PeerId};
use crate::overload::{InputQueue, MIN_BULK_RATE, MIN_CLIENT_COUNT, Report};
use crate::packet::Packet;
use crate::wire::Frame;

/// A gateway that reports overload for longer than this is full. A reconnect storm ends sooner.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// Packets per second of one client's `realtime` connections, while the feed queue is delayed. A feed
/// with a sample every 20 ms on two links needs about 120.
const MAX_FEED_PACKET_RATE: u64 = 300;

impl Connection {
    /// Server: whether a packet is dropped unread, because its client takes too much of a delayed feed queue.
    pub(crate) fn exceeds_feed_rate(&self, context: &EndpointContext) -> bool {
        (self.find_policed_peer(context))
            .and_then(|peer| context.links.peers.get(peer))
            .is_some_and(|peer| !peer.feed_limit.is_available(context.now))
    }

    /// Server: counts a new, authenticated packet. Forgeries and copies must not use up a client's rate.
    pub(super) fn charge_feed_packet(&self, context: &mut EndpointContext) {
        if let Some(peer) = self.find_policed_peer(context)
            && let Some(peer) = context.links.peers.get_mut(peer)
        {
            peer.feed_limit.spend(context.now, 1, MAX_FEED_PACKET_RATE);
        }
    }

    fn find_policed_peer(&self, context: &EndpointContext) -> Option<PeerId> {
        let is_policed = context.overload.is_queue_delayed(InputQueue::Feed)
            && self.registration.uses_feed_queue
            && self.registration.has_feed_limit;
        is_policed.then(|| Some(self.registration.peer?.0))?
    }

    /// Server: adds the frame to a packet that is sent anyway.
    pub(super) fn report_overload(
        &self,
        context: &mut EndpointContext,
        link: LinkId,
        packet: &mut Packet<'_>,
    ) {
        let link = context.links.get_mut(link);
        let Some(link) = link.filter(|_| packet.writer.position() > 0) else {
            return;
        };
        let Some(Report {
            queue_delay,
            bulk_rate,
        }) = context.overload.get_report(context.now, &link.meter)
        else {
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

    /// Whether the gateway reports an overload at present.
    pub(super) fn has_overload_report(&self, context: &EndpointContext) -> bool {
        self.registration.peer.is_some_and(|(peer, _)| {
            (context.links.list_peer_links(peer))
                .any(|link| link.overload.has_report_beyond(context.now))
        })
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
        if !self.has_overload_report(context) {
            (context.endpoint_events).push_back((self.handle, EndpointEvent::Overloaded));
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
