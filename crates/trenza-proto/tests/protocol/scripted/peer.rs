//! The least QUIC that completes a handshake and then protects arbitrary payloads.

use std::collections::BTreeMap;

use trenza_proto::crypto::{ApplicationKeys, HandshakeKeys, Level, TAG_LENGTH};
use trenza_proto::tls::{TlsOutput, TlsSession};
use trenza_proto::wire::{
    ConnectionId, Frame, Frames, Header, ParsedPacket, ResetToken, Writer, write_long_header,
    write_short_header,
};
use trenza_proto::{FourTuple, Instant, PathId};

pub const PEER_ID_LENGTH: usize = 8;
const CRYPTO_CHUNK_LENGTH: usize = 1000;

/// A scripted peer's connection ID, which names the peer, the path and the sequence number.
pub fn build_id(peer_index: usize, path: u32, sequence: u64) -> ConnectionId {
    let value = (peer_index as u64) << 48 | u64::from(path) << 24 | sequence & 0xff_ffff;
    ConnectionId::new(&value.to_be_bytes()).unwrap()
}

/// The inverse of [`build_id`].
pub fn parse_id(id: &ConnectionId) -> (usize, u32, u64) {
    let value = u64::from_be_bytes(id[..].try_into().unwrap());
    (
        (value >> 48) as usize,
        (value >> 24) as u32 & 0xff_ffff,
        value & 0xff_ffff,
    )
}

pub fn build_token(id: &ConnectionId) -> ResetToken {
    ResetToken(std::array::from_fn(|index| {
        id[index % id.len()] ^ index as u8
    }))
}

