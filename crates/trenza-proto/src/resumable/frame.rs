//! The frames of an attachment. Integers are QUIC variable-length integers (RFC 9000 section 16).

use std::time::Duration;

use thiserror::Error;

use super::{Expiry, Hedging, Rejection, ResumableId, SessionId, StreamKind};
use crate::wire::{Reader, Writer};

/// The longest label of a session.
pub const MAX_LABEL_LENGTH: usize = 255;

const DATA: u8 = 0x00;
const OFFSET: u8 = 0x01;
const FIN: u8 = 0x02;
const REPORT_REQUEST: u8 = 0x03;
const REPORT: u8 = 0x04;
const ANSWER_BIT: u8 = 0x01;
const FIN_BIT: u8 = 0x02;
const BLOCKED: u8 = 0x08;
const ROLE: u8 = 0x09;
const RESET: u8 = 0x0a;
const CLOSE: u8 = 0x0b;
const END_ACK: u8 = 0x0c;
const REJECT: u8 = 0x0d;
const REPEAT_LENGTH: u8 = 0x0e;
const PRIMARY_DELIVERING: u8 = 0x0f;
const ATTACH: u8 = 0x10;
const SESSION_REQUEST: u8 = 0x11;
const SESSION: u8 = 0x12;

/// The first frame of an attachment.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Attach {
    /// The stream.
    pub id: ResumableId,
    /// What it carries.
    pub kind: StreamKind,
    /// How both ends use a second attachment.
    pub hedging: Hedging,
    /// Counts the stream's attachments from 0.
    pub sequence: u64,
    /// The offset of the first byte that the client sends on this attachment.
    pub send_offset: u64,
    /// The client has received all bytes before this offset.
    pub received_offset: u64,
}

/// A frame. A *position* is an offset in which the FIN counts as one byte.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Frame {
    /// This many of the stream's bytes follow.
    Data(u64),
    /// As many bytes follow as in the previous `Data`, so a feed's samples cost one byte each.
    RepeatLength,
    /// The next answer is no reason to hedge, because data still arrives on the primary attachment.
    PrimaryDelivering,
    /// The attachment continues at this offset.
    Offset(u64),
    /// The direction ends at the attachment's offset.
    Fin,
    /// Asks for a report on this attachment.
    ReportRequest,
    /// The state of the receiving direction.
    Report {
        /// Everything before this position is received.
        position: u64,
        /// The peer may send this many bytes past `position`.
        credit: u64,
        /// Whether it answers the attachment's report request.
        is_answer: bool,
        /// Whether `position` includes the FIN.
        has_fin: bool,
    },
    /// The sender has more bytes, and has reached this limit.
    Blocked(u64),
    /// The client's use of this attachment.
    Role {
        /// The attachment with the highest epoch is the primary. That of a standby is 0.
        epoch: u64,
        /// Whether the client is on a metered link.
        is_metered: bool,
    },
    /// Both directions end in an error with this code.
    Reset(u64),
    /// Both directions are complete.
    Close,
    /// A reset or close has arrived.
    EndAck,
    /// The accepting process refuses the attachment or the session request.
    Reject(Rejection),
    /// Starts an attachment.
    Attach(Attach),
    /// Starts a pipe that asks for a session.
    SessionRequest {
        /// A random value that identifies the client's process.
        process: u64,
        /// The session to continue, if the accepting process knows it.
        previous: Option<SessionId>,
    },
    /// Answers a session request.
    Session {
        /// The session.
        id: SessionId,
        /// At most [`MAX_LABEL_LENGTH`] bytes from the accepting application.
        label: Vec<u8>,
    },
}

/// The type of a frame that is unknown or has an invalid field.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[error("malformed resumable stream frame of type {0:#04x}")]
pub struct MalformedFrame(pub u8);

impl Frame {
    /// The first byte of [`Frame::Reset`].
    pub const RESET_TYPE: u8 = RESET;

