//! The lines of the file `udp-ports` (docs/stored-formats.md), and what they mean to a new process.
//!
//! Invariant: a restored ownership ends no sooner than the recorded one. No clock is trusted across a
//! reboot, so a port that had an owner then counts as released now.

use std::collections::HashMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::PoolKey;
use super::ownership::{Entry, HOLD_DOWN_TIME_S, Owner};

#[derive(Deserialize, Serialize)]
#[serde(untagged)]
pub enum Record {
    /// The last line of a port counts.
    Port {
        source: SocketAddr,
        service_port: u16,
        /// `None` while the port is open.
        free_time_s: Option<u64>,
        /// `None` in the format without owners, whose `free_time_s` is the end of the hold-down.
        owner: Option<Owner>,
    },
    /// Names the table and the boot of a pool's other lines.
    Table {
        #[serde(flatten)]
        key: PoolKey,
        table_id: u64,
        boot_id: String,
    },
}

/// What a file says about one pool.
#[derive(Default)]
pub struct RestoredPool {
    pub table_id: Option<u64>,
    pub entries: HashMap<u16, Entry>,
    is_same_boot: bool,
}

impl Record {
    pub fn from_entry(key: PoolKey, port: u16, entry: Entry) -> Self {
        Self::Port {
            source: (key.source_address, port).into(),
            service_port: key.service_port,
            free_time_s: (!entry.is_open()).then_some(entry.free_time_s),
            owner: Some(entry.owner),
        }
    }
}

/// Skips unreadable lines, such as the last one after a power loss.
pub fn parse_records(
    content: &[u8],
    own_boot_id: &str,
    now_s: u64,
) -> HashMap<PoolKey, RestoredPool> {
    let mut pools = HashMap::<_, RestoredPool>::new();
    for record in (content.split(|byte| *byte == b'\n')).flat_map(serde_json::from_slice) {
        match record {
            Record::Table {
                key,
                table_id,
                boot_id,
            } => {
                let pool = pools.entry(key).or_default();
                (pool.table_id, pool.is_same_boot) = (Some(table_id), boot_id == own_boot_id);
            }
            Record::Port {
                source,
                service_port,
                free_time_s,
                owner,
            } => {
                let pool = pools
                    .entry(PoolKey::new(source.ip(), service_port))
                    .or_default();
                let mut entry = Entry::new_released(owner.unwrap_or(Owner::UNKNOWN), now_s);
                entry.free_time_s = match (free_time_s, owner) {
                    (Some(0), _) => 0,
                    // These can be all ports of a pool, so an hour would lock out every vehicle.
                    (Some(time_s), None) => time_s.clamp(now_s, now_s + 1 + HOLD_DOWN_TIME_S),
                    (Some(time_s), _) if pool.is_same_boot => time_s.min(entry.free_time_s),
                    _ => entry.free_time_s,
                };
                pool.entries.insert(source.port(), entry);
            }
        }
    }
    pools
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const CONTENT: &[u8] = br#"
        {"source_address":"127.0.0.1","service_port":53,"table_id":7,"boot_id":"first"}
        {"source":"127.0.0.1:1","service_port":53,"free_time_s":null,"owner":4611686018427387905}
        {"source":"127.0.0.1:2","service_port":53,"free_time_s":null,"owner":4611686018427387905}
        {"source":"127.0.0.1:2","service_port":53,"free_time_s":900,"owner":4611686018427387905}
        {"source":"127.0.0.1:3","service_port":53,"free_time_s":999999,"owner":4611686018427387905}
        {"source":"127.0.0.1:4","service_port":53,"free_time_s":0,"owner":0}
        {"source":"127.0.0.1:5","service_port":53,"free_time_s":null}
        {"source":"127.0.0.1:6","service_port":53,"free_time_s":999999}
        {"source":"127.0.0.1:7","service_port":53,"free_time_s":1}
        {"source":"127.0"#;

    #[test]
    fn a_recorded_time_counts_only_in_its_own_boot() {
        for (boot_id, expected) in [
            ("first", [4601, 900, 4601, 0, 4601, 1121, 1000]),
            ("second", [4601, 4601, 4601, 0, 4601, 1121, 1000]),
        ] {
            let pools = parse_records(CONTENT, boot_id, 1000);
            let pool = &pools[&PoolKey::new([127, 0, 0, 1].into(), 53)];
            let times = Vec::from_iter((1..=7).map(|port| pool.entries[&port].free_time_s));
            assert_eq!(times, expected);
            assert_eq!(pool.table_id, Some(7));
            assert_eq!(pool.entries[&1].owner.to_bits(), (1 << 62) + 1);
        }
    }

    #[test]
    fn a_damaged_file_holds_no_port_for_over_an_hour() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(0);
        for _ in 0..5000 {
            let mut content = CONTENT.to_vec();
            for _ in 0..rng.random_range(1..20) {
                let byte = CONTENT[rng.random_range(0..CONTENT.len())];
                content.insert(rng.random_range(0..content.len()), byte);
            }
            for pool in parse_records(&content, "first", 1000).values() {
                assert!(pool.entries.values().all(|entry| entry.free_time_s <= 4601));
            }
        }
    }
}
