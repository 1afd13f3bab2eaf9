//! Short messages that a direct service's gateway has acknowledged, while the service accepts nothing.

use std::thread::sleep;

use super::closed_senders::{create_hung_service, find_active_count};
use super::*;

const MESSAGE_COUNT: u8 = 20;
const MESSAGE_LENGTH: usize = 4000;

fn send_short_messages(forward: SocketAddr) {
    for index in 0..MESSAGE_COUNT {
        (connect(forward).write_all(&[index; MESSAGE_LENGTH])).unwrap();
        sleep(Duration::from_millis(50));
    }
}

#[test]
fn they_outlast_a_refusal_beside_the_copies_of_unanswered_messages() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let forward = add_extra_forward(&mut testbed);
    let listener = create_hung_service(&mut testbed, false);
    testbed.start().unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
    let accept = || retry_interrupted(|| listener.accept()).unwrap().0;
    drop(accept());
    // These fill the forward's 4 MiB of retained copies.
    let _servers = [(); 128].map(|()| {
        connect(forward).write_all(&[0; 32 << 10]).unwrap();
        let server = accept();
        read_to_end(&server);
        server
    });
    connect(listener.local_addr().unwrap());
    send_short_messages(forward);
    wait_until("the refusal", || {
        testbed.gateways[0].read_log().contains("stream refused")
    });
    SockRef::from(&listener).listen(1024).unwrap();
    let messages = std::iter::repeat_with(|| read_to_end(&accept()));
    let indices = messages.filter_map(|message| message.first().copied());
    let mut indices = Vec::from_iter(indices.take(MESSAGE_COUNT.into()));
    indices.sort_unstable();
    assert_eq!(indices, Vec::from_iter(0..MESSAGE_COUNT));
}

#[test]
fn they_are_counted_after_the_agents_crash() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let forward = add_extra_forward(&mut testbed);
    let _listener = create_hung_service(&mut testbed, false);
    testbed.start().unwrap();
    send_short_messages(forward);
    let (node, pointer) = find_active_count(&testbed);
    wait_for_status(node, &pointer, u64::from(MESSAGE_COUNT));
    sleep(Duration::from_secs(2));
    let agent = &mut testbed.agents[0];
    agent.send_signal(Signal::KILL).unwrap();
    agent.process.as_mut().unwrap().wait_for_exit().unwrap();
    agent.start().unwrap();
    let pointer = "/forwards/4/dropped_message_count";
    wait_for_status(agent, pointer, u64::from(MESSAGE_COUNT));
}
