//! UDP forwarding, with real ffmpeg video.

mod services;

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use toml::toml;
use trenza_emulator::{Direction, LinkConfig, RebindMode};
use trenza_testbed::{Feed, FeedRate, Node, Process, Service, Testbed, WAIT_TIMEOUT, wait_for};

use crate::operations::*;
use crate::support::{ALL_LINKS, create_testbed, set_outages, start_feeds};

const FRAME_COUNT: usize = 200;

/// Forwards port `30000 + offset` to port `31000 + offset`, and returns both addresses.
pub fn add_udp_forward(
    testbed: &mut Testbed,
    offset: u16,
    deadline_ms: Option<u32>,
) -> [SocketAddr; 2] {
    let [forward, service] =
        [30000, 31000].map(|port| SocketAddr::from((testbed.ip(), port + offset)));
    let name = format!("udp-{offset}");
    let mut table = toml! {
        service = (name.as_str())
        udp_listen = (forward.to_string())
        class = "video"
    };
    table.extend(deadline_ms.map(|value| ("deadline_ms".into(), value.into())));
    testbed.agents[0]
        .merge_config(toml! { forwards = [table] })
        .unwrap();
    for gateway in &mut testbed.gateways {
        let table = toml! {
            [[services]]
            name = (name.as_str())
            udp = (service.to_string())
            // Other tests, and earlier runs, use up the ports of the default address.
            source_addresses = [(service.ip().to_string())]
        };
        gateway.merge_config(table).unwrap();
    }
    [forward, service]
}

pub fn bind_socket(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    socket
}

pub fn receive_datagram(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = vec![0; 1 << 16];
    let (length, source) = retry_interrupted(|| socket.recv_from(&mut buffer)).unwrap();
    (buffer[..length].to_vec(), source)
}

/// Sends `length` bytes from `client` through `forward` to `service`, and as many back.
pub fn assert_datagram_round_trip(
    client: &UdpSocket,
    forward: SocketAddr,
    service: &UdpSocket,
    length: usize,
) {
    let (request, reply) = (generate_bytes(length), generate_bytes(length));
    client.send_to(&request, forward).unwrap();
    let (received, source) = receive_datagram(service);
    assert!(received == request, "request of {length} bytes");
    service.send_to(&reply, source).unwrap();
    assert!(
        receive_datagram(client) == (reply, forward),
        "reply of {length} bytes"
    );
}

#[test]
fn datagrams_of_every_size_arrive_whole_and_replies_reach_their_source() {
    let mut testbed = create_testbed(1, 0.03);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(3000));
    let service = bind_socket(service);
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    let clients = [0; 2].map(|_| bind_socket((testbed.ip(), 0).into()));
    for length in [0, 1, 1200, 1473, 9000, 65507] {
        for client in &clients {
            assert_datagram_round_trip(client, forward, &service, length);
        }
    }
}

#[test]
fn expired_datagrams_are_dropped_and_the_flow_keeps_its_source_port() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(1000));
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    client.send_to(b"before", forward).unwrap();
    let (_, source) = receive_datagram(&service);

    testbed.network.set_outage(0, 0, &Direction::BOTH);
    client.send_to(b"expired", forward).unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/failed_count", 1);
    sleep(Duration::from_secs(1));
    testbed.network.set_outage(0, 0, &[]);
    wait_for_status(&testbed.agents[0], "/links/0/state", "healthy");
    client.send_to(b"after", forward).unwrap();
    assert_eq!(receive_datagram(&service), (b"after".to_vec(), source));
}

