//! The end of the tunnel that holds the sockets to services: a gateway, or a connector.

mod alternatives;
mod availability;
mod begun_messages;
mod capacity;
mod config;
mod delay_notices;
mod health;
mod health_probe;
mod monitor;
mod plain;
mod proxy_header;
mod queue_delay;
mod reachability;
mod read_delay;
mod silent_host;
mod snapshot;
mod socket_limit;
mod state_exchange;
mod state_table;
mod udp_flow;

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use futures_util::future::OptionFuture;
use tokio::sync::watch;
use tokio_util::task::TaskTracker;
use trenza_linux::descriptors::check_descriptor;
use trenza_wire::protocol::{OrderTicket, Refusal};
use trenza_wire::status::ServiceStatus;
use trenza_wire::values::{ClassName, Name, Protocol};

use self::availability::Failure;
pub use self::availability::HealthSnapshot;
pub use self::begun_messages::{BegunMessages, MAX_STOP_DURATION};
pub use self::capacity::CapacityMonitor;
pub use self::config::ServiceConfig;
use self::delay_notices::NoticeHistory;
pub use self::delay_notices::{
    DelayNotice, DelayNotices, MAX_RETRY_DELAY, NOTICE_INTERVAL, NoticeSubscription,
};
use self::monitor::ServiceMonitor;
pub use self::plain::PlainStreams;
use self::proxy_header::encode_proxy_header;
use self::reachability::wait_until_unreachable;
use self::silent_host::HostProbers;
pub use self::snapshot::{RelaySocket, SocketSnapshot};
use self::socket_limit::{SocketLimit, SocketPermit};
pub use self::state_exchange::{export_states, import_states};
pub use self::state_table::{StateSource, Topic};
use crate::relay::dialer::{
    OrderGate, ServiceDialer, UdpService, UdpSources, WindowSlot, is_local_limit,
};
pub use crate::relay::dialer::{OrderSnapshot, ServiceAddress, probe_unix_socket};
use crate::relay::stream::{ByteReceiver, ByteSender, confirm_stream, wait_for_failure};
use crate::relay::tcp::ProgramSocket;
use crate::relay::udp::{HeaderBuilder, QueueBudget, ServiceSocket};
use crate::relay::{StreamRecord, TrafficCounters, tcp};

/// Flow control can hold back the end of a stream that has this many unread bytes.
const MIN_STREAM_WINDOW: u64 = 15 << 10;

/// The limits that all streams of one vehicle share.
pub struct Vehicle {
    pub name: String,
    datagram_budget: QueueBudget,
    sockets: Arc<SocketLimit>,
    pub order: OrderGate,
    /// By service.
    notices: Mutex<HashMap<Name, NoticeHistory>>,
    /// On a gateway, by connector, when that has last refused the vehicle's certificate.
    pub connector_refusals: watch::Sender<HashMap<SocketAddr, Instant>>,
}

impl Vehicle {
    pub fn new(name: &str) -> Arc<Self> {
        Arc::new(Self {
            name: name.to_owned(),
            datagram_budget: QueueBudget::default(),
            sockets: Arc::default(),
            order: OrderGate::default(),
            notices: Mutex::default(),
            connector_refusals: watch::Sender::default(),
        })
    }

    fn update_notices<T>(&self, service: &Name, update: impl FnOnce(&mut NoticeHistory) -> T) -> T {
        let mut notices = self.notices.lock().unwrap();
        update(notices.entry(service.clone()).or_default())
    }

    pub fn reserve_socket(&self, class: ClassName) -> Result<SocketPermit, Refusal> {
        self.sockets.try_acquire(class).ok_or(Refusal::SocketLimit)
    }
}

/// Who has opened a stream.
#[derive(Clone)]
pub struct Origin {
    pub vehicle: Arc<Vehicle>,
    /// The public address of one of the vehicle's links.
    pub address: SocketAddr,
    pub class: ClassName,
    /// Boxed because few streams have one.
    pub ticket: Option<Box<OrderTicket>>,
}

