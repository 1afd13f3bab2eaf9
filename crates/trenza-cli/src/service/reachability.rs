//! Notices that a service's host no longer acknowledges, which Linux reports only after 15 minutes.
//!
//! `TCP_USER_TIMEOUT` cannot do this, because it also ends a connection whose reader has paused (tcp(7)).

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

use crate::config::ClassName;
use crate::relay::tcp::{ProgramSocket, read_tcp_info};

pub async fn wait_until_unreachable(socket: &ProgramSocket, class: ClassName) -> io::Error {
    socket.wait_for_first_segment().await;
    let wait_for_confirmation = async {
        while !socket.check_confirmation() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_confirmation => wait_for_silence(socket, class).await,
        error = wait_for_silence(socket, class) => error,
    }
}

async fn wait_for_silence(socket: &ProgramSocket, class: ClassName) -> io::Error {
    // With the least retransmission timeout of 200 ms, 5 retransmissions take over 6 s, and 7 over 25 s.
    let (check_interval_s, min_count, min_silence_ms) = match class {
        // The time since the last ACK would hide a host that still sends, and repeats its old one.
        ClassName::Realtime => (2, 5, 0),
        _ => (20, 7, 20_000),
    };
    loop {
        tokio::time::sleep(Duration::from_secs(check_interval_s)).await;
        let info = match read_tcp_info(socket.as_raw_fd()) {
            Ok(info) => info,
            Err(error) => return error,
        };
        // A segment without a route never leaves, so Linux counts its attempts as unanswered probes.
        let count = info.tcpi_retransmits.max(info.tcpi_probes);
        if count >= min_count && info.tcpi_last_ack_recv >= min_silence_ms {
            let message = format!("no acknowledgment after {count} retransmissions");
            return io::Error::new(ErrorKind::TimedOut, message);
        }
    }
}
