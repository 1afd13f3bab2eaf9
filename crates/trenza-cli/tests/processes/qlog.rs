//! qlog traces of an agent and a gateway.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;
use toml::toml;
use trenza_emulator::Direction;
use trenza_testbed::Service;

use crate::operations::{assert_successful_exit, wait_for_status, wait_until};
use crate::support::{ALL_LINKS, create_testbed, set_outages};

const PAYLOAD: &[u8] = b"confidential";

/// The complete records of every trace in `directory`.
fn read_traces(directory: &Path) -> Vec<String> {
    let read_trace = |path| {
        let mut text = fs::read_to_string(path).unwrap();
        text.truncate(text.rfind('\n').map_or(0, |index| index + 1));
        text
    };
    let entries = fs::read_dir(directory).unwrap();
    entries
        .map(|entry| read_trace(entry.unwrap().path()))
        .collect()
}

/// The `data` of each event called `name`.
fn select_events(trace: &str, name: &str) -> Vec<Value> {
    let records = trace.split('\x1e').skip(1);
    records
        .map(|record| serde_json::from_str::<Value>(record).unwrap())
        .filter(|record| record["name"] == name)
        .map(|mut record| record["data"].take())
        .collect()
}

/// The space, number and length of each packet in the events called `name`.
fn list_packets(trace: &str, name: &str) -> BTreeSet<String> {
    let describe = |data: &Value| format!("{} {} {}", data["path_id"], data["header"], data["raw"]);
    select_events(trace, name).iter().map(describe).collect()
}

#[test]
fn traces_of_both_sides_agree_and_hold_no_payload() {
    let mut testbed = create_testbed(1, 0.0);
    let (agent_directory, gateway_directory) = (
        testbed.directory().join("agent-qlog"),
        testbed.directory().join("gateway-qlog"),
    );
    let qlog_directory = gateway_directory.to_str().unwrap();
    testbed.gateways[0]
        .merge_config(toml! { qlog_directory = qlog_directory })
        .unwrap();
    testbed.start().unwrap();
    let agent = &mut testbed.agents[0];
    agent.kill();
    assert!(!agent_directory.exists());
    let mut command = agent.create_command("agent");
    agent.process = Some(
        agent
            .spawn_logged(command.env("QLOGDIR", &agent_directory))
            .unwrap(),
    );

    wait_until("the agent's status", || {
        agent
            .create_command("status")
            .output()
            .unwrap()
            .status
            .success()
    });
    wait_for_status(agent, "/links/3/state", "healthy");
    let wait_for_event = |directory: &Path, name: &str| {
        wait_until(name, || read_traces(directory).concat().contains(name));
    };

    let mut connection = testbed.connect(0, Service::Monitor).unwrap();
    set_outages(&mut testbed, &ALL_LINKS, &[Direction::Uplink]);
    let expected = PAYLOAD.repeat(2000);
    connection.client.write_all(&expected).unwrap();
    wait_for_event(&agent_directory, "trenza:connection_stalled");
    set_outages(&mut testbed, &ALL_LINKS, &[]);
    let mut received = vec![0; expected.len()];
    connection.server.read_exact(&mut received).unwrap();
    assert_eq!(received, expected);
    wait_for_event(&agent_directory, "recovery:packet_lost");
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.agents[0]);
    wait_for_event(&gateway_directory, "the agent is stopping");

    // The agent has exited, so it has recorded whatever the gateway has received.
    let [client, server] =
        [&agent_directory, &gateway_directory].map(|path| read_traces(path).concat());
    let received_packets = list_packets(&server, "transport:packet_received");
    assert!(received_packets.len() > expected.len() / 1500);
    assert!(received_packets.is_subset(&list_packets(&client, "transport:packet_sent")));
    for trace in [client, server] {
        assert!(trace.starts_with("\x1e{\"qlog_version\":\"0.3\""));
        for name in [
            "transport:packet_sent",
            "transport:packet_received",
            "recovery:metrics_updated",
            "trenza:path_opened",
        ] {
            let events = select_events(&trace, name);
            let paths: BTreeSet<_> = events
                .iter()
                .map(|data| data["path_id"].as_u64().unwrap())
                .collect();
            assert!(paths.len() > 1, "{name} has path IDs {paths:?}");
        }
        assert!(!select_events(&trace, "connectivity:connection_closed").is_empty());
        for encoding in [str::from_utf8(PAYLOAD).unwrap(), &hex::encode(PAYLOAD)] {
            assert!(!trace.contains(encoding));
        }
    }
}
