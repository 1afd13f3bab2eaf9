//! Transport parameters (RFC 9000 section 18).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{
    ConnectionId, MAX_STREAM_COUNT, MAX_VARINT, Reader, ResetToken, Writer, varint_length,
};
use crate::{ErrorCode, Side, Site, TransportError};

const ORIGINAL_DESTINATION_CONNECTION_ID: u64 = 0x00;
const STATELESS_RESET_TOKEN: u64 = 0x02;
const DISABLE_ACTIVE_MIGRATION: u64 = 0x0c;
const PREFERRED_ADDRESS: u64 = 0x0d;
const INITIAL_SOURCE_CONNECTION_ID: u64 = 0x0f;
const RETRY_SOURCE_CONNECTION_ID: u64 = 0x10;
const MAX_DATAGRAM_FRAME_SIZE: u64 = 0x20;
const INITIAL_MAX_PATH_ID: u64 = 0x3e;
const FLEET_EXTENSION: u64 = 0x2a7e_5a00;
const OVERLOAD_FRAME: u64 = 0x2a7e_5a06;
const RESET_CHECK: u64 = 0x2a7e_5a07;
const UNIX_TIME: u64 = 0x2a7e_5a20;
const DATA_RESERVE: u64 = 0x2a7e_5a21;
const SITE: u64 = 0x2a7e_5a22;
const UNBALANCED_NODE_ID: u64 = 0x2a7e_5a30;
const UPTIME: u64 = 0x2a7e_5a31;
const ADDRESS_DISCOVERY: u64 = 0x9f81_a176;
const MIN_ACK_DELAY: u64 = 0xff04_de1b;

const ANY: RangeInclusive<u64> = 0..=MAX_VARINT;

