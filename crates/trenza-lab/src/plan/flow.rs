//! When each byte of a flow is generated.

use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use smallvec::SmallVec;
use trenza_proto::Class;

use super::{Concern, PART_BYTES, Plan, Route};
use crate::scenario::{FaultKind, FlowClass, FlowDirection, Pattern, TrafficProfile, is_selected};
use crate::time::{
    Period, Time, from_milliseconds, from_seconds, intersect, measure, merge_periods,
};

/// Identifies a flow within a run. A vehicle that restarts has new flows.
pub type FlowId = u32;

/// How often a rate-limited upload generates data.
const UPLOAD_INTERVAL_S: f64 = 0.02;

/// One sequence of bytes, generated in units: messages, frames, or chunks of an upload.
#[derive(Clone, Debug)]
pub struct Flow {
    /// The flow's identifier.
    pub id: FlowId,
    /// The first flow on the same connection, which identifies the connection.
    pub connection: FlowId,
    /// Index of the vehicle.
    pub vehicle: u32,
    /// Determines the content.
    pub seed: u64,
    /// What the flow generates.
    pub profile: Arc<TrafficProfile>,
    /// What carries it.
    pub route: Route,
    /// The periods in which it generates.
    pub active_periods: SmallVec<[Period; 1]>,
    /// The periods in which its receiver does not read.
    pub reader_pauses: Box<[Period]>,
    /// Active time before the first unit.
    phase: Time,
    /// Position of the first unit in its cycle.
    first_index: u64,
    cycle: Cycle,
}

/// A repeating sequence of units, of which only the first may have another size.
#[derive(Clone, Copy, Debug)]
struct Cycle {
    interval: Time,
    unit_count: u64,
    first_unit_bytes: u64,
    unit_bytes: u64,
}

impl Cycle {
    fn new(pattern: &Pattern) -> Self {
        let create_uniform = |interval: Time, unit_bytes| Self {
            interval: interval.max(1),
            unit_count: 1,
            first_unit_bytes: unit_bytes,
            unit_bytes,
        };
        match pattern {
            Pattern::Monitor(messages) | Pattern::Command(messages) | Pattern::Status(messages) => {
                create_uniform(
                    from_milliseconds(messages.interval_ms),
                    messages.message_bytes,
                )
            }
            Pattern::Upload(upload) => {
                let bytes_per_s = (upload.rate_kbit_s * 125.0).max(1.0);
                let unit_bytes = (bytes_per_s * UPLOAD_INTERVAL_S).ceil();
                create_uniform(from_seconds(unit_bytes / bytes_per_s), unit_bytes as u64)
            }
            Pattern::Video(video) => {
                let frame_count = (video.keyframe_interval_s * video.frames_per_s)
                    .round()
                    .max(1.0);
                let cycle_bytes = video.rate_kbit_s * 125.0 * frame_count / video.frames_per_s;
                let frame_bytes = cycle_bytes / (frame_count - 1.0 + video.keyframe_size_factor);
                Self {
                    interval: from_seconds(1.0 / video.frames_per_s),
                    unit_count: frame_count as u64,
                    first_unit_bytes: (frame_bytes * video.keyframe_size_factor).round().max(1.0)
                        as u64,
                    unit_bytes: frame_bytes.round().max(1.0) as u64,
                }
            }
        }
    }

    fn count_bytes(&self) -> u64 {
        self.first_unit_bytes + (self.unit_count - 1) * self.unit_bytes
    }

    fn get_offset(&self, unit: u64) -> u64 {
        let within = (unit % self.unit_count).checked_sub(1);
        let within = within.map_or(0, |count| self.first_unit_bytes + count * self.unit_bytes);
        unit / self.unit_count * self.count_bytes() + within
    }

    fn find_unit(&self, offset: u64) -> u64 {
        let within = (offset % self.count_bytes()).checked_sub(self.first_unit_bytes);
        let within = within.map_or(0, |bytes| 1 + bytes / self.unit_bytes);
        offset / self.count_bytes() * self.unit_count + within
    }
}

