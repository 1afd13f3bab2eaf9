//! Pseudorandom traffic on a TCP connection, verified and timed as it is read.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hdrhistogram::Histogram;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

use super::wait_for;

/// Gaps from this length are recorded; no recovery bound is shorter.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);

/// The schedule of a feed. Messages that are delayed by backpressure keep their scheduled time.
#[derive(Clone, Copy, Debug)]
pub struct FeedRate {
    /// The size of a message.
    pub message_bytes: usize,
    /// The time between messages.
    pub interval: Duration,
}

impl FeedRate {
    /// A patient monitor: 50 samples a second.
    pub const MONITOR: Self = Self {
        message_bytes: 200,
        interval: Duration::from_millis(20),
    };
    /// A camera: 1 Mbit/s in 25 frames a second.
    pub const VIDEO: Self = Self {
        message_bytes: 5000,
        interval: Duration::from_millis(40),
    };
    /// As fast as the connection accepts.
    pub const UNLIMITED: Self = Self {
        message_bytes: 16 << 10,
        interval: Duration::ZERO,
    };
}

/// How the receiver's stream ended.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum FeedEnd {
    /// A clean end, after exactly the bytes that were sent.
    Complete,
    /// A socket error, after correct bytes.
    Failed(ErrorKind),
    /// A byte differed from the one that was sent.
    Corrupt,
    /// A clean end that the sender had not caused, or at another offset.
    Truncated,
}

/// What the receiver of a feed has observed.
#[derive(Clone, Debug)]
pub struct FeedReport {
    /// The bytes read and found correct.
    pub verified_bytes: u64,
    /// The time from each message's scheduled generation to its last byte's read, in microseconds.
    pub ages: Histogram<u64>,
    /// The scheduled generation time of the newest complete message.
    pub newest_message_time: Instant,
    /// The longest time between reads.
    pub max_gap: Duration,
    /// The gaps of a second or more.
    pub stalls: Vec<Range<Instant>>,
    /// The outcome, once the receiver has stopped.
    pub end: Option<FeedEnd>,
    /// The error that stopped the sender.
    pub send_error: Option<ErrorKind>,
    last_read_time: Instant,
}

impl FeedReport {
    fn record_read(&mut self, now: Instant) {
        let gap = now - self.last_read_time;
        self.max_gap = self.max_gap.max(gap);
        if gap >= STALL_THRESHOLD {
            self.stalls.push(self.last_read_time..now);
        }
        self.last_read_time = now;
    }
}

#[derive(Debug)]
struct State {
    report: FeedReport,
    is_stopping: bool,
    /// Set before the sender closes its direction.
    final_size: Option<u64>,
}

#[derive(Debug)]
struct FeedContext {
    rate: FeedRate,
    seed: u64,
    start: Instant,
    state: Mutex<State>,
}

/// A sender thread and a receiver thread. Dropping the feed stops the sender.
#[derive(Debug)]
pub struct Feed(Arc<FeedContext>);

impl Feed {
    /// Starts writing to `sender` and verifying what `receiver` reads. The receiver has no timeout.
    pub fn start(sender: &TcpStream, receiver: &TcpStream, rate: FeedRate) -> Result<Self> {
        let (sender, receiver) = (sender.try_clone()?, receiver.try_clone()?);
        sender.set_write_timeout(None)?;
        receiver.set_read_timeout(None)?;
        let start = Instant::now();
        let report = FeedReport {
            verified_bytes: 0,
            ages: Histogram::new(3)?,
            newest_message_time: start,
            max_gap: Duration::ZERO,
            stalls: Vec::new(),
            end: None,
            send_error: None,
            last_read_time: start,
        };
        let state = Mutex::new(State {
            report,
            is_stopping: false,
            final_size: None,
        });
        let context = Arc::new(FeedContext {
            rate,
            seed: rand::random(),
            start,
            state,
        });
        let (sending, receiving) = (context.clone(), context.clone());
        thread::spawn(move || {
            let error = sending.send_messages(sender).err();
            sending.lock().report.send_error = error.map(|error| error.kind());
        });
        thread::spawn(move || {
            let end = receiving.receive_messages(receiver);
            receiving.lock().report.end = Some(end);
        });
        Ok(Self(context))
    }

