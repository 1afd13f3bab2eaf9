//! The control stream: typed signals between an agent and a gateway, or a gateway and a connector.
//!
//! Invariant: each direction begins with its sender's capabilities, and a receiver skips every
//! message, field and capability that it does not know. A release can therefore add any of them.
//!
//! A message is a JSON object after its length, a 32-bit big-endian integer.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::status::{Event, LogCursor};
pub use crate::values::ServiceState;
use crate::values::{ClassName, InstanceId};

/// Longest message in bytes, without its length prefix.
pub const MAX_MESSAGE_LENGTH: usize = 16 << 10;

/// A group of messages that a process handles.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Capability {
    /// [`Message::Subscribe`], [`Message::Probe`] and their answers.
    ServiceStates,
    /// [`Message::QueryConnector`] and its answers.
    ConnectorReports,
    /// [`Message::QueryEvents`], [`Message::Events`] and their answer.
    Events,
    /// It sends [`Message::Alternative`].
    Alternatives,
    /// A capability of a later release.
    #[serde(other)]
    Unknown,
}

/// One signal.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum Message {
    /// The first message of each direction.
    Hello {
        /// What the sender handles.
        capabilities: BTreeSet<Capability>,
    },
    /// An agent asks for the state of a service, and of its own feed to that service.
    Subscribe {
        /// The service's name.
        service: String,
    },
    /// A gateway names the vehicles whose feed states and delay notices it needs. A connector sends
    /// the states of its services without it.
    FollowVehicles {
        /// They have connected a `realtime` forward.
        added: Vec<String>,
        /// They have none any more.
        removed: Vec<String>,
    },
    /// Replaces the previous state of `subject`.
    State {
        /// What the state describes.
        subject: Subject,
        /// `None` if the sender has no such service or feed.
        state: Option<ServiceState>,
    },
    /// A draining gateway is about to exit, and takes no further streams. Until then, it serves an
    /// agent that no other gateway accepts.
    Stopping,
    /// Asks whether the instance that would get a new connection accepts one.
    Probe {
        /// The service's name.
        service: String,
    },
    /// The answer to [`Message::Probe`].
    ProbeResult {
        /// The service's name.
        service: String,
        /// `None` if that is unknown.
        is_accepting: Option<bool>,
    },
    /// Tells a process whose service diverts connections whether another instance has accepted a probe.
    /// Until then, a connection to a silent host waits.
    Alternative {
        /// The service's name.
        service: String,
        exists: bool,
    },
    /// An agent asks a gateway for a [`Message::Connector`], and for another at each change. A stream
    /// follows only the instance of its latest query.
    QueryConnector {
        /// The service's name.
        service: String,
        /// The connector's process.
        instance: InstanceId,
    },
    /// What the gateway has measured of that process.
    Connector(ConnectorReport),
    /// An agent asks how far the gateway has its logs of events. From this message or [`Message::Events`]
    /// on, the stream carries only events, and the gateway answers in `class`.
    QueryEvents { class: ClassName, log_ids: Vec<i64> },
    /// The next events of one log, which is then complete up to `end`.
    Events {
        class: ClassName,
        end: LogCursor,
        events: Vec<Event>,
        /// Whose they are. A connection can have the certificate of a router's former name.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        vehicle: Option<String>,
    },
    /// The answer to each of those, with the gateway's Unix time.
    EventCursors {
        cursors: Vec<LogCursor>,
        time_ms: i64,
    },
    /// A message of a later release. [`Decoder`] never returns it.
    #[serde(other)]
    Unknown,
}

impl Message {
    /// Returns the message with its length prefix.
    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("every message has a JSON form");
        [&(json.len() as u32).to_be_bytes(), &json[..]].concat()
    }
}

/// One gateway's view of one connector process.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct ConnectorReport {
    #[serde(flatten)]
    pub state: ConnectorState,
    /// Whether the process does not answer, and another connector of the service does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_alternative: bool,
    /// Whether a query has caused the report, rather than a change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_answer: bool,
}

/// Whether a gateway hears a connector process, best first.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum ConnectorState {
    Answering,
    /// It has missed several heartbeats.
    Silent {
        /// What remains of the service's `failover_timeout_ms`. Reaching 0 counts as a change.
        failover_in_ms: u32,
    },
    /// It is silent, and its port draws ICMP errors. A filter in front of this gateway looks the same.
    PortClosed,
    /// It has closed its connection or its TCP socket, or another process answers at its address.
    Ended,
    /// The gateway has never heard it. A state of a later release is decoded as this one.
    #[serde(other)]
    Unknown,
}

/// What a [`ServiceState`] describes.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Subject {
    /// The service's name.
    pub service: String,
    /// With a name, the subject is that vehicle's open `realtime` flows. Without one, it is the
    /// instance of the service that would get a new connection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vehicle: Option<String>,
}

impl Subject {
    /// Copies both names.
    pub fn new(service: &str, vehicle: Option<&str>) -> Self {
        Self {
            service: service.to_owned(),
            vehicle: vehicle.map(str::to_owned),
        }
    }
}