    /// Appends the frame to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Data(length) => put_fields(output, DATA, &[length]),
            Self::Offset(offset) => put_fields(output, OFFSET, &[offset]),
            Self::RepeatLength => output.push(REPEAT_LENGTH),
            Self::PrimaryDelivering => output.push(PRIMARY_DELIVERING),
            Self::Fin => output.push(FIN),
            Self::ReportRequest => output.push(REPORT_REQUEST),
            Self::Report {
                position,
                credit,
                is_answer,
                has_fin,
            } => {
                let frame_type =
                    REPORT + ANSWER_BIT * u8::from(is_answer) + FIN_BIT * u8::from(has_fin);
                put_fields(output, frame_type, &[position, credit]);
            }
            Self::Blocked(limit) => put_fields(output, BLOCKED, &[limit]),
            Self::Role { epoch, is_metered } => {
                put_fields(output, ROLE, &[epoch, is_metered.into()])
            }
            Self::Reset(code) => put_fields(output, RESET, &[code]),
            Self::Close => output.push(CLOSE),
            Self::EndAck => output.push(END_ACK),
            Self::Reject(rejection) => put_fields(output, REJECT, &[rejection as u64]),
            Self::Attach(attach) => attach.encode(output),
            Self::SessionRequest { process, previous } => {
                put_fields(output, SESSION_REQUEST, &[previous.is_some().into()]);
                output.extend(process.to_be_bytes());
                output.extend(previous.iter().flat_map(|session| session.0));
            }
            Self::Session { id, ref label } => {
                put_fields(output, SESSION, &[label.len() as u64]);
                output.extend(label);
                output.extend(id.0);
            }
        }
    }

    fn decode(fields: &mut Fields<'_>) -> Result<Self, FieldError> {
        let [frame_type] = fields.read_array()?;
        Ok(match frame_type {
            DATA => Self::Data(fields.read_integer()?),
            OFFSET => Self::Offset(fields.read_integer()?),
            REPEAT_LENGTH => Self::RepeatLength,
            PRIMARY_DELIVERING => Self::PrimaryDelivering,
            FIN => Self::Fin,
            REPORT_REQUEST => Self::ReportRequest,
            REPORT..BLOCKED => Self::Report {
                position: fields.read_integer()?,
                credit: fields.read_integer()?,
                is_answer: frame_type & ANSWER_BIT != 0,
                has_fin: frame_type & FIN_BIT != 0,
            },
            BLOCKED => Self::Blocked(fields.read_integer()?),
            ROLE => Self::Role {
                epoch: fields.read_integer()?,
                is_metered: fields.read_variant(&[false, true])?,
            },
            RESET => Self::Reset(fields.read_integer()?),
            CLOSE => Self::Close,
            END_ACK => Self::EndAck,
            REJECT => Self::Reject(fields.read_variant(&[
                Rejection::UnknownSession,
                Rejection::Ended,
                Rejection::LimitReached,
            ])?),
            ATTACH => Self::Attach(Attach::decode(fields)?),
            SESSION_REQUEST => {
                let has_previous = fields.read_variant(&[false, true])?;
                Self::SessionRequest {
                    process: u64::from_be_bytes(fields.read_array()?),
                    previous: has_previous
                        .then(|| fields.read_array().map(SessionId))
                        .transpose()?,
                }
            }
            SESSION => Self::Session {
                label: fields.read_label()?,
                id: SessionId(fields.read_array()?),
            },
            _ => return Err(FieldError::Invalid),
        })
    }
}

impl Attach {
    fn encode(&self, output: &mut Vec<u8>) {
        let (kind, durations) = match self.kind {
            StreamKind::Bytes => (0, [Duration::ZERO; 2]),
            StreamKind::Datagrams(expiry) => (1, [expiry.deadline, expiry.max_extension]),
            StreamKind::Distributed => (2, [Duration::ZERO; 2]),
        };
        let [deadline_ms, max_extension_ms] =
            durations.map(|duration| duration.as_millis().min(u32::MAX.into()) as u64);
        let integers = [
            self.id.number,
            deadline_ms,
            max_extension_ms,
            kind,
            self.hedging as u64,
            self.sequence,
            self.send_offset,
            self.received_offset,
        ];
        put_fields(output, ATTACH, &integers);
        output.extend(self.id.session.0);
    }

