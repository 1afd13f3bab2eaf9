//! Faults that leave the feed timely, and faults that span a restart.

use super::measured_feed::{MeasuredFeed, Route, Task};
use super::*;

/// Waits until the vehicle is degraded for a reason that begins with `prefix`, and returns its rest.
fn wait_for_degradation(gateway: &Node, prefix: &str) -> String {
    let mut rest = None;
    wait_until(prefix, || {
        let vehicle = find_vehicle(gateway, "ambulance-001");
        let mut reasons = vehicle["reasons"].as_array().into_iter().flatten();
        rest = reasons.find_map(|reason| Some(reason.as_str()?.strip_prefix(prefix)?.to_owned()));
        rest.is_some() && vehicle["state"] == "degraded"
    });
    rest.unwrap()
}

#[test]
fn a_vehicle_whose_video_expires_is_degraded() {
    for has_connector in [false, true] {
        let mut testbed = create_clean_testbed(1, 1, 1);
        let service = UdpSocket::bind((testbed.ip(), 30002)).unwrap();
        let listen = format!("{}:30001", testbed.ip());
        let forward = toml! { service = "video" class = "video" udp_listen = (listen.clone()) };
        (testbed.agents[0].merge_config(toml! { forwards = [forward] })).unwrap();
        if has_connector {
            testbed.add_connectors(1).unwrap();
            testbed.add_connector_service("video").unwrap();
        }
        let config = toml! { name = "video" udp = (service.local_addr().unwrap().to_string()) };
        let host = (testbed.connectors.first_mut()).unwrap_or(&mut testbed.gateways[0]);
        host.merge_config(toml! { services = [config] }).unwrap();
        testbed.start().unwrap();
        let socket = UdpSocket::bind((testbed.ip(), 0)).unwrap();
        // This is 4.4 Mbit/s.
        let camera = Task::spawn(Duration::from_millis(20), move || {
            (0..10).for_each(|_| drop(socket.send_to(&[0; 1100], &listen)));
        });
        wait_until("a loss of about 77%", || {
            let rest = wait_for_degradation(&testbed.gateways[0], "video: ");
            let percent = rest.split_once("% of its datagrams").unwrap().0;
            (60..=95).contains(&percent.parse().unwrap())
        });
        drop(camera);
        wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    }
}

#[test]
fn a_vehicle_with_a_slow_link_is_degraded() {
    let feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    let set_rtt = |rtt_ms| {
        let config = LinkConfig::new(10_000_000, 10_000_000, Duration::from_millis(rtt_ms));
        (feed.testbed.network).update_link(0, 1, |link, now| link.set_config(now, config));
    };
    set_rtt(2800);
    let prefix = format!("{}: slow", feed.testbed.network.links[1].name);
    wait_for_degradation(&feed.testbed.gateways[0], &prefix);
    for _ in 0..100 {
        sleep(Duration::from_millis(100));
        assert_ne!(feed.get_vehicle(0)["state"], "healthy");
    }
    set_rtt(50);
    wait_for_status(&feed.testbed.gateways[0], "/vehicles/0/state", "healthy");
}

/// The feed stops for about 20 s, and its agent starts 4 s before the end.
fn check_stall_across_restart(route: Route, interrupt_feed: fn(&mut MeasuredFeed)) {
    let mut feed = MeasuredFeed::start(route, 1, |_| {});
    interrupt_feed(&mut feed);
    feed.set_outages(&Direction::BOTH);
    sleep(Duration::from_secs(16));
    feed.testbed.agents[0].start().unwrap();
    sleep(Duration::from_secs(4));
    feed.set_outages(&[]);
    feed.wait_until_healthy();
    let expected_ms = feed.take_max_age().as_millis() as u64;
    for index in 0..2 {
        feed.wait_for_vehicle(index, |vehicle| {
            let oldest = vehicle["report"]["stalls"].as_array().unwrap().last();
            let duration_ms = oldest.and_then(|stall| stall["duration_ms"].as_u64());
            duration_ms.is_some_and(|duration_ms| duration_ms.abs_diff(expected_ms) < 4000)
        });
    }
}

#[test]
fn a_stall_keeps_its_duration_if_the_agent_restarts_in_an_outage() {
    check_stall_across_restart(Route::CONNECTOR_TCP, |_| {});
}

#[test]
fn a_stall_includes_the_time_after_a_crash_of_the_agent() {
    check_stall_across_restart(Route::new(true, false), |feed| {
        feed.testbed.agents[0].kill()
    });
}

#[test]
fn a_stall_includes_the_time_after_a_stop_of_the_agent() {
    check_stall_across_restart(Route::DIRECT_TCP, |feed| {
        stop_node(&mut feed.testbed.agents[0])
    });
}

#[test]
fn a_feed_that_its_service_reads_after_two_connector_restarts_is_not_late() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    for delay_s in [0, 9] {
        sleep(Duration::from_secs(delay_s));
        feed.testbed.connectors[0].start().unwrap();
    }
    let agent = &feed.testbed.agents[0];
    let (start, mut read_time) = (Instant::now(), Instant::now());
    while start.elapsed() < Duration::from_secs(12) {
        let text = run_successfully(&mut agent.create_command("status"));
        let line = text
            .lines()
            .find(|line| line.starts_with("Realtime"))
            .unwrap();
        let age_ms: u64 = line.split(' ').find_map(|word| word.parse().ok()).unwrap();
        assert!(age_ms >= 1000 || !line.contains("past the bound"), "{line}");
        if age_ms >= 1000 || !line.contains("service reading") {
            read_time = Instant::now();
        }
        let is_stale = read_time.elapsed() > Duration::from_secs(4) && line.contains("late");
        assert!(!is_stale, "{line}");
        sleep(Duration::from_millis(100));
    }
    feed.wait_until_healthy();
}
