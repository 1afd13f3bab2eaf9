//! An agent's end of a control stream.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, timeout};
use trenza::Connection;
use trenza_wire::control::{Capability, Message, ServiceState};
use trenza_wire::protocol::{ControlStream, Request, Stream};

use crate::config::{ClassName, ForwardConfig, Name};

/// Covers the probe of a service through a satellite link.
const ALTERNATIVE_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between a failed probe for an alternative and the next.
const ALTERNATIVE_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// The service of a forward, and the forward's class.
#[derive(Clone)]
pub struct Target {
    pub service: Name,
    pub class: ClassName,
}

impl From<&ForwardConfig> for Target {
    fn from(config: &ForwardConfig) -> Self {
        Self {
            service: config.service.clone(),
            class: config.class,
        }
    }
}

/// What one gateway says about a [`Target`].
#[derive(Clone, Copy, Default)]
pub struct GatewayStates {
    /// That of the instance which would get a new connection.
    pub service: Option<ServiceState>,
    /// That of the vehicle's open `realtime` flows.
    pub feed: Option<ServiceState>,
    /// Whether the gateway has sent [`Message::Stopping`].
    pub is_stopping: bool,
}

impl GatewayStates {
    pub fn diverts_connections(self) -> bool {
        self.service.is_some_and(ServiceState::diverts_connections)
    }
}

pub enum Event {
    States(GatewayStates),
    /// Whether the instance that would get a new connection has accepted one.
    ProbeResult(bool),
}

pub struct Subscription {
    control: ControlStream,
    target: Target,
    states: GatewayStates,
    /// What the gateway has been told.
    has_alternative: bool,
    alternative_probe_time: Instant,
}

impl Subscription {
    pub async fn open(connection: &Connection, target: &Target) -> Result<Self> {
        let (service, class) = (target.service.to_string(), target.class);
        let mut stream = Stream::open(connection, &Request::Control { class }).await?;
        stream.send.set_class(class.into());
        let mut control = ControlStream::start(stream).await?;
        (control.send_message(&Message::Subscribe { service })).await?;
        Ok(Self {
            control,
            target: target.clone(),
            states: GatewayStates::default(),
            has_alternative: false,
            alternative_probe_time: Instant::now(),
        })
    }

    pub async fn send_probe(&mut self) -> Result<()> {
        let service = self.target.service.to_string();
        self.control.send_message(&Message::Probe { service }).await
    }

    /// While the gateway's service is unhealthy, tells it whether that of `other` accepts connections.
    pub async fn report_alternative(&mut self, other: Option<&Connection>) -> Result<()> {
        let exists = match other.filter(|_| self.states.service == Some(ServiceState::Unhealthy)) {
            Some(other)
                if !self.has_alternative && self.alternative_probe_time <= Instant::now() =>
            {
                let probe = timeout(
                    ALTERNATIVE_PROBE_TIMEOUT,
                    probe_service(other, &self.target),
                );
                let is_accepting = matches!(Box::pin(probe).await, Ok(Ok(true)));
                self.alternative_probe_time = Instant::now() + ALTERNATIVE_PROBE_INTERVAL;
                is_accepting
            }
            other => other.is_some() && self.has_alternative,
        };
        if std::mem::replace(&mut self.has_alternative, exists) != exists {
            let service = self.target.service.to_string();
            (self
                .control
                .send_message(&Message::Alternative { service, exists }))
            .await?;
        }
        Ok(())
    }

    /// Fails if the gateway gives no states. Cancel-safe.
    pub async fn receive_event(&mut self) -> Result<Event> {
        loop {
            match self.control.receive_message().await? {
                Message::Hello { capabilities } => {
                    ensure!(
                        capabilities.contains(&Capability::ServiceStates),
                        "the gateway lacks the capability service_states"
                    );
                    continue;
                }
                Message::State { subject, state } => match subject.vehicle {
                    Some(_) => self.states.feed = state,
                    None => self.states.service = state,
                },
                Message::Stopping => self.states.is_stopping = true,
                Message::ProbeResult { is_accepting, .. } => {
                    return Ok(Event::ProbeResult(is_accepting != Some(false)));
                }
                _ => continue,
            }
            return Ok(Event::States(self.states));
        }
    }
}

async fn probe_service(connection: &Connection, target: &Target) -> Result<bool> {
    let mut subscription = Subscription::open(connection, target).await?;
    subscription.send_probe().await?;
    loop {
        if let Event::ProbeResult(is_accepting) = subscription.receive_event().await? {
            return Ok(is_accepting);
        }
    }
}
