//! No ID file makes its parser panic, an accepted one survives another encoding, and of two
//! different stores with a common ancestor, the claim to the later one excludes the earlier one.

#![no_main]

use trenza_upload::parsers::parse_id_file;
use trenza_upload::{StoreClaim, StoreId};

fn parse_store(bytes: &[u8]) -> Option<StoreId> {
    let content = parse_id_file(bytes)?;
    let encoded = serde_json::to_vec(&content).unwrap();
    assert_eq!(parse_id_file(&encoded).unwrap().store, content.store);
    Some(content.store)
}

/// Valid keys around the values in `line` reach deeper than the raw input.
fn parse_values(line: &str) -> Option<StoreId> {
    let (id, rest) = line.split_once(' ')?;
    let (epoch, ancestors) = rest.split_once(' ')?;
    let ancestors = ancestors.replace(' ', r#"",""#);
    let store = format!(r#"{{"id":"{id}","epoch":{epoch},"ancestors":["{ancestors}"]}}"#);
    let inodes = r#""file":{"inode":1},"directory":{"inode":2}"#;
    parse_store(format!(r#"{{"version":1,"store":{store},{inodes}}}"#).as_bytes())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    parse_store(input);
    let text = String::from_utf8_lossy(input);
    let mut stores = text.lines().filter_map(parse_values);
    if let Some((store, candidate)) = stores.next().zip(stores.next()) {
        let is_related = store.is_related_to(&candidate);
        assert_eq!(candidate.is_related_to(&store), is_related);
        let is_replaced = is_related && store.id != candidate.id && store.epoch > candidate.epoch;
        let claim = StoreClaim {
            store,
            marker: [0; _],
            generation: 0,
        };
        let conflict = claim.find_conflict(&candidate, 0);
        assert!(conflict.is_some() || !is_replaced);
        assert!(conflict.is_none() || is_related);
    }
});
