//! Probes an address of a service while connections to it get no acknowledgments.
//!
//! Invariant: however many connections wait for an address, it has one probe at a time.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use super::health_probe::{PROBE_TIMEOUT, probe_addresses, probe_port};
use super::monitor::ServiceMonitor;
use super::{Service, ServiceConfig};

/// The least time between the starts of two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum HostState {
    Answering,
    /// It is silent, and another address of the service accepts connections.
    Replaceable,
    Silent,
}

pub(super) type HostProbers = Mutex<HashMap<SocketAddr, Weak<HostProber>>>;

/// It probes while it exists.
pub(super) struct HostProber {
    /// When the latest complete probe started, and its result.
    results: watch::Receiver<Option<(Instant, HostState)>>,
    _task: AbortOnDropHandle<()>,
}

impl HostProber {
    /// Returns the result of the first probe that starts after the call.
    pub(super) async fn wait_for_probe(&self) -> HostState {
        let (now, mut results) = (Instant::now(), self.results.clone());
        let result = results.wait_for(|each| each.is_some_and(|(start, _)| start >= now));
        let result = result.await.ok().and_then(|each| *each);
        result.map_or(HostState::Silent, |(_, state)| state)
    }
}

impl Service {
    pub(super) fn find_host_prober(&self, address: SocketAddr) -> Arc<HostProber> {
        let mut probers = self.host_probers.lock().unwrap();
        probers.retain(|_, prober| prober.strong_count() > 0);
        if let Some(prober) = probers.get(&address).and_then(Weak::upgrade) {
            return prober;
        }
        let (sender, results) = watch::channel(None);
        let (config, monitor) = (self.config.clone(), Arc::clone(&self.monitor));
        let task = tokio::spawn(run_probes(config, monitor, address, sender));
        let _task = AbortOnDropHandle::new(task);
        let prober = Arc::new(HostProber { results, _task });
        probers.insert(address, Arc::downgrade(&prober));
        prober
    }
}

async fn run_probes(
    config: ServiceConfig,
    monitor: Arc<ServiceMonitor>,
    address: SocketAddr,
    results: watch::Sender<Option<(Instant, HostState)>>,
) {
    let mut silence = None;
    loop {
        let start = Instant::now();
        let state = probe_host(&config, address).await;
        if state != HostState::Silent {
            silence = None;
        } else if silence.is_none() {
            let service = config.name.as_str();
            warn!(service, %address, "the service's host does not answer");
            silence = Some(monitor.report_silent_host());
        }
        results.send_replace(Some((start, state)));
        sleep_until(start + PROBE_INTERVAL).await;
    }
}

/// `address` is probed last, so that a host that returns is not taken for another one.
async fn probe_host(config: &ServiceConfig, address: SocketAddr) -> HostState {
    let other = timeout(PROBE_TIMEOUT, probe_addresses(config, Some(address))).await;
    match timeout(PROBE_TIMEOUT, probe_port(config, address)).await {
        Ok(Ok(())) => HostState::Answering,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => HostState::Answering,
        _ if matches!(other, Ok(Ok(()))) => HostState::Replaceable,
        _ => HostState::Silent,
    }
}
