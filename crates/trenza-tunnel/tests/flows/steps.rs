//! Applies arbitrary input to both ends, and checks what they write with a separate parser.

use std::net::IpAddr;
use std::time::Duration;

use etherparse::{LaxNetSlice, LaxSlicedPacket, TransportSlice};
use trenza_tunnel::IpNet;

use crate::direct::Testbed;
use crate::packets::{DEFAULT_STREAM_COUNT, LISTED_PORT, build_claim, build_hub_options};

/// Each `bool` is true for the direction from the vehicle.
#[derive(Clone, Debug)]
pub enum Step {
    ReadDevice(bool, Vec<u8>),
    Inject(bool, Vec<u8>),
    Deliver,
    AdvanceMs(u16),
}

pub fn run_steps(steps: impl IntoIterator<Item = Step>) {
    let testbed = &mut Testbed::new();
    for step in steps {
        match step {
            Step::ReadDevice(true, mut input) => testbed.read_from_vehicle_device(&mut input),
            Step::ReadDevice(false, mut input) => {
                testbed.read_from_hub_device(&mut input);
                // Only the hub's own ICMP errors can follow.
                testbed.hub_device.0.clear();
            }
            Step::Inject(is_uplink, mut datagram) => {
                testbed.inject_datagram(is_uplink, &mut datagram)
            }
            Step::Deliver => testbed.deliver(),
            Step::AdvanceMs(count) => testbed.advance(Duration::from_millis(count.into())),
        }
        check_devices(testbed);
    }
    for _ in 0..10 {
        testbed.deliver();
        testbed.advance(Duration::from_secs(31));
        check_devices(testbed);
    }
    let stats = testbed.vehicle.get_stats();
    assert_eq!(
        (stats.flow_count, stats.stream_count, stats.queued_bytes),
        (0, DEFAULT_STREAM_COUNT, 0)
    );
}

fn check_devices(testbed: &mut Testbed) {
    let (options, claim) = (build_hub_options(), build_claim());
    let contains =
        |networks: &[IpNet], address: IpAddr| networks.iter().any(|each| each.contains(&address));
    for packet in testbed.hub_device.take_packets() {
        let (source, destination) = match LaxSlicedPacket::from_ip(&packet).unwrap().net {
            Some(LaxNetSlice::Ipv4(ip)) => (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
            ),
            Some(LaxNetSlice::Ipv6(ip)) => (
                ip.header().source_addr().into(),
                ip.header().destination_addr().into(),
            ),
            other => panic!("the hub wrote {other:?}"),
        };
        assert!(contains(&claim.networks, source), "source {source}");
        assert!(
            contains(&options.routes, destination),
            "destination {destination}"
        );
        assert!(
            !contains(&options.vehicle_networks, destination),
            "destination {destination}"
        );
    }
    for packet in testbed.vehicle_device.take_packets() {
        let parsed = LaxSlicedPacket::from_ip(&packet).unwrap();
        // The tunnel treats what follows an IPv4 authentication header as opaque.
        let is_authenticated =
            matches!(&parsed.net, Some(LaxNetSlice::Ipv4(ip)) if !ip.extensions().is_empty());
        if let Some(TransportSlice::Tcp(tcp)) = parsed.transport.filter(|_| !is_authenticated) {
            assert!(!tcp.syn() || tcp.ack() || tcp.destination_port() == LISTED_PORT);
        }
    }
}
