//! Tells the gateways that a worker is short of CPU time, so that new connections prefer another connector.

use std::sync::Arc;
use std::time::Duration;

use trenza_forward::service::CapacityMonitor;

use crate::config::ClassName;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Checks are counted instead of time, so that a pause of the process is no shortage. The attachments of
/// a failover or an upgrade take less than this many.
const MIN_BUSY_CHECK_COUNT: u32 = 20;

/// Records a shortage while the current thread, a worker, never runs out of work.
pub async fn monitor_worker(capacity: Arc<CapacityMonitor>) {
    let mut busy_check_count = 0_u32;
    loop {
        let idle_count = trenza::count_idle_periods();
        tokio::time::sleep(CHECK_INTERVAL).await;
        let was_busy = trenza::count_idle_periods() == idle_count;
        busy_check_count = busy_check_count.saturating_add(1) * u32::from(was_busy);
        if busy_check_count >= MIN_BUSY_CHECK_COUNT {
            capacity.record_shortage(ClassName::Standard);
        }
    }
}
