//! Which packets pass.

use std::sync::Arc;
use std::time::Duration;

use trenza_proto::Class;
use trenza_tunnel::{Claim, HubId, SessionClaim};

use crate::direct::Testbed;
use crate::packets::*;

const ECHO_REQUEST: [u8; 2] = [8, 128];
const ECHO_REPLY: [u8; 2] = [0, 129];
const TIME_EXCEEDED: [u8; 2] = [11, 3];

fn passes_uplink(testbed: &mut Testbed, packet: Vec<u8>) -> bool {
    testbed.send_uplink(&packet) == [packet]
}

fn passes_downlink(testbed: &mut Testbed, packet: Vec<u8>) -> bool {
    testbed.send_downlink(&packet) == [packet]
}

#[test]
fn only_listed_flows_open_towards_the_vehicle() {
    for hosts in list_hosts() {
        let testbed = &mut Testbed::new();
        for (port, is_listed) in [(LISTED_PORT, true), (23, false)] {
            let ends = hosts.downlink(port, 40000);
            assert_eq!(passes_downlink(testbed, ends.build_udp(b"x")), is_listed);
            assert_eq!(
                passes_downlink(testbed, ends.build_segment(1, b"x")),
                is_listed
            );
            assert_eq!(
                passes_uplink(testbed, ends.reverse().build_reset(1)),
                is_listed
            );
            assert_eq!(passes_downlink(testbed, ends.build_syn()), is_listed);
        }
        testbed.advance(Duration::from_secs(2));
        assert_eq!(testbed.vehicle.get_stats().dropped.filtered, 3);
    }
}

#[test]
fn answers_pass_until_their_flow_has_been_idle_for_five_minutes() {
    for hosts in list_hosts() {
        let (testbed, ends) = (&mut Testbed::new(), hosts.uplink(5000, 53));
        assert!(!passes_downlink(
            testbed,
            ends.reverse().build_icmp(ECHO_REPLY, b"")
        ));
        assert!(passes_uplink(testbed, ends.build_icmp(ECHO_REQUEST, b"")));
        assert!(passes_downlink(
            testbed,
            ends.reverse().build_icmp(ECHO_REPLY, b"")
        ));
        assert!(!passes_downlink(
            testbed,
            ends.reverse().build_icmp(ECHO_REQUEST, b"")
        ));
        assert!(passes_uplink(testbed, ends.build_udp(b"query")));
        assert!(!passes_downlink(
            testbed,
            hosts.downlink(5000, 54).build_udp(b"")
        ));
        for (idle_s, is_expected) in [(299, true), (299, true), (301, false)] {
            testbed.advance(Duration::from_secs(idle_s));
            assert_eq!(
                passes_downlink(testbed, ends.reverse().build_udp(b"")),
                is_expected
            );
        }
    }
}

#[test]
fn icmp_errors_pass_from_any_router_but_only_about_the_receivers_own_packets() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let router = parse_hosts("10.64.0.18", "192.0.2.7").downlink(0, 0);
    let own = hosts.uplink(1, 2).build_udp(b"");
    let foreign = parse_hosts("10.64.0.19", "10.20.0.10")
        .uplink(1, 2)
        .build_udp(b"");
    assert!(passes_downlink(
        testbed,
        router.build_icmp(TIME_EXCEEDED, &own)
    ));
    assert!(!passes_downlink(
        testbed,
        router.build_icmp(TIME_EXCEEDED, &foreign)
    ));
    // The answer to any other packet from outside `routes` would bypass the tunnel.
    assert!(!passes_downlink(testbed, router.build_segment(1, b"")));
    assert_eq!(testbed.vehicle.get_stats().dropped.forbidden_source, 1);
}

#[test]
fn the_hub_drops_foreign_sources_and_unlisted_destinations() {
    let testbed = &mut Testbed::new();
    for (local, remote) in [
        ("10.64.0.32", "10.20.0.10"),
        ("10.20.0.11", "10.20.0.10"),
        ("fd00:64:0:1::18", "fd00:20::10"),
        ("10.64.0.18", "172.16.0.1"),
        ("10.64.0.18", "10.64.0.33"),
        ("fd00:64::18", "fd00:64:0:1::18"),
    ] {
        let packet = parse_hosts(local, remote).uplink(1, 2).build_udp(b"");
        assert!(
            testbed.send_uplink(&packet).is_empty(),
            "{local} to {remote}"
        );
    }
    let dropped = testbed.hub.get_stats().dropped;
    assert_eq!(
        (dropped.forbidden_source, dropped.forbidden_destination),
        (3, 3)
    );
}

