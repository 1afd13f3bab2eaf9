//! Notices that a service's host no longer acknowledges, which Linux reports only after 15 minutes.
//!
//! `TCP_USER_TIMEOUT` cannot do this, because it also ends a connection whose reader has paused (tcp(7)).
//!
//! Invariant: a reset discards accepted bytes, so before [`OUTAGE_TIMEOUT`] it needs evidence that a new
//! connection would work (journal/backend-outage-reset-a-feed.md).

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use socket2::{SockRef, TcpKeepalive};
use trenza_wire::values::ClassName;

use super::silent_host::HostState;
use super::{Origin, Service};
use crate::relay::dialer::WindowSlot;
use crate::relay::tcp::{ProgramSocket, read_tcp_info};

/// A SYN cookie is valid for at most this long, so no later retransmission completes its handshake.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(120);
/// The least that Linux allows.
const KEEPALIVE_DELAY: Duration = Duration::from_secs(1);
const MAX_CONFIRMATION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A first segment keeps new attempts back only for this long before its next retransmission.
const MAX_RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// A connection whose first segment is later than this counts as open: its host may have failed meanwhile.
const MAX_OPENING_DURATION: Duration = Duration::from_secs(1);
/// How long a connection waits for a silent host that nothing can replace.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);
/// The probes start this many retransmissions before the limit, so that the evidence is ready by then.
const PROBE_LEAD_COUNT: u8 = 2;

/// Also lets the relay continue after its first segment. The caller polls the relay first, so that
/// a segment which is available at once keeps `slot`.
pub fn wait_until_unreachable(
    service: &Service,
    origin: &Origin,
    socket: &ProgramSocket,
    slot: Option<WindowSlot>,
    has_message: bool,
) -> impl Future<Output = io::Error> {
    // A Unix connection is in the accept queue already, and its host cannot fall silent.
    let slot = slot.filter(|_| !socket.stream.is_unix());
    // Boxed so that the task of an idle connection keeps no room for it.
    let confirmation = slot.map(|slot| {
        Box::pin(wait_for_confirmation(
            service,
            origin,
            socket,
            slot,
            has_message,
        ))
    });
    async move {
        if let Some(confirmation) = confirmation
            && let Err(error) = confirmation.await
        {
            return error;
        }
        match socket.stream.is_unix() {
            true => std::future::pending().await,
            false => wait_for_silence(service, origin, socket).await,
        }
    }
}

/// While the service accepts other connections, retransmissions only show that its queue is full.
/// A complete message waits in any case, for as long as its handshake can be completed.
async fn wait_for_confirmation(
    service: &Service,
    origin: &Origin,
    socket: &ProgramSocket,
    mut slot: WindowSlot,
    has_message: bool,
) -> io::Result<()> {
    let (class, open_time) = (origin.class, Instant::now());
    if socket.wait_for_first_segment().now_or_never().is_none() {
        slot.set_held(false);
        slot.release_vehicle();
        tokio::select! {
            () = socket.wait_for_first_segment() => {}
            result = probe_unused_socket(socket) => {
                result?;
                socket.wait_for_first_segment().await;
            }
        }
    }
    let start = Instant::now();
    while !socket.check_confirmation() {
        let info = read_tcp_info(socket.as_raw_fd())?;
        let rto = Duration::from_micros(info.tcpi_rto.into());
        let segment_age = Duration::from_millis(info.tcpi_last_data_sent.into());
        slot.set_held(rto <= segment_age + MAX_RESERVATION_DURATION);
        if !(has_message || slot.is_service_accepting()) || start.elapsed() >= CONFIRMATION_TIMEOUT
        {
            if start - open_time <= MAX_OPENING_DURATION {
                check_retransmissions(&info, class)?;
            } else if needs_probes(&info, class) {
                slot.set_held(false);
                Box::pin(wait_for_acknowledgment(service, origin, socket)).await?;
            }
        }
        tokio::time::sleep(
            (start.elapsed() / 8).min(MAX_CONFIRMATION_CHECK_INTERVAL) + Duration::from_micros(500),
        )
        .await;
    }
    Ok(())
}

/// A service that speaks first never sees a handshake whose last ACK was dropped. Once no segment can
/// complete that any more, a keepalive probe draws its reset. Returns when a byte has passed.
async fn probe_unused_socket(socket: &ProgramSocket) -> io::Result<()> {
    loop {
        tokio::time::sleep(CONFIRMATION_TIMEOUT).await;
        if !socket.is_unused() {
            return Ok(());
        }
        let options = SockRef::from(&socket.stream);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_DELAY))?;
        let _guard = scopeguard::guard((), |()| drop(options.set_keepalive(false)));
        tokio::time::sleep(2 * KEEPALIVE_DELAY).await;
    }
}

