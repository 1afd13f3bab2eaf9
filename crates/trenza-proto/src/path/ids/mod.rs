//! Path IDs and the connection IDs of each (RFC 9000 section 5.1, multipath section 3.2).
//!
//! This is state to be synchronized: the control queue only names what the peer has yet to learn,
//! and each frame is built from the state at the time of sending.

mod frames;
mod slot;
#[cfg(test)]
mod tests;

use slot::IdSlot;
pub(crate) use slot::{IdState, RemoteId};

use crate::connection_id::{MAX_LOCAL_PATH_ID, MAX_LOCAL_SEQUENCE};
use crate::control::{Control, ControlQueue};
use crate::{ClassSet, ErrorCode, Instant, PathId, Side, TransportError};

/// Path IDs that exist at once: four links, and a spare for each.
pub(crate) const PATH_ID_COUNT: u32 = 8;
/// A client with at least `PATH_ID_COUNT` links has this many more path IDs than links.
const SPARE_PATH_ID_COUNT: usize = 4;
/// That covers 16 links.
const MAX_PATH_ID_COUNT: usize = 20;
/// Our `active_connection_id_limit`.
pub(crate) const REMOTE_ID_LIMIT: u64 = 16;

/// The path IDs up to our maximum that have not been released. A released one leaves no state.
pub(crate) struct IdTable {
    side: Side,
    slots: Vec<IdSlot>,
    local_max: u32,
    peer_max: u32,
    initial_peer_max: u32,
    /// The peer's `active_connection_id_limit`.
    peer_limit: u64,
    /// Path 0's Retire Prior To: 1 if the handshake's connection ID names another worker.
    first_path_retire_prior_to: u32,
    next_release_time: Instant,
}

impl IdTable {
    /// The table of a connection that has only the handshake's path.
    pub(crate) fn new(side: Side) -> Self {
        let mut first = IdSlot::new(PathId(0));
        first.state = IdState::Used;
        first.issued.push(0);
        first.next_issued = 1;
        first.is_migratory = true;
        Self {
            side,
            slots: vec![first],
            local_max: 0,
            peer_max: 0,
            initial_peer_max: 0,
            peer_limit: 2,
            first_path_retire_prior_to: 0,
            next_release_time: Instant::NEVER,
        }
    }

    pub(crate) fn enable_multipath(&mut self, peer_max: u32) {
        self.peer_max = peer_max;
        self.initial_peer_max = peer_max;
        self.local_max = PATH_ID_COUNT - 1;
        self.slots[0].is_migratory = false;
        self.slots.reserve_exact(self.local_max as usize);
        self.slots
            .extend((1..PATH_ID_COUNT).map(|path| IdSlot::new(PathId(path))));
    }

    pub(crate) fn is_multipath(&self) -> bool {
        self.local_max > 0
    }

    /// Stores a connection ID that the peer has issued in its handshake.
    pub(crate) fn add_handshake_id(
        &mut self,
        id: RemoteId,
        control: &mut ControlQueue,
    ) -> Result<(), TransportError> {
        self.get_mut(PathId(0))
            .map_or(Ok(()), |slot| slot.add_remote(id, 0, control))
    }

    pub(crate) fn set_peer_limit(&mut self, active_connection_id_limit: u64) {
        self.peer_limit = active_connection_id_limit;
    }

    /// Whether the peer has to retire the handshake's connection ID, because it names another worker.
    pub(crate) fn set_handshake_id_foreign(&mut self, is_foreign: bool) {
        self.first_path_retire_prior_to = is_foreign.into();
    }

    /// The Retire Prior To field of the connection IDs that we issue for `path`.
    fn get_retire_prior_to(&self, path: PathId) -> u32 {
        if path.0 == 0 {
            self.first_path_retire_prior_to
        } else {
            0
        }
    }

    /// Handles a MAX_PATH_ID frame. Returns whether it has raised the peer's maximum.
    pub(crate) fn raise_peer_max(&mut self, limit: u64) -> Result<bool, TransportError> {
        let valid = u32::try_from(limit)
            .ok()
            .filter(|limit| *limit >= self.initial_peer_max);
        let limit = valid.ok_or_else(|| {
            let reason =
                format!("MAX_PATH_ID {limit} is below initial_max_path_id or above 2^32-1");
            ErrorCode::PROTOCOL_VIOLATION.with_reason(reason)
        })?;
        let is_raised = limit > self.peer_max;
        self.peer_max = self.peer_max.max(limit);
        Ok(is_raised)
    }

    /// Server: whether the client may open a path with the ID `path`.
    pub(crate) fn is_unused(&self, path: PathId) -> bool {
        self.get(path)
            .is_some_and(|slot| matches!(slot.state, IdState::Unused))
    }

    /// The classes that the client allows on `path`.
    pub(crate) fn get_peer_classes(&self, path: PathId) -> Option<ClassSet> {
        Some(self.get(path)?.peer_classes)
    }

