//! What a resumable stream needs to know about the connection of one attachment.

use std::time::Duration;

use super::ConnectionRef;
use crate::link::{Link, LinkHealth};
use crate::resumable::HopStatus;
use crate::scheduler::Ranking;
use crate::{Instant, StreamId};

/// Above this rate, one exchange in ten needs two repairs or more.
const HEAVY_LOSS_RATE: f32 = 0.15;
/// A report outlasts a short stall of its gateway. An RTT with less queue than this shows that the stall has ended.
const MIN_CONFIRMED_QUEUE: Duration = Duration::from_millis(40);

impl ConnectionRef<'_> {
    /// Client: whether no regular link to the gateway works, while another gateway answers. The gateway has
    /// failed unless that ends within 2 s.
    pub fn is_gateway_silent(&self) -> bool {
        let links = &self.context.links;
        (self.connection.registration.peer).is_some_and(|(gateway, _)| {
            (links.peers.get(gateway)).is_some_and(|peer| peer.is_suspected)
                && (links.list_peer_links(gateway))
                    .all(|link| link.policy().backup || !link.is_working())
        })
    }

    /// The progress of stream `id`, and the link that carries it. `None` once the sending half or
    /// the connection is gone.
    pub fn hop_status(&self, id: StreamId) -> Option<HopStatus> {
        let (now, paths, links) = (
            self.context.now,
            &self.connection.paths,
            &self.context.links,
        );
        let class = self.connection.streams.get_class(id)?;
        let latest_link = paths
            .iter()
            .filter_map(|path| path.get_link(links))
            .max_by_key(|link| link.health.last_progress())?;
        let link = Ranking::for_data(now, paths, links, class)
            .best()
            .and_then(|best| links.get(best.link))
            // The regular links to a dead gateway fail first, which leaves an idle backup as the best.
            .filter(|best| best.rtt.min() <= latest_link.rtt.min())
            .unwrap_or(latest_link);
        let permitted = || {
            let peer_links = links.list_peer_links(link.peer());
            peer_links.filter(|each| each.policy().classes.contains(class))
        };
        let overdue_times = permitted()
            .filter_map(|each| match each.health.state() {
                LinkHealth::Healthy => None,
                LinkHealth::Suspect | LinkHealth::Failed => Some(each.health.unhealthy_since()),
                // The link of a restarted interface never fails if its gateway has died in the meantime.
                LinkHealth::Unproven if permitted().any(Link::is_working) => None,
                LinkHealth::Unproven => (links.iter())
                    .filter(|(_, other)| other.route().interface == each.route().interface)
                    .map(|(_, other)| each.health.unhealthy_since() + other.probe_timeout())
                    .min(),
            })
            .filter(|time| permitted().all(|each| !each.health.has_delivered_since(*time)));
        // The connections to a restarted gateway's successor keep the links healthy.
        let has_check = !self.connection.is_peer_alive_since(Instant::ZERO);
        let superseded_time = has_check.then(|| match self.connection.is_draining() {
            true => self.connection.last_received(),
            false => self.connection.liveness.check_overdue_time(),
        });
        Some(HopStatus {
            overdue_duration: now - overdue_times.chain(superseded_time).min().unwrap_or(now),
            queue_delay: (link.rtt.smoothed().min(link.rtt.latest()))
                .saturating_sub(link.rtt.min()),
            uses_backup: permitted().all(|each| each.policy().backup || !each.is_working()),
            acknowledged_offset: self.acknowledged_offset(id)?,
            silence: now - latest_link.health.last_progress(),
            rtt: link.rtt.smoothed(),
            min_rtt: link.rtt.min(),
            is_suspected: links.peers.get(link.peer())?.is_suspected,
            is_overloaded: (links.list_peer_links(link.peer()))
                .any(|link| link.overload.was_recently_severe(now)),
            is_other_overloaded: (links.iter()).any(|(_, other)| {
                other.peer() != link.peer() && other.overload.was_recently_severe(now)
            }),
            has_long_queue: latest_link.overload.is_severe(now)
                && latest_link.rtt.latest() > latest_link.rtt.min() + MIN_CONFIRMED_QUEUE,
            has_heavy_loss: link.congestion.loss_rate() > HEAVY_LOSS_RATE,
            is_metered: self.realtime_status().uses_backup,
        })
    }
}
