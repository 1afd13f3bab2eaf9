//! The end of the tunnel that holds the sockets to services: a gateway, or a connector.

mod delay_notices;
mod plain;
mod proxy_header;
mod queue_delay;
mod reachability;
mod read_delay;
mod request_monitor;
mod socket_limit;
mod udp_flow;

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures_util::future::OptionFuture;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use self::delay_notices::NoticeHistory;
pub use self::delay_notices::{
    DelayNotice, DelayNotices, MAX_DISCARD_INTERVAL, NOTICE_INTERVAL, NoticeSubscription,
};
pub use self::plain::{PlainStreams, VehicleStreamId};
use self::proxy_header::encode_proxy_header;
use self::queue_delay::QueueDelay;
use self::reachability::wait_until_unreachable;
use self::read_delay::ReadDelay;
use self::request_monitor::{MonitoredHalf, RequestMonitor};
use self::socket_limit::{SocketLimit, SocketPermit};
use crate::config::{ClassName, Name, Protocol, ServiceConfig};
use crate::daemon::descriptors::check_descriptor;
use crate::protocol::Refusal;
use crate::relay::dialer::{ServiceDialer, UdpSources, is_local_limit};
use crate::relay::stream::{ByteReceiver, ByteSender, confirm_stream, wait_for_failure};
use crate::relay::udp::{QueueBudget, ServiceSocket};
use crate::relay::{TrafficCounters, tcp};
use crate::status::ServiceStatus;

/// A service counts as unavailable for this long after a connection to it has failed.
const UNAVAILABLE_DURATION: Duration = Duration::from_secs(10);
/// A connection attempt that takes longer delays its feed.
const MIN_CONNECT_DELAY: Duration = Duration::from_millis(250);
/// A UDP flow that has sent nothing for this time is not delayed by its service.
const FEED_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The limits that all streams of one vehicle share.
pub struct Vehicle {
    pub name: String,
    datagram_budget: QueueBudget,
    sockets: Arc<SocketLimit>,
    /// By service.
    notices: Mutex<HashMap<Name, NoticeHistory>>,
}

impl Vehicle {
    pub fn new(name: &str) -> Arc<Self> {
        Arc::new(Self {
            name: name.to_owned(),
            datagram_budget: QueueBudget::default(),
            sockets: Arc::default(),
            notices: Mutex::default(),
        })
    }

    fn update_notices<T>(&self, service: &Name, update: impl FnOnce(&mut NoticeHistory) -> T) -> T {
        let mut notices = self.notices.lock().unwrap();
        update(notices.entry(service.clone()).or_default())
    }

