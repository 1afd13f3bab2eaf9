//! Path IDs and the connection IDs of each (RFC 9000 section 5.1, multipath section 3.2).
//!
//! This is state to be synchronized: the control queue only names what the peer has yet to learn,
//! and each frame is built from the state at the time of sending.

use smallvec::SmallVec;

use crate::connection::{Control, ControlQueue};
use crate::connection_id::{MAX_LOCAL_PATH_ID, MAX_LOCAL_SEQUENCE};
use crate::wire::{ConnectionId, ResetToken};
use crate::{ClassSet, ErrorCode, Instant, PathId, Side, TransportError};

/// Path IDs that exist at once: four links, and a spare for each.
pub(crate) const PATH_ID_COUNT: u32 = 8;
/// Our `active_connection_id_limit`.
pub(crate) const REMOTE_ID_LIMIT: u64 = 16;
/// Retirements of one path ID that the peer may leave unacknowledged (RFC 9000 section 5.1.2).
const MAX_UNACKNOWLEDGED_RETIREMENTS: usize = 32;

/// A connection ID that the peer issued.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RemoteId {
    pub(crate) sequence: u64,
    pub(crate) id: ConnectionId,
    pub(crate) token: Option<ResetToken>,
    /// Whether a packet was addressed with this copy, which registers `token`.
    pub(crate) is_used: bool,
}

impl RemoteId {
    pub(crate) fn new(sequence: u64, id: ConnectionId, token: Option<ResetToken>) -> Self {
        Self {
            sequence,
            id,
            token,
            is_used: false,
        }
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Usage {
    Spare,
    Taken,
    /// Server: answers the packets that have our ID of this sequence number, from any address
    /// (RFC 9000 section 9.5). Rebindings and forged copies therefore use up no spares.
    PairedWith(u32),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum IdState {
    Unused,
    Used,
    Abandoned {
        code: u64,
        is_acknowledged: bool,
        /// Three PTOs after the peer's PATH_ABANDON arrived.
        release_time: Instant,
    },
}

/// Sequence numbers in a list that is nearly always empty, and then takes one word.
#[derive(Default)]
struct RareSequences(Option<Box<SmallVec<[u64; 2]>>>);

impl RareSequences {
    fn push(&mut self, sequence: u64) {
        self.0.get_or_insert_default().push(sequence);
    }

    fn retain(&mut self, is_kept: impl FnMut(&mut u64) -> bool) {
        self.0.take_if(|sequences| {
            sequences.retain(is_kept);
            sequences.is_empty()
        });
    }
}

impl std::ops::Deref for RareSequences {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        self.0.as_deref().map_or(&[], |sequences| sequences)
    }
}

/// Everything about one path ID that can exist before and after its path.
pub(crate) struct IdSlot {
    pub(crate) path: PathId,
    pub(crate) state: IdState,
    /// Sequence numbers of our active connection IDs. The IDs themselves are computed.
    issued: SmallVec<[u32; 4]>,
    next_issued: u32,
    /// Whether the peer is known to have a connection ID for this path.
    pub(crate) is_issue_acknowledged: bool,
    /// The path changes links by migration, since there are no other path IDs.
    pub(crate) is_migratory: bool,
    /// The peer's active IDs.
    remote: Vec<(RemoteId, Usage)>,
    /// The most IDs that `remote` has held.
    pub(crate) max_remote_count: u8,
    /// Lower sequence numbers are retired, unless they are in `remote`.
    retired_below: u64,
    /// Sequence numbers from `retired_below` on that we retired ourselves.
    retired: RareSequences,
    unacknowledged_retirements: RareSequences,
    next_remote: u64,
    /// One more than the sequence number of the latest PATH_STATUS frame; 0 before the first.
    pub(crate) next_status_sequence: u64,
    pub(crate) is_peer_backup: bool,
    pub(crate) peer_classes: ClassSet,
}

impl IdSlot {
    fn new(path: PathId) -> Self {
        Self {
            path,
            state: IdState::Unused,
            issued: SmallVec::new(),
            next_issued: 0,
            is_issue_acknowledged: false,
            is_migratory: false,
            remote: Vec::new(),
            max_remote_count: 0,
            retired_below: 0,
            retired: RareSequences::default(),
            unacknowledged_retirements: RareSequences::default(),
            next_remote: 0,
            next_status_sequence: 0,
            is_peer_backup: false,
            peer_classes: ClassSet::ALL,
        }
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        matches!(self.state, IdState::Abandoned { .. })
    }

    pub(crate) fn is_issued(&self, sequence: u32) -> bool {
        self.issued.contains(&sequence) && !self.is_abandoned()
    }

    /// Sequence numbers of the active IDs that were issued by a frame, not by the handshake.
    pub(crate) fn iter_issued(&self) -> impl Iterator<Item = u32> {
        let sequences = self.issued.iter().copied();
        sequences.filter(|sequence| self.path.0 > 0 || *sequence > 0)
    }

    pub(crate) fn next_issued(&self) -> u64 {
        self.next_issued.into()
    }

    pub(crate) fn next_remote(&self) -> u64 {
        self.next_remote
    }

    /// Handles the peer's retirement of one of our IDs (RFC 9000 section 19.16).
    pub(crate) fn retire_issued(
        &mut self,
        sequence: u64,
        control: &mut ControlQueue,
    ) -> Result<(), TransportError> {
        if sequence >= self.next_issued() {
            let reason = format!(
                "retired sequence number {sequence} of path {} was never issued",
                self.path
            );
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason));
        }
        self.issued.retain(|issued| u64::from(*issued) != sequence);
        // A peer that retires IDs before they are sent would otherwise grow the queue without limit.
        control.remove(Control::NewId {
            path: self.path,
            sequence: sequence as u32,
        });
        Ok(())
    }

