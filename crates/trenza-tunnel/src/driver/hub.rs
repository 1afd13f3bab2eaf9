//! Runs a [`Hub`] on the threads that serve its streams.

use std::io;
use std::sync::Arc;
use std::thread::ThreadId;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use trenza::resumable::{Expiry, Receiver, ResumableId, Sender, StreamError};
use trenza_proto::{Class, Instant};

use super::pauses::PauseDetector;
use super::{StreamSender, read_clock, read_datagrams};
use crate::device::DeviceQueue;
use crate::flow::FlowKind;
use crate::hub::{Claim, Hub, HubSnapshot, HubStream, SessionClaim};
use crate::stats::Stats;

/// A running hub. Dropping it stops its tasks.
pub struct HubTunnel {
    hub: Arc<Hub<StreamSender>>,
    pauses: Arc<PauseDetector>,
    queues: Vec<DeviceQueue>,
    readers: Mutex<Readers>,
}

/// A stream to which the hub can already send. Dropping it resets the stream.
pub struct AcceptedStream {
    hub: Arc<Hub<StreamSender>>,
    stream: HubStream<StreamSender>,
    expiry: Expiry,
    dropped: Option<oneshot::Receiver<()>>,
}

impl Drop for AcceptedStream {
    fn drop(&mut self) {
        self.hub.remove_stream(read_clock(), &self.stream);
    }
}

/// A hub's state, which a later program of the same boot can restore together with the streams.
#[derive(Debug, Deserialize, Serialize)]
pub struct SavedHub {
    snapshot: HubSnapshot<ResumableId>,
    /// When it was taken, on `CLOCK_BOOTTIME`.
    boot_time: Duration,
}

impl SavedHub {
    /// See [`HubSnapshot::list_stream_ids`].
    pub fn list_stream_ids(&self) -> impl Iterator<Item = &ResumableId> {
        self.snapshot.list_stream_ids()
    }
}

/// The kernel puts a flow's packets in the queue to which the flow was last written. Each thread that
/// serves streams therefore takes over a queue, and packets then seldom change threads.
#[derive(Default)]
struct Readers {
    tasks: JoinSet<()>,
    /// The task that first reads each queue.
    initial: Vec<AbortHandle>,
    /// The threads that have a queue, in the order of the queues.
    threads: Vec<ThreadId>,
}

impl HubTunnel {
    /// A hub that reads nothing until [`start`](Self::start).
    pub fn new(options: crate::options::HubOptions, queues: Vec<DeviceQueue>) -> io::Result<Self> {
        if queues.is_empty() {
            return Err(io::Error::other("a tunnel needs a queue of its device"));
        }
        Ok(Self {
            hub: Arc::new(Hub::new(options)),
            pauses: Arc::default(),
            queues,
            readers: Mutex::default(),
        })
    }

    /// Starts reading the device on the current runtime. Call it once, after the streams of the `predecessor` have
    /// been added and before any is served.
    pub fn start(&self, predecessor: Option<SavedHub>) {
        let (hub, pauses) = (Arc::clone(&self.hub), Arc::clone(&self.pauses));
        if let Some(saved) = predecessor {
            let age = read_boot_time().saturating_sub(saved.boot_time);
            hub.restore(read_clock() - age, saved.snapshot, |each| each.sender.id());
            if age > FlowKind::Other.expiry().deadline {
                for queue in &self.queues {
                    queue.drain_packets(|input| {
                        handle_input(&hub, queue, read_clock(), input, true)
                    });
                }
            }
        }
        let Readers { tasks, initial, .. } = &mut *self.readers.lock();
        initial
            .extend((self.queues.iter()).map(|each| tasks.spawn(read_queue(&hub, &pauses, each))));
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(Hub::<StreamSender>::TICK_INTERVAL).await;
                pauses.check_time(read_clock());
                hub.handle_timeout(read_clock());
            }
        });
    }

    /// No task of the hub may run from this call until the result is used or discarded.
    pub fn take_snapshot(&self) -> SavedHub {
        SavedHub {
            snapshot: (self.hub).take_snapshot(read_clock(), |each| each.sender.id()),
            boot_time: read_boot_time(),
        }
    }

    /// Adds a stream of the session with `claim`.
    pub fn add_stream(
        &self,
        claim: &Arc<SessionClaim>,
        (class, expiry): (Class, Expiry),
        sender: Sender,
    ) -> AcceptedStream {
        let (sender, dropped) = StreamSender::new(sender);
        AcceptedStream {
            hub: Arc::clone(&self.hub),
            stream: (self.hub).add_stream(read_clock(), claim, class, expiry, sender),
            expiry,
            dropped: Some(dropped),
        }
    }

    /// Reads the other half of `accepted` until it ends. Dropping the future resets it.
    pub async fn serve_stream(
        &self,
        mut accepted: AcceptedStream,
        mut receiver: Receiver,
    ) -> Result<(), StreamError> {
        let (mut queue, Some(dropped)) = (self.select_queue(), accepted.dropped.take()) else {
            return Ok(());
        };
        let handle = |datagram: &mut [u8]| {
            (self.hub).handle_datagram(read_clock(), &accepted.stream, datagram, &mut queue);
        };
        let limits = (accepted.expiry, &*self.pauses, &*self.hub.edge.counters);
        read_datagrams(&mut receiver, dropped, limits, handle).await
    }

    /// See [`Hub::add_claim`].
    pub fn add_claim(&self, claim: &Claim) {
        self.hub.add_claim(claim)
    }

    /// See [`Hub::remove_claim`].
    pub fn remove_claim(&self, claim: &Claim) {
        self.hub.remove_claim(claim)
    }

    /// The present counters.
    pub fn get_stats(&self) -> Stats {
        self.hub.get_stats()
    }

    fn select_queue(&self) -> &DeviceQueue {
        let (thread, readers) = (std::thread::current().id(), &mut *self.readers.lock());
        let known_index = readers.threads.iter().position(|each| *each == thread);
        let index = known_index.unwrap_or(readers.threads.len());
        if known_index.is_none() && index < self.queues.len() {
            readers.threads.push(thread);
            readers.initial[index].abort();
            (readers.tasks).spawn(read_queue(&self.hub, &self.pauses, &self.queues[index]));
        }
        &self.queues[index % self.queues.len()]
    }
}

fn read_queue(
    hub: &Arc<Hub<StreamSender>>,
    pauses: &Arc<PauseDetector>,
    queue: &DeviceQueue,
) -> impl Future<Output = ()> + use<> {
    let (hub, pauses, queue) = (Arc::clone(hub), Arc::clone(pauses), queue.clone());
    async move {
        let handle =
            |now, input: &mut [u8], is_stale| handle_input(&hub, &queue, now, input, is_stale);
        pauses.read_packets(&queue, handle).await;
    }
}

fn handle_input(
    hub: &Hub<StreamSender>,
    mut queue: &DeviceQueue,
    now: Instant,
    input: &mut [u8],
    is_stale: bool,
) {
    if !(is_stale && hub.edge.expire_input(input)) {
        hub.handle_device_input(now, input, &mut queue);
    }
}

fn read_boot_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}
