//! When an endpoint asks to be called.

use std::time::Duration;

use trenza_proto::{Class, Direction};

use crate::network::{Setup, build_link, milliseconds};

#[test]
fn acknowledged_packet_causes_no_wake_up_on_a_client() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Standard);
    network.run_for(Duration::from_secs(10));
    let mut connection = network.borrow_client(pair.client);
    let id = connection.open_stream(Direction::Unidirectional).unwrap();
    assert_eq!(connection.write(id, &[7; 200]), Ok(200));
    // The RTT and the acknowledgment delay. The packet would be overdue a few milliseconds later.
    network.run_for(milliseconds(30 + 25 + 2));
    let connection = network.borrow_client(pair.client);
    assert_eq!(connection.acknowledged_offset(id), Some(200));
    let wait = network.client.next_timeout().unwrap() - network.instant();
    assert!(wait > milliseconds(300), "{wait:?}");
}
