//! Open streams keep their gateway, and have no effect on where new ones start.

use std::cell::Cell;
use std::collections::HashSet;
use std::fs;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use toml::toml;
use trenza_testbed::{Connection, Node, Service, Testbed, Upload};

use super::set_gateways;
use crate::operations::*;
use crate::udp_forwarding::{add_udp_forward, bind_socket, receive_datagram};
use crate::uploads::directory_store::start_traced_gateway;
use crate::uploads::{find_upload_gateway, wait_for_parts};

const RTP_HEADER: [u8; 12] = [0x80, 96, 0, 1, 0, 0, 0, 0, 1, 2, 3, 4];

/// Opens connections to `service`, which stay open, until one uses another gateway or connector than the
/// first. `get_node` gives the process whose descriptors they use up.
pub fn assert_new_connections_leave_full_node(
    testbed: &Testbed,
    service: Service,
    get_node: impl Fn(&Testbed, usize) -> &Node,
) {
    let mut open = vec![testbed.connect(0, service).unwrap()];
    let index = open[0].gateway_index;
    let process = &get_node(testbed, index).process.as_ref().unwrap().0;
    let descriptors = fs::read_dir(format!("/proc/{}/fd", process.id())).unwrap();
    let [current, maximum] = [Some(2 * descriptors.count() as u64); 2];
    let id = Some(Pid::from_child(process));
    prlimit(id, Resource::Nofile, Rlimit { current, maximum }).unwrap();
    wait_until("a connection through the other node", || {
        open.extend(testbed.connect(0, service));
        open.last().unwrap().gateway_index != index
    });
    for Connection { client, server, .. } in &open {
        assert_delivery(client, server);
    }
}

#[test]
fn new_connections_leave_a_gateway_without_descriptors() {
    let testbed = start_clean_testbed(2, 1);
    assert_new_connections_leave_full_node(&testbed, Service::Records, |testbed, index| {
        &testbed.gateways[index]
    });
}

#[test]
fn a_renewal_reaches_the_connector_beside_direct_traffic_which_continues() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(10_000));
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    // Only the connector learns of the revocation.
    let pki = testbed.directory().join("pki");
    fs::copy(pki.join("ambulance-001.pem"), pki.join("old.pem")).unwrap();
    fs::copy(pki.join("ca.crl"), pki.join("stale.crl")).unwrap();
    for node in [&mut testbed.gateways[0], &mut testbed.agents[0]] {
        let config = toml! { tls = { revocation_list = "pki/stale.crl" } };
        node.merge_config(config).unwrap();
    }
    testbed.start().unwrap();
    let exchange_datagram = || {
        client.send_to(b"sample", forward).unwrap();
        receive_datagram(&service)
    };
    testbed.connect(0, Service::Records).unwrap();
    let before = exchange_datagram();
    for arguments in [
        "issue --role vehicle --name ambulance-001 --renew",
        "revoke --certificate pki/old.pem",
    ] {
        run_successfully(&mut create_cert_command(&testbed, arguments));
    }
    wait_until("the renewal and the revocation", || {
        [&testbed.agents[0], &testbed.connectors[0]]
            .iter()
            .all(|node| node.read_log().contains("reloaded the credentials"))
    });
    wait_until("a connection with the new certificate", || {
        testbed.connect(0, Service::Records).is_ok()
    });
    assert_eq!(exchange_datagram(), before);
}

#[test]
fn a_renamed_agent_uploads_under_its_new_name_beside_a_direct_connection() {
    let testbed = start_clean_testbed(1, 1);
    let _direct = testbed.connect(0, Service::Archive).unwrap();
    let issue = "issue --role vehicle --name ambulance-002";
    run_successfully(&mut create_cert_command(&testbed, issue));
    let pki = testbed.directory().join("pki");
    for extension in ["key", "pem"] {
        let [new, old] = ["002", "001"].map(|id| pki.join(format!("ambulance-{id}.{extension}")));
        fs::rename(new, old).unwrap();
    }
    wait_until("a file under the new name", || {
        run_successfully(&mut create_send_command(&testbed, "report", b"report"));
        (testbed.directory().join("uploads/ambulance-002/report")).exists()
    });
}

/// Starts an upload that outlasts the test, and returns once the gateway `index` carries it.
fn start_long_upload(testbed: &Testbed, index: usize) -> Upload {
    let upload = Upload::start(testbed, 0, "recording", 128 * MIB).unwrap();
    wait_for_status(&testbed.gateways[index], "/uploads/active_count", 1);
    upload
}

