//! Samples the vehicle's links and feed, and keeps what its reports say.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trenza::{InterfaceTraffic, LinkHealth, LinkStats};
use trenza_forward::relay::read_boot_time;
use trenza_wire::status::{
    AgentLinkStatus, CredentialStatus, LinkState, LinkStatus, LinkUsage, VehicleLinkStatus,
    VehicleReport,
};

use super::delay_source::{
    DelayClassifier, DelaySample, DelaySource, find_cause, find_route_rtt, has_good_link,
};
use super::drop_meter::{DatagramCounts, DropMeter};
use super::events::FeedMeasurement;
use super::feed_history::FeedHistory;
use crate::agent::Agent;
use crate::config::{AgentConfig, ClassName, LinkConfig};
use crate::routing::describe_fault;

/// The time constant of the links' average rates.
const RATE_PERIOD: Duration = Duration::from_secs(2);
/// A link's RTT can rise to this without a queue, after a handover or a change of radio technology.
const MAX_UNLOADED_RTT: Duration = Duration::from_millis(750);
/// Below this factor, an RTT is within the bound of the unloaded one anyway.
const RTT_RISE_FACTOR: u32 = 3;
/// Twice the RTT of a geostationary link. A link that stays above it for [`SLOW_LINK_DELAY`] is slow.
const SLOW_RTT_MS: f64 = 1500.0;
const SLOW_LINK_DELAY: Duration = Duration::from_secs(3);
/// A link that fails this often within [`FAILURE_WINDOW`] is unstable, even between its failures.
const MIN_UNSTABLE_FAILURE_COUNT: usize = 3;
const FAILURE_WINDOW: Duration = Duration::from_secs(15);

pub struct Monitor {
    /// The configuration by which `links` and `drop_meters` are indexed.
    config: Option<Arc<AgentConfig>>,
    history: FeedHistory,
    classifier: DelayClassifier,
    /// It is a time since boot, so that the uptime keeps pace with a gateway's clock in a suspend.
    start_time: Duration,
    sample_time: Instant,
    links: Vec<LinkRecord>,
    /// One for each forward.
    drop_meters: Vec<DropMeter>,
}

#[derive(Default)]
struct LinkRecord {
    /// The totals at the latest sample.
    traffic: InterfaceTraffic,
    /// The sending and receiving rates in bit/s.
    rates: [f64; 2],
    receive_time: Option<Instant>,
    /// The least RTT since the link came up. It replaces a recent minimum that includes a standing queue.
    least_rtt: Option<Duration>,
    /// Since when the smoothed RTT has been above [`SLOW_RTT_MS`].
    slow_time: Option<Instant>,
    /// The transport's total at the latest sample, and the recent samples at which it had risen.
    failure_count: u64,
    failure_times: VecDeque<Instant>,
    /// It lasts until the link has neither a long RTT nor a recent failure, because a slow link
    /// alternates between the two signs.
    weakness: Option<String>,
}

impl LinkRecord {
    /// Records a sample, and returns why the link is of little use even while it answers.
    fn describe_weakness(&mut self, now: Instant, link: &LinkStatus) -> Option<String> {
        self.slow_time = (link.rtt_ms > SLOW_RTT_MS).then(|| self.slow_time.unwrap_or(now));
        self.failure_times
            .retain(|time| now - *time < FAILURE_WINDOW);
        if std::mem::replace(&mut self.failure_count, link.failure_count) < link.failure_count {
            self.failure_times.push_back(now);
        }
        let has_recovered = self.slow_time.is_none() && self.failure_times.is_empty();
        let previous = self.weakness.take().filter(|_| !has_recovered);
        self.weakness = self.detect_weakness(now, link).or(previous);
        self.weakness.clone()
    }