/// Defines the structure from a table of the integer parameters that have a default value.
macro_rules! define_parameters {
    ($($name:ident: $id:literal, $default:literal, $range:expr;)*) => {
        /// One endpoint's transport parameters. `Default` gives the values of absent ones.
        #[derive(Clone, Debug, Eq, PartialEq)]
        pub struct TransportParameters {
            $(#[doc = concat!("RFC 9000 section 18.2; default ", $default, ".")] pub $name: u64,)*
            /// Server only: the Destination Connection ID of the client's first Initial.
            pub original_destination_connection_id: Option<ConnectionId>,
            /// The Source Connection ID of the sender's first Initial.
            pub initial_source_connection_id: Option<ConnectionId>,
            /// Server only: the Source Connection ID of its Retry.
            pub retry_source_connection_id: Option<ConnectionId>,
            /// Server only: the token of the connection ID used in the handshake.
            pub stateless_reset_token: Option<ResetToken>,
            /// The sender does not support migration from the handshake's address.
            pub disable_active_migration: bool,
            /// Server only: connection ID 1, from `preferred_address`. Never encoded.
            pub preferred_address_id: Option<(ConnectionId, ResetToken)>,
            /// RFC 9221 section 3.
            pub max_datagram_frame_size: Option<u64>,
            /// In microseconds (ACK frequency section 3).
            pub min_ack_delay: Option<u64>,
            /// Multipath section 2.1.
            pub initial_max_path_id: Option<u32>,
            /// The sender provides observed addresses (0), asks for them (1), or both (2).
            pub address_discovery: Option<u64>,
            /// The sender understands the frames of the fleet extension.
            pub fleet_extension: bool,
            /// The sender also understands OVERLOAD frames.
            pub overload_frame: bool,
            /// The sender also understands RESET_CHECK and RESET_CHECK_DONE frames.
            pub reset_check: bool,
            /// The server's time in seconds since 1970, for a client whose clock is wrong.
            pub unix_time: Option<u64>,
            /// The bytes by which the sender lets its MAX_DATA limit be exceeded.
            pub data_reserve: Option<u64>,
            /// The server's site.
            pub site: Option<Site>,
            /// The server's node ID, if no load balancer can read it from connection IDs.
            pub unbalanced_node_id: Option<u64>,
            /// The time since that server's start.
            pub uptime_ms: Option<u64>,
        }

        impl Default for TransportParameters {
            fn default() -> Self {
                Self {
                    $($name: $default,)*
                    original_destination_connection_id: None,
                    initial_source_connection_id: None,
                    retry_source_connection_id: None,
                    stateless_reset_token: None,
                    disable_active_migration: false,
                    preferred_address_id: None,
                    max_datagram_frame_size: None,
                    min_ack_delay: None,
                    initial_max_path_id: None,
                    address_discovery: None,
                    fleet_extension: false,
                    overload_frame: false,
                    reset_check: false,
                    unix_time: None,
                    data_reserve: None,
                    site: None,
                    unbalanced_node_id: None,
                    uptime_ms: None,
                }
            }
        }

        impl TransportParameters {
            fn list_integers(&self) -> impl Iterator<Item = (u64, Option<u64>)> {
                [
                    $(($id, (self.$name != $default).then_some(self.$name)),)*
                    (MAX_DATAGRAM_FRAME_SIZE, self.max_datagram_frame_size),
                    (MIN_ACK_DELAY, self.min_ack_delay),
                    (INITIAL_MAX_PATH_ID, self.initial_max_path_id.map(u64::from)),
                    (ADDRESS_DISCOVERY, self.address_discovery),
                    (UNIX_TIME, self.unix_time),
                    (DATA_RESERVE, self.data_reserve),
                    (UNBALANCED_NODE_ID, self.unbalanced_node_id),
                    (UPTIME, self.uptime_ms),
                ]
                .into_iter()
            }

            /// Gives `None` if `value` is invalid. Unknown IDs are ignored (RFC 9000 section 7.4.2).
            fn set_integer(&mut self, id: u64, value: &[u8]) -> Option<()> {
                match id {
                    $($id => self.$name = parse_integer(value, $range)?,)*
                    MAX_DATAGRAM_FRAME_SIZE => {
                        self.max_datagram_frame_size = Some(parse_integer(value, ANY)?);
                    }
                    MIN_ACK_DELAY => self.min_ack_delay = Some(parse_integer(value, ANY)?),
                    INITIAL_MAX_PATH_ID => {
                        self.initial_max_path_id = Some(parse_integer(value, ANY)?.try_into().ok()?);
                    }
                    ADDRESS_DISCOVERY => self.address_discovery = Some(parse_integer(value, 0..=2)?),
                    UNIX_TIME => self.unix_time = Some(parse_integer(value, ANY)?),
                    DATA_RESERVE => self.data_reserve = Some(parse_integer(value, ANY)?),
                    UNBALANCED_NODE_ID => self.unbalanced_node_id = Some(parse_integer(value, ANY)?),
                    UPTIME => self.uptime_ms = Some(parse_integer(value, ANY)?),
                    _ => {}
                }
                Some(())
            }
        }
    };
}

define_parameters! {
    max_idle_timeout: 0x01, 0, ANY;
    max_udp_payload_size: 0x03, 65527, 1200..=MAX_VARINT;
    initial_max_data: 0x04, 0, ANY;
    initial_max_stream_data_bidi_local: 0x05, 0, ANY;
    initial_max_stream_data_bidi_remote: 0x06, 0, ANY;
    initial_max_stream_data_uni: 0x07, 0, ANY;
    initial_max_streams_bidi: 0x08, 0, 0..=MAX_STREAM_COUNT;
    initial_max_streams_uni: 0x09, 0, 0..=MAX_STREAM_COUNT;
    ack_delay_exponent: 0x0a, 3, 0..=20;
    max_ack_delay: 0x0b, 25, 0..=(1 << 14) - 1;
    active_connection_id_limit: 0x0e, 2, 2..=MAX_VARINT;
}

impl TransportParameters {
    /// The content of the TLS extension.
    pub fn encode(&self) -> Vec<u8> {
        // 19 integers of at most 17 bytes, 7 other parameters of at most 22, and the site.
        let mut buffer = [0; 19 * 17 + 7 * 22 + 5 + Site::MAX_LENGTH];
        let mut writer = Writer::new(&mut buffer);
        for (id, value) in self.list_integers() {
            if let Some(value) = value {
                writer.put_fields(&[id, varint_length(value) as u64, value], &[]);
            }
        }
        let empty: &[u8] = &[];
        for (id, value) in [
            (
                ORIGINAL_DESTINATION_CONNECTION_ID,
                self.original_destination_connection_id.as_deref(),
            ),
            (
                INITIAL_SOURCE_CONNECTION_ID,
                self.initial_source_connection_id.as_deref(),
            ),
            (
                RETRY_SOURCE_CONNECTION_ID,
                self.retry_source_connection_id.as_deref(),
            ),
            (
                STATELESS_RESET_TOKEN,
                self.stateless_reset_token
                    .as_ref()
                    .map(|token| &token.0[..]),
            ),
            (
                DISABLE_ACTIVE_MIGRATION,
                self.disable_active_migration.then_some(empty),
            ),
            (FLEET_EXTENSION, self.fleet_extension.then_some(empty)),
            (OVERLOAD_FRAME, self.overload_frame.then_some(empty)),
            (RESET_CHECK, self.reset_check.then_some(empty)),
            (
                SITE,
                self.site.as_ref().map(|site| site.as_str().as_bytes()),
            ),
        ] {
            if let Some(value) = value {
                writer.put_fields(&[id, value.len() as u64], &[value]);
            }
        }
        let length = writer.position();
        buffer[..length].to_vec()
    }

    /// Decodes and checks the parameters of `sender`. The caller authenticates the connection IDs
    /// in them (RFC 9000 section 7.3).
    pub fn decode(bytes: &[u8], sender: Side) -> Result<Self, TransportError> {
        let reject = |reason: String| ErrorCode::TRANSPORT_PARAMETER_ERROR.with_reason(reason);
        let mut parameters = Self::default();
        let mut seen_ids = BTreeSet::new();
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            let (id, value) = reader
                .read_varint()
                .zip(reader.read_prefixed())
                .ok_or_else(|| reject("truncated transport parameter".into()))?;
            if !seen_ids.insert(id) {
                return Err(reject(format!("duplicate transport parameter {id:#x}")));
            }
            if sender == Side::Client && is_server_only(id) {
                return Err(reject(format!(
                    "transport parameter {id:#x} sent by a client"
                )));
            }
            parameters
                .set_parameter(id, value)
                .ok_or_else(|| reject(format!("invalid value of transport parameter {id:#x}")))?;
        }
        // ACK frequency section 3.
        if parameters.min_ack_delay > Some(parameters.max_ack_delay * 1000) {
            return Err(reject("min_ack_delay exceeds max_ack_delay".into()));
        }
        Ok(parameters)
    }

    fn set_parameter(&mut self, id: u64, value: &[u8]) -> Option<()> {
        match id {
            ORIGINAL_DESTINATION_CONNECTION_ID => {
                self.original_destination_connection_id = Some(ConnectionId::new(value)?)
            }
            INITIAL_SOURCE_CONNECTION_ID => {
                self.initial_source_connection_id = Some(ConnectionId::new(value)?)
            }
            RETRY_SOURCE_CONNECTION_ID => {
                self.retry_source_connection_id = Some(ConnectionId::new(value)?)
            }
            STATELESS_RESET_TOKEN => {
                self.stateless_reset_token = Some(ResetToken(value.try_into().ok()?))
            }
            PREFERRED_ADDRESS => self.preferred_address_id = Some(parse_preferred_address(value)?),
            DISABLE_ACTIVE_MIGRATION => {
                self.disable_active_migration = value.is_empty().then_some(true)?
            }
            FLEET_EXTENSION => self.fleet_extension = value.is_empty().then_some(true)?,
            OVERLOAD_FRAME => self.overload_frame = value.is_empty().then_some(true)?,
            RESET_CHECK => self.reset_check = value.is_empty().then_some(true)?,
            // A name that this release cannot read costs only the choice of the standby, not the connection.
            SITE => {
                self.site = str::from_utf8(value)
                    .ok()
                    .and_then(|name| name.parse().ok())
            }
            _ => self.set_integer(id, value)?,
        }
        Some(())
    }
}

fn is_server_only(id: u64) -> bool {
    matches!(
        id,
        ORIGINAL_DESTINATION_CONNECTION_ID
            | STATELESS_RESET_TOKEN
            | PREFERRED_ADDRESS
            | RETRY_SOURCE_CONNECTION_ID
    )
}

fn parse_integer(value: &[u8], range: RangeInclusive<u64>) -> Option<u64> {
    let mut reader = Reader::new(value);
    let integer = reader.read_varint()?;
    (reader.is_empty() && range.contains(&integer)).then_some(integer)
}

fn parse_preferred_address(value: &[u8]) -> Option<(ConnectionId, ResetToken)> {
    const ADDRESSES_LENGTH: usize = 4 + 2 + 16 + 2;
    let mut reader = Reader::new(value.get(ADDRESSES_LENGTH..)?);
    let id = reader.read_connection_id().filter(|id| !id.is_empty())?;
    Some((id, ResetToken(reader.remainder().try_into().ok()?)))
}
