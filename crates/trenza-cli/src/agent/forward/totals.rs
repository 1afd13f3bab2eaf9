//! A forward's counts, which continue those of the forward that a reload has replaced with it.

use trenza_wire::status::{ResumableStatus, Traffic};

use super::Forward;

impl Forward {
    /// Continues the counts of `other` if both have the same labels in the metrics.
    pub fn inherit_counts(&self, other: &Self) {
        let (own, config) = (&self.config, &other.config);
        if (&own.service, own.protocol, own.listen)
            == (&config.service, config.protocol, config.listen)
        {
            self.inherited_counts.get_or_init(|| other.sum_counts());
        }
    }

    /// The counts of open streams are the forward's own.
    pub(super) fn sum_counts(&self) -> (Traffic, ResumableStatus) {
        let mut traffic = self.counters.take_snapshot();
        let mut resumable = ResumableStatus::from(self.client.stats());
        if let Some((old_traffic, old_resumable)) = self.inherited_counts.get() {
            traffic.opened_count += old_traffic.opened_count;
            traffic.failed_count += old_traffic.failed_count;
            traffic.sent_bytes += old_traffic.sent_bytes;
            traffic.received_bytes += old_traffic.received_bytes;
            traffic.dropped_datagram_count += old_traffic.dropped_datagram_count;
            traffic.dropped_message_count += old_traffic.dropped_message_count;
            resumable.move_count += old_resumable.move_count;
            resumable.hedge_count += old_resumable.hedge_count;
            resumable.hedged_bytes += old_resumable.hedged_bytes;
            resumable.duplicate_bytes += old_resumable.duplicate_bytes;
        }
        (traffic, resumable)
    }
}
