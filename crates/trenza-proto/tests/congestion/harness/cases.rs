//! The links on which the controllers are compared, by name.

use std::ops::Range;
use std::time::Duration;

use trenza_emulator::{Bursts, Capacity, LinkConfig, Policer};
use trenza_proto::CongestionAlgorithm::{self, Cubic};

use super::{Case, Change, Traffic};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Case {
    /// An upload and the feed on a lossless link with 2 s of queue.
    pub fn new(rate_kbit_s: u64, rtt_ms: u64) -> Self {
        let rate = rate_kbit_s * 1000;
        Self {
            link: LinkConfig::new(rate, rate, millis(rtt_ms)),
            traffic: create_upload(0..u32::MAX.into()),
            competitors: Vec::new(),
            has_reverse_competitors: false,
            changes: Vec::new(),
            warmup: millis(2000 + 20 * rtt_ms),
            duration: millis(62_000 + 20 * rtt_ms),
            timer_delay: millis(1),
            has_timestamps: true,
            reports_feed: true,
        }
        .with_queue(2000)
    }

    pub fn with_queue(mut self, queue_ms: u64) -> Self {
        self.link.uplink.queue_bytes = self.link.uplink.capacity.count_bytes(millis(queue_ms));
        self
    }

    /// `jitter_ms` is the range of the RTT, half in each direction.
    pub fn with_noise(mut self, loss_percent: u8, jitter_ms: u64) -> Self {
        self.link = self.link.with_channels(|channel| {
            channel.loss_probability = f64::from(loss_percent) / 100.0;
            channel.jitter = millis(jitter_ms) / 2;
        });
        self
    }

    pub fn with_period(mut self, period_ms: Range<u64>) -> Self {
        (self.warmup, self.duration) = (millis(period_ms.start), millis(period_ms.end));
        self
    }

    pub fn with_video(mut self, rate_kbit_s: u64) -> Self {
        self.traffic.video_rate = Some(rate_kbit_s * 1000);
        self
    }

    fn with_start(mut self, seconds: u64) -> Self {
        self.traffic.active_seconds.start = seconds;
        self
    }

    fn with_policer(mut self, rate_kbit_s: u64, burst_bytes: u64) -> Self {
        let rate = rate_kbit_s * 1000;
        self.link.uplink.policer = Some(Policer { rate, burst_bytes });
        self
    }

    fn with_bursts(mut self, interval_ms: u64, duration_ms: u64) -> Self {
        self.link.bursts = Some(Bursts {
            mean_interval: millis(interval_ms),
            mean_duration: millis(duration_ms),
        });
        self
    }

    fn with_competitor(
        mut self,
        algorithm: Option<CongestionAlgorithm>,
        seconds: Range<u64>,
    ) -> Self {
        self.competitors.push((algorithm, create_upload(seconds)));
        self.with_period(20_000..120_000)
    }

    /// The peer sends no receive times, and fills the queue of the opposite direction with CUBIC.
    fn with_foreign_download(mut self) -> Self {
        (self.has_timestamps, self.has_reverse_competitors) = (false, true);
        self.link.downlink.queue_bytes = self.link.uplink.queue_bytes;
        self.with_competitor(Some(Cubic), 0..120)
    }

    /// `count` more flows with the same controller join the queue, one each second.
    fn with_crowd(self, count: u64) -> Self {
        (1..=count).fold(self, |case, start| case.with_competitor(None, start..120))
    }

    /// The link has this rate and RTT from 10 s on.
    fn with_step(mut self, rate_kbit_s: u64, rtt_ms: u64) -> Self {
        let mut link = self.link.clone();
        link.uplink.capacity = Capacity::Rate(rate_kbit_s * 1000);
        let link = link.with_channels(|channel| channel.delay = millis(rtt_ms) / 2);
        self.changes
            .push((millis(10_000), Change::Link(link.into())));
        self
    }

    /// The link is replaced by that of `other` at 10 s, and the measurement starts 10 s later.
    fn with_fall(mut self, other: Self) -> Self {
        self.changes
            .push((millis(10_000), Change::Link(other.link.into())));
        self.with_period(20_000..50_000)
    }

    /// From 10 s on, the rate falls by equal factors every second, to `rate_kbit_s` after `seconds`.
    fn with_fade(mut self, rate_kbit_s: u64, seconds: u64) -> Self {
        let start_rate = self.link.uplink.capacity.mean_rate() as f64;
        let (ratio, step_count) = (rate_kbit_s as f64 * 1e3 / start_rate, seconds);
        for step in 1..=step_count {
            let mut link = self.link.clone();
            let rate = start_rate * ratio.powf(step as f64 / step_count as f64);
            link.uplink.capacity = Capacity::Rate(rate as u64);
            self.changes
                .push((millis(10_000 + 1000 * step), Change::Link(link.into())));
        }
        let end_ms = 10_000 + 1000 * seconds;
        self.with_period(end_ms..end_ms + 20_000)
    }

    /// The link has no loss and no policer from 10 s on.
    fn with_recovery(mut self) -> Self {
        let mut link = self.clone().with_noise(0, 0).link;
        link.uplink.policer = None;
        self.changes
            .push((millis(10_000), Change::Link(link.into())));
        self
    }

    /// The link has `loss_percent` from 5 to 10 s. The measurement covers 2 to 4 s after that.
    fn with_loss_phase(mut self, loss_percent: u8) -> Self {
        let lossy = self.clone().with_noise(loss_percent, 0).link;
        self.changes = vec![
            (millis(5000), Change::Link(lossy.into())),
            (millis(10_000), Change::Link(self.link.clone().into())),
        ];
        self.with_period(12_000..14_000)
    }

    /// A black hole ends at 10 s, at a new address if `port_only` is given. The measurement covers
    /// the third to the sixth RTT after it.
    fn with_outage(mut self, port_only: Option<bool>) -> Self {
        self.changes.push((millis(9000), Change::BlackHole(true)));
        self.changes
            .push((millis(10_000), Change::BlackHole(false)));
        let rebind = port_only.map(|port_only| (millis(10_000), Change::Rebind { port_only }));
        self.changes.extend(rebind);
        let rtt_ms = 2 * self.link.uplink.delay.as_millis() as u64;
        // Without a new address the sender learns of the end from its next probe.
        let start_ms = 10_000 + 2 * rtt_ms + port_only.map_or(4 * rtt_ms + 50, |_| 0);
        self.with_period(start_ms..start_ms + 4 * rtt_ms)
    }
}

