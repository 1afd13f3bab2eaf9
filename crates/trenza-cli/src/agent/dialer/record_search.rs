//! Finds the gateway that knows what became of the direct streams of a closed connection.
//!
//! Invariant: only that connection's record, or its own node's lack of one, gives a verdict. The search
//! otherwise continues, and asks each other gateway once.

use std::time::Duration;

use tokio::sync::{Mutex, SetOnce};
use trenza::{Connection, GatewayId};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{
    Identification, MAX_MESSAGE_LENGTH, Refusal, Request, Stream, read_message,
};

use super::{Dialer, Lease};

/// The longest delay between two dials, or two queries about one stream.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// One for each connection, whose messages share the dials.
pub struct RecordSearch {
    /// The name under which the gateway records the connection.
    token: u64,
    gateway: Option<GatewayId>,
    /// The gateway's answer to [`Request::Identify`], or `None` if it has refused that.
    identification: SetOnce<Option<Identification>>,
    state: Mutex<State>,
}

struct State {
    /// The connection of the next query.
    lease: Option<Lease>,
    /// The ID of the latest connection of a forward that has been `lease`.
    asked_id: Option<u64>,
    /// The gateways that have said that they are another node.
    avoided: Vec<GatewayId>,
    backoff: Backoff,
}

/// What a service has got of a failed stream.
#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    Unseen,
    Delivered,
    Unknown,
}

impl Dialer {
    /// Waits for one round trip to the gateway of the connection `id`, or for that connection's end or replacement.
    /// Returns whether the gateway has answered.
    pub async fn confirm_gateway(&self, id: u64) -> bool {
        let lease = (self.current.borrow().clone()).filter(|each| each.connection.id() == id);
        match lease {
            Some(lease) => self.confirm_lease(&lease).await,
            None => false,
        }
    }

    /// The same for `lease`, until the dialer's current connection changes.
    pub async fn confirm_lease(&self, lease: &Lease) -> bool {
        let current = (self.current.borrow().clone()).unwrap_or_else(|| lease.clone());
        // The gateway answers a repeated request, and ignores its token.
        let search = lease.get_record_search();
        tokio::select! {
            () = search.identify_connection(&lease.connection) => lease.connection.close_reason().is_none(),
            () = self.wait_for_replacement(&current) => false,
        }
    }
}

impl RecordSearch {
    pub(super) fn new(connection: &Connection) -> Self {
        Self {
            token: rand::random(),
            gateway: connection.gateway(),
            identification: SetOnce::new(),
            state: Mutex::new(State {
                lease: None,
                asked_id: None,
                avoided: Vec::new(),
                backoff: Backoff::new(MAX_RETRY_DELAY),
            }),
        }
    }

    /// Makes the gateway of `connection` keep a record of it.
    pub(super) async fn identify_connection(&self, connection: &Connection) {
        let request = Request::Identify { token: self.token };
        let exchange = async {
            let mut stream = Stream::open(connection, &request).await?;
            stream.send.finish()?;
            read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await
        };
        let answer = exchange.await.ok();
        if answer.is_some() || connection.close_reason().is_none() {
            let _ = self.identification.set(answer);
        }
    }

    /// Waits until the gateway has the record, or has refused to keep one.
    pub(super) async fn wait_for_identification(&self) {
        self.identification.wait().await;
    }

    /// What a service has got of `stream`. Waits for the return of its gateway.
    pub async fn query_outcome(&self, dialer: &Dialer, stream: u64) -> Outcome {
        let identification = self.identification.get().copied().flatten();
        let request = Request::DirectOutcome {
            token: self.token,
            stream,
            node_id: identification.map(|each| each.node_id),
            accepts_delivered: true,
        };
        let mut backoff = Backoff::new(MAX_RETRY_DELAY);
        loop {
            let lease = self.find_lease(dialer).await;
            let gateway = lease.connection.gateway();
            match dialer.send_query(&lease, &request).await {
                Some(Refusal::ServiceNotConnected) => return Outcome::Unseen,
                Some(Refusal::Delivered) => return Outcome::Delivered,
                Some(Refusal::ServiceUnreachable) => return Outcome::Unknown,
                Some(Refusal::OutcomePending) | None => backoff.sleep().await,
                // Without a `node_id`, only the address identifies the node.
                Some(_) if gateway == self.gateway && identification.is_none() => {
                    return Outcome::Unknown;
                }
                Some(_) => {
                    let mut state = self.state.lock().await;
                    let is_asked = |each: &mut Lease| each.connection.id() == lease.connection.id();
                    // Behind a load balancer, the same address may lead to the right node next time.
                    if state.lease.take_if(is_asked).is_some() && gateway != self.gateway {
                        state.avoided.extend(gateway);
                        state.backoff.reset();
                    }
                }
            }
        }
    }

    async fn find_lease(&self, dialer: &Dialer) -> Lease {
        let mut state = self.state.lock().await;
        loop {
            let is_open = |each: &Lease| each.connection.close_reason().is_none();
            if let Some(lease) = state.lease.clone().filter(is_open) {
                return lease;
            }
            state.backoff.sleep().await;
            let current = dialer.wait_for_lease(|each| dialer.is_usable(each)).await;
            let is_unasked = (current.connection.gateway())
                .is_some_and(|each| !state.avoided.contains(&each))
                && state.asked_id != Some(current.connection.id());
            state.lease = match is_unasked {
                true => {
                    state.asked_id = Some(current.connection.id());
                    Some(current)
                }
                false => dialer.get_pool().dial_gateway(&state.avoided).await,
            };
        }
    }
}
