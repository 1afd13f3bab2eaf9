//! A client's links, which can change while it runs.
//!
//! Invariant: a link keeps its [`InterfaceId`] for as long as its name is listed, so a change of the list
//! disturbs no other link.

use trenza_proto::{self as proto, ClassSet, InterfaceConfig, InterfaceId, InterfaceTraffic};

use crate::LinkConfig;

/// The configuration of an ID whose link was removed.
const UNUSED_INTERFACE: InterfaceConfig = InterfaceConfig {
    backup: true,
    classes: ClassSet::EMPTY,
    cost: u8::MAX,
};

#[derive(Clone)]
pub(crate) struct LinkEntry {
    pub id: InterfaceId,
    pub config: LinkConfig,
    /// What earlier links with this ID had carried.
    initial_traffic: InterfaceTraffic,
}

impl LinkEntry {
    /// What the link has carried since it was added.
    pub fn get_traffic(&self, endpoint: &proto::Endpoint) -> InterfaceTraffic {
        let mut traffic = endpoint.interface_traffic()[usize::from(self.id.0)];
        traffic.sent_bytes -= self.initial_traffic.sent_bytes;
        traffic.received_bytes -= self.initial_traffic.received_bytes;
        traffic
    }
}

/// The links in the configured order.
pub(crate) type LinkTable = Vec<LinkEntry>;

/// Replaces the links of `table` and of `endpoint`. The monitor then opens and closes their sockets.
pub(crate) fn replace_links(
    table: &mut LinkTable,
    links: Vec<LinkConfig>,
    endpoint: &mut proto::Endpoint,
    now: proto::Instant,
) {
    let take_entry = |link: &LinkConfig| {
        let index = (table.iter()).position(|entry| entry.config.name == link.name)?;
        Some(table.remove(index))
    };
    let kept = Vec::from_iter(links.iter().map(take_entry));
    for removed in table.drain(..) {
        endpoint.set_interface_config(now, removed.id, UNUSED_INTERFACE);
    }
    let kept_ids = Vec::from_iter(kept.iter().flatten().map(|entry| entry.id));
    let mut free_ids = (0..).map(InterfaceId).filter(|id| !kept_ids.contains(id));
    for (config, kept) in links.into_iter().zip(kept) {
        let (id, initial_traffic) = match kept {
            Some(entry) => (entry.id, entry.initial_traffic),
            None => {
                let id = free_ids.next().expect("the IDs outnumber the links");
                let traffic = endpoint.interface_traffic().get(usize::from(id.0));
                (id, traffic.copied().unwrap_or_default())
            }
        };
        let LinkConfig {
            backup,
            classes,
            cost,
            ..
        } = config;
        endpoint.set_interface_config(
            now,
            id,
            InterfaceConfig {
                backup,
                classes,
                cost,
            },
        );
        table.push(LinkEntry {
            id,
            config,
            initial_traffic,
        });
    }
}
