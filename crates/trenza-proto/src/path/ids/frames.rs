//! The frames that synchronize the registry with the peer.

use super::{IdState, IdTable};
use crate::connection_id::{IdCodec, LocalId};
use crate::control::{Control, ControlQueue};
use crate::wire::Frame;
use crate::{ConnectionHandle, PathId};

impl IdTable {
    /// The path ID as frames carry it: without multipath, only their RFC 9000 forms exist.
    pub(crate) fn encode_path_id(&self, id: PathId) -> Option<PathId> {
        self.is_multipath().then_some(id)
    }

    /// The frame for `control`. `None` if it is obsolete, or does not concern the registry.
    pub(crate) fn build_frame(
        &self,
        codec: &IdCodec,
        handle: ConnectionHandle,
        control: Control,
    ) -> Option<Frame<'static>> {
        match control {
            Control::NewId { path, sequence } => {
                self.get(path).filter(|slot| slot.is_issued(sequence))?;
                let id = codec.encode(LocalId {
                    handle,
                    path,
                    sequence: sequence.into(),
                });
                // The handshake's ID was issued by its packet header, and may name another worker.
                (path.0 > 0 || sequence > 0).then(|| Frame::NewConnectionId {
                    path: self.encode_path_id(path),
                    sequence: sequence.into(),
                    retire_prior_to: self.get_retire_prior_to(path).into(),
                    id,
                    token: codec.derive_reset_token(&id),
                })
            }
            Control::RetireId { path, sequence } => {
                self.get(path).filter(|slot| slot.is_retiring(sequence))?;
                let path = self.encode_path_id(path);
                Some(Frame::RetireConnectionId { path, sequence })
            }
            Control::Abandon(path) => match self.get(path)?.state {
                IdState::Abandoned {
                    code,
                    is_acknowledged: false,
                    ..
                } => Some(Frame::PathAbandon { path, code }),
                _ => None,
            },
            Control::MaxPathId => Some(Frame::MaxPathId(self.local_max.into())),
            Control::PathsBlocked(limit) => {
                (limit == self.peer_max).then_some(Frame::PathsBlocked(limit.into()))
            }
            Control::IdsBlocked(path) => {
                let slot = self
                    .get(path)
                    .filter(|slot| !slot.has_spare_remote() && !slot.is_abandoned())?;
                self.is_multipath().then_some(Frame::PathCidsBlocked {
                    path,
                    next_sequence: slot.next_remote(),
                })
            }
            _ => None,
        }
    }

    pub(crate) fn on_frame_acknowledged(&mut self, control: Control) {
        let (Control::NewId { path, .. } | Control::RetireId { path, .. } | Control::Abandon(path)) =
            control
        else {
            return;
        };
        let Some(slot) = self.get_mut(path) else {
            return;
        };
        match (control, &mut slot.state) {
            (Control::NewId { .. }, _) => slot.is_issue_acknowledged = true,
            (Control::RetireId { sequence, .. }, _) => slot.on_retirement_acknowledged(sequence),
            (
                _,
                IdState::Abandoned {
                    is_acknowledged, ..
                },
            ) => {
                *is_acknowledged = true;
                self.refresh_release_time();
            }
            _ => {}
        }
    }

    /// The frames for all our active connection IDs of `path`.
    pub(crate) fn list_issued_ids(&self, path: PathId) -> impl Iterator<Item = Control> {
        let sequences = self
            .get(path)
            .into_iter()
            .flat_map(|slot| slot.iter_issued());
        sequences.map(move |sequence| Control::NewId { path, sequence })
    }

    /// The frame for one of our connection IDs of `path`, unless the peer is known to have one.
    pub(crate) fn find_missing_id(&self, path: PathId) -> Option<Control> {
        self.get(path).filter(|slot| !slot.is_issue_acknowledged)?;
        self.list_issued_ids(path).next()
    }

    /// Client: a path ID for a new path. Without one, tells the peer which limit prevents the path.
    pub(in crate::path) fn select_unused(&self, control: &mut ControlQueue) -> Option<PathId> {
        if let Some(slot) = self.iter_unused().find(|slot| slot.has_spare_remote()) {
            return Some(slot.path);
        }
        let blocked = match self.iter_unused().next() {
            Some(slot) => Control::IdsBlocked(slot.path),
            None if self.peer_max <= self.local_max => Control::PathsBlocked(self.peer_max),
            None => return None,
        };
        if self.is_multipath() && control.mark_reported(blocked) {
            control.push(blocked);
        }
        None
    }
}