    /// The observations so far, including the gap since the last read of a feed that has not ended.
    pub fn get_report(&self) -> FeedReport {
        let mut report = self.0.lock().report.clone();
        if report.end.is_none() {
            report.record_read(Instant::now());
        }
        report
    }

    /// Makes the sender close its direction after the current message.
    pub fn stop(&self) {
        self.0.lock().is_stopping = true;
    }

    /// Waits until the receiver has stopped.
    pub fn wait_for_end(&self) -> Result<FeedEnd> {
        wait_for("the feed to end", || Ok(self.0.lock().report.end))
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.stop();
    }
}

impl FeedContext {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn send_messages(&self, mut socket: TcpStream) -> io::Result<()> {
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut message = vec![0; self.rate.message_bytes];
        let (mut time, mut sent_bytes) = (self.start, 0);
        while !self.lock().is_stopping {
            generator.fill_bytes(&mut message);
            thread::sleep(time.saturating_duration_since(Instant::now()));
            socket.write_all(&message)?;
            sent_bytes += message.len() as u64;
            time += self.rate.interval;
        }
        self.lock().final_size = Some(sent_bytes);
        socket.shutdown(Shutdown::Write)
    }

    fn receive_messages(&self, mut socket: TcpStream) -> FeedEnd {
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut expected = vec![0; self.rate.message_bytes];
        let mut buffer = expected.clone();
        let mut time = self.start;
        loop {
            generator.fill_bytes(&mut expected);
            if let Err(end) = self.verify_message(&mut socket, &expected, &mut buffer) {
                return end;
            }
            let age = time.elapsed().as_micros() as u64;
            let report = &mut self.lock().report;
            report
                .ages
                .record(age)
                .expect("the histogram resizes itself");
            report.newest_message_time = time;
            time += self.rate.interval;
        }
    }

    fn verify_message(
        &self,
        socket: &mut TcpStream,
        mut expected: &[u8],
        buffer: &mut [u8],
    ) -> Result<(), FeedEnd> {
        while !expected.is_empty() {
            let result = socket.read(&mut buffer[..expected.len()]);
            let mut state = self.lock();
            state.report.record_read(Instant::now());
            let length = match result {
                Ok(0) if state.final_size == Some(state.report.verified_bytes) => {
                    return Err(FeedEnd::Complete);
                }
                Ok(0) => return Err(FeedEnd::Truncated),
                Ok(length) => length,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(FeedEnd::Failed(error.kind())),
            };
            expected = expected
                .strip_prefix(&buffer[..length])
                .ok_or(FeedEnd::Corrupt)?;
            state.report.verified_bytes += length as u64;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    fn create_socket_pair() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (client, listener.accept().unwrap().0)
    }

    /// Runs a feed through a proxy that applies `alter` to the whole stream.
    fn run_altered_feed(alter: fn(&mut Vec<u8>)) -> FeedReport {
        let ((sender, mut input), (mut output, receiver)) =
            (create_socket_pair(), create_socket_pair());
        let feed = Feed::start(&sender, &receiver, FeedRate::MONITOR).unwrap();
        let mut bytes = vec![0; 600];
        input.read_exact(&mut bytes).unwrap();
        feed.stop();
        input.read_to_end(&mut bytes).unwrap();
        alter(&mut bytes);
        output.write_all(&bytes).unwrap();
        drop(output);
        feed.wait_for_end().unwrap();
        feed.get_report()
    }

    #[test]
    fn every_kind_of_damage_is_reported() {
        let get_end = |alter| run_altered_feed(alter).end.unwrap();
        assert_eq!(get_end(|_| {}), FeedEnd::Complete);
        assert_eq!(get_end(|bytes| bytes[300] ^= 1), FeedEnd::Corrupt);
        assert_eq!(
            get_end(|bytes| drop(bytes.drain(200..400))),
            FeedEnd::Corrupt
        );
        assert_eq!(
            get_end(|bytes| bytes.extend_from_within(..200)),
            FeedEnd::Corrupt
        );
        assert_eq!(get_end(|bytes| bytes.truncate(400)), FeedEnd::Truncated);
    }

    #[test]
    fn a_stall_is_recorded() {
        let report = run_altered_feed(|_| thread::sleep(STALL_THRESHOLD));
        assert!(!report.stalls.is_empty());
        assert!(report.max_gap >= STALL_THRESHOLD);
    }
}
