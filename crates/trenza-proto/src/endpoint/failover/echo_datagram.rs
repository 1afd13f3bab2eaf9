//! Echo requests and replies, which need no connection.
//!
//! Invariant: a gateway replies no sooner than it would answer a feed. A client dials a gateway that replies while
//! its connected ones are silent, so a reply that passed the feed queue would add handshakes to an overload.

use std::time::Duration;

use crate::FourTuple;
use crate::endpoint::{Core, Endpoint, Role};
use crate::wire::{ECHO_PREFIX, build_echo_reply, build_echo_request};

/// A client without any gateway needs even an overloaded one, and ignores replies that take over 2 s.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

pub(super) type Nonce = [u8; 8];

impl Core {
    pub(in crate::endpoint) fn send_echo_request(&mut self, route: FourTuple, nonce: &Nonce) {
        self.send_echo(route, &build_echo_request(nonce));
    }

    fn send_echo_reply(&mut self, route: FourTuple, nonce: &Nonce) {
        let datagram = build_echo_reply(nonce);
        match self
            .context
            .overload
            .get_extra_feed_delay()
            .min(MAX_REPLY_DELAY)
        {
            Duration::ZERO => self.send_echo(route, &datagram),
            delay => (self.responses).push_delayed(self.context.now + delay, route, datagram),
        }
    }

    fn send_echo(&mut self, route: FourTuple, datagram: &[u8]) {
        self.responses.push(route, |buffer| {
            buffer[..datagram.len()].copy_from_slice(datagram);
            datagram.len()
        });
    }
}

impl Endpoint {
    /// Returns whether `datagram` is an echo request or reply.
    pub(in crate::endpoint) fn handle_echo(&mut self, route: FourTuple, datagram: &[u8]) -> bool {
        let fields = datagram.strip_prefix(ECHO_PREFIX);
        let Some((nonce, padding)) = fields.and_then(<[u8]>::split_first_chunk) else {
            return false;
        };
        let now = self.core.context.now;
        match (&mut self.role, padding) {
            (Role::Client(client), []) => {
                if client.dials.absences.handle_echo_reply(route, nonce) {
                    client.dials.retry_periodic(now);
                    client.request_advance();
                } else if !self.core.accept_probe_answer(route, nonce, false) {
                    client.handle_echo_reply(now, route, nonce);
                }
            }
            (Role::Server(_), [_]) if self.core.context.load.admit_response(now) => {
                self.core.send_echo_reply(route, nonce)
            }
            _ => return false,
        }
        true
    }
}
