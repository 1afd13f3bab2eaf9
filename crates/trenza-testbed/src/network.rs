//! The vehicles' links, and the record of their outages that stalls are checked against.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use trenza_emulator::{Direction, Link, LinkConfig, Relay, RelayLink, RelayRoute, derive_seed};

use super::{FeedEnd, FeedReport, TestbedConfig};

/// One of a vehicle's links.
#[derive(Clone, Debug)]
pub struct LinkSpec {
    /// The name in the agent's configuration.
    pub name: &'static str,
    /// Whether the agent uses it only when no other link works.
    pub backup: bool,
    /// The emulated parameters.
    pub config: LinkConfig,
}

impl LinkSpec {
    /// `wifi`, `cellular-a`, `cellular-b` and the backup `satellite`, in order of RTT, each with
    /// `loss_probability` in both directions.
    pub fn list_vehicle_links(loss_probability: f64) -> Vec<Self> {
        let create_link = |name, backup, uplink_mbit_s: u64, rtt_ms| {
            let (rate, rtt) = (uplink_mbit_s * 1_000_000, Duration::from_millis(rtt_ms));
            let config = LinkConfig::new(rate, 3 * rate, rtt).with_channels(|channel| {
                channel.loss_probability = loss_probability;
                channel.jitter = Duration::from_millis(2);
            });
            Self {
                name,
                backup,
                config,
            }
        };
        vec![
            create_link("wifi", false, 10, 30),
            create_link("cellular-a", false, 8, 50),
            create_link("cellular-b", false, 5, 80),
            create_link("satellite", true, 3, 650),
        ]
    }

    /// The promised time to resume delivery on this link: 1 s plus 3 round trips.
    pub fn recovery_bound(&self) -> Duration {
        let channels = Direction::BOTH.map(|direction| self.config.channel(direction));
        let rtt: Duration = channels
            .iter()
            .map(|channel| channel.delay + channel.jitter)
            .sum();
        Duration::from_secs(1) + 3 * rtt
    }
}

/// Every vehicle's links, on one relay.
#[derive(Debug)]
pub struct Network {
    /// The relay, whose routes are the gateways.
    pub relay: Relay,
    /// The links of each vehicle.
    pub links: Vec<LinkSpec>,
    /// For each link of the relay, the periods without an outage.
    usable_periods: Vec<UsablePeriods>,
}

impl Network {
    pub(super) fn start(config: &TestbedConfig, gateways: &[SocketAddr]) -> Result<Self> {
        let routes: Vec<_> = gateways
            .iter()
            .map(|&target| RelayRoute {
                listen: SocketAddr::new(target.ip(), 0),
                target,
            })
            .collect();
        let mut links = Vec::new();
        for vehicle_index in 0..config.vehicle_count.into() {
            for (link_index, link) in config.links.iter().enumerate() {
                links.push(RelayLink {
                    sources: vec![get_source_address(vehicle_index, link_index).into()],
                    config: link.config.clone(),
                    seed: derive_seed(config.seed, links.len() as u64),
                });
            }
        }
        Ok(Self {
            usable_periods: vec![UsablePeriods::new(Instant::now()); links.len()],
            relay: Relay::start(&routes, links)?,
            links: config.links.clone(),
        })
    }

    /// Reads or changes a link. Use [`set_outage`](Self::set_outage) for outages.
    pub fn update_link<T>(
        &self,
        vehicle_index: usize,
        link_index: usize,
        update: impl FnOnce(&mut Link, Duration) -> T,
    ) -> T {
        self.relay
            .update_link(vehicle_index * self.links.len() + link_index, update)
    }

    /// Silently drops a link's packets in `directions`, and in no other.
    pub fn set_outage(
        &mut self,
        vehicle_index: usize,
        link_index: usize,
        directions: &[Direction],
    ) {
        self.update_link(vehicle_index, link_index, |link, now| {
            for direction in Direction::BOTH {
                link.set_black_hole(now, direction, directions.contains(&direction));
            }
        });
        let periods = &mut self.usable_periods[vehicle_index * self.links.len() + link_index];
        periods.set_usable(Instant::now(), directions.is_empty());
    }

    /// Checks that a vehicle's feed arrived complete, and resumed within the bound after each fault.
    pub fn check_feed(&self, vehicle_index: usize, report: &FeedReport) -> Result<()> {
        let offset = report.verified_bytes;
        match report.end {
            Some(FeedEnd::Complete) => {}
            Some(end) => bail!("the feed ended as {end:?} after {offset} bytes"),
            None => bail!("the feed has not ended after {offset} bytes"),
        }
        for stall in &report.stalls {
            ensure!(
                !self.is_recovery_violation(vehicle_index, stall),
                "a stall of {:.2?}, which ended {:.1?} ago, exceeded 1 s + 3 RTT of a working link",
                stall.end - stall.start,
                stall.end.elapsed()
            );
        }
        Ok(())
    }

    /// Whether one of the vehicle's links worked for its whole recovery bound during `stall`.
    fn is_recovery_violation(&self, vehicle_index: usize, stall: &Range<Instant>) -> bool {
        let periods = &self.usable_periods[vehicle_index * self.links.len()..];
        let mut links = self.links.iter().zip(periods);
        links.any(|(link, periods)| periods.find_longest_overlap(stall) > link.recovery_bound())
    }
}

pub(super) fn get_source_address(vehicle_index: usize, link_index: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, link_index as u8 + 1, vehicle_index as u8, 1)
}

/// The times at which a link became usable and unusable, alternately.
#[derive(Clone, Debug)]
struct UsablePeriods(Vec<Instant>);

impl UsablePeriods {
    fn new(start: Instant) -> Self {
        Self(vec![start])
    }

    fn set_usable(&mut self, now: Instant, is_usable: bool) {
        if is_usable == self.0.len().is_multiple_of(2) {
            self.0.push(now);
        }
    }

    fn find_longest_overlap(&self, range: &Range<Instant>) -> Duration {
        let overlaps = self.0.chunks(2).map(|period| {
            let end = period.get(1).map_or(range.end, |&end| end.min(range.end));
            end.saturating_duration_since(period[0].max(range.start))
        });
        overlaps.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlap_covers_one_uninterrupted_usable_period() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let mut periods = UsablePeriods::new(start);
        for (seconds, is_usable) in [(1, true), (4, false), (5, false), (10, true)] {
            periods.set_usable(get_time(seconds), is_usable);
        }
        for (from, to, expected) in [(0, 3, 3), (2, 11, 2), (5, 9, 0), (3, 17, 7)] {
            let overlap = periods.find_longest_overlap(&(get_time(from)..get_time(to)));
            assert_eq!(overlap.as_secs(), expected, "{from}..{to}");
        }
    }
}
