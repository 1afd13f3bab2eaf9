//! Changing what a running client's interfaces may carry, and what they can carry of a class.

use std::time::Duration;

use super::{Endpoint, Role};
use crate::{Class, Instant, InterfaceConfig, InterfaceId};

/// What a client's links offer to one class.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct ClassCapacity {
    /// The payload bytes per second that higher classes leave; 0 if no working link may carry the class.
    pub rate: u64,
    /// How long a byte that is written now is predicted to wait, in the client and at the bottleneck.
    pub queue_delay: Duration,
}

impl Endpoint {
    /// Client: replaces the configuration of the interface `id`, or adds an interface that is down if `id`
    /// is the next unused one. Connections stay open, and their servers learn of the change.
    pub fn set_interface_config(&mut self, now: Instant, id: InterfaceId, config: InterfaceConfig) {
        self.update_client(now, |client, core| {
            let (index, configs) = (usize::from(id.0), &mut client.config.interfaces);
            if index == configs.len() {
                configs.push(config);
                client.interfaces.push(Default::default());
                client.traffic.push(Default::default());
            }
            let Some(current) = configs.get_mut(index).filter(|each| **each != config) else {
                return;
            };
            *current = config;
            let links = &mut core.context.links;
            for gateway in client.directory.list_ids() {
                if let Some(link) = links.find_on_interface(gateway, id) {
                    links.modify(link, |link| link.set_policy(config));
                    links.mark_changed(link);
                }
            }
            client.dials.retry_now();
        });
    }

    /// Client: what the links to the primary gateway offer to `class`, by their congestion controllers.
    pub fn measure_capacity(&mut self, now: Instant, class: Class) -> ClassCapacity {
        self.core.context.advance_time(now);
        let Role::Client(client) = &self.role else {
            return ClassCapacity::default();
        };
        let (core, primary) = (&self.core, client.directory.primary());
        let members = primary.into_iter().flat_map(|id| core.list_members(id));
        // The connections share the links, but a new one may not have a path on each yet.
        let shares = members.map(|member| member.measure_share(&core.context, class));
        let (rate, link_delay) = shares.max().unwrap_or_default();
        let connections = core.connections.iter();
        let backlog: u64 = connections.map(|each| each.count_unsent_bytes(class)).sum();
        let send_delay = Duration::try_from_secs_f64(backlog as f64 / rate as f64);
        ClassCapacity {
            rate,
            queue_delay: link_delay + send_delay.unwrap_or_default(),
        }
    }
}
