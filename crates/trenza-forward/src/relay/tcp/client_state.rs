//! Decides whether a client would see a reset (journal/connection-record.md).
//!
//! Invariant: a client is [`Open`](ClientState::Open) only if the kernel says so for one on this host, or if
//! its socket has had an open window and no FIN for several round trips, and no data that a closed client's
//! kernel would send. Flow control hides a FIN, so one look at a socket proves nothing.

use std::time::{Duration, Instant};

use socket2::SockRef;
use trenza_linux::peer_socket::{count_peer_unsent_bytes, is_peer_open};
use trenza_linux::segment_filter::count_dropped_segments;
use trenza_linux::socket::grow_receive_buffer;

use super::input_copy::CopyBudget;
use super::socket::ProgramSocket;

/// Beyond this length, a remote client's message is taken for an endless stream.
pub const MAX_MESSAGE_LENGTH: u64 = 16 << 20;
/// Fewer unread bytes than this cannot close a socket's receive window, unless its buffer has been full.
pub(super) const MIN_BACKLOG_LENGTH: u64 = 15 << 10;
/// An open window is at least this long, since Linux avoids silly windows.
const MIN_WINDOW_LENGTH: u64 = 1024;
/// A check covers this many of the client's round trips, within the limits below.
const ROUND_TRIP_COUNT: u32 = 4;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The interval of reads while the client fills its window.
const READ_INTERVAL: Duration = Duration::from_millis(5);
/// Linux repeats a lost segment within these limits (`TCP_RTO_MIN` and `TCP_RTO_MAX`).
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
/// After bulk data, an idle time must last this long.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(300);
/// A feed that is blocked for less than this gets no larger buffer, which would add to its age.
const MAX_BLOCKED_DURATION: Duration = Duration::from_secs(100);
/// The default maximum of `net.ipv4.tcp_wmem`, which bounds what a closed socket can hold, and a receive buffer.
const MAX_SEND_BUFFER_LENGTH: u64 = (4 << 20) + (256 << 10);
/// Linux keeps a window closed until a sixteenth of the buffer is free (`__tcp_select_window`).
const GROWTH_STEP_LENGTH: u64 = 256 << 10;
/// A growth that has not opened the window is one step larger after this time.
const GROWTH_STEP_INTERVAL: Duration = Duration::from_secs(10);
/// A client that sends in bursts is open if it is idle for a third of this time, without a loss.
const OBSERVATION_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ClientState {
    /// It has not been probed yet, or flow control may hide its FIN.
    Unknown,
    /// It would see a reset, or has nothing to lose.
    Open,
    /// It has written and closed. On another host, a shutdown looks the same. This state is final.
    Closed,
    /// It is on another host, and has sent over [`MAX_MESSAGE_LENGTH`] bytes without a FIN.
    Oversized,
}

impl ClientState {
    /// Whether a failure may end the connection although no service has seen its bytes.
    pub fn permits_reset(self) -> bool {
        matches!(self, Self::Open | Self::Oversized)
    }
}

/// What a socket has received so far.
#[derive(Clone, Copy, Default)]
struct Arrivals {
    length: u64,
    segment_count: u32,
    out_of_order_count: u32,
}

/// Finds the periods in which a remote client's kernel has had nothing to send.
struct IdleDetector {
    previous: (Instant, Arrivals),
    /// Whether the socket has had a backlog. Linux can then close its window after a few segments.
    has_small_window: bool,
    /// When the client last sent as fast as it could, or its window was closed.
    busy_time: Option<Instant>,
    /// Since when no segment was lost, and the idle part of that time.
    observation: (Instant, Duration),
}

impl IdleDetector {
    fn new(now: Instant, arrivals: Arrivals, busy_time: Option<Instant>) -> Self {
        Self {
            previous: (now, arrivals),
            has_small_window: busy_time.is_some(),
            busy_time,
            observation: (now, Duration::ZERO),
        }
    }

