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
        algorithm in prop::sample::select(&[CongestionAlgorithm::Model, CongestionAlgorithm::MaxFilter, CongestionAlgorithm::Cubic]),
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

/// RFC 9000 section 9.4.
#[test]
fn new_ip_address_starts_from_initial_values() {
    let now = Instant::ZERO + Duration::from_secs(1);
    let get_values = |congestion: &Congestion| (congestion.window(), congestion.rate());
    let mut congestion = Congestion::new(CongestionAlgorithm::Model, now);
    let initial = get_values(&congestion);
    let mut rtt = RttEstimator::new(Duration::from_millis(150));
    rtt.update(now, Duration::from_millis(10), Duration::ZERO);
    congestion.on_ack_end(now, &rtt, true);
    assert_ne!(get_values(&congestion.inherit(now, true)), initial);
    let mut successor = congestion.inherit(now, false);
    assert_eq!(get_values(&successor), initial);
    // The validation's RTT sample matches, but restores nothing.
    rtt.update(now, Duration::from_millis(12), Duration::ZERO);
    let mut unrelated = Congestion::new(CongestionAlgorithm::Model, now);
    successor.on_ack_end(now, &rtt, true);
    unrelated.on_ack_end(now, &rtt, true);
    assert_eq!(get_values(&successor), get_values(&unrelated));
}
