//! Bytes in flight, loss rate and delivery rate samples (draft-ietf-ccwg-bbr, "Delivery Rate
//! Samples"), without packet numbers.

use crate::Instant;

/// The loss rate averages about this many packets.
const LOSS_AVERAGE_PACKETS: f32 = 256.0;

/// What the controller stores with a sent packet. Byte counters wrap.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendState {
    delivered_bytes: u32,
    /// Microseconds from the latest acknowledgment to this packet's transmission.
    delivery_age: u32,
    /// Microseconds from the transmission of the latest acknowledged packet to this packet's.
    send_interval: u32,
    is_app_limited: bool,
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
    pub lost_bytes: u32,
    pub newest_acknowledged: Option<SentInfo>,
    /// When the newest lost packet was sent.
    pub newest_loss_time: Instant,
}

/// The delivery rate over about one round trip.
#[derive(Clone, Copy, Debug)]
pub(super) struct RateSample {
    /// Bytes per second.
    pub rate: f64,
    /// The sender lacked data, so the link may be faster.
    pub is_app_limited: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sampler {
    pub bytes_in_flight: u64,
    pub loss_rate: f32,
    delivered_bytes: u32,
    delivery_time: Instant,
    acknowledged_send_time: Instant,
    last_send_time: Instant,
    /// Samples are application-limited until a packet sent after this time is acknowledged.
    app_limited_time: Option<Instant>,
    batch: Batch,
}

impl Sampler {
    pub fn on_sent(&mut self, now: Instant, size: u16) -> SendState {
        if self.bytes_in_flight == 0 {
            self.delivery_time = now;
            self.acknowledged_send_time = now;
        }
        self.bytes_in_flight += u64::from(size);
        self.last_send_time = now;
        let count_micros =
            |since: Instant| u32::try_from((now - since).as_micros()).unwrap_or(u32::MAX);
        SendState {
            delivered_bytes: self.delivered_bytes,
            delivery_age: count_micros(self.delivery_time),
            send_interval: count_micros(self.acknowledged_send_time),
            is_app_limited: self.app_limited_time.is_some(),
        }
    }

    pub fn on_app_limited(&mut self) {
        self.app_limited_time = Some(self.last_send_time);
    }

    pub fn on_acknowledged(&mut self, now: Instant, packet: SentInfo) {
        self.remove_from_flight(packet);
        self.loss_rate -= self.loss_rate / LOSS_AVERAGE_PACKETS;
        self.delivered_bytes = self.delivered_bytes.wrapping_add(packet.size.into());
        self.delivery_time = now;
        self.acknowledged_send_time = self.acknowledged_send_time.max(packet.time);
        self.app_limited_time.take_if(|time| packet.time > *time);
        let batch = &mut self.batch;
        batch.acknowledged_bytes = batch.acknowledged_bytes.saturating_add(packet.size.into());
        if batch
            .newest_acknowledged
            .is_none_or(|newest| packet.time >= newest.time)
        {
            batch.newest_acknowledged = Some(packet);
        }
    }

    pub fn on_lost(&mut self, packet: SentInfo) {
        self.remove_from_flight(packet);
        self.loss_rate += (1.0 - self.loss_rate) / LOSS_AVERAGE_PACKETS;
        self.batch.lost_bytes = self.batch.lost_bytes.saturating_add(packet.size.into());
        self.batch.newest_loss_time = self.batch.newest_loss_time.max(packet.time);
    }

    pub fn remove_from_flight(&mut self, packet: SentInfo) {
        self.bytes_in_flight = self.bytes_in_flight.saturating_sub(packet.size.into());
    }

    pub fn take_batch(&mut self) -> Batch {
        std::mem::take(&mut self.batch)
    }

    /// The delivery rate during the flight of `packet`, which was acknowledged at `now`.
    pub fn sample_rate(&self, now: Instant, packet: SentInfo) -> RateSample {
        let state = packet.state;
        let ack_interval = (now - packet.time).as_secs_f64() + f64::from(state.delivery_age) * 1e-6;
        let interval = ack_interval.max(f64::from(state.send_interval.max(1)) * 1e-6);
        RateSample {
            rate: f64::from(self.delivered_bytes.wrapping_sub(state.delivered_bytes)) / interval,
            is_app_limited: state.is_app_limited,
        }
    }
}
