//! Finds the addresses of a UDP service whose hosts have stopped answering
//! (journal/udp-flow-on-a-silent-host.md). A probe is a TCP SYN, which a live host's kernel refuses.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::{sleep_until, timeout};
use trenza_linux::descriptors::Priority;

use super::ServiceDialer;

/// Also the timeout of a probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A host is silent after this many successive rounds in which only others have answered.
const MAX_TIMEOUT_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum ProbeResult {
    Refused,
    /// A program listens on the TCP port, and gets a further probe only while a verdict depends on it.
    Accepted,
    /// The probe has timed out, but a flow has had a reply.
    Replied,
    TimedOut,
    /// An error that says nothing about the host, or that the flows get too.
    Failed,
}

#[derive(Default)]
struct Host {
    has_listener: bool,
    /// Successive timeouts since a refusal. A firewall may drop every probe, which proves nothing.
    timeout_count: Option<u32>,
}

#[derive(Default)]
pub struct HostProbes {
    hosts: HashMap<SocketAddr, Host>,
    round_time: Option<Instant>,
}

impl HostProbes {
    /// Whether `address` counts as [`ProbeResult::Accepted`] without a probe. While another host's
    /// probes time out, only its answer can show that this host's own network works.
    fn skips_probe(&self, address: SocketAddr) -> bool {
        let is_suspect = |host: &Host| matches!(host.timeout_count, Some(1..MAX_TIMEOUT_COUNT));
        (self.hosts.get(&address)).is_some_and(|host| host.has_listener)
            && !self.hosts.values().any(is_suspect)
    }

    /// Returns the addresses that their flows have to leave.
    fn record_round(&mut self, results: &[(SocketAddr, ProbeResult)]) -> Vec<SocketAddr> {
        use ProbeResult::*;
        (self.hosts).retain(|address, _| results.iter().any(|(other, _)| other == address));
        let has_live_host =
            (results.iter()).any(|(_, result)| !matches!(result, TimedOut | Failed));
        let silent = results.iter().filter(|(address, result)| {
            let host = self.hosts.entry(*address).or_default();
            host.has_listener = *result == Accepted;
            host.timeout_count = match result {
                Refused => Some(0),
                Accepted | Replied => None,
                TimedOut if has_live_host => host.timeout_count.map(|count| count + 1),
                TimedOut | Failed => host.timeout_count.and(Some(0)),
            };
            host.timeout_count >= Some(MAX_TIMEOUT_COUNT)
        });
        silent.map(|(address, _)| *address).collect()
    }
}

impl ServiceDialer {
    /// Each UDP flow runs this, and one at a time looks the name up and sends the probes for all.
    pub async fn probe_hosts(&self) -> Infallible {
        if !matches!(&self.target, super::Target::Network(name) if name.parse_literal().is_none()) {
            return std::future::pending().await;
        }
        let mut probes = self.host_probes.lock().await;
        loop {
            if let Some(time) = probes.round_time {
                sleep_until((time + PROBE_INTERVAL).into()).await;
            }
            probes.round_time = Some(Instant::now());
            // Boxed so that the tasks of the other flows keep no room for it.
            Box::pin(self.run_probe_round(&mut probes)).await;
        }
    }

    async fn run_probe_round(&self, probes: &mut HostProbes) {
        // An open flow has to know the name's current addresses at its first error.
        if let Ok(addresses) = self.resolve_addresses().await {
            self.destinations.rank_addresses(Instant::now(), &addresses);
        }
        let addresses = self.destinations.list_probe_targets();
        // An only address gets one probe, so that its silence is evidence once the name has moved.
        if matches!(&addresses[..], [address] if probes.hosts.contains_key(address)) {
            return self.destinations.record_silent_hosts(Instant::now(), &[]);
        }
        let previous = &*probes;
        let results = join_all(addresses.into_iter().map(|address| async move {
            match previous.skips_probe(address) {
                true => (address, ProbeResult::Accepted),
                false => (address, self.send_probe(address).await),
            }
        }));
        let results = results.await;
        (self.destinations).record_silent_hosts(Instant::now(), &probes.record_round(&results));
    }

    async fn send_probe(&self, address: SocketAddr) -> ProbeResult {
        let start = Instant::now();
        match timeout(
            PROBE_INTERVAL,
            self.attempt_tcp("", Priority::Standard, address),
        )
        .await
        {
            Ok(Ok(_)) => ProbeResult::Accepted,
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => ProbeResult::Refused,
            Ok(Err(_)) => ProbeResult::Failed,
            Err(_) if self.destinations.has_reply_since(address, start) => ProbeResult::Replied,
            Err(_) => ProbeResult::TimedOut,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ProbeResult::*;
    use super::*;

    /// Returns the index of the first round after which a host is silent. The last round repeats.
    fn find_silent_round(rounds: &[[ProbeResult; 2]]) -> Option<usize> {
        let mut probes = HostProbes::default();
        let [first, second] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        (0..20).find(|index| {
            let results = rounds[(rounds.len() - 1).min(*index)];
            !(probes.record_round(&[(first, results[0]), (second, results[1])])).is_empty()
        })
    }

    #[test]
    fn a_host_is_silent_only_if_it_has_answered_before_and_another_still_does() {
        let (healthy, silent) = ([Refused; 2], [TimedOut, Refused]);
        assert_eq!(find_silent_round(&[healthy, silent]), Some(3));
        assert_eq!(find_silent_round(&[healthy, silent, silent, healthy]), None);
        assert_eq!(find_silent_round(&[silent]), None);
        assert_eq!(find_silent_round(&[healthy, [TimedOut; 2]]), None);
        assert_eq!(
            find_silent_round(&[healthy, [Replied, Refused], silent]),
            None
        );
    }
}
