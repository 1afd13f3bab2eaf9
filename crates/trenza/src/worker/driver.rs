//! The one task that connects a worker to its sockets, its timer and the other workers.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::Sleep;
use trenza_proto::{
    Endpoint, Families, FourTuple, InputQueue, Instant, InterfaceId, WorkerMessage,
};

use super::input::{INPUT_QUEUES, InputState, get_socket_id};
use super::moderation::Moderator;
use super::sinks::{ReadySink, SinkBacklog};
use super::sleep::set_pause_end;
use super::sockets::Sockets;
use super::timer_budget::TimerBudget;
use super::{Delivery, Phase, State, Worker};
use crate::Connection;
use crate::io::{Backend, ReceiveBatch};

/// Messages of one read from a socket.
const RECEIVE_BATCH_SIZE: usize = 64;
/// Commands that may wait for a worker. A message beyond it is dropped, like a datagram.
const INBOX_CAPACITY: usize = 16_384;

/// Takes each accepted connection, on its worker's thread.
pub(crate) type Handler = Arc<dyn Fn(Connection) + Send + Sync>;
pub(crate) type Inbox = mpsc::Sender<Command>;

pub(crate) fn create_inbox() -> (Inbox, mpsc::Receiver<Command>) {
    mpsc::channel(INBOX_CAPACITY)
}

/// Input from outside the worker.
pub(crate) enum Command {
    WorkerMessage(WorkerMessage),
    /// A client's interface has a new socket, or none.
    SetInterface(InterfaceId, Option<Box<(AsyncFd<Backend>, Families)>>),
}

pub(crate) struct Driver {
    worker: Arc<Worker>,
    sockets: Sockets,
    received: ReceiveBatch,
    inbox: mpsc::Receiver<Command>,
    commands: Vec<Command>,
    deliveries: Vec<Delivery>,
    ready_sinks: Vec<ReadySink>,
    sink_backlog: SinkBacklog,
    timer: Pin<Box<Sleep>>,
    timer_budget: TimerBudget,
    server: Option<Server>,
    input: InputState,
    /// Only a server pauses.
    moderator: Moderator,
    /// When to read the socket next, while it is polled.
    poll_time: Option<Instant>,
}

/// What only a server's driver has.
pub(crate) struct Server {
    /// Indexed by worker.
    pub inboxes: Arc<[Inbox]>,
    pub handler: Handler,
}

#[derive(Default)]
struct ReadOutcome {
    /// The driver must run again without waiting, for another reason than a backlog.
    is_busy: bool,
    has_input_backlog: bool,
}