#[test]
fn source_routes_and_truncated_packets_count_as_malformed() {
    let (testbed, [ipv4, ipv6]) = (&mut Testbed::new(), list_hosts());
    let mut loose = ipv4.uplink(1, 2).build_udp(b"");
    loose.splice(20..20, [1, 131, 7, 4, 10, 64, 0, 33]);
    (loose[0], loose[3]) = (0x47, loose.len() as u8);
    let mut routed = ipv6.uplink(1, 2).build_udp(b"");
    routed.splice(40..40, [17, 2, 0, 1].into_iter().chain([0; 20]));
    (routed[5], routed[6]) = (routed.len() as u8 - 40, 43);
    let syn = ipv4.uplink(1, 2).build_syn();
    let mut packets = vec![loose, routed, syn[..30].to_vec(), Vec::new()];
    packets.extend(fragment_packet(&syn, 1, 8).into_iter().take(2));
    for packet in &packets {
        assert!(testbed.send_uplink(packet).is_empty());
        testbed.inject_datagram(true, &mut [&[0; 3], &packet[..]].concat());
    }
    assert!(testbed.hub_device.0.is_empty());
    assert_eq!(testbed.vehicle.get_stats().dropped.malformed, 6);
    assert_eq!(testbed.hub.get_stats().dropped.malformed, 6);
}

#[test]
fn the_later_certificate_gets_an_address_even_while_its_vehicle_is_absent() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(LISTED_PORT, 2));
    for (network, issue_time, is_later) in [
        ("10.64.0.18/32", 999, false),
        ("10.64.0.0/24", 1001, true),
        ("10.64.0.16/28", 1001, true),
        // This one is outside `vehicle_networks`.
        ("10.0.0.0/8", 1001, false),
    ] {
        let claim = Claim {
            name: Arc::from("ambulance-002"),
            networks: parse_networks(&[network]),
            issue_time,
        };
        testbed.hub.add_claim(&claim);
        assert_eq!(passes_uplink(testbed, ends.build_udp(b"")), !is_later);
        assert_eq!(
            passes_downlink(testbed, ends.reverse().build_udp(b"")),
            !is_later
        );
        assert_eq!(
            testbed.hub_device.take_packets().len(),
            usize::from(is_later)
        );
        testbed.hub.remove_claim(&claim);
        assert!(passes_uplink(testbed, ends.build_udp(b"")));
    }
}

#[test]
fn a_stream_uses_only_the_networks_of_its_own_certificate() {
    let testbed = &mut Testbed::new();
    let later = Claim {
        networks: parse_networks(&["10.64.0.32/28"]),
        issue_time: 2000,
        ..build_claim()
    };
    let expect_addresses = |testbed: &mut Testbed, expected: [bool; 2]| {
        for (local, is_expected) in ["10.64.0.18", "10.64.0.33"].into_iter().zip(expected) {
            let ends = parse_hosts(local, "10.20.0.10").uplink(LISTED_PORT, 2);
            assert_eq!(
                passes_uplink(testbed, ends.build_udp(b"")),
                is_expected,
                "{local}"
            );
            assert_eq!(
                passes_downlink(testbed, ends.reverse().build_udp(b"")),
                is_expected,
                "{local}"
            );
            testbed.hub_device.take_packets();
        }
    };
    // Another router has the later certificate of this name.
    testbed.hub.add_claim(&later);
    let expiry = trenza_proto::resumable::Expiry {
        deadline: Duration::from_secs(3),
        max_extension: Duration::ZERO,
    };
    let claim = SessionClaim::new(later.clone());
    let other = (testbed.hub).add_stream(
        testbed.now,
        &claim,
        Class::Standard,
        expiry,
        Default::default(),
    );
    expect_addresses(testbed, [true, false]);
    testbed.hub.remove_stream(testbed.now, &other);
    // A renewal, and a return to the earlier certificate.
    testbed.claim.set_networks(later.networks.clone());
    expect_addresses(testbed, [false, true]);
    testbed.claim.set_networks(build_claim().networks);
    expect_addresses(testbed, [true, false]);
    testbed.hub.remove_claim(&later);
    expect_addresses(testbed, [true, false]);
}

