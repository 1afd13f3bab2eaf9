//! Stops the sender as soon as an acknowledgment is late, however much of its window is unused.
//!
//! A window bounds the queue only at the rate for which it was computed. If the link stalls or becomes
//! slower, a sender that used a tenth of its window would queue the other nine tenths too, mostly
//! retransmissions. The flight is therefore limited in time as well as in bytes.

use std::collections::VecDeque;
use std::time::Duration;

use super::pacer::Pacer;
use super::{PACKET_SIZE, count_seconds};
use crate::Instant;

/// Packets that are sent within this time share an entry.
const RESOLUTION: Duration = Duration::from_millis(4);
/// Covers two seconds of uninterrupted sending.
const MAX_ENTRY_COUNT: usize = 512;
/// Two packets may follow the timeout, as after a probe timeout (RFC 9002 section 6.2.4). They repair
/// a lost tail or a lost acknowledgment.
const PROBE_BALANCE: f32 = PACKET_SIZE;
/// The rate after those packets, so that the sender never depends on another timer to resume.
const PROBE_RATE: f32 = PACKET_SIZE;

#[derive(Clone, Debug, Default)]
pub(super) struct Silence {
    /// The send times of the packets after the newest acknowledged one, and when their timeouts start.
    send_times: VecDeque<(Instant, Instant)>,
    /// Paces the packets that were sent since the first of `send_times` timed out.
    probe_pacer: Option<Pacer>,
}

impl Silence {
    /// Records a packet. An acknowledgment is late `timeout` seconds and `extra_delay` after its packet.
    pub fn on_sent(&mut self, now: Instant, size: u16, timeout: f32, extra_delay: Duration) {
        if self.has_timed_out(now, timeout) {
            self.probe_pacer
                .get_or_insert(Pacer::new(now, PROBE_RATE, PROBE_BALANCE))
                .on_sent(now, size);
        } else {
            self.probe_pacer = None;
        }
        if let Some((last_time, start)) = self.send_times.back_mut()
            && now - *last_time < RESOLUTION
        {
            *start = (*start).min(now + extra_delay);
        } else {
            if self.send_times.len() == MAX_ENTRY_COUNT {
                self.send_times.pop_front();
            }
            self.send_times.push_back((now, now + extra_delay));
        }
    }

    /// Earlier packets have left the queue too, whether they arrived or not.
    pub fn on_acknowledged(&mut self, send_time: Instant) {
        let is_covered = |(time, _): &mut (Instant, _)| *time <= send_time;
        while self.send_times.pop_front_if(is_covered).is_some() {}
    }

    /// Whether the latest packet was sent after a timeout.
    pub fn is_probing(&self) -> bool {
        self.probe_pacer.is_some()
    }

    pub fn renew_probes(&mut self) {
        self.probe_pacer = None;
    }

    /// When a sender that may exceed the probes by `overdraft` bytes may send.
    pub fn next_send_time(&self, now: Instant, timeout: f32, overdraft: f32) -> Instant {
        self.probe_pacer
            .filter(|_| self.has_timed_out(now, timeout))
            .map_or(now, |pacer| pacer.next_send_time(now, overdraft))
    }

    pub fn has_timed_out(&self, now: Instant, timeout: f32) -> bool {
        let is_late = |time: Instant| count_seconds(time.min(now), now) > timeout;
        let mut oldest = self
            .send_times
            .iter()
            .take_while(|(time, _)| is_late(*time));
        oldest.any(|(_, start)| is_late(*start))
    }
}
