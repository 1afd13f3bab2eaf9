//! What the status says about a UDP service, beyond its traffic.
//!
//! Invariant: each cause of missing datagrams that only an operator can remove has a warning.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tracing::warn;
use trenza_wire::status::UdpStatus;

use super::ServiceDialer;
use crate::relay::TrafficCounters;

/// The utilization of the source ports from which the status warns. Flows are refused at 1.
const WARNING_UTILIZATION: f64 = 0.5;
/// How long the status shows a fault after its latest occurrence.
const WARNING_DURATION: Duration = Duration::from_secs(600);
/// A fault can recur with every datagram.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Counts one kind of fault, and keeps a recent description of it.
#[derive(Default)]
pub struct FaultRecord {
    count: Arc<AtomicU64>,
    latest: Mutex<Option<(Instant, String)>>,
}

impl FaultRecord {
    pub fn record_fault(&self, describe: impl FnOnce() -> String) {
        self.count.fetch_add(1, Relaxed);
        let latest = &mut *self.latest.lock().unwrap();
        if (latest.as_ref()).is_none_or(|(time, _)| time.elapsed() >= LOG_INTERVAL) {
            let (_, description) = latest.insert((Instant::now(), describe()));
            warn!("{description}");
        }
    }

    fn get_count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    fn get_warning(&self) -> Option<String> {
        let (time, description) = self.latest.lock().unwrap().clone()?;
        (time.elapsed() < WARNING_DURATION).then_some(description)
    }
}

impl ServiceDialer {
    /// Makes a new dialer continue the count of the one that a reload replaces with it.
    pub fn with_refusal_count_of(mut self, previous: Option<&Self>) -> Self {
        if let Some((sources, previous)) = Arc::get_mut(&mut self.sources).zip(previous) {
            sources.refused_flows.count = Arc::clone(&previous.sources.refused_flows.count);
        }
        self
    }

    /// Records a datagram that `sender` has sent to a flow whose service is at `service`.
    pub fn record_foreign_reply(
        &self,
        service: SocketAddr,
        sender: SocketAddr,
        counters: &TrafficCounters,
    ) {
        // Another service may still send to an earlier flow that had this source port.
        if self.sources.udp.is_service_port(sender.port()) {
            return;
        }
        counters.record_dropped_datagrams(1);
        self.sources.foreign_replies.record_fault(|| {
            format!(
                "dropped a reply from {sender}, which is another port than that of the UDP service \
                 {service}; a forward cannot carry a protocol that changes ports, such as TFTP"
            )
        });
    }

    /// Records a datagram from `service` that may be for another vehicle.
    pub fn record_withheld_reply(&self, service: SocketAddr, counters: &TrafficCounters) {
        counters.record_dropped_datagrams(1);
        self.sources.withheld_replies.record_fault(|| {
            format!(
                "dropped a reply from {service}, which may be for a vehicle of the previous boot, \
                 because state_directory could not record its flow's source port"
            )
        });
    }

    pub fn get_udp_status(&self, service_port: u16) -> UdpStatus {
        let sources = &self.sources;
        let usage = sources.measure_udp_usage(service_port);
        let mut warnings = sources.udp.list_warnings(service_port);
        if usage.utilization >= WARNING_UTILIZATION {
            warnings.push(format!(
                "UDP source ports are at {:.0}% of the limit at which flows are refused; add source_addresses",
                100.0 * usage.utilization
            ));
        }
        warnings.extend(sources.refused_flows.get_warning());
        warnings.extend(sources.foreign_replies.get_warning());
        warnings.extend(sources.withheld_replies.get_warning());
        UdpStatus {
            source_port_count: usage.port_count,
            owned_source_port_count: usage.owned_count,
            source_port_utilization: usage.utilization,
            refused_flow_count: sources.refused_flows.get_count(),
            warnings,
        }
    }
}
