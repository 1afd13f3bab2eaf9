//! The lifecycle of a connection's paths: opening, address validation, migration and abandonment, and the
//! assignment of the peer's connection IDs to addresses.
//!
//! Both types here borrow a connection's paths and connection IDs for one operation. They have no
//! access to its keys, and write no packets: they queue frames and events.

mod addresses;
mod broken_paths;
mod challenges;
mod duplicates;
mod frames;
mod lifecycle;
mod migration;
mod opening;
mod policy;
mod relocation;
mod remote_ids;
mod responses;
mod revalidation;
#[cfg(test)]
mod tests;
mod validated_links;

use std::time::Duration;

pub(crate) use addresses::PacketSource;
use addresses::{UPDATE_INTERVAL, VALIDATION_TIMEOUT, ValidatedAddress};
pub(crate) use challenges::ValidationPacket;

use super::{IdTable, Path, PathTable};
use crate::congestion::RttEstimator;
use crate::context::EndpointContext;
use crate::control::ControlQueue;
use crate::event_sink::EventSink;
use crate::link::{INITIAL_RTT, Link, LinkId, PeerId, ProbeRole, compute_standard_timeout};
use crate::path::SendQueues;
use crate::stall::StallDetector;
use crate::{ConnectionHandle, FourTuple};

/// Least time between the challenges that arriving packets cause. Repeating within a round trip
/// keeps one lost packet from costing a satellite link most of a second.
fn get_challenge_spacing(probe_timeout: Duration) -> Duration {
    (probe_timeout / 3).clamp(Duration::from_millis(20), Duration::from_millis(300))
}

/// The connection to which the paths belong.
#[derive(Clone, Copy)]
pub(crate) struct PathOwner {
    pub(crate) handle: ConnectionHandle,
    pub(crate) peer: Option<PeerId>,
    pub(crate) has_fleet_extension: bool,
    /// Whether flows can continue without any one path: another link works, or the connection is a standby.
    pub(crate) has_spare_route: bool,
    /// The peer's `max_ack_delay`.
    pub(crate) max_ack_delay: Duration,
}

impl PathOwner {
    /// Whether acknowledgments and reader events are batched. That requires a Trenza client, because
    /// other implementations may not tolerate the delay (`journal/worker-batching.md`).
    pub(crate) fn is_batching(&self, context: &EndpointContext) -> bool {
        context.load.is_busy() && self.has_fleet_extension
    }

    fn create_server_link(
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

    /// The standard PTO of `link`, or else of an address without an RTT sample. It includes the wait of an
    /// answer in the worker's own queue.
    pub(crate) fn get_standard_timeout(
        &self,
        context: &EndpointContext,
        link: Option<LinkId>,
    ) -> Duration {
        let link = link.and_then(|link| context.links.get(link));
        let rtt = link.map_or(RttEstimator::new(INITIAL_RTT), |link| link.rtt);
        compute_standard_timeout(&rtt, self.max_ack_delay) + context.overload.get_queue_delay()
    }
}

/// Operations on all paths of a connection.
pub(crate) struct PathManager<'a> {
    owner: PathOwner,
    paths: &'a mut PathTable,
    ids: &'a mut IdTable,
    queues: SendQueues<'a>,
    events: EventSink<'a>,
    stall_detector: &'a mut StallDetector,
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
        paths: &'a mut PathTable,
        ids: &'a mut IdTable,
        queues: SendQueues<'a>,
        events: EventSink<'a>,
        stall_detector: &'a mut StallDetector,
    ) -> Self {
        Self {
            owner,
            paths,
            ids,
            queues,
            events,
            stall_detector,
        }
    }

    /// Applies `visit` to each path.
    pub(crate) fn visit_validators(&mut self, mut visit: impl FnMut(&mut PathValidator<'_>)) {
        for index in 0..self.paths.len() {
            if let Some(mut validator) = self.borrow_validator(index) {
                visit(&mut validator);
            }
        }
    }

    fn borrow_validator(&mut self, index: usize) -> Option<PathValidator<'_>> {
        PathValidator::new(self.owner, self.paths, index, self.ids, self.queues.control)
    }
}

impl<'a> PathValidator<'a> {
    /// Borrows the path at `index`.
    #[inline]
    pub(crate) fn new(
        owner: PathOwner,
        paths: &'a mut PathTable,
        index: usize,
        ids: &'a mut IdTable,
        control: &'a mut ControlQueue,
    ) -> Option<Self> {
        Some(Self {
            owner,
            path: paths.entries.get_mut(index)?,
            ids,
            control,
            needs_path_update: &mut paths.needs_update,
        })
    }
}
