//! The services that a gateway reaches through connectors, and the choice among those.

mod confirmation;
mod connector;
mod dialer;
mod first_request;
mod instance_history;
mod liveness;
mod monitor;
mod pipe;
mod plain_udp;
mod process_indexes;
mod reporter;
mod resolver;
mod service;
mod window_budget;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, RwLock, Weak};

use anyhow::{Context, Result, anyhow};
use tokio::sync::watch;
use trenza::ServerLimits;
use trenza_forward::relay::stream::wait_for_failure;
use trenza_forward::service::Vehicle;
use trenza_wire::connector::RelayHeader;
use trenza_wire::protocol::{Refusal, Request, Stream};
use trenza_wire::status::{RemoteConnectorStatus, ServiceStatus};

use self::connector::{Connector, check_for_refusal};
pub use self::dialer::DialSettings;
use self::dialer::Traffic;
use self::first_request::FirstRequest;
pub use self::instance_history::InstanceHistory;
use self::plain_udp::ReplyExpiry;
pub use self::plain_udp::UdpFlowRoutes;
pub use self::reporter::ConnectorReporter;
use self::resolver::ConnectorName;
use self::service::ConnectorService;
use self::window_budget::WindowBudget;
use crate::config::{ClassName, ConnectorServiceConfig, HostPort, Name};

/// The current `[[services]]` that have `connectors`.
pub struct ConnectorServices {
    settings: Arc<DialSettings>,
    services: RwLock<Vec<Arc<ConnectorService>>>,
    /// The services that reloads have removed or made direct, while their connectors may hold streams.
    removed_services: RwLock<HashMap<Name, Arc<ConnectorService>>>,
    /// Services with the same entry in `connectors` share its connections.
    names: Mutex<HashMap<HostPort, Weak<ConnectorName>>>,
    /// Signals each change of a service's connectors or of their states.
    changes: watch::Sender<()>,
    windows: WindowBudget,
}

impl ConnectorServices {
    pub fn new(settings: DialSettings, limits: &ServerLimits) -> Self {
        Self {
            settings: Arc::new(settings),
            services: RwLock::default(),
            removed_services: RwLock::default(),
            names: Mutex::default(),
            changes: watch::Sender::default(),
            windows: WindowBudget::new(limits),
        }
    }