    /// Stores an ID of the peer after applying its `retire_prior_to` (RFC 9000 sections 5.1.2 and 19.15).
    pub(crate) fn add_remote(
        &mut self,
        new: RemoteId,
        retire_prior_to: u64,
        control: &mut ControlQueue,
    ) -> Result<(), TransportError> {
        let known = self
            .remote
            .iter()
            .find(|(known, _)| known.sequence == new.sequence || known.id == new.id);
        if known.is_some_and(|(known, _)| known.sequence != new.sequence || known.id != new.id) {
            let reason = format!(
                "sequence number {} of path {} contradicts an earlier connection ID",
                new.sequence, self.path
            );
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason));
        }
        let is_new = known.is_none() && !self.retired.contains(&new.sequence);
        self.next_remote = self.next_remote.max(new.sequence + 1);
        while let Some((old, _)) = self
            .remote
            .iter()
            .find(|(old, _)| old.sequence < retire_prior_to)
        {
            self.retire_remote(old.sequence, control);
        }
        self.retired_below = self.retired_below.max(retire_prior_to);
        self.compact_retired();
        if is_new && new.sequence < self.retired_below {
            self.queue_retirement(new.sequence, control);
        } else if is_new {
            self.remote.reserve_exact(1);
            self.remote.push((new, Usage::Spare));
            self.max_remote_count = self.max_remote_count.max(self.remote.len() as u8);
        }
        let retirement_count = self
            .unacknowledged_retirements
            .len()
            .max(self.retired.len());
        if self.remote.len() as u64 > REMOTE_ID_LIMIT
            || retirement_count > MAX_UNACKNOWLEDGED_RETIREMENTS
        {
            let reason = format!(
                "path {} has {} active connection IDs and {retirement_count} pending retirements; active_connection_id_limit is {REMOTE_ID_LIMIT}",
                self.path,
                self.remote.len()
            );
            return Err(ErrorCode::CONNECTION_ID_LIMIT_ERROR.with_reason(reason));
        }
        Ok(())
    }

    pub(crate) fn has_spare_remote(&self) -> bool {
        self.count_spare_remotes() > 0
    }

    pub(crate) fn count_spare_remotes(&self) -> usize {
        self.remote
            .iter()
            .filter(|(_, usage)| *usage == Usage::Spare)
            .count()
    }

    pub(crate) fn is_remote_active(&self, sequence: u64) -> bool {
        self.remote
            .iter()
            .any(|(remote, _)| remote.sequence == sequence)
    }

    /// Takes the ID that is paired with `local_sequence`, or else the oldest spare.
    pub(crate) fn take_remote(&mut self, local_sequence: Option<u32>) -> Option<RemoteId> {
        let new_usage = local_sequence.map_or(Usage::Taken, Usage::PairedWith);
        let usable = self.remote.iter_mut().filter(|(_, usage)| {
            *usage == Usage::Spare || (*usage == new_usage && local_sequence.is_some())
        });
        let (remote, usage) =
            usable.min_by_key(|(remote, usage)| (*usage == Usage::Spare, remote.sequence))?;
        *usage = new_usage;
        Some(*remote)
    }

    /// The ID with `sequence` has become the path's own, and is given to no candidate from now on.
    pub(crate) fn unpair_remote(&mut self, sequence: u64) {
        self.set_usage(sequence, Usage::Taken);
    }

    fn set_usage(&mut self, sequence: u64, new_usage: Usage) {
        if let Some((_, usage)) = self
            .remote
            .iter_mut()
            .find(|(remote, _)| remote.sequence == sequence)
        {
            *usage = new_usage;
        }
    }

    /// Makes the ID with `sequence`, which no packet has carried, a spare again.
    pub(crate) fn release_remote(&mut self, sequence: u64) {
        self.set_usage(sequence, Usage::Spare);
    }

    /// The paired IDs, each with the sequence number of ours.
    pub(crate) fn iter_pairs(&self) -> impl Iterator<Item = (RemoteId, u32)> {
        self.remote
            .iter()
            .filter_map(|(remote, usage)| match usage {
                Usage::PairedWith(sequence) => Some((*remote, *sequence)),
                _ => None,
            })
    }

    pub(crate) fn retire_remote(&mut self, sequence: u64, control: &mut ControlQueue) {
        if self.is_remote_active(sequence) {
            self.remote
                .retain(|(remote, _)| remote.sequence != sequence);
            self.retired.push(sequence);
            self.compact_retired();
            self.queue_retirement(sequence, control);
        }
    }

    /// Passes active IDs too, since a path may keep its first while any number of later ones are retired.
    fn compact_retired(&mut self) {
        while self.retired.contains(&self.retired_below)
            || self.is_remote_active(self.retired_below)
        {
            self.retired_below += 1;
        }
        self.retired
            .retain(|sequence| *sequence >= self.retired_below);
    }

    fn queue_retirement(&mut self, sequence: u64, control: &mut ControlQueue) {
        if !self.is_retiring(sequence) {
            self.unacknowledged_retirements.push(sequence);
            control.push(Control::RetireId {
                path: self.path,
                sequence,
            });
        }
    }

    pub(crate) fn is_retiring(&self, sequence: u64) -> bool {
        self.unacknowledged_retirements.contains(&sequence)
    }

    pub(crate) fn on_retirement_acknowledged(&mut self, sequence: u64) {
        self.unacknowledged_retirements
            .retain(|pending| *pending != sequence);
    }

    /// Retires all of the peer's IDs without a frame for each (multipath section 3.4).
    pub(crate) fn abandon(&mut self, code: u64, control: &mut ControlQueue) {
        self.state = IdState::Abandoned {
            code,
            is_acknowledged: false,
            release_time: Instant::NEVER,
        };
        self.remote = Vec::new();
        self.unacknowledged_retirements = RareSequences::default();
        control.push(Control::Abandon(self.path));
    }
}