#[test]
fn a_vehicles_icmp_errors_pass_only_about_its_own_networks_and_from_them() {
    const TOO_BIG: [u8; 2] = [3, 2];
    for (hosts, foreign) in list_hosts()
        .into_iter()
        .zip(["10.64.0.33", "fd00:64:0:1::18"])
    {
        let testbed = &mut Testbed::new();
        let foreign = Hosts {
            local: foreign.parse().unwrap(),
            ..hosts
        };
        let build_error = |sender: Hosts, quoted: Hosts| {
            (sender.uplink(0, 0)).build_icmp(TOO_BIG, &quoted.downlink(1, 2).build_udp(b""))
        };
        for sender in [hosts, foreign] {
            assert!(
                testbed
                    .send_uplink(&build_error(sender, foreign))
                    .is_empty()
            );
            assert_eq!(
                testbed.send_uplink(&build_error(sender, hosts)),
                [build_error(hosts, hosts)]
            );
        }
    }
}

#[test]
fn an_error_from_a_router_outside_the_routes_gets_a_source_that_passes_rp_filter() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let outside = parse_hosts("10.64.0.18", "192.0.2.7");
    let build_error = |sender: Hosts, quoted: Hosts| {
        (sender.downlink(0, 0)).build_icmp([3, 2], &quoted.uplink(1, 2).build_udp(b""))
    };
    assert_eq!(
        testbed.send_downlink(&build_error(outside, hosts)),
        [build_error(hosts, hosts)]
    );
    assert!(
        testbed
            .send_downlink(&build_error(hosts, outside))
            .is_empty()
    );
}

#[test]
fn a_segment_of_an_unknown_connection_passes_only_once_the_device_has_confirmed_it() {
    for hosts in list_hosts() {
        let (testbed, ends) = (&mut Testbed::new(), hosts.uplink(40000, 443));
        testbed.send_uplink(&hosts.uplink(40001, 443).build_segment(1, b"request"));
        testbed.restart_vehicle(build_vehicle_options());
        let segment = ends.reverse().build_segment(7, b"payload");
        let [probe] = &testbed.send_downlink(&segment)[..] else {
            panic!("expected one probe");
        };
        let (header, payload) =
            etherparse::TcpHeader::from_slice(&probe[get_ip_length(probe)..]).unwrap();
        assert!(payload.is_empty() && header.ack && !header.syn && !header.rst);
        // A writer learns that the device has rebooted, and a scan with ACKs gets no answer.
        assert!(passes_uplink(
            testbed,
            ends.build_reset(header.acknowledgment_number)
        ));
        let scanned = hosts.uplink(23, 443);
        testbed.send_downlink(&scanned.reverse().build_segment(7, b""));
        assert!(testbed.send_uplink(&scanned.build_reset(1)).is_empty());
        assert!(testbed.vehicle_device.take_packets().is_empty());
        assert!(passes_uplink(testbed, ends.build_segment(1, b"")));
        assert_eq!(
            testbed.vehicle_device.take_packets(),
            std::slice::from_ref(&segment)
        );
        assert!(passes_downlink(testbed, segment));
    }
}

#[test]
fn a_connection_that_has_only_opened_survives_a_crash_before_its_server_is_saved() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(40000, 443));
    testbed.send_uplink(&ends.build_syn());
    testbed.restart_with_entries(build_vehicle_options(), Some(&[]));
    let segment = ends.reverse().build_segment(1, b"greeting");
    assert_eq!(testbed.send_downlink(&segment).len(), 1, "expected a probe");
    testbed.send_uplink(&ends.build_segment(1, b""));
    assert_eq!(testbed.vehicle_device.take_packets(), [segment]);
}

