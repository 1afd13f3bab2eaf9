//! Time and memory of handshakes, 1-RTT keys and connection IDs:
//! `cargo bench -p trenza-proto --bench cryptography`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use rustls::ClientConfig;
use trenza_proto::connection_id::IdCodec;
use trenza_proto::crypto::ApplicationKeys;
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::{ServerTls, TlsOutput, TlsSession, build_client_tls, build_server_tls};
use trenza_proto::wire::{ConnectionId, TransportParameters, write_short_header};
use trenza_proto::{PathId, Steering};

/// The keys of both ends are kept, which makes 180,000.
const CONNECTION_COUNT: usize = 90_000;
const ITERATION_COUNT: usize = 1_000_000;

/// Gives the client's and the server's keys, and adds the server's time to `server_time`.
fn run_handshake(
    client: &Arc<ClientConfig>,
    server: &Arc<ServerTls>,
    server_time: &mut Duration,
) -> [ApplicationKeys; 2] {
    let parameters = TransportParameters::default();
    let mut sessions = [
        TlsSession::new_client(
            client.clone(),
            "gateway.test".try_into().unwrap(),
            &parameters,
        ),
        TlsSession::new_server(server.clone(), &parameters),
    ]
    .map(Result::unwrap);
    let mut keys = [None, None];
    for turn in 0..4 {
        let start = Instant::now();
        for output in sessions[0].drain_output() {
            match output {
                TlsOutput::Data(level, data) => sessions[1].read(level, &data).unwrap(),
                TlsOutput::ApplicationKeys(new_keys) => keys[turn % 2] = Some(new_keys),
                TlsOutput::HandshakeKeys(_) => {}
            }
        }
        if turn % 2 == 0 {
            *server_time += start.elapsed();
        }
        sessions.reverse();
    }
    keys.map(Option::unwrap)
}

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let (_, rest) = status.split_once("VmRSS:").unwrap();
    1024 * rest
        .split_whitespace()
        .next()
        .unwrap()
        .parse::<usize>()
        .unwrap()
}

fn report_time(name: &str, mut operation: impl FnMut(usize)) {
    let start = Instant::now();
    (0..ITERATION_COUNT).for_each(&mut operation);
    println!("{name}: {:?}", start.elapsed() / ITERATION_COUNT as u32);
}

fn measure_packets(connections: &mut [[ApplicationKeys; 2]], packet_length: usize) {
    let mut packet = vec![0; packet_length];
    let name = format!(
        "seal and open {packet_length} bytes, {} connections",
        connections.len()
    );
    report_time(&name, |index| {
        let [client, server] = &mut connections[index % connections.len()];
        let (path, number) = (PathId(1), index as u64);
        let layout = write_short_header(&mut packet, &ConnectionId::EMPTY, false, number, 2);
        client.seal(&mut packet, layout, path, number);
        server
            .open(trenza_proto::Instant::ZERO, &mut packet, 1, path, number)
            .unwrap();
    });
}

fn measure_connection_ids() {
    let steering = Steering::new(&[1; 32], 8);
    let codec = IdCodec::new(&[1; 32], None, 1, steering.clone(), 0);
    let id = ConnectionId::new(&[17; 18]).unwrap();
    println!(
        "socket filter: {} instructions",
        steering.build_socket_filter().len()
    );
    report_time("select_worker", |_| {
        _ = black_box(steering.select_worker(black_box(&[0x40; 32])))
    });
    report_time("decode connection ID", |_| {
        _ = black_box(codec.decode(black_box(&id)))
    });
    report_time("derive_reset_token", |_| {
        _ = black_box(codec.derive_reset_token(black_box(&id)))
    });
}

fn main() {
    let authority = Authority::generate().unwrap();
    let vehicle = authority
        .issue_credentials(Role::Vehicle, "ambulance-001")
        .unwrap();
    let gateway = authority
        .issue_credentials(Role::Gateway, "gateway.test")
        .unwrap();
    let create_client = || Arc::new(build_client_tls(&vehicle).unwrap());
    let server = Arc::new(build_server_tls(&gateway, None).unwrap());
    println!(
        "vehicle certificate: {} bytes",
        vehicle.certificates[0].len()
    );

    let (mut full_time, mut resumed_time) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..1000 {
        run_handshake(&create_client(), &server, &mut full_time);
    }
    let (client, resident_before) = (create_client(), read_resident_bytes());
    let mut connections: Vec<_> = (0..CONNECTION_COUNT)
        .map(|_| run_handshake(&client, &server, &mut resumed_time))
        .collect();
    println!("server's share of a full handshake: {:?}", full_time / 1000);
    println!(
        "server's share of a resumed handshake: {:?}",
        resumed_time / CONNECTION_COUNT as u32
    );
    println!(
        "1-RTT keys of one endpoint: {} bytes resident, of which {} inline",
        (read_resident_bytes() - resident_before) / (2 * CONNECTION_COUNT),
        size_of::<ApplicationKeys>()
    );

    connections.shuffle(&mut rand::rng());
    for packet_length in [250, 1452] {
        for count in [1, 500, CONNECTION_COUNT] {
            measure_packets(&mut connections[..count], packet_length);
        }
    }
    measure_connection_ids();
}
