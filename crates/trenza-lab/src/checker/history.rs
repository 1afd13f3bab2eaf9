//! What a flow's receiver read and when, with the duplicates between connections removed.

use std::ops::Range;

use rangemap::RangeSet;

use crate::plan::Flow;
use crate::recording::{Event, EventKind};
use crate::time::{NEVER, Period, Time, intersect, measure, merge_periods};

pub struct History<'a> {
    pub flow: &'a Flow,
    /// In order of time.
    pub events: &'a [Event],
    /// Every byte that was read.
    pub read: RangeSet<u64>,
    /// Each byte's first read, in order of time.
    pub first_reads: Vec<(Time, Range<u64>)>,
    /// When each message or frame had been read completely, or [`NEVER`].
    pub completions: Vec<Time>,
    /// The writes of an upload without a rate limit, in order of offset.
    pub writes: Vec<(Time, Range<u64>)>,
}

impl<'a> History<'a> {
    pub fn new(flow: &'a Flow, events: &'a [Event]) -> Self {
        let mut history = Self {
            flow,
            events,
            read: RangeSet::new(),
            first_reads: Vec::new(),
            completions: Vec::new(),
            writes: Vec::new(),
        };
        for event in events {
            match &event.kind {
                EventKind::Read(range) => {
                    history
                        .first_reads
                        .extend(history.read.gaps(range).map(|gap| (event.time, gap)));
                    history.read.insert(range.clone());
                }
                // A new node does not know how far its predecessor had written.
                EventKind::Wrote(range) => {
                    let written = history.writes.last().map_or(0, |(_, range)| range.end);
                    history
                        .writes
                        .extend((range.end > written).then_some((event.time, written..range.end)));
                }
                _ => {}
            }
        }
        if flow.has_messages() || flow.deadline().is_some() {
            history.find_completions();
        }
        history
    }

    fn find_completions(&mut self) {
        let unit_count = self.flow.count_units_before(NEVER) as usize;
        self.completions = vec![NEVER; unit_count];
        let mut received_bytes = vec![0; unit_count];
        for (time, range) in &self.first_reads {
            let last = (self.flow.find_unit(range.end - 1) + 1).min(unit_count as u64);
            for unit in self.flow.find_unit(range.start)..last {
                let bytes = self.flow.get_bytes(unit);
                received_bytes[unit as usize] += measure(&intersect(&bytes, range));
                if received_bytes[unit as usize] == measure(&bytes) {
                    self.completions[unit as usize] = *time;
                }
            }
        }
    }

