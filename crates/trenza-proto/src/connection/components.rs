//! Lends parts of a connection to the components that work on several of them at once.

use std::time::Duration;

use super::Connection;
use crate::context::EndpointContext;
use crate::event_sink::EventSink;
use crate::path::{PathManager, PathOwner, PathValidator, SendQueues};
use crate::recovery::{Acknowledger, LossRecovery};
use crate::scheduler::Scheduler;

/// A macro, because a method would borrow all fields of the connection.
macro_rules! borrow_send_queues {
    ($connection:expr) => {
        SendQueues {
            streams: &mut $connection.streams,
            control: &mut $connection.control,
            crypto: $connection.tls.as_mut().map(|tls| &mut tls.send),
            mirror_path: $connection.mirror.path(),
        }
    };
}

impl Connection {
    #[inline]
    pub(super) fn get_path_owner(&self) -> PathOwner {
        PathOwner {
            handle: self.handle,
            has_fleet_extension: self.peer.fleet_extension,
            has_spare_route: self.registration.is_standby || !self.paths.has_single_link(),
            peer: self.registration.peer.map(|(peer, _)| peer),
            max_ack_delay: self.ack_frequency.peer_max_delay(),
        }
    }

    #[inline]
    pub(super) fn borrow_events(&mut self) -> EventSink<'_> {
        EventSink::new(self.handle, self.registration.is_held, &mut self.trace)
    }

    pub(crate) fn borrow_path_manager(&mut self) -> PathManager<'_> {
        PathManager::new(
            self.get_path_owner(),
            &mut self.paths,
            &mut self.ids,
            borrow_send_queues!(self),
            EventSink::new(self.handle, self.registration.is_held, &mut self.trace),
            &mut self.stall_detector,
        )
    }

    #[inline]
    pub(super) fn borrow_path_validator(&mut self, index: usize) -> Option<PathValidator<'_>> {
        PathValidator::new(
            self.get_path_owner(),
            &mut self.paths,
            index,
            &mut self.ids,
            &mut self.control,
        )
    }

    #[inline]
    pub(super) fn borrow_acknowledger(&mut self) -> Acknowledger<'_> {
        Acknowledger::new(
            self.get_path_owner(),
            &mut self.paths,
            &self.ids,
            &self.ack_frequency,
            &mut self.streams,
        )
    }

    #[inline]
    pub(super) fn borrow_loss_recovery(&mut self) -> LossRecovery<'_> {
        LossRecovery::new(
            self.get_path_owner(),
            &mut self.paths,
            &self.ack_frequency,
            borrow_send_queues!(self),
            &mut self.trace,
        )
    }

    #[inline]
    pub(super) fn borrow_scheduler(&mut self) -> Scheduler<'_> {
        Scheduler {
            handle: self.handle,
            paths: &mut self.paths,
            streams: &mut self.streams,
            datagrams: &mut self.datagrams,
            redundancy: &mut self.redundancy,
            mirror: &mut self.mirror,
        }
    }

    pub(super) fn get_largest_probe_timeout(&self, context: &EndpointContext) -> Duration {
        self.paths
            .get_largest_probe_timeout(&context.links, self.ack_frequency.peer_max_delay())
    }
}
