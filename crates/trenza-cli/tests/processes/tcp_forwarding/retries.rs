//! Half-closed requests that their client aborts, and repeats from the same port.

use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::thread::sleep;

use socket2::TcpKeepalive;
use trenza_emulator::Direction;
use trenza_linux::segment_filter::{BlockedSegments, block_segments};
use trenza_testbed::wait_for;

use super::aborts::{abort_socket, start_testbed};
use super::closed_senders::{close_and_expire_socket, connect_from};
use super::*;
use crate::pauses::write_request;
use crate::support::set_outages;

/// Makes `client` send one keepalive probe after 1 s.
fn enable_keepalive(client: &TcpStream) {
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(1))
        .with_interval(Duration::from_secs(600));
    SockRef::from(client).set_tcp_keepalive(&keepalive).unwrap();
}

/// Makes `client` send a probe each second, and give up after three that get no answer.
fn enable_frequent_keepalive(client: &TcpStream) {
    let interval = Duration::from_secs(1);
    let keepalive = TcpKeepalive::new()
        .with_time(interval)
        .with_interval(interval);
    (SockRef::from(client).set_tcp_keepalive(&keepalive.with_retries(3))).unwrap();
}

fn assert_only_retry_arrives(has_keepalive: bool, wait_for_abort: impl Fn(&TcpStream)) {
    assert_only_retry_arrives_after(&[], |client| {
        write_request(client);
        if has_keepalive {
            enable_keepalive(client);
        }
        wait_for_abort(client);
    });
}

/// The client's socket has the service's `greeting` before the outage. The abort follows `send_request`.
fn assert_only_retry_arrives_after(greeting: &[u8], send_request: impl Fn(&TcpStream)) {
    for has_connector in [false, true] {
        let mut testbed = start_testbed(has_connector);
        let open = testbed.connect(0, Service::Records).unwrap();
        let forward = open.client.peer_addr().unwrap();
        // No other test takes a port of this address.
        let mut client = connect_from(SocketAddr::from(([127, 8, 0, 2], 0)), forward);
        let source = client.local_addr().unwrap();
        let mut server = testbed.accept(Service::Records).unwrap();
        if !greeting.is_empty() {
            server.write_all(greeting).unwrap();
            let mut buffer = vec![0; greeting.len()];
            wait_until("the greeting", || {
                client
                    .peek(&mut buffer)
                    .is_ok_and(|length| length == greeting.len())
            });
        }
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        send_request(&client);
        abort_socket(client);
        client = connect_from(source, forward);
        write_request(&client);
        wait_for_status(&testbed.agents[0], "/forwards/1/opened_count", 3);
        // An abort after a shutdown takes up to 4 s.
        sleep(Duration::from_secs(4));

        set_outages(&mut testbed, &[0], &[]);
        let result = retry_interrupted(|| server.peek(&mut [0])).map_err(|error| error.kind());
        assert!(result.is_err(), "the aborted request has arrived");
        assert_eq!(result, Err(ErrorKind::ConnectionReset));
        assert_eq!(
            read_to_end(&testbed.accept(Service::Records).unwrap()),
            b"request"
        );
    }
}

#[test]
fn only_the_retry_arrives() {
    assert_only_retry_arrives(false, |_| sleep(Duration::from_secs(2)));
}

#[test]
fn only_the_retry_arrives_seconds_after_a_keepalive_probe() {
    assert_only_retry_arrives(true, |_| sleep(Duration::from_secs(6)));
}

#[test]
fn only_the_retry_arrives_directly_after_a_keepalive_probe() {
    assert_only_retry_arrives(true, |client| {
        sleep(Duration::from_millis(700));
        let sent_count = count_segments(client)[1];
        // This restarts the timer, in case the first probe has left already.
        enable_keepalive(client);
        wait_until("a probe", || count_segments(client)[1] > sent_count);
    });
}

/// The relay drops the first probe, and answers the others.
#[test]
fn only_the_retry_arrives_directly_after_a_later_keepalive_probe() {
    assert_only_retry_arrives(false, |client| {
        enable_frequent_keepalive(client);
        sleep(Duration::from_secs(6));
        let received_count = count_segments(client)[0];
        wait_until("a probe's ACK", || {
            count_segments(client)[0] > received_count
        });
    });
}

#[test]
fn only_the_retry_arrives_directly_after_the_shutdown() {
    assert_only_retry_arrives(false, |_| sleep(Duration::from_millis(300)));
}

