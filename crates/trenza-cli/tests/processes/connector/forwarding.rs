//! What programs and operators see of a service behind a connector, without faults.

mod plain_udp;
mod plain_windows;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

use socket2::SockRef;
use toml::{Table, toml};
use trenza::resumable::CODE_PEER_UNREACHABLE;
use trenza::{
    Class, ClientConfig, Connection, CredentialFiles, Endpoint, ReadError, RecvStream, SendStream,
};
use trenza_testbed::{Node, Service, Testbed, WAIT_TIMEOUT};

use super::{add_forward, create_connector_testbed, start_connector_testbed};
use crate::operations::*;
use crate::udp_forwarding::{assert_datagram_round_trip, bind_socket, receive_datagram};

#[test]
fn each_direction_ends_by_itself_after_every_byte() {
    let testbed = start_connector_testbed(2, 1);
    for service in Service::ALL {
        let connection = testbed.connect(0, service).unwrap();
        let (client, server) = (&connection.client, &connection.server);
        for (mut sender, mut receiver) in [(client, server), (server, client)] {
            let (content, mut received) = (generate_bytes(2 * MIB), Vec::new());
            std::thread::scope(|scope| {
                scope.spawn(|| receiver.read_to_end(&mut received).unwrap());
                sender.write_all(&content).unwrap();
                sender.shutdown(Shutdown::Write).unwrap();
            });
            assert!(received == content, "{service:?}");
        }
    }
    wait_for_status(&testbed.connectors[0], "/resumable/stream_count", 0);
    for node in testbed.gateways.iter().chain(&testbed.connectors) {
        wait_for_status(node, "/services/0/active_count", 0);
        assert_eq!(get_status(node)["services"][0]["failed_count"], 0);
    }
}

#[test]
fn a_paused_reader_blocks_only_its_writer_and_a_reset_still_arrives() {
    let testbed = start_connector_testbed(2, 1);
    for is_uplink in [true, false] {
        let [paused, other] = [0; 2].map(|_| testbed.connect(0, Service::Monitor).unwrap());
        let (mut writer, reader) = match is_uplink {
            true => (paused.client, paused.server),
            false => (paused.server, paused.client),
        };
        writer
            .set_write_timeout(Some(Duration::from_secs(1)))
            .unwrap();
        let error = writer.write_all(&vec![0; 64 * MIB]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock);
        assert_delivery(&other.client, &other.server);
        assert_delivery(&other.server, &other.client);
        SockRef::from(&writer)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop(writer);
        wait_until("a reset", || reader.take_error().unwrap().is_some());
    }
}

#[test]
fn datagrams_of_every_size_arrive_whole() {
    let mut testbed = create_connector_testbed(2, 1);
    let [forward, service] = add_forward(&mut testbed, "udp", "video", 0, Table::new());
    let service = bind_socket(service);
    testbed.start().unwrap();
    let clients = [0; 2].map(|_| bind_socket((testbed.ip(), 0).into()));
    for (length, client) in [0, 1, 1473, 65507].into_iter().zip(clients.iter().cycle()) {
        assert_datagram_round_trip(client, forward, &service, length);
    }
}

#[test]
fn the_proxy_header_names_the_vehicle() {
    let mut testbed = create_connector_testbed(1, 1);
    let [[tcp_forward, tcp_service], [udp_forward, udp_service]] = ["tcp", "udp"].map(|protocol| {
        add_forward(
            &mut testbed,
            protocol,
            "standard",
            0,
            toml! { proxy_protocol = true },
        )
    });
    let (listener, service) = (
        TcpListener::bind(tcp_service).unwrap(),
        bind_socket(udp_service),
    );
    SockRef::from(&listener)
        .set_read_timeout(Some(WAIT_TIMEOUT))
        .unwrap();
    testbed.start().unwrap();

    let mut client = TcpStream::connect(tcp_forward).unwrap();
    client.write_all(b"payload").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    let mut stream = Vec::new();
    listener
        .accept()
        .unwrap()
        .0
        .read_to_end(&mut stream)
        .unwrap();
    bind_socket((testbed.ip(), 0).into())
        .send_to(b"payload", udp_forward)
        .unwrap();
    for bytes in [stream, receive_datagram(&service).0] {
        let header = ppp::v2::Header::try_from(&bytes[..]).unwrap();
        assert_eq!(&bytes[header.len()..], b"payload");
        assert!(String::from_utf8_lossy(header.tlv_bytes()).contains("\x22\0\x0dambulance-001"));
    }
}