async fn wait_for_silence(service: &Service, origin: &Origin, socket: &ProgramSocket) -> io::Error {
    loop {
        tokio::time::sleep(select_limits(origin.class).check_interval).await;
        let result = match read_tcp_info(socket.as_raw_fd()) {
            // Boxed so that the task of an idle connection keeps no room for it.
            Ok(info) if needs_probes(&info, origin.class) => {
                Box::pin(wait_for_acknowledgment(service, origin, socket)).await
            }
            result => result.map(drop),
        };
        if let Err(error) = result {
            return error;
        }
    }
}

async fn wait_for_acknowledgment(
    service: &Service,
    origin: &Origin,
    socket: &ProgramSocket,
) -> io::Result<()> {
    // A closed socket has no peer, and its relay reports why.
    let Ok(address) = socket.stream.peer_addr() else {
        return Ok(());
    };
    let prober = service.find_host_prober(address);
    let (start, mut judge) = (Instant::now(), SilenceJudge::default());
    loop {
        // It is read before the probe, since the alternative may be the same host after its return.
        let has_alternative = service.monitor.has_alternative(&origin.vehicle);
        let state = prober.wait_for_probe().await;
        let info = read_tcp_info(socket.as_raw_fd())?;
        if !needs_probes(&info, origin.class) {
            return Ok(());
        }
        let may_leave = has_alternative || start.elapsed() >= OUTAGE_TIMEOUT;
        if judge.record_probe(state, may_leave, count_retransmissions(&info)) {
            check_retransmissions(&info, origin.class)?;
        }
        if origin.class != ClassName::Realtime {
            tokio::time::sleep(select_limits(origin.class).check_interval / 4).await;
        }
    }
}

#[derive(Default)]
struct SilenceJudge {
    /// The retransmissions at the first and the latest of the probes that the host has answered in a row.
    answered_counts: Option<(u8, u8)>,
}

impl SilenceJudge {
    /// Returns whether a reset is better than waiting, after `count` retransmissions.
    fn record_probe(&mut self, state: HostState, may_leave: bool, count: u8) -> bool {
        let previous = self.answered_counts.take();
        match state {
            HostState::Silent => may_leave,
            HostState::Replaceable => true,
            // A filter may drop only this connection. That shows once a retransmission has been sent to the
            // answering host, and has had the time of one probe for its acknowledgment.
            HostState::Answering => {
                let (first, latest) = previous.unwrap_or((count, count));
                self.answered_counts = Some((first, count));
                latest > first
            }
        }
    }
}

struct Limits {
    check_interval: Duration,
    retransmission_count: u8,
    /// Since the last ACK.
    silence_ms: u32,
}

fn select_limits(class: ClassName) -> Limits {
    // With the least retransmission timeout of 200 ms, 5 retransmissions take over 6 s, and 7 over 25 s.
    let (check_interval_s, retransmission_count, silence_ms) = match class {
        // The time since the last ACK would hide a host that still sends, and repeats its old one.
        ClassName::Realtime => (2, 5, 0),
        _ => (20, 7, 20_000),
    };
    Limits {
        check_interval: Duration::from_secs(check_interval_s),
        retransmission_count,
        silence_ms,
    }
}

/// A segment without a route never leaves, so Linux counts its attempts as unanswered probes.
fn count_retransmissions(info: &libc::tcp_info) -> u8 {
    info.tcpi_retransmits.max(info.tcpi_probes)
}

fn needs_probes(info: &libc::tcp_info, class: ClassName) -> bool {
    count_retransmissions(info) >= select_limits(class).retransmission_count - PROBE_LEAD_COUNT
}

fn check_retransmissions(info: &libc::tcp_info, class: ClassName) -> io::Result<()> {
    let (count, limits) = (count_retransmissions(info), select_limits(class));
    if count >= limits.retransmission_count && info.tcpi_last_ack_recv >= limits.silence_ms {
        let message = format!("no acknowledgment after {count} retransmissions");
        return Err(io::Error::new(ErrorKind::TimedOut, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The host is silent in periods, and acknowledges the first retransmission outside them before the
    /// next probe ends.
    #[test]
    fn no_series_of_outages_resets_a_connection_without_an_alternative() {
        for seed in 0..1000 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut judge, mut count, mut is_silent) = (SilenceJudge::default(), 3, true);
            loop {
                is_silent ^= random.random_bool(0.2);
                let has_retransmitted = random.random_bool(0.2);
                count += u8::from(has_retransmitted);
                let state = [HostState::Answering, HostState::Silent][usize::from(is_silent)];
                assert!(!judge.record_probe(state, false, count), "seed {seed}");
                if has_retransmitted && !is_silent {
                    break;
                }
            }
        }
    }

    #[test]
    fn a_retransmission_that_an_answering_host_ignores_resets_the_connection() {
        let mut judge = SilenceJudge::default();
        let verdicts =
            [4, 4, 5, 5].map(|count| judge.record_probe(HostState::Answering, false, count));
        assert_eq!(verdicts, [false, false, false, true]);
    }
}
