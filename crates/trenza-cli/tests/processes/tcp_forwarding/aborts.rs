//! Requests that their program aborts before they have left the agent or the gateway.

use std::io::ErrorKind;
use std::thread::sleep;

use trenza_emulator::Direction;

use super::*;
use crate::pauses::{pause_node, write_request};
use crate::support::set_outages;

pub(super) fn abort_socket(socket: TcpStream) {
    (SockRef::from(&socket).set_linger(Some(Duration::ZERO))).unwrap();
}

pub(super) fn start_testbed(has_connector: bool) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 200);
    if has_connector {
        testbed.add_connectors(1).unwrap();
    }
    testbed.start().unwrap();
    testbed
}

/// Opens one more connection, and asserts that the service has then had `expected_count`.
#[track_caller]
fn assert_opened_count(testbed: &Testbed, expected_count: u64) {
    let mut client = testbed.dial(0, Service::Records).unwrap();
    client.write_all(b"live").unwrap();
    let mut first_bytes = [0; 4];
    let mut server = testbed.accept(Service::Records).unwrap();
    server.read_exact(&mut first_bytes).unwrap();
    assert_eq!(&first_bytes, b"live");
    let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
    assert_eq!(
        get_status(node)["services"][1]["opened_count"],
        expected_count
    );
}

#[test]
fn a_half_closed_request_that_is_aborted_during_an_outage_is_not_delivered() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed(has_connector);
        let [uplink, downlink] = [(); 2].map(|()| testbed.connect(0, Service::Records).unwrap());
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        for sender in [&uplink.client, &downlink.server] {
            write_request(sender);
        }
        wait_for_status(&testbed.agents[0], "/forwards/1/state", "stalled");
        abort_socket(uplink.client);
        abort_socket(downlink.server);
        wait_for_status(&testbed.agents[0], "/forwards/1/failed_count", 1);
        let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        wait_for_status(node, "/services/1/failed_count", 1);
        if has_connector {
            // The gateway then has the reset of the attachment.
            wait_for_status(&testbed.gateways[0], "/services/1/active_count", 1);
        }

        set_outages(&mut testbed, &[0], &[]);
        assert_read_reset(&uplink.server);
        assert_read_reset(&downlink.client);
    }
}

/// Returns how many of 20 short messages are counted as dropped, if their direct service resets each connection.
fn count_drops_at_resets(is_read: bool) -> u64 {
    let testbed = start_testbed(false);
    for _ in 0..20 {
        let mut client = testbed.dial(0, Service::Records).unwrap();
        client.write_all(b"message").unwrap();
        drop(client);
        let server = testbed.accept(Service::Records).unwrap();
        if is_read {
            assert_eq!(read_to_end(&server), b"message");
        } else {
            server.peek(&mut [0]).unwrap();
        }
        abort_socket(server);
    }
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
    let status = get_status(&testbed.agents[0]);
    (status["forwards"][1]["dropped_message_count"].as_u64()).unwrap()
}

#[test]
fn messages_that_a_direct_service_discards_unread_are_counted() {
    assert!(count_drops_at_resets(false) > 0);
}

/// An open bug: the gateway sees the same as in the test above (`journal/delivered-message-counted-after-an-abort.md`).
#[test]
#[should_panic(expected = "a delivered message was counted")]
fn known_issue_a_message_whose_service_reads_it_and_aborts_is_not_counted() {
    let count = count_drops_at_resets(true);
    assert_eq!(count, 0, "a delivered message was counted");
}

#[test]
fn connections_that_are_aborted_during_an_outage_do_not_reach_the_service() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed(has_connector);
        let _open = testbed.connect(0, Service::Records).unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        let clients = [(); 100].map(|()| testbed.dial(0, Service::Records).unwrap());
        clients.iter().step_by(2).for_each(write_request);
        wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 101);
        clients.into_iter().for_each(abort_socket);
        wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 1);

        set_outages(&mut testbed, &[0], &[]);
        let stream_count = u64::from(has_connector);
        let pointer = "/forwards/1/resumable/stream_count";
        wait_for_status(&testbed.agents[0], pointer, stream_count);
        assert_opened_count(&testbed, 2);
    }
}

#[test]
fn connections_that_are_opened_and_aborted_during_a_pause_do_not_reach_the_service() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        let _open = testbed.connect(0, Service::Records).unwrap();
        pause_node(&testbed.agents[0]);
        for _ in 0..100 {
            let client = testbed.dial(0, Service::Records).unwrap();
            write_request(&client);
            abort_socket(client);
        }
        sleep(Duration::from_millis(100));

        testbed.agents[0].send_signal(Signal::CONT).unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/1/failed_count", 100);
        assert_opened_count(&testbed, 2);
    }
}

#[test]
fn an_agent_that_stops_repeats_a_reset_that_was_lost() {
    let mut testbed = start_testbed(false);
    let open = testbed.connect(0, Service::Records).unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_read_reset(&open.client);
    set_outages(&mut testbed, &[0], &[]);
    assert_read_reset(&open.server);
    assert_successful_exit(&mut testbed.agents[0]);
}

#[test]
fn a_reset_passes_a_draining_gateway_that_takes_no_new_attachment() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    (testbed.gateways[0].merge_config(toml! { drain_timeout_s = 600 })).unwrap();
    testbed.start().unwrap();
    let [uplink, downlink] = [(); 2].map(|()| testbed.connect(0, Service::Records).unwrap());
    testbed.gateways[0].send_signal(Signal::TERM).unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/1/state", "connecting");
    for (writer, reader) in [
        (uplink.client, uplink.server),
        (downlink.server, downlink.client),
    ] {
        assert_delivery(&writer, &reader);
        assert_delivery(&writer, &reader);
        abort_socket(writer);
        assert_read_reset(&reader);
    }
}

