//! How often each end asks the other to acknowledge (ACK frequency sections 4 and 5).
//!
//! Acknowledgments take a third of a busy server's time. It therefore asks for a longer delay, and
//! our client answers by asking for the same. Both apply it only to small packets, since a flow of
//! large ones fills a queue while its feedback is late. A sender that depends on prompt feedback
//! keeps the usual interval with IMMEDIATE_ACK frames. See `journal/acknowledgment-delay.md`.

use std::time::Duration;

use crate::config::MAX_ACK_DELAY;
use crate::context::EndpointContext;
use crate::control::{Control, ControlQueue};
use crate::link::{Link, LinkHealth, ProbeRole};
use crate::packet_space::AckPolicy;
use crate::path::AckDelay;
use crate::wire::{Frame, TransportParameters};
use crate::{ErrorCode, Side, TransportError};

/// Our `min_ack_delay`.
pub(crate) const MIN_ACK_DELAY: Duration = Duration::from_millis(1);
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
/// With samples 20 ms apart, a feed beside a standby gateway is acknowledged every 40 ms.
const LIVENESS_ACK_INTERVAL: Duration = Duration::from_millis(35);

/// What both ends of one connection have requested.
pub(crate) struct AckFrequency {
    is_supported: bool,
    has_fleet_extension: bool,
    /// Not a `Duration`, which would move `Connection` to the allocator's next size class.
    peer_max_delay_ms: u32,
    /// What the peer has requested from us.
    policy: AckPolicy,
    next_policy_sequence: u64,
}

impl Default for AckFrequency {
    fn default() -> Self {
        Self {
            is_supported: false,
            has_fleet_extension: false,
            peer_max_delay_ms: MAX_ACK_DELAY.as_millis() as u32,
            policy: AckPolicy::DEFAULT,
            next_policy_sequence: 0,
        }
    }
}

impl AckFrequency {
    /// The initial state with a peer that has sent `parameters`.
    pub(crate) fn new(parameters: &TransportParameters) -> Self {
        Self {
            is_supported: parameters.min_ack_delay.is_some(),
            has_fleet_extension: parameters.fleet_extension,
            peer_max_delay_ms: parameters.max_ack_delay as u32,
            ..Self::default()
        }
    }

    /// Whether the peer accepts ACK_FREQUENCY and IMMEDIATE_ACK frames.
    pub(crate) fn is_supported(&self) -> bool {
        self.is_supported
    }

    /// The peer's `max_ack_delay`.
    pub(crate) fn peer_max_delay(&self) -> Duration {
        Duration::from_millis(self.peer_max_delay_ms.into())
    }

    /// How long the peer may delay its acknowledgments.
    pub(crate) fn peer_ack_delay(&self) -> AckDelay {
        self.create_ack_delay(self.peer_max_delay())
    }

    /// When we acknowledge a received packet of `size` bytes.
    pub(super) fn get_policy(&self, size: usize) -> AckPolicy {
        let max_delay = self
            .create_ack_delay(self.policy.max_delay)
            .get_for_size(size);
        AckPolicy {
            max_delay,
            ..self.policy
        }
    }

    fn create_ack_delay(&self, max_delay: Duration) -> AckDelay {
        let is_long_delay_agreed =
            self.has_fleet_extension && self.policy.max_delay == LONG_ACK_DELAY;
        AckDelay::new(max_delay, is_long_delay_agreed)
    }

    /// Requests `LONG_ACK_DELAY` once, and only from a Trenza peer, whose timers allow for it.
    pub(crate) fn request_long_delay(&mut self, control: &mut ControlQueue) {
        if self.has_fleet_extension && self.is_supported && self.peer_max_delay() < LONG_ACK_DELAY {
            self.peer_max_delay_ms = LONG_ACK_DELAY.as_millis() as u32;
            control.push(Control::AckFrequency);
        }
    }