#[test]
fn the_default_deadline_covers_a_busy_vehicles_first_failover_to_satellite() {
    const DATAGRAM_COUNT: u8 = 200;
    let mut testbed = create_testbed(1, 0.03);
    let [forward, service] = add_udp_forward(&mut testbed, 0, None);
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    testbed.start().unwrap();
    let _feeds = start_feeds(&testbed);
    let bulk = testbed.connect(0, Service::Archive).unwrap();
    let _upload = Feed::start(&bulk.client, &bulk.server, FeedRate::UNLIMITED).unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    let receiver = std::thread::spawn(move || {
        for index in 0..DATAGRAM_COUNT {
            assert_eq!(receive_datagram(&service).0[0], index);
        }
    });
    // 400 kbit/s.
    for index in 0..DATAGRAM_COUNT {
        if index == 50 {
            set_outages(&mut testbed, &[0, 1, 2], &Direction::BOTH);
        }
        client.send_to(&[index; 2000], forward).unwrap();
        sleep(Duration::from_millis(40));
    }
    receiver.join().unwrap();
}

/// Sends `datagram_count` numbered datagrams to an echo service, 40 ms apart at 280 kbit/s, and calls
/// `inject_fault` before each. Returns the numbers that reached the service, and those that returned.
fn run_echo_flow(
    testbed: &mut Testbed,
    deadline_ms: Option<u32>,
    datagram_count: u16,
    inject_fault: impl Fn(&mut Testbed, u16),
) -> [Vec<u16>; 2] {
    let [forward, service] = add_udp_forward(testbed, 0, deadline_ms);
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    let receive_all = |socket: &UdpSocket, is_echo: bool| {
        let mut indexes = Vec::new();
        while indexes.last() != Some(&(datagram_count - 1)) {
            let (payload, source) = receive_datagram(socket);
            indexes.push(u16::from_be_bytes([payload[0], payload[1]]));
            if is_echo {
                socket.send_to(&payload, source).unwrap();
            }
        }
        indexes
    };
    std::thread::scope(|scope| {
        let receivers = [(&service, true), (&client, false)]
            .map(|(socket, is_echo)| scope.spawn(move || receive_all(socket, is_echo)));
        for index in 0..datagram_count {
            inject_fault(testbed, index);
            client
                .send_to(&index.to_be_bytes().repeat(700), forward)
                .unwrap();
            sleep(Duration::from_millis(40));
        }
        receivers.map(|receiver| receiver.join().unwrap())
    })
}

#[test]
fn the_default_deadline_covers_a_satellite_link_that_returns_after_the_others_have_failed() {
    let received =
        run_echo_flow(
            &mut create_testbed(1, 0.03),
            None,
            175,
            |testbed, index| match index {
                25 => set_outages(testbed, &ALL_LINKS, &Direction::BOTH),
                75 => {
                    testbed.network.update_link(0, 3, |link, now| {
                        link.rebind(now, RebindMode::AddressAndPort)
                    });
                    set_outages(testbed, &[3], &[]);
                }
                _ => {}
            },
        );
    assert_eq!(received, [0; 2].map(|_| Vec::from_iter(0..175)));
}

#[test]
fn an_expiry_drops_only_late_datagrams_and_repeats_none() {
    for direction in Direction::BOTH {
        // The outage lasts for 3.6 s. The other direction delivers without acknowledgments.
        let testbed = &mut create_clean_testbed(1, 1, 200);
        let received = run_echo_flow(testbed, Some(3000), 150, |testbed, index| match index {
            10 => set_outages(testbed, &[0], &[direction]),
            100 => set_outages(testbed, &[0], &[]),
            _ => {}
        });
        assert!(!received[1].contains(&15), "{direction:?}: {received:?}");
        for indexes in received {
            assert!(
                indexes.is_sorted_by(|a, b| a < b),
                "{direction:?}: {indexes:?}"
            );
            // Datagram 78 is 2 s old at the end of the recovery bound.
            assert!(
                indexes.ends_with(&Vec::from_iter(78..150)),
                "{direction:?}: {indexes:?}"
            );
        }
    }
}

