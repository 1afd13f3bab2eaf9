use super::*;
use crate::PathId;
use crate::fixture::Fixture;
use crate::wire::Frames;

/// A connection whose paths have each received one small packet.
fn create_receiver(side: Side, rtts_ms: &[u64]) -> Fixture {
    let mut fixture = Fixture::with_paths(side, rtts_ms);
    for index in 0..rtts_ms.len() {
        receive_packet(&mut fixture, index);
    }
    fixture
}

fn receive_packet(fixture: &mut Fixture, index: usize) {
    fixture.run_acknowledger(|acknowledger, context| {
        acknowledger.record_packet(context, index, 0, true, 50)
    });
}

/// The IDs of the paths that the next packet on the path at `index` acknowledges.
fn write_acks(fixture: &mut Fixture, index: usize) -> Vec<u32> {
    let mut buffer = [0; 200];
    let mut writer = Writer::new(&mut buffer);
    fixture.run_acknowledger(|acknowledger, context| {
        acknowledger.write_pending_acks(context, index, &mut writer)
    });
    let length = writer.position();
    let acks = Frames::new(&buffer[..length])
        .map_while(Result::ok)
        .filter_map(|frame| match frame {
            Frame::Ack(ack) => Some(ack.path.unwrap_or_default().0),
            _ => None,
        });
    acks.collect()
}

fn select_ack_path(fixture: &mut Fixture, index: usize) -> Option<usize> {
    fixture.run_acknowledger(|acknowledger, context| acknowledger.start_due_ack(context, index))
}

#[test]
fn packet_acknowledges_other_paths_only_if_its_link_is_no_slower() {
    for (index, expected) in [(0, vec![0, 1]), (1, vec![1])] {
        let mut fixture = create_receiver(Side::Client, &[20, 200]);
        assert_eq!(write_acks(&mut fixture, index), expected);
    }
}

#[test]
fn link_with_a_long_queue_carries_no_other_acknowledgment() {
    let mut fixture = create_receiver(Side::Client, &[20, 200]);
    let now = fixture.context.now;
    (fixture.get_link(0).rtt).update(now, Duration::from_millis(800), Duration::ZERO);
    assert_eq!(write_acks(&mut fixture, 0), [0]);
}

#[test]
fn pinned_acknowledgment_takes_no_other_path() {
    let mut fixture = create_receiver(Side::Client, &[20, 200]);
    let now = fixture.context.now;
    fixture.get_path(1).request_pinned_ack(now);
    fixture.get_link(1).health.mark_failed(now);
    assert_eq!(write_acks(&mut fixture, 0), [0]);
    assert_eq!(select_ack_path(&mut fixture, 1), Some(1));
}

#[test]
fn acknowledgment_leaves_a_failed_link_while_another_works() {
    let mut fixture = create_receiver(Side::Client, &[20, 200]);
    let now = fixture.context.now;
    assert_eq!(select_ack_path(&mut fixture, 1), Some(1));
    fixture.get_link(1).health.mark_failed(now);
    assert_eq!(select_ack_path(&mut fixture, 1), Some(0));
    fixture.get_link(0).health.mark_failed(now);
    assert_eq!(select_ack_path(&mut fixture, 1), Some(1));
}

#[test]
fn server_groups_acknowledgments_only_on_a_shared_link() {
    for is_shared in [false, true] {
        let mut fixture = Fixture::with_paths(Side::Server, &[20]);
        let (now, link) = (fixture.context.now, fixture.get_path(0).link_id().unwrap());
        if is_shared {
            fixture
                .context
                .links
                .join(link, crate::ConnectionHandle { slot: 1, serial: 0 });
        }
        receive_packet(&mut fixture, 0);
        assert_eq!(fixture.get_path(0).is_ack_left_to_group(now), is_shared);
        let due = fixture
            .run_acknowledger(|acknowledger, _| acknowledger.on_group_expired(now, PathId(0)));
        assert_eq!(due, is_shared.then_some(0));
    }
}

#[test]
fn absent_path_has_no_acknowledgment() {
    let mut fixture = create_receiver(Side::Server, &[20]);
    receive_packet(&mut fixture, 1);
    assert_eq!(select_ack_path(&mut fixture, 1), None);
    assert!(write_acks(&mut fixture, 1).is_empty());
}
