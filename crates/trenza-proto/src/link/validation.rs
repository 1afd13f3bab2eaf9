//! The validation of a link's address and MTU, which one connection performs for all of them.

use crate::{ConnectionHandle, Instant};

#[derive(Default)]
pub(crate) struct LinkValidation {
    is_validated: bool,
    /// The connection that is sending the challenges.
    validator: Option<ConnectionHandle>,
    /// Server: the address is validated, but not the MTU.
    needs_padded_challenge: bool,
    /// Server: no padded challenge is sent before this time.
    deferral_end: Option<Instant>,
}

impl LinkValidation {
    /// Whether a further path on this 4-tuple needs no challenge (multipath section 3.1).
    pub(crate) fn is_validated(&self) -> bool {
        self.is_validated
    }

    pub(crate) fn has_validator(&self) -> bool {
        self.validator.is_some()
    }

    /// Makes `connection` the validator unless another is. Returns whether `connection` is the validator.
    pub(crate) fn acquire(&mut self, connection: ConnectionHandle) -> bool {
        *self.validator.get_or_insert(connection) == connection
    }

    /// Returns whether `connection` was the validator, in which case another has to take over.
    pub(super) fn release(&mut self, connection: ConnectionHandle) -> bool {
        let previous = self.validator.take_if(|other| *other == connection);
        previous.is_some()
    }

    /// Returns whether this was the link's first validation.
    pub(super) fn complete(&mut self) -> bool {
        self.validator = None;
        !std::mem::replace(&mut self.is_validated, true)
    }

    pub(crate) fn needs_padded_challenge(&self) -> bool {
        self.needs_padded_challenge && self.deferral_end.is_none()
    }

    /// Server: suspends `needs_padded_challenge` until `time`.
    pub(crate) fn defer_mtu_validation(&mut self, time: Instant) {
        self.deferral_end = Some(time);
    }

    pub(crate) fn get_deferral_end(&self) -> Instant {
        self.deferral_end.unwrap_or(Instant::NEVER)
    }

    /// Returns whether a deferral has ended, in which case the members have to update their paths.
    pub(crate) fn expire_deferral(&mut self, now: Instant) -> bool {
        self.deferral_end.take_if(|time| *time <= now).is_some()
    }

    pub(crate) fn set_mtu_validated(&mut self, is_validated: bool) {
        self.needs_padded_challenge = !is_validated;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_has_one_validator_until_that_connection_leaves() {
        let [first, second] = [0, 1].map(|slot| ConnectionHandle { slot, serial: 0 });
        let mut validation = LinkValidation::default();
        assert!(validation.acquire(first) && !validation.acquire(second));
        assert!(!validation.release(second) && validation.release(first));
        assert!(validation.acquire(second));
        assert!(validation.complete() && !validation.complete());
        assert!(validation.is_validated() && !validation.has_validator());
    }
}
