//! Samples the vehicle's links and feed, and keeps what its reports say.

use std::time::{Duration, Instant};

use trenza::{InterfaceTraffic, LinkHealth};

use super::feed_history::FeedHistory;
use super::usage::UsageMeter;
use crate::agent::Agent;
use crate::status::{
    AgentLinkStatus, CredentialStatus, LinkState, LinkUsage, MonthlyUsage, VehicleLinkStatus,
    VehicleReport,
};

/// The time constant of the links' average rates.
const RATE_PERIOD: Duration = Duration::from_secs(2);

pub struct Monitor {
    pub usage: UsageMeter,
    history: FeedHistory,
    /// Set while the feed is late. It is determined at the start, because backpressure later holds the
    /// bytes on the vehicle whatever the cause.
    is_late_in_backend: Option<bool>,
    sample_time: Instant,
    /// For each link, its totals at `sample_time`, and its sending and receiving rates in bit/s.
    traffic: Vec<(InterfaceTraffic, [f64; 2])>,
}

impl Monitor {
    pub fn new(months: MonthlyUsage) -> Self {
        let now = Instant::now();
        Self {
            usage: UsageMeter::new(now, months),
            history: FeedHistory::default(),
            is_late_in_backend: None,
            sample_time: now,
            traffic: Vec::new(),
        }
    }

    /// Returns a report without its `usage`, `gateways` and `interval_s`.
    pub fn take_sample(&mut self, agent: &Agent) -> VehicleReport {
        let (now, link_stats) = (Instant::now(), agent.endpoint.link_stats());
        let credentials = agent.endpoint.credential_status();
        self.usage.set_time(credentials.time.as_secs());
        self.count_traffic(now, agent);

        let transport_age = agent.endpoint.realtime_status().unwrap_or_default().age;
        let feeds = agent
            .forwards
            .iter()
            .filter_map(|forward| forward.sample_feed(transport_age));
        let feeds = Vec::from_iter(feeds);
        let working = (link_stats.iter())
            .filter(|link| matches!(link.health, LinkHealth::Healthy | LinkHealth::Suspect));
        let age = feeds.iter().map(|feed| feed.age).max().unwrap_or_default();
        self.history.record_sample(
            now,
            age,
            feeds.iter().map(|feed| feed.sent_bytes).sum(),
            (working
                .filter(|link| !link.standby)
                .map(|link| link.min_rtt))
            .min(),
        );
        let mut feed = self.history.get_status(now);
        self.is_late_in_backend = feed
            .late
            .then(|| self.is_late_in_backend.unwrap_or(transport_age < age / 2));
        feed.late_in_backend = self.is_late_in_backend == Some(true);
        feed.error = feeds.into_iter().find_map(|feed| feed.error);

        let links = agent.describe_links(&link_stats).into_iter();
        let links = links.zip(&agent.config.links).zip(&self.traffic);
        let credentials = CredentialStatus::from(credentials);
        VehicleReport {
            feed,
            links: links
                .map(|((status, config), (_, rates))| {
                    summarize_link(status, config.optional, *rates)
                })
                .collect(),
            stall_count: self.history.stall_count,
            stalls: self.history.list_stalls(now),
            certificate_expires_in_s: credentials.expires_in_s,
            certificate_expires_soon: credentials.expires_soon,
            ..VehicleReport::default()
        }
    }

    fn count_traffic(&mut self, now: Instant, agent: &Agent) {
        let interval = now - std::mem::replace(&mut self.sample_time, now);
        let period_s = RATE_PERIOD.max(interval).as_secs_f64();
        let totals = agent.endpoint.interface_traffic();
        self.traffic.resize_with(totals.len(), Default::default);
        let links = agent.config.links.iter().zip(totals);
        for ((link, total), (previous, rates)) in links.zip(&mut self.traffic) {
            let added = LinkUsage {
                sent_bytes: total.sent_bytes - previous.sent_bytes,
                received_bytes: total.received_bytes - previous.received_bytes,
            };
            *previous = total;
            self.usage.add_bytes(&link.name, link.backup, added);
            for (rate, bytes) in rates
                .iter_mut()
                .zip([added.sent_bytes, added.received_bytes])
            {
                *rate += (bytes as f64 * 8.0 - *rate * interval.as_secs_f64()) / period_s;
            }
        }
    }
}

fn summarize_link(status: AgentLinkStatus, optional: bool, rates: [f64; 2]) -> VehicleLinkStatus {
    let reason = status.get_error().or(match status.link.state {
        LinkState::Healthy | LinkState::Suspect => None,
        _ => Some("no answer from the gateway"),
    });
    VehicleLinkStatus {
        name: status.name.to_string(),
        // A link is suspect for a few round trips, which a report would show for seconds.
        state: match status.link.state {
            LinkState::Suspect => LinkState::Healthy,
            state => state,
        },
        reason: reason.map(Into::into),
        backup: status.link.backup,
        optional,
        rtt_ms: status.link.rtt_ms.round() as u32,
        loss_rate: (status.link.loss_rate * 1000.0).round() / 1000.0,
        receive_bits_per_s: rates[0] as u32,
        send_bits_per_s: rates[1] as u32,
    }
}