    fn detect_weakness(&self, now: Instant, link: &LinkStatus) -> Option<String> {
        if self
            .slow_time
            .is_some_and(|time| now - time >= SLOW_LINK_DELAY)
        {
            return Some(format!(
                "slow, with an RTT of {:.1} s",
                link.rtt_ms / 1000.0
            ));
        }
        // After a steep rise of its RTT, a link keeps failing, and its smoothed RTT stays low.
        let count = self.failure_times.len();
        (count >= MIN_UNSTABLE_FAILURE_COUNT).then(|| {
            format!(
                "slow or unstable, with {count} failures in {} s",
                FAILURE_WINDOW.as_secs()
            )
        })
    }

    /// Returns the link's RTT without a standing queue. `min_rtt` is its recent minimum.
    fn update_unloaded_rtt(&mut self, min_rtt: Duration) -> Duration {
        let least_rtt = min_rtt.min(self.least_rtt.unwrap_or(min_rtt));
        self.least_rtt = Some(least_rtt);
        if min_rtt <= MAX_UNLOADED_RTT {
            min_rtt
        } else {
            least_rtt
        }
    }
}

/// The recent minimum takes about 11 s to follow a longer path, and the smoothed `rtt` does so at once.
fn follow_rtt_rise(unloaded_rtt: Duration, rtt: Duration) -> Duration {
    match (RTT_RISE_FACTOR * unloaded_rtt..=MAX_UNLOADED_RTT).contains(&rtt) {
        true => rtt,
        false => unloaded_rtt,
    }
}