    /// Returns whether the client is open. `was_window_open` applies to the time since the previous call.
    fn handle_check(
        &mut self,
        now: Instant,
        arrivals: Arrivals,
        segment_length: u64,
        was_window_open: bool,
    ) -> bool {
        let (previous_time, previous) = std::mem::replace(&mut self.previous, (now, arrivals));
        let length = arrivals.length - previous.length;
        let segment_count = arrivals.segment_count.wrapping_sub(previous.segment_count);
        let has_loss = arrivals.out_of_order_count != previous.out_of_order_count;
        // A kernel with a backlog fills every segment, except the one with its FIN or at the window's end.
        let full_count = u64::from(segment_count.saturating_sub(self.has_small_window.into()));
        let has_short_write = length < MIN_WINDOW_LENGTH
            || length < (full_count * segment_length).min(MIN_BACKLOG_LENGTH);
        let is_idle = was_window_open && !has_loss && has_short_write;
        if has_loss {
            self.observation = (now, Duration::ZERO);
        }
        if !is_idle {
            self.busy_time = Some(now);
            return false;
        }
        self.observation.1 += now - previous_time;
        let (start, idle_duration) = self.observation;
        (self.busy_time).is_none_or(|time| now - time >= RETRANSMISSION_DELAY)
            || (now - start >= OBSERVATION_DURATION && 3 * idle_duration >= now - start)
    }
}

impl ProgramSocket {
    /// The result of the latest [`probe_client`](Self::probe_client).
    pub fn get_client_state(&self) -> ClientState {
        self.inspect(|each| each.client_state)
    }

    pub async fn wait_for_client_state(&self, predicate: impl Fn(ClientState) -> bool) {
        self.wait_until(|each| predicate(each.client_state)).await;
    }

    /// Finds the present state of the client. With a `budget`, it reads a remote client's backlog into
    /// the input copy, so that a FIN can follow.
    pub async fn probe_client(&self, budget: Option<&CopyBudget>) -> ClientState {
        if self.get_client_state() == ClientState::Closed {
            return ClientState::Closed;
        }
        let addresses = (self.stream.local_addr().ok()).zip(self.stream.peer_addr().ok());
        let state = match addresses.and_then(|(local, peer)| is_peer_open(local, peer)) {
            Some(true) => ClientState::Open,
            Some(false) => self.classify_closed_client(),
            None => self.observe_remote_client(budget).await,
        };
        self.update(|each| {
            if each.client_state != ClientState::Closed {
                each.client_state = state;
            }
            each.client_state
        })
    }

    /// What a client on this host has written, and flow control holds back.
    pub fn count_withheld_bytes(&self) -> Option<u64> {
        count_peer_unsent_bytes(
            self.stream.local_addr().ok()?,
            self.stream.peer_addr().ok()?,
        )
    }

    /// Makes room in the kernel for more of a message that flow control has held back for long. The client's
    /// kernel discards a closed socket after 4 to 6 minutes of that (`tcp_orphan_retries`). Each step restarts
    /// that time, which matters where `net.ipv4.tcp_rmem` leaves no room for the whole message.
    pub fn unblock_closed_client(&self) {
        if self.is_long_blocked() && !self.has_fin() {
            let delay = self.measure_data_age().saturating_sub(MAX_BLOCKED_DURATION);
            let step_count = 1 + delay.as_secs() / GROWTH_STEP_INTERVAL.as_secs();
            let length = self.count_unread_bytes() + step_count * GROWTH_STEP_LENGTH;
            let length = length.min(MAX_SEND_BUFFER_LENGTH) as libc::c_int;
            // After a failure the message only waits as before.
            let _ = grow_receive_buffer(&SockRef::from(&self.stream), length);
        }
    }

    fn measure_data_age(&self) -> Duration {
        Duration::from_millis(
            self.read_info()
                .map_or(0, |info| info.tcpi_last_data_recv)
                .into(),
        )
    }

    fn is_long_blocked(&self) -> bool {
        self.measure_data_age() >= MAX_BLOCKED_DURATION && self.count_unread_bytes() > 0
    }

    fn classify_closed_client(&self) -> ClientState {
        match self.count_received_bytes() {
            0 => ClientState::Open,
            _ => ClientState::Closed,
        }
    }

    /// If the client has tried to send into a closed window, and nothing has arrived since, returns when its
    /// kernel will have tried again. Its timer has backed off, and a window update need not restart it.
    fn estimate_resumption_time(&self, now: Instant, info: &libc::tcp_info) -> Option<Instant> {
        let backlog_time = self.inspect(|each| each.backlog_time)?;
        let data_age = Duration::from_millis(info.tcpi_last_data_recv.into());
        let blocked_duration = data_age.saturating_sub(now.saturating_duration_since(backlog_time));
        (blocked_duration >= MIN_RETRANSMISSION_TIMEOUT
            && count_dropped_segments(&self.stream).map_or(true, |count| count > 0))
        .then(|| {
            backlog_time + RETRANSMISSION_DELAY + blocked_duration.min(MAX_RETRANSMISSION_TIMEOUT)
        })
    }

