//! The congestion signal, with a sender that fills the links.

use std::collections::VecDeque;
use std::time::Duration;

use crate::network::build_link;
use crate::packets::*;
use crate::simulated::Testbed;

const PAYLOAD_LENGTH: usize = 1448;

/// A window that grows by a tenth in each round trip, and shrinks to 70% after a drop or a mark.
/// Nothing is retransmitted.
struct WindowSender {
    is_uplink: bool,
    uses_ecn: bool,
    window: f64,
    /// The send time of each unacknowledged packet.
    send_times: VecDeque<Duration>,
    acknowledged_count: u32,
    /// A signal on an earlier packet belongs to the last reduction.
    recovery_end: u32,
    rtts: Vec<Duration>,
}

impl WindowSender {
    fn new(is_uplink: bool, uses_ecn: bool) -> Self {
        Self {
            is_uplink,
            uses_ecn,
            window: 100.0,
            send_times: VecDeque::new(),
            acknowledged_count: 0,
            recovery_end: 0,
            rtts: Vec::new(),
        }
    }

    fn count_sent(&self) -> u32 {
        self.acknowledged_count + self.send_times.len() as u32
    }

    fn act(&mut self, testbed: &mut Testbed) {
        let ends = list_hosts()[0].uplink(LISTED_PORT, BULK_PORT);
        let ends = if self.is_uplink { ends } else { ends.reverse() };
        let read_u32 = |bytes: &[u8]| u32::from_be_bytes(*bytes.first_chunk().unwrap());
        for packet in testbed.take_packets(self.is_uplink) {
            assert_eq!(set_traffic_class(packet.clone(), packet[1]), packet);
            let ack = ends.reverse().start_tcp(0).ack(read_u32(&packet[24..]));
            let ack = if packet[1] == 3 { ack.ece() } else { ack };
            testbed.send_packet(!self.is_uplink, &finish_tcp(ack, &[]));
        }
        for ack in testbed.take_packets(!self.is_uplink) {
            let index = read_u32(&ack[28..]) / PAYLOAD_LENGTH as u32;
            // The first packets from the backend take another stream, and can be overtaken.
            let Some(lost_count) = index.checked_sub(self.acknowledged_count) else {
                continue;
            };
            let send_time = self.send_times.drain(..=lost_count as usize).next_back();
            self.rtts.push(testbed.now() - send_time.unwrap());
            self.acknowledged_count = index + 1;
            self.window += 0.1;
            if (lost_count > 0 || ack[33] & 0x40 != 0) && index >= self.recovery_end {
                (self.window, self.recovery_end) = (0.7 * self.window, self.count_sent());
            }
        }
        while self.send_times.len() < self.window as usize {
            let packet = ends.build_segment(
                self.count_sent() * PAYLOAD_LENGTH as u32,
                &[0; PAYLOAD_LENGTH],
            );
            testbed.send_packet(
                self.is_uplink,
                &set_traffic_class(packet, 2 * u8::from(self.uses_ecn)),
            );
            self.send_times.push_back(testbed.now());
        }
    }
}

#[test]
fn a_greedy_flow_fills_both_lossy_links_with_a_bounded_queue() {
    for (seed, (is_uplink, uses_ecn)) in
        (0..).zip([(true, false), (true, true), (false, false), (false, true)])
    {
        let links = [build_link(5000, 30, 3.0), build_link(5000, 60, 3.0)];
        let (mut testbed, mut sender) = (
            Testbed::new(&links, 60, 1, seed),
            WindowSender::new(is_uplink, uses_ecn),
        );
        testbed.run_for(Duration::from_secs(10), |testbed| sender.act(testbed));
        sender.rtts.clear();
        testbed.run_for(Duration::from_secs(30), |testbed| sender.act(testbed));
        let share = (sender.rtts.len() * PAYLOAD_LENGTH * 8) as f64 / (30.0 * 10e6);
        sender.rtts.sort();
        let (median, worst) = (
            sender.rtts[sender.rtts.len() / 2],
            sender.rtts[sender.rtts.len() - 1],
        );
        let description =
            format!("uplink {is_uplink}, ECN {uses_ecn}: {share:.3}, {median:?}, {worst:?}");
        assert!(
            share > 0.82 && median.as_millis() < 400 && worst.as_millis() < 800,
            "{description}"
        );
        let stats = if is_uplink {
            testbed.vehicle.get_stats()
        } else {
            testbed.hubs[0].hub.get_stats()
        };
        assert_eq!(
            (stats.marked_count > 0, stats.dropped.congestion > 0),
            (uses_ecn, !uses_ecn)
        );
        assert_eq!(stats.dropped.overflow, 0);
        println!("{description}");
    }
}

