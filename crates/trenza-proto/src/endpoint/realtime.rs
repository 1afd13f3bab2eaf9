//! The freshness of the `realtime` data of all connections.

use super::{Core, Endpoint};
use crate::{Instant, RealtimeStatus};

impl Endpoint {
    /// The status of the connection with the oldest unacknowledged `realtime` byte, if any has one.
    pub fn realtime_status(&mut self, now: Instant) -> Option<RealtimeStatus> {
        let Core {
            context,
            connections,
            ..
        } = &mut self.core;
        context.advance_time(now);
        let mut slots = std::mem::take(&mut context.realtime_slots);
        let mut statuses = Vec::new();
        slots.retain(|slot| {
            let connection = (connections.find_handle(*slot))
                .and_then(|handle| connections.get(handle))
                .filter(|connection| connection.has_realtime_backlog());
            statuses.extend(connection.map(|connection| connection.get_realtime_status(context)));
            connection.is_some()
        });
        context.realtime_slots = slots;
        statuses.into_iter().max_by_key(|status| status.age)
    }
}
