//! Random applications on a network that loses, duplicates and reorders packets.
//!
//! The applications retry only after an event, so a missing wake-up or a lost credit update leaves
//! a stream incomplete at the end.

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const STREAM_COUNT: usize = 12;

fn get_stream_length(id: StreamId) -> u64 {
    [0, 1, 300, 9000, 80_000][id.0 as usize % 5]
}

/// One direction of a stream as its application sees it.
#[derive(Debug, Default)]
struct Task {
    offset: u64,
    is_blocked: bool,
}

struct Application {
    peer: Peer,
    in_flight: Vec<Packet>,
    opened_count: usize,
    blocked_direction: Option<Direction>,
    writers: BTreeMap<StreamId, Task>,
    readers: BTreeMap<StreamId, Task>,
}

fn select_task<'a>(
    tasks: &'a mut BTreeMap<StreamId, Task>,
    rng: &mut StdRng,
) -> Option<(StreamId, &'a mut Task)> {
    let runnable = tasks.iter_mut().filter(|(_, task)| !task.is_blocked);
    runnable.choose(rng).map(|(id, task)| (*id, task))
}

impl Application {
    fn new(peer: Peer) -> Self {
        Self {
            peer,
            in_flight: Vec::new(),
            opened_count: 0,
            blocked_direction: None,
            writers: BTreeMap::new(),
            readers: BTreeMap::new(),
        }
    }

    fn handle_events(&mut self) {
        let resume_task = |task: &mut Task| task.is_blocked = false;
        for event in self.peer.take_events() {
            match event {
                StreamEvent::Opened(direction) => {
                    while let Some(id) = self.peer.streams.accept_stream(direction) {
                        self.readers.insert(id, Task::default());
                        self.writers
                            .extend((direction == Bidirectional).then(|| (id, Task::default())));
                    }
                }
                StreamEvent::Available(direction) => {
                    self.blocked_direction
                        .take_if(|blocked| *blocked == direction);
                }
                StreamEvent::Readable(id) => drop(self.readers.entry(id).and_modify(resume_task)),
                StreamEvent::Writable(id) => drop(self.writers.entry(id).and_modify(resume_task)),
                StreamEvent::Stopped(id, _) | StreamEvent::Expired(id) => {
                    self.writers.remove(&id);
                }
                StreamEvent::Finished(id) => assert!(!self.writers.contains_key(&id)),
                StreamEvent::Acknowledged(_) => panic!("no stream is watched"),
            }
        }
    }

    fn open_stream(&mut self) -> Option<()> {
        (self.opened_count < STREAM_COUNT && self.blocked_direction.is_none()).then_some(())?;
        let direction = [Bidirectional, Unidirectional][self.opened_count % 2];
        match self.peer.streams.open_stream(direction) {
            Some(id) => {
                self.opened_count += 1;
                self.writers.insert(id, Task::default());
                self.readers
                    .extend((direction == Bidirectional).then(|| (id, Task::default())));
            }
            None => self.blocked_direction = Some(direction),
        }
        Some(())
    }

    fn write_stream(&mut self, rng: &mut StdRng) -> Option<()> {
        let (id, task) = select_task(&mut self.writers, rng)?;
        let length = (get_stream_length(id) - task.offset).min(rng.random_range(1..40_000));
        match self.peer.streams.write(
            crate::Instant::ZERO,
            id,
            &generate_bytes(id.0 + task.offset, length as usize),
        ) {
            Ok(0) => {
                self.peer.streams.finish(crate::Instant::ZERO, id).unwrap();
                self.writers.remove(&id);
            }
            Ok(length) => task.offset += length as u64,
            Err(WriteError::Blocked) => task.is_blocked = true,
            Err(error) => panic!("write to stream {id}: {error}"),
        }
        Some(())
    }

    fn read_stream(&mut self, rng: &mut StdRng) -> Option<()> {
        let (id, task) = select_task(&mut self.readers, rng)?;
        match self.peer.read(id, rng.random_range(1..10_000)) {
            Ok(Some(data)) => {
                assert_eq!(data, generate_bytes(id.0 + task.offset, data.len()));
                task.offset += data.len() as u64;
            }
            Ok(None) => assert_eq!(
                self.readers.remove(&id).unwrap().offset,
                get_stream_length(id)
            ),
            Err(ReadError::Blocked) => task.is_blocked = true,
            Err(ReadError::Reset(code)) => {
                assert_eq!(code, id.0);
                self.readers.remove(&id);
            }
            Err(error) => panic!("read from stream {id}: {error}"),
        }
        Some(())
    }

