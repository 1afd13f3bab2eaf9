//! The scheduling of threads.

use rustix::process::setpriority_process;

/// On Linux both settings apply to the calling thread only. A `SCHED_BATCH` thread does not
/// preempt another when it wakes (sched(7)). A failure costs latency only.
pub fn lower_thread_priority(nice_value: i32) {
    // SAFETY: `sched_param` consists of integers, and `SCHED_BATCH` requires priority 0.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
    let _ = setpriority_process(None, nice_value);
}
