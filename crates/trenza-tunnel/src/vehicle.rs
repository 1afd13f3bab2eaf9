//! The vehicle's end of a tunnel, without I/O.

mod connections;
mod feed;
mod filter;
mod pool;
mod probes;
mod recovery;
mod repeats;
mod uplink;

use std::sync::Arc;
use std::time::Duration;

use trenza_proto::{Class, Instant};

pub use self::connections::SavedEntry;
pub use self::feed::ServiceFault;
use self::filter::{Filter, Verdict};
use self::pool::Context;
use self::probes::Probes;
pub(crate) use self::recovery::CHECK_TIMEOUT;
use self::recovery::{Recovery, Request};
pub use self::uplink::RealtimeStatus;
use self::uplink::Uplink;
use crate::counters::{Counters, DropReason};
use crate::edge::Edge;
use crate::flow::{Direction, FlowKey, is_within};
use crate::fragments::Fragments;
use crate::io::{HubId, PacketWriter, StreamKey, StreamOpener};
use crate::options::VehicleOptions;
use crate::packet::reset::build_reset;
use crate::packet::{OwnedPacket, Packet, Transport, VIRTIO_HEADER_LENGTH};
use crate::stats::Stats;
use crate::wire::{self, FormerConnection, Message};

/// The vehicle's end. It opens every stream, classifies the flows and filters what the hubs send.
pub struct Vehicle<O: StreamOpener> {
    flows: Flows<O>,
    counters: Arc<Counters>,
    outbound_fragments: Fragments,
    inbound_fragments: Fragments,
}

/// What handles the packets whose transport header is known.
struct Flows<O: StreamOpener> {
    options: VehicleOptions,
    edge: Edge,
    filter: Filter,
    probes: Probes,
    recovery: Recovery,
    uplink: Uplink<O>,
}

impl<O: StreamOpener> Vehicle<O> {
    /// How often to call [`handle_timeout`](Self::handle_timeout).
    pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

    /// An end without hubs.
    pub fn new(options: VehicleOptions, opener: O) -> Self {
        let edge = Edge::default();
        let counters = Arc::clone(&edge.counters);
        let flows = Flows {
            uplink: Uplink::new(Context {
                opener,
                rules: options.rules.clone(),
                counters: Arc::clone(&edge.counters),
                next_stream_number: 0,
                realtime_bytes: 0,
                realtime_wait_time: None,
                feed: Default::default(),
                stall_times: Default::default(),
            }),
            options,
            edge,
            filter: Filter::default(),
            probes: Probes::default(),
            recovery: Recovery::default(),
        };
        Self {
            flows,
            counters,
            outbound_fragments: Fragments::default(),
            inbound_fragments: Fragments::default(),
        }
    }

    /// The opener that was passed to [`new`](Self::new).
    pub fn opener_mut(&mut self) -> &mut O {
        &mut self.flows.uplink.context.opener
    }

    /// Replaces the options. Flows take their new class, and only those that are no longer allowed end. A TCP
    /// connection is reset at once, or at its next segment if it has had none since the start.
    pub fn set_options(
        &mut self,
        now: Instant,
        options: VehicleOptions,
        device: &mut impl PacketWriter,
    ) {
        let Flows { filter, uplink, .. } = &mut self.flows;
        let resets = filter.connections.withdraw_connections(&options);
        uplink.context.rules = options.rules.clone();
        uplink.review_flows(|flow| filter.connections.is_withdrawn(flow));
        for reset in resets {
            self.flows.send_reset(now, reset, device);
        }
        self.flows.options = options;
    }

    /// Takes what [`list_entries`](Self::list_entries) has returned to an earlier process, or `None` if that is lost.
    /// Its connections then continue, and those that the backend has opened end with their entry in `inbound`.
    pub fn restore_entries(&mut self, now: Instant, entries: Option<&[SavedEntry]>) {
        let connections = &mut self.flows.filter.connections;
        let Some(entries) = entries else {
            return connections.record_lost_entries(now, Duration::MAX);
        };
        for (flow, backend) in connections.restore_entries(now, entries) {
            let earlier_numbers = Vec::new();
            let connection = FormerConnection {
                flow,
                backend,
                earlier_numbers,
            };
            self.flows.restore_connection(now, connection, false);
        }
    }

