//! A connector's listening sockets. An upgrade keeps them open, so that no client is refused.

use std::os::fd::OwnedFd;

use anyhow::Result;
use tokio::net::TcpListener;
use trenza_linux::exec::Inheritance;

use super::snapshot::ListenerSnapshot;
use super::upgrade::Upgrader;
use crate::config::ConnectorConfig;
use crate::control::ControlListener;
use crate::status::http;

pub struct Listeners {
    pub control: ControlListener,
    pub metrics: Option<TcpListener>,
    /// Empty if the endpoint has to bind its own.
    pub quic_sockets: Vec<OwnedFd>,
}

impl Listeners {
    /// Puts the bound port into `config.metrics_listen`.
    pub fn bind(config: &mut ConnectorConfig) -> Result<Self> {
        Ok(Self {
            control: ControlListener::bind(&config.state_directory)?,
            metrics: http::bind_listener(&mut config.metrics_listen)?,
            quic_sockets: Vec::new(),
        })
    }

    /// Like [`bind`](Self::bind), with the sockets of the process's previous program.
    pub fn inherit(
        inheritance: &mut Inheritance,
        snapshot: &ListenerSnapshot,
        config: &mut ConnectorConfig,
    ) -> Result<Self> {
        let mut take = |number| inheritance.take_descriptor(number);
        let socket = (snapshot.control_listener)
            .map(|(number, inode)| take(number).map(|each| (each, inode)));
        let control = match snapshot.locked_directory {
            Some(number) => ControlListener::inherit(take(number)?, socket.transpose()?)?,
            None => ControlListener::bind(&config.state_directory)?,
        };
        let metrics =
            (snapshot.metrics_listener).map(|number| TcpListener::from_std(take(number)?.into()));
        let metrics = metrics.transpose()?;
        config.metrics_listen = metrics.as_ref().map(TcpListener::local_addr).transpose()?;
        Ok(Self {
            control,
            metrics,
            quic_sockets: Result::from_iter(snapshot.quic_sockets.iter().copied().map(take))?,
        })
    }

    pub fn retain_descriptors(&self, upgrader: &mut Upgrader) -> Result<()> {
        if let Some((directory, socket)) = self.control.get_descriptors() {
            upgrader.listeners.locked_directory = Some(upgrader.retain_descriptor(directory)?);
            if let Some((socket, inode)) = socket {
                upgrader.listeners.control_listener =
                    Some((upgrader.retain_descriptor(socket)?, inode));
            }
        }
        if let Some(listener) = &self.metrics {
            upgrader.listeners.metrics_listener = Some(upgrader.retain_descriptor(listener)?);
        }
        Ok(())
    }
}
