//! One vehicle's traffic and its checks.

use crate::testbed::{Feed, FeedRate, Service, Testbed};
use anyhow::Result;

use super::uploader::Uploader;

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
            gateway_index: monitor.gateway_index,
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

    pub fn list_failures(&self, testbed: &Testbed) -> Vec<String> {
        let name = &testbed.agents[self.index].name;
        let mut failures = Vec::new();
        for (label, feed) in [("monitor", &self.monitor), ("video", &self.video)] {
            if let Err(error) = testbed.network.check_feed(self.index, &feed.get_report()) {
                failures.push(format!("{name} {label}: {error}"));
            }
        }
        if !self.uploader.is_idle() {
            failures.push(format!("{name}: the last upload was not saved"));
        }
        failures
    }
}
