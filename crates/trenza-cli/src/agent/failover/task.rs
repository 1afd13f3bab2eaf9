//! The I/O of one [`Inquiry`]: a control stream to each of its gateways.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, warn};
use trenza::resumable::SessionId;
use trenza::{Connection, GatewayId};
use trenza_wire::control::{Capability, ConnectorReport, ConnectorState, Message};
use trenza_wire::protocol::{ControlStream, InstanceId, Request, Stream};

use super::inquiry::{Action, Inquiry, Route};
use super::{Failover, Reports};
use crate::config::ClassName;

/// How many further gateways are tried once a fault is known to spare some, or may do so.
const MAX_SEARCH_LENGTH: usize = 8;

pub struct WatchTask {
    failover: Arc<Failover>,
    instance: InstanceId,
    sessions: Arc<Mutex<HashSet<SessionId>>>,
    reports: Reports,
    inquiry: Inquiry,
    gateways: HashMap<Route, Gateway>,
    sender: mpsc::Sender<Input>,
    inputs: mpsc::Receiver<Input>,
    /// Exists while the inquiry needs a further gateway.
    further_dial: Option<AbortOnDropHandle<()>>,
    /// The earlier further gateways, which did not hear the connector.
    tried_gateways: Vec<GatewayId>,
}

struct Gateway {
    connection: Connection,
    /// Each permit sends a query.
    demand: Arc<Semaphore>,
    _task: AbortOnDropHandle<()>,
}

enum Input {
    /// A report on the connection with this ID, or `None` at the end of its control stream.
    Report(Route, u64, Option<ConnectorReport>),
    /// The result of the dial for [`Route::Further`].
    Dial(Option<Connection>),
}

impl WatchTask {
    pub fn new(
        failover: Arc<Failover>,
        instance: InstanceId,
        sessions: Arc<Mutex<HashSet<SessionId>>>,
        reports: Reports,
    ) -> Self {
        let (sender, inputs) = mpsc::channel(1);
        Self {
            inquiry: Inquiry::new(failover.has_timeout),
            failover,
            instance,
            sessions,
            reports,
            gateways: HashMap::new(),
            sender,
            inputs,
            further_dial: None,
            tried_gateways: Vec::new(),
        }
    }

    pub async fn run(mut self) {
        let dialer = Arc::clone(&self.failover.dialer);
        let mut primary = dialer.watch_connection();
        primary.mark_changed();
        loop {
            let standby = (self.gateways.get(&Route::Standby)).map(|each| each.connection.clone());
            let is_draining =
                |each: &Connection| each.is_draining() || each.close_reason().is_some();
            // A replaced standby may be the only gateway that answers, so an active inquiry keeps it.
            if standby.as_ref().is_some_and(is_draining) && !self.inquiry.is_active() {
                self.retain_gateway(Route::Standby);
                self.set_gateway(Route::Standby, None);
            }
            let standby = standby.filter(|each| !is_draining(each));
            let wait_for_standby = async {
                match standby {
                    Some(standby) => standby.draining().await,
                    None => return dialer.endpoint.standby().await.ok().map(Some),
                }
                Some(None)
            };
            let wake_time = self.inquiry.get_wake_time();
            tokio::select! {
                Some(input) = self.inputs.recv() => self.handle_input(input),
                Ok(()) = primary.changed() => {
                    let connection = primary.borrow_and_update().clone();
                    self.retain_gateway(Route::Primary);
                    self.set_gateway(Route::Primary, connection);
                }
                Some(new) = wait_for_standby => if new.is_some() {
                    self.retain_gateway(Route::Standby);
                    self.set_gateway(Route::Standby, new);
                },
                Some(()) = async { sleep_until(wake_time?).await; Some(()) } => {}
            }
            if self.inquiry.is_replaced_obsolete() {
                self.set_gateway(Route::Replaced, None);
            }
            let reports = (self.gateways.iter()).filter_map(|(route, each)| {
                Some((each.connection.clone(), self.inquiry.get_state(*route)?))
            });
            *self.reports.lock().unwrap() = reports.collect();
            // The dial shares the time of the first queries, which must count as following it.
            let now = Instant::now();
            while let Some(action) = self.inquiry.poll_action(now) {
                self.apply_action(action);
            }
            let needs_redial =
                self.inquiry.take_redial_request() && !self.gateways.contains_key(&Route::Further);
            match (self.inquiry.needs_further_gateway(), &self.further_dial) {
                (true, None) => self.dial_further_gateway(now),
                (true, Some(_)) if needs_redial => self.dial_further_gateway(now),
                (false, Some(_)) => {
                    self.further_dial = None;
                    self.tried_gateways.clear();
                    self.set_gateway(Route::Further, None);
                }
                _ => {}
            }
        }
    }

    /// Keeps the gateway of `route` in the inquiry while its answer can prevent a verdict.
    fn retain_gateway(&mut self, route: Route) {
        let is_open = |each: &Gateway| each.connection.close_reason().is_none();
        if self.gateways.get(&route).is_some_and(is_open)
            && self.inquiry.retain_gateway(route)
            && let Some(gateway) = self.gateways.remove(&route)
        {
            self.gateways.insert(Route::Replaced, gateway);
        }
    }

