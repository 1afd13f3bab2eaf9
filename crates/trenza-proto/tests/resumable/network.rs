//! Pipes through gateways that can pause, crash and lose their backend.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trenza_proto::Instant;
use trenza_proto::resumable::{HopStatus, PipeError, Pipes, RouteId};

pub const CLIENT: usize = 0;
pub const ACCEPTOR: usize = 1;
pub const GATEWAY_COUNT: usize = 3;

pub type PipeId = u64;

/// The bytes on their way to one end.
#[derive(Clone, Default)]
pub struct Direction {
    chunks: VecDeque<(Instant, Vec<u8>)>,
    pub written_length: u64,
    read_length: u64,
    /// When that end sees the pipe fail.
    pub failure_time: Option<Instant>,
    /// Whether that end has closed the pipe.
    pub is_closed: bool,
}

#[derive(Clone, Default)]
pub struct Pipe {
    pub gateway: usize,
    pub owner: &'static str,
    /// By receiving end.
    pub directions: [Direction; 2],
    /// The gateway has crashed, or has lost its backend.
    pub is_silent: bool,
    /// The gateway acknowledges the client's bytes even though it is silent.
    pub is_acknowledging: bool,
    /// The client can read this many bytes even though the gateway is silent, since that has buffered them.
    pub buffered_length: u64,
    /// Whether the client sends it in a class that a link may carry.
    pub has_substitute_class: bool,
    /// The client's first write, which a test can deliver again.
    pub first_write: Vec<u8>,
    acknowledgments: VecDeque<(Instant, u64)>,
    last_acknowledgment: (Instant, u64),
}

pub struct Network {
    pub now: Instant,
    pub random: SmallRng,
    pub pipes: BTreeMap<PipeId, Pipe>,
    pub pipe_count: u64,
    pub pause_ends: [Instant; GATEWAY_COUNT],
    pub one_way_delay: Duration,
    /// By sending end, the time that each byte occupies its pipe.
    pub byte_durations: [Duration; 2],
    /// The bytes that a direction holds before writes block.
    pub capacity: u64,
    /// The most bytes that one write takes, and that therefore arrive together.
    pub max_write_length: usize,
    /// Whether calls move a random part of what they could.
    pub splits_calls: bool,
    pub is_metered: bool,
    /// Whether every gateway reports a long input queue.
    pub is_overloaded: bool,
    /// The reports of that overload have expired, or the latest shows a short queue.
    pub has_queue_ended: bool,
    /// What the hops report above their minimum RTT.
    pub queue_delay: Duration,
    /// Whether the gateways refuse every pipe, because they cannot reach the acceptor.
    pub is_acceptor_unreachable: bool,
    /// By gateway, the error with which it refuses every pipe.
    pub refusals: [Option<PipeError>; GATEWAY_COUNT],
    /// Whether no link may carry the stream's class.
    pub is_class_barred: bool,
    /// Whether no pipe can be opened.
    pub is_at_pipe_limit: bool,
    /// By gateway and sending end.
    pub sent_bytes: [[u64; 2]; GATEWAY_COUNT],
    /// By sending end.
    pub write_counts: [u64; 2],
}