    /// Stops, resets or reconfigures a stream.
    fn disturb_stream(&mut self, rng: &mut StdRng) -> Option<()> {
        let streams = &mut self.peer.streams;
        let id = *self.writers.keys().chain(self.readers.keys()).choose(rng)?;
        match rng.random_range(0..20) {
            0 => {
                self.readers.remove(&id);
                streams.stop(id, id.0);
            }
            1 => {
                self.writers.remove(&id);
                streams.reset(id, id.0);
            }
            2 | 3 => streams.set_stream_deadline(id, self.peer.now + 10 * RTT, id.0),
            4..10 => streams.set_memory_pressure(match rng.random_range(0..10) {
                0..3 => MemoryPressure::AllStreams,
                3..5 => MemoryPressure::Backlogs,
                _ => MemoryPressure::None,
            }),
            _ => streams.set_stream_class(id, Class::ALL[rng.random_range(0..4)]),
        }
        Some(())
    }

    fn send_packet(&mut self, rng: &mut StdRng) -> Option<()> {
        let (size, repeat) = (rng.random_range(40..1500), rng.random_range(0..3));
        let skip = rng.random_range(0..8000u64).saturating_sub(4000);
        let packet = self.peer.send_packet(size, skip, repeat);
        self.in_flight
            .push(packet.or_else(|| self.peer.send_packet(size, 0, repeat))?);
        Some(())
    }

    fn send_copy(&mut self, rng: &mut StdRng) -> Option<()> {
        let SentStreamFrame::Data(chunk) = self.in_flight.iter().choose(rng)?.frames[0] else {
            return None;
        };
        let is_unacknowledged = self.peer.streams.is_unacknowledged(chunk);
        let copy = Packet::build(rng.random_range(40..1500), |writer, frames| {
            frames.extend(
                self.peer
                    .streams
                    .write_copy(chunk, writer)
                    .map(SentStreamFrame::Data),
            );
        });
        assert_eq!(copy.is_some(), is_unacknowledged);
        self.in_flight.push(copy?);
        Some(())
    }

    /// Delivers or loses any packet. One that is declared lost may still arrive.
    fn resolve_packet(&mut self, receiver: &mut Peer, rng: &mut StdRng) -> Option<()> {
        let index = (0..self.in_flight.len()).choose(rng)?;
        let packet = self.in_flight.swap_remove(index);
        if rng.random_bool(0.8) && receiver.receive(&packet) && rng.random_bool(0.8) {
            self.peer.acknowledge(&packet);
        } else {
            self.peer.declare_lost(&packet);
            self.in_flight
                .extend(rng.random_bool(0.3).then_some(packet));
        }
        Some(())
    }

    /// Runs a random one of the steps that are possible, and returns whether there was one.
    fn run_step(&mut self, receiver: &mut Peer, rng: &mut StdRng) -> bool {
        self.peer.now = self.peer.now + Duration::from_millis(1);
        self.peer.streams.expire_deadlines(self.peer.now);
        self.handle_events();
        let first = rng.random_range(0..6);
        let has_run = (first..first + 6).any(|step| match step % 6 {
            0 => self.open_stream().is_some(),
            1 => self.write_stream(rng).is_some(),
            2 => self.send_packet(rng).is_some(),
            3 => self.read_stream(rng).is_some(),
            _ => self.resolve_packet(receiver, rng).is_some(),
        });
        match rng.random_range(0..30) {
            0 if has_run => self.disturb_stream(rng),
            1 if has_run => self.send_copy(rng),
            _ => None,
        };
        has_run
    }

    fn assert_complete(&self, receiver: &Streams) {
        let streams = &self.peer.streams;
        assert_eq!(self.opened_count, STREAM_COUNT);
        assert!(self.writers.is_empty(), "{:?}", self.writers);
        assert!(self.readers.is_empty(), "{:?}", self.readers);
        assert!(streams.table.streams.len() == 0 && streams.deadlines.is_empty());
        assert!(streams.pending_classes().is_empty() && !streams.has_control_frames());
        assert_eq!(streams.memory_usage(), 0);
        assert_eq!(streams.budget.credit.used, receiver.receive_credit.used);
        assert_eq!(streams.budget.credit.used, receiver.receive_credit.released);
    }
}

proptest! {
    #[test]
    fn every_stream_is_delivered_intact_or_reset(
        seed: u64,
        stream_window in prop_oneof![100..3000u64, 3000..100_000u64],
        connection_window in prop_oneof![100..3000u64, 3000..400_000u64],
        max_send_buffer in prop_oneof![100..3000u64, 3000..400_000u64],
        max_streams in 1..8u64,
    ) {
        let config = TransportConfig {
            max_stream_receive_window: 8 * stream_window,
            max_send_buffer,
            max_bidirectional_streams: max_streams,
            max_unidirectional_streams: max_streams,
            ..configure_windows(stream_window, connection_window)
        };
        let rng = &mut StdRng::seed_from_u64(seed);
        let [mut client, mut server] = create_peers(&config).map(Application::new);
        while client.run_step(&mut server.peer, rng) | server.run_step(&mut client.peer, rng) {}
        client.assert_complete(&server.peer.streams);
        server.assert_complete(&client.peer.streams);
    }
}