fn create_upload(active_seconds: Range<u64>) -> Traffic {
    Traffic {
        active_seconds,
        video_rate: None,
    }
}

/// Every case. A name starts with its group, then gives Mbit/s, RTT, loss and jitter.
#[rustfmt::skip]
pub fn list_cases() -> Vec<(&'static str, Case)> {
    let cell = || Case::new(10_000, 30);
    let shared = || cell().with_queue(200);
    vec![
        ("steady 10M 30ms", cell()),
        ("steady 10M 30ms 3%", cell().with_noise(3, 0)),
        ("steady 10M 60ms 3%", Case::new(10_000, 60).with_noise(3, 0)),
        ("steady 20M 30ms 5%", Case::new(20_000, 30).with_noise(5, 0)),
        ("steady 50M 30ms 1%", Case::new(50_000, 30).with_noise(1, 0)),
        ("steady 50M 650ms 1%", Case::new(50_000, 650).with_noise(1, 0)),
        ("slow 2M 650ms", Case::new(2000, 650)),
        ("slow 1M 60ms 3% j16", Case::new(1000, 60).with_noise(3, 16)),
        ("slow 256k 650ms 3% j30", Case::new(256, 650).with_noise(3, 30)),
        ("jitter 12M 30ms 1% j10", Case::new(12_000, 30).with_noise(1, 10)),
        ("jitter 9M 60ms 2% j16", Case::new(9000, 60).with_noise(2, 16)),
        ("jitter 50M 30ms j4", Case::new(50_000, 30).with_noise(0, 4)),
        ("jitter 10M 30ms 3% j30", cell().with_noise(3, 30)),
        ("jitter 50M 30ms j30", Case::new(50_000, 30).with_noise(0, 30)),
        ("jitter 10M 650ms 1% j30", Case::new(10_000, 650).with_noise(1, 30)),
        ("large jitter 10M 50ms j120", Case::new(10_000, 50).with_noise(0, 120).with_period(15_000..75_000)),
        ("large jitter 10M 50ms j160", Case::new(10_000, 50).with_noise(0, 160).with_period(15_000..75_000)),
        ("large jitter 10M 50ms j200", Case::new(10_000, 50).with_noise(0, 200).with_period(15_000..35_000)),
        ("large jitter 10M 50ms 2% j300", Case::new(10_000, 50).with_noise(2, 300).with_period(15_000..75_000)),
        ("large jitter 1M 50ms j200", Case::new(1000, 50).with_noise(0, 200).with_period(15_000..200_000)),
        ("large jitter 256k 50ms j200", Case::new(256, 50).with_noise(0, 200).with_period(15_000..200_000)),
        ("large jitter 10M 650ms j200", Case::new(10_000, 650).with_noise(0, 200)),
        ("extreme jitter 10M 50ms j500", Case::new(10_000, 50).with_noise(0, 500).with_period(15_000..75_000)),
        ("end of jitter 10M 50ms j200", Case::new(10_000, 50).with_noise(0, 200).with_recovery().with_period(15_000..35_000)),
        ("jitter 12M 30ms 1% j10 untimed", Case { has_timestamps: false, ..Case::new(12_000, 30).with_noise(1, 10) }),
        ("jitter 10M 30ms 3% j30 untimed", Case { has_timestamps: false, ..cell().with_noise(3, 30) }),
        ("start 10M 30ms", cell().with_period(0..1000)),
        ("start 50M 30ms 1% j10", Case::new(50_000, 30).with_noise(1, 10).with_period(0..1000)),
        ("start 9M 60ms 2% j16", Case::new(9000, 60).with_noise(2, 16).with_period(0..2000)),
        ("start 2M 650ms", Case::new(2000, 650).with_period(0..10_000)),
        ("video 2.5M on 12M 30ms 1% j10", Case::new(12_000, 30).with_noise(1, 10).with_video(2500)),
        ("video 6M on 9M 60ms 2% j16", Case::new(9000, 60).with_noise(2, 16).with_video(6000)),
        ("video 2.5M on 10M 30ms 3%", cell().with_noise(3, 0).with_video(2500)),
        ("feed 256k 650ms 3% j30", Case::new(256, 650).with_noise(3, 30).with_video(0).with_start(180).with_period(180_000..240_000)),
        ("feed 10M 30ms 3% j30", cell().with_noise(3, 30).with_video(0)),
        ("step 10M to 2M", cell().with_step(2000, 30).with_period(10_000..12_000)),
        ("step 2M to 10M", Case::new(2000, 30).with_step(10_000, 30).with_period(10_000..12_000)),
        ("step 30ms to 45ms", cell().with_step(10_000, 45).with_period(10_000..20_000)),
        ("step 30ms to 130ms", cell().with_step(10_000, 130).with_period(10_000..20_000)),
        ("step 130ms to 30ms", Case::new(10_000, 130).with_step(10_000, 30).with_period(10_000..20_000)),
        ("step 60% loss to none", cell().with_noise(60, 0).with_recovery().with_period(12_000..15_000)),
        ("step policer to none", cell().with_policer(2000, 30_000).with_recovery().with_period(15_000..18_000)),
        ("after 25% loss 10M 70ms 3%", Case::new(10_000, 70).with_noise(3, 0).with_loss_phase(25)),
        ("after 40% loss 10M 70ms 3%", Case::new(10_000, 70).with_noise(3, 0).with_loss_phase(40)),
        ("fall 5M 100ms to 256k 470ms 5%", Case::new(5000, 100).with_noise(2, 9).with_fall(Case::new(256, 470).with_queue(200).with_noise(5, 0))),
        ("fall 5M 30ms to 256k 270ms 2%", Case::new(5000, 30).with_fall(Case::new(256, 270).with_queue(200).with_noise(2, 0))),
        ("fall 2M 380ms to 256k 650ms 4%", Case::new(2000, 380).with_fall(Case::new(256, 650).with_noise(4, 10))),
        ("fall 5M 60ms to 384k 630ms 3% j30", Case::new(5000, 60).with_noise(0, 16).with_fall(Case::new(384, 630).with_queue(500).with_noise(3, 30))),
        ("fall 10M 30ms to 2M 300ms 3%", cell().with_fall(Case::new(2000, 300).with_queue(200).with_noise(3, 0))),
        ("fall 10M 30ms to 256k 30ms", cell().with_fall(Case::new(256, 30))),
        ("weak 250k 60ms 5% j16", Case::new(250, 60).with_queue(60_000).with_noise(5, 16)),
        ("weak 128k 60ms j16", Case::new(128, 60).with_queue(60_000).with_noise(0, 16)),
        ("weak 48k 150ms 1% j10", Case::new(48, 150).with_queue(60_000).with_noise(1, 10).with_period(10_000..70_000)),
        ("weak 16k 200ms", Case::new(16, 200).with_queue(60_000).with_period(30_000..90_000)),
        ("weak 128k 100ms 25% j10", Case::new(128, 100).with_queue(60_000).with_noise(25, 10)),
        ("weak 250k 200ms 50%", Case::new(250, 200).with_queue(60_000).with_noise(50, 0)),
        ("weak 64k 200ms 40% j16", Case::new(64, 200).with_queue(60_000).with_noise(40, 16)),
        ("weak 128k 3000ms 5%", Case::new(128, 3000).with_queue(60_000).with_noise(5, 0)),
        ("weak 48k 2000ms", Case::new(48, 2000).with_queue(60_000)),
        ("weak 10M to 128k j10", cell().with_noise(1, 10).with_step(128, 30).with_period(20_000..50_000)),
        ("weak 10M to 48k 150ms j10", cell().with_noise(1, 10).with_step(48, 150).with_period(35_000..65_000)),
        ("weak 2M to 16k", Case::new(2000, 60).with_step(16, 60).with_period(40_000..90_000)),
        ("weak fade 5M to 128k in 10s j10", Case::new(5000, 40).with_noise(1, 10).with_fade(128, 10)),
        ("weak fade 2M to 32k in 40s j16", Case::new(2000, 60).with_noise(2, 16).with_fade(32, 40)),
        ("weak feed 10M to 48k j10", cell().with_noise(1, 10).with_video(0).with_step(48, 30).with_period(13_000..33_000)),
        ("weak feed 10M to 96k j10", cell().with_noise(1, 10).with_video(0).with_step(96, 30).with_period(13_000..53_000)),
        ("weak feed fade 1M to 24k in 40s j10", Case::new(1000, 40).with_noise(1, 10).with_video(0).with_fade(24, 40)),
        ("estimate feed 10M to 48k j10", cell().with_noise(1, 10).with_video(0).with_step(48, 30).with_period(10_000..12_000)),
        ("estimate 10M to 48k j10", cell().with_noise(1, 10).with_step(48, 30).with_period(10_000..11_500)),
        ("estimate 10M to 250k j10", cell().with_noise(1, 10).with_step(250, 30).with_period(10_000..10_500)),
        ("recovered 48k to 10M j10", Case::new(48, 30).with_queue(60_000).with_noise(1, 10).with_step(10_000, 30).with_period(13_000..15_000)),
        ("recovered 16k to 10M j10", Case::new(16, 30).with_queue(60_000).with_noise(1, 10).with_step(10_000, 30).with_period(17_000..19_000)),
        ("detour feed 30ms to 300ms j10", cell().with_noise(1, 10).with_video(0).with_step(10_000, 300).with_period(10_000..15_000)),
        ("detour feed 30ms to 2000ms j10", cell().with_noise(1, 10).with_video(0).with_step(10_000, 2000).with_period(14_000..34_000)),
        ("detour 1M 30ms to 300ms j10", Case::new(1000, 30).with_noise(1, 10).with_step(1000, 300).with_period(10_000..20_000)),
        ("lossy 10M 200ms 40% j10", Case::new(10_000, 200).with_noise(40, 10)),
        ("start 256k 30ms", Case::new(256, 30).with_period(0..5000)),
        ("start 256k 30ms after a feed", Case::new(256, 30).with_start(20).with_period(20_000..25_000)),
        ("start 256k 650ms after a feed", Case::new(256, 650).with_start(20).with_period(20_000..30_000)),
        ("bursts 10M 30ms 1%", cell().with_noise(1, 0).with_bursts(2000, 50)),
        ("shallow 10M 30ms 10ms queue 1%", cell().with_queue(10).with_noise(1, 0)),
        ("shallow 10M 30ms 3ms queue", cell().with_queue(3)),
        ("shallow 50M 60ms 2ms queue 1%", Case::new(50_000, 60).with_queue(2).with_noise(1, 0)),
        ("shallow 256k 45ms 200ms queue 5%", Case::new(256, 45).with_queue(200).with_noise(5, 0)),
        ("policer 5M of 50M 30ms", Case::new(50_000, 30).with_policer(5000, 30_000)),
        ("policer 2M of 20M 60ms 3%", Case::new(20_000, 60).with_policer(2000, 200_000).with_noise(3, 0)),
        ("cubic joins, 200ms queue", shared().with_competitor(Some(Cubic), 5..120)),
        ("cubic first, 200ms queue", shared().with_competitor(Some(Cubic), 0..120).with_start(10)),
        ("cubic joins, 30ms queue", cell().with_queue(30).with_competitor(Some(Cubic), 5..120)),
        ("cubic joins, 1s queue", cell().with_queue(1000).with_competitor(Some(Cubic), 5..120)),
        ("cubic joins, 60ms j16", Case::new(20_000, 60).with_queue(100).with_noise(0, 16).with_competitor(Some(Cubic), 5..120)),
        ("joined by cubic, 200ms queue", shared().with_competitor(Some(Cubic), 5..40).with_period(5000..40_000)),
        ("joined by cubic, 1s queue", cell().with_queue(1000).with_competitor(Some(Cubic), 5..40).with_period(5000..40_000)),
        ("joined by cubic, 1s queue, feed only", cell().with_queue(1000).with_video(0).with_competitor(Some(Cubic), 5..40).with_period(5000..40_000)),
        ("joined by cubic, 2M 500ms queue j10", Case::new(2000, 40).with_noise(0, 10).with_queue(500).with_competitor(Some(Cubic), 5..40).with_period(5000..40_000)),
        ("left by cubic", shared().with_competitor(Some(Cubic), 5..30).with_period(45_000..60_000)),
        ("route rises as cubic leaves", shared().with_competitor(Some(Cubic), 0..10).with_step(10_000, 300).with_period(45_000..60_000)),
        ("duplex 20M 30ms, first 8 s", Case::new(20_000, 30).with_queue(200).with_foreign_download().with_period(0..8000)),
        ("duplex 20M 30ms", Case::new(20_000, 30).with_queue(200).with_foreign_download().with_period(0..40_000)),
        ("duplex 5M 60ms j10, 1s queue", Case::new(5000, 60).with_noise(0, 10).with_queue(1000).with_foreign_download().with_period(0..40_000)),
        ("twin joins", shared().with_competitor(None, 5..120)),
        ("crowd of 4 on 10M j10", cell().with_noise(0, 10).with_crowd(3)),
        ("crowd of 12 on 10M j10", cell().with_noise(0, 10).with_crowd(11)),
        ("crowd of 6 on 2M 60ms j16", Case::new(2000, 60).with_noise(1, 16).with_crowd(5)),
        ("resume outage 40ms 1% j8", Case::new(20_000, 40).with_noise(1, 8).with_outage(None)),
        ("resume port 40ms 1% j8", Case::new(20_000, 40).with_noise(1, 8).with_outage(Some(true))),
        ("resume address 40ms 1% j8", Case::new(20_000, 40).with_noise(1, 8).with_outage(Some(false))),
        ("moved to 2M 40ms", Case::new(20_000, 40).with_outage(Some(false)).with_step(2000, 40).with_period(10_000..13_000)),
        ("busy host 20M 30ms", Case { timer_delay: millis(20), reports_feed: false, ..Case::new(20_000, 30) }),
        ("busy host 5M 60ms 3%", Case { timer_delay: millis(20), reports_feed: false, ..Case::new(5000, 60).with_noise(3, 0) }),
        ("late timers beside a feed 20M 30ms", Case { timer_delay: millis(20), ..Case::new(20_000, 30) }),
        ("loopback 20G", Case { link: LinkConfig::new(20_000_000_000, 20_000_000_000, Duration::from_micros(50)), timer_delay: millis(2), ..cell() }.with_queue(4).with_period(200..500)),
    ]
}