#[test]
fn the_backlog_of_a_stall_drains_without_a_drop() {
    for is_uplink in [true, false] {
        let mut testbed = Testbed::new(&[build_link(2000, 40, 1.0)], 40, 1, 0);
        let ends = list_hosts()[0].uplink(LISTED_PORT, 5004);
        let packet = if is_uplink { ends } else { ends.reverse() }.build_udp(&[0; 1250]);
        let mut sent_count = 0;
        // The flow takes half of the link, so its backlog lasts as long again as the stall.
        for (is_outage, duration_s) in [(false, 3), (true, 2), (false, 10)] {
            testbed.set_outage(is_outage);
            for _ in 0..duration_s * 100 {
                testbed.send_packet(is_uplink, &packet);
                sent_count += 1;
                testbed.run_for(Duration::from_millis(10), |_| {});
            }
        }
        testbed.run_for(Duration::from_millis(500), |_| {});
        assert_eq!(
            testbed.take_packets(is_uplink).len(),
            sent_count,
            "uplink {is_uplink}"
        );
    }
}

#[test]
fn a_flow_that_takes_over_a_busy_stream_gets_the_signal_whatever_its_sequence_numbers() {
    let mut testbed = Testbed::new(&[build_link(1000, 30, 0.0)], 30, 1, 0);
    let [first, second] = [5000, 5001].map(|port| list_hosts()[0].uplink(port, BULK_PORT));
    testbed.send_packet(true, &first.build_syn());
    testbed.run_for(Duration::from_millis(1500), |_| {});
    // The vehicle passes the idle stream on before the first flow's packets arrive.
    testbed.send_packet(true, &second.build_syn());
    for index in 0..5 {
        let sequence = (1 << 30) + index * PAYLOAD_LENGTH as u32;
        testbed.send_packet(
            false,
            &first
                .reverse()
                .build_segment(sequence, &[0; PAYLOAD_LENGTH]),
        );
    }
    testbed.run_for(Duration::from_millis(24), |_| {});
    let mut sequence = 0;
    testbed.run_for(Duration::from_secs(1), |testbed| {
        testbed.send_packet(false, &second.reverse().build_segment(sequence, &[0; 500]));
        sequence += 500;
    });
    assert!(testbed.hubs[0].hub.get_stats().dropped.congestion > 0);
}

#[test]
fn a_backlog_costs_a_realtime_tcp_flow_no_segment() {
    for (port, is_lossless) in [(FEED_PORT, true), (BULK_PORT, false)] {
        let mut testbed = Testbed::new(&[build_link(256, 60, 0.0)], 60, 1, 0);
        let ends = list_hosts()[0].uplink(5000, port);
        // 400 kbit/s for 10 s.
        for index in 0..500 {
            testbed.send_packet(true, &ends.build_segment(index * 1000, &[0; 1000]));
            testbed.run_for(Duration::from_millis(20), |_| {});
        }
        testbed.run_for(Duration::from_secs(20), |_| {});
        // A dropped segment that its sender does not repeat arrives late.
        let drop_count = testbed.vehicle.get_stats().dropped.congestion;
        assert_eq!(drop_count == 0, is_lossless, "{drop_count}");
        assert_eq!(testbed.take_packets(true).len(), 500);
    }
}

#[test]
fn frames_with_gaps_between_them_get_no_signal_on_an_idle_link() {
    for (is_uplink, interval_ms) in [true, false]
        .into_iter()
        .flat_map(|side| [70, 100, 110, 150].map(|ms| (side, ms)))
    {
        let mut testbed = Testbed::new(&[build_link(50_000, 30, 0.0)], 30, 1, 0);
        let ends = list_hosts()[0].uplink(LISTED_PORT, 5004);
        let packet = if is_uplink { ends } else { ends.reverse() }.build_udp(&[0; 1200]);
        for _ in 0..200 {
            (0..6).for_each(|_| testbed.send_packet(is_uplink, &packet));
            testbed.run_for(Duration::from_millis(interval_ms), |_| {});
        }
        assert_eq!(
            testbed.take_packets(is_uplink).len(),
            1200,
            "uplink {is_uplink}, {interval_ms} ms"
        );
    }
}

#[test]
fn a_response_precedes_its_reset_on_a_slow_link() {
    let mut testbed = Testbed::new(&[build_link(64, 60, 0.0)], 60, 1, 0);
    let ends = list_hosts()[0].uplink(5000, FEED_PORT);
    testbed.run_for(Duration::from_secs(3), |_| {});
    for index in 0..12 {
        testbed.send_packet(true, &ends.build_segment(index * 1000, &[0; 1000]));
    }
    testbed.send_packet(true, &ends.build_reset(12_000));
    testbed.run_for(Duration::from_secs(10), |_| {});
    assert_eq!(testbed.take_packets(true).len(), 13);
}

#[test]
fn a_hub_through_which_the_vehicle_only_receives_learns_of_a_longer_rtt() {
    let mut testbed = Testbed::new(&[build_link(5000, 650, 0.0)], 30, 1, 0);
    let packet = list_hosts()[0]
        .downlink(LISTED_PORT, FEED_PORT)
        .build_udp(&[0; 500]);
    testbed.run_for(Duration::from_secs(3), |_| {});
    let mut counts = Vec::new();
    for rtt_ms in [30, 650, 650] {
        testbed.vehicle.set_rtt(Duration::from_millis(rtt_ms));
        for _ in 0..250 {
            testbed.send_packet(false, &packet);
            testbed.run_for(Duration::from_millis(20), |_| {});
        }
        counts.push(testbed.hubs[0].hub.get_stats().dropped.congestion);
    }
    assert!(counts[0] > 0 && counts[1] == counts[2], "{counts:?}");
}
