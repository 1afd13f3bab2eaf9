//! Frame decoding, with every check that needs no connection state.

use std::net::{IpAddr, SocketAddr};

use super::frame_type::*;
use super::{
    Ack, Frame, MAX_STREAM_COUNT, MAX_VARINT, Reader, ResetToken, StreamFrame, varint_length,
};
use crate::{Direction, ErrorCode, PathId, StreamId, TransportError};

/// The frames of a packet's payload. A run of padding is one frame; an error is the last item.
#[derive(Clone, Debug)]
pub struct Frames<'a> {
    reader: Reader<'a>,
    is_empty_packet: bool,
    has_length: bool,
}

#[derive(Clone, Copy)]
struct Rejection(ErrorCode, &'static str);

const TRUNCATED: Rejection = Rejection(ErrorCode::FRAME_ENCODING_ERROR, "truncated frame");

type Decoded<T> = Result<T, Rejection>;

impl<'a> Iterator for Frames<'a> {
    type Item = Result<Frame<'a>, TransportError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.reader.is_empty() {
            // RFC 9000 section 12.4.
            return std::mem::take(&mut self.is_empty_packet)
                .then(|| Err(ErrorCode::PROTOCOL_VIOLATION.with_reason("packet without frames")));
        }
        let (frame_type, frame) = match self.read_type() {
            Ok(frame_type) => (frame_type, self.read_frame(frame_type)),
            Err(rejection) => (0, Err(rejection)),
        };
        Some(frame.map_err(|Rejection(code, reason)| {
            self.reader.read_remainder();
            TransportError {
                code,
                frame_type,
                reason: reason.into(),
            }
        }))
    }
}

impl<'a> Frames<'a> {
    /// The frames in a decrypted `payload`.
    pub fn new(payload: &'a [u8]) -> Self {
        Self {
            reader: Reader::new(payload),
            is_empty_packet: payload.is_empty(),
            has_length: true,
        }
    }

    /// Whether the latest STREAM frame had a Length field.
    pub fn has_length(&self) -> bool {
        self.has_length
    }

    /// RFC 9000 section 12.4.
    fn read_type(&mut self) -> Decoded<u64> {
        let start = self.reader.position();
        let kind = self.read_varint()?;
        if self.reader.position() - start != varint_length(kind) {
            return Err(Rejection(
                ErrorCode::PROTOCOL_VIOLATION,
                "frame type is not in its shortest encoding",
            ));
        }
        Ok(kind)
    }

