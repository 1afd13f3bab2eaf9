//! A vehicle whose feed has timestamps, so that its true age is known at the service.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use serde_json::Value;
use toml::toml;
use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{LinkSpec, Service, Testbed, TestbedConfig, wait_for};

use crate::operations::*;
use crate::support::PROGRAM;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_LENGTH: usize = 400;

#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub is_udp: bool,
    pub has_connector: bool,
}

impl Route {
    pub const DIRECT_TCP: Self = Self::new(false, false);
    pub const CONNECTOR_TCP: Self = Self::new(false, true);

    pub const fn new(is_udp: bool, has_connector: bool) -> Self {
        Self {
            is_udp,
            has_connector,
        }
    }
}

/// A thread that is stopped and joined on drop.
pub struct Task(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Task {
    pub fn spawn(interval: Duration, mut step: impl FnMut() + Send + 'static) -> Self {
        let is_stopped = Arc::<AtomicBool>::default();
        let flag = Arc::clone(&is_stopped);
        let thread = thread::spawn(move || {
            while !flag.load(Relaxed) {
                step();
                sleep(interval);
            }
        });
        Self(is_stopped, Some(thread))
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
        let _ = self.1.take().map(JoinHandle::join);
    }
}

/// The time of the newest sample at the service, and the feed's greatest age before an arrival.
struct Arrivals {
    start: Instant,
    newest: Instant,
    max_age: Duration,
}

impl Arrivals {
    fn record_sample(&mut self, sample: &[u8]) {
        let time_us = u64::from_be_bytes(*sample.first_chunk().unwrap());
        self.max_age = self.max_age.max(self.newest.elapsed());
        self.newest = (self.start + Duration::from_micros(time_us)).max(self.newest);
    }
}

/// Two gateways, and a vehicle with two links. The monitor reconnects after each reset.
pub struct MeasuredFeed {
    pub monitor: Option<Task>,
    pub service: Option<Task>,
    pub testbed: Testbed,
    pub route: Route,
    /// While it is set, the service keeps its sockets and reads nothing.
    pub is_service_hung: Arc<AtomicBool>,
    arrivals: Arc<Mutex<Arrivals>>,
}

impl MeasuredFeed {
    pub fn start(route: Route, seed: u64, configure: impl FnOnce(&mut Testbed)) -> Self {
        let config = TestbedConfig {
            program: PROGRAM.into(),
            gateway_count: 2,
            vehicle_count: 1,
            links: LinkSpec::list_vehicle_links(0.0)[..2].to_vec(),
            seed,
        };
        let mut testbed = Testbed::new(config).unwrap();
        testbed.configure_peers().unwrap();
        let format_address = |port| SocketAddr::from((testbed.ip(), port)).to_string();
        let protocol = if route.is_udp { "udp" } else { "tcp" };
        let mut forward = toml! { service = "feed" class = "realtime" };
        forward.insert(format!("{protocol}_listen"), format_address(30001).into());
        forward.extend(route.is_udp.then(|| ("deadline_ms".into(), 500.into())));
        let mut service = toml! { name = "feed" };
        service.insert(protocol.into(), format_address(30002).into());
        if route.is_udp {
            service.extend(toml! { source_addresses = [(testbed.ip().to_string())] });
        }
        let agent_config = toml! { metrics_listen = (format_address(30000)) forwards = [forward] };
        testbed.agents[0].remove_config_key("forwards").unwrap();
        testbed.agents[0].merge_config(agent_config).unwrap();
        let mut hosts = &mut testbed.gateways;
        if route.has_connector {
            testbed.add_connectors(1).unwrap();
            testbed.add_connector_service("feed").unwrap();
            hosts = &mut testbed.connectors;
        }
        for host in hosts {
            (host.merge_config(toml! { services = [(service.clone())] })).unwrap();
        }
        configure(&mut testbed);
        testbed.start().unwrap();
        let start = Instant::now();
        let arrivals = Arrivals {
            start,
            newest: start,
            max_age: Duration::ZERO,
        };
        let mut feed = Self {
            monitor: None,
            service: None,
            testbed,
            route,
            is_service_hung: Arc::default(),
            arrivals: Arc::new(Mutex::new(arrivals)),
        };
        feed.start_service();
        feed.start_monitor();
        feed.wait_until_healthy();
        feed
    }

    fn start_monitor(&mut self) {
        let (start, is_udp) = (self.arrivals.lock().unwrap().start, self.route.is_udp);
        let address = SocketAddr::from((self.testbed.ip(), 30001));
        let (udp, mut tcp) = (UdpSocket::bind((address.ip(), 0)).unwrap(), None);
        self.monitor = Some(Task::spawn(SAMPLE_INTERVAL, move || {
            let mut sample = [0; SAMPLE_LENGTH];
            sample[..8].copy_from_slice(&(start.elapsed().as_micros() as u64).to_be_bytes());
            if is_udp {
                return drop(udp.send_to(&sample, address));
            }
            tcp = tcp.take().or_else(|| TcpStream::connect(address).ok());
            tcp.take_if(|socket| {
                socket.set_nodelay(true).is_err() || socket.write_all(&sample).is_err()
            });
        }));
    }

    /// A child process of another test holds a copy of the previous listener until its `exec`.
    pub fn bind_service_listener(&self) -> TcpListener {
        let bind_listener = || Ok(TcpListener::bind((self.testbed.ip(), 30002)).ok());
        wait_for("a free port", bind_listener).unwrap()
    }

    pub fn start_service(&mut self) {
        let (address, arrivals) = ((self.testbed.ip(), 30002), Arc::clone(&self.arrivals));
        let record_sample = move |sample: &[u8]| arrivals.lock().unwrap().record_sample(sample);
        let mut buffer = [0; SAMPLE_LENGTH];
        let is_hung = Arc::clone(&self.is_service_hung);
        self.service = Some(if self.route.is_udp {
            let socket = UdpSocket::bind(address).unwrap();
            socket.set_nonblocking(true).unwrap();
            Task::spawn(SAMPLE_INTERVAL / 2, move || {
                while !is_hung.load(Relaxed) && socket.recv(&mut buffer).is_ok() {
                    record_sample(&buffer);
                }
            })
        } else {
            let (listener, mut sockets) = (self.bind_service_listener(), Vec::new());
            listener.set_nonblocking(true).unwrap();
            Task::spawn(SAMPLE_INTERVAL / 2, move || {
                if is_hung.load(Relaxed) {
                    return;
                }
                sockets.extend(listener.accept().map(|(socket, _)| (socket, Vec::new())));
                for (socket, input) in &mut sockets {
                    socket.set_nonblocking(true).unwrap();
                    // A part of a sample that stayed in the socket would count as unread.
                    let _ = socket.read_to_end(input);
                    input.chunks_exact(SAMPLE_LENGTH).for_each(&record_sample);
                    input.drain(..input.len() - input.len() % SAMPLE_LENGTH);
                }
            })
        });
    }

    pub fn get_age(&self) -> Duration {
        self.arrivals.lock().unwrap().newest.elapsed()
    }

    /// The greatest age since the previous call.
    pub fn take_max_age(&self) -> Duration {
        let max_age = std::mem::take(&mut self.arrivals.lock().unwrap().max_age);
        max_age.max(self.get_age())
    }

    pub fn get_vehicle(&self, gateway_index: usize) -> Value {
        let address = self.testbed.get_gateway_address(gateway_index);
        let mut page: Value = serde_json::from_str(&get_http(address, "/fleet.json").1).unwrap();
        page["vehicles"]
            .get_mut(0)
            .map(Value::take)
            .unwrap_or_default()
    }

    /// The number of stalls in a report that the agent makes after this call.
    pub fn count_stalls(&self) -> u64 {
        let start_ms = get_status(&self.testbed.gateways[0])["time_ms"].as_i64();
        let mut vehicle = Value::Null;
        wait_until("a new report", || {
            sleep(4 * SAMPLE_INTERVAL);
            vehicle = self.get_vehicle(0);
            vehicle["report_time_ms"].as_i64() > start_ms
        });
        vehicle["report"]["stall_count"].as_u64().unwrap()
    }

    pub fn find_gateway(&self) -> usize {
        // The feed's forward is the first, like the testbed's own `monitor`.
        self.testbed.find_gateway(0, Service::Monitor).unwrap()
    }

    pub fn is_agent_ready(&self) -> bool {
        get_http((self.testbed.ip(), 30000).into(), "/readyz").0 == 200
    }

    pub fn wait_until_healthy(&self) {
        wait_until("a timely feed", || {
            self.get_age() < Duration::from_millis(500) && self.is_agent_ready()
        });
        for index in 0..2 {
            self.wait_for_vehicle(index, |vehicle| {
                // A link that has failed is probed more and more rarely.
                (vehicle["state"] == "healthy" || vehicle["state"] == "degraded")
                    && vehicle["report"]["feed"]["age_ms"].is_u64()
            });
        }
    }

    #[track_caller]
    pub fn wait_for_vehicle(&self, index: usize, predicate: impl Fn(&Value) -> bool) -> Value {
        let mut vehicle = Value::Null;
        let result = wait_for("a vehicle's state", || {
            sleep(SAMPLE_INTERVAL);
            vehicle = self.get_vehicle(index);
            Ok(predicate(&vehicle).then_some(()))
        });
        assert!(result.is_ok(), "{vehicle:#}");
        vehicle
    }

    pub fn set_outages(&mut self, directions: &[Direction]) {
        crate::support::set_outages(&mut self.testbed, &[0, 1], directions);
    }

    pub fn set_uplink_rate(&self, rate: u64) {
        let config = LinkConfig::new(rate, 10_000_000, Duration::from_millis(50));
        for link_index in 0..2 {
            (self.testbed.network).update_link(0, link_index, |link, now| {
                link.set_config(now, config.clone())
            });
        }
    }
}
