//! Links that still answer, but are too slow, lossy or late to keep a feed fresh.

use rand::RngExt;

use super::{DRAIN_S, Generator};
use crate::scenario::{
    Fault, FaultKind, FlowDirection, LinkProfile, Messages, Pattern, Scenario, TrafficProfile,
};

/// The longest RTT of a link that is not weak.
const MAX_REGULAR_RTT_MS: f64 = 650.0;
const FADE_STEP_COUNT: u32 = 12;

/// A link's overrides, and for how many seconds they hold.
type Step = (LinkProfile, f64);

impl Generator {
    /// Weakens one link, or all but the last, and adds a monitor if there is none.
    pub(super) fn add_weak_links(&mut self, scenario: &mut Scenario) {
        add_monitor(scenario);
        let group = &scenario.vehicle_groups[0];
        let mut links: Vec<_> = group.links.keys().copied().collect();
        if self.draw_event(0.5) {
            links = vec![self.choose(&links)];
        }
        links.truncate((links.len() - 1).max(1));
        let start_s = scenario.warmup_s + self.draw_value(0.0..=8.0);
        for link in links {
            let duration_s = self.draw_value(3.0..=16.0);
            let steps = match self.0.random_range(0..4) {
                0 => vec![(self.draw_throttling(), duration_s)],
                1 => vec![(self.draw_heavy_loss(), duration_s)],
                2 => self.draw_long_delay(duration_s),
                _ => self.draw_fade(&scenario.link_profiles[&group.links[&link]], duration_s),
            };
            let mut at_s = start_s;
            for (values, duration_s) in steps {
                let kind = FaultKind::SetLink {
                    values: Box::new(values),
                };
                // A later override wins, so the overlap only closes a gap from rounding.
                scenario.faults.push(Fault {
                    groups: Some(vec![group.name.clone()]),
                    links: Some(vec![link]),
                    ..Fault::new(at_s, Some(duration_s + 0.01), kind)
                });
                at_s += duration_s;
            }
            debug_assert!(at_s <= scenario.duration_s - DRAIN_S);
        }
    }

    /// A modem keeps its queue when its rate falls, so that may hold many seconds.
    fn draw_throttling(&mut self) -> LinkProfile {
        let rate = self.draw_value(16.0..=250.0);
        let queue_bytes = Some(self.choose(&[6000, 40_000, 400_000]));
        let is_symmetric = self.draw_event(0.5);
        LinkProfile {
            uplink_kbit_s: Some(rate),
            uplink_queue_bytes: queue_bytes,
            downlink_kbit_s: is_symmetric.then_some(rate),
            downlink_queue_bytes: queue_bytes.filter(|_| is_symmetric),
            ..LinkProfile::default()
        }
    }

    fn draw_heavy_loss(&mut self) -> LinkProfile {
        LinkProfile {
            random_loss_percent: Some(self.draw_value(5.0..=50.0)),
            ..LinkProfile::default()
        }
    }

    /// The delay ends by halving in each one-way time. Packets keep their order, so a link whose delay
    /// fell faster would count as usable while it delivered nothing.
    fn draw_long_delay(&mut self, duration_s: f64) -> Vec<Step> {
        let first = (self.draw_value(1000.0..=6000.0), duration_s);
        let halve = |&(rtt_ms, _): &(f64, f64)| {
            (rtt_ms > MAX_REGULAR_RTT_MS).then_some((rtt_ms / 2.0, rtt_ms / 2000.0))
        };
        let create_step = |(rtt_ms, duration_s)| {
            let values = LinkProfile {
                rtt_ms: Some(rtt_ms),
                ..LinkProfile::default()
            };
            (values, duration_s)
        };
        std::iter::successors(Some(first), halve)
            .map(create_step)
            .collect()
    }

    /// The rates fall geometrically and the loss rises linearly, from those of `profile`.
    fn draw_fade(&mut self, profile: &LinkProfile, duration_s: f64) -> Vec<Step> {
        let end = self.draw_throttling();
        let added_loss_percent = self.draw_value(0.0..=30.0);
        let create_step = |step: u32| {
            let progress = f64::from(step) / f64::from(FADE_STEP_COUNT);
            let interpolate = |first: Option<f64>, last: Option<f64>| {
                Some((first? * (last? / first?).powf(progress)).round())
            };
            let values = LinkProfile {
                uplink_kbit_s: interpolate(profile.uplink_kbit_s, end.uplink_kbit_s),
                downlink_kbit_s: interpolate(profile.downlink_kbit_s, end.downlink_kbit_s),
                random_loss_percent: profile
                    .random_loss_percent
                    .map(|percent| percent + (added_loss_percent * progress).round()),
                ..end.clone()
            };
            (values, duration_s / f64::from(FADE_STEP_COUNT))
        };
        (1..=FADE_STEP_COUNT).map(create_step).collect()
    }
}

fn add_monitor(scenario: &mut Scenario) {
    let name = "monitor".to_owned();
    scenario
        .traffic_profiles
        .entry(name.clone())
        .or_insert_with(|| {
            scenario.vehicle_groups[0].traffic.push(name);
            TrafficProfile {
                pattern: Pattern::Monitor(Messages {
                    message_bytes: 160,
                    interval_ms: 20.0,
                }),
                direction: FlowDirection::Uplink,
                priority: 0,
                flow_count: Some(1),
                active_s: None,
            }
        });
}
