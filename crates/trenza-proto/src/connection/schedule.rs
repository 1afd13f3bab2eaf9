//! Entering the connection in the queues of the links that should carry its pending frames.

use super::Connection;
use crate::context::EndpointContext;
use crate::path::Path;
use crate::scheduler::Ranking;
use crate::{Class, ClassSet};

impl Connection {
    pub(super) fn get_backlog(&self, class: Class) -> u64 {
        self.streams.backlog(class) + self.datagrams.backlog(class)
    }

    /// The bytes that the path of `rank` leaves to faster ones, if it has anything to send after them.
    pub(super) fn find_skip(
        &self,
        context: &EndpointContext,
        ranking: &Ranking,
        rank: usize,
        class: Class,
    ) -> Option<u64> {
        // Whichever of the two best paths is ready first takes realtime bytes; the other gets the copy.
        let is_duplicating = class == Class::Realtime
            && rank == 1
            && self.redundancy.has_budget(context.now)
            && self.datagrams.backlog(class) == 0;
        let skip = if is_duplicating {
            0
        } else {
            ranking.compute_skip(context.now, &context.links, rank)
        };
        let backlog = match self.is_mirror_path(ranking.choices()[rank].path_index, class) {
            true => self.datagrams.backlog(class),
            false => self.get_backlog(class),
        };
        (backlog > skip).then_some(skip)
    }

    pub(super) fn schedule(&mut self, context: &mut EndpointContext) {
        self.schedule_handshake(context);
        self.update_mirror(context);
        let pending = ClassSet::from_bits(
            self.streams.pending_classes().bits() | self.datagrams.pending_classes().bits(),
        );
        for class in pending.iter() {
            let ranking = Ranking::for_data(context.now, &self.paths, &context.links, class);
            ranking.prepare_failover(context.now, &mut context.links);
            self.streams.defer_late_streams(class, |byte_count| {
                context.now + ranking.predict_completion(context.now, &context.links, byte_count)
            });
            for (rank, choice) in ranking.choices().iter().enumerate() {
                let Some(skip) = self.find_skip(context, &ranking, rank, class) else {
                    if self.is_mirror_path(choice.path_index, class) {
                        continue;
                    }
                    break;
                };
                self.enqueue(
                    context,
                    choice.path_index,
                    class,
                    self.get_backlog(class) - skip,
                );
            }
        }
        if !self.redundancy.copies().is_empty() {
            self.drop_useless_copies();
            for position in 0..self.redundancy.copies().len() {
                let (path, chunk) = self.redundancy.copies()[position];
                if let Some(index) = self.paths.find_index(path)
                    && self
                        .paths
                        .get(index)
                        .is_some_and(|path| path.get_working_link(&context.links).is_some())
                {
                    self.enqueue(context, index, chunk.class, chunk.length.into());
                }
            }
        }
        if let Some(index) = self.find_waiting_mirror(context.now) {
            self.enqueue(context, index, Class::Realtime, 0);
        }
        let control_path = self.find_control_path(context);
        for index in 0..self.paths.len() {
            let must_announce = self
                .paths
                .get(index)
                .is_some_and(|path| can_announce(context, path));
            if must_announce {
                self.borrow_stall_recovery(context)
                    .queue_announcement(index);
            }
            if control_path == Some(index) || must_announce {
                self.enqueue(context, index, self.get_control_class(), 0);
            }
        }
    }

    fn enqueue(&mut self, context: &mut EndpointContext, index: usize, class: Class, backlog: u64) {
        if let Some(path) = self.paths.get_mut(index) {
            path.enqueue(&mut context.links, self.handle, class, backlog);
        }
    }
}

/// Whether `path` has an announcement to send, and a link that is known to deliver it.
pub(super) fn can_announce(context: &EndpointContext, path: &Path) -> bool {
    path.announcement.is_due()
        && path
            .get_sending_link(&context.links)
            .is_some_and(|link| link.is_working())
}
