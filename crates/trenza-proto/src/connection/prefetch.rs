//! What each kind of work touches of a connection, by the number of pointers that lead to it.

use super::Connection;
use crate::PathId;
use crate::context::EndpointContext;
use crate::path::Path;
use crate::prefetch::prefetch_value;

/// The predicted next operation, which selects the fields to prefetch. A misprediction does not affect
/// results.
#[derive(Clone, Copy)]
pub(crate) enum Access {
    /// Receive stream data on this path.
    Data(PathId),
    /// Send this path's acknowledgment.
    Ack(PathId),
    Any,
}

/// The levels of pointers that are prefetched.
pub(crate) const PREFETCH_DEPTH: usize = 3;

impl Connection {
    /// Reads what the previous level has loaded.
    #[inline]
    pub(crate) fn prefetch_level(&self, context: &EndpointContext, access: Access, level: usize) {
        match level {
            0 => prefetch_value(self),
            1 => self.prefetch_parts(access),
            _ => self.prefetch_path_parts(context, access),
        }
    }

    fn prefetch_parts(&self, access: Access) {
        if let Some(keys) = &self.keys {
            keys.prefetch(!matches!(access, Access::Ack(_)));
        }
        match access {
            Access::Data(id) => {
                self.paths.iter().for_each(Path::prefetch_id);
                // A path's index equals its ID until one is abandoned.
                self.paths.get(id.0 as usize).map(prefetch_value);
                self.streams.prefetch_receivers();
            }
            Access::Ack(_) => {
                self.paths.prefetch();
                if self.streams.has_events() {
                    self.streams.prefetch_receivers();
                }
            }
            Access::Any => {
                self.paths.prefetch();
                self.streams.prefetch_recent();
            }
        }
    }

    fn prefetch_path_parts(&self, context: &EndpointContext, access: Access) {
        let find_link = |path: &Path| path.link_id().zip(path.get_link(&context.links));
        match access {
            Access::Data(id) => {
                let Some((index, path)) = self.paths.find_path(id) else {
                    return;
                };
                if index != id.0 as usize {
                    prefetch_value(path);
                }
                path.received.prefetch();
                self.streams.prefetch_page_tables();
                if let Some((id, link)) = find_link(path) {
                    prefetch_value(&link.health);
                    link.prefetch_counters();
                    context.ack_groups.prefetch_group(id);
                }
            }
            Access::Ack(id) => {
                for path in self.paths.iter().filter(|path| path.received.has_report()) {
                    path.received.prefetch();
                    let Some((_, link)) = find_link(path) else {
                        continue;
                    };
                    prefetch_value(&link.rtt);
                    if path.id() == id {
                        prefetch_value(&link.health);
                        prefetch_value(&link.stall_probes);
                        link.prefetch_counters();
                    }
                }
                if self.streams.has_events() {
                    self.streams.prefetch_page_tables();
                }
            }
            Access::Any => {
                for path in self.paths.iter() {
                    if let (Some(packet), Some((_, link))) = (path.sent.oldest(), find_link(path)) {
                        path.received.prefetch();
                        prefetch_value(packet);
                        prefetch_value(link);
                    }
                }
            }
        }
    }

    /// A busy server's application writes to one connection at a time, whose links are then ranked.
    pub(super) fn prefetch_for_writer(&self, context: &EndpointContext) {
        if context.load.is_busy() && !self.streams.has_unacknowledged_data() {
            self.prefetch_parts(Access::Ack(PathId(0)));
            self.streams.prefetch_recent();
            let regular_paths = self.paths.iter().filter(|path| !path.policy().backup);
            for link in regular_paths.filter_map(|path| path.get_link(&context.links)) {
                prefetch_value(link);
            }
        }
    }
}