/// A worker acknowledges a feed at multiples of this.
const ACK_INTERVAL: Duration = Duration::from_millis(40);
/// A link is overdue this long after its last acknowledgment.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// An endpoint's probes take this long to tell a gateway's failure from an outage.
const SUSPICION_DELAY: Duration = Duration::from_millis(600);

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Instant::ZERO + Duration::from_secs(1),
            random: SmallRng::seed_from_u64(seed),
            pipes: BTreeMap::new(),
            pipe_count: 0,
            pause_ends: Default::default(),
            one_way_delay: Duration::from_millis(15),
            byte_durations: Default::default(),
            capacity: 256 << 10,
            max_write_length: usize::MAX,
            splits_calls: false,
            is_metered: false,
            is_overloaded: false,
            has_queue_ended: false,
            queue_delay: Duration::ZERO,
            is_acceptor_unreachable: false,
            refusals: Default::default(),
            is_class_barred: false,
            is_at_pipe_limit: false,
            sent_bytes: Default::default(),
            write_counts: [0; 2],
        }
    }

    pub fn add_pipe(&mut self, gateway: usize, owner: &'static str) -> PipeId {
        self.pipe_count += 1;
        self.pipes.insert(
            self.pipe_count,
            Pipe {
                gateway,
                owner,
                ..Pipe::default()
            },
        );
        self.pipe_count
    }

    pub fn get_end(&mut self, side: usize) -> End<'_> {
        End {
            network: self,
            side,
        }
    }

    /// The gateway sends its pending acknowledgments no earlier than `time`.
    pub fn postpone_acknowledgments(&mut self, gateway: usize, time: Instant) {
        let pipes = self
            .pipes
            .values_mut()
            .filter(|pipe| pipe.gateway == gateway);
        for (arrival, _) in pipes.flat_map(|pipe| &mut pipe.acknowledgments) {
            if *arrival > self.now + self.one_way_delay {
                *arrival = (time + self.one_way_delay).max(*arrival);
            }
        }
    }

    /// The next time at which a pipe delivers bytes or fails.
    pub fn find_next_event(&self) -> Instant {
        let times = self
            .pipes
            .values()
            .flat_map(|pipe| &pipe.directions)
            .flat_map(|direction| {
                direction
                    .chunks
                    .front()
                    .map(|(time, _)| *time)
                    .into_iter()
                    .chain(direction.failure_time)
            });
        times
            .chain(self.pause_ends)
            .filter(|time| *time > self.now)
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Changes whenever an end moves bytes or closes a pipe.
    pub fn measure_activity(&self) -> (usize, u64) {
        let directions = self.pipes.values().flat_map(|pipe| &pipe.directions);
        (
            self.pipes.len(),
            directions
                .map(|direction| direction.written_length + direction.read_length)
                .sum(),
        )
    }

    fn limit_length(&mut self, length: usize) -> usize {
        match self.splits_calls && length > 0 && self.random.random_bool(0.3) {
            true => self.random.random_range(1..=length),
            false => length,
        }
    }

    fn compute_acknowledgment_time(&self, arrival: Instant) -> Instant {
        Instant::from_nanos(
            arrival
                .as_nanos()
                .next_multiple_of(ACK_INTERVAL.as_nanos() as u64),
        ) + self.one_way_delay
    }
}

/// The network as one end sees it.
pub struct End<'a> {
    network: &'a mut Network,
    side: usize,
}