pub struct Service {
    config: ServiceConfig,
    dialer: ServiceDialer,
    pub counters: Arc<TrafficCounters>,
    monitor: Arc<ServiceMonitor>,
    failure: Mutex<Option<Failure>>,
    host_probers: HostProbers,
    capacity: Arc<CapacityMonitor>,
}

impl Service {
    /// Connects to the service, and relays both directions to their ends.
    pub async fn relay_tcp(
        &self,
        origin: &Origin,
        send: &mut impl ByteSender,
        receive: &mut impl ByteReceiver,
    ) -> Result<()> {
        self.relay_observed_tcp(origin, send, receive, |_| {}).await
    }

    /// Like [`relay_tcp`](Self::relay_tcp), and passes the socket to `observe` before it carries the stream.
    pub async fn relay_observed_tcp(
        &self,
        origin: &Origin,
        send: &mut impl ByteSender,
        receive: &mut impl ByteReceiver,
        observe: impl FnOnce(&Arc<ProgramSocket>),
    ) -> Result<()> {
        confirm_stream(receive, &receive.create_pause_guard()).await?;
        // Boxed so that the task of an idle connection keeps no room for it.
        let (_permit, record, (socket, slot)) = Box::pin(async {
            tokio::select! {
                biased;
                error = wait_for_failure(send, receive) => Err(error),
                result = self.connect_in_order(origin, receive) => result,
                never = self.monitor.report_connect_delay(&origin.vehicle),
                    if origin.class == ClassName::Realtime => match never {},
            }
        })
        .await?;
        observe(&socket);
        record.finish(
            self.relay_socket(origin, &socket, Some(slot), send, receive)
                .await,
        )
    }

    /// `slot` is `None` if the service has already acknowledged a segment.
    async fn relay_socket(
        &self,
        origin: &Origin,
        socket: &Arc<ProgramSocket>,
        slot: Option<WindowSlot>,
        send: &mut impl ByteSender,
        receive: &mut impl ByteReceiver,
    ) -> Result<()> {
        let has_message = may_hold_message(receive, origin.class);
        // Boxed so that the tasks of other classes keep no room for it.
        let monitor = (origin.class == ClassName::Realtime)
            .then(|| Box::pin(self.monitor.monitor_tcp_flow(&origin.vehicle, socket)));
        let result = tokio::select! {
            biased;
            result = tcp::relay(socket, send, receive) => result,
            error = wait_until_unreachable(self, origin, socket, slot, has_message) => {
                self.record_attempt(Err(error), origin.class)
            }
            Some(never) = OptionFuture::from(monitor) => match never {},
        };
        if let Err(error) = &result {
            socket.report_dropped_message(self.config.name.as_str(), error);
        }
        result
    }

    /// Looks for the faults of a UDP service that cause no ICMP error.
    pub async fn monitor_udp_flow(
        &self,
        vehicle: &Vehicle,
        class: ClassName,
        socket: &ServiceSocket,
    ) -> Infallible {
        tokio::select! {
            never = self.dialer.probe_hosts() => never,
            never = self.monitor.monitor_udp_flow(vehicle, socket), if class == ClassName::Realtime => never,
        }
    }

    pub async fn connect_udp(self: &Arc<Self>, origin: &Origin) -> Result<ServiceSocket> {
        let build_header = self.create_header_builder(origin);
        let result = ServiceSocket::connect(&self.dialer, &origin.vehicle.name, build_header).await;
        let socket = self.record_attempt(result, origin.class)?;
        check_descriptor(&socket, origin.class.into())
            .inspect_err(|_| self.capacity.record_shortage(origin.class))
            .context(Refusal::SocketLimit)?;
        Ok(socket)
    }

    fn create_header_builder(self: &Arc<Self>, origin: &Origin) -> HeaderBuilder {
        let (service, origin) = (Arc::clone(self), origin.clone());
        Box::new(move |address| service.build_proxy_header(&origin, address))
    }