    #[inline]
    fn read_frame(&mut self, kind: u64) -> Decoded<Frame<'a>> {
        Ok(match kind {
            PADDING => {
                let zeros = self
                    .reader
                    .remainder()
                    .iter()
                    .take_while(|byte| **byte == 0);
                self.reader.read_slice(zeros.count());
                Frame::Padding
            }
            PING => Frame::Ping,
            ACK | ACK_ECN | PATH_ACK | PATH_ACK_ECN => {
                let path = self.read_optional_path(kind >= PATH_ACK)?;
                let ack = Ack::decode(
                    &mut self.reader,
                    path,
                    matches!(kind, ACK_ECN | PATH_ACK_ECN),
                );
                Frame::Ack(ack.ok_or(reject_encoding(
                    "acknowledgment is truncated or has a negative packet number",
                ))?)
            }
            CRYPTO => {
                let (offset, data) = (self.read_varint()?, self.read_data(true)?);
                check_end_offset(offset, data)?;
                Frame::Crypto { offset, data }
            }
            NEW_TOKEN => match self.read_data(true)? {
                [] => return Err(reject_encoding("empty token")),
                token => Frame::NewToken(token),
            },
            RESET_STREAM | STOP_SENDING | STREAM..=STREAMS_BLOCKED_UNI | STREAM_RECEIVED => {
                Frame::Stream(self.read_stream_frame(kind)?)
            }
            NEW_CONNECTION_ID | PATH_NEW_CONNECTION_ID => self.read_new_connection_id(kind)?,
            RETIRE_CONNECTION_ID | PATH_RETIRE_CONNECTION_ID => Frame::RetireConnectionId {
                path: self.read_optional_path(kind == PATH_RETIRE_CONNECTION_ID)?,
                sequence: self.read_varint()?,
            },
            PATH_CHALLENGE => Frame::PathChallenge(self.read_u64()?),
            PATH_RESPONSE => Frame::PathResponse(self.read_u64()?),
            TRANSPORT_CLOSE | APPLICATION_CLOSE => Frame::Close {
                code: self.read_varint()?,
                frame_type: (kind == TRANSPORT_CLOSE)
                    .then(|| self.read_varint())
                    .transpose()?,
                reason: self.read_data(true)?,
            },
            HANDSHAKE_DONE => Frame::HandshakeDone,
            _ => self.read_extension_frame(kind)?,
        })
    }

    fn read_extension_frame(&mut self, kind: u64) -> Decoded<Frame<'a>> {
        Ok(match kind {
            DATAGRAM | DATAGRAM_WITH_LENGTH => {
                Frame::Datagram(self.read_data(kind == DATAGRAM_WITH_LENGTH)?)
            }
            IMMEDIATE_ACK => Frame::ImmediateAck,
            ACK_FREQUENCY => Frame::AckFrequency {
                sequence: self.read_varint()?,
                threshold: self.read_varint()?,
                max_delay_us: self.read_varint()?,
                reordering: self.read_varint()?,
            },
            PATH_ABANDON => Frame::PathAbandon {
                path: self.read_path()?,
                code: self.read_varint()?,
            },
            PATH_STATUS_BACKUP | PATH_STATUS_AVAILABLE => Frame::PathStatus {
                path: self.read_path()?,
                sequence: self.read_varint()?,
                backup: kind == PATH_STATUS_BACKUP,
            },
            MAX_PATH_ID => Frame::MaxPathId(self.read_path()?.0.into()),
            PATHS_BLOCKED => Frame::PathsBlocked(self.read_path()?.0.into()),
            PATH_CIDS_BLOCKED => Frame::PathCidsBlocked {
                path: self.read_path()?,
                next_sequence: self.read_varint()?,
            },
            OBSERVED_IPV4_ADDRESS | OBSERVED_IPV6_ADDRESS => Frame::ObservedAddress {
                sequence: self.read_varint()?,
                address: self.read_address(kind).ok_or(TRUNCATED)?,
            },
            PATH_CLASSES => Frame::PathClasses {
                path: self.read_path()?,
                policy: super::PathPolicy(self.read_varint()? as u16),
            },
            INSTANCE => Frame::Instance(self.read_u64()?),
            RECEIVE_TIME => Frame::ReceiveTime(self.read_u32()?),
            RESET_CHECK => Frame::ResetCheck(self.read_u32()?),
            RESET_CHECK_DONE => Frame::ResetCheckDone(self.read_u32()?),
            DRAIN => Frame::Drain,
            OVERLOAD => Frame::Overload {
                queue_delay_ms: self.read_varint()?,
                bulk_rate: self.read_varint()?,
            },
            _ => return Err(reject_encoding("unknown frame type")),
        })
    }

    #[inline]
    fn read_stream_frame(&mut self, kind: u64) -> Decoded<StreamFrame<'a>> {
        // Each of these frames starts with a stream ID or a limit.
        let limit = self.read_varint()?;
        let id = StreamId(limit);
        let direction = match kind {
            MAX_STREAMS_UNI | STREAMS_BLOCKED_UNI => Direction::Unidirectional,
            _ => Direction::Bidirectional,
        };
        Ok(match kind {
            STREAM..=STREAM_LAST => {
                let offset = match kind & STREAM_OFFSET_BIT {
                    0 => 0,
                    _ => self.read_varint()?,
                };
                self.has_length = kind & STREAM_LENGTH_BIT != 0;
                let data = self.read_data(self.has_length)?;
                check_end_offset(offset, data)?;
                StreamFrame::Data {
                    id,
                    offset,
                    data,
                    fin: kind & STREAM_FIN_BIT != 0,
                }
            }
            RESET_STREAM => StreamFrame::Reset {
                id,
                code: self.read_varint()?,
                final_size: self.read_varint()?,
            },
            STOP_SENDING => StreamFrame::StopSending {
                id,
                code: self.read_varint()?,
            },
            STREAM_RECEIVED => StreamFrame::Received {
                id,
                offset: self.read_varint()?,
            },
            MAX_DATA => StreamFrame::MaxData(limit),
            MAX_STREAM_DATA => StreamFrame::MaxStreamData {
                id,
                limit: self.read_varint()?,
            },
            DATA_BLOCKED => StreamFrame::DataBlocked(limit),
            STREAM_DATA_BLOCKED => StreamFrame::StreamDataBlocked {
                id,
                limit: self.read_varint()?,
            },
            // RFC 9000 sections 19.11 and 19.14.
            _ if limit > MAX_STREAM_COUNT => {
                return Err(reject_encoding("Maximum Streams exceeds 2^60"));
            }
            MAX_STREAMS_BIDI | MAX_STREAMS_UNI => StreamFrame::MaxStreams { direction, limit },
            _ => StreamFrame::StreamsBlocked { direction, limit },
        })
    }

    /// RFC 9000 section 19.15.
    fn read_new_connection_id(&mut self, kind: u64) -> Decoded<Frame<'a>> {
        let path = self.read_optional_path(kind == PATH_NEW_CONNECTION_ID)?;
        let (sequence, retire_prior_to) = (self.read_varint()?, self.read_varint()?);
        if retire_prior_to > sequence {
            return Err(reject_encoding("Retire Prior To exceeds Sequence Number"));
        }
        let id = self.reader.read_connection_id().filter(|id| !id.is_empty());
        Ok(Frame::NewConnectionId {
            path,
            sequence,
            retire_prior_to,
            id: id.ok_or(reject_encoding("connection ID is not 1 to 20 bytes long"))?,
            token: ResetToken(self.reader.read_array().ok_or(TRUNCATED)?),
        })
    }

    fn read_address(&mut self, kind: u64) -> Option<SocketAddr> {
        let ip = match kind {
            OBSERVED_IPV4_ADDRESS => IpAddr::from(self.reader.read_array::<4>()?),
            _ => IpAddr::from(self.reader.read_array::<16>()?),
        };
        Some((ip, u16::from_be_bytes(self.reader.read_array()?)).into())
    }

    /// No limit can allow a path ID above 2^32 - 1 (multipath sections 4 and 4.6).
    fn read_path(&mut self) -> Decoded<PathId> {
        u32::try_from(self.read_varint()?)
            .map(PathId)
            .map_err(|_| Rejection(ErrorCode::PROTOCOL_VIOLATION, "path ID exceeds 2^32 - 1"))
    }

    fn read_optional_path(&mut self, is_present: bool) -> Decoded<Option<PathId>> {
        is_present.then(|| self.read_path()).transpose()
    }

    /// Data without a Length field extends to the end of the packet.
    fn read_data(&mut self, has_length: bool) -> Decoded<&'a [u8]> {
        if has_length {
            self.reader.read_prefixed().ok_or(TRUNCATED)
        } else {
            Ok(self.reader.read_remainder())
        }
    }

    fn read_varint(&mut self) -> Decoded<u64> {
        self.reader.read_varint().ok_or(TRUNCATED)
    }

    fn read_u32(&mut self) -> Decoded<u32> {
        self.reader
            .read_array()
            .map(u32::from_be_bytes)
            .ok_or(TRUNCATED)
    }

    fn read_u64(&mut self) -> Decoded<u64> {
        self.reader.read_u64().ok_or(TRUNCATED)
    }
}

const fn reject_encoding(reason: &'static str) -> Rejection {
    Rejection(ErrorCode::FRAME_ENCODING_ERROR, reason)
}

/// RFC 9000 sections 19.6 and 19.8.
fn check_end_offset(offset: u64, data: &[u8]) -> Decoded<()> {
    if offset + data.len() as u64 > MAX_VARINT {
        return Err(reject_encoding("offset plus length exceeds 2^62 - 1"));
    }
    Ok(())
}
