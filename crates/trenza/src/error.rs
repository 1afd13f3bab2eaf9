//! Why an endpoint cannot start or change its credentials.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use thiserror::Error;

/// Why an endpoint cannot start or change its credentials. The message includes the cause.
#[derive(Debug, Error)]
#[non_exhaustive]
pub enum EndpointError {
    /// A setting has an invalid value.
    #[error("{0}")]
    Config(String),
    /// A file cannot be read or written, or has invalid contents.
    #[error("{}: {error}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// TLS does not accept the certificates or the key.
    #[error("unusable credentials: {0}")]
    Credentials(rustls::Error),
    /// The server's socket cannot be opened.
    #[error("cannot listen on {address}: {error}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The cause.
        error: io::Error,
    },
    /// The operating system refused a thread, a runtime or a netlink socket.
    #[error("cannot start {component}: {error}")]
    System {
        /// What was being started.
        component: &'static str,
        /// The cause.
        error: io::Error,
    },
}

impl EndpointError {
    pub(crate) fn from_file(path: &Path, error: io::Error) -> Self {
        Self::File {
            path: path.to_owned(),
            error,
        }
    }
}
