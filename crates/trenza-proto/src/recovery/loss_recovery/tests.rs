use std::time::Duration;

use super::*;
use crate::PathId;
use crate::control::Control;
use crate::fixture::{Fixture, PACKET_SIZE};

const FIRST: Control = Control::ApplicationPing(1);
const SECOND: Control = Control::ApplicationPing(2);

fn detect_losses_after(fixture: &mut Fixture, delay_ms: u64) -> Vec<Control> {
    fixture.advance_time(Duration::from_millis(delay_ms));
    fixture.run_recovery(|recovery, context| recovery.detect_losses(context, 0));
    fixture.take_controls()
}

#[test]
fn overdue_packet_is_requeued_once_and_stays_in_flight_until_it_is_lost() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50, 50]);
    fixture.send_packet(0, FIRST);
    assert_eq!(detect_losses_after(&mut fixture, 50), []);
    assert_eq!(detect_losses_after(&mut fixture, 200), [FIRST]);
    let link = fixture.get_link(0);
    assert_eq!(link.health.state(), LinkHealth::Suspect);
    assert_eq!(link.congestion.bytes_in_flight(), u64::from(PACKET_SIZE));
    assert_eq!(detect_losses_after(&mut fixture, 10_000), []);
    assert_eq!(fixture.get_link(0).congestion.bytes_in_flight(), 0);
}

#[test]
fn missing_acknowledgment_is_no_congestion_signal() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50, 50]);
    fixture.send_packet(0, FIRST);
    assert_eq!(detect_losses_after(&mut fixture, 10_000), [FIRST]);
    let congestion = &fixture.get_link(0).congestion;
    assert_eq!(
        (congestion.bytes_in_flight(), congestion.loss_rate()),
        (0, 0.0)
    );
}

#[test]
fn detached_path_requeues_only_the_frames_that_were_not_overdue() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50, 50]);
    let link = fixture.get_path(0).link_id().unwrap();
    fixture.send_packet(0, FIRST);
    assert_eq!(detect_losses_after(&mut fixture, 250), [FIRST]);
    fixture.send_packet(0, SECOND);
    fixture.run_manager(|manager, context| manager.detach_path(context, 0));
    assert_eq!(fixture.take_controls(), [SECOND]);
    assert_eq!(
        fixture
            .context
            .links
            .get(link)
            .unwrap()
            .congestion
            .bytes_in_flight(),
        0
    );
}

#[test]
fn only_a_server_probes_its_idle_links_when_one_becomes_suspect() {
    for side in [Side::Client, Side::Server] {
        let mut fixture = Fixture::with_paths(side, &[50, 50]);
        fixture.advance_time(Duration::from_millis(1));
        fixture.send_packet(0, FIRST);
        detect_losses_after(&mut fixture, 250);
        let link = fixture.get_link(1);
        let probe_time = link
            .health
            .next_probe_time(link.probe_role(), 1, link.probe_timeout());
        assert_eq!(probe_time == Instant::ZERO, side == Side::Server);
    }
}

#[test]
fn data_is_reinjected_only_if_the_faster_link_started_to_work_later() {
    for is_new in [false, true] {
        let mut fixture = Fixture::with_paths(Side::Client, &[650, 50]);
        fixture.write_stream(crate::Class::Standard, 100);
        fixture.send_packet(0, FIRST);
        fixture.advance_time(Duration::from_millis(100));
        let (now, fast_link) = (fixture.context.now, fixture.get_path(1).link_id().unwrap());
        if is_new {
            fixture.get_link(1).health.mark_failed(now);
            fixture.context.links.mark_validated(now, fast_link, None);
        }
        let path =
            fixture.run_recovery(|recovery, context| recovery.reinject_in_flight_data(context, 0));
        assert_eq!(path, is_new.then_some(PathId(0)));
        assert_eq!(
            fixture.take_controls(),
            Vec::from_iter(is_new.then_some(FIRST))
        );
    }
}

#[test]
fn link_whose_packets_were_all_reinjected_still_becomes_suspect() {
    let mut fixture = Fixture::with_paths(Side::Client, &[650, 30]);
    fixture.write_stream(crate::Class::Standard, 100);
    fixture.advance_time(Duration::from_millis(10));
    fixture.send_packet(0, FIRST);
    fixture.advance_time(Duration::from_millis(10));
    let (now, fast) = (fixture.context.now, fixture.get_path(1).link_id().unwrap());
    let links = &mut fixture.context.links;
    links.update_health(now, fast, |health| health.mark_failed(now));
    links.mark_validated(now, fast, None);
    let path =
        fixture.run_recovery(|recovery, context| recovery.reinject_in_flight_data(context, 0));
    assert_eq!(path, Some(PathId(0)));
    let link = fixture.get_link(0);
    let timeout = link.probe_timeout();
    link.health.handle_timeout(now + 2 * timeout, timeout);
    assert_eq!(link.health.state(), LinkHealth::Suspect);
}
