//! The backend services that vehicles may reach.

use std::sync::{Arc, RwLock};

use crate::config::{Name, Protocol, ServiceConfig};
use crate::relay::TrafficCounters;
use crate::relay::dialer::ServiceDialer;
use crate::status::ServiceStatus;

pub struct Service {
    pub config: ServiceConfig,
    pub dialer: ServiceDialer,
    pub counters: Arc<TrafficCounters>,
}

/// The current `[[services]]` list.
#[derive(Default)]
pub struct Services(RwLock<Vec<Arc<Service>>>);

impl Services {
    pub fn new(configs: &[ServiceConfig]) -> Self {
        let services = Self::default();
        services.replace(configs);
        services
    }

    /// Replaces the list. Open connections continue, and a service that stays keeps its counters.
    pub fn replace(&self, configs: &[ServiceConfig]) {
        let services = configs.iter().map(|config| {
            let previous = self.find(&config.name, config.protocol);
            Arc::new(Service {
                config: config.clone(),
                dialer: ServiceDialer::new(&config.address, &[]),
                counters: previous.map_or_else(Arc::default, |old| Arc::clone(&old.counters)),
            })
        });
        let services = services.collect();
        *self.0.write().unwrap() = services;
    }

    pub fn find(&self, name: &Name, protocol: Protocol) -> Option<Arc<Service>> {
        let services = self.0.read().unwrap();
        let is_match = |config: &ServiceConfig| config.name == *name && config.protocol == protocol;
        services.iter().find(|s| is_match(&s.config)).cloned()
    }

    pub fn get_status(&self) -> Vec<ServiceStatus> {
        let services = self.0.read().unwrap();
        let describe = |service: &Arc<Service>| ServiceStatus {
            name: service.config.name.clone(),
            protocol: service.config.protocol,
            address: service.config.address.to_string(),
            traffic: service.counters.take_snapshot(),
        };
        services.iter().map(describe).collect()
    }
}
