use super::*;
use crate::InterfaceId;
use crate::qlog::Trace;
use crate::stream::ReceiveBuffer;
use crate::wire::parse_packet;

fn create_handshake(side: Side) -> Handshake {
    let [client, server] = [1, 2].map(|byte| ConnectionId::new(&[byte; 8]).unwrap());
    let (local, remote) = match side {
        Side::Client => (client, server),
        Side::Server => (server, client),
    };
    let ids = HandshakeIds {
        local,
        remote,
        original_destination: server,
        retry_source: None,
    };
    let route = FourTuple {
        interface: InterfaceId(0),
        local_ip: None,
        remote: ([127, 0, 0, 1], 4433).into(),
    };
    Handshake::new(Instant::ZERO, side, route, ids, None)
}

fn write_datagrams(handshake: &mut Handshake, now: Instant) -> Vec<Vec<u8>> {
    let mut datagrams = Vec::new();
    while handshake.can_send() {
        let mut buffer = [0; DATAGRAM_SIZE];
        let length = handshake.write_datagram(now, &mut buffer, None, &mut Trace::default());
        datagrams.push(buffer[..length].to_vec());
    }
    datagrams
}

#[test]
fn server_sends_three_times_the_received_bytes_until_the_address_is_validated() {
    let mut server = create_handshake(Side::Server);
    server.queue_crypto(Level::Initial, &[0; 5000]);
    assert!(!server.can_send());
    server.add_amplification_budget(DATAGRAM_SIZE);
    assert_eq!(write_datagrams(&mut server, Instant::ZERO).len(), 3);
    assert_eq!(server.get_probe_deadline(), Instant::NEVER);
    server.mark_address_validated();
    assert_eq!(write_datagrams(&mut server, Instant::ZERO).len(), 2);
}

#[test]
fn client_initial_is_padded_and_accepted_once() {
    let [mut client, mut server] = [Side::Client, Side::Server].map(create_handshake);
    client.queue_crypto(Level::Initial, b"hello");
    let datagram = write_datagrams(&mut client, Instant::ZERO).remove(0);
    assert_eq!(datagram.len(), DATAGRAM_SIZE);
    let offset = parse_packet(&datagram, 8).unwrap().packet_number_offset;
    let open_copy = |server: &mut Handshake| {
        server.open_packet(
            Instant::ZERO,
            Level::Initial,
            client.ids.local,
            &mut datagram.clone(),
            offset,
        )
    };
    let (number, _) = open_copy(&mut server).unwrap();
    server.record_packet(Instant::ZERO, Level::Initial, number, true);
    assert!(open_copy(&mut server).is_err());
}

#[test]
fn probe_timer_starts_with_the_first_datagram_and_doubles() {
    let mut client = create_handshake(Side::Client);
    client.queue_crypto(Level::Initial, b"hello");
    assert_eq!(client.get_probe_deadline(), Instant::NEVER);
    write_datagrams(&mut client, Instant::ZERO);
    let expiry = client.get_probe_deadline();
    client.handle_probe_timeout(expiry);
    assert_eq!(write_datagrams(&mut client, expiry).len(), 1);
    assert_eq!(
        client.get_probe_deadline() - expiry,
        2 * (expiry - Instant::ZERO)
    );
}

#[test]
fn requested_copy_follows_the_last_flight_once() {
    let mut client = create_handshake(Side::Client);
    client.install_keys(HandshakeKeys::new_initial(&client.ids.remote, Side::Client));
    client.queue_crypto(Level::Handshake, &[0; 1500]);
    client.request_flight_copy();
    let lengths = Vec::from_iter(
        write_datagrams(&mut client, Instant::ZERO)
            .iter()
            .map(Vec::len),
    );
    assert_eq!((lengths.len(), &lengths[..2]), (4, &lengths[2..]));
}

#[test]
fn crypto_data_is_reordered_within_the_buffer_limit() {
    let mut buffer = ReceiveBuffer::default();
    assert_eq!(reassemble_crypto(&mut buffer, 2, b"cd").unwrap(), b"");
    assert_eq!(reassemble_crypto(&mut buffer, 0, b"ab").unwrap(), b"abcd");
    let error = reassemble_crypto(&mut buffer, 1 << 20, b"e").unwrap_err();
    assert_eq!(error.code, crate::ErrorCode::CRYPTO_BUFFER_EXCEEDED);
}
