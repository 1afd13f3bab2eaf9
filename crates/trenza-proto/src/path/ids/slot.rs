//! The connection IDs that both ends have issued for one path ID.

use smallvec::SmallVec;

use super::REMOTE_ID_LIMIT;
use crate::control::{Control, ControlQueue};
use crate::wire::{ConnectionId, ResetToken};
use crate::{ClassSet, ErrorCode, Instant, PathId, TransportError};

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
    pub(in crate::path) path: PathId,
    pub(in crate::path) state: IdState,
    /// Sequence numbers of our active connection IDs. The IDs themselves are computed.
    pub(super) issued: SmallVec<[u32; 4]>,
    pub(super) next_issued: u32,
    /// Whether the peer is known to have a connection ID for this path.
    pub(in crate::path) is_issue_acknowledged: bool,
    /// The path changes links by migration, since there are no other path IDs.
    pub(in crate::path) is_migratory: bool,
    /// The peer's active IDs.
    remote: Vec<(RemoteId, Usage)>,
    /// The most IDs that `remote` has held.
    pub(in crate::path) max_remote_count: u8,
    /// Lower sequence numbers are retired, unless they are in `remote`.
    retired_below: u64,
    /// Sequence numbers from `retired_below` on that we retired ourselves.
    retired: RareSequences,
    unacknowledged_retirements: RareSequences,
    next_remote: u64,
    /// One more than the sequence number of the latest PATH_STATUS frame; 0 before the first.
    pub(in crate::path) next_status_sequence: u64,
    /// Whether the PATH_STATUS frame that arrived last was obsolete. PATH_CLASSES has no sequence number,
    /// but follows one in its packet.
    pub(in crate::path) is_status_obsolete: bool,
    pub(in crate::path) is_peer_backup: bool,
    pub(in crate::path) peer_classes: ClassSet,
    pub(in crate::path) peer_cost: u8,
}

impl IdSlot {
    pub(super) fn new(path: PathId) -> Self {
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
            is_status_obsolete: false,
            is_peer_backup: false,
            peer_classes: ClassSet::ALL,
            peer_cost: 0,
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
