//! Which worker of a server, and which of its input queues, a datagram belongs to.

use std::fmt;

use super::half_siphash::{build_initial_state, compute_hash};
use super::socket_filter::compile_filter;
use super::{FilterInstruction, LOCAL_ID_LENGTH};
use crate::InputQueue;
use crate::crypto::{MacKey, derive_key};
use crate::wire::LONG_HEADER_BIT;

/// Maps connection IDs to workers by a function that a socket filter can compute and an
/// observer cannot: a keyed hash of the ID's first 8 bytes, plus its last byte if it has 18,
/// modulo 256, modulo the number of workers. With `n` workers, the sums `n..2 * n` select the feed queues.
#[derive(Clone)]
pub struct Steering {
    hash_key: [u32; 2],
    identity_key: MacKey,
    worker_count: u16,
}

impl Steering {
    /// The most workers that one steering byte can address.
    pub const MAX_WORKER_COUNT: u16 = 256;

    /// The steering of a node. `worker_count` is limited to `1..=MAX_WORKER_COUNT`.
    pub fn new(secret: &[u8; 32], worker_count: u16) -> Self {
        Self {
            hash_key: split_words(derive_key(secret, b"steering")),
            identity_key: MacKey::new(&derive_key::<32>(secret, b"identity steering")),
            worker_count: worker_count.clamp(1, Self::MAX_WORKER_COUNT),
        }
    }

    /// The number of workers.
    pub fn worker_count(&self) -> u16 {
        self.worker_count
    }

    /// The worker for `datagram`, or `None` if it is too short to have one.
    #[inline]
    pub fn select_worker(&self, datagram: &[u8]) -> Option<u16> {
        Some(self.select_socket(datagram)? % self.worker_count)
    }

    /// The queue of that worker.
    pub fn select_queue(&self, datagram: &[u8]) -> InputQueue {
        match self.select_socket(datagram) >= Some(self.worker_count) {
            true => InputQueue::Feed,
            false => InputQueue::General,
        }
    }

    /// An index into the general sockets of all workers, followed by their feed sockets.
    #[inline]
    pub(super) fn select_socket(&self, datagram: &[u8]) -> Option<u16> {
        let (id, id_length) = match datagram {
            [first_byte, id @ ..] if first_byte & LONG_HEADER_BIT == 0 => (id, LOCAL_ID_LENGTH),
            [_, _, _, _, _, length, id @ ..] => (id, usize::from(*length)),
            _ => return None,
        };
        let steering_byte = match id_length {
            LOCAL_ID_LENGTH => *id.get(LOCAL_ID_LENGTH - 1)?,
            _ => 0,
        };
        let sum = self
            .hash_prefix(*id.first_chunk()?)
            .wrapping_add(steering_byte);
        let sum = u16::from(sum);
        let is_short = datagram[0] & LONG_HEADER_BIT == 0;
        Some(match is_short && sum < 2 * self.worker_count {
            true => sum,
            false => sum % self.worker_count,
        })
    }

    /// The worker that serves all connections of the client with this `certificate`.
    pub fn select_identity_worker(&self, certificate: &[u8]) -> u16 {
        (u32::from_be_bytes(self.identity_key.compute_mac(certificate))
            % u32::from(self.worker_count)) as u16
    }

    /// A classic BPF program for `SO_ATTACH_REUSEPORT_CBPF` that gives the same result as
    /// [`Steering::select_worker`], and worker 0 in place of `None`. For a datagram of the feed queue, it
    /// adds the number of workers.
    pub fn build_socket_filter(&self) -> Vec<FilterInstruction> {
        compile_filter(build_initial_state(self.hash_key), self.worker_count)
    }

    /// Sets the last byte of `id` so that it selects `socket_index`.
    pub(super) fn set_steering_byte(&self, id: &mut [u8; LOCAL_ID_LENGTH], socket_index: u16) {
        let hash = self.hash_prefix(std::array::from_fn(|index| id[index]));
        id[LOCAL_ID_LENGTH - 1] = (socket_index as u8).wrapping_sub(hash);
    }

    #[inline]
    fn hash_prefix(&self, prefix: [u8; 8]) -> u8 {
        compute_hash(self.hash_key, split_words(prefix)) as u8
    }
}

impl fmt::Debug for Steering {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Steering")
            .field("worker_count", &self.worker_count)
            .finish_non_exhaustive()
    }
}

/// Big-endian words, as BPF loads them.
fn split_words(bytes: [u8; 8]) -> [u32; 2] {
    let value = u64::from_be_bytes(bytes);
    [(value >> 32) as u32, value as u32]
}