    fn report_delay(&self, notices: &DelayNotices, service: &Name, delay: Duration) {
        if self.update_notices(service, |history| {
            history.admit_notice(Instant::now(), delay)
        }) {
            notices.publish_notice(&DelayNotice {
                vehicle: self.name.clone(),
                service: service.to_string(),
                delay_ms: delay.as_millis().try_into().unwrap_or(u32::MAX),
            });
        }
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
}

pub struct Service {
    config: ServiceConfig,
    dialer: ServiceDialer,
    pub counters: Arc<TrafficCounters>,
    notices: Arc<DelayNotices>,
    /// When the latest attempt to connect failed, if it did.
    failure_time: Mutex<Option<Instant>>,
}

impl Service {
    /// Connects to the service, and relays both directions to their ends.
    pub async fn relay_tcp(
        &self,
        origin: &Origin,
        send: &mut impl ByteSender,
        receive: &mut impl ByteReceiver,
    ) -> Result<()> {
        confirm_stream(receive, &receive.create_pause_guard()).await?;
        let _permit = origin.vehicle.reserve_socket(origin.class)?;
        let record = self.counters.start_record();
        // Boxed so that the task of an idle connection keeps no room for it.
        let (socket, header_length) = Box::pin(async {
            tokio::select! {
                biased;
                error = wait_for_failure(send, receive) => Err(error),
                result = self.connect_tcp(origin) => result,
                never = self.report_connect_delay(&origin.vehicle),
                    if origin.class == ClassName::Realtime => match never {},
            }
        })
        .await?;
        // The relay closes the socket only as it completes.
        let descriptor = socket.as_raw_fd();
        // Boxed so that the tasks of other classes keep no room for them.
        let monitor = (origin.class == ClassName::Realtime)
            .then(|| ReadDelay::new(&socket, header_length).ok())
            .flatten()
            .map(|delay| Box::new(RequestMonitor::new(self, &origin.vehicle, delay)));
        let monitor = monitor.as_deref();
        let read_delay = monitor.map(|monitor| {
            Box::pin(async move {
                tokio::select! {
                    never = monitor.take_samples() => match never {},
                    error = self.report_read_delay(&origin.vehicle, monitor.delay.clone()) => error,
                }
            })
        });
        let send = &mut MonitoredHalf(send, monitor);
        let receive = &mut MonitoredHalf(receive, monitor);
        let result = tokio::select! {
            biased;
            result = tcp::relay(socket, send, receive, &self.counters) => result,
            error = wait_until_unreachable(descriptor, origin.class) => {
                self.record_attempt(Err(error))
            }
            Some(error) = OptionFuture::from(read_delay) => Err(error.into()),
        };
        if let Some(monitor) = monitor {
            monitor.record_end(result.is_ok());
        }
        record.finish(result)
    }

    /// A program may give up before the attempt does, and then never gets a refusal.
    async fn report_connect_delay(&self, vehicle: &Vehicle) -> Infallible {
        let start = Instant::now();
        tokio::time::sleep(MIN_CONNECT_DELAY).await;
        loop {
            let delay = vehicle.update_notices(&self.config.name, |history| {
                history.record_pending_attempt(Instant::now(), start)
            });
            self.report_delay(vehicle, delay);
            tokio::time::sleep(NOTICE_INTERVAL).await;
        }
    }

    async fn report_read_delay(&self, vehicle: &Vehicle, mut delay: ReadDelay) -> std::io::Error {
        loop {
            tokio::time::sleep(NOTICE_INTERVAL).await;
            match delay.measure_delay(Instant::now()) {
                Ok(Duration::ZERO) => {}
                Ok(delay) => self.report_delay(vehicle, delay),
                Err(error) => return error,
            }
        }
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
            never = self.report_queue_delay(vehicle, socket), if class == ClassName::Realtime => never,
        }
    }

    async fn report_queue_delay(&self, vehicle: &Vehicle, socket: &ServiceSocket) -> Infallible {
        let mut queue_delay = QueueDelay::default();
        loop {
            tokio::time::sleep(queue_delay.choose_interval()).await;
            let addresses = socket.get_active_addresses(FEED_IDLE_TIMEOUT);
            match queue_delay
                .measure_delay(Instant::now(), addresses, || socket.take_sent_datagrams())
            {
                Duration::ZERO => {}
                delay => self.report_delay(vehicle, delay),
            }
        }
    }

    fn report_delay(&self, vehicle: &Vehicle, delay: Duration) {
        vehicle.report_delay(&self.notices, &self.config.name, delay);
    }

