//! What an agent knows about the feed of its previous process.

use super::*;

fn restart_agent(testbed: &mut Testbed, signal: Signal) {
    testbed.agents[0].send_signal(signal).unwrap();
    if signal == Signal::TERM {
        assert_successful_exit(&mut testbed.agents[0]);
    }
    testbed.agents[0].start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/0/session", "plain");
}

#[test]
fn a_feed_that_a_restart_has_reset_is_late_until_it_returns() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mut testbed = start_clean_testbed(1, 1);
        let monitor = testbed.connect(0, Service::Monitor).unwrap();
        assert_delivery(&monitor.client, &monitor.server);
        for _ in 0..2 {
            restart_agent(&mut testbed, signal);
            wait_for_status(&testbed.agents[0], "/realtime/late", true);
        }
        wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "late");
        let monitor = testbed.connect(0, Service::Monitor).unwrap();
        assert_delivery(&monitor.client, &monitor.server);
        wait_for_status(&testbed.agents[0], "/realtime/late", false);
    }
}

#[test]
fn a_feed_that_its_program_has_ended_is_not_late_after_a_restart() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mut testbed = start_clean_testbed(1, 1);
        let monitor = testbed.connect(0, Service::Monitor).unwrap();
        assert_delivery(&monitor.client, &monitor.server);
        drop(monitor.client);
        assert_eq!(read_to_end(&monitor.server), b"");
        if signal == Signal::KILL {
            wait_until("the removal of the marker", || {
                find_marker(&testbed).is_none()
            });
        }
        restart_agent(&mut testbed, signal);
        std::thread::sleep(Duration::from_secs(3));
        assert_eq!(get_status(&testbed.agents[0])["realtime"]["late"], false);
    }
}

#[test]
fn a_feed_is_not_late_after_its_vehicle_was_parked() {
    let mut testbed = start_clean_testbed(1, 1);
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&monitor.client, &monitor.server);
    wait_until("a marker", || find_marker(&testbed).is_some());
    testbed.agents[0].kill();
    let stop_time = std::time::UNIX_EPOCH + Duration::from_secs(1_700_000_000);
    let marker = std::fs::File::open(find_marker(&testbed).unwrap().path()).unwrap();
    marker.set_modified(stop_time).unwrap();
    testbed.agents[0].start().unwrap();
    wait_until("the removal of the marker", || {
        find_marker(&testbed).is_none()
    });
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(get_status(&testbed.agents[0])["realtime"]["late"], false);
}

fn find_marker(testbed: &Testbed) -> Option<std::fs::DirEntry> {
    let entries = testbed.agents[0].state_directory().read_dir().unwrap();
    (entries.flatten()).find(|entry| entry.file_name().as_encoded_bytes().starts_with(b"feed-"))
}
