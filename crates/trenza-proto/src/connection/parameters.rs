//! Transport parameters: ours, and the settings that follow from the peer's.

use std::time::Duration;

use super::Connection;
use crate::config::MAX_ACK_DELAY;
use crate::context::EndpointContext;
use crate::handshake::HandshakeIds;
use crate::path::{AddressReporter, PATH_ID_COUNT, REMOTE_ID_LIMIT, RemoteId};
use crate::recovery::{AckFrequency, MIN_ACK_DELAY};
use crate::stream::Streams;
use crate::wire::TransportParameters;
use crate::{ErrorCode, Side, TransportError};

/// Values of the address discovery transport parameter.
const PROVIDES_ADDRESSES: u64 = 0;
const REQUESTS_ADDRESSES: u64 = 1;

/// What the peer's transport parameters and frames said.
#[derive(Debug)]
pub(super) struct PeerSettings {
    pub(super) fleet_extension: bool,
    pub(super) overload_frame: bool,
    /// Both ends have enabled reset checks.
    pub(super) reset_check: bool,
    pub(super) is_draining: bool,
    /// Client: HANDSHAKE_DONE has arrived.
    pub(super) has_confirmed: bool,
    pub(super) ack_delay_exponent: u8,
    pub(super) max_udp_payload: u16,
    pub(super) max_datagram_frame: Option<u16>,
    /// Not a `Duration`, which would move `Connection` to the allocator's next size class.
    idle_timeout_ms: u32,
}

impl PeerSettings {
    pub(super) fn idle_timeout(&self) -> Duration {
        Duration::from_millis(self.idle_timeout_ms.into())
    }
}

impl Default for PeerSettings {
    fn default() -> Self {
        Self {
            fleet_extension: false,
            overload_frame: false,
            reset_check: false,
            is_draining: false,
            has_confirmed: false,
            ack_delay_exponent: 3,
            max_udp_payload: u16::MAX,
            max_datagram_frame: None,
            idle_timeout_ms: u32::MAX,
        }
    }
}

/// RFC 9000 section 7.3, multipath section 2.1.
fn check_authenticated_ids(
    side: Side,
    ids: &HandshakeIds,
    parameters: &TransportParameters,
) -> Result<(), TransportError> {
    let is_client = side == Side::Client;
    let checks = [
        (
            "initial_source_connection_id",
            parameters.initial_source_connection_id,
            Some(ids.remote),
        ),
        (
            "original_destination_connection_id",
            parameters.original_destination_connection_id,
            is_client.then_some(ids.original_destination),
        ),
        (
            "retry_source_connection_id",
            parameters.retry_source_connection_id,
            ids.retry_source.filter(|_| is_client),
        ),
    ];
    if let Some((name, actual, expected)) = checks
        .into_iter()
        .find(|(_, actual, expected)| actual != expected)
    {
        return Err(ErrorCode::TRANSPORT_PARAMETER_ERROR
            .with_reason(format!("{name} is {actual:?}, expected {expected:?}")));
    }
    if parameters.initial_max_path_id.is_some() && ids.remote.is_empty() {
        return Err(ErrorCode::PROTOCOL_VIOLATION
            .with_reason("initial_max_path_id with a zero-length connection ID"));
    }
    Ok(())
}

impl Connection {
    pub(crate) fn build_parameters(
        context: &EndpointContext,
        ids: &HandshakeIds,
    ) -> TransportParameters {
        let is_server = context.side == Side::Server;
        let config = &context.config;
        let mut parameters = TransportParameters {
            initial_source_connection_id: Some(ids.local),
            original_destination_connection_id: is_server.then_some(ids.original_destination),
            retry_source_connection_id: ids.retry_source.filter(|_| is_server),
            stateless_reset_token: is_server.then(|| context.codec.derive_reset_token(&ids.local)),
            max_idle_timeout: config.idle_timeout.as_millis().min(u32::MAX.into()) as u64,
            max_udp_payload_size: config.max_udp_payload.into(),
            max_ack_delay: MAX_ACK_DELAY.as_millis() as u64,
            min_ack_delay: Some(MIN_ACK_DELAY.as_micros() as u64),
            active_connection_id_limit: REMOTE_ID_LIMIT,
            max_datagram_frame_size: Some(u16::MAX.into()),
            // Multipath section 2.1: not with a zero-length connection ID.
            initial_max_path_id: (config.multipath && !ids.remote.is_empty())
                .then_some(PATH_ID_COUNT - 1),
            address_discovery: Some(if is_server {
                PROVIDES_ADDRESSES
            } else {
                REQUESTS_ADDRESSES
            }),
            fleet_extension: true,
            overload_frame: !is_server,
            reset_check: context.has_reset_checks,
            ..TransportParameters::default()
        };
        Streams::advertise_limits(config, &mut parameters);
        parameters
    }

    pub(super) fn apply_parameters(
        &mut self,
        context: &mut EndpointContext,
        ids: &HandshakeIds,
        parameters: &TransportParameters,
    ) -> Result<(), TransportError> {
        check_authenticated_ids(context.side, ids, parameters)?;
        let peer_max_path = parameters
            .initial_max_path_id
            .filter(|_| context.config.multipath);
        let peer_idle_timeout = (parameters.max_idle_timeout > 0)
            .then(|| Duration::from_millis(parameters.max_idle_timeout));
        let idle_timeout =
            (context.config.idle_timeout).min(peer_idle_timeout.unwrap_or(Duration::MAX));
        let narrow = |value: u64| u16::try_from(value).unwrap_or(u16::MAX);
        self.peer = PeerSettings {
            fleet_extension: parameters.fleet_extension,
            overload_frame: parameters.overload_frame,
            reset_check: parameters.reset_check && context.has_reset_checks,
            ack_delay_exponent: parameters.ack_delay_exponent as u8,
            max_udp_payload: narrow(parameters.max_udp_payload_size),
            max_datagram_frame: parameters
                .max_datagram_frame_size
                .filter(|size| *size > 0)
                .map(narrow),
            idle_timeout_ms: idle_timeout.as_millis().try_into().unwrap_or(u32::MAX),
            ..PeerSettings::default()
        };
        let requests_addresses = parameters
            .address_discovery
            .is_some_and(|role| role != PROVIDES_ADDRESSES);
        self.address_reporter =
            AddressReporter::new(context.side == Side::Server && requests_addresses);
        self.ack_frequency = AckFrequency::new(parameters);
        self.paths
            .set_migration_allowed(!parameters.disable_active_migration);
        self.streams.set_peer_limits(parameters);
        self.ids
            .set_peer_limit(parameters.active_connection_id_limit);
        if let Some(peer_max) = peer_max_path {
            self.ids.enable_multipath(peer_max);
        }
        let first = RemoteId::new(0, ids.remote, parameters.stateless_reset_token);
        let preferred = parameters
            .preferred_address_id
            .map(|(id, token)| RemoteId::new(1, id, Some(token)));

        for id in [first].into_iter().chain(preferred) {
            self.ids.add_handshake_id(id, &mut self.control)?;
        }
        Ok(())
    }
}