impl Monitor {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            config: None,
            history: FeedHistory::default(),
            classifier: DelayClassifier::default(),
            start_time: read_boot_time(),
            sample_time: now,
            links: Vec::new(),
            drop_meters: Vec::new(),
        }
    }

    /// Returns a report without its `usage`, `gateways` and `interval_s`.
    pub fn take_sample(&mut self, agent: &Agent) -> VehicleReport {
        let (now, link_stats) = (Instant::now(), agent.links.list_stats());
        let (config, forwards) = (agent.get_config(), agent.list_forwards());
        let credentials = agent.endpoint.credential_status();
        self.follow_config(&config);
        self.count_traffic(now, agent);

        let transport = agent.endpoint.realtime_status().unwrap_or_default();
        let links = agent.links.describe(&link_stats);
        let rtt = self.find_feed_rtt(&config.links, &links, &link_stats);
        let feeds = forwards
            .iter()
            .filter_map(|forward| forward.sample_feed(now, rtt));
        let feeds =
            Vec::from_iter(feeds.chain(agent.tunnel.iter().filter_map(|each| each.sample_feed())));
        let age = feeds.iter().map(|feed| feed.age).max().unwrap_or_default();
        let sent_bytes = feeds.iter().map(|feed| feed.sent_bytes).sum();
        let delay = self.history.record_sample(now, age, sent_bytes, rtt);
        let mut feed = self.history.get_status(now);
        let links = links.into_iter().zip(&config.links).zip(&mut self.links);
        let links = Vec::from_iter(
            links.map(|((status, config), record)| summarize_link(now, status, config, record)),
        );
        let source = self.classifier.classify_sample(&DelaySample {
            time: now,
            feed_age: age,
            transport_age: transport.age,
            rtt: rtt.unwrap_or_default(),
            route_rtt: find_route_rtt(&links, &link_stats),
            is_late: feed.late,
            is_connected: (feeds.iter()).any(|feed| feed.age == age && feed.is_connected),
            has_good_link: has_good_link(&links),
        });
        feed.late_in_backend = feed.late && source == DelaySource::Backend;
        feed.has_unknown_cause = feed.late && source == DelaySource::Unknown;
        // An unused forward must not hide what is known about the others.
        let worst = (feeds.iter()).min_by_key(|feed| (!feed.is_active, feed.service_state));
        feed.service_state = worst.map(|feed| feed.service_state);
        feed.error = feeds.iter().find_map(|feed| feed.error.clone());
        let uptime = read_boot_time() - self.start_time;
        feed.resumption = self.history.update_resumption(uptime, &feed);
        let mut warnings = self.describe_drops(now, agent);
        warnings.extend(agent.list_config_warnings());
        warnings.extend(feeds.into_iter().filter_map(|feed| feed.warning));
        warnings
            .extend((agent.get_tunnel_status()).and_then(|status| describe_fault(status, uptime)));
        warnings.extend(
            agent
                .endpoint
                .shared_address()
                .map(|fault| fault.to_string()),
        );

        let credentials = CredentialStatus::from(credentials);
        let report = VehicleReport {
            uptime_ms: uptime.as_millis() as u64,
            feed,
            warnings,
            links,
            stall_count: self.history.stall_count,
            stalls: self.history.list_stalls(now),
            certificate_expires_in_s: credentials.expires_in_s,
            certificate_expires_soon: credentials.expires_soon,
            ..VehicleReport::default()
        };
        let measurement = FeedMeasurement {
            time: now,
            delay,
            has_feed: report.feed.age_ms.is_some(),
            sent_bytes,
            stall: self.history.get_latest_stall(),
            cause: find_cause(&report, &link_stats, source, agent.find_refusal()),
        };
        let routes = agent.describe_routes(&link_stats);
        (agent.reporter.recorder).record_sample(
            &report,
            measurement,
            routes,
            transport.uses_backup,
        );
        report
    }

    /// Keeps the records of the links and forwards that a reload has kept.
    fn follow_config(&mut self, config: &Arc<AgentConfig>) {
        let old = self.config.replace(Arc::clone(config));
        let old_links = old.iter().flat_map(|old| &old.links);
        let mut links = Vec::from_iter(old_links.zip(&mut self.links));
        self.links = Vec::from_iter(config.links.iter().map(|link| {
            let kept = links.iter_mut().find(|(old, _)| old.name == link.name);
            kept.map(|(_, record)| std::mem::take(*record))
                .unwrap_or_default()
        }));
        if old.is_none_or(|old| old.forwards != config.forwards) {
            self.drop_meters = Vec::from_iter(config.forwards.iter().map(|_| DropMeter::default()));
        }
    }

    fn describe_drops(&mut self, now: Instant, agent: &Agent) -> Vec<String> {
        let config = agent.get_config();
        let forwards = agent.list_forwards().into_iter().zip(&config.forwards);
        let meters = forwards.zip(&mut self.drop_meters);
        Vec::from_iter(meters.filter_map(|((forward, config), meter)| {
            let (input_count, dropped_count) = forward.count_datagrams()?;
            let percent = meter.record_counts(
                now,
                DatagramCounts {
                    input_count,
                    dropped_count,
                },
            )?;
            Some(format!(
                "{}: {percent}% of its datagrams expire or are dropped",
                config.service
            ))
        }))
    }

    /// The unloaded RTT of the best working link that may carry the feed, to any gateway.
    fn find_feed_rtt(
        &mut self,
        configs: &[LinkConfig],
        statuses: &[AgentLinkStatus],
        link_stats: &[LinkStats],
    ) -> Option<Duration> {
        let has_feed_link = configs.iter().any(carries_feed);
        let links = self.links.iter_mut().zip(configs).zip(statuses).enumerate();
        let rtts = links.filter_map(|(index, ((record, config), status))| {
            (record.least_rtt).take_if(|_| status.link.state == LinkState::Down);
            let working = link_stats.iter().filter(|stats| {
                usize::from(stats.route.interface.0) == index
                    && matches!(stats.health, LinkHealth::Healthy | LinkHealth::Suspect)
            });
            let (min_rtt, rtt) = working.map(|stats| (stats.min_rtt, stats.rtt)).min()?;
            let rtt = follow_rtt_rise(record.update_unloaded_rtt(min_rtt), rtt);
            (carries_feed(config) || !has_feed_link).then_some(rtt)
        });
        rtts.min()
    }

    fn count_traffic(&mut self, now: Instant, agent: &Agent) {
        let interval = now - std::mem::replace(&mut self.sample_time, now);
        let period_s = RATE_PERIOD.max(interval).as_secs_f64();
        let totals = agent.endpoint.interface_traffic();
        for (total, record) in totals.into_iter().zip(&mut self.links) {
            let previous = std::mem::replace(&mut record.traffic, total);
            let added = LinkUsage {
                sent_bytes: total.sent_bytes.saturating_sub(previous.sent_bytes),
                received_bytes: total.received_bytes.saturating_sub(previous.received_bytes),
            };
            if added.received_bytes > 0 {
                record.receive_time = Some(now);
            }
            for (rate, bytes) in record
                .rates
                .iter_mut()
                .zip([added.sent_bytes, added.received_bytes])
            {
                *rate += (bytes as f64 * 8.0 - *rate * interval.as_secs_f64()) / period_s;
            }
        }
    }
}

