//! What all sockets of a UDP service have learned about its addresses
//! (journal/udp-refusal-evidence-per-socket.md). Missing replies are no evidence, since a flow may
//! be one-way, unless the service has a `reply_timeout` (journal/udp-moves-without-a-fault.md).

use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A service that refuses datagrams for less time, as in a restart, keeps its flows.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long after an address's last error flows may move back to it.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long the refusal of an address that the name no longer lists is kept for its open flows.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(600);
/// The `reply_timeout` runs from this unanswered send, so that one lost datagram moves nothing.
const MIN_UNANSWERED_COUNT: u32 = 3;
/// How long flows do not move to an address whose replies have timed out. Each move takes a source
/// port, and the previous one is reusable after this time.
const REPLY_RETRY_DELAY: Duration = Duration::from_secs(120);

/// The addresses of a service, best first.
#[derive(Default)]
pub struct Destinations {
    list: Mutex<Vec<Destination>>,
    /// False for a single address without errors, whose flows then do not lock `list`.
    is_monitored: AtomicBool,
    /// The time of the latest error at which every address had refused for [`REFUSAL_TIMEOUT`].
    refusal_time: Mutex<Option<Instant>>,
    /// The time within which the service answers, if its configuration states one.
    reply_timeout: Option<Duration>,
}

struct Destination {
    address: SocketAddr,
    /// Whether the latest attempt to open a socket to it has failed.
    is_unusable: bool,
    /// Whether the name had it at the latest lookup.
    is_listed: bool,
    refusal: Option<RefusalPeriod>,
    reply_time: Option<Instant>,
    /// The end of the latest round of probes, if that has found its host silent.
    silence_time: Option<Instant>,
    socket_count: usize,
    /// The sends since the latest reply or `reply_timeout`.
    unanswered_count: u32,
    reply_deadline: Option<Instant>,
    /// When `reply_timeout` last expired, unless a reply has arrived since.
    reply_timeout_time: Option<Instant>,
}

/// It ends at a reply, or when a send has caused no error for `error_interval`.
#[derive(Clone, Copy)]
struct RefusalPeriod {
    start: Instant,
    last_error: Instant,
    error_interval: Duration,
    /// The first send after `last_error`.
    next_send: Option<Instant>,
}

/// The sends and replies of one socket.
pub struct SocketHistory {
    pub address: SocketAddr,
    first_send: Option<Instant>,
    /// The latest send, or the latest decision to stay. Earlier errors have been acted on.
    check_time: Instant,
    has_reply: bool,
}

/// What a flow has to do before its next send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Stay,
    Move,
    /// Every address refuses.
    Fail,
}

impl Destination {
    /// Whether a new socket could use it.
    fn is_usable(&self) -> bool {
        self.is_listed && !self.is_unusable
    }

    /// Whether a flow may move to it.
    fn is_candidate(&self) -> bool {
        self.is_usable() && self.silence_time.is_none()
    }
}

impl SocketHistory {
    pub fn new(now: Instant, address: SocketAddr) -> Self {
        Self {
            address,
            first_send: None,
            check_time: now,
            has_reply: false,
        }
    }

    pub fn get_last_send(&self) -> Option<Instant> {
        self.first_send.map(|_| self.check_time)
    }

    /// The flow could not move, and needs new evidence for another attempt.
    pub fn record_failed_move(&mut self, now: Instant) {
        self.check_time = now;
    }
}

impl Destinations {
    pub fn new(reply_timeout: Option<Duration>) -> Self {
        Self {
            reply_timeout,
            ..Self::default()
        }
    }

    /// Applies the current `addresses` of the service's name, and returns them in the order to try.
    pub fn rank_addresses(&self, now: Instant, addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        self.update_list(now, |list| {
            for &address in addresses {
                find_or_insert(list, address);
            }
            list.retain_mut(|destination| {
                destination.is_listed = addresses.contains(&destination.address);
                let is_recent = |period: RefusalPeriod| now - period.last_error < UNLISTED_TIMEOUT;
                destination.is_listed
                    || destination.socket_count > 0
                    || destination.refusal.is_some_and(is_recent)
            });
            // A silent host is the last resort, since a new filter may drop only the probes.
            if !is_service_refused(list) {
                list.sort_by_key(|destination| destination.silence_time.is_some());
            }
            let listed = list.iter().filter(|destination| destination.is_listed);
            listed.map(|destination| destination.address).collect()
        })
    }

