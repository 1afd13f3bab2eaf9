//! Encoding and decoding of packets, frames and transport parameters. Nothing here has state.

mod ack;
mod decode;
mod echo;
mod encode;
#[expect(
    missing_docs,
    reason = "variants and fields are named as in the specifications"
)]
mod frame;
mod frame_type;
mod header;
mod identifiers;
mod parameters;
mod path_policy;
mod reader;
mod writer;

pub use ack::{Ack, AckRanges};
pub use decode::Frames;
pub(crate) use echo::ECHO_PREFIX;
pub use echo::{build_echo_reply, build_echo_request};
pub(crate) use frame::reject_frame;
pub use frame::{Frame, StreamFrame};
pub use header::{
    Header, HeaderLayout, ParsedPacket, VERSION, expand_packet_number, find_short_destination,
    packet_number_length, parse_packet, write_long_header, write_reserved_version,
    write_short_header, write_version_negotiation,
};
pub(crate) use header::{KEY_PHASE_BIT, LONG_HEADER_BIT, RETRY_TAG_LENGTH, write_retry_header};
pub use identifiers::{ConnectionId, ResetToken};
pub use parameters::TransportParameters;
pub use path_policy::PathPolicy;
pub(crate) use reader::Reader;
pub use writer::{Writer, varint_length};

/// The largest variable-length integer (RFC 9000 section 16).
pub const MAX_VARINT: u64 = (1 << 62) - 1;

/// The largest limit on the streams of one type (RFC 9000 section 4.6).
pub const MAX_STREAM_COUNT: u64 = 1 << 60;

#[cfg(test)]
mod tests;
