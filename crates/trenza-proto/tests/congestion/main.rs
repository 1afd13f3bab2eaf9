//! The congestion controllers on emulated links, in virtual time.

mod harness;
mod robustness;

use std::time::Duration;

use harness::{Case, Outcome, cases::list_cases, run_case};
use trenza_proto::CongestionAlgorithm::{self, Competitive, Cubic, MaxFilter, Model};
use trenza_proto::congestion::{Congestion, RttEstimator, SentInfo};
use trenza_proto::{Class, Instant};

/// Asserts `is_expected` of the default controller on each case whose name starts with `group`.
fn check_group(group: &str, is_expected: impl Fn(&Outcome) -> bool) {
    check_algorithm(Model, group, 3, is_expected);
}

fn check_algorithm(
    algorithm: CongestionAlgorithm,
    group: &str,
    seed_count: u64,
    is_expected: impl Fn(&Outcome) -> bool,
) {
    let mut cases = list_cases();
    cases.retain(|(name, _)| name.starts_with(group));
    assert!(!cases.is_empty(), "no case name starts with {group:?}");
    for (name, case) in cases {
        for seed in 0..seed_count {
            let outcome = run_case(&case, algorithm, seed);
            let delays = [0.5, 0.95, 0.999].map(|quantile| outcome.get_delay_quantile(quantile));
            let summary = Outcome {
                feed_delays: delays.into(),
                ..outcome
            };
            assert!(is_expected(&outcome), "{name}, seed {seed}: {summary:?}");
        }
    }
}

#[test]
fn fills_a_lossy_link_with_a_short_queue_and_no_gap() {
    check_group("steady", |outcome| {
        outcome.utilization > 0.97
            && outcome.get_delay_quantile(0.999) < 8.0
            && outcome.longest_gap < Duration::from_millis(60)
    });
}

#[test]
fn fills_a_slow_link() {
    check_group("slow", |outcome| {
        outcome.utilization > 0.95 && outcome.get_delay_quantile(0.95) < 100.0
    });
}

#[test]
fn does_not_mistake_jitter_for_a_queue() {
    check_group("jitter", |outcome| {
        outcome.utilization > 0.97 && outcome.get_delay_quantile(0.95) < 20.0
    });
}

#[test]
fn fills_a_link_whose_jitter_exceeds_its_rtt() {
    check_group("large jitter", |outcome| {
        outcome.utilization > 0.6 && outcome.get_delay_quantile(0.95) < 200.0
    });
    check_group("end of jitter", |outcome| {
        outcome.utilization > 0.97 && outcome.get_delay_quantile(0.999) < 8.0
    });
}

#[test]
#[should_panic(expected = "extreme jitter 10M 50ms j500, seed")]
fn known_issue_fills_a_link_with_half_a_second_of_jitter() {
    check_group("extreme jitter", |outcome| outcome.utilization > 0.6);
}

#[test]
fn starts_with_a_small_overshoot() {
    // The longest delay is that of the first packet, which waits for the handshake.
    check_group("start 10M", |outcome| {
        outcome.utilization > 0.8 && outcome.get_delay_quantile(0.999) < 25.0
    });
}

#[test]
fn estimates_the_capacity_from_video_frames() {
    check_group("video", |outcome| {
        (0.75..1.25).contains(&outcome.rate_ratio) && outcome.get_delay_quantile(0.95) < 15.0
    });
}

#[test]
fn never_holds_back_a_feed() {
    check_group("feed", |outcome| {
        outcome.get_delay_quantile(1.0) < 2.0 && outcome.feed_share > 0.99
    });
}

#[test]
fn follows_changes_of_rate_and_route() {
    check_group("step", |outcome| {
        outcome.utilization > 0.8 && outcome.get_delay_quantile(0.5) < 10.0
    });
}

#[test]
fn fills_a_link_that_has_become_slower_and_longer() {
    check_group("fall", |outcome| {
        outcome.utilization > 0.85 && outcome.get_delay_quantile(0.95) < 100.0
    });
}

#[test]
fn queues_no_more_than_the_initial_window_on_the_slowest_link() {
    check_group("start 256k", |outcome| {
        outcome.get_delay_quantile(1.0) < 550.0
    });
}

#[test]
fn regains_its_rate_after_heavy_random_loss() {
    check_algorithm(Model, "after", 30, |outcome| outcome.utilization > 0.9);
}

#[test]
fn keeps_its_rate_through_loss_bursts() {
    check_group("bursts", |outcome| outcome.utilization > 0.9);
}

#[test]
fn backs_off_for_shallow_buffers_and_policers() {
    for group in ["shallow", "policer"] {
        check_group(group, |outcome| {
            outcome.utilization > 0.9 && outcome.congestion_loss < 0.08
        });
    }
}

#[test]
fn shares_a_link_with_cubic_and_with_itself() {
    for (algorithm, group) in [
        (Competitive, "cubic"),
        (Competitive, "twin"),
        (Model, "twin"),
    ] {
        check_algorithm(algorithm, group, 3, |outcome| {
            outcome.utilization.min(outcome.competitor_utilization) > 0.25
        });
    }
}