#[test]
fn a_flow_stops_expiring_after_an_outage_when_the_rtt_is_half_of_its_deadline() {
    let testbed = &mut create_clean_testbed(1, 1, 200);
    let config = LinkConfig::new(20_000_000, 20_000_000, Duration::from_millis(400));
    testbed
        .network
        .update_link(0, 0, |link, now| link.set_config(now, config));
    run_echo_flow(testbed, Some(800), 250, |testbed, index| match index {
        10 => set_outages(testbed, &[0], &Direction::BOTH),
        35 => set_outages(testbed, &[0], &[]),
        _ => {}
    });
    // Expiring without end would reset a stream every 200 ms, over 40 in all.
    let failed_count = get_status(&testbed.agents[0])["forwards"][4]["failed_count"]
        .as_u64()
        .unwrap();
    assert!(
        (1..25).contains(&failed_count),
        "{failed_count} streams expired"
    );
}

#[test]
fn expiries_in_an_overloaded_direction_drop_nothing_in_the_other() {
    const DATAGRAM_COUNT: u16 = 700;
    for overloaded in [0, 1] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let config = LinkConfig::new(1_000_000, 1_000_000, Duration::from_millis(100));
        testbed
            .network
            .update_link(0, 0, |link, now| link.set_config(now, config));
        let [forward, service] = add_udp_forward(&mut testbed, 0, Some(1500));
        let sockets = [(testbed.ip(), 0).into(), service].map(bind_socket);
        testbed.start().unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
        sockets[0].send_to(b"first", forward).unwrap();
        let destinations = [forward, receive_datagram(&sockets[1]).1];
        let receive_all = |socket| {
            let mut indexes = Vec::new();
            while indexes.last() < Some(&DATAGRAM_COUNT) {
                let (payload, _) = receive_datagram(socket);
                indexes.push(u16::from_be_bytes([payload[0], payload[1]]));
            }
            indexes
        };
        let received = std::thread::scope(|scope| {
            let receivers =
                [&sockets[1], &sockets[0]].map(|socket| scope.spawn(move || receive_all(socket)));
            // 3.2 Mbit/s and 32 kbit/s.
            for index in (0..u16::MAX).take_while(|_| !receivers.iter().all(|r| r.is_finished())) {
                for side in [0, 1] {
                    let payload =
                        index
                            .to_be_bytes()
                            .repeat(if side == overloaded { 1000 } else { 10 });
                    sockets[side].send_to(&payload, destinations[side]).unwrap();
                }
                sleep(Duration::from_millis(5));
            }
            receivers.map(|receiver| receiver.join().unwrap())
        });
        assert!(received[overloaded].len() < DATAGRAM_COUNT.into());
        assert!(received[overloaded].is_sorted_by(|a, b| a < b));
        assert_eq!(received[1 - overloaded], Vec::from_iter(0..=DATAGRAM_COUNT));
        let has_uplink_failed = get_status(&testbed.agents[0])["forwards"][4]["failed_count"] != 0;
        assert_eq!(has_uplink_failed, overloaded == 0);
    }
}

/// Gives each of two `nodes` its own socket as the service "udp-0".
pub fn add_separate_udp_services(nodes: &mut [Node], ip: IpAddr) -> [UdpSocket; 2] {
    [0, 1].map(|index| {
        let address = SocketAddr::from((ip, 31000 + index as u16));
        let services = toml! { services = [{ name = "udp-0", udp = (address.to_string()) }] };
        nodes[index].remove_config_key("services").unwrap();
        nodes[index].merge_config(services).unwrap();
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    })
}

/// Closes the one of `services` that a flow to `forward` reaches, and waits until it reaches the other.
pub fn assert_flow_leaves_a_closed_service(forward: SocketAddr, services: [UdpSocket; 2]) {
    let (client, mut services) = (bind_socket((forward.ip(), 0).into()), Vec::from(services));
    wait_until("a datagram at each service", || {
        client.send_to(b"sample", forward).unwrap();
        services.retain(|service| service.recv(&mut [0; 8]).is_err());
        services.is_empty()
    });
}