    async fn observe_remote_client(&self, budget: Option<&CopyBudget>) -> ClientState {
        let (start, mut detector, mut reader) = (Instant::now(), None::<IdleDetector>, None);
        let mut was_window_open = true;
        loop {
            if self.has_fin() {
                return self.classify_closed_client();
            }
            let is_reset = self.inspect(|each| each.inbound.is_reset());
            let Some(info) = self.read_info().filter(|_| !is_reset) else {
                // The reset may come from a kernel that has given up a closed socket.
                return match self.is_long_blocked() {
                    true => self.get_client_state(),
                    false => ClientState::Open,
                };
            };
            let arrivals = Arrivals {
                length: info.tcpi_bytes_received,
                segment_count: info.tcpi_data_segs_in,
                out_of_order_count: info.tcpi_rcv_ooopack,
            };
            let (now, unread_length) = (Instant::now(), self.count_unread_bytes());
            let has_backlog = unread_length >= MIN_BACKLOG_LENGTH;
            let backlog_time = self.update(|each| {
                each.backlog_time = has_backlog.then_some(now).or(each.backlog_time);
                each.backlog_time
            });
            if let Some(detector) = &mut detector {
                detector.has_small_window |= has_backlog;
                let (segment_length, is_open) = (info.tcpi_snd_mss.into(), !has_backlog);
                if detector.handle_check(now, arrivals, segment_length, was_window_open && is_open)
                {
                    if self.estimate_resumption_time(now, &info) > Some(now) {
                        return ClientState::Unknown;
                    }
                    self.update(|each| each.backlog_time = None);
                    return ClientState::Open;
                }
            } else {
                detector = Some(IdleDetector::new(now, arrivals, backlog_time));
            }
            if self.count_copied_bytes() as u64 > MAX_MESSAGE_LENGTH {
                return ClientState::Oversized;
            }
            // After a backlog, only an empty socket is known to have an open window.
            let is_readable = unread_length > 0 && backlog_time.is_some();
            reader = reader.or_else(|| budget.filter(|_| is_readable)?.try_start_reading());
            let is_blocked =
                is_readable && !reader.as_ref().is_some_and(|each| self.read_ahead(each));
            let is_overdue = reader.is_none() && now - start > 2 * OBSERVATION_DURATION;
            if is_overdue || (is_blocked && (has_backlog || !was_window_open)) {
                return ClientState::Unknown;
            }
            was_window_open = !has_backlog && !is_blocked;
            let interval = ROUND_TRIP_COUNT * Duration::from_micros(info.tcpi_rtt.into());
            tokio::time::sleep(match has_backlog {
                true => READ_INTERVAL,
                false => interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL),
            })
            .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SEGMENT_LENGTH: u64 = 1448;

    /// Returns the number of checks until the client counts as open. `send` gets the index of each check.
    fn count_checks(mut send: impl FnMut(u32, &mut Arrivals)) -> Option<u32> {
        let (start, mut arrivals) = (Instant::now(), Arrivals::default());
        let mut detector = IdleDetector::new(start, arrivals, Some(start));
        (1..1000).find(|index| {
            send(*index, &mut arrivals);
            let now = start + *index * MIN_CHECK_INTERVAL;
            detector.handle_check(now, arrivals, SEGMENT_LENGTH, true)
        })
    }

    fn add_bytes(arrivals: &mut Arrivals, length: u64) {
        arrivals.length += length;
        arrivals.segment_count += length.div_ceil(SEGMENT_LENGTH) as u32;
    }

    /// Its kernel fills a window of any length, and pauses for a retransmission timeout after a loss.
    #[test]
    fn a_closed_client_never_counts_as_open() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let (max_count, mut pause_end) = (random.random_range(1..200), 0);
            let check_count = count_checks(|index, arrivals| {
                if index < pause_end {
                    return;
                }
                add_bytes(
                    arrivals,
                    random.random_range(MIN_WINDOW_LENGTH..=max_count * SEGMENT_LENGTH),
                );
                if random.random_ratio(1, 20) {
                    arrivals.out_of_order_count += 1;
                    pause_end = index + random.random_range(0..13);
                }
            });
            assert_eq!(check_count, None, "seed {seed}");
        }
    }

    #[test]
    fn a_client_that_writes_periodically_counts_as_open() {
        for (length, write_count, period, max_check_count) in
            [(200, 1, 1, 15), (1000, 5, 1, 15), (65_536, 1, 6, 102)]
        {
            let check_count = count_checks(|index, arrivals| {
                let write_count = write_count * u32::from(index % period == 0);
                (0..write_count).for_each(|_| add_bytes(arrivals, length));
            });
            assert!(check_count.unwrap() <= max_check_count, "length {length}");
        }
    }
}
