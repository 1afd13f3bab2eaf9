use std::time::Duration;

use crate::fixture::Fixture;
use crate::path::PathState;
use crate::{LinkHealth, Side};

const STEP: Duration = Duration::from_millis(50);

/// The fast link of two keeps failing and answering challenges, and the slow one receives a packet
/// every `slow_period` steps. Returns when the slow path is abandoned.
fn find_abandon_time(side: Side, ack_index: usize, slow_period: u32) -> Option<Duration> {
    let mut fixture = Fixture::with_paths(side, &[650, 30]);
    fixture.disable_fleet_extension();
    fixture.run_acknowledger(|acknowledger, context| {
        acknowledger.record_packet(context, 0, 0, false, 100)
    });
    fixture.get_link(ack_index).ack_arrivals.last_time = fixture.context.now;
    (1..60).find_map(|step| {
        fixture.advance_time(STEP);
        let now = fixture.context.now;
        if step % slow_period == 0 {
            fixture.get_link(0).on_packet_received(now, 100);
        }
        let health = &mut fixture.get_link(1).health;
        match health.state() {
            LinkHealth::Healthy => health.mark_failed(now),
            _ => health.on_round_trip(now, now - STEP / 2),
        }
        fixture.run_manager(|manager, context| manager.check_broken_path(context, 0));
        (fixture.get_path(0).state() == PathState::Abandoned).then_some(step * STEP)
    })
}

#[test]
fn silent_slow_path_with_the_peers_acknowledgments_is_abandoned_within_the_bound() {
    for side in [Side::Client, Side::Server] {
        let time = find_abandon_time(side, 0, u32::MAX);
        let bound = crate::compute_recovery_bound(Duration::from_millis(30));
        assert!(time.is_some_and(|time| time < bound), "{time:?}");
    }
}

#[test]
fn slow_path_is_kept_if_it_receives_or_carries_no_acknowledgments() {
    for side in [Side::Client, Side::Server] {
        assert_eq!(find_abandon_time(side, 0, 14), None);
        assert_eq!(find_abandon_time(side, 1, u32::MAX), None);
    }
}
