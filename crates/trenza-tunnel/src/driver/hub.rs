//! Runs a [`Hub`] on the threads that serve its streams.

use std::io;
use std::sync::Arc;
use std::thread::ThreadId;

use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use trenza::resumable::{Expiry, Receiver, Sender, StreamError};
use trenza_proto::Class;

use super::pauses::PauseDetector;
use super::{StreamSender, read_clock, read_datagrams};
use crate::device::DeviceQueue;
use crate::hub::{Claim, Hub, SessionClaim};
use crate::stats::Stats;

/// A running hub. Dropping it stops its tasks.
pub struct HubTunnel {
    hub: Arc<Hub<StreamSender>>,
    pauses: Arc<PauseDetector>,
    queues: Vec<DeviceQueue>,
    readers: Mutex<Readers>,
}

/// The kernel puts a flow's packets in the queue to which the flow was last written. Each thread that
/// serves streams therefore takes over a queue, and packets then seldom change threads.
struct Readers {
    tasks: JoinSet<()>,
    /// The task that first reads each queue.
    initial: Vec<AbortHandle>,
    /// The threads that have a queue, in the order of the queues.
    threads: Vec<ThreadId>,
}

impl HubTunnel {
    /// Starts reading `queues` on the current runtime.
    pub fn start(
        options: crate::options::HubOptions,
        queues: Vec<DeviceQueue>,
    ) -> io::Result<Self> {
        if queues.is_empty() {
            return Err(io::Error::other("a tunnel needs a queue of its device"));
        }
        let (hub, mut tasks) = (Arc::new(Hub::new(options)), JoinSet::new());
        let pauses = Arc::<PauseDetector>::default();
        let initial = Vec::from_iter(
            queues
                .iter()
                .map(|each| tasks.spawn(read_queue(&hub, &pauses, each))),
        );
        let (timer_hub, timer_pauses) = (Arc::clone(&hub), Arc::clone(&pauses));
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(Hub::<StreamSender>::TICK_INTERVAL).await;
                timer_pauses.check_time(read_clock());
                timer_hub.handle_timeout(read_clock());
            }
        });
        Ok(Self {
            hub,
            pauses,
            queues,
            readers: Mutex::new(Readers {
                tasks,
                initial,
                threads: Vec::new(),
            }),
        })
    }

    /// Serves a stream of the session with `claim`, until it ends. Dropping the future resets it.
    pub async fn serve_stream(
        &self,
        claim: &Arc<SessionClaim>,
        (class, expiry): (Class, Expiry),
        sender: Sender,
        mut receiver: Receiver,
    ) -> Result<(), StreamError> {
        let mut queue = self.select_queue();
        let (sender, dropped) = StreamSender::new(sender);
        let stream = (self.hub).add_stream(read_clock(), claim, class, expiry, sender);
        let stream = scopeguard::guard(stream, |stream| {
            self.hub.remove_stream(read_clock(), &stream)
        });
        let handle = |datagram: &mut [u8]| {
            (self.hub).handle_datagram(read_clock(), &stream, datagram, &mut queue);
        };
        let limits = (expiry, &*self.pauses, &*self.hub.edge.counters);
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
        let handle = |now, input: &mut [u8], is_stale| {
            if !(is_stale && hub.edge.expire_input(input)) {
                hub.handle_device_input(now, input, &mut &queue);
            }
        };
        pauses.read_packets(&queue, handle).await;
    }
}
