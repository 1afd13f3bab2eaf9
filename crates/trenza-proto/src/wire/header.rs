//! Packet headers (RFC 9000 section 17), as far as header protection leaves them readable.

use std::ops::Range;

use super::{ConnectionId, Reader, Writer};

/// QUIC version 1.
pub const VERSION: u32 = 1;
pub(crate) const LONG_HEADER_BIT: u8 = 0x80;
pub(crate) const KEY_PHASE_BIT: u8 = 0x04;
pub(crate) const RETRY_TAG_LENGTH: usize = 16;

const FIXED_BIT: u8 = 0x40;
const TYPE_MASK: u8 = 0x30;
const INITIAL: u8 = 0x00;
const ZERO_RTT: u8 = 0x10;
const HANDSHAKE: u8 = 0x20;
const RETRY: u8 = 0x30;

/// The unprotected part of a header. Ranges are positions in the slice that was parsed.
#[derive(Clone, Debug, Eq, PartialEq)]
#[expect(missing_docs, reason = "variants and fields are named as in RFC 9000")]
pub enum Header {
    Initial {
        destination: ConnectionId,
        source: ConnectionId,
        token: Range<usize>,
    },
    Handshake {
        destination: ConnectionId,
        source: ConnectionId,
    },
    ZeroRtt,
    Short {
        destination: ConnectionId,
    },
    Retry {
        destination: ConnectionId,
        source: ConnectionId,
        token: Range<usize>,
    },
    VersionNegotiation {
        destination: ConnectionId,
        source: ConnectionId,
        offers_version_1: bool,
    },
    /// IDs of other versions may be up to 255 bytes long (RFC 8999 section 5.1).
    UnknownVersion {
        destination: Range<usize>,
        source: Range<usize>,
    },
}

/// The first packet of a datagram.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct ParsedPacket {
    /// Its header.
    pub header: Header,
    /// Where the protected packet number starts, in the types of packet that have one.
    pub packet_number_offset: usize,
    /// Its length; a coalesced packet may follow.
    pub length: usize,
}

/// The positions in a written header that packet protection needs.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct HeaderLayout {
    /// Where the packet number starts.
    pub packet_number_offset: usize,
    /// The length of the header, packet number included.
    pub length: usize,
}

/// Parses the first packet in `datagram`, or gives `None` if it must be discarded.
#[inline]
pub fn parse_packet(datagram: &[u8], short_id_length: usize) -> Option<ParsedPacket> {
    let mut reader = Reader::new(datagram);
    let first_byte = reader.read_u8()?;
    let header = if first_byte & LONG_HEADER_BIT != 0 {
        parse_long_header(&mut reader, first_byte, datagram)?
    } else if first_byte & FIXED_BIT != 0 {
        let destination = ConnectionId::new(reader.read_slice(short_id_length)?)?;
        Header::Short { destination }
    } else {
        return None;
    };
    let protected = match header {
        Header::Initial { .. } | Header::Handshake { .. } | Header::ZeroRtt => {
            let length = reader.read_varint()?;
            reader.read_range(length)?
        }
        _ => reader.position()..datagram.len(),
    };
    Some(ParsedPacket {
        header,
        packet_number_offset: protected.start,
        length: protected.end,
    })
}

fn parse_long_header(reader: &mut Reader<'_>, first_byte: u8, datagram: &[u8]) -> Option<Header> {
    let version = u32::from_be_bytes(reader.read_array()?);
    let mut read_id = || {
        reader
            .read_u8()
            .and_then(|length| reader.read_range(length.into()))
    };
    let (destination, source) = (read_id()?, read_id()?);
    if version > VERSION {
        return Some(Header::UnknownVersion {
            destination,
            source,
        });
    }
    let destination = ConnectionId::new(&datagram[destination])?;
    let source = ConnectionId::new(&datagram[source])?;
    if version == 0 {
        // RFC 8999 section 6: a truncated or empty list of versions is ignored.
        let (versions @ [_, ..], []) = reader.remainder().as_chunks() else {
            return None;
        };
        let offers_version_1 = versions.contains(&VERSION.to_be_bytes());
        return Some(Header::VersionNegotiation {
            destination,
            source,
            offers_version_1,
        });
    }
    if first_byte & FIXED_BIT == 0 {
        return None;
    }
    Some(match first_byte & TYPE_MASK {
        INITIAL => {
            let length = reader.read_varint()?;
            Header::Initial {
                destination,
                source,
                token: reader.read_range(length)?,
            }
        }
        ZERO_RTT => Header::ZeroRtt,
        HANDSHAKE => Header::Handshake {
            destination,
            source,
        },
        _ => {
            // RFC 9000 section 17.2.5.2: a Retry with an empty token is discarded.
            let token = reader.position()..datagram.len().checked_sub(RETRY_TAG_LENGTH)?;
            (!token.is_empty()).then_some(Header::Retry {
                destination,
                source,
                token,
            })?
        }
    })
}

