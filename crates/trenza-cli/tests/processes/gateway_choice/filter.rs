//! A UDP relay in front of one gateway that drops the datagrams of selected sources.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};

use tokio::net::UdpSocket;
use tokio::runtime::{Builder, Runtime};

type Predicate = Box<dyn Fn(SocketAddr) -> bool + Send>;

pub struct UplinkFilter {
    pub address: SocketAddr,
    is_blocked: Arc<Mutex<Predicate>>,
    gateway: Arc<Mutex<SocketAddr>>,
    _runtime: Runtime,
}

impl UplinkFilter {
    pub fn start(ip: impl Into<IpAddr>, gateway: SocketAddr) -> Self {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_io()
            .build()
            .unwrap();
        let socket = runtime.block_on(UdpSocket::bind((ip.into(), 0))).unwrap();
        let is_blocked = Arc::new(Mutex::<Predicate>::new(Box::new(|_| false)));
        let address = socket.local_addr().unwrap();
        let gateway = Arc::new(Mutex::new(gateway));
        runtime.spawn(relay_uplink(
            socket.into(),
            gateway.clone(),
            is_blocked.clone(),
        ));
        Self {
            address,
            is_blocked,
            gateway,
            _runtime: runtime,
        }
    }

    /// Sends later datagrams to another gateway, as a balancer does after a source's address has changed.
    pub fn set_gateway(&self, gateway: SocketAddr) {
        *self.gateway.lock().unwrap() = gateway;
    }

    pub fn block_sources(&self, is_blocked: impl Fn(SocketAddr) -> bool + Send + 'static) {
        *self.is_blocked.lock().unwrap() = Box::new(is_blocked);
    }
}

async fn relay_uplink(
    socket: Arc<UdpSocket>,
    gateway: Arc<Mutex<SocketAddr>>,
    is_blocked: Arc<Mutex<Predicate>>,
) {
    let (mut mappings, mut buffer) = (HashMap::new(), [0; 2000]);
    while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
        if is_blocked.lock().unwrap()(source) {
            continue;
        }
        let gateway = *gateway.lock().unwrap();
        let mapping = mappings.entry(source).or_insert_with(|| {
            let mapping = std::net::UdpSocket::bind((gateway.ip(), 0)).unwrap();
            mapping.set_nonblocking(true).unwrap();
            let mapping = Arc::new(UdpSocket::from_std(mapping).unwrap());
            tokio::spawn(relay_downlink(mapping.clone(), socket.clone(), source));
            mapping
        });
        mapping.send_to(&buffer[..length], gateway).await.unwrap();
    }
}

async fn relay_downlink(mapping: Arc<UdpSocket>, socket: Arc<UdpSocket>, source: SocketAddr) {
    let mut buffer = [0; 2000];
    while let Ok(length) = mapping.recv(&mut buffer).await {
        socket.send_to(&buffer[..length], source).await.unwrap();
    }
}
