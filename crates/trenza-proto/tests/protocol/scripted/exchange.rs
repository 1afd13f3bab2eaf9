//! Carries datagrams between the endpoint and the scripted peers, and advances virtual time.

use std::time::Duration;

use trenza_proto::wire::{ConnectionId, Frame, Header, parse_packet, write_version_negotiation};
use trenza_proto::{Event, FourTuple, Instant, Side};

use super::peer::{PEER_ID_LENGTH, parse_id};
use super::{RTT, Session, encode_ack, encode_frames};

const MAX_STEP_COUNT: usize = 100_000;

/// The traffic of one route, as the endpoint sees it.
#[derive(Debug, Default)]
pub struct Account {
    received_bytes: usize,
    pub sent_bytes: usize,
    is_validated: bool,
}

impl Session {
    /// Gives the endpoint a datagram now, and collects its output.
    pub fn deliver(&mut self, route: FourTuple, datagram: &[u8]) {
        self.deliver_in_batch(route, datagram);
        self.flush_output();
    }

    /// Gives the endpoint a datagram, but no chance to send.
    pub fn deliver_in_batch(&mut self, route: FourTuple, datagram: &[u8]) {
        self.accounts.entry(route).or_default().received_bytes += datagram.len();
        self.endpoint
            .handle_datagram(self.now, route, &mut datagram.to_vec());
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        for _ in 0..MAX_STEP_COUNT {
            self.endpoint.handle_timeout(self.now);
            self.flush_output();
            while let Some((_, route, datagram)) =
                self.replies.pop_front_if(|(time, ..)| *time <= self.now)
            {
                self.deliver(route, &datagram);
            }
            if self.now == end {
                return;
            }
            let reply_time = self.replies.front().map(|(time, ..)| *time);
            let times = reply_time.into_iter().chain(self.endpoint.next_timeout());
            self.now = times.fold(end, Instant::min).max(self.now);
        }
        panic!("the endpoint's timer fired {MAX_STEP_COUNT} times in {duration:?}");
    }

    fn flush_output(&mut self) {
        let mut buffer = [0; 4 * 1500];
        for step in 0.. {
            assert!(step < MAX_STEP_COUNT, "the endpoint transmits endlessly");
            let Some(transmit) = self.endpoint.poll_transmit(self.now, &mut buffer, 4) else {
                break;
            };
            for datagram in buffer[..transmit.length].chunks_mut(transmit.segment_size) {
                self.receive_datagram(transmit.route, datagram);
            }
        }
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Accepted(handle)
                | Event::Connected {
                    connection: handle, ..
                } => {
                    self.handles.insert(self.selected, handle);
                }
                Event::Connection(_, event) => self.events.push(event),
                _ => {}
            }
        }
    }

    fn receive_datagram(&mut self, route: FourTuple, mut datagram: &mut [u8]) {
        let account = self.accounts.entry(route).or_default();
        account.sent_bytes += datagram.len();
        let is_exempt = account.is_validated || self.side == Side::Client;
        assert!(
            is_exempt || account.sent_bytes <= 3 * account.received_bytes,
            "{route:?}: {account:?}"
        );
        while let Some(parsed) = parse_packet(datagram, PEER_ID_LENGTH) {
            let (packet, rest) = datagram.split_at_mut(parsed.length);
            datagram = rest;
            match parsed.header {
                Header::Short { destination } => self.receive_short(route, &destination, packet),
                _ if !self.reachable.contains(&route) => {}
                Header::UnknownVersion {
                    destination,
                    source,
                } => {
                    let mut reply = vec![0; 100];
                    let length = write_version_negotiation(
                        &mut reply,
                        &packet[destination],
                        &packet[source],
                        0,
                    );
                    reply.truncate(length);
                    self.replies.push_back((self.now + RTT, route, reply));
                }
                Header::Initial {
                    destination,
                    source,
                    ..
                }
                | Header::Handshake {
                    destination,
                    source,
                } => {
                    if self.side == Side::Client && self.selected == self.peers.len() {
                        self.create_server(destination, source);
                    }
                    let peer = &mut self.peers[self.selected];
                    let was_handshaking = peer.is_handshaking();
                    peer.open_long(&parsed, packet);
                    let mut replies = peer.drain_handshake();
                    if was_handshaking && !peer.is_handshaking() {
                        self.accounts.entry(route).or_default().is_validated = true;
                        if self.side == Side::Client {
                            replies.push(self.seal(0, &[Frame::HandshakeDone]));
                        } else if self.parameters.fleet_extension {
                            replies.push(self.seal(0, &[Frame::Instance(0)]));
                        }
                    }
                    self.replies.extend(
                        replies
                            .into_iter()
                            .map(|reply| (self.now + RTT, route, reply)),
                    );
                }
                _ => {}
            }
        }
    }

    /// Logs a packet. A reachable peer acknowledges it and answers its challenges.
    fn receive_short(&mut self, route: FourTuple, destination: &ConnectionId, packet: &mut [u8]) {
        let Some(peer) = self.peers.get_mut(parse_id(destination).0) else {
            return;
        };
        let Some(received) = peer.open_short(self.now, route, destination, packet) else {
            return;
        };
        if self.reachable.contains(&route)
            && received.frames().any(|frame| frame.is_ack_eliciting())
        {
            let mut payload = encode_ack(received.path, received.number..received.number + 1);
            if !self.is_acknowledging {
                payload = vec![0; 4];
            }
            for frame in received.frames() {
                if let Frame::PathChallenge(data) = frame {
                    payload.extend(encode_frames(&[Frame::PathResponse(data)]));
                    self.accounts.entry(route).or_default().is_validated = true;
                }
            }
            let reply = peer.seal_short(received.path, &payload);
            self.replies
                .extend(reply.map(|reply| (self.now + RTT, route, reply)));
        }
        self.received
            .extend((peer.index == self.selected).then_some(received));
    }
}
