//! An encoder that follows `GET /rate` while the capacity falls and returns.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::mpsc::{Receiver, channel};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use serde_json::Value;
use toml::toml;
use trenza_emulator::{Capacity, LinkConfig};
use trenza_testbed::{Feed, FeedRate, LinkSpec, Process, Service, Testbed, TestbedConfig};

use crate::operations::{get_http, wait_until};
use crate::support::{PROGRAM, finish_feeds};

const METRICS_PORT: u16 = 30000;
const FORWARD_PORT: u16 = 30001;
const FRAME_INTERVAL: Duration = Duration::from_millis(40);
const MAX_ENCODER_BIT_S: f64 = 3e6;
const MAX_FRAME_AGE: Duration = Duration::from_millis(500);
/// The seconds at which the capacity falls, the bound applies, the capacity returns, and the run ends.
const FALL_S: u64 = 6;
const BOUND_S: u64 = FALL_S + 3;
const RETURN_S: u64 = 18;
const END_S: u64 = 26;

/// A packet with the number of its frame.
type Packet = (u32, Vec<u8>);

#[derive(Clone, Copy, Debug)]
struct Case {
    is_udp: bool,
    /// Whether the example's x264 encodes, instead of a model with exact frame sizes.
    has_real_encoder: bool,
    rtts_ms: &'static [u64],
    /// Over all links, before and after the fall.
    kbit_s: [u64; 2],
}

const BASE_CASE: Case = Case {
    is_udp: true,
    has_real_encoder: false,
    rtts_ms: &[50],
    kbit_s: [6000, 1000],
};

fn fetch_available_bit_s(address: SocketAddr) -> f64 {
    let answer: Value = serde_json::from_str(&get_http(address, "/rate?class=video").1).unwrap();
    assert!(answer["queue_delay_ms"].is_u64());
    answer["available_bit_s"].as_f64().unwrap()
}

fn start_testbed(case: Case, service: SocketAddr) -> Testbed {
    let rate = case.kbit_s[0] * 1000 / case.rtts_ms.len() as u64;
    let links = case
        .rtts_ms
        .iter()
        .zip(["cellular-a", "cellular-b"])
        .map(|(rtt_ms, name)| {
            let config = LinkConfig::new(rate, rate, Duration::from_millis(*rtt_ms)).with_channels(
                |channel| {
                    (channel.loss_probability, channel.jitter) = (0.005, Duration::from_millis(2));
                },
            );
            LinkSpec {
                name,
                backup: false,
                config,
            }
        });
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 1,
        links: links.collect(),
        seed: 1,
    };
    let mut testbed = Testbed::new(config).unwrap();
    let [metrics, forward] =
        [METRICS_PORT, FORWARD_PORT].map(|port| format!("{}:{port}", testbed.ip()));
    let gateway_config = toml! {
        [[services]]
        name = "rtp"
        udp = (service.to_string())
    };
    let agent_config = toml! {
        metrics_listen = metrics

        [[forwards]]
        service = "rtp"
        udp_listen = forward
        class = "video"
    };
    testbed.gateways[0].merge_config(gateway_config).unwrap();
    testbed.agents[0].merge_config(agent_config).unwrap();
    testbed.start().unwrap();
    testbed
}

/// Like the example, it asks for the rate ten times a second at most, and sends 80% of it.
fn start_model_encoder(metrics: SocketAddr) -> Receiver<Packet> {
    let (sender, receiver) = channel();
    let start = Instant::now();
    spawn(move || {
        let mut frame_bytes = 0;
        for frame in (0..).take_while(|frame| *frame * FRAME_INTERVAL < Duration::from_secs(END_S))
        {
            sleep((frame * FRAME_INTERVAL).saturating_sub(start.elapsed()));
            if frame % 3 == 0 {
                let bit_s = (0.8 * fetch_available_bit_s(metrics)).clamp(1e5, MAX_ENCODER_BIT_S);
                frame_bytes = (bit_s / 8.0 * FRAME_INTERVAL.as_secs_f64()) as usize;
            }
            for packet in vec![0; frame_bytes].chunks(1200) {
                let _ = sender.send((frame, packet.to_vec()));
            }
        }
    });
    receiver
}

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket
        .set_read_timeout(Some(Duration::from_secs(30)))
        .unwrap();
    socket
}

