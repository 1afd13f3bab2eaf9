//! How often each end asks the other to acknowledge (ACK frequency sections 4 and 5).
//!
//! Acknowledgments take a third of a busy server's time. It therefore asks for a longer delay, and
//! our client answers by asking for the same. Both apply it only to small packets, since a flow of
//! large ones fills a queue while its feedback is late. A sender that depends on prompt feedback
//! keeps the usual interval with IMMEDIATE_ACK frames. See `journal/acknowledgment-delay.md`.

use std::time::Duration;

use super::Connection;
use super::establish::MIN_ACK_DELAY;
use crate::context::EndpointContext;
use crate::control::Control;
use crate::link::{Link, LinkHealth};
use crate::recovery::{AckDelay, AckPolicy, MAX_ACK_DELAY};
use crate::wire::Frame;
use crate::{ErrorCode, Side, TransportError};

/// Values of `max_ack_delay` from here on are invalid (RFC 9000 section 18.2).
const ACK_DELAY_LIMIT: Duration = Duration::from_millis(1 << 14);
/// With a smaller window, waiting for the peer's acknowledgment threshold would leave the link idle.
const SMALL_WINDOW_PACKETS: u64 = 40;
/// Unless the server is busy, a saturated uplink gets this many acknowledgments a second, each for at
/// least this many packets. Its window is then smaller, and so is its queue after a fall of the rate.
const SATURATED_ACK_RATE: u64 = 100;
const MIN_SATURATED_ACK_PACKETS: u64 = 5;
/// The `max_ack_delay` that a busy server and its clients request from each other.
const LONG_ACK_DELAY: Duration = Duration::from_millis(75);

impl Connection {
    /// How `max_delay` applies to this connection's packets, in either direction.
    pub(super) fn create_ack_delay(&self, max_delay: Duration) -> AckDelay {
        let is_long_delay_agreed =
            self.peer.fleet_extension && self.peer.ack_policy.max_delay == LONG_ACK_DELAY;
        AckDelay::new(max_delay, is_long_delay_agreed)
    }

    /// Requests `LONG_ACK_DELAY` once, and only from a Trenza peer, whose timers allow for it.
    pub(super) fn request_long_ack_delay(&mut self) {
        let peer = &mut self.peer;
        if peer.fleet_extension && peer.ack_frequency && peer.max_ack_delay < LONG_ACK_DELAY {
            peer.max_ack_delay = LONG_ACK_DELAY;
            self.control.push(Control::AckFrequency);
        }
    }

    pub(super) fn build_ack_frequency(&self) -> Frame<'static> {
        Frame::AckFrequency {
            sequence: (self.peer.max_ack_delay == LONG_ACK_DELAY).into(),
            threshold: AckPolicy::REQUESTED.threshold.into(),
            max_delay_us: self.peer.max_ack_delay.as_micros() as u64,
            reordering: AckPolicy::REQUESTED.reordering.into(),
        }
    }

    pub(super) fn handle_ack_frequency(
        &mut self,
        sequence: u64,
        threshold: u64,
        max_delay: Duration,
        reordering: u64,
    ) -> Result<(), TransportError> {
        if !(MIN_ACK_DELAY..ACK_DELAY_LIMIT).contains(&max_delay) {
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(format!(
                "requested max_ack_delay {max_delay:?} is outside {MIN_ACK_DELAY:?} to {ACK_DELAY_LIMIT:?}"
            )));
        }
        if sequence >= self.peer.next_ack_policy_sequence {
            self.peer.next_ack_policy_sequence = sequence + 1;
            let narrow = |value: u64| value.min(u16::MAX.into()) as u32;
            self.peer.ack_policy = AckPolicy {
                threshold: narrow(threshold),
                reordering: narrow(reordering),
                max_delay,
            };
            if max_delay == LONG_ACK_DELAY {
                self.request_long_ack_delay();
            }
            // The deadline of an ACK group may be later than `max_delay` allows, so the paths use their
            // own timers.
            self.paths
                .iter_mut()
                .for_each(|path| path.is_ack_grouped = false);
        }
        Ok(())
    }

    /// Whether the next packet with data on `link` should be acknowledged without delay.
    pub(super) fn needs_prompt_ack(&self, context: &EndpointContext, link: &Link) -> bool {
        let now = context.now;
        let (window, mtu) = (link.congestion.window(), u64::from(link.mtu.current()));
        let fills_window = link.congestion.bytes_in_flight() + 2 * mtu > window;
        let is_starved = fills_window
            && window < SMALL_WINDOW_PACKETS * mtu
            && link.feedback.bytes_since_immediate_ack() >= window / 4;
        let is_saturated = now - link.get_saturation_start() >= MAX_ACK_DELAY;
        let needs_feedback = if self.peer.max_ack_delay > MAX_ACK_DELAY {
            // A client treats IMMEDIATE_ACK as a stall probe and starts to probe its link. A server
            // therefore omits the frame when nothing else is in flight.
            let is_lone_message =
                context.side == Side::Server && link.congestion.bytes_in_flight() == 0;
            (self.has_single_link && !is_lone_message || fills_window || is_saturated)
                && now - link.feedback.last_prompt_packet() >= MAX_ACK_DELAY
        } else {
            let interval_bytes =
                (link.congestion.rate() / SATURATED_ACK_RATE).max(MIN_SATURATED_ACK_PACKETS * mtu);
            // A download's acknowledgments would take much of a slow uplink.
            context.side == Side::Client
                && is_saturated
                && link.feedback.bytes_since_immediate_ack() + mtu >= interval_bytes
        };
        is_starved || needs_feedback || link.health.state() == LinkHealth::Suspect
    }
}
