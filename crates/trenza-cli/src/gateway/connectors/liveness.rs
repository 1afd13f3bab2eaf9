//! What packets, ICMP errors and a TCP connection say about the process at a connector's address.
//!
//! Invariant: unauthenticated signals, which anyone on the path can send, never end a process that is
//! heard, and a pause of the gateway is no silence (journal/connector-failover.md).

use std::time::Duration;

/// How often [`Liveness::advance`] is called.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Two heartbeats in a row can be lost without an effect.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(300);
/// An ICMP error alone needs a longer silence. A connector whose heartbeats are not acknowledged
/// probes only every 200 ms, for 2 s.
const ICMP_THRESHOLD: Duration = Duration::from_millis(500);
/// After an outage, a live process is heard within this time. It covers a dial that times out and the
/// delay before the next.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(3);

/// The gateway's TCP connection to the connector's `liveness_port`.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum SocketState {
    /// The connector has no such port, or a firewall blocks it.
    #[default]
    Absent,
    Open,
    /// By a FIN, which an upgrade in place sends too.
    Closed,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Verdict {
    /// The process has crashed, or a filter rejects this gateway's packets and drops the answers.
    PortClosed,
    Ended,
}

#[derive(Default)]
pub struct Liveness {
    pub socket: SocketState,
    /// The time since the connection last worked in both directions.
    silence: Duration,
    /// The time since the last authenticated packet.
    idle_time: Duration,
    /// Whether the latest probe since that packet has drawn an ICMP port unreachable.
    is_port_closed: bool,
    /// Whether a packet has followed such an error during this silence.
    has_false_errors: bool,
    recovery_time: Duration,
}

impl Liveness {
    /// `has_packet` is whether one has arrived in the `elapsed` time, and `is_stalled` whether the
    /// gateway's own packets are unacknowledged.
    pub fn advance(&mut self, elapsed: Duration, has_packet: bool, is_stalled: bool) {
        // After a pause of this process, the packets still wait in its socket.
        let elapsed = elapsed.min(2 * TICK_INTERVAL);
        self.silence += elapsed;
        self.idle_time += elapsed;
        self.recovery_time = self.recovery_time.saturating_sub(elapsed);
        if has_packet {
            self.idle_time = Duration::ZERO;
            self.has_false_errors |= std::mem::take(&mut self.is_port_closed);
            if !is_stalled {
                if self.is_silent() {
                    // Retries back off, so their interval is at most the outage's length.
                    let duration = self.silence.min(MAX_RECOVERY_TIME);
                    self.recovery_time = self.recovery_time.max(duration);
                }
                (self.silence, self.has_false_errors) = (Duration::ZERO, false);
            }
        }
    }

    pub fn silence(&self) -> Duration {
        self.silence
    }

    /// How much longer other addresses may stay silent from an outage that has ended at this one.
    pub fn recovery_time(&self) -> Duration {
        self.recovery_time
    }

    pub fn is_silent(&self) -> bool {
        self.silence >= SILENCE_THRESHOLD
    }

    pub fn record_probe(&mut self, is_port_closed: bool) {
        self.is_port_closed = is_port_closed;
    }

    pub fn get_verdict(&self) -> Option<Verdict> {
        let verdict = match self.socket {
            SocketState::Closed if self.idle_time >= SILENCE_THRESHOLD => Verdict::Ended,
            SocketState::Absent if self.idle_time >= ICMP_THRESHOLD && !self.has_false_errors => {
                Verdict::PortClosed
            }
            _ => return None,
        };
        self.is_port_closed.then_some(verdict)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Runs a silence in which the port is closed, and returns the verdict and its time in ms.
    fn run_silence(mut liveness: Liveness) -> Option<(Verdict, u128)> {
        (1..200).find_map(|tick_count| {
            liveness.advance(TICK_INTERVAL, false, true);
            liveness.record_probe(true);
            let time_ms = tick_count * TICK_INTERVAL.as_millis();
            Some((liveness.get_verdict()?, time_ms))
        })
    }

    #[test]
    fn the_tcp_connection_tells_a_crash_from_a_filter() {
        for (socket, expected) in [
            (SocketState::Closed, Some((Verdict::Ended, 300))),
            (SocketState::Open, None),
            (SocketState::Absent, Some((Verdict::PortClosed, 500))),
        ] {
            let liveness = Liveness {
                socket,
                ..Liveness::default()
            };
            assert_eq!(run_silence(liveness), expected);
        }
    }

    #[test]
    fn a_packet_after_an_icmp_error_disproves_those_of_the_whole_silence() {
        for (is_stalled, has_verdict) in [(true, false), (false, true)] {
            let mut liveness = Liveness::default();
            liveness.record_probe(true);
            liveness.advance(TICK_INTERVAL, true, is_stalled);
            assert_eq!(run_silence(liveness).is_some(), has_verdict);
        }
    }

    #[test]
    fn the_recovery_time_is_the_length_of_the_silence_up_to_a_limit() {
        for (silent_tick_count, expected_ms) in [(2, 0), (10, 500), (400, 3000)] {
            let mut liveness = Liveness::default();
            for _ in 0..silent_tick_count {
                liveness.advance(TICK_INTERVAL, false, true);
            }
            liveness.advance(Duration::ZERO, true, false);
            assert_eq!(liveness.recovery_time().as_millis(), expected_ms);
            for _ in 0..expected_ms / TICK_INTERVAL.as_millis() {
                liveness.advance(TICK_INTERVAL, true, false);
            }
            assert_eq!(liveness.recovery_time(), Duration::ZERO);
        }
    }

    #[test]
    fn neither_false_signals_nor_own_pauses_affect_a_process_that_is_heard() {
        let sockets = [SocketState::Absent, SocketState::Open, SocketState::Closed];
        for seed in 0..200 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let (mut liveness, mut empty_tick_count) = (Liveness::default(), 0);
            for _ in 0..200 {
                let has_packet = empty_tick_count == 2 || rng.random();
                empty_tick_count = if has_packet { 0 } else { empty_tick_count + 1 };
                let elapsed = TICK_INTERVAL * [1, 1, 2, 600][rng.random_range(0..4)];
                liveness.advance(elapsed, has_packet, false);
                liveness.socket = sockets[rng.random_range(0..3)];
                liveness.record_probe(rng.random());
                assert!(!liveness.is_silent(), "seed {seed}");
                assert_eq!(liveness.get_verdict(), None, "seed {seed}");
            }
        }
    }
}
