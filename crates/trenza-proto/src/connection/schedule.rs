//! Entering the connection in the queues of the links that should carry its pending frames.

use std::time::Duration;

use super::Connection;
use crate::context::EndpointContext;
use crate::scheduler::Ranking;
use crate::{Class, RealtimeStatus};

impl Connection {
    pub(super) fn schedule(&mut self, context: &mut EndpointContext) {
        self.schedule_handshake(context);
        self.borrow_scheduler().request_turns(context);
        let (control_path, class) = (self.find_control_path(context), self.get_control_class());
        for index in 0..self.paths.len() {
            let path = self.paths.get(index);
            let must_announce = path.is_some_and(|path| path.can_announce(&context.links));
            if must_announce {
                self.borrow_stall_recovery(context)
                    .queue_announcement(index);
            }
            if (control_path == Some(index) || must_announce)
                && let Some(path) = self.paths.get_mut(index)
            {
                path.enqueue(&mut context.links, self.handle, class, 0);
            }
        }
    }

    /// See [`Ranking::measure_share`].
    pub(crate) fn measure_share(&self, context: &EndpointContext, class: Class) -> (u64, Duration) {
        let (now, links) = (context.now, &context.links);
        Ranking::for_data(now, &self.paths, links, class).measure_share(now, links)
    }

    /// The bytes of `class` that wait for a link.
    pub(crate) fn count_unsent_bytes(&self, class: Class) -> u64 {
        match self.close_reason() {
            None => self.streams.backlog(class) + self.datagrams.backlog(class),
            Some(_) => 0,
        }
    }

    pub(crate) fn has_realtime_backlog(&self) -> bool {
        self.close_reason().is_none() && self.streams.oldest_realtime_write().is_some()
    }

    pub(crate) fn get_realtime_status(&self, context: &EndpointContext) -> RealtimeStatus {
        self.mirror
            .get_status(context, &self.paths, self.streams.oldest_realtime_write())
    }
}