pub fn encode_frames(frames: &[Frame<'_>]) -> Vec<u8> {
    encode_payload(|writer| frames.iter().all(|frame| writer.put_frame(frame)))
}

pub fn encode_ack(path: u32, numbers: std::ops::Range<u64>) -> Vec<u8> {
    let path = (path > 0).then_some(PathId(path));
    encode_payload(|writer| writer.put_ack(path, 0, std::iter::once(numbers)))
}

pub fn encode_payload(write: impl FnOnce(&mut Writer<'_>) -> bool) -> Vec<u8> {
    let mut buffer = [0; 4096];
    let mut writer = Writer::new(&mut buffer);
    assert!(write(&mut writer), "the frames exceed the buffer");
    let length = writer.position();
    buffer[..length].to_vec()
}

/// An Initial packet padded to 1,200 bytes for `Some` token, or else a Handshake packet.
pub fn seal_long_packet(
    keys: &HandshakeKeys,
    token: Option<&[u8]>,
    [destination, source]: [ConnectionId; 2],
    number: u64,
    payload: &[u8],
) -> Vec<u8> {
    let mut packet = vec![0; 1200];
    let layout = write_long_header(&mut packet, token, &destination, &source, number, 4);
    packet.truncate(layout.length);
    packet.extend_from_slice(payload);
    packet.resize(
        (packet.len() + TAG_LENGTH).max(token.map_or(0, |_| 1200)),
        0,
    );
    keys.seal(&mut packet, layout, number);
    packet
}

/// A 1-RTT packet from the endpoint under test.
#[derive(Clone, Debug)]
pub struct Received {
    pub time: Instant,
    pub route: FourTuple,
    pub path: u32,
    /// Sequence number of the connection ID that it was sent to.
    pub sequence: u64,
    pub number: u64,
    pub length: usize,
    pub payload: Vec<u8>,
}

impl Received {
    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        Frames::new(&self.payload).map(Result::unwrap)
    }
}

/// Handshake packets must arrive in order, and are never acknowledged or repeated.
pub struct Peer {
    pub index: usize,
    session: TlsSession,
    handshake_keys: Vec<HandshakeKeys>,
    keys: Option<ApplicationKeys>,
    /// Indexed by `Level`.
    sent_offsets: [u64; 3],
    received_offsets: [u64; 3],
    handshake_number: u64,
    /// The endpoint's connection IDs, by path ID and sequence number.
    pub ids: BTreeMap<(u32, u64), ConnectionId>,
    next_numbers: BTreeMap<u32, u64>,
    expected_numbers: BTreeMap<u32, u64>,
}

impl Peer {
    pub fn new(
        index: usize,
        session: TlsSession,
        keys: HandshakeKeys,
        remote: ConnectionId,
    ) -> Self {
        Self {
            index,
            session,
            handshake_keys: vec![keys],
            keys: None,
            sent_offsets: [0; 3],
            received_offsets: [0; 3],
            handshake_number: 0,
            ids: BTreeMap::from([((0, 0), remote)]),
            next_numbers: BTreeMap::new(),
            expected_numbers: BTreeMap::new(),
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    /// The datagrams with what TLS has to send.
    pub fn drain_handshake(&mut self) -> Vec<Vec<u8>> {
        let mut datagrams = Vec::new();
        for output in self.session.drain_output() {
            match output {
                TlsOutput::HandshakeKeys(keys) => self.handshake_keys.push(keys),
                TlsOutput::ApplicationKeys(keys) => self.keys = Some(keys),
                TlsOutput::Data(Level::Application, _) => {}
                TlsOutput::Data(level, data) => {
                    for data in data.chunks(CRYPTO_CHUNK_LENGTH) {
                        let offset = self.sent_offsets[level as usize];
                        self.sent_offsets[level as usize] += data.len() as u64;
                        datagrams.push(self.seal_long(level, &[Frame::Crypto { offset, data }]));
                    }
                }
            }
        }
        datagrams
    }

    pub fn seal_long(&mut self, level: Level, frames: &[Frame<'_>]) -> Vec<u8> {
        self.handshake_number += 1;
        seal_long_packet(
            &self.handshake_keys[level as usize],
            (level == Level::Initial).then_some(&[]),
            [self.ids[&(0, 0)], build_id(self.index, 0, 0)],
            self.handshake_number,
            &encode_frames(frames),
        )
    }

    pub fn open_long(&mut self, parsed: &ParsedPacket, packet: &mut [u8]) {
        let (level, source) = match parsed.header {
            Header::Initial { source, .. } => (Level::Initial, source),
            Header::Handshake { source, .. } => (Level::Handshake, source),
            _ => return,
        };
        let keys = self.handshake_keys.get(level as usize);
        let Some(Ok(opened)) = keys.map(|keys| keys.open(packet, parsed.packet_number_offset, 0))
        else {
            return;
        };
        for frame in Frames::new(&packet[opened.payload]) {
            if let Frame::Crypto { offset, data } = frame.unwrap()
                && offset == self.received_offsets[level as usize]
            {
                self.ids.insert((0, 0), source);
                self.received_offsets[level as usize] += data.len() as u64;
                self.session.read(level, data).unwrap();
            }
        }
    }

    /// Protects `payload` with the next packet number of `path`, if the path has a connection ID.
    pub fn seal_short(&mut self, path: u32, payload: &[u8]) -> Option<Vec<u8>> {
        let (_, destination) = self.ids.range((path, 0)..(path + 1, 0)).next()?;
        let (keys, number) = (
            self.keys.as_mut()?,
            self.next_numbers.entry(path).or_default(),
        );
        let mut packet = vec![0; 32];
        let layout = write_short_header(&mut packet, destination, keys.key_phase(), *number, 4);
        packet.truncate(layout.length);
        packet.extend_from_slice(payload);
        packet.extend([0; TAG_LENGTH]);
        keys.seal(&mut packet, layout, PathId(path), *number);
        *number += 1;
        Some(packet)
    }

    pub fn skip_numbers(&mut self, path: u32, count: u64) {
        *self.next_numbers.entry(path).or_default() += count;
    }

    /// Decrypts a packet, and records the connection IDs that it issues.
    pub fn open_short(
        &mut self,
        time: Instant,
        route: FourTuple,
        destination: &ConnectionId,
        packet: &mut [u8],
    ) -> Option<Received> {
        let (_, path, sequence) = parse_id(destination);
        let expected = self.expected_numbers.entry(path).or_default();
        let keys = self.keys.as_mut()?;
        let opened = keys
            .open(time, packet, 1 + PEER_ID_LENGTH, PathId(path), *expected)
            .ok()?;
        *expected = opened.number + 1;
        let (number, length, payload) =
            (opened.number, packet.len(), packet[opened.payload].to_vec());
        let received = Received {
            time,
            route,
            path,
            sequence,
            number,
            length,
            payload,
        };
        for frame in received.frames() {
            if let Frame::NewConnectionId {
                path, sequence, id, ..
            } = frame
            {
                self.ids.insert((path.unwrap_or_default().0, sequence), id);
            }
        }
        Some(received)
    }

    /// Drops the state of an abandoned path, so that this peer's memory stays constant.
    pub fn remove_path(&mut self, path: u32) {
        self.ids.retain(|(id_path, _), _| *id_path != path);
        self.next_numbers.remove(&path);
        self.expected_numbers.remove(&path);
    }
}
