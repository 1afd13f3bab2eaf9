//! An agent's end of a control stream.

use anyhow::{Result, ensure};
use trenza::Connection;
use trenza_wire::control::{Capability, Message, ServiceState};
use trenza_wire::protocol::{ControlStream, Request, Stream};

use crate::config::{ClassName, ForwardConfig, Name};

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
    service: Name,
    states: GatewayStates,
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
            service: target.service.clone(),
            states: GatewayStates::default(),
        })
    }

    pub async fn send_probe(&mut self) -> Result<()> {
        let service = self.service.to_string();
        self.control.send_message(&Message::Probe { service }).await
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