/// The example sends to a socket of the test, which records each packet on its way to the forward.
fn start_real_encoder(metrics: SocketAddr) -> (Process, Receiver<Packet>) {
    let (socket, (sender, receiver)) = (bind_socket(), channel());
    let mut command = Command::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/examples/adaptive_video.py"
    ));
    command.arg(format!("--metrics={metrics}"));
    command.arg(format!("--forward={}", socket.local_addr().unwrap()));
    let process = Process::spawn(&mut command).unwrap();
    let mut buffer = [0; 2000];
    socket
        .peek(&mut buffer)
        .expect("the example sends no packet");
    spawn(move || {
        while let Ok(length) = socket.recv(&mut buffer) {
            let rtp_timestamp = u32::from_be_bytes(buffer[4..8].try_into().unwrap());
            let _ = sender.send((rtp_timestamp, buffer[..length].to_vec()));
        }
    });
    (process, receiver)
}

/// Returns the function that sends a packet, and the number and time of each that arrives. A packet's
/// record is its frame's number, its length and its bytes.
fn connect(
    testbed: &Testbed,
    case: Case,
    service: UdpSocket,
) -> (impl FnMut(&Packet) + use<>, Receiver<(u32, Instant)>) {
    let (sender, arrivals) = channel();
    let mut tcp = (!case.is_udp).then(|| testbed.connect(0, Service::Camera).unwrap());
    let mut tcp_server = tcp.as_ref().map(|tcp| tcp.server.try_clone().unwrap());
    spawn(move || -> std::io::Result<()> {
        let mut buffer = [0; 2000];
        loop {
            if let Some(stream) = &mut tcp_server {
                stream.read_exact(&mut buffer[..6])?;
                let length = usize::from(u16::from_be_bytes([buffer[4], buffer[5]]));
                stream.read_exact(&mut buffer[6..6 + length])?;
            } else {
                service.recv(&mut buffer)?;
            }
            let _ = sender.send((
                u32::from_be_bytes(buffer[..4].try_into().unwrap()),
                Instant::now(),
            ));
        }
    });
    let udp = bind_socket();
    udp.connect((testbed.ip(), FORWARD_PORT)).unwrap();
    let send_packet = move |(frame, bytes): &Packet| {
        let record = [
            &frame.to_be_bytes()[..],
            &(bytes.len() as u16).to_be_bytes(),
            bytes,
        ]
        .concat();
        match &mut tcp {
            Some(tcp) => tcp.client.write_all(&record).unwrap(),
            None => drop(udp.send(&record).unwrap()),
        }
    };
    (send_packet, arrivals)
}

struct Frame {
    send_time: Instant,
    byte_count: usize,
    missing_count: usize,
    age: Duration,
}

