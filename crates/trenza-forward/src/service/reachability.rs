//! Notices that a service's host no longer acknowledges, which Linux reports only after 15 minutes.
//!
//! `TCP_USER_TIMEOUT` cannot do this, because it also ends a connection whose reader has paused (tcp(7)).

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use trenza_wire::values::ClassName;

use crate::relay::dialer::WindowSlot;
use crate::relay::tcp::{ProgramSocket, read_tcp_info};

/// A SYN cookie is valid for at most this long, so no later retransmission completes its handshake.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_CONFIRMATION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A first segment keeps new attempts back only for this long before its next retransmission.
const MAX_RESERVATION_DURATION: Duration = Duration::from_secs(2);

/// Also lets the relay continue after its first segment. The caller polls the relay first, so that
/// a segment which is available at once keeps `slot`.
pub fn wait_until_unreachable(
    socket: &ProgramSocket,
    slot: Option<WindowSlot>,
    class: ClassName,
    has_message: bool,
) -> impl Future<Output = io::Error> {
    // A Unix connection is in the accept queue already, and its host cannot fall silent.
    let slot = slot.filter(|_| !socket.stream.is_unix());
    // Boxed so that the task of an idle connection keeps no room for it.
    let confirmation =
        slot.map(|slot| Box::pin(wait_for_confirmation(socket, slot, class, has_message)));
    async move {
        if let Some(confirmation) = confirmation
            && let Err(error) = confirmation.await
        {
            return error;
        }
        match socket.stream.is_unix() {
            true => std::future::pending().await,
            false => wait_for_silence(socket, class).await,
        }
    }
}

/// While the service accepts other connections, retransmissions only show that its queue is full.
/// A complete message waits in any case, for as long as its handshake can be completed.
async fn wait_for_confirmation(
    socket: &ProgramSocket,
    mut slot: WindowSlot,
    class: ClassName,
    has_message: bool,
) -> io::Result<()> {
    if socket.wait_for_first_segment().now_or_never().is_none() {
        slot.set_held(false);
        slot.release_vehicle();
        socket.wait_for_first_segment().await;
    }
    let start = Instant::now();
    while !socket.check_confirmation() {
        let info = read_tcp_info(socket.as_raw_fd())?;
        let rto = Duration::from_micros(info.tcpi_rto.into());
        let segment_age = Duration::from_millis(info.tcpi_last_data_sent.into());
        slot.set_held(rto <= segment_age + MAX_RESERVATION_DURATION);
        if !(has_message || slot.is_service_accepting()) || start.elapsed() >= CONFIRMATION_TIMEOUT
        {
            check_retransmissions(&info, class)?;
        }
        tokio::time::sleep(
            (start.elapsed() / 8).min(MAX_CONFIRMATION_CHECK_INTERVAL) + Duration::from_micros(500),
        )
        .await;
    }
    Ok(())
}

async fn wait_for_silence(socket: &ProgramSocket, class: ClassName) -> io::Error {
    let check_interval_s = if class == ClassName::Realtime { 2 } else { 20 };
    loop {
        tokio::time::sleep(Duration::from_secs(check_interval_s)).await;
        let info = read_tcp_info(socket.as_raw_fd());
        if let Err(error) = info.and_then(|info| check_retransmissions(&info, class)) {
            return error;
        }
    }
}

fn check_retransmissions(info: &libc::tcp_info, class: ClassName) -> io::Result<()> {
    // With the least retransmission timeout of 200 ms, 5 retransmissions take over 6 s, and 7 over 25 s.
    let (min_count, min_silence_ms) = match class {
        // The time since the last ACK would hide a host that still sends, and repeats its old one.
        ClassName::Realtime => (5, 0),
        _ => (7, 20_000),
    };
    // A segment without a route never leaves, so Linux counts its attempts as unanswered probes.
    let count = info.tcpi_retransmits.max(info.tcpi_probes);
    if count >= min_count && info.tcpi_last_ack_recv >= min_silence_ms {
        let message = format!("no acknowledgment after {count} retransmissions");
        return Err(io::Error::new(ErrorKind::TimedOut, message));
    }
    Ok(())
}
