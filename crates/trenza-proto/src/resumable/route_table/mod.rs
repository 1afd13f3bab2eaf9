//! The routes from a client to one accepting process, as all of its streams see them.
//!
//! Invariant: a route loses only to another one that has answered while it was overdue, and returns only
//! after a prompt answer of its own. However many streams share the table, a route gets one probe in
//! each interval, and one stream at a time compares it with the others.
//! See `journal/route-table.md`.

mod check;
mod comparison;
mod probe;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use smallvec::SmallVec;

pub(super) use self::check::RouteCheck;
pub(super) use self::comparison::Comparison;
pub(super) use self::probe::Probe;
use super::{HopStatus, ResumableId, RouteId};
use crate::Instant;

/// The time until a route that has lost is probed for its return. It doubles with each repeated loss.
const RETURN_DELAY: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);
/// A loss counts as repeated within this time of the route's earliest return.
const LOSS_MEMORY: Duration = Duration::from_secs(30);
/// The least time between two comparisons of a route that is only slow, as all are behind a full modem.
const SLOW_COMPARISON_INTERVAL: Duration = Duration::from_secs(15);
/// A route with a longer queue is slow, and no timeout grows beyond it.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// The primary, the standby, and the two that they replace during a move.
const MAX_ROUTE_COUNT: usize = 4;

/// What the streams to one accepting process know about their routes. Share it between them with
/// [`Stream::set_route_table`](super::Stream::set_route_table).
#[derive(Debug, Default)]
pub struct RouteTable {
    probes_idle_route: bool,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The first stream is the watcher, which acts for all while none has traffic.
    streams: BTreeMap<ResumableId, Waker>,
    /// In the order of their latest use.
    routes: SmallVec<[Route; MAX_ROUTE_COUNT]>,
    /// The route that has lost last, and the number of losses so far.
    latest_loss: Option<(RouteId, u64)>,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    id: RouteId,
    activity: RouteActivity,
    /// The stream that is comparing it with the others.
    comparing_stream: Option<ResumableId>,
    next_comparison_time: Instant,
    next_slow_comparison_time: Instant,
    /// It stays after the route's return, to count repetitions.
    loss: Option<Loss>,
}

/// The latest end-to-end events of one route, of any stream.
#[derive(Clone, Copy, Debug, Default)]
struct RouteActivity {
    probe_time: Instant,
    input_time: Instant,
    /// Present from the gateway's report of the peer's silence until a probe from this time or later is
    /// answered. Other input may come from the gateway's buffer. `NEVER` before the first such probe.
    silence_probe_time: Option<Instant>,
}

impl RouteActivity {
    fn is_reported_silent(&self) -> bool {
        self.silence_probe_time.is_some()
    }
}

/// A route has lost a comparison.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
struct Loss {
    time: Instant,
    /// When the route is probed for its return, or `NEVER` once it has returned.
    return_time: Instant,
    return_delay: Duration,
    /// The number of consecutive losses of the route, including this one.
    count: u32,
}

impl RouteTable {
    /// With `probes_idle_route`, the route of idle streams is probed twice a second, except on a backup
    /// link. Without it, only [`report_silence`](Self::report_silence) reveals a fault behind their gateway.
    pub fn new(probes_idle_route: bool) -> Self {
        Self {
            probes_idle_route,
            state: Mutex::default(),
        }
    }

    /// The gateway of `route` reports that the accepting process is silent. The route is compared with
    /// the others at once.
    pub fn report_silence(&self, route: RouteId) {
        let mut state = self.lock_state();
        state.find_route(route).activity.silence_probe_time = Some(Instant::NEVER);
        state.wake_watcher();
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn find_route(&mut self, id: RouteId) -> &mut Route {
        match self.routes.iter().position(|route| route.id == id) {
            Some(index) => self.routes[index..].rotate_left(1),
            None => {
                if self.routes.len() == MAX_ROUTE_COUNT {
                    self.routes.remove(0);
                }
                self.routes.push(Route {
                    id,
                    activity: RouteActivity::default(),
                    comparing_stream: None,
                    next_comparison_time: Instant::ZERO,
                    next_slow_comparison_time: Instant::ZERO,
                    loss: None,
                });
            }
        }
        let last_index = self.routes.len() - 1;
        &mut self.routes[last_index]
    }

    fn wake_watcher(&self) {
        self.streams.values().take(1).for_each(Waker::wake_by_ref);
    }

    fn wake_streams(&self) {
        self.streams.values().for_each(Waker::wake_by_ref);
    }
}

/// The RTT of the first hop. A past queue or a longer route must not delay the next comparison.
fn get_capped_rtt(hop: Option<HopStatus>) -> Duration {
    hop.map_or(Duration::ZERO, |hop| {
        hop.rtt.min(hop.min_rtt + MAX_QUEUE_DELAY)
    })
}

/// What a stream reads from its table before each transmission.
#[derive(Clone, Copy, Default)]
struct View {
    is_watcher: bool,
    /// Of the route that the application prefers, until that has returned.
    loss: Option<Loss>,
    latest_loss: Option<(RouteId, u64)>,
}

/// One stream's access to its table. Dropping it passes the stream's duties to another.
struct TableMember {
    table: Arc<RouteTable>,
    id: ResumableId,
}

impl TableMember {
    /// Registers the stream's `waker`.
    fn synchronize(&self, waker: &Waker, preferred: Option<RouteId>) -> View {
        let mut state = self.table.lock_state();
        let entry = state.streams.entry(self.id);
        entry.or_insert_with(|| waker.clone()).clone_from(waker);
        let loss = preferred.and_then(|route| state.find_route(route).loss);
        View {
            is_watcher: state.streams.keys().next() == Some(&self.id),
            loss: loss.filter(|loss| loss.return_time != Instant::NEVER),
            latest_loss: state.latest_loss,
        }
    }

