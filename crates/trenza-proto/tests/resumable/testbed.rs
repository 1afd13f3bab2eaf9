//! One stream between a client and an accepting process, and the faults that it can meet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trenza_proto::resumable::{
    Admission, Attach, Budget, BudgetLimits, Counters, Decoder, Frame, Hedging, Pipes, ResumableId,
    RouteId, Routes, SessionId, SessionLimits, SessionTable, Stream, StreamError, StreamKind,
};
use trenza_proto::{Class, Instant};

use crate::application::{Application, Store, Traffic};
use crate::network::{ACCEPTOR, CLIENT, GATEWAY_COUNT, Network, PipeId, get_gateway};

pub const OWNER: &str = "ambulance-001";
/// The time from a gateway's failure to that of the client's connection.
pub const VERDICT_DELAY: Duration = Duration::from_secs(2);
const STREAM_ID: ResumableId = ResumableId {
    session: SessionId([7; 16]),
    number: 0,
};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The gateway's pipes fall silent, and fail at the acceptor after this time.
    Crash(usize, Duration),
    /// The gateway acknowledges the client's bytes, but relays nothing until its pipes fail after this time.
    LoseBackend(usize, Duration),
    Pause(usize, Duration),
    /// The client's connections to the gateway fail.
    Verdict(usize),
    /// The client replaces its connections to the gateway.
    Drain(usize),
    StopReader(usize, Duration),
    Reset(usize),
    Restart(usize),
    /// The accepting process loses its pipes, and continues from a snapshot.
    Upgrade,
    /// The first bytes of the client's first attachment arrive again, from this owner.
    Replay(&'static str),
}

pub struct Testbed {
    pub network: Network,
    /// By side. A distributed stream has one accepting application for each attachment.
    pub applications: [Vec<Application>; 2],
    /// By sending side.
    pub traffic: [Traffic; 2],
    /// By receiving side.
    pub stores: [Store; 2],
    pub client_counters: Arc<Counters>,
    pub table: SessionTable<usize>,
    pub created_count: usize,
    pub routes: Routes,
    /// By gateway, the time after which its node drops each attachment unread.
    pub drop_delays: [Option<Duration>; GATEWAY_COUNT],
    kind: StreamKind,
    faults: Vec<(Instant, Fault)>,
    /// The pipes that no stream has taken. Those without a decoder were rejected.
    new_pipes: BTreeMap<PipeId, Option<Decoder>>,
    seen_pipe_count: u64,
    route_count: u64,
    first_write: Vec<u8>,
}

impl Testbed {
    pub fn new(
        network: Network,
        kind: StreamKind,
        hedging: Hedging,
        traffic: [Traffic; 2],
    ) -> Self {
        let client_counters = Arc::<Counters>::default();
        let budget = Budget::new(BudgetLimits::default(), Arc::clone(&client_counters));
        let stream = Stream::open(
            network.now,
            STREAM_ID,
            kind,
            hedging,
            Bytes::new(),
            budget.into(),
        );
        let mut table = SessionTable::new(SessionLimits::default());
        table
            .issue_session(network.now, OWNER, 0, None, STREAM_ID.session)
            .unwrap();
        Self {
            network,
            applications: [vec![Application::new(stream)], Vec::new()],
            traffic,
            stores: Default::default(),
            client_counters,
            table,
            created_count: 0,
            routes: Routes {
                primary: Some(RouteId(0)),
                standby: Some(RouteId(1)),
            },
            drop_delays: Default::default(),
            kind,
            faults: Vec::new(),
            new_pipes: BTreeMap::new(),
            seen_pipe_count: 0,
            route_count: 0,
            first_write: Vec::new(),
        }
    }

    pub fn schedule_fault(&mut self, delay: Duration, fault: Fault) {
        self.faults.push((self.network.now + delay, fault));
    }