/// The client's read draws a window update, which precedes the relay's filter.
#[test]
fn only_the_retry_arrives_after_a_window_update() {
    let greeting = generate_bytes(90_000);
    assert_only_retry_arrives_after(&greeting, |mut client| {
        write_request(client);
        sleep(Duration::from_millis(300));
        let sent_count = count_segments(client)[1];
        client.read_exact(&mut greeting.clone()).unwrap();
        assert!(count_segments(client)[1] > sent_count, "no window update");
        sleep(Duration::from_millis(900));
    });
}

/// Sends a request whose ACKs are lost until `client` has retransmitted `count` times.
fn write_request_with_retransmissions(client: &TcpStream, count: u32) {
    block_segments(client, BlockedSegments::Others).unwrap();
    let sent_count = count_segments(client)[1];
    write_request(client);
    wait_until("the retransmissions", || {
        count_segments(client)[1] >= sent_count + 2 + count
    });
    SockRef::from(client).detach_filter().unwrap();
}

#[test]
fn only_the_retry_arrives_after_a_retransmitted_fin() {
    assert_only_retry_arrives_after(&[], |client| write_request_with_retransmissions(client, 1));
}

#[test]
fn only_the_retry_arrives_after_several_retransmissions() {
    assert_only_retry_arrives_after(&[], |client| write_request_with_retransmissions(client, 3));
}

#[test]
fn a_message_arrives_if_its_port_is_reused_after_retransmissions() {
    assert_message_survives_port_reuse([127, 8, 0, 5], |client| {
        write_request_with_retransmissions(client, 1);
    });
}

#[test]
fn a_message_arrives_if_its_port_is_reused_after_keepalive_probes() {
    assert_message_survives_port_reuse([127, 8, 0, 4], |client| {
        write_request(client);
        enable_frequent_keepalive(client);
        sleep(Duration::from_secs(5));
    });
}

/// No other test takes a port of `source_ip`.
fn assert_message_survives_port_reuse(source_ip: [u8; 4], send_request: impl Fn(&TcpStream)) {
    let mut testbed = start_testbed(false);
    let open = testbed.connect(0, Service::Records).unwrap();
    let forward = open.client.peer_addr().unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    let client = connect_from(SocketAddr::from((source_ip, 0)), forward);
    let source = client.local_addr().unwrap();
    send_request(&client);
    close_and_expire_socket(client);
    let next_client = connect_from(source, forward);
    write_request(&next_client);

    set_outages(&mut testbed, &[0], &[]);
    for _ in 0..2 {
        assert_eq!(
            read_to_end(&testbed.accept(Service::Records).unwrap()),
            b"request"
        );
    }
}

/// The numbers of received and sent segments.
fn count_segments(socket: &TcpStream) -> [u32; 2] {
    // SAFETY: every field is an integer, and the kernel writes at most `length` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (pointer, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as _);
        let (level, option) = (libc::IPPROTO_TCP, libc::TCP_INFO);
        assert_eq!(
            libc::getsockopt(socket.as_raw_fd(), level, option, pointer, &raw mut length),
            0
        );
        [info.tcpi_segs_in, info.tcpi_segs_out]
    }
}

/// Only a socket filter separates the two cases (journal/tcp-relay-states.md).
#[test]
fn without_a_forward_a_reused_port_is_indistinguishable_from_an_abort_after_a_keepalive_probe() {
    for is_abort in [false, true] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let client = connect_from(SocketAddr::from(([127, 8, 0, 3], 0)), address);
        let (relay, source) = listener.accept().unwrap();
        write_request(&client);
        assert_eq!(read_to_end(&relay), b"request");
        // This sends the delayed ACK of the FIN.
        SockRef::from(&relay).set_tcp_quickack(true).unwrap();
        let [received_count, sent_count] = count_segments(&relay);
        if is_abort {
            enable_keepalive(&client);
            wait_until("the probe's ACK", || count_segments(&relay)[1] > sent_count);
            abort_socket(client);
        } else {
            close_and_expire_socket(client);
        }
        let _retry = connect_from(source, address);

        let error = wait_for("a reset", || Ok(relay.take_error()?)).unwrap();
        assert_eq!(error.kind(), ErrorKind::BrokenPipe);
        assert_eq!(
            count_segments(&relay),
            [received_count + 2, sent_count + 1],
            "is_abort {is_abort}"
        );
    }
}
