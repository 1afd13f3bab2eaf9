//! Processes the consequences of input: endpoint events, changed links, and connections that need an update.

use super::{Core, Endpoint, Role};
use crate::context::EndpointEvent;
use crate::link::LinkId;
use crate::timer::TimerOwner;
use crate::{ConnectionHandle, Instant};

impl Endpoint {
    /// Processes all consequences of earlier input, except for sending packets.
    pub(super) fn process_pending_events(&mut self) {
        loop {
            if let Some((handle, peer)) = self.core.context.aborted.pop() {
                self.core.connections.modify(handle);
                if let Some(peer) = peer {
                    self.core.repair_links(peer);
                }
            } else if let Some((handle, event)) = self.core.context.endpoint_events.pop_front() {
                self.handle_endpoint_event(handle, event);
            } else if let Some((link, needs_path_update)) = self.core.context.links.pop_changed() {
                self.run_isolated(Some(link), |endpoint| {
                    endpoint.handle_link_change(link, needs_path_update)
                });
            } else if let Some(handle) = self.core.connections.dirty.pop_front() {
                self.update_connection(handle, true);
            } else if let Role::Client(client) = &mut self.role
                && client.next_deadline() <= self.core.context.now
            {
                client.advance(&mut self.core);
            } else if let Role::Client(client) = &mut self.role
                && client.activity.is_due(self.core.context.now)
            {
                let (context, primary) = (&mut self.core.context, client.directory.primary());
                (client.activity).update_links(context.now, &mut context.links, primary);
            } else {
                return;
            }
        }
    }

    fn handle_endpoint_event(&mut self, handle: ConnectionHandle, event: EndpointEvent) {
        match &mut self.role {
            Role::Client(client) => client.handle_endpoint_event(&mut self.core, handle, event),
            Role::Server(server) => server.handle_endpoint_event(&mut self.core, handle, event),
        }
    }

    fn handle_link_change(&mut self, link: LinkId, needs_path_update: bool) {
        let Some(changed) = self.core.context.links.get(link) else {
            return;
        };
        let (peer, is_down) = (changed.peer(), changed.is_down());
        if let (Role::Client(client), false) = (&mut self.role, is_down) {
            client.assign_probe_roles(&mut self.core, peer);
        }
        let Core {
            context,
            connections,
            ..
        } = &mut self.core;
        let Some(link) = context.links.get(link) else {
            return;
        };
        let members = match &mut self.role {
            // Connections without a path on the link may be waiting to open one.
            Role::Client(_) if !is_down => context.links.peers.get_members(peer),
            _ => link.members.handles(),
        };
        let members = members
            .iter()
            .map(|(_, handle)| *handle)
            .take_while(|_| needs_path_update);
        for handle in members.chain(link.queue.list_waiters()) {
            if let Some(connection) = connections.modify(handle) {
                connection.request_path_update();
            }
        }
    }

    /// Updates a connection, queues its urgent packet if `may_send`, and arms its timer.
    pub(super) fn update_connection(&mut self, handle: ConnectionHandle, may_send: bool) {
        let Core {
            context,
            connections,
            timers,
            ..
        } = &mut self.core;
        let Some(connection) = connections.get_mut(handle) else {
            return;
        };
        if connection.is_drained() && !connection.registration.is_held {
            if let (Some(connection), Role::Server(server)) =
                (connections.remove(handle), &mut self.role)
            {
                server.unregister_connection(&connection);
            }
            return;
        }
        let schedule = connection.run_isolated(context, |connection, context| {
            connection.update(context);
            let urgent_time = connection.get_urgent_time(context.now);
            let is_urgent = urgent_time <= context.now && may_send;
            let deadline = context.overload.defer_deadline(
                context.now,
                connection.registration.input_queue(),
                connection.get_deadline(context),
            );
            let deadline = deadline.min(if is_urgent {
                Instant::NEVER
            } else {
                urgent_time
            });
            (is_urgent, deadline)
        });
        let registration = &mut connection.registration;
        registration.is_dirty = false;
        let Some((is_urgent, deadline)) = schedule else {
            return;
        };
        timers.arm(
            context.now,
            TimerOwner::Connection(handle.slot),
            &mut registration.timer,
            deadline,
        );
        let peer = registration.peer;
        let is_newly_urgent = is_urgent && !std::mem::replace(&mut registration.is_urgent, true);
        if let (Role::Client(client), Some((gateway, _))) = (&mut self.role, peer)
            && connection.update_used_classes()
        {
            client.assign_probe_roles(&mut self.core, gateway);
        }
        if is_newly_urgent {
            self.core.connections.urgent.push_back(handle);
        }
    }
}
