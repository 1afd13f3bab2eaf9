use super::*;
use crate::fixture::{Fixture, create_route};
use crate::packet::Packet;
use crate::{ConnectionStats, Side};

/// The number of connections that wait for `class` on the link of each path, after an update.
fn request_turns(fixture: &mut Fixture, class: Class) -> Vec<usize> {
    fixture.run_scheduler(|scheduler, context| scheduler.request_turns(context));
    (0..fixture.paths.len())
        .map(|index| fixture.get_link(index).queue.waiter_count(class))
        .collect()
}

/// Writes one packet in a turn of the path at `index`.
fn write_packet(fixture: &mut Fixture, index: usize, class: Class) -> ConnectionStats {
    let link = fixture.get_path(index).link_id().unwrap();
    fixture
        .get_link(index)
        .pop_waiter(Instant::ZERO, class)
        .unwrap();
    fixture.run_scheduler(|scheduler, context| {
        let turn = scheduler.take_turn(context, link, class).unwrap();
        let plan = scheduler.plan_packet(context, &turn, 1200);
        scheduler.write_frames(context, &turn, &plan, &mut Packet::new(&mut [0; 1200]))
    })
}

#[test]
fn small_message_waits_once_and_only_for_the_fastest_link() {
    let mut fixture = Fixture::with_paths(Side::Client, &[200, 20]);
    fixture.write_stream(Class::Standard, 100);
    for _ in 0..2 {
        assert_eq!(request_turns(&mut fixture, Class::Standard), [0, 1]);
    }
    write_packet(&mut fixture, 1, Class::Standard);
    assert_eq!(request_turns(&mut fixture, Class::Standard), [0, 0]);
}

#[test]
fn realtime_bytes_take_either_of_the_two_best_paths_and_the_other_gets_a_copy() {
    for order in [[0, 1], [1, 0]] {
        let mut fixture = Fixture::with_paths(Side::Client, &[20, 40, 200]);
        fixture.write_stream(Class::Realtime, 100);
        assert_eq!(request_turns(&mut fixture, Class::Realtime), [1, 1, 0]);
        let stats = order.map(|index| write_packet(&mut fixture, index, Class::Realtime));
        assert_eq!(stats.map(|stats| stats.redundant_bytes), [0, 100]);
    }
}

#[test]
fn backup_mirrors_realtime_bytes_only_once_they_are_late() {
    let mut fixture = Fixture::with_paths(Side::Server, &[20, 100]);
    let status = crate::wire::Frame::PathStatus {
        path: crate::PathId(1),
        sequence: 0,
        backup: true,
    };
    fixture
        .run_manager(|manager, context| manager.handle_frame(context, create_route(0), status))
        .unwrap();
    fixture.write_stream(Class::Realtime, 100);
    assert_eq!(request_turns(&mut fixture, Class::Realtime), [1, 0]);
    fixture.advance_time(2 * AGE_MARGIN);
    assert_eq!(request_turns(&mut fixture, Class::Realtime), [1, 1]);
}
