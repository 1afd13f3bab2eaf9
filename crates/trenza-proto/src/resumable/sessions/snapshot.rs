//! Converts a table's sessions to their [`SessionSnapshot`]s, and back.

use std::sync::Arc;

use super::{Session, SessionTable, find_budget_index};
use crate::range_set::RangeSet;
use crate::resumable::{Budget, ResumableId, SessionId, SessionSnapshot, StreamKind};
use crate::{Class, Instant};

impl<T> SessionTable<T> {
    /// Records every session, without its streams.
    pub fn take_snapshot(&self) -> Vec<SessionSnapshot> {
        Vec::from_iter(self.owners.iter().flat_map(|(name, owner)| {
            owner.sessions.iter().map(|(id, session)| SessionSnapshot {
                owner: name.clone(),
                id: *id,
                process: session.process,
                used_numbers: session.used_numbers.iter().collect(),
            })
        }))
    }

    /// Adds a predecessor's session. Its used numbers are rejected unless their streams are restored too.
    pub fn restore_session(&mut self, now: Instant, snapshot: &SessionSnapshot) {
        let mut used_numbers = RangeSet::default();
        for range in &snapshot.used_numbers {
            used_numbers.insert(range.clone());
        }
        let session = Session::new(now, snapshot.process, used_numbers);
        let sessions = &mut self.find_or_add_owner(&snapshot.owner).sessions;
        sessions.entry(snapshot.id).or_insert(session);
    }

    /// The budget of the streams of `session` that have `class` and `kind`.
    pub fn get_budget(
        &mut self,
        owner: &str,
        session: SessionId,
        class: Class,
        kind: StreamKind,
    ) -> Arc<Budget> {
        let owner = self.find_or_add_owner(owner);
        let (row, column) = find_budget_index(class, kind);
        match owner.sessions.get_mut(&session) {
            Some(session) => session.select_budget(&owner.budgets, class, kind),
            None => Arc::clone(&owner.budgets[row][column]),
        }
    }

    /// Adds a restored stream. One that has ended may have outlived its session, and is then left out.
    pub fn restore_stream(&mut self, owner: &str, id: ResumableId, stream: T) {
        if let Some(owner) = self.owners.get_mut(owner)
            && let Some(session) = owner.sessions.get_mut(&id.session)
            && session.streams.insert(id.number, stream).is_none()
        {
            owner.stream_count += 1;
        }
    }

    /// Every stream, with its owner.
    pub fn list_all_streams(&self) -> impl Iterator<Item = (&str, &T)> {
        (self.owners.keys())
            .flat_map(|owner| (self.list_streams(owner)).map(|(_, each)| (owner.as_str(), each)))
    }
}
