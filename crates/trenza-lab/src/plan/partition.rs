//! Which vehicles swap addresses, and how the fleet is divided among threads.

use petgraph::unionfind::UnionFind;

use super::Plan;
use crate::scenario::{FaultKind, RebindMode, is_selected};
use crate::time::Time;

/// Two links that exchange their external addresses and ports.
#[derive(Clone, Copy)]
pub struct Swap {
    /// When they do.
    pub time: Time,
    /// The vehicle and link index of each.
    pub links: [(usize, usize); 2],
}

impl Plan {
    /// The swaps of all `reassign` faults, in order. A pair follows its first vehicle's shift.
    pub fn list_swaps(&self) -> Vec<Swap> {
        let mut swaps = Vec::new();
        for (index, fault) in self.scenario.faults.iter().enumerate() {
            if fault.kind
                != (FaultKind::NatRebind {
                    mode: RebindMode::Reassign,
                })
            {
                continue;
            }
            let mut unpaired = [None; 4];
            for vehicle in (0..self.vehicles.len())
                .filter(|vehicle| self.fault_shifts[index][*vehicle].is_some())
            {
                let interfaces = self.get_group(vehicle).links.keys().enumerate();
                for (link, interface) in
                    interfaces.filter(|(_, interface)| is_selected(&fault.links, interface))
                {
                    let Some(first) = unpaired[*interface as usize].take() else {
                        unpaired[*interface as usize] = Some((vehicle, link));
                        continue;
                    };
                    let links = [first, (vehicle, link)];
                    let occurrences = self.list_occurrences(index, Some(first.0));
                    swaps.extend(occurrences.map(|period| Swap {
                        time: period.start,
                        links,
                    }));
                }
            }
        }
        swaps.sort_by_key(|swap| swap.time);
        swaps
    }

    /// Divides the vehicles into at most `shard_count` sets, keeping those that swap together.
    pub fn partition_vehicles(&self, shard_count: usize) -> Vec<Vec<usize>> {
        let mut partners = UnionFind::new(self.vehicles.len());
        for Swap { links, .. } in self.list_swaps() {
            partners.union(links[0].0, links[1].0);
        }
        let mut components = vec![Vec::new(); self.vehicles.len()];
        for (vehicle, root) in partners.into_labeling().into_iter().enumerate() {
            components[root].push(vehicle);
        }
        components.retain(|component| !component.is_empty());
        let mut shards = vec![Vec::new(); shard_count.min(components.len())];
        for (index, component) in components.into_iter().enumerate() {
            shards[index % shard_count].extend(component);
        }
        shards
    }
}
