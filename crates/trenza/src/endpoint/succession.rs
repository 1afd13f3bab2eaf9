//! What a server needs in order to pass its work to the program that replaces it in the same process.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Endpoint, Role};
use crate::{Suspension, SuspensionError};

pub(super) struct ServerResources {
    /// The workers own them, so that they close when the server stops.
    sockets: Weak<[OwnedFd]>,
    runtimes: Mutex<Vec<Handle>>,
}

impl ServerResources {
    pub fn new(sockets: &Arc<[OwnedFd]>) -> Self {
        Self {
            sockets: Arc::downgrade(sockets),
            runtimes: Mutex::default(),
        }
    }
}

impl Endpoint {
    /// Blocks a server's threads between two polls, and then closes every connection with `code`.
    /// New handshakes wait in the sockets until the result is dropped, or a successor reads them.
    ///
    /// It blocks the caller until then, which must be no worker of this endpoint.
    pub fn suspend(&self, code: u64, reason: &str) -> Result<Suspension, SuspensionError> {
        Suspension::start(&self.0.workers, code, reason)
    }

    /// New descriptors of a running server's sockets, for a successor's
    /// [`inherited_sockets`](crate::ServerConfig::inherited_sockets).
    pub fn duplicate_sockets(&self) -> io::Result<Vec<OwnedFd>> {
        let sockets = self.get_resources().and_then(|each| each.sockets.upgrade());
        let sockets = sockets.ok_or(io::ErrorKind::NotConnected)?;
        sockets.iter().map(OwnedFd::try_clone).collect()
    }

    /// The runtime of each of a server's workers.
    pub fn list_worker_runtimes(&self) -> Vec<Handle> {
        (self.get_resources()).map_or_else(Vec::new, |each| each.runtimes.lock().clone())
    }

    pub(super) fn add_worker_runtime(&self, runtime: Handle) {
        if let Some(resources) = self.get_resources() {
            resources.runtimes.lock().push(runtime);
        }
    }

    fn get_resources(&self) -> Option<&ServerResources> {
        match &self.0.role {
            Role::Server { resources, .. } => Some(resources),
            Role::Client { .. } => None,
        }
    }
}
