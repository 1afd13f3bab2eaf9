//! The deadline of each acknowledgment, and a server's [groups](crate::packet_space::AckGroups) of them.

use std::time::Duration;

use super::Acknowledger;
use crate::config::MAX_ACK_DELAY;
use crate::context::EndpointContext;
use crate::crypto::SHORT_PACKET_OVERHEAD;
use crate::path::Path;
use crate::wire::Writer;
use crate::{Class, Instant, PathId, Side};

/// A busy server lets this many times the requested number of packets share an acknowledgment.
const BATCH_THRESHOLD_FACTOR: u32 = 3;
/// A busy server's timers may be this late, which `max_ack_delay` includes (RFC 9000 section 18.2).
const BATCH_TIMER_DELAY: Duration = Duration::from_millis(4);
/// A busy server pads shorter payloads to this length, since a segmented message needs equal datagrams.
const BATCH_PAYLOAD_LENGTH: usize = 62;
/// A longer `realtime` payload is part of a backlog, whose packets follow each other closely.
const MAX_SAMPLE_LENGTH: usize = 1000;

impl Path {
    /// Whether the link's group sends the pending acknowledgment, so that the connection needs no timer.
    pub(crate) fn is_ack_left_to_group(&self, now: Instant) -> bool {
        self.ack.is_grouped && self.received.deadline() > now
    }
}

impl Acknowledger<'_> {
    /// Records a packet that the path at `index` has to acknowledge.
    #[inline]
    pub(crate) fn record_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        number: u64,
        is_ack_eliciting: bool,
        payload_length: usize,
    ) {
        let (now, Some(path)) = (context.now, self.paths.get_mut(index)) else {
            return;
        };
        let is_batching = self.owner.is_batching(context);
        let mut policy = self
            .frequency
            .get_policy(payload_length + SHORT_PACKET_OVERHEAD);
        if is_batching {
            policy.threshold *= BATCH_THRESHOLD_FACTOR;
        }
        if is_batching && policy.max_delay > MAX_ACK_DELAY {
            policy.max_delay -= BATCH_TIMER_DELAY;
        }
        if payload_length <= MAX_SAMPLE_LENGTH && self.streams.default_class() == Class::Realtime {
            // The next samples are too far apart to wait for three of them after a gap.
            policy.reordering = policy.reordering.min(1);
        }
        if context.side == Side::Client
            && payload_length > MAX_SAMPLE_LENGTH
            && (path.get_link(&context.links)).is_some_and(|link| !link.has_ack_budget(now))
        {
            (policy.threshold, policy.reordering) = (u32::MAX, 0);
        }
        let received = &mut path.received;
        let (previous_deadline, is_isolated) = (received.deadline(), received.is_isolated(now));
        if is_isolated {
            // The wait in the worker's queue counts as delay, so that a short queue causes no timeout.
            policy.max_delay -= context.overload.get_input_wait().min(policy.max_delay / 2);
        }
        received.insert(now, number, is_ack_eliciting, policy);
        received.record_payload_length(payload_length);
        let deadline = received.deadline();
        if !is_ack_eliciting || deadline <= now || context.side == Side::Client {
            return;
        }
        let Some(link) = path.link_id().filter(|_| deadline < previous_deadline) else {
            return;
        };
        let member = (self.owner.handle.slot, path.id());
        if std::mem::take(&mut path.ack.is_grouped) {
            context.ack_groups.remove_member(link, member);
        }
        if is_batching
            || (is_isolated
                && context
                    .links
                    .get(link)
                    .is_some_and(|link| link.members.len() > 1))
        {
            path.ack.is_grouped = true;
            context.ack_groups.add_member(link, deadline, member);
        }
    }

    /// Lets the link's waiting acknowledgments follow the packet in `writer` in the same segmented message.
    #[inline]
    pub(crate) fn join_group(
        &self,
        context: &mut EndpointContext,
        index: usize,
        writer: &mut Writer<'_>,
    ) {
        let length = writer.position();
        if length > 0
            && self.owner.is_batching(context)
            && let Some(path) = self.paths.get(index)
            && let Some(link) = path.link_id()
        {
            if path.policy().is_unrestricted() {
                let (_, number_length) = path.sent.peek_number();
                let padding = BATCH_PAYLOAD_LENGTH.saturating_sub(number_length + length);
                writer.pad(padding.min(writer.remaining()));
            }
            context.ack_groups.expire_early(link, context.now);
        }
    }

    /// The group of the path `id` has expired. Returns the path's index if that makes an acknowledgment due.
    #[inline]
    pub(crate) fn on_group_expired(&mut self, now: Instant, id: PathId) -> Option<usize> {
        let index = self.paths.find_index(id)?;
        let path = self.paths.get_mut(index)?;
        (std::mem::take(&mut path.ack.is_grouped) && path.received.is_pending()).then(|| {
            path.received.request_ack(now);
            index
        })
    }

    /// Makes all paths use their own timers, because a group's deadline may be later than a new policy allows.
    pub(crate) fn leave_groups(&mut self) {
        for path in self.paths.iter_mut() {
            path.ack.is_grouped = false;
        }
    }
}
