//! The link model in virtual time.

mod capacity;
mod impairments;
mod nat;

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    time::Duration,
};

use trenza_emulator::{Delivery, Direction, Link, LinkConfig, Packet};

const CLIENT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 2), 5000));
const SERVER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 4433));
const SEED: u64 = 7;

fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A packet of `create_packet` takes 1 ms to transmit and 20 ms to propagate.
fn create_config() -> LinkConfig {
    LinkConfig::new(8_000_000, 8_000_000, from_ms(40))
}

/// A numbered packet of 1,000 bytes on the wire.
fn create_packet(number: u64) -> Packet<Vec<u8>> {
    let mut payload = number.to_le_bytes().to_vec();
    payload.resize(972, 0);
    Packet {
        source: CLIENT,
        destination: SERVER,
        payload,
    }
}

fn get_number(delivery: &Delivery<Vec<u8>>) -> u64 {
    u64::from_le_bytes(*delivery.packet.payload.first_chunk().unwrap())
}

/// Polls at each timeout up to `end`, and checks that no packet was due before its timeout.
fn run_until(link: &mut Link, end: Duration) -> Vec<Delivery<Vec<u8>>> {
    let mut deliveries = Vec::new();
    while let Some(now) = link.next_timeout().filter(|&time| time <= end) {
        while let Some(delivery) = link.poll(now) {
            assert_eq!(delivery.time, now);
            deliveries.push(delivery);
        }
    }
    deliveries
}

/// Sends `count` uplink packets, one every `interval` from time zero, and returns what arrives.
fn send_series(link: &mut Link, count: u64, interval: Duration) -> Vec<Delivery<Vec<u8>>> {
    let mut deliveries = Vec::new();
    for number in 0..count {
        let now = interval * number as u32;
        deliveries.extend(run_until(link, now));
        link.send(now, Direction::Uplink, create_packet(number));
    }
    deliveries.extend(run_until(link, Duration::MAX));
    deliveries
}

fn list_times_ms(deliveries: &[Delivery<Vec<u8>>]) -> Vec<u128> {
    deliveries
        .iter()
        .map(|delivery| delivery.time.as_millis())
        .collect()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    let is_near = (actual / expected - 1.0).abs() <= tolerance;
    assert!(is_near, "{actual} is not within {tolerance} of {expected}");
}
