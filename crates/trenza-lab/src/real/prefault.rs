//! Makes the load generator's heap resident before the run.
//!
//! In a virtual machine, the first touch of a huge page can take 10 ms, which is all the lag that a
//! valid run may have.

use crate::plan::Plan;

/// Estimates with room for a reconnect storm. A larger heap only costs page faults.
const CONNECTION_BYTES: usize = 32 << 10;
const VEHICLE_BYTES: usize = 32 << 10;
/// The log of receipts, for each flow and second.
const LOG_BYTES_PER_S: f64 = 16.0;
const THREAD_BYTES: usize = 16 << 20;
/// Small blocks leave no untouched gaps between them.
const BLOCK_BYTES: usize = 4 << 10;

/// Touches the memory that one thread for each of `shards` needs for its vehicles.
pub fn prefault_heap(plan: &Plan, shards: &[Vec<usize>]) {
    // Freed memory stays with the allocator.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let flow_bytes = (LOG_BYTES_PER_S * plan.scenario.duration_s) as usize;
    let estimate_bytes = |vehicle: &usize| {
        let connections = plan.list_connections(*vehicle, 0).into_iter();
        let bytes = connections.map(|flows| CONNECTION_BYTES + flow_bytes * flows.len());
        VEHICLE_BYTES + bytes.sum::<usize>()
    };
    let byte_count =
        shards.iter().flatten().map(estimate_bytes).sum::<usize>() + THREAD_BYTES * shards.len();
    rayon::broadcast(|context| {
        let block_count = byte_count.div_ceil(BLOCK_BYTES * context.num_threads());
        std::hint::black_box(vec![vec![1_u8; BLOCK_BYTES]; block_count])
    });
    // The blocks return to the shared pool when the threads that allocated them collect.
    rayon::broadcast(|_| mimalloc::collect(true));
}
