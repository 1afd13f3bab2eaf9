//! Keeps the connections among which a forward [selects](super::selection), and publishes its choice.
//!
//! Invariant: while no gateway serves the forward, it stays connected to up to [`MAX_CANDIDATE_COUNT`]
//! of them, each of which says when it does. A recovery therefore waits for no handshake and no backoff.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture, select_all};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};
use trenza::GatewayId;

use super::pool::Pool;
use super::recovery::{MAX_PROBE_DELAY, MIN_PROBE_DELAY, wait_for_service};
use super::search_history::SearchHistory;
use super::selection::{Candidates, Fault};
use super::{Dialer, Lease};

const MAX_CANDIDATE_COUNT: usize = 4;
/// The delay of a search that has found nothing, or needs room, doubles within these limits.
const MIN_SEARCH_DELAY: Duration = Duration::from_millis(250);
const MAX_SEARCH_DELAY: Duration = Duration::from_secs(10);
/// The other connections are kept for this long after the latest fault, in case it recurs.
const RELEASE_DELAY: Duration = Duration::from_secs(10);
/// The least time between two probes of a gateway that another's fault causes. Gateways that accept each
/// probe and refuse each session would otherwise be tried in turn at the pace of the RTT.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// How often a silent gateway's connection is checked for an answer.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

struct Candidate {
    lease: Lease,
    is_primary: bool,
    fault: Option<Fault>,
    /// Another connection than the primary that is in use until a search has replaced it.
    is_superseded: bool,
    /// Its gateway does not answer while another does, and has had no verdict yet.
    is_silent: bool,
    /// It has refused a dialer that cannot probe it, and has had no success since.
    is_unconfirmed: bool,
    /// Its `recovery` has the longest delay, since no other gateway has had a success since its refusal.
    awaits_alternative: bool,
    announcements: watch::Receiver<()>,
    /// It doubles with each recovery, since a gateway may be wrong about that.
    probe_delay: Duration,
    /// When another gateway's fault may next cause a probe.
    query_time: Instant,
    /// Completes when `fault` has ended.
    recovery: Option<BoxFuture<'static, ()>>,
}

enum Change {
    Closed,
    Superseded,
    Recovered,
    Announced,
    Answered,
}

impl Candidate {
    fn new(lease: Lease, is_primary: bool) -> Self {
        Self {
            announcements: lease.watch_announcements(),
            lease,
            is_primary,
            fault: None,
            is_superseded: false,
            is_silent: false,
            is_unconfirmed: false,
            awaits_alternative: false,
            probe_delay: MIN_PROBE_DELAY,
            query_time: Instant::now(),
            recovery: None,
        }
    }

    fn set_fault(&mut self, fault: Fault, delay: Duration, dialer: &Dialer) {
        self.fault = self.fault.max(Some(fault));
        let is_refusal = matches!(fault, Fault::Refused(_));
        if is_refusal && dialer.target.is_none() {
            // A return without a probe uses up an attempt, which the other gateways need first.
            (self.is_unconfirmed, self.awaits_alternative) = (true, self.is_primary);
            self.recovery = None;
        }
        // A probe of a direct service is a connection to it, which only a return is worth.
        if self.recovery.is_none() && (self.is_primary || !is_refusal) {
            let delay = match self.awaits_alternative {
                true => MAX_PROBE_DELAY,
                false => delay,
            };
            self.start_recovery(delay, delay, dialer);
        }
    }

    fn get_fault(&self) -> Option<Fault> {
        (self.fault).or((self.is_superseded || self.is_silent).then_some(Fault::Diverted))
    }

    fn clear_fault(&mut self) {
        (self.fault, self.recovery, self.awaits_alternative) = (None, None, false);
    }

    fn add_to_history(self, history: &mut SearchHistory<GatewayId>) {
        if let Some(gateway) = self.lease.connection.gateway() {
            history.add_gateway(gateway, self.fault);
        }
    }

    /// See [`wait_for_service`] for the delays.
    fn start_recovery(&mut self, probe_delay: Duration, return_delay: Duration, dialer: &Dialer) {
        let (connection, target) = (self.lease.connection.clone(), dialer.target.clone());
        let mut announcements = self.lease.watch_announcements();
        self.recovery = Some(Box::pin(async move {
            let (announcements, target) = (&mut announcements, target.as_ref());
            wait_for_service(
                &connection,
                announcements,
                target,
                probe_delay,
                return_delay,
            )
            .await;
        }));
    }

