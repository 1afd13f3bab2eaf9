//! The agent's links: their configuration, their usage and their monthly limits.
//!
//! Invariant: the endpoint has the configured links, and one that has reached its `monthly_limit` carries no
//! class but `realtime`. The limit is judged in memory, so it does not depend on the state directory.

mod failure;
mod usage;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use tracing::{info, warn};
use trenza::{
    Class, ClassSet, Endpoint, InterfaceId, InterfaceStatus, InterfaceTraffic, LinkSource,
    LinkStats,
};
use trenza_linux::state_file::StateFile;
use trenza_wire::status::{
    AgentLinkStatus, BillingStatus, LinkState, LinkStatus, LinkUsage, MonthlyUsage,
};

use self::failure::{FailureRecord, RouteSample};
use self::usage::{Calendar, TimeSource, UsageMeter};
use crate::config::{AgentConfig, ClassName, LinkConfig, Name};

const METER_INTERVAL: Duration = Duration::from_millis(250);
/// The same near a limit. A link can exceed its limit by what it carries in this time and a round trip.
const MIN_METER_INTERVAL: Duration = Duration::from_millis(20);
/// A limit is near if it could be reached within the interval at this rate, which is 1 Gbit/s.
const MAX_BYTES_PER_S: f64 = 125e6;

pub struct Links {
    endpoint: Endpoint,
    state: Mutex<State>,
    usage_file: StateFile,
}

struct State {
    /// In the configured order.
    links: Vec<Link>,
    meter: UsageMeter,
}

struct Link {
    config: LinkConfig,
    /// The endpoint's configuration while the limit is not reached.
    transport: trenza::LinkConfig,
    record: LinkRecord,
}

/// What a link keeps through a reload.
#[derive(Default)]
struct LinkRecord {
    /// The endpoint's totals when they were last counted.
    traffic: InterfaceTraffic,
    billing: BillingStatus,
    failure: FailureRecord,
    /// The transport counts failures for each gateway, and forgets them with that route.
    failure_count: u64,
    route_failure_counts: Vec<(SocketAddr, u64)>,
}

/// The endpoint's configuration of `links`. It gets the rank of each cost, since only their order matters.
pub fn build_transport_links(links: &[LinkConfig]) -> Vec<trenza::LinkConfig> {
    Vec::from_iter(links.iter().map(|link| {
        let source = (link.address.map(LinkSource::Address))
            .or(link.interface.clone().map(LinkSource::Interface))
            .unwrap_or(LinkSource::Any);
        trenza::LinkConfig {
            backup: link.backup,
            classes: link.classes.iter().copied().map(Class::from).collect(),
            cost: links.iter().filter(|other| other.cost < link.cost).count() as u8,
            ..trenza::LinkConfig::new(link.name.as_str(), source)
        }
    }))
}

impl Links {
    /// Applies the limits before it returns. `transports` are the links with which `endpoint` has started.
    pub fn spawn(
        config: &AgentConfig,
        transports: Vec<trenza::LinkConfig>,
        endpoint: &Endpoint,
    ) -> Result<Arc<Self>> {
        let (usage_file, months) = StateFile::open(config.state_directory.join("usage.json"));
        let links = Arc::new(Self {
            endpoint: endpoint.clone(),
            state: Mutex::new(State {
                links: Vec::new(),
                meter: UsageMeter::new(Instant::now(), months),
            }),
            usage_file,
        });
        links.replace_links(&config.links, transports)?;
        let task = Arc::clone(&links);
        // A slow disk must not delay the limits.
        tokio::spawn(async move { tokio::join!(task.run_meter_loop(), task.run_save_loop()) });
        Ok(links)
    }

    /// Applies a reloaded configuration.
    pub fn set_links(&self, configs: &[LinkConfig]) -> Result<()> {
        self.replace_links(configs, build_transport_links(configs))
    }

