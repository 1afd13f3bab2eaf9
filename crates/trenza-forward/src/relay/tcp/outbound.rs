//! The direction from a program's socket to its stream (journal/tcp-relay-states.md).
//!
//! Invariant: the bytes that the relay's kernel has acknowledged are delivered unless the program
//! has aborted them. A reset is an abort only if nothing else explains it. The reset of a
//! response follows its last byte, however long that takes. Any other unexplained reset ends the
//! direction within a bounded time of the peer's last answer.
//!
//! | How the program ends | What the other program gets |
//! | --- | --- |
//! | It resets its connection | A reset, and none of the bytes that have not left. After a client's shutdown, that can take 4 s |
//! | It is a service on this host, and closes with unread input | Its bytes and then a reset, also through an outage |
//! | Any other program that had been sent bytes resets within 1 s of its last byte | Its bytes and then a reset, unless the other relay does not answer for 3 s. Those of a client without a shutdown have 40 ms to leave |
//! | It has closed, and its port is reused or the other writes | Every byte and the end of file, and a reset only after a write |

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

/// The least time from a reset that may be no abort to the reset of the stream. It allows for one
/// transmission, and for Linux to repeat a SYN that has hit an old connection.
const MIN_RESET_DELAY: Duration = Duration::from_millis(40);
/// A reset that may cancel a message is a close with unread input only if the relay sees it this
/// soon after the last byte. After a longer pause, the program may have repeated the message elsewhere.
const MAX_CLOSE_DELAY: Duration = Duration::from_secs(1);
/// A half-closed message is given up after this time without progress or an answer. It covers the
/// failure of a link beside one with an RTT of 650 ms.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that answers this often without taking a byte has a program that does not read, and
/// must get the reset all the same.
const MAX_STALLED_ANSWER_COUNT: u8 = 12;
/// The longest wait for a repeated SYN. The initial RTO is 1 s, or 3 s in older stacks (RFC 6298 section 2.1).
const REUSE_TIMEOUT: Duration = Duration::from_secs(4);
/// A segment that no reset has followed for this long was no SYN that a later reset belongs to.
/// After this initial RTO, a client repeats its SYN, which is one more segment.
pub const SEGMENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Which program is at the other end of the socket.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// It has connected to the relay.
    Client,
    /// The relay has connected to it.
    Service,
}

/// What the kernel shows of a socket that has been reset.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reset {
    /// Whether a FIN came before the reset.
    pub has_fin: bool,
    /// Whether a segment of the relay was unacknowledged. A closed socket answers one with a reset.
    pub has_segment_in_flight: bool,
    /// Whether each side has sent data, which a close with unread input after a message requires.
    pub has_exchanged_data: bool,
    /// Whether the program is a service on this host, and was not seen to have read its input.
    pub may_have_unread_input: bool,
    /// The time since the arrival of the program's last byte.
    pub data_age: Duration,
    /// The time since the arrival of the program's last segment with an ACK, such as its FIN.
    pub ack_age: Duration,
    /// The received segments that may be a SYN, and the reset.
    pub segment_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    /// The socket has not been reset.
    Open,
    /// The program had closed before the reset. All of its bytes and their end are delivered.
    Closed,
    /// The program may have closed with unread input. Its bytes are forwarded until `deadline`, if any.
    Flushing {
        deadline: Option<Instant>,
        /// The peer's answers since the last progress.
        stalled_answer_count: u8,
        end_time: Instant,
    },
    /// Nothing more is forwarded. The reset is an abort unless the port is reused before `end_time`.
    Holding {
        end_time: Instant,
    },
    Aborted,
}

pub struct Outbound {
    role: Role,
    state: State,
    /// The received segments that are known to be no SYN, if the relay saw the FIN before any reset.
    known_segment_count: Option<u32>,
    /// The latest count of received segments, and when it was first seen.
    latest_segment_count: Option<(u32, Instant)>,
    has_fin_before_reset: bool,
    /// Whether the reset was the first segment after the known ones, so that no SYN can have caused it.
    is_reset_unprompted: bool,
    is_port_reused: bool,
    is_delivered: bool,
    /// The latest argument of `handle_backlog`.
    backlog_length: u64,
}

