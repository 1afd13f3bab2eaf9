//! The application traffic of a flow.

use std::ops::Range;
use std::time::Duration;

use trenza_proto::{Class, Instant};

const PACKET_SIZE: u64 = 1472;
const FEED_SIZE: u16 = 230;
pub const FEED_INTERVAL: Duration = Duration::from_millis(20);
const FRAMES_PER_SECOND: u64 = 30;
const KEYFRAME_INTERVAL: u64 = 60;
const KEYFRAME_FACTOR: u64 = 5;

/// An urgent feed of 50 packets a second, and either an upload or video.
#[derive(Clone, Debug)]
pub struct Traffic {
    pub active_seconds: Range<u64>,
    /// In bit/s; `None` is an unlimited upload.
    pub video_rate: Option<u64>,
}

pub struct Source {
    video_rate: Option<u64>,
    end: Instant,
    next_feed_time: Instant,
    /// A new feed packet replaces one that is still waiting, and keeps its time.
    pending_feed_time: Option<Instant>,
    next_frame_time: Instant,
    frame_count: u64,
    backlog: u64,
}

impl Source {
    pub fn new(traffic: Traffic) -> Self {
        let start = Instant::ZERO + Duration::from_secs(traffic.active_seconds.start);
        Self {
            video_rate: traffic.video_rate,
            end: Instant::ZERO + Duration::from_secs(traffic.active_seconds.end),
            next_feed_time: start,
            pending_feed_time: None,
            next_frame_time: start,
            frame_count: 0,
            backlog: 0,
        }
    }

    pub fn generate(&mut self, now: Instant) {
        if now >= self.end {
            (self.next_feed_time, self.next_frame_time) = (Instant::NEVER, Instant::NEVER);
            self.backlog = 0;
        }
        while self.next_feed_time <= now {
            self.pending_feed_time.get_or_insert(self.next_feed_time);
            self.next_feed_time = self.next_feed_time + FEED_INTERVAL;
        }
        while self.next_frame_time <= now {
            self.backlog = self.backlog.saturating_add(self.compute_frame_size());
            self.frame_count += 1;
            self.next_frame_time =
                self.next_frame_time + Duration::from_secs(1) / FRAMES_PER_SECOND as u32;
        }
    }

    pub fn next_time(&self) -> Instant {
        self.next_feed_time.min(self.next_frame_time)
    }

    pub fn get_class(&self) -> Class {
        self.pending_feed_time
            .map_or(Class::Bulk, |_| Class::Realtime)
    }

    /// The size of the next packet, with its generation time if it belongs to the feed.
    pub fn take_packet(&mut self) -> Option<(u16, Option<Instant>)> {
        if let Some(time) = self.pending_feed_time.take() {
            return Some((FEED_SIZE, Some(time)));
        }
        let size = self.backlog.min(PACKET_SIZE);
        self.backlog -= size;
        (size > 0).then_some((size as u16, None))
    }

    fn compute_frame_size(&self) -> u64 {
        let Some(rate) = self.video_rate else {
            return u64::MAX;
        };
        let group_bytes = rate / 8 * KEYFRAME_INTERVAL / FRAMES_PER_SECOND;
        let size = group_bytes / (KEYFRAME_INTERVAL - 1 + KEYFRAME_FACTOR);
        let is_keyframe = self.frame_count.is_multiple_of(KEYFRAME_INTERVAL);
        size * if is_keyframe { KEYFRAME_FACTOR } else { 1 }
    }
}
