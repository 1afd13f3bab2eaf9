//! The certificates of an endpoint's peers, for an owner that checks them again while connections last.

use std::sync::Arc;

use super::Endpoint;
use crate::{ConnectionHandle, Instant, PeerIdentity, Side};

impl Endpoint {
    /// Makes this endpoint's stateless resets valid only for the connections of an endpoint with the same
    /// secret and `name`. Hosts installed from one disk image share the secret, and a NAT may give one the
    /// other's packets. Call it before the first connection.
    pub fn bind_stateless_resets(&mut self, name: &str) {
        self.core.context.codec.bind_reset_tokens(name.as_bytes());
    }

    /// Numbers the connections from the random `own_serial`, and sends stateless resets only for those
    /// and for the connections of the processes that had `earlier_serials`. Any other may belong to a live host
    /// with a copy of the secret. A server applies the limit only to its [previous `node_id`](Self::set_previous_node_id).
    /// Call it before the first connection.
    pub fn limit_stateless_resets(&mut self, own_serial: u64, earlier_serials: &[u64]) {
        (self.core.connections).set_first_serials(own_serial, earlier_serials);
    }

    /// Server: also sends stateless resets for the connections of an ended process that had `node_id`. Give that
    /// process's serials to [`limit_stateless_resets`](Self::limit_stateless_resets), or a live node with
    /// `node_id` and the same secret has its reset tokens revealed (RFC 9000 section 21.11).
    pub fn set_previous_node_id(&mut self, node_id: u16) {
        self.core.context.codec.set_previous_node_id(node_id);
    }

    /// Client: replaces the random number that tells this process from others. Call it before the first connection.
    pub fn set_instance(&mut self, instance: u64) {
        self.core.context.instance = instance;
    }

    /// Each identity with which an open connection was authenticated, also one that no application holds.
    /// A client also gives the random number of the gateway's process.
    pub fn list_peer_identities(&self) -> Vec<(Arc<PeerIdentity>, Option<u64>)> {
        let (context, connections) = (&self.core.context, self.core.connections.iter());
        if context.side == Side::Server {
            let peers = context.links.peers.iter();
            return peers
                .filter_map(|(_, peer)| Some((peer.identity.clone()?, None)))
                .collect();
        }
        let mut identities: Vec<_> = connections
            .filter_map(|connection| {
                Some((
                    connection.get_open_identity()?.clone(),
                    connection.registration.instance,
                ))
            })
            .collect();
        identities.sort_unstable_by_key(|(identity, process)| (Arc::as_ptr(identity), *process));
        identities.dedup_by_key(|(identity, process)| (Arc::as_ptr(identity), *process));
        identities
    }

    /// Like [`list_peer_identities`](Self::list_peer_identities), but a server too gives each process.
    pub fn list_peer_processes(&self) -> Vec<(Arc<PeerIdentity>, Option<u64>)> {
        if self.core.context.side == Side::Client {
            return self.list_peer_identities();
        }
        let mut processes = Vec::new();
        for (_, peer) in self.core.context.links.peers.iter() {
            let Some(identity) = &peer.identity else {
                continue;
            };
            let mut instances = peer.list_instances();
            let instances = std::iter::once(instances.next()).chain(instances.map(Some));
            processes.extend(instances.map(|instance| (identity.clone(), instance)));
        }
        processes
    }

    /// The identities that peers have presented since the previous call, each with the random number
    /// of the peer's process. The first call starts the recording.
    pub fn take_presented_identities(&mut self) -> Vec<(Arc<PeerIdentity>, u64)> {
        let presented = &mut self.core.connections.presented_identities;
        presented.replace(Vec::new()).unwrap_or_default()
    }

    /// Closes the connections with an `identity` from [`list_peer_identities`](Self::list_peer_identities),
    /// except those to the processes `spared`. Returns their count.
    pub fn close_peer_connections(
        &mut self,
        now: Instant,
        identity: &Arc<PeerIdentity>,
        spared: &[u64],
        (code, reason): (u64, &str),
    ) -> usize {
        let handles = self.list_peer_connections(identity, spared);
        let core = &mut self.core;
        core.context.advance_time(now);
        for handle in &handles {
            if let Some(connection) = core.connections.modify(*handle) {
                connection.close_by_application(&mut core.context, code, reason);
            }
        }
        handles.len()
    }

    /// Makes the connections with `identity` show that they are alive, unless they belong to the process
    /// `instance`. Call it when that process has connected with another certificate of the same owner: the
    /// endpoint recognizes a restart only by the same certificate.
    pub fn check_peer_connections(
        &mut self,
        now: Instant,
        identity: &Arc<PeerIdentity>,
        instance: u64,
    ) {
        self.core.context.advance_time(now);
        for handle in self.list_peer_connections(identity, &[instance]) {
            if let Some(connection) = self.core.connections.modify(handle) {
                connection.check_peer_alive(&self.core.context);
                connection.check_abandonment(&self.core.context, instance);
            }
        }
    }

    fn list_peer_connections(
        &self,
        identity: &Arc<PeerIdentity>,
        spared: &[u64],
    ) -> Vec<ConnectionHandle> {
        let core = &self.core;
        let is_match =
            |other: Option<&Arc<_>>| other.is_some_and(|other| Arc::ptr_eq(other, identity));
        (core.context.links.peers.iter())
            .filter(|(_, peer)| {
                core.context.side == Side::Client || is_match(peer.identity.as_ref())
            })
            .flat_map(|(peer, _)| core.list_members(peer))
            .filter(|connection| {
                let registration = &connection.registration;
                let instance = registration
                    .instance
                    .filter(|_| registration.is_instance_named);
                is_match(connection.get_open_identity())
                    && instance.is_none_or(|instance| !spared.contains(&instance))
            })
            .map(|connection| connection.handle)
            .collect()
    }
}
