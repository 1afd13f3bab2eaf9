//! The delay at a feed's service, according to its gateway's recent notices.

use std::time::{Duration, Instant};

use trenza_forward::service::NOTICE_INTERVAL;

/// It outlasts the loss of one notice.
const NOTICE_TIMEOUT: Duration = NOTICE_INTERVAL.saturating_mul(5).checked_div(2).unwrap();

/// The time and the delay of each recent notice.
#[derive(Default)]
pub struct ServiceDelay(Vec<(Instant, Duration)>);

impl ServiceDelay {
    /// Returns the longest recent delay. `new_delay` is that of a notice that has just arrived.
    pub fn update_delay(&mut self, now: Instant, new_delay: Option<Duration>) -> Duration {
        self.0.retain(|(time, _)| now - *time < NOTICE_TIMEOUT);
        self.0.extend(new_delay.map(|delay| (now, delay)));
        let delays = self.0.iter().map(|(_, delay)| *delay);
        delays.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_falling_delay_lasts_until_its_last_notice_expires() {
        let (start, mut delay) = (Instant::now(), ServiceDelay::default());
        let delays_s = [0, 1, 2, 3, 4, 5].map(|second| {
            let notice = (second < 3).then(|| Duration::from_secs(20 - second));
            (delay.update_delay(start + Duration::from_secs(second), notice)).as_secs()
        });
        assert_eq!(delays_s, [20, 20, 20, 19, 18, 0]);
    }
}
