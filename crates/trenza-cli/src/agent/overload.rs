//! Tells a stream that has stayed on a former gateway when that is worth leaving.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trenza::Connection;

use super::dialer::Dialer;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A gateway reports for up to 4 s after a single burst.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_secs(5);

/// Waits until the gateway of `connection` has a lasting overload, and new streams use another that has none.
/// Then returns the first value that `decide` gives for the overload's duration and the baseline from before it.
pub async fn wait_for_overload<B, T>(
    dialer: &Dialer,
    connection: &Connection,
    measure_baseline: impl Fn() -> B,
    decide: impl Fn(Duration, &B) -> Option<T>,
) -> T {
    let (mut start_time, mut baseline) = (Instant::now(), measure_baseline());
    let is_better = |other: Connection| {
        other.gateway() != connection.gateway() && !other.is_gateway_overloaded()
    };
    loop {
        sleep(CHECK_INTERVAL).await;
        let current = dialer.watch_connection().borrow().clone();
        if !connection.is_gateway_overloaded() {
            (start_time, baseline) = (Instant::now(), measure_baseline());
        } else if start_time.elapsed() >= MIN_OVERLOAD_DURATION
            && connection.is_superseded()
            && current.is_some_and(is_better)
            && let Some(output) = decide(start_time.elapsed(), &baseline)
        {
            return output;
        }
    }
}
