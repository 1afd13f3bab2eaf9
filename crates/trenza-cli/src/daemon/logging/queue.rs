//! Writes log lines on a thread of their own, so that a reader that stops delays no other thread.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

/// Further lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 8192;
/// How long an exiting process waits for the reader of its log.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static UNWRITTEN_LINE_COUNT: AtomicU64 = AtomicU64::new(0);
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Waits until the queued lines are written, and returns false if `FLUSH_TIMEOUT` passes first.
pub fn flush_log() -> bool {
    let start = Instant::now();
    while UNWRITTEN_LINE_COUNT.load(Relaxed) > 0 {
        if start.elapsed() > FLUSH_TIMEOUT {
            return false;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    true
}

/// Returns the lines dropped since the last call, or 0 while a report of them might be dropped too.
pub fn take_dropped_line_count() -> u64 {
    match UNWRITTEN_LINE_COUNT.load(Relaxed) < MAX_QUEUED_LINES as u64 / 2 {
        true => DROPPED_LINE_COUNT.swap(0, Relaxed),
        false => 0,
    }
}

pub struct LogQueue {
    sender: SyncSender<Vec<u8>>,
    /// Whether standard error is systemd's journal, which takes a priority prefix (sd-daemon(3)).
    is_journal: bool,
}

impl LogQueue {
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_LINES);
        let write_lines = move || {
            for line in receiver {
                // There is nowhere to report a closed standard error.
                let _ = io::stderr().write_all(&line);
                UNWRITTEN_LINE_COUNT.fetch_sub(1, Relaxed);
            }
        };
        std::thread::Builder::new()
            .name("trenza-log".into())
            .spawn(write_lines)?;
        // A process whose standard error is redirected inherits the variable too.
        let is_journal = rustix::fs::fstat(io::stderr()).is_ok_and(|stat| {
            std::env::var("JOURNAL_STREAM") == Ok(format!("{}:{}", stat.st_dev, stat.st_ino))
        });
        Ok(Self { sender, is_journal })
    }
}

impl<'a> MakeWriter<'a> for LogQueue {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line {
            sender: &self.sender,
            bytes: Vec::new(),
        }
    }

    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> Line<'a> {
        let mut line = self.make_writer();
        if self.is_journal {
            let priority = match *metadata.level() {
                Level::ERROR => libc::LOG_ERR,
                Level::WARN => libc::LOG_WARNING,
                Level::INFO => libc::LOG_INFO,
                _ => libc::LOG_DEBUG,
            };
            line.bytes = format!("<{priority}>").into();
        }
        line
    }
}

/// One event's text, which is queued when it is dropped.
pub struct Line<'a> {
    sender: &'a SyncSender<Vec<u8>>,
    bytes: Vec<u8>,
}

impl Write for Line<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Line<'_> {
    fn drop(&mut self) {
        UNWRITTEN_LINE_COUNT.fetch_add(1, Relaxed);
        if self
            .sender
            .try_send(std::mem::take(&mut self.bytes))
            .is_err()
        {
            UNWRITTEN_LINE_COUNT.fetch_sub(1, Relaxed);
            DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
        }
    }
}
