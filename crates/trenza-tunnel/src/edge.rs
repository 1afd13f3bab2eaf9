//! The steps at the device that both ends of a tunnel share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use etherparse::IpNumber;
use trenza_proto::Instant;

use crate::counters::{Counters, DropReason};
use crate::flow::is_link_scoped;
use crate::io::PacketWriter;
use crate::packet::icmp::{Refusal, build_error};
use crate::packet::{Headers, Packet, VIRTIO_HEADER_LENGTH};

/// The rate of ICMP errors is limited (RFC 4443 section 2.4) to one in this time, with a burst of 100.
const ERROR_INTERVAL: Duration = Duration::from_millis(1);
const ERROR_BURST: u32 = 100;

#[derive(Debug, Default)]
pub(crate) struct Edge {
    pub counters: Arc<Counters>,
    /// The time in nanoseconds at which the errors that were sent so far are paid for.
    error_time: AtomicU64,
}

impl Edge {
    /// Returns the packet of one read of the device, unless it cannot enter the tunnel.
    pub fn admit_input<'a>(
        &self,
        now: Instant,
        input: &'a mut [u8],
        device: &mut impl PacketWriter,
    ) -> Option<Packet<'a>> {
        let Ok(mut packet) = Packet::parse_device_input(input) else {
            self.counters.record_drop(DropReason::Malformed);
            return None;
        };
        if is_link_scoped(packet.destination()) {
            return None;
        }
        if packet.is_too_big() {
            self.refuse_packet(now, &packet, Refusal::TooBig, device);
            return None;
        }
        packet.clamp_mss();
        Some(packet)
    }

    /// Counts a read of the device that is older than a datagram's deadline as expired, unless it is TCP.
    pub fn expire_input(&self, input: &[u8]) -> bool {
        let headers = Headers::parse(input.get(VIRTIO_HEADER_LENGTH..).unwrap_or_default());
        let is_expired = headers.is_ok_and(|headers| IpNumber(headers.protocol) != IpNumber::TCP);
        (self.counters).record_drops(DropReason::Expired, is_expired.into());
        is_expired
    }

    pub fn deliver_packet(&self, packet: &Packet, device: &mut impl PacketWriter) {
        match device.write_packet(&packet.encode_virtio_header(), packet.bytes()) {
            true => self.counters.received.record_packet(packet),
            false => self.counters.record_drop(DropReason::Device),
        }
    }

    /// Counts a packet from the device as dropped, and tells its sender why.
    pub fn refuse_packet(
        &self,
        now: Instant,
        packet: &Packet,
        refusal: Refusal,
        device: &mut impl PacketWriter,
    ) {
        self.counters.record_drop(match refusal {
            Refusal::Unreachable | Refusal::NoRoute => DropReason::Unreachable,
            Refusal::TooBig => DropReason::TooBig,
        });
        // The other end may regard the connection as open, and an error for a SYN-ACK would abort it.
        let is_open = packet.headers.get_tcp().is_some_and(|tcp| !tcp.is_opening);
        if is_open && matches!(refusal, Refusal::Unreachable) {
            return;
        }
        let spend = |time| {
            let time = Instant::from_nanos(time).max(now) + ERROR_INTERVAL;
            (time - now <= ERROR_BURST * ERROR_INTERVAL).then_some(time.as_nanos())
        };
        if self
            .error_time
            .fetch_update(Relaxed, Relaxed, spend)
            .is_ok()
            && let Some(error) = build_error(packet, refusal)
        {
            device.write_packet(&[0; VIRTIO_HEADER_LENGTH], &error);
        }
    }
}