/// The path IDs up to our maximum that have not been released. A released one leaves no state.
pub(crate) struct IdTable {
    side: Side,
    slots: Vec<IdSlot>,
    local_max: u32,
    pub(crate) peer_max: u32,
    pub(crate) initial_peer_max: u32,
    /// The peer's `active_connection_id_limit`.
    pub(crate) peer_limit: u64,
    /// Path 0's Retire Prior To: 1 if the handshake's connection ID names another worker.
    pub(crate) first_path_retire_prior_to: u32,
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

    pub(crate) fn local_max(&self) -> u32 {
        self.local_max
    }

    /// The slot that a frame names; `None` if it was released (multipath section 4).
    pub(crate) fn find_for_frame(
        &mut self,
        path: PathId,
    ) -> Result<Option<&mut IdSlot>, TransportError> {
        if path.0 > self.local_max {
            let reason = format!("path ID {path} exceeds the maximum {}", self.local_max);
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason));
        }
        Ok(self.get_mut(path))
    }

    pub(crate) fn get(&self, path: PathId) -> Option<&IdSlot> {
        self.slots.iter().find(|slot| slot.path == path)
    }

    pub(crate) fn get_mut(&mut self, path: PathId) -> Option<&mut IdSlot> {
        self.slots.iter_mut().find(|slot| slot.path == path)
    }

    /// The unused path IDs that both maximums allow, lowest first.
    pub(crate) fn iter_unused(&self) -> impl Iterator<Item = &IdSlot> {
        self.slots
            .iter()
            .filter(|slot| matches!(slot.state, IdState::Unused) && slot.path.0 <= self.peer_max)
    }

    /// Tops up every path ID's connection IDs. The first of each comes before any second, so that
    /// one packet lets the peer open all its paths.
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
        self.slots
            .iter()
            .map(get_release_time)
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Releases one abandoned path ID whose time has come, and offers the peer a new one.
    pub(crate) fn release_next(
        &mut self,
        now: Instant,
        control: &mut ControlQueue,
    ) -> Option<PathId> {
        let index = self
            .slots
            .iter()
            .position(|slot| get_release_time(slot) <= now)?;
        let path = self.slots.remove(index).path;
        if self.local_max < MAX_LOCAL_PATH_ID {
            self.local_max += 1;
            self.slots.push(IdSlot::new(PathId(self.local_max)));
            control.push(Control::MaxPathId);
            self.issue_ids(control);
        }
        Some(path)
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
