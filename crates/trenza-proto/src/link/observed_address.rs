//! A client's public address on one link, as the server reports it (QUIC address discovery).

use std::net::SocketAddr;

#[derive(Default)]
pub(crate) struct ObservedAddress {
    address: Option<SocketAddr>,
    epoch: u8,
}

impl ObservedAddress {
    /// Changes with the address. A path that was announced in another epoch announces itself again.
    pub(crate) fn epoch(&self) -> u8 {
        self.epoch
    }

    /// Returns whether `address` differs from the previous report.
    pub(crate) fn record_report(&mut self, address: SocketAddr) -> bool {
        let has_changed = self.address.replace(address) != Some(address);
        self.epoch = self.epoch.wrapping_add(has_changed.into());
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_starts_an_epoch() {
        let mut observed = ObservedAddress::default();
        let changes =
            [1, 1, 2, 1].map(|port| observed.record_report(([127, 0, 0, 1], port).into()));
        assert_eq!(changes, [true, false, true, true]);
        assert_eq!(observed.epoch(), 3);
    }
}