    fn get_activity(&self, route: RouteId) -> RouteActivity {
        self.table.lock_state().find_route(route).activity
    }

    fn record_probe(&self, now: Instant, route: RouteId) {
        let mut state = self.table.lock_state();
        let activity = &mut state.find_route(route).activity;
        activity.probe_time = now;
        activity.silence_probe_time = activity.silence_probe_time.map(|time| time.min(now));
    }

    fn record_input(&self, now: Instant, route: RouteId) {
        let mut state = self.table.lock_state();
        state.find_route(route).activity.input_time = now;
    }

    fn record_answer(&self, route: RouteId, request_time: Instant) {
        let mut state = self.table.lock_state();
        let activity = &mut state.find_route(route).activity;
        (activity.silence_probe_time).take_if(|time| *time <= request_time);
    }

    /// Returns whether this stream may compare `route` with the others now.
    fn start_comparison(&self, now: Instant, route: RouteId, is_only_slow: bool) -> bool {
        let mut state = self.table.lock_state();
        let route = state.find_route(route);
        let may_start = now >= route.next_comparison_time
            && (!is_only_slow || now >= route.next_slow_comparison_time)
            && *route.comparing_stream.get_or_insert(self.id) == self.id;
        if may_start && is_only_slow {
            route.next_slow_comparison_time = now + SLOW_COMPARISON_INTERVAL;
        }
        may_start
    }

    /// No stream compares the same route again before `next_time`.
    fn end_comparison(&self, next_time: Instant) {
        for route in &mut self.table.lock_state().routes {
            if route
                .comparing_stream
                .take_if(|id| *id == self.id)
                .is_some()
            {
                route.next_comparison_time = next_time;
            }
        }
    }

    /// Makes all streams leave `route` for `winner`. Returns the loss, unless the route had already lost.
    fn record_loss(&self, now: Instant, route: RouteId, winner: RouteId) -> Option<Loss> {
        let mut state = self.table.lock_state();
        if let Some(loss) = &mut state.find_route(winner).loss {
            loss.return_time = Instant::NEVER;
        }
        let slot = &mut state.find_route(route).loss;
        if slot.is_some_and(|loss| loss.return_time != Instant::NEVER) {
            return None;
        }
        let previous = slot.filter(|loss| now < loss.time + loss.return_delay + LOSS_MEMORY);
        let return_delay = (previous.map_or(Duration::ZERO, |loss| 2 * loss.return_delay))
            .clamp(*RETURN_DELAY.start(), *RETURN_DELAY.end());
        let loss = *slot.insert(Loss {
            time: now,
            return_time: now + return_delay,
            return_delay,
            count: previous.map_or(1, |loss| loss.count + 1),
        });
        state.latest_loss = Some((route, state.latest_loss.map_or(1, |(_, count)| count + 1)));
        state.wake_streams();
        Some(loss)
    }

    /// `route` has lost, and has answered a probe. The streams return to it if that `is_prompt`.
    fn record_return_answer(&self, now: Instant, route: RouteId, is_prompt: bool) {
        let mut state = self.table.lock_state();
        if let Some(loss) = &mut state.find_route(route).loss {
            loss.return_time = match is_prompt {
                true => Instant::NEVER,
                false => now + loss.return_delay,
            };
        }
        if is_prompt {
            state.wake_streams();
        }
    }
}

impl Drop for TableMember {
    fn drop(&mut self) {
        self.end_comparison(Instant::ZERO);
        let mut state = self.table.lock_state();
        let was_watcher = state.streams.keys().next() == Some(&self.id);
        state.streams.remove(&self.id);
        if was_watcher {
            state.wake_watcher();
        }
    }
}