#[test]
fn a_flow_leaves_a_gateway_whose_service_refuses_datagrams() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let [forward, _] = add_udp_forward(&mut testbed, 0, None);
    let services = add_separate_udp_services(&mut testbed.gateways, forward.ip());
    testbed.start().unwrap();
    assert_flow_leaves_a_closed_service(forward, services);
}

#[test]
fn a_flow_leaves_a_draining_gateway_without_loss_or_reordering() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(3000));
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    testbed.start().unwrap();
    client.send_to(b"first", forward).unwrap();
    receive_datagram(&service);
    let is_used = |node: &&mut _| get_status(node)["services"][4]["active_count"] == 1;
    let gateway = testbed.gateways.iter_mut().find(is_used).unwrap();

    gateway.send_signal(Signal::TERM).unwrap();
    let received = std::thread::spawn(move || [0; 500].map(|_| receive_datagram(&service).0));
    let sent: [_; 500] = std::array::from_fn(|index| {
        sleep(Duration::from_millis(2));
        client.send_to(&index.to_be_bytes(), forward).unwrap();
        index.to_be_bytes().to_vec()
    });
    assert_eq!(received.join().unwrap(), sent);
    assert_complete_drain(gateway);
}

fn create_ffmpeg_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new("ffmpeg");
    command
        .current_dir(directory)
        .args(["-nostdin", "-loglevel", "error"]);
    command.args(arguments.split_whitespace());
    command
}

/// The hash of each decoded frame in an ffmpeg `framemd5` file.
fn read_frame_hashes(path: &Path) -> Vec<String> {
    let text = std::fs::read_to_string(path).unwrap();
    let frames = text.lines().filter(|line| !line.starts_with('#'));
    frames
        .map(|line| line.rsplit(' ').next().unwrap().to_owned())
        .collect()
}

fn is_udp_port_bound(address: SocketAddr) -> bool {
    let std::net::IpAddr::V4(ip) = address.ip() else {
        unreachable!("testbeds use IPv4");
    };
    let entry = format!(
        "{:08X}:{:04X}",
        u32::from_ne_bytes(ip.octets()),
        address.port()
    );
    std::fs::read_to_string("/proc/net/udp")
        .unwrap()
        .contains(&entry)
}

#[test]
fn h264_over_rtp_and_mpeg_ts_decodes_undamaged_through_a_link_failure_at_3_percent_loss() {
    let mut testbed = create_testbed(1, 0.03);
    let [rtp_forward, rtp_service] = add_udp_forward(&mut testbed, 0, Some(3000));
    let [ts_forward, ts_service] = add_udp_forward(&mut testbed, 2, Some(3000));
    testbed.start().unwrap();
    let directory = testbed.directory().to_owned();
    let create_command = |arguments: &str| create_ffmpeg_command(&directory, arguments);
    let decode = format!("-frames:v {FRAME_COUNT} -fps_mode passthrough -f framemd5");
    // The source is longer than what is compared, so that no receiver waits for an end of input.
    run_successfully(&mut create_command(
        "-f lavfi -i testsrc2=size=640x360:rate=25:duration=10 -c:v libx264 -preset veryfast \
         -tune zerolatency -g 50 -b:v 1500k source.ts",
    ));
    run_successfully(&mut create_command(&format!(
        "-i source.ts {decode} source.md5"
    )));
    let (ip, port) = (rtp_service.ip(), rtp_service.port());
    let description =
        format!("v=0\nc=IN IP4 {ip}\nm=video {port} RTP/AVP 96\na=rtpmap:96 H264/90000\n");
    std::fs::write(directory.join("video.sdp"), description).unwrap();

    let spawn = |arguments: String| Process::spawn(&mut create_command(&arguments)).unwrap();
    let mut receivers = [
        format!("-protocol_whitelist file,rtp,udp -localaddr {ip} -i video.sdp {decode} rtp.md5"),
        format!("-i udp://{ts_service}?localaddr={ip} {decode} ts.md5"),
    ]
    .map(spawn);
    wait_until("the receivers", || {
        [rtp_service, ts_service].into_iter().all(is_udp_port_bound)
    });
    wait_for_status(&testbed.agents[0], "/forwards/5/state", "connected");
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    // Transport stream datagrams of 40 packets are five times the path MTU.
    let _sender = spawn(format!(
        "-re -i source.ts -c copy -f rtp -sdp_file sender.sdp rtp://{rtp_forward} \
         -c copy -f mpegts udp://{ts_forward}?pkt_size=7520"
    ));
    sleep(Duration::from_secs(3));
    testbed.network.set_outage(0, 0, &Direction::BOTH);

    let expected = read_frame_hashes(&directory.join("source.md5"));
    assert_eq!(expected.len(), FRAME_COUNT);
    for (receiver, name) in receivers.iter_mut().zip(["rtp.md5", "ts.md5"]) {
        assert!(receiver.wait_for_exit().unwrap().success());
        assert_eq!(read_frame_hashes(&directory.join(name)), expected, "{name}");
    }
}

