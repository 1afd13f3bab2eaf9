//! The memory in which an upload's bytes wait for the store.
//!
//! A block is aligned, so that a disk can read it directly. Freed blocks are pooled, because the
//! allocator is slow to reuse what another thread has freed (journal/upload-blocks.md).

use std::sync::Mutex;

/// What one upload holds beyond its content, at most.
pub const BLOCK_LENGTH: usize = 32 << 10;
/// Holds what a few fast uploads return at once.
const MAX_POOLED_COUNT: usize = 128;

/// Devices with 4,096-byte sectors accept this alignment for `O_DIRECT`.
#[repr(align(4096))]
struct Memory([u8; BLOCK_LENGTH]);

/// A worker never waits for this lock, which a store's thread of low priority may hold.
static POOL: Mutex<Vec<Box<Memory>>> = Mutex::new(Vec::new());

/// Up to [`BLOCK_LENGTH`] consecutive bytes of a file.
#[derive(Default)]
pub struct Block {
    memory: Option<Box<Memory>>,
    length: usize,
}

impl Block {
    /// # Panics
    /// If the block would exceed [`BLOCK_LENGTH`].
    pub fn append(&mut self, bytes: &[u8]) {
        let memory = self.memory.get_or_insert_with(|| {
            let pooled = POOL.try_lock().ok().and_then(|mut pool| pool.pop());
            pooled.unwrap_or_else(|| Box::new(Memory([0; _])))
        });
        memory.0[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        (self.memory.as_ref()).map_or(&[], |memory| &memory.0[..self.length])
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if self.memory.is_some()
            && let Ok(mut pool) = POOL.try_lock()
            && pool.len() < MAX_POOLED_COUNT
        {
            pool.extend(self.memory.take());
        }
    }
}