#[test]
fn yields_to_cubic_without_holding_back_the_feed() {
    check_group("cubic", |outcome| {
        outcome.utilization > 0.1 && outcome.feed_share > 0.95
    });
    // Only a queue of a second delays the feedback enough for a share that low.
    for group in [
        "cubic joins, 200ms",
        "cubic joins, 30ms",
        "cubic joins, 60ms",
        "cubic first",
    ] {
        check_group(group, |outcome| outcome.utilization > 0.15);
    }
    check_group("joined", |outcome| outcome.feed_share > 0.85);
}

#[test]
fn matches_cubic_while_a_foreign_peer_fills_the_return_queue() {
    for (name, case) in list_cases() {
        if name.starts_with("duplex") {
            let [model, cubic] = [Model, Cubic].map(|algorithm| {
                (0..3)
                    .map(|seed| run_case(&case, algorithm, seed).utilization / 3.0)
                    .sum::<f64>()
            });
            assert!(model > 0.8 * cubic, "{name}: {model} against {cubic}");
        }
    }
}

#[test]
fn bounds_a_queue_that_many_senders_share() {
    check_group("crowd", |outcome| {
        outcome.utilization + outcome.competitor_utilization > 0.95
            && outcome.get_delay_quantile(0.5) < 400.0
    });
}

#[test]
fn keeps_no_standing_queue_on_a_weak_link() {
    // At 16 kbit/s the limit is three of the feed's packets.
    check_group("weak", |outcome| {
        outcome.utilization > 0.6 && outcome.get_delay_quantile(0.5) < 390.0
    });
}

#[test]
fn estimate_follows_a_steep_fall() {
    check_group("estimate", |outcome| {
        (0.7..1.5).contains(&outcome.rate_ratio)
    });
}

#[test]
fn regains_its_rate_after_a_weak_period() {
    check_group("recovered", |outcome| outcome.utilization > 0.8);
}

#[test]
fn does_not_hold_back_the_feed_on_a_longer_route() {
    check_group("detour", |outcome| outcome.feed_share > 0.98);
}

#[test]
fn loss_rate_follows_a_step_within_a_hundred_packets() {
    let now = Instant::ZERO;
    let mut congestion = Congestion::new(Model, now);
    for (lost_count, expected) in [(2, 0.25..0.5), (0, 0.0..0.15)] {
        for index in 0..100 {
            let state = congestion.on_sent(now, 200);
            let packet = SentInfo {
                time: now,
                size: 200,
                state,
            };
            if index % 5 < lost_count {
                congestion.on_lost(now, packet);
            } else {
                congestion.on_acknowledged(now, packet);
            }
        }
        let loss_rate = congestion.loss_rate();
        assert!(
            expected.contains(&loss_rate),
            "{lost_count} of 5 lost: {loss_rate}"
        );
    }
}

#[test]
fn overtaken_packets_do_not_fill_the_window() {
    let (time, size) = (Instant::ZERO, 1200);
    let mut congestion = Congestion::new(Model, time);
    let packets = [(); 20].map(|()| SentInfo {
        time,
        size,
        state: congestion.on_sent(time, size),
    });
    let now = time + Duration::from_millis(100);
    assert_eq!(congestion.next_send_time(now, Class::Bulk), Instant::NEVER);
    congestion.on_acknowledged(now, packets[19]);
    congestion.on_ack_end(now, &RttEstimator::new(now - time), false);
    assert_ne!(congestion.next_send_time(now, Class::Bulk), Instant::NEVER);
}

#[test]
fn empties_the_queue_after_cubic_has_left() {
    for algorithm in [Model, Competitive] {
        check_algorithm(algorithm, "left", 3, |outcome| {
            outcome.utilization > 0.97 && outcome.get_delay_quantile(0.999) < 8.0
        });
    }
}

#[test]
fn does_not_mistake_a_longer_route_for_cubic() {
    for algorithm in [Model, Competitive] {
        check_algorithm(algorithm, "route", 3, |outcome| {
            outcome.utilization > 0.95 && outcome.get_delay_quantile(0.95) < 10.0
        });
    }
}

#[test]
fn regains_its_rate_after_an_outage_or_a_rebinding() {
    check_group("resume", |outcome| outcome.utilization > 0.8);
}

#[test]
fn retreats_when_the_new_address_is_on_a_slower_link() {
    check_group("moved", |outcome| {
        outcome.utilization > 0.9
            && outcome.congestion_loss == 0.0
            && outcome.get_delay_quantile(0.5) < 10.0
    });
}

#[test]
fn reaches_the_rate_of_loopback_with_late_timers() {
    check_group("loopback", |outcome| outcome.utilization > 0.95);
}

#[test]
fn fills_the_link_despite_late_timers_unless_that_would_delay_a_feed() {
    check_group("busy host", |outcome| {
        outcome.utilization > 0.95 && outcome.get_delay_quantile(0.95) < 30.0
    });
    check_group("late timers", |outcome| {
        outcome.get_delay_quantile(0.5) < 5.0
    });
}

#[test]
fn other_controllers_fill_a_lossless_link() {
    for algorithm in [MaxFilter, Cubic] {
        let outcome = run_case(&Case::new(10_000, 30).with_queue(200), algorithm, 0);
        assert!(
            outcome.utilization > 0.97,
            "{algorithm:?}: {}",
            outcome.utilization
        );
    }
}
