//! Runs a [`Hub`] on the threads that serve its streams.

use std::io;
use std::sync::Arc;
use std::thread::ThreadId;

use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use trenza::resumable::{Expiry, Receiver, Sender, StreamError};
use trenza_proto::Class;

use super::{StreamSender, read_clock, read_datagrams};
use crate::device::DeviceQueue;
use crate::hub::{Claim, Hub};
use crate::stats::Stats;

/// A running hub. Dropping it stops its tasks.
pub struct HubTunnel {
    hub: Arc<Hub<StreamSender>>,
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
        let initial = Vec::from_iter(
            queues
                .iter()
                .map(|each| tasks.spawn(read_queue(&hub, each))),
        );
        let timer_hub = Arc::clone(&hub);
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(Hub::<StreamSender>::TICK_INTERVAL).await;
                timer_hub.handle_timeout(read_clock());
            }
        });
        Ok(Self {
            hub,
            queues,
            readers: Mutex::new(Readers {
                tasks,
                initial,
                threads: Vec::new(),
            }),
        })
    }

    /// Serves a stream that the vehicle `name` has opened, until it ends. Dropping the future resets it.
    pub async fn serve_stream(
        &self,
        name: &Arc<str>,
        (class, expiry): (Class, Expiry),
        sender: Sender,
        mut receiver: Receiver,
    ) -> Result<(), StreamError> {
        let mut queue = self.select_queue();
        let (sender, dropped) = StreamSender::new(sender);
        let stream = (self.hub).add_stream(read_clock(), name, class, expiry, sender);
        let stream = scopeguard::guard(stream, |stream| self.hub.remove_stream(&stream));
        let handle = |datagram: &mut [u8]| {
            (self.hub).handle_datagram(read_clock(), &stream, datagram, &mut queue);
        };
        read_datagrams(&mut receiver, dropped, handle).await
    }

    /// See [`Hub::record_claim`].
    pub fn record_claim(&self, claim: Claim) -> bool {
        self.hub.record_claim(claim)
    }

    /// See [`Hub::list_absent_vehicles`].
    pub fn list_absent_vehicles(&self) -> Vec<Arc<str>> {
        self.hub.list_absent_vehicles()
    }

    /// See [`Hub::remove_claim`].
    pub fn remove_claim(&self, name: &str) -> bool {
        self.hub.remove_claim(name)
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
            (readers.tasks).spawn(read_queue(&self.hub, &self.queues[index]));
        }
        &self.queues[index % self.queues.len()]
    }
}

fn read_queue(
    hub: &Arc<Hub<StreamSender>>,
    queue: &DeviceQueue,
) -> impl Future<Output = ()> + use<> {
    let (hub, queue) = (Arc::clone(hub), queue.clone());
    async move {
        let handle = |input: &mut [u8]| hub.handle_device_input(read_clock(), input, &mut &queue);
        queue.read_packets(handle).await;
    }
}