impl Pipes<PipeId> for End<'_> {
    fn read(&mut self, id: &mut PipeId, buffer: &mut [u8]) -> Result<usize, PipeError> {
        let network = &mut *self.network;
        let (now, pipe) = (network.now, &network.pipes[id]);
        let direction = &pipe.directions[self.side];
        if direction.failure_time.is_some_and(|time| time <= now) {
            return Err(PipeError::Closed);
        }
        let has_link =
            !network.is_class_barred || self.side == ACCEPTOR && pipe.has_substitute_class;
        let is_buffered = self.side == CLIENT && direction.read_length < pipe.buffered_length;
        let is_passing =
            has_link && (is_buffered || !pipe.is_silent) && network.pause_ends[pipe.gateway] <= now;
        let Some((_, chunk)) = direction
            .chunks
            .front()
            .filter(|(time, _)| is_passing && *time <= now)
        else {
            return Ok(0);
        };
        let length = network.limit_length(chunk.len().min(buffer.len()));
        let acknowledgment_time = network.compute_acknowledgment_time(now);
        let pipe = network.pipes.get_mut(id).unwrap();
        let direction = &mut pipe.directions[self.side];
        buffer[..length].copy_from_slice(direction.chunks[0].1.drain(..length).as_slice());
        direction.chunks.pop_front_if(|(_, chunk)| chunk.is_empty());
        direction.read_length += length as u64;
        if self.side == ACCEPTOR {
            pipe.acknowledgments
                .push_back((acknowledgment_time, direction.read_length));
        }
        Ok(length)
    }

    fn write(&mut self, id: &mut PipeId, data: &[u8]) -> Result<usize, PipeError> {
        let network = &mut *self.network;
        if network.is_acceptor_unreachable && self.side == CLIENT {
            return Err(PipeError::PeerUnreachable);
        }
        if let (Some(error), CLIENT) = (network.refusals[network.pipes[id].gateway], self.side) {
            return Err(error);
        }
        let directions = &network.pipes[id].directions;
        if directions[self.side]
            .failure_time
            .is_some_and(|time| time <= network.now)
        {
            return Err(PipeError::Closed);
        }
        let direction = &directions[1 - self.side];
        let room = network.capacity - (direction.written_length - direction.read_length);
        let last_arrival = direction.chunks.back().map(|(time, _)| *time);
        let length =
            network.limit_length(data.len().min(room as usize).min(network.max_write_length));
        if length > 0 {
            let arrival = (network.now + network.one_way_delay)
                .max(last_arrival.unwrap_or_default())
                + network.byte_durations[self.side] * length as u32;
            let acknowledgment_time = network.compute_acknowledgment_time(arrival);
            let pipe = network.pipes.get_mut(id).unwrap();
            let direction = &mut pipe.directions[1 - self.side];
            if self.side == CLIENT && direction.written_length == 0 {
                pipe.first_write = data.to_vec();
            }
            direction
                .chunks
                .push_back((arrival, data[..length].to_vec()));
            direction.written_length += length as u64;
            if self.side == CLIENT && pipe.is_acknowledging {
                pipe.acknowledgments
                    .push_back((acknowledgment_time, direction.written_length));
            }
            network.sent_bytes[pipe.gateway][self.side] += length as u64;
            network.write_counts[self.side] += 1;
        }
        Ok(length)
    }

    /// Like a QUIC reset, this can overtake bytes. A paused gateway first delivers what it holds.
    fn close(&mut self, id: PipeId) {
        let network = &mut *self.network;
        let pipe = network.pipes.get_mut(&id).unwrap();
        pipe.directions[self.side].is_closed = true;
        let start = network.now.max(network.pause_ends[pipe.gateway]);
        let delay = network
            .one_way_delay
            .mul_f64(network.random.random_range(0.1..1.5));
        let peer = &mut pipe.directions[1 - self.side];
        peer.failure_time.get_or_insert(start + delay);
        if peer.is_closed {
            network.pipes.remove(&id);
        }
    }

    fn get_hop_status(&mut self, id: &PipeId) -> Option<HopStatus> {
        let network = &mut *self.network;
        let pipe = network.pipes.get_mut(id).filter(|_| self.side == CLIENT)?;
        while let Some(acknowledgment) = pipe
            .acknowledgments
            .pop_front_if(|(time, _)| *time <= network.now)
        {
            pipe.last_acknowledgment = acknowledgment;
        }
        let is_stopped = !pipe.is_acknowledging
            && (pipe.is_silent || network.pause_ends[pipe.gateway] > network.now);
        let silence = network.now - pipe.last_acknowledgment.0;
        Some(HopStatus {
            overdue_duration: silence.saturating_sub(PROBE_TIMEOUT) * u32::from(is_stopped),
            queue_delay: network.queue_delay,
            uses_backup: network.is_metered,
            has_heavy_loss: false,
            acknowledged_offset: pipe.last_acknowledgment.1,
            silence,
            rtt: 2 * network.one_way_delay + network.queue_delay,
            min_rtt: 2 * network.one_way_delay,
            is_suspected: silence > SUSPICION_DELAY && is_stopped,
            is_overloaded: network.is_overloaded,
            is_other_overloaded: network.is_overloaded,
            has_long_queue: network.is_overloaded && !network.has_queue_ended,
            is_metered: network.is_metered,
        })
    }

    fn open(&mut self, route: RouteId) -> Option<PipeId> {
        let network = &mut *self.network;
        (!network.is_at_pipe_limit)
            .then(|| network.add_pipe(get_gateway(route), crate::testbed::OWNER))
    }

    fn is_class_barred(&mut self) -> bool {
        self.network.is_class_barred
    }

    fn set_substitute_class(&mut self, id: &PipeId, is_substituted: bool) {
        self.network.pipes.get_mut(id).unwrap().has_substitute_class = is_substituted;
    }
}

pub fn get_gateway(route: RouteId) -> usize {
    route.0 as usize % GATEWAY_COUNT
}