    async fn wait_for_change(&mut self) -> Change {
        let connection = &self.lease.connection;
        let wait_for_answer = async {
            while connection.is_gateway_silent() {
                sleep(SILENCE_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            // The pool says when its primary is replaced.
            () = connection.draining(), if !self.is_primary => Change::Closed,
            () = connection.wait_for_supersession(), if !self.is_primary && !self.is_superseded => {
                Change::Superseded
            }
            Some(()) = OptionFuture::from(self.recovery.as_mut()) => Change::Recovered,
            Ok(()) = self.announcements.changed() => Change::Announced,
            () = wait_for_answer, if self.is_silent => Change::Answered,
        }
    }
}

pub(super) struct DialerTask<'a> {
    dialer: &'a Dialer,
    pool: Arc<Pool>,
    candidates: Vec<Candidate>,
    history: SearchHistory<GatewayId>,
    search: Option<BoxFuture<'static, Option<Lease>>>,
    search_time: Instant,
    search_delay: Duration,
    /// `None` once the unused connections have been released.
    release_time: Option<Instant>,
}

impl<'a> DialerTask<'a> {
    pub fn new(dialer: &'a Dialer, pool: Arc<Pool>) -> Self {
        Self {
            dialer,
            pool,
            candidates: Vec::new(),
            history: SearchHistory::new(),
            search: None,
            search_time: Instant::now(),
            search_delay: MIN_SEARCH_DELAY,
            release_time: None,
        }
    }

    /// `faults` has the ID of a connection with each, and `None` for a success.
    pub async fn run(mut self, faults: &mut mpsc::Receiver<(u64, Option<Fault>)>) -> Infallible {
        let mut primary = self.pool.primary.subscribe();
        primary.mark_changed();
        loop {
            let (retry, needs_search) = self.publish_selection();
            let is_searching = self.search.is_some();
            let changes = (self.candidates.iter_mut()).map(|each| each.wait_for_change().boxed());
            let changes = Vec::from_iter(changes);
            let wait_for_change = async {
                match changes.is_empty() {
                    true => pending().await,
                    false => {
                        select_all(changes)
                            .map(|(change, index, _)| (change, index))
                            .await
                    }
                }
            };
            tokio::select! {
                biased;
                Ok(()) = primary.changed() => self.set_primary(primary.borrow_and_update().clone()),
                Some((id, fault)) = faults.recv() => match fault {
                    Some(fault) => self.record_fault(id, fault),
                    None => self.record_success(id),
                },
                () = self.dialer.silence.notified() => self.record_silence(),
                (change, index) = wait_for_change => self.handle_change(index, change),
                Some(result) = OptionFuture::from(self.search.as_mut()) => self.end_search(result),
                () = sleep_until(self.search_time), if needs_search && !is_searching => self.start_search(),
                Some(()) = OptionFuture::from(retry.map(|(time, _)| sleep_until(time))), if !is_searching => {
                    self.candidates[retry.map_or(0, |(_, index)| index)].clear_fault();
                }
                Some(()) = OptionFuture::from(self.release_time.map(sleep_until)), if !needs_search => {
                    self.release_candidates();
                }
            }
        }
    }

    /// Returns the pending retry, and whether a search is needed.
    fn publish_selection(&self) -> (Option<(Instant, usize)>, bool) {
        let current_id = self.dialer.get_connection_id();
        let candidates = Candidates {
            faults: &self.list_faults(),
            primary: self.candidates.iter().position(|each| each.is_primary),
            current: current_id.and_then(|id| self.find_index(id)),
        };
        let index = candidates.select_index();
        (self.dialer).publish_lease(index.map(|index| &self.candidates[index].lease));
        (candidates.find_retry(), candidates.needs_search())
    }

    fn list_faults(&self) -> Vec<Option<Fault>> {
        self.candidates.iter().map(Candidate::get_fault).collect()
    }

    fn find_index(&self, id: u64) -> Option<usize> {
        (self.candidates.iter()).position(|each| each.lease.connection.id() == id)
    }

    fn set_primary(&mut self, lease: Option<Lease>) {
        self.candidates.retain(|each| !each.is_primary);
        let Some(lease) = lease else {
            return;
        };
        let gateway = lease.connection.gateway();
        let has_gateway = |each: &mut Candidate| each.lease.connection.gateway() == gateway;
        let predecessor = self.candidates.extract_if(.., has_gateway).last();
        let mut candidate = Candidate::new(lease, true);
        // A forward that another gateway serves returns only on the new primary's word.
        let is_served = self.candidates.iter().any(|each| each.fault.is_none());
        if predecessor.map_or(is_served, |each| each.fault.is_some()) {
            candidate.set_fault(Fault::Diverted, Duration::ZERO, self.dialer);
        }
        self.candidates.insert(0, candidate);
        if self.candidates.len() > 1 {
            self.release_time = Some(Instant::now() + RELEASE_DELAY);
        }
    }

    fn record_fault(&mut self, id: u64, fault: Fault) {
        if let Some(index) = self.find_index(id) {
            // A brief silence of a connector changes no state, so the alternatives are asked at once.
            if fault == Fault::Unreachable && self.candidates[index].fault.is_none() {
                let others = self
                    .candidates
                    .iter_mut()
                    .filter(|each| each.fault == Some(fault));
                others.for_each(|each| {
                    let delay = each.query_time.saturating_duration_since(Instant::now());
                    each.query_time = Instant::now() + delay + MIN_QUERY_INTERVAL;
                    each.start_recovery(delay, each.probe_delay, self.dialer)
                });
            }
            let candidate = &mut self.candidates[index];
            candidate.set_fault(fault, candidate.probe_delay, self.dialer);
            self.release_time = Some(Instant::now() + RELEASE_DELAY);
        }
    }

