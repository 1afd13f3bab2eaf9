//! The classes for which a gateway has no regular link, although the client needs one.

use super::compute_silence_deadline;
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::link::{Link, Links, PeerId};
use crate::{Class, ClassSet, Instant, InterfaceConfig, InterfaceId};

/// Why a gateway is compared with the others.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Shortfall {
    /// No regular link to it works.
    AllLinks,
    /// One works, but none that serves these classes.
    Classes(ClassSet),
}

impl Shortfall {
    pub(super) fn contains(self, class: Class) -> bool {
        match self {
            Self::AllLinks => true,
            Self::Classes(classes) => classes.contains(class),
        }
    }

    /// Whether an interface with `policy` could end the shortfall.
    pub(super) fn is_relevant(self, policy: InterfaceConfig) -> bool {
        self == Self::AllLinks || policy.classes.iter().any(|class| self.contains(class))
    }
}

/// Whether `link` serves `class` while it works. Small packets are enough for `realtime` data.
fn is_suitable(link: &Link, class: Class) -> bool {
    !link.policy().backup
        && link.policy().classes.contains(class)
        && (class == Class::Realtime && link.validation.is_validated() || !link.is_undersized())
}

/// Whether `link` works, and not only for the small probes beside a validation that keeps failing.
pub(super) fn can_carry_data(link: &Link) -> bool {
    link.is_working() && (link.validation.is_validated() || !link.is_undersized())
}

/// From when no link to `gateway` that passes `filter` counts as working.
fn get_suspicion_time(links: &Links, gateway: PeerId, filter: impl Fn(&Link) -> bool) -> Instant {
    let selected = links.list_peer_links(gateway).filter(|link| filter(link));
    let times = selected.map(compute_silence_deadline);
    times.max().unwrap_or(Instant::ZERO)
}

impl Core {
    /// Whether a regular link to `gateway` works and is suitable for `class`.
    pub(in crate::endpoint) fn serves_class(&self, gateway: PeerId, class: Class) -> bool {
        let mut links = self.context.links.list_peer_links(gateway);
        links.any(|link| link.is_working() && is_suitable(link, class))
    }

    /// Whether any link to `gateway` works and permits `class`, even a backup or an undersized one.
    fn carries_class(&self, gateway: PeerId, class: Class) -> bool {
        let mut links = self.context.links.list_peer_links(gateway);
        links.any(|link| can_carry_data(link) && link.policy().classes.contains(class))
    }

    /// Orders gateways by their links for `class`. A greater level is better.
    pub(in crate::endpoint) fn get_service_level(
        &self,
        gateway: PeerId,
        class: Class,
    ) -> (bool, bool) {
        (
            self.serves_class(gateway, class),
            self.carries_class(gateway, class),
        )
    }
}

impl Client {
    /// The classes of the application's connections to `gateway`, and of the dials that go to it first.
    pub(super) fn list_used_classes(&self, core: &Core, gateway: PeerId) -> ClassSet {
        self.list_classes(core, gateway, true)
    }

    /// The used classes that no link to `gateway` carries. The standby connection does not count, because it
    /// does not justify frequent probes of a backup link.
    pub(super) fn list_uncarried_classes(&self, core: &Core, gateway: PeerId) -> ClassSet {
        let classes = self.list_classes(core, gateway, false).iter();
        classes
            .filter(|class| !core.carries_class(gateway, *class))
            .collect()
    }

    fn list_classes(&self, core: &Core, gateway: PeerId, includes_standby: bool) -> ClassSet {
        let members = core.list_members(gateway).filter(|connection| {
            connection.registration.is_in_service()
                && connection.is_established()
                && (includes_standby || !connection.registration.is_standby)
        });
        let is_primary = self.directory.primary() == Some(gateway);
        let dialled = (Class::ALL.into_iter())
            .filter(|class| is_primary && self.dials.has_dials_to_primary(*class));
        let classes = members.map(|connection| connection.default_class());
        classes.chain(dialled).collect()
    }

    /// Whether `successor` is as good as `gateway` for each class that is used there.
    pub(in crate::endpoint) fn can_replace_gateway(
        &self,
        core: &Core,
        gateway: PeerId,
        successor: PeerId,
    ) -> bool {
        self.list_used_classes(core, gateway).iter().all(|class| {
            core.get_service_level(successor, class) >= core.get_service_level(gateway, class)
        })
    }

    /// Lets the classes that `gateway` serves again return to it.
    pub(super) fn update_served_classes(&mut self, core: &mut Core, gateway: PeerId) {
        let served: ClassSet = (Class::ALL.into_iter())
            .filter(|class| core.serves_class(gateway, *class))
            .collect();
        let state = &mut self.gateways[gateway];
        served
            .iter()
            .for_each(|class| state.unserved_classes.remove(class));
        let previous = std::mem::replace(&mut state.served_classes, served);
        if self.directory.primary() == Some(gateway)
            && served.iter().any(|class| !previous.contains(class))
        {
            self.request_moves(core);
        }
    }