    pub async fn connect_udp(self: &Arc<Self>, origin: &Origin) -> Result<ServiceSocket> {
        let (service, header_origin) = (Arc::clone(self), origin.clone());
        let build_header =
            Box::new(move |address| service.build_proxy_header(&header_origin, address));
        let result = ServiceSocket::connect(&self.dialer, &origin.vehicle.name, build_header).await;
        let socket = self.record_attempt(result)?;
        check_descriptor(&socket, origin.class.into()).context(Refusal::SocketLimit)?;
        Ok(socket)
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

    /// Also returns the length of the PROXY header, which it has written.
    async fn connect_tcp(&self, origin: &Origin) -> Result<(TcpStream, usize)> {
        let connection = (self.dialer).connect_tcp(&origin.vehicle.name, origin.class.into());
        let mut socket = self.record_attempt(connection.await)?;
        (origin.vehicle).update_notices(&self.config.name, NoticeHistory::record_connection);
        let header = self.build_proxy_header(origin, socket.peer_addr()?)?;
        socket.write_all(&header).await?;
        Ok((socket, header.len()))
    }

    fn record_attempt<T>(&self, result: std::io::Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(is_local_limit) {
            return result.context(Refusal::SocketLimit);
        }
        // A UDP socket connects whether or not the service listens.
        if result.is_err() || self.config.protocol == Protocol::Tcp {
            *self.failure_time.lock().unwrap() = result.is_err().then(Instant::now);
        }
        let ServiceConfig { name, address, .. } = &self.config;
        let result = result.with_context(|| format!("service \"{name}\" at {address}"));
        result.context(Refusal::ServiceUnreachable)
    }

    fn is_available(&self) -> bool {
        let refusal_time = self.dialer.destinations.get_refusal_time();
        let failure_time = refusal_time.max(*self.failure_time.lock().unwrap());
        failure_time.is_none_or(|time| time.elapsed() >= UNAVAILABLE_DURATION)
    }
}

/// The current `[[services]]` list.
pub struct Services {
    list: RwLock<Vec<Arc<Service>>>,
    udp_sources: Arc<UdpSources>,
    pub notices: Arc<DelayNotices>,
}

impl Services {
    /// An empty list. See [`UdpSources::open`] for `port_partition`.
    pub fn new(state_directory: &Path, port_partition: u16) -> Arc<Self> {
        Arc::new(Self {
            list: RwLock::default(),
            udp_sources: UdpSources::open(state_directory, port_partition),
            notices: Arc::default(),
        })
    }

    /// Replaces the list. Open connections continue, and a service that stays keeps its counters.
    pub fn replace<'a>(&self, configs: impl IntoIterator<Item = &'a ServiceConfig>) {
        let services =
            configs
                .into_iter()
                .map(|config| match self.find(&config.name, config.protocol) {
                    Ok(previous) if previous.config == *config => previous,
                    previous => Arc::new(Service {
                        config: config.clone(),
                        dialer: ServiceDialer::new(
                            &config.address,
                            &config.source_addresses,
                            &self.udp_sources,
                        ),
                        counters: previous
                            .map(|previous| Arc::clone(&previous.counters))
                            .unwrap_or_default(),
                        notices: Arc::clone(&self.notices),
                        failure_time: Mutex::default(),
                    }),
                });
        let services = services.collect();
        *self.list.write().unwrap() = services;
        self.udp_sources.set_service_ports(self.list_udp_ports());
    }

    fn list_udp_ports(&self) -> Vec<u16> {
        let services = self.list.read().unwrap();
        (services.iter())
            .filter(|service| service.config.protocol == Protocol::Udp)
            .filter_map(|service| service.config.address.parse_port())
            .collect()
    }

    pub fn find(&self, name: &Name, protocol: Protocol) -> Result<Arc<Service>> {
        let services = self.list.read().unwrap();
        let is_match = |config: &ServiceConfig| config.name == *name && config.protocol == protocol;
        let service = services.iter().find(|service| is_match(&service.config));
        service.cloned().ok_or_else(|| {
            anyhow!("{protocol} service \"{name}\"").context(Refusal::UnknownService)
        })
    }

    /// The services that have not refused a connection lately.
    pub fn list_available(&self) -> Vec<Name> {
        let services = self.list.read().unwrap();
        let available = services.iter().filter(|service| service.is_available());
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
            traffic: service.counters.take_snapshot(),
            udp: (service.config.address.parse_port())
                .filter(|_| service.config.protocol == Protocol::Udp)
                .map(|port| service.dialer.get_udp_status(port)),
        };
        services.iter().map(describe).collect()
    }
}
