//! What arrives after an outage, and the change between hubs.

use std::time::Duration;

use crate::network::{build_link, milliseconds};
use crate::packets::*;
use crate::simulated::Testbed;

fn start_testbed(hub_count: u64, seed: u8) -> Testbed {
    let links = [build_link(10_000, 30, 1.0), build_link(10_000, 60, 1.0)];
    Testbed::new(&links, 60, hub_count, seed)
}

fn wait_seconds(testbed: &mut Testbed, count: u64) {
    testbed.run_for(Duration::from_secs(count), |_| {});
}

/// Starts an outage after a first packet of a TCP flow, and returns that flow's ends in one direction.
fn start_outage(testbed: &mut Testbed, is_uplink: bool) -> Ends {
    let ends = list_hosts()[0].uplink(5000, FEED_PORT);
    testbed.send_packet(true, &ends.build_segment(0, b"hello"));
    testbed.run_for(milliseconds(250), |_| {});
    testbed.send_packet(false, &ends.reverse().build_segment(1, b""));
    wait_seconds(testbed, 1);
    assert_eq!(
        [true, false].map(|side| testbed.take_packets(side).len()),
        [1, 1]
    );
    testbed.set_outage(true);
    if is_uplink { ends } else { ends.reverse() }
}

/// Ends the outage, and returns what arrives within `duration_s`.
fn end_outage(testbed: &mut Testbed, is_uplink: bool, duration_s: u64) -> Vec<Vec<u8>> {
    testbed.set_outage(false);
    wait_seconds(testbed, duration_s);
    testbed.take_packets(is_uplink)
}

#[test]
fn tcp_segments_outlast_an_outage_once_while_datagrams_expire() {
    for is_uplink in [true, false] {
        let testbed = &mut start_testbed(1, 0);
        let ends = start_outage(testbed, is_uplink);
        let segments = [5, 105, 205].map(|sequence| ends.build_segment(sequence, &[0; 100]));
        segments
            .iter()
            .for_each(|segment| testbed.send_packet(is_uplink, segment));
        let datagram = list_hosts()[0].uplink(LISTED_PORT, 5004);
        testbed.send_packet(
            is_uplink,
            &if is_uplink {
                datagram
            } else {
                datagram.reverse()
            }
            .build_udp(b"old"),
        );
        for delay_s in [1, 2, 4, 8] {
            wait_seconds(testbed, delay_s);
            testbed.send_packet(is_uplink, &ends.build_segment(5, &[0; 250]));
        }
        // This one has bytes that the tunnel does not hold.
        let longer = ends.build_segment(205, &[0; 101]);
        testbed.send_packet(is_uplink, &longer);
        assert_eq!(
            end_outage(testbed, is_uplink, 2),
            [&segments[..], &[longer]].concat()
        );
        let stats = if is_uplink {
            testbed.vehicle.get_stats()
        } else {
            testbed.hubs[0].hub.get_stats()
        };
        assert_eq!((stats.dropped.duplicate, stats.dropped.expired), (4, 1));
    }
}

#[test]
fn after_two_minutes_only_recent_retransmissions_arrive() {
    for is_uplink in [true, false] {
        let testbed = &mut start_testbed(1, 0);
        let ends = start_outage(testbed, is_uplink);
        let repeated = ends.build_segment(5, b"repeated");
        testbed.send_packet(is_uplink, &repeated);
        testbed.send_packet(is_uplink, &ends.build_segment(13, b"sent once"));
        for delay_s in [25, 26, 51] {
            wait_seconds(testbed, delay_s);
            testbed.send_packet(is_uplink, &repeated);
        }
        wait_seconds(testbed, 18);
        assert_eq!(end_outage(testbed, is_uplink, 3), [&repeated[..]; 2]);
    }
}

#[test]
fn a_reset_discards_what_an_outage_has_held() {
    for is_uplink in [true, false] {
        let testbed = &mut start_testbed(1, 0);
        let ends = start_outage(testbed, is_uplink);
        testbed.send_packet(is_uplink, &ends.build_segment(5, b"aborted request"));
        testbed.send_packet(is_uplink, &ends.build_reset(20));
        wait_seconds(testbed, 2);
        assert_eq!(end_outage(testbed, is_uplink, 3), [ends.build_reset(20)]);
    }
}

