//! The vehicle's end of a tunnel, without I/O.

mod filter;
mod openings;
mod pool;
mod repeats;
mod uplink;

use std::sync::Arc;
use std::time::Duration;

use trenza_proto::Instant;

use self::filter::Filter;
use self::pool::Context;
pub use self::uplink::RealtimeStatus;
use self::uplink::Uplink;
use crate::counters::DropReason;
use crate::edge::Edge;
use crate::flow::{Direction, FlowKey, is_within};
use crate::fragments::Fragments;
use crate::io::{HubId, PacketWriter, StreamKey, StreamOpener};
use crate::options::VehicleOptions;
use crate::packet::reset::build_reset;
use crate::packet::{OwnedPacket, Packet};
use crate::stats::Stats;
use crate::wire::{self, Message};

/// The vehicle's end. It opens every stream, classifies the flows and filters what the hubs send.
pub struct Vehicle<O: StreamOpener> {
    options: VehicleOptions,
    edge: Edge,
    filter: Filter,
    uplink: Uplink<O>,
    outbound_fragments: Fragments,
    inbound_fragments: Fragments,
}

impl<O: StreamOpener> Vehicle<O> {
    /// How often to call [`handle_timeout`](Self::handle_timeout).
    pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

    /// An end without hubs.
    pub fn new(options: VehicleOptions, opener: O) -> Self {
        let edge = Edge::default();
        Self {
            uplink: Uplink::new(Context {
                opener,
                rules: options.rules.clone(),
                counters: Arc::clone(&edge.counters),
                next_stream_number: 0,
                realtime_bytes: 0,
                realtime_wait_time: None,
            }),
            options,
            edge,
            filter: Filter::default(),
            outbound_fragments: Fragments::default(),
            inbound_fragments: Fragments::default(),
        }
    }

    /// The opener that was passed to [`new`](Self::new).
    pub fn opener_mut(&mut self) -> &mut O {
        &mut self.uplink.context.opener
    }

    /// Replaces the options. Flows take their new class, and only those that are no longer allowed end. A TCP
    /// connection is reset at once if it has a stream, and otherwise at its next segment.
    pub fn set_options(
        &mut self,
        now: Instant,
        options: VehicleOptions,
        device: &mut impl PacketWriter,
    ) {
        self.filter.withdraw_unlisted(&options.inbound);
        self.uplink.context.rules = options.rules.clone();
        let is_allowed = |flow: &FlowKey| {
            is_within(&options.routes, flow.remote.0) && !self.filter.is_withdrawn(flow)
        };
        for reset in self.uplink.review_flows(is_allowed) {
            send_reset(now, reset, &mut self.uplink, &self.edge, device);
        }
        self.options = options;
    }

    /// Sets the hubs that have issued a session, best first. The streams to any other are reset.
    pub fn set_hubs(&mut self, now: Instant, hubs: &[HubId]) {
        self.uplink.set_hubs(now, hubs);
    }

    /// Sets the RTT of the slowest link in use, from which the queues of both ends get their length.
    pub fn set_rtt(&mut self, rtt: Duration) {
        self.uplink.set_rtt(rtt);
    }

    /// Takes the result of one read of the device, which starts with a `virtio_net_hdr`.
    pub fn handle_device_input(
        &mut self,
        now: Instant,
        input: &mut [u8],
        device: &mut impl PacketWriter,
    ) {
        let Some(packet) = self.edge.admit_input(now, input, device) else {
            return;
        };
        let counters = &self.edge.counters;
        if !is_within(&self.options.routes, packet.destination()) {
            return counters.record_drop(DropReason::ForbiddenDestination);
        }
        (self.outbound_fragments).resolve(now, packet, counters, |packet| {
            if let Err(reason) = self.filter.check_outbound(now, &packet) {
                if let Some(reset) = answer_withdrawn(&self.filter, &packet, Direction::Uplink) {
                    send_reset(now, reset, &mut self.uplink, &self.edge, device);
                }
                return counters.record_drop(reason);
            }
            self.uplink.send_packet(now, packet, &self.edge, device);
        });
    }

    /// Takes a datagram of the stream `key`.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        key: StreamKey,
        datagram: &mut [u8],
        device: &mut impl PacketWriter,
    ) {
        let counters = &self.edge.counters;
        let Ok((_, Message::Packet(packet))) = wire::decode(datagram) else {
            return counters.record_drop(DropReason::Malformed);
        };
        (self.inbound_fragments).resolve(now, packet, counters, |packet| {
            if let Err(reason) = self.filter.check_inbound(now, &packet, &self.options) {
                if let Some(reset) = answer_withdrawn(&self.filter, &packet, Direction::Downlink) {
                    send_reset(now, reset, &mut self.uplink, &self.edge, device);
                }
                return counters.record_drop(reason);
            }
            self.edge.deliver_packet(&packet, device);
            self.uplink.record_inbound(now, key, &packet);
        });
    }

    /// Forgets a stream that has failed. Its flow gets another one.
    pub fn handle_stream_end(&mut self, now: Instant, key: StreamKey) {
        self.uplink.remove_stream(now, key);
    }

    /// Does all work that depends on time. Also call it when the opener has a new session.
    pub fn handle_timeout(&mut self, now: Instant, device: &mut impl PacketWriter) {
        self.filter.remove_expired(now);
        self.outbound_fragments.remove_old(now, &self.edge.counters);
        self.inbound_fragments.remove_old(now, &self.edge.counters);
        self.uplink.handle_timeout(now, &self.edge, device);
    }

    /// Whether it has a hub, and that has not been silent for long.
    pub fn is_up(&self, now: Instant) -> bool {
        self.uplink.is_up(now)
    }

    /// How fresh the vehicle's `Realtime` flows are.
    pub fn get_realtime_status(&self, now: Instant) -> RealtimeStatus {
        self.uplink.get_realtime_status(now)
    }

    /// The present counters.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.edge.counters.take_snapshot();
        self.uplink.add_stats(&mut stats);
        stats
    }
}

/// The RST for the sender of a `packet` in `direction`, if its flow is withdrawn (RFC 9293 section 3.5.2).
fn answer_withdrawn(
    filter: &Filter,
    packet: &Packet,
    direction: Direction,
) -> Option<(Direction, OwnedPacket)> {
    let flow = packet.get_flow(direction);
    let tcp =
        (packet.headers.get_tcp()).filter(|tcp| !tcp.is_reset && filter.is_withdrawn(&flow))?;
    let reverse = match direction {
        Direction::Uplink => Direction::Downlink,
        Direction::Downlink => Direction::Uplink,
    };
    Some((reverse, build_reset(&flow, reverse, tcp.acknowledgment?)?))
}

fn send_reset<O: StreamOpener>(
    now: Instant,
    (direction, mut reset): (Direction, OwnedPacket),
    uplink: &mut Uplink<O>,
    edge: &Edge,
    device: &mut impl PacketWriter,
) {
    match direction {
        Direction::Uplink => uplink.send_packet(now, reset.as_packet(), edge, device),
        Direction::Downlink => edge.deliver_packet(&reset.as_packet(), device),
    }
}