fn carries_feed(config: &LinkConfig) -> bool {
    config.classes.contains(&ClassName::Realtime)
}

fn summarize_link(
    now: Instant,
    status: AgentLinkStatus,
    config: &LinkConfig,
    record: &mut LinkRecord,
) -> VehicleLinkStatus {
    let receive_time = record.receive_time.filter(|_| config.backup);
    let reason = status.get_error().or(match status.link.state {
        LinkState::Healthy | LinkState::Suspect => None,
        _ => Some("no answer from the gateway"),
    });
    let weakness = record.describe_weakness(now, &status.link);
    VehicleLinkStatus {
        name: status.name.to_string(),
        // A link is suspect for a few round trips, which a report would show for seconds.
        state: match status.link.state {
            LinkState::Suspect => LinkState::Healthy,
            state => state,
        },
        reason: reason.map(Into::into).or(weakness),
        backup: status.link.backup,
        optional: config.optional,
        bars_feed: !carries_feed(config),
        answer_age_ms: receive_time.map(|time| (now - time).as_millis() as u64),
        rtt_ms: status.link.rtt_ms.round() as u32,
        loss_rate: (status.link.loss_rate * 1000.0).round() / 1000.0,
        receive_bits_per_s: record.rates[0] as u32,
        send_bits_per_s: record.rates[1] as u32,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_long_rtt_or_repeated_failures_are_a_weakness() {
        let (start, mut record) = (Instant::now(), LinkRecord::default());
        for (second, rtt_ms, failure_count, expected) in [
            (0, 700.0, 0, None),
            (10, 2800.0, 0, None),
            (13, 2800.0, 1, Some("slow, with an RTT of 2.8 s")),
            (14, 60.0, 2, Some("slow, with an RTT of 2.8 s")),
            (
                16,
                60.0,
                3,
                Some("slow or unstable, with 3 failures in 15 s"),
            ),
            (
                29,
                1600.0,
                3,
                Some("slow or unstable, with 3 failures in 15 s"),
            ),
            (31, 60.0, 3, None),
            (32, 60.0, 4, None),
        ] {
            let link = LinkStatus {
                rtt_ms,
                failure_count,
                ..LinkStatus::default()
            };
            let weakness = record.describe_weakness(start + Duration::from_secs(second), &link);
            assert_eq!(weakness.as_deref(), expected);
        }
    }

    #[test]
    fn the_unloaded_rtt_follows_a_longer_path_and_not_a_standing_queue() {
        let mut record = LinkRecord::default();
        for (min_rtt_ms, expected_ms) in [(30, 30), (650, 650), (2030, 30)] {
            let rtt = record.update_unloaded_rtt(Duration::from_millis(min_rtt_ms));
            assert_eq!(rtt.as_millis(), expected_ms);
        }
    }

    #[test]
    fn a_steep_rise_of_the_rtt_counts_before_the_minimum_has_followed() {
        for (rtt_ms, expected_ms) in [(60, 30), (650, 650), (2030, 30)] {
            let rtt = follow_rtt_rise(Duration::from_millis(30), Duration::from_millis(rtt_ms));
            assert_eq!(rtt.as_millis(), expected_ms);
        }
    }
}