#[test]
fn a_response_precedes_its_reset_on_working_links() {
    let testbed = &mut start_testbed(1, 0);
    let ends = start_outage(testbed, false);
    let packets = [ends.build_segment(1, b"413"), ends.build_reset(4)];
    packets
        .iter()
        .for_each(|packet| testbed.send_packet(false, packet));
    assert_eq!(end_outage(testbed, false, 3), packets);
}

#[test]
fn new_connections_are_refused_in_a_long_outage_and_the_hub_stays() {
    let testbed = &mut start_testbed(2, 0);
    let ends = start_outage(testbed, true);
    testbed.send_packet(true, &ends.build_segment(5, b"sample"));
    for (delay_s, refusal_count) in [(10, 0), (10, 1)] {
        wait_seconds(testbed, delay_s);
        testbed.send_packet(true, &list_hosts()[0].uplink(6000, 80).build_syn());
        assert_eq!(testbed.take_packets(false).len(), refusal_count);
    }
    let now = testbed.pipes.network.instant();
    assert_eq!(
        testbed.vehicle.get_realtime_status(now).age,
        Duration::from_secs(20)
    );
    assert_eq!(end_outage(testbed, true, 5).len(), 2);
    assert!(testbed.vehicle.is_up(testbed.pipes.network.instant()));
    assert_eq!(testbed.vehicle.get_stats().hub_change_count, 0);
}

#[test]
fn a_silent_hub_is_left_within_the_recovery_bound() {
    for seed in 0..20 {
        let (testbed, ends) = (
            &mut start_testbed(3, seed),
            list_hosts()[0].uplink(5000, FEED_PORT),
        );
        let mut sequence = 0;
        let mut send_samples = |testbed: &mut Testbed, count| {
            for _ in 0..count {
                testbed.send_packet(true, &ends.build_segment(sequence, &[0; 200]));
                sequence += 200;
                testbed.run_for(milliseconds(20), |_| {});
            }
        };
        send_samples(testbed, 200 + u32::from(seed));
        assert_eq!(testbed.vehicle.get_stats().hub_change_count, 0);
        (testbed.hubs[0].is_paused, testbed.hubs[1].is_paused) = (true, true);
        // The sender's window is then full, so only the tunnel's own repetition can arrive.
        send_samples(testbed, 10);
        testbed.run_for(milliseconds(1090 - 200), |_| {});
        assert!(
            !testbed.hubs[2].device.take_packets().is_empty(),
            "seed {seed}"
        );
        assert_eq!(testbed.vehicle.get_stats().hub_change_count, 1);

        // The repetitions end with the first answer.
        wait_seconds(testbed, 1);
        assert!(testbed.hubs[2].device.take_packets().len() >= 2);
        testbed.hubs[0].is_paused = false;
        wait_seconds(testbed, 1);
        testbed.send_packet(false, &ends.reverse().build_segment(1, b""));
        wait_seconds(testbed, 1);
        testbed.hubs[2].device.take_packets();
        wait_seconds(testbed, 1);
        assert!(testbed.hubs[2].device.take_packets().is_empty());
    }
}

#[test]
fn a_backup_link_in_use_does_not_delay_the_change_of_the_hub() {
    let testbed = &mut start_testbed(2, 0);
    testbed.vehicle.set_rtt(milliseconds(650));
    testbed.vehicle.set_probe_rtt(milliseconds(60));
    let segment = (list_hosts()[0].uplink(5000, FEED_PORT)).build_segment(1, b"sample");
    testbed.hubs[0].is_paused = true;
    testbed.send_packet(true, &segment);
    testbed.run_for(milliseconds(1090), |_| {});
    assert!(testbed.hubs[1].device.take_packets().contains(&segment));
}