    pub(crate) fn build_frame(&self) -> Frame<'static> {
        Frame::AckFrequency {
            sequence: (self.peer_max_delay() == LONG_ACK_DELAY).into(),
            threshold: AckPolicy::REQUESTED.threshold.into(),
            max_delay_us: self.peer_max_delay().as_micros() as u64,
            reordering: AckPolicy::REQUESTED.reordering.into(),
        }
    }

    /// Handles the fields of an ACK_FREQUENCY frame. Returns false if a later frame has overtaken it.
    pub(crate) fn handle_frame(
        &mut self,
        sequence: u64,
        threshold: u64,
        max_delay: Duration,
        reordering: u64,
        control: &mut ControlQueue,
    ) -> Result<bool, TransportError> {
        if !(MIN_ACK_DELAY..ACK_DELAY_LIMIT).contains(&max_delay) {
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(format!(
                "requested max_ack_delay {max_delay:?} is outside {MIN_ACK_DELAY:?} to {ACK_DELAY_LIMIT:?}"
            )));
        }
        if sequence < self.next_policy_sequence {
            return Ok(false);
        }
        self.next_policy_sequence = sequence + 1;
        let narrow = |value: u64| value.min(u16::MAX.into()) as u32;
        self.policy = AckPolicy {
            threshold: narrow(threshold),
            reordering: narrow(reordering),
            max_delay,
        };
        if max_delay == LONG_ACK_DELAY {
            self.request_long_delay(control);
        }
        Ok(true)
    }

    /// Whether the next packet with data on `link` should be acknowledged without delay.
    pub(crate) fn needs_prompt_ack(
        &self,
        context: &EndpointContext,
        link: &Link,
        has_single_link: bool,
    ) -> bool {
        let now = context.now;
        let (window, mtu) = (link.congestion.window(), u64::from(link.mtu.current()));
        let fills_window = link.congestion.bytes_in_flight() + 2 * mtu > window;
        let is_starved = fills_window
            && window < SMALL_WINDOW_PACKETS * mtu
            && link.feedback.bytes_since_immediate_ack() >= window / 4;
        let is_saturated = now - link.get_saturation_start() >= MAX_ACK_DELAY;
        let needs_feedback = if self.peer_max_delay() > MAX_ACK_DELAY {
            // A client treats IMMEDIATE_ACK as a stall probe and starts to probe its link. A server
            // therefore omits the frame when nothing else is in flight.
            let is_lone_message =
                context.side == Side::Server && link.congestion.bytes_in_flight() == 0;
            (has_single_link && !is_lone_message || fills_window || is_saturated)
                && now - link.feedback.last_prompt_packet() >= MAX_ACK_DELAY
                || needs_liveness_ack(context, link)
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

/// Hedging suspects a silent gateway, so a client with a second gateway does not accept the long delay on
/// its feed's fastest link. Large packets on that link make this unnecessary.
fn needs_liveness_ack(context: &EndpointContext, link: &Link) -> bool {
    link.probe_role() == ProbeRole::Client
        && context.now - link.feedback.last_prompt_packet() >= LIVENESS_ACK_INTERVAL
        && link.queue.carries_realtime(context.now)
        && (context.links.peers.iter())
            .any(|(id, peer)| id != link.peer() && !peer.members.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frequency(fleet_extension: bool) -> AckFrequency {
        AckFrequency::new(&TransportParameters {
            min_ack_delay: Some(1000),
            fleet_extension,
            ..TransportParameters::default()
        })
    }

    #[test]
    fn long_delay_is_requested_in_return_only_from_a_trenza_peer() {
        for is_trenza in [false, true] {
            let (mut frequency, mut control) =
                (create_frequency(is_trenza), ControlQueue::default());
            assert!(
                frequency
                    .handle_frame(1, 2, LONG_ACK_DELAY, 1, &mut control)
                    .unwrap()
            );
            assert_eq!(control.front(), is_trenza.then_some(Control::AckFrequency));
            assert_eq!(frequency.get_policy(100).max_delay, LONG_ACK_DELAY);
            assert_eq!(
                frequency.get_policy(1200).max_delay == MAX_ACK_DELAY,
                is_trenza
            );
        }
    }

    #[test]
    fn reordered_and_invalid_frames_do_not_change_the_policy() {
        let (mut frequency, mut control) = (create_frequency(true), ControlQueue::default());
        let mut handle_frame = |sequence, delay| {
            frequency
                .handle_frame(sequence, 2, delay, 1, &mut control)
                .ok()
        };
        assert_eq!(handle_frame(5, MIN_ACK_DELAY), Some(true));
        assert_eq!(handle_frame(5, MAX_ACK_DELAY), Some(false));
        assert_eq!(handle_frame(6, ACK_DELAY_LIMIT), None);
        assert_eq!(frequency.get_policy(100).max_delay, MIN_ACK_DELAY);
    }
}
