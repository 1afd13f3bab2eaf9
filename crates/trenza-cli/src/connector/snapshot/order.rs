//! Passes the order of the vehicles' backlogs to the next program (journal/upgrade-reordered-a-backlog.md).

use std::collections::HashMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trenza::resumable::ResumableId;
use trenza_forward::service::OrderSnapshot;
use trenza_wire::protocol::OrderTicket;

use crate::config::Name;
use crate::connector::ConnectorContext;
use crate::connector::streams::OpenStream;

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct BacklogOrder {
    /// By vehicle.
    gates: Vec<(Name, OrderSnapshot)>,
    /// Of the streams that have no connection to their service yet.
    tickets: Vec<(ResumableId, OrderTicket)>,
}

impl BacklogOrder {
    pub fn take(context: &ConnectorContext, streams: &[Arc<OpenStream>]) -> Self {
        let mut waiting = HashMap::<_, Vec<_>>::new();
        for stream in streams {
            let origin = &stream.request.origin;
            if let (Some(ticket), None) = (&origin.ticket, stream.socket.get()) {
                let tickets = waiting.entry(origin.vehicle.name.as_str()).or_default();
                tickets.push((stream.handle.id(), **ticket));
            }
        }
        let mut order = Self::default();
        for (name, vehicle) in context.authorizer.list_vehicles() {
            let mut tickets = waiting.remove(name.as_str()).unwrap_or_default();
            let references = tickets.iter_mut().map(|(_, ticket)| ticket).collect();
            (order.gates).extend(
                vehicle
                    .order
                    .take_snapshot(references)
                    .map(|gate| (name, gate)),
            );
            order.tickets.extend(tickets);
        }
        order
    }

    /// Returns the ticket of each stream that has one.
    pub fn restore(self, context: &ConnectorContext) -> HashMap<ResumableId, OrderTicket> {
        for (name, gate) in self.gates {
            (context.authorizer.restore_vehicle(name).order).restore_snapshot(gate);
        }
        self.tickets.into_iter().collect()
    }
}
