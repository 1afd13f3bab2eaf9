//! When a reader's wake-up may wait for the next packets.

use super::*;

/// Returns whether the events may still be deferred after `packet`.
fn receive_with_urgency_update(peer: &mut Peer, packet: &Packet) -> bool {
    let mut frames = Frames::new(&packet.payload);
    while let Some(frame) = frames.next() {
        if let Frame::Stream(frame) = frame.unwrap() {
            peer.streams.handle_frame(frame).unwrap();
            peer.streams.update_urgency(frame, frames.has_length());
        }
    }
    peer.streams.can_defer_events()
}

fn send_message(length: usize) -> (Vec<Packet>, Peer) {
    let [mut client, server] = create_peers(&TransportConfig::default());
    let id = client.open(Class::Standard);
    let data = generate_bytes(0, length);
    assert_eq!(client.streams.write(client.now, id, &data), Ok(length));
    (client.send_all(), server)
}

#[test]
fn end_of_a_message_of_any_length_is_not_deferred() {
    for length in 1..4000 {
        let (packets, mut server) = send_message(length);
        let deferrals: Vec<_> = packets
            .iter()
            .map(|packet| receive_with_urgency_update(&mut server, packet))
            .collect();
        assert_eq!(deferrals.last(), Some(&false), "length {length}");
        assert!(deferrals[0] || length < 1300, "length {length}");
    }
}

#[test]
fn packet_that_fills_the_gap_before_the_end_is_not_deferred() {
    let (packets, mut server) = send_message(2000);
    receive_with_urgency_update(&mut server, &packets[1]);
    server.take_events();
    assert!(!receive_with_urgency_update(&mut server, &packets[0]));
    assert!(server.streams.has_events());
}