#[test]
fn a_change_of_the_hub_loses_no_datagram_if_the_first_has_only_paused() {
    for (pause_ms, is_complete) in [(1000, true), (3000, false)] {
        let (testbed, ends) = (
            &mut start_testbed(2, 0),
            list_hosts()[0].uplink(LISTED_PORT, FEED_PORT),
        );
        let mut delivered_counts = [0; 2];
        for time_ms in (0..6000).step_by(20) {
            testbed.hubs[0].is_paused = (1000..1000 + pause_ms).contains(&time_ms);
            if time_ms < 5000 {
                testbed.send_packet(true, &ends.build_udp(b"sample"));
            }
            testbed.run_for(milliseconds(20), |_| {});
            for (count, node) in delivered_counts.iter_mut().zip(&mut testbed.hubs) {
                *count += node.device.take_packets().len();
            }
        }
        assert_eq!(testbed.vehicle.get_stats().hub_change_count, 1);
        assert_eq!(
            delivered_counts.iter().sum::<usize>() == 250,
            is_complete,
            "{delivered_counts:?}"
        );
    }
}

#[test]
fn an_error_quotes_as_much_as_its_family_allows() {
    for (hosts, expected_length) in list_hosts().into_iter().zip([576, 1280]) {
        let testbed = &mut crate::direct::Testbed::without_session();
        testbed.send_downlink(&hosts.downlink(LISTED_PORT, 7).build_udp(&[0; 1400]));
        assert_eq!(testbed.hub_device.take_packets()[0].len(), expected_length);
    }
}

#[test]
fn an_unanswered_segment_is_repeated_only_if_its_answer_may_have_gone_to_another_hub() {
    for (hub_count, is_answered, is_repeated) in
        [(2, false, true), (2, true, false), (1, false, false)]
    {
        let (testbed, ends) = (
            &mut start_testbed(hub_count, 0),
            list_hosts()[0].uplink(5000, 80),
        );
        testbed.send_packet(true, &ends.build_segment(0, b"sample"));
        testbed.run_for(milliseconds(250), |_| {});
        assert_eq!(testbed.take_packets(true).len(), 1);
        if is_answered {
            testbed.send_packet(false, &ends.reverse().build_segment(1, b""));
        }
        for _ in 0..12 {
            wait_seconds(testbed, 1);
            assert_eq!(
                (1..=4).contains(&testbed.take_packets(true).len()),
                is_repeated
            );
        }
        wait_seconds(testbed, 10);
        assert!(testbed.take_packets(true).is_empty());
    }
}

#[test]
fn an_ack_that_waits_for_a_silent_hub_continues_through_the_next_one_once() {
    let testbed = &mut start_testbed(2, 0);
    let ack = list_hosts()[0]
        .uplink(5000, FEED_PORT)
        .build_segment(1, b"");
    testbed.hubs[0].is_paused = true;
    testbed.send_packet(true, &ack);
    testbed.run_for(milliseconds(700), |_| {});
    assert_eq!(testbed.hubs[1].device.take_packets(), [ack]);
    wait_seconds(testbed, 3);
    assert!(testbed.hubs[1].device.take_packets().is_empty());
}

#[test]
fn short_outages_of_all_links_do_not_change_the_hub() {
    let (testbed, ends) = (
        &mut start_testbed(2, 0),
        list_hosts()[0].uplink(5000, FEED_PORT),
    );
    for outage_ms in (300..2300).step_by(100) {
        for (is_outage, duration_ms) in [(true, outage_ms), (false, 3000)] {
            testbed.set_outage(is_outage);
            for _ in 0..duration_ms / 20 {
                testbed.send_packet(true, &ends.build_udp(&[0; 200]));
                testbed.run_for(milliseconds(20), |_| {});
            }
        }
    }
    assert_eq!(testbed.vehicle.get_stats().hub_change_count, 0);
}

#[test]
fn a_datagram_that_expires_in_an_outage_leaves_the_vehicle_reachable() {
    let (testbed, ends) = (
        &mut start_testbed(1, 0),
        list_hosts()[0].downlink(LISTED_PORT, 7),
    );
    wait_seconds(testbed, 2);
    testbed.set_outage(true);
    testbed.send_packet(false, &ends.build_udp(b"poll"));
    wait_seconds(testbed, 26);
    testbed.set_outage(false);
    wait_seconds(testbed, 5);
    testbed.send_packet(false, &ends.build_syn());
    wait_seconds(testbed, 2);
    assert_eq!(testbed.take_packets(false), [ends.build_syn()]);
}
