//! The peer controls when ACKs come and what delay they report.

use std::time::Duration;

use proptest::prelude::*;
use trenza_proto::congestion::{Congestion, RttEstimator, SentInfo};
use trenza_proto::{CongestionAlgorithm, Instant};

/// From zero to about a minute, with every order of magnitude equally likely.
fn generate_duration() -> impl Strategy<Value = Duration> {
    (0..36_u32, any::<u64>()).prop_map(|(bits, value)| Duration::from_nanos(value % (1 << bits)))
}

proptest! {
    #[test]
    fn no_feedback_stops_the_sender_for_good(
        algorithm in prop::sample::select(&[CongestionAlgorithm::Model, CongestionAlgorithm::Competitive, CongestionAlgorithm::MaxFilter, CongestionAlgorithm::Cubic]),
        steps in prop::collection::vec((0..32_u8, generate_duration(), generate_duration(), any::<u16>()), 0..1000),
    ) {
        let mut now = Instant::ZERO;
        let mut congestion = Congestion::new(algorithm, now);
        let mut rtt = RttEstimator::new(Duration::from_millis(150));
        let mut flight: Vec<SentInfo> = Vec::new();
        for (action, elapsed, ack_delay, number) in steps {
            now = now + elapsed;
            let index = usize::from(number) % flight.len().max(1);
            match action {
                0 => congestion.on_outage_end(now),
                1 => {
                    flight.clear();
                    congestion = congestion.inherit(now, number % 2 == 0);
                }
                2..5 => congestion.on_app_limited(),
                5..10 if !flight.is_empty() => congestion.on_lost(now, flight.remove(index)),
                10..20 if !flight.is_empty() => {
                    let packet = flight.remove(index);
                    rtt.update(now, now - packet.time, ack_delay);
                    if action % 2 == 0 {
                        rtt.add_receive_time(now, packet.time, u32::from(number) << (action - 10));
                    }
                    congestion.on_acknowledged(now, packet);
                    congestion.on_ack_end(now, &rtt, true);
                }
                _ => {
                    let size = 30 + number % 1443;
                    flight.push(SentInfo { time: now, size, state: congestion.on_sent(now, size) });
                }
            }
            prop_assert!(congestion.rate() > 0 && congestion.window() >= 2400);
            prop_assert_eq!(congestion.bytes_in_flight(), flight.iter().map(|packet| u64::from(packet.size)).sum::<u64>());
        }
        let latest_allowed = now + (now - Instant::ZERO) + Duration::from_secs(600);
        flight.into_iter().for_each(|packet| congestion.on_discarded(packet));
        prop_assert!(congestion.next_send_time(now, trenza_proto::Class::Bulk) < latest_allowed);
    }
}

const RTT: Duration = Duration::from_millis(100);

/// Sends a window on a link without a bottleneck, and acknowledges it.
fn run_round(congestion: &mut Congestion, rtt: &mut RttEstimator, now: &mut Instant) {
    let mut flight = Vec::new();
    for _ in 0..congestion.window() / 1200 {
        flight.push(SentInfo {
            time: *now,
            size: 1200,
            state: congestion.on_sent(*now, 1200),
        });
    }
    for packet in flight {
        *now = (*now).max(packet.time + RTT);
        rtt.update(*now, RTT, Duration::ZERO);
        congestion.on_acknowledged(*now, packet);
        congestion.on_ack_end(*now, rtt, true);
    }
}

/// RFC 9000 section 9.4.
#[test]
fn new_ip_address_has_initial_values_and_resumes_only_a_large_window() {
    let get_values = |congestion: &Congestion| (congestion.window(), congestion.rate());
    for round_count in [1, 8] {
        let (mut now, mut rtt) = (Instant::ZERO, RttEstimator::new(RTT));
        let mut congestion = Congestion::new(CongestionAlgorithm::Model, now);
        for _ in 0..round_count {
            run_round(&mut congestion, &mut rtt, &mut now);
        }
        let [successor, unrelated] = [
            congestion.inherit(now, false),
            Congestion::new(CongestionAlgorithm::Model, now),
        ]
        .map(|mut congestion| {
            let (mut now, mut rtt) = (now, rtt);
            // The RTT sample of the validation.
            congestion.on_ack_end(now, &rtt, true);
            let initial = get_values(&congestion);
            run_round(&mut congestion, &mut rtt, &mut now);
            (initial, get_values(&congestion))
        });
        assert_eq!(successor.0, unrelated.0);
        assert_eq!(
            successor.1 == unrelated.1,
            round_count == 1,
            "{successor:?}"
        );
    }
}

#[test]
fn a_replaced_algorithm_keeps_the_packets_in_flight() {
    let now = Instant::ZERO;
    let mut congestion = Congestion::new(CongestionAlgorithm::Provisioned, now);
    for _ in 0..100 {
        congestion.on_sent(now, 1200);
    }
    let later = now + Duration::from_secs(1);
    assert!(congestion.next_send_time(later, trenza_proto::Class::Bulk) <= later);
    congestion.replace_algorithm(CongestionAlgorithm::Cubic, later);
    let send_time = congestion.next_send_time(later, trenza_proto::Class::Bulk);
    assert_eq!(send_time, Instant::NEVER);
}

#[test]
fn provisioned_window_survives_loss_and_an_address_change() {
    let mut now = Instant::ZERO;
    let mut congestion = Congestion::new(CongestionAlgorithm::Provisioned, now);
    let mut rtt = RttEstimator::new(Duration::from_millis(150));
    for _ in 0..100 {
        now = now + Duration::from_millis(1);
        let packet = SentInfo {
            time: now,
            size: 1200,
            state: congestion.on_sent(now, 1200),
        };
        now = now + Duration::from_millis(50);
        rtt.update(now, now - packet.time, Duration::ZERO);
        congestion.on_lost(now, packet);
        congestion.on_ack_end(now, &rtt, true);
    }
    assert_eq!(congestion.window(), 256 << 10);
    assert!(congestion.rate() > 5_000_000);
    assert_eq!(congestion.inherit(now, false).window(), 256 << 10);
}
