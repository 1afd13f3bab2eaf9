//! Passes an [`Acceptor`]'s sessions and streams to the process that succeeds it.
//!
//! Invariant: each stream has one owner. The caller takes all snapshots while no task of a stream
//! runs, as during a [`Suspension`](crate::Suspension), and discards them if it lets any run again.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_proto::resumable::Stream;

use super::driver::{Driver, read_clock};
use super::halves::create_halves;
use super::{
    Acceptor, InvalidSnapshot, Receiver, ResumableId, Sender, SessionSnapshot, StreamSnapshot,
};
use crate::worker::{MIN_PAUSE, read_boot_time, read_suspend_duration};

/// Observes an accepted stream, also after it has ended with unread bytes. Dropping it has no effect.
#[derive(Clone)]
pub struct StreamHandle(Driver);

/// A [`StreamSnapshot`] that a later process of the same boot can restore.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct SavedStream {
    /// The stream's state.
    pub snapshot: StreamSnapshot,
    /// When it was taken, on `CLOCK_BOOTTIME`.
    boot_time: Duration,
    /// Whether the peer has answered since the process's last pause.
    is_peer_confirmed: bool,
}

/// A restored stream. It takes attachments at once, but reads them only after [`start`](Self::start).
#[must_use = "the stream neither continues nor ends until it is started"]
pub struct RestoredStream {
    acceptor: Acceptor,
    owner: String,
    driver: Driver,
}

impl Sender {
    /// A handle of the whole stream.
    pub fn create_handle(&self) -> StreamHandle {
        StreamHandle(self.driver.clone())
    }
}

impl StreamHandle {
    /// The stream's identity.
    pub fn id(&self) -> ResumableId {
        self.0.lock().stream.id()
    }

    /// The offset after the last byte that has arrived.
    pub fn received_offset(&self) -> u64 {
        self.0.lock().stream.received_offset()
    }

    /// Whether the peer has ended its direction, or has sent bytes that are still unread.
    pub fn has_unread_input_or_fin(&self) -> bool {
        let stream = &self.0.lock().stream;
        stream.has_received_fin() || stream.read_offset() < stream.received_offset()
    }

    /// Resets a stream of bytes of which none has been read. Returns the code with which this end has
    /// reset the stream, now or earlier.
    pub fn reset_if_unread(&self, code: u64) -> Option<u64> {
        self.0.update(|stream, _| stream.reset_if_unread(code))
    }

    /// Records the stream for [`Acceptor::restore_stream`].
    pub fn take_snapshot(&self) -> SavedStream {
        self.take_partial_snapshot([0; 2])
    }

    /// The offsets of the bytes that a snapshot has for the sending and the receiving direction.
    pub fn list_buffered_offsets(&self) -> [Range<u64>; 2] {
        self.0.lock().stream.list_buffered_offsets()
    }

    /// Omits each direction's bytes before its offset in `starts`, which may not exceed its end, for a caller
    /// that has them from an earlier snapshot. See [`StreamSnapshot::insert_omitted_bytes`].
    pub fn take_partial_snapshot(&self, starts: [u64; 2]) -> SavedStream {
        let mut state = self.0.lock();
        state.stream.update_suspend_duration(read_suspend_duration);
        SavedStream {
            snapshot: state.stream.take_partial_snapshot(read_clock(), starts),
            boot_time: read_boot_time(),
            is_peer_confirmed: state.is_peer_confirmed(),
        }
    }
}

impl RestoredStream {
    /// Like [`Receiver::withhold_end`], which a snapshot does not record.
    pub fn withhold_end(&self) {
        self.driver.lock().stream.withhold_end();
    }

    /// Runs the stream's task on the current runtime. Halves that are dropped reset an open stream.
    pub fn start(self) -> (Sender, Receiver) {
        let (halves, start_task) = self.split();
        start_task();
        halves
    }

    /// Like [`start`](Self::start), for a caller that writes before it knows the runtime. The function runs the task.
    pub fn split(self) -> ((Sender, Receiver), impl FnOnce() + Send) {
        let id = self.driver.lock().stream.id();
        let halves = create_halves(&self.driver);
        (halves, move || {
            self.acceptor.spawn_stream(self.owner, id, &self.driver)
        })
    }
}

impl Acceptor {
    /// Records the sessions for [`restore_sessions`](Self::restore_sessions).
    pub fn take_session_snapshots(&self) -> Vec<SessionSnapshot> {
        self.table.lock().take_snapshot()
    }

    /// Each stream that still needs its peer, with its owner.
    pub fn list_stream_handles(&self) -> Vec<(String, StreamHandle)> {
        let table = self.table.lock();
        let streams = table.list_all_streams();
        Vec::from_iter(streams.map(|(owner, each)| (owner.to_owned(), StreamHandle(each.clone()))))
    }

    /// Adds a predecessor's sessions. Restore them and their streams before the first `accept`.
    pub fn restore_sessions(&self, snapshots: &[SessionSnapshot]) {
        let (mut table, now) = (self.table.lock(), read_clock());
        for snapshot in snapshots {
            table.restore_session(now, snapshot);
        }
    }

    /// Adds a predecessor's stream of `owner`, with the budget of this acceptor's class. If the
    /// snapshot is over 1 s old, the stream's [`PauseGuard`](crate::PauseGuard) waits for the peer.
    pub fn restore_stream(
        &self,
        owner: &str,
        saved: &SavedStream,
    ) -> Result<RestoredStream, InvalidSnapshot> {
        let (snapshot, now) = (&saved.snapshot, read_clock());
        let age = read_boot_time().saturating_sub(saved.boot_time);
        let budget = (self.table.lock()).get_budget(
            owner,
            snapshot.id().session,
            self.class,
            snapshot.kind(),
        );
        let driver = Driver::new(Stream::restore(
            now - age,
            snapshot,
            budget,
            read_suspend_duration,
        )?);
        if age > MIN_PAUSE || !saved.is_peer_confirmed {
            driver.lock().inherited_pause_end = now;
        }
        (self.table.lock()).restore_stream(owner, snapshot.id(), driver.clone());
        Ok(RestoredStream {
            acceptor: self.clone(),
            owner: owner.to_owned(),
            driver,
        })
    }
}

impl fmt::Debug for StreamHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "StreamHandle({})", self.id())
    }
}

impl fmt::Debug for RestoredStream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "RestoredStream({})",
            self.driver.lock().stream.id()
        )
    }
}