    /// Empty unless the service has `proxy_protocol` set.
    fn build_proxy_header(&self, origin: &Origin, destination: SocketAddr) -> Result<Vec<u8>> {
        if !self.config.proxy_protocol {
            return Ok(Vec::new());
        }
        let (protocol, name) = (self.config.protocol, &origin.vehicle.name);
        Ok(encode_proxy_header(
            protocol,
            origin.address,
            destination,
            name,
        )?)
    }

    /// A refusal also refuses the later streams of the same backlog, which would otherwise pass this one.
    async fn connect_in_order(
        &self,
        origin: &Origin,
        receive: &impl ByteReceiver,
    ) -> Result<(
        SocketPermit,
        StreamRecord<'_>,
        (Arc<ProgramSocket>, WindowSlot),
    )> {
        let connect = async {
            let permit = origin.vehicle.reserve_socket(origin.class)?;
            let record = self.counters.start_record();
            Ok((permit, record, self.connect_tcp(origin, receive).await?))
        };
        let (order, Some(&ticket)) = (&origin.vehicle.order, origin.ticket.as_deref()) else {
            return connect.await;
        };
        if !order.wait_for_turn(ticket).await {
            let error = anyhow!("an earlier message of the backlog was refused");
            return Err(error.context(Refusal::ServiceNotConnected));
        }
        connect.await.inspect_err(|_| order.record_refusal(ticket))
    }

    async fn connect_tcp(
        &self,
        origin: &Origin,
        receive: &impl ByteReceiver,
    ) -> Result<(Arc<ProgramSocket>, WindowSlot)> {
        let monitor = Arc::clone(&self.monitor);
        let report_overload = move |is_overloaded| monitor.set_overloaded(is_overloaded);
        let (name, priority) = (&origin.vehicle.name, origin.class.into());
        let connection = (self.dialer).connect_tcp(
            name,
            receive.get_position(),
            origin.ticket.is_some(),
            priority,
            report_overload,
        );
        let (socket, slot) = (self.record_attempt(connection.await, origin.class))
            .map_err(Refusal::mark_unconnected)?;
        (origin.vehicle).update_notices(&self.config.name, NoticeHistory::record_connection);
        let header = self.build_proxy_header(origin, slot.address)?;
        let socket = ProgramSocket::for_service(socket, &self.counters);
        socket.write_header(&header)?;
        Ok((socket, slot))
    }

    fn record_attempt<T>(&self, result: std::io::Result<T>, class: ClassName) -> Result<T> {
        if let Some(error) = result.as_ref().err().filter(|error| is_local_limit(error)) {
            // A vehicle's share of the UDP ports says nothing about the room for others.
            if self.config.protocol == Protocol::Tcp || error.raw_os_error().is_some() {
                self.capacity.record_shortage(class);
            }
            return result.context(Refusal::SocketLimit);
        }
        // A UDP socket connects whether or not the service listens.
        if result.is_err() || self.config.protocol == Protocol::Tcp {
            self.record_outcome(result.is_err());
        }
        let ServiceConfig { name, address, .. } = &self.config;
        let result = result.with_context(|| format!("service \"{name}\" at {address}"));
        result.context(Refusal::ServiceUnreachable)
    }
}

/// Whether the client may have written and closed, so that it would not see a reset. A feed with a
/// backlog counts as open, because only a reset moves it to another instance of its service.
fn may_hold_message(receive: &impl ByteReceiver, class: ClassName) -> bool {
    match receive.count_unread_bytes() {
        0 => false,
        MIN_STREAM_WINDOW.. if class != ClassName::Realtime => true,
        _ => receive.has_received_end(),
    }
}

/// The current `[[services]]` list.
pub struct Services {
    list: RwLock<Vec<Arc<Service>>>,
    udp_sources: Arc<UdpSources>,
    udp_preparations: TaskTracker,
    pub notices: Arc<DelayNotices>,
    pub capacity: Arc<CapacityMonitor>,
    pub begun_messages: BegunMessages,
}

