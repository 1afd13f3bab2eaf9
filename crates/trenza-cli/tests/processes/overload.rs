//! A feed's age while its worker is overloaded. With `--ignored --nocapture` these print the figures
//! in journal/results-of-earlier-releases.md.

use std::io::Write;
use std::net::{Ipv4Addr, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};

use toml::toml;
use trenza::io::{Addresses, DatagramIo, SendBatch, SocketOptions, UdpIo};
use trenza_testbed::{Feed, FeedRate, Service, Testbed};

use crate::operations::*;
use crate::socket_addresses::{add_service, bind_listener};
use crate::support::PROGRAM;
use crate::udp_forwarding::bind_socket;

const FLOOD_DURATION: Duration = Duration::from_secs(4);

/// Two vehicles without emulated links, on one worker.
fn start_testbed() -> Testbed {
    let mut testbed = create_clean_testbed(1, 2, 200);
    let (gateway, service) = (
        testbed.get_gateway_address(0).to_string(),
        format!("{}:30001", testbed.ip()),
    );
    add_service(&mut testbed, "tcp", 30000, &service);
    testbed.gateways[0]
        .merge_config(toml! { workers = 1 })
        .unwrap();
    for agent in &mut testbed.agents {
        agent
            .merge_config(toml! { gateways = [(gateway.as_str())] })
            .unwrap();
    }
    testbed.start().unwrap();
    testbed
}

/// Prints the age of the second vehicle's feed during `load`.
fn measure_age<T>(testbed: &Testbed, description: &str, load: impl FnOnce() -> T) -> T {
    let connection = testbed.connect(1, Service::Monitor).unwrap();
    let rate = FeedRate {
        interval: Duration::from_millis(5),
        ..FeedRate::MONITOR
    };
    let feed = Feed::start(&connection.client, &connection.server, rate).unwrap();
    let output = load();
    feed.stop();
    feed.wait_for_end().unwrap();
    let report = feed.get_report();
    let ages = [0.5, 0.99, 1.0]
        .map(|quantile| Duration::from_micros(report.ages.value_at_quantile(quantile)));
    println!("{description}: median, p99 and worst age {ages:.1?}");
    testbed.network.check_feed(1, &report).unwrap();
    output
}

#[test]
#[ignore = "a measurement, which needs a release build and 17,000 file descriptors"]
fn a_feed_continues_while_another_vehicle_opens_uses_and_loses_8192_connections() {
    let testbed = start_testbed();
    let listener = bind_listener(&format!("{}:30001", testbed.ip()));
    let (clients, servers) = measure_age(&testbed, "opening", || {
        let acceptor = std::thread::spawn(move || {
            Vec::from_iter((0..8192).map(|_| listener.accept().unwrap().0))
        });
        let connect = |_| TcpStream::connect((testbed.ip(), 30000)).unwrap();
        (
            Vec::from_iter((0..8192).map(connect)),
            acceptor.join().unwrap(),
        )
    });
    measure_age(&testbed, "writing", || {
        for mut server in &servers {
            server.write_all(&[0]).unwrap();
        }
        wait_for_status(&testbed.agents[0], "/forwards/4/received_bytes", 8192);
    });
    measure_age(&testbed, "reading", || {
        for mut client in &clients {
            client.write_all(&[0]).unwrap();
        }
        wait_for_status(&testbed.gateways[0], "/services/4/received_bytes", 8192);
    });
    measure_age(&testbed, "closing", || {
        testbed.agents[0]
            .send_signal(rustix::process::Signal::TERM)
            .unwrap();
        wait_for_status(&testbed.gateways[0], "/services/4/active_count", 0);
    });
}

/// Points the first agent at a socket that does not answer, and returns its first datagram.
fn capture_initial(testbed: &mut Testbed) -> Vec<u8> {
    let socket = bind_socket((testbed.ip(), 0).into());
    let address = socket.local_addr().unwrap().to_string();
    testbed.agents[0]
        .merge_config(toml! { gateways = [address] })
        .unwrap();
    testbed.agents[0].start().unwrap();
    let mut datagram = [0; 1500];
    let length = retry_interrupted(|| socket.recv(&mut datagram)).unwrap();
    testbed.agents[0].kill();
    datagram[..length].to_vec()
}

/// Sends copies of `datagram` to the gateway, each from another address in 127.32.0.0/12.
fn send_flood(testbed: &Testbed, datagram: &[u8], packets_per_s: u32) {
    let mut socket =
        UdpIo::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &SocketOptions::default()).unwrap();
    let (start, mut batch, mut sent_count) = (Instant::now(), SendBatch::default(), 0);
    while start.elapsed() < FLOOD_DURATION {
        let due_count = (start.elapsed() * packets_per_s).as_secs() as u32;
        while sent_count < due_count && !batch.is_full() {
            let source = Ipv4Addr::from_bits(0x7f20_0000 | (sent_count % (1 << 20)));
            let addresses = Addresses {
                local_ip: Some(source.into()),
                remote: testbed.get_gateway_address(0),
            };
            batch.push(addresses, datagram);
            sent_count += 1;
        }
        socket.send(&mut batch).unwrap();
    }
}

#[test]
#[ignore = "a measurement, which needs a release build"]
fn a_feed_continues_during_a_flood_of_initial_packets() {
    for packets_per_s in [0, 5000, 50_000, 150_000, 300_000] {
        for is_valid in [true, false] {
            let mut testbed = start_testbed();
            let mut datagram = capture_initial(&mut testbed);
            datagram[600] ^= u8::from(!is_valid);
            let description = format!("{packets_per_s} packets/s, valid: {is_valid}");
            measure_age(&testbed, &description, || {
                send_flood(&testbed, &datagram, packets_per_s)
            });
            let read_count = get_received_bytes(&testbed.gateways[0]) / datagram.len();
            println!(
                "the gateway read {} packets/s",
                read_count as u64 / FLOOD_DURATION.as_secs()
            );
        }
    }
}

#[test]
fn a_feed_needs_no_optional_option_of_the_gateways_udp_sockets() {
    let mut testbed = create_clean_testbed(1, 2, 200);
    let gateway = &mut testbed.gateways[0];
    gateway.merge_config(toml! { workers = 2 }).unwrap();
    // The first call is for the metrics listener, and the next twelve are for the UDP sockets.
    let mut strace = Command::new("strace");
    strace
        .args([
            "-Dqq",
            "--trace=setsockopt",
            "--inject=setsockopt:error=ENOPROTOOPT:when=2..13",
        ])
        .args([PROGRAM, "gateway", "--config"])
        .arg(gateway.config_path());
    gateway.process = Some(gateway.spawn_logged(&mut strace).unwrap());
    testbed.agents[1].start().unwrap();
    measure_age(&testbed, "no socket options", || {
        std::thread::sleep(Duration::from_secs(1))
    });
    let log = testbed.gateways[0].read_log();
    assert!(log.contains("the kernel cannot steer"), "{log}");
}