    /// Runs for `duration`. Time advances only to events and to the streams' own timeouts.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.network.now + duration;
        while self.network.now < end {
            let now = self.network.now;
            while let Some(index) = self.faults.iter().position(|(time, _)| *time <= now) {
                let (_, fault) = self.faults.remove(index);
                self.apply_fault(fault);
            }
            let timeout = loop {
                let activity = self.network.measure_activity();
                self.accept_pipes();
                let timeout = self.poll_side(CLIENT).min(self.poll_side(ACCEPTOR));
                if self.network.measure_activity() == activity {
                    break timeout;
                }
            };
            assert!(timeout > now, "timeout {timeout:?} is not after {now:?}");
            let other_times = self
                .faults
                .iter()
                .map(|(time, _)| *time)
                .chain(self.stores.iter().map(|store| store.resume_time));
            self.network.now = other_times
                .filter(|time| *time > now)
                .fold(timeout.min(end), Instant::min)
                .min(self.network.find_next_event());
        }
    }

    fn poll_side(&mut self, side: usize) -> Instant {
        let (now, has_datagrams) = (
            self.network.now,
            matches!(self.kind, StreamKind::Datagrams(_)),
        );
        let is_active = |application: &&mut Application| {
            !application.stream.is_drained() || application.read_result.is_none()
        };
        let mut timeout = Instant::NEVER;
        for application in self.applications[side].iter_mut().filter(is_active) {
            application.stream.set_routes(self.routes);
            application
                .stream
                .receive(now, &mut self.network.get_end(side), &mut [0; 4096]);
            application.read_messages(
                now,
                &self.traffic[1 - side],
                has_datagrams,
                &mut self.stores[side],
            );
            timeout =
                timeout.min(application.write_messages(now, &self.traffic[side], has_datagrams));
            timeout = timeout.min(
                application
                    .stream
                    .transmit(now, &mut self.network.get_end(side)),
            );
            application.read_messages(
                now,
                &self.traffic[1 - side],
                has_datagrams,
                &mut self.stores[side],
            );
            if side == ACCEPTOR && application.stream.is_drained() {
                self.table.remove_stream(OWNER, STREAM_ID);
            }
        }
        timeout
    }

    fn accept_pipes(&mut self) {
        let first_id = std::mem::replace(&mut self.seen_pipe_count, self.network.pipe_count) + 1;
        self.new_pipes
            .extend((first_id..=self.seen_pipe_count).map(|id| (id, Some(Decoder::default()))));
        if self.first_write.is_empty()
            && let Some(pipe) = self.network.pipes.get(&1)
        {
            self.first_write = pipe.first_write.clone();
        }
        for (mut id, mut decoder) in std::mem::take(&mut self.new_pipes) {
            let mut byte = [0];
            loop {
                match self.network.get_end(ACCEPTOR).read(&mut id, &mut byte) {
                    Err(_) => break self.network.get_end(ACCEPTOR).close(id),
                    Ok(0) => break drop(self.new_pipes.insert(id, decoder)),
                    Ok(_) => {}
                }
                if let Some(Frame::Attach(attach)) = decoder
                    .as_mut()
                    .and_then(|decoder| decoder.take_frame(&mut &byte[..]).unwrap())
                {
                    if self.admit_attachment(id, &attach) {
                        break;
                    }
                    decoder = None;
                }
            }
        }
    }

    fn admit_attachment(&mut self, id: PipeId, attach: &Attach) -> bool {
        let (now, applications) = (self.network.now, &mut self.applications[ACCEPTOR]);
        let mut create_stream = |budget| {
            self.created_count += 1;
            applications.push(Application::new(Stream::accept(now, attach, budget)));
            applications.len() - 1
        };
        let result = match self.kind {
            StreamKind::Distributed => Ok(create_stream(Arc::default())),
            _ => (self.table.admit_attachment(
                now,
                self.network.pipes[&id].owner,
                Class::Standard,
                attach,
                create_stream,
            ))
            .map(|(Admission::New(index) | Admission::Existing(index))| *index),
        };
        match result {
            Ok(index) => {
                assert_eq!(
                    self.network.pipes[&id].owner, OWNER,
                    "another owner has attached"
                );
                applications[index].stream.attach(
                    now,
                    &mut self.network.get_end(ACCEPTOR),
                    attach,
                    id,
                );
                let pipe = self.network.pipes.get_mut(&id).unwrap();
                if let Some(delay) = self.drop_delays[pipe.gateway] {
                    applications[index].read_result = Some(Err(StreamError::Detached));
                    pipe.directions[ACCEPTOR].failure_time = Some(now + delay);
                }
            }
            Err(rejection) => {
                let mut bytes = Vec::new();
                Frame::Reject(rejection).encode(&mut bytes);
                self.write_bytes(ACCEPTOR, id, &bytes);
            }
        }
        result.is_ok()
    }

    fn write_bytes(&mut self, side: usize, mut id: PipeId, mut bytes: &[u8]) {
        while let Ok(length @ 1..) = self.network.get_end(side).write(&mut id, bytes) {
            bytes = &bytes[length..];
        }
    }

    pub fn apply_fault(&mut self, fault: Fault) {
        let now = self.network.now;
        match fault {
            Fault::Crash(gateway, delay) => {
                self.silence_pipes(gateway, false);
                self.network
                    .postpone_acknowledgments(gateway, Instant::NEVER);
                self.fail_pipes(gateway, ACCEPTOR, now + delay);
                self.schedule_fault(VERDICT_DELAY, Fault::Verdict(gateway));
            }
            Fault::LoseBackend(gateway, delay) => {
                self.silence_pipes(gateway, true);
                [CLIENT, ACCEPTOR]
                    .into_iter()
                    .for_each(|side| self.fail_pipes(gateway, side, now + delay));
            }
            Fault::Pause(gateway, duration) => {
                self.network.pause_ends[gateway] =
                    self.network.pause_ends[gateway].max(now + duration);
                self.network
                    .postpone_acknowledgments(gateway, now + duration);
                if duration > VERDICT_DELAY {
                    self.schedule_fault(VERDICT_DELAY, Fault::Verdict(gateway));
                }
            }
            Fault::Verdict(gateway) => {
                self.fail_pipes(gateway, CLIENT, now);
                self.leave_gateway(gateway);
            }
            Fault::Drain(gateway) => self.leave_gateway(gateway),
            Fault::StopReader(side, duration) => self.stores[side].resume_time = now + duration,
            Fault::Reset(side) => self.applications[side]
                .iter_mut()
                .for_each(|application| application.stream.reset(9)),
            Fault::Restart(side) => self.restart_side(side),
            Fault::Upgrade => {
                crate::snapshots::replace_acceptor(self);
                self.close_pipes(ACCEPTOR);
            }
            Fault::Replay(owner) => {
                let id = self.network.add_pipe(0, owner);
                self.write_bytes(CLIENT, id, &self.first_write.clone());
                self.network.pipes.get_mut(&id).unwrap().directions[ACCEPTOR].failure_time =
                    Some(now + Duration::from_secs(5));
                self.network.get_end(CLIENT).close(id);
            }
        }
    }

    fn silence_pipes(&mut self, gateway: usize, is_acknowledging: bool) {
        for pipe in self
            .network
            .pipes
            .values_mut()
            .filter(|pipe| pipe.gateway == gateway)
        {
            (pipe.is_silent, pipe.is_acknowledging) = (true, is_acknowledging);
        }
    }

    fn fail_pipes(&mut self, gateway: usize, side: usize, time: Instant) {
        for pipe in self
            .network
            .pipes
            .values_mut()
            .filter(|pipe| pipe.gateway == gateway)
        {
            let failure_time = pipe.directions[side].failure_time.get_or_insert(time);
            *failure_time = time.min(*failure_time);
        }
    }

    /// The standby's gateway replaces the primary one, and the third gateway becomes the standby.
    fn leave_gateway(&mut self, gateway: usize) {
        let [primary, standby] =
            [self.routes.primary, self.routes.standby].map(|route| get_gateway(route.unwrap()));
        let third = (0..GATEWAY_COUNT).sum::<usize>() - primary - standby;
        self.route_count += 1;
        let create_route = |gateway: usize| {
            Some(RouteId(
                self.route_count * GATEWAY_COUNT as u64 + gateway as u64,
            ))
        };
        if gateway == primary {
            self.routes.primary = create_route(standby);
        }
        if gateway != third {
            self.routes.standby = create_route(third);
        }
    }

    fn restart_side(&mut self, side: usize) {
        self.applications[side].clear();
        self.close_pipes(side);
        if side == ACCEPTOR {
            self.table = SessionTable::new(SessionLimits::default());
        }
    }

    fn close_pipes(&mut self, side: usize) {
        let open_pipes = self
            .network
            .pipes
            .iter()
            .filter(|(_, pipe)| !pipe.directions[side].is_closed);
        for id in open_pipes.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.network.get_end(side).close(id);
        }
        if side == ACCEPTOR {
            self.new_pipes.clear();
            self.seen_pipe_count = self.network.pipe_count;
        }
    }
}