impl Services {
    /// An empty list. See [`UdpSources::open`] for `port_partition`.
    pub fn new(state_directory: &Path, port_partition: u16) -> Arc<Self> {
        Arc::new(Self {
            list: RwLock::default(),
            udp_sources: UdpSources::open(state_directory, port_partition),
            udp_preparations: TaskTracker::new(),
            notices: Arc::default(),
            capacity: Arc::default(),
            begun_messages: BegunMessages::default(),
        })
    }

    /// Replaces the list. Open connections continue, and a service that stays keeps its counters.
    pub fn replace<'a>(&self, configs: impl IntoIterator<Item = &'a ServiceConfig>) {
        let services =
            configs
                .into_iter()
                .map(|config| match self.find(&config.name, config.protocol) {
                    Ok(previous) if previous.config == *config => previous,
                    previous => self.create_service(config, previous.ok()),
                });
        let services = services.collect();
        *self.list.write().unwrap() = services;
        let services = self.list.read().unwrap();
        let services = (services.iter()).filter(|each| each.config.protocol == Protocol::Udp);
        (self.udp_sources).set_services(Vec::from_iter(services.clone().filter_map(|service| {
            Some(UdpService {
                port: service.config.address.parse_port()?,
                source_addresses: service.config.source_addresses.clone(),
            })
        })));
        for Service { dialer, .. } in services.map(Arc::as_ref) {
            let task = dialer.clone().prepare_udp();
            match dialer.has_literal_address() {
                true => self.udp_preparations.spawn(task),
                false => tokio::spawn(task),
            };
        }
    }

    /// Waits until the first UDP flows need no sync, or the disk has failed. It waits for no name's lookup.
    pub async fn wait_for_udp_ports(&self) {
        self.udp_preparations.close();
        self.udp_preparations.wait().await;
    }

    fn create_service(
        &self,
        config: &ServiceConfig,
        previous: Option<Arc<Service>>,
    ) -> Arc<Service> {
        let previous_monitor = previous.as_ref().map(|each| &each.monitor);
        Arc::new(Service {
            config: config.clone(),
            monitor: ServiceMonitor::start(config, &self.notices, previous_monitor),
            dialer: ServiceDialer::new(
                &config.address,
                &config.source_addresses,
                &self.udp_sources,
            )
            .with_reply_timeout(config.reply_timeout)
            .with_refusal_count_of(previous.as_ref().map(|each| &each.dialer)),
            counters: previous.map_or_else(Arc::default, |each| Arc::clone(&each.counters)),
            failure: Mutex::default(),
            host_probers: HostProbers::default(),
            capacity: Arc::clone(&self.capacity),
        })
    }

    pub fn find(&self, name: &Name, protocol: Protocol) -> Result<Arc<Service>> {
        let services = self.list.read().unwrap();
        let is_match = |config: &ServiceConfig| config.name == *name && config.protocol == protocol;
        let service = services.iter().find(|service| is_match(&service.config));
        service.cloned().ok_or_else(|| {
            anyhow!("{protocol} service \"{name}\"").context(Refusal::UnknownService)
        })
    }

    /// The services that have recovered from any refusal, and are neither overloaded nor unhealthy.
    pub fn list_available(&self) -> Vec<Name> {
        let services = self.list.read().unwrap();
        let available = services
            .iter()
            .filter(|service| service.check_availability());
        available
            .map(|service| service.config.name.clone())
            .collect()
    }

    pub fn get_status(&self) -> Vec<ServiceStatus> {
        let services = self.list.read().unwrap();
        let describe = |service: &Arc<Service>| ServiceStatus {
            name: service.config.name.clone(),
            protocol: Some(service.config.protocol),
            address: service.config.address.to_string(),
            condition: Some(service.monitor.get_condition()),
            traffic: service.counters.take_snapshot(),
            udp: (service.config.address.parse_port())
                .filter(|_| service.config.protocol == Protocol::Udp)
                .map(|port| service.dialer.get_udp_status(port)),
        };
        services.iter().map(describe).collect()
    }
}