    fn replace_links(
        &self,
        configs: &[LinkConfig],
        transports: Vec<trenza::LinkConfig>,
    ) -> Result<()> {
        let state = &mut *self.state.lock().unwrap();
        self.count_traffic(state);
        // A link at its limit must not carry other classes even until `apply_limits`.
        let calendar = self.read_calendar();
        let limited_links = configs.iter().zip(&transports).map(|(config, transport)| {
            let billing = state
                .meter
                .add_bytes(calendar, config, LinkUsage::default());
            apply_limit(transport, &billing)
        });
        self.endpoint.set_links(limited_links.collect())?;
        let records = state
            .links
            .drain(..)
            .map(|link| (link.config.name, link.record));
        let mut records = BTreeMap::from_iter(records);
        let links = configs.iter().cloned().zip(transports);
        state.links.extend(links.map(|(config, transport)| Link {
            record: records.remove(&config.name).unwrap_or_default(),
            config,
            transport,
        }));
        self.count_traffic(state);
        self.apply_limits(state);
        Ok(())
    }

    async fn run_meter_loop(&self) {
        let mut interval = MIN_METER_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            let state = &mut *self.state.lock().unwrap();
            if self.count_traffic(state) {
                self.apply_limits(state);
            }
            let billings = state.links.iter().map(|link| &link.record.billing);
            let remainders =
                billings.filter_map(|each| each.limit_bytes?.checked_sub(each.used_bytes));
            let remaining_s = remainders.min().unwrap_or(u64::MAX) as f64 / MAX_BYTES_PER_S;
            interval =
                Duration::from_secs_f64(remaining_s).clamp(MIN_METER_INTERVAL, METER_INTERVAL);
        }
    }

    async fn run_save_loop(&self) {
        loop {
            tokio::time::sleep(METER_INTERVAL).await;
            let months = self
                .state
                .lock()
                .unwrap()
                .meter
                .take_unsaved(Instant::now());
            if let Some(months) = months {
                self.usage_file.save(months).await;
            }
        }
    }

    /// Saves the last bytes of a stopping agent.
    pub async fn save_usage(&self) {
        let months = {
            let state = &mut *self.state.lock().unwrap();
            self.count_traffic(state);
            state.meter.months.clone()
        };
        self.usage_file.save(months).await;
    }

    fn read_calendar(&self) -> Calendar {
        let credentials = self.endpoint.credential_status();
        Calendar {
            unix_time_s: credentials.time.as_secs(),
            source: match (
                credentials.ignores_system_clock,
                credentials.is_time_confirmed,
            ) {
                (false, _) => TimeSource::SystemClock,
                (true, true) => TimeSource::Gateway,
                (true, false) => TimeSource::LowerBound,
            },
        }
    }

    /// Returns whether a link has reached its limit, or is below it again.
    fn count_traffic(&self, state: &mut State) -> bool {
        let calendar = self.read_calendar();
        let mut has_change = false;
        for (link, total) in (state.links.iter_mut()).zip(self.endpoint.interface_traffic()) {
            let previous = std::mem::replace(&mut link.record.traffic, total);
            let added = LinkUsage {
                sent_bytes: total.sent_bytes - previous.sent_bytes,
                received_bytes: total.received_bytes - previous.received_bytes,
            };
            let billing = state.meter.add_bytes(calendar, &link.config, added);
            if billing.limit_reached != link.record.billing.limit_reached {
                has_change = true;
                let (link, used_bytes) = (link.config.name.as_str(), billing.used_bytes);
                match billing.limit_reached {
                    true => warn!(
                        link,
                        used_bytes, "monthly_limit reached; the link carries only realtime"
                    ),
                    false => info!(
                        link,
                        used_bytes, "the link is below its monthly_limit again"
                    ),
                }
            }
            link.record.billing = billing;
        }
        has_change
    }

    fn apply_limits(&self, state: &State) {
        let links = state.links.iter();
        let links = links.map(|link| apply_limit(&link.transport, &link.record.billing));
        (self.endpoint.set_links(links.collect())).expect("the endpoint has accepted these links");
    }

    /// The classes that the link `name` may carry at present.
    pub fn get_classes(&self, name: &str) -> ClassSet {
        let state = self.state.lock().unwrap();
        let link = (state.links.iter()).find(|link| link.config.name.as_str() == name);
        link.map_or(ClassSet::EMPTY, Link::get_classes)
    }

    /// The classes whose every link has reached its limit.
    pub fn list_limited_classes(&self) -> Vec<ClassName> {
        let state = self.state.lock().unwrap();
        let is_limited = |class: &ClassName| {
            let links = state.links.iter();
            let mut links = links
                .filter(|link| link.config.classes.contains(class))
                .peekable();
            links.peek().is_some()
                && links.all(|link| !link.get_classes().contains((*class).into()))
        };
        ClassName::list_all()
            .into_iter()
            .filter(is_limited)
            .collect()
    }

    pub fn get_usage(&self) -> MonthlyUsage {
        self.state.lock().unwrap().meter.get_recent_months()
    }

    /// The links that have reached their limits.
    pub fn list_limited_links(&self) -> Vec<Name> {
        let state = self.state.lock().unwrap();
        let links = (state.links.iter()).filter(|link| link.record.billing.limit_reached);
        links.map(|link| link.config.name.clone()).collect()
    }

    /// The endpoint's statistics, in which each route's interface is the link's index in the configuration.
    pub fn list_stats(&self) -> Vec<LinkStats> {
        let interfaces = self.endpoint.interfaces();
        Vec::from_iter(
            self.endpoint
                .link_stats()
                .into_iter()
                .filter_map(|mut stats| {
                    let index =
                        (interfaces.iter()).position(|each| each.id == stats.route.interface)?;
                    stats.route.interface = InterfaceId(index as u16);
                    Some(stats)
                }),
        )
    }

    /// `link_stats` come from [`list_stats`](Self::list_stats).
    pub fn describe(&self, link_stats: &[LinkStats]) -> Vec<AgentLinkStatus> {
        let mut state = self.state.lock().unwrap();
        let links = state.links.iter_mut().zip(self.endpoint.interfaces());
        let links = links.zip(self.endpoint.interface_traffic());
        Vec::from_iter(
            links
                .enumerate()
                .map(|(index, ((link, interface), traffic))| {
                    let is_own = |stats: &LinkStats| usize::from(stats.route.interface.0) == index;
                    link.describe(interface, traffic, link_stats, is_own)
                }),
        )
    }
}

