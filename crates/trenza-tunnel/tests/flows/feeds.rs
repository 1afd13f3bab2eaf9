//! What a vehicle reports about the services of its `Realtime` flows.

use std::time::Duration;

use trenza_tunnel::ServiceFault;

use crate::direct::Testbed;
use crate::packets::*;

/// Returns the fault and the age in seconds after `duration_s`.
fn observe_feed(testbed: &mut Testbed, duration_s: u64) -> (Option<ServiceFault>, u64) {
    for _ in 0..10 * duration_s {
        testbed.advance(Duration::from_millis(100));
        testbed.deliver();
    }
    let status = testbed.vehicle.get_realtime_status(testbed.now);
    (status.fault.map(|(_, fault)| fault), status.age.as_secs())
}

fn acknowledge_bytes(testbed: &mut Testbed, ends: Ends, number: u32, window: u16) {
    let builder = ends
        .reverse()
        .start_ip()
        .tcp(ends.1.port(), ends.0.port(), 1, window);
    testbed.send_downlink(&finish_tcp(builder.ack(number), &[]));
}

/// The next sequence number is 2.
fn open_feed(testbed: &mut Testbed, ends: Ends) {
    testbed.send_uplink(&ends.build_syn());
    testbed.send_downlink(&finish_tcp(ends.reverse().start_tcp(0).syn().ack(1), &[]));
    testbed.send_uplink(&ends.build_segment(1, b"x"));
    acknowledge_bytes(testbed, ends, 2, 1000);
}

#[test]
fn a_feed_is_late_from_its_reset_until_a_connection_succeeds() {
    for hosts in list_hosts() {
        let testbed = &mut Testbed::new();
        open_feed(testbed, hosts.uplink(5000, FEED_PORT));
        assert_eq!(observe_feed(testbed, 3), (None, 0));
        for (port, age_s) in [(5000, 10), (5001, 20)] {
            let ends = hosts.uplink(port, FEED_PORT);
            if port > 5000 {
                testbed.send_uplink(&ends.build_syn());
            }
            testbed.send_downlink(&ends.reverse().build_reset(1));
            assert_eq!(
                observe_feed(testbed, 10),
                (Some(ServiceFault::Refused), age_s)
            );
        }
        open_feed(testbed, hosts.uplink(5002, FEED_PORT));
        assert_eq!(observe_feed(testbed, 1), (None, 0));
    }
}

#[test]
fn a_reset_after_the_response_or_of_another_class_is_no_fault() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let (answered, other) = (hosts.uplink(5000, FEED_PORT), hosts.uplink(5000, 80));
    for ends in [answered, other] {
        open_feed(testbed, ends);
    }
    testbed.send_downlink(&answered.reverse().build_segment(1, b"response"));
    for ends in [answered, other] {
        testbed.send_downlink(&ends.reverse().build_reset(9));
    }
    assert_eq!(observe_feed(testbed, 3), (None, 0));
}

#[test]
fn a_feed_is_late_while_its_service_acknowledges_nothing_or_closes_its_window() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(5000, FEED_PORT));
    open_feed(testbed, ends);
    testbed.send_uplink(&ends.build_segment(2, b"x"));
    assert_eq!(observe_feed(testbed, 7), (Some(ServiceFault::Silent), 7));
    acknowledge_bytes(testbed, ends, 3, 0);
    assert_eq!(observe_feed(testbed, 5), (Some(ServiceFault::Blocked), 5));
    acknowledge_bytes(testbed, ends, 3, 1000);
    assert_eq!(observe_feed(testbed, 2), (None, 0));
    // The evidence of a device that has gone expires.
    testbed.send_uplink(&ends.build_segment(3, b"x"));
    assert_eq!(observe_feed(testbed, 16), (None, 0));
}

#[test]
fn a_udp_feed_is_late_while_icmp_errors_answer_it() {
    for hosts in list_hosts() {
        let (testbed, ends) = (&mut Testbed::new(), hosts.uplink(5000, FEED_PORT));
        let datagram = ends.build_udp(b"sample");
        for second in 0..15 {
            testbed.send_uplink(&datagram);
            if second < 5 {
                testbed.send_downlink(&ends.reverse().build_icmp([3, 1], &datagram));
            }
            let (fault, _) = observe_feed(testbed, 1);
            assert_eq!(
                fault,
                (second < 8).then_some(ServiceFault::Refused),
                "second {second}"
            );
        }
    }
}

#[test]
fn the_backend_may_reset_or_abandon_a_connection_that_it_has_opened() {
    let (testbed, ends) = (
        &mut Testbed::new(),
        list_hosts()[0].uplink(LISTED_PORT, FEED_PORT),
    );
    testbed.send_downlink(&ends.reverse().build_syn());
    testbed.send_uplink(&finish_tcp(ends.start_tcp(0).syn().ack(1), &[]));
    assert_eq!(observe_feed(testbed, 3), (None, 0));
    testbed.send_uplink(&ends.build_segment(1, b"answer"));
    testbed.send_downlink(&ends.reverse().build_reset(1));
    assert_eq!(observe_feed(testbed, 3), (None, 0));
}

#[test]
fn a_connection_that_a_later_one_has_replaced_is_no_fault() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let first = hosts.uplink(5000, FEED_PORT);
    open_feed(testbed, first);
    testbed.send_uplink(&first.build_segment(2, b"x"));
    assert_eq!(observe_feed(testbed, 3), (Some(ServiceFault::Silent), 3));
    open_feed(testbed, hosts.uplink(5001, FEED_PORT));
    testbed.send_uplink(&first.build_segment(2, b"x"));
    assert_eq!(observe_feed(testbed, 3), (None, 0));
}

#[test]
fn a_reset_after_the_services_close_is_no_fault() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(5000, FEED_PORT));
    open_feed(testbed, ends);
    testbed.send_downlink(&finish_tcp(ends.reverse().start_tcp(1).fin().ack(2), &[]));
    testbed.send_uplink(&ends.build_segment(2, b"close_notify"));
    testbed.send_downlink(&ends.reverse().build_reset(2));
    assert_eq!(observe_feed(testbed, 3), (None, 0));
}