impl Driver {
    /// A driver whose sockets arrive through `inbox`.
    pub fn new(
        worker: Arc<Worker>,
        interface_count: usize,
        inbox: mpsc::Receiver<Command>,
    ) -> Self {
        Self {
            worker,
            sockets: Sockets::new(interface_count),
            received: ReceiveBatch::new(RECEIVE_BATCH_SIZE),
            inbox,
            commands: Vec::new(),
            deliveries: Vec::new(),
            ready_sinks: Vec::new(),
            sink_backlog: SinkBacklog::default(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            timer_budget: TimerBudget::default(),
            server: None,
            input: InputState::default(),
            moderator: Moderator::default(),
            poll_time: None,
        }
    }

    /// Makes it one of a server's workers. `sockets` is indexed by `InputQueue`.
    pub fn serve(&mut self, sockets: [AsyncFd<Backend>; 2], server: Server) {
        self.moderator = Moderator::new(sockets[0].get_ref().packet_capacity);
        for (id, socket) in self.sockets.interface_ids().zip(sockets) {
            self.sockets.replace_socket(id, Some(socket));
        }
        self.sockets.is_server = true;
        self.server = Some(server);
    }

    /// Runs until the worker has stopped.
    pub async fn run(mut self) {
        while poll_fn(|context| self.poll_step(context))
            .await
            .is_continue()
        {
            tokio::task::yield_now().await;
        }
    }

    /// Does a bounded amount of each kind of work. `Continue` means that some is left.
    fn poll_step(&mut self, context: &mut Context) -> Poll<ControlFlow<()>> {
        let worker = self.worker.clone();
        let is_paused = self
            .poll_time
            .is_some_and(|time| worker.read_clock() < time);
        let ReadOutcome {
            mut is_busy,
            has_input_backlog,
        } = match &self.server {
            _ if is_paused => ReadOutcome::default(),
            Some(_) => self.read_input_queues(context, &worker),
            None => self.read_interfaces(context, &worker),
        };

        let (mut state, now) = worker.lock();
        state.endpoint.set_input_backlog(has_input_backlog);
        is_busy |= has_input_backlog | self.handle_commands(context, &mut state, now);
        if state.phase == Phase::Detached && state.entry_count == 0 {
            state.stop(now, 0, "");
        }
        let is_timer_due = self.timer_budget.is_available(now, has_input_backlog)
            && (state.endpoint.next_timeout()).is_some_and(|deadline| deadline <= now);
        if is_timer_due {
            state.endpoint.handle_timeout(now);
        }
        is_busy |= self.sockets.fill_batches(now, &mut state.endpoint);
        // Sending updates the connections whose timers have expired, which is most of their cost.
        if is_timer_due && has_input_backlog {
            self.timer_budget.record_run(now, worker.read_clock());
        }
        let new_stream_count =
            state.dispatch_events(now, &worker, &mut self.deliveries, &mut self.ready_sinks);
        self.plan_sleep(now, new_stream_count);
        self.forward_worker_messages(&mut state);
        let timeout = state.endpoint.next_timeout().unwrap_or(Instant::NEVER);
        let mut deadline = timeout.min(state.pauses.next_deadline());
        let mut has_stopped = false;
        if let Phase::Stopping {
            deadline: stop_deadline,
        } = state.phase
        {
            has_stopped = stop_deadline <= now || (!is_busy && state.endpoint.is_idle());
            deadline = deadline.min(stop_deadline);
        }
        is_busy |= deadline <= now;
        // Later timers wait for the end of a pause too.
        let deadline = self.poll_time.unwrap_or(deadline);
        state.driver = (!is_busy).then(|| context.waker().clone());
        let suspension = state.suspension.take();
        drop(state);

        self.sockets.send_batches();
        is_busy |= self.write_to_sinks(&worker, has_stopped || suspension.is_some());
        self.deliver_connections();
        if let Some(request) = suspension {
            request.block_thread(&worker, &mut self.sockets);
            is_busy = true;
        }
        if has_stopped {
            Poll::Ready(ControlFlow::Break(()))
        } else if is_busy || self.poll_timer(context, now, deadline).is_ready() {
            Poll::Ready(ControlFlow::Continue(()))
        } else {
            Poll::Pending
        }
    }

    /// A server's writes for the general queue share that queue's turns, unless this `is_last_step`.
    /// Returns whether any are left.
    fn write_to_sinks(&mut self, worker: &Worker, is_last_step: bool) -> bool {
        let slice_length = match self.server.is_some() && !is_last_step {
            true => RECEIVE_BATCH_SIZE * usize::from(self.input.should_read(InputQueue::General)),
            false => usize::MAX,
        };
        let serve = |sink: &ReadySink, is_within_limit| worker.serve_sink(sink, is_within_limit);
        (self.sink_backlog).serve_sinks(&mut self.ready_sinks, slice_length, serve);
        !self.sink_backlog.is_empty()
    }

    /// Client: reads one batch from each interface.
    fn read_interfaces(&mut self, context: &mut Context, worker: &Worker) -> ReadOutcome {
        let mut outcome = ReadOutcome::default();
        for id in self.sockets.interface_ids() {
            if let Poll::Ready(has_more) =
                self.sockets.poll_receive(context, id, &mut self.received)
            {
                outcome.has_input_backlog |= has_more;
                let (mut state, now) = worker.lock();
                outcome.is_busy |= self.handle_commands(context, &mut state, now);
                self.handle_messages(&mut state.endpoint, now, id);
            }
        }
        outcome
    }

    /// Server: reads one batch from each input queue whose turn it is, or several if the worker is busy.
    fn read_input_queues(&mut self, context: &mut Context, worker: &Worker) -> ReadOutcome {
        let (mut outcome, mut datagram_count, mut last_read) = (ReadOutcome::default(), 0, None);
        // The general queue waits for its sinks, so that no reset overtakes the bytes that were acknowledged.
        if !self.sink_backlog.is_empty() {
            outcome.has_input_backlog = true;
            let (sample, (mut state, now)) = (self.input.measure_unfinished_batch(), worker.lock());
            (state.endpoint).record_input(now, InputQueue::General, sample);
        }
        for queue in INPUT_QUEUES {
            let turn_start = datagram_count;
            while self.input.should_read(queue)
                && (queue == InputQueue::Feed || self.sink_backlog.is_empty())
                && let Poll::Ready(has_more) =
                    self.sockets
                        .poll_receive(context, get_socket_id(queue), &mut self.received)
            {
                datagram_count += self.received.count_datagrams();
                let sample = self
                    .input
                    .record_read(queue, self.received.last_arrival(), has_more);
                let (mut state, now) = worker.lock();
                // A connection that was handed over must arrive before the datagrams that follow it.
                outcome.is_busy |= self.handle_commands(context, &mut state, now);
                state.endpoint.record_input(now, queue, sample);
                self.handle_messages(&mut state.endpoint, now, InterfaceId(0));
                self.moderator.needs_short_pause |= !state.endpoint.is_busy();
                last_read = Some(now);
                // Handshakes start at a fixed rate for each round, and one transfer must stay in the CPU cache.
                let may_continue = state.endpoint.is_busy()
                    && !state.endpoint.has_waiting_handshakes()
                    && self
                        .input
                        .may_extend_turn(queue, datagram_count - turn_start);
                if !(has_more && may_continue) {
                    outcome.has_input_backlog |= has_more;
                    break;
                }
            }
        }
        if let Some(now) = last_read {
            outcome.is_busy |= self.plan_next_read(now, datagram_count, outcome.has_input_backlog);
        }
        outcome
    }

    fn handle_messages(&mut self, endpoint: &mut Endpoint, now: Instant, interface: InterfaceId) {
        endpoint.start_prefetch(self.received.first_datagrams());
        for (addresses, datagrams) in self.received.iter_messages() {
            endpoint.advance_prefetch();
            let route = FourTuple {
                interface,
                local_ip: addresses.local_ip.filter(|_| self.server.is_some()),
                remote: addresses.remote,
            };
            for datagram in datagrams {
                endpoint.handle_datagram(now, route, datagram);
            }
        }
    }

    /// Returns true if the sockets are no longer polled, and have yet to be given the task's waker.
    fn plan_next_read(&mut self, now: Instant, datagram_count: usize, has_more: bool) -> bool {
        let moderator = &mut self.moderator;
        moderator.needs_short_pause |= std::mem::take(&mut self.sockets.has_sent_data);
        moderator.record_read(now, datagram_count, !has_more);
        let (pause_end, was_polled) = (moderator.pause_end(), self.poll_time.is_some());
        let mut is_polled = false;
        for id in self.sockets.interface_ids() {
            is_polled |= self.sockets.set_polling(id, pause_end.is_some());
        }
        self.poll_time = is_polled.then(|| pause_end.unwrap_or(now));
        was_polled && !is_polled
    }

    /// A client's driver may share its thread with a server's, and leaves the plan to that.
    fn plan_sleep(&mut self, now: Instant, new_stream_count: u32) {
        if self.server.is_some() {
            self.moderator.record_new_streams(now, new_stream_count);
            let end = (self.moderator.sleep_end()).filter(|_| self.poll_time.is_some());
            set_pause_end(end.map(|end| self.worker.epoch + (end - Instant::ZERO)));
        }
    }

    /// Returns whether there were any, in which case the inbox must be polled again.
    fn handle_commands(&mut self, context: &mut Context, state: &mut State, now: Instant) -> bool {
        let count = self
            .inbox
            .poll_recv_many(context, &mut self.commands, INBOX_CAPACITY);
        for command in self.commands.drain(..) {
            match command {
                Command::WorkerMessage(message) => state.endpoint.accept_handover(now, message),
                Command::SetInterface(id, update) => {
                    let (socket, families) = update.map(|update| *update).unzip();
                    self.sockets.replace_socket(id, socket);
                    state.endpoint.set_interface(now, id, families);
                }
            }
        }
        matches!(count, Poll::Ready(1..))
    }

    fn forward_worker_messages(&self, state: &mut State) {
        let Some(server) = &self.server else { return };
        while let Some((index, message)) = state.endpoint.poll_handover() {
            if let Err(error) =
                server.inboxes[usize::from(index)].try_send(Command::WorkerMessage(message))
            {
                tracing::debug!(worker_index = index, %error, "dropped a message");
            }
        }
    }

    fn deliver_connections(&mut self) {
        for delivery in self.deliveries.drain(..) {
            match (delivery, &self.server) {
                (Delivery::Accepted(connection), Some(server)) => (server.handler)(connection),
                (Delivery::Accepted(connection) | Delivery::Discarded(connection), _) => {
                    drop(connection)
                }
                (Delivery::Dialed(sender, result), _) => drop(sender.send(result)),
            }
        }
    }

    fn poll_timer(&mut self, context: &mut Context, now: Instant, deadline: Instant) -> Poll<()> {
        let deadline = deadline.min(now + Duration::from_secs(3600));
        let deadline = (self.worker.epoch + (deadline - Instant::ZERO)).into();
        if self.timer.deadline() != deadline {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }
}

/// If the runtime ends first, the handles fail, and the peers are told as far as one batch goes.
impl Drop for Driver {
    fn drop(&mut self) {
        let (mut state, now) = self.worker.lock();
        state.stop(now, 0, "the endpoint has stopped");
        if !std::thread::panicking() {
            self.sockets.fill_batches(now, &mut state.endpoint);
            self.sockets.send_batches();
        }
    }
}
