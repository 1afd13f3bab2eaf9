//! Hash maps for keys that a peer chooses.

use std::collections::HashMap;
use std::hash::BuildHasher;

use siphasher::sip::SipHasher13;

pub(crate) type KeyedMap<K, V> = HashMap<K, V, HashKey>;

/// A secret, so that no peer can choose colliding keys. Unlike the standard hasher's it comes from the
/// endpoint's seed, so that a table grows at the same moment in each replay.
#[derive(Clone, Copy)]
pub(crate) struct HashKey(pub(crate) [u8; 16]);

impl BuildHasher for HashKey {
    type Hasher = SipHasher13;

    fn build_hasher(&self) -> SipHasher13 {
        SipHasher13::new_with_key(&self.0)
    }
}
