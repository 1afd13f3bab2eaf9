use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::*;

/// Every field and every variant of the format occurs in it.
fn create_snapshot() -> Snapshot {
    let convert_seconds = |seconds: u64| json!({"secs": seconds, "nanos": 1});
    let expiry = json!({"deadline": convert_seconds(2), "max_extension": convert_seconds(3)});
    let kinds = [json!("Bytes"), json!({"Datagrams": expiry})];
    let causes = json!(["Close", {"LocalReset": 4}, {"PeerReset": 5}, "PeerLoss"]);
    let inbound = [
        "Unconfirmed",
        "Confirming",
        "Open",
        "ShutDown",
        "Closed",
        "Truncated",
    ];
    let create_socket = |index: usize| match inbound.get(index) {
        Some(inbound) => json!({"Tcp": {
            "address": "192.0.2.1:6", "read_length": 7, "read_segment_count": 37,
            "has_forwarded_fin": true, "inbound": inbound,
            "reset": (["Close", "CloseWithUnreadInput", "Abort", "Response"].get(index)),
        }}),
        None => json!({"Udp": {"address": "[fe80::1]:8", "scope_id": 9, "header": [10]}}),
    };
    let streams = (0..7).map(|index| {
        let end = (causes.get(index)).map(|cause| json!({"cause": cause, "needs_delivery": true}));
        json!({
            "vehicle": "ambulance-001",
            "stream": {
                "snapshot": {
                    "id": {"session": ([11; 16]), "number": index},
                    "kind": kinds[index % 2],
                    "hedging": (["Off", "Delayed", "Permanent"][index % 3]),
                    "send": {"bytes": [12], "end_offset": 13, "has_fin": true, "limit": 14},
                    "confirmed_position": 15,
                    "datagram_ages": [[16, convert_seconds(17)]],
                    "receive": {"bytes": [18], "end_offset": 19, "has_fin": false, "limit": 20},
                    "end": end,
                    "detached_duration": convert_seconds(21),
                    "superseded_age": convert_seconds(22),
                },
                "boot_time": convert_seconds(23),
                "is_peer_confirmed": true,
            },
            "relay": {
                "chain_index": 24, "service": "monitor", "vehicle_address": "192.0.2.2:25",
                "class": (["realtime", "standard", "video", "bulk"][index % 4]),
                "socket": [26, create_socket(index)],
            },
        })
    });
    let create_extent = |start: u64| json!({"offsets": {"start": start, "end": start + 1}, "file_position": start + 2});
    let create_service = |protocol: &str, verdict: Value| {
        json!({
            "name": "monitor", "protocol": protocol, "address": "192.0.2.1:6",
            "verdict": ["http://192.0.2.1/", verdict], "failure_age": convert_seconds(45),
        })
    };
    let snapshot = json!({
        "instance": ([27; 8]),
        "listeners": {
            "quic_sockets": [28], "metrics_listener": 29, "locked_directory": 30,
            "control_listener": [31, 32],
        },
        "streams": {
            "sessions": [{
                "owner": "ambulance-001", "id": ([11; 16]), "process": 33,
                "used_numbers": [{"start": 34, "end": 35}],
            }],
            "chains": [[[36]]],
            "streams": Value::from_iter(streams),
        },
        "additions": {
            "backlog_file": 38,
            "omissions": [[{"session": ([11; 16]), "number": 0}, [create_extent(39), create_extent(42)]]],
            "services": [create_service("tcp", json!({"Ok": null})), create_service("udp", json!({"Err": "failed"}))],
            "tunnel": create_tunnel_snapshot(),
            "order": {
                "gates": [["ambulance-001", [[60, {"next_index": 61, "first_refused_index": 62}]]]],
                "tickets": [[{"session": ([11; 16]), "number": 1}, {"chain": 60, "index": 63}]],
            },
        },
    });
    serde_json::from_value(snapshot).unwrap()
}

fn create_tunnel_snapshot() -> Value {
    let age = json!({"secs": 46, "nanos": 47});
    let flow = json!({"protocol": 6, "local": ["10.64.0.1", 48], "remote": ["fd00::1", 49]});
    let offload = json!({"has_partial_checksum": true, "segment_size": 50});
    let packet = json!({"buffer": [51], "offload": offload, "age": age});
    let segments = json!([
        [packet, "Held", 52],
        [packet, "Expired", 53],
        [packet, "Dropped", 54]
    ]);
    let held = json!({"end_offset": 55, "write_time": age, "length": 56, "packet_count": 57, "sequence": [58, 59]});
    let queue = json!({
        "is_dedicated": true, "held": [held], "confirmed_offset": 60, "copies": segments, "next_sequence": [flow, 61],
    });
    let backend =
        json!({"sequence": 64, "number": 65, "window": 66, "timestamps": [67, 68], "dscp": 46});
    let peer = json!({
        "streams": [[{"session": ([11; 16]), "number": 1}, queue, [flow]]], "rtt": age, "stalled_classes": 2,
        "stalled_flows": [[flow, 1]], "wait_duration": age, "waiting": segments,
        "connections": {"open": [[flow, backend, [[69, age]]]], "ended": [flow], "services": [flow]},
        "introductions": {"flows": [[flow, age, age]], "refill_duration": age},
    });
    json!({
        "queues": [62],
        "hub": {"snapshot": {"peers": [["ambulance-001", peer]]}, "boot_time": age},
        "claims": [{
            "name": "ambulance-001", "networks": ["10.64.0.0/28"], "issue_time_s": 63, "is_valid": true, "chain": ["40"],
        }],
    })
}

/// The encoding has no field names, so the next release would misread any change within one version.
#[test]
fn the_encoding_changes_only_with_the_format_version() {
    let bytes = create_snapshot().encode().unwrap();
    let digest = hex::encode(&Sha256::digest(&bytes)[..8]);
    assert_eq!((FORMAT_VERSION, digest.as_str()), (4, "0c7f5139b5f82503"));
    assert_eq!(Snapshot::decode(&bytes).unwrap().encode().unwrap(), bytes);
}

#[test]
fn the_format_of_release_0_5_is_read() {
    let Snapshot {
        instance,
        listeners,
        streams,
        ..
    } = create_snapshot();
    let bytes = postcard::to_vec(&(1_u32, instance, listeners, streams)).unwrap();
    let digest = hex::encode(&Sha256::digest(&bytes)[..8]);
    assert_eq!(digest, "e59a49709f0f32bc");
    let encoded = Snapshot::decode(&bytes).unwrap().encode().unwrap();
    assert!(encoded[1..].starts_with(&bytes[1..]));
}

#[test]
fn a_truncated_or_extended_snapshot_and_another_version_are_refused() {
    let mut bytes = create_snapshot().encode().unwrap();
    assert!((0..bytes.len()).all(|length| Snapshot::decode(&bytes[..length]).is_err()));
    assert!(Snapshot::decode(&[&bytes[..], &[0]].concat()).is_err());
    bytes[0] += 1;
    let error = Snapshot::decode(&bytes).unwrap_err().to_string();
    assert!(error.contains("has format 5"), "{error}");
}
