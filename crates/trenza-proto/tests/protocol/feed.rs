//! A periodic, verified flow on one stream.

use std::time::Duration;

use trenza_proto::{ConnectionRef, Direction, ReadError, StreamId, WriteError};

use crate::network::{Network, Pair};

/// The bound of promise 3 on a link with this RTT.
pub fn get_recovery_bound(rtt_ms: u64) -> Duration {
    Duration::from_millis(1000 + 3 * rtt_ms)
}

fn get_byte(offset: u64) -> u8 {
    (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

pub struct Feed {
    pair: Pair,
    is_uplink: bool,
    stream: StreamId,
    is_accepted: bool,
    start_time: Duration,
    message_length: u64,
    interval: Duration,
    written: u64,
    pub read: u64,
    /// The longest time from a message's generation to its last byte's being read.
    pub worst_age: Duration,
    last_read_time: Duration,
    /// The longest time without a byte being read.
    pub worst_gap: Duration,
}

impl Feed {
    pub fn start(
        network: &mut Network,
        pair: Pair,
        is_uplink: bool,
        message_length: u64,
        interval: Duration,
    ) -> Self {
        let stream = borrow_end(network, pair, is_uplink)
            .open_stream(Direction::Unidirectional)
            .expect("a stream is available");
        let start_time = network.now;
        Self {
            pair,
            is_uplink,
            stream,
            is_accepted: false,
            start_time,
            message_length,
            interval,
            written: 0,
            read: 0,
            worst_age: Duration::ZERO,
            last_read_time: start_time,
            worst_gap: Duration::ZERO,
        }
    }

    /// 200 bytes every 20 ms.
    pub fn start_monitor(network: &mut Network, pair: Pair, is_uplink: bool) -> Self {
        Self::start(network, pair, is_uplink, 200, Duration::from_millis(20))
    }

    /// As much as the connection accepts.
    pub fn start_transfer(network: &mut Network, pair: Pair, is_uplink: bool) -> Self {
        Self::start(network, pair, is_uplink, 1 << 40, Duration::from_secs(3600))
    }

    /// Writes the messages that are due, and verifies what has arrived.
    pub fn step(&mut self, network: &mut Network) {
        let elapsed = network.now - self.start_time;
        let generated =
            (elapsed.as_nanos() / self.interval.as_nanos() + 1) as u64 * self.message_length;
        let mut buffer = [0; 4096];
        while self.written < generated {
            let length = (generated - self.written).min(buffer.len() as u64) as usize;
            (self.written..)
                .zip(&mut buffer[..length])
                .for_each(|(offset, byte)| *byte = get_byte(offset));
            match borrow_end(network, self.pair, self.is_uplink)
                .write(self.stream, &buffer[..length])
            {
                Ok(count) => self.written += count as u64,
                Err(WriteError::Blocked) => break,
                Err(error) => panic!("write failed at {elapsed:?}: {error}"),
            }
        }
        if self.read < generated {
            self.worst_age = self
                .worst_age
                .max(elapsed - self.interval * (self.read / self.message_length) as u32);
        }
        let now = network.now;
        self.worst_gap = self.worst_gap.max(now - self.last_read_time);
        let mut receiver = borrow_end(network, self.pair, !self.is_uplink);
        self.is_accepted =
            self.is_accepted || receiver.accept_stream(Direction::Unidirectional).is_some();
        while self.is_accepted {
            match receiver.read(self.stream, &mut buffer) {
                Ok(Some(count)) => {
                    assert!(
                        (self.read..)
                            .zip(&buffer[..count])
                            .all(|(offset, byte)| *byte == get_byte(offset)),
                        "wrong byte after offset {}",
                        self.read
                    );
                    self.read += count as u64;
                    self.last_read_time = now;
                }
                Err(ReadError::Blocked) => break,
                other => panic!("read failed at {elapsed:?}: {other:?}"),
            }
        }
    }
}

fn borrow_end(network: &mut Network, pair: Pair, is_client: bool) -> ConnectionRef<'_> {
    if is_client {
        network.borrow_client(pair.client)
    } else {
        network.borrow_server(pair.server)
    }
}

/// Runs `feeds` for `duration`, and returns the worst age in that time.
pub fn run_feeds(network: &mut Network, feeds: &mut [Feed], duration: Duration) -> Duration {
    feeds
        .iter_mut()
        .for_each(|feed| (feed.worst_age, feed.worst_gap) = Default::default());
    let end = network.now + duration;
    while network.now < end {
        let get_wait = |feed: &Feed| {
            feed.interval
                - Duration::from_nanos(
                    ((network.now - feed.start_time).as_nanos() % feed.interval.as_nanos()) as u64,
                )
        };
        let wait = feeds
            .iter()
            .map(get_wait)
            .fold(end - network.now, Duration::min);
        network.run_until(wait, |network| {
            feeds.iter_mut().for_each(|feed| feed.step(network));
            false
        });
    }
    feeds
        .iter()
        .map(|feed| feed.worst_age)
        .max()
        .unwrap_or_default()
}

/// Runs `feed` for `duration`, and returns its rate in kbit/s.
pub fn measure_rate(network: &mut Network, feed: &mut Feed, duration: Duration) -> u64 {
    let before = feed.read;
    run_feeds(network, std::slice::from_mut(feed), duration);
    (feed.read - before) * 8 / duration.as_millis() as u64
}