#[test]
fn a_large_upload_moves_to_a_better_gateway_and_a_udp_flow_stays_until_the_drain() {
    let mut testbed = create_clean_testbed(2, 1, 8);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(10_000));
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    let [old, new] = [0, 1].map(|index| testbed.network.relay.routes()[index].listen);
    set_gateways(&mut testbed, [old]);
    testbed.start().unwrap();
    let find_source = |testbed: &Testbed| {
        client.send_to(b"sample", forward).unwrap();
        let source = receive_datagram(&service).1;
        let flow_count = &get_status(&testbed.gateways[1])["services"][4]["opened_count"];
        (source, flow_count != 0)
    };
    let (before, _upload) = (find_source(&testbed), start_long_upload(&testbed, 0));
    set_gateways(&mut testbed, [new]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    wait_for_status(&testbed.gateways[1], "/uploads/active_count", 1);
    assert_eq!(find_source(&testbed), before);
    testbed.gateways[0].send_signal(Signal::TERM).unwrap();
    assert_complete_drain(&mut testbed.gateways[0]);
    assert!(find_source(&testbed).1);
}

#[test]
fn a_large_upload_returns_from_a_better_gateway_that_has_another_store() {
    let mut testbed = create_clean_testbed(2, 1, 8);
    (testbed.gateways[1].merge_config(toml! { upload_store = "other" })).unwrap();
    let [old, new] = [0, 1].map(|index| testbed.network.relay.routes()[index].listen);
    set_gateways(&mut testbed, [old]);
    testbed.start().unwrap();
    let _upload = start_long_upload(&testbed, 0);
    set_gateways(&mut testbed, [new]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    for gateway in &testbed.gateways {
        wait_for_status(gateway, "/uploads/failed_attempt_count", 1);
    }
    let byte_count = get_received_bytes(&testbed.gateways[0]);
    wait_until("further parts at the first gateway", || {
        get_received_bytes(&testbed.gateways[0]) > byte_count + 3 * MIB
    });
    assert!(get_received_bytes(&testbed.gateways[1]) < MIB);
}

/// A gateway refuses the return while the upload's previous attempt is still in a write.
#[test]
fn an_upload_keeps_its_parts_if_a_slow_gateway_refuses_its_first_return() {
    let mut testbed = create_clean_testbed(2, 1, 8);
    (testbed.gateways[1].merge_config(toml! { upload_store = "other" })).unwrap();
    let [old, new] = [0, 1].map(|index| testbed.network.relay.routes()[index].listen);
    set_gateways(&mut testbed, [old]);
    testbed.gateways[1].start().unwrap();
    start_traced_gateway(&mut testbed, "pwritev", "delay_enter=1500000", &[]);
    let _upload = start_long_upload(&testbed, 0);
    wait_for_parts(&testbed, 1);
    set_gateways(&mut testbed, [new]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    wait_until("the move", || {
        get_status(&testbed.gateways[1])["uploads"]["failed_attempt_count"] != 0
    });
    let byte_count = get_received_bytes(&testbed.gateways[0]);
    wait_until("further parts at the first gateway", || {
        assert!(get_received_bytes(&testbed.gateways[1]) < MIB);
        get_received_bytes(&testbed.gateways[0]) > byte_count + 3 * MIB
    });
}

#[test]
#[ignore = "takes 70 s"]
fn uploads_and_new_connections_return_to_a_restarted_gateway_once() {
    let mut testbed = create_clean_testbed(2, 1, 4);
    let index = super::start_on_best_gateway(&mut testbed);
    testbed.gateways[index].kill();
    wait_until("a failover", || {
        [Service::Monitor, Service::Records]
            .iter()
            .all(|service| testbed.find_gateway(0, *service).unwrap() != index)
    });
    let open = [Service::Monitor, Service::Records].map(|each| testbed.connect(0, each).unwrap());
    let _upload = start_long_upload(&testbed, 1 - index);
    testbed.gateways[index].start().unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while get_status(&testbed.gateways[index])["uploads"]["active_count"] == 0 {
        assert!(Instant::now() < deadline, "the upload has not returned");
        std::thread::sleep(Duration::from_millis(200));
    }
    std::thread::sleep(Duration::from_secs(20));
    assert_eq!(find_upload_gateway(&testbed), index);
    let uploads = &get_status(&testbed.gateways[index])["uploads"];
    assert_eq!(uploads["failed_attempt_count"], 0);
    let new = testbed.connect(0, Service::Records).unwrap();
    assert_eq!(new.gateway_index, index);
    for Connection { client, server, .. } in &open {
        assert_delivery(client, server);
    }
}

#[test]
fn video_that_a_drain_has_moved_follows_to_a_better_gateway_unless_it_has_replies_or_is_rtp() {
    let mut testbed = create_clean_testbed(3, 1, 8);
    let flows = [0, 1, 2].map(|offset| {
        let [forward, service] = add_udp_forward(&mut testbed, offset, Some(10_000));
        let client = bind_socket((testbed.ip(), 0).into());
        client.connect(forward).unwrap();
        (client, bind_socket(service))
    });
    let addresses = [0, 1, 2].map(|index| testbed.network.relay.routes()[index].listen);
    set_gateways(&mut testbed, [addresses[0]]);
    testbed.start().unwrap();
    let sequence_number = Cell::new(0u32);
    let find_sources = || {
        let payload = sequence_number
            .replace(sequence_number.get() + 1)
            .to_be_bytes();
        flows.each_ref().map(|(client, service)| {
            client.send(&payload).unwrap();
            let (received, source) = receive_datagram(service);
            assert_eq!(received, payload);
            source
        })
    };
    flows[2].0.send(&RTP_HEADER).unwrap();
    receive_datagram(&flows[2].1);
    let initial = find_sources();
    flows[1].1.send_to(b"reply", initial[1]).unwrap();
    receive_datagram(&flows[1].0);
    set_gateways(&mut testbed, [addresses[1]]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    testbed.gateways[0].send_signal(Signal::TERM).unwrap();
    assert_complete_drain(&mut testbed.gateways[0]);
    let before = find_sources();
    set_gateways(&mut testbed, [addresses[2]]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    wait_until("the one-way flow's move", || find_sources()[0] != before[0]);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(find_sources()[1..], before[1..]);
}

#[test]
fn video_and_an_upload_leave_a_former_gateway_with_its_own_store_once_it_is_overloaded() {
    // A worker with fewer vehicles reports no overload.
    let mut testbed = create_clean_testbed(2, 12, 8);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(10_000));
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    (testbed.gateways[0].merge_config(toml! { workers = 1 })).unwrap();
    (testbed.gateways[1].merge_config(toml! { upload_store = "other" })).unwrap();
    let [old, new] = [0, 1].map(|index| testbed.network.relay.routes()[index].listen);
    set_gateways(&mut testbed, [old]);
    testbed.start().unwrap();
    let find_source = || {
        client.send_to(b"sample", forward).unwrap();
        receive_datagram(&service).1
    };
    let (before, _upload) = (find_source(), start_long_upload(&testbed, 0));
    set_gateways(&mut testbed, [new]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    for gateway in &testbed.gateways {
        wait_for_status(gateway, "/uploads/failed_attempt_count", 1);
    }
    assert_eq!(find_source(), before);
    // Each pause makes the gateway report an overload for a second.
    wait_until("the move of the flow and the upload", || {
        testbed.gateways[0].send_signal(Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_millis(400));
        testbed.gateways[0].send_signal(Signal::CONT).unwrap();
        find_source() != before && get_received_bytes(&testbed.gateways[1]) > 2 * MIB
    });
    assert_eq!(
        get_status(&testbed.gateways[0])["uploads"]["active_count"],
        0
    );
}

#[test]
fn video_stays_in_order_when_it_leaves_a_gateway_that_is_slower_than_its_deadline() {
    check_order_at_slow_gateway(false);
}

#[test]
fn video_stays_in_order_when_it_leaves_a_slow_gateway_that_drains() {
    check_order_at_slow_gateway(true);
}

fn check_order_at_slow_gateway(is_drained: bool) {
    let mut testbed = create_clean_testbed(2, 12, 8);
    let [forward, service] = add_udp_forward(&mut testbed, 0, Some(300));
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    (testbed.gateways[0].merge_config(toml! { workers = 1 })).unwrap();
    let [old, new] = [0, 1].map(|index| testbed.network.relay.routes()[index].listen);
    set_gateways(&mut testbed, [old]);
    testbed.start().unwrap();
    service.set_nonblocking(true).unwrap();
    // A flow that looks like RTP moves only at a drain.
    let (mut sent_count, mut received) = (u32::from(is_drained) << 31, Vec::new());
    // Returns the number of sources so far.
    let mut send_datagrams = |count| {
        for _ in 0..count {
            sent_count += 1;
            client.send_to(&sent_count.to_be_bytes(), forward).unwrap();
            std::thread::sleep(Duration::from_millis(5));
            let mut buffer = [0; 4];
            while let Ok((_, source)) = service.recv_from(&mut buffer) {
                received.push((u32::from_be_bytes(buffer), source));
            }
        }
        assert!(received.is_sorted(), "{received:?}");
        HashSet::<_>::from_iter(received.iter().map(|(_, source)| *source)).len()
    };
    wait_until("the first datagram", || send_datagrams(1) == 1);
    set_gateways(&mut testbed, [new]);
    testbed.agents[0].send_signal(Signal::HUP).unwrap();
    if is_drained {
        testbed.gateways[0].send_signal(Signal::TERM).unwrap();
    }
    wait_until("the flow's move", || {
        testbed.gateways[0].send_signal(Signal::STOP).unwrap();
        send_datagrams(120);
        testbed.gateways[0].send_signal(Signal::CONT).unwrap();
        send_datagrams(4) > 1
    });
    send_datagrams(200);
}
