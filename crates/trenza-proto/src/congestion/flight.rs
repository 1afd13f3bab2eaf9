//! Counts the packets that are in flight, acknowledged and lost.

use super::max_filter::DeliveryState;
use super::model::ModelState;
use crate::Instant;

/// The loss rate averages about this many packets.
const LOSS_AVERAGE_PACKETS: f32 = 256.0;
/// That takes half a minute on a slow link, so the loss rate also stays within `MAX_LOSS_LAG` of an
/// average of this many packets. Random loss of up to 5% rarely reaches that limit.
const RECENT_LOSS_PACKETS: f32 = 32.0;
const MAX_LOSS_LAG: f32 = 0.1;

/// What the controller stores with a sent packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendState {
    /// The sender had recently lacked data, so the packet does not show the link's limit.
    pub(super) is_app_limited: bool,
    pub(super) controller: ControllerState,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum ControllerState {
    #[default]
    None,
    Model(ModelState),
    MaxFilter(DeliveryState),
}

/// A packet that leaves flight.
#[derive(Clone, Copy, Debug)]
pub struct SentInfo {
    /// When it was sent.
    pub time: Instant,
    /// The UDP payload size.
    pub size: u16,
    /// The result of `Congestion::on_sent`.
    pub state: SendState,
}

/// The packets that one ACK frame or loss timer removed from flight.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Batch {
    pub acknowledged_bytes: u32,
    pub acknowledged_count: u32,
    pub lost_count: u32,
    pub newest_acknowledged: Option<SentInfo>,
    /// When the newest lost packet was sent.
    pub newest_loss_time: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Flight {
    pub bytes: u64,
    pub loss_rate: f32,
    recent_loss_rate: f32,
    /// Packets are application-limited until one that was sent after this time is acknowledged.
    app_limited_time: Option<Instant>,
    last_send_time: Instant,
    batch: Batch,
}

impl super::Congestion {
    /// Replaces the count of bytes in flight, after records of sent packets were lost.
    pub(crate) fn set_bytes_in_flight(&mut self, bytes: u64) {
        self.flight.bytes = bytes;
    }
}

impl Flight {
    /// Returns whether the packet is application-limited.
    pub fn on_sent(&mut self, now: Instant, size: u16) -> bool {
        self.bytes += u64::from(size);
        self.last_send_time = now;
        self.app_limited_time.is_some()
    }

    pub fn on_app_limited(&mut self) {
        self.app_limited_time = Some(self.last_send_time);
    }

    pub fn on_acknowledged(&mut self, packet: SentInfo) {
        self.remove_packet(packet);
        self.update_loss_rate(0.0);
        self.app_limited_time.take_if(|time| packet.time > *time);
        let batch = &mut self.batch;
        batch.acknowledged_count += 1;
        batch.acknowledged_bytes = batch.acknowledged_bytes.saturating_add(packet.size.into());
        if batch
            .newest_acknowledged
            .is_none_or(|newest| packet.time >= newest.time)
        {
            batch.newest_acknowledged = Some(packet);
        }
    }

    pub fn on_lost(&mut self, packet: SentInfo) {
        self.remove_packet(packet);
        self.update_loss_rate(1.0);
        self.batch.lost_count += 1;
        self.batch.newest_loss_time = self.batch.newest_loss_time.max(packet.time);
    }

    pub fn remove_packet(&mut self, packet: SentInfo) {
        self.bytes = self.bytes.saturating_sub(packet.size.into());
    }

    pub fn take_batch(&mut self) -> Batch {
        std::mem::take(&mut self.batch)
    }

    /// `sample` is 1 for a lost packet and 0 for an acknowledged one.
    fn update_loss_rate(&mut self, sample: f32) {
        self.recent_loss_rate += (sample - self.recent_loss_rate) / RECENT_LOSS_PACKETS;
        self.loss_rate += (sample - self.loss_rate) / LOSS_AVERAGE_PACKETS;
        self.loss_rate = self.loss_rate.clamp(
            self.recent_loss_rate - MAX_LOSS_LAG,
            self.recent_loss_rate + MAX_LOSS_LAG,
        );
    }
}