    /// The ports that have accepted a connection through the tunnel, and the latest connections that are open.
    pub fn list_entries(&self) -> Vec<SavedEntry> {
        (self.flows.filter.connections).list_entries(self.flows.recovery.list_connections())
    }

    /// Those entries, if there has been a new port or a new feed since the last call.
    pub fn take_changed_entries(&mut self) -> Option<Vec<SavedEntry>> {
        let has_changed = std::mem::take(&mut self.flows.filter.connections.has_unsaved_entry);
        has_changed.then(|| self.list_entries())
    }

    /// Sets the hubs that have issued a session, best first. The streams to any other are reset.
    pub fn set_hubs(&mut self, now: Instant, hubs: &[HubId]) {
        if self.flows.uplink.set_hubs(now, hubs) {
            self.flows.recovery.restart_probes(now);
        }
    }

    /// Sets the RTT of the slowest link in use, from which the queues of both ends get their length.
    pub fn set_rtt(&mut self, rtt: Duration) {
        self.flows.uplink.set_rtt(rtt);
    }

    /// Sets the RTT of the slowest link that a probe may take, from which the timeouts for a hub follow. Until the
    /// first call, that of [`set_rtt`](Self::set_rtt) applies.
    pub fn set_probe_rtt(&mut self, rtt: Duration) {
        self.flows.uplink.probe_rtt = Some(rtt);
    }

    /// Sets the classes that no working link carries. The tunnel's own messages use another, and after 15 s their
    /// new connections are refused.
    pub fn set_stalled_classes(&mut self, now: Instant, classes: &[Class]) {
        self.flows.uplink.set_stalled_classes(now, classes);
    }

    pub(crate) fn edge(&self) -> &Edge {
        &self.flows.edge
    }

    /// Takes the result of one read of the device, which starts with a `virtio_net_hdr`.
    pub fn handle_device_input(
        &mut self,
        now: Instant,
        input: &mut [u8],
        device: &mut impl PacketWriter,
    ) {
        let Some(packet) = self.flows.edge.admit_input(now, input, device) else {
            return;
        };
        if !is_within(&self.flows.options.routes, packet.destination()) {
            return self.counters.record_drop(DropReason::ForbiddenDestination);
        }
        (self.outbound_fragments).resolve(now, packet, &self.counters, |packet| {
            self.flows.handle_outbound(now, packet, device)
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
        let packet = match wire::decode(datagram) {
            Ok((_, Message::Packet(packet))) => packet,
            Ok((_, Message::Connection(connection))) => {
                let flow = connection.flow;
                self.flows.restore_connection(now, connection, true);
                return self.flows.release_segments(now, flow, device);
            }
            Ok((_, Message::Binding(flow))) => {
                return self.flows.restore_service(now, flow, device);
            }
            _ => return self.counters.record_drop(DropReason::Malformed),
        };
        (self.inbound_fragments).resolve(now, packet, &self.counters, |packet| {
            self.flows.handle_inbound(now, key, packet, device)
        });
    }

    /// Forgets a stream that has failed. Its flow gets another one.
    pub fn handle_stream_end(&mut self, now: Instant, key: StreamKey) {
        self.flows.uplink.remove_stream(now, key);
    }

    /// Does all work that depends on time. Also call it when the opener has a new session.
    pub fn handle_timeout(&mut self, now: Instant, device: &mut impl PacketWriter) {
        self.flows.filter.remove_expired(now);
        self.flows.probes.remove_old(now, &self.counters);
        write_own_packets(&mut self.flows.probes.take_probes(now), device);
        self.outbound_fragments.remove_old(now, &self.counters);
        self.inbound_fragments.remove_old(now, &self.counters);
        self.flows.uplink.handle_timeout(now);
        // Its ICMP errors must precede the ACKs that wait.
        self.flows.check_connections(now, device);
        (self.flows.uplink).send_waiting(now, &self.flows.edge, device);
    }

    /// Whether it has a hub, and neither that nor all links have been silent for long.
    pub fn is_up(&self, now: Instant) -> bool {
        self.flows.uplink.is_up(now)
    }

    /// How fresh the vehicle's `Realtime` flows are.
    pub fn get_realtime_status(&self, now: Instant) -> RealtimeStatus {
        self.flows.uplink.get_realtime_status(now)
    }

    /// The present counters.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.counters.take_snapshot();
        self.flows.uplink.add_stats(&mut stats);
        stats
    }
}

impl<O: StreamOpener> Flows<O> {
    fn handle_outbound(&mut self, now: Instant, packet: Packet, device: &mut impl PacketWriter) {
        let held_segments = self.probes.take_segments(&packet);
        let flow = packet.get_flow(Direction::Uplink);
        if let Some(tcp) = (packet.headers.get_tcp()).filter(|tcp| tcp.is_reset || tcp.is_syn) {
            // A router's NAT or firewall may answer the tunnel's own probe like this, although the connection lives.
            let is_answer = tcp.is_reset && tcp.acknowledgment.is_none();
            if is_answer
                && self.recovery.record_refusal(now, &flow)
                && !self.probes.holds_data(&packet)
            {
                return;
            }
            self.recovery.remove_check(&flow);
        }
        match self.filter.check_outbound(now, &packet, &self.options) {
            Verdict::Pass => self.uplink.send_packet(now, packet, &self.edge, device),
            Verdict::Ignore
                if self.probes.holds_data(&packet) && self.filter.connections.has_server(&flow) =>
            {
                self.uplink.send_packet(now, packet, &self.edge, device)
            }
            Verdict::Ignore => {}
            _ => self.reset_sender(now, &packet, Direction::Uplink, device),
        }
        for (key, mut segment) in held_segments {
            self.handle_inbound(now, key, segment.as_packet(), device);
        }
    }

