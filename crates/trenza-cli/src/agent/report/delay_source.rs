//! Decides which part of the route delays the feed (journal/stall-causes-need-evidence.md).
//!
//! Invariant: a part is named only while a measurement excludes the others.

use std::time::{Duration, Instant};

use trenza::{LinkHealth, LinkStats};
use trenza_wire::control::ServiceState;
use trenza_wire::status::{LinkState, StallCause, VehicleLinkStatus, VehicleReport};

use super::events::Cause;

/// Links are prompt while they acknowledge each byte within this time and two unloaded RTTs.
const MAX_PROMPT_AGE: Duration = Duration::from_millis(500);
/// After this time and two RTTs of prompt links, a working backend has confirmed all earlier bytes.
const MIN_PROMPT_DURATION: Duration = Duration::from_millis(1250);
/// A link that loses this share of its packets can make a gateway seem silent.
const MAX_LOSS_RATE: f32 = 0.2;
/// An answer shows a link to work only if it has come this long after a silent gateway's last packet.
const MIN_ANSWER_LEAD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DelaySource {
    Links,
    /// A gateway has the bytes, and nothing confirms them.
    Backend,
    Unknown,
}

pub struct DelaySample {
    pub time: Instant,
    /// The age of the oldest byte that the backend has not confirmed.
    pub feed_age: Duration,
    /// The age of the oldest byte that no gateway has acknowledged. It restarts when a stream moves.
    pub transport_age: Duration,
    /// The unloaded RTT of the best working link.
    pub rtt: Duration,
    /// See [`find_route_rtt`].
    pub route_rtt: Option<Duration>,
    pub is_late: bool,
    pub is_connected: bool,
    /// Whether a link that may carry the feed works, and is not weak.
    pub has_good_link: bool,
}

#[derive(Default)]
pub struct DelayClassifier {
    /// The first of the successive samples with prompt links.
    prompt_time: Option<Instant>,
    /// It stays set while the feed is late and a good link answers promptly, because backpressure later holds the
    /// bytes on the vehicle.
    is_late_in_backend: bool,
}

impl DelayClassifier {
    pub fn classify_sample(&mut self, sample: &DelaySample) -> DelaySource {
        let max_age = MAX_PROMPT_AGE + 2 * sample.rtt;
        let has_prompt_route = sample.route_rtt.is_some_and(|rtt| rtt <= max_age);
        let is_prompt = sample.is_connected && has_prompt_route && sample.transport_age <= max_age;
        self.prompt_time = is_prompt.then(|| self.prompt_time.unwrap_or(sample.time));
        let excludes_links = (self.prompt_time)
            .is_some_and(|time| sample.time - time >= MIN_PROMPT_DURATION + 2 * sample.rtt);
        let is_in_transport = sample.transport_age >= sample.feed_age / 2;
        let is_in_backend = (excludes_links && !is_in_transport)
            || (self.is_late_in_backend && sample.has_good_link && has_prompt_route);
        self.is_late_in_backend = sample.is_late && is_in_backend;
        if is_in_backend {
            DelaySource::Backend
        } else if sample.is_connected && (is_in_transport || !sample.has_good_link) {
            DelaySource::Links
        } else {
            DelaySource::Unknown
        }
    }
}

/// The links that may carry the feed, with their indexes, or all if none may.
fn list_feed_links(
    links: &[VehicleLinkStatus],
) -> impl Iterator<Item = (usize, &VehicleLinkStatus)> + Clone {
    let has_feed_link = links.iter().any(|link| !link.bars_feed);
    (links.iter().enumerate()).filter(move |(_, link)| !link.bars_feed || !has_feed_link)
}

fn is_good_link(link: &VehicleLinkStatus) -> bool {
    link.is_working() && link.reason.is_none() && link.loss_rate < MAX_LOSS_RATE
}

pub fn has_good_link(links: &[VehicleLinkStatus]) -> bool {
    list_feed_links(links).any(|(_, link)| is_good_link(link))
}

/// The routes to any gateway on which no answer is overdue, and that may carry the feed, with their links.
fn list_answering_routes<'a>(
    links: &'a [VehicleLinkStatus],
    link_stats: &'a [LinkStats],
) -> impl Iterator<Item = (&'a LinkStats, &'a VehicleLinkStatus)> + Clone {
    let routes = (link_stats.iter())
        .filter(|stats| stats.path_count > 0 && stats.health == LinkHealth::Healthy);
    routes.filter_map(|stats| {
        let index = usize::from(stats.route.interface.0);
        let (_, link) = list_feed_links(links).find(|(other, _)| *other == index)?;
        Some((stats, link))
    })
}

/// The least smoothed RTT of the answering routes to a gateway in use.
pub fn find_route_rtt(links: &[VehicleLinkStatus], link_stats: &[LinkStats]) -> Option<Duration> {
    let routes = list_answering_routes(links, link_stats).filter(|(stats, _)| !stats.standby);
    routes.map(|(stats, _)| stats.rtt).min()
}