    /// Checks an ACK frame for a path that does not exist. It is valid only if it is late (RFC 9000 section 13.1).
    pub(crate) fn check_ack_without_path(&mut self, path: PathId) -> Result<(), TransportError> {
        match self.find_for_frame(path)? {
            Some(slot) if !slot.is_abandoned() => {
                let reason = format!("ACK for path {path}, on which no packet was sent");
                Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason))
            }
            _ => Ok(()),
        }
    }

    /// The slot that a frame names; `None` if it was released (multipath section 4).
    pub(super) fn find_for_frame(
        &mut self,
        path: PathId,
    ) -> Result<Option<&mut IdSlot>, TransportError> {
        if path.0 > self.local_max {
            let reason = format!("path ID {path} exceeds the maximum {}", self.local_max);
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason));
        }
        Ok(self.get_mut(path))
    }

    pub(super) fn get(&self, path: PathId) -> Option<&IdSlot> {
        self.slots.iter().find(|slot| slot.path == path)
    }

    pub(super) fn get_mut(&mut self, path: PathId) -> Option<&mut IdSlot> {
        self.slots.iter_mut().find(|slot| slot.path == path)
    }

    /// The unused path IDs that both maximums allow, lowest first.
    pub(super) fn iter_unused(&self) -> impl Iterator<Item = &IdSlot> {
        self.slots
            .iter()
            .filter(|slot| matches!(slot.state, IdState::Unused) && slot.path.0 <= self.peer_max)
    }

    /// Issues the missing connection IDs of every path ID. The first of each comes before any second, so
    /// that one packet lets the peer open all its paths.
    pub(crate) fn issue_ids(&mut self, control: &mut ControlQueue) {
        for count in 0..self.peer_limit.min(REMOTE_ID_LIMIT) as usize {
            for slot in &mut self.slots {
                let is_allowed = count < get_issue_count(self.side, slot.is_migratory)
                    && slot.path.0 <= self.peer_max
                    && !slot.is_abandoned();
                if is_allowed
                    && slot.issued.len() == count
                    && slot.next_issued() <= MAX_LOCAL_SEQUENCE
                {
                    slot.issued.push(slot.next_issued);
                    control.push(Control::NewId {
                        path: slot.path,
                        sequence: slot.next_issued,
                    });
                    slot.next_issued += 1;
                }
            }
        }
    }

    /// When the next abandoned path ID can be released.
    pub(crate) fn next_release_time(&self) -> Instant {
        self.next_release_time
    }

    fn refresh_release_time(&mut self) {
        self.next_release_time = self
            .slots
            .iter()
            .map(get_release_time)
            .min()
            .unwrap_or(Instant::NEVER);
    }

    /// Releases the abandoned path ID `path` by `time`, if our PATH_ABANDON is acknowledged by then.
    pub(super) fn schedule_release(&mut self, path: PathId, time: Instant) {
        if let Some(slot) = self.get_mut(path)
            && let IdState::Abandoned { release_time, .. } = &mut slot.state
        {
            *release_time = time.min(*release_time);
            self.refresh_release_time();
        }
    }

    /// Releases one abandoned path ID whose release time has passed, and offers the peer a new one.
    pub(super) fn release_next(
        &mut self,
        now: Instant,
        control: &mut ControlQueue,
    ) -> Option<PathId> {
        let index = self
            .slots
            .iter()
            .position(|slot| get_release_time(slot) <= now)?;
        let path = self.slots.remove(index).path;
        self.refresh_release_time();
        self.extend_slots(self.slots.len() + 1, control);
        Some(path)
    }

    /// Client: makes room for a path on each of `link_count` links.
    pub(super) fn reserve_for_links(&mut self, link_count: usize, control: &mut ControlQueue) {
        if self.is_multipath() && link_count >= PATH_ID_COUNT as usize {
            self.extend_slots(link_count + SPARE_PATH_ID_COUNT, control);
        }
    }

    /// Server: offers as many path IDs as a client that has [reserved](Self::reserve_for_links) more. Its
    /// maximum also leads ours by each abandoned ID that it has released first.
    pub(crate) fn follow_peer_max(&mut self, control: &mut ControlQueue) {
        if self.is_multipath() {
            let lead = self.peer_max.saturating_sub(self.local_max) as usize;
            let live_count = self
                .slots
                .iter()
                .filter(|slot| !slot.is_abandoned())
                .count();
            self.extend_slots(live_count + lead, control);
        }
    }

    /// Offers the peer new path IDs until `count` exist.
    fn extend_slots(&mut self, count: usize, control: &mut ControlQueue) {
        let previous_max = self.local_max;
        while self.slots.len() < count.min(MAX_PATH_ID_COUNT) && self.local_max < MAX_LOCAL_PATH_ID
        {
            self.local_max += 1;
            self.slots.push(IdSlot::new(PathId(self.local_max)));
        }
        if self.local_max > previous_max {
            control.push(Control::MaxPathId);
            self.issue_ids(control);
        }
    }
}

fn get_release_time(slot: &IdSlot) -> Instant {
    match slot.state {
        IdState::Abandoned {
            is_acknowledged: true,
            release_time,
            ..
        } => release_time,
        _ => Instant::NEVER,
    }
}

/// How many connection IDs `side` issues for a path ID. A server stores few while the path stays on its
/// link. During migrations it needs one for each that the client uses, and some for late packets.
fn get_issue_count(side: Side, is_migratory: bool) -> usize {
    match (side, is_migratory) {
        (Side::Client, false) => 2,
        (Side::Server, false) => 4,
        (Side::Server, true) => 13,
        (Side::Client, true) => REMOTE_ID_LIMIT as usize,
    }
}
