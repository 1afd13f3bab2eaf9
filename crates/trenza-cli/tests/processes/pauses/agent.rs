//! Pauses of an agent, with direct services and with a connector.

use super::*;

#[test]
fn an_agent_that_resumes_delivers_no_request_of_a_service_that_was_reset() {
    for start_flow in [start_udp_flow, start_resumable_udp_flow] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let (udp_client, udp_service) = start_flow(&mut testbed, None);
        let source = assert_next_datagram(&udp_client, &udp_service, "second");
        let open = testbed.connect(0, Service::Records).unwrap();
        pause_node(&testbed.agents[0]);
        write_request(&open.server);
        udp_service.send_to(b"abandoned", source).unwrap();
        sleep(Duration::from_secs(2));
        let far_end = testbed.connectors.first_mut();
        far_end.unwrap_or(&mut testbed.gateways[0]).start().unwrap();
        assert_read_reset(&open.server);

        testbed.agents[0].send_signal(Signal::CONT).unwrap();
        assert_read_reset(&open.client);
        assert_only_new_datagrams(&udp_client, &udp_service);
    }
}

#[test]
fn an_agent_that_resumes_delivers_what_is_still_valid_but_no_expired_datagram() {
    for start_flow in [start_udp_flow, start_resumable_udp_flow] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let flow = start_flow(&mut testbed, Some(1000));
        assert_delivery_after_pause(&testbed, &testbed.agents[0], flow);
    }
}

#[test]
fn an_agent_that_resumes_forwards_no_request_that_its_client_has_aborted() {
    let testbed = start_clean_testbed(1, 1);
    let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
    pause_node(&testbed.agents[0]);
    write_request(&client);
    SockRef::from(&client)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(client);
    sleep(Duration::from_secs(2));

    testbed.agents[0].send_signal(Signal::CONT).unwrap();
    assert_read_reset(&server);
}

#[test]
fn an_agent_that_resumes_completes_a_response_whose_gateway_has_left() {
    let mut testbed = start_clean_testbed(1, 1);
    let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
    write_request(&client);
    assert_eq!(read_to_end(&server), b"request");
    // The acknowledgment of the request's end may be delayed, and must precede the pause.
    sleep(Duration::from_millis(500));
    assert_delivery(&server, &client);
    pause_node(&testbed.agents[0]);
    write_request(&server);
    sleep(Duration::from_secs(2));
    testbed.gateways[0].start().unwrap();

    testbed.agents[0].send_signal(Signal::CONT).unwrap();
    assert_eq!(read_to_end(&client), b"request");
}
