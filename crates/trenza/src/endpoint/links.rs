//! A client's links: their configuration, their local state and what they carry.

use super::client::check_links;
use super::{Endpoint, Role};
use crate::network::replace_links;
use crate::{Class, ClassCapacity, EndpointError, InterfaceStatus, InterfaceTraffic, LinkConfig};

impl Endpoint {
    /// Replaces a client's [`links`](crate::ClientConfig::links). No connection is closed. A link whose
    /// name and source stay keeps its socket and its paths. An error changes nothing.
    pub fn set_links(&self, links: Vec<LinkConfig>) -> Result<(), EndpointError> {
        let Role::Client { resolver, .. } = &self.0.role else {
            return Err(EndpointError::Config("a server has no links".to_owned()));
        };
        check_links(&links)?;
        resolver.links.send_modify(|table| {
            let worker = &self.0.workers[0];
            worker.update(|state, now| replace_links(table, links, &mut state.endpoint, now));
        });
        Ok(())
    }

    /// The local state of a client's links, in the configured order.
    pub fn interfaces(&self) -> Vec<InterfaceStatus> {
        let Role::Client {
            statuses, resolver, ..
        } = &self.0.role
        else {
            return Vec::new();
        };
        let (table, statuses) = (resolver.links.borrow(), statuses.borrow());
        Vec::from_iter(table.iter().map(|link| {
            let mut statuses = statuses.iter();
            let status = statuses.find(|each| each.id == link.id && each.name == link.config.name);
            status
                .cloned()
                .unwrap_or_else(|| InterfaceStatus::new(link))
        }))
    }

    /// What each of a client's links has carried since it was added, in the configured order.
    pub fn interface_traffic(&self) -> Vec<InterfaceTraffic> {
        let Role::Client { resolver, .. } = &self.0.role else {
            return Vec::new();
        };
        let (table, state) = (resolver.links.borrow(), self.0.workers[0].lock_state());
        Vec::from_iter(table.iter().map(|link| link.get_traffic(&state.endpoint)))
    }

    /// What a client's links offer to `class` at present, for a sender that adapts its rate.
    pub fn measure_capacity(&self, class: Class) -> ClassCapacity {
        let (mut state, now) = self.0.workers[0].lock();
        state.endpoint.measure_capacity(now, class)
    }
}
