//! Frame type code points.

// RFC 9000 section 19.
pub const PADDING: u64 = 0x00;
pub const PING: u64 = 0x01;
pub const ACK: u64 = 0x02;
pub const ACK_ECN: u64 = 0x03;
pub const RESET_STREAM: u64 = 0x04;
pub const STOP_SENDING: u64 = 0x05;
pub const CRYPTO: u64 = 0x06;
pub const NEW_TOKEN: u64 = 0x07;
pub const STREAM: u64 = 0x08;
pub const STREAM_FIN_BIT: u64 = 0x01;
pub const STREAM_LENGTH_BIT: u64 = 0x02;
pub const STREAM_OFFSET_BIT: u64 = 0x04;
pub const STREAM_LAST: u64 = 0x0f;
pub const MAX_DATA: u64 = 0x10;
pub const MAX_STREAM_DATA: u64 = 0x11;
pub const MAX_STREAMS_BIDI: u64 = 0x12;
pub const MAX_STREAMS_UNI: u64 = 0x13;
pub const DATA_BLOCKED: u64 = 0x14;
pub const STREAM_DATA_BLOCKED: u64 = 0x15;
pub const STREAMS_BLOCKED_BIDI: u64 = 0x16;
pub const STREAMS_BLOCKED_UNI: u64 = 0x17;
pub const NEW_CONNECTION_ID: u64 = 0x18;
pub const RETIRE_CONNECTION_ID: u64 = 0x19;
pub const PATH_CHALLENGE: u64 = 0x1a;
pub const PATH_RESPONSE: u64 = 0x1b;
pub const TRANSPORT_CLOSE: u64 = 0x1c;
pub const APPLICATION_CLOSE: u64 = 0x1d;
pub const HANDSHAKE_DONE: u64 = 0x1e;

// RFC 9221 section 4.
pub const DATAGRAM: u64 = 0x30;
pub const DATAGRAM_WITH_LENGTH: u64 = 0x31;

// ACK frequency, sections 4 and 5.
pub const IMMEDIATE_ACK: u64 = 0x1f;
pub const ACK_FREQUENCY: u64 = 0xaf;

// Multipath section 4.
pub const PATH_ACK: u64 = 0x3e;
pub const PATH_ACK_ECN: u64 = 0x3f;
pub const PATH_ABANDON: u64 = 0x3e75;
pub const PATH_STATUS_BACKUP: u64 = 0x3e76;
pub const PATH_STATUS_AVAILABLE: u64 = 0x3e77;
pub const PATH_NEW_CONNECTION_ID: u64 = 0x3e78;
pub const PATH_RETIRE_CONNECTION_ID: u64 = 0x3e79;
pub const MAX_PATH_ID: u64 = 0x3e7a;
pub const PATHS_BLOCKED: u64 = 0x3e7b;
pub const PATH_CIDS_BLOCKED: u64 = 0x3e7c;

// QUIC address discovery.
pub const OBSERVED_IPV4_ADDRESS: u64 = 0x9f_81a6;
pub const OBSERVED_IPV6_ADDRESS: u64 = 0x9f_81a7;

// The fleet extension (RFC 9000 section 19.21), sent only after both peers have advertised it.
pub const PATH_CLASSES: u64 = 0x2a7e_5a00;
pub const INSTANCE: u64 = 0x2a7e_5a01;
pub const DRAIN: u64 = 0x2a7e_5a02;
pub const RECEIVE_TIME: u64 = 0x2a7e_5a03;
pub const STREAM_RECEIVED: u64 = 0x2a7e_5a04;
pub const OVERLOAD: u64 = 0x2a7e_5a06;
pub const RESET_CHECK: u64 = 0x2a7e_5a07;
pub const RESET_CHECK_DONE: u64 = 0x2a7e_5a08;