async fn connect_as_vehicle(testbed: &Testbed) -> Connection {
    let pki = testbed.directory().join("pki");
    let files = CredentialFiles {
        ca: pki.join("ca.pem"),
        certificate: pki.join("ambulance-001.pem"),
        private_key: pki.join("ambulance-001.key"),
        revocation_list: None,
    };
    let config = ClientConfig::new([testbed.get_gateway_address(0)], "gateway.test", files);
    let endpoint = Endpoint::client(config).unwrap();
    endpoint.connect(Class::Standard).await.unwrap()
}

async fn send_request(
    connection: &Connection,
    request: &str,
    payload: &[u8],
) -> (SendStream, RecvStream) {
    let (mut send, receive) = connection.open_bi().await.unwrap();
    let length = (request.len() as u32).to_be_bytes();
    let bytes = [&length, request.as_bytes(), payload].concat();
    send.write_all(&bytes).await.unwrap();
    (send, receive)
}

#[test]
fn a_gateway_announces_the_connector_for_which_it_has_refused_a_session() {
    let mut testbed = create_connector_testbed(1, 1);
    testbed.gateways[0].start().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connection = connect_as_vehicle(&testbed).await;
        let request = r#"{"type":"session","service":"records","class":"standard"}"#;
        let (_send, mut receive) = send_request(&connection, request, b"").await;
        let result = receive.read_with(|_| ()).await;
        assert!(matches!(
            result,
            Err(ReadError::Reset(CODE_PEER_UNREACHABLE))
        ));
        testbed.connectors[0].start().unwrap();
        let result = tokio::time::timeout(WAIT_TIMEOUT, connection.accept_uni()).await;
        let mut announcement = result.expect("no announcement").unwrap();
        assert_eq!(announcement.read_to_end(100).await.unwrap(), b"");
    });
}

/// The streams are those of an agent that knows no resumable streams.
#[test]
fn plain_streams_reach_a_service_behind_a_connector() {
    let mut testbed = create_connector_testbed(1, 1);
    let service = bind_socket(add_forward(&mut testbed, "udp", "video", 0, Table::new())[1]);
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].start().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connection = connect_as_vehicle(&testbed).await;
        let open_stream =
            async |request: &str, payload: &[u8]| send_request(&connection, request, payload).await;

        let (mut send, mut receive) = open_stream(
            r#"{"type":"tcp","service":"records","class":"standard"}"#,
            b"query",
        )
        .await;
        send.finish().unwrap();
        let mut server = testbed.accept(Service::Records).unwrap();
        assert_eq!(std::io::read_to_string(&server).unwrap(), "query");
        server.write_all(b"answer").unwrap();
        drop(server);
        assert_eq!(receive.read_to_end(100).await.unwrap(), b"answer");

        let request =
            r#"{"type":"udp","service":"udp-0","class":"video","flow_id":0,"deadline_ms":3000}"#;
        let (_send, mut receive) = open_stream(request, b"\0\x05\0\0query").await;
        let (received, source) = receive_datagram(&service);
        assert_eq!(received, b"query");
        service.send_to(b"answer", source).unwrap();
        let mut frame = [0; 10];
        receive.read_exact(&mut frame).await.unwrap();
        assert_eq!(&frame[4..], b"answer");
    });
}

#[test]
fn status_and_metrics_show_the_connector_and_its_streams() {
    let testbed = start_connector_testbed(2, 1);
    let _connection = testbed.connect(0, Service::Monitor).unwrap();
    let (connector, address) = (&testbed.connectors[0], testbed.get_connector_address(0));
    wait_for_status(connector, "/resumable/attachment_count", 2);
    assert_eq!(get_http(address, "/readyz").0, 200);
    let get_report = |node: &Node| run_successfully(&mut node.create_command("status"));
    for (text, expected) in [
        (get_report(connector), "2 gateways, 1 vehicles"),
        (
            get_report(&testbed.gateways[0]),
            &format!("{address} connected"),
        ),
        (get_report(&testbed.agents[0]), "resumable"),
        (
            get_http(address, "/metrics").1,
            "trenza_resumable_streams 1",
        ),
        (
            get_http(address, "/metrics").1,
            "trenza_service_active{service=\"monitor\"} 1",
        ),
        (
            get_http(testbed.get_gateway_address(0), "/metrics").1,
            "trenza_connectors{state=\"connected\"} 1",
        ),
    ] {
        assert!(text.contains(expected), "no {expected:?} in {text}");
    }
}
