use super::*;
use crate::{ErrorCode, Side};

#[test]
fn invalid_parameters_are_rejected() {
    for (reason, encoding) in [
        ("truncated value", "0402ff"),
        ("trailing byte", "04020100"),
        ("duplicate", "040101040101"),
        ("duplicate unknown ID", "1b001b00"),
        ("max_udp_payload_size 1199", "030244af"),
        ("ack_delay_exponent 21", "0a0115"),
        ("max_ack_delay 2^14", "0b0480004000"),
        ("active_connection_id_limit 1", "0e0101"),
        ("initial_max_streams_bidi 2^60 + 1", "0808d000000000000001"),
        ("initial_max_path_id 2^32", "3e08c000000100000000"),
        (
            "min_ack_delay above max_ack_delay",
            "c0000000ff04de1b04800061a9",
        ),
        ("disable_active_migration with a value", "0c0100"),
        ("server-only parameter", "0000"),
    ] {
        let error = TransportParameters::decode(&hex::decode(encoding).unwrap(), Side::Client)
            .expect_err(reason);
        assert_eq!(error.code, ErrorCode::TRANSPORT_PARAMETER_ERROR, "{reason}");
    }
}

#[test]
fn unknown_parameters_are_ignored_and_the_preferred_address_gives_an_id() {
    let encoding = [
        &[0x1b, 1, 0xff, 0x0d, 43][..],
        &[0; 24],
        &[2, 8, 9],
        &[5; 16],
    ]
    .concat();
    let expected = TransportParameters {
        preferred_address_id: Some((ConnectionId::new(&[8, 9]).unwrap(), ResetToken([5; 16]))),
        ..Default::default()
    };
    assert_eq!(
        TransportParameters::decode(&encoding, Side::Server),
        Ok(expected)
    );
}

proptest! {
    #[test]
    fn parameters_round_trip(values in vec(generate_varint(), 10), ids in vec(generate_id(0), 3), flag: bool, path: u32) {
        let parameters = TransportParameters {
            max_idle_timeout: values[0],
            max_udp_payload_size: values[1].max(1200),
            initial_max_data: values[2],
            initial_max_stream_data_bidi_local: values[3],
            initial_max_stream_data_bidi_remote: values[4],
            initial_max_stream_data_uni: values[5],
            initial_max_streams_bidi: values[6] / 4,
            initial_max_streams_uni: values[7] / 4,
            ack_delay_exponent: values[0] % 21,
            max_ack_delay: 1 + values[1] % 16_000,
            active_connection_id_limit: values[8].max(2),
            original_destination_connection_id: Some(ids[0]),
            initial_source_connection_id: Some(ids[1]),
            retry_source_connection_id: flag.then_some(ids[2]),
            stateless_reset_token: flag.then_some(ResetToken([3; 16])),
            disable_active_migration: flag,
            preferred_address_id: None,
            max_datagram_frame_size: flag.then_some(values[9]),
            min_ack_delay: flag.then_some(1000),
            initial_max_path_id: flag.then_some(path),
            address_discovery: flag.then_some(values[2] % 3),
            fleet_extension: flag,
            overload_frame: !flag,
            reset_check: flag,
            unix_time: flag.then_some(values[3]),
            unbalanced_node_id: flag.then_some(values[4]),
            uptime_ms: flag.then_some(values[5]),
            data_reserve: flag.then_some(values[3]),
            site: flag.then(|| "a".repeat(1 + values[3] as usize % 63).parse().unwrap()),
        };
        prop_assert_eq!(TransportParameters::decode(&parameters.encode(), Side::Server), Ok(parameters));
    }

    #[test]
    fn arbitrary_parameters_round_trip_or_are_rejected(entries in vec((0..0x22u8, vec(0..0x50u8, 0..3)), 0..5)) {
        let encoding: Vec<u8> = entries.iter().flat_map(|(id, value)| [&[*id, value.len() as u8], &value[..]].concat()).collect();
        match TransportParameters::decode(&encoding, Side::Server) {
            Ok(parameters) => prop_assert_eq!(TransportParameters::decode(&parameters.encode(), Side::Server), Ok(parameters)),
            Err(error) => prop_assert_eq!(error.code, ErrorCode::TRANSPORT_PARAMETER_ERROR),
        }
    }
}
