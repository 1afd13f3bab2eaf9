//! The sessions that an accepting process has issued, and the stream numbers that each has used.

mod snapshot;

use std::array::from_fn;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use super::budget::TotalBudget;
use super::{
    Attach, Budget, BudgetLimits, Counters, Rejection, ResumableId, SessionId, Stats, StreamKind,
};
use crate::range_set::RangeSet;
use crate::{Class, Instant};

/// A session without streams is forgotten if another process of its owner asks for one this much later.
const STALE_SESSION_AGE: Duration = Duration::from_secs(3600);

/// The limits of each owner, and of all together.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct SessionLimits {
    /// Beyond this number, the least recently used session without streams is forgotten.
    pub max_sessions: usize,
    /// Beyond this number, a new stream is rejected.
    pub max_streams: usize,
    /// What the byte streams of one class share, and likewise its datagram streams. All share one
    /// hedge rate. Each session may use an eighth of each size, whatever the others hold.
    pub budget: BudgetLimits,
    /// Unread bytes of all owners, beyond 64 KiB for each stream, above which a session's windows grow
    /// by at most 192 KiB.
    pub total_receive_bytes: u64,
    /// Unconfirmed bytes of all owners, beyond 64 KiB for each stream, above which writers wait.
    pub total_send_bytes: u64,
}

impl Default for SessionLimits {
    fn default() -> Self {
        Self {
            max_sessions: 1024,
            max_streams: 8192,
            budget: BudgetLimits::default(),
            total_receive_bytes: 768 << 20,
            total_send_bytes: 256 << 20,
        }
    }
}

