//! Gives each connector process one index, however many addresses it has.
//!
//! Invariant: up to [`MAX_HUB_COUNT`] connected processes all have an index below that number. An address without a
//! connection keeps its index where that allows it, so that gateways agree although they reach different connectors.

use trenza_tunnel::MAX_HUB_COUNT;
use trenza_wire::protocol::InstanceId;

/// What a gateway knows of one address of a connector.
#[derive(Clone, Copy, Debug)]
pub struct AddressState {
    /// The entry of `connectors` that resolves to it.
    pub name_index: usize,
    pub is_ipv6: bool,
    /// `None` without a connection.
    pub instance: Option<InstanceId>,
}

/// Returns the indexes into `addresses`, which are ranked, of each process's addresses.
pub fn group_addresses(addresses: &[AddressState]) -> Vec<Vec<usize>> {
    let find_instance = |group: &[usize]| group.iter().find_map(|index| addresses[*index].instance);
    // A process with both families has the rank of its IPv4 address, whichever the gateway reaches.
    let mut indexes = Vec::from_iter(0..addresses.len());
    indexes.sort_by_key(|index| addresses[*index].is_ipv6);
    let mut groups = Vec::<Vec<usize>>::new();
    for index in indexes {
        let instance = addresses[index].instance;
        let is_same =
            |group: &&mut Vec<usize>| instance.is_some() && find_instance(group) == instance;
        match groups.iter_mut().find(is_same) {
            Some(group) => group.push(index),
            None => groups.push(vec![index]),
        }
    }
    // A name's addresses of different families count as one process, unless both have shown otherwise.
    let ipv4_count = groups.partition_point(|group| !addresses[group[0]].is_ipv6);
    for ipv6_group in groups.split_off(ipv4_count) {
        let is_counterpart = |group: &&mut Vec<usize>| {
            addresses[group[0]].name_index == addresses[ipv6_group[0]].name_index
                && group.iter().all(|index| !addresses[*index].is_ipv6)
                && find_instance(group)
                    .and(find_instance(&ipv6_group))
                    .is_none()
        };
        match groups.iter_mut().find(is_counterpart) {
            Some(group) => group.extend(ipv6_group),
            None => groups.push(ipv6_group),
        }
    }
    for index in MAX_HUB_COUNT..groups.len() {
        let is_unconnected = |index: &usize| find_instance(&groups[*index]).is_none();
        if !is_unconnected(&index)
            && let Some(free_index) = (0..MAX_HUB_COUNT).rfind(is_unconnected)
        {
            groups.swap(index, free_index);
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each address is the index of its name, whether it is IPv6, and its process.
    type Address = (usize, bool, u8);

    /// The connected process at each index. `connected_mask` has a bit for each of `addresses`.
    fn list_processes(addresses: &[Address], connected_mask: u32) -> Vec<Option<u8>> {
        let states = Vec::from_iter(addresses.iter().enumerate().map(
            |(index, &(name_index, is_ipv6, process))| AddressState {
                name_index,
                is_ipv6,
                instance: (connected_mask >> index & 1 == 1).then_some(InstanceId([process; 8])),
            },
        ));
        let find_process =
            |group: Vec<usize>| Some(group.iter().find_map(|index| states[*index].instance)?.0[0]);
        Vec::from_iter(group_addresses(&states).into_iter().map(find_process))
    }

    #[test]
    fn a_dual_stack_connector_keeps_its_index_whichever_addresses_are_connected() {
        let addresses = [2, 13, 0, 12, 10, 3, 11, 1].map(|code: u8| {
            let process = code % 10;
            (usize::from(process), code >= 10, process)
        });
        for mask in 0..1 << addresses.len() {
            let is_connected = |process: &u8| {
                (0..8).any(|index| addresses[index].2 == *process && mask >> index & 1 == 1)
            };
            let expected = [2, 0, 3, 1].map(|process| Some(process).filter(is_connected));
            assert_eq!(list_processes(&addresses, mask), expected, "{mask:b}");
        }
    }

    #[test]
    fn every_connected_process_has_an_index_that_vehicles_request() {
        let layouts: [fn(u8) -> Address; 4] = [
            |index| (0, index >= 4, index % 4),
            |index| (usize::from(index / 2), false, index / 2),
            |index| (usize::from(index % 2), index % 4 >= 2, index % 4),
            |index| (0, index % 3 == 0, index % 4),
        ];
        for addresses in layouts.map(|layout| Vec::from_iter((0..8).map(layout))) {
            for mask in 0..1 << addresses.len() {
                let processes = list_processes(&addresses, mask);
                for index in (0..8).filter(|index| mask >> index & 1 == 1) {
                    let requested = processes.iter().take(MAX_HUB_COUNT);
                    let count = requested.filter(|each| **each == Some(addresses[index].2));
                    assert_eq!(count.count(), 1, "{addresses:?}, {mask:b}");
                }
            }
        }
    }
}