/// Connects to the first gateway, by default without the emulator.
pub async fn connect_as_vehicle(
    testbed: &Testbed,
    configure: impl FnOnce(&mut trenza::ClientConfig),
) -> (trenza::Endpoint, trenza::Connection) {
    let pki = testbed.directory().join("pki");
    let credentials = trenza::CredentialFiles {
        ca: pki.join("ca.pem"),
        certificate: pki.join("ambulance-001.pem"),
        private_key: pki.join("ambulance-001.key"),
        revocation_list: None,
    };
    let gateways = [testbed.get_gateway_address(0).to_string()];
    let mut config = trenza::ClientConfig::new(gateways, "gateway.test", credentials);
    configure(&mut config);
    let endpoint = trenza::Endpoint::client(config).unwrap();
    let connection = endpoint.connect(trenza::Class::Video).await.unwrap();
    (endpoint, connection)
}

/// Opens a stream of flow 0 as the agent does.
pub async fn open_flow_stream(
    connection: &trenza::Connection,
) -> (trenza::SendStream, trenza::RecvStream) {
    open_resumed_flow_stream(connection, serde_json::Value::Null).await
}

pub async fn open_resumed_flow_stream(
    connection: &trenza::Connection,
    resume: serde_json::Value,
) -> (trenza::SendStream, trenza::RecvStream) {
    let request = serde_json::json!({
        "type": "udp", "service": "udp-0", "class": "video", "flow_id": 0, "deadline_ms": 1000,
        "resume": resume,
    });
    let request = request.to_string().into_bytes();
    let (mut send, receive) = connection.open_bi().await.unwrap();
    let length = (request.len() as u32).to_be_bytes();
    send.write_all(&[&length, &request[..]].concat())
        .await
        .unwrap();
    (send, receive)
}

#[tokio::test(flavor = "multi_thread")]
async fn datagrams_of_a_replaced_stream_do_not_follow_those_of_the_next() {
    let mut testbed = create_testbed(1, 0.0);
    let service = bind_socket(add_udp_forward(&mut testbed, 0, None)[1]);
    testbed.gateways[0].start().unwrap();
    let (_endpoint, connection) = connect_as_vehicle(&testbed, |_| ()).await;
    let mut streams = [
        open_flow_stream(&connection).await,
        open_flow_stream(&connection).await,
    ];
    let mut send_datagram = async |index: usize, payload: u8| {
        // The gateway may have stopped the first stream by now.
        let _ = streams[index].0.write_all(&[0, 1, 0, 0, payload]).await;
    };

    send_datagram(1, 1).await;
    let (first, source) = receive_datagram(&service);
    send_datagram(0, 0).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    send_datagram(1, 2).await;
    assert_eq!(first, [1]);
    assert_eq!(receive_datagram(&service), (vec![2], source));
}