/// The bytes needed for a packet `number`: enough for more than twice the range that is not yet
/// acknowledged (RFC 9000 section 17.1).
pub fn packet_number_length(number: u64, largest_acknowledged: Option<u64>) -> usize {
    let distance =
        largest_acknowledged.map_or(number + 1, |largest| number.saturating_sub(largest));
    match distance {
        0..0x80 => 1,
        0x80..0x8000 => 2,
        0x8000..0x80_0000 => 3,
        _ => 4,
    }
}

/// The packet number closest to `expected` that ends in the `truncated` bytes (RFC 9000 appendix A.3).
#[inline]
pub fn expand_packet_number(truncated: &[u8], expected: u64) -> u64 {
    let window = 1u64 << (8 * truncated.len());
    let low_bits = truncated
        .iter()
        .fold(0, |value, byte| value << 8 | u64::from(*byte));
    let candidate = (expected & !(window - 1)) | low_bits;
    if candidate + window / 2 <= expected && candidate < (1 << 62) - window {
        candidate + window
    } else if candidate > expected + window / 2 && candidate >= window {
        candidate - window
    } else {
        candidate
    }
}

/// Writes a 1-RTT header at the start of `buffer` (RFC 9000 section 17.3.1).
#[inline]
pub fn write_short_header(
    buffer: &mut [u8],
    destination: &ConnectionId,
    key_phase: bool,
    number: u64,
    number_length: usize,
) -> HeaderLayout {
    let mut writer = Writer::new(buffer);
    let key_phase_bit = u8::from(key_phase) * KEY_PHASE_BIT;
    writer.put_slice(&[FIXED_BIT | key_phase_bit | (number_length as u8 - 1)]);
    writer.put_slice(destination);
    finish_header(writer, number, number_length)
}

/// Writes an Initial header for `Some` token, or else a Handshake header, at the start of
/// `buffer`. The Length field takes two bytes, and is filled in when the packet is sealed.
pub fn write_long_header(
    buffer: &mut [u8],
    token: Option<&[u8]>,
    destination: &ConnectionId,
    source: &ConnectionId,
    number: u64,
    number_length: usize,
) -> HeaderLayout {
    let kind = if token.is_some() { INITIAL } else { HANDSHAKE };
    let mut writer = start_long_header(
        buffer,
        kind | (number_length as u8 - 1),
        VERSION,
        destination,
        source,
    );
    if let Some(token) = token {
        writer.put_varint(token.len() as u64);
        writer.put_slice(token);
    }
    writer.pad(2);
    finish_header(writer, number, number_length)
}

/// Writes a Retry packet up to its integrity tag, and gives that length (RFC 9000 section 17.2.5).
pub(crate) fn write_retry_header(
    buffer: &mut [u8],
    destination: &ConnectionId,
    source: &ConnectionId,
    token: &[u8],
) -> usize {
    // The four unused bits are set, as in the example of RFC 9001 appendix A.4.
    let mut writer = start_long_header(buffer, RETRY | 0x0f, VERSION, destination, source);
    writer.put_slice(token);
    writer.position()
}

/// Writes the answer to a packet of an unknown version with the given IDs, and gives its length,
/// which is at most 521 (RFC 9000 section 17.2.1).
pub fn write_version_negotiation(
    buffer: &mut [u8],
    their_destination: &[u8],
    their_source: &[u8],
    random: u8,
) -> usize {
    let mut writer = start_long_header(buffer, random, 0, their_source, their_destination);
    writer.put_slice(&VERSION.to_be_bytes());
    writer.position()
}

/// Writes the start of a packet of a reserved version, with `id` as both IDs (RFC 9000 section 15).
pub fn write_reserved_version(buffer: &mut [u8], id: &[u8]) {
    start_long_header(buffer, INITIAL, 0x1a2a_3a4a, id, id);
}

fn start_long_header<'a>(
    buffer: &'a mut [u8],
    type_bits: u8,
    version: u32,
    destination: &[u8],
    source: &[u8],
) -> Writer<'a> {
    let mut writer = Writer::new(buffer);
    writer.put_slice(&[LONG_HEADER_BIT | FIXED_BIT | type_bits]);
    writer.put_slice(&version.to_be_bytes());
    writer.put_counted(destination);
    writer.put_counted(source);
    writer
}

#[inline]
fn finish_header(mut writer: Writer<'_>, number: u64, number_length: usize) -> HeaderLayout {
    let packet_number_offset = writer.position();
    writer.put_slice(&number.to_be_bytes()[8 - number_length..]);
    HeaderLayout {
        packet_number_offset,
        length: writer.position(),
    }
}

/// The destination connection ID, of `N` bytes, if `packet` has a short header.
#[inline]
pub fn find_short_destination<const N: usize>(packet: &[u8]) -> Option<&[u8; N]> {
    let (first_byte, rest) = packet.split_first()?;
    rest.first_chunk()
        .filter(|_| first_byte & (LONG_HEADER_BIT | FIXED_BIT) == FIXED_BIT)
}