    /// The generation and completion times of each message or frame generated in `window`.
    pub fn list_units(&self, window: &Period) -> impl Iterator<Item = (u64, Time, Time)> + use<'_> {
        let units =
            self.flow.count_units_before(window.start)..self.flow.count_units_before(window.end);
        units.map_while(|unit| {
            Some((
                unit,
                self.flow.get_generation_time(unit)?,
                *self.completions.get(unit as usize)?,
            ))
        })
    }

    /// The bytes that first arrived in `window`. A store reports only whole parts, so the bytes of a
    /// stored upload count from their acknowledgment, if the store reports them by the end of the run.
    pub fn count_arrived_bytes(&self, window: &Period) -> u64 {
        let mut excluded = RangeSet::from_iter(self.read.gaps(&(0..u64::MAX)));
        let mut byte_count = 0;
        for event in self.events {
            if let EventKind::Read(range) | EventKind::UploadAcknowledged(range) = &event.kind {
                if window.contains(&event.time) {
                    byte_count += excluded.gaps(range).map(|gap| measure(&gap)).sum::<u64>();
                }
                excluded.insert(range.clone());
            }
        }
        byte_count
    }

    /// The number of bytes generated before `time`.
    pub fn count_generated_bytes(&self, time: Time) -> u64 {
        if !self.flow.is_unlimited() {
            return self.flow.get_offset(self.flow.count_units_before(time));
        }
        let count = self.writes.partition_point(|(written, _)| *written < time);
        self.writes[..count]
            .last()
            .map_or(0, |(_, range)| range.end)
    }

    /// When the byte at `offset` was generated, or [`NEVER`].
    pub fn find_generation_time(&self, offset: u64) -> Time {
        if !self.flow.is_unlimited() {
            return self
                .flow
                .get_generation_time(self.flow.find_unit(offset))
                .unwrap_or(NEVER);
        }
        let index = self
            .writes
            .partition_point(|(_, range)| range.end <= offset);
        self.writes.get(index).map_or(NEVER, |(time, _)| *time)
    }

    /// When the last byte that was written in `period` was first read: 0 if none was written, and
    /// [`NEVER`] if it was not read.
    pub fn find_completion_time(&self, period: &Period) -> Time {
        let last_written = self.events.iter().filter_map(|event| match &event.kind {
            EventKind::Wrote(range) if period.contains(&event.time) => Some(range.end - 1),
            _ => None,
        });
        (last_written.max()).map_or(0, |offset| self.find_read_time(offset))
    }

    /// When the byte at `offset` was first read, or [`NEVER`].
    pub fn find_read_time(&self, offset: u64) -> Time {
        let mut reads = self.first_reads.iter();
        let read = reads.find(|(_, range)| range.contains(&offset));
        read.map_or(NEVER, |(time, _)| *time)
    }

    /// Adds the parts of a `gap` between reads in which data was waiting. An upload without a rate
    /// limit also has data waiting throughout its active periods.
    fn add_stalls(&self, gap: Period, settled: &RangeSet<u64>, stalls: &mut Vec<Period>) {
        let first_missing = settled.get(&0).map_or(0, |prefix| prefix.end);
        let waiting = intersect(&gap, &(self.find_generation_time(first_missing)..NEVER));
        let is_nonempty = |period: &Period| !period.is_empty();
        if self.flow.is_unlimited() {
            let active = self
                .flow
                .active_periods
                .iter()
                .map(|period| intersect(period, &gap));
            stalls.extend(merge_periods(active.chain([waiting]).filter(is_nonempty)));
        } else {
            stalls.extend(Some(waiting).filter(is_nonempty));
        }
    }

    /// The periods, up to `end`, in which generated data was waiting and nothing was read. A frame
    /// that was never read completely does not wait here; see [`Self::list_unsignaled_periods`].
    pub fn list_stalls(&self, end: Time) -> Vec<Period> {
        let mut settled = RangeSet::new();
        if self.flow.deadline().is_some() {
            let frames = (0..).zip(&self.completions);
            settled.extend(
                frames
                    .filter(|(_, time)| **time == NEVER)
                    .map(|(frame, _)| self.flow.get_bytes(frame)),
            );
        }
        let (mut stalls, mut previous_read) = (Vec::new(), 0);
        for event in self.events {
            if let EventKind::Read(range) = &event.kind {
                self.add_stalls(previous_read..event.time.min(end), &settled, &mut stalls);
                settled.insert(range.clone());
                previous_read = event.time;
            }
        }
        self.add_stalls(previous_read..end, &settled, &mut stalls);
        stalls
    }

    /// The periods, up to `end`, in which a video flow had generated a frame and its receiver got neither
    /// data nor a reset. Without that signal, a frame is not abandoned.
    pub fn list_unsignaled_periods(&self, end: Time) -> Vec<Period> {
        if self.flow.deadline().is_none() {
            return Vec::new();
        }
        let (mut periods, mut start, mut next_frame) =
            (Vec::new(), self.find_generation_time(0), 0);
        for event in self.events {
            // By another host's clock, a frame may be read before it is generated.
            let read_count = match &event.kind {
                EventKind::Read(range) => self.flow.find_unit(range.end - 1) + 1,
                EventKind::FrameReset => 0,
                _ => continue,
            };
            periods.push(start..event.time.min(end));
            next_frame = next_frame
                .max(read_count)
                .max(self.flow.count_units_before(event.time + 1));
            start = self.flow.get_generation_time(next_frame).unwrap_or(NEVER);
        }
        periods.push(start..end);
        periods.retain(|period| !period.is_empty());
        periods
    }

    /// When data that was generated after `time` was first read, or [`NEVER`].
    pub fn find_first_read_after(&self, time: Time) -> Time {
        let generated = self.count_generated_bytes(time + 1);
        let mut reads = self.first_reads.iter();
        let read = reads.find(|(_, range)| range.end > generated);
        read.map_or(NEVER, |(time, _)| *time)
    }

    /// As [`Self::find_first_read_after`], but a stored upload's acknowledgment counts too.
    pub fn find_first_arrival_after(&self, time: Time) -> Time {
        let generated = self.count_generated_bytes(time + 1);
        let arrival = self.events.iter().find(|event| {
            matches!(&event.kind, EventKind::Read(range) | EventKind::UploadAcknowledged(range)
                if range.end > generated)
        });
        arrival.map_or(NEVER, |event| event.time)
    }

    /// When a connection first delivered data that was generated after `time`.
    pub fn find_late_read(&self, attempt: u32, time: Time) -> Option<Time> {
        let generated = self.count_generated_bytes(time + 1);
        let is_late = |event: &&Event| {
            event.attempt == attempt
                && matches!(&event.kind, EventKind::Read(range) if range.end > generated)
        };
        self.events.iter().find(is_late).map(|event| event.time)
    }

    /// The time of every read.
    pub fn list_read_times(&self) -> impl Iterator<Item = Time> {
        self.events
            .iter()
            .filter(|event| matches!(event.kind, EventKind::Read(_)))
            .map(|event| event.time)
    }
}