    fn decode(fields: &mut Fields<'_>) -> Result<Self, FieldError> {
        let number = fields.read_integer()?;
        let datagrams = StreamKind::Datagrams(Expiry {
            deadline: fields.read_milliseconds()?,
            max_extension: fields.read_milliseconds()?,
        });
        Ok(Self {
            kind: fields.read_variant(&[StreamKind::Bytes, datagrams, StreamKind::Distributed])?,
            hedging: fields.read_variant(&[Hedging::Off, Hedging::Delayed, Hedging::Permanent])?,
            sequence: fields.read_integer()?,
            send_offset: fields.read_integer()?,
            received_offset: fields.read_integer()?,
            id: ResumableId {
                session: SessionId(fields.read_array()?),
                number,
            },
        })
    }
}

fn put_fields(output: &mut Vec<u8>, frame_type: u8, integers: &[u64]) {
    output.push(frame_type);
    for &integer in integers {
        let mut bytes = [0; 8];
        let mut writer = Writer::new(&mut bytes);
        writer.put_varint(integer);
        let length = writer.position();
        output.extend(&bytes[..length]);
    }
}

enum FieldError {
    Truncated,
    Invalid,
}

struct Fields<'a>(Reader<'a>);

impl Fields<'_> {
    fn read_integer(&mut self) -> Result<u64, FieldError> {
        self.0.read_varint().ok_or(FieldError::Truncated)
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], FieldError> {
        self.0.read_array().ok_or(FieldError::Truncated)
    }

    fn read_bounded(&mut self, maximum: usize) -> Result<usize, FieldError> {
        let value = usize::try_from(self.read_integer()?).ok();
        value
            .filter(|value| *value <= maximum)
            .ok_or(FieldError::Invalid)
    }

    fn read_variant<T: Copy>(&mut self, variants: &[T]) -> Result<T, FieldError> {
        Ok(variants[self.read_bounded(variants.len() - 1)?])
    }

    fn read_milliseconds(&mut self) -> Result<Duration, FieldError> {
        Ok(Duration::from_millis(
            self.read_bounded(u32::MAX as usize)? as u64
        ))
    }

    fn read_label(&mut self) -> Result<Vec<u8>, FieldError> {
        let length = self.read_bounded(MAX_LABEL_LENGTH)?;
        self.0
            .read_slice(length)
            .map(<[u8]>::to_vec)
            .ok_or(FieldError::Truncated)
    }
}

/// Splits a pipe's bytes, which may arrive in pieces of any size, into frames and payload.
#[derive(Debug, Default)]
pub struct Decoder {
    /// The start of a frame whose end has not arrived.
    partial_frame: Vec<u8>,
    payload_length: u64,
    remaining_payload: u64,
}

impl Decoder {
    /// Whether some of the bytes that belong to the latest [`Frame::Data`] are still to come.
    pub(super) fn has_partial_payload(&self) -> bool {
        self.remaining_payload > 0
    }

    /// Takes from `input` the bytes that belong to the latest [`Frame::Data`].
    pub fn take_payload<'a>(&mut self, input: &mut &'a [u8]) -> &'a [u8] {
        let length = self.remaining_payload.min(input.len() as u64);
        self.remaining_payload -= length;
        let payload;
        (payload, *input) = input.split_at(length as usize);
        payload
    }

    /// Takes the next frame from `input`, or all of `input` if the frame is incomplete.
    /// [`take_payload`](Self::take_payload) must come first.
    pub fn take_frame(&mut self, input: &mut &[u8]) -> Result<Option<Frame>, MalformedFrame> {
        let earlier_length = self.partial_frame.len();
        let bytes = if earlier_length == 0 {
            *input
        } else {
            self.partial_frame.extend_from_slice(input);
            &self.partial_frame
        };
        let mut fields = Fields(Reader::new(bytes));
        match Frame::decode(&mut fields) {
            Ok(frame) => {
                *input = &input[fields.0.position() - earlier_length..];
                self.partial_frame = Vec::new();
                if let Frame::Data(length) = frame {
                    self.payload_length = length;
                }
                if matches!(frame, Frame::Data(_) | Frame::RepeatLength) {
                    self.remaining_payload = self.payload_length;
                }
                Ok(Some(frame))
            }
            Err(FieldError::Invalid) => Err(MalformedFrame(bytes[0])),
            Err(FieldError::Truncated) => {
                if earlier_length == 0 {
                    self.partial_frame.extend_from_slice(input);
                }
                *input = &[];
                Ok(None)
            }
        }
    }
}