    fn handle_inbound(
        &mut self,
        now: Instant,
        key: StreamKey,
        mut packet: Packet,
        device: &mut impl PacketWriter,
    ) {
        let counters = &self.edge.counters;
        if self.recovery.delays_segment(now, &packet) {
            self.probes
                .hold_segment(now, key, (&packet, false), counters);
            return;
        }
        if let Some(timestamp) = self.filter.connections.find_later_timestamp(&packet) {
            packet.set_timestamp(timestamp);
        }
        let [uplink_request, mut request] =
            (self.recovery).answer_check(&packet, &self.filter.connections);
        match self.filter.check_inbound(now, &packet, &self.options) {
            Verdict::Pass => {
                // `rp_filter` would drop the error, on which path MTU discovery depends. A traceroute needs its source.
                if is_ipv4_unreachable(&packet) && !is_within(&self.options.routes, packet.source())
                {
                    packet.replace_error_source();
                }
                write_own_packets(&mut request.errors, device);
                self.edge.deliver_packet(&packet, device);
                write_own_packets(&mut request.segments, device);
                self.uplink.record_inbound(now, key, &packet);
                send_request(now, &mut self.uplink, uplink_request);
            }
            Verdict::Ignore => {}
            Verdict::Drop(reason) => counters.record_drop(reason),
            Verdict::Reset => self.reset_sender(now, &packet, Direction::Downlink, device),
            Verdict::Hold { needs_probe } => {
                let segment = (&packet, needs_probe);
                let mut probe = self.probes.hold_segment(now, key, segment, counters);
                write_own_packets(probe.as_mut_slice(), device);
            }
        }
    }

    fn release_segments(&mut self, now: Instant, flow: FlowKey, device: &mut impl PacketWriter) {
        for (key, mut segment) in self.probes.take_matching(|other| *other == flow) {
            self.handle_inbound(now, key, segment.as_packet(), device);
        }
    }

