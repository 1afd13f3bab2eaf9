//! Mappings, their expiry, rebinding and reassignment.

use trenza_emulator::{AddressPool, RebindMode, RebindSchedule, Rebinding};

use super::*;

fn create_pool(subnet: u8) -> AddressPool {
    AddressPool::new(Ipv4Addr::new(127, 64, subnet, 1), 200)
}

/// The source that the server sees for a packet sent at `now`, if it arrives.
fn send_uplink(link: &mut Link, now: Duration, destination: SocketAddr) -> Option<SocketAddr> {
    link.send(
        now,
        Direction::Uplink,
        Packet {
            destination,
            ..create_packet(0)
        },
    );
    run_until(link, Duration::MAX)
        .pop()
        .map(|delivery| delivery.packet.source)
}

fn reaches_client(
    link: &mut Link,
    now: Duration,
    source: SocketAddr,
    destination: SocketAddr,
) -> bool {
    link.send(
        now,
        Direction::Downlink,
        Packet {
            source,
            destination,
            payload: Vec::new(),
        },
    );
    run_until(link, Duration::MAX)
        .pop()
        .is_some_and(|delivery| delivery.packet.destination == CLIENT)
}

#[test]
fn only_uplink_packets_keep_a_mapping() {
    let mut link = Link::new(create_config(), Some(create_pool(0)), SEED);
    let old = send_uplink(&mut link, Duration::ZERO, SERVER).unwrap();
    assert_eq!(send_uplink(&mut link, from_ms(100_000), SERVER), Some(old));
    assert!(reaches_client(&mut link, from_ms(219_000), SERVER, old));
    assert!(!reaches_client(&mut link, from_ms(221_000), SERVER, old));
    let new = send_uplink(&mut link, from_ms(222_000), SERVER).unwrap();
    assert_eq!(new.ip(), old.ip());
    assert_ne!(new.port(), old.port());
}

#[test]
fn each_destination_has_its_own_mapping_while_ports_last() {
    let pool = AddressPool {
        ports: 7000..=7001,
        ..create_pool(0)
    };
    let mut link = Link::new(create_config(), Some(pool), SEED);
    let servers = [1, 2, 3].map(|port| SocketAddr::new(SERVER.ip(), port));
    let first = send_uplink(&mut link, from_ms(0), servers[0]).unwrap();
    let second = send_uplink(&mut link, from_ms(100), servers[1]).unwrap();
    assert_ne!(first, second);
    assert!(reaches_client(&mut link, from_ms(200), servers[1], second));
    assert!(!reaches_client(&mut link, from_ms(300), servers[1], first));

    // Like a real NAT, it reuses a port towards another server, but not towards the same one.
    assert_eq!(
        send_uplink(&mut link, from_ms(400), servers[2]),
        Some(first)
    );
    for (port, expected_count) in [(1, 1), (2, 0)] {
        let source = SocketAddr::new(CLIENT.ip(), port);
        let packet = Packet {
            source,
            destination: servers[0],
            ..create_packet(0)
        };
        link.send(from_ms(1000) * port.into(), Direction::Uplink, packet);
        assert_eq!(run_until(&mut link, Duration::MAX).len(), expected_count);
    }
}

#[test]
fn forced_rebinds_follow_the_published_schedule() {
    for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
        let rebinding = Some(Rebinding {
            mean_interval: from_ms(3000),
            mode,
        });
        let times: Vec<_> = RebindSchedule::new(SEED, rebinding, Duration::ZERO)
            .take(2000)
            .collect();
        assert_near(times[1999].as_secs_f64(), 6000.0, 0.1);
        let mut link = Link::new(
            LinkConfig {
                rebinding,
                ..create_config()
            },
            Some(create_pool(0)),
            SEED,
        );
        for pair in send_series(&mut link, 2000, from_ms(100)).windows(2) {
            let is_rebound = times
                .iter()
                .any(|time| (pair[0].time..pair[1].time).contains(time));
            let (old, new) = (pair[0].packet.source, pair[1].packet.source);
            assert_eq!(old.port() != new.port(), is_rebound);
            assert_eq!(
                old.ip() != new.ip(),
                is_rebound && mode == RebindMode::AddressAndPort
            );
        }
    }
}

#[test]
fn a_link_loses_its_packets_when_down_and_returns_at_a_new_address() {
    let mut link = Link::new(create_config(), Some(create_pool(0)), SEED);
    let old = send_uplink(&mut link, Duration::ZERO, SERVER).unwrap();
    link.send(from_ms(100), Direction::Uplink, create_packet(0));
    link.set_up(from_ms(110), false);
    assert_eq!(send_uplink(&mut link, from_ms(200), SERVER), None);
    link.set_up(from_ms(300), true);
    assert!(!reaches_client(&mut link, from_ms(300), SERVER, old));
    assert_ne!(
        send_uplink(&mut link, from_ms(400), SERVER).unwrap().ip(),
        old.ip()
    );
    assert_eq!(link.stats(Direction::Uplink).outage_drops, 2);
}

#[test]
fn reassignment_swaps_addresses_and_pools() {
    let [mut first, mut second] =
        [0, 1].map(|subnet| Link::new(create_config(), Some(create_pool(subnet)), SEED));
    let first_address = send_uplink(&mut first, Duration::ZERO, SERVER).unwrap();
    let second_address = send_uplink(&mut second, Duration::ZERO, SERVER).unwrap();
    first.swap_addresses(from_ms(100), &mut second);
    assert!(second.address_pool().unwrap().contains(first_address.ip()));
    assert!(reaches_client(
        &mut second,
        from_ms(200),
        SERVER,
        first_address
    ));
    assert!(!reaches_client(
        &mut first,
        from_ms(200),
        SERVER,
        first_address
    ));
    assert_eq!(
        send_uplink(&mut first, from_ms(300), SERVER),
        Some(second_address)
    );
}