    pub fn record_open_result(&self, now: Instant, address: SocketAddr, has_failed: bool) {
        self.update_list(now, |list| {
            let index = find_or_insert(list, address);
            list[index].is_unusable = has_failed;
        });
    }

    /// `change` is 1 for a new socket to `address`, and -1 for one that has closed.
    pub fn update_socket_count(&self, now: Instant, address: SocketAddr, change: isize) {
        self.update_list(now, |list| {
            let index = find_or_insert(list, address);
            list[index].socket_count = list[index].socket_count.saturating_add_signed(change);
        });
    }

    /// Call it before the send, whose error another thread may report at once.
    pub fn record_send(&self, now: Instant, history: &mut SocketHistory) {
        history.first_send.get_or_insert(now);
        history.check_time = now;
        self.update_destination(now, history.address, |destination| {
            if let Some(period) = &mut destination.refusal {
                period.next_send.get_or_insert(now);
            }
            destination.unanswered_count = destination.unanswered_count.saturating_add(1);
            if destination.unanswered_count == MIN_UNANSWERED_COUNT {
                destination.reply_deadline = self.reply_timeout.map(|timeout| now + timeout);
            }
        });
    }

    pub fn record_reply(&self, now: Instant, history: &mut SocketHistory) {
        history.has_reply = true;
        self.update_destination(now, history.address, |destination| {
            (destination.refusal, destination.reply_time) = (None, Some(now));
            destination.silence_time = None;
            (destination.unanswered_count, destination.reply_deadline) = (0, None);
            destination.reply_timeout_time = None;
        });
    }

    pub fn has_reply_since(&self, address: SocketAddr, time: Instant) -> bool {
        let list = self.list.lock().unwrap();
        (list.iter()).any(|each| each.address == address && each.reply_time >= Some(time))
    }

    /// The addresses that a socket uses, or that a new one could use.
    pub fn list_probe_targets(&self) -> Vec<SocketAddr> {
        let list = self.list.lock().unwrap();
        let targets = (list.iter()).filter(|each| each.is_usable() || each.socket_count > 0);
        targets.map(|each| each.address).collect()
    }

    /// Records that exactly the hosts of `addresses` are silent.
    pub fn record_silent_hosts(&self, now: Instant, addresses: &[SocketAddr]) {
        self.update_list(now, |list| {
            for destination in list.iter_mut() {
                destination.silence_time = addresses.contains(&destination.address).then_some(now);
            }
            list.sort_by_key(|destination| destination.silence_time.is_some());
        });
    }

    /// Records an ICMP error, which recurs within `error_interval` while its cause lasts.
    /// Returns whether every address has refused for [`REFUSAL_TIMEOUT`].
    pub fn record_error(
        &self,
        now: Instant,
        address: SocketAddr,
        error_interval: Duration,
    ) -> bool {
        self.update_list(now, |list| {
            let index = find_or_insert(list, address);
            list[index].refusal = Some(RefusalPeriod {
                start: list[index].refusal.map_or(now, |period| period.start),
                last_error: now,
                error_interval,
                next_send: None,
            });
            list[index..].rotate_left(1);
            let is_refused = is_service_refused(list);
            if is_refused {
                *self.refusal_time.lock().unwrap() = Some(now);
            }
            is_refused
        })
    }

    pub fn get_refusal_time(&self) -> Option<Instant> {
        *self.refusal_time.lock().unwrap()
    }