    fn handle_input(&mut self, input: Input) {
        let (route, connection_id, report) = match input {
            Input::Report(route, connection_id, report) => (route, connection_id, report),
            Input::Dial(connection) => {
                let connection = connection.filter(|_| self.further_dial.is_some());
                return self.set_gateway(Route::Further, connection);
            }
        };
        let find_connection = |route| {
            let connection = &self.gateways.get(&route)?.connection;
            (connection.id() == connection_id).then_some((route, connection))
        };
        let Some((route, connection)) = find_connection(route).or(find_connection(Route::Replaced))
        else {
            return;
        };
        debug!(service = %self.failover.service, ?route, ?report, "report on a connector");
        match report {
            Some(report)
                if route == Route::Further
                    && report.state != ConnectorState::Answering
                    // A filter can cause ICMP errors at any number of gateways.
                    && (self.inquiry.is_fault_partial() || report.state == ConnectorState::PortClosed)
                    && self.tried_gateways.len() < MAX_SEARCH_LENGTH =>
            {
                self.tried_gateways.extend(connection.gateway());
                self.dial_further_gateway(Instant::now());
            }
            Some(report) => {
                if report.state != ConnectorState::Answering && route != Route::Further {
                    self.failover.client.report_silence(connection);
                }
                self.inquiry.record_report(Instant::now(), route, report);
            }
            None if connection.close_reason().is_none() => self.inquiry.record_refusal(route),
            None if route == Route::Further => self.dial_further_gateway(Instant::now()),
            None => self.inquiry.remove_gateway(route),
        }
    }

    fn apply_action(&self, action: Action) {
        let Failover {
            service, client, ..
        } = &*self.failover;
        match action {
            Action::Query(route) => {
                (self.gateways.get(&route)).inspect(|gateway| gateway.demand.add_permits(1));
            }
            Action::Divert(route) => {
                if let Some(gateway) = self.gateways.get(&route) {
                    let primary = self
                        .gateways
                        .get(&Route::Primary)
                        .filter(|_| route != Route::Primary);
                    *self.failover.bypassed.lock().unwrap() =
                        primary.map(|each| each.connection.clone());
                    client.replace_session(&self.instance.0, &gateway.connection);
                }
            }
            Action::Fail => {
                for session in std::mem::take(&mut *self.sessions.lock().unwrap()) {
                    warn!(%service, "no gateway hears the connector, so its streams are reset");
                    client.fail_session(session);
                }
            }
        }
    }

    fn set_gateway(&mut self, route: Route, connection: Option<Connection>) {
        let Some(connection) = connection else {
            self.gateways.remove(&route);
            return self.inquiry.remove_gateway(route);
        };
        // Reports are told apart by their connection.
        let replaced = self.gateways.get(&Route::Replaced);
        if replaced.is_some_and(|each| each.connection.id() == connection.id()) {
            self.set_gateway(Route::Replaced, None);
        }
        // The query of the further gateway has been pending since its dial.
        match route {
            Route::Further => self.inquiry.record_handshake(Instant::now()),
            _ => self.inquiry.add_gateway(Instant::now(), route),
        }
        let querier = Querier {
            connection: connection.clone(),
            route,
            demand: Arc::new(Semaphore::new(0)),
            sender: self.sender.clone(),
        };
        let query = Message::QueryConnector {
            service: self.failover.service.to_string(),
            instance: self.instance,
        };
        let gateway = Gateway {
            connection,
            demand: Arc::clone(&querier.demand),
            _task: AbortOnDropHandle::new(tokio::spawn(querier.run(self.failover.class, query))),
        };
        self.gateways.insert(route, gateway);
    }

    fn dial_further_gateway(&mut self, now: Instant) {
        self.gateways.remove(&Route::Further);
        self.inquiry.add_gateway(now, Route::Further);
        let gateways = self.gateways.values();
        let mut avoided = self.tried_gateways.clone();
        avoided.extend(gateways.filter_map(|each| each.connection.gateway()));
        let (dialer, sender) = (Arc::clone(&self.failover.dialer), self.sender.clone());
        let dial = async move {
            let result = dialer
                .endpoint
                .connect_avoiding(dialer.class, &avoided)
                .await;
            let _ = sender.send(Input::Dial(result.ok())).await;
        };
        self.further_dial = Some(AbortOnDropHandle::new(tokio::spawn(dial)));
    }
}

/// The control stream to one gateway.
struct Querier {
    connection: Connection,
    route: Route,
    demand: Arc<Semaphore>,
    sender: mpsc::Sender<Input>,
}

impl Querier {
    async fn run(self, class: ClassName, query: Message) {
        let Err(error) = self.exchange_messages(class, &query).await;
        debug!(
            error = format!("{error:#}"),
            "no further reports on a connector"
        );
        self.forward_report(None).await;
    }

    async fn exchange_messages(&self, class: ClassName, query: &Message) -> Result<Infallible> {
        let mut stream = Stream::open(&self.connection, &Request::Control { class }).await?;
        stream.send.set_class(class.into());
        let mut control = ControlStream::start(stream).await?;
        control.send_message(query).await?;
        loop {
            tokio::select! {
                Ok(permit) = self.demand.acquire() => {
                    permit.forget();
                    control.send_message(query).await?;
                }
                result = control.receive_message() => match result? {
                    Message::Hello { capabilities } => ensure!(
                        capabilities.contains(&Capability::ConnectorReports),
                        "the gateway lacks the capability connector_reports"
                    ),
                    Message::Connector(report) => self.forward_report(Some(report)).await,
                    _ => {}
                },
            }
        }
    }

    async fn forward_report(&self, report: Option<ConnectorReport>) {
        let input = Input::Report(self.route, self.connection.id(), report);
        // The receiver outlives this task.
        let _ = self.sender.send(input).await;
    }
}
