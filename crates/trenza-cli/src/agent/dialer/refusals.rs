//! Which gateways have refused a forward's service, and when to try others or return.

use std::time::Duration;

use tokio::time::Instant;

/// The time between two moves doubles from this value while refusals continue, since all gateways
/// refuse a service that is down.
const MIN_MOVE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_MOVE_INTERVAL: Duration = Duration::from_secs(10);
/// The time until the forward returns to the primary gateway doubles with each refused return.
pub(super) const MIN_RETURN_DELAY: Duration = Duration::from_secs(10);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(600);
/// Both delays are reset if no refusal follows this soon after the time to return.
const RESET_DELAY: Duration = Duration::from_secs(60);

pub(super) struct Refusals<Gateway> {
    gateways: Vec<Gateway>,
    last_move: Instant,
    move_interval: Duration,
    return_delay: Duration,
}

impl<Gateway: PartialEq> Refusals<Gateway> {
    pub fn new(now: Instant) -> Self {
        Self {
            gateways: Vec::new(),
            last_move: now,
            move_interval: Duration::ZERO,
            return_delay: Duration::ZERO,
        }
    }

    /// The gateways that the next dial avoids.
    pub fn gateways(&self) -> &[Gateway] {
        &self.gateways
    }

    /// Returns when to dial another gateway.
    pub fn record_refusal(&mut self, now: Instant, gateway: Gateway) -> Instant {
        if now > self.last_move + self.return_delay + RESET_DELAY {
            *self = Self::new(now);
        }
        if self.gateways.is_empty() && now >= self.last_move + self.return_delay {
            self.return_delay = (2 * self.return_delay).clamp(MIN_RETURN_DELAY, MAX_RETURN_DELAY);
        }
        if !self.gateways.contains(&gateway) {
            self.gateways.push(gateway);
        }
        self.last_move = now.max(self.get_next_move_time());
        self.move_interval = (2 * self.move_interval).clamp(MIN_MOVE_INTERVAL, MAX_MOVE_INTERVAL);
        self.last_move
    }

    /// Until then, a further refusal causes no move.
    fn get_next_move_time(&self) -> Instant {
        self.last_move + self.move_interval
    }

    /// Makes the pending move due at `now`, because `gateway` no longer refuses.
    pub fn record_recovery(&mut self, now: Instant, gateway: &Gateway) {
        self.gateways.retain(|other| other != gateway);
        self.last_move = now;
    }

    /// `None` while no gateway is avoided.
    pub fn get_return_time(&self) -> Option<Instant> {
        (!self.gateways.is_empty()).then(|| self.last_move + self.return_delay)
    }

    /// Lets the next dial go to any gateway.
    pub fn clear_gateways(&mut self) {
        self.gateways.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_back_off_while_every_gateway_refuses() {
        let mut now = Instant::now();
        let mut refusals = Refusals::new(now);
        let delays_ms = [0, 1, 2, 0, 1, 2, 0, 1, 2, 0].map(|gateway| {
            let next = refusals.record_refusal(now, gateway);
            (next - std::mem::replace(&mut now, next)).as_millis()
        });
        assert_eq!(
            delays_ms,
            [0, 100, 200, 400, 800, 1600, 3200, 6400, 10_000, 10_000]
        );
        now += Duration::from_secs(100);
        assert_eq!(refusals.record_refusal(now, 1), now);
        assert_eq!(refusals.gateways(), [1]);
    }

    #[test]
    fn returns_back_off_while_the_primary_refuses() {
        let mut now = Instant::now();
        let mut refusals = Refusals::new(now);
        for expected_s in [10, 20, 40] {
            refusals.record_refusal(now, 0);
            now += Duration::from_secs(expected_s);
            assert_eq!(refusals.get_return_time(), Some(now));
            refusals.clear_gateways();
        }
    }
}