    fn record_silence(&mut self) {
        for candidate in &mut self.candidates {
            candidate.is_silent = candidate.lease.connection.is_gateway_silent();
        }
        self.release_time = Some(Instant::now() + RELEASE_DELAY);
    }

    fn record_success(&mut self, id: u64) {
        for candidate in &mut self.candidates {
            if candidate.lease.connection.id() == id {
                if std::mem::take(&mut candidate.is_unconfirmed) {
                    self.release_time = Some(Instant::now() + RELEASE_DELAY);
                }
            } else if std::mem::take(&mut candidate.awaits_alternative) {
                candidate.start_recovery(candidate.probe_delay, candidate.probe_delay, self.dialer);
            }
        }
    }

    fn handle_change(&mut self, index: usize, change: Change) {
        let candidate = &mut self.candidates[index];
        let is_current = self.dialer.get_connection_id() == Some(candidate.lease.connection.id());
        match change {
            Change::Closed | Change::Superseded => {
                candidate.is_superseded = true;
                if !is_current || matches!(change, Change::Closed) {
                    self.candidates.remove(index);
                }
                self.search_time = Instant::now();
                return;
            }
            Change::Recovered => {
                candidate.clear_fault();
                candidate.probe_delay = MAX_PROBE_DELAY.min(2 * candidate.probe_delay);
                self.release_time = Some(Instant::now() + RELEASE_DELAY);
            }
            Change::Announced => {}
            Change::Answered => {
                candidate.is_silent = false;
                return;
            }
        }
        if is_current {
            self.dialer.announcements.send_replace(());
        }
    }

    fn start_search(&mut self) {
        let gateways = (self.candidates.iter())
            .filter(|each| !each.is_superseded || each.is_silent || each.fault.is_some())
            .filter_map(|each| each.lease.connection.gateway());
        let avoided = Vec::from_iter(gateways.chain(self.history.list_avoided(Instant::now())));
        let pool = Arc::clone(&self.pool);
        self.search = Some(Box::pin(async move { pool.find_detour(&avoided).await }));
    }

    fn end_search(&mut self, lease: Option<Lease>) {
        self.search = None;
        if lease.is_none() && self.history.admit_earliest_refusal(&self.list_faults()) {
            return self.start_search();
        }
        let current = self
            .dialer
            .get_connection_id()
            .and_then(|id| self.find_index(id));
        let is_diverted = (current.map(|index| &self.candidates[index]))
            .is_some_and(|each| each.is_silent || each.fault == Some(Fault::Diverted));
        let is_full = self.candidates.len() == MAX_CANDIDATE_COUNT;
        // The senders' delays pace the search of uploads, whose attempts must not repeat a gateway meanwhile.
        let is_paced = self.candidates.iter().any(|each| each.is_unconfirmed);
        // All gateways may share an overloaded service, to which handshakes would only add.
        if lease.is_none() || is_full && !is_paced || is_diverted {
            self.search_time = Instant::now() + self.search_delay;
            self.search_delay = MAX_SEARCH_DELAY.min(2 * self.search_delay);
        }
        let Some(lease) = lease else {
            return self.history.end_round();
        };
        let gateway = lease.connection.gateway();
        let has_gateway = |each: &&mut Candidate| each.lease.connection.gateway() == gateway;
        if let Some(candidate) = self.candidates.iter_mut().find(has_gateway) {
            if candidate.is_superseded && candidate.fault.is_none() {
                *candidate = Candidate::new(lease, false);
            }
            return;
        }
        let is_spare =
            |index: &usize| !self.candidates[*index].is_primary && Some(*index) != current;
        if is_full && let Some(index) = (0..MAX_CANDIDATE_COUNT).find(is_spare) {
            self.candidates
                .remove(index)
                .add_to_history(&mut self.history);
        }
        let mut candidate = Candidate::new(lease, false);
        if is_diverted {
            candidate.set_fault(Fault::Diverted, Duration::ZERO, self.dialer);
        }
        self.candidates.push(candidate);
        self.release_time = Some(Instant::now() + RELEASE_DELAY);
    }

    /// Keeps only the primary and the connection in use.
    fn release_candidates(&mut self) {
        let current_id = self.dialer.get_connection_id();
        let is_unused = |each: &mut Candidate| {
            !each.is_primary && Some(each.lease.connection.id()) != current_id
        };
        for candidate in self.candidates.extract_if(.., is_unused) {
            candidate.add_to_history(&mut self.history);
        }
        self.history.end_round();
        (self.search_time, self.search_delay) = (Instant::now(), MIN_SEARCH_DELAY);
        self.release_time = None;
        if let [only] = &mut self.candidates[..]
            && only.is_primary
            && !only.is_unconfirmed
        {
            (only.probe_delay, self.history) = (MIN_PROBE_DELAY, SearchHistory::new());
        }
    }
}