/// Why a control stream cannot continue.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The length prefix exceeds [`MAX_MESSAGE_LENGTH`].
    #[error("control message length {0} exceeds the limit of {MAX_MESSAGE_LENGTH} bytes")]
    TooLong(usize),
    /// The message is no JSON object with a `type`, or a known type has invalid fields.
    #[error("invalid control message")]
    Invalid(#[from] serde_json::Error),
    /// The first message is not [`Message::Hello`], or a later one is.
    #[error("a control stream must have exactly one hello, as its first message")]
    HelloOrder,
}

/// Splits one direction of a control stream into messages.
#[derive(Default)]
pub struct Decoder {
    buffer: Vec<u8>,
    /// The length of the decoded start of `buffer`.
    offset: usize,
    has_hello: bool,
}

impl Decoder {
    /// Adds received bytes. Call it only after [`decode_message`](Self::decode_message) has returned
    /// `None`, so that the buffer holds at most one message beside `bytes`.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        self.buffer.extend_from_slice(bytes);
    }

    /// Returns the next known message, or `None` if that needs more bytes.
    pub fn decode_message(&mut self) -> Result<Option<Message>, DecodeError> {
        while let Some((prefix, rest)) = self.buffer[self.offset..].split_first_chunk() {
            let length = u32::from_be_bytes(*prefix) as usize;
            if length > MAX_MESSAGE_LENGTH {
                return Err(DecodeError::TooLong(length));
            }
            let Some(json) = rest.get(..length) else {
                break;
            };
            let message = serde_json::from_slice(json)?;
            if matches!(message, Message::Hello { .. }) == self.has_hello {
                return Err(DecodeError::HelloOrder);
            }
            self.has_hello = true;
            self.offset += prefix.len() + length;
            if message != Message::Unknown {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use strum::VariantArray;

    use super::*;

    const HELLO: &str = r#"{"type":"hello","capabilities":["service_states","sites"]}"#;

    fn decode_texts(texts: &[&str]) -> Result<Vec<Message>, DecodeError> {
        let mut decoder = Decoder::default();
        for text in texts {
            decoder.push_bytes(&(text.len() as u32).to_be_bytes());
            decoder.push_bytes(text.as_bytes());
        }
        std::iter::from_fn(|| decoder.decode_message().transpose()).collect()
    }

    #[test]
    fn the_additions_of_a_later_release_are_skipped() {
        let messages = decode_texts(&[
            HELLO,
            r#"{"type":"site","name":"east","nodes":[1,2]}"#,
            r#"{"type":"state","subject":{"service":"a","port":1},"state":"paused","age_ms":1}"#,
            r#"{"type":"connector","state":"migrating","target":"west","is_answer":true}"#,
        ]);
        let expected = [
            Message::Hello {
                capabilities: [Capability::ServiceStates, Capability::Unknown].into(),
            },
            Message::State {
                subject: Subject::new("a", None),
                state: Some(ServiceState::Unverified),
            },
            Message::Connector(ConnectorReport {
                state: ConnectorState::Unknown,
                has_alternative: false,
                is_answer: true,
            }),
        ];
        assert_eq!(messages.unwrap(), expected);
    }

    #[test]
    fn invalid_streams_are_errors() {
        for texts in [&[r#"{"type":"site"}"#][..], &[HELLO, HELLO]] {
            assert!(matches!(decode_texts(texts), Err(DecodeError::HelloOrder)));
        }
        for text in ["", "{}", r#"{"type":"subscribe"}"#] {
            let result = decode_texts(&[HELLO, text]);
            assert!(matches!(result, Err(DecodeError::Invalid(_))), "{text}");
        }
        let mut decoder = Decoder::default();
        decoder.push_bytes(&[0xff; 4]);
        let result = decoder.decode_message();
        assert!(matches!(result, Err(DecodeError::TooLong(_))));
    }

    #[test]
    fn any_segmentation_gives_the_same_messages() {
        let mut expected = decode_texts(&[HELLO]).unwrap();
        expected.extend(ServiceState::VARIANTS.iter().map(|state| Message::State {
            subject: Subject::new("monitor", Some("ambulance-001")),
            state: Some(*state),
        }));
        expected.push(Message::Connector(ConnectorReport {
            state: ConnectorState::Silent { failover_in_ms: 7 },
            has_alternative: true,
            is_answer: false,
        }));
        let bytes = Vec::from_iter(expected.iter().flat_map(Message::encode));
        for seed in 0..200 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let (mut decoder, mut messages, mut rest) = (Decoder::default(), vec![], &bytes[..]);
            while !rest.is_empty() {
                let length = rest.len().min(rng.next_u32() as usize % 150);
                decoder.push_bytes(rest.split_off(..length).unwrap());
                messages.extend(std::iter::from_fn(|| decoder.decode_message().unwrap()));
            }
            assert_eq!(messages, expected, "seed {seed}");
        }
    }

    /// The fuzz target reaches a message's fields only from a seed that is still valid.
    #[test]
    fn each_fuzz_seed_is_a_known_message_that_survives_encoding() {
        for line in include_str!("../../../fuzz/seeds/control/messages").lines() {
            let message: Message = serde_json::from_str(line).expect(line);
            assert!(!format!("{message:?}").contains("Unknown"), "{line}");
            let decoded: Message = serde_json::from_slice(&message.encode()[4..]).unwrap();
            assert_eq!(decoded, message);
        }
    }
}
