//! Segmentation, checksums and the MTU.

use etherparse::checksum::Sum16BitWords;
use etherparse::{PacketHeaders, TcpOptionElement};
use proptest::prelude::*;

use crate::direct::Testbed;
use crate::packets::*;

/// What the device returns for `packet` with a checksum at `checksum_offset` and this `segment_size`.
fn build_segmented_input(packet: &[u8], checksum_offset: u16, segment_size: u16) -> Vec<u8> {
    let fields = [
        0,
        segment_size,
        get_ip_length(packet) as u16,
        checksum_offset,
    ];
    let header = [1, 1]
        .into_iter()
        .chain(fields.into_iter().flat_map(u16::to_ne_bytes));
    header.chain(packet.iter().copied()).collect()
}

/// Completes a partial checksum as the kernel does, and returns the segment size too.
fn complete_checksum((header, mut packet): ([u8; 10], Vec<u8>)) -> (usize, Vec<u8>) {
    let [size, start, offset] =
        [4, 6, 8].map(|index| usize::from(u16::from_ne_bytes([header[index], header[index + 1]])));
    if header[0] == 1 {
        let checksum = Sum16BitWords::new()
            .add_slice(&packet[start..])
            .ones_complement();
        packet[start + offset..][..2].copy_from_slice(&checksum.to_ne_bytes());
    }
    (size, packet)
}

/// Gives the IPv4 packet of a segment the identification that follows from its `index`.
fn set_identification(mut packet: Vec<u8>, index: usize) -> Vec<u8> {
    if get_ip_length(&packet) == 20 {
        packet[4..6].copy_from_slice(&(index as u16).to_be_bytes());
        update_ipv4_checksum(&mut packet);
    }
    packet
}

proptest! {
    #![proptest_config(crate::properties::build_config())]

    #[test]
    fn the_parts_of_a_segmented_tcp_packet_equal_separately_built_ones(
        family in 0..2usize,
        port in prop::sample::select(vec![FEED_PORT, BULK_PORT]),
        sequence: u32,
        size in 100..1440usize,
        length in 1441..20_000usize,
    ) {
        let (mut testbed, ends) = (Testbed::new(), list_hosts()[family].uplink(5000, port));
        let payload = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
        let build_packet = |start: usize, end: usize| {
            let builder = ends.start_tcp(sequence.wrapping_add(start as u32)).ack(1);
            let builder = if start == 0 { builder.cwr() } else { builder };
            finish_tcp(if end == length { builder.psh().fin() } else { builder }, &payload[start..end])
        };
        testbed.read_from_vehicle_device(&mut build_segmented_input(&build_packet(0, length), 16, size as u16));
        testbed.deliver();
        let mut start = 0;
        for (segment_size, part) in testbed.hub_device.0.drain(..).map(complete_checksum) {
            let end = start + part.len() - get_ip_length(&part) - 20;
            prop_assert_eq!(segment_size, if end - start > size { size } else { 0 });
            prop_assert!(segment_size == 0 || port == BULK_PORT);
            prop_assert_eq!(part, set_identification(build_packet(start, end), start / size));
            start = end;
        }
        prop_assert_eq!(start, length);
        prop_assert_eq!(testbed.hub.get_stats().received.packet_count, length.div_ceil(size) as u64);
    }

    #[test]
    fn the_mss_is_clamped_in_both_directions(family in 0..2usize, mss: u16, padding in 0..4usize) {
        let (mut testbed, ends) = (Testbed::new(), list_hosts()[family].uplink(LISTED_PORT, 80));
        let build_syn = |ends: Ends, mss| {
            let mut options = vec![TcpOptionElement::Noop; padding];
            options.extend([TcpOptionElement::MaximumSegmentSize(mss), TcpOptionElement::WindowScale(7)]);
            finish_tcp(ends.start_tcp(0).syn().options(&options).unwrap(), &[])
        };
        let expected = mss.min([1460, 1440][family]);
        prop_assert_eq!(testbed.send_uplink(&build_syn(ends, mss)), [build_syn(ends, expected)]);
        let ends = ends.reverse();
        prop_assert_eq!(testbed.send_downlink(&build_syn(ends, mss)), [build_syn(ends, expected)]);
    }
}

#[test]
fn a_segmented_udp_packet_crosses_as_its_datagrams() {
    for hosts in list_hosts() {
        let (mut testbed, ends) = (Testbed::new(), hosts.uplink(5000, 443));
        let payload = Vec::from_iter((0..3000).map(|index| index as u8));
        testbed.read_from_vehicle_device(&mut build_segmented_input(
            &ends.build_udp(&payload),
            6,
            1200,
        ));
        testbed.deliver();
        let expected = (payload.chunks(1200).enumerate())
            .map(|(index, chunk)| (0, set_identification(ends.build_udp(chunk), index)));
        assert!(
            testbed
                .hub_device
                .0
                .drain(..)
                .map(complete_checksum)
                .eq(expected)
        );
    }
}

#[test]
fn the_partial_checksum_of_an_encapsulated_packet_is_completed_at_the_entry() {
    let (mut testbed, ends) = (Testbed::new(), list_hosts()[0].uplink(5000, 4789));
    let mut input = prepend_virtio_header(&ends.build_udp(&[1, 2, 0, 0, 3, 4]));
    input[0] = 1;
    input[6..10].copy_from_slice(&[28u16.to_ne_bytes(), 2u16.to_ne_bytes()].concat());
    testbed.read_from_vehicle_device(&mut input);
    testbed.deliver();
    let (header, packet) = &testbed.hub_device.0[0];
    assert_eq!(
        (*header, &packet[28..]),
        ([0; 10], &[1, 2, !4, !6, 3, 4][..])
    );
}

#[test]
fn a_packet_over_the_mtu_draws_too_big() {
    for (hosts, expected_type) in list_hosts().into_iter().zip([[3, 4], [2, 0]]) {
        let (mut testbed, ends) = (Testbed::new(), hosts.uplink(5000, 80));
        let ip_length = get_ip_length(&ends.build_syn());
        let build_packet = |length: usize| ends.build_udp(&vec![0; length - ip_length - 8]);
        assert_eq!(testbed.send_uplink(&build_packet(1500)).len(), 1);
        assert!(testbed.send_uplink(&build_packet(1501)).is_empty());
        let error = testbed.vehicle_device.take_packets().remove(0);
        assert!(PacketHeaders::from_ip_slice(&error).is_ok());
        assert_eq!(error[ip_length..][..2], expected_type);
        assert_eq!(error[ip_length + 6..][..2], 1500u16.to_be_bytes());
    }
}
