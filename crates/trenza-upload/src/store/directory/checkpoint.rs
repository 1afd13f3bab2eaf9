//! The state of an unfinished upload, which is stored in the name of its file.

use sha2::Sha256;
use sha2::digest::Update;
use sha2::digest::common::hazmat::{SerializableState, SerializedState};

use crate::PART_LENGTH;

const NAME_PREFIX: &str = "content-";
/// The leading bytes of sha2's serialized state: eight state words and the block count. The rest is
/// the unfinished block, which is empty at the end of a part. A test pins this layout.
const HASH_STATE_LENGTH: usize = 40;

/// Describes the first `offset` bytes of a file of `size` bytes.
#[derive(Clone, Default)]
pub struct Checkpoint {
    pub offset: u64,
    pub size: u64,
    /// Meaningless once the file is complete and verified.
    pub hash: Sha256,
    /// Detects damage to stored bytes, at a tenth of the cost of hashing them again.
    pub crc: crc32fast::Hasher,
}

impl Checkpoint {
    pub fn advance(&mut self, bytes: &[u8]) {
        self.offset += bytes.len() as u64;
        self.hash.update(bytes);
        self.crc.update(bytes);
    }

    pub fn is_complete(&self) -> bool {
        self.offset == self.size
    }

    /// Whether a name can hold this checkpoint.
    pub fn is_at_part_end(&self) -> bool {
        self.offset.is_multiple_of(PART_LENGTH) || self.is_complete()
    }

    /// Ends with random digits, so that no other attempt knows the name without listing it.
    pub fn generate_name(&self) -> String {
        let Self { offset, size, .. } = self;
        let hash_state = hex::encode(&self.hash.serialize()[..HASH_STATE_LENGTH]);
        let (crc, token) = (self.crc.clone().finalize(), rand::random::<u64>());
        format!("{NAME_PREFIX}{offset}-{size}-{hash_state}-{crc:08x}-{token:016x}")
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(NAME_PREFIX)?.split('-');
        let (offset, size) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let mut hash_state = SerializedState::<Sha256>::default();
        hex::decode_to_slice(fields.next()?, &mut hash_state[..HASH_STATE_LENGTH]).ok()?;
        let crc = u32::from_str_radix(fields.next()?, 16).ok()?;
        let checkpoint = Self {
            offset,
            size,
            hash: Sha256::deserialize(&hash_state).ok()?,
            crc: crc32fast::Hasher::new_with_initial(crc),
        };
        (offset <= size && checkpoint.is_at_part_end()).then_some(checkpoint)
    }
}