impl Outbound {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            state: State::Open,
            known_segment_count: None,
            latest_segment_count: None,
            has_fin_before_reset: false,
            is_reset_unprompted: false,
            is_port_reused: false,
            is_delivered: false,
            backlog_length: 0,
        }
    }

    pub fn state(&self) -> State {
        self.state
    }

    /// Whether bytes or their end may go from the socket to the stream.
    pub fn may_forward(&self) -> bool {
        !matches!(self.state, State::Holding { .. } | State::Aborted)
    }

    pub fn is_delivered(&self) -> bool {
        self.is_delivered
    }

    /// When to call [`handle_timeout`](Self::handle_timeout).
    pub fn get_timeout(&self) -> Option<Instant> {
        match self.state {
            State::Flushing { deadline, .. } => deadline,
            State::Holding { end_time } => Some(end_time),
            _ => None,
        }
    }

    /// The socket has a FIN and no reset, and has received `segment_count` segments that may be a SYN.
    /// Repeated calls rule out those that no reset has followed.
    pub fn handle_segment_count(&mut self, now: Instant, segment_count: u32) {
        self.known_segment_count.get_or_insert(segment_count);
        match self.latest_segment_count {
            Some((count, time)) if count == segment_count => {
                if now - time >= SEGMENT_CHECK_INTERVAL {
                    self.known_segment_count = Some(count);
                }
            }
            _ => self.latest_segment_count = Some((segment_count, now)),
        }
    }

    /// Only the first call has an effect.
    pub fn handle_reset(&mut self, now: Instant, reset: &Reset) {
        if self.state != State::Open {
            return;
        }
        self.has_fin_before_reset = reset.has_fin;
        self.is_reset_unprompted =
            self.known_segment_count == Some(reset.segment_count.wrapping_sub(1));
        self.is_port_reused &= !self.is_reset_unprompted;
        let end_time = now + self.compute_reuse_timeout(reset);
        // Without a FIN, the peer's program sees no clean end, however late these bytes arrive.
        let is_response = reset.may_have_unread_input && !reset.has_fin;
        self.state = if reset.has_fin && (self.is_port_reused || reset.has_segment_in_flight) {
            State::Closed
        } else if reset.has_exchanged_data
            && (is_response || reset.data_age < MAX_CLOSE_DELAY)
            && !self.is_delivered
        {
            let timeout = match self.waits_for_delivery() {
                true => FLUSH_TIMEOUT,
                false => MIN_RESET_DELAY.saturating_sub(reset.data_age),
            };
            State::Flushing {
                deadline: (!is_response).then_some(now + timeout),
                stalled_answer_count: 0,
                end_time: end_time.max(now + timeout.min(MIN_RESET_DELAY)),
            }
        } else {
            State::Holding { end_time }
        };
        self.handle_timeout(now);
    }

    /// A new connection has come from the program's address and port, so its socket is gone. This
    /// may precede or follow the reset that the new connection's SYN has caused.
    pub fn handle_port_reuse(&mut self) {
        self.is_port_reused = true;
        if self.has_fin_before_reset && !self.is_reset_unprompted && self.state != State::Aborted {
            self.state = State::Closed;
        }
    }

    /// Whether bytes precede a reset, so that the caller pings the stream's peer.
    pub fn needs_answers(&self) -> bool {
        self.waits_for_delivery() && matches!(self.state, State::Flushing { .. })
    }

    /// The stream has taken more bytes, or its peer has acknowledged more.
    pub fn handle_progress(&mut self, now: Instant) {
        self.extend_flush(now, |_| 0);
    }

    /// The stream's peer lacks `length` of the forwarded bytes.
    pub fn handle_backlog(&mut self, now: Instant, length: u64) {
        if length < std::mem::replace(&mut self.backlog_length, length) {
            self.handle_progress(now);
        }
    }

    /// The stream's peer has answered a ping. An outage has no answers, so it ends no response.
    pub fn handle_answer(&mut self, now: Instant) {
        self.extend_flush(now, |count| count + 1);
    }

    /// No working link may carry the bytes, so the answers so far do not show a program that does not read.
    pub fn handle_barred_class(&mut self) {
        if let State::Flushing {
            deadline: None,
            stalled_answer_count,
            ..
        } = &mut self.state
        {
            *stalled_answer_count = 0;
        }
    }

    fn extend_flush(&mut self, now: Instant, update_count: impl FnOnce(u8) -> u8) {
        if self.needs_answers()
            && let State::Flushing {
                deadline,
                stalled_answer_count,
                end_time,
            } = self.state
        {
            self.state = match update_count(stalled_answer_count) {
                MAX_STALLED_ANSWER_COUNT.. => State::Holding { end_time },
                stalled_answer_count => State::Flushing {
                    deadline: deadline.map(|_| now + FLUSH_TIMEOUT),
                    stalled_answer_count,
                    end_time,
                },
            };
        }
    }

    /// The stream's peer has acknowledged all that the program has sent.
    pub fn handle_delivery(&mut self) {
        self.is_delivered = true;
        if let State::Flushing { end_time, .. } = self.state {
            self.state = State::Holding { end_time };
        }
    }

    /// The program's bytes start again on another stream.
    pub fn handle_restart(&mut self) {
        self.is_delivered = false;
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while self.get_timeout().is_some_and(|time| time <= now) {
            self.state = match self.state {
                State::Flushing { end_time, .. } => State::Holding { end_time },
                _ => State::Aborted,
            };
        }
    }

    /// A client's reset without a FIN is how it cancels a request, which must not leave much later.
    fn waits_for_delivery(&self) -> bool {
        self.role == Role::Service || self.has_fin_before_reset
    }

    /// A SYN from a reused port gets a challenge ACK (RFC 5961 section 4.2). Its sender answers with
    /// a reset, and then repeats the SYN. A reset that directly follows the FIN had no such SYN.
    fn compute_reuse_timeout(&self, reset: &Reset) -> Duration {
        let may_follow_syn = match self.known_segment_count {
            Some(_) => !self.is_reset_unprompted,
            None => reset.ack_age >= MIN_RESET_DELAY,
        };
        match self.role == Role::Client && reset.has_fin {
            true if may_follow_syn => REUSE_TIMEOUT,
            true => MIN_RESET_DELAY,
            false => Duration::ZERO,
        }
    }
}