/// After a pause of over 1 s, the service may have repeated its message another way.
#[test]
fn no_byte_of_a_half_closed_response_leaves_after_its_abort() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        let open = testbed.connect(0, Service::Records).unwrap();
        assert_delivery(&open.client, &open.server);
        pause_node(node);
        write_request(&open.server);
        abort_socket(open.server);
        sleep(Duration::from_millis(1050));

        node.send_signal(Signal::CONT).unwrap();
        assert_read_reset(&open.client);
    }
}

/// The relay's writes then get EPIPE, as they do after a half-close.
#[test]
fn a_response_that_is_aborted_without_a_half_close_has_no_clean_end() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        for _ in 0..30 {
            let Connection {
                mut client,
                mut server,
                ..
            } = testbed.connect(0, Service::Records).unwrap();
            client.write_all(&[0; 60_000]).unwrap();
            server.read_exact(&mut [0]).unwrap();
            server.write_all(b"partial").unwrap();
            abort_socket(server);
            let error = client.read_to_end(&mut Vec::new()).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        }
    }
}

#[test]
fn a_response_that_is_aborted_at_once_in_an_outage_is_not_delivered() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed(has_connector);
        let open = testbed.connect(0, Service::Records).unwrap();
        assert_delivery(&open.client, &open.server);
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        let sent_length = get_status(node)["services"][1]["sent_bytes"].as_u64();
        write_request(&open.server);
        wait_for_status(node, "/services/1/sent_bytes", sent_length.unwrap() + 7);
        abort_socket(open.server);
        wait_for_status(node, "/services/1/failed_count", 1);
        wait_for_status(&testbed.gateways[0], "/services/1/active_count", 0);

        set_outages(&mut testbed, &[0], &[]);
        assert_read_reset(&open.client);
    }
}

/// Returns what `reader` gets once `writer` has written and closed with unread input, and whether it ends cleanly.
fn close_with_unread_input(
    mut writer: TcpStream,
    mut reader: TcpStream,
    has_fin: bool,
) -> (Vec<u8>, bool) {
    reader.write_all(b"unread").unwrap();
    writer.peek(&mut [0]).unwrap();
    writer.write_all(b"message").unwrap();
    if has_fin {
        writer.shutdown(std::net::Shutdown::Write).unwrap();
    }
    drop(writer);
    let mut bytes = Vec::new();
    let has_clean_end = reader.read_to_end(&mut bytes).is_ok();
    (bytes, has_clean_end)
}

/// A client's reset without a FIN is an abort, whose bytes a busy host may not send in time.
#[test]
fn a_message_precedes_the_reset_of_a_close_with_unread_input() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        for (is_response, has_fin) in [(true, true), (true, false), (false, true), (false, false)] {
            let results = [(); 30].map(|()| {
                let open = testbed.connect(0, Service::Records).unwrap();
                match is_response {
                    true => close_with_unread_input(open.server, open.client, has_fin),
                    false => close_with_unread_input(open.client, open.server, has_fin),
                }
            });
            let case = format!(
                "has_connector {has_connector}, is_response {is_response}, has_fin {has_fin}"
            );
            assert!(
                has_fin || results.iter().all(|(_, has_clean_end)| !has_clean_end),
                "{case}"
            );
            let expected = (b"message".to_vec(), has_fin);
            let count = results.iter().filter(|result| **result == expected).count();
            let min_count = if is_response || has_fin { 30 } else { 20 };
            assert!(
                count >= min_count,
                "{count} of 30 messages arrived with {case}"
            );
        }
    }
}

/// Two ends of a connection without a forward.
fn create_socket_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = connect(listener.local_addr().unwrap());
    (client, listener.accept().unwrap().0)
}

/// A relay has to treat both cases alike (journal/response-before-a-reset.md).
#[test]
fn without_a_forward_a_close_with_unread_input_is_indistinguishable_from_an_abort() {
    let observe = |is_abort: bool, has_fin: bool| {
        let (mut relay, mut program) = create_socket_pair();
        relay.write_all(b"input").unwrap();
        program.read_exact(&mut [0; 4]).unwrap();
        program.write_all(b"request").unwrap();
        if has_fin {
            program.shutdown(Shutdown::Write).unwrap();
        }
        if is_abort {
            program.read_exact(&mut [0]).unwrap();
            abort_socket(program);
        } else {
            drop(program);
        }
        let error = trenza_testbed::wait_for("a reset", || Ok(relay.take_error()?));
        (error.unwrap().kind(), read_to_end(&relay))
    };
    for (has_fin, kind) in [
        (true, ErrorKind::BrokenPipe),
        (false, ErrorKind::ConnectionReset),
    ] {
        for is_abort in [false, true] {
            assert_eq!(observe(is_abort, has_fin), (kind, b"request".to_vec()));
        }
    }
}

/// The behaviour is the kernel's, so no relay can prevent it (journal/reset-taken-by-a-writer.md).
#[test]
fn without_a_forward_a_reader_gets_the_end_of_file_once_a_blocked_writer_has_the_reset() {
    let (program, peer) = create_socket_pair();
    write_until_blocked(&program);
    program.set_write_timeout(None).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| std::io::copy(&mut std::io::repeat(0), &mut &program));
        abort_socket(peer);
        let error = writer.join().unwrap().unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    });
    assert_eq!(read_to_end(&program), b"");
}
