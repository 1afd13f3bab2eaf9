//! The other gateways' answers between a link's first timeout and the failure of its gateway's last link.
//!
//! Invariant: they count towards a verdict only if they follow that gateway's latest packet. The verdict
//! therefore needs the same period of silence, but does not wait for the slowest link's failure first.
//! They cost no packet and no timer. See `journal/direct-connections-after-a-crash.md`.

use super::evidence::Evidence;
use super::get_last_activity;
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::link::{LinkHealth, Links, PeerId};
use crate::{Instant, InterfaceId};

/// For each interface on which the gateway is overdue and another has answered.
#[derive(Default)]
pub(in crate::endpoint) struct EarlyEvidence(Vec<Option<Evidence>>);

impl EarlyEvidence {
    pub(super) fn take_evidence(&mut self) -> Vec<Option<Evidence>> {
        std::mem::take(&mut self.0)
    }
}

/// Since when the regular link to `gateway` on `interface` is overdue, and none of its links has had a packet.
fn find_silence_start(links: &Links, gateway: PeerId, interface: InterfaceId) -> Option<Instant> {
    let own = links.get(links.find_on_interface(gateway, interface)?)?;
    let time = own.health.unhealthy_since();
    let is_unanswered = !own.policy().backup
        && matches!(own.health.state(), LinkHealth::Suspect | LinkHealth::Failed)
        && (links.list_peer_links(gateway)).all(|link| !link.health.has_delivered_since(time));
    let activity_times = links.list_peer_links(gateway).map(get_last_activity);
    is_unanswered.then(|| activity_times.fold(time, Instant::max))
}

impl Client {
    /// A round follows each change of a link's health, which is often enough.
    pub(super) fn collect_early_evidence(&mut self, core: &Core, gateway: PeerId) {
        let links = &core.context.links;
        let mut entries = self.gateways[gateway].early_evidence.take_evidence();
        entries.resize_with(self.config.interfaces.len(), || None);
        for ((interface, _), entry) in self.list_interfaces().zip(&mut entries) {
            let start_time = find_silence_start(links, gateway, interface);
            entry.take_if(|evidence| Some(evidence.start_time()) != start_time);
            let Some(start_time) = start_time else {
                continue;
            };
            let evidence = entry.get_or_insert_with(|| Evidence::new(start_time));
            let others = (self.list_alternatives(core, gateway))
                .filter_map(|other| links.get(links.find_on_interface(other, interface)?));
            for other in others {
                let health = &other.health;
                evidence.record_answer(health.latest_round_trip(), health.last_progress());
            }
            entry.take_if(|evidence| evidence.first_answer().is_none());
        }
        self.gateways[gateway].early_evidence = EarlyEvidence(entries);
    }
}