fn apply_limit(transport: &trenza::LinkConfig, billing: &BillingStatus) -> trenza::LinkConfig {
    let is_allowed = |class: &Class| *class == Class::Realtime || !billing.limit_reached;
    trenza::LinkConfig {
        classes: transport.classes.iter().filter(is_allowed).collect(),
        ..transport.clone()
    }
}

impl Link {
    fn get_classes(&self) -> ClassSet {
        apply_limit(&self.transport, &self.record.billing).classes
    }

    /// `link_stats` are those of all links. This one has some for each gateway that it has reached;
    /// the best in use describes it.
    fn describe(
        &mut self,
        interface: InterfaceStatus,
        traffic: InterfaceTraffic,
        link_stats: &[LinkStats],
        is_own: impl Fn(&LinkStats) -> bool,
    ) -> AgentLinkStatus {
        let own_stats = link_stats.iter().filter(|stats| is_own(stats));
        let best = own_stats.clone().max_by_key(|stats| {
            (
                stats.path_count > 0,
                !stats.standby,
                LinkState::from(stats.health),
            )
        });
        let record = &mut self.record;
        let counts = own_stats.map(|stats| (stats.route.remote, stats.failure_count));
        let previous = std::mem::replace(&mut record.route_failure_counts, counts.collect());
        if let Some(best) = best {
            let counts = previous
                .into_iter()
                .filter(|(remote, _)| *remote == best.route.remote);
            let previous_count = counts.map(|(_, count)| count).max().unwrap_or(0);
            record.failure_count += best.failure_count.saturating_sub(previous_count);
        }
        let mut link = LinkStatus {
            sent_bytes: traffic.sent_bytes,
            received_bytes: traffic.received_bytes,
            failure_count: record.failure_count,
            ..best.map_or_else(LinkStatus::default, LinkStatus::from)
        };
        link.backup = self.config.backup;
        if interface.local_addresses.is_empty() {
            link.state = LinkState::Down;
        }
        let routes = (link_stats.iter()).map(|stats| RouteSample::new(stats, is_own(stats)));
        let routes = Vec::from_iter(routes);
        link.state = (self.record.failure).judge_state(Instant::now(), link.state, &routes);
        AgentLinkStatus {
            name: self.config.name.clone(),
            local_addresses: interface.local_addresses,
            error: interface.error,
            cost: self.config.cost,
            billing: self.record.billing.clone(),
            link,
        }
    }
}