impl Plan {
    /// The flow with `id`, which is below [`Plan::flow_count`].
    pub fn get_flow(&self, id: FlowId) -> Flow {
        let index = self
            .vehicles
            .partition_point(|vehicle| vehicle.first_flow <= id)
            - 1;
        let vehicle = &self.vehicles[index];
        let profiles = &self.group_flows[vehicle.group];
        let position = (id - vehicle.first_flow) as usize;
        let profile = Arc::clone(&profiles[position % profiles.len()]);
        let lifetime = intersect(
            &vehicle.uptimes[position / profiles.len()],
            &(0..self.steady_period.end),
        );
        let mut active_periods: SmallVec<_> = match &profile.active_s {
            Some(periods) => {
                let periods = periods
                    .iter()
                    .map(|[start, end]| from_seconds(*start)..from_seconds(*end));
                merge_periods(periods.map(|period| intersect(&period, &lifetime))).into()
            }
            None => [lifetime].into(),
        };
        active_periods.retain(|period: &mut Period| !Period::is_empty(period));
        let pauses_reader = |kind: &FaultKind| {
            profile.direction == FlowDirection::Uplink
                && matches!(kind, FaultKind::ReaderPause { classes } if is_selected(classes, &profile.pattern.class()))
        };
        let cycle = Cycle::new(&profile.pattern);
        let mut generator = self.create_generator(Concern::Flow, [index, position]);
        Flow {
            id,
            connection: id - (position % self.count_connection_flows(index)) as FlowId,
            vehicle: index as u32,
            seed: generator.random(),
            active_periods,
            reader_pauses: self.list_periods(Some(index), pauses_reader).into(),
            phase: generator.random_range(0..cycle.interval),
            first_index: generator.random_range(0..cycle.unit_count),
            cycle,
            route: self.select_route(&profile),
            profile,
        }
    }
}

impl Flow {
    /// The class that faults and checks select.
    pub fn class(&self) -> FlowClass {
        self.profile.pattern.class()
    }

    /// The class of the flow's streams.
    pub fn transport_class(&self) -> Class {
        Class::ALL[usize::from(self.profile.priority)]
    }

    /// Whether the vehicle is the sender.
    pub fn is_uplink(&self) -> bool {
        self.profile.direction == FlowDirection::Uplink
    }

    /// Whether the flow sends messages, all on one stream, and not a stream for each frame or file.
    pub fn has_messages(&self) -> bool {
        !matches!(self.class(), FlowClass::Video | FlowClass::Upload)
    }

    /// Whether it is an upload without a rate limit. Such a flow has no schedule of units.
    pub fn is_unlimited(&self) -> bool {
        matches!(self.profile.pattern, Pattern::Upload(upload) if upload.rate_kbit_s == 0.0)
    }

    /// The time after its generation at which a frame is late.
    pub fn deadline(&self) -> Option<Time> {
        match self.profile.pattern {
            Pattern::Video(video) => Some(from_milliseconds(video.deadline_ms)),
            _ => None,
        }
    }

    /// The number of units generated before `time`.
    pub fn count_units_before(&self, time: Time) -> u64 {
        let periods = self.active_periods.iter();
        let active_time: Time = periods
            .map(|period| measure(&intersect(period, &(0..time))))
            .sum();
        active_time
            .saturating_sub(self.phase)
            .div_ceil(self.cycle.interval)
    }

    /// When `unit` is generated, if it ever is.
    pub fn get_generation_time(&self, unit: u64) -> Option<Time> {
        let mut remaining = unit
            .checked_mul(self.cycle.interval)?
            .checked_add(self.phase)?;
        for period in &self.active_periods {
            match remaining.checked_sub(measure(period)) {
                Some(rest) => remaining = rest,
                None => return Some(period.start + remaining),
            }
        }
        None
    }

    /// The offset of the first byte of `unit`.
    pub fn get_offset(&self, unit: u64) -> u64 {
        self.cycle.get_offset(unit + self.first_index) - self.cycle.get_offset(self.first_index)
    }

    /// The bytes of `unit`.
    pub fn get_bytes(&self, unit: u64) -> Range<u64> {
        self.get_offset(unit)..self.get_offset(unit + 1)
    }

    /// The unit that contains the byte at `offset`.
    pub fn find_unit(&self, offset: u64) -> u64 {
        self.cycle
            .find_unit(offset + self.cycle.get_offset(self.first_index))
            - self.first_index
    }

    /// The largest offset, up to `offset`, to which a receiver can report its progress. A store saves
    /// whole parts of a file.
    pub fn round_to_part(&self, offset: u64) -> u64 {
        match (self.route, self.profile.pattern) {
            (Route::Store, Pattern::Upload(upload)) => {
                offset - offset % upload.file_bytes % PART_BYTES
            }
            _ => offset,
        }
    }

    /// The offset at which the stream that carries the byte at `offset` ends.
    pub fn find_stream_end(&self, offset: u64) -> u64 {
        match self.profile.pattern {
            Pattern::Video(_) => self.get_bytes(self.find_unit(offset)).end,
            Pattern::Upload(upload) => (offset + 1).next_multiple_of(upload.file_bytes),
            _ => u64::MAX,
        }
    }
}