    /// Takes a server to which an earlier process has connected the device of `flow`.
    fn restore_service(&mut self, now: Instant, flow: FlowKey, device: &mut impl PacketWriter) {
        if self.filter.connections.has_server(&flow) {
            return;
        }
        self.filter.connections.insert_service(&flow, false);
        let matches =
            |other: &FlowKey| (other.local.0, other.remote) == (flow.local.0, flow.remote);
        for (key, mut segment) in self.probes.take_matching(matches) {
            self.handle_inbound(now, key, segment.as_packet(), device);
        }
    }

    /// Takes a connection that an earlier process has had, unless this one has seen it open.
    fn restore_connection(&mut self, now: Instant, former: FormerConnection, is_from_hub: bool) {
        let (connections, flow) = (&mut self.filter.connections, former.flow);
        if is_within(&self.options.routes, flow.remote.0)
            && (connections.find_connection(&flow)).is_none_or(|each| each.is_inferred)
        {
            connections.record_former(&flow, former.backend.dscp, &self.options);
            self.recovery.restore_connection(now, former, is_from_hub);
        }
    }

    fn check_connections(&mut self, now: Instant, device: &mut impl PacketWriter) {
        let (connections, uplink) = (&mut self.filter.connections, &mut self.uplink);
        connections.scan_feeds(now, |flow, dscp| {
            uplink.context.find_class(flow, dscp) == Some(Class::Realtime)
        });
        for flow in std::mem::take(&mut uplink.interrupted_flows) {
            if let Some(connection) = connections.find_connection(&flow) {
                self.recovery.check_connection(now, flow, connection);
            }
        }
        let rtt = uplink.get_rtt();
        (self.recovery).send_probes(now, rtt, connections, |flow, direction, build_request| {
            if direction == Direction::Downlink {
                write_own_packets(&mut build_request().segments, device);
                return true;
            }
            uplink.may_probe(flow) && send_request(now, uplink, build_request())
        });
        for flow in self.recovery.end_delays(now) {
            self.release_segments(now, flow, device);
        }
    }

    /// Drops a `packet` in `direction`, and answers it with a RST (RFC 9293 section 3.5.2).
    fn reset_sender(
        &mut self,
        now: Instant,
        packet: &Packet,
        direction: Direction,
        device: &mut impl PacketWriter,
    ) {
        self.edge.counters.record_drop(DropReason::Filtered);
        let reverse = direction.reverse();
        if let Some(tcp) = packet.headers.get_tcp().filter(|tcp| !tcp.is_reset)
            && let Some(sequence) = tcp.acknowledgment
            && let Some(reset) = build_reset(&packet.get_flow(direction), reverse, sequence)
        {
            self.send_reset(now, (reverse, reset), device);
        }
    }

    fn send_reset(
        &mut self,
        now: Instant,
        (direction, mut reset): (Direction, OwnedPacket),
        device: &mut impl PacketWriter,
    ) {
        match direction {
            Direction::Uplink => {
                (self.uplink).send_packet(now, reset.as_packet(), &self.edge, device)
            }
            Direction::Downlink => self.edge.deliver_packet(&reset.as_packet(), device),
        }
    }
}

/// Writes `packets` that the tunnel has built, and that so count as no traffic.
fn write_own_packets(packets: &mut [OwnedPacket], device: &mut impl PacketWriter) {
    for packet in packets {
        device.write_packet(&[0; VIRTIO_HEADER_LENGTH], packet.as_packet().bytes());
    }
}

/// Returns whether there is a stream for it.
fn send_request(now: Instant, uplink: &mut Uplink<impl StreamOpener>, request: Request) -> bool {
    let Request {
        mut errors,
        mut segments,
    } = request;
    (segments.iter_mut())
        .all(|segment| uplink.send_own(now, std::mem::take(&mut errors), segment.as_packet()))
}

fn is_ipv4_unreachable(packet: &Packet) -> bool {
    matches!(packet.headers.transport, Transport::IcmpError(_))
        && packet.source().is_ipv4()
        && packet.bytes().get(packet.headers.transport_offset)
            == Some(&etherparse::icmpv4::TYPE_DEST_UNREACH)
}
