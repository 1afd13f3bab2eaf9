//! Measures the model's cost per packet and its memory per link, without a timer queue or payloads.

use std::{
    hint::black_box,
    net::Ipv4Addr,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use trenza_emulator::{AddressPool, Direction, Link, LinkConfig, Packet};

const PACKET_COUNT: u32 = 10_000_000;

fn main() {
    println!("{} bytes in each link", size_of::<Link<[u8; 8]>>());
    for link_count in [100, 10_000, 100_000] {
        let cost = measure_cost(link_count);
        println!("{link_count} links: {cost:?} for each packet");
    }
}

/// Sends 1.5 million packets a virtual second through links that are chosen at random.
fn measure_cost(link_count: u32) -> Duration {
    let config = LinkConfig::new(20_000_000, 20_000_000, Duration::from_millis(60)).with_channels(
        |channel| {
            channel.loss_probability = 0.01;
            channel.jitter = Duration::from_millis(5);
        },
    );
    let create_link = |index: u32| {
        let pool = AddressPool::new(Ipv4Addr::from_bits(0x7f40_0000 + index * 16), 16);
        Link::new(config.clone(), Some(pool), index.into())
    };
    let mut links: Vec<_> = (0..link_count).map(create_link).collect();
    let packet = Packet {
        source: ([10, 0, 0, 2], 5000).into(),
        destination: ([127, 0, 0, 1], 4433).into(),
        payload: [0; 8],
    };
    let mut generator = SmallRng::seed_from_u64(1);
    let start = Instant::now();
    for index in 0..PACKET_COUNT {
        let now = Duration::from_nanos(667) * index;
        let link = &mut links[generator.random_range(..link_count as usize)];
        while black_box(link.poll(now)).is_some() {}
        link.send(now, Direction::Uplink, packet.clone());
        black_box(link.next_timeout());
    }
    start.elapsed() / PACKET_COUNT
}
