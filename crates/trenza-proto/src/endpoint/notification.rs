//! Telling a gateway that its connections from this client have ended, by connecting to it once.
//!
//! They would otherwise stay open until their idle timeout, since silence closes nothing. That concerns
//! the connections of an earlier process, on the gateways that it may have used, and those that the client has abandoned on
//! a gateway that it could not reach. In both cases the new connection names a new instance, and the
//! gateway fails the connections that no longer answer.

use std::time::Duration;

use super::client::Client;
use super::dial::{Purpose, Targets};
use super::directory::Gateways;
use super::{Core, Endpoint, GatewayRecord, Role};
use crate::link::{BASE_MTU, PeerId};
use crate::{Class, ConnectionError, ConnectionHandle, FourTuple, Instant, InterfaceId};

/// Lets the application's first dials go ahead. It adds to the time until a crash is reported.
const FIRST_DELAY: Duration = Duration::from_secs(1);
const ATTEMPT_DURATION: Duration = Duration::from_secs(3);
/// A gateway that misses the first attempts after a start is probably down, and has no connections to
/// fail. The interval then grows to this fraction of the time since the first.
const BACKOFF_DIVISOR: u32 = 4;

/// Present until the gateway has acknowledged INSTANCE, or its idle timeout has ended the connections.
pub(super) struct Notification {
    /// An existing connection does not serve, because the notification exchanges certificates.
    needs_handshake: bool,
    has_backoff: bool,
    /// The sum of the intervals between the attempts so far.
    duration: Duration,
    /// `None` while no gateway answers.
    next_time: Option<Instant>,
    /// The CONNECTION_CLOSE packets of abandoned connections, which may be repeated unchanged
    /// (RFC 9000 section 10.2.1). They end the connections seconds before the new instance does.
    close_packets: Vec<(FourTuple, Vec<u8>)>,
}

impl Notification {
    pub(super) fn for_start() -> Self {
        Self {
            needs_handshake: false,
            has_backoff: true,
            duration: Duration::ZERO,
            next_time: None,
            close_packets: Vec::new(),
        }
    }

    fn is_for_start(&self) -> bool {
        self.has_backoff && !self.needs_handshake
    }

    /// `interface` has a new address, from which the packets' IDs must not be used (RFC 9000 section 9.5).
    pub(super) fn remove_close_packets(&mut self, interface: InterfaceId) {
        self.close_packets
            .retain(|(route, _)| route.interface != interface);
    }

