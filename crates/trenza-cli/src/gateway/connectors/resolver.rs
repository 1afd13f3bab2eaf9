//! The connectors behind one entry of `connectors`: one for each address of its name.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;
use trenza_wire::status::{ConnectionState, RemoteConnectorStatus};

use super::connector::Connector;
use super::dialer::DialSettings;
use crate::config::HostPort;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);

pub struct ConnectorName {
    name: HostPort,
    settings: Arc<DialSettings>,
    changes: watch::Sender<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    connectors: Vec<Arc<Connector>>,
    lookup_error: Option<String>,
}

impl ConnectorName {
    /// Resolves `name` repeatedly, for as long as the result exists.
    pub fn spawn(
        name: &HostPort,
        settings: &Arc<DialSettings>,
        changes: &watch::Sender<()>,
    ) -> Arc<Self> {
        let entry = Arc::new(Self {
            name: name.clone(),
            settings: Arc::clone(settings),
            changes: changes.clone(),
            state: Mutex::default(),
        });
        tokio::spawn(follow_name(name.clone(), Arc::downgrade(&entry)));
        entry
    }

    pub fn as_str(&self) -> &str {
        self.name.as_str()
    }

    pub fn list_connectors(&self) -> Vec<Arc<Connector>> {
        self.state.lock().unwrap().connectors.clone()
    }

    /// Whether the first lookup, or the first dial to one of the addresses, has not ended yet.
    pub fn is_starting(&self) -> bool {
        let state = self.state.lock().unwrap();
        (state.connectors.is_empty() && state.lookup_error.is_none())
            || state
                .connectors
                .iter()
                .any(|connector| connector.is_starting())
    }

    pub fn get_status(&self) -> Vec<RemoteConnectorStatus> {
        let state = self.state.lock().unwrap();
        if state.connectors.is_empty() {
            return vec![RemoteConnectorStatus {
                name: self.name.to_string(),
                address: None,
                state: ConnectionState::Connecting,
                last_error: state.lookup_error.clone(),
            }];
        }
        state
            .connectors
            .iter()
            .map(|connector| connector.get_status(self.as_str()))
            .collect()
    }

    /// A connector that has left the name stays while it may hold streams.
    fn apply_lookup(&self, result: std::io::Result<Vec<SocketAddr>>) {
        let mut state = self.state.lock().unwrap();
        let had_error = state.lookup_error.is_some();
        state.lookup_error = result.as_ref().err().map(ToString::to_string);
        let Ok(addresses) = result else {
            if !had_error {
                warn!(name = %self.name, error = state.lookup_error, "cannot resolve a connector's name");
                self.changes.send_replace(());
            }
            return;
        };
        state.connectors.retain(|connector| {
            let is_listed = addresses.contains(&connector.address());
            connector.set_listed(is_listed);
            is_listed || connector.may_hold_streams()
        });
        for address in addresses {
            if state
                .connectors
                .iter()
                .all(|connector| connector.address() != address)
            {
                state
                    .connectors
                    .push(Connector::spawn(address, &self.settings, &self.changes));
            }
        }
    }
}

async fn follow_name(name: HostPort, entry: Weak<ConnectorName>) {
    loop {
        let result = trenza::resolve_host(name.as_str()).await;
        match entry.upgrade() {
            Some(entry) => entry.apply_lookup(result),
            None => return,
        }
        sleep(LOOKUP_INTERVAL).await;
    }
}
