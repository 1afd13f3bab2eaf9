//! Finding another address of a gateway in use for an interface that cannot reach it.
//!
//! The interface may lack the address's family, or its carrier a route to it. A handshake on that
//! interface shows whether another candidate is the same node, and that the interface reaches it.

use std::time::Duration;

use super::Core;
use super::client::Client;
use super::dial::{Dials, Purpose, Targets};
use super::directory::Gateways;
use crate::link::{Link, PeerId};
use crate::{Class, Instant, InterfaceId};

/// The delay before a check is the time for which the interface has lacked a link, within these limits.
const MIN_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_secs(60);
const MAX_BACKUP_DELAY: Duration = Duration::from_secs(3600);
const DIAL_DURATION: Duration = Duration::from_secs(2);

/// Present while an interface has no working link to a gateway in use.
#[derive(Clone, Copy)]
pub(super) struct AddressCheck {
    start_time: Instant,
    next_time: Instant,
}

impl Dials {
    fn add_address_checks(&mut self, now: Instant, interface: InterfaceId, candidates: &[PeerId]) {
        for gateway in candidates {
            let targets = Targets::Only([*gateway][..].into());
            let purpose = Purpose::AddressCheck(interface);
            self.add(Class::Standard, now + DIAL_DURATION, purpose, targets);
        }
    }
}

impl Client {
    /// The candidates that are known to be the node of `gateway`, including itself.
    fn list_aliases(&self, gateway: PeerId) -> impl Iterator<Item = PeerId> {
        (self.directory.list_ids()).filter(move |id| self.directory.is_same_node(*id, gateway))
    }

    /// Whether another candidate of the node of `gateway` has had a round trip since `time`.
    pub(super) fn has_answering_alias(&self, core: &Core, gateway: PeerId, time: Instant) -> bool {
        (self.list_aliases(gateway).filter(|alias| *alias != gateway))
            .flat_map(|alias| core.context.links.list_peer_links(alias))
            .any(|link| link.is_working() && link.health.latest_round_trip() >= time)
    }

    /// Tries the other addresses of `gateway`, which is silent while another candidate answers. Of the
    /// unidentified candidates, only those of the same entry or of another family are likely aliases.
    /// A backup is included if connections depend on it, and it has had no round trip since `start_time`.
    pub(super) fn check_silent_gateway(
        &mut self,
        core: &Core,
        gateway: PeerId,
        start_time: Instant,
    ) {
        let (links, directory) = (&core.context.links, &self.directory);
        for (index, interface) in self.interfaces.iter().enumerate() {
            let id = InterfaceId(index as u16);
            let link = (links.find_on_interface(gateway, id)).and_then(|link| links.get(link));
            let is_needed = !self.config.interfaces[index].backup
                || core.has_member_in_service(gateway)
                    && link.is_some_and(|link| link.health.latest_round_trip() < start_time);
            let Some(families) = interface.families.filter(|_| is_needed) else {
                continue;
            };
            let failed = link.map(|link| link.route().remote);
            let mut candidates = directory.list_possible_aliases(gateway, families, failed);
            candidates.retain(|other| {
                let address = directory.select_address(*other, id, families, None);
                let is_likely = directory.find_entry_index(gateway)
                    == directory.find_entry_index(*other)
                    || address.map(|address| address.is_ipv4())
                        != failed.map(|address| address.is_ipv4());
                *other != gateway && directory.is_same_node(gateway, *other)
                    || is_likely && !core.has_established_member(*other)
            });
            (self.dials).add_address_checks(core.context.now, id, &candidates);
        }
    }

    /// Moves the failed links to `gateway` for which a handshake has verified another address of its node.
    pub(super) fn replace_failed_routes(&mut self, core: &mut Core, gateway: PeerId) {
        let links = &core.context.links;
        let has_new_route = (self.list_interfaces())
            .filter_map(|(interface, _)| self.find_route(links, gateway, interface))
            .any(|route| links.find(gateway, route).is_none());
        if has_new_route {
            self.synchronize_links(core, gateway, None);
        }
    }

    /// Returns when it is next needed.
    pub(super) fn advance_address_checks(&mut self, core: &Core) -> Instant {
        let (now, links) = (core.context.now, &core.context.links);
        let used: Gateways = (self.directory.list_ids())
            .filter(|id| self.directory.primary() == Some(*id) || core.has_member_in_service(*id))
            .filter(|id| self.list_aliases(*id).any(|alias| core.is_answering(alias)))
            .collect();
        let mut deadline = Instant::NEVER;
        for (index, interface) in self.interfaces.iter_mut().enumerate() {
            let (id, previous) = (InterfaceId(index as u16), interface.address_check.take());
            let find_link = |gateway| links.get(links.find_on_interface(gateway, id)?);
            let mut unreached = used.clone();
            unreached.retain(|gateway| !find_link(*gateway).is_some_and(Link::is_working));
            let Some(families) = interface.families.filter(|_| !unreached.is_empty()) else {
                continue;
            };
            let mut candidates = Gateways::from_iter(unreached.into_iter().flat_map(|gateway| {
                let failed = find_link(gateway).map(|link| link.route().remote);
                let mut aliases = (self.directory).list_possible_aliases(gateway, families, failed);
                aliases.retain(|other| {
                    *other != gateway && self.directory.is_same_node(gateway, *other)
                        || !core.has_established_member(*other)
                });
                aliases
            }));
            candidates.sort_unstable();
            candidates.dedup();
            let mut check = previous
                .filter(|check| check.start_time >= self.directory.get_primary_change_time())
                .unwrap_or(AddressCheck {
                    start_time: now,
                    next_time: now + MIN_DELAY,
                });
            if check.next_time <= now && !candidates.is_empty() {
                let max_delay = match self.config.interfaces[index].backup {
                    true => MAX_BACKUP_DELAY,
                    false => MAX_DELAY,
                };
                check.next_time = now + (now - check.start_time).min(max_delay);
                self.dials.add_address_checks(now, id, &candidates);
            }
            if !candidates.is_empty() {
                deadline = deadline.min(check.next_time);
            }
            interface.address_check = Some(check);
        }
        deadline
    }
}
