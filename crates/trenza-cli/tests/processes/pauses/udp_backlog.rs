//! A pause or a suspend of a process that holds a backlog of datagrams.

use std::os::unix::fs::FileExt;

use trenza_emulator::Direction;

use super::*;

#[test]
fn a_backlog_whose_deadline_passes_during_a_pause_of_its_receiver_is_dropped() {
    for start_flow in [start_udp_flow, start_resumable_udp_flow] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let (client, service) = start_flow(&mut testbed, Some(4000));
        service.set_nonblocking(true).unwrap();
        let count_old_datagrams = || {
            let mut buffer = [0; 8];
            let read_datagram = || service.recv(&mut buffer).ok().map(|_| buffer[0]);
            Vec::from_iter(std::iter::from_fn(read_datagram).filter(|byte| *byte == b'o')).len()
        };
        testbed.network.set_outage(0, 0, &Direction::BOTH);
        // Delivering these takes 0.5 s.
        for _ in 0..35 {
            client.send(b"old").unwrap();
            sleep(Duration::from_millis(60));
        }
        testbed.network.set_outage(0, 0, &[]);
        wait_until("the start of the backlog", || {
            client.send(b"old").unwrap();
            count_old_datagrams() > 0
        });
        // The acknowledgment has to precede the pause.
        sleep(Duration::from_millis(100));
        let receiver = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        pause_node(receiver);
        count_old_datagrams();
        sleep(Duration::from_secs(5));

        receiver.send_signal(Signal::CONT).unwrap();
        let mut old_count = 0;
        wait_until("a new datagram", || {
            client.send(b"new").unwrap();
            let mut buffer = [0; 8];
            let _ = service.recv(&mut buffer);
            old_count += usize::from(buffer[0] == b'o');
            buffer[0] == b'n'
        });
        // One write may have begun.
        assert!(old_count <= 1, "{old_count} expired datagrams");
    }
}

#[test]
fn a_plain_flow_drops_the_datagrams_that_expire_during_a_suspend_of_their_sender() {
    assert_expiry_in_suspend(start_udp_flow);
}

#[test]
fn a_resumable_flow_drops_the_datagrams_that_expire_during_a_suspend_of_their_sender() {
    assert_expiry_in_suspend(start_resumable_udp_flow);
}

fn assert_expiry_in_suspend(start_flow: fn(&mut Testbed, Option<u32>) -> (UdpSocket, UdpSocket)) {
    const SUSPEND_DURATION: Duration = Duration::from_secs(10);
    let mut testbed = create_clean_testbed(1, 1, 200);
    let (client, service) = start_flow(&mut testbed, Some(8000));
    let [source, library, offset_path] =
        ["clock.c", "clock.so", "clock_offset"].map(|name| testbed.directory().join(name));
    std::fs::write(&source, include_str!("stopped_clock.c")).unwrap();
    run_successfully(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source]),
    );
    let offset_file = std::fs::File::create(&offset_path).unwrap();
    offset_file.set_len(8).unwrap();
    let agent = &mut testbed.agents[0];
    agent.kill();
    let mut command = agent.create_command("agent");
    command.envs([("LD_PRELOAD", library), ("CLOCK_OFFSET_PATH", offset_path)]);
    agent.process = Some(agent.spawn_logged(&mut command).unwrap());
    wait_until("the agent's start", || {
        let output = agent.create_command("status").output().unwrap();
        output.status.success()
    });
    wait_for_status(agent, "/forwards/4/state", "connected");
    assert_next_datagram(&client, &service, "before");

    testbed.network.set_outage(0, 0, &Direction::BOTH);
    client.send(b"old").unwrap();
    let agent = &testbed.agents[0];
    wait_for_status(agent, "/forwards/4/sent_bytes", "beforeold".len());
    pause_node(agent);
    sleep(SUSPEND_DURATION);
    let offset_ns = SUSPEND_DURATION.as_nanos() as i64;
    offset_file
        .write_all_at(&offset_ns.to_ne_bytes(), 0)
        .unwrap();
    agent.send_signal(Signal::CONT).unwrap();
    sleep(Duration::from_secs(3));
    testbed.network.set_outage(0, 0, &[]);
    wait_for_status(&testbed.agents[0], "/links/0/state", "healthy");
    assert_next_datagram(&client, &service, "new");
}

#[test]
fn a_pause_shorter_than_the_deadline_makes_no_plain_datagram_late() {
    assert_deadline_after_short_pause(start_udp_flow);
}

#[test]
fn a_pause_shorter_than_the_deadline_makes_no_resumable_datagram_late() {
    assert_deadline_after_short_pause(start_resumable_udp_flow);
}

/// The backlog spans 5 s, and takes 1.25 s to deliver. Its receiver is paused for 6 s meanwhile.
fn assert_deadline_after_short_pause(
    start_flow: fn(&mut Testbed, Option<u32>) -> (UdpSocket, UdpSocket),
) {
    const DEADLINE: Duration = Duration::from_secs(8);
    let mut testbed = create_clean_testbed(1, 1, 200);
    let (client, service) = start_flow(&mut testbed, Some(DEADLINE.as_millis() as u32));
    let mut send_times = Vec::new();
    let mut send_datagram = || {
        client.send(&[send_times.len() as u8]).unwrap();
        send_times.push(std::time::Instant::now());
    };
    testbed.network.set_outage(0, 0, &Direction::BOTH);
    for _ in 0..250 {
        send_datagram();
        sleep(Duration::from_millis(20));
    }
    testbed.network.set_outage(0, 0, &[]);
    let mut buffer = [0; 8];
    retry_interrupted(|| service.recv(&mut buffer)).unwrap();
    // The receiver cannot know for how long the newest one has waited for the link's return.
    let max_age = DEADLINE + send_times.last().unwrap().elapsed() + Duration::from_secs(1);
    // The acknowledgment has to precede the pause.
    sleep(Duration::from_millis(300));
    let receiver = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
    pause_node(receiver);
    service.set_nonblocking(true).unwrap();
    while service.recv(&mut buffer).is_ok() {}
    sleep(Duration::from_secs(6));

    let resume_time = std::time::Instant::now();
    receiver.send_signal(Signal::CONT).unwrap();
    let mut late_count = 0;
    wait_until("a new datagram", || {
        client.send(b"new").unwrap();
        let mut ages = std::iter::from_fn(|| match service.recv(&mut buffer).ok()? {
            1 => Some(Some(resume_time - send_times[usize::from(buffer[0])])),
            _ => Some(None),
        });
        ages.any(|age| {
            late_count += usize::from(age > Some(max_age));
            age.is_none()
        })
    });
    // One write may have begun.
    assert!(late_count <= 1, "{late_count} late datagrams");
}