    pub fn judge_socket(&self, now: Instant, history: &SocketHistory) -> Verdict {
        if !self.is_monitored.load(Relaxed) {
            return Verdict::Stay;
        }
        self.update_list(now, |list| {
            let is_own = |destination: &&Destination| destination.address == history.address;
            let own = list.iter().find(is_own);
            let new_refusal = (own.and_then(|own| own.refusal))
                .filter(|period| period.last_error >= history.check_time);
            let is_recent = |period: RefusalPeriod| now - period.last_error < period.error_interval;
            if new_refusal.is_some_and(is_recent) && is_service_refused(list) {
                return Verdict::Fail;
            }
            let best = list.iter().find(|destination| destination.is_candidate());
            let Some(best) = best.filter(|best| !is_own(best)) else {
                return Verdict::Stay;
            };
            let is_due = |period: RefusalPeriod| now - period.last_error >= RETRY_DELAY;
            let is_silent = own.is_some_and(|own| own.silence_time >= Some(history.check_time));
            let is_unanswered = own
                .is_some_and(|own| own.reply_timeout_time >= Some(history.check_time))
                && (best.reply_timeout_time).is_none_or(|time| now - time >= REPLY_RETRY_DELAY);
            match (new_refusal.is_some() || is_silent || is_unanswered)
                && best.refusal.is_none_or(is_due)
            {
                true => Verdict::Move,
                false => Verdict::Stay,
            }
        })
    }

    /// Whether the service may have received a datagram from the socket.
    pub fn may_have_delivered(&self, now: Instant, history: &SocketHistory) -> bool {
        let Some(first_send) = history.first_send else {
            return false;
        };
        let mut period = None;
        self.update_destination(now, history.address, |destination| {
            period = destination.refusal;
        });
        history.has_reply
            || period.is_none_or(|period| {
                period.start > first_send || period.last_error < history.check_time
            })
    }

    fn update_destination(
        &self,
        now: Instant,
        address: SocketAddr,
        update: impl FnOnce(&mut Destination),
    ) {
        if self.is_monitored.load(Relaxed) {
            self.update_list(now, |list| {
                let mut destinations = list.iter_mut();
                destinations
                    .find(|destination| destination.address == address)
                    .map(update)
            });
        }
    }

    /// Calls `update` after the timeouts up to `now` have been applied.
    fn update_list<T>(&self, now: Instant, update: impl FnOnce(&mut Vec<Destination>) -> T) -> T {
        let mut list = self.list.lock().unwrap();
        for destination in list.iter_mut() {
            destination.refusal.take_if(|period| {
                (period.next_send).is_some_and(|time| now - time >= period.error_interval)
            });
        }
        let is_overdue = |each: &Destination| each.reply_deadline.is_some_and(|time| time <= now);
        while let Some(index) = list.iter().position(is_overdue) {
            (list[index].unanswered_count, list[index].reply_deadline) = (0, None);
            list[index].reply_timeout_time = Some(now);
            list[index..].rotate_left(1);
        }
        let result = update(&mut list);
        let is_monitored = list.len() > 1 || list.iter().any(|first| first.refusal.is_some());
        self.is_monitored.store(is_monitored, Relaxed);
        result
    }
}

fn find_or_insert(list: &mut Vec<Destination>, address: SocketAddr) -> usize {
    let index = list.iter().position(|other| other.address == address);
    index.unwrap_or_else(|| {
        list.push(Destination {
            address,
            is_unusable: false,
            is_listed: false,
            refusal: None,
            reply_time: None,
            silence_time: None,
            socket_count: 0,
            unanswered_count: 0,
            reply_deadline: None,
            reply_timeout_time: None,
        });
        list.len() - 1
    })
}

/// Whether [`REFUSAL_TIMEOUT`] has passed since the last address began to refuse, and each of the
/// others has refused since then too.
fn is_service_refused(list: &[Destination]) -> bool {
    let has_candidate = list.iter().any(Destination::is_candidate);
    let usable = list.iter().filter(|destination| match has_candidate {
        true => destination.is_candidate(),
        false => !destination.is_unusable,
    });
    let periods: Option<Vec<_>> = usable.map(|destination| destination.refusal).collect();
    let periods = periods.unwrap_or_default();
    let Some(start) = periods.iter().map(|period| period.start).max() else {
        return false;
    };
    let mut error_times = periods.iter().map(|period| period.last_error);
    error_times.clone().all(|time| time >= start)
        && error_times.any(|time| time - start >= REFUSAL_TIMEOUT)
}

#[cfg(test)]
mod tests;