/// The share of frames within [`MAX_FRAME_AGE`], and the rates in kbit/s after the fall and after the return.
fn run_case(case: Case) -> (f64, [f64; 2]) {
    let service = bind_socket();
    let testbed = start_testbed(case, service.local_addr().unwrap());
    let metrics = SocketAddr::from((testbed.ip(), METRICS_PORT));
    wait_until("a rate", || fetch_available_bit_s(metrics) > 0.0);
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();
    let (mut send_packet, arrivals) = connect(&testbed, case, service);
    let (_process, packets) = match case.has_real_encoder {
        true => Some(start_real_encoder(metrics))
            .map(|(process, packets)| (Some(process), packets))
            .unwrap(),
        false => (None, start_model_encoder(metrics)),
    };
    let (start, mut frames, mut phase) = (Instant::now(), BTreeMap::new(), 0);
    for packet in packets
        .iter()
        .take_while(|_| start.elapsed().as_secs() < END_S)
    {
        let new_phase = usize::from((FALL_S..RETURN_S).contains(&start.elapsed().as_secs()));
        if std::mem::replace(&mut phase, new_phase) != phase {
            set_capacity(&testbed, case.kbit_s[phase]);
        }
        let frame = frames.entry(packet.0).or_insert_with(|| Frame {
            send_time: Instant::now(),
            byte_count: 0,
            missing_count: 0,
            age: Duration::ZERO,
        });
        frame.byte_count += packet.1.len();
        frame.missing_count += 1;
        send_packet(&packet);
    }
    sleep(MAX_FRAME_AGE);
    for (number, time) in arrivals.try_iter() {
        let frame = frames.get_mut(&number).unwrap();
        (frame.missing_count, frame.age) = (frame.missing_count - 1, time - frame.send_time);
    }
    finish_feeds(&testbed, &[feed]);
    let list_frames = |from_s, to_s| {
        (frames.values()).filter(move |frame: &&Frame| {
            (from_s..to_s).contains(&(frame.send_time - start).as_secs())
        })
    };
    let compute_kbit_s = |from_s, to_s| {
        list_frames(from_s, to_s)
            .map(|frame| frame.byte_count)
            .sum::<usize>() as f64
            / 125.0
            / (to_s - from_s) as f64
    };
    let mut ages =
        Vec::from_iter(
            list_frames(BOUND_S, RETURN_S).map(|frame| match frame.missing_count {
                0 => frame.age,
                _ => Duration::MAX,
            }),
        );
    ages.sort();
    let timely_share = ages.partition_point(|age| *age <= MAX_FRAME_AGE) as f64 / ages.len() as f64;
    println!(
        "{case:?}: {:.1}% timely, p95 {:.0?}; kbit/s in each second: {:.0?}",
        100.0 * timely_share,
        ages[ages.len() * 95 / 100],
        Vec::from_iter((0..END_S).map(|second| compute_kbit_s(second, second + 1)))
    );
    (
        timely_share,
        [
            compute_kbit_s(BOUND_S, RETURN_S),
            compute_kbit_s(END_S - 2, END_S),
        ],
    )
}

fn set_capacity(testbed: &Testbed, kbit_s: u64) {
    let link_count = testbed.network.links.len();
    for index in 0..link_count {
        testbed.network.update_link(0, index, |link, now| {
            let mut config = link.config().clone();
            config.uplink.capacity = Capacity::Rate(kbit_s * 1000 / link_count as u64);
            link.set_config(now, config);
        });
    }
}

fn check_case(case: Case) {
    let (timely_share, [low_kbit_s, returned_kbit_s]) = run_case(case);
    assert!(timely_share >= 0.95);
    assert!(low_kbit_s > 0.3 * case.kbit_s[1] as f64);
    assert!(returned_kbit_s > 1.5 * case.kbit_s[1] as f64);
}

#[test]
fn example_encoder_follows_the_capacity_through_a_udp_forward() {
    check_case(Case {
        has_real_encoder: true,
        ..BASE_CASE
    });
}

#[test]
fn encoder_follows_the_capacity_of_two_links_through_a_tcp_forward() {
    check_case(Case {
        is_udp: false,
        rtts_ms: &[50, 90],
        ..BASE_CASE
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_other_rates_and_rtts() {
    let rtts: [&[u64]; 4] = [&[20], &[50], &[200], &[50, 90]];
    for kbit_s in [[6000, 1000], [6000, 300], [20_000, 2000]] {
        std::thread::scope(|scope| {
            for (rtts_ms, is_udp) in rtts
                .into_iter()
                .flat_map(|rtts| [(rtts, true), (rtts, false)])
            {
                scope.spawn(move || {
                    run_case(Case {
                        is_udp,
                        rtts_ms,
                        kbit_s,
                        ..BASE_CASE
                    })
                });
            }
        });
    }
}