/// What would explain a delay of the feed in `report`. `refusal` is why it has no connection.
pub fn find_cause(
    report: &VehicleReport,
    link_stats: &[LinkStats],
    source: DelaySource,
    refusal: Option<String>,
) -> Cause {
    let (feed, links) = (&report.feed, list_feed_links(&report.links));
    let answering_routes = list_answering_routes(&report.links, link_stats);
    let has_interface = links.clone().any(|(_, link)| link.state != LinkState::Down);
    if refusal.is_some() && has_interface {
        return (StallCause::Connection, refusal);
    }
    if answering_routes.clone().count() == 0 {
        let states = links.map(|(_, link)| match link.state {
            LinkState::Down => format!("{} is down", link.name),
            _ => format!("no answer on {}", link.name),
        });
        return (StallCause::NoLink, Some(Vec::from_iter(states).join(", ")));
    }
    let blame_links = || {
        let working = links.clone().filter(|(_, link)| link.is_working());
        let names = Vec::from_iter(working.map(|(_, link)| &*link.name));
        match names.is_empty() {
            true => (StallCause::NoLink, Some("only probes pass".into())),
            false => (StallCause::SlowLink, Some(names.join(", "))),
        }
    };
    // The gateway that answers need not be the standby: it may carry another class, such as uploads.
    let silent_routes = link_stats.iter().filter(|stats| {
        let mut others = answering_routes.clone();
        stats.path_count > 0
            && !stats.standby
            && others.all(|(other, _)| other.route.remote != stats.route.remote)
    });
    // A weak link passes the probes of an idle route, and loses the packets of one in use.
    let silence_time = silent_routes.map(|stats| stats.last_received).max();
    let has_silent_gateway = answering_routes.clone().any(|(stats, link)| {
        silence_time.is_some_and(|time| stats.last_received > time + MIN_ANSWER_LEAD)
            && stats.loss_rate < MAX_LOSS_RATE
            && is_good_link(link)
    });
    if answering_routes.clone().all(|(stats, _)| stats.standby) {
        return match has_silent_gateway {
            true => (StallCause::Gateway, Some("only the standby answers".into())),
            false if has_good_link(&report.links) => (StallCause::Unknown, None),
            false => blame_links(),
        };
    }
    match (feed.service_state, source) {
        (Some(ServiceState::Blocked), _) => (StallCause::Service, Some("it does not read".into())),
        (Some(ServiceState::Unhealthy), _) => (StallCause::Service, feed.error.clone()),
        _ if feed.error.is_some() => (StallCause::Connection, feed.error.clone()),
        (_, DelaySource::Backend) => (
            StallCause::Connector,
            Some("the links deliver, but nothing confirms".into()),
        ),
        (_, DelaySource::Links) => blame_links(),
        (_, DelaySource::Unknown) if has_silent_gateway => (
            StallCause::Gateway,
            Some("only another gateway answers".into()),
        ),
        (_, DelaySource::Unknown) => (StallCause::Unknown, None),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Classifies 20 s of a growing delay. `get_transport_ms` maps the feed's age to the transport's, and
    /// a route answers until that age is `answering_ms`.
    fn classify_delay(
        answering_ms: u64,
        mut get_transport_ms: impl FnMut(u64) -> u64,
    ) -> Vec<DelaySource> {
        let (start, mut classifier) = (Instant::now(), DelayClassifier::default());
        let sources = (0..100u64).map(|index| {
            let age_ms = 250 * index.saturating_sub(20);
            classifier.classify_sample(&DelaySample {
                time: start + Duration::from_millis(250 * index),
                feed_age: Duration::from_millis(age_ms),
                transport_age: Duration::from_millis(get_transport_ms(age_ms)),
                rtt: Duration::from_millis(50),
                route_rtt: (age_ms <= answering_ms).then_some(Duration::from_millis(50)),
                is_late: age_ms > 1150,
                is_connected: true,
                has_good_link: true,
            })
        });
        sources.skip(25).collect()
    }

    #[test]
    fn a_stream_that_moves_behind_a_queue_is_never_late_in_the_backend() {
        for seed in 0..200 {
            let (mut rng, mut write_ms) = (rand::rngs::StdRng::seed_from_u64(seed), 0);
            let sources = classify_delay(u64::MAX, |age_ms| {
                if age_ms - write_ms > 1000 && rng.random_bool(0.3) {
                    write_ms = age_ms;
                }
                age_ms - write_ms
            });
            assert!(!sources.contains(&DelaySource::Backend), "seed {seed}");
        }
    }

    #[test]
    fn backpressure_does_not_move_the_cause_to_the_links() {
        let sources = classify_delay(u64::MAX, |age_ms| age_ms.saturating_sub(3000));
        assert!(sources.iter().all(|each| *each == DelaySource::Backend));
    }

    #[test]
    fn an_overdue_route_ends_the_blame_of_the_backend() {
        let sources = classify_delay(1250, |age_ms| age_ms % 500);
        assert!(!sources[1..].contains(&DelaySource::Backend));
    }
}