    pub(super) fn send_close_packets(
        &self,
        core: &mut Core,
        is_usable: impl Fn(FourTuple) -> bool,
    ) {
        for (route, packet) in &self.close_packets {
            if is_usable(*route) {
                core.responses.push(*route, |buffer| {
                    buffer[..packet.len()].copy_from_slice(packet);
                    packet.len()
                });
            }
        }
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_notifications(&mut self, core: &mut Core) -> Instant {
        self.share_abandonment_counts(core);
        self.record_uses(core);
        let (now, is_online) = (
            core.context.now,
            self.find_answering_primary(core).is_some(),
        );
        let mut deadline = Instant::NEVER;
        for (id, gateway) in self.gateways.iter_mut().enumerate() {
            let Some(notification) = &mut gateway.notification else {
                continue;
            };
            if notification.is_for_start() && !self.directory.may_have_served_predecessor(id) {
                continue;
            }
            // A connection that exists for another reason names the instance too.
            if !is_online || (core.has_established_member(id) && !notification.needs_handshake) {
                notification.next_time = None;
                continue;
            }
            let next_time =
                notification
                    .next_time
                    .get_or_insert(match notification.needs_handshake {
                        true => now,
                        false => now + FIRST_DELAY,
                    });
            if *next_time <= now {
                if notification.duration >= core.context.config.idle_timeout {
                    gateway.notification = None;
                    continue;
                }
                let interval = match notification.has_backoff {
                    true => ATTEMPT_DURATION.max(notification.duration / BACKOFF_DIVISOR),
                    false => ATTEMPT_DURATION,
                };
                notification.duration += interval;
                *next_time = now + interval;
                let (purpose, targets) = (Purpose::Notification, Targets::Only([id][..].into()));
                (self.dials).add(Class::Standard, now + ATTEMPT_DURATION, purpose, targets);
            }
            deadline = deadline.min(*next_time);
        }
        deadline
    }

    /// Marks the gateways that the next process must notify if this one crashes.
    fn record_uses(&mut self, core: &Core) {
        let used = Gateways::from_iter(self.directory.list_ids().filter(|id| {
            let is_owed = self.gateways[*id]
                .notification
                .as_ref()
                .is_some_and(|notification| {
                    !notification.is_for_start() || self.directory.has_served_predecessor(*id)
                });
            let mut members = core.list_members(*id);
            is_owed || members.any(|each| each.registration.is_held || each.registration.is_standby)
        }));
        (self.directory).record_uses(core.context.now, &used, core.context.config.idle_timeout);
    }

    /// Makes each address of a node name the instance that its live connections have named. Another
    /// instance would give those a second to answer.
    fn share_abandonment_counts(&self, core: &mut Core) {
        for gateway in self.directory.list_ids() {
            let get_count = |id| Some(core.context.links.peers.get(id)?.abandonment_count);
            let alias = self.directory.list_alias_ids(gateway).find(|other| {
                get_count(*other) != get_count(gateway) && core.has_established_member(*other)
            });
            if let Some(count) = alias.and_then(get_count)
                && !core.has_established_member(gateway)
            {
                (core.context.links.peers)
                    .update_peer(gateway, |peer| peer.abandonment_count = count);
            }
        }
    }

    /// Sends the closes of the connections `abandoned`, and keeps notifying `gateway` for as long as
    /// it may keep them.
    pub(super) fn notify_of_abandonment(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        abandoned: &[ConnectionHandle],
    ) {
        if abandoned.is_empty() {
            return;
        }
        let aliases = self.directory.list_alias_ids(gateway);
        if !aliases
            .clone()
            .any(|alias| core.has_established_member(alias))
        {
            let peers = &mut core.context.links.peers;
            let count = peers.get(gateway).map_or(0, |peer| peer.abandonment_count) + 1;
            aliases
                .for_each(|alias| peers.update_peer(alias, |peer| peer.abandonment_count = count));
        }
        let mut notification = Notification {
            has_backoff: false,
            ..Notification::for_start()
        };
        let mut buffer = [0; BASE_MTU as usize];
        for handle in abandoned {
            while let Some(transmit) = (core.connections.modify(*handle))
                .and_then(|connection| connection.write_urgent(&mut core.context, &mut buffer))
            {
                let packet = buffer[..transmit.length].to_vec();
                notification.close_packets.push((transmit.route, packet));
            }
        }
        self.send_close_packets(core, &notification);
        let earlier = self.gateways[gateway].notification.take();
        (notification.close_packets).extend(earlier.into_iter().flat_map(|old| old.close_packets));
        self.gateways[gateway].notification = Some(notification);
    }

    /// A connection that has been closed while its `gateway` is silent, as a replaced standby is, counts as abandoned.
    pub(super) fn notify_of_lost_close(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        let error = (core.connections.get(handle)).and_then(|each| each.close_reason());
        let monitor = self.gateways[gateway].monitor.as_ref();
        if error == Some(&ConnectionError::LocallyClosed)
            && self.is_gateway_silent(core, gateway)
            && monitor.is_some_and(|monitor| monitor.is_silent(&core.context.links, gateway))
        {
            self.notify_of_abandonment(core, gateway, &[handle]);
        }
    }

    /// Connects once more to each gateway that has a connection.
    pub(super) fn exchange_certificates(&mut self, core: &Core) {
        for (id, gateway) in self.gateways.iter_mut().enumerate() {
            if core.has_established_member(id) {
                let notification = gateway
                    .notification
                    .get_or_insert_with(Notification::for_start);
                notification.needs_handshake = true;
                notification.duration = Duration::ZERO;
            }
        }
    }

    /// `gateway` has acknowledged INSTANCE.
    pub(super) fn complete_notification(&mut self, core: &mut Core, gateway: PeerId) {
        let pending = &mut self.gateways[gateway].notification;
        // A handshake that began before a renewal has shown the previous certificate.
        let is_complete = |notification: &mut Notification| {
            !notification.needs_handshake
                || (core.list_members(gateway))
                    .any(|member| member.is_established() && !member.registration.is_outdated)
        };
        if let Some(notification) = pending.take_if(is_complete) {
            self.send_close_packets(core, &notification);
            self.standby.reset_backoff();
        }
    }

    /// A backup link carries the packets only if no regular link works.
    fn send_close_packets(&self, core: &mut Core, notification: &Notification) {
        let has_regular_link = self
            .directory
            .list_ids()
            .any(|id| core.has_regular_link(id));
        notification.send_close_packets(core, |route| {
            !has_regular_link || !self.config.interfaces[usize::from(route.interface.0)].backup
        });
    }
}

impl Endpoint {
    /// Client: takes over the [records](Self::list_gateway_records) of an earlier process. Call it before
    /// the first dial. Without them, only the four best gateways are told that the process has ended.
    pub fn restore_gateway_records(&mut self, records: Vec<GatewayRecord>) {
        if let Role::Client(client) = &mut self.role {
            (client.directory.history).restore_records(self.core.context.now, records);
        }
    }

    /// Client: what the next process should know about the gateways.
    pub fn list_gateway_records(&self) -> Vec<GatewayRecord> {
        match &self.role {
            Role::Client(client) => client.directory.history.list_records(),
            Role::Server(_) => Vec::new(),
        }
    }

    /// Client: whether the [records](Self::list_gateway_records) have changed since the previous call.
    pub fn take_gateway_record_change(&mut self) -> bool {
        match &mut self.role {
            Role::Client(client) => client.directory.history.take_change(),
            Role::Server(_) => false,
        }
    }
}
