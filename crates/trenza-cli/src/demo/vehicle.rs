//! One vehicle's traffic and its checks.

use std::time::{Duration, Instant};

use anyhow::Result;
use trenza_testbed::{Feed, FeedRate, Service, Testbed};

use super::uploader::Uploader;

/// Only the monitor is hedged. Video waits until the agent has declared its gateway failed.
const MAX_MOVE_DURATION: Duration = Duration::from_secs(5);

pub struct Vehicle {
    pub index: usize,
    pub gateway_index: usize,
    pub monitor: Feed,
    pub video: Feed,
    pub uploader: Uploader,
}

impl Vehicle {
    pub fn start(testbed: &Testbed, index: usize) -> Result<Self> {
        let monitor = testbed.connect(index, Service::Monitor)?;
        let video = testbed.connect(index, Service::Camera)?;
        Ok(Self {
            index,
            gateway_index: testbed.find_gateway(index, Service::Monitor)?,
            monitor: Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR)?,
            video: Feed::start(&video.client, &video.server, FeedRate::VIDEO)?,
            uploader: Uploader::new(index),
        })
    }

    pub fn stop(&mut self) {
        self.monitor.stop();
        self.video.stop();
        self.uploader.is_stopping = true;
    }

    pub fn is_drained(&self) -> bool {
        let has_ended = |feed: &Feed| feed.get_report().end.is_some();
        has_ended(&self.monitor) && has_ended(&self.video) && self.uploader.is_idle()
    }

    pub fn list_failures(&self, testbed: &Testbed, crash_times: &[Instant]) -> Vec<String> {
        let name = &testbed.agents[self.index].name;
        let mut failures = Vec::new();
        let mut video = self.video.get_report();
        video.stalls.retain(|stall| {
            let is_caused_by = |crash: &Instant| {
                (*crash..*crash + MAX_MOVE_DURATION).contains(&stall.end)
                    && stall.end - stall.start < MAX_MOVE_DURATION
            };
            !crash_times.iter().any(is_caused_by)
        });
        for (label, report) in [("monitor", self.monitor.get_report()), ("video", video)] {
            if let Err(error) = testbed.network.check_feed(self.index, &report) {
                failures.push(format!("{name} {label}: {error}"));
            }
        }
        if !self.uploader.is_idle() {
            failures.push(format!("{name}: the last upload was not saved"));
        }
        failures
    }
}