/// The stream of an attachment.
#[derive(Debug)]
pub enum Admission<'a, T> {
    /// This attachment has created it.
    New(&'a mut T),
    /// An earlier attachment has created it.
    Existing(&'a mut T),
}

/// Finds the stream, of type `T`, that an attachment belongs to. No number of a session creates a
/// stream twice, however late its attachment arrives.
pub struct SessionTable<T> {
    limits: SessionLimits,
    counters: Arc<Counters>,
    total: Arc<TotalBudget>,
    owners: HashMap<String, Owner<T>>,
}

struct Owner<T> {
    sessions: BTreeMap<SessionId, Session<T>>,
    stream_count: usize,
    /// By class, for bytes and for datagrams. Byte streams fill any budget whose link is the bottleneck.
    budgets: [[Arc<Budget>; 2]; Class::ALL.len()],
}

struct Session<T> {
    process: u64,
    last_use: Instant,
    used_numbers: RangeSet,
    streams: BTreeMap<u64, T>,
    /// Its parts of [`Owner::budgets`], each created at its first use.
    budgets: [[Option<Arc<Budget>>; 2]; Class::ALL.len()],
}

impl<T> Session<T> {
    fn new(now: Instant, process: u64, used_numbers: RangeSet) -> Self {
        Self {
            process,
            last_use: now,
            used_numbers,
            streams: BTreeMap::new(),
            budgets: Default::default(),
        }
    }

    fn select_budget(
        &mut self,
        owner_budgets: &[[Arc<Budget>; 2]],
        class: Class,
        kind: StreamKind,
    ) -> Arc<Budget> {
        let (row, column) = find_budget_index(class, kind);
        let create_budget = || Arc::new(owner_budgets[row][column].create_session_budget());
        Arc::clone(self.budgets[row][column].get_or_insert_with(create_budget))
    }
}

impl<T> SessionTable<T> {
    /// A table without sessions.
    pub fn new(limits: SessionLimits) -> Self {
        Self {
            limits,
            counters: Arc::default(),
            total: Arc::new(TotalBudget::new(
                limits.total_receive_bytes,
                limits.total_send_bytes,
            )),
            owners: HashMap::new(),
        }
    }

    /// Totals of all owners' streams.
    pub fn stats(&self) -> Stats {
        self.counters.stats()
    }

    /// Answers a session request with `previous` if that is still known, or else with `random_id`.
    pub fn issue_session(
        &mut self,
        now: Instant,
        owner: &str,
        process: u64,
        previous: Option<SessionId>,
        random_id: SessionId,
    ) -> Result<SessionId, Rejection> {
        let max_sessions = self.limits.max_sessions;
        let sessions = &mut self.find_or_add_owner(owner).sessions;
        if let Some(id) = previous
            && let Some(session) = sessions
                .get_mut(&id)
                .filter(|session| session.process == process)
        {
            session.last_use = now;
            return Ok(id);
        }
        sessions.retain(|_, session| {
            session.process == process
                || !session.streams.is_empty()
                || now - session.last_use < STALE_SESSION_AGE
        });
        if sessions.len() >= max_sessions {
            let unused = sessions
                .iter()
                .filter(|(_, session)| session.streams.is_empty());
            let (&oldest, _) = unused
                .min_by_key(|(_, session)| session.last_use)
                .ok_or(Rejection::LimitReached)?;
            sessions.remove(&oldest);
        }
        sessions.insert(random_id, Session::new(now, process, RangeSet::default()));
        Ok(random_id)
    }

    /// Finds the stream of `owner` that `attach` names. If its number is unused, creates it with the
    /// session's budget for `class` and its kind.
    pub fn admit_attachment(
        &mut self,
        now: Instant,
        owner: &str,
        class: Class,
        attach: &Attach,
        create_stream: impl FnOnce(Arc<Budget>) -> T,
    ) -> Result<Admission<'_, T>, Rejection> {
        let id = attach.id;
        let owner = self
            .owners
            .get_mut(owner)
            .ok_or(Rejection::UnknownSession)?;
        let session = owner
            .sessions
            .get_mut(&id.session)
            .ok_or(Rejection::UnknownSession)?;
        session.last_use = now;
        // A number that is rejected for the limit is used too, because the client's stream fails.
        if !session.used_numbers.insert(id.number..id.number + 1) {
            return session
                .streams
                .get_mut(&id.number)
                .map(Admission::Existing)
                .ok_or(Rejection::Ended);
        }
        // Numbers that never arrive leave gaps. Closing the oldest gap can only reject a stream.
        if session.used_numbers.len() > self.limits.max_streams {
            let gap_end = session
                .used_numbers
                .iter()
                .nth(1)
                .map_or(0, |range| range.start);
            session.used_numbers.insert(0..gap_end);
        }
        if owner.stream_count >= self.limits.max_streams {
            return Err(Rejection::LimitReached);
        }
        owner.stream_count += 1;
        let stream = create_stream(session.select_budget(&owner.budgets, class, attach.kind));
        Ok(Admission::New(
            session.streams.entry(id.number).or_insert(stream),
        ))
    }

    /// Forgets a stream that has ended. Its number stays used.
    pub fn remove_stream(&mut self, owner: &str, id: ResumableId) -> Option<T> {
        let owner = self.owners.get_mut(owner)?;
        let stream = owner
            .sessions
            .get_mut(&id.session)?
            .streams
            .remove(&id.number)?;
        owner.stream_count -= 1;
        Some(stream)
    }

    /// Whether `process` has a session of `owner`.
    pub fn has_process(&self, owner: &str, process: u64) -> bool {
        (self.owners.get(owner))
            .is_some_and(|owner| owner.sessions.values().any(|each| each.process == process))
    }

    /// The streams of `owner`, each with the process that opened it.
    pub fn list_streams(&self, owner: &str) -> impl Iterator<Item = (u64, &T)> {
        let sessions = self
            .owners
            .get(owner)
            .into_iter()
            .flat_map(|owner| owner.sessions.values());
        sessions.flat_map(|session| {
            session
                .streams
                .values()
                .map(|stream| (session.process, stream))
        })
    }

    fn find_or_add_owner(&mut self, owner: &str) -> &mut Owner<T> {
        self.owners.entry(owner.to_owned()).or_insert_with(|| {
            let budget = Budget::new(self.limits.budget, Arc::clone(&self.counters));
            Owner {
                sessions: BTreeMap::new(),
                stream_count: 0,
                budgets: from_fn(|_| from_fn(|_| Arc::new(budget.create_sibling(&self.total)))),
            }
        })
    }
}

fn find_budget_index(class: Class, kind: StreamKind) -> (usize, usize) {
    (
        class.index(),
        matches!(kind, StreamKind::Datagrams(_)).into(),
    )
}
