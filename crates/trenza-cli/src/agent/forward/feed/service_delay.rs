//! The delay at a feed's service, according to its gateway's recent notices.

use std::time::{Duration, Instant};

use crate::service::NOTICE_INTERVAL;

/// It outlasts the loss of one notice.
const NOTICE_TIMEOUT: Duration = NOTICE_INTERVAL.saturating_mul(5).checked_div(2).unwrap();

/// The time and the delay of the longest recent notice.
#[derive(Default)]
pub struct ServiceDelay(Option<(Instant, Duration)>);

impl ServiceDelay {
    /// `new_delay` is that of a notice that has just arrived.
    pub fn update_delay(&mut self, now: Instant, new_delay: Option<Duration>) -> Duration {
        self.0.take_if(|(time, _)| now - *time >= NOTICE_TIMEOUT);
        if new_delay >= self.0.map(|(_, delay)| delay) {
            self.0 = new_delay.map(|delay| (now, delay));
        }
        self.0.map_or(Duration::ZERO, |(_, delay)| delay)
    }
}
