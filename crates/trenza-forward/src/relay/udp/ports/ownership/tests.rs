use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const DEFAULT_PORT_COUNT: u16 = 28_232;

/// One pool, and the processes of a host that share it.
struct Host {
    pool: PoolView,
    allocators: [Allocator; 3],
    rng: StdRng,
}

impl Host {
    fn new(port_count: u16, seed: u64) -> Self {
        let entries = (0..port_count).map(|port| (port, Entry::UNUSED)).collect();
        Self {
            pool: PoolView { now_s: 0, entries },
            allocators: [0, 1, 1].map(Allocator::new),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    fn open_flow(&mut self, process_index: usize, vehicle: Owner) -> Result<u16, PortShortage> {
        let allocator = &mut self.allocators[process_index];
        let port = allocator.allocate_port(&self.pool, vehicle, &mut self.rng, Some)?;
        self.pool.entries[usize::from(port)].1 = Entry::new_open(vehicle);
        Ok(port)
    }

    fn close_flow(&mut self, port: u16) {
        let entry = &mut self.pool.entries[usize::from(port)].1;
        *entry = Entry::new_released(entry.owner, self.pool.now_s);
    }
}

fn create_vehicle(index: usize) -> Owner {
    Owner::from_name(&format!("ambulance-{index}"))
}

/// The model keeps each port's last user and the time of its release in milliseconds.
#[test]
fn random_histories_keep_ownership_and_refuse_only_for_the_stated_reasons() {
    let (mut handover_count, mut reuse_count, mut refusal_count) = (0, 0, 0);
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (port_count, vehicle_count) = (rng.random_range(1..80), rng.random_range(1..12));
        let (mut host, mut now_ms) = (Host::new(port_count, seed), 0);
        let mut uses = HashMap::<u16, (Owner, Option<u64>)>::new();
        let mut open_ports = Vec::new();
        for _ in 0..1500 {
            now_ms += match rng.random_range(0..200) {
                0 => rng.random_range(3_400_000..3_700_000),
                1..10 => rng.random_range(100_000..130_000),
                _ => rng.random_range(0..1500),
            };
            host.pool.now_s = now_ms / 1000;
            if !open_ports.is_empty() && rng.random_bool(0.4) {
                let port = open_ports.swap_remove(rng.random_range(0..open_ports.len()));
                host.close_flow(port);
                uses.get_mut(&port).unwrap().1 = Some(now_ms);
                continue;
            }
            // The product makes a few vehicles far busier than the rest.
            let index = rng.random_range(0..vehicle_count) * rng.random_range(0..2);
            let vehicle = create_vehicle(index);
            let measure_idle_ms = |end_ms: Option<u64>| end_ms.map_or(0, |time| now_ms - time);
            let count_ports = |owner: Option<Owner>, idle_ms: std::ops::Range<u64>| {
                let ports = (uses.values()).filter(|each| owner.is_none_or(|own| own == each.0));
                (ports.filter(|each| idle_ms.contains(&measure_idle_ms(each.1)))).count()
            };
            let has_reusable_port = count_ports(Some(vehicle), 121_000..3_600_000) > 0;
            match host.open_flow(rng.random_range(0..3), vehicle) {
                Ok(port) => {
                    let previous = uses.insert(port, (vehicle, None));
                    let is_own = previous.is_some_and(|(owner, _)| owner == vehicle);
                    assert!(is_own || !has_reusable_port, "seed {seed}");
                    if let Some((_, end_ms)) = previous {
                        let min_idle_ms = if is_own { 120_000 } else { 3_600_000 };
                        assert!(measure_idle_ms(end_ms) >= min_idle_ms, "seed {seed}");
                        handover_count += usize::from(!is_own);
                        reuse_count += usize::from(is_own);
                    }
                    open_ports.push(port);
                }
                Err(shortage) => {
                    refusal_count += 1;
                    assert!(!has_reusable_port, "seed {seed}");
                    let (owner, min_count) = match shortage {
                        PortShortage::PoolExhausted => (None, port_count.into()),
                        PortShortage::ShareReached { .. } => (Some(vehicle), 4),
                    };
                    assert!(count_ports(owner, 0..3_601_000) >= min_count, "seed {seed}");
                    let utilization = host.pool.measure_usage().utilization;
                    assert_eq!(utilization, 1.0, "seed {seed}");
                }
            }
        }
    }
    assert!(handover_count.min(reuse_count).min(refusal_count) > 5000);
}

#[test]
fn busy_vehicles_leave_every_other_its_guaranteed_ports() {
    for seed in 0..50 {
        // Three eighths of 320 ports are the guaranteed ones of 30 vehicles.
        let (mut host, mut rng) = (Host::new(320, seed), StdRng::seed_from_u64(seed));
        let busy_count = rng.random_range(1..30);
        for _ in 0..1000 {
            let _ = host.open_flow(0, create_vehicle(rng.random_range(0..busy_count)));
        }
        for index in (busy_count..30).flat_map(|index| [index; GUARANTEED_PORT_COUNT]) {
            assert!(host.open_flow(1, create_vehicle(index)).is_ok(), "{seed}");
        }
    }
}

#[test]
fn one_vehicle_gets_8827_ports_of_the_default_range() {
    let (mut host, vehicle) = (Host::new(DEFAULT_PORT_COUNT, 0), create_vehicle(0));
    let shortage = std::iter::repeat_with(|| host.open_flow(0, vehicle)).find_map(Result::err);
    let owned_count = 8827;
    assert_eq!(shortage, Some(PortShortage::ShareReached { owned_count }));
}

#[test]
fn the_surplus_of_a_burst_becomes_free_while_its_vehicle_stays_active() {
    let (mut host, vehicle) = (Host::new(4000, 0), create_vehicle(0));
    for now_s in std::iter::repeat_n(0, 1000).chain(1..3800) {
        host.pool.now_s = now_s;
        let port = host.open_flow(0, vehicle).unwrap();
        host.close_flow(port);
    }
    assert_eq!(host.pool.measure_usage().owned_count, 121);
}

#[test]
fn flows_get_the_ports_that_were_named_in_advance() {
    let mut host = Host::new(DEFAULT_PORT_COUNT, 0);
    let mut vehicles = (0..).map(create_vehicle);
    host.open_flow(0, vehicles.next().unwrap()).unwrap();
    for _ in 0..10 {
        let next_ports = host.allocators[0].list_next_ports(&host.pool);
        assert_eq!(next_ports.len(), NEXT_PORT_COUNT);
        for (port, vehicle) in next_ports.into_iter().zip(&mut vehicles) {
            assert_eq!(host.open_flow(0, vehicle), Ok(port));
        }
    }
}

#[test]
fn a_flow_finds_the_only_port_that_no_other_socket_has() {
    let mut host = Host::new(5000, 0);
    for expected in [4999, 0, 1234] {
        let claim_port = |port| (port == expected).then_some(port);
        let (allocator, vehicle) = (&mut host.allocators[0], create_vehicle(0));
        let result = allocator.allocate_port(&host.pool, vehicle, &mut host.rng, claim_port);
        assert_eq!(result, Ok(expected));
    }
}

#[test]
fn a_merged_entry_admits_no_flow_that_either_entry_refuses() {
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let [first, second] = [(); 2].map(|()| Entry {
            owner: create_vehicle(rng.random_range(0..2)),
            free_time_s: rng.random_range(0..8000),
        });
        let now_s = rng.random_range(0..6000);
        let later_s = now_s + rng.random_range(0..4000);
        let is_available = |entry: Entry| entry.is_available_to(create_vehicle(0), later_s);
        if is_available(first.merge_with(second, now_s)) {
            assert!(is_available(first) && is_available(second));
        }
    }
}