#[test]
fn a_scan_with_data_reaches_no_device_and_gets_no_answer() {
    for hosts in list_hosts() {
        let testbed = &mut Testbed::new();
        let (mut other_device, mut other_server) = (hosts, hosts);
        [other_device.local, other_server.remote] = match hosts.local.is_ipv4() {
            true => ["10.64.0.19", "10.20.0.11"],
            false => ["fd00:64::19", "fd00:20::11"],
        }
        .map(|text| text.parse().unwrap());
        testbed.send_uplink(&hosts.uplink(40000, 443).build_segment(1, b"request"));
        let scanned = [
            hosts.downlink(23, 444),
            other_device.downlink(23, 443),
            other_server.downlink(23, 443),
        ];
        // The third and the fourth scan follow the loss of the saved entries.
        for (round, is_probed) in [false, false, true, true, false, false]
            .into_iter()
            .enumerate()
        {
            for ends in scanned {
                let probes = testbed.send_downlink(&ends.build_segment(7, b"scan"));
                assert_eq!(probes.len(), usize::from(is_probed), "{round} {ends:?}");
                assert!(
                    testbed
                        .send_uplink(&ends.reverse().build_reset(1))
                        .is_empty()
                );
            }
            testbed.advance(Duration::from_secs(2));
            assert!(testbed.vehicle_device.take_packets().is_empty());
            match round {
                0 | 2 | 4 => testbed.crash_vehicle(),
                1 => testbed.restart_with_entries(build_vehicle_options(), None),
                _ => testbed.advance(Duration::from_hours(3)),
            }
        }
    }
}

#[test]
fn all_fragments_get_the_verdict_and_the_stream_of_the_first_in_any_order() {
    for (hosts, size) in list_hosts().into_iter().zip([48, 1232]) {
        let testbed = &mut Testbed::new();
        let ends = hosts.uplink(5000, FEED_PORT);
        let cases = [
            (ends, true),
            (ends.reverse(), true),
            (hosts.downlink(5001, FEED_PORT), false),
        ];
        for (id, (ends, is_expected)) in (0..).zip(cases.into_iter().chain(cases)) {
            let fragments = fragment_packet(&ends.build_udp(&[7; 8000]), id, size);
            let mut order = fragments.clone();
            order.rotate_left(if id < 3 { 0 } else { 3 });
            testbed.deliveries.clear();
            let mut received = Vec::from_iter(order.iter().flat_map(|fragment| {
                match ends.0.ip() == hosts.local {
                    true => testbed.send_uplink(fragment),
                    false => testbed.send_downlink(fragment),
                }
            }));
            received.sort();
            order.sort();
            assert_eq!(received, if is_expected { order } else { Vec::new() });
            testbed.deliveries.dedup();
            assert!(!is_expected || matches!(testbed.deliveries[..], [(_, Class::Realtime)]));
        }
    }
}

#[test]
fn packets_wait_for_the_first_session_and_are_refused_without_one() {
    for hosts in list_hosts() {
        let (testbed, syn) = (
            &mut Testbed::without_session(),
            hosts.uplink(1, 2).build_syn(),
        );
        let is_refusal = |packets: Vec<Vec<u8>>| {
            let ip_length = get_ip_length(&syn);
            matches!(&packets[..], [error] if [3, 1].contains(&error[ip_length]) && error[ip_length + 8..] == syn)
        };
        testbed.send_uplink(&syn);
        testbed.advance(Duration::from_secs(2));
        assert!(testbed.vehicle_device.0.is_empty());
        testbed.advance(Duration::from_secs(1));
        assert!(is_refusal(testbed.vehicle_device.take_packets()));
        testbed.send_uplink(&syn);
        assert!(is_refusal(testbed.vehicle_device.take_packets()));

        testbed.vehicle.set_hubs(testbed.now, &[HubId(0)]);
        assert!(passes_uplink(testbed, syn.clone()));
        testbed.vehicle.set_hubs(testbed.now, &[]);
        testbed.send_uplink(&syn);
        testbed.advance(Duration::from_secs(2));
        testbed.vehicle.set_hubs(testbed.now, &[HubId(1)]);
        testbed.advance(Duration::ZERO);
        testbed.deliver();
        assert!(testbed.hub_device.take_packets().contains(&syn));
        assert!(testbed.vehicle_device.0.is_empty());
    }
}
