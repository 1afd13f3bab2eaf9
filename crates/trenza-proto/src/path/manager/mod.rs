//! Address validation, migration, and the assignment of the peer's connection IDs to addresses.
//!
//! Both types here borrow a connection's paths and connection IDs for one operation. They have no
//! access to streams, keys or packets: they queue control frames, and return what the connection
//! has to do.

mod addresses;
mod migration;
mod remote_ids;
mod revalidation;
#[cfg(test)]
mod tests;
mod validated_links;

use std::time::Duration;

pub(crate) use addresses::{PacketSource, UPDATE_INTERVAL, VALIDATION_TIMEOUT, ValidatedAddress};

use super::{IdTable, Path};
use crate::congestion::RttEstimator;
use crate::context::EndpointContext;
use crate::control::ControlQueue;
use crate::link::{INITIAL_RTT, Link, LinkId, PeerId, ProbeRole, compute_standard_timeout};
use crate::{ConnectionHandle, FourTuple};

/// Least time between the challenges that arriving packets cause. Repeating within a round trip
/// keeps one lost packet from costing a satellite link most of a second.
pub(crate) fn get_challenge_spacing(probe_timeout: Duration) -> Duration {
    (probe_timeout / 3).clamp(Duration::from_millis(20), Duration::from_millis(300))
}

/// The connection to which the paths belong.
#[derive(Clone, Copy)]
pub(crate) struct PathOwner {
    pub(crate) handle: ConnectionHandle,
    pub(crate) peer: Option<PeerId>,
    pub(crate) has_fleet_extension: bool,
    /// The peer's `max_ack_delay`.
    pub(crate) max_ack_delay: Duration,
}

impl PathOwner {
    pub(crate) fn create_server_link(
        &self,
        context: &EndpointContext,
        peer: PeerId,
        route: FourTuple,
    ) -> Link {
        let role = if self.has_fleet_extension {
            ProbeRole::Server
        } else {
            ProbeRole::ServerAlone
        };
        Link::new(context.now, peer, route, context.config.congestion, role)
    }

    /// The standard PTO of `link`, or else of an address without an RTT sample.
    pub(crate) fn get_standard_timeout(
        &self,
        context: &EndpointContext,
        link: Option<LinkId>,
    ) -> Duration {
        let link = link.and_then(|link| context.links.get(link));
        let rtt = link.map_or(RttEstimator::new(INITIAL_RTT), |link| link.rtt);
        compute_standard_timeout(&rtt, self.max_ack_delay)
    }
}

/// Operations on all paths of a connection.
pub(crate) struct PathManager<'a> {
    owner: PathOwner,
    paths: &'a mut [Path],
    ids: &'a mut IdTable,
    control: &'a mut ControlQueue,
    needs_path_update: &'a mut bool,
}

/// Operations on the addresses of one path. It holds the path itself, so no lookup can fail.
pub(crate) struct PathValidator<'a> {
    owner: PathOwner,
    path: &'a mut Path,
    ids: &'a mut IdTable,
    control: &'a mut ControlQueue,
    needs_path_update: &'a mut bool,
}

impl<'a> PathManager<'a> {
    pub(crate) fn new(
        owner: PathOwner,
        paths: &'a mut [Path],
        ids: &'a mut IdTable,
        control: &'a mut ControlQueue,
        needs_path_update: &'a mut bool,
    ) -> Self {
        Self {
            owner,
            paths,
            ids,
            control,
            needs_path_update,
        }
    }

    pub(crate) fn into_validator(self, index: usize) -> PathValidator<'a> {
        PathValidator {
            owner: self.owner,
            path: &mut self.paths[index],
            ids: self.ids,
            control: self.control,
            needs_path_update: self.needs_path_update,
        }
    }

    fn borrow_validator(&mut self, index: usize) -> PathValidator<'_> {
        PathManager::new(
            self.owner,
            self.paths,
            self.ids,
            self.control,
            self.needs_path_update,
        )
        .into_validator(index)
    }
}
