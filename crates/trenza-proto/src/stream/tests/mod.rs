//! Two sets of streams that exchange encoded frames.

mod buffers;
mod coalescing;
mod flow_control;
mod model;
mod round_robin;
mod scheduling;
mod states;

use std::time::Duration;

use super::*;
use crate::Direction::{Bidirectional, Unidirectional};
use crate::wire::{Frame, Frames, StreamFrame, Writer};

const RTT: Duration = Duration::from_millis(50);

/// The bytes of a test stream at `offset`.
fn generate_bytes(offset: u64, length: usize) -> Vec<u8> {
    let offsets = (offset..).take(length);
    offsets.map(|offset| (offset % 251) as u8).collect()
}

#[derive(Clone)]
struct Packet {
    payload: Vec<u8>,
    frames: Vec<SentStreamFrame>,
}

impl Packet {
    fn build(
        size: usize,
        fill: impl FnOnce(&mut Writer<'_>, &mut Vec<SentStreamFrame>),
    ) -> Option<Self> {
        let (mut payload, mut frames) = (vec![0; size], Vec::new());
        let mut writer = Writer::new(&mut payload);
        fill(&mut writer, &mut frames);
        let length = writer.position();
        payload.truncate(length);
        (!frames.is_empty()).then_some(Self { payload, frames })
    }

    fn decode(&self) -> Vec<StreamFrame<'_>> {
        let frames = Frames::new(&self.payload).filter_map(|frame| match frame.unwrap() {
            Frame::Stream(frame) => Some(frame),
            _ => None,
        });
        frames.collect()
    }
}

struct Peer {
    streams: Streams,
    now: Instant,
}

impl Peer {
    fn send_packet(&mut self, size: usize, skip: u64, repeat: u8) -> Option<Packet> {
        Packet::build(size, |writer, frames| {
            self.streams
                .write_control_frames(writer, usize::MAX, |frame| frames.push(frame));
            for class in Class::ALL {
                let request = ChunkRequest {
                    class,
                    skip,
                    repeat,
                    deficit: u64::MAX,
                };
                while let Some(written) = self.streams.write_chunk(request, writer) {
                    frames.push(SentStreamFrame::Data(written.chunk));
                }
            }
        })
    }

    fn send_all(&mut self) -> Vec<Packet> {
        std::iter::from_fn(|| self.send_packet(1200, 0, 0)).collect()
    }

    /// Returns whether the packet is acknowledged.
    fn receive(&mut self, packet: &Packet) -> bool {
        let mut frames = packet.decode().into_iter();
        frames.all(|frame| {
            matches!(
                self.streams.handle_frame(frame),
                Ok(Accepted::Yes | Accepted::Stale | Accepted::Duplicate)
            )
        })
    }

    fn acknowledge(&mut self, packet: &Packet) {
        for frame in &packet.frames {
            self.streams.on_acknowledged(self.now, *frame);
        }
    }

    fn declare_lost(&mut self, packet: &Packet) {
        packet
            .frames
            .iter()
            .for_each(|frame| self.streams.on_lost(*frame));
    }

    /// Sends everything to `receiver` without loss, and returns whether there was anything.
    fn flush_to(&mut self, receiver: &mut Self) -> bool {
        let packets = self.send_all();
        for packet in &packets {
            assert!(receiver.receive(packet));
            self.acknowledge(packet);
        }
        !packets.is_empty()
    }

    fn open(&mut self, class: Class) -> StreamId {
        let id = self.streams.open_stream(Unidirectional).unwrap();
        self.streams.set_stream_class(id, class);
        id
    }

    /// Writes until the stream blocks, and returns the number of bytes.
    fn fill(&mut self, id: StreamId) -> usize {
        std::iter::from_fn(|| {
            self.streams
                .write(crate::Instant::ZERO, id, &[0; 4096])
                .ok()
        })
        .sum()
    }

    fn read(&mut self, id: StreamId, length: usize) -> Result<Option<Vec<u8>>, ReadError> {
        let mut buffer = vec![0; length];
        let length = self.streams.read(self.now, RTT, id, &mut buffer)?;
        Ok(length.map(|length| buffer[..length].to_vec()))
    }

    /// Reads what has arrived, and returns the number of bytes.
    fn drain(&mut self, id: StreamId) -> usize {
        std::iter::from_fn(|| Some(self.read(id, 4096).ok()??.len())).sum()
    }

    fn take_events(&mut self) -> Vec<StreamEvent> {
        std::iter::from_fn(|| self.streams.poll_event()).collect()
    }
}

/// A client and a server.
fn create_peers(config: &TransportConfig) -> [Peer; 2] {
    let mut parameters = TransportParameters::default();
    Streams::advertise_limits(config, &mut parameters);
    [Side::Client, Side::Server].map(|side| {
        let mut streams = Streams::new(side, config, Class::Standard);
        streams.set_peer_limits(&parameters);
        let now = Instant::ZERO;
        Peer { streams, now }
    })
}

fn configure_windows(stream_window: u64, connection_window: u64) -> TransportConfig {
    TransportConfig {
        initial_stream_receive_window: stream_window,
        max_stream_receive_window: stream_window,
        max_connection_receive_window: connection_window,
        ..TransportConfig::default()
    }
}

fn exchange_until_idle(client: &mut Peer, server: &mut Peer) {
    while client.flush_to(server) | server.flush_to(client) {}
}