    /// Replaces the list, and watches new connectors on the current runtime. Open streams continue.
    pub fn replace<'a>(&self, configs: impl Iterator<Item = &'a ConnectorServiceConfig>) {
        let mut names = self.names.lock().unwrap();
        names.retain(|_, name| name.strong_count() > 0);
        let mut follow_name = |name: &HostPort| {
            let existing = names.get(name).and_then(Weak::upgrade);
            let entry = existing
                .unwrap_or_else(|| ConnectorName::spawn(name, &self.settings, &self.changes));
            names.insert(name.clone(), Arc::downgrade(&entry));
            entry
        };
        let mut create_service = |config: &ConnectorServiceConfig| {
            let previous = self.find_current_or_removed(&config.name);
            Arc::new(ConnectorService {
                config: config.clone(),
                previous_connectors: (previous.as_ref()).map_or_else(Vec::new, |previous| {
                    previous.retain_removed_connectors(config)
                }),
                names: config.connectors.iter().map(&mut follow_name).collect(),
                counters: previous
                    .map_or_else(Arc::default, |previous| Arc::clone(&previous.counters)),
            })
        };
        let services = Vec::from_iter(configs.map(&mut create_service));
        let mut removed = self.removed_services.read().unwrap().clone();
        removed.retain(|_, service| {
            (service.previous_connectors.iter()).any(|connector| connector.strong_count() > 0)
        });
        let previous_services = self.services.read().unwrap().clone();
        for name in previous_services.iter().map(|each| &each.config.name) {
            if !services.iter().any(|service| service.config.name == *name) {
                let config = ConnectorServiceConfig::new(name.clone(), Vec::new());
                removed.insert(name.clone(), create_service(&config));
            }
        }
        *self.removed_services.write().unwrap() = removed;
        *self.services.write().unwrap() = services;
        self.changes.send_replace(());
    }

    pub fn has_service(&self, name: &Name) -> bool {
        self.find_service(name).is_some()
    }

    /// The address of the connector that would get a new session of `vehicle`.
    pub fn select_address(&self, name: &Name, vehicle: &Vehicle) -> Option<SocketAddr> {
        let connector = self.find_service(name)?.select_connector(vehicle);
        Some(connector.ok()?.address())
    }

    /// Signals each reload, and each change of a connector's state.
    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Waits until the service `name` has a connector for the sessions of `vehicle`, or is removed.
    /// Returns whether it had to wait.
    pub async fn wait_for_connector(&self, name: &Name, vehicle: &Vehicle) -> bool {
        let mut changes = self.changes.subscribe();
        let is_unreachable = || {
            self.find_service(name)
                .is_some_and(|service| service.select_connector(vehicle).is_err())
        };
        let mut has_waited = false;
        while is_unreachable() && changes.changed().await.is_ok() {
            has_waited = true;
        }
        has_waited
    }

    /// Whether `request` belongs to a connector.
    pub fn accepts_request(&self, request: &Request) -> bool {
        self.find_target(request).is_some()
    }

    /// Relays the rest of `stream`, whose request is in `header`, to a connector.
    pub async fn relay_stream(
        &self,
        vehicle: &Vehicle,
        header: Box<RelayHeader>,
        udp_routes: &UdpFlowRoutes,
        stream: &mut Stream,
    ) -> Result<()> {
        let (service, class) =
            (self.find_target(&header.request)).context(Refusal::UnknownService)?;
        let is_plain = !header.request.is_resumable();
        if let Request::Session { index, .. } = header.request {
            let first_request = FirstRequest::new(&header);
            // Boxed so that the task of an open stream keeps no room for it.
            let (connector, mut relayed) =
                Box::pin(self.open_stream(&service, vehicle, header, Traffic::Resumable, stream))
                    .await?;
            let (name, counters) = (service.config.name.clone(), Arc::clone(&service.counters));
            let repetition = match first_request {
                Some(request) => {
                    let others = service.list_other_processes(&connector);
                    Box::pin(request.relay_frame(stream, &mut relayed, others, &counters)).await
                }
                None => None,
            };
            drop(service);
            // The end of this stream makes the agent ask for a session again.
            let result = tokio::select! {
                result = pipe::join_streams(stream, &mut relayed, &counters, None, false) => result,
                // The session's open streams stay on `connector`.
                () = self.wait_for_better_connector(&name, vehicle, &connector, index) => Ok(()),
                // This branch never matches, so its end leaves the others running.
                Some(never) = async { repetition?.await; None } => never,
            };
            check_for_refusal(vehicle, connector.address(), &result);
            return result;
        }
        let _permit = match is_plain {
            true => vehicle.reserve_socket(class)?,
            false => vehicle.reserve_attachment(class)?,
        };
        let record = service.counters.start_record();
        let confirms_vehicle = header.confirms_vehicle;
        let udp_request = match &header.request {
            Request::Udp(request) => Some(Box::new(request.clone())),
            _ => None,
        };
        // All streams of a UDP flow must use one connection, so they never get a permit.
        let window_permit = (is_plain && udp_request.is_none())
            .then(|| self.windows.try_acquire(&vehicle.name))
            .flatten();
        let traffic = match is_plain {
            true => Traffic::Plain {
                service: service.config.name.clone(),
                has_large_window: window_permit.is_some(),
            },
            false => Traffic::Resumable,
        };
        let (connector, mut relayed) =
            Box::pin(self.open_stream(&service, vehicle, header, traffic, stream)).await?;
        let _registration = confirms_vehicle
            .then(|| (connector.responders).register_stream(&relayed, stream.receive.connection()));
        let address = connector.address();
        // An open stream does not keep a removed connector from being forgotten.
        drop(connector);
        let mut reply_expiry = None;
        if let Some(request) = udp_request {
            let connection = stream.receive.connection();
            udp_routes.check_route(&request, connection, Some(relayed.receive.connection()))?;
            reply_expiry = (request.carries_replies())
                .then(|| Box::new(ReplyExpiry::new(&request, connection)));
        }
        let is_feed = !is_plain && class == ClassName::Realtime;
        let result = pipe::join_streams(
            stream,
            &mut relayed,
            &service.counters,
            reply_expiry,
            is_feed,
        )
        .await;
        check_for_refusal(vehicle, address, &result);
        // An attachment always ends in an abort, which says nothing about its resumable stream.
        record.finish(if is_plain { result } else { Ok(()) })
    }

    pub fn get_service_status(&self) -> Vec<ServiceStatus> {
        let describe = |service: &Arc<ConnectorService>| ServiceStatus {
            name: service.config.name.clone(),
            protocol: None,
            condition: None,
            address: Vec::from_iter(service.config.connectors.iter().map(HostPort::as_str))
                .join(", "),
            traffic: service.counters.take_snapshot(),
            udp: None,
        };
        self.services.read().unwrap().iter().map(describe).collect()
    }

    pub fn get_connector_status(&self) -> Vec<RemoteConnectorStatus> {
        let services = self.services.read().unwrap();
        let mut names = Vec::from_iter(services.iter().flat_map(|service| &service.names));
        names.sort_by_key(|name| name.as_str());
        names.dedup_by(|left, right| Arc::ptr_eq(left, right));
        names.iter().flat_map(|name| name.get_status()).collect()
    }

    fn find_service(&self, name: &Name) -> Option<Arc<ConnectorService>> {
        let services = self.services.read().unwrap();
        services
            .iter()
            .find(|service| service.config.name == *name)
            .cloned()
    }

    fn find_current_or_removed(&self, name: &Name) -> Option<Arc<ConnectorService>> {
        let find_removed = || self.removed_services.read().unwrap().get(name).cloned();
        self.find_service(name).or_else(find_removed)
    }

    fn find_target(&self, request: &Request) -> Option<(Arc<ConnectorService>, ClassName)> {
        let (name, class) = request.get_target()?;
        let service = match request {
            Request::Attach { .. } | Request::Outcome { .. } | Request::Mark { .. } => {
                self.find_current_or_removed(name)
            }
            _ => self.find_service(name),
        };
        Some((service?, class))
    }

    async fn open_stream(
        &self,
        service: &ConnectorService,
        vehicle: &Vehicle,
        header: Box<RelayHeader>,
        traffic: Traffic,
        vehicle_stream: &Stream,
    ) -> Result<(Arc<Connector>, Stream)> {
        let mut changes = self.changes.subscribe();
        let name = &service.config.name;
        let connector = loop {
            // A reload may replace the service while the request waits.
            let latest = self.find_current_or_removed(name);
            let service = latest.as_deref().unwrap_or(service);
            // A gateway that has just started does not know yet which connectors are live.
            let mut may_wait = service.names.iter().any(|name| name.is_starting());
            let result = match header.request {
                Request::Attach { instance, .. } | Request::Mark { instance, .. } => {
                    service.find_instance(instance)
                }
                Request::Outcome { instance, .. } => service.find_successor(instance),
                Request::Session {
                    index: Some(index), ..
                } => {
                    may_wait |= service.select_connector(vehicle).is_ok();
                    service.find_connector(&vehicle.name, index)
                }
                _ => service.select_connector(vehicle),
            };
            match result {
                Ok(connector) => break connector,
                Err(_) if may_wait => {
                    drop(latest);
                    // A request for an index may wait for ever, and would keep its connection from being retired.
                    let Stream { send, receive } = vehicle_stream;
                    tokio::select! {
                        result = changes.changed() => result?,
                        error = wait_for_failure(send, receive) => return Err(error),
                    }
                }
                Err(refusal) => return Err(anyhow!("service \"{name}\"").context(refusal)),
            }
        };
        let stream = connector.open_stream(*header, traffic).await;
        Ok((connector, stream.context(Refusal::ConnectorUnreachable)?))
    }

    /// Returns once a session request for the service `name` and `index` no longer belongs on `current`.
    async fn wait_for_better_connector(
        &self,
        name: &Name,
        vehicle: &Vehicle,
        current: &Arc<Connector>,
        index: Option<u8>,
    ) {
        let mut changes = self.changes.subscribe();
        let mut refusals = vehicle.connector_refusals.subscribe();
        let is_kept = |service: Arc<ConnectorService>| match index {
            Some(index) => (service.list_indexed_addresses(&vehicle.name, index).iter())
                .any(|other| Arc::ptr_eq(other, current)),
            None => service.keeps_session(vehicle, current),
        };
        while self.find_service(name).is_some_and(is_kept) {
            tokio::select! {
                Ok(()) = changes.changed() => {}
                Ok(()) = refusals.changed() => {}
            }
        }
    }
}