    pub(super) fn is_served_elsewhere(&self, core: &Core, gateway: PeerId, class: Class) -> bool {
        self.list_alternatives(core, gateway)
            .any(|other| core.serves_class(other, class))
    }

    fn is_carried_elsewhere(&self, core: &Core, gateway: PeerId, class: Class) -> bool {
        self.list_alternatives(core, gateway)
            .any(|other| core.carries_class(other, class))
    }

    /// The connected gateways of other nodes than that of `gateway`.
    pub(super) fn list_alternatives(
        &self,
        core: &Core,
        gateway: PeerId,
    ) -> impl Iterator<Item = PeerId> {
        self.directory.list_ids().filter(move |other| {
            !self.directory.is_same_node(*other, gateway) && core.has_established_member(*other)
        })
    }

    /// Whether `class` should go to another gateway than `gateway`, which does not serve it and is
    /// suspected or has had a verdict.
    pub(in crate::endpoint) fn is_class_unserved(
        &self,
        core: &Core,
        gateway: PeerId,
        class: Class,
    ) -> bool {
        let has_verdict = (self.gateways.get(gateway))
            .is_some_and(|state| state.unserved_classes.contains(class));
        let is_suspected =
            (core.context.links.peers.get(gateway)).is_some_and(|peer| peer.is_suspected);
        (has_verdict || is_suspected && core.has_regular_link(gateway))
            && !core.serves_class(gateway, class)
            && (self.is_served_elsewhere(core, gateway, class)
                || !core.carries_class(gateway, class)
                    && self.is_carried_elsewhere(core, gateway, class))
    }

    /// The part of the `shortfall` of `gateway` that no connected gateway serves either.
    pub(super) fn find_remaining_shortfall(
        &self,
        core: &Core,
        gateway: PeerId,
        shortfall: Shortfall,
    ) -> Shortfall {
        let classes = self
            .list_used_classes(core, gateway)
            .iter()
            .filter(|class| {
                shortfall.contains(*class) && !self.is_served_elsewhere(core, gateway, *class)
            });
        Shortfall::Classes(classes.collect())
    }

    /// The interfaces that could end `shortfall` by reaching another gateway. There are none if
    /// `gateway` reports an overload, which explains its silence, and which handshakes would spread.
    /// A backup counts only for a class that reaches no connected gateway, while `gateway` answers on another link.
    pub(super) fn list_failed_interfaces(
        &self,
        core: &Core,
        gateway: PeerId,
        shortfall: Shortfall,
    ) -> impl Iterator<Item = InterfaceId> {
        let (now, links) = (core.context.now, &core.context.links);
        let is_overloaded =
            (links.list_peer_links(gateway)).any(|link| link.overload.was_recently_severe(now));
        let unreachable: ClassSet = (self.list_uncarried_classes(core, gateway).iter())
            .filter(|class| {
                core.is_answering(gateway) && !self.is_carried_elsewhere(core, gateway, *class)
            })
            .collect();
        self.list_active_interfaces()
            .filter(move |(_, policy)| !is_overloaded && shortfall.is_relevant(*policy))
            .filter(move |(_, policy)| {
                !policy.backup
                    || unreachable
                        .iter()
                        .any(|class| policy.classes.contains(class))
            })
            .map(|(interface, _)| interface)
            .filter(move |interface| {
                (links.find_on_interface(gateway, *interface))
                    .and_then(|link| links.get(link))
                    .is_none_or(|link| compute_silence_deadline(link) <= now)
            })
    }

    /// The shortfall of `gateway`, and when it may next change without an event.
    pub(super) fn find_shortfall(
        &self,
        core: &Core,
        gateway: PeerId,
    ) -> (Option<Shortfall>, Instant) {
        let (now, links) = (core.context.now, &core.context.links);
        let mut deadline = get_suspicion_time(links, gateway, |link| !link.policy().backup);
        if deadline <= now {
            return (Some(Shortfall::AllLinks), Instant::NEVER);
        }
        let uncarried = self.list_uncarried_classes(core, gateway);
        let mut unserved = ClassSet::EMPTY;
        for class in self.list_used_classes(core, gateway).iter() {
            let time = get_suspicion_time(links, gateway, |link| is_suitable(link, class));
            if time > now {
                deadline = deadline.min(time);
            } else if (self.list_active_interfaces()).any(|(_, policy)| {
                (!policy.backup || uncarried.contains(class)) && policy.classes.contains(class)
            }) {
                unserved.insert(class);
            }
        }
        let shortfall = (!unserved.is_empty()).then_some(Shortfall::Classes(unserved));
        (shortfall, deadline)
    }
}
