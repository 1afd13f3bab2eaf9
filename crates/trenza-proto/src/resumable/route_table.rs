//! The routes from a client to one accepting process, as all of its streams see them.
//!
//! Invariant: a route loses only to another one that has answered while it was overdue, and returns only
//! after a prompt answer of its own. However many streams share the table, a route gets one probe in
//! each interval, and one stream at a time compares it with the others.
//! See `journal/route-table.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use smallvec::SmallVec;

use super::{ResumableId, RouteId};
use crate::Instant;

/// The time until a route that has lost is probed for its return. It doubles with each repeated loss.
const RETURN_DELAY: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);
/// A loss counts as repeated within this time of the route's earliest return.
const LOSS_MEMORY: Duration = Duration::from_secs(30);
/// The least time between two comparisons of a route that is only slow, as all are behind a full modem.
const SLOW_COMPARISON_INTERVAL: Duration = Duration::from_secs(15);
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
    /// In the order of their first use.
    routes: SmallVec<[Route; MAX_ROUTE_COUNT]>,
    /// The stream that is comparing its route with the others.
    comparing_stream: Option<ResumableId>,
    next_comparison_time: Instant,
    next_slow_comparison_time: Instant,
    /// The latest loss. It stays after its route's return, to count repetitions.
    loss: Option<Loss>,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    id: RouteId,
    activity: RouteActivity,
}

/// The latest end-to-end events of one route, of any stream.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RouteActivity {
    pub probe_time: Instant,
    pub input_time: Instant,
    /// Whether the gateway has reported the peer's silence since `input_time`.
    pub is_reported_silent: bool,
}

/// A route has lost a comparison.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct Loss {
    pub route: RouteId,
    pub time: Instant,
    /// When the route is probed for its return, or `NEVER` once it has returned.
    pub return_time: Instant,
    return_delay: Duration,
    /// The number of consecutive losses of `route`, including this one.
    pub count: u32,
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
        state.find_activity(route).is_reported_silent = true;
        state.wake_watcher();
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn find_activity(&mut self, id: RouteId) -> &mut RouteActivity {
        let index = (self.routes.iter().position(|route| route.id == id)).unwrap_or_else(|| {
            if self.routes.len() == MAX_ROUTE_COUNT {
                let indices = 0..MAX_ROUTE_COUNT;
                let stalest = indices.min_by_key(|index| self.routes[*index].activity.input_time);
                self.routes.remove(stalest.unwrap_or_default());
            }
            let activity = RouteActivity::default();
            self.routes.push(Route { id, activity });
            self.routes.len() - 1
        });
        &mut self.routes[index].activity
    }

    fn wake_watcher(&self) {
        self.streams.values().take(1).for_each(Waker::wake_by_ref);
    }

    fn wake_streams(&self) {
        self.streams.values().for_each(Waker::wake_by_ref);
    }
}

/// One stream's access to its table. Dropping it passes the stream's duties to another.
pub(super) struct TableMember {
    table: Arc<RouteTable>,
    id: ResumableId,
}

impl TableMember {
    pub fn new(table: Arc<RouteTable>, id: ResumableId) -> Self {
        Self { table, id }
    }

    pub fn probes_idle_route(&self) -> bool {
        self.table.probes_idle_route
    }

    /// Registers the stream's `waker`. Returns whether the stream is the watcher, and the present loss.
    pub fn synchronize(&self, waker: &Waker) -> (bool, Option<Loss>) {
        let mut state = self.table.lock_state();
        let entry = state.streams.entry(self.id);
        entry.or_insert_with(|| waker.clone()).clone_from(waker);
        let loss = state.loss.filter(|loss| loss.return_time != Instant::NEVER);
        (state.streams.keys().next() == Some(&self.id), loss)
    }

    pub fn get_activity(&self, route: RouteId) -> RouteActivity {
        *self.table.lock_state().find_activity(route)
    }

    pub fn record_probe(&self, now: Instant, route: RouteId) {
        self.table.lock_state().find_activity(route).probe_time = now;
    }

    pub fn record_input(&self, now: Instant, route: RouteId) {
        let mut state = self.table.lock_state();
        let activity = state.find_activity(route);
        (activity.input_time, activity.is_reported_silent) = (now, false);
    }

    /// Returns whether this stream may compare its route with the others now.
    pub fn start_comparison(&self, now: Instant, is_only_slow: bool) -> bool {
        let mut state = self.table.lock_state();
        let may_start = now >= state.next_comparison_time
            && (!is_only_slow || now >= state.next_slow_comparison_time)
            && *state.comparing_stream.get_or_insert(self.id) == self.id;
        if may_start && is_only_slow {
            state.next_slow_comparison_time = now + SLOW_COMPARISON_INTERVAL;
        }
        may_start
    }

    /// No stream starts another comparison before `next_time`.
    pub fn end_comparison(&self, next_time: Instant) {
        let mut state = self.table.lock_state();
        if state
            .comparing_stream
            .take_if(|id| *id == self.id)
            .is_some()
        {
            state.next_comparison_time = next_time;
        }
    }

    /// Makes all streams leave `route`. Returns the loss, unless the route had already lost.
    pub fn record_loss(&self, now: Instant, route: RouteId) -> Option<Loss> {
        let mut state = self.table.lock_state();
        let previous = state.loss.filter(|loss| loss.route == route);
        if previous.is_some_and(|loss| loss.return_time != Instant::NEVER) {
            return None;
        }
        let previous = previous.filter(|loss| now < loss.time + loss.return_delay + LOSS_MEMORY);
        let return_delay = (previous.map_or(Duration::ZERO, |loss| 2 * loss.return_delay))
            .clamp(*RETURN_DELAY.start(), *RETURN_DELAY.end());
        state.loss = Some(Loss {
            route,
            time: now,
            return_time: now + return_delay,
            return_delay,
            count: previous.map_or(1, |loss| loss.count + 1),
        });
        state.wake_streams();
        state.loss
    }

    /// The route that has lost has answered a probe. The streams return to it if that `is_prompt`.
    pub fn record_return_answer(&self, now: Instant, is_prompt: bool) {
        let mut state = self.table.lock_state();
        if let Some(loss) = &mut state.loss {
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
        let mut state = self.table.lock_state();
        state.comparing_stream.take_if(|id| *id == self.id);
        let was_watcher = state.streams.keys().next() == Some(&self.id);
        state.streams.remove(&self.id);
        if was_watcher {
            state.wake_watcher();
        }
    }
}
