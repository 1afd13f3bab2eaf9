//! Measures how far the relay's one-way delay exceeds the configured one, at several packet rates.

use std::{
    error::Error,
    net::UdpSocket,
    thread,
    time::{Duration, Instant},
};

use nix::sys::socket::{setsockopt, sockopt};
use trenza_emulator::{LinkConfig, Relay, RelayLink, RelayRoute};

const DELAY: Duration = Duration::from_millis(20);
const SEND_DURATION: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn Error>> {
    for packet_rate in [1_000, 20_000, 50_000, 200_000] {
        let packet_count = packet_rate * SEND_DURATION.as_secs() as u32;
        let mut errors = measure_errors(packet_count)?;
        errors.sort();
        let [median, p99] = [50, 99].map(|percent| errors[errors.len() * percent / 100]);
        let count = errors.len();
        println!(
            "{packet_rate} packets/s: {count} of {packet_count} arrived, error median {median:.0?}, p99 {p99:.0?}"
        );
    }
    Ok(())
}

/// The errors include the wake-up of the receiving thread.
fn measure_errors(packet_count: u32) -> Result<Vec<Duration>, Box<dyn Error>> {
    let (client, server) = (
        UdpSocket::bind("127.0.0.1:0")?,
        UdpSocket::bind("127.0.0.1:0")?,
    );
    setsockopt(&server, sockopt::RcvBuf, &(4 << 20))?;
    server.set_read_timeout(Some(Duration::from_millis(500)))?;
    let route = RelayRoute {
        listen: "127.0.0.1:0".parse()?,
        target: server.local_addr()?,
    };
    let config = LinkConfig::new(10_000_000_000, 10_000_000_000, 2 * DELAY);
    let relay = Relay::start(
        &[route],
        vec![RelayLink {
            sources: Vec::new(),
            config,
            seed: 1,
        }],
    )?;
    client.connect(relay.routes()[0].listen)?;

    let start = Instant::now();
    let receiver = thread::spawn(move || {
        let (mut errors, mut time) = (Vec::new(), [0; 8]);
        while server.recv(&mut time).is_ok() {
            errors.push(start.elapsed() - Duration::from_nanos(u64::from_le_bytes(time)) - DELAY);
        }
        errors
    });
    let mut payload = [0; 1200];
    for index in 0..packet_count {
        thread::sleep((SEND_DURATION * index / packet_count).saturating_sub(start.elapsed()));
        payload[..8].copy_from_slice(&(start.elapsed().as_nanos() as u64).to_le_bytes());
        client.send(&payload)?;
    }
    let errors = receiver.join().map_err(|_| "the receiver panicked")?;
    println!("{:?}", relay.stats());
    Ok(errors)
}
