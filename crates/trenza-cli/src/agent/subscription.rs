//! An agent's end of a control stream.

use std::time::Duration;

use anyhow::{Result, ensure};
use trenza::Connection;
use trenza_wire::control::{Capability, Message, ServiceState};
use trenza_wire::protocol::{ControlStream, Request, Stream};

use crate::config::{ClassName, ForwardConfig, Name};

/// Covers a satellite round trip that loses a packet.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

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

pub struct Subscription {
    control: ControlStream,
    states: GatewayStates,
}

impl Subscription {
    pub async fn open(connection: &Connection, target: &Target) -> Result<Self> {
        let (service, class) = (target.service.to_string(), target.class);
        let stream = Stream::open(connection, &Request::Control { class }).await?;
        let mut control = ControlStream::start(stream).await?;
        (control.send_message(&Message::Subscribe { service })).await?;
        let states = GatewayStates::default();
        Ok(Self { control, states })
    }

    /// Fails if the gateway gives no states. Cancel-safe.
    pub async fn wait_for_change(&mut self) -> Result<GatewayStates> {
        loop {
            match self.control.receive_message().await? {
                Message::Hello { capabilities } => ensure!(
                    capabilities.contains(&Capability::ServiceStates),
                    "the gateway lacks the capability service_states"
                ),
                Message::State { subject, state } => {
                    match subject.vehicle {
                        Some(_) => self.states.feed = state,
                        None => self.states.service = state,
                    }
                    return Ok(self.states);
                }
                Message::Stopping => {
                    self.states.is_stopping = true;
                    return Ok(self.states);
                }
                _ => {}
            }
        }
    }

    async fn wait_for_probe_result(&mut self) -> Result<Option<bool>> {
        loop {
            if let Message::ProbeResult { is_accepting, .. } =
                self.control.receive_message().await?
            {
                return Ok(is_accepting);
            }
        }
    }
}

/// Whether a forward whose present gateway still takes its connections should stay there rather than
/// move to that of `connection`.
pub async fn is_diverted(connection: &Connection, target: &Target) -> bool {
    let query = async {
        let mut subscription = Subscription::open(connection, target).await?;
        let service = target.service.to_string();
        subscription
            .control
            .send_message(&Message::Probe { service })
            .await?;
        let states = subscription.wait_for_change().await?;
        let is_refusing = subscription.wait_for_probe_result().await? == Some(false);
        anyhow::Ok(states.diverts_connections() || is_refusing)
    };
    // A gateway without a control stream fails the query.
    let result = tokio::time::timeout(QUERY_TIMEOUT, query).await;
    !matches!(result, Ok(Ok(false) | Err(_)))
}
